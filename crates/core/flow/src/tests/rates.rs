//! The probe, and what the estimate makes of queues, longer paths and loss.

use std::time::Duration;

use super::world::{CALM, Counts, Weather, World};
use crate::link::Class;

/// 20 Mbit/s.
const THIN: Weather = Weather { bytes_per_s: 2.5e6, ..CALM };

/// A link whose lane always has more to send, after it has had time to settle.
fn saturated(weather: Weather) -> World {
    let mut world = World::unprobed(1000);
    world.run(1, weather);
    world.saturated = vec![Class::Lane];
    world.run(4, weather);
    world
}

/// The share of `THIN` that the saturated classes got.
fn used(counts: &Counts, seconds: u64) -> f64 {
    counts.class_bytes.iter().sum::<usize>() as f64 / seconds as f64 / THIN.bytes_per_s
}

#[test]
fn the_probe_finds_the_rate_of_a_link_that_is_nearly_idle_without_overflowing_it() {
    for mbit_s in [3.0, 10.0, 60.0, 200.0] {
        let (mut world, bytes_per_s) = (World::unprobed(100), mbit_s * 1e6 / 8.0);
        let counts = world.run(2, Weather { bytes_per_s, ..CALM });
        let share = world.from.stats().capacity_bytes_per_s / bytes_per_s;
        assert!((0.7..=1.0).contains(&share) && counts.overflowed == 0, "{mbit_s}: {share} {counts:?}");
    }
}

/// The link has no limit, and little traffic while it is probed. Each interval between its packets gives other draws.
fn first_measured_under_deep_jitter() -> [Counts; 5] {
    let weather = Weather { jitter: Duration::from_millis(250), ..CALM };
    [30, 80, 200, 500, 750].map(|interval_ms| {
        let mut world = World::unprobed(5000);
        world.interval_ms = interval_ms;
        world.run(4, weather);
        world.interval_ms = 3;
        world.run(2, weather)
    })
}

#[test]
fn a_link_that_is_first_measured_under_deep_jitter_carries_its_load() {
    for counts in first_measured_under_deep_jitter() {
        assert!(counts.batches > counts.calls * 3 / 4, "{counts:?}");
    }
}

#[test]
fn the_probe_is_sent_once() {
    let counts = World::new(100).run(60, CALM);
    assert!(counts.packet_bytes < counts.calls * 500, "{counts:?}");
}

#[test]
fn a_saturated_link_is_mostly_used_and_its_queue_stays_short() {
    let counts = saturated(THIN).run(30, THIN);
    assert!(used(&counts, 30) > 0.7, "{counts:?}");
    assert!(counts.queue_ms / 30e3 < 20.0 && counts.overflowed == 0, "{counts:?}");
}

#[test]
fn the_queue_that_builds_when_a_link_narrows_is_drained() {
    let deep = Weather { queue: Duration::from_secs(1), ..THIN };
    let (mut world, narrow) = (saturated(deep), Weather { bytes_per_s: THIN.bytes_per_s / 4.0, ..deep });
    world.run(3, narrow);
    let counts = world.run(10, narrow);
    assert!(counts.queue_ms / 10e3 < 30.0 && used(&counts, 10) > 0.5 / 4.0, "{counts:?}");
}

#[test]
fn a_longer_path_is_not_taken_for_a_queue_for_long() {
    for longer_ms in [10, 20, 100, 500] {
        let mut world = saturated(THIN);
        let longer = Weather { delay: THIN.delay + Duration::from_millis(longer_ms), ..THIN };
        world.run(3, longer);
        let counts = world.run(10, longer);
        assert!(used(&counts, 10) > 0.65, "{longer_ms} ms: {counts:?}");
    }
}

#[test]
fn random_loss_is_not_taken_for_congestion_for_long() {
    for loss in [0.01, 0.05, 0.2] {
        let (mut world, lossy) = (saturated(THIN), Weather { loss, ..THIN });
        world.run(3, lossy);
        // Repairs take their part of the link, so count packets.
        let counts = world.run(10, lossy);
        assert!(counts.packet_bytes as f64 > 0.75 * 10.0 * THIN.bytes_per_s, "{loss}: {counts:?}");
    }
}

