//! Reads of the past, held against a log that is kept whole in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorumline_disk::SimDisk;
use quorumline_state::{Entry, Latest, LeaseId, Meta};
use quorumline_store::{Backfill, CatchUp, Keys, Limits, Moment, Query, ReadAt, ReadError, Store};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::network::Network;
use crate::plain;
use crate::spy::{Op, Spy};
use crate::twin::{key, maintenance, rng};

const KEYS: u64 = 30;
const PINNED: Keys = Keys { start: b"b/", end: Some(b"b0") };

struct Past {
    log: Vec<Entry>,
    rng: ChaCha8Rng,
}

impl Past {
    fn new(seed: u64) -> Self {
        Self { log: Vec::new(), rng: rng(seed) }
    }

    fn head(&self) -> u64 {
        self.log.len() as u64
    }

    fn keys_at(&self, at: u64) -> BTreeMap<Bytes, Entry> {
        let keyed =
            self.log[..at as usize].iter().filter_map(|entry| Some((entry.key.clone()?, entry.clone())));
        BTreeMap::from_iter(keyed).into_iter().filter(|(_, entry)| entry.value.is_some()).collect()
    }

    /// Adds a request, and gives it to these stores.
    fn grow(&mut self, stores: &[&Store]) {
        let (first, last) = (self.log.len(), self.log.last().map(Entry::metadata).unwrap_or_default());
        let (is_keyed, time_ms) =
            (self.rng.random_bool(0.8), last.time_ms.max(1) + self.rng.random_range(0..3));
        let revision = last.revision.max(1) + u64::from(is_keyed);
        for left in (0..self.rng.random_range(1..4)).rev() {
            let key =
                is_keyed.then(|| key(self.rng.random_range(0..KEYS).min(self.rng.random_range(0..KEYS))));
            let value = (!is_keyed || self.rng.random_bool(0.7)).then(|| format!("{}", self.head()).into());
            let mut meta = Meta { revision, time_ms, author: "billing".into(), ..Meta::default() };
            if key.is_some() && value.is_some() {
                let old = self.log.iter().rfind(|old| old.key == key).filter(|old| old.value.is_some());
                let old = old.map(Entry::metadata);
                meta.create_revision = old.as_ref().map_or(revision, |old| old.create_revision);
                meta.version = old.map_or(1, |old| old.version + 1);
                meta.lease = self.rng.random_bool(0.2).then(|| LeaseId::Granted(self.rng.random()));
            }
            let position = self.head() + 1;
            self.log.push(Entry { position, key, value, continued: left > 0, fence: None, meta: Some(meta) });
        }
        stores
            .iter()
            .for_each(|store| store.extend(&[], &self.log[first..], self.head(), Bytes::new()).unwrap());
    }

    /// Checks every kind of read, as of some positions. Those from the range's start of history on must be readable.
    fn check(&mut self, store: &Store, keys: Keys) {
        let start = store.history_start(keys);
        let positions = [start, self.rng.random_range(start..=self.head()), self.rng.random_range(0..=start)];
        for at in positions {
            let mut expected = self.keys_at(at);
            expected.retain(|key, _| keys.contain(key));
            let listed = match range(store, keys, at, false) {
                Err(ReadError::Expired) if at < start => continue,
                listed => listed.unwrap(),
            };
            assert_eq!(listed, Vec::from_iter(expected.values().cloned()), "at {at}");
            let summary = |entry: &Entry| (entry.key.clone(), Latest::of(entry, None));
            assert!(range(store, keys, at, true).unwrap().iter().map(summary).eq(listed.iter().map(summary)));
            assert_eq!(store.count(keys, ReadAt::resuming(at)).unwrap(), listed.len() as u64);
            for key in (0..KEYS).map(key).filter(|key| keys.contain(key)) {
                assert_eq!(
                    store.get_at(&key, ReadAt::resuming(at)).unwrap().entry.as_ref(),
                    expected.get(&key)
                );
            }
        }
        self.check_changes(store, keys, start);
        self.check_timeline(store, keys);
    }

