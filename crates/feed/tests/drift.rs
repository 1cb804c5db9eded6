//! The windows on a path with no loss, no limit and no queue, whose delay drifts whatever they send.

use std::collections::VecDeque;
use std::time::Duration;

use quorumline_feed::FeedWindow;
use quorumline_flow::DelayWindow;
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

/// After the calm, each direction's delay moves by 1 ms every 4 ms, at random, between 0 and `drift_ms` above
/// its least. Returns what was sent meanwhile, as a multiple of the log's rate.
fn share_of_the_log(mut sender: impl Sender, drift_ms: u64) -> f64 {
    let (mut random, mut extra_ms) = (ChaCha8Rng::seed_from_u64(1), [0_u64; 2]);
    // When each message was sent, when its acknowledgement arrives, its size, and whether it has one.
    let mut under_way = VecDeque::<(u64, u64, u64, bool)>::new();
    let (mut in_flight, mut offered, mut sent) = (0, 0, 0);
    for ms in 0..CALM_MS + DRIFTING_MS {
        let now = Duration::from_millis(ms);
        for extra in extra_ms.iter_mut().filter(|_| ms >= CALM_MS && ms % 4 == 0) {
            *extra = extra.saturating_add_signed(if random.random() { 1 } else { -1 }).min(drift_ms);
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
            under_way.push_back((ms, ms + ROUND_TRIP_MS + extra_ms[0] + extra_ms[1], bytes, has_ack));
            (in_flight, offered) = (in_flight + bytes, offered - bytes as i64);
            sent += bytes * u64::from(ms >= CALM_MS);
        }
    }
    sent as f64 / (LOG_BYTES_PER_MS * DRIFTING_MS) as f64
}

#[track_caller]
fn expect_to_keep_up<S: Sender>(new_sender: fn() -> S) {
    let calm = share_of_the_log(new_sender(), 0);
    assert!(calm > 1.0, "on a calm path it carries {calm:.3} of the log");
    let share = share_of_the_log(new_sender(), 10).min(share_of_the_log(new_sender(), 30));
    assert!(share > 1.0, "known issue: drift is taken for a queue: {share:.3} of the log, against {calm:.3}");
}

#[test]
#[should_panic(expected = "known issue: drift is taken for a queue")]
fn a_follower_keeps_up_while_the_delay_drifts() {
    expect_to_keep_up(DelayWindow::for_follower);
}

#[test]
#[should_panic(expected = "known issue: drift is taken for a queue")]
fn a_subscriber_keeps_up_while_the_delay_drifts() {
    expect_to_keep_up(FeedWindow::default);
}

#[test]
#[should_panic(expected = "known issue: drift is taken for a queue")]
fn a_catch_up_keeps_up_while_the_delay_drifts() {
    expect_to_keep_up(DelayWindow::default);
}
