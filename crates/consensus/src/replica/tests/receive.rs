use super::*;
use crate::cut::Prefix;
use crate::era::SlotId;
use crate::lane::{Batch, Header};
use crate::limits::{HELD_BYTES_MAX, OPEN_SLOTS_MAX, SLOTS_MAX, UNSYNCED_BYTES_MAX};
use crate::message::{Echo, Holding};
use crate::slot::Register;

/// Whether a batch that its owner sends is written ahead.
fn takes(replica: &mut Replica, run: Run, index: u64) -> bool {
    let before = replica.wal.unsynced_bytes();
    replica.handle_message(NOW, run.member, batch(run, index).encoded.clone()).unwrap();
    replica.wal.unsynced_bytes() > before
}

fn hedge(disk: u64, asking: bool) -> Message<'static> {
    let (slot, register) = (after(0).next_slot(), Register::opened(None));
    Message::Register { slot, disk: DiskId(disk), register, asking }
}

#[test]
fn nobody_speaks_in_our_name_or_in_anothers() {
    for (from, member) in [(0, 0), (1, 2)] {
        let message = encode(&Message::Status(status(member, 0)));
        assert!(founder(3).handle_message(NOW, MemberId(from), message).is_err());
    }
}

#[test]
fn a_batch_is_taken_once_and_only_while_there_is_room() {
    let mut replica = founder(3);
    assert!(takes(&mut replica, LANE, 0) && !takes(&mut replica, LANE, 0));
    replica.apply_through(1);
    assert!(takes(&mut replica, LANE, 1));
    replica.lanes.bytes = HELD_BYTES_MAX;
    assert!(!takes(&mut replica, LANE, 2), "the store is not keeping up");
    replica.deliver_all();
    assert!(takes(&mut replica, LANE, 2), "this batch may free the rest");
    replica.view.behind = true;
    assert!(!takes(&mut replica, LANE, 3));

    let mut replica = founder(3);
    replica.sync();
    replica.wal.add(vec![0; UNSYNCED_BYTES_MAX as usize].into());
    assert!(!takes(&mut replica, LANE, 0) && replica.poll_write().is_some());
}

#[test]
fn nothing_opens_a_removed_members_lane() {
    let mut replica = start(Checkpoint::genesis(members([0, 2])), 0, Vec::new());
    assert!(!takes(&mut replica, LANE, 0));
    let lanes = vec![Holding { applied: Prefix { run: LANE, count: 1 }, more: 0 }];
    replica.hear(Status { lanes, ..status(2, 0) });
    replica.decide(after(0).next_slot(), value(LANE, 1));
    assert!(replica.lanes.get(LANE).is_none());
}

#[test]
fn news_of_a_slot_is_taken_unless_it_is_settled_or_far_off_with_a_full_table() {
    let mut replica = start(after(1), 0, Vec::new());
    let notes = |replica: &mut Replica, number| {
        let slot = SlotId { number, ..after(0).next_slot() };
        let opens = Some((slot, value(LANE, 1)));
        replica.keep(&Batch::new(Header { opens, ..batch(LANE, 5).header.clone() }, &[]), None);
        replica.receive(1, &Message::Decided { slot, value: value(LANE, 1) });
        let (disk, register) = (DiskId(1), Register::opened(None));
        replica.receive(1, &Message::Register { slot, disk, register, asking: false });
        replica.recorder.get(slot).is_some()
    };
    assert!(!notes(&mut replica, 1) && notes(&mut replica, 9 * OPEN_SLOTS_MAX));
    for number in (1 << 20..).take(SLOTS_MAX) {
        replica.recorder.slot(NOW, SlotId { number, ..after(0).next_slot() });
    }
    assert!(notes(&mut replica, 1 + OPEN_SLOTS_MAX) && !notes(&mut replica, 2 + OPEN_SLOTS_MAX));
}

#[test]
fn a_peer_that_knows_a_later_run_of_ours_makes_us_outrank_it() {
    let mut replica = founder(3);
    let lanes = vec![Holding { applied: Prefix { run: run(0, 4), count: 1 }, more: 0 }];
    replica.hear(Status { lanes, ..status(1, 0) });
    assert_eq!(replica.own.end.run.generation, 5);
    replica.submit(NOW, 7, Bytes::new()).unwrap();
    replica.own.flush(|_| None);
    replica.hear(Status { echo: Some(Echo { run: run(0, 8), sent_at: NOW }), ..status(1, 0) });
    assert!(replica.own.end.run.generation == 9 && replica.own.has_queued(), "it sends its commands again");
    assert_eq!(replica.peers.get(MemberId(1)).unwrap().link.round_trip(), None, "that was another clock");
}

