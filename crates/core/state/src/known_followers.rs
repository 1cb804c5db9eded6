//! The followers that any replica has heard of, so that none is forgotten with a disk or a member. From cluster version 5 on.
//!
//! No outcome depends on this table. It is in the log only because that outlasts every replica.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::rows::{Dirty, Row};

/// Followers that a replica has just heard, or that an operator has taken off the list. Only replicas can read these names.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FollowersCommand {
    pub heard: Vec<Bytes>,
    pub forgotten: Vec<Bytes>,
}

/// The log's time when each was last said to be heard.
#[derive(Clone, Debug, Default)]
pub struct KnownFollowers(pub(crate) BTreeMap<Bytes, u64>);

impl KnownFollowers {
    /// This and the next are part of the rules.
    pub const MAX: usize = 4096;
    /// A full table gives up only the followers that have been silent for this long: a week.
    pub const KEPT_MS: u64 = 7 * 24 * 3_600_000;

    pub fn iter(&self) -> impl Iterator<Item = (&Bytes, u64)> {
        self.0.iter().map(|(name, heard_at_ms)| (name, *heard_at_ms))
    }

    /// Whether it lacks this follower, and has room.
    pub fn wants(&self, name: &[u8]) -> bool {
        self.0.len() < Self::MAX && !self.0.contains_key(name)
    }

    pub(crate) fn apply(&mut self, command: FollowersCommand, now_ms: u64, dirty: &mut Dirty) {
        for name in command.forgotten {
            dirty.extend(self.0.remove_entry(&name).map(|(name, _)| Row::Follower(name)));
        }
        if self.0.len() + command.heard.len() > Self::MAX {
            let gone =
                self.0.extract_if(.., |_, heard_at_ms| now_ms.saturating_sub(*heard_at_ms) > Self::KEPT_MS);
            dirty.extend(gone.map(|(name, _)| Row::Follower(name)));
        }
        for name in command.heard {
            if self.0.len() < Self::MAX || self.0.contains_key(&name) {
                // A slice would keep the lane's whole buffer.
                let name = Bytes::copy_from_slice(&name);
                self.0.insert(name.clone(), now_ms);
                dirty.insert(Row::Follower(name));
            }
        }
    }
}
