//! A ticket is offered for an answer only if it is surely the command that another store has applied.

use std::ops::Range;

use super::*;
use crate::LanePart;
use crate::limits::LANE_BYTES_MAX;

/// It hears member 1, and has tickets 0 and 1 in its first batch and 2 to 4 in its second.
fn owner() -> Agreement {
    let mut agreement = voter(3, &[1]);
    agreement.hear(Status { knows_receiver: true, ..status(1, 0) });
    for tickets in [0..2, 2..5] {
        tickets.for_each(|ticket| agreement.submit(ticket, "command".into()).unwrap());
        agreement.play(|moves| moves.extend_lane(None));
    }
    agreement
}

fn part(agreement: &Agreement, batches: Range<u64>, commands: usize) -> LanePart {
    LanePart { incarnation: agreement.incarnation(), batches, commands }
}

/// The tickets that are offered, each of which is answered.
fn offered(agreement: &mut Agreement, from: u32, part: &LanePart, commands: Range<usize>) -> Vec<u64> {
    let mut tickets = Vec::new();
    agreement
        .handle_applied_elsewhere(MemberId(from), part, commands, |ticket| (tickets.push(ticket), true).1);
    tickets
}

/// Decides a slot that takes our lane up to `count`, and gives the tickets that the store gets with it.
fn apply(agreement: &mut Agreement, count: u64) -> Vec<u64> {
    agreement.decide(agreement.applied().next_slot(), value(agreement.incarnation(), count));
    agreement.run_pipeline();
    agreement.poll_applied().unwrap().commands.iter().map(|command| command.ticket.unwrap()).collect()
}

#[test]
fn a_place_names_the_same_command_before_and_after_the_store_takes_earlier_ones() {
    let mut agreement = owner();
    let [first, second] = [part(&agreement, 0..1, 2), part(&agreement, 1..2, 3)];
    assert_eq!(offered(&mut agreement, 1, &second, 1..3), [3, 4]);
    assert_eq!(apply(&mut agreement, 1), [0, 1]);
    assert_eq!(offered(&mut agreement, 1, &first, 0..2), [], "it is applied");
    assert_eq!(offered(&mut agreement, 1, &second, 0..2), [2, 3]);
    assert_eq!((apply(&mut agreement, 2), agreement.unapplied_bytes()), (vec![2, 3, 4], 0));
}

#[test]
fn a_part_that_does_not_match_our_lane_is_ignored() {
    let mut agreement = owner();
    let other_incarnation = LanePart {
        incarnation: Incarnation { nonce: 1, ..agreement.incarnation() },
        ..part(&agreement, 0..1, 2)
    };
    let backward = Range { start: 2, end: 0 };
    let wrong =
        [(0..1, 3), (0..2, 2), (1..3, 3), (backward, 1)].map(|(at, count)| part(&agreement, at, count));
    for part in wrong.iter().chain([&other_incarnation]) {
        assert_eq!(offered(&mut agreement, 1, part, 0..1), [], "{part:?}");
    }
    let right = part(&agreement, 0..1, 2);
    assert_eq!(offered(&mut agreement, 1, &right, 1..3), []);
}

#[test]
fn only_a_member_that_has_heard_us_and_not_forked_is_believed() {
    let mut agreement = owner();
    let part = part(&agreement, 0..1, 2);
    agreement.hear(Status { knows_receiver: false, ..status(2, 0) });
    assert!([0, 2, 9].into_iter().all(|from| offered(&mut agreement, from, &part, 0..2).is_empty()));

    agreement.apply_through(1);
    let mut comparison = agreement.history.comparison_for(1).unwrap();
    comparison.checksum = Checkpoint::genesis(members(0..2)).checksum;
    agreement.hear(Status { number: 99, knows_receiver: true, comparison: Some(comparison), ..status(1, 1) });
    assert!(agreement.diverged().eq([MemberId(1)]) && offered(&mut agreement, 1, &part, 0..2).is_empty());
}

#[test]
fn an_answered_command_is_not_sent_again_in_a_new_lane_and_old_places_mean_nothing_there() {
    let mut agreement = owner();
    let old = part(&agreement, 0..1, 2);
    offered(&mut agreement, 1, &old, 0..1);
    agreement.begin_incarnation_after(agreement.incarnation());
    agreement.play(|moves| moves.extend_lane(None));
    assert_eq!(offered(&mut agreement, 1, &LanePart { commands: 4, ..old }, 0..4), []);
    assert_eq!((apply(&mut agreement, 1), agreement.unapplied_bytes()), (vec![1, 2, 3, 4], 0));
}

#[test]
fn a_copied_state_offers_the_commands_in_it_and_the_unanswered_are_sent_again() {
    let (mut agreement, mut tickets) = (owner(), Vec::new());
    let later_incarnation = Incarnation { generation: 9, ..agreement.incarnation() };
    agreement.handle_skipped(&Checkpoint { cut: cut(later_incarnation, 1), ..after(5) }, |_| {
        panic!("it is sealed")
    });
    let copied = Checkpoint { cut: cut(agreement.incarnation(), 1), ..after(5) };
    agreement.handle_skipped(&copied, |ticket| (tickets.push(ticket), ticket == 0).1);
    agreement.handle_restored(copied);
    agreement.play(|moves| moves.extend_lane(None));
    let rest = part(&agreement, 1..3, 4);
    assert_eq!((tickets, offered(&mut agreement, 1, &rest, 0..4)), (vec![0, 1], vec![2, 3, 4, 1]));
}

