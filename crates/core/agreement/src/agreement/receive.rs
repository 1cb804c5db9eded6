//! Messages from peers. Each is filed away or answered, and no vote changes until the next tick.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::Agreement;
use crate::batch::{Batch, Header};
use crate::codec::Malformed;
use crate::cut::{Incarnation, Prefix};
use crate::era::{SlotId, Value};
use crate::lane::Asker;
use crate::later_members::Inquiry;
use crate::limits::{ASKED_SLOTS_MAX, LAG_SLOTS_MAX, OPEN_SLOTS_MAX};
use crate::members::MemberId;
use crate::message::{Message, Status, Vote};
use crate::vote_counts::VoteCount;
use crate::wal::Place;

/// What a message was, as far as a strategy may care.
#[derive(Clone, Debug)]
pub enum Heard {
    /// A batch.
    Batch {
        /// Its lane.
        incarnation: Incarnation,
        /// Its place in the lane.
        index: u64,
        /// Whether we lacked it.
        is_new: bool,
    },
    /// A request for batches of this lane.
    Request(Incarnation),
    /// The sender's latest status.
    Status(Arc<Status>),
    /// The sender says that the log has removed us.
    Removed,
    /// Anything else.
    Other,
    /// A hello, or a message from a sender that we do not listen to.
    Ignored,
}

impl Agreement {
    /// Takes a message from a peer whose ID the transport has verified. We may keep it, so it must not be a slice of a large buffer.
    pub fn handle_message(
        &mut self,
        now: Duration,
        from: MemberId,
        message: &Bytes,
    ) -> Result<Heard, Malformed> {
        self.handle_time(now);
        self.question_if_stranger(from, message);
        // A disk that waits for later members must hear them within that wait, however slow its peers are.
        let is_waiting = !self.identity.has_waited() && self.identity.standing.proven_from.is_none();
        let retry_delay = if is_waiting { Duration::ZERO } else { self.backstop.retry_delay() };
        // An unknown sender that was admitted stays admitted while it keeps sending, so that it can finish bringing us
        // up to date.
        let admits_stranger = self.peers.get(from).is_some() || self.gate.has_stalled(now, retry_delay);
        if from != self.me() && !self.gate.admit(from, self.history.applied(), admits_stranger) {
            return Ok(Heard::Ignored);
        }
        // The transport closes such a link only once the store has applied the revocation.
        if self.applied().revoked.has_any(self.membership_check.key_of(from).as_slice()) {
            return Ok(Heard::Ignored);
        }
        let decoded = Message::decode(message)?;
        if let Message::Status(status) = &decoded {
            self.handshakes.handle_side(from, status.side);
        }
        match &decoded {
            _ if from == self.me() => return Err(Malformed::OutOfRange),
            Message::Status(status) if status.incarnation.member != from => {
                return Err(Malformed::OutOfRange);
            }
            // This is no sign of life: a peer that has removed us must not count towards our majority.
            Message::Removed | Message::RemovedBy(_) if !self.handshakes.has_diverged(from) => {
                let applied = self.history.applied();
                let is_believed = self.membership_check.handle_notice(from, applied)
                    || matches!(&decoded, Message::RemovedBy(it) if self.membership_check.proves_our_removal(it, applied));
                return Ok(if is_believed { Heard::Removed } else { Heard::Ignored });
            }
            _ if !self.peers.admit(now, from) => return Ok(Heard::Ignored),
            _ => self.membership_check.handle_contact(now, from),
        }
        match &decoded {
            Message::Hello(hello) => {
                self.handle_hello(from, hello);
                return Ok(Heard::Ignored);
            }
            Message::Inquiry(inquiry) if matches!(**inquiry, Inquiry::Question) => {
                self.answer_question(from);
                return Ok(Heard::Ignored);
            }
            Message::MembershipCheck(routed) => {
                self.membership_check.handle_message(now, from, *routed.clone(), self.history.applied());
                return Ok(Heard::Ignored);
            }
            Message::Status(Status { comparison: Some(theirs), .. })
                if self.listens_to(from) && self.history.compare(*theirs) =>
            {
                self.handshakes.handle_difference(from)
            }
            Message::Report(report)
                if self.handshakes.listens_to(from)
                    && report.results.is_some_and(|theirs| self.store.results.differ_from(theirs)) =>
            {
                self.handshakes.handle_difference(from)
            }
            _ => {}
        }
        let is_contradicted = self.is_contradicted_by(&decoded, message);
        if !self.listens_to(from) || !self.peers.hear(now, from) {
            if matches!(decoded, Message::Batch(_)) && !is_contradicted {
                self.membership_check.hold(from, message);
            }
            return if is_contradicted { Err(Malformed::Conflict) } else { Ok(Heard::Ignored) };
        }
        if !is_contradicted {
            return Ok(self.file(from, decoded, message));
        }
        // A batch is kept even if the opening in it is refused, because a decided cut may name it.
        if matches!(decoded, Message::Batch(_)) {
            self.file(from, decoded, message);
        }
        Err(Malformed::Conflict)
    }

