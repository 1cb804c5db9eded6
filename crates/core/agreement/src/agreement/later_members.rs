//! Our side of the [guard against restored founders](crate::later_members).

use bytes::Bytes;

use super::Agreement;
use crate::codec::encode_at;
use crate::forks::{Fork, Witnesses};
use crate::later_members::{Inquiry, Witness};
use crate::members::MemberId;
use crate::membership_view::MembershipView;
use crate::message::Message;
use crate::signed_views::Chain;
use crate::timeline::{Kinship, Timeline};
use crate::wal::Record;

impl Agreement {
    /// The questions for strangers, and our answers to those who take us for one. They need no handshake.
    pub fn take_inquiries(&mut self) -> Vec<(MemberId, Bytes)> {
        let messages = self.later_members.take_messages().into_iter();
        messages.map(|(to, inquiry)| (to, self.encode_inquiry(inquiry))).collect()
    }

    fn encode_inquiry(&self, inquiry: Inquiry) -> Bytes {
        encode_at(self.wal.cluster_version, &Message::Inquiry(inquiry.into()))
    }

    /// The slot that was just applied has proven our disk. Notes an unproven start, unless a majority was proven before.
    pub(super) fn note_proving_change(&mut self) {
        let slot = self.applied().slot;
        let was_proven = |(id, _): &(MemberId, _)| {
            self.peers.status(*id).is_some_and(|it| it.trust.proven_from.is_some_and(|from| from <= slot))
        };
        if self.members().voters().filter(was_proven).count() < self.members().quorum() {
            self.note_unproven_start(self.members().version);
        }
    }

    pub(super) fn note_unproven_start(&mut self, version: u64) {
        if self.later_members.unproven_start < Some(version) {
            self.later_members.unproven_start = Some(version);
            self.write_unproven_start();
        }
    }

    pub(super) fn write_unproven_start(&mut self) {
        if let Some(version) = self.later_members.unproven_start {
            self.wal.add_urgent(&Record::UnprovenStart { version });
        }
    }

    pub(super) fn send_unproven_start(&mut self) {
        if let Some(version) = self.unproven_start() {
            self.peers.broadcast(&self.encode_inquiry(Inquiry::UnprovenStart { version }));
        }
    }

    /// Our unproven start, while the timeline has it and no operator has vouched for the log since.
    fn unproven_start(&self) -> Option<u64> {
        let is_current = |version: &u64| self.applied().timeline.has_since_last_move(*version);
        self.later_members.unproven_start.filter(is_current)
    }

    fn is_stranger(&self, id: MemberId) -> bool {
        self.applied().known && id > self.applied().last_id
    }

    /// Looks at each message before the gate does, which drops those of strangers.
    pub(super) fn question_if_stranger(&mut self, from: MemberId, message: &[u8]) {
        if !self.is_stranger(from) {
            return;
        }
        let Some(start) = self.unproven_start() else { return };
        self.later_members.ask(self.now, from);
        if self.later_members.awaits_answer_of(from)
            && let Ok(Message::Inquiry(inquiry)) = Message::decode(message)
            && let Inquiry::Answer { chain, timeline } = *inquiry
        {
            self.later_members.note_answer_of(from);
            self.judge_stranger(from, start, &chain, &timeline);
        }
    }

    /// Answers a peer that takes us for a stranger. Its log may differ from ours, so we need not believe it.
    pub(super) fn answer_question(&mut self, from: MemberId) {
        let applied = self.history.applied();
        if applied.known && self.doubt().is_none() {
            let (chain, timeline) = (applied.chain.clone(), applied.timeline.clone());
            self.later_members.send(from, Inquiry::Answer { chain, timeline });
        }
    }

    fn judge_stranger(&mut self, id: MemberId, start: u64, chain: &Chain, theirs: &Timeline) {
        let applied = self.history.applied();
        let kinship = applied.timeline.kinship(theirs, start);
        let is_settled = |witness: Witness| {
            self.is_stranger(witness.id) && (witness.awaited_read.is_none() || kinship == Kinship::Unknown)
        };
        if kinship == Kinship::Shared || self.later_members.witness.is_some_and(is_settled) {
            return;
        }
        let Some(keyring) = self.membership_check.keyring() else { return };
        let current = MembershipView::of(applied);
        if applied.chain.views().chain([&current]).any(|own| chain.leads_to_member(own, id, keyring)) {
            let awaited_read = (kinship == Kinship::Unknown).then(|| self.begin_read());
            self.later_members.witness = Some(Witness { id, moves: theirs.moves(), awaited_read });
        }
    }

    /// The reads up to this one are confirmed.
    pub(super) fn note_confirmed_reads(&mut self, number: u64) {
        if let Some(witness) = &mut self.later_members.witness {
            witness.awaited_read.take_if(|awaited| *awaited <= number);
        }
    }

    pub(super) fn fork_shown_by_later_member(&self) -> Option<Fork> {
        let witness =
            self.later_members.witness.filter(|it| it.awaited_read.is_none() && self.is_stranger(it.id))?;
        Some(Fork {
            slot: self.applied().slot,
            witnesses: Witnesses::LaterMember(witness.id),
            moves: [self.applied().timeline.moves(), witness.moves],
        })
    }
}
