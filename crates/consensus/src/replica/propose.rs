//! When to propose: as the first in the order, as a hedger, or as one of equals.
//!
//! Every delay here only saves redundant work. When one runs out we add a vote, and no vote can
//! undo the work of another proposer or keep a slot from deciding.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;

use super::Replica;
use super::walk::Tip;
use crate::codec::encode;
use crate::cut::{Cut, Prefix, Run};
use crate::era::{EraId, SlotId, Value};
use crate::limits::ASKED_SLOTS_MAX;
use crate::message::Message;
use crate::slot::{Proposal, ROUND_ONE};

/// A symmetric slot costs each replica several syncs and broadcasts, so they are spaced wider.
const SYMMETRIC_SPACING_FACTOR: u32 = 4;
/// How much longer we wait before a hedge that is unlikely to help.
const FUTILE_PATIENCE_FACTOR: u32 = 16;

/// Tells for how long something has stayed the same.
#[derive(Debug)]
struct Unchanged<T> {
    value: Option<T>,
    since: Duration,
}

impl<T> Default for Unchanged<T> {
    fn default() -> Self {
        Self { value: None, since: Duration::ZERO }
    }
}

impl<T: PartialEq> Unchanged<T> {
    fn note(&mut self, now: Duration, value: Option<T>) {
        if self.value != value {
            *self = Self { value, since: now };
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Proposing {
    tip: Unchanged<SlotId>,
    /// The era of the last applied slot. The tip's is a later one while a slot that ends an era is open.
    era: Unchanged<EraId>,
    tip_era: Unchanged<EraId>,
    applied: Unchanged<u64>,
    uncovered: Unchanged<(Run, u64)>,
    /// Our last proposal in a symmetric era.
    as_equal: Option<(SlotId, Cut)>,
    asked_at: Duration,
    /// The first decision that we lack though a peer has it, and when to ask for it.
    lacking: Option<(u64, Duration)>,
    lacking_attempts: usize,
}

impl Replica {
    /// The furthest cut that we could propose in the tip's era.
    fn proposable(&self, tip: &Tip) -> Cut {
        let mut cut = self.lanes.reach();
        cut.retain(|id| tip.era.members.get(id).is_some());
        cut
    }

    /// The oldest batch that no slot on the walk covers. One that only carries a proposal doesn't
    /// count, or proposals in void eras would breed more of themselves.
    pub(super) fn oldest_uncovered(&self, tip: &Tip) -> Option<(Run, u64)> {
        self.oldest_uncovered_in(&self.proposable(tip), tip)
    }

    fn oldest_uncovered_in(&self, cut: &Cut, tip: &Tip) -> Option<(Run, u64)> {
        let first = |Prefix { run, count }| {
            let uncovered = self.lanes.get(run)?.from(tip.covered.count(run));
            let (index, held) = uncovered
                .take_while(|(index, _)| *index < count)
                .find(|(_, held)| held.batch.has_content())?;
            Some((held.arrived_at, (run, index)))
        };
        cut.prefixes().filter_map(first).min().map(|(_, batch)| batch)
    }

    /// Whether it is for us to open the tip, and there is a reason to. A batch that we would leave out
    /// is none, or we would open slot after slot for it.
    pub(super) fn should_open(&self, tip: &Tip) -> bool {
        tip.open
            && tip.era.first() == Some(self.own.end.run)
            && (self.own.has_queued()
                || self.next_order(tip).is_some()
                || self.oldest_uncovered_in(&self.opening_cut(tip), tip).is_some())
    }

    fn opening_cut(&self, tip: &Tip) -> Cut {
        self.spread.limit(self.proposable(tip), &self.peers)
    }

    /// Our value for the tip as first proposer, to which the caller adds our own lane's next batches.
    pub(super) fn opening(&self, tip: &Tip) -> Value {
        Value { cut: self.opening_cut(tip), next: self.next_order(tip) }
    }

    /// Joins the tip if its first proposer is not doing the job, and so on through the heirs.
    pub(super) fn hedge(&mut self, tip: &mut Tip) {
        self.proposing.tip.note(self.now, Some(tip.slot()));
        self.proposing.era.note(self.now, Some(self.history.applied.era.id));
        self.proposing.applied.note(self.now, Some(self.history.applied.slot));
        self.proposing.uncovered.note(self.now, self.oldest_uncovered(tip));
        // Cut off, we go one slot at a time. Whatever we piled up would have to be decided when we return.
        while tip.open && self.identity.voting && (self.view.connected || tip.undecided.is_empty()) {
            self.proposing.tip_era.note(self.now, Some(tip.era.id));
            match tip.era.first() {
                None => return self.propose_as_equal(tip),
                Some(first) if self.should_hedge(tip, first) => {
                    self.recorder.vote(self.now, tip.slot(), &mut self.wal, |register| register.open(None));
                    self.walk_on(tip);
                }
                Some(_) => return,
            }
        }
    }

    fn should_hedge(&self, tip: &Tip, first: Run) -> bool {
        if first == self.own.end.run {
            return false;
        }
        let peer = self.peers.get(first.member);
        let gone = peer.is_none_or(|peer| peer.run().is_some_and(|run| run > first));
        let heard = self.lanes.get(first).map_or(0, |lane| lane.reach);
        // A wrong hedge sends the slot into rounds. It is wrong if the rest of us are no majority, or if
        // a peer has more of the first's lane, perhaps with this slot's opening, and is about to pass it on.
        let replaceable = || {
            self.hears_majority_without((!gone).then_some(first.member))
                && self.peers.prompt().all(|(id, peer)| id == first.member || peer.reach(first) <= heard)
        };
        let Some((run, index)) = self.oldest_uncovered(tip) else {
            // With nothing to do, clear the way for the next append if all can see that it is blocked.
            return (gone || (self.majority_misses(first.member) && self.is_silent(first))) && replaceable();
        };
        // A first proposer that talks may still be leaving a lane out. One that is only slow to fetch it is not.
        let way_there = peer.filter(|peer| !peer.is_late()).map_or(Duration::ZERO, |peer| peer.distance());
        // Each new first gets its own time. Once that is up we hedge in slot after slot, until a
        // majority does so in the same one.
        let turn_began =
            if tip.handovers > 0 { self.proposing.tip_era.since } else { self.proposing.era.since };
        let since = self.proposing.uncovered.since.max(turn_began);
        // While slots are being applied and few have the batch, we would hedge alone, and only split slots.
        let holders = 1 + self.peers.prompt().filter(|(_, peer)| peer.reach(run) > index).count();
        // Nor would an heir name a batch that we would leave out ourselves.
        let is_futile = || {
            (holders < self.members().quorum() || self.opening_cut(tip).count(run) <= index)
                && self.now < self.proposing.applied.since + self.view.patience
        };
        let has_waited = |factor| self.now > since + self.view.patience * factor + way_there;
        let overdue = has_waited(1) && (!is_futile() || has_waited(FUTILE_PATIENCE_FACTOR));
        let has_failed = gone || self.is_silent(first) || self.is_torn(tip, first);
        overdue || self.settings.hedging_delay.is_zero() || (has_failed && replaceable())
    }

    /// The first proposer talks, but its links drop its batches, and no repair has come in time.
    fn is_torn(&self, tip: &Tip, first: Run) -> bool {
        let Some(lane) = self.lanes.get(first).filter(|lane| lane.direct_end > lane.first_missing()) else {
            return false;
        };
        let beyond_gap = lane.from(lane.first_missing()).next();
        let is_old = beyond_gap.is_some_and(|(_, held)| {
            self.now > held.arrived_at + self.view.floor + self.settings.hedging_delay
        });
        // With no opening known, a register in the tip can only be a hedge.
        is_old || self.recorder.get(tip.slot()).is_some_and(|slot| !slot.heard.is_empty())
    }

    fn is_silent(&self, first: Run) -> bool {
        let Some(peer) = self.peers.get(first.member) else { return true };
        let opened_at = self.lanes.get(first).map_or(Duration::ZERO, |lane| lane.grew_at);
        let quiet_since =
            |time: Duration| self.now >= time + self.settings.hedging_delay.max(peer.link.slack());
        let Some(late_since) = peer.late_since() else { return !peer.is_current() && quiet_since(opened_at) };
        // If others still hear it after they have had time to say otherwise, it is only our link.
        let vouched = self.peers.prompt().any(|(_, other)| {
            !other.misses(first.member) && self.now > late_since + other.distance() + 2 * other.link.slack()
        });
        quiet_since(opened_at.max(peer.link.heard_at())) && (!vouched || self.majority_misses(first.member))
    }

    fn propose_as_equal(&mut self, tip: &mut Tip) {
        let wanted =
            self.oldest_uncovered(tip).is_some() || (self.view.connected && self.next_order(tip).is_some());
        if !wanted || self.now < self.proposing.tip.since + self.view.spacing * SYMMETRIC_SPACING_FACTOR {
            return;
        }
        let value = Value { cut: self.proposable(tip), next: self.next_order(tip) };
        // Proposing the same cut each time that it seems to be losing would open slots without end.
        let pending = |(slot, cut): &(SlotId, Cut)| *cut == value.cut && tip.undecided.contains(slot);
        if !self.proposing.as_equal.as_ref().is_some_and(pending) {
            self.proposing.as_equal = Some((tip.slot(), value.cut.clone()));
            let proposal = Proposal::drawn(self.rng.next_u64(), Arc::new(value));
            self.recorder
                .vote(self.now, tip.slot(), &mut self.wal, |register| register.record(ROUND_ONE, proposal));
            self.walk_on(tip);
        }
    }

    /// Makes up for lost messages and dead proposers in the slots before the tip.
    pub(super) fn unstick(&mut self, tip: &Tip) {
        let first_undecided = tip.undecided.first().map_or(tip.number, |slot| slot.number);
        if first_undecided <= self.view.furthest_applied {
            self.ask_for_decisions(first_undecided);
            // The peers that know the decision may never answer. A majority can find it again without them.
            if !self.view.is_stalled {
                return;
            }
        }
        if self.now < self.proposing.asked_at + self.view.patience || !self.identity.voting {
            return;
        }
        for &id in tip.undecided.iter().take(ASKED_SLOTS_MAX) {
            let Some(slot) =
                self.recorder.get(id).filter(|slot| self.now > slot.known_since + self.view.patience)
            else {
                break;
            };
            self.proposing.asked_at = self.now;
            if slot.synced.step > 0 {
                let (disk, register) = (self.identity.disk, slot.synced.clone());
                self.peers.broadcast(&encode(&Message::Register { slot: id, disk, register, asking: true }));
            }
            // The first proposer named batches that we can't get. They may have died with it.
            self.recorder.vote(self.now, id, &mut self.wal, |register| register.open(None));
        }
    }

    fn ask_for_decisions(&mut self, from: u64) {
        let due = match self.proposing.lacking {
            Some((number, due)) if number == from => due,
            _ => {
                self.proposing.lacking_attempts = 0;
                self.proposing.lacking.insert((from, self.now + self.peers.slack())).1
            }
        };
        let has_it = |peer: &crate::peer::Peer| {
            peer.status.as_ref().is_some_and(|status| (status.history_from..=status.applied).contains(&from))
        };
        if self.now < due {
            return;
        }
        let mut sources: Vec<_> = self.peers.present().filter(|(_, peer)| has_it(peer)).collect();
        sources.sort_by_key(|(_, peer)| (peer.is_late(), peer.distance()));
        if let Some(&(id, peer)) = sources.get(self.proposing.lacking_attempts % sources.len().max(1)) {
            self.proposing.lacking =
                Some((from, self.now + peer.distance().min(self.view.patience) + 2 * peer.link.slack()));
            self.proposing.lacking_attempts += 1;
            self.peers.send(id, encode(&Message::WantDecided { from }));
        }
    }
}
