//! A subscription takes what a link has to spare, and leaves its queue short.

mod path;

use path::Path;
use quorumline_feed::{FeedWindow, UnwantedAck};
use quorumline_network::Time;

const ROUND_TRIPS_MS: [f64; 4] = [20.0, 90.0, 200.0, 300.0];

#[test]
fn on_a_thin_link_it_takes_what_is_spare_and_builds_no_queue() {
    for round_trip_ms in ROUND_TRIPS_MS {
        let path = Path::new(20.0, round_trip_ms);
        let (run, unpaced) = (path.run(), Path { is_paced: false, ..path }.run());
        let figures =
            (run.mbit_s(0, 5.0..30.0), run.queue_ms(0.99, 5.0..30.0), run.heartbeat_ms(0.99, 5.0..30.0));
        assert!(figures.0 > 10.0 && figures.1 < 20.0 && figures.2 < 25.0, "{round_trip_ms} ms: {figures:?}");
        assert!(run.queue_ms(1.0, 0.0..5.0) < 80.0, "{round_trip_ms} ms: its start fills the queue");
        assert!(unpaced.queue_ms(0.5, 5.0..30.0) > 50.0 && unpaced.heartbeat_ms(0.5, 5.0..30.0) > 200.0);
    }
}

#[test]
fn on_a_long_fast_link_it_reaches_the_logs_rate_in_thirteen_round_trips() {
    for round_trip_ms in [90.0, 200.0, 300.0] {
        let run = Path { backlog_s: 1.0, seconds: 15.0, ..Path::new(1000.0, round_trip_ms) }.run();
        let round_trip_s = round_trip_ms / 1000.0;
        let mbit_s = run.mbit_s(0, 13.0 * round_trip_s..14.0 * round_trip_s);
        assert!(mbit_s > 40.0, "{round_trip_ms} ms: {mbit_s}");
        assert!(run.lag_ms(0.99, 10.0..15.0) < 10.0, "{round_trip_ms} ms");
    }
}

#[test]
fn on_a_local_link_it_delays_nothing_and_asks_for_few_acknowledgements() {
    let run = Path { seconds: 10.0, ..Path::new(10_000.0, 0.2) }.run();
    assert!(run.lag_ms(1.0, 1.0..10.0) < 1.0 && run.acks < 600, "{} acknowledgements", run.acks);
    let quiet = Path { log_mbit_s: 0.04, entry_bytes: 100, seconds: 10.0, ..Path::new(10_000.0, 0.2) }.run();
    assert!(quiet.lag_ms(1.0, 0.0..10.0) < 1.0 && quiet.acks < 100, "{} acknowledgements", quiet.acks);
}

#[test]
fn it_yields_to_datagrams_that_need_more_and_takes_the_room_back() {
    for round_trip_ms in [20.0, 90.0, 200.0] {
        let run = Path { surge_s: 10.0..20.0, ..Path::new(20.0, round_trip_ms) }.run();
        let figures = (run.queue_ms(0.9, 13.0..20.0), run.mbit_s(0, 25.0..30.0));
        assert!(figures.0 < 25.0 && figures.1 > 10.0, "{round_trip_ms} ms: {figures:?}");
    }
}

#[test]
#[should_panic(expected = "known issue: it keeps a queue beside the datagrams")]
fn it_yields_to_datagrams_with_any_seed() {
    let queues_ms = Vec::from_iter((1..=20).map(|seed| {
        Path { surge_s: 10.0..20.0, seconds: 20.0, seed, ..Path::new(20.0, 200.0) }
            .run()
            .queue_ms(0.9, 13.0..20.0)
    }));
    assert!(queues_ms.iter().sum::<f64>() / 20.0 < 60.0, "it mostly fills the queue: {queues_ms:?}");
    assert!(
        queues_ms.iter().all(|ms| *ms < 25.0),
        "known issue: it keeps a queue beside the datagrams: {queues_ms:?}"
    );
}

#[test]
fn several_share_a_link_without_filling_its_queue() {
    let run = Path { subscribers: 8, ..Path::new(20.0, 90.0) }.run();
    assert!(run.queue_ms(0.99, 5.0..30.0) < 30.0, "{}", run.queue_ms(0.99, 5.0..30.0));
    (0..8).for_each(|subscriber| assert!(run.mbit_s(subscriber, 5.0..30.0) > 0.3, "subscriber {subscriber}"));
}

