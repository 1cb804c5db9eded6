//! What each call costs the disk, counted rather than timed.

use std::sync::Arc;

use bytes::Bytes;
use quorumline_disk::SimDisk;
use quorumline_state::{Entry, Meta};
use quorumline_store::{CatchUp, Limits, Store};

use crate::network::Network;
use crate::plain::*;
use crate::spy::Op::{Read, Sync, Write};
use crate::spy::{FOLDER, Spy};
use crate::twin::{History, limits, maintenance};

const MIB: usize = 1 << 20;
/// For a thousand keys.
const FILTER_BYTES: usize = 1512;
/// The samples of each file that a start checks.
const FINGERPRINT_BYTES: usize = 128;

#[test]
fn opening_or_reading_a_key_fetches_little_and_the_newest_entries_nothing() {
    let limits = Limits { segment_bytes: 1, tail_bytes: 520, ..roomy() };
    let (spy, store) = Spy::create(limits);
    put(&store, 0..1000, 100);
    store.checkpoint().unwrap();
    let get = |store: &Store| spy.during(|| store.get(&name(995)).unwrap().entry.unwrap());
    assert_eq!(get(&store).sizes(Read, ""), [1000], "a key that was written lately needs no index");
    let reopened = Store::open(Arc::new(spy.clone()), limits).unwrap();
    let (first, again) = (get(&reopened), get(&reopened));
    assert!(first.sizes(Read, "index").iter().all(|bytes| *bytes < 250), "{first:?}");
    assert_eq!((first.count(Read, "index"), again.sizes(Read, "")), (3, vec![1000]));
    assert_eq!(spy.during(|| store.list(b"", None, None, 1, 999)).count(Read, "log"), 2);
    assert_eq!([998, 999].map(|from| spy.during(|| store.read(from, 9, 999)).count(Read, "")), [1, 0]);
    let files = ["log", "index", "rows"].iter().map(|kind| spy.files(kind).len()).sum::<usize>();
    assert!(
        spy.during(|| Store::open(Arc::new(spy.clone()), limits).unwrap()).bytes(Read, "")
            < 1000 + FILTER_BYTES + files * FINGERPRINT_BYTES
    );
}

#[test]
fn a_checkpoint_of_an_empty_slot_writes_only_the_manifest() {
    let (spy, store) = Spy::create(Limits { machine: limits().machine, ..roomy() });
    let mut history = History::new(0);
    (0..2).for_each(|_| history.push(Vec::new()));
    history.feed(&store, 1).and_then(|()| store.checkpoint()).unwrap();
    history.feed(&store, 2).unwrap();
    let calls = spy.during(|| store.checkpoint());
    assert_eq!([calls.count(Write, ""), calls.count(Sync, ""), calls.count(Sync, FOLDER)], [1, 2, 1]);
    assert!(spy.files("log").is_empty());
}

/// Such a key is in the log, in the index and in the table of leases.
#[test]
fn a_checkpoint_of_leased_keys_writes_no_more_than_was_promised() {
    use quorumline_state::{ClientId, Request, RequestId, Tie, Write};
    let disk = SimDisk::new();
    let limits = Limits { segment_bytes: 1000, ..Limits::new(1 << 30) };
    let store = Store::create(Arc::new(disk.clone()), limits, 0, Bytes::new()).unwrap();
    let put = |byte| Write {
        lease: Some(Tie::Ttl(1000)),
        ..Write::put(Some(vec![byte; 1000].into()), Bytes::new())
    };
    let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: 1 };
    let (_, command) = Request::append(id, (b'a'..b'f').map(put).collect()).encode();
    store.apply(1, None, Bytes::new(), [&command]).unwrap();
    let (balance, before) = (store.budget().balance(), disk.used_bytes());
    store.checkpoint().unwrap();
    let (written, promised) = (disk.used_bytes() - before, balance.free_bytes - balance.unpromised_bytes);
    assert!((15_000..=promised).contains(&written), "{written} of {promised}");
}

