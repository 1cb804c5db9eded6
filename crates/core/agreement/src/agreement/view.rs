//! The read-only view of agreement, for strategies and checkers. It exposes no register.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use super::{Agreement, Tip};
use crate::checkpoint::Checkpoint;
use crate::cut::{Cut, Incarnation, Prefix};
use crate::era::SlotId;
use crate::forks::{Fork, Witnesses};
use crate::lane::Lanes;
use crate::limits::{HELD_BYTES_MAX, UNSYNCED_OF_PEERS_BYTES_MAX};
use crate::members::{DiskId, MemberId, Members};
use crate::message::Status;
use crate::slot::Step;

/// The synced votes of a disk. Peers may have seen them, so they must survive a restart.
#[derive(Clone, Debug)]
pub struct Votes {
    /// The ID under which it votes, which is synced once [`Agreement::synced_votes`] is known.
    pub disk: DiskId,
    /// Slots up to here need no register any more.
    pub retired_slot: u64,
    /// The step of each synced register, by slot and era.
    pub steps: BTreeMap<(u64, u64), Step>,
}

/// The batches that a replica's synced votes rest on, for a checker.
#[derive(Clone, Debug)]
pub struct VotedBatches {
    /// The ID under which it votes. Nothing rests on the votes of an ID that it has given up.
    pub disk: DiskId,
    /// The batches that no vote needs any more.
    pub retired: Cut,
    /// For each lane, the batches that a synced register names and that are not retired.
    pub named: BTreeMap<Incarnation, Range<u64>>,
    /// The named batches that the replica has. It may have voted without those that a peer had applied.
    pub held: BTreeSet<(Incarnation, u64)>,
    /// The held batches that are also synced.
    pub synced: BTreeSet<(Incarnation, u64)>,
}

impl Agreement {
    /// Which member we are.
    pub fn me(&self) -> MemberId {
        self.incarnation().member
    }

    /// Our present incarnation.
    pub fn incarnation(&self) -> Incarnation {
        self.own.end().incarnation
    }

    /// Where we stand after the last slot that we have applied.
    pub fn applied(&self) -> &Checkpoint {
        self.history.applied()
    }

    /// The members, as of that slot.
    pub fn members(&self) -> &Members {
        self.applied().members()
    }

