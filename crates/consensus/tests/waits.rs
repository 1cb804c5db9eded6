//! What each kind of trouble costs an append, in virtual time. `--nocapture` prints the figures.

mod world;

use std::time::Duration;

use quorumline_consensus::{Mode, Settings};
use world::{SITES, World, ms};

const IAD: usize = 0;
const SJC: usize = 1;
const GRU: usize = 2;
const LHR: usize = 3;
const FRA: usize = 4;
const SYD: usize = 6;

fn peak() -> World {
    World::warm(&Settings::default(), 5000.0)
}

/// Checks that no append of the next two seconds waits longer than `limit_ms`.
fn expect(name: &str, world: &mut World, except: &[usize], limit_ms: u64) {
    let time = if world.appends_per_s < 100.0 { ms(20_000) } else { ms(2000) };
    let waits = world.measure(time, except);
    let at = |share: f64| waits[((waits.len() - 1) as f64 * share) as usize].as_millis();
    let order = world.sites[LHR].replica.status(world.now).order;
    let order: Vec<_> = order.iter().map(|id| SITES[id.0 as usize]).collect();
    println!(
        "{name:<36} p50 {:4}  p90 {:4}  p99 {:4}  max {:4} ms   {order:?}",
        at(0.5),
        at(0.9),
        at(0.99),
        at(1.0)
    );
    assert!(at(1.0) <= limit_ms.into(), "{name}: an append waited {} ms", at(1.0));
}

#[test]
fn a_healthy_cluster_finds_its_best_order() {
    let mut world = peak();
    expect("healthy", &mut world, &[], 290);
    assert_eq!(world.first(), IAD);
    println!(
        "peer bytes for each payload byte: {:.2}",
        world.peer_bytes as f64 / (world.appends.len() * 1024) as f64
    );
}

#[test]
fn sparse_appends_wait_no_longer() {
    expect("one a second", &mut World::warm(&Settings::default(), 1.0), &[], 290);
}

#[test]
fn an_idle_cluster_is_nearly_silent() {
    let mut world = World::warm(&Settings::default(), 1e-6);
    world.run(ms(3000));
    let before = world.peer_bytes;
    world.run(ms(10_000));
    let bytes_per_link_and_s = (world.peer_bytes - before) / 42 / 10;
    assert!(bytes_per_link_and_s < 2500, "{bytes_per_link_and_s}");
}

#[test]
fn the_symmetric_setting_commits() {
    let settings = Settings { mode: Mode::Symmetric, ..Settings::default() };
    expect("symmetric", &mut World::warm(&settings, 1000.0), &[], 3000);
}

#[test]
fn every_delay_may_be_zero() {
    let zero = Duration::ZERO;
    let settings =
        Settings { slot_spacing: zero, hedging_delay: zero, start_grace: zero, ..Settings::default() };
    expect("all delays zero", &mut World::warm(&settings, 1.0), &[], 3000);
}

#[test]
fn a_stopped_first_proposer_is_passed_over() {
    let mut world = peak();
    world.sites[IAD].stopped = true;
    expect("first stops", &mut world, &[], 450);
    expect("  afterwards", &mut world, &[], 310);
    world.heal();
    expect("  it returns", &mut world, &[IAD], 340);
    assert_eq!(world.first(), IAD);
}

#[test]
fn three_that_stop_together_are_passed_over_at_once() {
    let mut world = peak();
    [IAD, SJC, LHR].into_iter().for_each(|site| world.sites[site].stopped = true);
    expect("three stop", &mut world, &[], 700);
    expect("  afterwards", &mut world, &[], 480);
}

#[test]
fn lanes_go_around_a_slow_link() {
    for (a, b) in [(IAD, LHR), (IAD, GRU), (IAD, SYD), (SJC, SYD), (LHR, FRA), (FRA, GRU)] {
        let mut world = peak();
        world.set_link(a, b, Some(ms(3000)));
        expect(&format!("{} to {} at 3 s", SITES[a], SITES[b]), &mut world, &[], 550);
    }
}

#[test]
fn votes_go_around_a_slow_link() {
    let mut world = peak();
    world.sites[IAD].stopped = true;
    world.run(ms(2000));
    world.set_link(GRU, FRA, Some(ms(3000)));
    expect("iad stopped, gru to fra at 3 s", &mut world, &[], 450);
    expect("  afterwards", &mut world, &[], 310);
    world.heal();
    world.sites[IAD].stopped = true;
    world.run(ms(2000));
    world.set_link(LHR, FRA, Some(ms(1000)));
    expect("iad stopped, lhr to fra at 1 s", &mut world, &[], 480);
    expect("  afterwards", &mut world, &[], 330);
}

#[test]
fn a_first_proposer_with_only_slow_links_is_passed_over() {
    let mut world = peak();
    (1..7).for_each(|other| world.set_link(IAD, other, Some(ms(3000))));
    expect("all of the first's links at 3 s", &mut world, &[IAD], 450);
    expect("  afterwards", &mut world, &[IAD], 310);
}

#[test]
fn a_deaf_first_proposer_gives_way() {
    let mut world = peak();
    (1..7).for_each(|other| world.sites[other].delays[IAD] = None);
    expect("the first hears nobody", &mut world, &[IAD], 700);
}

