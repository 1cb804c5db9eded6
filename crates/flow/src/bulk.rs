//! The congestion window of catch-up transfers and subscriptions: as large as it can be without a queue.
//!
//! Live messages share the path and wait in any queue that we build, so the window steers by delay,
//! toward a round trip just above the least seen. Random loss does not shrink it; at 1%, a window
//! that heeded loss would carry under 1 Mbit/s across an ocean.
//!
//! Delay is a mean over an eighth of a round trip, and so is the least delay. The least of single
//! packets would be one that was lucky with jitter, and every busy path would look queued.
//!
//! Where delay is noisy, because of the path or a busy host, the target widens to match, since a
//! queue within the noise cannot be seen. A queue rises and falls smoothly, so
//! noise is measured by how far the delay turns back from one step to the next.
//!
//! Not every delay is of our making. One that outlasts our giving back far more than it would take to drain
//! it is another flow's queue, or a longer path, and yielding to it would only starve the transfer.

use std::collections::VecDeque;
use std::time::Duration;

use crate::limits::BULK_WINDOW_BYTES_MAX;

const QUEUE_TARGET_S: f64 = 0.005;
const STEP_MIN: Duration = Duration::from_millis(5);
/// Bounds on the share by which the window changes in a round trip. It overshoots by as much.
const PACE_MIN: f64 = 0.01;
const PACE_MAX: f64 = 0.4;
/// A path that drops rather than queues shows that it is full by losing this share.
const HEAVY_LOSS: f64 = 0.2;
/// The share by which the window grows in a round trip of slow start. TCP doubles, and must stay ahead of it.
const SLOW_START_PACE: f64 = 0.7;
/// How long the target stays wide after a delay was found to be another's. Were it for ever, we could
/// keep that queue up ourselves after the other flow had ended.
const CONTEST_TIME: Duration = Duration::from_secs(10);

/// How the window's users differ.
struct Tuning {
    bytes_at_first: f64,
    bytes_min: f64,
    has_slow_start: bool,
    /// How much of [`Noise::allowance`] the target takes.
    noise_share: f64,
    /// A retreat stops at this share of the window that would leave no queue, if the link were ours alone.
    floor_share: f64,
    /// A delay must outlast our retreat by this long, and by two round trips, to count as another's.
    patience_s: f64,
    /// The widest target for the [`CONTEST_TIME`] after that. A loss-based flow's queue keeps growing, and
    /// would otherwise drive us back again at once.
    contest_target_s: f64,
    /// A delay counts as a queue only if it has lasted this long.
    lasting_s: f64,
}

const CATCH_UP: Tuning = Tuning {
    bytes_at_first: 64_000.0,
    bytes_min: 16_000.0,
    has_slow_start: false,
    noise_share: 1.0,
    floor_share: 0.5,
    patience_s: 0.0,
    contest_target_s: 0.0,
    lasting_s: 0.0,
};

/// A subscription lasts for ever and many may share a link, so it yields more. It also runs over TCP, where
/// more than the first ten packets would wait in the socket and look like a full link.
const SUBSCRIPTION: Tuning = Tuning {
    bytes_at_first: 12_000.0,
    bytes_min: 3_000.0,
    has_slow_start: true,
    noise_share: 0.5,
    floor_share: 0.25,
    patience_s: 1.0,
    contest_target_s: 0.03,
    lasting_s: 0.0,
};

/// A follower's stream times single packets, so it sees every moment for which either process waits for a core. Unlike
/// a transfer, it falls behind for good if it yields to each of those.
const FOLLOWER: Tuning = Tuning { lasting_s: 0.025, noise_share: 1.0, ..SUBSCRIPTION };

#[derive(Clone)]
pub struct DelayWindow {
    tuning: &'static Tuning,
    bytes: f64,
    /// The round trip with no queue, in seconds.
    base: f64,
    noise: Noise,
    /// The time and the round trip of the latest steps, which span `lasting_s`.
    recent: VecDeque<(Duration, f64)>,
    /// Doubles with each round trip in which the queue stays on one side of the target.
    pace: f64,
    queueing_since: Option<Duration>,
    /// Slow start ends when a queue has lasted for a round trip. A wait for TCP's own window is shorter.
    is_in_slow_start: bool,
    /// The wider target in seconds, and until when it holds.
    contest: (f64, Duration),
    retreat: Retreat,
    loss: f64,
    /// When the newest packet of the acknowledgement in hand was sent.
    newest_sent: Option<Duration>,
    step: Step,
}

