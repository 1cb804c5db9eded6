//! When registers, batches and WAL records are freed.

use super::*;
use crate::limits::{
    BATCH_BYTES_MAX, HELD_BYTES_MAX, HISTORY_SLOTS_MAX, LAG_SLOTS_MAX, LANES_MAX, SLOTS_MAX,
};

/// The peer says that its store has synced this slot.
fn report(agreement: &mut Agreement, status: Status, slot: u64) {
    let (member, durable) = (status.incarnation.member.0, LogPoint { slot, cut: cut(LANE, slot) });
    agreement.hear(status);
    agreement.receive(member, &Message::Report(Report { durable, ..Report::default() }));
}

fn retired(agreement: &mut Agreement) -> u64 {
    agreement.retire();
    agreement.retirement.retired().slot
}

/// The first slot of the history, which must be that of the first batch too.
fn first_kept(agreement: &mut Agreement) -> u64 {
    agreement.retire();
    assert_eq!(agreement.lanes.bytes(), agreement.history.bytes(), "batches and slots go together");
    agreement.history.first_number()
}

#[test]
fn a_replica_that_is_behind_frees_what_a_majority_of_the_voting_disks_has_synced() {
    let mut agreement = founder(5);
    agreement.apply_through(1);
    agreement.keep(&batch(LANE, 2), None);
    let ahead = |member| Status { history_from: 50, ..status(member, 60) };
    report(&mut agreement, ahead(1), 10);
    report(&mut agreement, ahead(2), 30);
    report(&mut agreement, Status { disk: DiskId(99), voting: false, ..ahead(3) }, 40);
    assert_eq!(retired(&mut agreement), 0);
    report(&mut agreement, ahead(4), 20);
    assert_eq!((retired(&mut agreement), agreement.history.len(), agreement.lanes.bytes()), (10, 0, 0));
    agreement.set_history_bytes(0);
    agreement.keep(&batch(LANE, 50), None);
    report(&mut agreement, ahead(3), 40);
    assert_eq!(retired(&mut agreement), 20);
    report(&mut agreement, ahead(3), 0);
    assert_eq!(retired(&mut agreement), 20, "what is retired stays so");
}

/// A founder of three that is behind, and has heard slots 11 to 40 go by and be synced.
fn listening(history_batches: usize) -> Agreement {
    let mut agreement = founder(3);
    agreement.set_history_bytes(history_batches * batch(LANE, 0).memory_bytes());
    for slot in 10..=40 {
        agreement.keep(&batch(LANE, slot - 1), None);
        agreement.decide(after(slot - 1).next_slot(), value(LANE, slot));
        for member in [1, 2] {
            report(&mut agreement, Status { history_from: 5, ..status(member, slot) }, slot);
        }
        agreement.retire();
    }
    agreement
}

#[test]
fn a_copy_that_is_old_when_it_arrives_goes_on_with_the_slots_heard_meanwhile() {
    let mut agreement = listening(25);
    assert_eq!(agreement.retirement.retired().slot, 15, "it keeps a history's worth, and no more");
    agreement.handle_restored(after(15));
    assert!(!agreement.is_behind());
    agreement.run_pipeline();
    assert_eq!(agreement.deliver_all(), 25);
    agreement.retire();
    assert_eq!(agreement.retirement.deferred_count(), 0);

    let mut agreement = listening(25);
    agreement.handle_restored(after(14));
    assert!(agreement.is_behind());
}

#[test]
fn a_replica_that_is_behind_keeps_no_more_slots_than_a_history_has() {
    let mut agreement = listening(1000);
    assert_eq!(retired(&mut agreement), 10);
    assert_eq!(agreement.retirement.deferred_count(), 30, "each point is noted once");
    let far = 20 + HISTORY_SLOTS_MAX as u64;
    for member in [1, 2] {
        report(&mut agreement, Status { history_from: 5, ..status(member, far) }, far);
    }
    assert_eq!((0..30).map(|_| retired(&mut agreement)).last(), Some(20));
}

