//! What we owe each peer, and when a crowded uplink makes us send fewer copies of our lane.

use std::time::Duration;

use quorumline_agreement::{MemberId, Prefix};
use quorumline_flow::{Capacity, Class};

use super::{Scene, ms};
use crate::lanes::{BatchRef, Supplies};
use crate::message::{LinkMeasurement, RelayOrder};

/// Four peers, 20 ms from us and from each other. No link is thin, so any wait is the uplink's.
struct Supplying {
    scene: Scene,
    supplies: Supplies,
}

impl Supplying {
    fn new() -> Self {
        let mut scene = Scene::new(&[20; 4], &[1]);
        let link = |to| LinkMeasurement {
            to: MemberId(to),
            round_trip: ms(20),
            wait: ms(0),
            headroom: Default::default(),
        };
        (1..5).for_each(|id| scene.script(id).measurements.links = (0..5).map(link).collect());
        let mut supplying = Self { scene, supplies: Supplies::default() };
        assert_eq!(supplying.copies(10, 0.0), 4);
        supplying
    }

    /// We make two batches, and each copy of the first takes the uplink so long. Gives the number of copies of the second.
    fn copies(&mut self, now: u64, copy_ms: f64) -> usize {
        let Self { scene, supplies } = self;
        for ticket in [now, now + 1] {
            let uplink_bytes_per_s = 1e3 * COMMAND_BYTES as f64 / copy_ms;
            let capacity = Capacity { uplink_bytes_per_s, ..Capacity::default() };
            (1..5).for_each(|id| supplies.handle_capacity(MemberId(id), capacity));
            scene.replica(0).submit(ticket, vec![0; COMMAND_BYTES].into()).unwrap();
            scene.tick(now, |moves, evidence| {
                moves.extend_lane(None);
                supplies.tick(moves, evidence.peers, evidence.situation);
            });
        }
        let mut send =
            |at| Vec::from_iter((1..5).filter_map(|id| supplies.poll(at, MemberId(id), Class::Lane)));
        assert_eq!(send(scene.now() - ms(1)).len(), 4, "the first batch found no queue");
        let sent = send(scene.now());
        let onward: usize = sent.iter().map(|batch_ref| batch_ref.onward.len()).sum();
        assert_eq!(sent.len() + onward, 4, "each peer gets the batch by one way");
        sent.len()
    }
}

const COMMAND_BYTES: usize = 10_000;

#[test]
fn the_shortest_detours_begin_first_as_the_wait_for_the_uplink_grows_and_end_with_it() {
    let mut scene = Supplying::new();
    scene.scene.script(1).measurements.links[2].round_trip = ms(2);
    let waits = [(100, 2.0), (110, 3.0), (120, 4.0), (130, 2.0)];
    assert_eq!(waits.map(|(now, copy_ms)| scene.copies(now, copy_ms)), [4, 3, 1, 4]);
}

#[test]
fn while_most_peers_wait_too_only_a_far_longer_wait_of_ours_causes_detours() {
    let mut scene = Supplying::new();
    for id in 1..5 {
        scene.scene.script(id).measurements.links.iter_mut().for_each(|link| link.wait = ms(20));
    }
    assert_eq!([scene.copies(100, 20.0), scene.copies(110, 30.0)], [4, 1]);
}

#[test]
fn the_queues_of_peers_that_lag_cause_no_detour() {
    let mut scene = Supplying::new();
    (3..5).for_each(|id| scene.scene.script(id).heartbeat.current = false);
    assert_eq!(scene.copies(100, 4.0), 4);
}

impl Supplying {
    /// The links have settled all that they took before this time. Gives the first batch of our lane that each peer is owed.
    fn owed(&mut self, now: u64, in_flight_from: Duration) -> Vec<Option<u64>> {
        let Self { scene, supplies } = self;
        (1..5).for_each(|id| {
            supplies.handle_capacity(MemberId(id), Capacity { in_flight_from, ..Capacity::default() })
        });
        scene.tick(now, |moves, evidence| supplies.tick(moves, evidence.peers, evidence.situation));
        supplies.owed().values().map(|firsts| firsts.first().map(|first| first.count)).collect()
    }
}

#[test]
fn a_batch_is_owed_until_the_link_that_carries_it_has_settled_it_however_long_that_takes() {
    let mut scene = Supplying::new();
    assert_eq!(scene.copies(100, 10.0), 1);
    let (sent_at, incarnation) = (scene.scene.now(), scene.scene.incarnation(0));
    assert_eq!(scene.owed(5000, sent_at), [Some(3); 4], "also to the peers that get it through a helper");
    let under_way = |scene: &Supplying| {
        Vec::from_iter((1..5).flat_map(|id| scene.supplies.under_way(MemberId(id), incarnation)))
    };
    assert_eq!(under_way(&scene), [3]);
    assert_eq!((1..5).filter_map(|id| scene.supplies.needed_from(MemberId(id))).min(), Some(sent_at));
    assert_eq!(scene.owed(5001, sent_at + ms(1)), [Some(4); 4]);
    assert_eq!(under_way(&scene), [0; 0]);
}

#[test]
fn a_batch_is_not_owed_through_a_helper_that_has_fallen_silent() {
    let mut scene = Supplying::new();
    assert_eq!(scene.copies(100, 10.0), 1);
    let sent_at = scene.scene.now();
    scene.scene.silence(1, 150);
    assert_eq!(scene.owed(151, sent_at), [Some(3), Some(4), Some(4), Some(4)]);
}

#[test]
fn a_peer_that_names_another_supplier_cancels_our_unsent_batches() {
    let mut scene = Supplying::new();
    scene.scene.replica(0).submit(20, "command".into()).unwrap();
    scene.scene.act(0, |moves| moves.extend_lane(None));
    assert_eq!(scene.owed(11, Duration::MAX), [Some(2); 4]);
    scene.scene.script(1).heartbeat.declines_lane = true;
    assert_eq!(scene.owed(12, Duration::MAX), [None, Some(2), Some(2), Some(2)]);
    let sent = [1, 2].map(|id| scene.supplies.poll(ms(0), MemberId(id), Class::Lane).is_some());
    assert_eq!(sent, [false, true]);
}

#[test]
fn a_relay_goes_with_our_lane_unless_it_is_a_hedge_and_its_end_cancels_what_is_unsent() {
    for (is_hedge, class) in [(false, Class::Lane), (true, Class::Relay)] {
        let Supplying { mut scene, mut supplies } = Supplying::new();
        scene.get(1, 0..2);
        let (now, incarnation, to) = (scene.now(), scene.incarnation(1), MemberId(2));
        let order = RelayOrder { from: Prefix { incarnation, count: 1 }, is_hedge };
        supplies.set_relays(now, to, &[order], scene.us().lanes(), &scene.peers);
        for (index, is_new) in [(2, true), (2, false), (3, true), (4, true)] {
            supplies.pass_on(now, MemberId(1), &BatchRef::direct(incarnation, index), 100, is_new);
        }
        assert_eq!([(); 3].map(|()| supplies.poll(now, to, class).unwrap().index), [1, 2, 3]);
        supplies.set_relays(now, to, &[], scene.us().lanes(), &scene.peers);
        assert_eq!(supplies.poll(now, to, class), None);
    }
}
