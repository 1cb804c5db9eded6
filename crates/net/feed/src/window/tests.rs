#[path = "../../tests/seed/mod.rs"]
mod seed;

use std::collections::VecDeque;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const LINK_BYTES_PER_S: f64 = 25e6;

/// Runs a minute over a fluid link, with delays that show a round trip late and have exponential
/// noise. Returns the share of the link that was used and the mean queue, over the second half.
fn run(base_s: impl Fn(f64) -> f64, noise_s: f64) -> (f64, f64) {
    run_at(|_| LINK_BYTES_PER_S, base_s, noise_s)
}

fn run_at(bytes_per_s: impl Fn(f64) -> f64, base_s: impl Fn(f64) -> f64, noise_s: f64) -> (f64, f64) {
    let (mut window, mut random, start) =
        (DelayWindow::over_quic(), ChaCha8Rng::seed_from_u64(seed::seed()), Duration::ZERO);
    let mut in_flight = VecDeque::from([window.bytes; 8]);
    let (mut seconds, mut carried, mut queued) = (0.0, 0.0, 0.0);
    while seconds < 60.0 {
        in_flight.push_back(window.bytes);
        let bytes = in_flight.pop_front().unwrap();
        let queue = (bytes / bytes_per_s(seconds) - base_s(seconds)).max(0.0);
        let round_trip = base_s(seconds) + queue;
        seconds += round_trip / 8.0;
        let step = Step { acknowledged: bytes as u64 / 8, in_flight_max: u64::MAX, ..Step::default() };
        let noise = -noise_s * (1.0 - random.random::<f64>()).ln();
        window.adjust(start + Duration::from_secs_f64(seconds), &step, round_trip + noise);
        if seconds > 30.0 {
            carried += bytes / 8.0;
            queued += queue * round_trip / 8.0;
        }
    }
    (carried / 30.0 / bytes_per_s(seconds), queued / 30.0)
}

#[test]
fn it_fills_a_link_with_a_short_queue_although_the_delay_is_noisy() {
    for base_s in [0.02, 0.2] {
        for noise_s in [0.0, 0.001, 0.005] {
            let (used, queue) = run(|_| base_s, noise_s);
            assert!(used > 0.9 && queue < 0.02 + noise_s, "noise {noise_s}: used {used}, queue {queue}");
            assert!(noise_s > 0.001 || queue < 0.008, "noise {noise_s}: queue {queue}");
        }
    }
}

/// A subscriber that is catching up over the same link makes such a queue.
#[test]
fn it_keeps_a_share_of_a_link_on_which_another_flow_queues_now_and_then() {
    for base_s in [0.1, 0.2] {
        for (period_s, queued_s) in [(2.0, 0.5), (2.0, 1.0), (5.0, 2.5), (1.0, 0.2)] {
            let queue_s = |seconds: f64| if seconds % period_s > period_s - queued_s { 0.05 } else { 0.0 };
            let (used, queue) = run(|seconds| base_s + queue_s(seconds), 0.001);
            assert!(used > 0.6 && queue < 0.05, "{queued_s} s of {period_s}: used {used}, queue {queue}");
        }
    }
}

/// From second 10 on the delay is 100 ms longer whatever we send, and this share is lost. Returns the window's size
/// 20 s later, as a share of what the sender needs.
fn share_after_longer_delay(loss_before: f64, loss_after: f64) -> f64 {
    const DEMAND_BYTES_PER_S: f64 = 2e6;
    let (mut window, mut seconds) = (DelayWindow::over_quic(), 0.0);
    while seconds < 30.0 {
        let (round_trip, loss) = if seconds < 10.0 { (0.15, loss_before) } else { (0.25, loss_after) };
        let bytes = window.bytes.min(DEMAND_BYTES_PER_S * round_trip);
        let [lost, acknowledged] = [loss, 1.0 - loss].map(|share| (share * bytes / 8.0) as u64);
        seconds += round_trip / 8.0;
        let step = Step { lost, acknowledged, in_flight_max: bytes as u64, ..Step::default() };
        window.adjust(Duration::from_secs_f64(seconds), &step, round_trip);
    }
    window.full_bytes / (DEMAND_BYTES_PER_S * 0.25)
}

#[test]
fn it_gives_way_to_a_full_queue_that_drops_packets_but_not_to_a_longer_path() {
    assert!(share_after_longer_delay(0.001, 0.08) < 0.05);
    for loss in [0.0, 0.01, 0.08] {
        assert!(share_after_longer_delay(loss, loss) > 1.0, "a loss of {loss}");
    }
}

#[test]
fn it_does_not_blame_others_for_its_own_queue_on_a_link_that_got_thinner() {
    for share in [0.8, 0.5, 0.1] {
        let bytes_per_s = |seconds| LINK_BYTES_PER_S * if seconds < 10.0 { 1.0 } else { share };
        let (used, queue) = run_at(bytes_per_s, |_| 0.2, 0.001);
        assert!(used > 0.9 && queue < 0.01, "share {share}: used {used}, queue {queue}");
    }
}

#[test]
fn it_learns_that_the_path_got_longer() {
    let (used, queue) = run(|seconds| if seconds < 10.0 { 0.2 } else { 0.24 }, 0.001);
    assert!(used > 0.9 && queue < 0.01, "used {used}, queue {queue}");
}

#[test]
fn a_subscription_opens_although_jitter_keeps_passing_for_a_queue() {
    let (mut window, mut now) = (DelayWindow::over_tcp(), Duration::ZERO);
    for index in 0..120 {
        now += Duration::from_millis(25);
        let step = Step { acknowledged: window.bytes() / 8, in_flight_max: u64::MAX, ..Step::default() };
        window.adjust(now, &step, if index % 8 < 6 { 0.2 } else { 0.21 });
    }
    assert!(window.bytes() > 1_000_000, "{}", window.bytes());
}

#[test]
fn it_does_not_take_back_its_retreat_from_a_link_that_got_thinner_before_the_path_grew_longer() {
    for rtt_jump_s in [0.3, 1.0] {
        let bytes_per_s = |seconds| LINK_BYTES_PER_S * if seconds < 10.0 { 1.0 } else { 0.01 };
        let (_, queue) =
            run_at(bytes_per_s, |seconds| 0.09 + if seconds < 15.0 { 0.0 } else { rtt_jump_s }, 0.001);
        assert!(queue < 0.1, "{rtt_jump_s} s longer: queue {queue}");
    }
}

/// A route that fails over to a thin one does both at about the same time.
#[test]
fn it_keeps_the_queue_short_on_a_link_that_got_thinner_just_after_the_path_grew_longer() {
    for share in [0.1, 0.02] {
        let bytes_per_s = |seconds| 1e6 * if seconds < 25.0 { 1.0 } else { share };
        let (_, queue) = run_at(bytes_per_s, |seconds| if seconds < 20.0 { 0.02 } else { 0.32 }, 0.001);
        assert!(queue < 0.1, "share {share}: queue {queue}");
    }
}

#[test]
fn it_opens_again_soon_after_the_path_has_grown_a_second_longer() {
    let (used, _) = run_at(|_| 1e6, |seconds| if seconds < 15.0 { 0.09 } else { 1.09 }, 0.001);
    assert!(used > 0.8, "it crawls after the path has grown longer: used {used}");
}
