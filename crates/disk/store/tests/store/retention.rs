//! Only a store's own retention shortens its log: not a low disk, and not a peer that keeps less.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use quorumline_disk::SimDisk;
use quorumline_state::Entry;
use quorumline_store::{Backfill, CatchUp, Limits, ReadError, Status, Store, Transfer};

use crate::network::Network;
use crate::plain::*;
use crate::twin::maintenance;

const ENTRY_BYTES: u64 = 1000;
const DISK_BYTES: u64 = 4_000_000;

/// The limits of a store that retains so many entries.
fn retaining(entries: u64) -> Limits {
    Limits {
        retained_bytes: entries * ENTRY_BYTES,
        segment_bytes: 10 * ENTRY_BYTES,
        reply_bytes: 8000,
        ..roomy()
    }
}

/// Overwrites one key until the store stands at `last`, so that all of the log is garbage.
fn grow(store: &Store, last: u64) {
    while store.head().position < last {
        put(store, [0], ENTRY_BYTES as usize);
        maintenance(store).unwrap();
    }
}

fn store_on(disk: &SimDisk, retained: u64, last: u64) -> Store {
    let store = Store::create(Arc::new(disk.clone()), retaining(retained), 0, Bytes::new()).unwrap();
    grow(&store, last);
    store
}

fn store(retained: u64, last: u64) -> Store {
    store_on(&SimDisk::new(), retained, last)
}

/// Puts the store on a file system where other programs leave it so many bytes, its own files included.
fn leave(store: &Store, disk: &SimDisk, bytes: u64) -> Arc<AtomicU64> {
    let (disk, left) = (disk.clone(), Arc::new(AtomicU64::new(bytes)));
    store.fit_retention(DISK_BYTES);
    let seen = Arc::clone(&left);
    store.budget().watch(Box::new(move || Some(seen.load(Relaxed).saturating_sub(disk.used_bytes()))), 0);
    left
}

fn first_and_missing(store: &Store) -> (u64, u64) {
    (store.status().first, store.status().missing)
}

fn jump(receiver: &Store, source: &Store) {
    Network::new([source.clone()], 0).run(CatchUp::new(receiver.clone(), vec![0])).unwrap();
    maintenance(receiver).unwrap();
}

/// Backfills until it is done, or has had ample time.
fn backfill(receiver: &Store, mut network: Network) {
    let mut backfill = Backfill::new(receiver.clone(), network.numbers());
    for _ in 0..3000 {
        if !backfill.is_done() {
            network.step(&mut backfill).unwrap();
        }
    }
    maintenance(receiver).unwrap();
}

#[test]
fn a_low_disk_keeps_its_log_until_the_retention_is_lowered() {
    let disk = SimDisk::new();
    let store = store_on(&disk, 500, 400);
    let left = leave(&store, &disk, DISK_BYTES);
    left.store(500_000, Relaxed);
    store.budget().measure();
    (0..100).for_each(|_| maintenance(&store).unwrap());
    assert_eq!(store.status().first, 1);
    assert!(store.budget().balance().free_space.is_low());

    let store = Store::open(Arc::new(disk.clone()), retaining(100)).unwrap();
    leave(&store, &disk, 500_000);
    maintenance(&store).unwrap();
    assert_eq!(store.status().first, 301);
    assert!(!store.budget().balance().free_space.is_low());
}

#[test]
fn a_small_file_system_fixes_a_lower_retention_by_its_size_alone() {
    for left in [DISK_BYTES, DISK_BYTES / 4] {
        let disk = SimDisk::new();
        let store = store_on(&disk, 1 << 20, 0);
        leave(&store, &disk, left);
        assert_eq!(store.retained_bytes(), DISK_BYTES * 10 / 32 / 3 * 2);
    }
}

#[test]
fn a_catch_up_from_a_short_log_leaves_the_gap_to_a_peer_that_has_it() {
    let (short, long) = (store(20, 200), store(500, 200));
    for seed in 0..20 {
        let receiver = store(500, 50);
        jump(&receiver, &short);
        assert_eq!(first_and_missing(&receiver), (1, 150));
        let mut peers = vec![short.clone(); 5];
        peers.insert(seed as usize % 6, long.clone());
        backfill(&receiver, Network::new(peers, seed));
        assert_eq!(first_and_missing(&receiver), (1, 0));
    }
}

#[test]
fn a_backfill_takes_what_the_live_peers_have_and_keeps_the_gap_open_for_a_dead_one() {
    let peers = [store(20, 200), store(60, 200), store(500, 200)];
    for seed in 0..20 {
        let receiver = store(500, 50);
        jump(&receiver, &peers[2]);
        let mut network = Network::new(peers.clone(), seed);
        network.peers[2] = None;
        backfill(&receiver, network);
        assert_eq!(receiver.holes(), std::slice::from_ref(&(51..141)));
        backfill(&receiver, Network::new(peers.clone(), seed));
        assert_eq!(first_and_missing(&receiver), (1, 0));
    }
}

