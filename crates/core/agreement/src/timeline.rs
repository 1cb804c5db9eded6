//! Which history a log belongs to, in a form that two replicas can compare long after the checksums of the slots between them
//! are gone. It is the same idea as PostgreSQL's timeline history.
//!
//! A clone of a cluster cannot run for long without a change of members that the original does not have:
//!
//! - Disks on other hosts run only after an operator's `vouch`. Their first change is a *move*, which begins a new history.
//! - Clones of whole machines look rebooted, and each asks for a change in order to be [proven](crate::identity).

use std::collections::BTreeMap;
use std::sync::Arc;

use quorumline_version::codec::Since;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::codec::{canonical, counter};
use crate::cut::{Cut, Incarnation};
use crate::limits::TIMELINE_CHANGES_MAX;
use crate::members::{MemberId, Move};

/// What release 0.1.0 kept in a checkpoint where the timeline now follows. It is skipped, and written empty.
pub(crate) type RetiredLineage = (u64, BTreeMap<MemberId, Vec<(u64, Incarnation)>>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Timeline {
    /// How many moves the log has applied, and the ID and the slot of the last.
    #[serde(deserialize_with = "counter::deserialize")]
    moves: u64,
    id: u64,
    moved_in: u64,
    /// The latest changes of members, oldest first.
    changes: Arc<Vec<Landmark>>,
}

/// One change of members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Landmark {
    /// The version of the members that it made.
    version: u64,
    slot: u64,
    /// A hash of the cut after that slot. The cut names the process that asked for the change, which has a random nonce.
    #[serde(with = "postcard::fixint::le")]
    name: u64,
}

/// The history that a replica takes part in. Replicas whose sides do not fit exchange nothing but hellos.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Side {
    /// Its disk is empty, so it joins whichever history it meets.
    #[default]
    Any,
    /// An operator has vouched for it, and its log has yet to apply this move. `is_lossy` is unknown before cluster version 4, and for
    /// a disk that has only joined its peers' move.
    Moving { moves: u64, is_lossy: Since<4, Option<bool>> },
    /// The history after this many moves. Its ID is unknown while the store is empty or from before the move.
    After { moves: u64, id: Option<u64> },
}

/// Whether another log has a certain change of members that ours has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kinship {
    Shared,
    Lacking,
    /// The other log has had so many changes since that it no longer tells.
    Unknown,
}

impl Side {
    pub fn moves(self) -> u64 {
        match self {
            Self::Any => 0,
            Self::Moving { moves, .. } | Self::After { moves, .. } => moves,
        }
    }

    pub fn fits(self, other: Self) -> bool {
        match (self, other) {
            // An empty disk knows nothing of the move, and would put appends into the log before it.
            (Self::Any, Self::Moving { .. }) | (Self::Moving { .. }, Self::Any) => false,
            (Self::Any, _) | (_, Self::Any) => true,
            // The log takes the move of one disk, which must be what the operator has said of a majority.
            (
                Self::Moving { is_lossy: Since(Some(ours)), .. },
                Self::Moving { is_lossy: Since(Some(theirs)), .. },
            ) if ours != theirs => false,
            (Self::After { id: Some(ours), .. }, Self::After { id: Some(theirs), .. }) => ours == theirs,
            _ => self.moves() == other.moves(),
        }
    }

    /// Whether the other is in a history that began after this one.
    pub fn has_missed(self, other: Self) -> bool {
        self != Self::Any && self.moves() < other.moves()
    }
}

impl Timeline {
    pub fn moves(&self) -> u64 {
        self.moves
    }

    /// The ID of the history after this many moves, if that is the present one.
    pub fn id_after(&self, moves: u64) -> Option<u64> {
        (moves == self.moves).then_some(self.id)
    }

    /// Notes that this slot has changed the members to `version`, and left the log at `cut`.
    pub fn note_change(&mut self, version: u64, slot: u64, cut: &Cut, moved: Option<Move>) {
        let changes = Arc::make_mut(&mut self.changes);
        changes.push(Landmark { version, slot, name: xxh3_64(&canonical(cut)) });
        changes.drain(..changes.len().saturating_sub(TIMELINE_CHANGES_MAX));
        if let Some(Move { id, .. }) = moved {
            (self.moves, self.id, self.moved_in) = (self.moves + 1, id, slot);
        }
    }

