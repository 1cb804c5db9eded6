//! The part of the index that no run holds yet. Opening a store rebuilds it from the unsealed segment.
//!
//! Applying only appends to vectors, and adds new keys to a hash table. The keys are put in order when a range is read, and when the run is written.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Bound::{Included, Unbounded};
use std::ops::Range;

use hashbrown::HashTable;
use parking_lot::Mutex;
use prefetch_index::prefetch_index;
use smallvec::SmallVec;

use super::Version;
use super::draft::{first_word, shared_bytes};
use super::run::Run;
use super::tree::TreeWriter;
use crate::blocks::{Folder, Frame};
use crate::cost::index_cost;
use crate::error::Result;
use crate::limits::{ENTRY_OVERHEAD_BYTES, Limits};

/// Most keys are stored inline, so that comparing them follows no pointer.
pub(crate) type Key = SmallVec<[u8; 40]>;

/// No version.
const NONE: u32 = u32::MAX;

/// Every so many versions of a key, one is a *landmark*.
const LANDMARK_EVERY: u32 = 16;
/// How many items ahead the writing of a run fetches from memory.
const PREFETCHED_ITEMS: usize = 16;

/// It has all that adding a version needs, so that this seldom reads an earlier one.
struct Known {
    /// Its place in `key_bytes`.
    key: Range<u32>,
    /// How many versions it has, the newest, and the newest landmark.
    count: u32,
    newest: u32,
    landmark: u32,
}

/// A version, with links to earlier ones of its key.
struct Linked {
    position: u64,
    /// Its place in `bodies`.
    body: Range<u32>,
    /// Its index in `keys`.
    key: u32,
    /// How many versions the key has, up to this one.
    count: u32,
    previous: u32,
    /// The landmark before it. In a landmark, the one whose count is this one's less its lowest set bit. So a search of a
    /// busy key takes few steps.
    far: u32,
}

#[derive(Default)]
pub(crate) struct Memtable {
    /// Indexes into `keys`. The hash is randomly keyed so that no tenant can force collisions, and nothing iterates in its order.
    table: HashTable<u32>,
    hasher: foldhash::fast::RandomState,
    keys: Vec<Known>,
    key_bytes: Vec<u8>,
    versions: Vec<Linked>,
    /// The versions, encoded.
    bodies: Vec<u8>,
    /// The keys that have been sorted so far, each with its index in `keys`.
    ordered: Mutex<BTreeMap<Key, u32>>,
    /// No version is later.
    last_position: u64,
    bytes: u64,
    cost: u64,
}

#[inline]
fn key_at<'a>(key_bytes: &'a [u8], place: &Range<u32>) -> &'a [u8] {
    &key_bytes[place.start as usize..place.end as usize]
}

impl Memtable {
    /// Roughly the memory in use.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The most that its run will take on disk.
    pub fn cost(&self) -> u64 {
        self.cost
    }

    /// An empty memtable with this one's memory, unless a burst has made that very large. Growing a new one would stall applying.
    pub fn recycled(mut self, limits: &Limits) -> Self {
        if self.bytes > 2 * limits.memtable_bytes {
            return Self::default();
        }
        self.table.clear();
        self.keys.clear();
        self.key_bytes.clear();
        self.versions.clear();
        self.bodies.clear();
        Self { ordered: Mutex::default(), last_position: 0, bytes: 0, cost: 0, ..self }
    }

    fn key(&self, known: &Known) -> &[u8] {
        key_at(&self.key_bytes, &known.key)
    }

    fn find(&self, key: &[u8], hash: u64) -> Option<usize> {
        self.table
            .find(hash, |index| self.key(&self.keys[*index as usize]) == key)
            .map(|index| *index as usize)
    }

