//! What the backstop does for a strategy that makes no move, or the wrong ones (hazards 9 and 11).

use super::*;
use crate::describe::describe;
use crate::limits::RETRY_DELAY;

/// Ticks at the backstop's next look, having just heard these statuses. Gives our new batches, and what
/// member 2 is sent.
fn look(agreement: &mut Agreement, statuses: &[Status], strategy: fn(&mut Moves)) -> Vec<String> {
    agreement.now = agreement.backstop.next_look();
    statuses.iter().for_each(|status| agreement.hear(status.clone()));
    agreement.outbox(2);
    let batches = agreement.batches_made(strategy);
    batches.iter().chain(&agreement.outbox(2)).map(|message| describe(message)).collect()
}

/// The first look only notes the debts.
fn second_look(agreement: &mut Agreement, statuses: &[Status]) -> Vec<String> {
    assert_eq!(look(agreement, statuses, |_| {}), [""; 0]);
    look(agreement, statuses, |_| {})
}

#[test]
fn a_strategy_can_put_the_backstop_off_only_so_far_and_an_idle_replica_owes_nothing() {
    for (asked, granted) in [(NOW, RETRY_DELAY.start), (ms(999), ms(999)), (Duration::MAX, RETRY_DELAY.end)] {
        let mut agreement = voter(3, &[1]);
        agreement.play(|moves| moves.set_retry_delay(asked));
        assert_eq!(agreement.backstop.next_look(), 8 * granted);
    }
    let mut agreement = voter(3, &[1]);
    agreement.apply_through(1);
    assert_eq!(second_look(&mut agreement, &[status(1, 1)]), [""; 0]);
    assert!(agreement.recorder.votes() == 0 && !agreement.is_stalled());
}

#[test]
fn an_overdue_command_is_put_into_a_batch() {
    let mut agreement = voter(3, &[1]);
    agreement.submit(0, "command".into()).unwrap();
    assert_eq!(second_look(&mut agreement, &[]), ["batch 0 of 0.1"]);
}

#[test]
fn an_overdue_batch_is_proposed_past_every_first_proposer_before_us() {
    for (order, votes, batches) in [(&[][..], 1, 0), (&[1, 2], 3, 0), (&[1, 0, 2], 2, 1)] {
        let mut agreement = voter(3, order);
        agreement.keep(&batch(LANE, 0), None);
        assert_eq!(second_look(&mut agreement, &[]).len(), batches);
        assert!(agreement.recorder.votes() == votes && agreement.oldest_uncovered().is_none());
    }
}

#[test]
fn a_strategy_cannot_leave_an_overdue_batch_out_of_its_openings() {
    let open_empty: fn(&mut Moves) =
        |moves| moves.extend_lane(Some(Opening { limit: Cut::default(), next_order: None }));
    let mut agreement = voter(3, &[0]);
    agreement.keep(&batch(LANE, 0), None);
    look(&mut agreement, &[], open_empty);
    look(&mut agreement, &[], open_empty);
    agreement.keep(&batch(LANE, 1), None);
    agreement.play(open_empty);
    assert_eq!(agreement.tip.covered.count(LANE), 2);
}

#[test]
fn a_strategy_cannot_hold_out_for_a_dead_voter_in_an_overdue_slot() {
    let await_dead: fn(&mut Moves) = |moves| moves.await_voters(vec![MemberId(2)], NOW);
    let mut agreement = voter(3, &[]);
    agreement.play(await_dead);
    agreement.hedge_in(first_slot());
    agreement.sync();
    agreement.keep(&Batch::new(header(LANE, 0), &[]), None);
    agreement.hear_register(1, backer());
    let steps = [(); 2].map(|()| {
        look(&mut agreement, &[], await_dead);
        agreement.play(await_dead);
        agreement.recorder.get(first_slot()).unwrap().register.step
    });
    assert_eq!(steps, [OPENING, ROUND_ONE]);
}

/// Member 1 alone knows the decision, and cannot hear us. Member 2 can help us to find it again.
#[test]
fn a_slot_that_one_peer_claims_to_have_applied_is_still_retried_with_all_the_others() {
    let mut agreement = voter(3, &[]);
    agreement.hedge_in(first_slot());
    agreement.sync();
    let sent = second_look(&mut agreement, &[status(1, 1)]);
    assert!(
        sent.len() == 2 && sent[0] == "wants the slots from 1" && sent[1].starts_with("asks 1@"),
        "{sent:?}"
    );
    assert!(agreement.is_stalled());
}

