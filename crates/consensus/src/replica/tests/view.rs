use super::*;
use crate::limits::{MARKS_MAX, OPEN_SLOTS_MAX};
use crate::message::Report;
use crate::peer::Mark;
use crate::replica::Status as Account;

fn account(replica: &mut Replica, now: u64) -> Account {
    replica.tick_at(now);
    replica.status(replica.now)
}

#[test]
fn it_is_connected_through_a_majority_or_a_peer_that_has_one_and_over_a_hiccup() {
    let mut replica = voter(&[1]);
    [2, 3].into_iter().for_each(|id| replica.peers.silence(id, 100));
    [2, 3, 4].into_iter().for_each(|id| replica.missed_by(&[1], id));
    [1, 2, 3].into_iter().for_each(|id| replica.missed_by(&[4], id));
    assert!(account(&mut replica, 101).connected && replica.view.connected);
    replica.peers.silence(4, 101);
    assert_eq!([221, 222].map(|now| account(&mut replica, now).connected), [true, false]);
    assert_eq!(account(&mut replica, 222).expected_wait, None);
    replica.peers.said(1).late.pop();
    assert!(account(&mut replica, 223).connected);
}

#[test]
fn the_floor_is_the_round_trip_to_a_majority_of_voters_and_a_long_one_widens_the_spacing() {
    let mut replica = voter(&[1]);
    replica.peers = Peers::at_distances(&[4000, 2560, 3000, 1000, 1]);
    let told = account(&mut replica, 0);
    assert_eq!((told.floor, told.peers.len(), replica.view.spacing), (Some(ms(2560)), 4, ms(10)));
    assert_eq!(told.expected_wait, Some(ms(5120)), "no report says better");

    let mut with_a_joiner = members(0..6);
    with_a_joiner.list[5].disk = None;
    replica.history.applied.era = Era::new(with_a_joiner.into(), 1, Vec::new());
    assert_eq!(account(&mut replica, 0).floor, Some(ms(2560)));
}

#[test]
fn it_is_current_unless_it_trails_a_peer_or_its_store_trails_it_or_is_behind() {
    let is_current = |change: fn(&mut Replica)| {
        let mut replica = voter(&[1]);
        change(&mut replica);
        let told = account(&mut replica, 0);
        assert_eq!(told.expected_wait.is_some(), told.current);
        told.current
    };
    assert!(is_current(|replica| replica.peers.said(1).applied = 64));
    assert!(!is_current(|replica| replica.peers.said(1).applied = 65));
    assert!(is_current(|replica| replica.apply_through(OPEN_SLOTS_MAX)));
    assert!(!is_current(|replica| replica.apply_through(OPEN_SLOTS_MAX + 1)));
    assert!(!is_current(|replica| replica.store_known = false));

    let mut removed = voter(&[1]);
    removed.history.applied.era = Era::new(members(1..5).into(), 1, Vec::new());
    let told = account(&mut removed, 0);
    assert!(told.removed && told.expected_wait.is_none());
}

#[test]
fn a_peer_is_missed_by_most_if_we_and_half_of_the_other_prompt_members_miss_it() {
    let mut replica = voter(&[1]);
    replica.missed_by(&[2], 1);
    replica.peers.silence(4, 100);
    replica.hear(status(9, 0));
    replica.tick_at(101);
    assert!(!replica.majority_misses(MemberId(1)));
    replica.peers.silence(1, 101);
    replica.tick_at(102);
    assert!(replica.majority_misses(MemberId(1)) && !replica.majority_misses(MemberId(4)));
}

#[test]
fn whatever_comes_first_after_a_stall_keeps_it_from_counting_against_peers() {
    let calls: [fn(&mut Replica, Duration); 6] = [
        |replica, now| replica.tick(now),
        |replica, now| replica.submit(now, 0, Bytes::new()).unwrap(),
        |replica, now| replica.handle_synced(now, 0),
        |replica, now| replica.handle_message(now, MemberId(2), batch(LANE, 0).encoded.clone()).unwrap(),
        |replica, now| drop(replica.change_members(now, 0, members(0..4).list)),
        |replica, now| replica.restore(now, after(0)),
    ];
    for (call, (stall, forgiven)) in calls.iter().flat_map(|call| [(call, (5, 0)), (call, (6, 6))]) {
        let mut replica = voter(&[1]);
        replica.tick_at(0);
        let now = replica.next_tick() + ms(stall);
        (0..2).for_each(|_| call(&mut replica, now));
        assert_eq!(replica.peers.peer(1).link.heard_at(), ms(forgiven));
    }
}

#[test]
fn a_capacity_is_noted_for_its_own_link() {
    let mut replica = voter(&[1]);
    replica.tick_at(0);
    replica.handle_capacity(MemberId(2), Some(1e6));
    assert!(replica.peers.all().map(|(_, peer)| peer.link.has_room()).eq([true, false, true, true]));
}

#[test]
fn a_tick_frees_what_the_store_has_synced_and_the_marks_that_are_too_many() {
    let mut replica = voter(&[1]);
    replica.apply_through(1);
    replica.handle_durable(1);
    for id in 10..100 {
        let marks = vec![(DiskId(id.into()), Mark::new(run(id, 1), 0..0))];
        replica.receive(1, &Message::Report(Report { marks, sync_us: id, ..Report::default() }));
    }
    replica.tick_at(0);
    assert_eq!((replica.retired.slot, replica.marks.take_record().len()), (1, MARKS_MAX));
    assert_eq!(replica.peers.peer(1).report.sync_us, 99);
}

#[test]
fn an_overload_leaves_no_link_room_for_relays() {
    let mut replica = voter(&[1]);
    replica.handle_overload(NOW);
    replica.tick_at(0);
    assert!(replica.peers.all().all(|(_, peer)| !peer.link.has_room()));
    assert!(replica.report().is_crowded && !voter(&[1]).report().is_crowded);
}

#[test]
fn a_laggard_is_a_member_that_we_hear_and_that_is_not_current() {
    let has_laggard = |member| {
        let mut replica = voter(&[1]);
        replica.hear(Status { current: false, ..status(member, 0) });
        account(&mut replica, 0).has_laggard
    };
    assert_eq!([2, 9].map(has_laggard), [true, false]);
}

#[test]
fn a_replica_is_left_behind_if_it_is_not_current_and_under_half_of_its_peers_are_crowded() {
    let is_left_behind = |applied, crowded: &[u32]| {
        let mut replica = voter(&[1]);
        replica.peers.said(1).applied = applied;
        crowded.iter().for_each(|id| replica.peers.peer(*id).report.is_crowded = true);
        account(&mut replica, 0).is_left_behind
    };
    let cases = [is_left_behind(0, &[]), is_left_behind(9999, &[1]), is_left_behind(9999, &[1, 2])];
    assert_eq!(cases, [false, true, false]);
    assert!(!Peers::default().are_crowded());
}
