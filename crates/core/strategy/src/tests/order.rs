//! Which hedging order we would name, and when.

use quorumline_agreement::MemberId;

use super::{Scene, ms};
use crate::Mode;
use crate::message::LinkMeasurement;

const ORDER: [u32; 5] = [1, 3, 4, 0, 2];

/// Every round trip is 100 ms, but for those between peer 2 and the other peers, which are `hub`.
fn measured(mut scene: Scene, hub: u64) -> Scene {
    for id in 1..5 {
        let link = |to| {
            let round_trip = ms(if to != 0 && (id == 2 || to == 2) { hub } else { 100 });
            LinkMeasurement { to: MemberId(to), round_trip, wait: ms(0), headroom: Default::default() }
        };
        scene.script(id).measurements.links = (0..5).map(link).collect();
    }
    scene
}

fn scene(order: &[u32], hub: u64) -> Scene {
    measured(Scene::new(&[100; 4], order), hub)
}

/// The first order that we would name within `time`, and when.
fn wish(scene: &mut Scene, mut time: std::ops::Range<u64>) -> Option<(u64, Vec<u32>)> {
    time.find_map(|now| {
        scene.observe(now);
        Some((
            now,
            scene
                .ordering
                .next_order(scene.us().tip())?
                .iter()
                .map(|incarnation| incarnation.member.0)
                .collect(),
        ))
    })
}

fn wish_after(hub: u64, change: impl Fn(&mut Scene)) -> Option<(u64, Vec<u32>)> {
    let mut scene = scene(&ORDER, hub);
    change(&mut scene);
    wish(&mut scene, 100..1100)
}

#[test]
fn a_place_changes_hands_only_for_a_clear_gain_and_sooner_for_a_larger_one() {
    assert_eq!(wish_after(85, |_| {}), None);
    assert_eq!(wish(&mut scene(&[], 97), 0..1).unwrap().1[0], 2, "nobody holds the place");
    assert_eq!(wish_after(80, |_| {}), Some((700, vec![1, 2, 3, 4, 0])));
    assert_eq!(wish_after(60, |_| {}), Some((400, vec![2, 1, 3, 4, 0])));
    assert_eq!(wish_after(20, |_| {}), Some((300, vec![2, 1, 3, 4, 0])));
    assert_eq!(wish_after(100, |scene| scene.settings.mode = Mode::Symmetric), Some((100, Vec::new())));
}

#[test]
fn a_wish_holds_only_against_the_order_that_it_was_ranked_against() {
    let mut scene = scene(&ORDER, 60);
    assert_eq!(wish(&mut scene, 0..999).unwrap().0, 300);
    scene.commit(&[], Some(&[3, 1, 4, 0, 2]));
    assert_eq!(scene.ordering.next_order(scene.us().tip()), None);
    assert_eq!(wish(&mut scene, 301..999), Some((601, vec![2, 3, 1, 4, 0])));
}

#[test]
fn only_fit_members_have_a_place() {
    let places = |change: fn(&mut Scene)| wish_after(100, change).map_or(ORDER.to_vec(), |(_, order)| order);
    assert_eq!(places(|scene| scene.script(3).heartbeat.current = false), [1, 4, 0, 2]);
    assert_eq!(places(|scene| scene.script(1).status.applied = 999), [1, 3, 4, 2], "we trail");
    assert_eq!(places(|scene| scene.silence(3, 99)), ORDER, "only we suspect it");
    let suspected_by_most = |scene: &mut Scene| {
        scene.silence(3, 99);
        scene.suspect(&[1, 2], 3);
    };
    assert_eq!(places(suspected_by_most), [1, 4, 0, 2]);
    assert_eq!(wish_after(100, |scene| scene.remove(0)), None, "once removed, we ask for no place again");

    let mut scene = scene(&ORDER, 100);
    scene.add_stranger();
    for now in (0..4000).step_by(100) {
        scene.exchange(&[5], &[0]);
        assert_eq!(wish(&mut scene, now..now + 1), None, "a stranger gets no place after any probation");
    }
}

#[test]
fn a_replica_whose_disk_hangs_has_no_place_unless_a_majority_is_as_slow() {
    let places = |slow: &[u32], sync_us| {
        let slow_down = |scene: &mut Scene| {
            scene.wal_bytes_per_s = 60e6;
            slow.iter().for_each(|id| scene.script(*id).measurements.sync_us = sync_us)
        };
        wish_after(100, slow_down).map_or(ORDER.len(), |(_, order)| order.len())
    };
    assert_eq!([places(&[1], 1_000_000), places(&[1], 1_000_001), places(&[1, 2, 3], 5_000_000)], [5, 4, 5]);
}