    fn check_changes(&self, store: &Store, keys: Keys, start: u64) {
        let is_within = |entry: &&Entry| entry.key.as_ref().is_some_and(|key| keys.contain(key));
        let expected: Vec<_> = self.log[start as usize..].iter().filter(is_within).cloned().collect();
        let (mut changes, mut next) = (Vec::new(), start + 1);
        while next <= self.head() {
            let page;
            (page, next) = store.changes(keys, next, 3, 1000).unwrap();
            changes.extend(page.entries);
        }
        assert_eq!(changes, expected);
        assert!(matches!(store.changes(keys, start, 1, 1), Err(ReadError::Trimmed { .. })));
        if let Some(entry) = expected.first() {
            assert_eq!(store.entry_at(entry.position).unwrap().as_ref(), Some(entry));
            let previous = self.keys_at(entry.position - 1).remove(entry.key.as_ref().unwrap());
            assert_eq!(store.previous(entry).unwrap(), previous);
        }
        for key in (0..KEYS).map(key).filter(|key| keys.contain(key)) {
            let start = store.history_start(Keys::only(&key));
            let later =
                self.log[start as usize..].iter().rev().filter(|entry| entry.key.as_ref() == Some(&key));
            let expected: Vec<_> = later.cloned().chain(self.keys_at(start).remove(&key)).collect();
            let mut page = store.history(&key, None, 2, 1000).unwrap();
            let mut history = page.entries.clone();
            while page.more {
                page = store.history(&key, history.last().map(|last| last.position - 1), 2, 1000).unwrap();
                history.extend(page.entries.clone());
            }
            assert_eq!(history, expected);
        }
    }

    /// An answer may be off where the log is trimmed, but must never show other keys than the true one.
    fn check_timeline(&mut self, store: &Store, keys: Keys) {
        let (status, entry) = (store.status(), &self.log[self.rng.random_range(0..self.log.len())]);
        let last = |is_early: &dyn Fn(&Entry) -> bool| self.log.partition_point(is_early) as u64;
        let answers = [
            (
                store.position_at_revision(keys.start, entry.revision()),
                last(&|it| it.revision() <= entry.revision()),
            ),
            (
                store.find_time(entry.time_ms()).map(Moment::position),
                last(&|it| it.time_ms() <= entry.time_ms()),
            ),
        ];
        for (answer, truth) in answers.map(|(answer, truth)| (answer.unwrap(), truth)) {
            assert!(answer == truth || truth < status.first || status.missing > 0, "{answer} for {truth}");
            if let Ok(listed) = range(store, keys, answer, false) {
                let expected = self.keys_at(truth).into_iter().filter(|(key, _)| keys.contain(key));
                assert!(expected.map(|(_, entry)| entry).eq(listed), "{answer} for {truth}");
            }
        }
        match store.revision_at(entry.position).unwrap() {
            Some(revision) => assert_eq!(revision, entry.revision()),
            None => assert!(entry.position < status.first || status.missing > 0),
        }
    }
}

fn range(store: &Store, keys: Keys, at: u64, keys_only: bool) -> Result<Vec<Entry>, ReadError> {
    let (mut entries, mut start) = (Vec::new(), keys.start.to_vec());
    loop {
        let keys = Keys { start: &start, ..keys };
        let page = store.range(
            &Query {
                keys,
                at: Some(ReadAt::resuming(at)),
                count_max: 4,
                bytes_max: 30,
                keys_only,
                begins_page: true,
            },
            || true,
        )?;
        entries.extend(page.entries);
        match page.last_key {
            Some(last) if page.more => start = [&last[..], &[0]].concat(),
            _ => return Ok(entries),
        }
    }
}

fn limits(seed: u64) -> Limits {
    Limits { retained_bytes: [1024, 20_000][seed as usize % 2], ..Limits::tiny() }
}