#[test]
fn a_slow_disk_is_not_waited_for() {
    let mut world = peak();
    world.sites[IAD].sync_time = ms(300);
    expect("the first's disk takes 300 ms", &mut world, &[], 330);
}

#[test]
fn lost_messages_are_made_up_for() {
    let mut world = peak();
    world.loss = 0.01;
    expect("1% of transmits lost", &mut world, &[], 700);
}

#[test]
fn a_star_and_a_chain_commit_everywhere() {
    let star = |a, b| a == FRA || b == FRA;
    let hub_with_a_tail = |a, b| [(0, 1), (1, 2), (2, 3), (3, 4), (3, 5), (3, 6)].contains(&(a, b));
    for (name, linked) in [("star", &star as &dyn Fn(usize, usize) -> bool), ("chain", &hub_with_a_tail)] {
        let mut world = peak();
        for (a, b) in (0..7).flat_map(|b| (0..b).map(move |a| (a, b))).filter(|(a, b)| !linked(*a, *b)) {
            world.set_link(a, b, None);
        }
        expect(name, &mut world, &[], 2500);
        expect("  afterwards", &mut world, &[], 1200);
    }
}

#[test]
fn commits_resume_after_every_link_was_cut() {
    let mut world = peak();
    world.sites.iter_mut().for_each(|site| site.delays = [None; 7]);
    world.run(ms(4000));
    world.heal();
    expect("after a 4 s blackout", &mut world, &[], 2300);
}

#[test]
fn a_burst_that_overflows_every_link_is_soon_forgotten() {
    let mut world = peak();
    (world.link_bytes_per_s, world.appends_per_s) = (2e6, 30_000.0);
    world.run(ms(500));
    world.appends_per_s = 5000.0;
    world.run(ms(4000));
    expect("4 s after links overflowed", &mut world, &[], 400);
}

#[test]
fn commits_resume_after_a_long_split() {
    let mut world = World::warm(&Settings::default(), 1000.0);
    let part = [0, 0, 0, 1, 1, 2, 2];
    for (a, b) in (0..7).flat_map(|b| (0..b).map(move |a| (a, b))).filter(|(a, b)| part[*a] != part[*b]) {
        world.set_link(a, b, None);
    }
    world.run(ms(40_000));
    world.heal();
    expect("after a 40 s split", &mut world, &[], 2300);
}

#[test]
fn the_others_barely_notice_a_return_from_a_short_cut() {
    for (site, cut_ms) in [IAD, GRU, FRA, SYD].into_iter().flat_map(|site| [(site, 700), (site, 2500)]) {
        let mut world = peak();
        (0..7).filter(|other| *other != site).for_each(|other| world.set_link(site, other, None));
        world.run(ms(cut_ms));
        world.heal();
        expect(&format!("{} back after {cut_ms} ms", SITES[site]), &mut world, &[site], 360);
    }
}

#[test]
fn a_burst_does_not_keep_the_first_proposer_once_it_is_over() {
    let mut world = peak();
    world.sites[FRA].replica.handle_demand(20_000);
    world.run(ms(1500));
    assert_eq!(world.first(), IAD);
}

/// At peak, on links that have shown no loss for long enough to carry the fewest repairs.
fn peak_in_packets() -> World {
    let mut world = peak();
    world.use_packets(0);
    world.run(ms(5000));
    world
}

#[test]
fn a_sudden_loss_of_packets_costs_one_more_round_trip_once() {
    for loss in [0.2, 0.5] {
        let mut world = peak_in_packets();
        let links = world.wires.iter_mut().filter(|((from, to), _)| [*from, *to].contains(&IAD));
        links.for_each(|(_, wire)| wire.loss = loss);
        expect(&format!("the first's links lose {loss}"), &mut world, &[], 550);
        expect("  afterwards", &mut world, &[], 310);
    }
}

#[test]
fn the_end_of_a_lane_that_a_cut_leaves_with_a_few_soon_reaches_all() {
    for (sites, limit_ms) in [(&[SYD][..], 340), (&[IAD], 490), (&[IAD, FRA, LHR], 750)] {
        let mut world = peak_in_packets();
        for (&site, other) in sites.iter().flat_map(|site| (0..7).map(move |other| (site, other))) {
            world.set_link(site, other, None);
        }
        expect(&format!("{sites:?} cut off, with their packets"), &mut world, sites, limit_ms);
    }
}

#[test]
fn a_replica_with_thin_links_soon_costs_the_others_no_more_than_its_absence() {
    for (site, bytes_per_s) in [(IAD, 625e3), (IAD, 250e3), (SYD, 375e3)] {
        let mut world = peak_in_packets();
        let links = world.wires.iter_mut().filter(|((from, to), _)| [*from, *to].contains(&site));
        links.for_each(|(_, wire)| wire.bytes_per_s = bytes_per_s);
        expect(&format!("{}'s links carry {bytes_per_s} B/s", SITES[site]), &mut world, &[site], 750);
        expect("  afterwards", &mut world, &[site], 310);
    }
}
