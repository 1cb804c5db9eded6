//! Which records of the WAL may be deleted, and getting purged values out of it.
//!
//! The WAL deletes only whole segments, which on a quiet cluster would take months. And a purged value can be anywhere in it:
//! in an applied batch, in a retry that is decided long after the purge, or in a dead replica's batch that is never decided.
//! So once the log has had a purge, the WAL is *cleared* in rounds, for as long as anything is written to it. A round begins a
//! new segment, and ends once every record before that is given up.
//!
//! An undecided batch holds its segment back until it is decided. If the log stands still, as it does without a majority, such
//! batches are moved to a new segment. That happens once for each standstill, so it adds nothing to the load of a working cluster.

use super::Agreement;
use crate::cut::{Cut, Incarnation, Prefix};
use crate::limits::{ABANDONED_AFTER, CLEARING_INTERVAL};
use crate::wal::Record;

impl Agreement {
    /// The log has had a purge, so from now on no value stays in the WAL for longer than it is needed.
    pub fn handle_purged(&mut self) {
        self.clearing.due_at.get_or_insert(self.now);
    }

    pub(super) fn clear_wal(&mut self) {
        if self.clearing.due_at.is_none_or(|due| self.now < due)
            || self.is_wal_frozen()
            || self.is_out_of_space()
        {
            return;
        }
        self.clearing.due_at = Some(self.now + CLEARING_INTERVAL);
        self.note_voted_batches();
        let (now, own) = (self.now, self.incarnation());
        let has_dropped = self.lanes.drop_unheld(|incarnation, lane| {
            let is_abandoned = incarnation != own
                && now >= lane.grew_at() + ABANDONED_AFTER
                && !self.peers.claims(now).any(|status| status.incarnation == incarnation);
            // What a peer holds will be proposed, and we would only have to fetch it again.
            is_abandoned.then(|| self.peers.claims(now).map(|it| it.held(incarnation)).max().unwrap_or(0))
        });
        if has_dropped {
            (self.clearing.clean_end, self.clearing.moved_at) = (None, None);
        }
        let is_stalled = self.note_progress();
        if is_stalled && self.is_clearing() && self.can_move_undecided() {
            self.clearing.moved_at = Some(self.applied().slot);
            let settled = self.settled_batches();
            self.begin_round(|this| this.lanes.rewrite_beyond(&settled, &mut this.wal));
        } else if self.is_clearing() {
            // Without a majority a round may wait for days, and must not fill the disk meanwhile.
            match self.oldest_needed_record() {
                Some(oldest) if oldest < self.clearing.goal.number => self.wal.hurry(),
                oldest => self.release_wal(oldest),
            }
        } else if self.clearing.clean_end != Some(self.wal.end().number) {
            self.begin_round(|_| ());
        }
    }

    /// `rewrite` may add records to the new segment before the older ones are given up.
    fn begin_round(&mut self, rewrite: impl FnOnce(&mut Self)) {
        // Records that are still on their way may share the new segment.
        let is_synced = self.wal.unsynced_bytes() == 0;
        self.clearing.goal = self.wal.end();
        self.wal.begin_segment();
        rewrite(self);
        self.trim_wal();
        self.clearing.clean_end = is_synced.then(|| self.wal.end().number);
    }

    /// Returns whether every applied slot was retired by the last call already, and all records of that time are synced.
    fn note_progress(&mut self) -> bool {
        let seen = self.clearing.seen.replace((self.retirement.retired().slot, self.wal.end()));
        seen.is_some_and(|(retired, end)| {
            retired == self.applied().slot && self.wal.unsynced_bytes() <= self.wal.bytes_since(end)
        })
    }

    /// The copies leave half of the WAL's space, so that they keep no new batch out.
    fn can_move_undecided(&self) -> bool {
        self.clearing.moved_at != Some(self.applied().slot)
            && !self.is_behind()
            && self.spilled_ranges.is_empty()
            && self.wal.unsynced_bytes() + self.lanes.bytes_beyond(&self.settled_batches())
                < self.disk_space.wal_bytes / 2
    }

    fn is_clearing(&self) -> bool {
        self.wal.keep_from() < self.clearing.goal.number
    }

    pub(super) fn trim_wal(&mut self) {
        let retired = self.retirement.retired().slot;
        self.recorder.retire(retired);
        self.spilled_ranges.retire(retired, retired);
        self.note_voted_batches();
        let oldest = self.oldest_needed_record();
        self.release_wal(oldest);
    }

    fn note_voted_batches(&mut self) {
        let named = self.recorder.prefixes().chain(self.spilled_ranges.prefixes());
        named.for_each(|prefix| self.lanes.note_voted(prefix));
    }

    /// The oldest record that must stay, once those that would stay for ever have been written again.
    fn oldest_needed_record(&mut self) -> Option<u64> {
        let (settled, room) = (self.settled_batches(), self.disk_space.wal_bytes);
        let since_goal = self.is_clearing().then(|| self.wal.bytes_since(self.clearing.goal));
        let rewrite_after_bytes =
            (self.retirement.history_bytes() as u64).min(room / 4).min(since_goal.unwrap_or(u64::MAX));
        // A copy of a register frees nothing while an older batch stays, and a standstill would add one every round.
        let forced_before = since_goal.map(|_| self.lanes.oldest_fixed_record(&settled).unwrap_or(u64::MAX));
        let registers = self.recorder.oldest_record(
            self.history.applied().slot,
            &mut self.wal,
            rewrite_after_bytes,
            forced_before,
            room,
        );
        if self.spilled_ranges.is_empty() {
            self.lanes.rewrite_pinning(&settled, registers, &mut self.wal, room);
        }
        let staying =
            registers.map(|place| place.number).into_iter().chain(self.spilled_ranges.oldest_record()).min();
        self.lanes.oldest_record(&settled, staying, &mut self.wal, rewrite_after_bytes, room)
    }

    /// The batches that need no record. A cut forgets a removed member's lane, so that is sealed here, once the slot that
    /// removed it is retired.
    fn settled_batches(&self) -> Cut {
        let (applied, retired) = (self.applied(), self.retirement.retired());
        let is_removed = |member| retired.slot >= self.history.members_since() && applied.was_removed(member);
        let removed = self.lanes.iter().map(|(lane, _)| lane.member).filter(|member| is_removed(*member));
        let last = removed.map(|member| Incarnation { member, generation: u64::MAX, nonce: u64::MAX });
        retired.cut.prefixes().chain(last.map(|incarnation| Prefix { incarnation, count: 1 })).collect()
    }

    /// Gives up the records before the `oldest` that is needed, and writes again what they said of the disk.
    fn release_wal(&mut self, oldest: Option<u64>) {
        let base = self.write_base();
        self.wal.add_standing(self.identity.standing);
        self.write_unproven_start();
        self.wal.add_urgent(&Record::VoteCounts(self.vote_counts.take_record()));
        self.wal.release_before(oldest.unwrap_or(base.number));
    }
}
