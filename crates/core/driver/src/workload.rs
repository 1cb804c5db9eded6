//! When the thread that takes a replica's turns needs help with its socket.
//!
//! A second thread takes a third off the first, but costs wake-ups and moves bytes between caches. So it gets only as many turns as
//! keep the first from being full. The measure is processor time: a thread that is slow because it waits for a core gains nothing
//! from another that waits too.

use std::time::Duration;

/// Above this share of a core, inputs soon queue.
const BUSY_SHARE_MAX: f64 = 0.75;
/// The share is averaged over about this long, which is several rounds of sending.
const MEMORY_S: f64 = 0.02;

#[derive(Default)]
pub struct Workload {
    busy_share: f64,
    /// The time of the last call, and the processor time then.
    last: (Duration, Duration),
}

impl Workload {
    /// Whether the thread is nearly full. Call it in each turn, with the processor time that the thread has `used` so far.
    pub fn is_heavy(&mut self, now: Duration, used: Duration) -> bool {
        let (then, used_then) = std::mem::replace(&mut self.last, (now, used));
        let (elapsed_s, used_s) = ((now - then).as_secs_f64(), used.saturating_sub(used_then).as_secs_f64());
        self.busy_share = (self.busy_share * MEMORY_S + used_s) / (MEMORY_S + elapsed_s);
        self.busy_share > BUSY_SHARE_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_thread_that_has_lately_run_for_most_of_the_time_needs_help() {
        let (mut workload, mut now, mut used) = (Workload::default(), Duration::ZERO, Duration::ZERO);
        let mut heavy_turns = |count, turn_micros, used_micros| {
            let is_heavy = |_: &u32| {
                (now, used) =
                    (now + Duration::from_micros(turn_micros), used + Duration::from_micros(used_micros));
                workload.is_heavy(now, used)
            };
            (0..count).filter(is_heavy).count()
        };
        assert_eq!(heavy_turns(100, 1000, 500), 0);
        assert_eq!(heavy_turns(1, 5000, 5000), 0, "one long turn is no load");
        assert!(heavy_turns(100, 2000, 2000) > 90);
        assert!(heavy_turns(100, 1000, 500) < 20, "it lets go");
        assert_eq!(heavy_turns(100, 8000, 4000), 0, "these turns wait for a core");
    }
}
