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
        assert_eq!(supplying.copies(0, [0; 4]), 4);
        supplying
    }

    /// We make a batch while the links have these waits. Gives the number of copies that cross our uplink.
    fn copies(&mut self, now: u64, waits: [u64; 4]) -> usize {
        let Self { scene, supplies } = self;
        for (id, wait) in (1..).zip(waits) {
            supplies.handle_capacity(MemberId(id), Capacity { wait: ms(wait), ..Capacity::default() });
        }
        scene.replica(0).submit(now, "command".into()).unwrap();
        scene.tick(now, |moves, evidence| {
            moves.extend_lane(None);
            supplies.tick(moves, evidence.peers, evidence.situation);
        });
        let batch_refs: Vec<_> =
            (1..5).filter_map(|id| supplies.poll(scene.now(), MemberId(id), Class::Lane)).collect();
        let onward: usize = batch_refs.iter().map(|batch_ref| batch_ref.onward.len()).sum();
        assert_eq!(batch_refs.len() + onward, 4, "each peer gets the batch by one way");
        batch_refs.len()
    }
}

const CROWDED: [u64; 4] = [60; 4];

#[test]
fn peers_pass_our_batches_on_once_the_wait_for_the_uplink_has_lasted() {
    let mut scene = Supplying::new();
    assert_eq!([100, 300, 301].map(|now| scene.copies(now, CROWDED)), [4, 4, 1]);

    let mut scene = Supplying::new();
    scene.copies(100, CROWDED);
    scene.copies(200, [30; 4]);
    assert_eq!(
        [201, 401, 402].map(|now| scene.copies(now, CROWDED)),
        [4, 4, 1],
        "a normal wait starts it afresh"
    );
}

#[test]
fn an_uplink_is_crowded_only_if_more_than_half_of_the_links_wait() {
    let copies = |waits| {
        let mut scene = Supplying::new();
        [100, 301].map(|now| scene.copies(now, waits))[1]
    };
    assert_eq!([[0, 0, 60, 60], [0, 60, 60, 60]].map(copies), [4, 1]);
}

#[test]
fn an_uplink_stays_crowded_for_a_second_although_detours_have_ended_some_waits() {
    let copies_at = |now| {
        let mut scene = Supplying::new();
        assert_eq!([100, 301].map(|now| scene.copies(now, CROWDED)), [4, 1]);
        assert_eq!(scene.copies(302, [0, 0, 60, 60]), 2, "the links that wait are still relieved");
        assert_eq!(scene.copies(303, [0; 4]), 4, "no link that is free is passed over");
        scene.copies(now, CROWDED)
    };
    assert_eq!([1300, 1301].map(copies_at), [1, 4]);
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
    assert_eq!([100, 301].map(|now| scene.copies(now, CROWDED)), [4, 1]);
    let (sent_at, incarnation) = (scene.scene.now(), scene.scene.incarnation(0));
    assert_eq!(scene.owed(5000, sent_at), [Some(2); 4], "also to the peers that get it through a helper");
    let under_way = |scene: &Supplying| {
        Vec::from_iter((1..5).flat_map(|id| scene.supplies.under_way(MemberId(id), incarnation)))
    };
    assert_eq!(under_way(&scene), [2]);
    assert_eq!((1..5).filter_map(|id| scene.supplies.needed_from(MemberId(id))).min(), Some(sent_at));
    assert_eq!(scene.owed(5001, sent_at + ms(1)), [Some(3); 4]);
    assert_eq!(under_way(&scene), [0; 0]);
}

#[test]
fn a_peer_that_names_another_supplier_cancels_our_unsent_batches() {
    let mut scene = Supplying::new();
    scene.scene.replica(0).submit(1, "command".into()).unwrap();
    scene.scene.act(0, |moves| moves.extend_lane(None));
    assert_eq!(scene.owed(1, Duration::MAX), [Some(1); 4]);
    scene.scene.script(1).heartbeat.declines_lane = true;
    assert_eq!(scene.owed(2, Duration::MAX), [None, Some(1), Some(1), Some(1)]);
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
