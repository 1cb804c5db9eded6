//! Whole links on a virtual clock. This file has loss, thin links and restarts.

mod classes;
mod hostile;
mod rates;
mod resending;
mod site;
mod star;
mod world;

use std::time::Duration;

use self::world::{CALM, Counts, Weather, World, connected};
use crate::limits::UNANSWERED_SYMBOLS_MAX;

#[test]
fn one_percent_loss_is_repaired_within_the_budget() {
    let mut world = World::new(2200);
    let counts = world.run(120, Weather { loss: 0.01, ..CALM });
    assert!(counts.batches + 2 >= counts.calls && counts.statuses + 2 >= counts.calls, "{counts:?}");
    assert!(counts.packet_bytes * 10 < counts.calls * 2400 * 13, "{counts:?}");
}

#[test]
fn delay_random_loss_and_short_cuts_shed_nothing() {
    let mut world = World::new(2200);
    let slow = Weather { delay: Duration::from_millis(1500), ..CALM };
    let (lossy, cut) = (Weather { loss: 0.1, ..CALM }, Weather { loss: 1.0, ..CALM });
    for (seconds, weather) in
        [(10, slow), (5, CALM), (30, cut), (5, CALM), (30, lossy), (5, Weather { loss: 0.1, ..slow })]
    {
        assert_eq!(world.run(seconds, weather).shed, 0);
    }
}

#[test]
fn heavy_random_loss_is_soon_told_from_a_thin_link() {
    let counts = World::new(2200).run(60, Weather { loss: 0.3, ..CALM });
    assert!(counts.batches * 10 > counts.calls * 9, "{counts:?}");
}

#[test]
fn a_sudden_heavy_loss_loses_no_message_and_doubles_none() {
    for (batch_bytes, delay_ms, loss) in [(2200, 40, 0.2), (2200, 150, 0.4), (8000, 150, 0.2)] {
        let (mut world, calm) =
            (World::new(batch_bytes), Weather { delay: Duration::from_millis(delay_ms), ..CALM });
        world.run(12, calm);
        let (during, after) = (world.run(3, Weather { loss, ..calm }), world.run(3, calm));
        assert_eq!(
            [during.batches + after.batches, during.statuses + after.statuses],
            [2000; 2],
            "{during:?}"
        );
    }
}

#[test]
fn a_thin_link_with_hardly_any_queue_is_not_flooded_with_repairs() {
    let (mut world, thin) =
        (World::new(2200), Weather { bytes_per_s: 500e3, queue: Duration::from_millis(5), ..CALM });
    world.run(5, thin);
    let counts = world.run(30, thin);
    assert!(counts.packet_bytes < 30 * 550_000 && counts.statuses * 10 > counts.calls * 9, "{counts:?}");
}

#[test]
fn a_thin_link_is_not_flooded_and_keeps_its_small_messages() {
    let (mut world, thin) = (World::new(2200), Weather { bytes_per_s: 250e3, ..CALM });
    world.run(3, thin);
    let counts = world.run(30, thin);
    assert!(counts.packet_bytes < 30 * 275_000, "{counts:?}");
    assert!(counts.statuses * 10 > counts.calls * 9 && counts.batches > 30 * 20, "{counts:?}");
    world.run(6, CALM);
    assert_eq!(world.run(1, CALM).shed, 0);
}

#[test]
fn a_link_that_is_thin_no_more_is_soon_used_in_full() {
    for seconds in 3..8 {
        let mut world = World::new(2200);
        world.run(seconds, Weather { bytes_per_s: 250e3, ..CALM });
        world.run(2, CALM);
        assert_eq!(world.run(1, CALM).shed, 0);
    }
}

#[test]
fn a_message_longer_than_a_thin_links_queue_gets_through() {
    let (mut world, thin) = (World::new(16 << 10), Weather { bytes_per_s: 60e3, ..CALM });
    world.run(3, thin);
    let counts = world.run(30, thin);
    assert!(counts.batches >= 20, "{counts:?}");
}

