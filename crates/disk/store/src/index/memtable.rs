//! The part of the index that no run holds yet. Opening a store rebuilds it from the unsealed segment.
//!
//! Applying only adds to a hash table. The keys are put in order when a range is read, and when the run is written.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};
use std::ops::Range;

use indexmap::IndexMap;
use parking_lot::Mutex;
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

#[derive(Default)]
pub(crate) struct Memtable {
    /// Each key's versions, oldest first. The hash is randomly keyed so that no tenant can force collisions. Iteration
    /// is in order of insertion, so it stays deterministic.
    keys: IndexMap<Key, SmallVec<[Version; 1]>, foldhash::fast::RandomState>,
    /// The keys that have been sorted so far, each with its index in `keys`.
    ordered: Mutex<BTreeMap<Key, u32>>,
    bytes: u64,
    cost: u64,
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

    /// An empty memtable with this one's table, unless a burst has made that very large. Growing a new one would stall applying.
    pub fn recycled(self, limits: &Limits) -> Self {
        let mut keys = self.keys;
        keys.clear();
        keys.shrink_to((2 * limits.memtable_bytes / ENTRY_OVERHEAD_BYTES) as usize);
        Self { keys, ..Self::default() }
    }

    pub fn insert(&mut self, frame: &Frame) {
        if let Some(key) = frame.key() {
            self.insert_version(key, Version::of(frame));
        }
    }

    /// Adds a version of a key, replacing any at the same position.
    pub fn insert_version(&mut self, key: &[u8], version: Version) {
        let versions = self.keys.entry(Key::from_slice(key)).or_default();
        self.cost += index_cost(key.len());
        self.bytes += match versions.is_empty() {
            true => key.len() as u64 + ENTRY_OVERHEAD_BYTES,
            false => size_of::<Version>() as u64,
        };
        match versions.last().filter(|last| last.position() >= version.position()) {
            None => versions.push(version),
            Some(_) => match versions.binary_search_by_key(&version.position(), Version::position) {
                Ok(index) => versions[index] = version,
                Err(index) => versions.insert(index, version),
            },
        }
    }

    /// Takes back the entries of the memtable before this one.
    pub fn put_back(&mut self, older: &Self) {
        for (key, versions) in &older.keys {
            self.keys.entry(key.clone()).or_default().insert_from_slice(0, versions);
        }
        self.bytes += older.bytes;
        self.cost += older.cost;
    }

    pub fn version(&self, key: &[u8], at: u64) -> Option<Version> {
        self.around(key, at).0
    }

    /// The key's latest version at or before `at`, and the position of the next.
    pub fn around(&self, key: &[u8], at: u64) -> (Option<Version>, Option<u64>) {
        self.keys.get(key).map_or((None, None), |versions| around(versions, at))
    }

    /// Puts at most so many more keys in order, and returns how many are left.
    pub fn order(&self, count_max: usize) -> usize {
        let ordered = &mut *self.ordered.lock();
        for index in (ordered.len()..self.keys.len()).take(count_max) {
            let (key, _) = self.keys.get_index(index).expect("it has that many");
            ordered.insert(Key::from_slice(key), index as u32);
        }
        self.keys.len() - ordered.len()
    }

    /// Shows `visit` each key from `start` on, with its latest version at or before `at`, until it returns false.
    pub fn scan(&self, start: &[u8], at: u64, mut visit: impl FnMut(&Key, Option<Version>) -> bool) {
        self.order(usize::MAX);
        let ordered = self.ordered.lock();
        let mut keys = ordered.range::<[u8], _>((Included(start), Unbounded));
        keys.all(|(key, index)| visit(key, around(&self.keys[*index as usize], at).0));
    }

    /// An empty memtable makes no run.
    pub fn write(&self, folder: &Folder, limits: &Limits) -> Result<Option<Run>> {
        write_run(self.keys.iter().map(|(key, versions)| (&key[..], &versions[..])), folder, limits)
    }
}

/// Gathers a run that nobody reads before it is written. Without a memtable's hash table, a small key takes half the memory.
#[derive(Default)]
pub(crate) struct RunBuilder {
    key_bytes: Vec<u8>,
    /// Each with its key's place in `key_bytes`.
    versions: Vec<(Range<u32>, [Version; 1])>,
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
            self.versions.push((start..self.key_bytes.len() as u32, [Version::of(frame)]));
        }
    }

    /// Writes what it has, if anything, and is then empty.
    pub fn write(&mut self, folder: &Folder, limits: &Limits) -> Result<Option<Run>> {
        let key = |place: &Range<u32>| &self.key_bytes[place.start as usize..place.end as usize];
        let run = write_run(
            self.versions.iter().map(|(place, version)| (key(place), &version[..])),
            folder,
            limits,
        );
        self.key_bytes.clear();
        self.versions.clear();
        run
    }
}

/// Each key comes with versions, oldest first. It may come again with others that are all older or all newer.
fn write_run<'a>(
    keys: impl Iterator<Item = (&'a [u8], &'a [Version])> + Clone,
    folder: &Folder,
    limits: &Limits,
) -> Result<Option<Run>> {
    let Some((first, _)) = keys.clone().next() else { return Ok(None) };
    // Eight bytes after those that all keys share decide most comparisons.
    let shared = keys.clone().fold(first.len(), |shared, (key, _)| shared_bytes(&first[..shared], key));
    let rank = |key: &[u8]| u64::from_be_bytes(std::array::from_fn(|at| *key.get(shared + at).unwrap_or(&0)));
    let mut sorted = Vec::from_iter(keys.map(|(key, versions)| (rank(key), key, versions)));
    let newest_first = |versions: &[Version]| Reverse(versions.last().map(Version::position));
    sorted.sort_unstable_by(|one, other| {
        one.0.cmp(&other.0).then_with(|| (one.1, newest_first(one.2)).cmp(&(other.1, newest_first(other.2))))
    });
    let (mut tree, mut body) = (TreeWriter::create(folder, limits)?, Vec::new());
    for (_, key, versions) in sorted {
        for version in versions.iter().rev() {
            body.clear();
            version.encode(&mut body);
            tree.push(key, &body)?;
        }
    }
    Ok(tree.finish(None)?.map(Run::of))
}

fn around(versions: &[Version], at: u64) -> (Option<Version>, Option<u64>) {
    let (earlier, later) = versions.split_at(versions.partition_point(|version| version.position() <= at));
    (earlier.last().copied(), later.first().map(Version::position))
}
