//! A purge reaches every file, and every later backup.

use std::sync::Arc;

use bytes::Bytes;
use quorumline_disk::{Disk, SimDisk};
use quorumline_state::{Claim, ClientId, Operation, Request, RequestId, Write};
use quorumline_store::{DamagedPurge, Limits, Store, verify_backup};

const KEY: Bytes = Bytes::from_static(b"key");
const SECRET: &str = "HUSH-HUSH";

fn limits() -> Limits {
    Limits::new(1 << 30)
}

fn found() -> (SimDisk, Store) {
    let disk = SimDisk::new();
    (disk.clone(), Store::found(Arc::new(disk), limits(), 0, Bytes::new()).unwrap())
}

fn apply(store: &Store, operation: Operation) {
    let sequence = store.head().slot + 1;
    let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence };
    let request = Request { operation, ..Request::append(id, Vec::new()) };
    store.apply(sequence, None, Bytes::new(), [&request.encode_at(store.versions().cluster).1]).unwrap();
}

fn put(store: &Store, value: &'static str) {
    let writes = vec![Write::put(Some(KEY), value.into())];
    apply(store, Operation::Append(quorumline_state::Batch { writes, ..Default::default() }));
}

fn purge(store: &Store) {
    apply(store, Operation::Purge { key: KEY });
}

fn maintain(store: &Store) {
    while store.maintain().unwrap() {}
}

/// The kinds of the files that hold the secret.
fn holders(disk: &SimDisk) -> Vec<String> {
    let holds = |name: &String| {
        disk.open(name).unwrap().read_all().unwrap().windows(SECRET.len()).any(|it| it == SECRET.as_bytes())
    };
    disk.list()
        .unwrap()
        .into_iter()
        .filter(holds)
        .map(|name| name.split('-').next().unwrap().into())
        .collect()
}

/// The secret has been the value of a lock whose holder had to wait.
fn after_a_handover() -> (SimDisk, Store) {
    let (disk, store) = found();
    for (waiter, value) in [(1, "first"), (2, SECRET)] {
        let claim = Claim { key: KEY, value: value.into(), ttl_ms: 60_000, waiter, place_ttl_ms: 5000 };
        apply(&store, Operation::Claim(claim));
    }
    store.checkpoint().unwrap();
    [1, 2].into_iter().for_each(|waiter| apply(&store, Operation::Withdraw { key: KEY, waiter }));
    purge(&store);
    store.checkpoint().unwrap();
    assert_eq!(holders(&disk), ["log", "rows"]);
    (disk, store)
}

fn restored(store: &Store) -> SimDisk {
    let (disk, mut backup) = (SimDisk::new(), Vec::new());
    store.export(&mut backup).unwrap();
    assert_eq!(verify_backup(&backup[..]).unwrap(), store.head());
    Store::import(Arc::new(disk.clone()), limits(), &backup[..], 0, Bytes::new()).unwrap();
    disk
}

#[test]
fn a_waiters_value_leaves_the_rows() {
    let (disk, store) = after_a_handover();
    maintain(&store);
    assert_eq!(holders(&disk), [""; 0]);
    let rows = |store: &Store| store.with_machine(|it| Vec::from_iter(it.rows())).unwrap();
    assert_eq!(rows(&Store::open(Arc::new(disk.after_power_loss(0)), limits()).unwrap()), rows(&store));
}

#[test]
fn at_version_4_a_waiters_value_leaves_the_rows_once_its_place_has_ended() {
    let (disk, version) = (SimDisk::new(), quorumline_state::ClusterVersion::V4);
    let store = Store::found_at(version, Arc::new(disk.clone()), limits(), 0, Bytes::new()).unwrap();
    for (waiter, value) in [(1, "first"), (2, SECRET)] {
        let claim = Claim { key: KEY, value: value.into(), ttl_ms: 60_000, waiter, place_ttl_ms: 5000 };
        apply(&store, Operation::Claim(claim));
    }
    purge(&store);
    store.checkpoint().unwrap();
    maintain(&store);
    assert_eq!(holders(&disk), ["rows"]);
    apply(&store, Operation::Withdraw { key: KEY, waiter: 2 });
    maintain(&store);
    assert_eq!(holders(&disk), [""; 0]);
}

#[test]
fn a_waiters_value_leaves_the_rows_of_a_store_that_was_set_aside() {
    let (disk, store) = after_a_handover();
    let (aside, mut purge) = (disk.after_power_loss(0), DamagedPurge::default());
    while purge.step(&store, || Ok(Arc::new(aside.clone()))).unwrap() {}
    assert_eq!(holders(&aside), [""; 0]);
}

#[test]
fn a_later_purge_that_is_not_written_yet_does_not_hold_up_an_earlier_one() {
    let (disk, store) = found();
    put(&store, SECRET);
    purge(&store);
    // This seals the segment, so that the pass needs no checkpoint of its own.
    store
        .begin_history(Default::default(), quorumline_state::Cause::Guess { first_position: 10 }, None)
        .unwrap();
    put(&store, "next");
    purge(&store);
    assert_eq!(store.last_written_purge().unwrap(), 2);
    maintain(&store);
    assert_eq!(holders(&disk), [""; 0]);
}

#[test]
fn a_backup_from_after_a_purge_lacks_the_value_although_maintenance_has_not_run() {
    let (_, store) = found();
    put(&store, SECRET);
    assert_eq!(holders(&restored(&store)), ["log"]);
    let earlier = store.start_export().unwrap();
    assert!(!earlier.is_before_a_purge());
    purge(&store);
    assert_eq!(holders(&restored(&store)), [""; 0]);
    assert!(earlier.is_before_a_purge());
    assert_eq!(holders(&restored(&after_a_handover().1)), [""; 0]);
}

#[test]
fn an_erased_entry_names_the_first_purge_after_it_whenever_the_store_did_the_work() {
    for (is_prompt, segment_bytes) in [(true, 1 << 20), (false, 1 << 20), (false, 1)] {
        let store =
            Store::found(Arc::new(SimDisk::new()), Limits { segment_bytes, ..limits() }, 0, Bytes::new())
                .unwrap();
        for _ in 0..3 {
            put(&store, SECRET);
            store.checkpoint().unwrap();
            purge(&store);
            store.checkpoint().unwrap();
            while is_prompt && store.maintain().unwrap() {}
        }
        maintain(&store);
        let entries = store.read(1, usize::MAX, usize::MAX).unwrap().entries;
        assert_eq!(Vec::from_iter(entries.iter().map(|it| it.purged_by())), [2, 2, 4, 4, 6, 6]);
    }
}
