//! Rollbacks, which take effect only if none of their keys has been written since the caller saw them.
//!
//! The machine knows neither old values nor deleted keys, so a replica plans a rollback from its store. That shows the writes
//! up to the plan. For the rest of the way, the replica first sets a *guard* on the keys, which any write of one of them ends.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::rows::{Dirty, Row};
use crate::{
    ClusterVersion, Compare, Entry, Field, Keys, ObjectPart, Op, Operand, Relation, ServiceName, Text, Txn,
    Write,
};

/// Each entry is compared with all of them. Both limits are part of the rules.
const GUARDS_MAX: u32 = 256;
const GUARD_MS: u64 = 600_000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RollBack {
    pub keys: Keys,
    pub to: Past,
    /// The position at which the caller saw the keys.
    pub seen: Option<u64>,
    /// Attempts of one request may differ in this.
    pub stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Past {
    Position(u64),
    TimeMs(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Only sets a guard. It is a request of its own.
    Guard,
    /// A key has been written since it was seen, so the rollback fails.
    Overtaken,
    /// No key was written between when it was seen and this position.
    Planned { unwritten_until: u64 },
}

impl RollBack {
    /// The transaction that makes these changes. It reads all the keys, so that it takes the right to.
    pub fn txn(&self, changes: Vec<Op>) -> Txn {
        Txn::of([Op::Read { keys: self.keys.clone(), revision: None }].into_iter().chain(changes).collect())
    }

    /// An operation that fails its plan with [`crate::Outcome::KeyAbsent`] if one of these chunks is gone, and otherwise does
    /// nothing. At cluster version 4 no guard sees to that. `upload` is what their keys begin with, and is no key itself.
    pub fn requiring(upload: Bytes, chunks: impl Iterator<Item = Bytes>) -> Op {
        let operand = Operand::Number(Field::Position, 0);
        let exists =
            |key| Compare { keys: Keys::One(key), relation: Relation::Greater, operand: operand.clone() };
        let fail =
            Op::Put { write: Write::put(Some(upload), Bytes::new()), keeps_value: false, keeps_lease: true };
        Op::Txn(Txn { compares: chunks.map(exists).collect(), then: Vec::new(), otherwise: vec![fail] })
    }
}

/// None of these keys has been written after position `since`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Guard {
    service: ServiceName,
    keys: Keys,
    since: u64,
    until_ms: u64,
}

/// By their rows' numbers. Losing one only makes a replica plan again.
#[derive(Clone, Debug, Default)]
pub(crate) struct Guards(pub BTreeMap<u32, Guard>);

impl Guards {
    pub fn set(&mut self, service: &ServiceName, keys: &Keys, position: u64, now_ms: u64, dirty: &mut Dirty) {
        let same = self.0.iter().find(|(_, guard)| guard.service == *service && guard.keys == *keys);
        let (row, since) = same.map_or_else(|| (self.spare_row(), position), |(row, it)| (*row, it.since));
        let until_ms = now_ms.saturating_add(GUARD_MS);
        self.0.insert(row, Guard { service: service.clone(), keys: keys.clone(), since, until_ms });
        dirty.insert(Row::Guard(row));
    }

    /// A free one, or else the oldest of the service that has the most.
    fn spare_row(&self) -> u32 {
        (0..GUARDS_MAX).find(|row| !self.0.contains_key(row)).unwrap_or_else(|| {
            let mut counts = BTreeMap::<_, u32>::new();
            self.0.values().for_each(|guard| *counts.entry(&guard.service).or_default() += 1);
            let rank = |guard: &Guard| (counts[&guard.service], Reverse((guard.until_ms, guard.since)));
            *self.0.iter().max_by_key(|(_, guard)| rank(guard)).expect("the table is full").0
        })
    }

    /// Whether a guard shows that none of the keys has been written after this position.
    pub fn vouch_for(&self, keys: &Keys, position: u64) -> bool {
        self.0.values().any(|guard| guard.keys == *keys && guard.since <= position)
    }

    /// Call it for each entry of the log, in order. From cluster version 4 on, the purge of a chunk also ends a guard on its
    /// object, whose rollback might put that chunk back. From version 5 on any write of a part does, since the rollback may count
    /// on a chunk that it does not write.
    pub fn note(&mut self, entry: &Entry<impl Text>, version: ClusterVersion, dirty: &mut Dirty) {
        let Some(key) = entry.key.as_deref().filter(|_| !self.0.is_empty()) else { return };
        let counts = version >= ClusterVersion::V5 || version >= ClusterVersion::V4 && entry.purged_by() != 0;
        let part = ObjectPart::of(key).filter(|_| counts);
        let ends = |_: &u32, Guard { keys, until_ms, .. }: &mut Guard| {
            keys.contains(key)
                || part.is_some_and(|it| keys.contains(it.object))
                || entry.time_ms() > *until_ms
        };
        dirty.extend(self.0.extract_if(.., ends).map(|(row, _)| Row::Guard(row)));
    }
}
