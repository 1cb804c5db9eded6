//! The mark that an operator's `vouch` leaves on every disk of the cluster that runs afterwards.
//!
//! A replica that has been away since the folders were copied fits both the copy's history and the original's, and cannot
//! know whether the original has stopped. So it helps no marked disk to start, until a majority has started without it or an
//! operator has vouched for it too.

use serde::{Deserialize, Serialize};

use crate::codec::counter;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Vouching {
    /// How often the cluster has been moved, as far as this disk has heard from verified peers.
    #[serde(deserialize_with = "counter::deserialize")]
    moves: u64,
    /// An operator has vouched for this disk, and it has not voted since. That word lets it start with any peers, once.
    is_fresh: bool,
}

impl Vouching {
    pub fn moves(self) -> u64 {
        self.moves
    }

    pub fn vouched(self) -> Self {
        Self { moves: self.moves + u64::from(!self.is_fresh), is_fresh: true }
    }

    /// This must be written before the disk's next vote.
    pub fn spent(self) -> Self {
        Self { is_fresh: false, ..self }
    }

    pub fn after_hearing(self, verified: Self) -> Self {
        Self { moves: self.moves.max(verified.moves), ..self }
    }

    /// What a disk shows while it starts beside `others` that are starting too. Fresh, it fits both those that ran after a move and
    /// those that missed it, and would join them in one majority. So it takes the side of the former.
    pub fn beside(self, others: impl Iterator<Item = Self>) -> Self {
        let have_run = others.filter(|other| self.is_fresh && !other.is_fresh && other.moves >= self.moves);
        have_run.max_by_key(|other| other.moves).unwrap_or(self)
    }

    /// Whether the other disk has run after a move that this one knows nothing of.
    pub fn has_missed(self, other: Self) -> bool {
        self.moves < other.moves && !self.is_fresh && !other.is_fresh
    }
}
