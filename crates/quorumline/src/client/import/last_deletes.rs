//! The deletes of the revision at which the keys are copied.
//!
//! The cluster is compacted there, but a watch may still begin at that very revision, and must then get all of its events. So the
//! keys that it deleted are copied too, and deleted again. If etcd has compacted their values, the revision is written as a
//! batch, which unlike a transaction can delete a key that is absent.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use quorumline_api::{DeleteOp, Keys, Op, PutOp, op};
use quorumline_client::{Append, LeaseId};
use quorumline_etcd::mvccpb::{Event, KeyValue};
use quorumline_state::limits::{
    ALLOWANCE_MAX, ALLOWANCE_PER_KEY, BATCH_BYTES_MAX, BATCH_WRITES_MAX, VALUE_BYTES_MAX,
};

use super::source::key_after;

pub struct LastDeletes {
    revision: i64,
    /// In order. Each says whether a key that stays lies between it and the one before.
    deleted: Vec<(KeyValue, bool)>,
    /// Whether etcd still has what each of them was.
    are_known: bool,
}

impl LastDeletes {
    /// Leaves out keys that cannot be imported, since deleting them is the remedy.
    pub fn new(revision: u64, events: Vec<Event>, can_import: fn(&KeyValue) -> bool) -> Self {
        let mut are_known = true;
        let before = |Event { kv, prev_kv, .. }| {
            let unknown = Some(KeyValue { key: kv?.key, ..KeyValue::default() }).filter(can_import)?;
            // Its lease may have ended.
            let known = prev_kv.map(|kv| KeyValue { lease: 0, ..kv }).filter(can_import);
            are_known &= known.is_some();
            Some((known.unwrap_or(unknown), false))
        };
        let mut deleted = Vec::from_iter(events.into_iter().filter_map(before));
        deleted.sort_by(|(a, _), (b, _)| a.key.cmp(&b.key));
        Self { revision: revision.cast_signed(), deleted, are_known }
    }

    /// The deleted keys as they were before, if they must be copied.
    pub fn keys(&self) -> impl Iterator<Item = KeyValue> {
        self.deleted.iter().filter(|_| self.are_known).map(|(kv, _)| kv.clone())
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

    /// Adds the deletes to their revision, or else takes that out and returns it as a batch.
    pub fn add_to(&self, writes: &mut BTreeMap<i64, Vec<Op>>) -> Result<Option<Append>> {
        if self.deleted.is_empty() {
            return Ok(None);
        }
        if !self.are_known {
            let puts = writes.remove(&self.revision).unwrap_or_default();
            for earlier in puts.iter().filter_map(one_version_earlier) {
                writes.entry(self.revision - 1).or_default().push(earlier);
            }
            let batch = self.batch_with(puts);
            return batch.map(Some).context(
                "etcd no longer has what its last revision deleted, and one batch cannot repeat that revision. Write any key in etcd, and run this again",
            );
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
        Ok(None)
    }

    fn batch_with(&self, puts: Vec<Op>) -> Option<Append> {
        let (mut batch, mut bytes, count) = (Append::new(), 0, self.deleted.len() + puts.len());
        for (KeyValue { key, .. }, _) in &self.deleted {
            (batch, bytes) = (batch.delete(str::from_utf8(key).ok()?), bytes + key.len());
        }
        for op in puts {
            let op::Kind::Put(PutOp { key, value, lease_id, .. }) = op.kind? else { return None };
            let key = str::from_utf8(&key).ok().filter(|_| value.len() <= VALUE_BYTES_MAX)?;
            bytes += key.len() + value.len();
            batch = match lease_id {
                0 => batch.put(key, value),
                id => batch.put_granted(key, value, LeaseId(id)),
            };
        }
        (count <= BATCH_WRITES_MAX && bytes <= BATCH_BYTES_MAX).then_some(batch)
    }
}

/// A batch cannot state a key's create revision and version. So a key that it updates is first put with the same value.
fn one_version_earlier(op: &Op) -> Option<Op> {
    let Some(op::Kind::Put(put)) = &op.kind else { return None };
    (put.version > 1).then(|| PutOp { version: put.version - 1, ..put.clone() }.into())
}
