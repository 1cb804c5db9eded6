//! Which votes count towards a decision, and how far the pipeline runs ahead.

use super::*;
use crate::limits::{OPEN_ERAS_MAX, OPEN_SLOTS_MAX};
use crate::members::Change;
use crate::slot::RESERVED;
use crate::spans::Spans;

fn spans(slot: SlotId) -> Spans {
    let mut spans = Spans::default();
    spans.add(slot);
    spans
}

fn backing(member: u32) -> Status {
    Status { backed: spans(first_slot()), ..status(member, 0) }
}

/// One of this many, which holds the first slot's opening and has not voted.
fn onlooker(count: u32) -> Agreement {
    let mut agreement = founder(count);
    agreement.keep(&batch(LANE, 0), None);
    agreement.recorder.hear_opening(NOW, first_slot(), value(LANE, 1));
    agreement
}

/// The same, once it has backed the opening and synced that.
fn backer_among(count: u32) -> Agreement {
    let mut agreement = onlooker(count);
    agreement.confirm_disk();
    agreement.deliver();
    agreement.sync();
    agreement
}

fn is_decided(agreement: &mut Agreement) -> bool {
    agreement.deliver();
    agreement.run_pipeline();
    agreement.recorder.get(first_slot()).unwrap().decided.is_some()
}

fn own_step(agreement: &mut Agreement) -> Step {
    assert!(!is_decided(agreement));
    agreement.recorder.get(first_slot()).unwrap().register.step
}

#[test]
fn a_status_backs_a_slot_only_with_the_disk_that_the_era_names() {
    let mut agreement = onlooker(3);
    agreement.hear(backing(1));
    agreement.hear(Status { disk: DiskId(9), ..backing(2) });
    assert!(!is_decided(&mut agreement));
    agreement.hear(backing(2));
    assert!(is_decided(&mut agreement));
    assert!(agreement.outbox(1).is_empty(), "the status tells of a decision at the opening");
}

#[test]
fn a_register_counts_only_from_a_disk_that_the_era_names() {
    let mut agreement = onlooker(3);
    agreement.hear_register(1, backer());
    agreement.receive(2, &Message::Register(vote(9, backer())));
    assert!(!is_decided(&mut agreement));
    agreement.identity.replace_disk(DiskId(8));
    agreement.confirm_disk();
    agreement.deliver();
    agreement.sync();
    assert!(!is_decided(&mut agreement) && agreement.recorder.synced_votes() == 1, "our own disk is new too");
    agreement.hear_register(2, backer());
    assert!(is_decided(&mut agreement));
}

#[test]
fn our_own_vote_counts_only_once_it_is_synced() {
    let mut agreement = onlooker(3);
    agreement.confirm_disk();
    agreement.hear(backing(1));
    assert!(!is_decided(&mut agreement) && agreement.recorder.votes() == 1);
    agreement.sync();
    assert!(is_decided(&mut agreement));
}

#[test]
fn a_backer_is_heard_of_through_a_third_replica_and_counted_once() {
    let (mut between, mut agreement) = (onlooker(3), onlooker(3));
    between.hear(backing(2));
    agreement.hear(Status { backers: between.tally.backers().clone(), ..status(1, 0) });
    agreement.hear_register(2, backer());
    assert!(!is_decided(&mut agreement));
    agreement.hear_register(2, at_step(ROUND_ONE));
    agreement.hear(backing(1));
    assert!(is_decided(&mut agreement), "a backer that has moved on still counts");
}

#[test]
fn a_list_of_contacts_names_no_backer() {
    let mut agreement = start(empty_store(), 0, Vec::new());
    agreement.hear(backing(1));
    assert_eq!(agreement.tally.backers().len(), 0);
}

#[test]
fn backers_count_only_once_we_hold_the_opening_but_a_decision_at_once() {
    let mut agreement = founder(3);
    agreement.recorder.hear_opening(NOW, first_slot(), value(LANE, 1));
    [1, 2].into_iter().for_each(|member| agreement.hear(backing(member)));
    assert!(!is_decided(&mut agreement));
    agreement.hear(Status { decided: spans(first_slot()), ..status(1, 1) });
    assert!(is_decided(&mut agreement));
}