#[test]
fn a_dead_peer_is_not_awaited_for_entries_that_are_older_than_our_retention() {
    let (receiver, live) = (store(60, 50), store(60, 200));
    jump(&receiver, &store(500, 200));
    let mut network = Network::new([live.clone(), live], 0);
    network.peers[0] = None;
    backfill(&receiver, network);
    assert_eq!(first_and_missing(&receiver), (141, 0));
}

#[test]
fn a_gap_is_given_up_only_as_far_as_every_peer_lacks_it() {
    let (short, skipper) = (store(20, 200), store(500, 30));
    jump(&skipper, &store(500, 100));
    grow(&skipper, 200);
    for seed in 0..20 {
        let receiver = store(500, 50);
        jump(&receiver, &short);
        backfill(&receiver, Network::new([short.clone(), skipper.clone()], seed));
        assert_eq!(first_and_missing(&receiver), (101, 0));
    }
}

#[test]
fn entries_before_a_gap_that_every_peer_has_trimmed_stay_until_our_own_retention_ends() {
    let (short, receiver) = (store(20, 200), store(100, 50));
    jump(&receiver, &short);
    backfill(&receiver, Network::new([short.clone(), short], 0));
    let read = |from| receiver.read(from, usize::MAX, usize::MAX).map(|page| page.entries.len());
    assert_eq!((first_and_missing(&receiver), read(1).unwrap()), ((181, 0), 50));
    assert!(matches!(read(51), Err(ReadError::Trimmed { first: 181 })));
    grow(&receiver, 250);
    assert!(read(20).is_err() && read(21).unwrap() == 30);
}

#[test]
fn entries_that_few_stores_hold_are_copied_from_whichever_source_has_them() {
    let (short, long) = (store(20, 200), store(500, 200));
    for seed in 0..20 {
        let (receiver, mut network) = (store(500, 50), Network::new([short.clone(), long.clone()], seed));
        network.replicated_to = 0;
        network.run(CatchUp::new(receiver.clone(), network.numbers())).unwrap();
        assert_eq!(first_and_missing(&receiver), (1, 0));
    }
}

#[test]
fn a_catch_up_on_a_low_disk_drops_none_of_the_entries_that_it_must_catch_up() {
    let disk = SimDisk::new();
    let receiver = store_on(&disk, 500, 300);
    leave(&receiver, &disk, 700_000);
    let mut network = Network::new([store(500, 400)], 0);
    network.replicated_to = 0;
    network.run(CatchUp::new(receiver.clone(), vec![0])).unwrap();
    assert_eq!((receiver.head().position, first_and_missing(&receiver)), (400, (1, 0)));
}

#[test]
fn a_disk_that_holds_the_keys_only_once_can_copy_them_with_all_of_their_log() {
    let source = store(500, 0);
    put(&source, 0..400, ENTRY_BYTES as usize);
    maintenance(&source).unwrap();
    let disk = SimDisk::new();
    let receiver = store_on(&disk, 500, 0);
    leave(&receiver, &disk, 700_000);
    let mut network = Network::new([source], 0);
    network.replicated_to = 0;
    network.run(CatchUp::new(receiver.clone(), vec![0])).unwrap();
    assert_eq!((receiver.head().position, first_and_missing(&receiver)), (400, (1, 0)));

    // Trimming must find that nothing else holds these keys.
    let receiver = Store::open(Arc::new(disk), retaining(10)).unwrap();
    maintenance(&receiver).unwrap();
    assert!(receiver.status().first > 300);
    assert!((0..400).all(|key| receiver.get(&name(key)).unwrap().entry.is_some()));
}

/// The source holds each live value once, in its log. The receiver gets it among the copied keys, and again in the log.
#[test]
fn a_disk_as_large_as_its_peers_gets_the_log_back_after_it_has_copied_the_keys() {
    let disks = [SimDisk::new(), SimDisk::new()];
    let [source, receiver] = disks.each_ref().map(|disk| store_on(disk, 500, 0));
    leave(&source, &disks[0], 1_200_000);
    leave(&receiver, &disks[1], 1_200_000);
    put(&source, 0..400, ENTRY_BYTES as usize);
    maintenance(&source).unwrap();
    assert!(!source.budget().balance().is_short);
    jump(&receiver, &source);
    assert_eq!(receiver.head().position, 400);
    (0..10).for_each(|_| backfill(&receiver, Network::new([source.clone()], 0)));
    assert_eq!(receiver.status().missing, 0, "the log does not fit beside the copied keys");
}