/// A policer of 256 kbit/s. It could carry 120 of these batches in a minute.
#[test]
fn a_very_thin_link_without_a_queue_carries_large_batches() {
    let thin = Weather { bytes_per_s: 32e3, queue: Duration::ZERO, ..CALM };
    let mut world = World::unprobed(16 << 10);
    world.interval_ms = 50;
    world.run(10, thin);
    let counts = world.run(60, thin);
    assert!(counts.batches >= 20, "no large batch crosses: {counts:?}");
}

/// At this rate the policer drops each status, and passes the repair that rebuilds it.
#[test]
fn a_link_goes_on_reporting_when_only_repairs_arrive() {
    let thin = Weather { bytes_per_s: 19e3, queue: Duration::ZERO, ..CALM };
    let mut world = World::unprobed(16 << 10);
    world.interval_ms = 50;
    world.run(20, thin);
    let counts = world.run(60, thin);
    assert!(counts.batches >= 5, "{counts:?}");
}

#[test]
fn heavy_random_loss_is_not_taken_for_a_policer_whenever_it_ends() {
    for seconds in [3, 4, 5, 6, 20] {
        let mut world = World::new(2200);
        world.run(seconds, Weather { loss: 0.8, ..CALM });
        world.run(3, CALM);
        assert_eq!(world.run(1, CALM).shed, 0, "after {seconds} s");
    }
}

/// The first spell ends during the experiment, as a policer's loss would.
#[test]
fn loss_that_comes_and_goes_does_not_pin_a_good_link_at_a_low_rate() {
    for (calm_s, loss, lossy_s) in [(2, 1.0, 2), (4, 0.8, 2), (4, 1.0, 5)] {
        let mut world = World::new(2200);
        world.run(4, Weather { loss: 0.8, ..CALM });
        world.run(calm_s, CALM);
        world.run(lossy_s, Weather { loss, ..CALM });
        world.run(5, CALM);
        assert_eq!(world.run(1, CALM).shed, 0, "{calm_s} s later, {loss} for {lossy_s} s");
    }
}

#[test]
fn a_link_is_used_in_full_again_once_its_policer_is_gone() {
    let mut world = World::new(2200);
    world.run(45, Weather { bytes_per_s: 32e3, queue: Duration::ZERO, ..CALM });
    world.run(30, CALM);
    assert_eq!(world.run(1, CALM).shed, 0);
}

#[test]
fn a_long_blackout_leaves_few_packets_to_remember_and_ends_in_a_round_trip() {
    let mut world = World::new(24_000);
    let counts = world.run(900, Weather { loss: 1.0, ..CALM });
    assert!(counts.packets < 2 * UNANSWERED_SYMBOLS_MAX as usize, "{counts:?}");
    let counts = world.run(1, CALM);
    assert!(counts.batches * 10 > counts.calls * 8, "{counts:?}");
    assert_eq!(world.run(5, CALM).shed, 0);
}

#[test]
fn the_last_message_before_a_silence_is_repaired_and_then_the_link_is_quiet() {
    let start = Duration::ZERO;
    let (mut from, mut to, mut messages) = (connected(start, 1), connected(start, 2), Vec::new());
    let _lost = from.transmit(start, vec!["last".into()], |_| None);
    while let Some(due) = from.next_transmit() {
        assert!(due - start < Duration::from_millis(20));
        for repair in from.transmit(due, Vec::new(), |_| None) {
            to.handle_datagram(due, due, repair, &mut messages).unwrap();
        }
    }
    assert_eq!(messages, ["last"]);
}

#[test]
fn a_link_carries_on_when_either_end_restarts_and_does_not_take_that_for_loss() {
    let near = Weather { delay: Duration::ZERO, ..CALM };
    let talk = |world: &mut World| {
        let counts = world.run(2, near);
        assert_eq!([counts.statuses, counts.batches], [counts.calls; 2], "{counts:?}");
    };
    let mut world = World::unprobed(3000);
    talk(&mut world);
    world.to = connected(world.now, 3);
    talk(&mut world);
    assert!(world.from.stats().loss < 0.005, "{:?}", world.from.stats());
    world.from = connected(world.now, 4);
    talk(&mut world);
    assert!(world.from.stats().loss < 0.005, "{:?}", world.from.stats());
}