#[test]
fn a_long_file_is_written_in_pieces_and_synced_on_the_way_unless_a_checkpoint_waits() {
    let (spy, store) = Spy::create(Limits { retained_bytes: 0, segment_bytes: 1, ..roomy() });
    put(&store, 0..160, MIB / 8);
    let (checkpoint, trim) = (spy.during(|| store.checkpoint()), spy.during(|| store.maintain()));
    assert_eq!((checkpoint.count(Write, "log"), checkpoint.count(Sync, "log")), (81, 1));
    assert_eq!((trim.count(Read, "log"), trim.count(Sync, "thinned")), (80, 3));
    assert!(store.get(&name(0)).unwrap().entry.is_some());

    let (_, unsealed) = Spy::create(Limits { retained_bytes: 0, ..roomy() });
    put(&unsealed, 0..1, 100);
    maintenance(&unsealed).unwrap();
    assert_eq!(unsealed.status().first, 1, "only a sealed segment is trimmed");
}

#[test]
fn a_scrub_reads_everything_once_a_pass_and_a_mebibyte_a_call() {
    let (spy, store) = Spy::create(Limits { segment_bytes: 1, ..roomy() });
    for _ in 0..3 {
        put(&store, 0..12, MIB / 8);
        store.checkpoint().unwrap();
    }
    for _ in 0..2 {
        let mut ends = Vec::new();
        let calls = spy.during(|| ends.extend((0..5).map(|_| store.scrub().unwrap())));
        assert_eq!((ends, calls.count(Read, "index")), (vec![false, false, false, false, true], 3));
        assert!((9 * MIB / 2..5 * MIB).contains(&calls.bytes(Read, "")));
    }
}

#[test]
fn a_scrub_ends_its_pass_although_files_come_faster_than_it_reads() {
    let (_, store) = Spy::create(Limits { segment_bytes: 1, ..roomy() });
    let step = |_| {
        put(&store, 0..12, MIB / 8);
        store.checkpoint().and_then(|_| store.scrub()).unwrap()
    };
    assert!((0..4).any(step));
}

#[test]
fn purges_on_a_quiet_log_leave_few_segments_and_all_its_entries() {
    let (spy, store) = Spy::create(roomy());
    for purge in (2..=400).step_by(2) {
        put(&store, [0], 100);
        let meta = Some(Meta { revision: purge, purged_by: purge, ..Meta::default() });
        let delete = Entry { value: None, meta, ..entry(purge, 0, 100) };
        store.extend(&[], &[delete], purge, Default::default()).unwrap();
        maintenance(&store).unwrap();
        assert!(spy.files("").len() < 30, "{:?}", spy.files(""));
    }
    let log = Store::open(Arc::new(spy), roomy()).unwrap().read(1, usize::MAX, usize::MAX).unwrap().entries;
    let expected = (1..=400u64).map(|position| (position, position.next_multiple_of(2)));
    assert!(log.iter().map(|entry| (entry.position, entry.purged_by())).eq(expected));
}

#[test]
fn a_segment_is_sealed_once_it_or_the_memtable_is_full() {
    let runs = |limits, keys: u64, count| {
        let (spy, store) = Spy::create(limits);
        put(&store, (0..count).map(|number| number % keys), 100);
        store.checkpoint().unwrap();
        spy.files("index").len()
    };
    assert_eq!([9, 10].map(|count| runs(Limits { segment_bytes: 1000, ..roomy() }, 1, count)), [0, 1]);
    let limits = Limits { memtable_bytes: 1660, ..roomy() };
    assert_eq!(
        [(99, 9), (99, 10), (1, 20), (1, 30)].map(|(keys, count)| runs(limits, keys, count)),
        [0, 1, 0, 1]
    );
}

/// Keeps one segment of 1,000 bytes as its log.
fn trimming() -> Limits {
    Limits { retained_bytes: 1000, segment_bytes: 1000, compacted_bytes: 256_000, samples: 10, ..roomy() }
}

#[test]
fn live_entries_are_copied_seldom_into_files_of_bounded_size_and_an_idle_store_reads_nothing() {
    let (spy, store) = Spy::create(trimming());
    let calls = spy.during(|| {
        for batch in 0..300 {
            put(&store, 10 * batch..10 * batch + 10, 100);
            maintenance(&store).unwrap();
        }
    });
    assert_eq!(store.status().log_bytes, 1000);
    assert!(calls.bytes(Write, "thinned") < 8 * 300_000, "{}", calls.bytes(Write, "thinned"));
    assert!(spy.files("thinned").iter().all(|bytes| *bytes < 128_000), "{spy:?}");
    assert_eq!(spy.during(|| store.maintain()).count(Read, ""), 0);
}

