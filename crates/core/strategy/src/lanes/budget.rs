//! The one budget for *hedges*, which are requests for batches that another peer may still deliver.
//!
//! A full wire makes batches late. If lateness alone caused second copies, they would make the next batches later still.
//! So each hedge costs its bytes when it is asked for, from a token bucket that delay does not fill:
//!
//! ```text
//! income = SHARE × first copies received + the idle capacity of the median link to us
//! size   = BYTES_MIN + that idle capacity × SAVING_TIME
//! ```

use std::time::Duration;

const SHARE: f64 = 0.005;
const BYTES_MIN: f64 = 128e3;
const SAVING_TIME: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub(super) struct Budget {
    /// The bytes left in the bucket. One hedge may make this negative.
    bytes: f64,
    filled_at: Duration,
}

impl Default for Budget {
    fn default() -> Self {
        Self { bytes: BYTES_MIN, filled_at: Duration::ZERO }
    }
}

impl Budget {
    /// Adds what the links to us have left idle since the last call, at this rate.
    pub fn tick(&mut self, now: Duration, bytes_per_s: f64) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.filled_at, now));
        let size = BYTES_MIN + bytes_per_s * SAVING_TIME.as_secs_f64();
        self.bytes = size.min(self.bytes + bytes_per_s * elapsed.as_secs_f64());
    }

    pub fn handle_new_batch(&mut self, bytes: usize) {
        self.bytes += SHARE * bytes as f64;
    }

    pub fn is_spent(&self) -> bool {
        self.bytes <= 0.0
    }

    /// The budget as one lane sees it, whose batches have this mean size.
    pub fn for_batches_of(&mut self, batch_bytes: f64) -> LaneBudget<'_> {
        LaneBudget { budget: self, batch_bytes: batch_bytes.max(1.0) }
    }
}

/// The budget, counted in one lane's batches.
pub(super) struct LaneBudget<'a> {
    budget: &'a mut Budget,
    batch_bytes: f64,
}

impl LaneBudget<'_> {
    /// How many batches we may hedge now.
    pub fn batches(&self) -> u64 {
        (self.budget.bytes / self.batch_bytes) as u64
    }

    pub fn spend(&mut self, batches: u64) {
        self.budget.bytes = (self.budget.bytes - batches as f64 * self.batch_bytes).max(-BYTES_MIN);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn on_full_wires_only_first_copies_earn_hedges_and_time_earns_none() {
        let (mut budget, second) = (Budget::default(), Duration::from_secs(1));
        budget.for_batches_of(1000.0).spend(128);
        budget.tick(1000 * second, 0.0);
        assert!(budget.is_spent());
        budget.handle_new_batch(1_000_000);
        assert_eq!(budget.for_batches_of(1000.0).batches(), 5);
        budget.tick(1001 * second, 100e3);
        assert_eq!(budget.for_batches_of(1000.0).batches(), 105);
        budget.tick(2000 * second, 100e3);
        assert_eq!(budget.for_batches_of(1000.0).batches(), 153, "it saves idle capacity only briefly");
    }
}
