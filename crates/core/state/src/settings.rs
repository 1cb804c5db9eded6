//! When each *setting* was last changed: a key among the rights or quotas, or a stream's retention. From cluster version 5 on.
//!
//! An operator's command that has timed out must not land after a later one. A condition on its key cannot see to that if the key is
//! absent, since a delete makes that true again, or if its sender may not read it. And a stream has no key. So the machine counts the
//! changes of settings, and a request can require that its own have had none since it saw the count.

use std::collections::BTreeMap;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use crate::rows::{self, Dirty, Row};
use crate::{Malformed, Operation, ServiceName, is_control_key};

/// No such key exists. A condition on it has a count in place of a position, and if it fails, the present count is its answer.
pub const SETTINGS_KEY: &str = ".quotas/changes";

/// How many settings are remembered, and for how many authors of the others. Both are part of the rules.
const REMEMBERED_MAX: usize = 1024;
const FORGOTTEN_AUTHORS_MAX: usize = 64;

#[derive(Clone, Debug, Default)]
pub(crate) struct Settings {
    /// The count at each setting's last change, by the hash of its key or prefix.
    changed_at: BTreeMap<u64, u64>,
    by_count: BTreeMap<u64, (u64, ServiceName)>,
    /// The count at each author's last change that is forgotten. Root's stands for the authors that have no room too.
    forgotten: BTreeMap<ServiceName, u64>,
}

impl Operation {
    /// Whether it only asks for the count of changes of settings, with a condition that cannot hold.
    pub fn is_probe(&self) -> bool {
        match self {
            Self::Append(batch) => {
                batch.conditions.iter().any(|it| it.position == u64::MAX && it.key == SETTINGS_KEY)
            }
            Self::Retain { seen, .. } => *seen == Some(u64::MAX),
            _ => false,
        }
    }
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
    ///
    /// A forgotten change may have been of any setting. It counts only if its author `may_do_the_same`, and so could have
    /// overruled this one anyway. Otherwise any service could hold up all others with a flood of changes.
    pub fn are_unchanged(
        &self,
        operation: &Operation,
        seen: u64,
        may_do_the_same: impl Fn(&ServiceName) -> bool,
    ) -> bool {
        let last_changes = || settings_of(operation).map(|setting| self.changed_at.get(&setting));
        seen <= self.count()
            && last_changes().flatten().all(|at| *at <= seen)
            && (last_changes().all(|at| at.is_some())
                || !self.forgotten.iter().any(|(author, at)| *at > seen && may_do_the_same(author)))
    }

    pub fn note(&mut self, author: &ServiceName, operation: &Operation, dirty: &mut Dirty) {
        for setting in settings_of(operation) {
            let count = self.count() + 1;
            if let Some(earlier) = self.changed_at.insert(setting, count) {
                self.by_count.remove(&earlier);
            }
            self.by_count.insert(count, (setting, author.clone()));
            dirty.insert(Row::Settings);
            if self.by_count.len() > REMEMBERED_MAX {
                self.forget_oldest();
            }
        }
    }

    fn forget_oldest(&mut self) {
        let (count, (setting, author)) = self.by_count.pop_first().expect("there are many");
        self.changed_at.remove(&setting);
        self.forgotten.insert(author, count);
        if self.forgotten.len() > FORGOTTEN_AUTHORS_MAX {
            let others = self.forgotten.iter().filter(|(author, _)| !author.is_root());
            let (at, author) =
                others.map(|(author, at)| (*at, author.clone())).min().expect("there are many");
            self.forgotten.remove(&author);
            let of_root = self.forgotten.entry(ServiceName::root()).or_default();
            *of_root = at.max(*of_root);
        }
    }

    /// It has up to 20 KB if names are short, and 90 KB at most.
    pub fn row(&self) -> Option<Bytes> {
        (!self.by_count.is_empty()).then(|| rows::encode(&(&self.by_count, &self.forgotten)))
    }

    pub fn load(row: &[u8]) -> Result<Self, Malformed> {
        let (by_count, forgotten): (BTreeMap<u64, (u64, ServiceName)>, _) = rows::decode(row)?;
        let changed_at = by_count.iter().map(|(count, (setting, _))| (*setting, *count)).collect();
        Ok(Self { changed_at, by_count, forgotten })
    }
}