/// Submits 600,000 commands, whose places alone would fill the lane. All but each thousandth are answered.
/// Returns the parts that they took, and the tickets that are still unanswered.
fn answer_many(agreement: &mut Agreement) -> (Vec<LanePart>, Vec<u64>) {
    let (mut parts, is_answered) = (Vec::new(), |ticket: u64| ticket % 1000 != 7);
    for tickets in (1..=60).map(|round| 10_000 * round..10_000 * (round + 1)) {
        let first = agreement.own_lane().count;
        for ticket in tickets {
            agreement.submit(ticket, ticket.to_string().into()).expect("answered commands fill the lane");
        }
        agreement.play(|moves| moves.extend_lane(None));
        let part = part(agreement, first..agreement.own_lane().count, 10_000);
        agreement.handle_applied_elsewhere(MemberId(1), &part, 0..10_000, is_answered);
        assert!(agreement.own.places(0..u64::MAX).len() <= LANE_BYTES_MAX / 64);
        parts.push(part);
    }
    (parts, (0..5).chain((10_000..610_000).filter(|ticket| !is_answered(*ticket))).collect())
}

#[test]
fn answered_commands_never_fill_the_lane_and_the_others_keep_their_tickets() {
    let mut agreement = owner();
    let (parts, unanswered) = answer_many(&mut agreement);
    let what_is_left = LanePart { commands: 10, ..parts[0].clone() };
    assert_eq!(offered(&mut agreement, 1, &what_is_left, 0..10), [], "its places are forgotten");

    let mut tickets = apply(&mut agreement, 2);
    for part in parts {
        agreement.decide(agreement.applied().next_slot(), value(agreement.incarnation(), part.batches.end));
        agreement.run_pipeline();
        for command in agreement.poll_applied().unwrap().commands {
            assert!(command.ticket.is_none_or(|ticket| command.bytes == ticket.to_string()));
            tickets.extend(command.ticket);
        }
    }
    assert!(unanswered.iter().all(|ticket| tickets.binary_search(ticket).is_ok()));
    assert_eq!(agreement.unapplied_bytes(), 0);
}

#[test]
fn a_long_copy_ends_with_only_the_unanswered_commands_sent_again() {
    let mut agreement = owner();
    let (_, unanswered) = answer_many(&mut agreement);
    let first = agreement.own_lane().count;
    agreement.handle_restored(Checkpoint { cut: cut(agreement.incarnation(), first), ..after(5) });
    assert_eq!(agreement.unapplied_bytes(), agreement.queued_bytes());
    agreement.play(|moves| moves.extend_lane(None));
    let again = part(&agreement, first..agreement.own_lane().count, unanswered.len());
    assert_eq!(offered(&mut agreement, 1, &again, 0..unanswered.len()), unanswered);
}

#[test]
fn no_command_is_answered_on_a_strangers_word_once_the_store_has_it_or_without_space_for_batches() {
    let mut agreement = owner();
    let [first, second] = [part(&agreement, 0..1, 2), part(&agreement, 1..2, 3)];
    agreement.now = ms(10_000);
    agreement.hear(status(9, 0));
    assert!(
        agreement.peers.status(MemberId(9)).is_some() && offered(&mut agreement, 9, &first, 0..2).is_empty()
    );

    agreement.decide(agreement.applied().next_slot(), value(agreement.incarnation(), 1));
    agreement.run_pipeline();
    assert_eq!((offered(&mut agreement, 1, &first, 0..1), agreement.own_delivered()), (vec![0], 0));
    agreement.poll_applied().unwrap();
    assert_eq!((offered(&mut agreement, 1, &first, 0..2), agreement.own_delivered()), (vec![], 1));
    agreement.wal.add(vec![0; crate::limits::UNSYNCED_BYTES_MAX as usize].into());
    assert_eq!(offered(&mut agreement, 1, &second, 0..3), []);
}

#[test]
fn a_command_whose_outcome_is_forgotten_enters_the_lane_again_and_its_ticket_comes_back_once() {
    let mut agreement = owner();
    let first = part(&agreement, 0..1, 2);
    agreement.repeat_without_outcomes(2, |_| true);
    assert!(!agreement.has_queued_commands(), "no peer has applied them");
    agreement.hear(Status { lanes: vec![holding(agreement.incarnation(), 2, 0)], ..status(1, 1) });
    assert_eq!(offered(&mut agreement, 1, &first, 0..1), [0]);
    agreement.repeat_without_outcomes(2, |ticket| ticket != 3);
    agreement.repeat_without_outcomes(2, |_| true);
    agreement.play(|moves| moves.extend_lane(None));
    assert_eq!(offered(&mut agreement, 1, &first, 1..2), [1], "a late outcome still counts");

    agreement.decide(agreement.applied().next_slot(), value(agreement.incarnation(), 3));
    agreement.run_pipeline();
    let tickets = Vec::from_iter(agreement.poll_applied().unwrap().commands.iter().map(|it| it.ticket));
    assert_eq!(tickets, [Some(0), None, None, Some(3), None, Some(1), Some(2), Some(4)]);
    assert_eq!(agreement.unapplied_bytes(), 0);
}
