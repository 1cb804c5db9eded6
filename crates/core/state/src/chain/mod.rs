//! The hash chain over the applied results, by which two holders of the log tell whether they hold the same one.
//!
//! The chain's [hash](Chain::hash) covers every entry and every outcome so far. Replicas that are level compare it directly.
//! Everyone else compares the chain's checkpoints, which needs no entries, and so also works for a log that is trimmed, or
//! that keeps only some prefixes.
//!
//! A checkpoint is taken at every slot that a clone of the cluster could have decided otherwise, a [`Parting`]. It names the
//! positions up to the next checkpoint, an [`Epoch`], much like Kafka's leader epoch. So **two logs whose epochs at a position
//! have the same name are the same up to that position.**
//!
//! There can be an epoch for every slot, which is too many to keep. But a clone of the cluster runs in processes of its
//! own. So the epochs are grouped in *series*, and a new series begins when a process that is new to the log takes
//! part. Old epochs are merged into one for each series. Only the last few of a series stay apart, because a clone
//! decides the slots that were open when it was made before its own processes appear in the log.
//!
//! ```text
//!  | series A, merged         |a7|a8|a9| series B, merged     |b5|b6|b7|b8|b9|c1|c2|c3|
//!  |<------------------------- old ----------------------->|<-------- recent ------->|
//! ```
//!
//! `journal/hash-chain.md` has the argument, and shows that no bounded table can be exact at every position.

use std::collections::BTreeMap;

use bytes::Bytes;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::limits::{OLD_EPOCHS_MAX, UNMERGED_EPOCHS};
use crate::rows::{self, Dirty, Row};
use crate::{Entry, History, LeaseEnd, LeaseId, Malformed, Meta, Outcome, Step, Text};

/// The bits of an epoch's name that name its series. The others are zero only in a merged epoch. Clients rely on this too.
const SERIES: u64 = 0xffff_ffff_0000_0000;

/// What the consensus says of a slot that a clone of the cluster could have decided otherwise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Parting {
    /// Covers all that was decided up to and including this slot. Results alone would not do: two logs with the same
    /// entries may have chosen different first proposers, and so go on differently.
    pub checksum: u64,
    /// A process that is new to the log takes part in the slot, or the members change.
    pub is_restart: bool,
    /// An operator has confirmed a move of the cluster, and this history begins after the slot's commands.
    pub history: Option<History>,
    /// That move is a [`crate::Cause::LossyMove`].
    pub is_lossy: bool,
}

/// The positions from `first` on, until the next epoch begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Epoch {
    pub first: u64,
    pub name: u64,
}

/// What comparing two logs at one position shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Same,
    Different,
    /// One of the two logs has no epoch for the position, so they cannot be assumed to match.
    Unknown,
}

impl Verdict {
    /// Compares the names that two logs have for one position.
    pub fn of(ours: Option<u64>, theirs: Option<u64>) -> Self {
        let Some((ours, theirs)) = ours.zip(theirs) else { return Self::Unknown };
        if ours == theirs {
            Self::Same
        } else if ours == Epoch::START.name || theirs == Epoch::START.name {
            Self::Unknown
        } else if ours == theirs & SERIES || theirs == ours & SERIES {
            Self::Same
        } else {
            Self::Different
        }
    }
}

impl Epoch {
    /// The empty log. It also holds whatever was written before there were epochs.
    pub const START: Self = Self { first: 0, name: 0 };

    /// Which of these consecutive epochs holds `position`, unless that lies before the first.
    pub fn at(epochs: &[Self], position: u64) -> Option<Self> {
        epochs[..epochs.partition_point(|epoch| epoch.first <= position)].last().copied()
    }

    /// The name of that epoch.
    pub fn name_at(epochs: &[Self], position: u64) -> Option<u64> {
        Self::at(epochs, position).map(|epoch| epoch.name)
    }

    /// All that the machine with these rows remembers.
    pub fn in_rows(rows: &BTreeMap<Bytes, Bytes>) -> Result<Vec<Self>, Malformed> {
        let mut chain = Chain::default();
        rows.iter().try_for_each(|(row, value)| chain.load(&rows::decode(row)?, value))?;
        Ok(chain.between(0, u64::MAX))
    }