    fn file(&mut self, from: MemberId, decoded: Message, message: &Bytes) -> Heard {
        match decoded {
            Message::Batch(batch) => {
                let Header { incarnation, index, .. } = batch.header;
                let is_new = self.needs(&batch.header);
                let is_wanted = is_new && !self.is_left_to_catch_up(incarnation, index);
                if is_wanted && self.pays_for_batch(message.len()) && self.has_room_for_batches() {
                    self.keep(&Batch::decoded(batch, message, message.clone()), None);
                }
                return Heard::Batch { incarnation, index, is_new };
            }
            Message::Status(status) => {
                self.hear_probing(from, status.probing);
                self.membership_check.handle_version(self.now, from, status.members_version);
                return self.handle_status(Arc::new(status));
            }
            Message::Probing(probing) => self.hear_probing(from, probing),
            Message::Report(mut report) => {
                self.hear_vote_counts(std::mem::take(&mut report.vote_counts));
                self.peers.get_mut(from).expect("it was just heard").report = report;
            }
            Message::Kept(kept) => self.peers.get_mut(from).expect("it was just heard").kept = Some(kept),
            Message::Register(vote) if self.is_open(vote.slot) => {
                let must_vote = self.is_out_of_sight(vote.slot, from);
                self.recorder.hear(self.now, vote, must_vote);
            }
            Message::Decided { slot, value } if self.is_open(slot) => self.decide(slot, value),
            Message::Question(vote) => self.handle_question(from, vote),
            Message::WantDecided { from: first } => self.tell_decided(from, first, ASKED_SLOTS_MAX),
            Message::WantBatches { incarnation, gaps } => {
                return self.handle_request(from, Asker::Strategy, incarnation, gaps);
            }
            Message::WantOverdueBatches { incarnation, gaps } => {
                return self.handle_request(from, Asker::Backstop, incarnation, gaps);
            }
            Message::LaterIncarnation(incarnation) => self.supersede(incarnation),
            Message::Inquiry(inquiry) => match *inquiry {
                Inquiry::UnprovenStart { version } if version <= self.members().version => {
                    self.note_unproven_start(version)
                }
                _ => {}
            },
            Message::Register(_)
            | Message::Decided { .. }
            | Message::Removed
            | Message::RemovedBy(_)
            | Message::Hello(_)
            | Message::MembershipCheck(_) => {}
        }
        Heard::Other
    }

    /// Stores a peer's request for batches. Batches hold users' values, so only members may ask.
    fn handle_request(
        &mut self,
        from: MemberId,
        asker: Asker,
        incarnation: Incarnation,
        gaps: Vec<Range<u64>>,
    ) -> Heard {
        if self.history.applied().is_member(from) {
            self.peers.get_mut(from).expect("it was just heard").requests.replace(asker, incarnation, gaps);
        }
        Heard::Request(incarnation)
    }

    /// Whether a message conflicts with a batch, opening or decision that we already have.
    fn is_contradicted_by(&self, message: &Message, encoded: &[u8]) -> bool {
        let is_other_opening = |slot: SlotId, value: &Value| {
            self.recorder.get(slot).and_then(|slot| slot.opening.as_deref()).is_some_and(|own| own != value)
        };
        match message {
            Message::Batch(batch) => {
                let held =
                    self.lanes.get(batch.header.incarnation).and_then(|lane| lane.get(batch.header.index));
                held.is_some_and(|held| held.message() != encoded)
                    || batch.header.opens.as_ref().is_some_and(|(slot, value)| is_other_opening(*slot, value))
            }
            Message::Register(vote) | Message::Question(vote) => {
                vote.register.backed().is_some_and(|value| is_other_opening(vote.slot, value))
            }
            Message::Decided { slot, value } => self.is_other_decision(*slot, value),
            _ => false,
        }
    }

