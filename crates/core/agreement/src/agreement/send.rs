//! Messages for peers. The caller takes them when a link has room, so a status is always fresh.

use bytes::Bytes;

use super::Agreement;
use super::announcer::SETTLED_REPORT_INTERVAL;
use crate::codec::{encode, encode_at};
use crate::cut::{Incarnation, Prefix};
use crate::members::MemberId;
use crate::message::{Holding, Message, Report, Status};

impl Agreement {
    /// Whether peers are waiting for something that we have not sent.
    pub fn has_news(&self) -> bool {
        self.announcer.has_news
            || self.vote_counts.is_untold()
            || self.peers.has_messages()
            || self.handshakes.has_news()
    }

    /// Whether to call [`Self::take_messages`] now, even though the strategy sees no reason to.
    pub fn must_send(&self) -> bool {
        self.now >= self.announcer.deadline()
    }

    /// The messages for each peer. Our status comes last, so that it announces nothing that is still to come.
    pub fn take_messages(&mut self) -> Vec<(MemberId, Vec<Bytes>)> {
        // The report that left with our last vote was too early to show a WAL sync after that slot, so send another.
        let has_settled = self.is_idle() && self.synced_slot() > self.announcer.reported_slot;
        let is_urgent = self.vote_counts.is_untold()
            || has_settled && self.now >= self.announcer.report_at + SETTLED_REPORT_INTERVAL;
        if self.announcer.take_report_turn(self.now, is_urgent) {
            self.announcer.reported_slot = self.synced_slot();
            self.send_report();
            self.send_kept();
            self.send_unproven_start();
        }
        let number = self.announcer.next_status(self.now);
        let mut status = Message::Status(self.status(number));
        let ids: Vec<_> = self.peers.ids().collect();
        let mut messages: Vec<_> = ids.into_iter().map(|id| (id, self.peers.take_messages(id))).collect();
        messages.retain(|(id, _)| self.handshakes.speaks_to(*id));
        let (incarnation, quorum) = (self.incarnation(), self.members().quorum());
        let mut probings = self.probes.take(None, incarnation, quorum, messages.iter().map(|(id, _)| *id));
        for (id, messages) in &mut messages {
            if let Message::Status(Status { comparison, knows_receiver, probing, .. }) = &mut status {
                let theirs = self.peers.status(*id);
                *comparison = self.history.comparison_for(theirs.map_or(0, |theirs| theirs.applied));
                (*knows_receiver, *probing) = (theirs.is_some(), probings.remove(id).unwrap_or_default());
            }
            messages.push(encode_at(self.wal.cluster_version, &status));
        }
        // An unverified log is no proof that anyone was removed.
        let notices = self.gate.take_notices().into_iter().filter(|id| self.handshakes.may_notify(*id));
        for id in Vec::from_iter(notices) {
            messages.push((id, vec![encode(&self.notice_for(id))]));
        }
        messages
    }

    fn notice_for(&mut self, removed: MemberId) -> Message<'static> {
        let is_due = self.gate.take_turn_for_proof(self.now, removed);
        let proof = is_due.then(|| self.applied().chain.until_removal_of(removed)).flatten();
        proof.map_or(Message::Removed, Message::RemovedBy)
    }

    /// Whether any peer has asked for batches that it has not been given.
    pub fn has_requested_batches(&self) -> bool {
        self.peers.has_requests()
    }

    /// The next batch that this peer has asked for. `is_applied` chooses between batches that some replica has applied,
    /// and the rest, for which a decision may be waiting.
    pub fn poll_requested_batch(&mut self, to: MemberId, is_applied: bool) -> Option<(Incarnation, u64)> {
        self.peers.get_mut(to)?.requests.poll(&self.lanes, self.lanes.applied_somewhere(), is_applied)
    }

    /// The next batch that this peer has asked for among those of our own lane that no replica has applied.
    pub fn poll_requested_own_batch(&mut self, to: MemberId) -> Option<(Incarnation, u64)> {
        let (own, applied) = (self.incarnation(), self.lanes.applied_somewhere().count(self.incarnation()));
        let wanted = |incarnation| if incarnation == own { applied..u64::MAX } else { 0..0 };
        self.peers.get_mut(to)?.requests.poll_within(&self.lanes, wanted)
    }

    /// Removes batches that are already in flight from the request of this peer's strategy. `indexes` must be in order.
    /// Requests of its backstop are still answered in full.
    pub fn strike_requested(
        &mut self,
        to: MemberId,
        incarnation: Incarnation,
        indexes: impl Iterator<Item = u64> + Clone,
    ) {
        if let Some(peer) = self.peers.get_mut(to) {
            peer.requests.strike(incarnation, indexes);
        }
    }

    fn status(&self, number: u64) -> Status {
        let applied = self.history.applied();
        let unsealed = self.lanes.to_name(|incarnation, lane| {
            lane.held() > 0 && !applied.cut.seals(incarnation) && !applied.was_removed(incarnation.member)
        });
        let holdings = unsealed.map(|(incarnation, lane)| {
            let count = applied.cut.count(incarnation);
            Holding { applied: Prefix { incarnation, count }, more: lane.held().saturating_sub(count) }
        });
        Status {
            incarnation: self.incarnation(),
            number,
            disk: self.identity.disk(),
            votes: self.own_vote_count().map(|count| count.votes),
            voting: self.is_voter(),
            trust: self.identity.trust(),
            side: self.side(),
            applied: applied.slot,
            members_version: applied.members().version,
            history_from: self.history.first_number(),
            lanes: holdings.collect(),
            backed: if self.wal.has_synced() { self.recorder.backed().clone() } else { Default::default() },
            backers: self.tally.backers().clone(),
            decided: self.tally.decided().clone(),
            is_idle: self.is_idle(),
            comparison: None,
            knows_receiver: false,
            probing: Default::default(),
        }
    }

    fn send_report(&mut self) {
        self.write_new_vote_counts();
        // Until an incarnation votes and is proven, it needs to learn which peers remember its vote count.
        let own =
            (self.may_vote() && self.identity.trust().proven_from.is_some()).then(|| self.incarnation());
        let is_settled = |incarnation: Incarnation| {
            let says_so = |status: &Status| {
                status.incarnation == incarnation && status.voting && status.trust.proven_from.is_some()
            };
            self.peers.status(incarnation.member).map_or(Some(incarnation) == own, says_so)
        };
        let vote_counts = self.vote_counts.take_report(|incarnation| !is_settled(incarnation));
        let (durable, coverage) = (self.store.durable().clone(), self.store.coverage(self.is_behind()));
        let report = Report {
            durable,
            coverage,
            results: self.store.results.latest(),
            synced_slot: self.synced_slot(),
            settled_slot: self.settled(),
            vote_counts,
        };
        self.peers.broadcast(&encode_at(self.wal.cluster_version, &Message::Report(report)));
    }
}
