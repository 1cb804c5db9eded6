//! Disk and memory stay bounded, and applying never waits for the disk.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use quorumline_disk::{Disk, Fault, SimDisk};
use quorumline_state::{ClientId, Request, RequestId, Write};
use quorumline_store::{Limits, ListingNews, Store};

use crate::twin::*;

/// What the live keys take as log entries.
fn live_bytes(history: &History) -> u64 {
    history
        .ledger
        .keys
        .iter()
        .map(|(key, entry)| 18 + key.len() + entry.value.as_ref().unwrap().len())
        .sum::<usize>() as u64
}

#[test]
fn disk_use_follows_the_live_state_up_and_down() {
    let (mut history, disk) = (History::new(0), SimDisk::new());
    let store = create(&disk);
    let bound = |history: &History| limits().retained_bytes * 3 / 2 + 2 * live_bytes(history) + (8 << 10);
    for step in 0..1500 {
        history.append(vec![Write::put(Some(key(step * step % 401)), vec![0; 300].into())]);
        history.keep_up(&store).unwrap();
        assert!(disk.used_bytes() <= bound(&history), "{} bytes at step {step}", disk.used_bytes());
    }
    assert!(store.status().log_bytes >= limits().retained_bytes);

    // Deletes add little to the log, so only idle checkpoints move the compaction point past them.
    history.append(history.ledger.keys.keys().cloned().map(Write::delete).collect());
    history.keep_up(&store).unwrap();
    (0..10).for_each(|_| maintenance(&store).unwrap());
    assert!(disk.used_bytes() <= bound(&history) + (8 << 10), "{disk:?}");
    assert!(disk.list().unwrap().len() < 20, "{disk:?}");
}

/// The whole state is overwritten again and again, and a listing is begun and left after each time.
fn check_abandoned_listings_keep_four_copies_of_the_state(begin_listing: impl Fn(&Store)) {
    const STATE_BYTES: u64 = 100 * 1000;
    let store = Store::create(Arc::new(SimDisk::new()), Limits::new(STATE_BYTES), 0, checkpoint(0)).unwrap();
    let mut peak = 0;
    for slot in 1..60 {
        let writes = (0..100).map(|index| Write::put(Some(key(index)), vec![0; 1000].into()));
        let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: slot };
        store
            .apply(slot, None, checkpoint(slot), [&Request::append(id, writes.collect()).encode().1])
            .unwrap();
        begin_listing(&store);
        maintenance(&store).unwrap();
        peak = peak.max(store.status().disk_bytes - store.status().log_bytes);
    }
    // Beside those four, there are the state itself and the one before it.
    assert!(peak < 7 * STATE_BYTES, "{peak}");
}

#[test]
fn abandoned_listings_at_a_peer_keep_no_more_than_four_copies_of_the_state() {
    check_abandoned_listings_keep_four_copies_of_the_state(|store| {
        let position = store.head().position;
        store.handle_listing_news(ListingNews { owner: 0, position, range: 0, read_bytes: Some(1) })
    });
}

#[test]
fn reads_that_stop_at_their_limit_keep_no_more_than_four_copies_of_the_state() {
    for pages in [1, 2] {
        check_abandoned_listings_keep_four_copies_of_the_state(|store| {
            assert!((0..pages).all(|_| store.list(b"", None, None, 1, 9999).unwrap().more));
        });
    }
}

