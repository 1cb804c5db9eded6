//! Tracks a replica's recovery from an emptied, damaged or old disk. A new member goes through the same steps.
//!
//! Such a disk takes a new ID, and the slot in which the members name that ID is later than all that the old disk had. So
//! the store is fit to be read once it has applied that slot, and the repair is over once it has synced it and lacks no entry
//! that any member has.
//!
//! The driver then leaves a note beside the store. A store with that note may lag and skip entries, like that of any replica
//! that was away, and is not under repair for it. A crash that loses the note only makes us wait for the backfill once more.

use quorumline_store as store;

use crate::consensus::{Checkpoint, DiskId, MemberId};

/// What a replica has yet to get back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Repair {
    /// The store may lack keys that it once had, so the replica answers no read, not even a stale one.
    State,
    /// The store lacks retained entries that a peer has. The replica serves, but the operator must not give up another
    /// disk yet.
    Log,
    Done,
}

/// How the membership lists this replica.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Unnamed,
    Named(DiskId),
    Removed,
}

pub struct Repairs {
    me: MemberId,
    /// The standing as of the last slot that the store was given. It has held since the slot `since`.
    standing: Standing,
    since: u64,
    /// No other member has a vote, so there is nobody to fetch the log from.
    is_alone: bool,
    /// The store began empty or old, and has not been current since. This is tracked apart because, with an intact WAL,
    /// no change of members will mark the recovery.
    is_unplaced: bool,
    /// The slot of a readable store that we have discarded. Any later state is fit to be read, current or not.
    discarded_slot: Option<u64>,
    applied_slot: u64,
    stored: Option<store::Status>,
    /// The disk ID under which the store has once held the whole retained log.
    whole_under: Option<DiskId>,
}

impl Repairs {
    pub fn new(me: MemberId, checkpoint: &Checkpoint) -> Self {
        let mut repairs = Self {
            me,
            standing: Standing::Unnamed,
            since: 0,
            is_alone: false,
            is_unplaced: !checkpoint.is_known(),
            discarded_slot: None,
            applied_slot: 0,
            stored: None,
            whole_under: None,
        };
        repairs.handle_restored(checkpoint);
        repairs
    }

    /// The store has been given the slot that ends at this checkpoint.
    pub fn handle_given(&mut self, checkpoint: &Checkpoint) {
        let standing = match checkpoint.members().get(self.me).and_then(|member| member.disk) {
            _ if !checkpoint.is_known() => Standing::Unnamed,
            _ if checkpoint.was_removed(self.me) => Standing::Removed,
            disk => disk.map_or(Standing::Unnamed, Standing::Named),
        };
        self.is_alone = checkpoint.members().voters().all(|(id, _)| id == self.me);
        if standing != self.standing {
            (self.standing, self.since) = (standing, checkpoint.slot());
        }
    }

    pub fn handle_applied(&mut self, slot: u64) {
        self.applied_slot = slot;
        self.is_unplaced &= self.discarded_slot.is_none_or(|discarded| slot <= discarded);
    }

    pub fn handle_discarded(&mut self, slot: u64) {
        self.discarded_slot = Some(slot);
    }

    pub fn handle_restored(&mut self, checkpoint: &Checkpoint) {
        self.handle_given(checkpoint);
        self.handle_applied(checkpoint.slot());
    }

    pub fn handle_stored(&mut self, store: &store::Status) {
        self.stored = Some(*store);
    }

    pub fn handle_gone_back(&mut self) {
        self.is_unplaced = true;
    }

    pub fn handle_whole_under(&mut self, disk: DiskId) {
        self.whole_under = Some(disk);
    }

    pub fn whole_under(&self) -> Option<DiskId> {
        self.whole_under
    }

    /// We keep up with the peers, and have applied this slot.
    pub fn handle_current(&mut self, slot: u64) {
        if std::mem::take(&mut self.is_unplaced) {
            self.since = self.since.max(slot);
        }
    }