#[test]
fn a_compacted_segment_is_rewritten_once_enough_of_it_is_superseded() {
    let (spy, store) = Spy::create(Limits { compacted_bytes: 0, ..trimming() });
    let oldest_after = |keys: std::ops::Range<u64>| {
        put(&store, keys, 100);
        put(&store, [99; 10], 100);
        (0..99).for_each(|_| maintenance(&store).unwrap());
        spy.files("thinned").into_iter().max().unwrap() / 100
    };
    put(&store, 0..10, 100);
    store.checkpoint().unwrap();
    assert_eq!([oldest_after(0..0), oldest_after(0..3), oldest_after(3..4)], [10, 10, 6]);
    assert_eq!(oldest_after(4..5), 6);
    store.budget().watch(Box::new(|| Some(1 << 30)), u64::MAX);
    assert_eq!(oldest_after(0..0), 5, "on a disk that is nearly full, any garbage is enough");
}

#[test]
fn the_samples_of_a_segment_that_stays_live_are_seldom_read_again() {
    let (spy, store) = Spy::create(Limits { compacted_bytes: 0, ..trimming() });
    for segment in 0..20 {
        put(&store, 10 * segment..10 * segment + 10, 100);
        maintenance(&store).unwrap();
    }
    let calls = spy.during(|| {
        for _ in 0..20 {
            put(&store, [999; 10], 100);
            maintenance(&store).unwrap();
        }
    });
    // Sampling all of them each time that the compaction point moves takes about 4,000.
    assert!(calls.count(Read, "thinned") < 400, "{}", calls.count(Read, "thinned"));
}

#[test]
fn a_nearly_full_disk_frees_large_values_with_few_reads_while_the_log_moves() {
    const SEGMENT_BYTES: usize = 40_000;
    let (spy, store) = Spy::create(Limits { compacted_bytes: 0, ..trimming() });
    for segment in 0..60 {
        put(&store, 4 * segment..4 * segment + 4, SEGMENT_BYTES / 4);
        store.checkpoint().unwrap();
    }
    put(&store, [999; 10], 100);
    (0..99).for_each(|_| maintenance(&store).unwrap());
    store.budget().watch(Box::new(|| Some(1 << 30)), u64::MAX);
    delete(&store, 160..240);
    let calls = spy.during(|| {
        for step in 0.. {
            if spy.files("thinned").into_iter().filter(|bytes| *bytes >= SEGMENT_BYTES as u64).count() == 40 {
                break;
            }
            assert!(step < 200, "{spy:?}");
            put(&store, [999; 10], 100);
            store.checkpoint().unwrap();
            (0..3).for_each(|_| _ = store.maintain().unwrap());
        }
    });
    let read = calls.bytes(Read, "thinned") / SEGMENT_BYTES;
    assert!((20..200).contains(&read), "{read} segments' worth");
}

#[test]
fn with_much_to_trim_the_other_jobs_get_five_turns_after_each_trim() {
    let (_, store) = Spy::create(Limits { compacted_bytes: 0, ..trimming() });
    let write_all = || {
        for batch in 0..30 {
            put(&store, 10 * batch..10 * batch + 10, 100);
            store.checkpoint().unwrap();
        }
    };
    write_all();
    maintenance(&store).unwrap();
    write_all();
    let is_trim = |_: &u32| {
        let first = store.status().first;
        store.maintain().unwrap() && store.status().first > first
    };
    assert!((1..20).filter(is_trim).eq([6, 12, 18]));
}

