//! A move that a strategy has no right to make does nothing.

use super::*;
use crate::limits::{ASKED_GAPS_MAX, KEPT_LANES_MAX, LANE_BYTES_MAX, MEMBERS_MAX, UNSYNCED_BYTES_MAX};
use crate::testing::half_batch;

fn open_with(limit: Cut) -> Option<Opening> {
    Some(Opening { limit, next_order: None })
}

/// The openings in the batches that these moves make.
fn openings(agreement: &mut Agreement, strategy: impl FnOnce(&mut Moves)) -> Vec<(SlotId, Arc<Value>)> {
    let opening = |message: &Bytes| match Message::decode(message) {
        Ok(Message::Batch(batch)) => batch.header.opens,
        _ => None,
    };
    agreement.batches_made(strategy).iter().filter_map(opening).collect()
}

/// Hazard 1.
#[test]
fn only_the_run_that_the_era_names_opens_a_slot_and_only_once() {
    let open_twice = |agreement: &mut Agreement| {
        let twice = |moves: &mut Moves| (0..2).for_each(|_| moves.extend_lane(open_with(Cut::default())));
        openings(agreement, twice).iter().map(|(slot, _)| slot.number).collect::<Vec<_>>()
    };
    let mut first = voter(3, &[0, 1]);
    assert_eq!([open_twice(&mut first), open_twice(&mut first)], [[1, 2], [3, 4]]);
    assert_eq!(open_twice(&mut voter(3, &[1, 0])), [], "it is second");

    // The restart has lost the batches that opened those slots, because they were never synced.
    let again = starting(first.applied().clone(), 0, vec![genesis_record(DiskId(0))]);
    let mut restarted = Agreement::start(Start { seed: [1; 32], ..again }, NOW).unwrap();
    restarted.confirm_disk();
    assert_eq!(open_twice(&mut restarted), [], "the right ended with the run");

    let mut behind = voter(3, &[0, 1]);
    behind.set_retired(1);
    assert_eq!(open_twice(&mut behind), [], "the slot is retired");
}

#[test]
fn an_opening_names_our_own_lane_and_only_whole_commands_of_members_that_we_hold() {
    let mut agreement = voter(3, &[0, 1]);
    for one in [batch(LANE, 0), half_batch(LANE, 1), batch(incarnation(2, 1), 0), batch(incarnation(9, 1), 0)]
    {
        agreement.keep(&one, None);
    }
    let limit = [cut(LANE, 99), cut(incarnation(9, 1), 1)].iter().flat_map(Cut::prefixes).collect();
    let opening = Some(Opening { limit, next_order: Some(vec![LANE; 99]) });
    let (_, value) = openings(&mut agreement, |moves| moves.extend_lane(opening)).remove(0);
    assert!(
        value.cut.prefixes().map(|prefix| (prefix.incarnation.member.0, prefix.count)).eq([(0, 1), (1, 1)])
    );
    assert_eq!((value.next.as_ref().unwrap().len(), agreement.recorder.votes()), (MEMBERS_MAX, 1));
}

#[test]
fn only_a_members_whole_command_is_a_reason_to_propose() {
    let mut agreement = voter(3, &[0, 1]);
    for one in [batch(incarnation(9, 1), 0), Batch::new(header(LANE, 0), &[]), half_batch(LANE, 1)] {
        agreement.keep(&one, None);
    }
    assert_eq!(agreement.oldest_uncovered(), None);
    agreement.keep(&batch(LANE, 2), None);
    assert_eq!(agreement.oldest_uncovered(), Some((LANE, 1)));
    agreement.play(|moves| moves.extend_lane(open_with(moves.proposable())));
    assert_eq!(agreement.oldest_uncovered(), None);
}

#[test]
fn only_a_confirmed_disk_hedges_or_proposes_and_only_in_the_right_kind_of_era() {
    let votes = |order: &[u32], spoil: fn(&mut Agreement)| {
        let moves: [fn(&mut Moves); 2] = [|moves| moves.hedge(), |moves| moves.propose(None)];
        moves.map(|make_move| {
            let mut agreement = voter(3, order);
            spoil(&mut agreement);
            agreement.play(make_move);
            assert_eq!(agreement.tip.number, 1 + agreement.recorder.votes(), "a vote moves the tip");
            agreement.recorder.votes()
        })
    };
    assert_eq!([votes(&[1], |_| {}), votes(&[], |_| {})], [[1, 0], [0, 1]]);
    for order in [&[1][..], &[]] {
        assert_eq!(votes(order, |agreement| agreement.identity.replace_disk(DiskId(0))), [0, 0]);
        assert_eq!(votes(order, |agreement| agreement.set_retired(1)), [0, 0]);
    }
}

