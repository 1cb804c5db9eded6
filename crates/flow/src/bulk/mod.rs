//! The congestion window of catch-up transfers, subscriptions and followers: as large as it can be without a queue.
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
//! it is another flow's queue, or a longer path, and yielding to it would only starve the transfer. So would
//! yielding to one that keeps coming and going by itself, which is a [`Drift`].
//!
//! Each of those judgements can be wrong, and a replica's links then back off sooner than we do. So a catch-up is also told
//! when batches wait for the link to the same peer, and then gives way to any queue.

mod drift;

use std::time::Duration;

use self::drift::Drift;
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
/// When slow start first sees a queue, it has grown for a round trip too long. A subscription at once keeps only this share.
const SLOW_START_KEPT_SHARE: f64 = 0.65;
/// How long the target stays wide after a delay was found to be another's. Were it for ever, we could
/// keep that queue up ourselves after the other flow had ended.
const CONTEST_TIME: Duration = Duration::from_secs(10);

/// This often, all followers of one process halve their windows together for a round trip and a half. That empties their
/// queue, so each sees the true base again. Otherwise each in turn takes the others' queue for a longer path, until it is full.
const DRAIN_INTERVAL_S: f64 = 5.0;

/// How much of the allowance for the path's jitter a follower's target takes. With less, 20 ms of jitter passes for
/// a queue. With more, a busy host's followers keep a queue that slows the appends.
const JITTER_SHARE: f64 = 0.75;

/// The window grows while the delay is within this share of the drift. That is well under 1, because a queue that we keep
/// makes falls for our neighbours, which must not widen their targets further.
const DRIFT_TARGET_SHARE: f64 = 0.4;
/// It holds still up to this many times the drift, since one fall seldom spans the whole range.
const DRIFT_HOLD_SHARE: f64 = 2.0;
/// A target that noise has widened beyond this has room for overshoot. A window with slow start then resumes its growth
/// at a pace that takes up a quarter of the excess in a round trip, or a busy host would keep it small for seconds.
const WIDE_TARGET_S: f64 = 0.03;

/// While batches wait, the window gives up this share in each round trip that is longer by this much than the least ever seen.
/// A shorter queue does not slow the links.
const GIVING_WAY_PACE: f64 = 0.25;
const GIVING_WAY_QUEUE_S: f64 = 0.015;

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
    /// Adds the rules of a window that times single packets and shares its clock with its neighbours: see
    /// [`Step::delay_min`], [`JITTER_SHARE`] and [`DRAIN_INTERVAL_S`].
    is_follower: bool,
}

const CATCH_UP: Tuning = Tuning {
    bytes_at_first: 64_000.0,
    bytes_min: 16_000.0,
    has_slow_start: false,
    noise_share: 1.0,
    floor_share: 0.5,
    patience_s: 0.0,
    contest_target_s: 0.0,
    is_follower: false,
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
    is_follower: false,
};

/// Several followers usually share a source's uplink, and would contest each other's queue until it was full.
const FOLLOWER: Tuning = Tuning { is_follower: true, contest_target_s: 0.0, ..SUBSCRIPTION };

