//! Threads that look keys up ahead of applying change who reads the index, and nothing else.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use quorumline_disk::SimDisk;
use quorumline_state::Write;
use quorumline_store::{Limits, Store};
use rand::RngExt;

use crate::plain::*;
use crate::spy::{Op::Read, Spy};
use crate::twin::{History, create, key, limits, rng};

/// Each slot writes more keys than the cache and the memtable hold, and many of them twice.
fn history(seed: u64) -> History {
    let (mut history, mut rng) = (History::new(seed), rng(seed));
    history.keys = 600;
    for slot in 0..30_u8 {
        let write = |_| match (key(rng.random_range(0..600)), rng.random_bool(0.2)) {
            (key, true) => Write::delete(key),
            (key, false) => Write::put(Some(key), vec![slot].into()),
        };
        history.append((0..300).map(write).collect());
        history.grow(1);
    }
    history
}

#[test]
fn answers_are_the_same_whether_helpers_run_at_once_alongside_or_never() {
    for (seed, manner) in (0..9).zip(["at once", "alongside", "never"].into_iter().cycle()) {
        let (history, store) = (history(seed), create(&SimDisk::new()));
        let (started, waiting) = (Arc::new(AtomicUsize::new(0)), Mutex::new(Vec::new()));
        let count = started.clone();
        store.set_helpers(3, move |job| {
            count.fetch_add(1, Relaxed);
            match manner {
                "at once" => job(),
                "alongside" => drop(std::thread::spawn(job)),
                _ => waiting.lock().unwrap().push(job),
            }
        });
        history.keep_up(&store).unwrap();
        history.check(&store).unwrap();
        let started = started.load(Relaxed);
        assert!(if manner == "never" { started == 3 } else { started >= 3 }, "{manner}: {started}");
    }
}

/// A store of 2,000 keys that are neither cached nor in a memtable. Its one helper does all that it is given at once.
fn cold_store(on_job: impl Fn() + Send + Sync + 'static) -> (Spy, Store) {
    let limits = Limits { segment_bytes: 1, ..roomy() };
    let (spy, store) = Spy::create(limits);
    put(&store, 0..2000, 30);
    store.checkpoint().unwrap();
    let (store, same) = (Store::open(Arc::new(spy.clone()), limits).unwrap(), spy.clone());
    store.set_helpers(1, move |job| {
        on_job();
        job();
        // What is read after this is read by the applying thread.
        same.during(|| {});
    });
    (spy, store)
}

#[test]
fn a_helper_reads_the_index_for_overwrites_and_is_not_woken_for_new_or_cached_keys() {
    let jobs = Arc::new(AtomicUsize::new(0));
    let count = jobs.clone();
    let (spy, store) = cold_store(move || _ = count.fetch_add(1, Relaxed));
    put(&store, 2000..4000, 30);
    assert_eq!(jobs.load(Relaxed), 0);
    assert_eq!(spy.during(|| put(&store, 0..1000, 30)).count(Read, "index"), 0);
    put(&store, 0..1000, 30);
    assert_eq!(jobs.load(Relaxed), 1);
}

#[test]
fn a_key_that_a_helper_fails_to_read_is_read_again_and_not_taken_for_absent() {
    let (history, (spy, store)) = (history(0), Spy::create(limits()));
    let failures = Arc::new(AtomicUsize::new(0));
    let count = failures.clone();
    store.set_helpers(1, move |job| {
        let count = count.clone();
        spy.before(Read, "index", move || {
            Err(std::io::Error::other(count.fetch_add(1, Relaxed).to_string()))
        });
        job();
        spy.before(Read, "index", || Ok(()));
    });
    history.keep_up(&store).unwrap();
    history.check(&store).unwrap();
    assert!(failures.load(Relaxed) > 10);
}
