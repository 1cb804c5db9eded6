//! Each job and each page does a bounded amount of work, and gains something for it. The work is counted, not timed.

use std::cell::Cell;
use std::sync::Arc;

use quorumline_disk::SimDisk;
use quorumline_state::{ClientId, Op, Operation, Request, RequestId, Txn, Write};
use quorumline_store::{Keys, Limits, Query, ReadAt, ReadError, Store};
use rand::RngExt;

use crate::plain::*;
use crate::spy::Op::{Read, Remove};
use crate::spy::Spy;
use crate::twin::{History, checkpoint, key, maintenance, rng};

const KEYS: u64 = 1000;

/// Twenty segments, each of which overwrites all keys. All that history is pinned, and the compaction point has passed most of it.
fn with_pinned_history(limits: Limits) -> (Spy, Store) {
    let (spy, store) = Spy::create(limits);
    store.pin_history([(&b""[..], 0)]);
    for _ in 0..20 {
        put(&store, (0..KEYS).map(|number| number * 7919 % KEYS), 100);
        store.checkpoint().unwrap();
    }
    (spy, store)
}

fn small_log() -> Limits {
    Limits { retained_bytes: 400_000, segment_bytes: 100_000, cached_nodes: 1, samples: 1, ..roomy() }
}

/// Frees the history up to this position, and returns the reads of the index that the next trim makes.
fn lookups_of_trim(spy: &Spy, store: &Store, floor: u64) -> usize {
    store.pin_history([(&b""[..], floor)]);
    store.checkpoint().unwrap();
    assert_eq!(store.history_start(Keys::default()), floor);
    let (first, counted) = (store.status().first, Arc::new(parking_lot::Mutex::new(None)));
    // The index is merged after the trim's commit.
    let (inner, count) = (spy.clone(), counted.clone());
    spy.before(Remove, "log", move || {
        *count.lock() = Some(inner.so_far().count(Read, "index"));
        Ok(())
    });
    while store.status().first == first {
        spy.during(|| assert!(store.maintain().unwrap()));
    }
    counted.lock().unwrap()
}

#[test]
fn a_trim_asks_the_index_nothing_although_the_floor_is_far_behind_the_compaction_point() {
    let (spy, store) = with_pinned_history(small_log());
    assert_eq!(lookups_of_trim(&spy, &store, 5 * KEYS), 0);
    assert_eq!(spy.files("thinned").len(), 1);
    assert!(spy.files("thinned")[0] < 100, "all of it was superseded");
}

#[test]
fn nor_does_it_after_a_restart() {
    let (spy, store) = with_pinned_history(Limits { retained_bytes: 1 << 30, ..small_log() });
    drop(store);
    let store =
        Store::open(Arc::new(spy.clone()), Limits { retained_bytes: 2_100_000, ..small_log() }).unwrap();
    store.pin_history([(&b""[..], 0)]);
    maintenance(&store).unwrap();
    for _ in 0..2 {
        put(&store, 0..KEYS, 100);
        store.checkpoint().unwrap();
    }
    assert_eq!(lookups_of_trim(&spy, &store, 5 * KEYS), 0);
    assert!(spy.files("thinned")[0] < 100, "all of it was superseded");
}

/// Two prefixes have floors of their own, a listing holds a position, and the store is reopened now and then.
#[test]
fn bitmaps_that_are_recovered_from_the_index_lose_no_version_that_can_be_read() {
    for seed in 0..40 {
        let limits = Limits { memtable_bytes: 64 << (seed % 8 + 3), ..crate::twin::limits() };
        let (mut rng, (spy, mut store), mut log) = (rng(seed), Spy::create(limits), Vec::new());
        let (mut floors, mut held) = ([0, 0], 0);
        for step in 0..300 {
            let (key, is_put) = (rng.random_range(0..30), rng.random_bool(0.8));
            if is_put {
                put(&store, [key], 100)
            } else {
                delete(&store, [key])
            }
            log.push((key, is_put));
            let head = log.len() as u64;
            if step % 40 == 39 {
                store.checkpoint().unwrap();
                store = Store::open(Arc::new(spy.clone()), limits).unwrap();
            }
            let floor = &mut floors[step % 2];
            *floor = if rng.random_bool(0.04) { rng.random_range(*floor..=head) } else { *floor };
            store.pin_history([(&b"00000"[..], floors[0]), (b"00001", floors[1])]);
            held = if store.list(b"", None, Some(held), 1, 1).is_ok() && step % 70 > 0 { held } else { head };
            store.checkpoint().unwrap();
            (0..rng.random_range(0..3)).for_each(|_| _ = store.maintain().unwrap());
            for (key, at) in (0..30).flat_map(|key| [floors[0], floors[1], held].map(|at| (key, at))) {
                let last = log[..at as usize].iter().rposition(|(other, _)| *other == key);
                let expected = last.filter(|index| log[*index].1).map(|index| index as u64 + 1);
                match store.get_at(&name(key), ReadAt::resuming(at)) {
                    Err(ReadError::Expired) => {}
                    found => assert_eq!(found.unwrap().entry.map(|it| it.position), expected, "seed {seed}"),
                }
            }
        }
    }
}