    fn series(self) -> u64 {
        self.name & SERIES
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Chain {
    /// The hash stays 0 until the first result of a command of release 0.2.0. Replicas upgrade at different slots and
    /// have trimmed what came before, so that is the first point at which all of them can begin.
    pub hash: u64,
    /// The epochs' names, by their first positions. All of `old` come before all of `recent`.
    old: BTreeMap<u64, u64>,
    recent: BTreeMap<u64, u64>,
}

/// The first word of each link, which says what the others are. The links are a format of their own, which no codec
/// touches: never change one. A field that a later cluster version adds to entries gets a link with a new tag.
mod tag {
    pub const ENTRY: u64 = 1;
    pub const OUTCOME: u64 = 2;
    pub const CONDITION: u64 = 3;
    pub const HISTORY: u64 = 4;
    pub const EPOCH: u64 = 5;
    pub const FENCE: u64 = 6;
    pub const META: u64 = 7;
    pub const STEP: u64 = 8;
    pub const PURGE: u64 = 9;
    pub const PLACE: u64 = 10;
    pub const LENGTH: u64 = 11;
}

/// One link: the xxh3 of these words in little-endian order, seeded with the hash so far.
#[inline]
fn link<const N: usize>(hash: u64, words: [u64; N]) -> u64 {
    xxh3_64_with_seed(words.map(u64::to_le_bytes).as_flattened(), hash).max(1)
}

/// The hash after one more entry. The key and the value enter by their digests, so a purged value leaves the chain as it is.
pub(crate) fn after_entry<B: Text>(
    hash: u64,
    Entry { position, key, value, continued, fence, meta }: &Entry<B>,
) -> u64 {
    let digest = |bytes: &Option<B>| bytes.as_deref().map_or(0, crate::digest::digest);
    let hash = link(hash, [tag::ENTRY, *position, digest(key), digest(value), u64::from(*continued)]);
    let hash = fence.map_or(hash, |fence| link(hash, [tag::FENCE, fence.began_at_micros, fence.token]));
    let Some(Meta {
        revision,
        create_revision,
        version,
        lease,
        author,
        time_ms,
        lease_end,
        purged_by,
        place,
    }) = meta
    else {
        return hash;
    };
    let (kind, lease) = match *lease {
        None => (0, 0),
        Some(LeaseId::Token(token)) => (1, token),
        Some(LeaseId::Granted(id)) => (2, id),
    };
    let hash = if *purged_by == 0 { hash } else { link(hash, [tag::PURGE]) };
    let hash = if place.to_number() == 0 { hash } else { link(hash, [tag::PLACE, place.to_number()]) };
    let hash = if place.length == 0 { hash } else { link(hash, [tag::LENGTH, place.length.into()]) };
    let kinds = kind + lease_end.map_or(0, |end| if end == LeaseEnd::Expired { 4 } else { 8 });
    link(hash, [tag::META, *revision, *create_revision, *version, kinds, lease, xxh3_64(author), *time_ms])
}

/// The hash after one more request's outcome.
pub(crate) fn after_outcome(hash: u64, outcome: &Outcome) -> u64 {
    let of = |kind, [a, b, c]: [u64; 3]| link(hash, [tag::OUTCOME, kind, a, b, c]);
    match outcome {
        Outcome::Written { first } => of(1, [*first, 0, 0]),
        Outcome::Renewed => of(2, [0; 3]),
        Outcome::ConditionFailed { current } => {
            current.iter().fold(of(3, [0; 3]), |hash, position| link(hash, [tag::CONDITION, *position]))
        }
        Outcome::LeaseGone => of(4, [0; 3]),
        // A denial must change no state. A disagreement about one is still detected, because every other outcome
        // changes the hash.
        Outcome::Denied => hash,
        Outcome::TableFull => of(6, [0; 3]),
        Outcome::IdReused => of(7, [0; 3]),
        Outcome::TooOld => of(8, [0; 3]),
        Outcome::Early => of(9, [0; 3]),
        Outcome::OverQuota { of_cluster, resource, limit } => {
            of(10, [u64::from(*of_cluster), *resource as u64, *limit])
        }
        Outcome::OverShare { resource, share } => of(11, [*resource as u64, *share, 0]),
        Outcome::Held { fence } => of(12, [fence.began_at_micros, fence.token, 0]),
        Outcome::HeldBack { total_ms } => of(13, [*total_ms, 0, 0]),
        Outcome::Transacted(trace) => {
            trace.steps.iter().fold(of(14, [trace.first, trace.revision, 0]), |hash, step| match *step {
                Step::Chose(holds) => link(hash, [tag::STEP, holds.into()]),
                Step::Deleted { count, more } => link(hash, [tag::STEP, count.into(), more.into()]),
            })
        }
        Outcome::OverAllowance => of(15, [0; 3]),
        Outcome::TooManyKeys => of(16, [0; 3]),
        Outcome::KeyAbsent => of(17, [0; 3]),
        Outcome::Compacted { revision } => of(18, [*revision, 0, 0]),
        Outcome::FutureRevision { revision } => of(19, [*revision, 0, 0]),
        Outcome::Granted { id } => of(20, [*id, 0, 0]),
        Outcome::LeaseExists => of(21, [0; 3]),
        Outcome::StreamsOverlap => of(30, [0; 3]),
        Outcome::TooManyStreams => of(31, [0; 3]),
        Outcome::TooManyPurges => of(32, [0; 3]),
        Outcome::Waiting { ticket } => of(40, [*ticket, 0, 0]),
        Outcome::KeptAlive { ttls_ms } => {
            ttls_ms.iter().fold(of(22, [0; 3]), |hash, ttl_ms| link(hash, [tag::STEP, *ttl_ms]))
        }
    }
}

impl Chain {
    /// Takes a checkpoint before a slot, in a log that ends at `position`.
    pub fn part(&mut self, parting: Parting, position: u64, recent_max: usize, dirty: &mut Dirty) {
        let last = self.at(u64::MAX).expect("the latest epoch is never forgotten");
        // Neither half of a name may be zero.
        let name = link(self.hash, [tag::EPOCH, parting.checksum]) | 1 << 32 | 1;
        let name = match self.hash {
            // Release 0.1.0 may have applied this very slot at another replica, and this is the name that it gave.
            0 => parting.checksum,
            _ if parting.is_restart || last == Epoch::START => name,
            _ => last.series() | name & !SERIES,
        };
        self.begin(Epoch { first: position + 1, name }, position, recent_max, dirty);
    }

    /// Adds the beginning of a history, whose skipped positions begin a series.
    pub fn begin_history(&mut self, history: History, position: u64, recent_max: usize, dirty: &mut Dirty) {
        self.hash = link(self.hash, [tag::HISTORY, history.id, history.began_at_micros]);
        dirty.insert(Row::ChainHash);
        self.part(Parting { is_restart: true, ..Parting::default() }, position, recent_max, dirty);
    }

    /// Adds an epoch to a log that ends at `position`, in place of any that has no entry yet.
    pub fn begin(&mut self, epoch: Epoch, position: u64, recent_max: usize, dirty: &mut Dirty) {
        let first = epoch.first.max(position + 1);
        dirty.extend(self.old.split_off(&first).into_keys().map(Row::OldEpoch));
        dirty.extend(self.recent.split_off(&first).into_keys().map(Row::Epoch));
        let last = self.recent.values().next_back().or(self.old.values().next_back()).copied();
        // Only a snapshot's epochs begin later than the next position, and nothing is known of the positions before
        // them.
        let start = (last.is_none() && first == position + 1).then_some(Epoch::START);
        let is_new = last.or(start.map(|start| start.name)) != Some(epoch.name);
        for Epoch { first, name } in start.into_iter().chain(is_new.then_some(Epoch { first, ..epoch })) {
            self.recent.insert(first, name);
            dirty.insert(Row::Epoch(first));
        }
        while self.recent.len() > recent_max {
            self.age(dirty);
        }
    }

    /// Moves the oldest recent epoch among the old ones, and merges it there unless its series is about to end.
    fn age(&mut self, dirty: &mut Dirty) {
        let (first, name) = self.recent.pop_first().expect("there are too many");
        dirty.insert(Row::Epoch(first));
        let is_near_end =
            self.recent.values().take(UNMERGED_EPOCHS).any(|next| next & SERIES != name & SERIES);
        let name = if is_near_end { name } else { name & SERIES };
        if self.old.values().next_back() != Some(&name) {
            self.old.insert(first, name);
            dirty.insert(Row::OldEpoch(first));
        }
        if self.old.len() > OLD_EPOCHS_MAX {
            dirty.extend(self.old.pop_first().map(|(first, _)| Row::OldEpoch(first)));
        }
    }

    /// The epoch that holds `position`, unless that is forgotten.
    pub fn at(&self, position: u64) -> Option<Epoch> {
        if self.old.is_empty() && self.recent.is_empty() {
            return Some(Epoch::START);
        }
        let found =
            [&self.recent, &self.old].into_iter().find_map(|table| table.range(..=position).next_back());
        found.map(|(&first, &name)| Epoch { first, name })
    }

    /// The epochs that hold the positions from `from` to `to`, less those that are forgotten.
    pub fn between(&self, from: u64, to: u64) -> Vec<Epoch> {
        let start = self.at(from.min(to)).map_or(0, |epoch| epoch.first);
        let stored = self.old.range(start..=to).chain(self.recent.range(start..=to));
        let start = (self.old.is_empty() && self.recent.is_empty()).then_some(Epoch::START);
        start.into_iter().chain(stored.map(|(&first, &name)| Epoch { first, name })).collect()
    }

    /// The position at which each stored epoch begins.
    pub fn firsts(&self) -> impl Iterator<Item = u64> {
        self.old.keys().chain(self.recent.keys()).copied()
    }

    pub fn rows(&self) -> impl Iterator<Item = Row> {
        let (old, recent) = (self.old.keys().copied(), self.recent.keys().copied());
        old.map(Row::OldEpoch).chain(recent.map(Row::Epoch)).chain((self.hash != 0).then_some(Row::ChainHash))
    }

    pub fn row(&self, row: &Row) -> Option<Bytes> {
        match row {
            Row::Epoch(first) => self.recent.get(first).map(rows::encode),
            Row::OldEpoch(first) => self.old.get(first).map(rows::encode),
            _ => Some(rows::encode(&self.hash)),
        }
    }

    /// Ignores the rows of other tables.
    pub fn load(&mut self, row: &Row, value: &[u8]) -> Result<(), Malformed> {
        match *row {
            Row::Epoch(first) => _ = self.recent.insert(first, rows::decode(value)?),
            Row::OldEpoch(first) => _ = self.old.insert(first, rows::decode(value)?),
            Row::ChainHash => self.hash = rows::decode(value)?,
            _ => {}
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