#[test]
fn it_waits_for_its_own_store_until_memory_is_short() {
    let lagging = |slots| {
        let mut agreement = founder(3);
        agreement.apply_through(slots);
        [1, 2].into_iter().for_each(|member| report(&mut agreement, status(member, slots), 3));
        agreement
    };
    let mut agreement = lagging(4);
    agreement.set_history_bytes(agreement.history.bytes() - 1);
    assert_eq!(retired(&mut agreement), 0);
    agreement.set_history_bytes(agreement.history.bytes());
    (4..20).for_each(|index| agreement.keep(&batch(LANE, index), None));
    assert_eq!(retired(&mut agreement), 0, "retiring would free no unapplied batch");
    agreement.set_history_bytes(0);
    agreement.submit(0, vec![0; agreement.lanes.bytes()].into()).unwrap();
    assert_eq!(retired(&mut agreement), 0, "the batches may be our own");
    agreement.own.flush(crate::testing::AT_START, |_| None);
    agreement.own.deliver(u64::MAX);
    assert_eq!(retired(&mut agreement), 3);
    agreement.handle_durable(4);
    assert_eq!(retired(&mut agreement), 4);

    let mut agreement = lagging(SLOTS_MAX as u64 / 2 + 1);
    assert_eq!(retired(&mut agreement), 3);
    agreement.handle_durable(agreement.applied().slot);
    agreement.retire();
    assert_eq!(agreement.history.len(), HISTORY_SLOTS_MAX);
}

#[test]
fn a_backup_can_resume_after_any_number_of_slots_that_fit_the_historys_bytes() {
    let mut agreement = founder(3);
    agreement.apply_through(HISTORY_SLOTS_MAX as u64 + 100);
    let read = |agreement: &Agreement| {
        Vec::from_iter((1..200).map(|it| Some((agreement.name_of_slot(it - 1)?, agreement.past_slot(it)?()))))
    };
    let slots = read(&agreement);
    agreement.handle_durable(agreement.applied().slot);
    assert_eq!((first_kept(&mut agreement), &read(&agreement)), (101, &slots));
    assert!(slots.iter().all(Option::is_some));

    // They give way to the history.
    agreement.set_history_bytes(agreement.history.bytes());
    assert_eq!(first_kept(&mut agreement), 101);
    assert_eq!(read(&agreement).iter().position(Option::is_some), Some(100));
}

#[test]
fn the_history_keeps_its_size_and_what_a_peer_that_keeps_up_still_needs() {
    let (mut agreement, last) = (founder(3), 3 + LAG_SLOTS_MAX);
    agreement.apply_through(last);
    agreement.handle_durable(5);
    assert_eq!(first_kept(&mut agreement), 1);
    agreement.set_history_bytes(agreement.history.bytes() - batch(LANE, 0).memory_bytes());
    assert_eq!(first_kept(&mut agreement), 2);
    agreement.set_history_bytes(0);
    agreement.hear(status(1, 3));
    agreement.hear(status(2, 2));
    assert_eq!(first_kept(&mut agreement), 4);
    agreement.hear(status(1, last));
    assert_eq!(first_kept(&mut agreement), 6, "only a synced store frees a slot");
}

#[test]
fn the_history_stretches_for_a_silent_peer_until_that_would_need_a_catch_up_anyway() {
    let (mut agreement, slot_bytes) = (founder(3), batch(LANE, 0).memory_bytes());
    agreement.set_history_bytes(10 * slot_bytes);
    agreement.retirement.stretched_bytes_max = 250 * slot_bytes;
    agreement.hear(status(1, 20));
    let first_after = |agreement: &mut Agreement, last| {
        agreement.apply_through(last);
        agreement.handle_durable(last);
        agreement.tick(ms(1000 * last), |_| {});
        assert!(!agreement.retirement.is_short_of_memory(&agreement.history, &agreement.lanes, 0));
        agreement.history.first_number()
    };
    assert_eq!(first_after(&mut agreement, 200), 21);
    assert!(agreement.retirement.held_bytes(&agreement.lanes) <= 10 * slot_bytes);
    assert!(first_after(&mut agreement, 300) > 290);
}

/// Our members are as old as our store, so they may name disks that have long been replaced.
#[test]
fn a_replica_that_is_behind_counts_the_stores_of_peers_that_have_got_their_votes_back_on_new_disks() {
    for voting in [false, true] {
        let mut agreement = founder(3);
        agreement.apply_through(1);
        let ahead = |member| Status { history_from: 50, ..status(member, 60) };
        report(&mut agreement, ahead(1), 10);
        report(&mut agreement, Status { disk: DiskId(99), voting, ..ahead(2) }, 10);
        assert_eq!(
            (retired(&mut agreement) == 10, agreement.is_store_redundant(0, |_| true)),
            (voting, voting)
        );
    }
}

