//! What readers see while the store applies, trims and restarts.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use quorumline_disk::{RealDisk, SimDisk};
use quorumline_store::{ReadError, Store};
use rand::RngExt;

use crate::plain;
use crate::spy::Spy;
use crate::twin::*;

#[test]
fn any_order_of_apply_maintenance_and_restart_agrees_with_the_twin() {
    for seed in 0..60 {
        let (mut history, mut rng, mut disk) = (History::new(seed), rng(seed), SimDisk::new());
        let (mut store, mut durable) = (create(&disk), 0);
        history.grow(200);
        for _ in 0..400 {
            match rng.random_range(0..40) {
                0..14 => history.feed(&store, history.last_slot().min(store.head().slot + 2)).unwrap(),
                14..20 => durable = store.checkpoint().unwrap(),
                20..32 => _ = store.maintain().unwrap(),
                32..35 => {
                    let at = rng.random_range(0..=store.head().position);
                    match list(&store, b"", at) {
                        Ok(entries) => assert!(entries.into_iter().eq(history.keys_at(at).into_values())),
                        Err(error) => assert!(matches!(error, ReadError::Expired), "seed {seed}: {error}"),
                    }
                }
                35..39 => history.check(&store).unwrap(),
                _ => {
                    disk = disk.after_power_loss(rng.random());
                    store = open(&disk).unwrap();
                    assert_eq!(store.head().slot, durable, "seed {seed}");
                }
            }
        }
    }
}

#[test]
fn a_position_stays_listable_while_in_use_and_expires_afterwards() {
    let mut history = History::new(1);
    history.grow(60);
    let (_, store) = follower(&history);
    let at = store.head().position;
    let expected: Vec<_> = history.keys_at(at).into_values().collect();
    history.append(vec![quorumline_state::Write::delete(expected[0].key.clone().unwrap())]);
    history.feed(&store, history.last_slot()).unwrap();
    for _ in 0..20 {
        assert_eq!(list(&store, b"", at).unwrap(), expected);
        maintenance(&store).unwrap();
    }
    (0..20).for_each(|_| maintenance(&store).unwrap());
    assert!(matches!(list(&store, b"", at), Err(ReadError::Expired)));
}

#[test]
fn the_end_of_the_log_is_empty_and_beyond_it_is_an_error() {
    let mut history = History::new(2);
    history.grow(10);
    let (_, store) = follower(&history);
    let last = store.head().position;
    assert!(store.read(last + 1, 1, 1).is_ok_and(|page| page.entries.is_empty() && !page.more));
    assert!(matches!(store.read(last + 2, 1, 1), Err(ReadError::Future { position }) if position == last));
    assert!(matches!(list(&store, b"", last + 1), Err(ReadError::Future { .. })));
}

/// Takes a snapshot and follows its tail for a while, as a subscriber does.
fn subscribe(store: &Store, history: &History) -> Result<(), ReadError> {
    let mut position = store.head().position;
    assert!(list(store, b"", position)?.into_iter().eq(history.keys_at(position).into_values()));
    for _ in 0..20 {
        for entry in store.read(position + 1, 10, 1000)?.entries {
            assert_eq!(entry, history.ledger.log[position as usize]);
            position += 1;
        }
    }
    Ok(())
}

#[test]
fn threads_share_a_store_on_a_real_disk() {
    let folder = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::lock(folder.path()).unwrap());
    let store = Store::create(disk.clone(), limits(), 0, checkpoint(0)).unwrap();
    let mut history = History::new(3);
    history.grow(1500);
    let done = AtomicBool::new(false);
    let repeat = |work: &dyn Fn()| {
        while !done.load(Relaxed) {
            work();
            std::thread::yield_now();
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(|| repeat(&|| _ = store.checkpoint().unwrap()));
        scope.spawn(|| repeat(&|| _ = (store.maintain().unwrap(), store.scrub().unwrap())));
        scope.spawn(|| {
            repeat(&|| match subscribe(&store, &history) {
                Ok(()) | Err(ReadError::Expired | ReadError::Trimmed { .. }) => {}
                Err(error) => panic!("{error}"),
            })
        });
        let applied = (1..=history.last_slot()).try_for_each(|slot| {
            while !store.has_room() && store.with_machine(|_| ()).is_ok() {
                std::thread::yield_now();
            }
            history.feed(&store, slot)
        });
        done.store(true, Relaxed);
        applied.unwrap();
    });
    store.checkpoint().unwrap();
    history.check(&Store::open(disk, limits()).unwrap()).unwrap();
}

#[test]
fn a_page_is_as_full_as_its_count_and_its_bytes_allow_and_never_empty() {
    let (_, store) = Spy::create(plain::roomy());
    plain::put(&store, 0..9, 118);
    for (count_max, bytes_max, count) in [(3, 999, 3), (9, 400, 4), (9, 399, 3), (0, 0, 1)] {
        for page in [store.read(1, count_max, bytes_max), store.list(b"", None, None, count_max, bytes_max)] {
            assert!(page.is_ok_and(|page| page.entries.len() == count && page.more));
        }
    }
}

#[test]
fn a_page_stops_among_many_deleted_keys_and_the_next_goes_on_from_there() {
    let (_, store) = Spy::create(plain::roomy());
    plain::put(&store, [0, 40_000], 100);
    plain::delete(&store, 1..40_000);
    let mut after = None;
    for expected in [(1, true), (0, true), (1, false)] {
        let page = store.list(b"", after.as_deref(), None, 9, 999).unwrap();
        assert_eq!((page.entries.len(), page.more), expected);
        after = page.last_key;
    }
}
