use std::ops::Range;
use std::sync::Arc;

use super::*;
use crate::era::Value;
use crate::lane::{Batch, Header};
use crate::settings::Mode;
use crate::slot::{Proposal, ROUND_ONE};

/// When, and to whom, it sends messages of some kind.
fn sends(replica: &mut Replica, time: Range<u64>, is_wanted: fn(Message) -> bool) -> Vec<(u64, u32)> {
    let mut sent = Vec::new();
    for now in time {
        for Transmit { to, messages } in replica.tick_at(now) {
            let wanted = messages.iter().filter(|bytes| is_wanted(Message::decode(bytes).unwrap()));
            sent.extend(wanted.map(|_| (now, to.0)));
        }
        replica.sync();
    }
    sent
}

fn opened(replica: &mut Replica, now: u64) -> Option<Arc<Value>> {
    let transmit = replica.tick_at(now).pop()?;
    transmit.messages.iter().find_map(|bytes| match Message::decode(bytes) {
        Ok(Message::Batch(batch)) => Some(batch.header.opens?.1),
        _ => None,
    })
}

#[test]
fn the_first_opens_a_slot_for_a_members_new_commands_and_for_nothing_else() {
    let mut replica = voter(&[0, 1]);
    replica.keep(&batch(run(9, 1), 0), None);
    replica.keep(&Batch::new(batch(LANE, 0).header.clone(), &[]), None);
    replica.keep(&Batch::new(Header { continued: true, ..batch(LANE, 1).header.clone() }, &[b"half"]), None);
    assert_eq!(opened(&mut replica, 10), None);
    replica.keep(&batch(LANE, 2), None);
    let named = opened(&mut replica, 20).unwrap();
    assert!(named.cut.prefixes().map(|prefix| (prefix.run.member.0, prefix.count)).eq([(0, 1), (1, 3)]));
    assert!(replica.recorder.votes == 1 && opened(&mut replica, 30).is_none());

    replica.submit(ms(30), 0, Bytes::new()).unwrap();
    assert!(opened(&mut replica, 40).is_some());
    replica.submit(ms(40), 1, Bytes::new()).unwrap();
    replica.peers.said(1).applied = 5;
    assert_eq!(opened(&mut replica, 50), None, "that slot is decided already");
}

fn equal(mode: Mode) -> Replica {
    let mut replica = voter(&[]);
    replica.settings.mode = mode;
    replica
}

#[test]
fn an_equal_proposes_new_commands_at_a_wide_spacing_and_a_losing_cut_only_once() {
    let mut replica = equal(Mode::Symmetric);
    let votes_at = |replica: &mut Replica, now| {
        replica.tick_at(now);
        replica.recorder.votes
    };
    assert_eq!([0, 100].map(|now| votes_at(&mut replica, now)), [0, 0]);
    replica.keep(&batch(LANE, 0), None);
    assert_eq!([100, 101].map(|now| votes_at(&mut replica, now)), [1, 1]);
    replica.keep(&batch(LANE, 1), None);
    assert_eq!([116, 117].map(|now| votes_at(&mut replica, now)), [1, 2]);

    let second = replica.history.applied.era.slot(2);
    let better = Proposal { priority: u64::MAX, value: value(LANE, 1) };
    replica.recorder.vote(NOW, second, &mut replica.wal, |register| register.record(ROUND_ONE, better));
    assert_eq!([118, 200].map(|now| votes_at(&mut replica, now)), [3, 3]);
    replica.decide(second, value(LANE, 1));
    assert_eq!(votes_at(&mut replica, 201), 4, "it has lost");
}

#[test]
fn an_equal_that_hears_a_majority_proposes_an_order() {
    let mut replica = equal(Mode::Hedged);
    [0, 16].into_iter().for_each(|now| drop(replica.tick_at(now)));
    assert_eq!(replica.recorder.votes, 1);

    let mut cut_off = equal(Mode::Hedged);
    cut_off.tick_at(0);
    cut_off.peers = Peers::default();
    cut_off.tick_at(16);
    assert_eq!(cut_off.recorder.votes, 0);
}

#[test]
fn an_idle_first_opens_a_slot_to_change_the_order() {
    let mut replica = voter(&[0, 1]);
    replica.settings.mode = Mode::Symmetric;
    assert_eq!(opened(&mut replica, 10).unwrap().next, Some(Vec::new()));
}

#[test]
fn the_first_names_a_lane_that_spreads_badly_only_as_far_as_its_peers_hold_it() {
    let mut replica = voter(&[0]);
    replica.peers.said(1).current = false;
    replica.keep(&batch(LANE, 0), None);
    assert_eq!(opened(&mut replica, 10).unwrap().cut.count(LANE), 1);
    replica.keep(&batch(LANE, 1), None);
    replica.own.submit(0, Bytes::new());
    assert_eq!(opened(&mut replica, 150).unwrap().cut.count(LANE), 0);
}

#[test]
fn a_slot_that_outlasts_our_patience_gets_our_vote_and_then_our_question() {
    let is_question = |message: Message| matches!(message, Message::Register { asking: true, .. });
    let stuck = || {
        let mut replica = voter(&[1]);
        replica.recorder.hear_opening(ms(100), replica.history.applied.next_slot(), value(LANE, 1));
        replica
    };
    let mut replica = stuck();
    assert!(sends(&mut replica, 0..317, is_question).is_empty() && replica.recorder.votes == 0);
    assert!(replica.open_slots() == 1 && replica.votes().steps.is_empty());
    let questions = sends(&mut replica, 317..800, is_question);
    assert!(questions.into_iter().eq([533, 749].into_iter().flat_map(|now| (1..5).map(move |to| (now, to)))));

    assert_eq!(replica.votes().steps.len(), 1);

    let mut replica = stuck();
    (replica.identity.voting, replica.settings.start_grace) = (false, ms(9999));
    assert!(sends(&mut replica, 0..800, is_question).is_empty() && replica.recorder.votes == 0);
}

#[test]
fn a_missed_decision_is_asked_of_each_peer_that_has_it_nearest_first() {
    let is_request = |message: Message| matches!(message, Message::WantDecided { .. });
    let mut replica = voter(&[1]);
    (1..5).for_each(|id| replica.peers.said(id).applied = 5);
    replica.peers.said(3).history_from = 3;
    replica.peers.queue(1, 900);
    assert_eq!(sends(&mut replica, 0..400, is_request), [(12, 2), (56, 4), (140, 1), (380, 2)]);
    replica.apply_through(1);
    assert_eq!(sends(&mut replica, 400..420, is_request), [(412, 2)]);
    replica.apply_through(4);
    assert_eq!(sends(&mut replica, 420..440, is_request), [(432, 2)]);
}
