//! What we conclude from all the peers together: the pace, who is suspected, and our own situation.

use quorumline_agreement::limits::{LAG_SLOTS_MAX, OPEN_SLOTS_MAX};
use quorumline_agreement::{Checkpoint, MemberId};

use super::{RETRY_DELAY, SLACK, Scene, ms};
use crate::message::{Heartbeat, Stamp};
use crate::peers::Peers;

#[test]
fn it_is_connected_through_a_majority_or_through_a_peer_that_has_one() {
    let mut scene = Scene::five(&[1]);
    [2, 3].into_iter().for_each(|id| scene.silence(id, 100));
    [2, 3, 4].into_iter().for_each(|id| scene.suspect(&[1], id));
    [1, 2, 3].into_iter().for_each(|id| scene.suspect(&[4], id));
    assert!(scene.observe(101).connected, "we hear peers 1 and 4");
    scene.silence(4, 120);
    assert!(!scene.observe(121).connected);
    scene.script(1).heartbeat.suspects.pop();
    assert!(scene.observe(122).connected, "peer 1 hears us and peer 4");
}

#[test]
fn the_floor_is_the_round_trip_to_a_majority_of_voters_and_a_long_one_widens_the_spacing() {
    let situation = *Scene::five(&[1]).observe(0);
    assert_eq!((situation.pace.floor, situation.pace.retry_delay), (ms(50), ms(RETRY_DELAY)));
    assert_eq!(situation.spacing, ms(4));

    let mut scene = Scene::with_joiners(&[4000, 2560, 3000, 1000, 1], &[1], &[5]);
    scene.add_stranger();
    let situation = *scene.observe(0);
    assert_eq!((situation.pace.floor, situation.spacing), (ms(2560), ms(10)));
    scene.silence(4, 100);
    assert_eq!([1300, 1301].map(|now| scene.observe(now).pace.floor), [ms(2560), ms(3000)], "it is down");
}

#[test]
fn it_is_current_unless_it_trails_a_peer_or_its_store_trails_it_or_is_empty() {
    let is_current = |change: fn(&mut Scene)| {
        let mut scene = Scene::five(&[1]);
        change(&mut scene);
        scene.observe(0).current
    };
    assert!(is_current(|scene| scene.script(1).status.applied = 1 + LAG_SLOTS_MAX));
    assert!(!is_current(|scene| scene.script(1).status.applied = 2 + LAG_SLOTS_MAX));
    assert!(!is_current(|scene| scene.restart(Checkpoint::unknown(scene.us().members().clone()))));

    let mut scene = Scene::five(&[1]);
    let mut is_current_after = |slots| {
        for _ in 0..slots {
            let opening = scene.open(1, &[], None);
            scene.get(1, [opening]);
        }
        (0..3).for_each(|_| scene.exchange(&[0, 1, 2], &[0, 1, 2]));
        scene.observe(0).current
    };
    assert_eq!([OPEN_SLOTS_MAX, 1].map(&mut is_current_after), [true, false], "the store has taken none");
}

#[test]
fn a_majority_suspects_a_peer_if_we_and_half_of_the_other_responsive_members_do() {
    let mut scene = Scene::five(&[1]);
    let is_suspected = |scene: &Scene, id| scene.peers.majority_suspects(MemberId(id));
    scene.suspect(&[2], 1);
    scene.silence(4, 100);
    scene.add_stranger();
    scene.observe(101);
    assert!(!is_suspected(&scene, 1), "we still hear it");
    scene.silence(1, 120);
    scene.observe(121);
    assert!(is_suspected(&scene, 1) && !is_suspected(&scene, 4));
}

#[test]
fn one_peer_cannot_lengthen_what_we_wait_for_it_beyond_the_majoritys_pace() {
    let mut scene = Scene::new(&[3000, 20, 50, 60], &[1]);
    scene.script(1).heartbeat.detour = ms(9000);
    scene.queue(1, 0, 9000);
    // Peer 1 breaks its promise by a second, again and again.
    for round in 1..20 {
        scene.silence(1, 1000 * round);
        scene.observe(1000 * round - SLACK);
    }
    assert_eq!(scene.situation.pace.retry_delay, ms(RETRY_DELAY));
    let peer = scene.peers.get(MemberId(1)).unwrap();
    assert_eq!([peer.round_trip(), peer.detour()], [ms(RETRY_DELAY); 2]);
    assert_eq!([peer.slack(), peer.answer_time()], [SLACK + 50, RETRY_DELAY + 2 * SLACK].map(ms));
}

#[test]
fn a_heartbeat_gives_the_round_trip_unless_it_was_overtaken_or_echoes_another_clock() {
    let (mut peers, id) = (Peers::default(), MemberId(1));
    let stamp = |clock, time| Stamp { clock, time: ms(time) };
    let beat = |sent, echo| Heartbeat { sent, echo: Some(echo), ..Heartbeat::default() };
    assert!(!peers.handle_heartbeat(stamp(7, 100), id, &Heartbeat::default()), "agreement has not heard it");
    peers.handle_heard(ms(100), id, None);
    let mut hear = |heartbeat| {
        let is_taken = peers.handle_heartbeat(stamp(7, 100), id, &heartbeat);
        (is_taken, peers.get(id).unwrap().reported_round_trips().map(|[measured, _]| measured))
    };
    assert_eq!(hear(beat(stamp(1, 500), stamp(6, 30))), (true, None));
    assert_eq!(hear(beat(stamp(1, 501), stamp(7, 30))), (true, Some(ms(70))));
    assert_eq!(hear(beat(stamp(1, 499), stamp(7, 99))), (false, Some(ms(70))));
    assert_eq!(hear(beat(stamp(2, 5), stamp(7, 90))), (true, Some(ms(10))), "the peer has restarted");

    let echo = peers.get(id).unwrap().echo(ms(130)).unwrap();
    assert_eq!((echo.clock, echo.time), (2, ms(35)), "we add the time that we held it");
}
