//! Nothing is added to the WAL that could keep it from being freed.

use super::*;
use crate::DiskSpace;

const LARGE_BYTES: usize = 10_000;
const OTHER: Incarnation = Incarnation { member: MemberId(2), generation: 1, nonce: 0 };

fn large(incarnation: Incarnation, index: u64) -> Arc<Batch> {
    Batch::new(header(incarnation, index), &[&[0; LARGE_BYTES]])
}

impl Agreement {
    fn set_wal_space(&mut self, bytes: usize) {
        self.handle_disk_space(DiskSpace { wal_bytes: bytes as u64, ..DiskSpace::default() });
    }

    fn takes(&mut self, batch: &Batch) -> bool {
        self.handle_message(self.now, batch.header.incarnation.member, &batch.encoded).unwrap();
        !self.lanes.lacks(batch.header.incarnation, batch.header.index)
    }
}

#[test]
fn a_batch_behind_a_gap_neither_overfills_the_wal_nor_keeps_it_from_being_freed() {
    for (room, is_kept) in [(LARGE_BYTES / 2, false), (2 * LARGE_BYTES, true)] {
        let mut agreement = founder(3);
        assert!(agreement.takes(&large(OTHER, 1)));
        agreement.apply_through(1);
        agreement.hedge_in(first_slot());
        let end = 1 + agreement.sync().len() as u64;
        agreement.set_wal_space(room);
        agreement.handle_durable(1);
        agreement.retire();
        let write = agreement.poll_write().unwrap();
        assert!(write.records.iter().map(Bytes::len).sum::<usize>() < room);
        assert_eq!(write.keep_from, end);
        // A batch that has left the WAL must not come to count for a vote.
        agreement.keep(&batch(OTHER, 0), None);
        assert_eq!(agreement.lanes.holds(&cut(OTHER, 2)), is_kept);
    }
}

#[test]
fn our_own_commands_wait_until_the_wal_has_space_for_all_of_them() {
    let mut agreement = voter(3, &[1]);
    agreement.submit(0, vec![0; LARGE_BYTES].into()).unwrap();
    agreement.set_wal_space(LARGE_BYTES / 2);
    assert!(agreement.batches_made(|moves| moves.extend_lane(None)).is_empty());
    assert!(agreement.is_out_of_space() && agreement.takes(&batch(LANE, 0)));
    agreement.set_wal_space(2 * LARGE_BYTES);
    assert_eq!(agreement.batches_made(|moves| moves.extend_lane(None)).len(), 1);
}

#[test]
fn a_history_of_any_size_can_be_configured() {
    let mut agreement = founder(3);
    agreement.set_history_bytes(usize::MAX);
    agreement.apply_through(2);
    agreement.hear(status(1, 0));
    agreement.handle_durable(2);
    agreement.retire();
    assert_eq!(agreement.history.len(), 2);
}

#[test]
fn a_store_that_must_catch_up_is_not_kept_from_it_by_old_batches_or_by_a_slot_that_it_cannot_take() {
    let mut agreement = founder(3);
    agreement.apply_through(1);
    agreement.lanes.note_applied(crate::Prefix { incarnation: LANE, count: 3 });
    let room = DiskSpace { must_catch_up: true, ..DiskSpace::default() };
    agreement.handle_disk_space(room);
    assert!(agreement.is_behind() && agreement.has_slot_for_store());
    assert_eq!([2, 3].map(|index| agreement.takes(&batch(LANE, index))), [false, true]);
    agreement.handle_disk_space(DiskSpace { is_store_stuck: true, ..room });
    assert!(!agreement.has_slot_for_store());
}

/// A first proposer that was passed over may have opened slots far beyond those that the log has reached.
#[test]
fn a_vote_or_a_proposal_that_the_log_never_reaches_does_not_keep_the_wal_from_being_freed() {
    let void = SlotId { number: 900, era: crate::EraId(7) };
    for (is_vote, restarts) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut agreement = founder(3);
        match is_vote {
            true => agreement.hedge_in(void),
            false => agreement.keep(&Batch::new(header(OTHER, 0), &[]), None),
        }
        agreement.keep(&large(LANE, 0), None);
        agreement.decide(first_slot(), value(LANE, 1));
        agreement.run_pipeline();
        let mut records = [vec![genesis_record(DiskId(0))], agreement.sync()].concat();
        if restarts {
            agreement = start(after(0), 0, records.clone());
            records.extend(agreement.sync());
        }
        agreement.set_wal_space(LARGE_BYTES);
        agreement.deliver_all();
        agreement.handle_durable(1);
        agreement.retire();
        let write = agreement.poll_write().unwrap();
        assert_eq!(write.keep_from, records.len() as u64, "a vote: {is_vote}, after a restart: {restarts}");
        let restarted = start(after(1), write.keep_from, write.records);
        assert_eq!(restarted.votes().steps.contains_key(&(900, 7)), is_vote);
        assert_eq!(restarted.recorder.votes(), u64::from(is_vote));
        assert_eq!(restarted.lanes.holds(&cut(OTHER, 1)), !is_vote);
    }
}

