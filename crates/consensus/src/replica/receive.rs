//! Messages from peers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::Replica;
use crate::codec::{Malformed, encode};
use crate::cut::Prefix;
use crate::era::{SlotId, Value};
use crate::lane::{Batch, Header};
use crate::limits::{ASKED_SLOTS_MAX, HELD_BYTES_MAX, OPEN_SLOTS_MAX, UNSYNCED_BYTES_MAX};
use crate::members::{DiskId, MemberId};
use crate::message::{Holding, Message, Status};
use crate::peer::Mark;
use crate::slot::Register;
use crate::wal::Place;

impl Replica {
    /// Takes a message from a peer whose ID the transport has verified.
    pub fn handle_message(&mut self, now: Duration, from: MemberId, message: Bytes) -> Result<(), Malformed> {
        self.set_clock(now);
        if from != self.me && !self.admit_sender(from) {
            return Ok(());
        }
        let decoded = Message::decode(&message)?;
        if from == self.me || matches!(&decoded, Message::Status(status) if status.run.member != from) {
            return Err(Malformed::OutOfRange);
        }
        match &decoded {
            Message::Status(status) => self.compare_logs(from, status),
            // This is no sign of life: a peer that has removed us must not count towards our majority.
            Message::Removed => {
                self.senders.is_told_removed = true;
                return Ok(());
            }
            _ => {}
        }
        if self.divergences.contains_key(&from) {
            return Ok(());
        }
        let is_conflict = self.is_contradicted_by(&decoded, &message);
        // A batch is kept even if the opening in it is refused, because a decided cut may name it.
        if is_conflict && !matches!(decoded, Message::Batch(_)) {
            return Err(Malformed::Conflict);
        }
        let Some(peer) = self.peers.sender(now, from) else { return Ok(()) };
        peer.link.handle_message(now);
        match decoded {
            Message::Batch(batch) => {
                let Header { run, index, .. } = batch.header;
                let is_news = self.needs(&batch.header);
                if is_news && self.has_room() {
                    self.keep(&Batch::decoded(batch, &message), None);
                }
                match self.lanes.get_mut(run) {
                    Some(lane) if run.member == from => lane.came_direct(now, index),
                    Some(lane) if is_news => lane.relayed_at = now,
                    _ => {}
                }
            }
            Message::Status(status) => self.handle_status(from, status),
            Message::Report(mut report) => {
                report
                    .marks
                    .drain(..)
                    .for_each(|(disk, mark)| self.marks.merge(disk, mark, self.identity.disk));
                peer.report = report;
            }
            Message::Register { slot, disk, register, asking } => {
                self.handle_register(from, slot, disk, register, asking)
            }
            Message::Decided { slot, value } => {
                if self.is_open(slot) {
                    self.decide(slot, value);
                }
            }
            Message::WantDecided { from: first } => self.tell_decided(from, first, ASKED_SLOTS_MAX),
            Message::WantBatches { run, gaps } if self.history.applied.is_member(from) => {
                peer.supply.want(run, gaps)
            }
            Message::WantBatches { .. } | Message::Removed => {}
        }
        if is_conflict { Err(Malformed::Conflict) } else { Ok(()) }
    }

    pub(super) fn needs(&self, batch: &Header) -> bool {
        self.lanes.lacks(batch.run, batch.index) && !self.history.applied.was_removed(batch.run.member)
    }

    /// While we apply, each lane's owner bounds what we hold, and refusing could block the batch
    /// that would free the rest. With no place in the log we neither vote nor retire, and batches only
    /// save fetching them after a short catch-up.
    pub(super) fn has_room(&self) -> bool {
        let held_max = if self.history.applied.known { HELD_BYTES_MAX } else { self.settings.history_bytes };
        // Once a peer has dropped our next slot, the owners may be any distance ahead and bound nothing.
        let applying =
            !self.view.behind && self.view.outrun_by == 0 && self.delivered == self.history.applied.slot;
        self.wal.unsynced_bytes() < UNSYNCED_BYTES_MAX && (applying || self.lanes.bytes < held_max)
    }

    /// Keeps a new batch, writing it ahead unless it is already at `place`.
    pub(super) fn keep(&mut self, batch: &Arc<Batch>, place: Option<Place>) {
        self.sending.lane_bytes.add(batch.encoded.len());
        self.lanes.insert(self.now, batch, || place.unwrap_or_else(|| self.wal.add(batch.encoded.clone())));
        if let Some((slot, value)) = batch.header.opens.as_ref().filter(|(slot, _)| self.is_open(*slot)) {
            self.recorder.hear_opening(self.now, *slot, value.clone());
        }
    }

    /// Whether we still take news of this slot. With a full table, only of those we can soon apply.
    fn is_open(&self, slot: SlotId) -> bool {
        let settled = self.settled();
        slot.number > settled && (!self.recorder.is_full() || slot.number <= settled + OPEN_SLOTS_MAX)
    }

    fn note_backers(&mut self, status: &Status) {
        let applied = &self.history.applied;
        if !applied.known {
            return;
        }
        self.backers.advance(applied.next_slot());
        let disk_of = |id| applied.members().get(id).and_then(|member| member.disk);
        if disk_of(status.run.member) == Some(status.disk) {
            status.backed.iter().for_each(|(era, span)| self.backers.add(era, status.run.member, span));
        }
        self.backers.merge(&status.backers, |id| disk_of(id).is_some());
    }

