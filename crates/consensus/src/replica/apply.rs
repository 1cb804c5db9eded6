//! From decided slots to the store.
//!
//! The consensus applies a slot as soon as it has the batches, and the store takes it at its own
//! pace, so a slow store never holds up a vote. If the slots that the store needs are gone, it is
//! *behind*: it copies a peer's state, and we go on from that state's checkpoint.

use std::time::Duration;

use bytes::Bytes;

use super::Replica;
use super::history::History;
use crate::checkpoint::Checkpoint;
use crate::codec::encode;
use crate::lane;
use crate::members::MemberId;
use crate::message::Status;
use crate::wal::{Record, Retired};

/// One slot's part of the log.
#[derive(Debug)]
pub struct Applied {
    /// The commands, in the order in which every replica applies them.
    pub commands: Vec<Command>,
    /// Where the consensus stands after them.
    pub checkpoint: Checkpoint,
}

/// A command that some replica submitted.
#[derive(Debug)]
pub struct Command {
    /// What was submitted.
    pub bytes: Bytes,
    /// The ticket, if it was this run that submitted it.
    pub ticket: Option<u64>,
}

impl Replica {
    /// The next slot for the store. Take it only when the store has room.
    pub fn poll_applied(&mut self) -> Option<Applied> {
        let slot = self.history.get(self.delivered + 1).filter(|_| self.store_known)?;
        self.delivered += 1;
        let count = slot.after.cut.count(self.own.end.run);
        let command = |(run, bytes)| Command {
            bytes,
            ticket: (run == self.own.end.run).then(|| self.own.deliver(count)).flatten(),
        };
        let commands = lane::commands(&slot.batches).into_iter().map(command).collect();
        Some(Applied { commands, checkpoint: slot.after.clone() })
    }

    /// The store's checkpoint at `slot` is synced.
    pub fn handle_durable(&mut self, slot: u64) {
        let checkpoint = match self.history.get(slot) {
            Some(applied) => Some(&applied.after),
            None => self.restored.as_ref().filter(|restored| restored.slot <= slot),
        };
        if let Some(checkpoint) = checkpoint.filter(|checkpoint| checkpoint.slot > self.durable.slot) {
            self.durable = Retired { slot: checkpoint.slot, cut: checkpoint.cut.clone() };
        }
    }

    /// If the store is behind, the peers that it could copy, best first. Those that are ahead may die
    /// before they have helped, so every other member follows them.
    pub fn behind(&self) -> Option<Vec<MemberId>> {
        (self.is_behind() && !self.has_next_slot()).then(|| {
            let ahead: Vec<_> = self.sources().collect();
            let mut peers: Vec<_> =
                self.peers.all().filter(|(id, peer)| peer.is_member || ahead.contains(id)).collect();
            peers.sort_by_key(|(id, peer)| {
                let is_out_of_touch = peer.is_late() || peer.misses(self.me);
                (!ahead.contains(id), !peer.is_current(), is_out_of_touch, peer.distance())
            });
            peers.into_iter().map(|(id, _)| id).collect()
        })
    }

    /// Whether to give up a catch-up from the peers `asked`, and [`restore`](Self::restore) where the
    /// store stands. None of them may ever help: they may be waiting for us, or be members no longer.
    /// So the peer that is furthest ahead must be among them.
    pub fn should_abandon_catch_up(&self, asked: &[MemberId]) -> bool {
        let rank =
            |id| self.peers.get(id).map(|peer| (peer.applied(), peer.is_current(), asked.contains(&id)));
        self.has_next_slot() || self.sources().filter_map(rank).max().is_some_and(|(.., is_asked)| !is_asked)
    }

    fn has_next_slot(&self) -> bool {
        self.store_known && self.history.get(self.delivered + 1).is_some()
    }

    /// The peers that are ahead of our store.
    fn sources(&self) -> impl Iterator<Item = MemberId> {
        self.peers
            .present()
            .filter(|(_, peer)| peer.applied() > self.delivered || !self.store_known)
            .map(|(id, _)| id)
    }

    /// The store now stands at `checkpoint`: it has copied a peer, or was emptied after damage.
    pub fn restore(&mut self, now: Duration, checkpoint: Checkpoint) {
        self.set_clock(now);
        self.own.resubmit(checkpoint.cut.count(self.own.end.run));
        if checkpoint.slot < self.durable.slot {
            self.durable = Retired::default();
        }
        self.delivered = checkpoint.slot;
        self.store_known = checkpoint.known;
        let applied = &self.history.applied;
        if checkpoint.known && (checkpoint.slot > applied.slot || !applied.known) {
            checkpoint.cut.prefixes().for_each(|prefix| self.lanes.excuse(prefix));
            self.history = History::new(checkpoint.clone());
        }
        self.restored = Some(checkpoint);
        self.update_view();
    }

    pub(super) fn is_behind(&self) -> bool {
        let applied = self.history.applied.slot;
        if !self.store_known
            || self.delivered + 1 < self.history.first_number()
            || self.retired.slot > applied
        {
            return true;
        }
        let statuses = self.peers.present().filter_map(|(_, peer)| peer.status.as_ref());
        let mut ahead = statuses.filter(|status| status.applied > applied);
        let has_dropped_it = |status: &Status| status.history_from > applied + 1;
        // A peer that still has our next slot spares us a catch-up, but only if it does hand that slot over.
        ahead.clone().any(has_dropped_it) && (self.view.is_stalled || ahead.all(has_dropped_it))
    }

    pub(super) fn apply(&mut self) {
        loop {
            let id = self.history.applied.next_slot();
            let Some(slot) = self.recorder.get(id) else { break };
            let Some(value) = slot.decided.clone() else { break };
            let Some(batches) = self.lanes.between(&self.history.applied.cut, &value.cut) else { break };
            if slot.opening.as_ref() == Some(&value) {
                self.decided.add(id);
            }
            value.cut.prefixes().for_each(|prefix| self.lanes.excuse(prefix));
            self.wal.add(encode(&Record::Decided { slot: id, value: value.clone() }));
            self.history.push(value, batches);
            self.view.is_stalled = false;
            self.sending.has_news = true;
        }
        self.recorder.backed.forget_through(self.history.applied.slot);
        self.backers.advance(self.history.applied.next_slot());
    }
}