/// The store syncs one slot at a time, and the later slots' batches keep the WAL from being freed.
#[test]
fn a_batch_behind_a_gap_is_not_written_again_while_an_older_record_must_stay() {
    const SLOTS: u64 = 20;
    let mut agreement = founder(3);
    agreement.set_history_bytes(LARGE_BYTES / 2);
    agreement.apply_through(SLOTS);
    assert!(agreement.takes(&large(OTHER, 1)) && agreement.takes(&large(OTHER, 2)));
    agreement.deliver_all();
    let mut records = [vec![genesis_record(DiskId(0))], agreement.sync()].concat();
    let mut most = 0;
    for slot in 1..=SLOTS {
        agreement.handle_durable(slot);
        agreement.retire();
        let write = agreement.poll_write().unwrap();
        agreement.handle_synced(write.end);
        records.extend(write.records);
        most = records[write.keep_from as usize..].iter().map(Bytes::len).sum::<usize>().max(most);
    }
    assert!(most < 3 * LARGE_BYTES, "the WAL holds {most} bytes");
}

/// Otherwise the disk fills behind it, and has no room to vote in the slot that covers it at last.
#[test]
fn a_batch_that_no_slot_covers_does_not_keep_a_small_wal_from_being_freed() {
    const DISK_BYTES: u64 = 8 * LARGE_BYTES as u64;
    let mut agreement = founder(3);
    assert!(agreement.takes(&large(OTHER, 0)));
    let (mut records, mut keep_from) = (vec![genesis_record(DiskId(0))], 0);
    for slot in 1..=1000 {
        agreement.apply_through(slot);
        agreement.deliver_all();
        agreement.handle_durable(slot);
        agreement.retire();
        let write = agreement.poll_write().unwrap();
        agreement.handle_synced(write.end);
        records.extend(write.records);
        keep_from = write.keep_from as usize;
        let bytes = records[keep_from..].iter().map(Bytes::len).sum::<usize>() as u64;
        assert!(bytes < DISK_BYTES, "the WAL is full by slot {slot}");
        agreement.handle_disk_space(DiskSpace { wal_bytes: DISK_BYTES - bytes, ..DiskSpace::default() });
    }
    let restarted = start(after(1000), keep_from as u64, records.split_off(keep_from));
    assert!(!restarted.lanes.lacks(OTHER, 0));
}

#[test]
fn a_wal_without_space_for_votes_takes_none_and_no_decision() {
    let mut agreement = voter(3, &[1]);
    agreement.sync();
    agreement.keep(&batch(LANE, 0), None);
    agreement.handle_disk_space(DiskSpace { vote_bytes: 0, ..DiskSpace::default() });
    let (before, first) = (agreement.unsynced_bytes(), agreement.tip.slot());
    agreement.recorder.hear_opening(NOW, first, value(LANE, 1));
    agreement.play(|moves| {
        moves.hedge();
        moves.hedge_before_tip();
        moves.retry_slot(first);
    });
    agreement.decide(first, value(LANE, 1));
    agreement.play(|_| {});
    assert_eq!((agreement.applied().slot, agreement.unsynced_bytes()), (1, before));
    agreement.handle_disk_space(DiskSpace::default());
    agreement.play(|moves| moves.hedge());
    assert_eq!(agreement.recorder.votes(), 1);
}

#[test]
fn a_restart_does_not_write_the_decisions_that_it_replays_again() {
    let written_at_start = |slots| {
        let mut agreement = founder(3);
        agreement.apply_through(slots);
        let restarted = start(after(0), 0, [vec![genesis_record(DiskId(0))], agreement.sync()].concat());
        assert_eq!(restarted.applied().slot, slots);
        restarted.unsynced_bytes()
    };
    assert_eq!(written_at_start(100), written_at_start(0));
}
