//! An exhaustive check of the shipped register and proposer, on one slot with three recorders.
//!
//! Every reachable state must have at most one decision, and no majority that is stuck. See `slot` for
//! what is explored. Each negative control breaks one thing that agreement rests on, and must be caught.

mod search;
mod slot;
mod walk;

use search::{Violation, search};
use slot::{Bounds, Flaw, Start};

const THREE_ROUNDS: Bounds =
    Bounds { start: Start::Hedged, recorders: 3, rounds: 3, priorities: 3, in_step_order: true, flaw: None };

#[test]
fn a_hedged_slot_agrees_and_never_sticks() {
    let covered = search(THREE_ROUNDS).unwrap();
    println!("{} states", covered.states);
    assert_eq!(covered.decisions.len(), 2, "both the first's value and the handover can win");
}

#[test]
fn a_symmetric_slot_agrees_and_never_sticks() {
    let covered = search(Bounds { start: Start::Symmetric, ..THREE_ROUNDS }).unwrap();
    println!("{} states", covered.states);
    assert_eq!(covered.decisions.len(), 2, "either proposer can win");
}

#[test]
fn taking_the_steps_in_order_misses_nothing() {
    for start in [Start::Hedged, Start::Symmetric] {
        let small = Bounds { start, rounds: 1, priorities: 1, ..THREE_ROUNDS };
        let ordered = search(small).unwrap();
        let free = search(Bounds { in_step_order: false, ..small }).unwrap();
        println!("{start:?}: {} states in order, {} in any order", ordered.states, free.states);
        assert_eq!(ordered.registers, free.registers);
    }
}

#[test]
fn larger_clusters_agree_on_random_schedules() {
    for (recorders, start) in
        [4, 5, 7].into_iter().flat_map(|count| [(count, Start::Hedged), (count, Start::Symmetric)])
    {
        let decided =
            (0..10_000).filter(|seed| walk::walk(Bounds { recorders, start, ..THREE_ROUNDS }, *seed)).count();
        assert!(
            decided > 5_000,
            "only {decided} schedules of {recorders} recorders got as far as a decision"
        );
    }
}

fn disagrees(start: Start, flaw: Flaw) {
    let result = search(Bounds { start, flaw: Some(flaw), priorities: 2, ..THREE_ROUNDS });
    assert!(matches!(result, Err(Violation::Disagreement(_))), "{flaw:?} went unnoticed");
}

#[test]
fn two_values_from_the_first_proposer_are_caught() {
    disagrees(Start::Hedged, Flaw::TwoOpenings);
}

#[test]
fn two_handover_values_are_caught() {
    disagrees(Start::Hedged, Flaw::TwoHandovers);
}

#[test]
fn speaking_before_the_sync_is_caught() {
    disagrees(Start::Hedged, Flaw::SpeaksUnsynced);
}

#[test]
fn counting_a_recorder_twice_is_caught() {
    disagrees(Start::Symmetric, Flaw::CountsTwice);
}

#[test]
fn taking_any_broadcast_for_a_reply_is_caught() {
    disagrees(Start::Symmetric, Flaw::AnyBroadcastReplies);
}

#[test]
fn keeping_our_own_value_when_catching_up_is_caught() {
    disagrees(Start::Symmetric, Flaw::KeepsOwnValue);
}