    fn handle_status(&mut self, from: MemberId, status: Status) {
        if let Some(votes) = status.votes.clone() {
            self.marks.merge(status.disk, Mark::new(status.run, votes), self.identity.disk);
        }
        for holding in &status.lanes {
            self.outrank(holding.applied.run);
            if !self.history.applied.was_removed(holding.applied.run.member) {
                self.lanes.excuse(holding.applied);
            }
        }
        self.note_backers(&status);
        status.echo.iter().for_each(|echo| self.outrank(echo.run));
        if status.working {
            self.sending.worked_at = Some(self.now);
        }

        let relays: Vec<_> = status.relay.iter().copied().chain(self.orphaned_lanes(&status)).collect();
        let Some(peer) = self.peers.sender(self.now, from) else { return };
        if peer.status.as_ref().is_some_and(|old| (old.run, old.sent_at) > (status.run, status.sent_at)) {
            return;
        }
        if let Some(echo) = status.echo.as_ref().filter(|echo| echo.run == self.own.end.run) {
            peer.link.handle_round_trip(self.now, self.now.saturating_sub(echo.sent_at));
        }
        peer.link.handle_promise(status.next_within);
        peer.supply.set_relays(if self.history.applied.is_member(from) { &relays } else { &[] });
        (peer.status, peer.status_at) = (Some(status), self.now);
    }

    /// The lanes whose owners both we and this peer have just lost, as far as the peer has them. We relay
    /// the rest unasked: links that break take the packets in flight, which leaves each of us with a
    /// different end of such a lane, and nothing commits until most have the longest.
    fn orphaned_lanes(&self, status: &Status) -> impl Iterator<Item = Prefix> {
        let is_orphaned = |holding: &&Holding| {
            let run = holding.applied.run;
            let lost_at = self.peers.get(run.member).and_then(|owner| owner.late_since());
            // A handover can't wait for the peer to say so, since it must hedge in the same slot as we did.
            let is_passed_over =
                self.history.applied.era.first() == Some(run) && self.ordering.first() != Some(run.member);
            (is_passed_over || status.late.contains(&run.member))
                && lost_at.is_some_and(|at| self.now < at + self.view.patience)
                && status.relay.iter().all(|asked| asked.run != run)
        };
        let reach =
            |holding: &Holding| Prefix { count: holding.applied.count + holding.more, ..holding.applied };
        status.lanes.iter().filter(is_orphaned).map(reach)
    }

    fn handle_register(
        &mut self,
        from: MemberId,
        slot: SlotId,
        disk: DiskId,
        register: Register<Arc<Value>>,
        asking: bool,
    ) {
        if !self.is_open(slot) {
            return self.tell_decided(from, slot.number, usize::from(asking));
        }
        if asking {
            self.pass_on_question(from, slot, disk, &register);
        }
        self.recorder.hear(self.now, slot, disk, register, asking);
        if asking {
            self.tell_slot(from, slot, disk);
        }
    }

    /// Asks, for a stuck peer, those that it misses. If we are behind, the slot is not on our own walk
    /// and nothing else would bring it to them.
    fn pass_on_question(
        &mut self,
        from: MemberId,
        slot: SlotId,
        disk: DiskId,
        register: &Register<Arc<Value>>,
    ) {
        let known = self.recorder.slot(self.now, slot);
        if known.decided.is_some() || self.now < known.passed_on_at + self.view.patience {
            return;
        }
        known.passed_on_at = self.now;
        let is_missed = |id: &MemberId| self.peers.get(from).is_some_and(|asker| asker.misses(*id));
        let missed: Vec<_> =
            self.peers.prompt().map(|(id, _)| id).filter(|id| *id != from).filter(is_missed).collect();
        for id in missed {
            self.peers.send(
                id,
                encode(&Message::Register { slot, disk, register: register.clone(), asking: true }),
            );
        }
    }

    /// Answers a peer that is stuck in a slot. It may have no link to a majority, so we pass on the
    /// registers of those that it misses: a register means the same whoever delivers it.
    fn tell_slot(&mut self, to: MemberId, slot: SlotId, asker: DiskId) {
        let known = self.recorder.get(slot).expect("just heard");
        if let Some(value) = known.decided.clone() {
            return self.peers.send(to, encode(&Message::Decided { slot, value }));
        }
        let is_missed = |disk: DiskId| {
            let member = self.members().voters().find(|(_, voter)| *voter == disk);
            disk != asker && member.zip(self.peers.get(to)).is_some_and(|((id, _), peer)| peer.misses(id))
        };
        let others = known.heard.iter().filter(|heard| heard.held && is_missed(heard.disk));
        let answers: Vec<_> = others
            .map(|heard| (heard.disk, &heard.register))
            .chain((known.synced.step > 0).then_some((self.identity.disk, &known.synced)))
            .map(|(disk, register)| {
                encode(&Message::Register { slot, disk, register: register.clone(), asking: false })
            })
            .collect();
        answers.into_iter().for_each(|answer| self.peers.send(to, answer));
    }

    fn tell_decided(&mut self, to: MemberId, first: u64, count: usize) {
        for applied in (first..=u64::MAX).take(count).map_while(|number| self.history.get(number)) {
            self.peers.send(to, encode(&Message::Decided { slot: applied.id, value: applied.value.clone() }));
        }
    }
}