    /// See [`super::prefetch`]. Each pass fetches what the next reads.
    pub(super) fn prefetch(&self, keys: &[&[u8]]) {
        for keys in keys.chunks(32) {
            let (mut hashes, mut found) = ([0; 32], [NONE; 32]);
            hashes.iter_mut().zip(keys).for_each(|(hash, key)| *hash = self.hasher.hash_one(key));
            for (found, hash) in found.iter_mut().zip(&hashes[..keys.len()]) {
                *found = self.table.find(*hash, |_| true).map_or(NONE, |index| *index);
            }
            let last = self.keys.len().saturating_sub(1);
            let found = found[..keys.len()].iter().map(|index| last.min(*index as usize));
            found.clone().for_each(|index| prefetch_index(&self.keys, index));
            for known in found.filter_map(|index| self.keys.get(index)) {
                prefetch_index(&self.key_bytes, known.key.start as usize);
            }
        }
    }

    fn version_of(&self, linked: &Linked) -> Version {
        Version::decode(key_at(&self.bodies, &linked.body)).expect("it was encoded here")
    }

    fn linked(&self, index: u32) -> Option<&Linked> {
        self.versions.get(index as usize)
    }

    /// Newest first.
    fn versions_from(&self, newest: u32) -> impl Iterator<Item = &Linked> + Clone {
        std::iter::successors(self.linked(newest), |linked| self.linked(linked.previous))
    }

    pub fn insert(&mut self, frame: &Frame) {
        if let Some(key) = frame.key() {
            self.insert_version(key, Version::of(frame));
        }
    }

    /// Adds a version of a key, replacing any at the same position. Returns it encoded.
    pub fn insert_version(&mut self, key: &[u8], version: Version) -> &[u8] {
        let hash = self.hasher.hash_one(key);
        let found = self.find(key, hash);
        self.cost += index_cost(key.len());
        self.bytes += found.map_or(key.len() as u64 + ENTRY_OVERHEAD_BYTES, |_| size_of::<Version>() as u64);
        let index = found.unwrap_or_else(|| self.add_key(key, hash));
        let (start, position) = (self.bodies.len(), version.position());
        prefetch_index(&self.bodies, start + 256);
        version.encode(&mut self.bodies);
        let body = start as u32..self.bodies.len().try_into().expect("it is bounded");
        if position > self.last_position {
            self.last_position = position;
            self.push(index, position, body);
        } else {
            self.insert_earlier(index, position, body);
        }
        &self.bodies[start..]
    }

    /// Only a catch-up adds versions out of order. Those that are not earlier are then unlinked, and the later added again.
    fn insert_earlier(&mut self, key: usize, position: u64, body: Range<u32>) {
        let (known, mut later) = (&mut self.keys[key], Vec::new());
        while let Some(newest) = self.versions.get(known.newest as usize).filter(|it| it.position >= position)
        {
            later.extend((newest.position > position).then(|| (newest.position, newest.body.clone())));
            (known.count, known.newest) = (known.count - 1, newest.previous);
        }
        known.landmark = match self.versions.get(known.newest as usize) {
            Some(newest) if newest.count % LANDMARK_EVERY != 0 => newest.far,
            _ => known.newest,
        };
        self.push(key, position, body);
        later.into_iter().rev().for_each(|(position, body)| self.push(key, position, body));
    }

    fn add_key(&mut self, key: &[u8], hash: u64) -> usize {
        let Self { table, hasher, keys, key_bytes, .. } = self;
        let start = key_bytes.len() as u32;
        key_bytes.extend_from_slice(key);
        let key = start..key_bytes.len().try_into().expect("it is bounded");
        prefetch_index(&*keys, keys.len() + 8);
        keys.push(Known { key, count: 0, newest: NONE, landmark: NONE });
        let rehash = |index: &u32| hasher.hash_one(key_at(key_bytes, &keys[*index as usize].key));
        table.insert_unique(hash, keys.len() as u32 - 1, rehash);
        keys.len() - 1
    }

    #[inline]
    fn push(&mut self, key: usize, position: u64, body: Range<u32>) {
        let (known, index) = (&mut self.keys[key], self.versions.len() as u32);
        let (count, previous, mut far) = (known.count + 1, known.newest, known.landmark);
        (known.count, known.newest) = (count, index);
        if count % LANDMARK_EVERY == 0 {
            known.landmark = index;
            while let Some(nearer) = self.linked(far).filter(|it| it.count > count & (count - 1)) {
                far = nearer.far;
            }
        }
        prefetch_index(&self.versions, self.versions.len() + 8);
        self.versions.push(Linked { position, body, key: key as u32, count, previous, far });
    }