/// What has been acknowledged since the window last changed.
#[derive(Clone, Default)]
struct Step {
    began: Option<Duration>,
    delay_sum: Duration,
    delays: u32,
    acknowledged: u64,
    lost: u64,
    in_flight_max: u64,
}

/// The window's giving way to the latest queue.
#[derive(Clone, Default)]
struct Retreat {
    from_bytes: f64,
    /// The window that would leave no queue, if all of this one were ours.
    fitting_bytes: f64,
    at_floor_since: Option<Duration>,
}

#[derive(Clone, Default)]
struct Noise {
    seconds: f64,
    steps: u32,
    round_trip: f64,
    change: f64,
}

impl Noise {
    /// The base lies at the very bottom of the noise and a busy path at its top, some 16 mean turns
    /// higher. Great noise gets a narrower margin, which gives up some speed to spare live messages.
    fn allowance(&self) -> f64 {
        (16.0 * self.seconds).min(0.015 + 6.0 * self.seconds)
    }

    fn observe(&mut self, round_trip: f64) {
        let change = round_trip - self.round_trip;
        let turn = if change * self.change < 0.0 { change.abs().min(self.change.abs()) } else { 0.0 };
        self.steps = (self.steps + 1).min(32);
        self.seconds += (turn - self.seconds) / f64::from(self.steps);
        self.change = if self.steps == 1 { 0.0 } else { change };
        self.round_trip = round_trip;
    }
}

impl Default for DelayWindow {
    /// The window of a catch-up transfer.
    fn default() -> Self {
        DelayWindow::new(&CATCH_UP)
    }
}

impl DelayWindow {
    pub fn for_subscription() -> Self {
        DelayWindow::new(&SUBSCRIPTION)
    }

    pub fn for_follower() -> Self {
        DelayWindow::new(&FOLLOWER)
    }

    fn new(tuning: &'static Tuning) -> Self {
        DelayWindow {
            tuning,
            bytes: tuning.bytes_at_first,
            base: f64::INFINITY,
            noise: Noise::default(),
            recent: VecDeque::new(),
            pace: PACE_MAX,
            queueing_since: None,
            is_in_slow_start: tuning.has_slow_start,
            contest: (0.0, Duration::ZERO),
            retreat: Retreat::default(),
            loss: 0.0,
            newest_sent: None,
            step: Step::default(),
        }
    }

    /// How much may be unacknowledged.
    pub fn bytes(&self) -> u64 {
        self.bytes as u64
    }

    /// A packet was acknowledged.
    pub fn handle_ack(&mut self, sent_at: Duration, bytes: u64) {
        self.newest_sent = self.newest_sent.max(Some(sent_at));
        self.step.acknowledged += bytes;
    }

    /// Every packet that one acknowledgement names has been given to [`Self::handle_ack`].
    pub fn handle_end_of_acks(&mut self, now: Duration, in_flight_bytes: u64) {
        let Some(sent) = self.newest_sent.take() else { return };
        self.step.delay_sum += now.saturating_sub(sent);
        self.step.delays += 1;
        self.step.in_flight_max = self.step.in_flight_max.max(in_flight_bytes + self.step.acknowledged);
        let round_trip = self.step.delay_sum / self.step.delays;
        if now.saturating_sub(*self.step.began.get_or_insert(now)) >= STEP_MIN.max(round_trip / 8) {
            let step = std::mem::take(&mut self.step);
            self.adjust(now, &step, round_trip.as_secs_f64());
        }
    }

    pub fn handle_loss(&mut self, bytes: u64) {
        self.step.lost += bytes;
    }

    fn floor_bytes(&self) -> f64 {
        (self.retreat.fitting_bytes * self.tuning.floor_share).max(self.tuning.bytes_min)
    }

    fn target_s(&self, now: Duration) -> f64 {
        let contested = if now < self.contest.1 { self.contest.0 } else { 0.0 };
        QUEUE_TARGET_S.max(self.tuning.noise_share * self.noise.allowance()).max(contested)
    }

