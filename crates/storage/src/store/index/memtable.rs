//! The part of the index that no run holds yet. Opening a store rebuilds it from the unsealed segment.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};

use smallvec::SmallVec;

use super::Version;
use super::filter::{self, Filter};
use super::run::Run;
use super::tree::TreeWriter;
use crate::store::error::Result;
use crate::store::files::{Folder, Frame};
use crate::store::limits::{ENTRY_OVERHEAD_BYTES, Limits};
use crate::store::space::index_cost;

/// Most keys lie in place, so that comparing them follows no pointer.
pub(in crate::store) type Key = SmallVec<[u8; 40]>;

#[derive(Default)]
pub(in crate::store) struct Memtable {
    /// Oldest version first.
    keys: BTreeMap<Key, SmallVec<[Version; 1]>>,
    filter: Filter,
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

    pub fn insert(&mut self, frame: &Frame) {
        if let Some(key) = frame.key() {
            self.insert_version(key, Version::of(frame));
        }
    }

    /// It replaces a version at the same position.
    pub fn insert_version(&mut self, key: &[u8], version: Version) {
        self.cost += index_cost(key.len());
        let versions = self.keys.entry(Key::from_slice(key)).or_default();
        let is_new = versions.is_empty();
        match versions.last().filter(|last| last.position() >= version.position()) {
            None => versions.push(version),
            Some(_) => match versions.binary_search_by_key(&version.position(), Version::position) {
                Ok(index) => versions[index] = version,
                Err(index) => versions.insert(index, version),
            },
        }
        self.bytes +=
            if is_new { key.len() as u64 + ENTRY_OVERHEAD_BYTES } else { size_of::<Version>() as u64 };
        match is_new {
            true if self.keys.len() > self.filter.capacity() => self.refill_filter(),
            true => self.filter.insert(filter::hash(key)),
            false => {}
        }
    }

    fn refill_filter(&mut self) {
        self.filter = Filter::for_keys(8 * self.keys.len());
        self.keys.keys().for_each(|key| self.filter.insert(filter::hash(key)));
    }

    /// Takes back the entries of the memtable before this one.
    pub fn put_back(&mut self, older: &Self) {
        for (key, versions) in &older.keys {
            self.keys.entry(key.clone()).or_default().insert_from_slice(0, versions);
        }
        self.refill_filter();
        self.bytes += older.bytes;
        self.cost += older.cost;
    }

    pub fn version(&self, key: &[u8], at: u64) -> Option<Version> {
        self.around(key, at).0
    }

    /// The key's latest version at or before `at`, and the position of the next.
    pub fn around(&self, key: &[u8], at: u64) -> (Option<Version>, Option<u64>) {
        let versions = self.filter.may_hold(filter::hash(key)).then(|| self.keys.get(key));
        versions.flatten().map_or((None, None), |versions| around(versions, at))
    }

    /// Each key from `start` on, with its latest version at or before `at`.
    pub fn versions_from(&self, start: &[u8], at: u64) -> impl Iterator<Item = (&Key, Option<Version>)> {
        let keys = self.keys.range::<[u8], _>((Included(start), Unbounded));
        keys.map(move |(key, versions)| (key, around(versions, at).0))
    }

    /// An empty memtable makes no run.
    pub fn write(&self, folder: &Folder, limits: &Limits) -> Result<Option<Run>> {
        if self.keys.is_empty() {
            return Ok(None);
        }
        let (mut run, mut body) = (TreeWriter::create(folder, limits)?, Vec::new());
        for (key, versions) in &self.keys {
            for version in versions.iter().rev() {
                body.clear();
                version.encode(&mut body);
                run.push(key, &body)?;
            }
        }
        Ok(run.finish(None)?.map(Run::of))
    }
}

fn around(versions: &[Version], at: u64) -> (Option<Version>, Option<u64>) {
    let (earlier, later) = versions.split_at(versions.partition_point(|version| version.position() <= at));
    (earlier.last().copied(), later.first().map(Version::position))
}