#[derive(Clone)]
pub struct DelayWindow {
    tuning: &'static Tuning,
    bytes: f64,
    /// The round trip with no queue, in seconds.
    base: f64,
    /// The same, but no delay is ever added to it.
    least: f64,
    do_batches_wait: bool,
    noise: Noise,
    drift: Drift,
    is_draining: bool,
    /// The noise of [`Step::delay_min`], which is mostly the path's own and not the host's.
    jitter: Noise,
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
    /// A queue delays every packet, and a wait for a core only some. If one packet got through within the least target,
    /// a follower's window neither grows nor shrinks.
    delay_min: Option<Duration>,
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
            least: f64::INFINITY,
            do_batches_wait: false,
            noise: Noise::default(),
            drift: Drift::default(),
            is_draining: false,
            jitter: Noise::default(),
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
        (if self.is_draining { self.tuning.bytes_min.max(self.bytes / 2.0) } else { self.bytes }) as u64
    }

    /// A packet was acknowledged.
    pub fn handle_ack(&mut self, sent_at: Duration, bytes: u64) {
        self.newest_sent = self.newest_sent.max(Some(sent_at));
        self.step.acknowledged += bytes;
    }

    /// Every packet that one acknowledgement names has been given to [`Self::handle_ack`].
    pub fn handle_end_of_acks(&mut self, now: Duration, in_flight_bytes: u64) {
        let Some(sent) = self.newest_sent.take() else { return };
        let delay = now.saturating_sub(sent);
        self.step.delay_sum += delay;
        self.step.delay_min = Some(self.step.delay_min.map_or(delay, |least| least.min(delay)));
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

    /// Says whether batches wait for the link to the peer that this window sends to.
    pub fn set_batches_waiting(&mut self, do_batches_wait: bool) {
        self.do_batches_wait = do_batches_wait;
    }

    fn floor_bytes(&self) -> f64 {
        (self.retreat.fitting_bytes * self.tuning.floor_share).max(self.tuning.bytes_min)
    }

    fn target_s(&self, now: Duration) -> f64 {
        let contested = if now < self.contest.1 { self.contest.0 } else { 0.0 };
        QUEUE_TARGET_S
            .max(self.tuning.noise_share * self.noise.allowance())
            .max(contested)
            .max(DRIFT_TARGET_SHARE * self.drift.seconds())
            .max(JITTER_SHARE * self.jitter.allowance())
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
                least: self.least,
                do_batches_wait: self.do_batches_wait,
                drift: std::mem::take(&mut self.drift),
                is_in_slow_start: false,
                contest: ((round_trip - self.base).min(self.tuning.contest_target_s), now + CONTEST_TIME),
                ..DelayWindow::new(self.tuning)
            };
        }
    }

    fn observe_drift(&mut self, now: Duration, step: &Step, round_trip: f64) {
        // The drain, and its wake.
        if self.tuning.is_follower && now.as_secs_f64() % DRAIN_INTERVAL_S < 0.1 + 3.0 * round_trip {
            self.drift.handle_drain();
        }
        self.drift.observe_rate(now, step.acknowledged, self.bytes <= self.tuning.bytes_min);
        self.drift.observe_delay(now, round_trip, step.in_flight_max.min(self.bytes()) as f64);
    }

    fn adjust(&mut self, now: Duration, step: &Step, round_trip: f64) {
        self.review_retreat(now, round_trip);
        (self.base, self.least) = (self.base.min(round_trip), self.least.min(round_trip));
        self.noise.observe(round_trip);
        self.observe_drift(now, step, round_trip);
        if let Some(least) = step.delay_min.filter(|_| self.tuning.is_follower) {
            self.jitter.observe(least.as_secs_f64());
        }
        self.is_draining = self.tuning.is_follower && now.as_secs_f64() % DRAIN_INTERVAL_S < 1.5 * round_trip;
        if self.is_draining || (step.in_flight_max as f64) < self.bytes / 2.0 {
            return;
        }
        // The share of a round trip that this step stands for.
        let share = ((step.acknowledged + step.lost) as f64 / self.bytes).min(1.0);
        self.loss +=
            (step.lost as f64 / (step.acknowledged + step.lost).max(1) as f64 - self.loss) * share / 2.0;
        if self.do_batches_wait && round_trip > self.least + GIVING_WAY_QUEUE_S {
            self.bytes = (self.bytes * (1.0 - GIVING_WAY_PACE * share)).max(self.tuning.bytes_min);
            (self.pace, self.queueing_since, self.retreat) = (PACE_MIN, None, Retreat::default());
            return;
        }
        let target = self.target_s(now);
        let room = target - (round_trip - self.base);
        let has_free_packet =
            step.delay_min.is_some_and(|least| least.as_secs_f64() < self.base + QUEUE_TARGET_S);
        let is_drift = round_trip - self.base < DRIFT_HOLD_SHARE * self.drift.seconds();
        if room < 0.0 && (is_drift || self.tuning.is_follower && has_free_packet) && self.loss <= HEAVY_LOSS {
            return;
        }
        let is_queueing = room < 0.0 || self.loss > HEAVY_LOSS;
        let was_queueing = self.queueing_since.is_some();
        let excess = if self.tuning.has_slow_start { (target - WIDE_TARGET_S).max(0.0) } else { 0.0 };
        let pace_min = (PACE_MIN + excess / round_trip / 4.0).min(PACE_MAX);
        self.pace = match (was_queueing, is_queueing) {
            (false, true) => PACE_MIN,
            // Were it as slow after a long retreat, queues that come often would ratchet the window down.
            (true, false) => pace_min.max((1.0 - self.bytes / self.retreat.from_bytes) / 4.0),
            _ => (self.pace * share.exp2()).min(PACE_MAX),
        };
        // A path that drops has a queue that is longer than the delay shows.
        if (is_queueing && !was_queueing) || self.loss > HEAVY_LOSS {
            (self.retreat.from_bytes, self.retreat.fitting_bytes) = (self.bytes, self.bytes);
        }
        if is_queueing && !was_queueing && self.is_in_slow_start && !self.tuning.is_follower {
            self.bytes *= SLOW_START_KEPT_SHARE;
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
mod tests;
