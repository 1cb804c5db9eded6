//! What we take from peers, and what we answer.

use super::*;
use crate::codec::Malformed;
use crate::limits::{HELD_BYTES_MAX, LAG_SLOTS_MAX, OPEN_SLOTS_MAX, SLOTS_MAX, UNSYNCED_BYTES_MAX};

/// Whether a batch that member 2 passes on is written ahead.
fn takes(agreement: &mut Agreement, incarnation: Incarnation, index: u64) -> bool {
    let before = agreement.wal.unsynced_bytes();
    agreement.handle_message(NOW, MemberId(2), &batch(incarnation, index).encoded).unwrap();
    agreement.wal.unsynced_bytes() > before
}

/// Adds a batch that brings the memory of all batches up to the limit. Its pages are never touched.
fn fill_memory(agreement: &mut Agreement) {
    let mut filler = Arc::into_inner(batch(incarnation(2, 1), 0)).unwrap();
    let room = HELD_BYTES_MAX - agreement.lanes.bytes() - filler.memory_bytes();
    filler.encoded = vec![0; filler.encoded.len() + room].into();
    agreement.lanes.insert(NOW, &Arc::new(filler), Place::default);
}

#[test]
fn nobody_speaks_in_our_name_or_in_anothers() {
    for (from, member) in [(0, 0), (1, 2)] {
        let message = encode(&Message::Status(status(member, 0)));
        assert!(founder(3).handle_message(NOW, MemberId(from), &message).is_err());
    }
}

#[test]
fn a_batch_is_taken_once_and_only_while_there_is_room() {
    let mut agreement = founder(3);
    assert!(takes(&mut agreement, LANE, 0) && !takes(&mut agreement, LANE, 0));
    agreement.apply_through(1);
    assert!(takes(&mut agreement, LANE, 1));
    fill_memory(&mut agreement);
    assert!(!takes(&mut agreement, LANE, 2), "the store is not keeping up");
    agreement.deliver_all();
    assert!(takes(&mut agreement, LANE, 2), "this batch may free the rest");
    agreement.set_retired(2);
    assert!(!takes(&mut agreement, LANE, 3), "we are behind");

    let mut agreement = founder(3);
    agreement.sync();
    agreement.wal.add(vec![0; UNSYNCED_BYTES_MAX as usize].into());
    assert!(!takes(&mut agreement, LANE, 0) && agreement.poll_write().is_some());
}

/// Hazard 11. Member 2 still has our next slot, but may never hand it over.
#[test]
fn memory_is_bounded_as_soon_as_one_peer_has_dropped_our_next_slot() {
    let mut agreement = founder(3);
    fill_memory(&mut agreement);
    agreement.hear(status(2, 9));
    assert!(takes(&mut agreement, LANE, 0));
    agreement.hear(Status { history_from: 2, ..status(1, 9) });
    assert!(!agreement.is_behind() && !takes(&mut agreement, LANE, 1));
}

#[test]
fn an_empty_store_holds_a_history_of_batches_at_most() {
    let mut agreement = start(empty_store(), 0, Vec::new());
    agreement.set_history_bytes(3 * batch(LANE, 0).memory_bytes());
    agreement.hear(status(1, 100));
    assert_eq!((0..20).step_by(2).filter(|index| takes(&mut agreement, LANE, *index)).count(), 3);
    assert!(!agreement.has_room_for_batches());
}

#[test]
fn the_strategy_is_told_whether_a_batch_was_new() {
    let mut agreement = founder(3);
    let mut hear = || agreement.handle_message(NOW, MemberId(1), &batch(LANE, 4).encoded).unwrap();
    assert!(matches!(hear(), Heard::Batch { incarnation: LANE, index: 4, is_new: true }));
    assert!(matches!(hear(), Heard::Batch { incarnation: LANE, index: 4, is_new: false }));
}

#[test]
fn nothing_opens_a_removed_members_lane() {
    let mut agreement = start(Checkpoint::genesis(members([0, 2])), 0, Vec::new());
    assert!(!takes(&mut agreement, LANE, 0));
    agreement.hear(Status { lanes: vec![holding(LANE, 1, 0)], ..status(2, 1) });
    agreement.decide(first_slot(), value(LANE, 1));
    assert!(agreement.lanes.get(LANE).is_none());
}