/// The path loses nothing and is a thousand times faster than the lane. Packets only overtake each other.
#[test]
fn a_link_that_starts_under_deep_jitter_sheds_nothing() {
    let missing_percents = [200, 300, 1000].map(|jitter_ms| {
        let mut world = World::unprobed(2200);
        let weather = Weather { jitter: Duration::from_millis(jitter_ms), ..CALM };
        world.run(20, weather);
        let counts = world.run(20, weather);
        100 * counts.calls.saturating_sub(counts.batches) / counts.calls
    });
    assert!(
        missing_percents.iter().all(|percent| *percent < 5),
        "jitter keeps batches from arriving: {missing_percents:?}%"
    );
}

/// The lane takes two thirds of the wire, so there is no room to treat what is late as lost.
#[test]
fn deep_jitter_is_not_taken_for_loss_or_for_a_full_link() {
    let narrow = Weather { bytes_per_s: 1.5e6, jitter: Duration::from_millis(300), ..CALM };
    for late_share in [None, Some(0.2), Some(0.7)] {
        let (mut world, weather) = (World::unprobed(2200), Weather { late_share, ..narrow });
        world.run(2, Weather { jitter: Duration::ZERO, ..narrow });
        world.run(6, weather);
        let counts = world.run(6, weather);
        assert!(counts.shed == 0 && counts.batches * 50 > counts.calls * 49, "{late_share:?}: {counts:?}");
        assert!(counts.packet_bytes * 10 < counts.calls * 2400 * 14, "{late_share:?}: {counts:?}");
    }
}

/// One message that is left to come by itself holds up all that follow it in the lane.
#[test]
fn a_link_with_room_repairs_what_is_late_and_does_not_wait_for_it() {
    for (share, late_ms) in [(0.1, 300), (0.3, 1000)] {
        let mut world = World::new(2200);
        let weather = Weather { late_share: Some(share), jitter: Duration::from_millis(late_ms), ..CALM };
        let runs = [world.run(8, weather), world.run(1, weather)];
        let awaited: usize = runs.iter().map(|it| it.calls - it.shed).sum::<usize>()
            - runs.iter().map(|it| it.batches).sum::<usize>();
        assert!(awaited < 5, "{share} of the packets are {late_ms} ms late, and {awaited} batches with them");
    }
}

/// Repairs are as late as the rest, so each lost symbol is asked for, about 4,000 symbols after it was sent.
#[test]
fn a_lost_symbol_is_sent_again_though_nearly_all_are_a_second_late() {
    let late = Weather { late_share: Some(0.9), jitter: Duration::from_secs(1), ..CALM };
    let (mut world, calm) = (World::new(6000), Weather { jitter: Duration::from_nanos(1), ..CALM });
    let runs = [
        world.run(4, late),
        world.run(4, Weather { loss: 0.01, ..late }),
        world.run(4, late),
        world.run(2, calm),
    ];
    let sum = |figure: fn(&Counts) -> usize| runs.iter().map(figure).sum::<usize>();
    assert!(sum(|it| it.batches + it.shed) + 2 >= sum(|it| it.calls), "{runs:?}");
}

#[test]
fn messages_whose_packets_thousands_have_overtaken_arrive_once_even_with_loss() {
    for (batch_bytes, jitter_ms, loss) in [(12_000, 1000, 0.0), (2200, 600, 0.02)] {
        let mut world = World::new(batch_bytes);
        let weather = Weather { jitter: Duration::from_millis(jitter_ms), loss, ..CALM };
        let runs = [world.run(4, weather), world.run(3, CALM)];
        let sum = |figure: fn(&Counts) -> usize| runs.iter().map(figure).sum::<usize>();
        let (calls, shed, batches) = (sum(|it| it.calls), sum(|it| it.shed), sum(|it| it.batches));
        assert!(shed < 10 && batches.abs_diff(calls) <= shed + 2, "{runs:?}");
    }
}