#[test]
fn a_few_on_a_thin_link_do_not_take_each_others_retreats_for_a_drift() {
    for (link_mbit_s, round_trip_ms) in [(20.0, 10.0), (60.0, 10.0), (20.0, 90.0)] {
        let run = Path { subscribers: 3, seconds: 90.0, ..Path::new(link_mbit_s, round_trip_ms) }.run();
        let queue_ms = run.queue_ms(0.99, 20.0..90.0);
        assert!(queue_ms < 30.0, "they keep a long queue: {queue_ms}");
    }
}

#[test]
fn beside_a_long_tcp_flow_it_gets_a_fifth_of_what_tcp_would() {
    for round_trip_ms in [20.0, 90.0, 200.0] {
        let path = Path { foreign_s: -1.0..30.0, ..Path::new(60.0, round_trip_ms) };
        let [paced, unpaced] =
            [true, false].map(|is_paced| Path { is_paced, ..path.clone() }.run().mbit_s(0, 5.0..30.0));
        assert!(paced > unpaced / 5.0, "{round_trip_ms} ms: {paced} against {unpaced}");
    }
}

#[test]
fn it_does_not_keep_up_the_queue_of_a_flow_that_has_ended() {
    for round_trip_ms in [20.0, 90.0] {
        let run = Path { foreign_s: 3.0..15.0, ..Path::new(20.0, round_trip_ms) }.run();
        let figures = (run.queue_ms(0.99, 17.0..30.0), run.queue_ms(0.99, 26.0..30.0));
        assert!(figures.0 < 60.0 && figures.1 < 25.0, "{round_trip_ms} ms: {figures:?}");
    }
}

#[test]
fn it_catches_up_after_a_stall_on_a_longer_path_and_with_large_entries() {
    let wide = Path::new(1000.0, 200.0);
    let paths = [
        Path { stall_s: 5.0..8.0, ..wide.clone() },
        Path { detour_s: 5.0..30.0, ..wide.clone() },
        Path { entry_bytes: 64 << 10, ..wide.clone() },
        Path { entry_bytes: 1 << 20, ..wide },
    ];
    for (index, path) in paths.iter().enumerate() {
        let lag_ms = path.run().lag_ms(0.99, 25.0..30.0);
        assert!(lag_ms < 70.0, "path {index}: {lag_ms}");
    }
}

/// A log of 500 kB a second, on a short link that has nothing else to carry.
fn idle_path() -> Path {
    Path { log_mbit_s: 4.0, datagrams_mbit_s: 0.01, seconds: 60.0, ..Path::new(1000.0, 20.0) }
}

#[track_caller]
fn expect_to_keep_up(path: &Path, issue: &str) {
    let run = path.run();
    let [worst_ms, last_ms] = [1.0..60.0, 55.0..60.0].map(|seconds| run.lag_ms(1.0, seconds));
    println!("it lags by {worst_ms:.0} ms at worst, and by {last_ms:.0} in the end");
    assert!(worst_ms < 30_000.0, "it lags by {worst_ms} ms");
    assert!(worst_ms < 1000.0, "{issue}, and lags by {worst_ms} ms");
}

#[test]
#[should_panic(expected = "known issue: it takes a longer path for a queue")]
fn it_keeps_up_when_a_short_path_becomes_long() {
    let path = Path { detour_s: 5.0..60.0, detour_ms: 80, ..idle_path() };
    expect_to_keep_up(&Path { detour_s: -1.0..60.0, ..path.clone() }, "it is slow on any long path");
    expect_to_keep_up(&path, "known issue: it takes a longer path for a queue");
}

#[test]
#[should_panic(expected = "known issue: it takes a host's stalls for a queue")]
fn it_keeps_up_with_a_subscriber_that_runs_only_now_and_then() {
    let path = Path { stutter_s: 5.0..60.0, ..idle_path() };
    expect_to_keep_up(&Path { is_paced: false, ..path.clone() }, "the subscriber cannot take the log");
    expect_to_keep_up(&path, "known issue: it takes a host's stalls for a queue");
}

#[test]
fn an_acknowledgement_that_was_not_asked_for_is_refused() {
    let mut window = FeedWindow::default();
    assert!(window.handle_sent(Time::ZERO, 10));
    assert_eq!([Time::ZERO; 2].map(|now| window.handle_ack(now)), [Ok(()), Err(UnwantedAck)]);
}