#[test]
fn a_register_counts_only_once_we_hold_what_it_names() {
    let mut agreement = founder(3);
    [1, 2].into_iter().for_each(|disk| agreement.hear_register(disk, backer()));
    assert!(!is_decided(&mut agreement));
}

#[test]
fn only_a_voter_hands_over_and_it_tells_the_decision_once() {
    let mut agreement = founder(3);
    [1, 2].into_iter().for_each(|disk| agreement.hear_register(disk, hedger()));
    assert!(!is_decided(&mut agreement) && agreement.recorder.votes() == 0);
    agreement.confirm_disk();
    assert!(!is_decided(&mut agreement));
    agreement.sync();
    let handover = agreement.recorder.get(first_slot()).unwrap().synced.clone();
    assert_eq!(handover.first.as_ref().unwrap().priority, RESERVED);
    agreement.hear_register(1, handover);
    agreement.outbox(1);
    assert!(is_decided(&mut agreement) && agreement.outbox(1).len() == 1);
}

#[test]
fn a_split_opening_waits_for_an_awaited_voter_that_may_yet_back_it() {
    let step = |awaited: &[u32], known_after| {
        let mut agreement = backer_among(3);
        agreement
            .play(|moves| moves.await_voters(awaited.iter().copied().map(MemberId).collect(), known_after));
        agreement.hear_register(1, hedger());
        own_step(&mut agreement)
    };
    assert_eq!(step(&[0, 1, 2], NOW), OPENING);
    assert_eq!(step(&[0, 1, 2], NOW + ms(1)), ROUND_ONE, "the slot has waited long enough");
    assert_eq!(step(&[0, 1], NOW), ROUND_ONE);
}

#[test]
fn a_split_opening_does_not_wait_for_a_voter_that_has_backed_it() {
    let mut agreement = backer_among(4);
    agreement.tally.await_voters((0..4).map(MemberId).collect(), NOW);
    agreement.hear(backing(3));
    [1, 2].into_iter().for_each(|disk| agreement.hear_register(disk, hedger()));
    assert_eq!(own_step(&mut agreement), ROUND_ONE);
}

#[test]
fn a_split_opening_waits_for_our_own_vote_to_be_synced() {
    let mut agreement = onlooker(3);
    agreement.confirm_disk();
    agreement.tally.await_voters(vec![MemberId(0)], NOW);
    agreement.hear(backing(1));
    agreement.hear_register(2, hedger());
    assert_eq!(own_step(&mut agreement), OPENING);
}

#[test]
fn the_pipeline_follows_its_guesses_only_so_far() {
    let follow = |value: Arc<Value>, is_held: bool| {
        let mut agreement = founder(3);
        if is_held {
            agreement.keep(&batch(LANE, 0), None);
        }
        while agreement.tip.is_open && agreement.tip.number < 2 * OPEN_SLOTS_MAX {
            agreement.recorder.hear_opening(NOW, agreement.tip.slot(), value.clone());
            agreement.deliver();
            agreement.advance_tip();
        }
        assert_eq!(agreement.tip.covered, if is_held { value.cut.clone() } else { Cut::default() });
        (agreement.tip.number - 1, agreement.tip.era == after(0).era)
    };
    for is_held in [true, false] {
        assert_eq!(follow(value(LANE, 1), is_held), (OPEN_SLOTS_MAX, true));
        assert_eq!(follow(after(0).era.handover(), is_held), (OPEN_ERAS_MAX as u64, false));
    }
}

#[test]
fn there_is_no_open_tip_without_a_place_in_the_log_or_in_a_retired_slot() {
    let mut retired = founder(3);
    retired.set_retired(1);
    for mut agreement in [start(empty_store(), 0, Vec::new()), retired] {
        agreement.run_pipeline();
        assert!(!agreement.tip.is_open);
    }
}

#[test]
fn the_tip_after_a_change_of_members_is_in_their_era() {
    let mut agreement = founder(3);
    let change = Some(Box::new(Change::new(0, members(0..2).list)));
    agreement.keep(&Batch::new(Header { change, ..header(LANE, 0) }, &[]), None);
    agreement.decide(first_slot(), value(LANE, 1));
    agreement.run_pipeline();
    assert_eq!((agreement.tip.era.members.version, agreement.tip.undecided), (1, Vec::new()));
}

