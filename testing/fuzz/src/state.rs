//! Commands, and the rows in which the state machine is saved.

use std::sync::LazyLock;

use bytes::Bytes;
use quorumline_state::{
    Batch, ClientId, Command, Condition, Machine, MemoryLedger, Operation, Request, RequestId, ServiceName,
    Write,
};

use crate::Dice;

/// Commands of every kind, on a few keys.
pub fn command(sequence: u64) -> Bytes {
    let (key, value) =
        (Bytes::from(format!("key-{}", sequence % 7)), Bytes::from(format!("value-{sequence}")));
    let token = sequence / 2;
    let operation = match sequence % 9 {
        0 => return Command::Expire { token, renewals: 0 }.encode(),
        1 => Operation::Acquire { key, value, ttl_ms: 1000, guarded: false },
        2 => Operation::Renew { token },
        3 => Operation::Release { token, force: false },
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
    Request { service: ServiceName::root(), forwarders: Vec::new(), id, after: None, operation }.encode().1
}

pub fn commands(dice: &mut Dice) {
    let (mut machine, mut ledger) = (Machine::default(), MemoryLedger::default());
    for sequence in 1..50 {
        _ = machine.apply(&dice.mangle(&command(sequence)), &mut ledger);
        _ = machine.apply(&command(sequence), &mut ledger);
    }
}

pub fn rows(dice: &mut Dice) {
    static ROWS: LazyLock<Vec<(Bytes, Bytes)>> = LazyLock::new(|| {
        let mut machine = Machine::default();
        (1..50).for_each(|sequence| _ = machine.apply(&command(sequence), &mut MemoryLedger::default()));
        machine.rows().collect()
    });
    let (mut rows, index) = (ROWS.clone(), dice.below(ROWS.len()));
    let part = if dice.chance(0.5) { &mut rows[index].0 } else { &mut rows[index].1 };
    *part = dice.mangle(part);
    _ = Machine::load(rows);
}
