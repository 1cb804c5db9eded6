//! The windows on a path with no loss, no limit and no queue, whose delay drifts whatever they send.

mod seed;

use std::collections::VecDeque;
use std::time::Duration;

use quorumline_feed::DelayWindow;
use quorumline_feed::FeedWindow;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const PACKET_BYTES: u64 = 1450;
/// The log at peak load. The sender has a backlog, and sends at most twice as fast.
const LOG_BYTES_PER_MS: u64 = 5000;
const ROUND_TRIP_MS: u64 = 90;
/// The path is calm at first, so that the window has opened.
const CALM_MS: u64 = 20_000;
const DRIFTING_MS: u64 = 60_000;

trait Sender {
    /// The size of the next message if it may leave now, and whether it will be acknowledged.
    fn poll_send(&mut self, now: Duration, in_flight_bytes: u64) -> Option<(u64, bool)>;
    fn acknowledge(&mut self, now: Duration, sent_at: Duration, in_flight_bytes: u64);
}

impl Sender for DelayWindow {
    fn poll_send(&mut self, _: Duration, in_flight_bytes: u64) -> Option<(u64, bool)> {
        (in_flight_bytes + PACKET_BYTES <= self.bytes()).then_some((PACKET_BYTES, true))
    }

    fn acknowledge(&mut self, now: Duration, sent_at: Duration, in_flight_bytes: u64) {
        self.handle_ack(sent_at, PACKET_BYTES);
        self.handle_end_of_acks(now, in_flight_bytes);
    }
}

impl Sender for FeedWindow {
    fn poll_send(&mut self, now: Duration, _: u64) -> Option<(u64, bool)> {
        let bytes = self.next_send().is_some_and(|at| at <= now).then(|| self.response_bytes())?;
        Some((bytes as u64, self.handle_sent(now, bytes)))
    }

    fn acknowledge(&mut self, now: Duration, _: Duration, _: u64) {
        self.handle_ack(now).unwrap();
    }
}

fn share_of_the_log(sender: impl Sender, drift_ms: u64) -> f64 {
    share_on(sender, Path { drift_ms, ..Path::USUAL })
}

#[derive(Clone, Copy, Debug)]
struct Path {
    round_trip_ms: u64,
    drift_ms: u64,
    /// The time between two moves.
    step_ms: u64,
    /// Both directions head for one random delay after another, and so move much further in a round trip.
    has_goals: bool,
    calm_ms: u64,
}

impl Path {
    const USUAL: Path =
        Path { round_trip_ms: ROUND_TRIP_MS, drift_ms: 0, step_ms: 4, has_goals: false, calm_ms: CALM_MS };
}

/// After the calm, each direction's delay moves in steps of 1 ms, at random, between 0 and `drift_ms` above
/// its least. Returns what was sent meanwhile, as a multiple of the log's rate.
fn share_on(mut sender: impl Sender, path: Path) -> f64 {
    let Path { round_trip_ms, drift_ms, step_ms, has_goals, calm_ms } = path;
    let (mut random, mut extra_ms, mut goal_ms) = (ChaCha8Rng::seed_from_u64(seed::seed()), [0_u64; 2], 0);
    // When each message was sent, when its acknowledgement arrives, its size, and whether it has one.
    let mut under_way = VecDeque::<(u64, u64, u64, bool)>::new();
    let (mut in_flight, mut offered, mut sent) = (0, 0, 0);
    for ms in 0..calm_ms + DRIFTING_MS {
        let now = Duration::from_millis(ms);
        if has_goals && extra_ms[0] == goal_ms {
            goal_ms = random.random_range(0..=drift_ms);
        }
        for extra in extra_ms.iter_mut().filter(|_| ms >= calm_ms && ms % step_ms == 0) {
            let rises = if has_goals { *extra < goal_ms } else { random.random() };
            *extra = extra.saturating_add_signed(if rises { 1 } else { -1 }).min(drift_ms);
        }
        while let Some((sent_ms, _, bytes, has_ack)) = under_way.pop_front_if(|message| message.1 <= ms) {
            in_flight -= bytes;
            if has_ack {
                sender.acknowledge(now, Duration::from_millis(sent_ms), in_flight);
            }
        }
        offered = offered.min(0) + 2 * LOG_BYTES_PER_MS as i64;
        while offered > 0
            && let Some((bytes, has_ack)) = sender.poll_send(now, in_flight)
        {
            under_way.push_back((ms, ms + round_trip_ms + extra_ms[0] + extra_ms[1], bytes, has_ack));
            (in_flight, offered) = (in_flight + bytes, offered - bytes as i64);
            sent += bytes * u64::from(ms >= calm_ms);
        }
    }
    sent as f64 / (LOG_BYTES_PER_MS * DRIFTING_MS) as f64
}

#[track_caller]
fn expect_to_keep_up<S: Sender>(new_sender: fn() -> S) {
    let calm = share_of_the_log(new_sender(), 0);
    assert!(calm > 1.0, "on a calm path it carries {calm:.3} of the log");
    let share = share_of_the_log(new_sender(), 10).min(share_of_the_log(new_sender(), 30));
    assert!(share > 1.0, "drift is taken for a queue: {share:.3} of the log, against {calm:.3}");
}

#[test]
fn a_follower_keeps_up_while_the_delay_drifts() {
    expect_to_keep_up(DelayWindow::over_quic);
}

#[test]
fn a_subscriber_keeps_up_while_the_delay_drifts() {
    expect_to_keep_up(FeedWindow::default);
}

/// The least share of the log that either window carries.
fn least_share(path: Path) -> f64 {
    share_on(FeedWindow::default(), path).min(share_on(DelayWindow::over_quic(), path))
}

#[test]
fn all_keep_up_whether_the_drift_is_quick_or_slow_and_the_path_short_or_long() {
    for round_trip_ms in [20, 90, 200] {
        for (has_goals, step_ms) in [(true, 4), (false, 40)] {
            let path = Path { round_trip_ms, drift_ms: 30, step_ms, has_goals, ..Path::USUAL };
            let share = least_share(path);
            assert!(share > 1.0, "{path:?}: {share:.3} of the log");
        }
    }
}

#[test]
fn windows_that_begin_while_the_delay_drifts_open() {
    for round_trip_ms in [2, 20, 90] {
        let path = Path { round_trip_ms, drift_ms: 30, has_goals: true, calm_ms: 0, ..Path::USUAL };
        let share = least_share(path);
        assert!(share > 0.5, "{path:?}: {share:.3} of the log");
    }
}

#[test]
fn a_subscription_that_begins_on_a_long_path_whose_delay_drifts_opens() {
    let path = Path { round_trip_ms: 200, drift_ms: 30, has_goals: true, calm_ms: 0, ..Path::USUAL };
    let share = share_on(FeedWindow::default(), path);
    assert!(share > 0.5, "a new window stays shut: {share:.3} of the log");
}
