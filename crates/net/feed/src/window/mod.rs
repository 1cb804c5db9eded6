//! The congestion window of subscribers and followers: as large as it can be without a queue.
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
//! Not every delay is of our making, and yielding to another flow's queue, a longer path or a busy host would only starve
//! the transfer. The delay alone cannot say whose it is, so the windows find out by experiment: see [`RttProbes`].
//!
//! A path can also become so much longer that the window collapses. It then starts again, as a new connection would: see [`RttJump`].
//!
//! `now` must come from a clock that all windows which may share a link agree on, as near as they can.

mod overflow;
mod rtt_jump;
mod rtt_probes;

use std::time::Duration;

use self::overflow::Overflow;
use self::rtt_jump::RttJump;
use self::rtt_probes::{RttProbes, Sample};
use crate::limits::WINDOW_BYTES_MAX;

const QUEUE_TARGET_S: f64 = 0.005;
/// Two packets.
const BYTES_MIN: f64 = 3_000.0;
const STEP_MIN: Duration = Duration::from_millis(5);
/// Bounds on the share by which the window changes in a round trip. It overshoots by as much.
const PACE_MIN: f64 = 0.01;
const PACE_MAX: f64 = 0.4;
/// A path that drops rather than queues shows that it is full by losing this share.
const HEAVY_LOSS: f64 = 0.2;
/// The share by which the window grows in a round trip of slow start. TCP doubles, and must stay ahead of it.
const SLOW_START_PACE: f64 = 0.7;
/// Over QUIC, slow start goes on up to this delay. Where jitter keeps packets in order, a busy path is slower than an idle
/// one by most of the jitter, with no queue at all. A real queue grows by most of a round trip in each round trip of slow
/// start, so it is noticed hardly later.
const SLOW_START_TARGET_S: f64 = 0.02;
/// When slow start first sees a queue, it has grown for a round trip too long. Over TCP it at once keeps only this share.
const SLOW_START_KEPT_SHARE: f64 = 0.65;

/// How much of the allowance for the path's jitter the target takes over QUIC. With less, 20 ms of jitter passes for
/// a queue. With more, a busy host's followers keep a queue that slows the appends.
const JITTER_SHARE: f64 = 0.75;

/// A target that noise has widened beyond this has room for overshoot. The window then resumes its growth
/// at a pace that takes up a quarter of the excess in a round trip, or a busy host would keep it small for seconds.
const WIDE_TARGET_S: f64 = 0.03;

/// The window changes only while this share of it is in use, since the delay says nothing about a window that is not.
const USED_SHARE: f64 = 0.5;
/// QUIC's pacer saves up only 2 ms, so a process that mostly waits for a core cannot use its window, however much it has to send.
/// While the target is wide, or the pacer alone has held the sender back for a round trip, this share counts as use.
const CROWDED_USED_SHARE: f64 = 0.125;

/// The first window. Over TCP, more than ten packets would wait in the socket and look like a full link.
const BYTES_AT_FIRST: f64 = 12_000.0;
/// Over QUIC it is raised to carry this rate, once the round trip is known. A subscriber that fails over is lagging
/// until the window has opened, and on a long path the first ten packets are only a hundredth of the log's rate.
const BYTES_PER_S_AT_FIRST: f64 = 1e6;
/// That rate may be too much for a thin link. This bounds what is sent before the delay can show it.
const RAISED_BYTES_MAX: f64 = 128_000.0;
/// How much of [`Noise::allowance`] the target takes.
const NOISE_SHARE: f64 = 0.5;
/// A retreat stops at this share of the window that would leave no queue, if the link were ours alone, until an RTT probe shows
/// that the queue is ours.
const FLOOR_SHARE: f64 = 0.25;
/// Over TCP, beside another flow's queue, the target is as long as that, but no longer than this. Shares of a link are
/// shares of its queue. Over QUIC the window contests nothing, since followers usually share a source's uplink with its appends.
const CONTEST_TARGET_S: f64 = 0.03;

#[derive(Clone)]
pub struct DelayWindow {
    /// It times single packets, and has the rules for that: see [`Step::delay_min`] and [`JITTER_SHARE`].
    is_quic: bool,
    /// What may be unacknowledged now.
    bytes: f64,
    /// The same, outside an RTT probe.
    full_bytes: f64,
    rtt_jump: RttJump,
    noise: Noise,
    rtt_probes: RttProbes,
    overflow: Overflow,
    /// The noise of [`Step::delay_min`], which is mostly the path's own and not the host's.
    jitter: Noise,
    /// Doubles with each round trip in which the queue stays on one side of the target.
    pace: f64,
    queueing_since: Option<Duration>,
    /// Slow start ends when a queue has lasted for a round trip. A wait for TCP's own window is shorter.
    is_in_slow_start: bool,
    /// Slow start's cut is made only once, since jitter can pass for a queue again and again.
    has_queued: bool,
    retreat: Retreat,
    loss: f64,
    /// When the newest packet of the acknowledgement in hand was sent.
    newest_sent: Option<Duration>,
    /// Since when the sender has always had more to send, and yet has not used its window.
    paced_since: Option<Duration>,
    step: Step,
}

