//! A follower's mirror: its log has gaps, and a snapshot can replace it.

use std::sync::Arc;

use quorumline_state::{Entry, Level, ServiceName};
use quorumline_store::{Limits, ReadError, Rebuild, Store};

use crate::plain::*;
use crate::spy::Spy;

#[test]
fn a_snapshot_is_sorted_in_pieces_into_files_of_bounded_size() {
    let entries: Vec<_> = (0..100).map(|key| entry(300 - key * 37 % 100 * 2, key, 100)).collect();
    let (by_size, by_keys) =
        (Limits { compacted_bytes: 2600, ..roomy() }, Limits { memtable_bytes: 780, ..roomy() });
    for (limits, pieces, bytes_max, runs) in [(by_size, 10, 2600, 4), (by_keys, 0, 1000, 10)] {
        let (spy, store) = Spy::create(limits);
        let mut rebuild = Rebuild::new(store.clone(), &[], 300);
        entries.chunks(1).for_each(|page| rebuild.push(page).unwrap());
        assert_eq!(spy.files("thinned").len(), pieces);
        rebuild.install("note".into()).unwrap();
        assert_eq!(spy.files("thinned").iter().max().unwrap() / 100, bytes_max / 100);
        assert_eq!(spy.files("index").len(), runs);

        let store = Store::open(Arc::new(spy), limits).unwrap();
        assert_eq!((store.head().slot, store.head().position), (1, 300));
        assert_eq!(store.list(b"", None, None, 999, 99_999).unwrap().entries, entries);
        assert!(matches!(store.read(300, 1, 1), Err(ReadError::Trimmed { first: 301 })));
    }
}

#[test]
fn a_snapshot_may_repeat_an_entry_and_have_keys_longer_than_a_node() {
    let (_, store) = Spy::create(Limits { index_node_bytes: 1, ..roomy() });
    let mut rebuild = Rebuild::new(store.clone(), &[], 9);
    rebuild.push(&[1, 2, 2, 3].map(|at| entry(at, at, 100))).unwrap();
    rebuild.install("note".into()).unwrap();
    assert_eq!(store.list(b"", None, None, 9, 999).unwrap().entries.len(), 3);
}

#[test]
fn a_snapshot_may_have_changed_which_certificates_count_even_without_an_entry_of_theirs() {
    let (_, store) = Spy::create(roomy());
    let mut rebuild = Rebuild::new(store.clone(), &[], 9);
    rebuild.push(&[Entry { key: Some(quorumline_state::REVOKED_KEY.into()), ..entry(2, 0, 24) }]).unwrap();
    rebuild.install("note".into()).unwrap();
    assert_eq!(store.with_summary(|it| it.revocations_changed_by).unwrap().unwrap(), 9);
    Rebuild::new(store.clone(), &[], 20).install("note".into()).unwrap();
    assert_eq!(store.with_summary(|it| it.revocations_changed_by).unwrap().unwrap(), 20);
}

#[test]
fn a_snapshot_may_be_empty() {
    let (_, store) = Spy::create(roomy());
    put(&store, 0..5, 100);
    Rebuild::new(store.clone(), &[], 9).install("note".into()).unwrap();
    assert!(store.list(b"", None, Some(9), 9, 999).unwrap().entries.is_empty());
}

#[test]
fn a_log_with_gaps_reads_alike_from_memory_and_from_a_file_that_is_still_open() {
    for seek_interval_bytes in [50, 100] {
        let (limits, entries) =
            (Limits { seek_interval_bytes, ..roomy() }, [2, 4, 5, 9].map(|at| entry(at, at, 100)));
        let (spy, store) = Spy::create(limits);
        store.extend(&[], &entries, 9, "note".into()).unwrap();
        let check = |store: &Store| {
            for (from, skipped) in [(2, 0), (3, 1), (4, 1), (6, 3)] {
                assert_eq!(store.read(from, 9, 999).unwrap().entries, entries[skipped..]);
            }
        };
        check(&store);
        store.checkpoint().unwrap();
        check(&Store::open(Arc::new(spy), limits).unwrap());
    }
}

#[test]
fn a_snapshot_brings_its_rights() {
    let (_, store) = Spy::create(roomy());
    let mut rebuild = Rebuild::new(store.clone(), &[], 9);
    rebuild
        .push(&[Entry {
            position: 1,
            key: Some(".rights/web".into()),
            value: Some("read a/".into()),
            continued: false,
            fence: None,
            meta: None,
        }])
        .unwrap();
    rebuild.install("note".into()).unwrap();
    let rights = store.with_machine(|machine| machine.rights(&ServiceName::parse(b"web").unwrap())).unwrap();
    assert!(rights.allow(Level::Read, b"a/b"));
}
