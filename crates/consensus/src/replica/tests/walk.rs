use std::sync::Arc;

use super::*;
use crate::era::{SlotId, Value};
use crate::lane::{Batch, Header};
use crate::limits::{OPEN_ERAS_MAX, OPEN_SLOTS_MAX};
use crate::members::Change;
use crate::message::Spans;
use crate::slot::{OPENING, Proposal, RESERVED, ROUND_ONE, Register};

fn slot() -> SlotId {
    after(0).next_slot()
}

fn spans() -> Spans {
    let mut spans = Spans::default();
    spans.add(slot());
    spans
}

fn backing(member: u32) -> Status {
    Status { backed: spans(), ..status(member, 0) }
}

/// One of three, which holds the first slot's opening and has not voted.
fn onlooker() -> Replica {
    let mut replica = founder(3);
    replica.keep(&batch(LANE, 0), None);
    replica.recorder.hear_opening(NOW, slot(), value(LANE, 1));
    replica
}

fn is_decided(replica: &mut Replica) -> bool {
    replica.deliver();
    replica.walk_and_apply();
    replica.recorder.get(slot()).unwrap().decided.is_some()
}

#[test]
fn a_status_backs_a_slot_only_with_the_disk_that_the_era_names() {
    let mut replica = onlooker();
    replica.hear(backing(1));
    replica.hear(Status { disk: DiskId(9), ..backing(2) });
    assert!(!is_decided(&mut replica));
    replica.hear(backing(2));
    assert!(is_decided(&mut replica));
    assert!(replica.outbox(1).is_empty(), "the status tells of a decision at the opening");
}

#[test]
fn a_backer_is_heard_of_through_a_third_replica_and_counted_once() {
    let (mut between, mut replica) = (onlooker(), onlooker());
    between.hear(backing(2));
    replica.hear(Status { backers: between.backers, ..status(1, 0) });
    replica.recorder.hear(NOW, slot(), DiskId(2), Register::opened(Some(value(LANE, 1))), false);
    assert!(!is_decided(&mut replica));
    let mut later = Register::default();
    later.record(ROUND_ONE, Proposal { priority: 1, value: value(LANE, 1) });
    replica.recorder.hear(NOW, slot(), DiskId(2), later, false);
    replica.hear(backing(1));
    assert!(is_decided(&mut replica), "a backer that has moved on still counts");
}

#[test]
fn a_list_of_contacts_vouches_for_no_backer() {
    let mut replica = start(Checkpoint::unknown(members(0..3)), 0, Vec::new());
    replica.hear(backing(1));
    assert_eq!(replica.backers.len(), 0);
}

#[test]
fn backers_count_only_once_we_hold_the_opening_but_a_decision_at_once() {
    let mut replica = founder(3);
    replica.recorder.hear_opening(NOW, slot(), value(LANE, 1));
    [1, 2].into_iter().for_each(|member| replica.hear(backing(member)));
    assert!(!is_decided(&mut replica));
    replica.hear(Status { decided: spans(), ..status(1, 1) });
    assert!(is_decided(&mut replica));
}

#[test]
fn only_a_voter_hands_over_and_it_tells_the_decision_once() {
    let mut replica = founder(3);
    replica.hear(status(1, 0));
    for disk in [1, 2] {
        replica.recorder.hear(NOW, slot(), DiskId(disk), Register::opened(None), false);
    }
    assert!(!is_decided(&mut replica) && replica.recorder.votes == 0);
    replica.identity.voting = true;
    assert!(!is_decided(&mut replica));
    replica.sync();
    let handover = replica.recorder.get(slot()).unwrap().synced.clone();
    assert_eq!(handover.first.as_ref().unwrap().priority, RESERVED);
    replica.recorder.hear(NOW, slot(), DiskId(1), handover, false);
    replica.outbox(1);
    assert!(is_decided(&mut replica) && replica.outbox(1).len() == 1);
}

#[test]
fn a_split_opening_waits_a_while_for_a_voter_that_may_yet_back_it() {
    let step = |third: Option<Status>, waited: bool| {
        let mut replica = onlooker();
        replica.identity.voting = true;
        replica.deliver();
        replica.sync();
        replica.hear(status(1, 0));
        replica.recorder.hear(NOW, slot(), DiskId(1), Register::opened(None), false);
        replica.peers.sender(NOW, MemberId(2)).unwrap().status = Some(status(2, 0));
        third.into_iter().for_each(|status| replica.hear(status));
        replica.now += replica.view.patience * u32::from(waited);
        is_decided(&mut replica);
        replica.recorder.get(slot()).unwrap().register.step
    };
    assert_eq!(step(Some(status(2, 0)), false), OPENING);
    assert_eq!(step(Some(status(2, 0)), true), ROUND_ONE);
    assert_eq!(step(Some(Status { voting: false, ..status(2, 0) }), false), ROUND_ONE);
    assert_eq!(step(None, false), ROUND_ONE, "it is late");
}