#[test]
fn a_trim_that_must_ask_the_index_searches_few_of_its_many_runs() {
    let (spy, store) = with_pinned_history(Limits { memtable_bytes: 1, ..small_log() });
    assert_eq!(spy.files("index").len(), 20);
    let reads = lookups_of_trim(&spy, &store, 5 * KEYS);
    assert!((1..10 * KEYS as usize).contains(&reads), "{reads}");
}

#[test]
fn segments_that_are_costly_to_trim_are_committed_one_by_one() {
    let hasty = Limits { unwritten_bytes_max: 1, trim_commit_bytes: 50_000, ..small_log() };
    // The first must be copied, and the second looked up.
    for (limits, floor) in [(hasty, 0), (Limits { memtable_bytes: 1, ..hasty }, 15 * KEYS)] {
        let (spy, store) = with_pinned_history(limits);
        store.pin_history([(&b""[..], floor)]);
        store.checkpoint().unwrap();
        assert_eq!(spy.during(|| store.maintain().unwrap()).count(Remove, "log"), 1, "from {floor}");
    }
}

/// The clock counts the disk's reads, and a turn has time for so many.
#[test]
fn a_range_in_short_turns_wastes_only_a_bounded_share_of_its_reads() {
    let (spy, store) = Spy::create(Limits { segment_bytes: 1, cached_nodes: 1, ..roomy() });
    for round in 0..3 {
        put(&store, (0..2000).flat_map(|number| [number * 7919 % 2000, 9999, 9999]), 1000 + round);
        store.checkpoint().unwrap();
    }
    for (reads_max, keys_only) in [(0, false), (50, false), (500, false), (0, true), (50, true)] {
        let (mut start, mut keys, mut reads) = (Some(Vec::new()), Vec::new(), Vec::new());
        while let Some(from) = start.take() {
            let (keys_left, at) = (Keys { start: &from, end: Some(b"009999") }, None);
            let query = Query {
                keys: keys_left,
                at,
                count_max: 4096,
                bytes_max: usize::MAX,
                keys_only,
                begins_page: true,
            };
            let calls = spy.during(|| {
                let page = store.range(&query, || spy.so_far().count(Read, "") < reads_max).unwrap();
                start = page.last_key.filter(|_| page.more).map(|last| [&last[..], &[0]].concat());
                keys.extend(page.entries.into_iter().map(|entry| entry.key.unwrap()));
            });
            reads.push(calls.count(Read, ""));
            assert!(reads.iter().sum::<usize>() < 4 * 2000, "{reads_max}: {} keys for {reads:?}", keys.len());
        }
        assert!(keys.into_iter().eq((0..2000).map(name)));
        assert!(reads.iter().all(|reads| *reads <= 3 * reads_max + 100), "{reads_max}: {reads:?}");
    }
}

#[test]
fn a_page_of_history_stops_among_entries_without_keys_and_only_between_requests() {
    let (mut history, spy) = (History::new(0).at_newest_version(), Spy::default());
    let store = Store::create(
        Arc::new(spy.clone()),
        Limits { machine: crate::twin::limits().machine, ..roomy() },
        0,
        checkpoint(0),
    )
    .unwrap();
    let write = || Write::put(Some(key(0)), "v".into());
    let txn = Txn::of(vec![Op::put(write())]);
    let operation = Operation::Txn { txn, holding: None, allowance: 0, keeps_history: true };
    let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: 1 };
    history.push(vec![Request { operation, ..Request::append(id, vec![]) }.encode().1]);
    let event = Write::put(None, vec![0; 100_000].into());
    for request in 0..40 {
        let (mut writes, is_keyed) = (vec![event.clone(); 7], [12, 13, 39].contains(&request));
        writes
            .extend(is_keyed.then(|| [write(), event.clone(), write(), event.clone()]).into_iter().flatten());
        history.append(writes);
    }
    history.feed(&store, history.last_slot()).and_then(|()| maintenance(&store)).unwrap();
    let log = &history.ledger.log;
    let first = log.iter().find(|entry| entry.key == Some(key(0))).unwrap().position;
    for count_max in [1, 100] {
        let (mut from, mut continued) = (first, Vec::new());
        while from <= store.head().position {
            let calls = spy.during(|| {
                let page = store.read_uncompacted(from, count_max, usize::MAX).unwrap().unwrap();
                assert!(page.more || !log[page.position as usize - 1].continued);
                from = 1 + if page.more { page.entries.last().unwrap().position } else { page.position };
                continued.extend(page.entries.iter().map(|entry| entry.continued));
            });
            assert!(calls.bytes(Read, "") < 6 << 20, "{} bytes before {from}", calls.bytes(Read, ""));
        }
        assert_eq!(continued, [false, true, false, true, false, true, false]);
    }
}

#[test]
fn only_the_reads_of_files_are_watched() {
    let store = Store::create(Arc::new(SimDisk::new()), roomy(), 0, checkpoint(0)).unwrap();
    let waits = |store: &Store| {
        let count = std::rc::Rc::new(Cell::new(0));
        let counted = count.clone();
        let watcher = move |_, wait: &mut dyn FnMut()| {
            counted.set(counted.get() + 1);
            wait()
        };
        assert!(
            quorumline_store::with_waits_watched(watcher, || store.get(&name(0))).unwrap().entry.is_some()
        );
        count.get()
    };
    put(&store, [0], 100);
    assert_eq!(waits(&store), 0);
    store.checkpoint().unwrap();
    assert_eq!(waits(&store), 1);
}
