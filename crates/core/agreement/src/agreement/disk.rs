//! How agreement behaves when the disk is nearly full. The caller keeps the disk budget.

use bytes::Bytes;

use super::Agreement;
use crate::batch::{self, Weigh};
use crate::cut::Incarnation;
use crate::disk_space::DiskSpace;
use crate::limits::{COMMAND_BYTES_MAX, FLUSH_BYTES_MAX, UNSYNCED_BYTES_MAX};
use crate::members::{DiskId, MemberId};
use crate::retirement::durable_at_majority;

impl Agreement {
    /// Sets the disk's limits. Until the first call there are none.
    pub fn handle_disk_space(&mut self, room: DiskSpace) {
        self.disk_space = room;
        self.retirement.set_slack(room.slack_bytes);
    }

    /// See [`DiskSpace::declines_batches`]. A replica with an empty store does too once its memory for them is full, since it
    /// can free none before its catch-up ends.
    pub fn declines_batches(&self) -> bool {
        self.disk_space.declines_batches || (!self.applied().known && !self.has_room_for_batches())
    }

    /// The last slot that we have dropped before our store was given it, or 0.
    pub fn dropped_slot(&self) -> u64 {
        let retired = self.retirement.retired().slot;
        if self.store.delivered().is_some_and(|slot| slot < retired) { retired } else { 0 }
    }

    pub(super) fn wal_has_space(&self) -> bool {
        self.wal.unsynced_bytes() < UNSYNCED_BYTES_MAX && self.wal_takes(self.refused_batch_bytes)
    }

    fn wal_takes(&self, bytes: u64) -> bool {
        self.wal.unsynced_bytes() + bytes < self.disk_space.wal_bytes
    }

    /// The size of the records that are queued for the WAL or not yet synced. The disk must keep space for all of them,
    /// because the WAL is written in order and only a later record can free any of it.
    pub fn unsynced_bytes(&self) -> u64 {
        self.wal.unsynced_bytes()
    }

    /// The memory of the decided slots that our store has yet to apply or to sync. `None` if it must copy a peer instead.
    pub fn unstored_bytes(&self) -> Option<usize> {
        (!self.is_behind()).then(|| self.history.bytes_after(self.store.durable().slot))
    }

    /// Whether the disk has no space for a peer's batch, or for our own next ones.
    pub fn is_out_of_space(&self) -> bool {
        let own_bytes = self.own.queued_bytes().min(FLUSH_BYTES_MAX + COMMAND_BYTES_MAX);
        !self.wal_takes(self.refused_batch_bytes.max(own_bytes as u64))
    }

    /// Whether the disk can take a peer's batch of this size. After a refusal, the disk counts as out of space until a
    /// batch of that size would fit.
    pub(super) fn pays_for_batch(&mut self, bytes: usize) -> bool {
        let fits = self.wal_takes(bytes as u64);
        self.refused_batch_bytes = if fits { 0 } else { bytes as u64 };
        fits
    }

    /// Whether this batch can be dropped because the pending catch-up will cover it.
    pub(super) fn is_left_to_catch_up(&self, incarnation: Incarnation, index: u64) -> bool {
        self.disk_space.must_catch_up
            && self.lanes.get(incarnation).is_some_and(|lane| index < lane.applied_somewhere())
    }

    /// Whether this peer's store has synced a slot that ours has not been given.
    pub fn is_store_passed_by(&self, id: MemberId) -> bool {
        self.peers.get(id).is_some_and(|peer| Some(peer.report.durable.slot) > self.store.delivered())
    }

    /// Whether a listed voter reports that it cannot vote. If it has lost its disk, it regains its vote only through a
    /// slot that the others decide.
    pub fn is_peer_waiting_for_vote(&self) -> bool {
        self.claims().any(|status| {
            !status.voting && self.members().voters().any(|(id, _)| id == status.incarnation.member)
        })
    }

    /// The limit on unsynced WAL bytes above which this replica stops voting. Votes continue even without new batches,
    /// so they could otherwise use up the space that is needed to trim the WAL.
    ///
    /// A replica with an empty store cannot trim its WAL at all. Once batches no longer fit, its limit is zero, or
    /// small records would in the end use up the space for its catch-up.
    pub(super) fn vote_bytes(&self) -> u64 {
        if !self.applied().known && self.is_out_of_space() { 0 } else { self.disk_space.vote_bytes }
    }

