//! Six links that share a site's uplink, and six senders that share its downlink.

use crate::rate::UNPROVEN_GAIN;
use crate::site::Downlink;
use std::time::Duration;

use super::star::{PEERS, Star, Stream, Wire, mbit_s};
use crate::{Capacity, Class};

/// The peers whose paths some tests spoil, and the others.
const AILING: [usize; 3] = [0, 2, 4];
const SOUND: [usize; 3] = [1, 3, 5];

/// An uplink of this many Mbit/s, after the time that the probe needs.
fn probed(rate: f64) -> Star {
    let mut star = Star::new();
    star.uplink.bytes_per_s = mbit_s(rate);
    star.run(3000);
    star
}

/// The same, once our lane has had more to send on every link for a while.
fn saturated(rate: f64) -> Star {
    let mut star = probed(rate);
    star.our_load.saturated = Some(Class::Lane);
    star.run(2000);
    star
}

fn link_capacities(star: &Star) -> Vec<Capacity> {
    star.us().capacities(star.now()).map(|(_, capacity)| capacity).collect()
}

/// The share of the uplink that the links say they would pull together. Headers and repairs take a fifth.
fn share_promised(star: &Star) -> f64 {
    link_capacities(star).iter().map(|capacity| capacity.bytes_per_s).sum::<f64>() / star.uplink.bytes_per_s
}

/// The share of the wire that each stream's messages got.
fn shares(streams: &[Stream; PEERS], wire: &Wire) -> [f64; PEERS] {
    streams.each_ref().map(|stream| stream.bytes_per_s / wire.bytes_per_s)
}

fn capacities(star: &Star) -> Vec<f64> {
    star.us().stats().iter().map(|(_, stats)| stats.capacity_bytes_per_s).collect()
}

fn longest_lag_ms(streams: &[Stream]) -> u128 {
    streams.iter().map(|stream| stream.lane_lag.as_millis()).max().unwrap()
}

/// A rate is cut once the queue has grown by 15 ms, which its sender learns a round trip later.
#[track_caller]
fn assert_calm(wire: &Wire) {
    assert!(wire.overflowed == 0 && wire.mean_queue_ms < 30.0, "{wire:?}");
}

#[test]
fn the_probe_finds_the_rate_of_an_idle_uplink_without_overflowing_it() {
    for rate in [20.0, 60.0, 200.0, 1000.0] {
        let star = probed(rate);
        let share = share_promised(&star);
        assert!((0.65..0.8).contains(&share), "{rate}: {share}");
        assert_eq!(star.uplink.overflowed, 0, "{rate}");
    }
}

#[test]
fn an_uplink_that_is_too_fast_to_time_caps_no_link() {
    let capacities = link_capacities(&probed(10_000.0));
    assert!(capacities.iter().all(|capacity| capacity.bytes_per_s > mbit_s(750.0)), "{capacities:?}");
}

#[test]
fn the_uplinks_pacer_holds_nothing_back_until_the_uplink_is_measured() {
    // The first short trains show only a tenth of this rate.
    let mut star = Star::new();
    star.uplink.bytes_per_s = mbit_s(1000.0);
    let is_in_force = |star: &Star| {
        link_capacities(star).iter().any(|capacity| capacity.bytes_per_s < capacity.own_bytes_per_s)
    };
    for _ in 0..3000 {
        star.run(1);
        let share = share_promised(&star);
        assert!(!is_in_force(&star) || share > 0.5, "at {:?}: {share}", star.now());
    }
    assert!(is_in_force(&star));
}

#[test]
fn six_saturated_links_share_the_uplink_equally_and_keep_its_queue_short() {
    for rate in [20.0, 60.0] {
        let mut star = saturated(rate);
        assert_calm(&star.uplink);
        star.run(8000);
        assert_calm(&star.uplink);
        let shares = shares(&star.outbound, &star.uplink);
        assert!(shares.iter().all(|share| (0.135..0.16).contains(share)), "{rate}: {shares:?}");
    }
}

