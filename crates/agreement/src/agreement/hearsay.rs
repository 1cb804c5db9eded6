//! How far the log has come, for a replica that hears only peers that lag.
//!
//! A replica votes across missing batches once it knows that some replica has applied them, and a status tells only what its
//! sender has applied. So in a star or a chain, one that lags passes on what its furthest peer has said.
//!
//! That is a fact about the log, and no offer: nobody waits for, asks or copies a peer on account of it.
//!
//! One that lags is also the easiest to mislead, by a copy's disk or a member whose removal it has missed. Whoever believed it
//! would vote for batches that nobody has, and no checksum comes with hearsay. So we take none that our own knowledge puts in doubt.

use super::Agreement;
use crate::codec::encode;
use crate::cut::{Cut, LogPoint, Prefix, Run};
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
        let ahead = self.informants().filter(|status| status.applied > self.applied().slot);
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
            let (hearsay, at, roll) = self.peers.get(status.run.member)?.hearsay.as_ref()?;
            // We can judge the source, but do not learn through whom else its word has passed. A removal that
            // the teller has applied only since then does not make its word any better.
            let is_traceable = hearsay.hops == 0
                || [roll, &status.roll].iter().all(|roll| roll.knows_removals_of(self.applied()));
            (self.now <= *at + STATUS_LIFETIME && is_traceable).then_some(hearsay)
        };
        let told = self.informants().filter_map(reported);
        let known = self.claims().map(|status| status.applied).fold(self.applied().slot, u64::max);
        told.filter(|it| it.applied.slot > known && self.takes_word_about(it.source))
            .filter(|it| self.may_follow_our_log(&it.applied.cut))
            .max_by_key(|it| (it.applied.slot, std::cmp::Reverse(it.hops)))
    }

    /// A status still counts for a moment after we have learnt that its sender is removed, or of another history.
    fn informants(&self) -> impl Iterator<Item = &Status> {
        let is_sound = |id| !self.handshakes.has_diverged(id) && !self.is_said_to_be_removed(id);
        self.claims().filter(move |status| status.knows_receiver && is_sound(status.run.member))
    }

    /// In a copy of the cluster, each lane stops where the copy was made or goes on in a run of the copy's own. So its cut
    /// falls short of ours, or names a run that its owner has not come to. A lane that it leaves out may have been removed.
    fn may_follow_our_log(&self, cut: &Cut) -> bool {
        let is_covered = |ours: Prefix| cut.of(ours.run.member).is_none() || cut.covers(ours);
        // A start that was never synced has the generation of the next, and its run may compare greater.
        let is_beyond = |run: Run| {
            let may_be_unsynced =
                |theirs: Run| theirs.generation == run.generation && self.applied().cut.count(run) == 0;
            cut.of(run.member).is_some_and(|theirs| theirs.run > run && !may_be_unsynced(theirs.run))
        };
        let voting = self.claims().filter(|status| status.voting).map(|status| status.run);
        self.applied().cut.prefixes().all(is_covered)
            && !voting.chain(self.is_voter().then(|| self.run())).any(is_beyond)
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
        let peer = self.peers.get_mut(from).expect("it was just heard");
        let roll = peer.status.as_ref().map(|status| status.roll.clone()).unwrap_or_default();
        peer.hearsay = Some((hearsay, self.now, roll));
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
