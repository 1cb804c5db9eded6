//! A store names only true ends of requests, with the right keys, whichever release wrote its entries and whichever it lacks.

use bytes::Bytes;
use quorumline_disk::SimDisk;
use quorumline_state::{Entry, KeyRange, Keys, Meta, Place, Revisions};
use quorumline_store::{Limits, Point, ReadError, RequestEnd, Store};
use rand::RngExt;

use crate::twin::rng;

/// Requests of up to four puts, of the keys `a` and `b`. Each has a revision and a time of its own.
fn requests(seed: u64, cluster_version: u32) -> Vec<Vec<Entry>> {
    let (mut rng, mut position) = (rng(seed), 0);
    let request = |revision: u64| {
        let (length, is_batch) = (rng.random_range(1..5), rng.random_bool(0.5));
        let entry = |index| {
            let place = Place { index, is_of_batch: is_batch && length > 1, length, ..Place::default() };
            let place = [Place::default(), Place { length: 0, ..place }, place][cluster_version as usize - 2];
            let meta = Some(Meta { revision, time_ms: 10 * revision, place, ..Meta::default() });
            let key = Some(["a", "b", "b"][rng.random_range(0..3)].into());
            position += 1;
            Entry { position, key, value: Some("".into()), continued: index + 1 < length, fence: None, meta }
        };
        (0..length).map(entry).collect()
    };
    (2..60).map(request).collect()
}

fn is_a(entry: &Entry) -> bool {
    entry.key.as_deref() == Some(b"a")
}

/// As a follower of `a`, or of the whole log, that got several requests in each response.
fn mirror(requests: &[Vec<Entry>], leaves_out_keys: bool) -> Store {
    let store =
        Store::create(std::sync::Arc::new(SimDisk::new()), Limits::new(1 << 30), 0, "".into()).unwrap();
    store.set_leaves_out_keys(leaves_out_keys);
    for response in requests.chunks(7) {
        let kept = response.iter().flat_map(|request| {
            let mut kept = Vec::from_iter(request.iter().filter(|it| is_a(it) || !leaves_out_keys).cloned());
            kept.last_mut().into_iter().for_each(|last| last.continued = false);
            kept
        });
        let end = response.last().unwrap().last().unwrap();
        let head = (end.position, Revisions::of_source(end.revision(), 0));
        store.extend_across(&[], &[], &Vec::from_iter(kept), head, Bytes::new()).unwrap();
    }
    store
}

/// Checks every position, revision and time, and returns how many revisions and times were refused.
fn refusals(seed: u64, cluster_version: u32, leaves_out_keys: bool) -> usize {
    let requests = requests(seed, cluster_version);
    let (store, log) = (mirror(&requests, leaves_out_keys), requests.concat());
    let keys = Keys::Range(KeyRange::of_prefix("a".into()));
    let check = |point: Point, end: &Entry| {
        let last = point.position().checked_sub(1).map(|index| &log[index as usize]);
        assert!(last.is_none_or(|last| !last.continued), "{point:?} lies within a request");
        assert!(point.revision().is_none_or(|it| it == last.map_or(1, Entry::revision)), "{point:?}");
        assert!(point.time_ms().is_none_or(|it| Some(it) == last.map(Entry::time_ms)), "{point:?}");
        let found = store.get_at(b"a", point.into()).unwrap().entry.map(|entry| entry.position);
        let expected = log[..end.position as usize].iter().rfind(|it| is_a(it)).map(|entry| entry.position);
        assert_eq!(found, expected, "{point:?} for the request that ends at {}", end.position);
        assert!(leaves_out_keys || point.position() == end.position);
    };
    let mut refusals = 0;
    for request in &requests {
        let end = request.last().unwrap();
        let must_know = !leaves_out_keys || cluster_version >= 4 && request.iter().any(is_a);
        for entry in request {
            match store.point_at_position(entry.position).unwrap() {
                RequestEnd::At(point) => {
                    assert_eq!(point.position(), end.position);
                    check(point, end);
                }
                _ if must_know => panic!("the end of the request at {} is not known", entry.position),
                RequestEnd::Before(point) => check(point, end),
                RequestEnd::Unknown => {}
            }
        }
        let by_time = store.point_at_time(std::slice::from_ref(&keys), end.time_ms() + 5);
        for found in [store.point_at_revision(&keys, end.revision()), by_time] {
            match found {
                Err(ReadError::NoKnownBoundary) => refusals += 1,
                found => check(found.unwrap(), end),
            }
        }
    }
    refusals
}

#[test]
fn a_store_finds_a_point_for_every_revision_and_time_unless_it_has_only_some_keys_of_old_entries() {
    for seed in 0..20 {
        assert_eq!([2, 3, 4].map(|version| refusals(seed, version, false)), [0; 3], "seed {seed}");
        assert_eq!(refusals(seed, 4, true), 0, "seed {seed}");
    }
}

#[test]
fn a_mirror_of_prefixes_gives_the_right_keys_of_old_entries_or_refuses() {
    for version in [2, 3] {
        assert!((0..20).map(|seed| refusals(seed, version, true)).sum::<usize>() > 0);
    }
}