fn create(disk: &SimDisk, seed: u64) -> Store {
    Store::create(Arc::new(disk.clone()), limits(seed), 0, Bytes::new()).unwrap()
}

#[test]
fn the_past_reads_the_same_through_maintenance_restarts_and_backups() {
    for seed in 0..20 {
        let (mut past, mut disk, mut pin) = (Past::new(seed), SimDisk::new(), 0);
        let mut store = create(&disk, seed);
        for _ in 0..400 {
            past.grow(&[&store]);
            store.pin_history([(PINNED.start, pin)]);
            match past.rng.random_range(0..100) {
                0..30 => _ = store.checkpoint().unwrap(),
                30..80 => _ = store.maintain().unwrap(),
                80..86 => maintenance(&store).unwrap(),
                86..90 => past.check(&store, Keys::default()),
                90..94 => past.check(&store, PINNED),
                94 => pin = past.rng.random_range(pin..=past.head()),
                95..98 => {
                    store.checkpoint().unwrap();
                    disk = disk.after_power_loss(seed);
                    store = Store::open(Arc::new(disk.clone()), limits(seed)).unwrap();
                }
                _ => {
                    let mut backup = Vec::new();
                    store.export(&mut backup).unwrap();
                    disk = SimDisk::new();
                    store = Store::import(Arc::new(disk.clone()), limits(seed), &backup[..], 0, "".into())
                        .unwrap();
                }
            }
            assert!(store.history_start(PINNED) <= pin, "seed {seed}");
        }
        assert!(store.history_start(Keys::default()) > past.head() / 2 && store.status().first > 1);
    }
}

#[test]
fn a_catch_up_brings_the_pinned_history() {
    for seed in 0..20 {
        let (mut past, [source, behind, empty, by_files]) =
            (Past::new(seed), [(); 4].map(|()| create(&SimDisk::new(), seed)));
        [&source, &behind, &empty, &by_files]
            .iter()
            .for_each(|store| store.pin_history([(PINNED.start, 40)]));
        for request in 0..300 {
            past.grow(&[&source, &behind][..if request < 250 { 2 } else { 1 }]);
            [&source, &behind].iter().for_each(|store| maintenance(store).unwrap());
        }
        for (receiver, copies_index) in [(behind, false), (empty, false), (by_files, true)] {
            let mut network = Network::new([source.clone()], seed);
            let catch_up = CatchUp::new(receiver.clone(), vec![0]);
            network.run(if copies_index { catch_up.copying_index() } else { catch_up }).unwrap();
            assert_eq!(receiver.history_start(PINNED), 40);
            past.check(&receiver, PINNED);
            network.run(Backfill::new(receiver.clone(), vec![0])).unwrap();
            maintenance(&receiver).unwrap();
            past.check(&receiver, PINNED);
            past.check(&receiver, Keys::default());
        }
    }
}

/// One source sends an old put, and the other is asked for the stretch where the delete was.
#[test]
fn history_from_one_source_revives_no_key_whose_delete_another_has_forgotten() {
    let [keeper, forgetter] = [(); 2].map(|()| create(&SimDisk::new(), 0));
    keeper.pin_history([(&b""[..], 0)]);
    for store in [&keeper, &forgetter] {
        for batch in 0..40 {
            let keys = batch % 20 * 5..batch % 20 * 5 + 5;
            if batch < 20 {
                plain::put(store, keys, 50)
            } else {
                plain::delete(store, keys)
            }
            maintenance(store).unwrap();
        }
        (0..50).for_each(|_| (plain::put(store, [999], 100), maintenance(store).unwrap()).1);
    }
    for seed in 0..60 {
        let receiver = create(&SimDisk::new(), 0);
        let mut network = Network::new([keeper.clone(), forgetter.clone()], seed);
        let catch_up = match seed / 20 {
            0 => CatchUp::new(receiver.clone(), vec![0, 1]),
            1 => CatchUp::new(receiver.clone(), vec![0, 1]).copying_index(),
            _ => CatchUp::new(receiver.clone(), vec![1, 0]).copying_index(),
        };
        network.run(catch_up).unwrap();
        for _ in 0..2 {
            assert_eq!(
                receiver.count(Keys::default(), ReadAt::resuming(receiver.head().position)).unwrap(),
                1
            );
            maintenance(&receiver).unwrap();
        }
    }
}