#[test]
fn the_compaction_point_follows_the_bytes_that_are_superseded_and_not_time_or_new_keys() {
    let is_listable = |keys: u64, writes: u64| {
        let (_, store) = Spy::create(Limits { retained_bytes: 8000, ..roomy() });
        for write in 0..writes {
            put(&store, [write % keys], 100);
            store.checkpoint().unwrap();
        }
        (0..99).for_each(|_| maintenance(&store).unwrap());
        store.list(b"", None, Some(1), 1, 1).is_ok()
    };
    // An overwrite counts for 187 bytes, and an eighth of the retention is 1,000.
    assert_eq!([is_listable(1, 6), is_listable(1, 7), is_listable(500, 500)], [true, false, true]);
}

#[test]
fn room_and_the_wish_for_a_checkpoint_follow_the_unwritten_bytes_and_the_log() {
    let (_, store) = Spy::create(Limits { unwritten_bytes_max: 8 * 260, ..trimming() });
    put(&store, 0..1, 100);
    assert!(store.wants_checkpoint() && store.has_room());
    put(&store, 0..7, 100);
    assert!(!store.has_room());
    for (count, bytes, has_room) in [(3, 100, true), (10, 100, true), (1, 1229, true), (1, 24, false)] {
        put(&store, 0..count, bytes);
        store.checkpoint().unwrap();
        assert_eq!(store.has_room(), has_room, "{:?}", store.status());
    }
    put(&store, 0..1, 9999);
    maintenance(&store).unwrap();
    assert!(store.has_room(), "no trim could make the log shorter");
}

#[test]
fn a_trim_asks_the_index_nothing_and_reads_only_the_few_entries_that_it_keeps() {
    let limits = Limits { retained_bytes: 0, cached_nodes: 1, ..trimming() };
    for is_reopened in [false, true] {
        let (spy, mut store) = Spy::create(Limits { retained_bytes: 1 << 30, ..limits });
        put(&store, (0..9000).map(|number| if number % 3000 == 0 { number } else { 1 + number % 999 }), 100);
        store.checkpoint().unwrap();
        if is_reopened {
            store = Store::open(Arc::new(spy.clone()), Limits { retained_bytes: 1 << 30, ..limits }).unwrap();
            maintenance(&store).unwrap();
        }
        put(&store, 1..1000, 100);
        maintenance(&store).unwrap();
        store.fit_retention(0);
        store.checkpoint().unwrap();
        let calls = spy.during(|| store.maintain());
        assert_eq!(
            (store.status().first, calls.count(Read, "index"), calls.count(Read, "log")),
            (9001, 0, 3)
        );
        assert_eq!(store.list(b"", None, None, 9999, 1 << 20).unwrap().entries.len(), 1002);
    }
}

#[test]
fn a_new_key_seldom_costs_a_read_and_neighbours_in_the_log_share_one() {
    let (spy, store) = Spy::create(Limits { segment_bytes: 1, cached_nodes: 1, ..roomy() });
    put(&store, (0..5000).map(|number| number * 7919 % 5000 * 2), 100);
    store.checkpoint().unwrap();
    // The first batches have few keys, which here are far apart. Nearly all the others share a read.
    assert_eq!(spy.during(|| store.list(b"", None, None, 5000, 1 << 20)).count(Read, "log"), 184);
    assert!(spy.during(|| put(&store, (0..5000).map(|number| 2 * number + 1), 100)).count(Read, "") < 200);
}

#[test]
fn no_job_of_a_large_merge_writes_much_and_a_catch_up_leaves_few_runs() {
    let limits = Limits { segment_bytes: 4000, memtable_bytes: 10_000, reply_bytes: 2000, ..roomy() };
    let (spy, source) = Spy::create(limits);
    let mut most = 0;
    for batch in 0..200 {
        put(&source, (0..100).map(|number| (100 * batch + number) * 7919 % 20_000), 40);
        source.checkpoint().unwrap();
        let mut is_busy = true;
        while is_busy {
            most = most.max(spy.during(|| is_busy = source.maintain().unwrap()).bytes(Write, "index"));
        }
    }
    assert!(most < spy.files("index").iter().sum::<u64>() as usize / 8, "{most}");
    let (spy, receiver) = Spy::create(limits);
    Network::new([source], 0).run(CatchUp::new(receiver.clone(), vec![0])).unwrap();
    let runs = spy.during(|| receiver.list(b"01", None, None, 1, 99)).count(Read, "index") / 2;
    assert!(runs < 50, "{runs}");
}
