//! How much of a link a copy takes, and what that costs the lane.

use super::*;

/// Copies for this long, then changes the wire, and returns the figures of seconds 30 to 60.
fn after_change(wire: Wire, at_s: u64, change: impl FnOnce(&mut Wire)) -> Figures {
    let mut pair = Pair::new(wire);
    pair.start_copy();
    pair.copy(at_s);
    change(&mut pair.wire);
    pair.copy(30 - at_s);
    pair.copy(30)
}

fn steady(wire: Wire) -> Figures {
    after_change(wire, 1, |_| {})
}

#[test]
fn a_copy_takes_over_half_of_a_fast_link_from_its_first_seconds() {
    let ocean = Wire { bytes_per_s: 25e6, round_trip: ms(200), packet_loss: 0.01, jitter: ms(5), ..WIRE };
    for wire in [ocean, Wire { bytes_per_s: 100e6, round_trip: ms(2), ..WIRE }] {
        let mut pair = Pair::new(wire);
        pair.start_copy();
        let figures = pair.copy(4);
        assert!(figures.useful > 0.5 && figures.sent < 1.1, "{figures:?}");
    }
}

/// The share of the wire that a copy uses at a round trip and a noise, in ms. Its queue must be short.
fn used_with_a_short_queue((round_trip, noise): (u64, u64)) -> f64 {
    let figures = steady(Wire { round_trip: ms(round_trip), noise: ms(noise), ..WIRE });
    let queue_max_ms = if noise > 1 { 20.0 + noise as f64 } else { 8.0 };
    assert!(figures.queue_ms < queue_max_ms, "{round_trip} ms with {noise} ms of noise: {figures:?}");
    figures.used
}

#[test]
fn a_copy_fills_a_link_with_a_short_queue() {
    let used =
        [(20, 0), (20, 1), (20, 5), (200, 0), (200, 1), (200, 5), (200, 20)].map(used_with_a_short_queue);
    assert!(used.iter().all(|share| *share > 0.9), "a copy leaves a link idle: {used:?}");
}

#[test]
#[should_panic(expected = "known issue: noise passes for a queue")]
fn a_copy_fills_a_link_with_a_short_queue_however_noisy_the_delay() {
    let cases = [(20, 20), (20, 50), (200, 50)].map(|(round_trip, noise)| {
        let figures = steady(Wire { round_trip: ms(round_trip), noise: ms(noise), ..WIRE });
        assert!(figures.used > 0.25 && figures.queue_ms < 130.0, "{round_trip} and {noise} ms: {figures:?}");
        (figures.used > 0.9 && figures.queue_ms < 20.0 + noise as f64, figures)
    });
    assert!(cases.iter().all(|(is_met, _)| *is_met), "known issue: noise passes for a queue: {cases:?}");
}

#[test]
fn a_copy_keeps_the_queue_short_on_a_link_that_got_thinner() {
    for share in [0.8, 0.5, 0.1] {
        let figures =
            after_change(Wire { round_trip: ms(200), ..WIRE }, 10, |wire| wire.bytes_per_s *= share);
        assert!(figures.used > 0.9 && figures.queue_ms < 40.0, "share {share}: {figures:?}");
        assert!(figures.queue_ms < 10.0, "a copy keeps a queue: share {share}: {figures:?}");
    }
}

#[test]
fn a_copy_keeps_the_queue_short_on_a_link_that_got_thinner_before_the_path_grew_longer() {
    for longer in [300, 1000] {
        let mut pair = Pair::new(Wire { round_trip: ms(90), bytes_per_s: 25e6, noise: ms(1), ..WIRE });
        pair.start_copy();
        pair.copy(10);
        pair.wire.bytes_per_s *= 0.01;
        pair.copy(5);
        pair.wire.round_trip += ms(longer);
        let figures = (pair.copy(15), pair.copy(30)).1;
        assert!(figures.queue_ms < 100.0, "{longer} ms longer: {figures:?}");
    }
}

