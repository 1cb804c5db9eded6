//! All that a strategy can do. Every move is safe at any time, and one that is out of place does nothing.

use std::ops::{Deref, Range};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;

use super::Agreement;
use crate::codec::encode;
use crate::cut::{Cut, Incarnation};
use crate::era::{SlotId, Value};
use crate::limits::{ASKED_GAPS_MAX, MEMBERS_MAX, OPEN_SLOTS_MAX};
use crate::members::MemberId;
use crate::message::Message;
use crate::slot::{Proposal, ROUND_ONE};

/// What a strategy would like the first proposer to propose.
#[derive(Clone, Debug)]
pub struct Opening {
    /// An upper bound on the cut, which also never exceeds the batches that we hold. Our own lane is always included in
    /// full.
    pub limit: Cut,
    /// Ends the era, and gives the hedging order of the next.
    pub next_order: Option<Vec<Incarnation>>,
}

/// A strategy's handle on [`Agreement`] during one tick. It can read through it, and make these moves.
///
/// ```
/// fn strategy(moves: &mut quorumline_agreement::Moves) {
///     if moves.oldest_uncovered().is_some() {
///         moves.hedge();
///     }
/// }
/// ```
///
/// Agreement's inputs are out of its reach, so it cannot claim, for instance, that a vote is synced:
///
/// ```compile_fail,E0596
/// fn strategy(moves: &mut quorumline_agreement::Moves) {
///     moves.handle_synced(7);
/// }
/// ```
#[derive(Debug)]
pub struct Moves<'a>(&'a mut Agreement);

impl Deref for Moves<'_> {
    type Target = Agreement;

    fn deref(&self) -> &Agreement {
        self.0
    }
}

impl<'a> Moves<'a> {
    pub(super) fn new(agreement: &'a mut Agreement) -> Self {
        Self(agreement)
    }

    /// Puts the waiting commands into batches. With an `opening`, and if we [may](Agreement::may_open), the
    /// last batch also opens the tip.
    ///
    /// The strategy chooses how the batches reach the peers, which request any that do not arrive. Batches may be sent
    /// before they are synced. That is safe because a restart begins a new lane, so no index is reused.
    pub fn extend_lane(&mut self, opening: Option<Opening>) {
        let this = &mut *self.0;
        let value = opening.filter(|_| this.may_open());
        let value = value.map(|Opening { limit, next_order }| this.value(this.within(&limit), next_order));
        if !this.lane_has_room() || (value.is_none() && !this.own.has_queued()) {
            return;
        }
        let (slot, opens) = (this.tip.slot(), value.is_some());
        let is_opened = || this.recorder.get(slot).is_some_and(|slot| slot.opening.is_some());
        assert!(!opens || !is_opened(), "opened slot {slot:?} twice");
        let batches = this.own.flush((this.wal.cluster_version, this.now), |end| {
            let mut value = value?;
            value.cut.extend(end);
            Some((slot, Arc::new(value)))
        });
        for batch in batches {
            this.keep(&batch, None);
        }
        let end = this.own.end();
        let is_whole = this.lanes.get(end.incarnation).is_none_or(|lane| lane.first_missing() >= end.count);
        // A member that has applied its own removal drops its lane, and may still have commands queued.
        assert!(is_whole || this.applied().was_removed(this.me()), "our own lane has a gap");
        this.deliver();
        // Moving the tip on ensures that the first proposer opens each slot with one value only.
        if opens {
            this.advance_tip();
            assert!(this.tip.number > slot.number, "the tip must move past a slot that we have opened");
        }
    }

    /// Votes in the tip for no value, so that a majority of such votes can pass over its first proposer.
    pub fn hedge(&mut self) {
        let this = &mut *self.0;
        if this.may_vote_in_tip() && this.tip.era.first().is_some() {
            this.recorder.vote(this.now, this.tip.slot(), &mut this.wal, |register| register.open(None));
            this.advance_tip();
        }
    }

    /// Advances the tip on the assumption that its slot will decide the handover, without voting in that slot.
    pub fn expect_handover(&mut self) {
        let this = &mut *self.0;
        if this.tip.is_open && this.tip.era.first().is_some_and(|first| first != this.incarnation()) {
            this.recorder.expect_handover(this.now, this.tip.slot());
            this.advance_tip();
        }
    }