    /// Takes back the entries of the memtable before this one.
    pub fn put_back(&mut self, older: &Self) {
        let newer = std::mem::take(self);
        for (memtable, known) in
            [older, &newer].into_iter().flat_map(|it| it.keys.iter().map(move |key| (it, key)))
        {
            let versions = Vec::from_iter(memtable.versions_from(known.newest));
            versions
                .iter()
                .rev()
                .for_each(|it| _ = self.insert_version(memtable.key(known), memtable.version_of(it)));
        }
    }

    pub fn version(&self, key: &[u8], at: u64) -> Option<Version> {
        self.around(key, at).0
    }

    /// The key's latest version at or before `at`, and the position of the next.
    pub fn around(&self, key: &[u8], at: u64) -> (Option<Version>, Option<u64>) {
        self.find(key, self.hasher.hash_one(key)).map_or((None, None), |index| self.around_known(index, at))
    }

    fn around_known(&self, key: usize, at: u64) -> (Option<Version>, Option<u64>) {
        let is_later = |linked: &&Linked| linked.position > at;
        let (mut found, mut next) = (self.linked(self.keys[key].newest), None);
        while let Some(later) = found.filter(is_later) {
            next = Some(later.position);
            found = self.linked(later.far).filter(is_later).or_else(|| self.linked(later.previous));
        }
        (found.map(|linked| self.version_of(linked)), next)
    }

    /// Puts at most so many more keys in order, and returns how many are left.
    pub fn order(&self, count_max: usize) -> usize {
        let ordered = &mut *self.ordered.lock();
        for index in (ordered.len()..self.keys.len()).take(count_max) {
            ordered.insert(Key::from_slice(self.key(&self.keys[index])), index as u32);
        }
        self.keys.len() - ordered.len()
    }

    /// Shows `visit` each key from `start` on, with its latest version at or before `at`, until it returns false.
    pub fn scan(&self, start: &[u8], at: u64, mut visit: impl FnMut(&Key, Option<Version>) -> bool) {
        self.order(usize::MAX);
        let ordered = self.ordered.lock();
        let mut keys = ordered.range::<[u8], _>((Included(start), Unbounded));
        keys.all(|(key, index)| visit(key, self.around_known(*index as usize, at).0));
    }

    /// An empty memtable makes no run.
    pub fn write(&self, folder: &Folder, limits: &Limits) -> Result<Option<Run>> {
        let sorted = sorted(self.keys.len(), |index| self.key(&self.keys[index]), |_| 0);
        // Following each key's links would wait for memory at every step. So one pass puts all versions in their places.
        let (mut ends, mut end) = (vec![0; sorted.len()], 0);
        for (_, index) in &sorted {
            end += self.keys[*index].count;
            ends[*index] = end;
        }
        // A version that has been unlinked is followed by another with its count.
        let mut bodies = vec![0..0; end as usize];
        for linked in &self.versions {
            bodies[(ends[linked.key as usize] - linked.count) as usize] = linked.body.clone();
        }
        let Some(mut tree) = (end > 0).then(|| TreeWriter::create(folder, limits)).transpose()? else {
            return Ok(None);
        };
        let mut next = 0;
        for (at, (_, index)) in sorted.iter().enumerate() {
            if let Some([(_, nearer), .., (_, further)]) =
                sorted.get(at + PREFETCHED_ITEMS..at + 2 * PREFETCHED_ITEMS)
            {
                prefetch_index(&self.keys, *further);
                prefetch_index(&self.key_bytes, self.keys[*nearer].key.start as usize);
            }
            let (known, first) = (&self.keys[*index], next);
            next += known.count as usize;
            for at in first..next {
                bodies
                    .get(at + PREFETCHED_ITEMS)
                    .inspect(|it| prefetch_index(&self.bodies, it.start as usize));
                tree.push_item(self.key(known), at > first, key_at(&self.bodies, &bodies[at]))?;
            }
        }
        Ok(tree.finish(None)?.map(Run::of))
    }
}

