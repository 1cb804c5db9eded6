use super::*;
use crate::settings::Mode;

/// Gives each peer a report. The round trips that don't touch us are 100 ms, or `hub_ms` if they touch member 2.
fn reported(mut replica: Replica, hub_ms: u32) -> Replica {
    replica.peers = Peers::at_distances(&[100; 4]);
    for id in 1..5 {
        let trip = |to: u32| if to != 0 && (id == 2 || to == 2) { hub_ms } else { 100 };
        replica.peers.peer(id).report.round_trips_us =
            (0..5).map(|to| (MemberId(to), 1000 * trip(to))).collect();
    }
    replica
}

const ORDER: [u32; 5] = [1, 3, 4, 0, 2];

/// The first order that it would name from then on, and when.
fn wish(replica: &mut Replica, from: u64) -> Option<(u64, Vec<u32>)> {
    (from..from + 2000).find_map(|now| {
        replica.tick_at(now);
        let tip = replica.walk_and_apply();
        Some((now, replica.next_order(&tip)?.iter().map(|run| run.member.0).collect()))
    })
}

fn wish_after(hub_ms: u32, change: impl Fn(&mut Replica)) -> Option<(u64, Vec<u32>)> {
    let mut replica = reported(voter(&ORDER), hub_ms);
    change(&mut replica);
    wish(&mut replica, 1000)
}

fn places(hub_ms: u32, change: impl Fn(&mut Replica)) -> Vec<u32> {
    wish_after(hub_ms, change).map_or(ORDER.to_vec(), |(_, order)| order)
}

#[test]
fn a_place_changes_hands_only_for_a_clear_gain_and_sooner_for_a_larger_one() {
    assert_eq!(wish_after(85, |_| {}), None);
    assert_eq!(wish(&mut reported(voter(&[]), 97), 1000).unwrap().1[0], 2, "nobody holds the place");
    assert_eq!(wish_after(80, |_| {}), Some((1600, vec![1, 2, 3, 4, 0])));
    assert_eq!(wish_after(60, |_| {}), Some((1300, vec![2, 1, 3, 4, 0])));
    assert_eq!(wish_after(20, |_| {}), Some((1200, vec![2, 1, 3, 4, 0])));
    assert_eq!(wish_after(100, |replica| replica.settings.mode = Mode::Symmetric), Some((1000, Vec::new())));
}

#[test]
fn a_wish_holds_only_against_the_order_that_it_was_ranked_against() {
    let mut replica = reported(voter(&ORDER), 60);
    wish(&mut replica, 1000).unwrap();
    replica.history.applied.era = voter(&[3, 1, 4, 0, 2]).history.applied.era;
    let tip = replica.walk_and_apply();
    assert_eq!(replica.next_order(&tip), None);
    assert_eq!(wish(&mut replica, 1301), Some((1601, vec![2, 3, 1, 4, 0])));
}

#[test]
fn only_fit_members_have_a_place_and_one_that_failed_serves_a_probation() {
    assert_eq!(places(100, |replica| replica.peers.said(3).current = false), [1, 4, 0, 2]);
    assert_eq!(places(100, |replica| replica.store_known = false), [1, 3, 4, 2]);
    assert_eq!(places(100, |replica| replica.hear(Status { next_within: ms(9999), ..status(9, 0) })), ORDER);
    let missed = |replica: &mut Replica| {
        replica.peers.silence(3, 999);
        replica.missed_by(&[1, 2], 3);
    };
    assert_eq!(places(100, missed), [1, 4, 0, 2]);
    let removed = |replica: &mut Replica| {
        replica.history.applied.era = Era::new(members(1..5).into(), 1, vec![LANE]);
    };
    assert_eq!(places(100, removed), [1, 2, 3, 4]);

    let mut replica = reported(voter(&[1, 4, 0, 2]), 100);
    replica.peers.peer(3).unfit_at = ms(1000);
    assert_eq!(wish(&mut replica, 1000), Some((2100, vec![1, 4, 0, 2, 3])));
}

#[test]
fn cut_off_it_gives_way_to_the_rest_of_the_order() {
    let cut_off = |replica: &mut Replica| replica.peers = Peers::default();
    assert_eq!(wish_after(100, cut_off), Some((1100, vec![3, 4, 0, 2])));
}

#[test]
fn the_expected_wait_counts_only_voters_and_the_worse_fresh_report_of_each_link() {
    let wait_ms = |change: fn(&mut Replica)| {
        let mut replica = reported(voter(&[0]), 20);
        replica.peers.peer(3).report.sync_us = 30_000;
        replica.peers.peer(4).report.sync_us = 60_000;
        change(&mut replica);
        replica.tick_at(1000);
        (replica.status(replica.now).expected_wait.unwrap().as_secs_f64() * 1e3).round()
    };
    fn slow_to_us(replica: &mut Replica) {
        replica.peers.peer(1).report.round_trips_us[0].1 = 110_000;
    }
    assert_eq!(wait_ms(|_| {}), 100.0);
    assert_eq!(wait_ms(|replica| replica.peers.said(1).voting = false), 130.0);
    assert_eq!(wait_ms(|replica| replica.identity.disk = DiskId(9)), 130.0);
    assert_eq!(wait_ms(slow_to_us), 110.0);
    let and_late = |replica: &mut Replica| {
        replica.peers.peer(1).report.round_trips_us[2].1 = 500_000;
        replica.peers.silence(1, 999);
        replica.peers.said(3).voting = false;
    };
    assert_eq!(wait_ms(and_late), 140.0, "only others speak for it");
    let stranger = |replica: &mut Replica| {
        replica.peers.said(1).voting = false;
        replica.hear(Status { next_within: ms(9999), ..status(9, 0) });
        replica.peers.peer(9).report.round_trips_us = vec![(MemberId(2), 0)];
        replica.peers.peer(2).report.round_trips_us.push((MemberId(9), 0));
    };
    assert_eq!(wait_ms(stranger), 130.0);
    let missed = |replica: &mut Replica| {
        replica.peers.silence(3, 999);
        replica.missed_by(&[1, 2], 3);
        replica.peers.said(1).voting = false;
    };
    assert_eq!(wait_ms(missed), 160.0);
}
