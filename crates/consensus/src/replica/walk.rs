//! The walk from the last applied slot to the tip of the log.
//!
//! Each slot on the way has its proposer run, and is then taken to decide its likeliest value. The
//! first slot that we know nothing of is the *tip*, where we may propose. A wrong guess only leads
//! us to propose in a void era.

use std::sync::Arc;

use rand::Rng;

use super::Replica;
use super::recorder::Slot;
use crate::codec::encode;
use crate::cut::Cut;
use crate::era::{Era, SlotId, Value};
use crate::limits::{OPEN_ERAS_MAX, OPEN_SLOTS_MAX};
use crate::members::{DiskId, MemberId};
use crate::message::Message;
use crate::slot::{self, Move, OPENING, ROUND_ONE, Register, Rules};

#[derive(Debug)]
pub(super) struct Tip {
    pub era: Arc<Era>,
    pub number: u64,
    /// What the slots before the tip cover, if they go as we guess.
    pub covered: Cut,
    /// The slots on the way that are not decided, oldest first.
    pub undecided: Vec<SlotId>,
    /// How many of those end an era.
    pub handovers: usize,
    /// We may propose here: the tip is neither too far ahead nor decided without us.
    pub open: bool,
}

impl Tip {
    pub fn slot(&self) -> SlotId {
        self.era.slot(self.number)
    }
}

impl Replica {
    pub(super) fn walk_and_apply(&mut self) -> Tip {
        loop {
            let applied = &self.history.applied;
            let (era, number, covered) = (applied.era.clone(), applied.slot + 1, applied.cut.clone());
            let mut tip = Tip { era, number, covered, undecided: Vec::new(), handovers: 0, open: false };
            if !applied.known || self.retired.slot > applied.slot {
                return tip;
            }
            self.walk_on(&mut tip);
            self.apply();
            // A change of members ends the era where no value says so, and voids the rest of the walk.
            if self.members().version == tip.era.members.version {
                return tip;
            }
        }
    }

    pub(super) fn walk_on(&mut self, tip: &mut Tip) {
        tip.open = false;
        while tip.number <= self.history.applied.slot + OPEN_SLOTS_MAX && tip.handovers < OPEN_ERAS_MAX {
            let id = tip.slot();
            self.run_proposer(&tip.era, id);
            let Some((slot, guess)) =
                self.recorder.get(id).and_then(|slot| Some((slot, guess(slot, &tip.era)?)))
            else {
                tip.open = tip.number > self.view.furthest_applied;
                return;
            };
            if slot.decided.is_none() {
                tip.undecided.push(id);
                tip.handovers += usize::from(guess.next.is_some());
            }
            tip.covered.merge(&guess.cut);
            tip.era = tip.era.after(tip.number, &guess);
            tip.number += 1;
        }
    }

    fn run_proposer(&mut self, era: &Era, id: SlotId) {
        let Some(slot) = self.recorder.get(id).filter(|slot| slot.decided.is_none()) else { return };
        let statuses = self.peers.all().filter_map(|(_, peer)| peer.status.as_ref());
        let told = statuses.map(|status| &status.decided).any(|decided| decided.contains(id));
        if let Some(value) = slot.opening.as_ref().filter(|_| told) {
            return self.decide(id, value.clone());
        }

        let backer = Register::opened(slot.opening.clone());
        let mut heard = Vec::new();
        let mut expecting = false;
        for (member, disk) in era.members.voters() {
            let latest = self.latest_register(slot, disk);
            let backed = slot.opening_held && self.is_backer(member, disk, id);
            heard.extend(latest);
            heard.extend(
                (backed && latest.is_none_or(|register| register.step != OPENING)).then_some(&backer),
            );
            expecting |= latest.is_none() && !backed && self.may_yet_vote(member);
        }
        let patient = expecting && self.now < slot.known_since + self.view.patience;
        let rules = Rules {
            quorum: era.members.quorum(),
            patient,
            handover: || era.handover(),
            draw: || self.rng.next_u64(),
        };
        match slot::propose(&slot.register, &heard, rules) {
            Move::Record(step, proposal) if self.identity.voting => {
                self.recorder.vote(self.now, id, &mut self.wal, |register| register.record(step, proposal));
            }
            Move::Decide(value) => {
                // A decision at the opening is told in the status, more cheaply.
                if slot.register.step >= ROUND_ONE {
                    self.peers.broadcast(&encode(&Message::Decided { slot: id, value: value.clone() }));
                }
                self.decide(id, value);
            }
            Move::Record(..) | Move::Wait => {}
        }
    }

    fn latest_register<'a>(&self, slot: &'a Slot, disk: DiskId) -> Option<&'a Register<Arc<Value>>> {
        if disk == self.identity.disk {
            return Some(&slot.synced).filter(|register| register.step > 0);
        }
        slot.heard.iter().find(|heard| heard.disk == disk && heard.held).map(|heard| &heard.register)
    }

    fn is_backer(&self, member: MemberId, disk: DiskId, id: SlotId) -> bool {
        let status = self.peers.get(member).and_then(|peer| peer.status.as_ref());
        self.backers.contains(member, id)
            || status.is_some_and(|status| status.disk == disk && status.backed.contains(id))
    }

    fn may_yet_vote(&self, member: MemberId) -> bool {
        match self.peers.get(member) {
            Some(peer) => !peer.is_late() && peer.status.as_ref().is_some_and(|status| status.voting),
            None => self.is_voter(),
        }
    }

    pub(super) fn decide(&mut self, id: SlotId, value: Arc<Value>) {
        for prefix in
            value.cut.prefixes().filter(|prefix| !self.history.applied.was_removed(prefix.run.member))
        {
            if let Some(lane) = self.lanes.open(prefix.run) {
                lane.decided = lane.decided.max(prefix.count);
            }
        }
        // A peer's or the WAL's contradiction is refused before it gets here, so this one would be our own.
        let earlier = self.recorder.slot(self.now, id).decided.replace(value.clone());
        assert!(earlier.is_none_or(|earlier| earlier == value), "slot {id:?} was decided twice, differently");
    }
}

/// The value that a slot is most likely to decide, if we know of any.
fn guess(slot: &Slot, era: &Era) -> Option<Arc<Value>> {
    let in_rounds = slot.register.best.as_ref().map(|best| &best.value);
    let known = slot.decided.as_ref().or(in_rounds).or(slot.opening.as_ref());
    known.cloned().or_else(|| (slot.register.step == OPENING).then(|| era.handover()))
}