#[test]
fn a_late_status_does_not_replace_a_newer_one() {
    let mut replica = founder(3);
    replica.hear(Status { sent_at: Duration::from_secs(1), ..status(1, 5) });
    replica.hear(status(1, 4));
    assert_eq!(replica.view.furthest_applied, 5);
}

#[test]
fn a_stuck_peer_is_put_in_touch_with_those_that_it_misses() {
    let mut replica = founder(4);
    replica.now = Duration::from_secs(1);
    replica.hear(Status { late: vec![MemberId(2)], ..status(1, 0) });
    for member in [2, 3] {
        replica.hear(status(member, 0));
        replica.receive(member, &hedge(member.into(), false));
    }
    replica.deliver();
    let ask = |replica: &mut Replica, asking| {
        replica.receive(1, &hedge(1, asking));
        [1, 2, 3].map(|member| replica.outbox(member))
    };
    let (answer, question) = (vec![encode(&hedge(2, false))], vec![encode(&hedge(1, true))]);
    assert!(ask(&mut replica, false).iter().all(Vec::is_empty));
    assert_eq!(ask(&mut replica, true), [answer.clone(), question, Vec::new()]);
    assert_eq!(ask(&mut replica, true), [answer, Vec::new(), Vec::new()], "it has only just asked");
    replica.now += replica.view.patience;
    assert_eq!(ask(&mut replica, true).map(|messages| messages.len()), [1, 1, 0]);
    replica.now += replica.view.patience;
    replica.decide(after(0).next_slot(), value(LANE, 1));
    assert_eq!(
        ask(&mut replica, true).map(|messages| messages.len()),
        [1, 0, 0],
        "we can tell it the decision"
    );
}

#[test]
fn a_restart_takes_up_no_slot_that_was_retired() {
    let (mut replica, slot) = (founder(3), after(0).next_slot());
    replica.recorder.vote(NOW, slot, &mut replica.wal, |register| register.open(None));
    replica.apply_through(1);
    replica.handle_durable(1);
    replica.retire();
    let records = replica.sync();
    let ahead = start(after(5), 1, records.clone());
    assert!(ahead.retired.slot == 5 && ahead.lanes.bytes == 0);
    let behind = start(after(0), 1, records);
    assert!(behind.retired.slot == 1 && behind.recorder.get(slot).is_none() && behind.view.behind);
}

#[test]
fn an_empty_store_holds_a_history_of_batches_at_most_and_asks_for_no_more() {
    let mut replica = start(Checkpoint::unknown(members(0..3)), 0, Vec::new());
    replica.settings.history_bytes = 3 * batch(LANE, 0).memory_bytes();
    replica.hear(status(1, 100));
    for index in (0..20).step_by(2) {
        replica.handle_message(NOW, MemberId(1), batch(LANE, index).encoded.clone()).unwrap();
    }
    assert_eq!(replica.lanes.bytes, replica.settings.history_bytes);
    for ms in 0..100 {
        replica.tick(Duration::from_millis(ms));
        let sent = std::iter::from_fn(|| replica.poll_transmit()).flat_map(|transmit| transmit.messages);
        for message in sent {
            assert!(!matches!(Message::decode(&message), Ok(Message::WantBatches { .. })));
        }
    }
}

#[test]
fn a_batch_counts_as_direct_from_its_owner_and_as_relayed_only_if_it_is_news() {
    let mut replica = founder(3);
    for (now, from, index) in [(1, 1, 0), (2, 2, 1), (3, 2, 0), (4, 2, 1)] {
        replica.handle_message(ms(now), MemberId(from), batch(LANE, index).encoded.clone()).unwrap();
    }
    let lane = replica.lanes.get(LANE).unwrap();
    assert_eq!((lane.direct_end, lane.relayed_at), (1, ms(2)));
}