#[test]
fn a_listing_in_use_outlasts_the_log_and_keeps_only_what_it_needs() {
    let (mut past, disk) = (Past::new(0), SimDisk::new());
    let store = create(&disk, 0);
    (0..100).for_each(|_| (past.grow(&[&store]), maintenance(&store).unwrap()).1);
    let (at, expected) = (past.head(), Vec::from_iter(past.keys_at(past.head()).into_values()));
    for _ in 0..1000 {
        assert_eq!(range(&store, Keys::default(), at, false).unwrap(), expected);
        past.grow(&[&store]);
        maintenance(&store).unwrap();
        assert!(disk.used_bytes() < 10_000, "{disk:?}");
    }
    assert!(store.status().first > at + 1000);
    assert!(matches!(range(&store, Keys::default(), at + 1, false), Err(ReadError::Expired)));
    (0..3).for_each(|_| maintenance(&store).unwrap());
    assert!(matches!(range(&store, Keys::default(), at, false), Err(ReadError::Expired)));
}

#[test]
fn reads_that_have_ended_take_no_snapshot_from_an_open_listing() {
    let reads: [fn(&Store); 3] = [
        |store| _ = store.count(Keys::default(), ReadAt::resuming(store.head().position)).unwrap(),
        |store| _ = range(store, Keys { start: b"", end: Some(b"1") }, store.head().position, true).unwrap(),
        |store| assert!(!store.list_by_position(|_| true, Default::default(), 99, 99_999).unwrap().0.more),
    ];
    for read in reads {
        let (_, store) = Spy::create(Limits { retained_bytes: 80_000, ..plain::roomy() });
        plain::put(&store, 0..10, 100);
        let others_read = || (0..80).for_each(|_| (plain::put(&store, [0], 100), read(&store)).1);
        others_read();
        let page = store.list(b"00", None, None, 1, 999).unwrap();
        read(&store);
        others_read();
        plain::put(&store, [0; 30], 1000);
        (0..3).for_each(|_| maintenance(&store).unwrap());
        assert!(store.history_start(Keys::default()) > page.position + 80);
        store.list(b"00", page.last_key.as_deref(), Some(page.position), 1, 999).unwrap();
    }
}

#[test]
fn reads_that_stop_at_a_small_limit_take_no_snapshot_from_a_listing() {
    let (_, store) = Spy::create(Limits { retained_bytes: 80_000, ..plain::roomy() });
    plain::put(&store, 0..10, 100);
    let others_read = || {
        for _ in 0..80 {
            plain::put(&store, [0], 100);
            assert!(store.list(b"", None, None, 1, 9999).unwrap().more);
        }
    };
    others_read();
    let page = store.list(b"00", None, None, 5, 9999).unwrap();
    others_read();
    plain::put(&store, [0; 30], 1000);
    (0..3).for_each(|_| maintenance(&store).unwrap());
    assert!(store.history_start(Keys::default()) > page.position + 80);
    store.list(b"00", page.last_key.as_deref(), Some(page.position), 5, 9999).unwrap();
}