#[test]
fn a_disk_as_large_as_a_peers_that_is_just_low_gets_the_log_back_and_keeps_its_keys_when_that_is_trimmed() {
    let disks = [SimDisk::new(), SimDisk::new()];
    let [source, receiver] = disks.each_ref().map(|disk| store_on(disk, 500, 0));
    leave(&source, &disks[0], 1_200_000);
    leave(&receiver, &disks[1], 1_200_000);
    while !source.budget().balance().free_space.is_low() {
        let keys = source.head().position..source.head().position + 5;
        put(&source, keys, ENTRY_BYTES as usize);
        maintenance(&source).unwrap();
    }
    jump(&receiver, &source);
    (0..20).for_each(|seed| backfill(&receiver, Network::new([source.clone()], seed)));
    assert_eq!(receiver.status().missing, 0);
    assert!(disks[1].used_bytes() < disks[0].used_bytes() * 11 / 10);

    let receiver = Store::open(Arc::new(disks[1].clone()), retaining(10)).unwrap();
    maintenance(&receiver).unwrap();
    assert!((0..source.head().position).all(|key| receiver.get(&name(key)).unwrap().entry.is_some()));
}

#[test]
fn a_catch_up_onto_a_low_disk_brings_the_deletes_of_pinned_history() {
    let (source, pinned) = (store(10, 0), name(1));
    source.pin_history([(&pinned[..], 0)]);
    put(&source, [1], 100);
    grow(&source, 50);
    delete(&source, [1]);
    grow(&source, 100);

    let receiver = store(10, 0);
    receiver.pin_history([(&pinned[..], 0)]);
    receiver.budget().watch(Box::new(|| Some(DISK_BYTES)), 2 * DISK_BYTES);
    assert!(receiver.budget().balance().is_short);
    jump(&receiver, &source);
    assert_eq!(receiver.head(), source.head());
    let history = receiver.history(&pinned, None, 10, 1000).unwrap();
    assert_eq!(Vec::from_iter(history.entries.iter().map(|entry| entry.position)), [51, 1]);
}

#[test]
fn applying_does_not_wait_for_a_trim_that_has_no_room() {
    let disk = SimDisk::new();
    drop(store_on(&disk, 500, 400));
    let store = Store::open(Arc::new(disk.clone()), retaining(20)).unwrap();
    leave(&store, &disk, disk.used_bytes());
    maintenance(&store).unwrap();
    assert!(store.status().first == 1 && store.has_room());
}

/// Requests of so many entries each, all written by one checkpoint.
fn add_requests(store: &Store, count: u64, entries: u64) {
    for _ in 0..count {
        let last = store.head().position + entries;
        let request = (last - entries + 1..=last)
            .map(|position| Entry { continued: position < last, ..entry(position, 0, ENTRY_BYTES as usize) });
        store.extend(&[], &Vec::from_iter(request), last, Bytes::new()).unwrap();
    }
}

#[track_caller]
fn assert_whole_requests(store: &Store, entries: u64, retained: u64) {
    let Status { first, position, missing, .. } = store.status();
    assert!(first > 1 && missing == 0, "{:?}", store.status());
    assert_eq!((first - 1) % entries, 0, "the log begins within a request, at {first}");
    assert!(position + 1 - first >= retained, "only {first} to {position} are retained");
    assert!(matches!(store.read(0, 1, 1), Err(ReadError::Trimmed { first: said }) if said == first));
    assert_eq!(store.read(first, usize::MAX, usize::MAX).unwrap().entries.len() as u64, position + 1 - first);
}

/// A small disk cuts a long checkpoint into segments, and a fetch cuts wherever a reply ends.
#[test]
fn a_log_begins_with_a_whole_request_and_keeps_its_retention_wherever_its_segments_are_cut() {
    for entries in [3, 7, 25, 90] {
        let disk = SimDisk::new();
        let source = store_on(&disk, 100, 0);
        leave(&source, &disk, 1_200_000);
        add_requests(&source, 300 / entries, entries);
        maintenance(&source).unwrap();
        assert_whole_requests(&source, entries, 100);

        let disk = SimDisk::new();
        let receiver = store_on(&disk, 60, 0);
        jump(&receiver, &source);
        backfill(&receiver, Network::new([source.clone()], 0));
        assert_whole_requests(&receiver, entries, 60);
        for _ in 0..10 {
            let receiver = Store::open(Arc::new(disk.clone()), retaining(60)).unwrap();
            add_requests(&receiver, 1, entries);
            maintenance(&receiver).unwrap();
            assert_whole_requests(&receiver, entries, 60);
        }
    }
}
