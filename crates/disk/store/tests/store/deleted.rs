//! Transactions and reads over ranges that are full of deleted keys.

use bytes::Bytes;
use quorumline_state::*;
use quorumline_store::{Limits, Query, ReadAt, Store};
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

/// The keys from the first number on and before the second, as of a position. It also checks their count.
fn list(store: &Store, (start, end): (u64, u64), at: u64) -> Vec<Bytes> {
    let (mut start, end, at, mut found) = (name(start), name(end), ReadAt::resuming(at), Vec::new());
    let count = store.count(quorumline_store::Keys { start: &start, end: Some(&end) }, at).unwrap();
    loop {
        let keys = quorumline_store::Keys { start: &start, end: Some(&end) };
        let query = Query {
            keys,
            at: Some(at),
            count_max: 50,
            bytes_max: 1 << 20,
            keys_only: true,
            begins_page: true,
        };
        let page = store.range(&query, || true).unwrap();
        found.extend(page.entries.into_iter().filter_map(|entry| entry.key));
        let Some(last) = page.last_key.filter(|_| page.more) else { break };
        start = key_after(&last);
    }
    assert_eq!(found.len() as u64, count);
    found
}

#[test]
fn only_the_first_read_of_an_emptied_range_walks_its_deleted_keys() {
    let (spy, store) = Spy::create(Limits { segment_bytes: 1, cached_nodes: 1, ..roomy() });
    for first in (0..10_000).step_by(1000) {
        apply(&store, put(first..first + 1000));
    }
    apply(&store, delete(0, 10_000));
    store.checkpoint().unwrap();
    let reads =
        || spy.during(|| list(&store, (0, 20_000), store.head().position)).count(spy::Op::Read, "index");
    let (first, second) = (reads(), reads());
    assert!(first > 500 && second < first / 20, "the first takes {first} reads, and the second {second}");
}

/// Bug 1170.
#[test]
fn keys_that_are_left_among_deleted_ones_each_cost_one_search_after_the_first_read() {
    let (spy, store) = Spy::create(Limits { segment_bytes: 1, cached_nodes: 1, ..roomy() });
    for first in (0..20_000).step_by(1000) {
        apply(&store, put(first..first + 1000));
        let writes = (first + 1..first + 1000).map(|key| Write::delete(name(key))).collect();
        apply(&store, Operation::Append(Batch { writes, ..Batch::default() }));
    }
    store.checkpoint().unwrap();
    let live = Vec::from_iter((0..20_000).step_by(1000).map(name));
    let reads = |end| {
        let check =
            || assert_eq!(list(&store, (0, end), store.head().position), live[..end.div_ceil(1000) as usize]);
        spy.during(check).count(spy::Op::Read, "index")
    };
    let (search, _, later) = (reads(1), reads(20_000), reads(20_000));
    assert!(later < 2 * live.len() * search, "one key takes {search} reads, and twenty take {later}");
}

#[test]
fn reads_of_the_present_and_the_past_jump_over_no_key_that_exists_then() {
    let (_, store) = Spy::create(Limits { retained_bytes: 1 << 30, tail_bytes: 1 << 20, ..roomy() });
    let (mut rng, mut keys, mut past) =
        (ChaCha8Rng::seed_from_u64(1), std::collections::BTreeSet::new(), Vec::new());
    for _ in 0..300 {
        let start = rng.random_range(0..1500);
        let (written, is_put) = match rng.random_range(0..6) {
            0 => (start..start + 600, true),
            1..4 => (start..start + 1, true),
            _ => (start..start + 900, false),
        };
        apply(&store, if is_put { put(written.clone()) } else { delete(written.start, written.end) });
        written.for_each(|key| _ = if is_put { keys.insert(key) } else { keys.remove(&key) });
        past.push((store.head().position, keys.clone()));
        for _ in 0..3 {
            let (at, keys) = &past[past.len() - 1 - rng.random_range(0..past.len().min(4))];
            let (start, end) = (rng.random_range(0..500), rng.random_range(1000..2500));
            assert_eq!(
                list(&store, (start, end), *at),
                Vec::from_iter(keys.range(start..end).copied().map(name))
            );
        }
    }
}
