//! What agreement does when its disk has little space. The caller keeps the budget.

use bytes::Bytes;

use super::Agreement;
use crate::batch;
use crate::cut::Incarnation;
use crate::disk_space::DiskSpace;
use crate::limits::{COMMAND_BYTES_MAX, FLUSH_BYTES_MAX, UNSYNCED_BYTES_MAX};
use crate::members::{DiskId, MemberId};
use crate::retirement::durable_at_majority;

impl Agreement {
    /// Says what the disk can still take. Until the first call it can take anything.
    pub fn handle_disk_space(&mut self, room: DiskSpace) {
        self.disk_space = room;
    }

    pub(super) fn wal_has_space(&self) -> bool {
        self.wal.unsynced_bytes() < UNSYNCED_BYTES_MAX && self.wal_takes(self.refused_batch_bytes)
    }

    fn wal_takes(&self, bytes: u64) -> bool {
        self.wal.unsynced_bytes() + bytes < self.disk_space.wal_bytes
    }

    /// The records that are on their way to the WAL. The disk must keep space for them: the WAL is written in order,
    /// and only a later record can free any of it.
    pub fn unsynced_bytes(&self) -> u64 {
        self.wal.unsynced_bytes()
    }

    /// Whether the disk has no space for a peer's batch, or for our own next ones.
    pub fn is_out_of_space(&self) -> bool {
        let own_bytes = self.own.queued_bytes().min(FLUSH_BYTES_MAX + COMMAND_BYTES_MAX);
        !self.wal_takes(self.refused_batch_bytes.max(own_bytes as u64))
    }

    /// Whether the disk can take a peer's batch of this size. If not, it counts as out of space until it could.
    pub(super) fn pays_for_batch(&mut self, bytes: usize) -> bool {
        let fits = self.wal_takes(bytes as u64);
        self.refused_batch_bytes = if fits { 0 } else { bytes as u64 };
        fits
    }

    /// Whether a copy of the state will make up for this batch.
    pub(super) fn is_left_to_catch_up(&self, incarnation: Incarnation, index: u64) -> bool {
        self.disk_space.must_catch_up
            && self.lanes.get(incarnation).is_some_and(|lane| index < lane.applied_somewhere())
    }

    /// Whether this peer's store has synced a slot that ours has not been given.
    pub fn is_store_passed_by(&self, id: MemberId) -> bool {
        self.peers.get(id).is_some_and(|peer| Some(peer.report.durable.slot) > self.store.delivered())
    }

    /// Whether we hear a voter that cannot vote. If it has lost its disk, only a slot decided without it can change that.
    pub fn is_peer_waiting_for_vote(&self) -> bool {
        self.claims().any(|status| {
            !status.voting && self.members().voters().any(|(id, _)| id == status.incarnation.member)
        })
    }

    /// Votes go on without any new batch, and so could take the space that is needed to free the WAL. They stop once this
    /// much is on its way to it.
    ///
    /// With no place in the log we can free nothing of the WAL. Once that has no space for batches we add nothing to it, or the
    /// small records would in the end take the space for the copy that gives us a place.
    pub(super) fn vote_bytes(&self) -> u64 {
        if !self.applied().known && self.is_out_of_space() { 0 } else { self.disk_space.vote_bytes }
    }

    pub(super) fn is_wal_frozen(&self) -> bool {
        self.wal.unsynced_bytes() >= self.vote_bytes()
    }

    /// Whether the voters' disks have space for the votes of one more slot. A replica that lags goes by its peers, so that
    /// it can still hedge where they need it to.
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

    /// The commands of such a slot.
    pub fn slot_commands(&self, number: u64) -> impl Iterator<Item = Bytes> {
        let slot = self.history.get(number);
        slot.into_iter().flat_map(|slot| batch::commands(&slot.batches)).map(|(_, command)| command)
    }

    /// The last slot that we could do without: our own store has synced it, or a majority of the others have.
    pub fn stored_slot(&self) -> u64 {
        let by_majority =
            durable_at_majority(self.members(), &self.peers, false).map_or(0, |point| point.slot);
        by_majority.max(self.retirement.retired().slot)
    }

    /// Whether a majority of the voters, not counting us, have synced all that our store was given, and every
    /// retained entry up to `position`. Nothing that is acknowledged then depends on our store.
    ///
    /// Replicas cannot all give up their stores on each other's word. Stores are ranked by their slot, then by their log,
    /// and then by their member's ID, and each needs a majority that ranks above it.
    ///
    /// Until the log names our disk we are among the minority that may be lost, so one voter that is ahead is enough.
    pub fn is_store_redundant(&self, position: u64) -> bool {
        self.stores_above(position).count() >= self.members().quorum()
            || (self.lacks_vote() && self.stores_above(position).any(|id| self.is_store_passed_by(id)))
    }

    /// The voters whose stores [rank above ours](Self::is_store_redundant), and have all that they retain up to `position`.
    pub fn stores_above(&self, position: u64) -> impl Iterator<Item = MemberId> {
        let ours = (self.store.delivered(), self.store.coverage(true).whole_to, self.me());
        self.ranks_of_stores(position).filter(move |theirs| *theirs > ours).map(|(.., id)| id)
    }

    /// The same, whatever their rank.
    pub fn stores_through(&self, position: u64) -> impl Iterator<Item = MemberId> {
        self.ranks_of_stores(position).map(|(.., id)| id)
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
