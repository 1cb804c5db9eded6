use super::*;
use crate::limits::{HISTORY_SLOTS_MAX, LANES_MAX, SLOTS_MAX};
use crate::peer::Mark;
use crate::slot::Register;
use crate::wal::Retired;

/// The peer says that its store has synced this slot.
fn report(replica: &mut Replica, status: Status, slot: u64) {
    let member = status.run.member;
    replica.hear(status);
    replica.peers.sender(NOW, member).unwrap().report.durable = Retired { slot, cut: cut(LANE, slot) };
}

fn retired(replica: &mut Replica) -> u64 {
    replica.retire();
    replica.retired.slot
}

/// The first slot of the history, which must be that of the first batch too.
fn first_kept(replica: &mut Replica) -> u64 {
    replica.retire();
    let first = replica.history.first_number();
    assert_eq!(replica.lanes.bytes, replica.history.bytes, "batches and slots go together");
    first
}

#[test]
fn a_replica_that_is_behind_frees_what_a_majority_of_the_voting_disks_has_synced() {
    let mut replica = founder(5);
    replica.apply_through(1);
    replica.keep(&batch(LANE, 2), None);
    let ahead = |member| Status { history_from: 50, ..status(member, 60) };
    report(&mut replica, ahead(1), 10);
    report(&mut replica, ahead(2), 30);
    report(&mut replica, Status { disk: DiskId(99), ..ahead(3) }, 40);
    assert_eq!(retired(&mut replica), 0);
    report(&mut replica, ahead(4), 20);
    assert_eq!((retired(&mut replica), replica.history.len(), replica.lanes.bytes), (10, 0, 0));
    replica.settings.history_bytes = 0;
    replica.keep(&batch(LANE, 50), None);
    report(&mut replica, ahead(3), 40);
    assert_eq!(retired(&mut replica), 20);
    report(&mut replica, ahead(3), 0);
    assert_eq!(retired(&mut replica), 20, "what is retired stays so");
}

/// A founder of three that is behind, and has heard slots 11 to 40 go by and be synced.
fn listening(history_batches: usize) -> Replica {
    let mut replica = founder(3);
    replica.settings.history_bytes = history_batches * batch(LANE, 0).memory_bytes();
    for slot in 10..=40 {
        replica.keep(&batch(LANE, slot - 1), None);
        replica.decide(after(slot - 1).next_slot(), value(LANE, slot));
        for member in [1, 2] {
            report(&mut replica, Status { history_from: 5, ..status(member, slot) }, slot);
        }
        replica.retire();
    }
    replica
}

#[test]
fn a_copy_that_is_old_when_it_arrives_goes_on_with_the_slots_heard_meanwhile() {
    let mut replica = listening(25);
    assert_eq!(replica.retired.slot, 15, "it keeps a history's worth, and no more");
    replica.restore(NOW, after(15));
    assert_eq!(replica.behind(), None);
    replica.apply();
    assert_eq!(replica.deliver_all(), 25);
    replica.retire();
    assert!(replica.deferred.is_empty());

    let mut replica = listening(25);
    replica.restore(NOW, after(14));
    assert!(replica.behind().is_some());
}

#[test]
fn a_replica_that_is_behind_keeps_no_more_slots_than_a_history_has() {
    let mut replica = listening(1000);
    assert_eq!(replica.retired.slot, 10);
    assert_eq!((retired(&mut replica), replica.deferred.len()), (10, 30), "each point is noted once");
    let far = 20 + HISTORY_SLOTS_MAX as u64;
    for member in [1, 2] {
        report(&mut replica, Status { history_from: 5, ..status(member, far) }, far);
    }
    assert_eq!((0..30).map(|_| retired(&mut replica)).last(), Some(20));
}