/// What has been acknowledged since the window last changed.
#[derive(Clone, Default)]
struct Step {
    began: Option<Duration>,
    delay_sum: Duration,
    delays: u32,
    /// A queue delays every packet, and a wait for a core only some. If one packet got through within the least target,
    /// a window over QUIC neither grows nor shrinks.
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

impl DelayWindow {
    /// For a [`FeedWindow`](crate::FeedWindow), which times whole responses.
    pub fn over_tcp() -> Self {
        DelayWindow::new(false)
    }

    /// For QUIC's congestion control, which times single packets.
    pub fn over_quic() -> Self {
        DelayWindow::new(true)
    }

    fn new(is_quic: bool) -> Self {
        DelayWindow {
            is_quic,
            bytes: BYTES_AT_FIRST,
            full_bytes: BYTES_AT_FIRST,
            rtt_jump: RttJump::default(),
            noise: Noise::default(),
            rtt_probes: RttProbes::default(),
            overflow: Overflow::default(),
            jitter: Noise::default(),
            pace: PACE_MAX,
            queueing_since: None,
            is_in_slow_start: true,
            has_queued: false,
            retreat: Retreat::default(),
            loss: 0.0,
            newest_sent: None,
            paced_since: None,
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

    /// Says whether the window or the pacer is holding bytes back. Call it before [`Self::handle_end_of_acks`].
    pub fn handle_backlog(&mut self, now: Duration, has_backlog: bool, in_flight_bytes: u64) {
        let is_paced = has_backlog && (in_flight_bytes as f64) < self.bytes * USED_SHARE;
        self.paced_since = self.paced_since.or(Some(now)).filter(|_| is_paced);
    }

    pub fn handle_loss(&mut self, bytes: u64) {
        self.step.lost += bytes;
    }

    fn floor_bytes(&self) -> f64 {
        (self.retreat.fitting_bytes * FLOOR_SHARE).max(BYTES_MIN)
    }

    fn target_s(&self) -> f64 {
        QUEUE_TARGET_S.max(NOISE_SHARE * self.noise.allowance()).max(JITTER_SHARE * self.jitter.allowance())
    }

    fn adjust(&mut self, now: Duration, step: &Step, round_trip: f64) {
        let sample = Sample {
            now: now.as_secs_f64(),
            round_trip,
            quickest: step.delay_min.map_or(round_trip, |least| least.as_secs_f64()),
            target: self.target_s(),
            bytes: self.full_bytes,
            in_flight_bytes: step.in_flight_max as f64,
            is_in_slow_start: self.is_in_slow_start,
        };
        if self.rtt_jump.observe(&sample, self.rtt_probes.usual_s()) {
            *self = DelayWindow::new(self.is_quic);
            return;
        }
        if self.is_quic && self.rtt_probes.base_s().is_infinite() {
            self.full_bytes = (round_trip * BYTES_PER_S_AT_FIRST).clamp(BYTES_AT_FIRST, RAISED_BYTES_MAX);
        }
        self.overflow.observe(sample.now, round_trip, step.lost, step.acknowledged);
        let was_ours = self.rtt_probes.observe(&sample);
        if was_ours && self.full_bytes <= self.floor_bytes() {
            self.retreat = Retreat { from_bytes: self.full_bytes, fitting_bytes: self.full_bytes };
        }
        if !self.rtt_probes.is_showing() {
            self.noise.observe(round_trip);
            if let Some(least) = step.delay_min.filter(|_| self.is_quic) {
                self.jitter.observe(least.as_secs_f64());
            }
            let is_crowded = self.is_quic && self.target_s() > WIDE_TARGET_S
                || seconds_since(self.paced_since, now) > round_trip;
            let used_share = if is_crowded { CROWDED_USED_SHARE } else { USED_SHARE };
            if sample.in_flight_bytes >= self.full_bytes * used_share {
                self.steer(now, step, round_trip);
            }
        }
        self.bytes = self.full_bytes.min(self.rtt_probes.bytes_max()).max(BYTES_MIN);
    }

    /// Whether a packet has lately got through with no queue, so that the delay is a wait for a core. Where
    /// there is no noise only this step counts, or the window would be a round trip late for every queue.
    fn has_free_packet(&self, step: &Step, target: f64) -> bool {
        let free = self.rtt_probes.usual_s() + QUEUE_TARGET_S;
        step.delay_min.is_some_and(|least| least.as_secs_f64() < free)
            || target > 2.0 * QUEUE_TARGET_S && self.rtt_probes.standing_s() < free
    }

    /// Shrinks as fast as it may for this share of a round trip, with no floor, and grows only slowly afterwards.
    fn give_way(&mut self, share: f64) {
        self.full_bytes = (self.full_bytes * (1.0 - PACE_MAX * share)).max(BYTES_MIN);
        self.retreat = Retreat { from_bytes: self.full_bytes, fitting_bytes: self.full_bytes };
        (self.pace, self.is_in_slow_start) = (PACE_MIN, false);
    }

    fn steer(&mut self, now: Duration, step: &Step, round_trip: f64) {
        // The share of a round trip that this step stands for.
        let share = ((step.acknowledged + step.lost) as f64 / self.full_bytes).min(1.0);
        self.loss +=
            (step.lost as f64 / (step.acknowledged + step.lost).max(1) as f64 - self.loss) * share / 2.0;
        if self.overflow.explains(now.as_secs_f64(), round_trip) {
            return self.give_way(share);
        }
        let usual = self.rtt_probes.usual_s();
        let contested =
            if self.is_quic { 0.0 } else { (usual - self.rtt_probes.base_s()).min(CONTEST_TARGET_S) };
        let opening = if self.is_quic && self.is_in_slow_start { SLOW_START_TARGET_S } else { 0.0 };
        let target = self.target_s().max(contested).max(opening);
        // The window grows below the usual delay and retreats above the longest. Between them, the delay says nothing.
        let ceiling = usual.max(self.rtt_probes.longest_s()) + target;
        let may_hold = round_trip < ceiling || self.is_quic && self.has_free_packet(step, target);
        if round_trip > usual + target && may_hold && self.loss <= HEAVY_LOSS {
            return;
        }
        let room = if round_trip > ceiling { ceiling } else { usual + target } - round_trip;
        let is_queueing = room < 0.0 || self.loss > HEAVY_LOSS;
        let was_queueing = self.queueing_since.is_some();
        let excess = (target - WIDE_TARGET_S).max(0.0);
        let pace_min = (PACE_MIN + excess / round_trip / 4.0).min(PACE_MAX);
        self.pace = match (was_queueing, is_queueing) {
            (false, true) => PACE_MIN,
            // Grow faster after a long retreat, or frequent queues would ratchet the window down.
            (true, false) => pace_min.max((1.0 - self.full_bytes / self.retreat.from_bytes) / 4.0),
            _ => (self.pace * share.exp2()).min(PACE_MAX),
        };
        // A path that drops has a queue that is longer than the delay shows.
        if (is_queueing && !was_queueing) || self.loss > HEAVY_LOSS {
            (self.retreat.from_bytes, self.retreat.fitting_bytes) = (self.full_bytes, self.full_bytes);
        }
        if is_queueing && !self.has_queued && self.is_in_slow_start && !self.is_quic {
            self.full_bytes *= SLOW_START_KEPT_SHARE;
        }
        self.has_queued |= is_queueing;
        self.queueing_since = self.queueing_since.or(Some(now)).filter(|_| is_queueing);
        self.is_in_slow_start &= seconds_since(self.queueing_since, now) <= usual;

        let urgency = if self.loss > HEAVY_LOSS { -1.0 } else { (room / target).clamp(-1.0, 1.0) };
        let retreat = &mut self.retreat;
        let change = if is_queueing {
            retreat.fitting_bytes = retreat.fitting_bytes.min(retreat.from_bytes * usual / round_trip);
            // A queue that is far too long is given back within one round trip, whatever the pace.
            (self.pace * urgency).min(room / round_trip)
        } else if self.is_in_slow_start {
            SLOW_START_PACE * if self.is_quic { (2.0 * urgency).min(1.0) } else { urgency }
        } else if self.full_bytes < retreat.fitting_bytes {
            PACE_MAX * urgency
        } else {
            self.pace * urgency
        };
        self.full_bytes =
            (self.full_bytes * (1.0 + change * share)).clamp(self.floor_bytes(), WINDOW_BYTES_MAX.into());
    }
}

fn seconds_since(since: Option<Duration>, now: Duration) -> f64 {
    since.map_or(0.0, |since| now.saturating_sub(since).as_secs_f64())
}

#[cfg(test)]
mod tests;
