//! Every decoder of the consensus, the state, the storage and a follower, fed real bytes that have been mangled.
//!
//! Checksums are made good again, or little would get past them. Mangled bytes can be a well-formed lie,
//! and no replica is meant to survive a lying peer with the right answer. So these tests ask only that
//! nothing panics, overflows, hangs or asks for absurd memory.

mod consensus;
mod follower;
mod storage;

use bytes::Bytes;
use quorumline_state::{
    Batch, ClientId, Command, Condition, Machine, MemoryLedger, Operation, Request, RequestId, ServiceName,
    Write,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn rng(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

/// `bytes` with a few small changes, of the kinds that reach the edges of counts and lengths.
fn mangle(bytes: &[u8], rng: &mut ChaCha8Rng) -> Bytes {
    const LARGEST_VARINT: [u8; 10] = [255, 255, 255, 255, 255, 255, 255, 255, 255, 1];
    let mut bytes = bytes.to_vec();
    for _ in 0..rng.random_range(1..=3) {
        let at = rng.random_range(0..=bytes.len());
        let old = bytes.get(at).copied().unwrap_or(0);
        let (removed, new) = match rng.random_range(0..10) {
            0 => (bytes.len(), vec![]),
            1 => (rng.random_range(0..4), (0..rng.random_range(0..12)).map(|_| rng.random()).collect()),
            2 => (1, LARGEST_VARINT.into()),
            3 => (1, LARGEST_VARINT[rng.random_range(1..9)..].into()),
            4 => (8, vec![255; 8]),
            5 => (1, vec![0]),
            6 => (1, vec![old ^ 1 << rng.random_range(0..8)]),
            7 => (1, vec![old.wrapping_sub(1)]),
            _ => (1, vec![old.wrapping_add(1)]),
        };
        bytes.splice(at..bytes.len().min(at + removed), new);
    }
    bytes.into()
}

/// Commands of every kind, on a few keys.
fn command(sequence: u64) -> Bytes {
    let (key, value) =
        (Bytes::from(format!("key-{}", sequence % 7)), Bytes::from(format!("value-{sequence}")));
    let token = sequence / 2;
    let operation = match sequence % 9 {
        0 => return Command::Expire { token, renewals: 0 }.encode(),
        1 => Operation::Acquire { key, value, ttl_ms: 1000 },
        2 => Operation::Renew { token },
        3 => Operation::Release { token },
        4 => Operation::Append(Batch {
            writes: vec![Write { lease: Some(token), ..Write::put(Some(key.clone()), value) }],
            conditions: vec![Condition { key, position: 0 }],
            holding: Some(token),
        }),
        5 => Operation::Append(Batch { writes: vec![Write::delete(key)], ..Batch::default() }),
        _ => Operation::Append(Batch {
            writes: vec![Write::put(Some(key), value.clone()), Write::put(None, value)],
            ..Batch::default()
        }),
    };
    let id = RequestId { client: ClientId { issued_at: 0, nonce: sequence % 3 }, sequence };
    Request { service: ServiceName::root(), id, after: None, operation }.encode().1
}

#[test]
fn commands() {
    for seed in 0..2_000 {
        let (rng, mut machine, mut ledger) = (&mut rng(seed), Machine::default(), MemoryLedger::default());
        for sequence in 1..50 {
            _ = machine.apply(&mangle(&command(sequence), rng), &mut ledger);
            _ = machine.apply(&command(sequence), &mut ledger);
        }
    }
}

#[test]
fn the_machines_rows() {
    let mut machine = Machine::default();
    (1..50).for_each(|sequence| _ = machine.apply(&command(sequence), &mut MemoryLedger::default()));
    for seed in 0..20_000 {
        let (rng, mut rows) = (&mut rng(seed), machine.rows().collect::<Vec<_>>());
        let index = rng.random_range(0..rows.len());
        let part = if rng.random() { &mut rows[index].0 } else { &mut rows[index].1 };
        *part = mangle(part, rng);
        _ = Machine::load(rows);
    }
}