#[test]
fn it_waits_for_its_own_store_until_memory_is_short() {
    let lagging = |slots| {
        let mut replica = founder(3);
        replica.apply_through(slots);
        [1, 2].into_iter().for_each(|member| report(&mut replica, status(member, slots), 3));
        replica
    };
    let mut replica = lagging(4);
    replica.settings.history_bytes = replica.history.bytes - 1;
    assert_eq!(retired(&mut replica), 0);
    replica.settings.history_bytes = replica.history.bytes;
    (4..20).for_each(|index| replica.keep(&batch(LANE, index), None));
    assert_eq!(retired(&mut replica), 0, "retiring would free no unapplied batch");
    (replica.settings.history_bytes, replica.own.unapplied_bytes) = (0, replica.lanes.bytes);
    assert_eq!(retired(&mut replica), 0, "the batches may be our own");
    replica.own.unapplied_bytes = 0;
    assert_eq!(retired(&mut replica), 3);
    replica.handle_durable(4);
    assert_eq!(retired(&mut replica), 4);

    let mut replica = lagging(SLOTS_MAX as u64 / 2 + 1);
    assert_eq!(retired(&mut replica), 3);
    replica.handle_durable(replica.history.applied.slot);
    replica.retire();
    assert_eq!(replica.history.len(), HISTORY_SLOTS_MAX);
}

#[test]
fn the_history_keeps_its_size_and_what_a_current_peer_still_needs() {
    let mut replica = founder(3);
    replica.apply_through(6);
    replica.handle_durable(5);
    assert_eq!(first_kept(&mut replica), 1);
    replica.settings.history_bytes = replica.history.bytes / 6 * 5;
    assert_eq!(first_kept(&mut replica), 2);
    replica.settings.history_bytes = 0;
    replica.hear(status(1, 3));
    replica.hear(Status { current: false, ..status(2, 0) });
    assert_eq!(first_kept(&mut replica), 4);
    replica.hear(status(1, 6));
    assert_eq!(first_kept(&mut replica), 6, "only a synced store frees a slot");
}

#[test]
fn a_jump_frees_the_batches_that_it_passed() {
    let mut replica = founder(3);
    replica.apply_through(2);
    replica.restore(NOW, after(5));
    replica.apply_through(6);
    replica.handle_durable(5);
    assert_eq!(first_kept(&mut replica), 6);
}

#[test]
fn a_trimmed_wal_keeps_the_marks_and_every_vote_and_batch_beyond_the_store() {
    for vote_first in [false, true] {
        let mut replica = founder(3);
        replica.marks.merge(DiskId(1), Mark::new(LANE, 0..5), DiskId(0));
        replica.apply_through(1);
        let (mut records, open) = (replica.sync(), after(1).next_slot());
        let keep_from = 1 + records.len() as u64;
        for votes in [vote_first, !vote_first] {
            match votes {
                true => replica.recorder.vote(NOW, open, &mut replica.wal, |register| register.open(None)),
                false => replica.keep(&batch(LANE, 1), None),
            }
        }
        replica.handle_durable(1);
        replica.retire();
        records = replica.sync();
        assert_eq!(replica.wal.keep_from, keep_from);
        replica.retire();
        assert!(replica.sync().is_empty(), "nothing more was retired");

        let restarted = start(after(1), keep_from, records);
        assert_eq!(restarted.recorder.get(open).unwrap().synced, Register::opened(None));
        assert!(restarted.lanes.holds(&cut(LANE, 2)) && restarted.marks.get(DiskId(1)).is_some());
    }
}

#[test]
fn a_peer_that_restarts_again_and_again_does_not_fill_the_table_of_lanes() {
    let mut replica = founder(3);
    for slot in 1..=2 * LANES_MAX as u64 {
        replica.keep(&batch(run(1, slot), 0), None);
        replica.decide(replica.history.applied.next_slot(), value(run(1, slot), 1));
        replica.apply();
        assert_eq!(replica.deliver_all(), 1, "run {slot} found no room");
        replica.handle_durable(slot);
        replica.retire();
    }
}

#[test]
fn our_commands_wait_while_the_table_has_no_room_for_our_lane() {
    let mut replica = founder(3);
    (1..=LANES_MAX as u64).for_each(|generation| replica.keep(&batch(run(1, generation), 0), None));
    replica.submit(NOW, 0, "command".into()).unwrap();
    replica.tick(Duration::from_secs(1));
    assert!(replica.own.has_queued(), "a batch was made that nobody keeps");
}

#[test]
fn the_batches_of_a_retired_slot_stay_while_the_history_has_it() {
    let mut replica = founder(3);
    replica.apply_through(2);
    replica.handle_durable(1);
    assert_eq!(first_kept(&mut replica), 1);
}
