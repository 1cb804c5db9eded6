//! The part of the index that no run holds yet. Opening a store rebuilds it from the unsealed segment.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};
use std::sync::Arc;

use super::Version;
use super::run::Run;
use super::tree::TreeWriter;
use crate::store::error::Result;
use crate::store::files::{Folder, Frame};
use crate::store::limits::{ENTRY_OVERHEAD_BYTES, Limits};
use crate::store::space::index_cost;

#[derive(Default)]
pub(in crate::store) struct Memtable {
    /// Oldest version first.
    keys: BTreeMap<Arc<[u8]>, Vec<Version>>,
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
        if let Some(versions) = self.keys.get_mut(key) {
            match versions.binary_search_by_key(&version.position(), Version::position) {
                Ok(index) => versions[index] = version,
                Err(index) => versions.insert(index, version),
            }
            self.bytes += size_of::<Version>() as u64;
        } else {
            self.keys.insert(key.into(), vec![version]);
            self.bytes += key.len() as u64 + ENTRY_OVERHEAD_BYTES;
        }
    }

    /// Takes back the entries of the memtable before this one.
    pub fn put_back(&mut self, older: &Self) {
        for (key, versions) in &older.keys {
            self.keys.entry(key.clone()).or_default().splice(..0, versions.iter().copied());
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

    /// Each key from `start` on, with its latest version at or before `at`.
    pub fn versions_from(
        &self,
        start: &[u8],
        at: u64,
    ) -> impl Iterator<Item = (&Arc<[u8]>, Option<Version>)> {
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