    pub fn review(&mut self, disk: DiskId) -> Repair {
        let is_named = [Standing::Named(disk), Standing::Removed].contains(&self.standing);
        if !is_named || self.is_unplaced || self.applied_slot < self.since {
            return Repair::State;
        }
        match self.stored.filter(|store| store.durable_slot >= self.since) {
            _ if self.whole_under == Some(disk) => Repair::Done,
            // Do not wait for entries that no peer has. More disks were lost than the cluster tolerates, and nothing
            // will bring them back.
            Some(store) if store.missing == store.lost || self.is_alone => {
                self.whole_under = Some(disk);
                Repair::Done
            }
            _ => Repair::Log,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::consensus::{Member, Members};

    const ME: MemberId = MemberId(1);
    const OLD: DiskId = DiskId(1);
    const NEW: DiskId = DiskId(2);

    fn members(disk: DiskId) -> Members {
        let (name, peer_address, client_address) = Default::default();
        let me = Member { id: ME, name, peer_address, client_address, disk: Some(disk) };
        let peer = Member { id: MemberId(2), disk: Some(DiskId(9)), ..me.clone() };
        Members { version: 0, list: vec![me, peer] }
    }

    /// A checkpoint whose members name `disk`. Its encoding begins with a version, and then the slot.
    fn naming(disk: DiskId, slot: u8) -> Checkpoint {
        let mut bytes = Checkpoint::genesis(members(disk)).encode().to_vec();
        bytes[1] = slot;
        Checkpoint::decode(&bytes).unwrap()
    }

    fn stored(durable_slot: u64, missing: u64) -> store::Status {
        let empty = store::Store::create(
            std::sync::Arc::new(quorumline_disk::SimDisk::new()),
            store::Limits::new(1 << 20),
            0,
            Default::default(),
        );
        store::Status { durable_slot, missing, ..empty.unwrap().status() }
    }

    #[test]
    fn an_old_disk_is_read_once_its_store_has_applied_its_new_name_and_is_ready_once_it_has_synced_the_log() {
        let mut repairs = Repairs::new(ME, &naming(OLD, 3));
        repairs.handle_whole_under(OLD);
        repairs.handle_stored(&stored(3, 0));
        assert_eq!([OLD, NEW].map(|disk| repairs.review(disk)), [Repair::Done, Repair::State]);
        repairs.handle_restored(&naming(OLD, 7));
        repairs.handle_given(&naming(NEW, 8));
        repairs.handle_given(&naming(NEW, 9));
        assert_eq!(repairs.review(NEW), Repair::State);
        repairs.handle_applied(8);
        assert_eq!(repairs.review(NEW), Repair::Log, "it was whole only before its jump");
        repairs.handle_stored(&stored(8, 5));
        assert_eq!((repairs.review(NEW), repairs.whole_under()), (Repair::Log, Some(OLD)));
        repairs.handle_stored(&stored(8, 0));
        assert_eq!((repairs.review(NEW), repairs.whole_under()), (Repair::Done, Some(NEW)));
        repairs.handle_stored(&stored(20, 5));
        assert_eq!(repairs.review(NEW), Repair::Done, "now it has only been away");
    }

    #[test]
    fn an_empty_store_beside_an_intact_wal_is_not_read_at_the_slot_of_a_source_that_lags() {
        let mut repairs = Repairs::new(ME, &Checkpoint::unknown(members(OLD)));
        repairs.handle_restored(&naming(OLD, 3));
        assert_eq!(repairs.review(OLD), Repair::State);
        repairs.handle_current(9);
        assert_eq!(repairs.review(OLD), Repair::State);
        repairs.handle_applied(9);
        assert_eq!(repairs.review(OLD), Repair::Log);
    }

    #[test]
    fn a_store_that_replaces_a_discarded_one_is_read_once_it_has_passed_that() {
        let mut repairs = Repairs::new(ME, &Checkpoint::unknown(members(OLD)));
        repairs.handle_discarded(5);
        let after_a_copy_at = |slot| {
            repairs.handle_restored(&naming(OLD, slot));
            repairs.review(OLD)
        };
        assert_eq!([4, 6].map(after_a_copy_at), [Repair::State, Repair::Log]);
    }

    #[test]
    fn a_restart_goes_on_waiting_for_the_log_unless_no_peer_has_it() {
        let mut repairs = Repairs::new(ME, &naming(NEW, 8));
        repairs.handle_stored(&stored(8, 5));
        assert_eq!(repairs.review(NEW), Repair::Log);
        repairs.handle_stored(&store::Status { lost: 4, ..stored(8, 5) });
        assert_eq!(repairs.review(NEW), Repair::Log);
        repairs.handle_stored(&store::Status { lost: 4, ..stored(8, 4) });
        assert_eq!(repairs.review(NEW), Repair::Done);
    }

    #[test]
    fn the_only_voter_waits_for_no_log() {
        let mut members = members(NEW);
        members.list.pop();
        let mut repairs = Repairs::new(ME, &Checkpoint::genesis(members));
        repairs.handle_stored(&stored(8, 5));
        assert_eq!(repairs.review(NEW), Repair::Done);
    }
}