#[test]
fn three_thin_links_leave_the_rest_of_the_uplink_to_the_other_three() {
    let mut star = saturated(60.0);
    AILING.into_iter().for_each(|peer| star.paths[peer].bytes_per_s = mbit_s(2.0));
    for ticks in [2000, 5000] {
        star.run(ticks);
        assert_calm(&star.uplink);
        let shares = shares(&star.outbound, &star.uplink);
        assert!(SOUND.iter().all(|peer| shares[*peer] > 0.2), "{shares:?}");
    }
    assert!(AILING.iter().all(|peer| star.outbound[*peer].bytes_per_s > mbit_s(1.4)));
}

#[test]
fn three_lossy_or_dead_links_cut_neither_the_uplinks_rate_nor_the_other_links_own() {
    for loss in [0.2, 0.5, 1.0] {
        let mut star = saturated(60.0);
        let before = capacities(&star);
        AILING.into_iter().for_each(|peer| star.paths[peer].loss = loss);
        // The uplink's rate stands still for the second in which dead links still count as heard.
        star.run(1500);
        star.run(5000);
        // The lossy links' repairs take their part of the uplink, so count all of its bytes.
        let Wire { used, overflowed, .. } = star.uplink;
        assert!(used > 0.85 && overflowed == 0, "{loss}: {:?}", star.uplink);
        let (after, shares) = (capacities(&star), shares(&star.outbound, &star.uplink));
        assert!(SOUND.iter().all(|peer| after[*peer] >= before[*peer]), "{loss}: {after:?}");
        // A turn is counted in messages and not in repairs, so the others may get only half of an equal share.
        assert!(SOUND.iter().all(|peer| shares[*peer] > 0.07), "{loss}: {shares:?}");
    }
}

#[test]
fn the_queue_of_an_uplink_that_narrows_is_drained_and_cuts_no_links_own_rate() {
    let mut star = saturated(60.0);
    let before = capacities(&star);
    star.uplink.bytes_per_s /= 2.0;
    for _ in 0..30 {
        star.run(100);
        assert_eq!(capacities(&star), before);
    }
    star.run(3000);
    assert_calm(&star.uplink);
    assert!(star.uplink.used > 0.85, "{:?}", star.uplink);
}

#[test]
fn another_flows_queue_on_the_uplink_does_not_starve_the_lanes() {
    // Six copies of the first lane do not press against the uplink, and six of the second do.
    for lane_rate in [2.0, 6.0] {
        let mut star = probed(60.0);
        star.our_load.lane_bytes_per_s = mbit_s(lane_rate);
        star.run(2000);
        star.uplink.foreign_queue = Duration::from_millis(80);
        star.run(3000);
        star.run(5000);
        let lag_ms = longest_lag_ms(&star.outbound);
        assert!(lag_ms < 80 + 20, "{lane_rate}: {lag_ms}");
    }
}

#[test]
fn catch_up_from_six_senders_fills_the_downlink_without_keeping_it_overflowing_and_their_lanes_lose_nothing()
{
    for rate in [30.0, 60.0] {
        let mut star = Star::new();
        (star.downlink.bytes_per_s, star.peers_load.lane_bytes_per_s) = (mbit_s(rate), mbit_s(2.0));
        star.run(4000);
        star.peers_load.saturated = Some(Class::CatchUp);
        star.run(2000);
        assert!(star.downlink.overflowed * 50 < star.downlink.packets, "{rate}: {:?}", star.downlink);
        star.run(8000);
        assert_calm(&star.downlink);
        let lag_ms = longest_lag_ms(&star.inbound);
        assert!(star.downlink.used > 0.85 && lag_ms < 60, "{rate}: {lag_ms} {:?}", star.downlink);
    }
}

/// A downlink of 60 Mbit/s that six lanes fill to this share, and that catch-up has filled once.
fn receiving(share: f64) -> Star {
    let mut star = Star::new();
    (star.downlink.bytes_per_s, star.peers_load.lane_bytes_per_s) = (mbit_s(60.0), mbit_s(10.0 * share));
    star.run(4000);
    star.peers_load.saturated = Some(Class::CatchUp);
    star.run(3000);
    star
}