#[test]
fn a_status_gives_the_round_trip_the_next_heartbeat_and_the_relays_wanted() {
    let mut replica = founder(3);
    replica.keep(&batch(LANE, 0), None);
    replica.now = ms(100);
    let (echo, relay) = (Echo { run: replica.own.end.run, sent_at: ms(30) }, Prefix { run: LANE, count: 0 });
    replica.hear(Status { echo: Some(echo), relay: vec![relay], ..status(2, 0) });
    let peer = replica.peers.peer(2);
    assert!(
        peer.distance() == ms(70)
            && !peer.link.is_late(ms(1100))
            && peer.supply.has_work(&replica.lanes, &peer.link)
    );
}

#[test]
fn a_peer_that_asks_is_told_the_decisions_and_learns_which_batches_it_needs() {
    let (mut ahead, mut behind) = (founder(3), founder(3));
    ahead.apply_through(2);
    ahead.receive(1, &Message::WantDecided { from: 1 });
    ahead.outbox(1).into_iter().rev().for_each(|told| behind.handle_message(NOW, MemberId(1), told).unwrap());
    assert_eq!(behind.lanes.get(LANE).unwrap().decided, 2);
}

#[test]
fn what_a_peer_has_applied_need_not_be_held_for_a_vote() {
    let mut replica = voter(&[1]);
    replica.recorder.hear_opening(NOW, replica.history.applied.next_slot(), value(LANE, 3));
    let lanes = vec![Holding { applied: Prefix { run: LANE, count: 3 }, more: 0 }];
    replica.hear(Status { lanes, ..status(2, 0) });
    replica.tick_at(0);
    assert_eq!(replica.recorder.votes, 1);
}

#[test]
fn without_room_for_batches_it_wants_no_relay() {
    let mut replica = voter(&[1]);
    replica.settings.history_bytes = 0;
    replica.apply_through(1);
    replica.peers.silence(1, 100);
    for (now, held_bytes, relays) in [(101, replica.lanes.bytes, 1), (102, HELD_BYTES_MAX, 0)] {
        replica.lanes.bytes = held_bytes;
        replica.tick_at(now);
        assert_eq!(replica.fetcher.relays(MemberId(2), &replica.lanes).len(), relays);
    }
}

/// We miss member 1 from 101 on.
fn bereft(order: &[u32]) -> Replica {
    let mut replica = voter(order);
    replica.tick_at(100);
    replica.peers.silence(1, 100);
    replica.peers.pass_to(101);
    replica
}

/// How many of our three batches of that lane go to member 3, which says that it has the first.
fn passed_on(mut replica: Replica, now: u64, change: fn(&mut Status)) -> usize {
    replica.now = ms(now);
    (0..3).for_each(|index| replica.keep(&batch(LANE, index), None));
    let mut status = Status { lanes: vec![holds(LANE, 1)], late: vec![LANE.member], ..status(3, 0) };
    change(&mut status);
    replica.receive(3, &Message::Status(status));
    let (peer, mut batches) = (replica.peers.peer(3), Vec::new());
    peer.supply.flush(ms(now), &replica.lanes, &peer.link, 0.0, &mut batches);
    batches.len()
}

#[test]
fn the_end_of_a_lane_goes_unasked_to_a_peer_that_has_just_lost_its_owner_too() {
    assert_eq!([316, 317].map(|now| passed_on(bereft(&[2]), now, |_| {})), [2, 0]);
    assert_eq!(passed_on(voter(&[2]), 101, |_| {}), 0, "we still hear the owner");
    assert_eq!(passed_on(bereft(&[2]), 101, |status| status.late.clear()), 0, "the peer does");
    let asks = |status: &mut Status| status.relay = vec![Prefix { run: LANE, count: 2 }];
    assert_eq!(passed_on(bereft(&[2]), 101, asks), 1, "it gets only what it asks for");
    let asks_for_another = |status: &mut Status| status.relay = vec![Prefix { run: run(2, 1), count: 0 }];
    assert_eq!(passed_on(bereft(&[2]), 101, asks_for_another), 2);
}

#[test]
fn the_lane_of_a_first_that_we_have_passed_over_goes_even_to_a_peer_that_has_yet_to_miss_it() {
    let with_firsts = |applied, at_the_tip| {
        let mut replica = bereft(&[at_the_tip]);
        replica.history.applied.era = voter(&[applied]).history.applied.era;
        passed_on(replica, 101, |status| status.late.clear())
    };
    assert_eq!([with_firsts(1, 2), with_firsts(1, 1), with_firsts(4, 2)], [2, 0, 0]);
}
