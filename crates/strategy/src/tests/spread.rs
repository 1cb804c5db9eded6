//! How far to name a lane that reaches the other replicas badly.

use quorumline_agreement::limits::BATCH_BYTES_MAX;
use quorumline_agreement::{Cut, Opening};

use super::Scene;

const OWNER: u32 = 1;
/// With round trips of 10 ms, a peer trails if it lacks a batch that we have held for longer than this.
const TRAILING_AFTER: u64 = 46;
const RETRY_DELAY: u64 = 136;

/// Seven voters. Since time 0 we have held five batches of peer 1, which is catching up, and five of peer 2,
/// which is well. Peers 2 to 6 say that they hold these counts of the first of those lanes, and none of the second.
fn scene(round_trips: &[u64; 6], held: [u64; 5]) -> Scene {
    let mut scene = Scene::new(round_trips, &[0]);
    [OWNER, 2].into_iter().for_each(|owner| scene.get(owner, 0..5));
    (2..).zip(held).for_each(|(id, count)| scene.claim(&[id], OWNER, count));
    scene.script(OWNER).heartbeat.current = false;
    scene
}

fn named(scene: &mut Scene, now: u64) -> u64 {
    scene.observe(now);
    let limit = scene.spread.limit(scene.now(), scene.us(), &scene.peers);
    assert_eq!(limit.count(scene.incarnation(2)), 5, "the other lane is always named in full");
    limit.count(scene.incarnation(OWNER))
}

#[test]
fn a_lane_that_spreads_badly_is_named_as_far_as_a_majority_holds_it_first_without_its_owner_and_then_with() {
    let mut scene = scene(&[10; 6], [5, 4, 2, 1, 0]);
    let times = [TRAILING_AFTER, TRAILING_AFTER + 1, RETRY_DELAY - 1, RETRY_DELAY];
    assert_eq!(times.map(|now| named(&mut scene, now)), [5, 2, 2, 4]);
    scene.script(OWNER).heartbeat.current = true;
    let trusted_at = RETRY_DELAY + 500;
    assert_eq!([trusted_at - 1, trusted_at].map(|now| named(&mut scene, now)), [4, 5]);
}

#[test]
fn what_we_name_of_a_thin_lane_is_sent_to_the_peers_that_lack_it() {
    let lacking = |wait| {
        let mut scene = scene(&[10; 6], [5, 5, 4, 3, 3]);
        scene.queue(OWNER, 3, wait);
        assert_eq!(named(&mut scene, 50), 4);
        let limit = scene.spread.limit(scene.now(), scene.us(), &scene.peers);
        scene.act(0, |moves| moves.extend_lane(Some(Opening { limit, next_order: None })));
        let lacking = scene.spread.lacking(&Cut::default(), scene.us(), &scene.peers);
        Vec::from_iter(lacking.into_iter().map(|(to, _, index)| (to.0, index)))
    };
    assert_eq!([lacking(31), lacking(30)], [vec![(5, 3), (6, 3)], vec![]]);
}

#[test]
fn the_lane_of_an_owner_that_has_just_returned_is_named_only_as_far_as_a_majority_holds_it() {
    let named_after = |absence| {
        let mut scene = scene(&[10; 6], [5, 4, 2, 1, 0]);
        scene.script(OWNER).heartbeat.current = true;
        scene.silence(OWNER, 20);
        scene.suspect(&[2, 3, 4, 5, 6], OWNER);
        scene.observe(absence);
        scene.revive(OWNER);
        [absence + 1, absence + 500].map(|now| named(&mut scene, now))
    };
    assert_eq!([named_after(100), named_after(1000)], [[5, 5], [4, 5]]);
}

#[test]
fn that_takes_an_ailing_owner_and_two_fit_members_that_trail() {
    // Peer 6 is silent and has no say, and peers 4 and 5 trail.
    let named_after = |change: fn(&mut Scene)| {
        let mut scene = scene(&[10; 6], [5, 5, 2, 1, 0]);
        scene.silence(6, 20);
        change(&mut scene);
        named(&mut scene, 100)
    };
    fn is_current_with_a_queue(scene: &mut Scene, wait: u64) {
        scene.script(OWNER).heartbeat.current = true;
        scene.queue(OWNER, 3, wait);
    }
    assert_eq!(named_after(|_| {}), 2);
    assert_eq!(named_after(|scene| is_current_with_a_queue(scene, 30)), 5);
    assert_eq!(named_after(|scene| is_current_with_a_queue(scene, 31)), 2);
    assert_eq!(named_after(|scene| scene.claim(&[4], OWNER, 5)), 5);
    assert_eq!(named_after(|scene| scene.script(5).heartbeat.current = false), 5);
    assert_eq!(named_after(|scene| scene.suspect(&[5], 0)), 5);
    let a_stranger_trails_instead = |scene: &mut Scene| {
        scene.silence(5, 20);
        scene.add_stranger();
    };
    assert_eq!(named_after(a_stranger_trails_instead), 5);
    let half_a_command = |scene: &mut Scene| {
        scene.replica(OWNER).submit(5, vec![0; BATCH_BYTES_MAX + 1].into()).unwrap();
        scene.act(OWNER, |moves| moves.extend_lane(None));
        scene.get(OWNER, [5]);
        scene.claim(&[4], OWNER, 5);
        scene.silence(2, 20);
    };
    assert_eq!(named_after(half_a_command), 5, "nobody trails in what cannot be named");
}

#[test]
fn a_lane_with_a_gap_is_distrusted_at_once_unless_its_owner_is_silent() {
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
        // The gap keeps the lane distrusted, however far away the slow peers are.
        scene.get(OWNER, [20]);
        assert_eq!(named(&mut scene, 1), 0);
        scene.at(50).get(OWNER, 5..9);
        let times = [RETRY_DELAY - 1, RETRY_DELAY, 49 + RETRY_DELAY, 50 + RETRY_DELAY];
        assert_eq!(times.map(|now| named(&mut scene, now)), [0, 5, 5, 9]);
    }
}
