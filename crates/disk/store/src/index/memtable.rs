//! The part of the index that no run holds yet. Opening a store rebuilds it from the unsealed segment.
//!
//! Applying only appends to vectors, and adds new keys to a hash table. The keys are put in order when a range is read, and when the run is written.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::hint::black_box;
use std::ops::Bound::{Included, Unbounded};
use std::ops::Range;

use hashbrown::HashTable;
use parking_lot::Mutex;
use prefetch_index::prefetch_index;
use smallvec::SmallVec;

use super::Version;
use super::draft::shared_bytes;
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

struct Known {
    /// Its place in `key_bytes`.
    key: Range<u32>,
    newest: u32,
}

/// A version, with links to earlier ones of its key.
struct Linked {
    version: Version,
    /// How many versions the key has, up to this one.
    count: u32,
    previous: u32,
    /// The version whose count is this one's less its lowest set bit. So a search of a busy key takes few steps.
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
    /// The keys that have been sorted so far, each with its index in `keys`.
    ordered: Mutex<BTreeMap<Key, u32>>,
    bytes: u64,
    cost: u64,
}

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
        Self { ordered: Mutex::default(), bytes: 0, cost: 0, ..self }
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
        let hashes = Vec::from_iter(keys.iter().map(|key| self.hasher.hash_one(key)));
        let found = Vec::from_iter(hashes.iter().filter_map(|hash| self.table.find(*hash, |_| true)));
        found.iter().for_each(|index| prefetch_index(&self.keys, **index as usize));
        for known in found.into_iter().map(|index| &self.keys[*index as usize]) {
            prefetch_index(&self.key_bytes, known.key.start as usize);
            prefetch_index(&self.versions, known.newest as usize);
            prefetch_index(&self.versions, known.newest as usize + 1);
        }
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

    /// Adds a version of a key, replacing any at the same position.
    pub fn insert_version(&mut self, key: &[u8], version: Version) {
        let hash = self.hasher.hash_one(key);
        let found = self.find(key, hash);
        self.cost += index_cost(key.len());
        self.bytes += found.map_or(key.len() as u64 + ENTRY_OVERHEAD_BYTES, |_| size_of::<Version>() as u64);
        let index = found.unwrap_or_else(|| self.add_key(key, hash));
        // Only a catch-up adds versions out of order. Those that are not earlier are then unlinked, and the later added again.
        let (mut later, position) = (Vec::new(), version.position());
        while let Some(newest) =
            self.linked(self.keys[index].newest).filter(|it| it.version.position() >= position)
        {
            later.extend(Some(newest.version).filter(|it| it.position() > position));
            self.keys[index].newest = newest.previous;
        }
        self.push(index, version);
        later.into_iter().rev().for_each(|version| self.push(index, version));
    }

    fn add_key(&mut self, key: &[u8], hash: u64) -> usize {
        let Self { table, hasher, keys, key_bytes, .. } = self;
        let start = key_bytes.len() as u32;
        key_bytes.extend_from_slice(key);
        keys.push(Known { key: start..key_bytes.len().try_into().expect("it is bounded"), newest: NONE });
        let rehash = |index: &u32| hasher.hash_one(key_at(key_bytes, &keys[*index as usize].key));
        table.insert_unique(hash, keys.len() as u32 - 1, rehash);
        keys.len() - 1
    }

    fn push(&mut self, key: usize, version: Version) {
        let previous = std::mem::replace(&mut self.keys[key].newest, self.versions.len() as u32);
        let (count, mut far) = (self.linked(previous).map_or(1, |it| it.count + 1), previous);
        while let Some(nearer) = self.linked(far).filter(|it| it.count > count & (count - 1)) {
            far = nearer.far;
        }
        prefetch_index(&self.versions, self.versions.len() + 8);
        self.versions.push(Linked { version, count, previous, far });
    }

    /// Takes back the entries of the memtable before this one.
    pub fn put_back(&mut self, older: &Self) {
        let newer = std::mem::take(self);
        for (memtable, known) in
            [older, &newer].into_iter().flat_map(|it| it.keys.iter().map(move |key| (it, key)))
        {
            let versions = Vec::from_iter(memtable.versions_from(known.newest));
            versions.iter().rev().for_each(|it| self.insert_version(memtable.key(known), it.version));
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
        let is_later = |linked: &&Linked| linked.version.position() > at;
        let (mut found, mut next) = (self.linked(self.keys[key].newest), None);
        while let Some(later) = found.filter(is_later) {
            next = Some(later.version.position());
            found = self.linked(later.far).filter(is_later).or_else(|| self.linked(later.previous));
        }
        (found.map(|linked| linked.version), next)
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
        let versions =
            |index: usize| self.versions_from(self.keys[index].newest).map(|linked| &linked.version);
        write_run(self.keys.len(), |index| self.key(&self.keys[index]), versions, folder, limits)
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
        let key = |index: usize| key_at(&self.key_bytes, &self.versions[index].0);
        let version = |index: usize| std::iter::once(&self.versions[index].1);
        let run = write_run(self.versions.len(), key, version, folder, limits);
        self.key_bytes.clear();
        self.versions.clear();
        run
    }
}

/// Each of `count` keys has versions, newest first. It may come again with others that are all older or all newer.
fn write_run<'a, Versions: Iterator<Item = &'a Version>>(
    count: usize,
    key: impl Fn(usize) -> &'a [u8],
    versions: impl Fn(usize) -> Versions,
    folder: &Folder,
    limits: &Limits,
) -> Result<Option<Run>> {
    let Some(first) = (count > 0).then(|| key(0)) else { return Ok(None) };
    // Eight bytes after those that all keys share decide most comparisons.
    let shared = (0..count).fold(first.len(), |shared, index| shared_bytes(&first[..shared], key(index)));
    let rank = |key: &[u8]| u64::from_be_bytes(std::array::from_fn(|at| *key.get(shared + at).unwrap_or(&0)));
    let mut sorted = Vec::from_iter((0..count).map(|index| (rank(key(index)), index)));
    sorted.sort_unstable_by_key(|(rank, _)| *rank);
    let order =
        |(_, index): &(u64, usize)| (key(*index), Reverse(versions(*index).next().map(Version::position)));
    sorted.chunk_by_mut(|one, other| one.0 == other.0).for_each(|tied| tied.sort_unstable_by_key(order));
    let (mut tree, mut body) = (TreeWriter::create(folder, limits)?, Vec::new());
    for some in sorted.chunks(32) {
        // In a short loop the cache misses overlap.
        black_box(
            some.iter()
                .filter_map(|(_, index)| versions(*index).next())
                .fold(0, |sum, it| sum ^ it.position() ^ u64::from(it.bytes)),
        );
        for &(_, index) in some {
            for version in versions(index) {
                body.clear();
                version.encode(&mut body);
                tree.push(key(index), &body)?;
            }
        }
    }
    Ok(tree.finish(None)?.map(Run::of))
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
