//! The congestion window: slow start with HyStart, and then Cubic (RFC 9438). Windows are in segments.

use std::time::Duration;

use crate::Time;

pub const WINDOW_INITIAL: f64 = 10.0;
/// The share of the window that a loss leaves.
const BETA: f64 = 0.7;
/// Cubic's window is `C * (t - K)^3 + W_max`, with `t` in seconds since the last reduction.
const C: f64 = 0.4;

#[derive(Clone, Debug)]
pub struct Cubic {
    pub window: f64,
    /// The slow-start threshold.
    pub threshold: f64,
    /// `W_max`: the window before the last reduction.
    plateau: f64,
    epoch: Option<Epoch>,
    hystart: HyStart,
}

/// One period of growth between two reductions.
#[derive(Clone, Copy, Debug)]
struct Epoch {
    start: Time,
    /// `K`: the seconds after `start` at which the window is back at `plateau`.
    plateau_after_s: f64,
    plateau: f64,
    /// The window that Reno would have. Cubic is never slower.
    reno_window: f64,
}

impl Default for Cubic {
    fn default() -> Cubic {
        let hystart = HyStart::default();
        Cubic { window: WINDOW_INITIAL, threshold: f64::INFINITY, plateau: 0.0, epoch: None, hystart }
    }
}

impl Cubic {
    pub fn is_in_slow_start(&self) -> bool {
        self.window < self.threshold
    }

    /// Ends slow start if the acknowledgement of a segment sent at `sent_at` shows that the path is full.
    pub fn observe(&mut self, now: Time, sent_at: Time, least_rtt: Duration) {
        if self.is_in_slow_start()
            && self.hystart.is_path_full(now, sent_at, least_rtt)
            && self.window >= 16.0
        {
            self.threshold = self.window;
        }
    }

    /// Opens the window for `delivered` newly acknowledged segments.
    pub fn grow(&mut self, now: Time, delivered: usize, least_rtt: Duration) {
        let delivered = delivered as f64;
        if self.is_in_slow_start() {
            self.window = (self.window + delivered).min(self.threshold);
            return;
        }
        let (window, plateau) = (self.window, self.plateau.max(self.window));
        let epoch = self.epoch.get_or_insert_with(|| Epoch {
            start: now,
            plateau_after_s: ((plateau - window) / C).cbrt(),
            plateau,
            reno_window: window,
        });
        let t = (now + least_rtt).saturating_sub(epoch.start).as_secs_f64() - epoch.plateau_after_s;
        epoch.reno_window += 3.0 * (1.0 - BETA) / (1.0 + BETA) * delivered / window;
        let target = (C * t * t * t + epoch.plateau).max(epoch.reno_window);
        // Before the first loss Linux grows by at least 5% in each round trip.
        let least_growth = if self.plateau == 0.0 { 0.05 } else { 0.0 };
        self.window += ((target - window) / window).clamp(least_growth, 0.5) * delivered;
    }

    /// Lowers the threshold after a loss. The sender then brings the window down to it.
    pub fn reduce(&mut self) {
        // Fast convergence: a plateau that keeps falling means a new rival, so leave it more room.
        self.plateau =
            if self.window < self.plateau { self.window * (1.0 + BETA) / 2.0 } else { self.window };
        self.threshold = (self.window * BETA).floor().max(2.0);
        self.epoch = None;
    }

    /// Starts again from one segment, after a retransmission timeout.
    pub fn collapse(&mut self) {
        *self = Cubic { window: 1.0, threshold: self.threshold, ..Cubic::default() };
    }

    /// Takes back a reduction that proved needless.
    pub fn undo(&mut self, before: &Cubic) {
        self.window = self.window.max(before.window);
        self.threshold = self.threshold.max(before.threshold).max(before.window * 0.75);
    }

    /// Shrinks a window that the application has not been using (RFC 2861).
    pub fn decay_to(&mut self, window: f64) {
        if window < self.window {
            self.threshold = self.threshold.max(self.window * 0.75);
            self.window = window;
        }
    }

    /// Time in which nothing was sent does not count as growth.
    pub fn skip_idle_time(&mut self, now: Time, idle: Duration) {
        if let Some(epoch) = &mut self.epoch {
            epoch.start = (epoch.start + idle).min(now);
        }
    }
}

/// Looks, in each round trip of slow start, for two signs that the path is full before it drops a packet.
#[derive(Clone, Debug, Default)]
struct HyStart {
    round_start: Time,
    /// The last acknowledgement of the unbroken train with which the round began.
    train_end: Time,
    samples: u32,
    round_least_rtt: Duration,
}

impl HyStart {
    fn is_path_full(&mut self, now: Time, sent_at: Time, least_rtt: Duration) -> bool {
        const MS: Duration = Duration::from_millis(1);
        let rtt = now - sent_at;
        if sent_at >= self.round_start {
            *self = HyStart { round_start: now, train_end: now, samples: 0, round_least_rtt: rtt };
        }
        if now - self.train_end <= 2 * MS {
            self.train_end = now;
        }
        self.samples += 1;
        self.round_least_rtt = self.round_least_rtt.min(rtt);
        let train_fills_path = self.train_end - self.round_start > (least_rtt + MS) / 2;
        let queue_has_formed = self.round_least_rtt > least_rtt + (least_rtt / 8).clamp(4 * MS, 16 * MS);
        train_fills_path || (self.samples > 8 && queue_has_formed)
    }
}
