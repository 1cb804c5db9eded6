//! When to open a slot as the first proposer, or to propose as one of equals.

use quorumline_agreement::{Incarnation, MemberId, Opening};

use super::Scene;
use crate::Mode;
use crate::proposer::Proposer;

/// Opens a slot if there is a reason to, and gives what it was opened with.
fn open(scene: &mut Scene, now: u64) -> Option<Opening> {
    let mut opening = None;
    scene.tick(now, |moves, evidence| {
        opening = evidence.opening(moves);
        moves.extend_lane(opening.clone());
    });
    opening
}

/// We are first, and nobody would do better.
fn first() -> Scene {
    Scene::five(&[0, 1, 2, 3, 4])
}

#[test]
fn the_first_opens_a_slot_for_new_commands_and_for_nothing_else() {
    let mut scene = first();
    scene.get(1, [1]);
    assert!(open(&mut scene, 10).is_none(), "a batch behind a gap cannot be named");
    scene.get(1, [0]);
    assert_eq!(open(&mut scene, 20).unwrap().limit.count(scene.incarnation(1)), 2);
    assert!(open(&mut scene, 30).is_none(), "the batch that held the opening is no reason for another");

    scene.replica(0).submit(0, "command".into()).unwrap();
    assert!(open(&mut scene, 40).is_some());
    scene.replica(0).submit(1, "command".into()).unwrap();
    scene.script(1).status.applied = 5;
    assert!(open(&mut scene, 50).is_none(), "that slot is decided already");

    let mut second = Scene::five(&[1, 0]);
    second.get(1, [0]);
    assert!(open(&mut second, 10).is_none());
}

#[test]
fn an_idle_first_opens_a_slot_to_change_the_order() {
    let mut scene = first();
    scene.settings.mode = Mode::Symmetric;
    assert_eq!(open(&mut scene, 10).unwrap().next_order, Some(Vec::new()));
}

#[test]
fn a_first_that_keeps_a_place_gives_notice_and_hands_over_a_quarter_of_a_round_trip_later() {
    // The traffic is at peer 2, which is 20 ms away.
    let mut scene = first();
    scene.script(2).measurements.commands_per_s = 9999;
    (0..5).for_each(|from| (0..5).filter(|_| from > 0).for_each(|to| scene.queue(from, to, 0)));
    let members =
        |order: Vec<Incarnation>| Vec::from_iter(order.iter().map(|incarnation| incarnation.member.0));
    let mut orders = (0..2000).filter_map(|now| Some((now, members(open(&mut scene, now)?.next_order?))));
    let ((noticed_at, notice), (left_at, order)) = (orders.next().unwrap(), orders.next().unwrap());
    assert!(
        notice[..2] == [0, 2] && notice[1..] == order && order.contains(&0),
        "{notice:?}, then {order:?}"
    );
    assert_eq!(left_at, noticed_at + 1 + 20 / 4);
}

#[test]
fn the_first_names_a_lane_that_spreads_badly_only_as_far_as_its_peers_hold_it() {
    let named_if_peers_hold = |count| {
        let mut scene = first();
        scene.script(1).heartbeat.current = false;
        scene.get(1, [0, 1, 9]);
        scene.claim(&[2, 3], 1, count);
        open(&mut scene, 10).map(|opening| opening.limit.count(scene.incarnation(1)))
    };
    assert_eq!([0, 1, 2].map(named_if_peers_hold), [None, Some(1), Some(2)]);
}

/// Ticks as one of equals, and returns whether we proposed.
fn proposes(scene: &mut Scene, proposer: &mut Proposer, now: u64) -> bool {
    let mut has_proposed = false;
    scene.tick(now, |moves, evidence| {
        let tip = moves.tip().number;
        proposer.hedge(moves, evidence);
        has_proposed = moves.tip().number > tip;
    });
    has_proposed
}

#[test]
fn an_equal_proposes_new_commands_at_four_times_the_spacing() {
    let (mut scene, mut proposer) = (Scene::five(&[]), Proposer::default());
    scene.settings.mode = Mode::Symmetric;
    assert_eq!([0, 100].map(|now| proposes(&mut scene, &mut proposer, now)), [false, false]);
    scene.get(2, [0]);
    assert_eq!([100, 101].map(|now| proposes(&mut scene, &mut proposer, now)), [true, false]);
    scene.get(2, [1]);
    assert_eq!([116, 117].map(|now| proposes(&mut scene, &mut proposer, now)), [false, true]);
}

#[test]
fn an_equal_too_names_a_lane_that_spreads_badly_only_as_far_as_its_peers_hold_it() {
    let (mut scene, mut proposer) = (Scene::five(&[]), Proposer::default());
    scene.settings.mode = Mode::Symmetric;
    scene.script(1).heartbeat.current = false;
    scene.get(1, [0, 1, 9]);
    scene.claim(&[2, 3], 1, 1);
    assert_eq!([0, 16].map(|now| proposes(&mut scene, &mut proposer, now)), [false, true]);
    assert_eq!(scene.us().tip().covered.count(scene.incarnation(1)), 1);
}

#[test]
fn an_equal_proposes_a_cut_again_only_once_it_has_lost() {
    let (mut scene, mut proposer) = (Scene::five(&[]), Proposer::default());
    scene.settings.mode = Mode::Symmetric;
    scene.get(2, [0]);
    assert_eq!([0, 16].map(|now| proposes(&mut scene, &mut proposer, now)), [false, true]);

    let rivals = [1, 3, 4];
    rivals.into_iter().for_each(|id| scene.act(id, |moves| moves.propose(None)));
    scene.exchange(&rivals, &[0, 1, 3, 4]);
    assert_eq!([17, 100].map(|now| proposes(&mut scene, &mut proposer, now)), [false, false]);
    assert!(scene.us().oldest_uncovered().is_some(), "a rival's empty cut seems to be winning");

    (0..8).for_each(|_| scene.exchange(&rivals, &[0, 1, 3, 4]));
    assert!(proposes(&mut scene, &mut proposer, 101));
}

#[test]
fn an_equal_proposes_an_order_only_while_it_hears_a_majority() {
    let proposes_after = |silent: &[u32]| {
        let (mut scene, mut proposer) = (Scene::five(&[]), Proposer::default());
        silent.iter().for_each(|id| scene.silence(*id, 13));
        [0, 16].map(|now| proposes(&mut scene, &mut proposer, now))
    };
    assert_eq!([proposes_after(&[]), proposes_after(&[1, 2, 3, 4])], [[false, true], [false, false]]);
}

#[test]
fn a_slot_waits_for_the_voters_that_hear_us() {
    let left_out = |order: &[u32], far: u64, change: fn(&mut Scene)| {
        let (mut scene, mut voters) = (Scene::new(&[far, 20, 50, 50], order), Vec::new());
        change(&mut scene);
        scene.tick(21, |moves, evidence| voters = evidence.awaited_voters(moves));
        Vec::from_iter((0..5).filter(|id| !voters.contains(&MemberId(*id))))
    };
    assert_eq!(left_out(&[2], 999, |_| {}), []);
    assert_eq!(left_out(&[2], 50, |scene| scene.silence(3, 20)), [3]);
    assert_eq!(left_out(&[2], 50, |scene| scene.suspect(&[3], 0)), [3]);
    assert_eq!(left_out(&[2], 50, |scene| scene.script(3).status.voting = false), [3]);
    assert_eq!(left_out(&[2], 50, |scene| scene.script(3).measurements.sync_us = 216_000), []);
    assert_eq!(left_out(&[2], 50, |scene| scene.script(3).measurements.sync_us = 216_001), [3]);
}
