//! The part of the index that no run holds yet. Opening a store rebuilds it from the unsealed segment.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};

use bytes::Bytes;

use super::Version;
use super::run::{Run, RunWriter};
use crate::store::error::Result;
use crate::store::files::{Folder, Frame};
use crate::store::limits::{ENTRY_OVERHEAD_BYTES, Limits};
use crate::store::space::index_cost;

#[derive(Default)]
pub(in crate::store) struct Memtable {
    /// Oldest version first.
    keys: BTreeMap<Box<[u8]>, Vec<Version>>,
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
        let Some(key) = frame.key() else { return };
        self.cost += index_cost(key.len());
        let version =
            Version { position: frame.position(), is_delete: frame.is_delete(), charge: frame.charge() };
        if let Some(versions) = self.keys.get_mut(key) {
            versions.push(version);
            self.bytes += 2 * size_of::<Version>() as u64;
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
        let versions = self.keys.get(key)?;
        versions[..versions.partition_point(|version| version.position <= at)].last().copied()
    }

    pub fn first_key(&self, from: &[u8]) -> Option<Bytes> {
        let (key, _) = self.keys.range::<[u8], _>((Included(from), Unbounded)).next()?;
        Some(Bytes::copy_from_slice(key))
    }

    /// An empty memtable makes no run.
    pub fn write(&self, folder: &Folder, limits: &Limits) -> Result<Option<Run>> {
        if self.keys.is_empty() {
            return Ok(None);
        }
        let mut run = RunWriter::create(folder, limits)?;
        for (key, versions) in &self.keys {
            versions.iter().rev().try_for_each(|version| run.push(key, *version))?;
        }
        run.finish()
    }
}