    pub(super) fn is_other_decision(&self, slot: SlotId, value: &Value) -> bool {
        let applied = self.history.get(slot.number).filter(|applied| applied.id == slot);
        let decided =
            applied.map(|applied| &applied.value).or_else(|| self.recorder.get(slot)?.decided.as_ref());
        decided.is_some_and(|own| **own != *value)
    }

    pub(super) fn needs(&self, batch: &Header) -> bool {
        self.lanes.lacks(batch.incarnation, batch.index)
            && !self.spilled_ranges.is_batch_spilled(batch.incarnation, batch.index)
            && !self.history.applied().was_removed(batch.incarnation.member)
    }

    /// Keeps a new batch, and writes it ahead unless it is already at `place`.
    pub(super) fn keep(&mut self, batch: &Arc<Batch>, place: Option<Place>) {
        quorumline_version::trace::note(quorumline_version::trace::HAVE, batch.header.incarnation.nonce, batch.header.index, 0);
        if let Some((slot, _)) = &batch.header.opens {
            quorumline_version::trace::note(quorumline_version::trace::OPENING, slot.number, slot.era.0, batch.header.incarnation.nonce);
        }
        self.lanes.insert(self.now, batch, || place.unwrap_or_else(|| self.wal.add(batch.encoded.clone())));
        if let Some((slot, value)) = batch.header.opens.as_ref().filter(|(slot, _)| self.is_open(*slot)) {
            self.recorder.hear_opening(self.now, *slot, value.clone());
        }
    }

    /// Whether messages about this slot are still accepted. While the table of slots is full, only slots near the
    /// applied one are.
    fn is_open(&self, slot: SlotId) -> bool {
        let settled = self.settled();
        slot.number > settled
            && !self.spilled_ranges.is_slot_spilled(slot.number)
            && (!self.recorder.is_full() || slot.number <= settled + OPEN_SLOTS_MAX)
    }

    /// Whether this replica lags too far to judge the slot's first proposer. Its vote may still be needed for a
    /// handover, so it then hedges whenever a peer does. A replica that is merely distant must not, or one hasty hedge
    /// would split the slot.
    fn is_out_of_sight(&self, slot: SlotId, peer: MemberId) -> bool {
        self.peers
            .status(peer)
            .is_some_and(|status| self.tip.number + LAG_SLOTS_MAX <= status.applied.min(slot.number))
    }

    fn handle_status(&mut self, status: Arc<Status>) -> Heard {
        self.hear_vote_counts(
            status.votes.clone().map(|votes| (status.disk, VoteCount::new(status.incarnation, votes))),
        );
        // We vote without holding the batches that a peer has applied. If that peer has forked, nobody else may have
        // them, and a slot that named them could never be applied. So believe it only if it is ahead of us, and only
        // once it has had the chance to show that its log differs.
        let is_credible = status.applied > self.history.applied().slot && status.knows_receiver;
        for holding in &status.lanes {
            self.supersede(holding.applied.incarnation);
            if !self.history.applied().was_removed(holding.applied.incarnation.member) {
                let count = if is_credible { holding.applied.count } else { 0 };
                self.lanes.note_applied(Prefix { count, ..holding.applied });
            }
        }
        self.tally.hear(&status, self.history.applied());
        match self.peers.keep_status(&status) {
            Ok(()) => return Heard::Status(status),
            Err(later) if later != status.incarnation => {
                self.peers.send(later.member, &Message::LaterIncarnation(later))
            }
            Err(_) => {}
        }
        Heard::Other
    }

    /// Answers a peer that is stuck in a slot.
    fn handle_question(&mut self, from: MemberId, vote: Vote) {
        let id = vote.slot;
        if !self.is_open(id) {
            return self.tell_decided(from, id.number, 1);
        }
        self.recorder.hear(self.now, vote, true);
        let slot = self.recorder.get(id).expect("it was just heard");
        if let Some(value) = slot.decided.clone() {
            self.peers.send(from, &Message::Decided { slot: id, value });
        } else if slot.synced.step > 0 && self.wal.has_synced() {
            self.peers.send(from, &Message::Register(self.own_vote(id, slot.synced.clone())));
        }
    }

    fn tell_decided(&mut self, to: MemberId, first: u64, count: usize) {
        for applied in (first..=u64::MAX).take(count).map_while(|number| self.history.get(number)) {
            self.peers.send(to, &Message::Decided { slot: applied.id, value: applied.value.clone() });
        }
    }
}
