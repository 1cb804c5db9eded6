//! Transactions over ranges that are full of deleted keys.

use bytes::Bytes;
use quorumline_state::*;
use quorumline_store::{Limits, Store};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::plain::{name, roomy};
use crate::spy::{self, Spy};

fn command(sequence: u64, operation: Operation) -> Bytes {
    let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence };
    Request { operation, ..Request::append(id, Vec::new()) }.encode_at(ClusterVersion::NEWEST).1
}

fn apply(store: &Store, operation: Operation) -> Outcome {
    let slot = store.head().slot + 1;
    store.apply(slot, None, Bytes::new(), [&command(slot, operation)]).unwrap().remove(0).unwrap().outcome
}

fn put(keys: impl Iterator<Item = u64>) -> Operation {
    let writes = keys.map(|key| Write::put(Some(name(key)), "v".into())).collect();
    Operation::Append(Batch { writes, ..Batch::default() })
}

fn transact(txn: Txn) -> Operation {
    Operation::Txn { txn, holding: None, allowance: limits::ALLOWANCE_MAX, keeps_history: false }
}

fn range(start: u64, end: u64) -> Keys {
    Keys::Range(KeyRange { start: name(start), end: Some(name(end)) })
}

fn delete(start: u64, end: u64) -> Operation {
    transact(Txn::of(vec![Op::Delete { keys: range(start, end), limit: None }]))
}

#[test]
fn a_thousand_comparisons_do_not_each_read_all_the_deleted_keys() {
    let (spy, store) = Spy::create(Limits { segment_bytes: 1, cached_nodes: 1, ..roomy() });
    for first in (0..10_000).step_by(1000) {
        apply(&store, put(first..first + 1000));
    }
    apply(&store, delete(0, 10_000));
    store.checkpoint().unwrap();
    let reads = |count| {
        let operand = Operand::Number(Field::Version, 0);
        let is_empty =
            |it| Compare { keys: range(it, 20_000), relation: Relation::Equal, operand: operand.clone() };
        let txn = Txn { compares: (0..count).map(is_empty).collect(), ..Txn::of(Vec::new()) };
        spy.during(|| apply(&store, transact(txn))).count(spy::Op::Read, "index")
    };
    let (first, later) = (reads(1), reads(1000));
    assert!(first > 500 && later < 50 * first, "one pass takes {first} reads, and a thousand take {later}");
}

#[test]
fn a_key_that_is_put_among_deleted_ones_is_found() {
    let (_, store) = Spy::create(Limits { segment_bytes: 1, ..roomy() });
    let (mut machine, mut ledger, mut rng) =
        (Machine::default(), MemoryLedger::default(), ChaCha8Rng::seed_from_u64(1));
    for step in 1..1000 {
        let start = rng.random_range(0..400);
        let operation = match rng.random_range(0..10) {
            0 => put(start..start + 100),
            1..5 => put(start..start + 1),
            _ => delete(start, start + rng.random_range(1..200)),
        };
        let expected = machine.apply(&command(store.head().slot + 1, operation.clone()), &mut ledger);
        assert_eq!(apply(&store, operation), expected.unwrap().unwrap().outcome, "step {step}");
        if step % 200 == 0 {
            store.checkpoint().unwrap();
        }
    }
}