    /// If the delay has outlasted our retreat it is not ours, and becomes part of the base.
    fn review_retreat(&mut self, now: Duration, round_trip: f64) {
        let is_at_floor = self.queueing_since.is_some() && self.bytes <= self.floor_bytes();
        let since = &mut self.retreat.at_floor_since;
        *since = since.or(Some(now)).filter(|_| is_at_floor);
        if seconds_since(*since, now) > self.tuning.patience_s.max(2.0 * round_trip) {
            *self = DelayWindow {
                bytes: (2.0 * self.bytes).max(self.retreat.fitting_bytes),
                loss: self.loss,
                is_in_slow_start: false,
                contest: ((round_trip - self.base).min(self.tuning.contest_target_s), now + CONTEST_TIME),
                ..DelayWindow::new(self.tuning)
            };
        }
    }

    /// The least round trip of the steps that span the last `lasting_s`.
    fn lasting(&mut self, now: Duration, round_trip: f64) -> f64 {
        self.recent.push_back((now, round_trip));
        while self.recent.get(1).is_some_and(|(at, _)| seconds_since(Some(*at), now) >= self.tuning.lasting_s)
        {
            self.recent.pop_front();
        }
        self.recent.iter().fold(round_trip, |least, (_, earlier)| least.min(*earlier))
    }

    fn adjust(&mut self, now: Duration, step: &Step, round_trip: f64) {
        self.review_retreat(now, round_trip);
        self.base = self.base.min(round_trip);
        self.noise.observe(round_trip);
        let round_trip = self.lasting(now, round_trip);
        if (step.in_flight_max as f64) < self.bytes / 2.0 {
            return;
        }
        // The share of a round trip that this step stands for.
        let share = ((step.acknowledged + step.lost) as f64 / self.bytes).min(1.0);
        self.loss +=
            (step.lost as f64 / (step.acknowledged + step.lost).max(1) as f64 - self.loss) * share / 2.0;
        let target = self.target_s(now);
        let room = target - (round_trip - self.base);
        let is_queueing = room < 0.0 || self.loss > HEAVY_LOSS;
        let was_queueing = self.queueing_since.is_some();
        self.pace = match (was_queueing, is_queueing) {
            (false, true) => PACE_MIN,
            // Were it as slow after a long retreat, queues that come often would ratchet the window down.
            (true, false) => PACE_MIN.max((1.0 - self.bytes / self.retreat.from_bytes) / 4.0),
            _ => (self.pace * share.exp2()).min(PACE_MAX),
        };
        // A path that drops has a queue that is longer than the delay shows.
        if (is_queueing && !was_queueing) || self.loss > HEAVY_LOSS {
            (self.retreat.from_bytes, self.retreat.fitting_bytes) = (self.bytes, self.bytes);
        }
        self.queueing_since = self.queueing_since.or(Some(now)).filter(|_| is_queueing);
        self.is_in_slow_start &= seconds_since(self.queueing_since, now) <= self.base;

        let urgency = if self.loss > HEAVY_LOSS { -1.0 } else { (room / target).max(-1.0) };
        let retreat = &mut self.retreat;
        let change = if is_queueing {
            retreat.fitting_bytes = retreat.fitting_bytes.min(retreat.from_bytes * self.base / round_trip);
            // A queue that is far too long is given back within one round trip, whatever the pace.
            (self.pace * urgency).min(room / round_trip)
        } else if self.is_in_slow_start {
            SLOW_START_PACE * urgency
        } else if self.bytes < retreat.fitting_bytes {
            PACE_MAX * urgency
        } else {
            self.pace * urgency
        };
        self.bytes =
            (self.bytes * (1.0 + change * share)).clamp(self.floor_bytes(), BULK_WINDOW_BYTES_MAX.into());
    }
}

fn seconds_since(since: Option<Duration>, now: Duration) -> f64 {
    since.map_or(0.0, |since| now.saturating_sub(since).as_secs_f64())
}

#[cfg(test)]
mod tests {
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
            (DelayWindow::default(), ChaCha8Rng::seed_from_u64(1), Duration::ZERO);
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
    fn it_fills_a_link_with_a_short_queue_however_noisy_the_delay() {
        for base_s in [0.02, 0.2] {
            for noise_s in [0.0, 0.001, 0.005, 0.02, 0.05] {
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
                let queue_s =
                    |seconds: f64| if seconds % period_s > period_s - queued_s { 0.05 } else { 0.0 };
                let (used, queue) = run(|seconds| base_s + queue_s(seconds), 0.001);
                assert!(used > 0.6 && queue < 0.05, "{queued_s} s of {period_s}: used {used}, queue {queue}");
            }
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
}
