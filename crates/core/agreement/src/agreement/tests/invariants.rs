//! Each test breaks one of the [invariants](crate::invariants) from within, as a bug would.

use super::*;
use crate::invariants::check_contiguous;
use crate::testing::cut;

fn put(agreement: &mut Agreement, register: ValueRegister) {
    agreement.recorder.vote(NOW, first_slot(), &mut agreement.wal, |own| {
        *own = register;
        true
    });
}

fn sync(agreement: &mut Agreement) {
    let end = agreement.poll_write().unwrap().end;
    agreement.handle_synced(end);
}

#[test]
#[should_panic(expected = "went back")]
fn a_hedge_cannot_turn_into_a_vote_for_the_opening() {
    let mut agreement = voter(3, &[]);
    put(&mut agreement, Register::opened(None));
    sync(&mut agreement);
    put(&mut agreement, backer());
}

#[test]
#[should_panic(expected = "the synced register")]
fn a_register_cannot_go_back_between_two_syncs() {
    let mut agreement = voter(3, &[]);
    put(&mut agreement, at_step(6));
    put(&mut agreement, at_step(5));
    sync(&mut agreement);
}

#[test]
#[should_panic(expected = "which is retired")]
fn a_retired_slot_cannot_get_a_register() {
    let mut agreement = voter(3, &[]);
    agreement.recorder.retire(first_slot().number);
    put(&mut agreement, backer());
}

#[test]
#[should_panic(expected = "is not synced")]
fn a_register_cannot_be_sent_before_its_sync() {
    let mut agreement = voter(3, &[]);
    put(&mut agreement, at_step(5));
    agreement.own_vote(first_slot(), at_step(5));
}

#[test]
#[should_panic(expected = "skips or repeats a batch")]
fn a_slot_cannot_skip_a_batch() {
    check_contiguous(&cut(LANE, 1), &cut(LANE, 3), &[batch(LANE, 2)]);
}