#[test]
fn catch_up_keeps_no_queue_in_front_of_the_lanes_once_the_downlinks_rate_is_known() {
    let mut star = receiving(0.5);
    star.run(5000);
    assert!(star.downlink.used > 0.85 && star.downlink.mean_queue_ms < 8.0, "{:?}", star.downlink);
}

#[test]
fn a_burst_of_other_traffic_on_the_downlink_cuts_no_senders_link() {
    let mut star = receiving(0.5);
    star.peers_load.saturated = None;
    star.run(3000);
    let before = star.inbound_capacities();
    star.downlink.foreign_queue = Duration::from_millis(55);
    star.run(500);
    star.downlink.foreign_queue = Duration::ZERO;
    star.run(200);
    let after = star.inbound_capacities();
    assert!((0..PEERS).all(|peer| after[peer] >= before[peer]), "{before:?} {after:?}");
}

#[test]
fn error_correction_does_not_keep_a_downlink_overflowing() {
    // The senders learn a loss of 40%, at which they send more repairs than messages. Then the loss ends.
    let mut star = receiving(0.6);
    (star.peers_load.saturated, star.downlink.loss) = (None, 0.4);
    star.run(4000);
    star.downlink.loss = 0.0;
    star.run(1000);
    assert!(star.downlink.overflowed * 100 < star.downlink.packets, "{:?}", star.downlink);
}

#[test]
fn the_uplink_is_paced_from_the_first_packet_after_an_outage() {
    let mut star = probed(60.0);
    star.paths.iter_mut().for_each(|path| path.loss = 1.0);
    star.run(3000);
    star.paths.iter_mut().for_each(|path| path.loss = 0.0);
    star.our_load.saturated = Some(Class::Lane);
    star.run(500);
    assert_calm(&star.uplink);
}

#[test]
fn one_sender_is_offered_half_of_what_is_free_for_relays_and_its_share_for_what_can_wait() {
    let (mut downlink, mut now) = (Downlink::default(), Duration::ZERO);
    // Six senders each send 1,000 bytes a millisecond, and then a quarter of that.
    for bytes in [1000, 250] {
        for _ in 0..2000 {
            now += Duration::from_millis(1);
            (0..6).for_each(|from| downlink.handle_datagram(now, from, now.as_micros() as u32, bytes));
        }
    }
    let (grant, free) = (downlink.grant(0), UNPROVEN_GAIN * 6e6 - 1.5e6);
    let shares =
        [grant.bytes_per_s, grant.spare_bytes_per_s].map(|rate| (100.0 * (rate - 0.25e6) / free).round());
    assert_eq!(shares, [50.0, 17.0]);
}

#[test]
fn a_removed_member_that_keeps_reconnecting_costs_the_other_links_nothing() {
    let mut star = probed(60.0);
    star.run(3000);
    let [calm, pestered] = [false, true].map(|reconnects| {
        let quarter_second = |_| {
            if reconnects {
                star.reconnect_as_removed(0);
            }
            star.run(250);
            star.paths[1].used * star.paths[1].bytes_per_s / 20.0
        };
        (0..20).map(quarter_second).sum::<f64>()
    });
    assert!(
        pestered < 2.0 * calm,
        "the other links carry padding: {pestered:.0} bytes a second each, against {calm:.0}"
    );
}

#[test]
fn a_link_is_probed_once_its_peer_becomes_a_member() {
    let mut star = Star::new();
    star.paths[0].bytes_per_s = mbit_s(10.0);
    star.set_members(1..PEERS);
    star.run(4000);
    assert!(capacities(&star)[0] > mbit_s(50.0), "{:?}", capacities(&star));
    star.set_members(0..PEERS);
    star.run(4000);
    assert!(capacities(&star)[0] < mbit_s(11.0), "{:?}", capacities(&star));
}
