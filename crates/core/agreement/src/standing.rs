//! How far a replica can trust its own disk, as its WAL records it.

use serde::{Deserialize, Serialize};

use crate::checkpoint::Checkpoint;
use crate::codec::counter;
use crate::members::MemberId;
use crate::revoked_keys::KeyId;

/// Stands for the time of a `vouch` on a disk that has joined the move of a majority.
const VOUCHED_BY_PEERS: u64 = 0;

/// What the anchor says of the disk that a replica starts from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DiskState {
    /// It holds all that this host has seen it sync, and the host has not rebooted since.
    #[default]
    Proven,
    /// The anchor matches, but the whole machine could have been restored from an image. A first start counts as this
    /// too.
    Rebooted,
    /// The disk was last used on another host, or in another folder.
    Moved,
    /// The disk lacks something that this host has seen it sync.
    Old,
}

/// Why a disk must not vote under its ID. Neither time nor a restart clears a doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Doubt {
    /// The disk may have forgotten votes, and only an operator can know.
    Moved,
    /// The anchor or a peer has shown that the disk has forgotten votes.
    Old,
    /// Like `Old`, on the word of one peer that no membership check had confirmed. The doubt ends if that peer turns out
    /// to be removed, or its key revoked. From cluster version 4 on.
    Accused {
        /// The peer.
        by: MemberId,
        /// The key that it used.
        key: Option<KeyId>,
    },
}

impl Doubt {
    /// Whether the disk is said to have forgotten votes.
    pub fn is_old(self) -> bool {
        self != Self::Moved
    }
}

/// What the WAL remembers of how far its own disk can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub doubt: Option<Doubt>,
    /// The first slot from which the disk is known to have forgotten no vote. A reboot resets it to `None`.
    pub proven_from: Option<u64>,
    /// The number of cluster moves in the history that the disk belongs to.
    #[serde(deserialize_with = "counter::deserialize")]
    pub moves: u64,
    /// When an operator vouched for the last of those, if our log has yet to apply it.
    pub vouched_at_micros: Option<u64>,
    /// The disk began empty and has never caught up, so it belongs to no history yet.
    pub is_blank: bool,
}

impl Standing {
    /// The standing of a new disk ID, which has no votes to forget.
    pub fn fresh(moves: u64) -> Self {
        Self { doubt: None, proven_from: Some(0), moves, vouched_at_micros: None, is_blank: false }
    }

    pub fn after_start(self, disk: DiskState) -> Self {
        match disk {
            DiskState::Proven => self,
            DiskState::Rebooted => Self { proven_from: None, ..self },
            DiskState::Moved => {
                Self { doubt: Some(self.doubt.map_or(Doubt::Moved, |it| it.min(Doubt::Old))), ..self }
            }
            DiskState::Old => Self { doubt: Some(Doubt::Old), ..self },
        }
    }

    pub fn after_vouch(self, at_micros: u64) -> Self {
        let moves = self.moves + u64::from(self.vouched_at_micros.is_none());
        Self { vouched_at_micros: Some(at_micros.max(VOUCHED_BY_PEERS + 1)), ..Self::fresh(moves) }
    }

    /// Nobody has vouched for this disk, so it is no more proven than it was.
    pub fn after_joining_move(self) -> Self {
        Self { moves: self.moves + 1, vouched_at_micros: Some(VOUCHED_BY_PEERS), ..self }
    }

    /// Whether it has joined a move, and lacks the time that a request for that must carry.
    pub fn leaves_move_to_peers(self) -> bool {
        self.vouched_at_micros == Some(VOUCHED_BY_PEERS)
    }

    /// Follows the moves that the log has `applied`.
    pub fn after_applying(self, applied: &Checkpoint) -> Self {
        match applied.timeline.moves() {
            moves if applied.known && moves >= self.moves => {
                Self { moves, vouched_at_micros: None, is_blank: false, ..self }
            }
            _ => self,
        }
    }
}
