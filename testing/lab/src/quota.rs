//! A limit on a process's processor time, as a container's is enforced.
//!
//! In each period the process runs at full speed until it has used its share, and is then stopped until the next.
//! Nothing here reads a clock, so the lab and the simulator apply the same rule.

use std::time::Duration;

/// The default of Linux's `cpu.max`, and of Kubernetes.
pub const PERIOD: Duration = Duration::from_millis(100);

pub struct Quota {
    /// For each period.
    share: Duration,
    period_ends_at: Duration,
    /// In this period. What exceeds the share is taken from later periods.
    used: Duration,
}

impl Quota {
    pub fn new(now: Duration, cores: f64) -> Quota {
        Quota { share: PERIOD.mul_f64(cores), period_ends_at: now + PERIOD, used: Duration::ZERO }
    }

    /// Counts the processor time used since the last call. If the process must stop, returns when to ask again.
    pub fn charge(&mut self, now: Duration, used: Duration) -> Option<Duration> {
        while now >= self.period_ends_at {
            self.period_ends_at += PERIOD;
            self.used = self.used.saturating_sub(self.share);
        }
        self.used += used;
        (self.used >= self.share).then_some(self.period_ends_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn an_excess_is_paid_back_and_an_idle_period_is_not_saved() {
        let mut quota = Quota::new(Duration::ZERO, 0.1);
        assert_eq!(quota.charge(510 * MS, 9 * MS), None);
        assert_eq!(quota.charge(520 * MS, 16 * MS), Some(600 * MS));
        assert_eq!(quota.charge(600 * MS, Duration::ZERO), Some(700 * MS));
        assert_eq!(quota.charge(700 * MS, 4 * MS), None);
        assert_eq!(quota.charge(710 * MS, 2 * MS), Some(800 * MS));
    }
}
