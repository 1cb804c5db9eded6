//! The most that the lane may hold: about what the cluster decides of it in a few commits' time, the *horizon*.
//!
//! A bound in bytes is a bound in seconds at only one rate: 4 MiB is 20 s of work for a replica with a tenth of a core. But
//! nobody knows what an idle cluster could carry, and a burst must not wait for us to find out. So the ceiling rests at its
//! maximum, and falls only on evidence:
//!
//! | while | the ceiling |
//! |---|---|
//! | this process is short of processor time | falls to what was decided in the last horizon |
//! | it is not | doubles in each second, and leaps with the square of how much sooner than the horizon commands are decided |
//!
//! Late decisions are no evidence. A full or reordering network causes them too, and needs a deep lane to stay busy.
//!
//! Early decisions prove nothing either, since votes wait for no store and two quick stores can answer everybody. So the ceiling also
//! falls in proportion to what a majority's stores owe, whether to applying, to checkpoints or to trimming. That has no memory.

use std::time::Duration;

use crate::capacity::Allowance;
use crate::limits::{ADMITTED_BYTES_MAX, ADMITTED_BYTES_MIN, UNSTORED_BYTES};

/// The horizon is this many round trips to a majority, and at least the time below.
const HORIZON_ROUND_TRIPS: u32 = 3;
const HORIZON_MIN: Duration = Duration::from_millis(750);
/// The ceiling falls by a factor of e in this time. A longer wait between two pieces of evidence counts as only this long.
const FALL_TIME: Duration = Duration::from_millis(250);

pub struct Ceiling {
    bytes: f64,
    /// What the stores leave room for.
    stores_bytes: usize,
    /// The bytes of the decided commands, each faded by a factor of e for each horizon since.
    decided: f64,
    faded_at: Duration,
    moved_at: Duration,
    horizon: Duration,
    is_starved: bool,
}

impl Default for Ceiling {
    fn default() -> Self {
        Self {
            bytes: ADMITTED_BYTES_MAX as f64,
            stores_bytes: ADMITTED_BYTES_MAX,
            decided: 0.0,
            faded_at: Duration::ZERO,
            moved_at: Duration::ZERO,
            horizon: HORIZON_MIN,
            is_starved: false,
        }
    }
}

impl Ceiling {
    pub fn bytes(&self) -> usize {
        self.stores_bytes.min(self.bytes as usize)
    }

    pub fn is_set_by_stores(&self) -> bool {
        self.stores_bytes < self.bytes as usize
    }

    /// Whether it has fallen for lack of processor time.
    pub fn is_lowered(&self) -> bool {
        (self.bytes as usize) < ADMITTED_BYTES_MAX
    }

    pub fn set_conditions(&mut self, allowance: &Allowance) {
        self.horizon = HORIZON_MIN.max(HORIZON_ROUND_TRIPS * allowance.least_commit());
        self.is_starved = allowance.is_starved;
        let left =
            UNSTORED_BYTES.end.saturating_sub(allowance.unstored_bytes) as f64 / UNSTORED_BYTES.len() as f64;
        self.stores_bytes =
            ((ADMITTED_BYTES_MAX as f64 * left) as usize).clamp(ADMITTED_BYTES_MIN, ADMITTED_BYTES_MAX);
    }

    /// The lane is empty, so nothing has been late since the last decision.
    pub fn handle_idle(&mut self, now: Duration) {
        if self.is_lowered() && !self.is_starved {
            let elapsed = now.saturating_sub(std::mem::replace(&mut self.moved_at, now));
            self.bytes = (self.bytes * elapsed.as_secs_f64().exp2()).min(ADMITTED_BYTES_MAX as f64);
        }
    }

    /// A command of this cost, which found `lane_bytes` in the lane, has waited this long.
    pub fn handle_decided(&mut self, now: Duration, cost: usize, wait: Duration, lane_bytes: usize) {
        if now > self.faded_at {
            let elapsed = now - std::mem::replace(&mut self.faded_at, now);
            self.decided *= (-elapsed.div_duration_f64(self.horizon)).exp();
        }
        self.decided += cost as f64;
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.moved_at, now));
        let bytes = if self.is_starved {
            self.decided.max(self.bytes * (-elapsed.min(FALL_TIME).div_duration_f64(FALL_TIME)).exp())
        } else if self.is_lowered() {
            let shown = lane_bytes as f64 * self.horizon.div_duration_f64(wait).powi(2);
            shown.max(self.bytes * elapsed.as_secs_f64().exp2())
        } else {
            return;
        };
        self.bytes = bytes.clamp(ADMITTED_BYTES_MIN as f64, ADMITTED_BYTES_MAX as f64);
    }
}