#[test]
fn the_walk_follows_its_guesses_only_so_far() {
    let walk = |value: Arc<Value>| {
        let mut replica = founder(3);
        let mut tip = replica.walk_and_apply();
        while tip.open && tip.number < 2 * OPEN_SLOTS_MAX {
            replica.recorder.hear_opening(NOW, tip.slot(), value.clone());
            replica.walk_on(&mut tip);
        }
        assert_eq!(tip.covered, value.cut);
        (tip.number - 1, tip.era == after(0).era)
    };
    assert_eq!(walk(value(LANE, 1)), (OPEN_SLOTS_MAX, true));
    assert_eq!(walk(after(0).era.handover()), (OPEN_ERAS_MAX as u64, false));
}

#[test]
fn there_is_no_open_tip_without_a_place_in_the_log_or_behind_a_peer() {
    let (mut retired, mut passed) = (founder(3), founder(3));
    retired.retired.slot = 1;
    passed.hear(status(1, 1));
    for mut replica in [start(Checkpoint::unknown(members(0..3)), 0, Vec::new()), retired, passed] {
        assert!(!replica.walk_and_apply().open);
    }
}

#[test]
fn the_tip_after_a_change_of_members_is_in_their_era() {
    let mut replica = founder(3);
    let change = Some(Box::new(Change { base_version: 0, list: members(0..2).list }));
    replica.keep(&Batch::new(Header { change, ..batch(LANE, 0).header.clone() }, &[]), None);
    replica.decide(slot(), value(LANE, 1));
    let tip = replica.walk_and_apply();
    assert_eq!((tip.era.members.version, tip.undecided), (1, Vec::new()));
}

#[test]
fn in_an_era_that_is_not_yet_in_force_each_backer_speaks_for_itself() {
    let mut replica = founder(3);
    let era = after(0).era.after(1, &after(0).era.handover());
    replica.keep(&batch(LANE, 0), None);
    replica.recorder.hear_opening(NOW, slot(), after(0).era.handover());
    replica.recorder.hear_opening(NOW, era.slot(2), value(LANE, 1));
    let mut backed = Spans::default();
    backed.add(era.slot(2));
    for member in [1, 2] {
        replica.hear(Status { backed: backed.clone(), ..status(member, 0) });
    }
    assert!(!is_decided(&mut replica) && replica.recorder.get(era.slot(2)).unwrap().decided.is_some());
}

#[test]
fn a_split_opening_does_not_wait_for_a_voter_that_has_backed_it() {
    let mut replica = founder(4);
    replica.keep(&batch(LANE, 0), None);
    replica.recorder.hear_opening(NOW, slot(), value(LANE, 1));
    replica.identity.voting = true;
    replica.deliver();
    replica.sync();
    replica.hear(backing(3));
    [1, 2]
        .into_iter()
        .for_each(|disk| replica.recorder.hear(NOW, slot(), DiskId(disk), Register::opened(None), false));
    assert!(!is_decided(&mut replica) && replica.recorder.get(slot()).unwrap().register.step == ROUND_ONE);
}

#[test]
fn the_backers_of_a_new_era_are_noted_before_anything_is_applied_in_it() {
    let mut replica = founder(3);
    let mut jumped = after(5);
    jumped.era = Era::new(members(0..3).into(), 3, vec![LANE]);
    let mut backed = Spans::default();
    backed.add(jumped.next_slot());
    replica.restore(NOW, jumped.clone());
    replica.hear(Status { backed, ..status(1, 5) });
    assert!(replica.backers.contains(MemberId(1), jumped.next_slot()));
}

#[test]
fn a_split_opening_waits_for_our_own_vote_to_be_synced() {
    let mut replica = onlooker();
    replica.identity.voting = true;
    replica.hear(backing(1));
    replica.recorder.hear(NOW, slot(), DiskId(2), Register::opened(None), false);
    assert!(!is_decided(&mut replica) && replica.recorder.get(slot()).unwrap().register.step == OPENING);
}

#[test]
fn a_register_counts_only_once_we_hold_what_it_names() {
    let mut replica = founder(3);
    for disk in [1, 2] {
        replica.recorder.hear(NOW, slot(), DiskId(disk), Register::opened(Some(value(LANE, 1))), false);
    }
    assert!(!is_decided(&mut replica));
}
