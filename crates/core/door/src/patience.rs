//! Whether a pipeline's requests may wait for the door's next round.
//!
//! Across regions a few milliseconds are little beside an append's wait. But they are many times a stale read's, and a caller that
//! makes one after another would get only one in each round.

use std::time::Duration;

use crate::limits::{STALE_READ_SPACING, STALE_READS_SAVED};

#[derive(Default)]
pub struct Patience {
    has_appended: bool,
    /// A leaky bucket of the requests with stale reads: when it will be empty.
    drained_at: Duration,
}

impl Patience {
    /// Returns whether the requests after this one may wait: if the client writes, and seldom makes a stale read.
    pub fn handle_request(&mut self, now: Duration, has_append: bool, has_stale_read: bool) -> bool {
        let full_at = now + STALE_READS_SAVED * STALE_READ_SPACING;
        self.has_appended |= has_append;
        if has_stale_read {
            self.drained_at =
                (self.drained_at.max(now) + STALE_READ_SPACING).min(full_at + STALE_READ_SPACING);
        }
        self.has_appended && self.drained_at <= full_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a client may wait after each of its stale reads.
    fn reads(patience: &mut Patience, from_ms: u64, every_ms: usize) -> Vec<bool> {
        let times = (from_ms..).step_by(every_ms).take(50).map(Duration::from_millis);
        times.map(|now| patience.handle_request(now, false, true)).collect()
    }

    #[test]
    fn only_a_writer_waits_and_not_while_the_rounds_would_pace_its_reads() {
        let mut patience = Patience::default();
        assert!(!reads(&mut patience, 0, 20).contains(&true));
        assert!(patience.handle_request(Duration::from_secs(1), true, false));
        assert!(!reads(&mut patience, 1000, 20).contains(&false));
        assert!(!reads(&mut patience, 2000, 4)[20..].contains(&true));
        assert!(patience.handle_request(Duration::from_millis(2220), true, false));
    }
}