/// Bug 1011.
#[test]
fn a_slow_disk_costs_a_place_only_if_memory_may_fill_and_gets_it_back_at_half_that_sync_time() {
    let has_place = |order: &[u32], wal_bytes_per_s, sync_ms: u32| {
        let mut scene = scene(order, 100);
        (scene.wal_bytes_per_s, scene.script(3).measurements.sync_us) = (wal_bytes_per_s, 1000 * sync_ms);
        wish(&mut scene, 100..1100).map_or(order.to_vec(), |(_, order)| order).contains(&3)
    };
    for (rate, limit_ms) in [(0.0, 5000), (6e6, 5000), (20e6, 2936), (60e6, 1000), (600e6, 1000)] {
        assert_eq!([0, 1].map(|more| has_place(&ORDER, rate, limit_ms + more)), [true, false], "{rate}");
        assert_eq!(
            [0, 1].map(|more| has_place(&[1, 4, 0, 2], rate, limit_ms / 2 + more)),
            [true, false],
            "{rate}"
        );
    }
}

#[test]
fn a_replica_that_has_failed_serves_a_probation_of_half_a_second() {
    let mut scene = scene(&[1, 4, 0, 2], 100);
    scene.script(3).heartbeat.current = false;
    scene.observe(0);
    scene.script(3).heartbeat.current = true;
    assert_eq!(wish(&mut scene, 1..9999), Some((500 + 600, vec![1, 4, 0, 2, 3])));
}

#[test]
fn cut_off_it_gives_way_to_the_rest_of_the_order() {
    let cut_off = |scene: &mut Scene| (1..5).for_each(|id| scene.silence(id, 99));
    assert_eq!(wish_after(100, cut_off), Some((200, vec![3, 4, 0, 2])));
}

#[test]
fn a_first_proposer_loses_its_place_when_lanes_wait_for_its_links() {
    let first_with_wait = |wait| {
        let queue = |scene: &mut Scene| {
            scene.script(1).measurements.links.iter_mut().for_each(|link| link.wait = ms(wait))
        };
        wish_after(100, queue).map_or(1, |(_, order)| order[0])
    };
    assert_eq!([30, 80].map(first_with_wait), [1, 3]);
}

#[test]
fn the_expected_wait_counts_only_voters_and_the_worse_fresh_measurement_of_each_link() {
    // We are first, so we wait for the third vote. Ours takes no time, and the others 100, 100, 130 and 160 ms.
    let wait_with = |joiners: &[u32], change: fn(&mut Scene)| {
        let mut scene = measured(Scene::with_joiners(&[100; 4], &[0], joiners), 20);
        scene.script(3).measurements.sync_us = 30_000;
        scene.script(4).measurements.sync_us = 60_000;
        change(&mut scene);
        scene.observe(100);
        (scene.ordering.expected_wait(MemberId(0)).unwrap().as_secs_f64() * 1e3).round()
    };
    let wait = |change| wait_with(&[], change);
    assert_eq!(wait(|_| {}), 100.0);
    assert_eq!(wait(|scene| scene.script(1).status.voting = false), 130.0);
    assert_eq!(wait_with(&[0], |_| {}), 130.0);
    assert_eq!(wait(|scene| scene.script(1).measurements.links[0].round_trip = ms(110)), 110.0);
    assert_eq!(wait(|scene| scene.queue(1, 0, 500)), 100.0, "votes overtake the batches that wait");
    let stale = |scene: &mut Scene| {
        scene.script(1).measurements.links.iter_mut().for_each(|link| link.round_trip = ms(500));
        scene.silence(1, 99);
    };
    assert_eq!(wait(stale), 100.0, "only the others speak for a suspect");
    let suspected_by_most = |scene: &mut Scene| {
        scene.silence(3, 99);
        scene.suspect(&[1, 2], 3);
        scene.script(1).status.voting = false;
    };
    assert_eq!(wait(suspected_by_most), 160.0);
    let stranger = |scene: &mut Scene| {
        let id = scene.add_stranger();
        scene.script(id).status.voting = true;
        scene.queue(id, 0, 0);
        scene.script(1).status.voting = false;
    };
    assert_eq!(wait(stranger), 130.0);
}
