//! The deletes of the revision at which the keys are copied.
//!
//! The cluster is compacted there, but a watch may still begin at that very revision, and must then get all of its events. So the
//! keys that it deleted are copied too, and deleted again.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use bytes::Bytes;
use quorumline_api::{DeleteOp, Keys, Op};
use quorumline_etcd::mvccpb::{Event, KeyValue};
use quorumline_state::limits::{ALLOWANCE_MAX, ALLOWANCE_PER_KEY, BATCH_WRITES_MAX};

use super::source::key_after;

pub struct LastDeletes {
    revision: i64,
    /// In order. Each says whether a key that stays lies between it and the one before.
    deleted: Vec<(KeyValue, bool)>,
}

impl LastDeletes {
    /// Leaves out keys that cannot be imported, since deleting them is the remedy.
    ///
    /// A key whose value etcd has compacted is empty. It gets this lease, because no rollback puts back a key that had one.
    pub fn new(revision: u64, events: Vec<Event>, lease: i64, can_import: fn(&KeyValue) -> bool) -> Self {
        let revision = revision.cast_signed();
        let before = |(index, Event { kv, prev_kv, .. }): (i64, _)| {
            // If etcd has compacted what the key was, any earlier revision will do. One could not take them all.
            let earlier = revision - 1 - index % (revision - 2).max(1);
            let key = kv?.key;
            let unknown = KeyValue {
                key,
                create_revision: earlier,
                mod_revision: earlier,
                lease,
                ..KeyValue::default()
            };
            // Its lease may have ended.
            let known = prev_kv.map(|kv| KeyValue { lease: 0, ..kv });
            // A key may be too long for a lease.
            let unleased = KeyValue { lease: 0, ..unknown.clone() };
            Some((known.into_iter().chain([unknown, unleased]).find(can_import)?, false))
        };
        let mut deleted = Vec::from_iter((0..).zip(events).filter_map(before));
        deleted.sort_by(|(a, _), (b, _)| a.key.cmp(&b.key));
        Self { revision, deleted }
    }

    /// The deleted keys as they were before.
    pub fn keys(&self) -> impl Iterator<Item = KeyValue> {
        self.deleted.iter().map(|(kv, _)| kv.clone())
    }

    /// Call it for each key that exists after the revision.
    pub fn spare(&mut self, key: &Bytes) {
        let next = self.deleted.partition_point(|(kv, _)| kv.key < *key);
        if self.deleted.get(next).is_some_and(|(kv, _)| kv.key == *key) {
            self.deleted.remove(next);
        }
        if let Some((_, follows_spared)) = self.deleted.get_mut(next) {
            *follows_spared = true;
        }
    }

    pub fn add_to(&self, writes: &mut BTreeMap<i64, Vec<Op>>) -> Result<()> {
        if self.deleted.is_empty() {
            return Ok(());
        }
        let runs = self.deleted.chunk_by(|_, (_, follows_spared)| !follows_spared);
        let ranges = runs.map(|run| Keys::range(&run[0].0.key, key_after(&run[run.len() - 1].0.key)));
        let ops = writes.entry(self.revision).or_default();
        ops.splice(..0, ranges.map(|range| DeleteOp::new(range).into()));
        let cost: u64 = self.deleted.iter().map(|(kv, _)| kv.key.len() as u64 + ALLOWANCE_PER_KEY).sum();
        ensure!(
            ops.len() <= BATCH_WRITES_MAX && cost <= ALLOWANCE_MAX,
            "etcd's last revision has deleted more keys than one transaction can. Write any key in etcd, and run this again"
        );
        Ok(())
    }
}
