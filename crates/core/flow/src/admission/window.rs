//! Sizes this replica's lane from the time that its commands take to be decided.
//!
//! A lane is first in, first out, so bytes beyond what the processors and disks can handle delay every later command.
//! That capacity is not known in advance, but each command gives a sample of it: the bytes ahead of the command,
//! divided by its wait. A window is the amount that would pass at that rate in a tolerable wait:
//!
//! ```text
//! window for bytes      = bytes ahead      × (1.5 × base + SLACK) / wait      squared while that ratio is over 1
//! window for extra work = extra work ahead × (2 × round trip + WORK_SLACK) / wait
//! ```
//!
//! The *base* is the wait in a short lane. All stores apply all lanes, so other lanes' work lengthens even that.
//! The window for work therefore rests on the network's round trip alone.
//!
//! A *round trip* here includes [the latency of a majority's syncs](crate::Allowance::least_commit), which a shorter lane would not cure either.

use std::time::Duration;

use crate::limits::{EXTRA_WORK_MIN, WINDOW_BYTES_MAX, WINDOW_BYTES_MIN};

/// The base is the least wait of the last two epochs that had a sample, so it follows a slower network.
const EPOCH: Duration = Duration::from_secs(1);
/// Added to the tolerable wait, because on a fast network half the base is less than the scheduling noise of a busy
/// machine.
const SLACK: Duration = Duration::from_millis(25);
/// How long the stores may take over the work in the lane.
const WORK_SLACK: Duration = Duration::from_millis(250);
/// The minimum window is sized for round trips up to this long: it holds three of them at 6 MB/s.
const ROUND_TRIP_USUAL: Duration = Duration::from_millis(220);

pub struct Window {
    bytes: usize,
    extra_work: usize,
    least_waits: [Duration; 2],
    epoch_began: Duration,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            bytes: WINDOW_BYTES_MIN,
            extra_work: EXTRA_WORK_MIN,
            least_waits: [Duration::MAX; 2],
            epoch_began: Duration::ZERO,
        }
    }
}

impl Window {
    pub fn bytes(&self, round_trip: Duration) -> usize {
        self.bytes.max(least(round_trip))
    }

    /// The window for extra work, which is the commands' weight beyond their bytes.
    pub fn extra_work(&self) -> usize {
        self.extra_work
    }

    /// A command that found `lane_bytes` in the lane has waited this long. The base is at least the `round_trip`
    /// to a majority, so that it follows a network that has slowed at once.
    pub fn handle_decided(&mut self, now: Duration, wait: Duration, lane_bytes: usize, round_trip: Duration) {
        // Sample the base only in a short lane. Otherwise the base would grow with the queue that it is meant to
        // detect.
        if lane_bytes <= WINDOW_BYTES_MIN / 4 || self.bytes == WINDOW_BYTES_MIN {
            if now - self.epoch_began >= EPOCH {
                self.least_waits = [wait, self.least_waits[0]];
                self.epoch_began = now;
            }
            self.least_waits[0] = self.least_waits[0].min(wait);
        }
        let base = self.least_waits[0].min(self.least_waits[1]).max(round_trip).min(wait);
        let ratio = (base * 3 / 2 + SLACK).div_duration_f64(wait);
        let bytes = lane_bytes as f64 * ratio * ratio.max(1.0);
        self.bytes = (bytes as usize).clamp(WINDOW_BYTES_MIN, WINDOW_BYTES_MAX);
    }

    /// A command that found this much extra work in the lane, with its own, has waited this long.
    pub fn handle_work(&mut self, wait: Duration, extra_work: usize, round_trip: Duration) {
        let fitting = extra_work as f64 * (2 * round_trip + WORK_SLACK).div_duration_f64(wait);
        self.extra_work = (fitting as usize).clamp(EXTRA_WORK_MIN, least(round_trip));
    }
}

/// The minimum window, which scales with the round trip. After a sudden rise no command may be decided for three round
/// trips, so the window cannot wait for a measurement.
fn least(round_trip: Duration) -> usize {
    let least = WINDOW_BYTES_MIN as f64 * round_trip.div_duration_f64(ROUND_TRIP_USUAL);
    (least as usize).clamp(WINDOW_BYTES_MIN, WINDOW_BYTES_MAX)
}
