//! Snapshots in order of position, while the store is written and trimmed.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorumline_disk::SimDisk;
use quorumline_state::{ClientId, Entry, Operation, Request, RequestId, Write};
use quorumline_store::{ReadError, Rebuild, Scan, Store};

use crate::twin::*;

/// Takes a snapshot into a new store, with `meanwhile` after each page.
fn copy(source: &Store, mut meanwhile: impl FnMut(u32)) -> Result<Store, ReadError> {
    let (copy, mut scan) = (create(&SimDisk::new()), Scan::default());
    let mut rebuild = Rebuild::new(copy.clone(), &[], source.head().position);
    for count in 0..10_000 {
        let (page, next) = source.list_by_position(|key| !key.starts_with(b"c/"), scan, 4, usize::MAX)?;
        rebuild.move_on(&[], page.position);
        rebuild.push(&page.entries)?;
        if !page.more {
            rebuild.install(Bytes::new())?;
            return Ok(copy);
        }
        meanwhile(count);
        scan = next;
    }
    panic!("the snapshot does not end");
}

fn check(copy: &Store, history: &History) {
    let at = copy.head().position;
    let by_key = |entry: Entry| (entry.key.clone().unwrap(), entry);
    let mut expected = history.keys_at(at);
    expected.retain(|key, _| !key.starts_with(b"c/"));
    for _ in 0..2 {
        assert_eq!(BTreeMap::from_iter(list(copy, b"", at).unwrap().into_iter().map(by_key)), expected);
        maintenance(copy).unwrap();
    }
}

fn many_keys(seed: u64) -> History {
    let mut history = History::new(seed);
    history.keys = 600;
    (0..600).for_each(|number| history.append(vec![Write::put(Some(key(number)), vec![7; 30].into())]));
    history
}

#[test]
fn a_snapshot_that_outlasts_the_log_many_times_ends_where_the_log_goes_on() {
    for seed in 0..10 {
        let mut history = many_keys(seed);
        history.delete_share = 0.1;
        let (source, first_at) = (follower(&history).1, history.ledger.log.len() as u64);
        let copy = copy(&source, |_| (history.grow(1), history.keep_up(&source).unwrap()).1).unwrap();
        check(&copy, &history);
        assert!(source.status().first > first_at + 1);
        source.read(copy.head().position + 1, 1, 1).unwrap();
    }
}

#[test]
fn a_snapshot_is_right_or_expires_however_much_is_written_and_deleted() {
    let mut ended = 0;
    for seed in 0..150 {
        let mut history = History::new(seed);
        history.grow(100);
        let source = follower(&history).1;
        // The store gives up a position that has been idle for that long.
        let write = |count| {
            history.grow(if count == 1 { seed } else { u64::from(count < 100) });
            history.keep_up(&source).unwrap();
        };
        match copy(&source, write) {
            Err(ReadError::Expired) => {}
            copy => ended += (check(&copy.unwrap(), &history), 1).1,
        }
    }
    assert!((100..150).contains(&ended), "{ended}");
}

#[test]
fn a_snapshot_does_not_move_past_a_purge_whose_value_it_may_have_given() {
    let history = many_keys(0);
    let source = follower(&history).1;
    let apply = |operation| {
        let slot = source.head().slot + 1;
        let id = RequestId { client: ClientId { issued_at: 600, nonce: 9 }, sequence: slot };
        let request = Request { operation, ..Request::append(id, Vec::new()) };
        source.apply(slot, None, Bytes::new(), [&request.encode().1]).unwrap();
    };
    source.follow_cluster_version(quorumline_version::supported().newest).unwrap();
    let write = |count| {
        if count == 0 {
            apply(Operation::Purge { key: key(0) });
        }
        let writes = vec![Write::put(Some(key(0)), vec![8; 30].into())];
        apply(Operation::Append(quorumline_state::Batch { writes, ..Default::default() }));
        maintenance(&source).unwrap();
    };
    assert_eq!(copy(&source, write).unwrap().head().position, 600);
    assert!(source.status().first > 601);
}
