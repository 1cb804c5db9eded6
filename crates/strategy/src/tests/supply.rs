//! When a crowded uplink makes us send fewer copies of our lane.

use quorumline_agreement::MemberId;
use quorumline_flow::Room;

use super::{Scene, ms};
use crate::lanes::Supplies;
use crate::message::LinkMeasurement;

/// Four peers, 20 ms from us and from each other. No link is thin, so any wait is the uplink's.
struct Supplying {
    scene: Scene,
    supplies: Supplies,
}

impl Supplying {
    fn new() -> Self {
        let mut scene = Scene::new(&[20; 4], &[1]);
        let link = |to| LinkMeasurement { to: MemberId(to), round_trip: ms(20), wait: ms(0) };
        (1..5).for_each(|id| scene.script(id).measurements.links = (0..5).map(link).collect());
        let mut supplying = Self { scene, supplies: Supplies::default() };
        assert_eq!(supplying.copies(0, [0; 4]), 4);
        supplying
    }

    /// We make a batch while the links have these waits. Gives the number of copies that cross our uplink.
    fn copies(&mut self, now: u64, waits: [u64; 4]) -> usize {
        let Self { scene, supplies } = self;
        for (id, wait) in (1..).zip(waits) {
            supplies.handle_room(MemberId(id), Room { wait: ms(wait), ..Room::default() });
        }
        scene.replica(0).submit(now, "command".into()).unwrap();
        scene.tick(now, |moves, evidence| {
            moves.extend_lane(None);
            supplies.tick(moves, evidence.peers, evidence.situation);
        });
        let parcels: Vec<_> = (1..5).filter_map(|id| supplies.poll_own(MemberId(id))).collect();
        let onward: usize = parcels.iter().map(|parcel| parcel.onward.len()).sum();
        assert_eq!(parcels.len() + onward, 4, "each peer gets the batch by one way");
        parcels.len()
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
fn an_uplink_that_was_crowded_within_the_last_second_is_crowded_again_at_the_first_wait() {
    let copies_at = |now| {
        let mut scene = Supplying::new();
        assert_eq!([100, 301].map(|now| scene.copies(now, CROWDED)), [4, 1]);
        assert_eq!(scene.copies(302, [0, 0, 60, 60]), 4, "it ends with the wait");
        scene.copies(now, CROWDED)
    };
    assert_eq!([1300, 1301].map(copies_at), [1, 4]);
}

#[test]
fn after_a_cut_we_send_our_unconfirmed_batches_again_unless_they_are_only_delayed_or_queued() {
    let resent = |floor_before: u64, own_wait: u64| {
        let mut supplying = Supplying::new();
        let Supplying { scene, supplies } = &mut supplying;
        supplies.handle_room(MemberId(4), Room { own_wait: ms(own_wait), ..Room::default() });
        scene.tick(100, |moves, evidence| {
            supplies.tick(moves, evidence.peers, evidence.situation);
            supplies.rewind(ms(floor_before), moves, evidence.peers, evidence.situation);
        });
        (1..5).filter_map(|id| supplies.poll_own(MemberId(id))).count()
    };
    assert_eq!([resent(20, 0), resent(19, 0), resent(20, 100)], [4, 0, 0]);
}