#[test]
fn a_peers_listings_outlast_the_deletion_of_their_keys() {
    let store = Store::create(Arc::new(SimDisk::new()), Limits::new(10_000), 0, checkpoint(0)).unwrap();
    let mut positions = Vec::new();
    for slot in 1..60 {
        let writes = match slot {
            1..=20 => {
                Vec::from_iter((0..20).map(|at| Write::put(Some(key(slot * 20 + at)), vec![0; 1000].into())))
            }
            30 => Vec::from_iter((20..420).map(|index| Write::delete(key(index)))),
            _ => vec![Write::put(Some(key(0)), vec![0; 2000].into())],
        };
        let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: slot };
        store.apply(slot, None, checkpoint(slot), [&Request::append(id, writes).encode().1]).unwrap();
        positions.extend((21..29).contains(&slot).then(|| store.head().position));
        for &position in &positions {
            store.handle_listing_news(ListingNews { owner: 0, position, range: 0, read_bytes: Some(1) });
        }
        maintenance(&store).unwrap();
    }
    positions
        .retain(|position| store.get_at(&key(20), quorumline_store::ReadAt::resuming(*position)).is_err());
    assert_eq!(positions, [0; 0], "these have expired, although the store has not grown");
}

#[test]
fn keys_that_come_and_go_leave_nothing_behind() {
    let (mut history, disk) = (History::new(0), SimDisk::new());
    let store = create(&disk);
    for number in 0..2000 {
        history
            .append(vec![Write::put(Some(key(number + 1)), vec![0; 10].into()), Write::delete(key(number))]);
        history.keep_up(&store).unwrap();
        assert!(disk.used_bytes() < 8 << 10, "{disk:?}");
    }
}

#[test]
fn applying_writes_nothing_and_runs_out_of_space_until_maintenance_makes_some() {
    let (mut history, disk) = (History::new(0), SimDisk::new());
    let store = create(&disk);
    disk.fail_after(0, Fault::Dead);
    let fill = |history: &mut History, between: &dyn Fn()| {
        while store.has_room() {
            assert!(history.last_slot() < 2000, "nothing holds applying back");
            history.grow(1);
            history.feed(&store, history.last_slot()).unwrap();
            between();
        }
    };
    fill(&mut history, &|| {});
    history.check(&store).unwrap();
    assert!(store.wants_checkpoint());

    disk.heal();
    store.checkpoint().unwrap();
    assert!(store.has_room() && !store.wants_checkpoint());
    fill(&mut history, &|| _ = store.checkpoint().unwrap());
    maintenance(&store).unwrap();
    assert!(store.has_room());
}

#[test]
fn an_idle_store_writes_nothing() {
    let mut history = History::new(0);
    history.grow(50);
    let (disk, store) = follower(&history);
    (0..10).for_each(|_| maintenance(&store).unwrap());
    disk.fail_after(0, Fault::Dead);
    (0..10).for_each(|_| maintenance(&store).unwrap());
}

#[test]
fn disk_use_stays_bounded_when_there_is_always_something_to_trim() {
    let (mut history, disk) = (History::new(0), SimDisk::new());
    let store = create(&disk);
    for step in 0..1500 {
        history.append(vec![Write::put(Some(key(step % 150)), vec![0; 300].into())]);
        while !store.has_room() {
            assert!(store.maintain().unwrap());
        }
        history.feed(&store, history.last_slot()).unwrap();
        store.checkpoint().unwrap();
        let bound = 2 * live_bytes(&history) + 2 * limits().unwritten_bytes_max;
        assert!(disk.used_bytes() <= bound, "{} bytes at step {step}", disk.used_bytes());
    }
}

const RETAINED_BYTES: u64 = 4_000_000;
const KEY_BYTES: usize = 1000;

/// The most that a store holds while it takes so many writes, each of a long key that is new.
/// The inputs of a job of maintenance count together with its output.
fn peak_under_long_keys(count: u64, write: fn(Bytes) -> Write, is_listed: bool) -> u64 {
    let limits = Limits { memtable_bytes: RETAINED_BYTES / 128, ..Limits::new(RETAINED_BYTES) };
    let disk = SimDisk::new();
    let store = Store::create(Arc::new(disk.clone()), limits, 0, checkpoint(0)).unwrap();
    let peak = Arc::new(AtomicU64::new(0));
    let (seen, measured) = (peak.clone(), disk.clone());
    // The budget measures the disk before each write.
    let gauge = move || Some(u64::MAX - seen.fetch_max(measured.used_bytes(), Relaxed));
    store.budget().watch(Box::new(gauge), 0);
    let mut listed = 0;
    for slot in 1..=count / 20 {
        let writes = (0..20).map(|index| write(format!("{:k<KEY_BYTES$}", slot * 20 + index).into()));
        let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: slot };
        let (_, command) = Request::append(id, writes.collect()).encode();
        store.apply(slot, None, checkpoint(slot), [&command]).unwrap();
        maintenance(&store).unwrap();
        if is_listed && store.list(b"none", None, Some(listed), 1, 1).is_err() {
            listed = store.head().position;
        }
    }
    peak.load(Relaxed)
}