    /// The peers that we exchange messages with.
    pub fn peers(&self) -> impl Iterator<Item = MemberId> + '_ {
        self.peers.ids()
    }

    pub(super) fn claims(&self) -> impl Iterator<Item = &Status> + Clone {
        self.peers.claims(self.now)
    }

    /// The ID under which our disk votes, or will.
    pub fn disk(&self) -> DiskId {
        self.identity.disk()
    }

    /// Whether our disk has been confirmed, so that we may change our registers.
    pub fn may_vote(&self) -> bool {
        self.identity.may_vote()
    }

    /// Whether a majority of the voters, other than this member, are voting as far as we can hear.
    pub(super) fn has_majority_without(&self, id: MemberId) -> bool {
        self.has_majority_among(|voter| voter != id)
    }

    pub(super) fn has_majority_among(&self, counts: impl Fn(MemberId) -> bool) -> bool {
        let votes = |voter| match voter == self.me() {
            true => self.is_counted(),
            false => {
                self.handshakes.listens_to(voter)
                    && self.claims().any(|status| status.incarnation.member == voter && status.is_counted())
            }
        };
        self.members().voters().filter(|(voter, _)| counts(*voter) && votes(*voter)).count()
            >= self.members().quorum()
    }

    /// Whether our votes count in the era in force.
    pub fn is_voter(&self) -> bool {
        let is_named = self.members().get(self.me()).is_some_and(|us| us.disk == Some(self.identity.disk()));
        self.may_vote() && is_named
    }

    /// See [`Status::is_counted`](crate::message::Status::is_counted).
    pub(super) fn is_counted(&self) -> bool {
        self.is_voter() && self.identity.has_waited()
    }

    /// Whether we are a member with a sound disk that the members do not name yet.
    pub fn lacks_vote(&self) -> bool {
        self.identity.has_waited() && !self.is_voter() && self.applied().is_member(self.me())
    }

    /// How many votes our disk has synced, as we tell our peers. It is `None` just after a start.
    pub fn synced_votes(&self) -> Option<u64> {
        self.own_vote_count().map(|count| count.votes.end)
    }

    /// Our synced votes, for a checker.
    pub fn votes(&self) -> Votes {
        let steps = self.recorder.synced_steps().map(|(slot, step)| ((slot.number, slot.era.0), step));
        let retired_slot = self.retirement.retired().slot;
        Votes { disk: self.identity.disk(), retired_slot, steps: steps.collect() }
    }

    /// The batches that our synced votes depend on, for a checker.
    pub fn voted_batches(&self) -> VotedBatches {
        let mut named = BTreeMap::new();
        for Prefix { incarnation, count } in self.recorder.synced_prefixes() {
            let retired = self.retirement.retired().cut.count(incarnation);
            // We may have retired slots that we have yet to apply. A lane that has left the cut in those is a removed member's.
            let has_left = self.has_retired_next_slot()
                && self.applied().cut.of(incarnation.member).is_some()
                && self.retirement.retired().cut.of(incarnation.member).is_none();
            if retired < count && !self.applied().was_removed(incarnation.member) && !has_left {
                let range = named.entry(incarnation).or_insert(retired..count);
                range.end = range.end.max(count);
            }
        }
        let (mut held, mut synced) = (BTreeSet::new(), BTreeSet::new());
        for (incarnation, range) in &named {
            let batches = self.lanes.get(*incarnation).into_iter().flat_map(|lane| lane.from(range.start));
            for (index, _) in batches.take_while(|(index, _)| *index < range.end) {
                held.insert((*incarnation, index));
                synced.extend(
                    self.lanes.is_synced(*incarnation, index, &self.wal).then_some((*incarnation, index)),
                );
            }
        }
        let retired = self.retirement.retired().cut.clone();
        VotedBatches { disk: self.identity.disk(), retired, named, held, synced }
    }

    /// The batches that we hold.
    pub fn lanes(&self) -> &Lanes {
        &self.lanes
    }

    /// The number of batches of our lane whose commands have all been given to the store.
    pub fn own_delivered(&self) -> u64 {
        self.own.delivered()
    }

    /// Our incarnation, and how many batches it has made.
    pub fn own_lane(&self) -> Prefix {
        self.own.end()
    }

    /// Whether commands are waiting to be put into batches.
    pub fn has_queued_commands(&self) -> bool {
        self.own.has_queued()
    }

    /// The size of the commands that are waiting to be put into batches.
    pub fn queued_bytes(&self) -> usize {
        self.own.queued_bytes()
    }

    /// The size of our commands that the store has not been given yet.
    pub fn unapplied_bytes(&self) -> usize {
        self.own.unapplied_bytes()
    }

    /// Whether we keep the batches that arrive.
    ///
    /// While this replica keeps applying, there is no memory limit here: each lane's owner bounds its lane, and a
    /// refusal could block the very batch that would free the rest. Once a peer has dropped our next slot, the owners
    /// may be any distance ahead, so the limit applies. With an empty store it is lower, since batches then only save a
    /// fetch after a short catch-up.
    pub fn has_room_for_batches(&self) -> bool {
        self.wal.unsynced_bytes() < UNSYNCED_OF_PEERS_BYTES_MAX && self.has_room_for_own_batches()
    }

    pub(super) fn has_room_for_own_batches(&self) -> bool {
        let held_max = if self.applied().known { HELD_BYTES_MAX } else { self.retirement.history_bytes() };
        let is_applying = || {
            self.store.delivered() == Some(self.applied().slot) && !self.is_behind() && self.outrun_by() == 0
        };
        self.wal_has_space() && (self.retirement.held_bytes(&self.lanes) < held_max || is_applying())
    }

    /// The first slot of which we know nothing.
    pub fn tip(&self) -> &Tip {
        &self.tip
    }

    /// Whether we are the tip's first proposer, and may open it. Slots in a spilled range are excluded: they are
    /// decided, and we may have forgotten that we opened one.
    pub fn may_open(&self) -> bool {
        self.tip.is_open
            && self.tip.era.first() == Some(self.incarnation())
            && self.spilled_ranges.spilled_range_of(self.tip.number).is_none()
    }

    /// The furthest cut that we could propose in the tip.
    pub fn proposable(&self) -> Cut {
        let mut cut = self.lanes.held();
        cut.retain(|id| self.tip.era.members.get(id).is_some());
        cut
    }

    /// The oldest batch that we could propose, and that no slot before the tip covers.
    pub fn oldest_uncovered(&self) -> Option<(Incarnation, u64)> {
        self.lanes.oldest_beyond(&self.tip.covered, &self.proposable())
    }

    /// The cut of the first undecided slot that lacks our vote, if we have its opening.
    pub fn awaited_cut(&self) -> Option<&Cut> {
        let mut slots = self.tip.undecided.iter().filter_map(|id| self.recorder.get(*id));
        Some(&slots.find(|slot| slot.register.step == 0)?.opening.as_ref()?.cut)
    }

    /// When we first heard of a slot.
    pub fn known_since(&self, id: SlotId) -> Option<Duration> {
        self.recorder.get(id).map(|slot| slot.known_since)
    }

    /// Whether a peer has hedged in the tip. No opening is known there, so any register must be a hedge.
    pub fn has_peer_hedged(&self) -> bool {
        self.recorder.get(self.tip.slot()).is_some_and(|slot| slot.has_heard_a_register())
    }

    /// The last slot that the store has been given, unless it is empty.
    pub fn delivered(&self) -> Option<u64> {
        self.store.delivered()
    }

    /// Whether [`Self::poll_applied`] has a slot that the store has the disk space to apply.
    pub fn has_slot_for_store(&self) -> bool {
        self.store.next_slot(&self.history).is_some() && !self.disk_space.is_store_stuck
    }

    /// Whether the slots that we or our store need next are gone or do not fit the WAL, so that the store must copy a peer's state.
    ///
    /// If some peer still has our next slot, no catch-up is needed for as long as its batches keep arriving. On a full
    /// downlink one slot may take seconds to arrive, and a catch-up would be slower still.
    pub fn is_behind(&self) -> bool {
        let applied = self.applied().slot;
        let store_is_behind =
            self.store.delivered().is_none_or(|slot| slot + 1 < self.history.first_number());
        let ahead = self.claims().filter(|status| status.applied > applied).count();
        let outrun_by = self.outrun_by();
        let is_recent = |at| self.now <= at + 2 * self.backstop.retry_delay();
        let is_withheld = self.is_stalled() && !self.lanes.late_batch_at().is_some_and(is_recent);
        store_is_behind
            || self.disk_space.must_catch_up
            || self.settled() > applied
            || self.is_catch_up_flowing()
            || (outrun_by > 0 && (outrun_by == ahead || is_withheld))
    }

    /// Whether this replica keeps applying slots although peers have dropped its next one. A catch-up would then be
    /// abandoned as soon as that slot was at hand.
    pub fn is_getting_on(&self) -> bool {
        let (applied, delay) = (self.applied().slot, self.backstop.retry_delay());
        let is_advancing = self.advanced_at.is_some_and(|at| self.now <= at + delay);
        self.store.delivered() == Some(applied)
            && !self.disk_space.must_catch_up
            && !self.has_retired_next_slot()
            && (is_advancing || self.spilled_ranges.is_slot_spilled(applied + 1))
    }

    /// Whether applying must pause until the store has taken its slots: the history or the disk is full, or the next
    /// slot is spilled and may be waiting for memory.
    pub fn is_waiting_for_store(&self) -> bool {
        self.retirement.is_history_over_budget(&self.history)
            || self.disk_space.is_pressed
            || self.spilled_ranges.is_slot_spilled(self.applied().slot + 1)
    }

    /// Whether we have ourselves dropped what our next slot needs, since a majority's stores have passed it.
    pub fn has_retired_next_slot(&self) -> bool {
        self.settled() > self.applied().slot
    }

    /// The last slot that our WAL has left to the stores.
    pub fn retired_slot(&self) -> u64 {
        self.retirement.retired().slot
    }

    /// How many peers have applied our next slot and can no longer hand it over.
    pub fn outrun_by(&self) -> usize {
        self.claims().filter(|status| status.history_from > self.applied().slot + 1).count()
    }

    /// Whether we have given up waiting for the peers that claim to have applied our next slot.
    pub fn is_stalled(&self) -> bool {
        self.backstop.is_withheld(self.applied().slot + 1)
    }

    /// Whether every slot that has begun is applied.
    pub fn is_idle(&self) -> bool {
        self.tip.number == self.applied().slot + 1
    }

    /// The peers whose histories differ from ours. We ignore them.
    pub fn diverged(&self) -> impl Iterator<Item = MemberId> + '_ {
        self.handshakes.diverged()
    }

    /// If this returns a fork, the caller must stop the replica and must not start it on the same data again.
    pub fn fork(&self) -> Option<Fork> {
        let Some((majority, theirs)) = self.handshakes.majority_against_us(self.now, self.members()) else {
            return self.fork_shown_by_later_member();
        };
        Some(Fork {
            slot: self.applied().slot,
            witnesses: Witnesses::Majority(majority),
            moves: [self.applied().timeline.moves(), theirs.moves()],
        })
    }
}
