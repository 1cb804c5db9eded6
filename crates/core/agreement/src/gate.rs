//! Filters senders by membership. A certificate proves who a sender is, but only the log says whether it is a member.
//!
//! | the sender, by the last slot that we applied | we take from it | we send it |
//! |---|---|---|
//! | a member, or a contact while our store is empty | everything | everything |
//! | a removed member | nothing | the news of its removal |
//! | a stranger, whose ID is higher than any that the log has used | nothing, unless we have stalled | no batches |
//!
//! A stranger may be a member that joined in a slot that we have not applied. We normally learn of that
//! slot from the members that we know, but they may all be gone, and then only a stranger can bring us up
//! to date. It never needs our batches for that: once we have applied the slot, it is a member.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::checkpoint::Checkpoint;
use crate::limits::{PEERS_MAX, STATUS_INTERVAL_MAX};
use crate::members::MemberId;

/// We have stalled once we have had no evidence of being up to date for this long, plus the retry delay.
const STALLED_AFTER: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(crate) struct Gate {
    /// The removed members that have sent us something since we last told them.
    to_notify: BTreeSet<MemberId>,
    /// When each of those that still call was last sent the proof of its removal.
    proven_at: BTreeMap<MemberId, Duration>,
    /// When we last applied a slot, or saw a majority of the voters idle at our slot.
    up_to_date_at: Duration,
    applied: u64,
}

impl Gate {
    pub fn new(now: Duration) -> Self {
        Self { up_to_date_at: now, ..Self::default() }
    }

    pub fn has_stalled(&self, now: Duration, retry_delay: Duration) -> bool {
        now > self.up_to_date_at + STALLED_AFTER + retry_delay
    }

    /// Whether to read a message from this sender. A refused one costs no decoding and no row among the peers.
    pub fn admit(&mut self, from: MemberId, applied: &Checkpoint, admits_stranger: bool) -> bool {
        let is_removed = applied.was_removed(from);
        if is_removed && self.to_notify.len() < PEERS_MAX {
            self.to_notify.insert(from);
        }
        !is_removed && (applied.is_member(from) || !applied.known || admits_stranger)
    }

    /// Notes evidence of being up to date. An idle majority is such evidence: had a later slot been decided, one voter
    /// of any majority would have voted in it and would not be idle.
    pub fn review(&mut self, now: Duration, applied: u64, is_majority_idle: bool) {
        if applied != self.applied || is_majority_idle {
            (self.up_to_date_at, self.applied) = (now, applied);
        }
    }

    /// Whether to add the proof to this member's notice. A proof is large, and takes many signatures to check.
    pub fn take_turn_for_proof(&mut self, now: Duration, id: MemberId) -> bool {
        self.proven_at.retain(|_, at| now < *at + STATUS_INTERVAL_MAX);
        !self.proven_at.contains_key(&id) && self.proven_at.insert(id, now).is_none()
    }

    /// The removed members to tell of their removal.
    pub fn take_notices(&mut self) -> BTreeSet<MemberId> {
        std::mem::take(&mut self.to_notify)
    }
}