    /// Hedges in the first undecided slot that lacks our vote, as when its opening names batches that we lack, and in
    /// the later slots of its era. Otherwise batches that trickle in would let those slots win, one round after another.
    pub fn hedge_before_tip(&mut self) {
        let this = &mut *self.0;
        let is_unvoted = |id: &SlotId| {
            this.recorder.get(*id).is_some_and(|slot| slot.register.step == 0 && slot.decided.is_none())
        };
        let first = this.tip.undecided.iter().copied().find(is_unvoted).filter(|_| this.can_vote());
        let later = |first: SlotId| (first.number..).map(move |number| SlotId { number, ..first });
        let slots = first.into_iter().flat_map(later).take(OPEN_SLOTS_MAX as usize).filter(is_unvoted);
        for id in Vec::from_iter(slots) {
            this.recorder.vote(this.now, id, &mut this.wal, |register| register.open(None));
        }
    }

    /// In an era without a first proposer, proposes all that we hold in the tip, with a random priority.
    pub fn propose(&mut self, next_order: Option<Vec<Incarnation>>) {
        self.propose_within(&self.proposable(), next_order);
    }

    /// Like [`Self::propose`], with a cut that goes no further than `limit`. The backstop may overrule the limit.
    pub fn propose_within(&mut self, limit: &Cut, next_order: Option<Vec<Incarnation>>) {
        let this = &mut *self.0;
        if this.may_vote_in_tip() && this.tip.era.first().is_none() {
            let value = Arc::new(this.value(this.within(limit), next_order));
            let proposal = Proposal::drawn(this.rng.next_u64(), value);
            this.recorder.vote(this.now, this.tip.slot(), &mut this.wal, |register| {
                register.record(ROUND_ONE, proposal)
            });
            this.advance_tip();
        }
    }

    /// Sends our vote in an undecided slot to everyone again, and asks for theirs. If we have not voted there, this
    /// hedges: the first proposer has named batches that we cannot get, and they may have been lost with it.
    pub fn retry_slot(&mut self, id: SlotId) {
        let this = &mut *self.0;
        if !this.identity.may_vote() || this.tip.undecided.binary_search(&id).is_err() {
            return;
        }
        let slot = this.recorder.get(id).expect("the pipeline holds only known slots");
        if slot.synced.step > 0 {
            let question = Message::Question(this.own_vote(id, slot.synced.clone()));
            this.peers.broadcast(&encode(&question));
        }
        if this.can_vote() {
            this.recorder.vote(this.now, id, &mut this.wal, |register| register.open(None));
        }
    }

    /// Makes the proposer wait for these voters, rather than any majority, when the votes on an opening are split and
    /// at the start of a symmetric round. This applies only to slots that were first seen at or after `known_after`.
    pub fn await_voters(&mut self, voters: Vec<MemberId>, known_after: Duration) {
        if !self.0.backstop.is_overruling() {
            self.0.tally.await_voters(voters, known_after);
        }
    }

    /// Asks a peer for the decisions of the slots from `first` on.
    pub fn ask_for_decisions(&mut self, peer: MemberId, first: u64) {
        self.0.peers.send(peer, &Message::WantDecided { from: first });
    }

    /// Stops counting on the peers that claim to have our next slot, since they may be unable to hear us.
    pub fn give_up_on_claims(&mut self) {
        self.0.backstop.note_withheld(self.applied().slot + 1);
    }

    /// Asks a peer for batches, in place of the strategy's last request to it for that lane.
    pub fn ask_for_batches(&mut self, peer: MemberId, incarnation: Incarnation, mut gaps: Vec<Range<u64>>) {
        gaps.truncate(ASKED_GAPS_MAX);
        self.0.peers.send(peer, &Message::WantBatches { incarnation, gaps });
    }

    /// If this replica [needs a change of members](Agreement::wants_change), proposes one that lists its disk as a
    /// voter.
    pub fn ask_for_vote(&mut self) {
        self.0.ask_for_vote();
    }

    /// Says how long the strategy waits before it supposes that a message was lost. The backstop waits a
    /// fixed multiple of that, within bounds.
    pub fn set_retry_delay(&mut self, delay: Duration) {
        self.0.backstop.set_retry_delay(delay);
    }
}

impl Agreement {
    fn may_vote_in_tip(&self) -> bool {
        self.tip.is_open && self.can_vote()
    }

    /// Whether [`Moves::extend_lane`] can add a batch.
    pub fn lane_has_room(&self) -> bool {
        self.wal_has_space() && !self.is_out_of_space() && self.lanes.has_room_for(self.incarnation())
    }

    /// The cut to propose when the strategy wants to go no further than `limit`.
    fn within(&self, limit: &Cut) -> Cut {
        if self.backstop.is_overruling() { self.proposable() } else { self.lanes.held_within(limit) }
    }

    fn value(&self, mut cut: Cut, mut next: Option<Vec<Incarnation>>) -> Value {
        cut.retain(|id| self.tip.era.members.get(id).is_some());
        next.iter_mut().for_each(|order| order.truncate(MEMBERS_MAX));
        Value { cut, next }
    }
}