/// A route that fails over to a thin one does both at about the same time.
#[test]
fn a_copy_keeps_the_queue_short_on_a_link_that_got_thinner_just_after_the_path_grew_longer() {
    for share in [0.1, 0.02] {
        let mut pair = Pair::new(Wire { round_trip: ms(20), bytes_per_s: 1e6, ..WIRE });
        pair.start_copy();
        pair.copy(20);
        pair.wire.round_trip = ms(320);
        pair.copy(5);
        pair.wire.bytes_per_s *= share;
        let figures = (pair.copy(5), pair.copy(30)).1;
        assert!(figures.queue_ms < 100.0, "share {share}: {figures:?}");
    }
}

#[test]
fn a_copy_goes_on_at_its_pace_after_the_path_has_grown_longer() {
    for longer in [40, 1000, 3000] {
        let wire = Wire { round_trip: ms(90), bytes_per_s: 1e6, ..WIRE };
        let figures = after_change(wire, 15, |wire| wire.round_trip += ms(longer));
        assert!(figures.used > 0.8 && figures.queue_ms < 10.0, "{longer} ms longer: {figures:?}");
    }
}

/// The path loses nothing. A log at the peak load grows by this much in under two seconds.
#[test]
fn a_bulk_request_keeps_its_pace_when_packets_are_overtaken() {
    let mut pair = Pair::new(Wire { bytes_per_s: 25e6, ..WIRE });
    pair.wire.jitter = ms(300);
    pair.ask(8 << 20);
    let (_, length, waited) = pair.response();
    assert!(length.is_some() && waited < ms(2000), "{length:?} bytes after {waited:?}");
}

#[test]
fn a_copy_goes_on_under_heavy_loss_of_packets_or_of_messages_and_repeats_only_what_is_lost() {
    for (packet_loss, message_loss, useful_min, sent_max) in [(0.3, 0.0, 0.3, 1.05), (0.0, 0.2, 0.5, 1.3)] {
        let figures = steady(Wire { packet_loss, message_loss, ..WIRE });
        assert!(figures.useful > useful_min && figures.sent < sent_max, "{figures:?}");
    }
}

/// The two ends' clocks differ by over a minute.
#[test]
fn a_copy_takes_what_the_lane_leaves_and_keeps_its_sixteenth_of_a_full_link() {
    for (lane_share, useful_min) in [(0.5, 0.2), (0.75, 0.04), (1.2, 0.04)] {
        let mut pair = Pair::with_ages(WIRE, [ms(77_777), ms(3)]);
        pair.lane_bytes_per_s = lane_share * WIRE.bytes_per_s;
        pair.start_copy();
        let figures = (pair.copy(5), pair.copy(20)).1;
        pair.lane_waits.sort();
        let wait = pair.lane_waits[pair.lane_waits.len() * 99 / 100] - WIRE.round_trip / 2;
        assert!(figures.useful > useful_min, "beside {lane_share}: {figures:?}");
        assert!(lane_share > 1.0 || wait < ms(30), "beside {lane_share}, a batch waited {wait:?}");
    }
}

/// The share of the wire that a copy gets if it keeps as many requests open as the responses say, within the store's limits,
/// and the most that it had open.
fn with_its_window(wire: Wire) -> (f64, usize) {
    let (mut pair, mut open, mut most, mut window, mut bytes) = (Pair::new(wire), 0, 0, 0, 0);
    for ms in 0..12_000 {
        while open < window.clamp(REQUESTS as usize, 4 * REQUESTS as usize) {
            pair.ask(RESPONSE_BYTES);
            open += 1;
        }
        most = most.max(open);
        pair.step();
        // A turn sends 64 KiB at most, and a replica then takes another at once.
        pair.send(SOURCE);
        while let Some(response) = pair.ends[ASKER].bulk.asker.poll_response() {
            (open, window) = (open - 1, response.window);
            bytes += response.into_body().filter(|_| ms >= 6000).map_or(0, |body| body.len());
        }
    }
    (bytes as f64 / 6.0 / wire.bytes_per_s, most)
}

#[test]
fn a_copys_window_fills_a_gigabit_across_an_ocean_and_stays_small_on_a_thin_link() {
    let ocean = Wire { bytes_per_s: 125e6, round_trip: ms(200), packet_loss: 0.001, ..WIRE };
    let (useful, _) = with_its_window(ocean);
    assert!(useful > 0.7, "{useful}");
    assert_eq!(with_its_window(Wire { bytes_per_s: 5e6, ..ocean }).1, REQUESTS as usize);
}