/// Each loss of over 65% cuts the rate, and jitter makes it seem that a queue came with that loss.
#[test]
fn heavy_loss_under_jitter_does_not_cut_a_good_link_to_nothing() {
    for (jitter_ms, loss) in [(30, 0.7), (40, 0.7), (30, 0.9), (40, 0.9)] {
        let jittery = Weather { jitter: Duration::from_millis(jitter_ms), is_in_order: true, ..THIN };
        let mut world = saturated(jittery);
        world.run(7, Weather { loss, ..jittery });
        world.run(4, jittery);
        let bytes = world.run(1, jittery).class_bytes[Class::Lane as usize];
        assert!(bytes > 250_000, "{jitter_ms} ms, {loss}: {bytes}");
    }
}

#[test]
fn error_correction_ends_soon_after_the_loss() {
    let mut world = saturated(THIN);
    world.run(3, Weather { loss: 0.1, ..THIN });
    world.run(2, THIN);
    let share = used(&world.run(1, THIN), 1);
    assert!(share > 0.8, "{share}");
}

#[test]
fn another_flows_queue_does_not_starve_the_lane() {
    let (mut world, shared) =
        (World::unprobed(2200), Weather { foreign_queue: Duration::from_millis(80), ..THIN });
    world.run(3, THIN);
    world.run(3, shared);
    let counts = world.run(30, shared);
    assert!(counts.shed == 0 && counts.batches + 2 >= counts.calls, "{counts:?}");
}

#[test]
fn packets_that_are_only_overtaken_are_not_taken_for_lost() {
    let calm_bytes = World::new(6000).run(5, CALM).packet_bytes;
    for jitter_ms in [3, 10, 30, 60] {
        let (mut world, weather) =
            (World::new(6000), Weather { jitter: Duration::from_millis(jitter_ms), ..CALM });
        world.run(5, weather);
        let counts = world.run(5, weather);
        assert!(counts.shed == 0 && counts.packet_bytes < calm_bytes * 5 / 4, "{jitter_ms}: {counts:?}");
    }
}

/// Several times a second, a packet and all behind it wait for a core. The lane needs a hundredth of the link.
#[test]
fn a_busy_host_is_not_taken_for_a_thin_link() {
    for (stall_ms, share) in [(50, 0.02), (80, 0.01), (120, 0.003), (120, 0.02)] {
        let jitter = Duration::from_millis(stall_ms);
        let busy = Weather { jitter, late_share: Some(share), is_in_order: true, ..CALM };
        assert_eq!(World::new(4000).run(40, busy).shed, 0, "stalls of {stall_ms} ms");
    }
}

/// Bug 1010. Its socket keeps what was on the way when it stopped, and is then full.
#[test]
fn a_link_keeps_its_rate_over_a_pause_of_the_receiver() {
    for seconds in [2, 10, 30, 120] {
        let mut world = World::new(100);
        let before = world.from.stats().capacity_bytes_per_s;
        world.is_paused = true;
        world.run(seconds, Weather { loss: 1.0, ..CALM });
        world.is_paused = false;
        world.run(1, CALM);
        let after = world.from.stats().capacity_bytes_per_s;
        assert!(after >= before, "after {seconds} s the rate has fallen from {before} to {after}");
    }
}

/// Bug 1110. Its socket holds what arrives in 130 ms.
#[test]
fn a_link_keeps_its_rate_when_a_short_stall_of_the_receiver_overflows_its_socket() {
    for lost_ms in (10..=250).step_by(10) {
        let mut world = World::new(8000);
        let before = world.from.stats().capacity_bytes_per_s;
        let delay_ms = CALM.delay.as_millis() as u64;
        world.is_paused = true;
        world.run_ms(130 - delay_ms, CALM);
        world.run_ms(lost_ms, Weather { loss: 1.0, ..CALM });
        world.run_ms(delay_ms, CALM);
        world.is_paused = false;
        world.run_ms(500, CALM);
        let after = world.from.stats().capacity_bytes_per_s;
        assert!(after >= before, "after {lost_ms} ms of loss the rate has fallen from {before} to {after}");
    }
}
