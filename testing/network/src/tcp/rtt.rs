//! The round-trip estimate and the retransmission timeout (RFC 6298, with Linux's changes).

use std::time::Duration;

use crate::Time;

/// The timeout before the first round trip has been measured.
pub const TIMEOUT_INITIAL: Duration = Duration::from_secs(1);
pub const TIMEOUT_MIN: Duration = Duration::from_millis(200);
pub const TIMEOUT_MAX: Duration = Duration::from_secs(120);

#[derive(Debug, Default)]
pub struct Rtt {
    smoothed: Option<Duration>,
    least: Duration,
    /// The mean deviation of the samples.
    deviation: Duration,
    /// What the timeout adds to the smoothed round trip. It follows `4 * deviation` up at once, but down only
    /// by a quarter in each round trip, and never below [`TIMEOUT_MIN`].
    margin: Duration,
    /// The largest `4 * deviation` of the current round trip, which ends at `round_ends`.
    round_margin: Duration,
    round_ends: Time,
}

impl Rtt {
    pub fn sample(&mut self, now: Time, rtt: Duration) {
        let Some(smoothed) = self.smoothed else {
            let (deviation, margin) = (rtt / 2, (2 * rtt).max(TIMEOUT_MIN));
            let round_ends = now;
            *self =
                Rtt { smoothed: Some(rtt), least: rtt, deviation, margin, round_margin: margin, round_ends };
            return;
        };
        let error = smoothed.abs_diff(rtt);
        // A round trip that falls is no reason to wait longer, so it counts an eighth as much.
        self.deviation = if rtt < smoothed && error > self.deviation {
            (self.deviation * 31 + error) / 32
        } else {
            (self.deviation * 3 + error) / 4
        };
        self.smoothed = Some((smoothed * 7 + rtt) / 8);
        self.least = self.least.min(rtt);
        self.round_margin = self.round_margin.max(self.deviation * 4);
        self.margin = self.margin.max(self.round_margin);
        if now >= self.round_ends {
            self.margin -= (self.margin - self.round_margin) / 4;
            (self.round_margin, self.round_ends) = (TIMEOUT_MIN, now + rtt);
        }
    }

    pub fn smoothed(&self) -> Duration {
        self.smoothed.unwrap_or_default()
    }

    pub fn least(&self) -> Duration {
        self.least
    }

    /// The retransmission timeout, doubled for each of `backoffs` timeouts in a row.
    pub fn timeout(&self, backoffs: u32) -> Duration {
        let timeout = self.smoothed.map_or(TIMEOUT_INITIAL, |smoothed| smoothed + self.margin);
        (timeout * (1 << backoffs.min(16))).min(TIMEOUT_MAX)
    }
}