#[test]
fn news_of_a_slot_is_taken_unless_it_is_settled_or_far_off_with_a_full_table() {
    let mut agreement = start(after(1), 0, Vec::new());
    let notes = |agreement: &mut Agreement, number| {
        let slot = SlotId { number, ..first_slot() };
        let opens = Some((slot, value(LANE, 1)));
        agreement.keep(&Batch::new(Header { opens, ..header(LANE, 5) }, &[]), None);
        agreement.receive(1, &Message::Decided { slot, value: value(LANE, 1) });
        agreement.receive(1, &Message::Register(Vote { slot, ..vote(1, hedger()) }));
        agreement.receive(1, &Message::Question(Vote { slot, ..vote(1, hedger()) }));
        agreement.recorder.get(slot).is_some()
    };
    assert!(!notes(&mut agreement, 1) && notes(&mut agreement, 9 * OPEN_SLOTS_MAX));
    for number in (1 << 20..).take(SLOTS_MAX) {
        agreement.recorder.hear_opening(NOW, SlotId { number, ..first_slot() }, value(LANE, 1));
    }
    assert!(notes(&mut agreement, 1 + OPEN_SLOTS_MAX) && !notes(&mut agreement, 2 + OPEN_SLOTS_MAX));
}

#[test]
fn a_peer_that_knows_a_later_incarnation_of_ours_makes_us_supersede_it() {
    let mut agreement = founder(3);
    agreement.hear(Status { lanes: vec![holding(incarnation(0, 4), 1, 0)], ..status(1, 0) });
    assert_eq!(agreement.incarnation().generation, 5);
    agreement.submit(7, Bytes::new()).unwrap();
    agreement.own.flush(crate::testing::AT_START, |_| None);
    agreement.receive(1, &Message::LaterIncarnation(incarnation(0, 8)));
    assert!(
        agreement.incarnation().generation == 9 && agreement.has_queued_commands(),
        "it sends its commands again"
    );
}

#[test]
fn a_late_status_does_not_replace_a_newer_one_and_an_earlier_incarnation_is_told_of_the_later() {
    let mut agreement = founder(3);
    agreement.hear(Status { number: 1, ..status(1, 5) });
    agreement.hear(status(1, 4));
    assert!(agreement.outbox(1).is_empty());
    agreement.hear(Status { incarnation: incarnation(1, 0), number: 9, ..status(1, 3) });
    assert_eq!(agreement.outbox(1), [encode(&Message::LaterIncarnation(LANE))]);
    assert_eq!(agreement.peers.status(MemberId(1)).unwrap().applied, 5);
}

#[test]
fn a_question_about_a_decided_slot_gets_the_decision() {
    let mut agreement = founder(4);
    let ask = |agreement: &mut Agreement| {
        agreement.receive(1, &Message::Question(vote(1, hedger())));
        [1, 2, 3].map(|member| agreement.outbox(member))
    };
    agreement.decide(first_slot(), value(LANE, 1));
    let decided = vec![encode(&Message::Decided { slot: first_slot(), value: value(LANE, 1) })];
    assert_eq!(ask(&mut agreement), [decided.clone(), Vec::new(), Vec::new()]);
    agreement.apply_through(2);
    assert_eq!(ask(&mut agreement), [decided, Vec::new(), Vec::new()], "an applied slot answers alike");
}

#[test]
fn a_question_is_answered_with_our_own_vote_only_once_that_is_synced() {
    let mut agreement = voter(3, &[]);
    agreement.hedge_in(first_slot());
    let question = Message::Question(vote(1, hedger()));
    agreement.receive(1, &question);
    assert!(agreement.outbox(1).is_empty());
    agreement.sync();
    agreement.outbox(1);
    agreement.receive(1, &question);
    assert_eq!(agreement.outbox(1), [encode(&Message::Register(vote(0, hedger())))]);
}

#[test]
fn a_peer_that_asks_is_told_the_decisions_and_learns_which_batches_it_needs() {
    let (mut ahead, mut behind) = (founder(3), founder(3));
    ahead.apply_through(2);
    ahead.receive(1, &Message::WantDecided { from: 1 });
    ahead.outbox(1).iter().rev().for_each(|told| _ = behind.handle_message(NOW, MemberId(1), told).unwrap());
    assert_eq!(behind.lanes.get(LANE).unwrap().decided(), 2);
}

