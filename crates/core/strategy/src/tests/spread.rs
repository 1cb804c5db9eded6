//! How far to name a lane that reaches the other replicas badly.

use quorumline_agreement::{Cut, Opening};

use super::Scene;
use crate::lanes::spread;

const OWNER: u32 = 1;
/// With round trips of 10 ms, a peer has a lag if it lacks a batch that we have held for longer than this.
const LAG_AFTER: u64 = 22;
const RETRY_DELAY: u64 = 136;

/// Seven voters. Since time 0 we have held five batches of peer 1, which is catching up, and five of peer 2.
/// Peers 2 to 6 say that they hold these counts of the first of those lanes, and all of the second.
fn scene(round_trips: &[u64; 6], held: [u64; 5]) -> Scene {
    let mut scene = Scene::new(round_trips, &[0]);
    [OWNER, 2].into_iter().for_each(|owner| scene.get(owner, 0..5));
    (2..).zip(held).for_each(|(id, count)| scene.claim(&[id], OWNER, count));
    scene.claim(&[1, 3, 4, 5, 6], 2, 5);
    scene.script(OWNER).heartbeat.current = false;
    scene
}

fn named(scene: &mut Scene, now: u64) -> u64 {
    scene.observe(now);
    let limit = spread::limit(scene.now(), scene.us(), &scene.peers);
    assert_eq!(limit.count(scene.incarnation(2)), 5, "the other lane is always named in full");
    limit.count(scene.incarnation(OWNER))
}

#[test]
fn a_lane_that_spreads_badly_is_named_as_far_as_a_majority_holds_it_first_without_its_owner_and_then_with() {
    let mut scene = scene(&[10; 6], [5, 4, 2, 1, 0]);
    let times = [2 * LAG_AFTER, 2 * LAG_AFTER + 1, RETRY_DELAY - 1, RETRY_DELAY];
    assert_eq!(times.map(|now| named(&mut scene, now)), [5, 2, 2, 4]);
    scene.script(OWNER).heartbeat.current = true;
    assert_eq!(named(&mut scene, RETRY_DELAY + 1), 5, "a sound owner's batch waits no longer");
}

#[test]
fn a_short_lag_delays_a_lane_by_twice_that_and_not_by_a_round_trip() {
    let mut scene = scene(&[100; 6], [4; 5]);
    scene.at(120).get(OWNER, [5]);
    scene.at(121).get(OWNER, [6]);
    assert_eq!(named(&mut scene, 122), 5, "the peers lag by 10 ms");
    scene.claim(&[2, 3, 4, 5, 6], OWNER, 5);
    scene.at(222).get(OWNER, [7]);
    scene.at(223).get(OWNER, [8]);
    assert_eq!(named(&mut scene, 242), 8, "they lag by 10 ms again");
}

#[test]
fn what_we_name_of_a_thin_lane_is_sent_to_the_peers_that_lack_it() {
    let lacking = |wait| {
        let mut scene = scene(&[10; 6], [5, 5, 4, 3, 3]);
        scene.queue(OWNER, 3, wait);
        assert_eq!(named(&mut scene, 50), 4);
        let limit = spread::limit(scene.now(), scene.us(), &scene.peers);
        scene.act(0, |moves| moves.extend_lane(Some(Opening { limit, next_order: None })));
        let lacking = spread::lacking(scene.now(), &Cut::default(), scene.us(), &scene.peers);
        Vec::from_iter(lacking.into_iter().map(|(to, _, index)| (to.0, index)))
    };
    assert_eq!([lacking(31), lacking(30)], [vec![(5, 3), (6, 3)], vec![]]);
}

#[test]
fn the_lane_of_an_owner_that_has_just_returned_is_named_only_as_far_as_a_majority_holds_it() {
    let named_after = |absence| {
        let mut scene = scene(&[10; 6], [5; 5]);
        scene.silence(OWNER, 20);
        scene.suspect(&[2, 3, 4, 5, 6], OWNER);
        scene.observe(absence);
        scene.revive(OWNER);
        [(1, 5), (500, 6)].map(|(after, index)| {
            scene.claim(&[2, 3, 4, 5, 6], OWNER, index);
            scene.at(absence + after).get(OWNER, [index]);
            named(&mut scene, absence + after)
        })
    };
    assert_eq!([named_after(100), named_after(1000)], [[6, 7], [5, 7]]);
}

#[test]
fn only_the_lag_of_fit_members_counts() {
    // Peer 6 is silent and has no say, and peers 4 and 5 lag.
    let named_after = |change: fn(&mut Scene)| {
        let mut scene = scene(&[10; 6], [5, 5, 2, 1, 0]);
        scene.silence(6, 20);
        change(&mut scene);
        named(&mut scene, 100)
    };
    assert_eq!(named_after(|_| {}), 2);
    assert_eq!(named_after(|scene| scene.claim(&[4], OWNER, 5)), 5);
    let lag_in_the_log = |scene: &mut Scene| (4..6).for_each(|id| scene.script(id).heartbeat.current = false);
    assert_eq!(named_after(lag_in_the_log), 5);
    assert_eq!(named_after(|scene| scene.suspect(&[4, 5], 0)), 5);
    let a_stranger_lags_instead = |scene: &mut Scene| {
        (4..6).for_each(|id| scene.silence(id, 20));
        scene.add_stranger();
    };
    assert_eq!(named_after(a_stranger_lags_instead), 5);
}

#[test]
fn a_batch_that_fills_an_old_gap_is_not_named_before_the_peers_have_filled_theirs() {
    let mut scene = scene(&[10; 6], [5; 5]);
    scene.get(OWNER, [6, 7]);
    scene.at(30).get(OWNER, [5]);
    assert_eq!(named(&mut scene, 30), 5);
    scene.claim(&[2, 3, 4], OWNER, 8);
    assert_eq!(named(&mut scene, 31), 8);
}

#[test]
fn a_lane_with_a_gap_is_not_predicted_unless_its_owner_is_silent() {
    let named_after = |next_index, change: fn(&mut Scene)| {
        let mut scene = scene(&[10; 6], [5, 4, 2, 1, 0]);
        scene.get(OWNER, [next_index]);
        change(&mut scene);
        named(&mut scene, 21)
    };
    assert_eq!([named_after(6, |_| {}), named_after(5, |_| {})], [2, 6]);
    assert_eq!(named_after(6, |scene| scene.silence(OWNER, 20)), 5);
    assert_eq!(named_after(6, |scene| scene.script(OWNER).heartbeat.current = true), 5);
    let is_only_full = |scene: &mut Scene| {
        scene.script(OWNER).heartbeat.current = true;
        scene.queue(OWNER, 3, 31);
    };
    assert_eq!(named_after(6, is_only_full), 2);
}

#[test]
fn a_slow_minority_holds_back_each_batch_for_a_retry_delay_at_most() {
    for (round_trip, queue) in [(10, 0), (4000, 0), (4000, 60_000)] {
        let mut scene = scene(&[10, 10, 10, round_trip, round_trip, round_trip], [9, 9, 0, 0, 0]);
        [4, 5, 6].into_iter().for_each(|id| scene.queue(id, 0, queue));
        // The gap rules out any prediction, however far away the slow peers are.
        scene.get(OWNER, [20]);
        assert_eq!(named(&mut scene, 1), 0);
        scene.at(50).get(OWNER, 5..9);
        let times = [RETRY_DELAY - 1, RETRY_DELAY, 49 + RETRY_DELAY, 50 + RETRY_DELAY];
        assert_eq!(times.map(|now| named(&mut scene, now)), [0, 5, 5, 9]);
    }
}