/// Gathers a run that nobody reads before it is written. Without a memtable's hash table, a small key takes half the memory.
#[derive(Default)]
pub(crate) struct RunBuilder {
    key_bytes: Vec<u8>,
    /// Each with its key's place in `key_bytes`.
    versions: Vec<(Range<u32>, Version)>,
}

impl RunBuilder {
    /// Roughly the memory in use.
    pub fn bytes(&self) -> u64 {
        (self.key_bytes.len() + size_of_val(&self.versions[..])) as u64
    }

    /// No two frames may have the same position.
    pub fn push(&mut self, frame: &Frame) {
        if let Some(key) = frame.key() {
            let start = self.key_bytes.len() as u32;
            self.key_bytes.extend_from_slice(key);
            self.versions.push((start..self.key_bytes.len() as u32, Version::of(frame)));
        }
    }

    /// Writes what it has, if anything, and is then empty.
    pub fn write(&mut self, folder: &Folder, limits: &Limits) -> Result<Option<Run>> {
        let run = if self.versions.is_empty() { Ok(None) } else { self.write_tree(folder, limits) };
        self.key_bytes.clear();
        self.versions.clear();
        run
    }

    fn write_tree(&self, folder: &Folder, limits: &Limits) -> Result<Option<Run>> {
        let key = |index: usize| key_at(&self.key_bytes, &self.versions[index].0);
        let sorted = sorted(self.versions.len(), key, |index| self.versions[index].1.position());
        let (mut tree, mut body) = (TreeWriter::create(folder, limits)?, Vec::new());
        for (at, &(_, index)) in sorted.iter().enumerate() {
            sorted.get(at + PREFETCHED_ITEMS).inspect(|(_, later)| prefetch_index(&self.versions, *later));
            body.clear();
            self.versions[index].1.encode(&mut body);
            tree.push(key(index), &body)?;
        }
        Ok(tree.finish(None)?.map(Run::of))
    }
}

/// The indexes of `count` items, each after a rank: by key, and then newest first.
fn sorted<'a>(
    count: usize,
    key: impl Fn(usize) -> &'a [u8],
    position: impl Fn(usize) -> u64,
) -> Vec<(u64, usize)> {
    let Some(first) = (count > 0).then(|| key(0)) else { return Vec::new() };
    // Eight bytes after those that all keys share decide most comparisons.
    let shared = (0..count).fold(first.len(), |shared, index| shared_bytes(&first[..shared], key(index)));
    let mut sorted = Vec::from_iter((0..count).map(|index| (first_word(&key(index)[shared..]), index)));
    sorted.sort_unstable_by_key(|(rank, _)| *rank);
    let order = |(_, index): &(u64, usize)| (key(*index), Reverse(position(*index)));
    sorted.chunk_by_mut(|one, other| one.0 == other.0).for_each(|tied| tied.sort_unstable_by_key(order));
    sorted
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn it_finds_the_versions_around_any_position_in_whatever_order_they_came() {
        let (mut older, mut memtable, mut model) =
            (Memtable::default(), Memtable::default(), BTreeSet::new());
        for number in 0..900_u64 {
            // Some go back, to a position that is taken or to a free one.
            let position = 2 * number + 40 - if number % 7 == 0 { number % 40 } else { 0 };
            let (key, into) =
                ([(number % 11 / 9) as u8], if position < 800 { &mut older } else { &mut memtable });
            into.insert_version(&key, Version::delete(position));
            model.insert((key, position));
        }
        memtable.put_back(&older);
        for (key, at) in (0..3).flat_map(|key| (0..1900).map(move |at| ([key], at))) {
            let before = model.range((key, 0)..=(key, at)).next_back().map(|it| Version::delete(it.1));
            let after = model.range((key, at + 1)..(key, u64::MAX)).next().map(|it| it.1);
            assert_eq!(memtable.around(&key, at), (before, after));
        }
    }
}