#[test]
fn a_retried_slot_gets_our_vote_and_once_that_is_synced_our_question() {
    let stuck = || {
        let mut agreement = voter(3, &[]);
        agreement.recorder.hear_opening(NOW, first_slot(), value(LANE, 1));
        agreement.hear_register(2, hedger());
        agreement
    };
    let retry = |agreement: &mut Agreement, slot| {
        agreement.play(|moves| moves.retry_slot(slot));
        (agreement.recorder.votes(), agreement.outbox(1))
    };
    let mut agreement = stuck();
    assert_eq!(retry(&mut agreement, after(1).next_slot()), (0, Vec::new()), "that slot has not begun");
    assert_eq!([(); 2].map(|()| retry(&mut agreement, first_slot())), [(1, Vec::new()), (1, Vec::new())]);

    let mut agreement = voter(5, &[]);
    agreement.hedge_in(first_slot());
    agreement.hear_register(2, hedger());
    agreement.sync();
    agreement.outbox(1);
    let question = Message::Question(vote(0, hedger()));
    assert_eq!(retry(&mut agreement, first_slot()), (1, vec![encode(&question)]));

    let mut unconfirmed = stuck();
    unconfirmed.identity.replace_disk(DiskId(0));
    assert_eq!(retry(&mut unconfirmed, first_slot()), (0, Vec::new()));
}

#[test]
fn only_a_confirmed_disk_hedges_before_the_tip_and_only_where_it_has_not_voted() {
    let votes_after = |spoil: fn(&mut Agreement)| {
        let mut agreement = voter(3, &[1]);
        agreement.recorder.hear_opening(NOW, agreement.tip.slot(), value(LANE, 1));
        spoil(&mut agreement);
        agreement.play(|moves| (0..2).for_each(|_| moves.hedge_before_tip()));
        (agreement.recorder.votes(), agreement.tip.covered.count(LANE))
    };
    assert_eq!(votes_after(|_| {}), (1, 0));
    assert_eq!(votes_after(|agreement| agreement.identity.replace_disk(DiskId(0))), (0, 0));
    assert_eq!(
        votes_after(|agreement| agreement.keep(&batch(LANE, 0), None)),
        (1, 1),
        "it has backed the opening"
    );
}

#[test]
fn a_hedge_before_the_tip_covers_the_later_slots_of_its_era_at_once() {
    let mut agreement = voter(3, &[1]);
    let first = agreement.tip.slot();
    for number in [1, 2, 4] {
        agreement.recorder.hear_opening(NOW, SlotId { number, ..first }, value(LANE, number));
    }
    agreement.play(|moves| moves.hedge_before_tip());
    assert_eq!(agreement.recorder.votes(), 3);
}

#[test]
fn a_handover_is_expected_only_of_another_first_proposer_and_casts_no_vote() {
    let tip_after = |order: &[u32], spoil: fn(&mut Agreement)| {
        let mut agreement = voter(3, order);
        spoil(&mut agreement);
        agreement.play(|moves| moves.expect_handover());
        (agreement.tip.number, agreement.may_open(), agreement.recorder.votes())
    };
    assert_eq!(tip_after(&[1, 0], |_| {}), (2, true, 0));
    assert_eq!([tip_after(&[0, 1], |_| {}), tip_after(&[], |_| {})], [(1, true, 0), (1, false, 0)]);
    assert_eq!(tip_after(&[1, 0], |agreement| agreement.set_retired(1)), (1, false, 0));
}

#[test]
fn a_lane_is_bounded_and_stops_growing_ahead_of_its_disk_or_without_space_in_the_table() {
    let grows = |spoil: fn(&mut Agreement)| {
        let mut agreement = voter(3, &[1]);
        spoil(&mut agreement);
        agreement.submit(0, "command".into()).unwrap();
        agreement.play(|moves| (0..2).for_each(|_| moves.extend_lane(None)));
        assert_eq!(agreement.has_queued_commands(), agreement.own_lane().count == 0);
        agreement.own_lane().count
    };
    assert_eq!(grows(|_| {}), 1);
    assert_eq!(grows(|agreement| _ = agreement.wal.add(vec![0; UNSYNCED_BYTES_MAX as usize].into())), 0);
    let fill_table = |agreement: &mut Agreement| {
        (1..=KEPT_LANES_MAX as u64)
            .for_each(|generation| agreement.keep(&batch(incarnation(1, generation), 0), None))
    };
    assert_eq!(grows(fill_table), 0, "a batch was made that nobody keeps");

    let mut agreement = voter(3, &[1]);
    agreement.own.submit(0, Bytes::new());
    let overhead = agreement.unapplied_bytes();
    agreement.own.submit(0, vec![0; LANE_BYTES_MAX - 2 * overhead - 2].into());
    assert!(agreement.submit(0, "abc".into()).is_err() && agreement.submit(0, "ab".into()).is_ok());
}

#[test]
fn a_request_for_batches_is_cut_to_what_a_peer_accepts() {
    let mut agreement = voter(3, &[]);
    agreement.play(|moves| moves.ask_for_batches(MemberId(1), LANE, vec![0..1; 999]));
    let request = Message::WantBatches { incarnation: LANE, gaps: vec![0..1; ASKED_GAPS_MAX] };
    assert_eq!(agreement.outbox(1), [encode(&request)]);
}
