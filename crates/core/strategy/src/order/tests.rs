//! The ranking by expected wait, and when a replica keeps its place.

use quorumline_agreement::{Incarnation, MemberId};

use super::rank;
use super::ranking::{Map, Site};

fn sites(count: u32) -> Vec<Site> {
    (0..count).map(|id| Site { id: MemberId(id), votes: true, sync_s: 0.0, commands_per_s: 0.0 }).collect()
}

/// Each site is a second's round trip from the next, but the ends have no link to each other.
fn line(sites: Vec<Site>, quorum: usize) -> Map {
    let last = sites.len() as u32 - 1;
    Map::new(sites, quorum, |a, b| Some(a.0.abs_diff(b.0)).filter(|steps| *steps < last).map(f64::from))
}

fn wait_ms(map: &Map, site: u32, first: u32) -> Option<u64> {
    map.wait_s(MemberId(site), MemberId(first)).map(|wait| (wait * 1e3).round() as u64)
}

#[test]
fn an_append_waits_for_the_first_and_the_quickest_majority_by_the_shortest_ways() {
    let map = line(sites(3), 2);
    assert_eq!([0, 1, 2].map(|first| wait_ms(&map, 0, first)), [Some(1000), Some(1000), Some(2020)]);
    assert_eq!(wait_ms(&map.without(MemberId(2)), 0, 1), Some(1000));
    assert_eq!(wait_ms(&map.without(MemberId(1)), 0, 2), None);

    let mut joining = sites(3);
    (joining[1].votes, joining[2].sync_s) = (false, 0.1);
    assert_eq!(wait_ms(&line(joining, 2), 0, 0), Some(2120));
}

#[test]
fn the_best_first_is_near_the_traffic_however_badly_one_site_fares() {
    let best = |map: Map| (0..5).min_by_key(|first| (map.cost_s(MemberId(*first)) * 1e6) as u64).unwrap();
    assert_eq!(best(line(sites(5), 3)), 2);
    let mut busy = sites(5);
    busy[4].commands_per_s = 1000.0;
    assert!(best(line(busy, 3)) >= 2);

    let one_cut_off = Map::new(sites(5), 3, |a, b| (a.0 != 2 && b.0 != 2).then_some(0.1));
    assert!(one_cut_off.cost_s(MemberId(0)) < 0.5);
}

#[test]
fn a_first_proposer_keeps_its_place_against_a_small_gain_and_loses_it_to_a_large_one() {
    let incarnations: Vec<_> =
        (0..3).map(|id| Incarnation { member: MemberId(id), generation: 1, nonce: 0 }).collect();
    let first = |extra_s: f64, in_force: &[Incarnation]| {
        let round_trip_s =
            |a: MemberId, b: MemberId| Some(if a.0 == 0 || b.0 == 0 { 0.2 + extra_s } else { 0.2 });
        rank(&Map::new(sites(3), 2, round_trip_s), in_force, incarnations.clone())[0].member.0
    };
    assert_eq!(first(0.002, &incarnations), 0);
    assert_ne!(first(0.002, &[]), 0);
    assert_ne!(first(0.1, &incarnations), 0);
}
