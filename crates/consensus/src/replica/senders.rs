//! Whom we listen to. A certificate proves who a sender is, but only the log says whether it is a member.
//!
//! | the sender, by the last slot that we applied | we take from it | we send it |
//! |---|---|---|
//! | a member, or a contact while our store is empty | everything | everything |
//! | a removed member | nothing | [`Message::Removed`] |
//! | a stranger, whose ID is higher than any that the log has used | nothing, unless we have stalled | no batches |
//!
//! A stranger may be a member that joined in a slot that we have not applied. We normally learn of that
//! slot from the members that we know, but they may all be gone, and then only a stranger can bring us up
//! to date. It never needs our batches for that: once we have applied the slot, it is a member.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Replica, Transmit};
use crate::codec::encode;
use crate::limits::PEERS_MAX;
use crate::members::MemberId;
use crate::message::Message;

/// We have stalled once we have had no evidence of being up to date for this long, plus our patience.
const STALLED_AFTER: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct Senders {
    /// Removed members that have sent us something since our last transmit.
    to_notify: BTreeSet<MemberId>,
    /// A peer has said that we are removed, and we have not heard a majority since.
    pub is_told_removed: bool,
    /// When we last applied a slot, or saw a majority of the voters idle at our slot.
    up_to_date_at: Duration,
    applied: u64,
}

impl Senders {
    pub fn new(now: Duration) -> Self {
        Self { up_to_date_at: now, ..Self::default() }
    }

    /// The notices to send with the next transmit.
    pub fn take_notices(&mut self) -> impl Iterator<Item = Transmit> + use<> {
        let notice = |to| Transmit { to, messages: vec![encode(&Message::Removed)] };
        std::mem::take(&mut self.to_notify).into_iter().map(notice)
    }
}

impl Replica {
    /// Whether to read a message from this sender. A refused one costs no decoding and no row among the peers.
    pub(super) fn admit_sender(&mut self, from: MemberId) -> bool {
        let applied = &self.history.applied;
        if applied.was_removed(from) {
            if self.senders.to_notify.len() < PEERS_MAX {
                self.senders.to_notify.insert(from);
            }
            return false;
        }
        let has_stalled = self.now > self.senders.up_to_date_at + STALLED_AFTER + self.view.patience;
        // A stranger that was let in stays for as long as it keeps talking, so that it can finish the job.
        applied.is_member(from) || !applied.known || has_stalled || self.peers.get(from).is_some()
    }

    /// Call this after applying and before sending, so that nothing from after a removal reaches its subject.
    pub(super) fn review_senders(&mut self, is_idle: bool) {
        let applied = &self.history.applied;
        self.peers.forget(|id| applied.was_removed(id));
        // A replica that hears a majority needs nobody's word, so one faulty peer cannot depose it.
        self.senders.is_told_removed &= !self.view.connected;

        // If a later slot were decided, one voter of any majority would have voted in it, and not be idle.
        let is_idle_here = |id: MemberId| match self.peers.get(id) {
            Some(peer) => peer.status.as_ref().is_some_and(|status| {
                !peer.is_late() && status.voting && !status.working && status.applied == applied.slot
            }),
            None => id == self.me && is_idle && self.is_voter(),
        };
        let idle = self.members().voters().filter(|(id, _)| is_idle_here(*id)).count();
        if applied.slot != self.senders.applied || idle >= self.members().quorum() {
            (self.senders.up_to_date_at, self.senders.applied) = (self.now, applied.slot);
        }
    }
}
