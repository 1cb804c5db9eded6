//! How many bytes this replica's lane should hold.
//!
//! A lane is first in, first out, so whatever it holds beyond what the links and disks carry in one
//! wait delays everyone behind it. Nobody knows that capacity, but each command measures it: the bytes
//! that were ahead of it, over its wait. The window is what would pass at that rate in a tolerable
//! wait, which is half as long again as the *base*, the wait in a short lane.

use std::time::Duration;

use crate::limits::{WINDOW_BYTES_CALM, WINDOW_BYTES_MAX, WINDOW_BYTES_MIN};

/// The base is the least wait of the last two epochs that had a sample, so it follows a slower network.
const EPOCH: Duration = Duration::from_secs(1);
/// On a fast network, half the base would be less than the noise of a busy machine.
const SLACK: Duration = Duration::from_millis(25);

pub struct Window {
    bytes: usize,
    least_waits: [Duration; 2],
    epoch_began: Duration,
}

/// The lane as a command found it.
#[derive(Clone, Copy)]
pub struct Probe {
    lane_bytes: usize,
    is_short: bool,
}

impl Default for Window {
    fn default() -> Self {
        Self { bytes: WINDOW_BYTES_CALM, least_waits: [Duration::MAX; 2], epoch_began: Duration::ZERO }
    }
}

impl Window {
    pub fn for_large(&self) -> usize {
        self.bytes
    }

    /// A spike in the network looks just like a queue, and must not throttle ordinary traffic.
    pub fn for_small(&self) -> usize {
        self.bytes.max(WINDOW_BYTES_CALM)
    }

    /// What passes in the base wait, and so queues nowhere.
    pub fn for_backlog(&self) -> usize {
        self.for_small() * 2 / 3
    }

    /// A lane is short if it is as short as we would ever make it. Taking the base from a longer one
    /// would let it creep up with the very queue that it should reveal.
    pub fn probe(&self, lane_bytes: usize, holds_large: bool) -> Probe {
        let least = if holds_large { WINDOW_BYTES_MIN } else { WINDOW_BYTES_CALM };
        Probe { lane_bytes, is_short: lane_bytes <= WINDOW_BYTES_MIN || self.bytes <= least }
    }

    pub fn handle_applied(&mut self, now: Duration, wait: Duration, probe: Probe) {
        if probe.is_short {
            if now - self.epoch_began >= EPOCH {
                self.least_waits = [wait, self.least_waits[0]];
                self.epoch_began = now;
            }
            self.least_waits[0] = self.least_waits[0].min(wait);
        }
        let base = self.least_waits[0].min(self.least_waits[1]).min(wait);
        let tolerable = base * 3 / 2 + SLACK;
        let is_calm = probe.lane_bytes <= WINDOW_BYTES_MIN && wait <= tolerable;
        let bytes = probe.lane_bytes as f64 * tolerable.div_duration_f64(wait);
        self.bytes = (bytes as usize)
            .clamp(if is_calm { WINDOW_BYTES_CALM } else { WINDOW_BYTES_MIN }, WINDOW_BYTES_MAX);
    }
}