#[test]
fn a_quiet_replica_asks_everyone_for_a_slot_that_it_knows_only_from_a_status() {
    assert_eq!(second_look(&mut voter(3, &[1]), &[status(1, 1)]), ["wants the slots from 1"]);
}

#[test]
fn everyone_is_asked_for_a_batch_that_a_gap_a_decision_or_a_claim_shows_to_exist() {
    let asked = |statuses: &[Status], prepare: fn(&mut Agreement)| {
        let mut agreement = founder(3);
        prepare(&mut agreement);
        second_look(&mut agreement, statuses).remove(0)
    };
    assert_eq!(
        asked(&[], |agreement| agreement.keep(&batch(LANE, 1), None)),
        "demands [0..1, 2..256] of 1.1"
    );
    assert_eq!(
        asked(&[], |agreement| agreement.decide(first_slot(), value(LANE, 1))),
        "demands [0..256] of 1.1"
    );
    let claim = Status { lanes: vec![holding(LANE, 0, 1)], ..status(1, 0) };
    assert_eq!(asked(&[claim], |_| {}), "demands [0..256] of 1.1");
}

/// Nobody may ever supply batch 500, and a peer keeps only the last request for a lane.
#[test]
fn a_batch_that_a_vote_needs_does_not_hide_one_that_applying_needs() {
    let claim = Status { lanes: vec![holding(LANE, 500, 1)], ..status(1, 9) };
    let sent = second_look(&mut founder(3), &[claim]);
    assert_eq!(sent, ["demands [500..756, 0..256] of 1.1", "wants the slots from 1"]);
}

#[test]
fn a_new_disk_asks_for_its_vote_unless_it_is_behind() {
    for (checkpoint, asked) in [(after(0), &["batch 0 of 0.1 changes members 0"][..]), (empty_store(), &[])] {
        let mut agreement = start(checkpoint, 0, Vec::new());
        agreement.confirm_disk();
        assert_eq!(second_look(&mut agreement, &[]), asked);
    }
}

#[test]
fn each_lane_gets_a_request_of_its_own_and_a_missing_batch_overrules_nothing() {
    let claim = Status { lanes: vec![holding(LANE, 0, 1), holding(incarnation(2, 1), 0, 9)], ..status(1, 0) };
    let mut agreement = voter(3, &[1]);
    assert_eq!(second_look(&mut agreement, &[claim]), ["demands [0..256] of 1.1", "demands [0..256] of 2.1"]);
    assert!(!agreement.backstop.is_overruling());
}

#[test]
fn the_backstop_leaves_alone_a_command_that_is_new_and_a_batch_that_we_may_not_vote_for() {
    let mut agreement = voter(3, &[1]);
    look(&mut agreement, &[], |_| {});
    agreement.submit(0, "command".into()).unwrap();
    assert_eq!(look(&mut agreement, &[], |_| {}), [""; 0]);

    let mut unconfirmed = founder(3);
    unconfirmed.keep(&batch(LANE, 0), None);
    assert!(second_look(&mut unconfirmed, &[]).is_empty() && unconfirmed.recorder.votes() == 0);
}

#[test]
fn a_strategy_cannot_begin_to_hold_out_for_a_voter_while_it_is_overruled() {
    let mut agreement = voter(3, &[]);
    agreement.hedge_in(first_slot());
    agreement.sync();
    second_look(&mut agreement, &[]);
    agreement.play(|moves| moves.await_voters(vec![MemberId(2)], NOW));
    agreement.keep(&batch(LANE, 0), None);
    agreement.hear_register(1, backer());
    agreement.play(|_| {});
    assert_eq!(agreement.recorder.get(first_slot()).unwrap().register.step, ROUND_ONE);
}

/// The answers would only take the links from the copy.
#[test]
fn nobody_is_asked_for_a_batch_that_we_would_not_keep() {
    let demands = |prepare: fn(&mut Agreement)| {
        let claim = Status { lanes: vec![holding(LANE, 500, 1)], ..status(1, 9) };
        let mut agreement = founder(3);
        prepare(&mut agreement);
        second_look(&mut agreement, &[claim]).into_iter().find(|sent| sent.starts_with("demands"))
    };
    assert_eq!(demands(|agreement| agreement.set_retired(5)).unwrap(), "demands [500..756] of 1.1");
    let full = |agreement: &mut Agreement| {
        agreement.handle_disk_space(crate::DiskSpace { wal_bytes: 0, ..Default::default() })
    };
    assert_eq!(demands(full), None);
}
