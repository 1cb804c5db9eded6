//! The history of all keys since the compaction point, which etcd's clients rely on.
//!
//! It is kept from the first transaction that asks for it. Its size is that of the values that have been replaced or deleted,
//! and is counted in two parts, each of which the quota bounds:
//!
//! - What such transactions replace is *charged*. Once that fills the quota, their puts are refused until a compaction.
//!   From cluster version 4 on, the quota's last eighth is kept for the services that have replaced less than the heaviest.
//! - Other writers never agreed to compact, so they are never refused. Once their part exceeds the quota, the oldest history goes.
//!
//! When that has removed the last write that asked for history, none is kept any longer.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::rows::{self, Row};
use crate::{Malformed, ServiceName};

/// History is freed in steps of this part of the quota. So there are at most about twice as many stretches.
const STEPS: u64 = 64;
/// Beyond so many services, the one that has replaced least is forgotten. This is part of the rules.
const WRITERS_MAX: usize = 4096;

/// It is one row. The order of the fields is part of the format, here and in [`Stretch`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uncompacted {
    /// Oldest first, and empty while no history is kept.
    stretches: VecDeque<Stretch>,
    charged_bytes: u64,
    other_bytes: u64,
    /// Each service's part of `charged_bytes`, from cluster version 4 on. It is the row's tail. A compaction lowers all by the
    /// same fraction, so after a partial one they are estimates.
    #[serde(skip)]
    writers: BTreeMap<ServiceName, u64>,
}

/// Some whole requests.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Stretch {
    /// The position and the revision before the first.
    after: (u64, u64),
    last_revision: u64,
    charged_bytes: u64,
    other_bytes: u64,
    /// Whether any of these requests asked for its history to be kept.
    is_wanted: bool,
    /// Whether the stretch no longer counts against the quota. Nothing may then be added to it.
    is_compacted: bool,
}

impl Uncompacted {
    /// Loads it from a machine's rows.
    pub fn in_rows(rows: &BTreeMap<Bytes, Bytes>) -> Result<Self, Malformed> {
        rows.get(&rows::encode(&Row::Uncompacted)).map_or(Ok(Self::default()), |row| Self::decode(row))
    }

    pub(crate) fn decode(row: &[u8]) -> Result<Self, Malformed> {
        rows::decode_with(row).map(|(head, writers)| Self { writers, ..head })
    }

    pub(crate) fn encode(&self) -> Bytes {
        rows::encode_with(self, &self.writers)
    }

    /// For a follower, which counts no bytes: its source says where the history begins.
    pub(crate) fn from_floor(floor: Option<(u64, u64)>) -> Self {
        let stretch = floor.map(|after| Stretch { after, ..Stretch::default() });
        Self { stretches: stretch.into_iter().collect(), ..Self::default() }
    }

    /// The position from which all keys stay readable, and the revision there.
    pub fn floor(&self) -> Option<(u64, u64)> {
        self.stretches.front().map(|oldest| oldest.after)
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.charged_bytes + self.other_bytes
    }

    pub(crate) fn charged_bytes(&self) -> u64 {
        self.charged_bytes
    }

    /// The services that have replaced some of it.
    pub fn writers(&self) -> impl Iterator<Item = &ServiceName> {
        self.writers.keys()
    }

    /// The first revision at which a compaction leaves at most `bytes` charged, or else the last up to `latest` that frees any.
    pub(crate) fn revision_for_room(&self, bytes: u64, latest: u64) -> Option<u64> {
        let mut left = self.charged_bytes;
        let old = self
            .stretches
            .iter()
            .take_while(|it| it.last_revision <= latest)
            .filter(|it| it.charged_bytes > 0);
        let needed = old.take_while(|it| {
            left -= it.charged_bytes;
            left + it.charged_bytes > bytes
        });
        needed.last().map(|it| it.last_revision)
    }

    pub fn charged_to(&self, writer: &ServiceName) -> u64 {
        self.writers.get(writer).copied().unwrap_or(0)
    }

    pub(crate) fn charged_to_heaviest(&self) -> u64 {
        self.writers.values().copied().max().unwrap_or(0)
    }

    /// Call it before [`Self::note`], for a request that asked for history.
    pub(crate) fn charge(&mut self, writer: &ServiceName, bytes: u64, quota: u64) {
        if self.charged_bytes < quota && bytes > 0 {
            *self.writers.entry(writer.clone()).or_default() += bytes;
        }
        if self.writers.len() > WRITERS_MAX {
            let least =
                self.writers.iter().min_by_key(|(_, bytes)| **bytes).expect("there are many").0.clone();
            self.writers.remove(&least);
        }
    }

    /// A request has raised the revision, and has replaced so many bytes. `before` is the position and revision that it found.
    pub(crate) fn note(&mut self, before: (u64, u64), bytes: u64, is_wanted: bool, quota: u64) {
        let is_full =
            |last: &Stretch| last.is_compacted || last.charged_bytes + last.other_bytes > quota / STEPS;
        if self.stretches.back().map_or(is_wanted, is_full) {
            self.stretches.push_back(Stretch { after: before, ..Stretch::default() });
        }
        let Some(last) = self.stretches.back_mut() else { return };
        // Deletes pass a full quota, and must not grow the history without bound.
        let (charged, other) = if is_wanted && self.charged_bytes < quota { (bytes, 0) } else { (0, bytes) };
        (last.charged_bytes, last.other_bytes) = (last.charged_bytes + charged, last.other_bytes + other);
        (self.charged_bytes, self.other_bytes) = (self.charged_bytes + charged, self.other_bytes + other);
        (last.last_revision, last.is_wanted) = (before.1 + 1, last.is_wanted || is_wanted);
        while self.other_bytes > quota {
            self.drop_oldest();
            if !self.stretches.iter().any(|stretch| stretch.is_wanted) {
                *self = Self::default();
            }
        }
    }

    pub(crate) fn compact(&mut self, revision: u64) {
        while self.stretches.len() > 1 && self.stretches[0].last_revision < revision {
            self.drop_oldest();
        }
        // A watch can begin at the compaction point, so its entries stay. But a compaction there must free the whole quota.
        if let Some(oldest) = self.stretches.front_mut().filter(|oldest| oldest.last_revision <= revision) {
            let freed = oldest.clone();
            *oldest = Stretch { charged_bytes: 0, other_bytes: 0, is_compacted: true, ..freed };
            self.free(&freed);
        }
    }

    fn drop_oldest(&mut self) {
        let oldest = self.stretches.pop_front().expect("bytes belong to a stretch");
        self.free(&oldest);
    }

    fn free(&mut self, stretch: &Stretch) {
        let before = u128::from(self.charged_bytes).max(1);
        self.charged_bytes -= stretch.charged_bytes;
        self.other_bytes -= stretch.other_bytes;
        self.writers.retain(|_, bytes| {
            *bytes = (u128::from(*bytes) * u128::from(self.charged_bytes) / before) as u64;
            *bytes > 0
        });
    }
}