#[test]
fn in_an_era_that_is_not_yet_in_force_each_backer_speaks_for_itself() {
    for (disk, is_counted) in [(2, true), (9, false)] {
        let mut agreement = founder(3);
        let slot = after(0).era.after(1, &after(0).era.handover()).slot(2);
        agreement.keep(&batch(LANE, 0), None);
        agreement.recorder.hear_opening(NOW, first_slot(), after(0).era.handover());
        agreement.recorder.hear_opening(NOW, slot, value(LANE, 1));
        agreement.hear(Status { backed: spans(slot), ..status(1, 0) });
        agreement.hear(Status { backed: spans(slot), disk: DiskId(disk), ..status(2, 0) });
        assert!(!is_decided(&mut agreement));
        assert_eq!(agreement.recorder.get(slot).unwrap().decided.is_some(), is_counted);
    }
}

#[test]
fn the_backers_of_a_new_era_are_noted_before_anything_is_applied_in_it() {
    let mut agreement = founder(3);
    let jumped = Checkpoint { era: Era::new(members(0..3).into(), 3, vec![LANE]), ..after(5) };
    agreement.handle_restored(jumped.clone());
    agreement.hear(Status { backed: spans(jumped.next_slot()), ..status(1, 5) });
    assert!(agreement.tally.backers().contains(MemberId(1), jumped.next_slot()));
}

/// The simulator's network adversary stalls a slot for ever if it can foresee the priorities.
#[test]
fn a_proposal_a_new_round_and_a_catch_up_each_draw_their_priority_from_the_runs_seed() {
    let finish_round_two = |agreement: &mut Agreement| {
        let mut register = at_step(10);
        register.record(11, register.first.clone().unwrap());
        [1, 2].into_iter().for_each(|disk| agreement.hear_register(disk, register.clone()));
    };
    type Draw = fn(&mut Agreement);
    let draws: [(Draw, Step); 3] = [
        (|agreement| agreement.play(|moves| moves.propose(None)), ROUND_ONE),
        (finish_round_two, 12),
        (|agreement| agreement.hear_register(1, at_step(12)), 12),
    ];
    for (draw, step) in draws {
        let priority = |seed| {
            let start = Start { seed: [seed; 32], ..starting(after(0), 0, vec![genesis_record(DiskId(0))]) };
            let mut agreement = Agreement::start(start, NOW).unwrap();
            agreement.confirm_disk();
            agreement.keep(&batch(LANE, 0), None);
            draw(&mut agreement);
            assert_eq!(own_step(&mut agreement), step);
            agreement.recorder.get(first_slot()).unwrap().register.first.as_ref().unwrap().priority
        };
        assert_ne!(priority(1), priority(2));
    }
}

#[test]
fn a_decided_slot_that_waits_for_its_batches_is_not_among_the_undecided() {
    let mut agreement = founder(3);
    agreement.decide(first_slot(), value(LANE, 1));
    agreement.run_pipeline();
    assert_eq!((agreement.tip.number, agreement.tip.undecided), (2, Vec::new()));
}

#[test]
fn only_a_symmetric_round_waits_for_an_awaited_voter_and_only_at_its_start() {
    let next_step = |order: &[u32], step, third: Option<ValueRegister>| {
        let mut agreement = voter(3, order);
        let slot = agreement.tip.slot();
        agreement.keep(&batch(LANE, 0), None);
        agreement.tally.await_voters(vec![MemberId(2)], NOW);
        for (disk, register) in (1..).zip([at_step(step)].into_iter().chain(third)) {
            agreement.recorder.hear(NOW, Vote { slot, ..vote(disk, register) }, false);
        }
        agreement.deliver();
        agreement.sync();
        agreement.run_pipeline();
        agreement.recorder.get(slot).unwrap().register.step
    };
    assert_eq!([next_step(&[], 8, None), next_step(&[], 8, Some(at_step(7)))], [8, 8]);
    assert_eq!([next_step(&[], 8, Some(at_step(8))), next_step(&[1], 8, None)], [9, 9]);
    assert_eq!(next_step(&[], 9, None), 10);
}
