//! Finds a delay that comes and goes whatever we send, as it does on a drifting path or a busy host.
//!
//! While our own queue stands, the round trip is our bytes in flight over a fixed rate. So it falls only by the share by
//! which those bytes fall, and any greater fall was not of our queue.
//!
//! Bursts of other traffic on a full link make such falls too, and there we should yield. But yielding then costs little,
//! since the queue is soon gone. So the falls count only once yielding has cost much of our rate.

use std::collections::VecDeque;
use std::time::Duration;

/// A smaller fall is within the least target, and does no harm.
const FALL_MIN_S: f64 = 0.005;
/// Rates are means over this time, and each such period has its greatest fall.
const PERIOD: Duration = Duration::from_millis(500);
const PERIODS: usize = 8;
/// A fall is measured from a peak that is no older than this. A slower drift is a longer path.
const PEAK_AGE_MAX: Duration = Duration::from_secs(1);
/// Below this share of our best rate, we are starving.
const STARVING_SHARE: f64 = 0.6;
/// What a second leaves of the best rate, so that a link that has become thinner is accepted.
const BEST_RATE_DECAY: f64 = 0.98;
/// For how long after we last starved the falls count.
const STARVED_TIME: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub struct Drift {
    seconds: f64,
    /// The bytes in flight at each step of the last round trip.
    loads: VecDeque<(Duration, f64)>,
    peak: Option<Peak>,
    /// The greatest fall of each period in seconds, the present one first.
    falls: [f64; PERIODS],
    period: Period,
    best_bytes_per_s: f64,
    starved_until: Duration,
}

#[derive(Clone, Copy)]
struct Peak {
    at: Duration,
    round_trip: f64,
    load: f64,
}

#[derive(Clone, Default)]
struct Period {
    began: Duration,
    acknowledged: u64,
    has_drained: bool,
}

impl Drift {
    /// By how much the delay keeps falling by itself, or 0 if that does no harm.
    pub fn seconds(&self) -> f64 {
        self.seconds
    }

    /// Our neighbours have emptied their queue on purpose, which is neither a fall nor starvation.
    pub fn handle_drain(&mut self) {
        (self.peak, self.period.has_drained) = (None, true);
    }

    /// `is_least` says that the window can shrink no further.
    pub fn observe_rate(&mut self, now: Duration, acknowledged: u64, is_least: bool) {
        self.period.acknowledged += acknowledged;
        if now <= self.period.began + PERIOD {
            return;
        }
        let ended = std::mem::replace(&mut self.period, Period { began: now, ..Period::default() });
        let seconds = (now - ended.began).as_secs_f64();
        let rate = ended.acknowledged as f64 / seconds;
        self.best_bytes_per_s = rate.max(self.best_bytes_per_s * BEST_RATE_DECAY.powf(seconds));
        if !ended.has_drained && (is_least || rate < STARVING_SHARE * self.best_bytes_per_s) {
            self.starved_until = now + STARVED_TIME;
        }
        // One fall is a flow that has ended, and can show in three periods. A drift goes on.
        let mut falls = self.falls;
        falls.sort_by(|a, b| b.total_cmp(a));
        self.seconds = if now < self.starved_until && falls[3] > FALL_MIN_S { falls[2] } else { 0.0 };
        self.falls.rotate_right(1);
        self.falls[0] = 0.0;
    }

    pub fn observe_delay(&mut self, now: Duration, round_trip: f64, in_flight_bytes: f64) {
        self.loads.push_back((now, in_flight_bytes));
        let sent_at = now.saturating_sub(Duration::from_secs_f64(round_trip));
        while self.loads.get(1).is_some_and(|(at, _)| *at <= sent_at) {
            self.loads.pop_front();
        }
        let load = self.loads[0].1;
        let peak = self.peak.filter(|peak| now <= peak.at + PEAK_AGE_MAX);
        let fall = peak.map_or(0.0, |peak| peak.round_trip * (load / peak.load).min(1.0) - round_trip);
        if fall > 0.0 {
            self.falls[0] = self.falls[0].max(fall);
        } else {
            self.peak = Some(Peak { at: now, round_trip, load });
        }
    }
}
