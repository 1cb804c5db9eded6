//! Does the work that the strategy has left undone; see [`crate::backstop`].
//!
//! It uses the same moves as a strategy, without any tuning: it asks every peer and proposes every batch.

use std::time::Duration;

use super::{Agreement, Moves, Opening};
use crate::backstop::Awaited;
use crate::cut::Incarnation;
use crate::lane::Lane;
use crate::limits::{ASKED_GAPS_MAX, ASKED_SLOTS_MAX, OVERDUE_BATCHES_MAX};
use crate::message::Message;

impl Agreement {
    pub(super) fn do_what_is_overdue(&mut self) {
        if self.now < self.backstop.next_look() {
            return;
        }
        let overdue = self.backstop.look(self.now, self.awaited_items());
        if self.backstop.is_overruling() {
            self.tally.await_voters(Vec::new(), Duration::ZERO);
        }
        self.ask_everyone_for_batches(&overdue);
        let peers: Vec<_> = self.peers.ids().collect();
        let mut moves = Moves::new(self);
        for awaited in overdue {
            match awaited {
                Awaited::Unsent(_) => moves.extend_lane(None),
                Awaited::Missing(..) => {}
                Awaited::Unapplied(..) => propose_everything(&mut moves),
                Awaited::Slot(number) => {
                    moves.give_up_on_claims();
                    peers.iter().for_each(|peer| moves.ask_for_decisions(*peer, number));
                    let undecided: Vec<_> =
                        moves.tip.undecided.iter().copied().take(ASKED_SLOTS_MAX).collect();
                    undecided.into_iter().for_each(|slot| moves.retry_slot(slot));
                }
                Awaited::NoVote(_) => {
                    moves.ask_for_vote();
                    moves.extend_lane(None);
                }
            }
        }
    }

    /// Resends our votes after they have come to count in a smaller quorum. The open slots may be waiting only for
    /// that.
    pub(super) fn repeat_votes(&mut self) {
        let has_voted = |slot: &_| self.recorder.get(*slot).is_some_and(|slot| slot.synced.step > 0);
        let slots: Vec<_> =
            self.tip.undecided.iter().copied().take(ASKED_SLOTS_MAX).filter(has_voted).collect();
        let mut moves = Moves::new(self);
        slots.into_iter().for_each(|slot| moves.retry_slot(slot));
    }

    /// A peer keeps only our last request for each lane, so one request names all the lane's overdue gaps.
    fn ask_everyone_for_batches(&mut self, overdue: &[Awaited]) {
        // With no memory or space for batches the answers would be dropped, after taking bandwidth from the catch-up
        // that frees some.
        if !self.has_room_for_batches() || self.declines_batches() {
            return;
        }
        for (incarnation, lane) in self.lanes.iter() {
            let firsts = overdue.iter().filter_map(|awaited| match *awaited {
                Awaited::Missing(of, first) if of == incarnation => Some(first),
                _ => None,
            });
            let gaps_from = |first| lane.gaps(first..first + OVERDUE_BATCHES_MAX).take(ASKED_GAPS_MAX / 2);
            let gaps: Vec<_> = firsts.flat_map(gaps_from).collect();
            if !gaps.is_empty() {
                let request = Message::WantOverdueBatches { incarnation, gaps };
                self.peers.ids().collect::<Vec<_>>().into_iter().for_each(|id| self.peers.send(id, &request));
            }
        }
    }

    pub(super) fn awaited_items(&self) -> Vec<Awaited> {
        let applied = self.history.applied();
        let next = applied.slot + 1;
        let is_started = self.tip.number > next || self.claims().any(|status| status.applied >= next);
        let unapplied = self.lanes.oldest_beyond(&applied.cut, &self.proposable());
        let missing = self.lanes.iter().flat_map(|(incarnation, lane)| self.first_missing(incarnation, lane));
        let awaited_items = [
            self.own.oldest_queued().map(Awaited::Unsent),
            unapplied.map(|(incarnation, index)| Awaited::Unapplied(incarnation, index)),
            is_started.then_some(Awaited::Slot(next)),
            (self.wants_change() && !self.is_behind()).then_some(Awaited::NoVote(applied.members().version)),
        ];
        missing.chain(awaited_items.into_iter().flatten()).collect()
    }

    /// The first batch of a lane that keeps us from voting, and the first that keeps us from applying.
    fn first_missing(&self, incarnation: Incarnation, lane: &Lane) -> impl Iterator<Item = Awaited> {
        let claimed = self.claims().map(|status| status.held(incarnation)).max().unwrap_or(0);
        let end = lane.end().max(lane.decided()).max(claimed);
        let applied = self.history.applied().cut.count(incarnation);
        let to_vote = Some(lane.first_missing()).filter(|index| (applied..end).contains(index));
        let to_apply = lane.gaps(applied.min(end)..end).next().map(|gap| gap.start);
        // Once our next slot is retired, only a catch-up lets us apply again, so its batches are not worth requesting.
        let to_apply = to_apply.filter(|index| Some(*index) != to_vote && !self.has_retired_next_slot());
        let to_apply = to_apply
            .filter(|index| !self.is_catch_up_flowing() && !self.is_batch_spilled(incarnation, *index));
        [to_vote, to_apply].into_iter().flatten().map(move |index| Awaited::Missing(incarnation, index))
    }
}

/// Hedges against each first proposer in turn, until it is our turn or the era is symmetric, and proposes.
fn propose_everything(moves: &mut Moves) {
    while moves.oldest_uncovered().is_some() {
        let number = moves.tip.number;
        match moves.tip.era.first() {
            None => moves.propose(None),
            Some(_) if moves.may_open() => {
                moves.extend_lane(Some(Opening { limit: moves.proposable(), next_order: None }))
            }
            Some(_) => moves.hedge(),
        }
        if moves.tip.number == number {
            return;
        }
    }
}