#[test]
fn a_store_is_redundant_only_below_a_majority_or_without_a_vote() {
    // Member 1's store is at slot 5, and has 50 entries. Each store's slot and how far its log is whole:
    for (has_vote, own_whole_to, peers, is_redundant) in [
        (true, 50, [(6, 50), (6, 50)], true),
        (true, 50, [(6, 50), (5, 50)], true),
        (true, 50, [(5, 50), (6, 50)], false),
        (true, 40, [(5, 50), (6, 50)], true),
        (true, 40, [(5, 45), (6, 50)], false),
        (true, 40, [(4, 50), (6, 50)], false),
        (false, 50, [(4, 40), (6, 50)], true),
        (false, 50, [(4, 40), (6, 49)], false),
        (false, 50, [(4, 40), (5, 50)], false),
    ] {
        let records = Vec::from_iter(has_vote.then(|| genesis_record(DiskId(1))));
        let start = Start { me: MemberId(1), ..starting(after(5), 0, records) };
        let mut agreement = Agreement::start(start, NOW).unwrap();
        agreement.handshakes.is_waived = true;
        agreement.review_peers();
        agreement.sync();
        agreement.confirm_disk();
        assert_eq!(agreement.lacks_vote(), !has_vote);
        agreement.handle_coverage(crate::Coverage { whole_to: own_whole_to, is_whole: own_whole_to == 50 });
        for (id, (slot, whole_to)) in [0, 2].into_iter().zip(peers) {
            report(&mut agreement, status(id, slot), slot);
            agreement.peers.get_mut(MemberId(id)).unwrap().report.coverage.whole_to = whole_to;
        }
        assert_eq!(
            agreement.is_store_redundant(50, |id| id > MemberId(1)),
            is_redundant,
            "{has_vote} {own_whole_to} {peers:?}"
        );
    }
}

#[test]
fn as_a_last_resort_the_store_of_a_peer_that_waits_for_its_vote_helps_to_free_the_wal() {
    let mut agreement = founder(3);
    report(&mut agreement, status(1, 10), 10);
    report(&mut agreement, Status { disk: DiskId(99), voting: false, ..status(2, 10) }, 8);
    for (is_last_resort, slot) in [(false, 0), (true, 8)] {
        agreement.handle_disk_space(crate::DiskSpace {
            is_pressed: true,
            is_last_resort,
            ..Default::default()
        });
        assert_eq!(retired(&mut agreement), slot);
    }
}

#[test]
fn a_jump_frees_the_batches_that_it_passed() {
    let mut agreement = founder(3);
    agreement.apply_through(2);
    agreement.handle_restored(after(5));
    agreement.apply_through(6);
    agreement.handle_durable(5);
    assert_eq!(first_kept(&mut agreement), 6);
}

#[test]
fn a_trimmed_wal_keeps_the_counts_of_votes_and_every_vote_and_batch_beyond_the_store() {
    for vote_first in [false, true] {
        let mut agreement = founder(3);
        agreement.vote_counts.merge(DiskId(1), VoteCount::new(LANE, 0..5), DiskId(0));
        agreement.apply_through(1);
        let (keep_from, open) = (1 + agreement.sync().len() as u64, after(1).next_slot());
        for votes in [vote_first, !vote_first] {
            match votes {
                true => agreement.hedge_in(open),
                false => agreement.keep(&batch(LANE, 1), None),
            }
        }
        agreement.handle_durable(1);
        agreement.retire();
        let write = agreement.poll_write().unwrap();
        assert_eq!(write.keep_from, keep_from);
        agreement.retire();
        assert!(agreement.poll_write().is_none(), "nothing more was retired");

        let restarted = start(after(1), keep_from, write.records);
        assert_eq!(restarted.recorder.get(open).unwrap().synced, hedger());
        assert!(restarted.lanes.holds(&cut(LANE, 2)) && restarted.vote_counts.get(DiskId(1)).is_some());
    }
}

#[test]
fn a_restart_takes_up_no_slot_that_was_retired() {
    let mut agreement = founder(3);
    agreement.hedge_in(first_slot());
    agreement.apply_through(1);
    agreement.handle_durable(1);
    agreement.play(|_| {});
    let records = agreement.sync();
    let ahead = start(after(5), 1, records.clone());
    assert!(ahead.votes().retired_slot == 5 && ahead.lanes.bytes() == 0);
    let behind = start(after(0), 1, records);
    assert!(behind.votes().retired_slot == 1 && behind.recorder.get(first_slot()).is_none());
    assert!(behind.is_behind());
}

