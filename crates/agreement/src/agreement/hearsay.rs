//! How far the log has come, for a replica that hears only peers that lag.
//!
//! A replica votes across missing batches once it knows that some replica has applied them, and a status tells only what its
//! sender has applied. So in a star or a chain, one that lags passes on what its furthest peer has said.
//!
//! That is a fact about the log, and no offer: nobody waits for, asks or copies a peer on account of it.

use super::Agreement;
use crate::codec::encode;
use crate::cut::LogPoint;
use crate::limits::{LAG_SLOTS_MAX, MEMBERS_MAX, STATUS_LIFETIME};
use crate::members::MemberId;
use crate::message::{Hearsay, Message, Status};

impl Agreement {
    pub(super) fn send_hearsay(&mut self) {
        if let Some(hearsay) = self.hearsay_to_tell() {
            self.peers.broadcast(&encode(&Message::Hearsay(hearsay)));
        }
    }

    pub(super) fn hearsay_to_tell(&self) -> Option<Hearsay> {
        if let Some(heard) = self.hearsay() {
            // Two replicas may go on telling each other of a source that has died, until this ends it.
            let passed_on = Hearsay { hops: heard.hops + 1, ..heard.clone() };
            return Some(passed_on).filter(|it| usize::from(it.hops) < MEMBERS_MAX);
        }
        let ahead =
            self.claims().filter(|status| status.knows_receiver && status.applied > self.applied().slot);
        let Status { run, applied: slot, lanes, .. } = ahead.max_by_key(|status| status.applied)?;
        let (applied, is_out_of_reach) = (
            LogPoint { slot: *slot, cut: lanes.iter().map(|lane| lane.applied).collect() },
            self.is_behind(),
        );
        let durable = self.peers.get(run.member)?.report.durable.clone();
        let hearsay = Hearsay { source: run.member, hops: 0, applied, durable, is_out_of_reach };
        (is_out_of_reach || *slot > self.applied().slot + LAG_SLOTS_MAX).then_some(hearsay)
    }

    /// The furthest that peers say some replica has come, if that is beyond us and all that we hear ourselves.
    pub(super) fn hearsay(&self) -> Option<&Hearsay> {
        let reported = |status: &Status| {
            let (hearsay, at) = self.peers.get(status.run.member)?.hearsay.as_ref()?;
            (self.now <= *at + STATUS_LIFETIME).then_some(hearsay)
        };
        let told = self.claims().filter(|status| status.knows_receiver).filter_map(reported);
        let known = self.claims().map(|status| status.applied).fold(self.applied().slot, u64::max);
        told.filter(|it| it.applied.slot > known && self.takes_word_about(it.source))
            .max_by_key(|it| (it.applied.slot, std::cmp::Reverse(it.hops)))
    }

    /// We go by our own knowledge of a replica, if we have any.
    fn takes_word_about(&self, id: MemberId) -> bool {
        id != self.me()
            && self.claims().all(|status| status.run.member != id)
            && !self.handshakes.has_diverged(id)
            && !self.applied().was_removed(id)
            && !self.is_said_to_be_removed(id)
    }

    pub(super) fn handle_hearsay(&mut self, from: MemberId, hearsay: Hearsay) {
        self.peers.get_mut(from).expect("it was just heard").hearsay = Some((hearsay, self.now));
        let Some(cut) = self.hearsay().map(|hearsay| hearsay.applied.cut.clone()) else { return };
        for prefix in cut.prefixes().filter(|prefix| !self.history.applied().was_removed(prefix.run.member)) {
            self.lanes.note_applied(prefix);
        }
    }

    /// The last slot that we know to be applied only through peers that lag, or else 0.
    pub fn slot_by_hearsay(&self) -> u64 {
        self.hearsay().map_or(0, |hearsay| hearsay.applied.slot)
    }

    /// Whether the later slots can reach us only through a peer that must first copy the state. What we vote for until
    /// then piles up, as it does during a copy of our own.
    pub fn is_behind_a_copy(&self) -> bool {
        self.hearsay().is_some_and(|hearsay| hearsay.is_out_of_reach)
    }
}