    /// Whether we still know the change to this `version`, and it came after the last move.
    pub fn has_since_last_move(&self, version: u64) -> bool {
        self.changes.iter().any(|it| it.version == version && it.slot > self.moved_in)
    }

    /// Whether `theirs` has our change to this `version`.
    pub fn kinship(&self, theirs: &Self, version: u64) -> Kinship {
        let has_forgotten = theirs.changes.first().is_some_and(|oldest| oldest.version > version);
        match self.changes.iter().any(|ours| ours.version >= version && theirs.changes.contains(ours)) {
            true => Kinship::Shared,
            false if !has_forgotten => Kinship::Lacking,
            // A vouched copy that has run for long must not stop its original for lack of evidence.
            false if theirs.id != self.id => Kinship::Shared,
            false => Kinship::Unknown,
        }
    }

    pub fn is_in_range(&self) -> bool {
        self.changes.len() <= TIMELINE_CHANGES_MAX
    }

    /// All that a peer with a longer log needs for [`Self::refutes`].
    pub fn end(&self) -> Self {
        Self { changes: Arc::new(self.changes.last().copied().into_iter().collect()), ..*self }
    }

    /// Whether a log that is no longer than ours cannot be a prefix of it. That log ends at `slot`, with members of `version`.
    pub fn refutes(&self, theirs: &Self, slot: u64, version: u64) -> bool {
        let is_other_history = match slot >= self.moved_in {
            true => (theirs.moves, theirs.id) != (self.moves, self.id),
            false => theirs.moves >= self.moves,
        };
        // A log that an earlier release wrote has no landmarks.
        let their_last = theirs.changes.last();
        let is_contradicted = |ours: &Landmark| {
            (ours.version <= version) != (ours.slot <= slot)
                || their_last.is_some_and(|theirs| theirs.version == ours.version && theirs != ours)
        };
        is_other_history || self.changes.iter().any(is_contradicted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{cut, incarnation};

    /// Change `n` is in slot `10 n`. The second is a move.
    fn after_changes(count: u64, nonce: u64) -> Timeline {
        let mut timeline = Timeline::default();
        for version in 1..=count {
            let moved = (version == 2).then_some(Move { id: 7 + nonce, at_micros: 0 });
            timeline.note_change(
                version,
                10 * version,
                &cut(Incarnation { nonce, ..incarnation(1, 1) }, version),
                moved,
            );
        }
        timeline
    }

    #[test]
    fn a_shorter_log_must_have_exactly_the_changes_that_ours_had_at_its_slot() {
        let ours = after_changes(4, 0);
        let is_refuted = |slot, count, nonce| ours.refutes(&after_changes(count, nonce).end(), slot, count);
        for (slot, count) in [(0, 0), (9, 0), (10, 1), (29, 2), (30, 3), (45, 4)] {
            assert!(!is_refuted(slot, count, 0), "slot {slot}");
        }
        for (slot, count, nonce) in [(10, 0, 0), (15, 1, 1), (20, 1, 0), (25, 2, 1), (40, 3, 0)] {
            assert!(is_refuted(slot, count, nonce), "slot {slot}");
        }
        assert!(!ours.refutes(&Timeline::default(), 15, 1), "an upgraded log knows no landmark");
    }

    #[test]
    fn it_is_bounded_and_tells_another_history_at_any_distance() {
        let ours = after_changes(10 * TIMELINE_CHANGES_MAX as u64, 0);
        assert_eq!(ours.changes.len(), TIMELINE_CHANGES_MAX);
        assert_eq!([0, 1].map(|nonce| ours.refutes(&after_changes(2, nonce), 25, 2)), [false, true]);
        assert_eq!([19, 20].map(|slot| ours.refutes(&after_changes(1, 0), slot, 1)), [false, true]);
    }
}