#[test]
fn what_a_peer_has_applied_need_not_be_held_for_a_vote_if_it_is_ahead_and_knows_us() {
    for (applied, knows_receiver, votes) in [(1, true, 1), (0, true, 0), (1, false, 0)] {
        let mut agreement = voter(5, &[1]);
        agreement.recorder.hear_opening(NOW, agreement.applied().next_slot(), value(LANE, 3));
        agreement.hear(Status { lanes: vec![holding(LANE, 3, 0)], knows_receiver, ..status(2, applied) });
        agreement.play(|_| {});
        assert_eq!(agreement.recorder.votes(), votes);
    }
}

#[test]
fn a_second_opening_decision_or_batch_is_a_conflict_from_a_peer_and_from_the_wal() {
    let opening = |index, count| {
        let opens = Some((first_slot(), value(LANE, count)));
        Batch::new(Header { opens, ..header(LANE, index) }, &[]).encoded.clone()
    };
    let decided = |count| encode(&Message::Decided { slot: first_slot(), value: value(LANE, count) });
    let backing = |count| vote(1, Register::opened(Some(value(LANE, count))));
    for (first, second) in [
        (opening(5, 1), opening(6, 2)),
        (opening(5, 1), batch(LANE, 5).encoded.clone()),
        (opening(5, 1), encode(&Message::Register(backing(2)))),
        (opening(5, 1), encode(&Message::Question(backing(2)))),
        (decided(1), decided(2)),
    ] {
        let mut agreement = founder(3);
        let results =
            [&first, &first, &second].map(|one| agreement.handle_message(NOW, MemberId(1), one).err());
        assert_eq!(results, [None, None, Some(Malformed::Conflict)]);
    }
    let record =
        |count| encode(&crate::wal::Record::Decided { slot: first_slot(), value: value(LANE, count) });
    let restart = |count| Agreement::start(starting(after(0), 0, vec![record(1), record(count)]), NOW).err();
    assert_eq!([1, 2].map(restart), [None, Some(Malformed::Conflict)]);
}

#[test]
fn a_hedgers_question_is_taken_in_as_of_its_arrival_and_makes_us_vote() {
    let mut agreement = voter(5, &[]);
    let question = encode(&Message::Question(vote(1, hedger())));
    assert!(!agreement.has_peer_hedged());
    agreement.handle_message(ms(7), MemberId(1), &question).unwrap();
    assert!(agreement.has_peer_hedged() && agreement.known_since(first_slot()) == Some(ms(7)));
    agreement.play(|_| {});
    assert_eq!(agreement.recorder.votes(), 1);
}

#[test]
fn a_replica_that_lags_too_far_to_judge_a_slot_joins_a_peers_hedge() {
    for (peers_applied, votes) in [(0, 0), (LAG_SLOTS_MAX, 0), (LAG_SLOTS_MAX + 1, 1)] {
        let mut agreement = voter(5, &[1]);
        agreement.hear(status(2, peers_applied));
        let slot = SlotId { number: peers_applied + 1, ..agreement.applied().next_slot() };
        agreement.receive(2, &Message::Register(Vote { slot, ..vote(2, hedger()) }));
        agreement.play(|_| {});
        assert_eq!(agreement.recorder.votes(), votes);
    }
}

#[test]
fn a_batch_that_only_a_peer_has_applied_is_sent_as_catch_up() {
    let mut agreement = founder(3);
    (0..2).for_each(|index| agreement.keep(&batch(LANE, index), None));
    agreement.hear(Status { lanes: vec![holding(LANE, 1, 0)], knows_receiver: true, ..status(2, 1) });
    agreement.receive(1, &Message::WantBatches { incarnation: LANE, gaps: std::iter::once(0..2).collect() });
    let polled =
        [false, false, true].map(|is_applied| agreement.poll_requested_batch(MemberId(1), is_applied));
    assert_eq!(polled, [Some((LANE, 1)), None, Some((LANE, 0))]);
}
