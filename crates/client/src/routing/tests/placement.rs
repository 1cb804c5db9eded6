//! Where a subscriber's stream goes, when its home fails, falls behind and returns.

use std::time::Duration;

use quorumline_api::{Entry, SubscribeResponse};

use crate::Start;
use crate::limits::{AWAY_TIME_MIN, HOME_TIME_MIN};
use crate::routing::{ConnectionId, Cursor, Prospect, Routes, Transit};

const STEP: Duration = Duration::from_millis(20);
const SECOND: Duration = Duration::from_secs(1);
const LIGHT: usize = 100;
const HEAVY: usize = 100_000;

/// The first replica is at the subscriber's site, and the others are 60, 80 and 200 ms away.
struct Sites {
    favourite: usize,
    prospects: [Prospect; 4],
}

impl Routes for Sites {
    fn count(&self) -> usize {
        self.prospects.len()
    }

    fn favourite(&self) -> usize {
        self.favourite
    }

    fn connection(&self, replica: usize) -> Option<ConnectionId> {
        Some(ConnectionId { replica, generation: 0 })
    }

    fn prospect(&self, replica: usize) -> Prospect {
        self.prospects[replica]
    }
}

struct Scene {
    sites: Sites,
    cursor: Cursor,
    now: Duration,
    value_bytes: usize,
}

impl Scene {
    /// It has been fed at home for a second.
    fn new(value_bytes: usize) -> Scene {
        let prospects = [0, 60, 80, 200].map(Duration::from_millis).map(|distance| Prospect {
            distance,
            round_trip: distance,
            position: u64::MAX,
            ..Prospect::default()
        });
        let cursor = Cursor::new(Duration::ZERO, Start::Position(1), String::new(), None);
        let mut scene =
            Scene { sites: Sites { favourite: 0, prospects }, cursor, now: Duration::ZERO, value_bytes };
        assert_eq!(scene.play(SECOND, true), 0);
        scene
    }

    /// Returns the source at the end.
    fn play(&mut self, time: Duration, is_fed: bool) -> usize {
        for _ in 0..time.div_duration_f64(STEP) as u32 {
            self.cursor.choose(self.now, &self.sites);
            self.now += STEP;
            self.cursor.poll_doubt(self.now);
            if is_fed {
                let entries = vec![Entry { value: vec![0; self.value_bytes].into(), ..Entry::default() }];
                let position = self.cursor.position() + 1;
                let response = SubscribeResponse { entries, position, head: position, ..Default::default() };
                self.cursor.handle_response(self.now, position, response);
            }
        }
        self.cursor.choose(self.now, &self.sites).unwrap().replica
    }
}

#[test]
fn only_a_heavy_subscription_has_quic_ready_and_only_to_the_nearest_other_sites() {
    for (value_bytes, wishes) in [(LIGHT, vec![]), (HEAVY, vec![1, 2])] {
        let Scene { sites, mut cursor, now, .. } = Scene::new(value_bytes);
        assert_eq!(cursor.poll_quic_wishes(now, &sites), wishes);
    }
}

#[test]
fn a_subscription_that_tcp_holds_back_asks_for_quic_to_its_source() {
    let mut scene = Scene::new(LIGHT);
    scene.sites.favourite = 3;
    scene.play(STEP, true);
    for (position, now) in [(100, scene.now), (101, scene.now + SECOND)] {
        let response =
            SubscribeResponse { entries: vec![Entry::default()], position, head: 900, ..Default::default() };
        scene.cursor.handle_response(now, 900, response);
    }
    assert_eq!(scene.cursor.poll_quic_wishes(scene.now + SECOND, &scene.sites), [3]);
}

#[test]
fn a_heavy_subscription_leaves_a_silent_source_for_the_nearest_once_its_entries_stop() {
    let mut scene = Scene::new(HEAVY);
    (scene.sites.prospects[0].is_failing, scene.sites.favourite) = (true, 2);
    assert_eq!(scene.play(SECOND, true), 0, "only a pulse was lost");
    assert_eq!(scene.play(6 * STEP, false), 1);
    scene.sites.prospects[1].round_trip = SECOND;
    assert_eq!(scene.play(5 * SECOND, true), 1, "it keeps up there");
}

#[test]
fn a_heavy_subscription_goes_home_only_when_that_has_caught_up() {
    let mut scene = Scene::new(HEAVY);
    (scene.sites.prospects[0].is_failing, scene.sites.favourite) = (true, 1);
    scene.play(SECOND, false);
    scene.play(5 * SECOND, true);
    scene.sites.favourite = 0;
    let homes = [(50, None, 1), (u64::MAX, Some(50), 1), (u64::MAX, None, 0)];
    for (position, behind_at, source) in homes {
        scene.sites.prospects[0] = Prospect { position, behind_at, ..Prospect::default() };
        assert_eq!(scene.play(SECOND, true), source);
    }
}

#[test]
fn it_leaves_a_replica_that_is_behind_but_does_not_flap_if_it_is_slower_elsewhere() {
    for value_bytes in [LIGHT, HEAVY] {
        let mut scene = Scene::new(value_bytes);
        scene.sites.prospects[0].behind_at = Some(scene.cursor.position() + 100);
        assert_eq!(scene.play(STEP, true), 0, "it still has entries for us");
        scene.sites.prospects[0].behind_at = Some(scene.cursor.position());
        assert_eq!(scene.play(STEP, false), 1);
        scene.sites.prospects[0].behind_at = Some(scene.cursor.position() + 1);
        assert_eq!(scene.play(AWAY_TIME_MIN / 2, false), 1);
        assert_eq!(scene.play(AWAY_TIME_MIN, false), 0);
        assert_eq!(scene.play(HOME_TIME_MIN / 2, true), 0);
        assert_eq!(scene.play(HOME_TIME_MIN, true), 1);
    }
}

#[test]
fn it_stays_while_fragments_come_but_not_once_they_stop_or_a_response_is_whole() {
    for is_whole in [false, true] {
        let (mut scene, mut transit) = (Scene::new(LIGHT), Transit::default());
        (scene.sites.prospects[0].is_failing, scene.sites.favourite) = (true, 1);
        for _ in 0..100 {
            transit.handle_fragment(scene.now);
            scene.cursor.handle_transit(transit);
            assert_eq!(scene.play(10 * STEP, false), 0);
        }
        if is_whole {
            transit.handle_whole(scene.now);
            transit.handle_fragment(scene.now);
            scene.cursor.handle_transit(transit);
        }
        assert_eq!(scene.play(if is_whole { STEP } else { 2 * SECOND + 3 * STEP }, false), 1);
    }
}

/// A node of release 0.2.0 sends no fragments.
#[test]
fn a_light_subscription_that_makes_each_source_silent_comes_to_rest() {
    let (mut scene, mut source) = (Scene::new(LIGHT), 0);
    let mut stays = || {
        (scene.sites.prospects[source].is_failing, scene.sites.favourite) = (true, source % 3 + 1);
        scene.sites.prospects[scene.sites.favourite].is_failing = false;
        let next = scene.play(10 * STEP, false);
        std::mem::replace(&mut source, next) == next && scene.cursor.stays_until() > scene.now + 4 * SECOND
    };
    assert!((0..10).any(|_| stays()));
}