#[test]
fn an_old_value_stays_until_later_requests_have_replaced_the_whole_window() {
    // The window has 10,000 bytes, and each replaced value counts for about 1,100.
    let limits = Limits { retained_bytes: 80_000, ..plain::roomy() };
    for (earlier, checkpoints_between) in [(30, false), (8, false), (3, true)] {
        let store = Store::create(Arc::new(SimDisk::new()), limits, 0, Bytes::new()).unwrap();
        let replace = |key, count| {
            for _ in 0..count {
                plain::put(&store, [key], 1000);
                (0..u8::from(checkpoints_between)).for_each(|_| maintenance(&store).unwrap());
            }
        };
        plain::put(&store, 0..2, 1000);
        replace(1, earlier);
        let before = store.head().position;
        replace(0, 1);
        replace(1, 7);
        (0..3).for_each(|_| maintenance(&store).unwrap());
        assert_eq!(
            store.get_at(&plain::name(0), ReadAt::resuming(before)).unwrap().entry.unwrap().position,
            1
        );
        replace(1, 5);
        (0..3).for_each(|_| maintenance(&store).unwrap());
        assert!(matches!(store.get_at(&plain::name(0), ReadAt::resuming(before)), Err(ReadError::Expired)));
    }
}

#[test]
fn a_keys_history_and_a_count_do_not_scan_the_log() {
    let (spy, store) = Spy::create(Limits { segment_bytes: 100_000, ..plain::roomy() });
    for _ in 0..3 {
        plain::put(&store, 0..5000, 100);
        maintenance(&store).unwrap();
    }
    let history =
        spy.during(|| assert_eq!(store.history(&plain::name(7), None, 9, 999).unwrap().entries.len(), 3));
    let count =
        spy.during(|| assert_eq!(store.count(Keys::default(), ReadAt::resuming(7000)).unwrap(), 5000));
    assert_eq!([history.count(Op::Read, "log"), count.count(Op::Read, "log")], [3, 0]);
}

/// A source with some requests, and a store that has skipped the log of the later ones.
fn with_a_hole(past: &mut Past) -> (Store, Spy, Store) {
    let (source, (spy, store)) = (Spy::create(plain::roomy()).1, Spy::create(plain::roomy()));
    (0..100).for_each(|_| past.grow(&[&source, &store]));
    (0..300).for_each(|_| past.grow(&[&source]));
    Network::new([source.clone()], 0).run(CatchUp::new(store.clone(), vec![0])).unwrap();
    assert!(store.status().missing > 0);
    (source, spy, store)
}

#[test]
fn a_search_that_a_backfill_overtakes_does_not_take_the_hole_for_empty() {
    let mut past = Past::new(0);
    let (source, spy, store) = with_a_hole(&mut past);
    let (time_ms, filled) = (past.log[store.holes()[0].start as usize + 20].time_ms(), store.clone());
    // The search has looked into the hole when it comes to the log before it.
    spy.before(Op::Read, "log", move || {
        Network::new([source], 0).run(Backfill::new(filled, vec![0])).map(drop).map_err(std::io::Error::other)
    });
    let truth = past.log.partition_point(|entry| entry.time_ms() <= time_ms) as u64;
    let found = store.find_time(time_ms).unwrap();
    assert_eq!(store.status().missing, 0);
    assert!(
        matches!(found, Moment::InHole(position) if position <= truth) || found == Moment::After(truth),
        "{found:?} for {truth}"
    );
    assert_eq!(store.find_time(time_ms).unwrap(), Moment::After(truth));
}

#[test]
fn the_latest_revisions_are_found_after_a_catch_up_that_brought_no_entry_of_theirs() {
    let (source, store) = (Spy::create(plain::roomy()).1, Spy::create(plain::roomy()).1);
    let meta = Some(Meta { revision: 1, time_ms: 1, ..Meta::default() });
    let keyless =
        |position| Entry { position, value: Some("v".into()), meta: meta.clone(), ..Entry::default() };
    source.extend(&[], &[1, 2, 3].map(keyless), 3, Bytes::new()).unwrap();
    Network::new([source], 0).run(CatchUp::new(store.clone(), vec![0])).unwrap();
    assert_eq!((store.status().missing, store.position_at_revision(b"", 1).unwrap()), (3, 3));
}