#[test]
fn a_peer_that_restarts_again_and_again_does_not_fill_the_table_of_lanes() {
    let mut agreement = founder(3);
    for slot in 1..=2 * LANES_MAX as u64 {
        agreement.keep(&batch(incarnation(1, slot), 0), None);
        agreement.decide(agreement.applied().next_slot(), value(incarnation(1, slot), 1));
        agreement.run_pipeline();
        assert_eq!(agreement.deliver_all(), 1, "run {slot} found no room");
        agreement.handle_durable(slot);
        agreement.retire();
    }
}

#[test]
fn the_batches_of_a_retired_slot_stay_while_the_history_has_it() {
    let mut agreement = founder(3);
    agreement.apply_through(2);
    agreement.handle_durable(1);
    assert_eq!(first_kept(&mut agreement), 1);
}

/// Whether a founder of seven that is copying a peer's state takes in a log longer than its memory, of which this many
/// peers' stores keep up. It votes only for batches that it has taken.
fn takes_a_long_log_while_it_copies(stores: u32) -> bool {
    let (mut agreement, command) = (founder(7), vec![0; BATCH_BYTES_MAX]);
    agreement.set_history_bytes(1 << 20);
    (1..=(HELD_BYTES_MAX / BATCH_BYTES_MAX * 5 / 4) as u64).all(|slot| {
        if slot % 64 == 1 {
            for member in 1..=stores {
                report(&mut agreement, Status { history_from: 50, ..status(member, slot.max(60)) }, slot - 1);
            }
            assert!(agreement.is_behind());
            agreement.retire();
            agreement.spill();
            agreement.sync();
        }
        let batch = Batch::new(header(LANE, slot - 1), &[&command]);
        agreement.handle_message(NOW, LANE.member, &batch.encoded).unwrap();
        !agreement.lanes.lacks(LANE, slot - 1)
    })
}

#[test]
fn a_copying_voter_that_a_bare_majority_needs_takes_batches_for_as_long_as_it_copies() {
    assert!(takes_a_long_log_while_it_copies(4), "a majority without it frees its memory");
    assert!(takes_a_long_log_while_it_copies(3), "the copying voter refuses batches");
}

#[test]
fn a_replica_that_can_retire_nothing_still_votes_and_is_understood_after_many_restarts_of_a_peer() {
    let (mut agreement, restarts) = (voter(3, &[]), 3 * LANES_MAX as u64);
    (1..=restarts).for_each(|generation| agreement.keep(&batch(incarnation(1, generation), 0), None));
    agreement.wal.hurry();
    let restarted = start(after(0), 0, [vec![genesis_record(DiskId(0))], agreement.sync()].concat());
    for mut agreement in [agreement, restarted] {
        assert!([1, restarts].iter().all(|it| agreement.lanes.holds(&cut(incarnation(1, *it), 1))));
        let sent = agreement.take_messages().swap_remove(0).1.pop().unwrap();
        let Ok(Message::Status(status)) = Message::decode(&sent) else { panic!("its status is refused") };
        assert_eq!(status.held(incarnation(1, restarts)), 1);
    }
}

#[test]
fn a_replica_that_can_retire_nothing_takes_batches_until_its_table_of_lanes_is_full() {
    let (mut agreement, restarts) = (voter(3, &[]), crate::limits::KEPT_LANES_MAX as u64 + 1);
    (1..=restarts).for_each(|generation| agreement.keep(&batch(incarnation(1, generation), 0), None));
    let holds = |generation| agreement.lanes.holds(&cut(incarnation(1, generation), 1));
    assert!(holds(restarts - 1));
    assert!(!holds(restarts));
}

#[test]
fn a_replica_whose_store_hangs_frees_the_old_lanes_that_a_majority_has_stored() {
    let mut agreement = voter(3, &[]);
    for slot in 1..=2 * LANES_MAX as u64 {
        agreement.keep(&batch(incarnation(1, slot), 0), None);
        agreement.decide(agreement.applied().next_slot(), value(incarnation(1, slot), 1));
        agreement.run_pipeline();
        for peer in [1, 2] {
            agreement.hear(status(peer, slot));
            let report = Report { durable: agreement.applied().point(), ..Report::default() };
            agreement.receive(peer, &Message::Report(report));
        }
        agreement.retire();
        assert!(agreement.applied().slot == slot && agreement.lanes.iter().count() < LANES_MAX);
    }
}
