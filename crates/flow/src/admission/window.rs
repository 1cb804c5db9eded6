//! How many bytes this replica's lane should hold.
//!
//! A lane is first in, first out, so whatever it holds beyond what the processors and disks handle in one
//! wait delays everyone behind it. Nobody knows that capacity, but each command measures it: the bytes
//! that were ahead of it, over its wait. The window is what would pass at that rate in a tolerable
//! wait, which is half as long again as the *base*, the wait in a short lane.

use std::time::Duration;

use crate::limits::{WINDOW_BYTES_MAX, WINDOW_BYTES_MIN};

/// The base is the least wait of the last two epochs that had a sample, so it follows a slower network.
const EPOCH: Duration = Duration::from_secs(1);
/// On a fast network, half the base would be less than the noise of a busy machine.
const SLACK: Duration = Duration::from_millis(25);
/// The least window is meant for round trips up to this.
const ROUND_TRIP_USUAL: Duration = Duration::from_millis(250);

pub struct Window {
    bytes: usize,
    least_waits: [Duration; 2],
    epoch_began: Duration,
}

impl Default for Window {
    fn default() -> Self {
        Self { bytes: WINDOW_BYTES_MIN, least_waits: [Duration::MAX; 2], epoch_began: Duration::ZERO }
    }
}

impl Window {
    pub fn bytes(&self, round_trip: Duration) -> usize {
        self.bytes.max(Self::least(round_trip))
    }

    /// While a round trip leaps nothing is decided, so the least window follows it without waiting for a measurement.
    pub fn least(round_trip: Duration) -> usize {
        let least = WINDOW_BYTES_MIN as f64 * round_trip.div_duration_f64(ROUND_TRIP_USUAL);
        (least as usize).clamp(WINDOW_BYTES_MIN, WINDOW_BYTES_MAX)
    }

    /// A command that found `lane_bytes` in the lane has waited this long. The base is at least the `round_trip`
    /// to a majority, so that it follows a network that has slowed at once.
    pub fn handle_decided(&mut self, now: Duration, wait: Duration, lane_bytes: usize, round_trip: Duration) {
        // Taking the base from a longer lane would let it creep up with the very queue that it should reveal.
        if lane_bytes <= WINDOW_BYTES_MIN / 4 || self.bytes == WINDOW_BYTES_MIN {
            if now - self.epoch_began >= EPOCH {
                self.least_waits = [wait, self.least_waits[0]];
                self.epoch_began = now;
            }
            self.least_waits[0] = self.least_waits[0].min(wait);
        }
        let base = self.least_waits[0].min(self.least_waits[1]).max(round_trip).min(wait);
        let bytes = lane_bytes as f64 * (base * 3 / 2 + SLACK).div_duration_f64(wait);
        self.bytes = (bytes as usize).clamp(WINDOW_BYTES_MIN, WINDOW_BYTES_MAX);
    }
}
