//! When each *setting* was last changed: a key among the rights or quotas, or a stream's retention. From cluster version 5 on.
//!
//! An operator's command that has timed out must not land after a later one. A condition on its key cannot see to that if the key is
//! absent, since a delete makes that true again, or if its sender may not read it. And a stream has no key. So the machine counts the
//! changes of settings, and a request can require that its own have had none since it saw the count.

use std::collections::BTreeMap;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use crate::rows::{self, Dirty, Row};
use crate::{Malformed, Operation, is_control_key};

/// No such key exists. A condition on it has a count in place of a position, and if it fails, the present count is its answer.
pub const SETTINGS_KEY: &str = ".quotas/changes";

/// How many settings are remembered. Any other may have changed as late as the oldest of them. It is part of the rules.
const REMEMBERED_MAX: usize = 1024;

#[derive(Clone, Debug, Default)]
pub(crate) struct Settings {
    /// The count at each setting's last change, by the hash of its key or prefix.
    changed_at: BTreeMap<u64, u64>,
    by_count: BTreeMap<u64, u64>,
}

/// The hashes of those that it changes. No stream overlaps the rights or the quotas.
fn settings_of(operation: &Operation) -> impl Iterator<Item = u64> {
    let (writes, prefix) = match operation {
        Operation::Append(batch) => (&batch.writes[..], None),
        Operation::Retain { prefix, .. } => (&[][..], Some(&prefix[..])),
        _ => (&[][..], None),
    };
    let keys = writes.iter().filter_map(|write| write.key.as_deref());
    keys.filter(|key| is_control_key(key)).chain(prefix).map(xxh3_64)
}

impl Settings {
    pub fn count(&self) -> u64 {
        self.by_count.last_key_value().map_or(0, |(count, _)| *count)
    }

    /// Whether the count has been `seen`, and none of the operation's settings has changed since.
    pub fn are_unchanged(&self, operation: &Operation, seen: u64) -> bool {
        let oldest = self.by_count.keys().next().filter(|_| self.by_count.len() == REMEMBERED_MAX);
        let is_unchanged = |setting| self.changed_at.get(&setting).or(oldest).is_none_or(|at| *at <= seen);
        seen <= self.count() && settings_of(operation).all(is_unchanged)
    }

    pub fn note(&mut self, operation: &Operation, dirty: &mut Dirty) {
        for setting in settings_of(operation) {
            self.insert(setting, self.count() + 1);
            dirty.insert(Row::Settings);
            if self.by_count.len() > REMEMBERED_MAX {
                let (_, oldest) = self.by_count.pop_first().expect("there are many");
                self.changed_at.remove(&oldest);
            }
        }
    }

    /// It has up to 14 KB.
    pub fn row(&self) -> Option<Bytes> {
        (!self.by_count.is_empty()).then(|| rows::encode(&self.by_count))
    }

    pub fn load(row: &[u8]) -> Result<Self, Malformed> {
        let by_count: BTreeMap<u64, u64> = rows::decode(row)?;
        Ok(Self {
            changed_at: by_count.iter().map(|(count, setting)| (*setting, *count)).collect(),
            by_count,
        })
    }

    fn insert(&mut self, setting: u64, count: u64) {
        if let Some(earlier) = self.changed_at.insert(setting, count) {
            self.by_count.remove(&earlier);
        }
        self.by_count.insert(count, setting);
    }
}
