//! The pipeline of open slots, from the last applied one to the tip of the log.
//!
//! The replica runs the proposer in each slot in turn, and assumes that the slot will decide its likeliest value, which
//! gives the era of the next slot. The first slot of which it knows nothing is the *tip*, where it may propose. A wrong
//! guess is harmless: the proposal then lies in an era that never takes effect.

use std::sync::Arc;

use rand::Rng;

use super::Agreement;
use crate::codec::encode;
use crate::era::{SlotId, Value};
use crate::invariants::check_contiguous;
use crate::limits::{OPEN_ERAS_MAX, OPEN_SLOTS_MAX, USUAL_HISTORY_BYTES};
use crate::message::Message;
use crate::recorder::Slot;
use crate::slot::{Move, ROUND_ONE};
use crate::tally::Ballot;
use crate::wal::Record;

impl Agreement {
    /// The last slot that is known to be decided. We never vote up to here, since those registers may have been
    /// dropped.
    pub(super) fn settled(&self) -> u64 {
        self.history.applied().slot.max(self.retirement.retired().slot)
    }

    /// Feeds our registers the peers' votes and openings whose batches we now hold.
    pub(super) fn deliver(&mut self) {
        let (settled, unsynced_max) = (self.settled(), if self.may_vote() { self.vote_bytes() } else { 0 });
        self.recorder.deliver(settled, unsynced_max, &self.lanes, &mut self.wal, || self.rng.next_u64());
    }

    pub(super) fn run_pipeline(&mut self) {
        loop {
            let applied = self.history.applied();
            self.tip.go_back_to(applied);
            if !applied.known || self.settled() > applied.slot {
                return;
            }
            self.advance_tip();
            self.apply();
            // A change of members ends the era although no value says so. The later slots are then void, and the
            // pipeline must run again.
            if self.members().version == self.tip.era.members.version {
                return;
            }
        }
    }

    /// Moves the tip past every slot of which we know something.
    pub(super) fn advance_tip(&mut self) {
        self.tip.is_open = false;
        let first_unbacked = self.tally.first_unbacked(&self.tip.era.members, &self.peers, self.disk());
        while self.tip.number <= self.history.applied().slot + OPEN_SLOTS_MAX
            && self.tip.handovers < OPEN_ERAS_MAX
            // We may have voted in a spilled slot, so it must not be mistaken for an unknown one.
            && !self.spilled_ranges.is_slot_spilled(self.tip.number)
        {
            let id = self.tip.slot();
            // Every tick walks all the open slots. Most may be decided, so those are looked up only once.
            let mut slot = self.recorder.get(id);
            let is_stuck = |slot: &Slot| id.number >= first_unbacked && !slot.is_contested();
            if let Some(is_stuck) = slot.filter(|slot| slot.decided.is_none()).map(is_stuck)
                && (!is_stuck || cfg!(debug_assertions))
            {
                let has_moved = self.run_proposer(id);
                assert!(!(has_moved && is_stuck), "the proposer of slot {id:?} would have been skipped");
                slot = self.recorder.get(id);
            }
            let tip = &mut self.tip;
            let Some(guess) = slot.and_then(|slot| slot.likeliest_value(&tip.era)) else {
                self.tip.is_open = self.has_room_for_tip();
                return;
            };
            if slot.is_some_and(|slot| slot.decided.is_none()) {
                tip.undecided.push(id);
                tip.handovers += usize::from(guess.next.is_some());
            }
            // An opening that we cannot vote for may never be decided, so it covers nothing yet.
            if slot.is_some_and(|slot| slot.decided.is_some() || slot.opening_held || slot.register.step > 0)
            {
                tip.covered.merge(&guess.cut);
            }
            if guess.next.is_some() {
                tip.era = tip.era.after(tip.number, &guess);
            }
            tip.number += 1;
        }
    }

    /// Returns whether it moved.
    fn run_proposer(&mut self, id: SlotId) -> bool {
        let slot = self.recorder.get(id).expect("the caller has found the slot undecided");
        let own_trust = self.wal.has_synced().then(|| self.identity.trust());
        let ballot =
            Ballot { id, slot, era: &self.tip.era, own_disk: self.disk(), own_trust, peers: &self.peers };
        match self.tally.next_move(&ballot, || self.rng.next_u64()) {
            Move::Record(step, proposal) if self.can_vote() => {
                self.recorder.vote(self.now, id, &mut self.wal, |register| register.record(step, proposal));
            }
            Move::Decide(value) => {
                // A decision at the opening is told in the status, more cheaply.
                if slot.register.step >= ROUND_ONE {
                    self.peers.broadcast(&encode(&Message::Decided { slot: id, value: value.clone() }));
                }
                self.decide(id, value);
            }
            Move::Record(..) | Move::Wait => return false,
        }
        true
    }

    pub(super) fn decide(&mut self, id: SlotId, value: Arc<Value>) {
        let applied = self.history.applied();
        for prefix in value.cut.prefixes().filter(|prefix| !applied.was_removed(prefix.incarnation.member)) {
            self.lanes.note_decided(prefix);
        }
        self.recorder.decide(self.now, id, value);
    }

    /// Whether the store is catching up and the history of applied slots has reached its memory limit. Later slots must
    /// then stay unapplied, since only unapplied slots can be spilled.
    fn is_history_full(&self) -> bool {
        self.history.bytes() > USUAL_HISTORY_BYTES / 3 * 4
            && self.retirement.retired().slot < self.history.first_number()
            && self.store.delivered().is_none_or(|slot| slot + 1 < self.history.first_number())
    }

    /// Applies the decided slots whose batches we have, in order.
    fn apply(&mut self) {
        let before = self.history.applied().slot;
        while !self.is_history_full() {
            let id = self.history.applied().next_slot();
            let Some(slot) = self.recorder.get(id) else { break };
            let Some(value) = slot.decided.clone() else { break };
            let Some(batches) = self.lanes.between(&self.history.applied().cut, &value.cut) else { break };
            if slot.opening.as_ref() == Some(&value) {
                self.tally.note_opening_won(id);
            }
            value.cut.prefixes().for_each(|prefix| self.lanes.note_applied(prefix));
            if id.number > self.replayed_slot && !self.is_wal_frozen() {
                self.wal.add(encode(&Record::Decided { slot: id, value: value.clone() }));
            }
            check_contiguous(&self.history.applied().cut, &value.cut, &batches);
            quorumline_version::trace::note(quorumline_version::trace::LEAVE, id.number, id.era.0, (slot.opening.as_ref() == Some(&value)) as u64);
            value.cut.prefixes().for_each(|it| quorumline_version::trace::note(quorumline_version::trace::CUT, id.number, it.incarnation.nonce, it.count));
            self.history.push(value, batches);
            if self.history.members_since() == id.number {
                self.handle_new_members();
            }
            self.announcer.note_news();
        }
        if self.history.applied().slot > before
            && self.claims().any(|status| status.history_from > before + 1)
        {
            self.advanced_at = Some(self.now);
        }
        self.recorder.forget_backed_through(self.history.applied().slot);
        self.tally.advance(self.history.applied().next_slot());
    }
}