    pub(super) fn is_wal_frozen(&self) -> bool {
        self.wal.unsynced_bytes() >= self.vote_bytes()
    }

    /// Whether the voters' disks have space for the votes of one more slot. A lagging replica counts from its peers'
    /// applied slot, so that it can still hedge when they need its vote.
    pub(super) fn has_room_for_tip(&self) -> bool {
        let is_within =
            |applied: u64| self.tip.number <= applied.saturating_add(self.disk_space.open_slots_max);
        is_within(self.applied().slot) || self.claims().any(|status| is_within(status.applied))
    }

    /// Whether we may vote, and have the space to.
    pub(super) fn can_vote(&self) -> bool {
        self.identity.may_vote() && !self.is_wal_frozen()
    }

    /// The slot that [`Self::poll_applied`] would give.
    pub fn next_slot_for_store(&self) -> Option<u64> {
        self.store.next_slot(&self.history).map(|slot| slot.id.number)
    }

    /// The size of a slot that the store has yet to be given.
    pub fn slot_bytes(&self, number: u64) -> usize {
        let batches = self.history.get(number).into_iter().flat_map(|slot| &slot.batches);
        batches.map(|batch| batch.encoded.len()).sum()
    }

    /// The sum of what `weigh` gives for the commands of such a slot.
    pub fn slot_weight(&self, number: u64, weigh: Weigh) -> u64 {
        self.history.get(number).map_or(0, |slot| batch::weight(&slot.batches, weigh))
    }

    /// Does a batch's part of [`Self::slot_weight`] in advance, which is cheap for one that has just arrived.
    pub fn weigh_batch(&self, incarnation: Incarnation, index: u64, weigh: Weigh) {
        self.lanes
            .get(incarnation)
            .and_then(|lane| lane.get(index))
            .inspect(|held| held.batch().weigh(weigh));
    }

    /// The commands of a slot that the store has yet to be given.
    pub fn slot_commands(&self, number: u64) -> impl Iterator<Item = impl AsRef<[u8]> + Into<Bytes>> {
        let slot = self.history.get(number);
        slot.into_iter().flat_map(|slot| batch::commands(&slot.batches)).map(|(_, command)| command)
    }

    /// The last slot that this replica need not keep: either its own store or a majority of the other stores have
    /// synced it.
    pub fn stored_slot(&self) -> u64 {
        let by_majority =
            durable_at_majority(self.members(), &self.peers, false).map_or(0, |point| point.slot);
        by_majority.max(self.retirement.retired().slot)
    }

    /// Whether a majority of the voters, not counting us, have synced all that our store was given, and every
    /// retained entry up to `position`. Nothing that is acknowledged then depends on our store.
    ///
    /// Replicas must not all discard their stores while relying on each other. So stores are ranked by slot, then by
    /// how much of the log they hold, and a store is redundant only if a majority ranks above it. `wins_tie` says
    /// whether a peer whose store equals ours does.
    ///
    /// A disk that has no vote yet already counts among the minority that may be lost, so for it one voter that is
    /// ahead is enough.
    pub fn is_store_redundant(&self, position: u64, wins_tie: impl Fn(MemberId) -> bool) -> bool {
        let above = || self.stores_above(position, &wins_tie);
        above().count() >= self.members().quorum()
            || (self.lacks_vote() && above().any(|id| self.is_store_passed_by(id)))
    }

    /// The voters whose stores [rank above ours](Self::is_store_redundant), and have all that they retain up to `position`.
    pub fn stores_above(
        &self,
        position: u64,
        wins_tie: impl Fn(MemberId) -> bool,
    ) -> impl Iterator<Item = MemberId> {
        let ours = (self.store.delivered(), self.store.coverage(true).whole_to, false);
        let is_above = move |&(slot, whole_to, id): &(_, _, _)| (slot, whole_to, wins_tie(id)) > ours;
        self.ranks_of_stores(position).filter(is_above).map(|(.., id)| id)
    }

    fn ranks_of_stores(&self, position: u64) -> impl Iterator<Item = (Option<u64>, u64, MemberId)> {
        let rank = move |(id, disk): (MemberId, DiskId)| {
            let peer = self.peers.get(id)?;
            let whole_to = peer.report.coverage.whole_to;
            let counts =
                peer.has_voting_disk(disk) && !self.handshakes.has_diverged(id) && whole_to >= position;
            counts.then_some((Some(peer.report.durable.slot), whole_to, id))
        };
        self.members().voters().filter_map(rank)
    }
}