#[test]
fn the_index_of_deleted_keys_stays_within_the_bound_although_a_listing_is_open() {
    let peaks = [false, true].map(|is_listed| peak_under_long_keys(12_000, Write::delete, is_listed));
    assert!(
        peaks.iter().all(|peak| *peak <= RETAINED_BYTES * 3 / 2),
        "the index outgrows the bound: {peaks:?}"
    );
}

#[test]
fn keys_that_come_and_go_stay_within_the_bound_although_a_listing_is_open() {
    static LAST: std::sync::Mutex<Option<Bytes>> = std::sync::Mutex::new(None);
    let put_then_delete = |key: Bytes| {
        let last = &mut *LAST.lock().unwrap();
        last.take().map_or_else(|| Write::put(Some(last.insert(key).clone()), Bytes::new()), Write::delete)
    };
    let peak = peak_under_long_keys(12_000, put_then_delete, true);
    assert!(peak <= RETAINED_BYTES * 3 / 2, "the index outgrows the bound: {peak}");
}

/// A follower's snapshot is such a listing, and starts again each time.
#[test]
fn a_listing_that_is_in_use_lasts_as_long_as_the_log_at_its_position() {
    let limits = Limits { memtable_bytes: RETAINED_BYTES / 128, ..Limits::new(RETAINED_BYTES) };
    let store = Store::create(Arc::new(SimDisk::new()), limits, 0, checkpoint(0)).unwrap();
    for slot in (1..).take_while(|_| store.status().log_bytes < RETAINED_BYTES / 2) {
        let writes =
            (0..200).map(|index| Write::put(Some(format!("{:030}", slot * 200 + index).into()), "v".into()));
        let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: slot };
        let (_, command) = Request::append(id, writes.collect()).encode();
        store.apply(slot, None, checkpoint(slot), [&command]).unwrap();
        maintenance(&store).unwrap();
        assert!(store.list(b"", None, Some(200), 1, 1).is_ok(), "the listing has expired at slot {slot}");
    }
}

#[test]
fn a_listing_outlasts_a_flood_of_small_overwrites() {
    let limits = Limits { memtable_bytes: RETAINED_BYTES / 128, ..Limits::new(RETAINED_BYTES) };
    let store = Store::create(Arc::new(SimDisk::new()), limits, 0, checkpoint(0)).unwrap();
    for slot in (1..).take_while(|_| store.status().log_bytes < RETAINED_BYTES / 2) {
        let writes = (0..200).map(|index| Write::put(Some(format!("{index:030}").into()), "v".into()));
        let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: slot };
        let (_, command) = Request::append(id, writes.collect()).encode();
        store.apply(slot, None, checkpoint(slot), [&command]).unwrap();
        maintenance(&store).unwrap();
        assert!(store.list(b"", None, Some(200), 1, 1).is_ok(), "the listing has expired at slot {slot}");
    }
}

#[test]
fn long_keys_without_values_stay_within_the_bound() {
    const KEYS: u64 = 30_000;
    let peak = peak_under_long_keys(KEYS, |key| Write::put(Some(key), Bytes::new()), false);
    let bound = RETAINED_BYTES * 3 / 2 + 2 * KEYS * (KEY_BYTES as u64 + 64);
    assert!(peak <= bound, "live keys take over twice their size: {peak} against {bound}");
}
