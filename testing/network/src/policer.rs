//! A rate limit without a queue, as clouds and firewalls put on UDP. It drops the excess at once, and delays nothing.

use std::time::Duration;

use crate::Time;

/// What a policer lets through. The default is everything.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Allowance {
    pub bytes_per_s: Option<f64>,
    pub packets_per_s: Option<f64>,
    /// After a quiet time, this much time's worth of each rate may pass at once.
    pub burst: Duration,
}

/// A token bucket for bytes and one for packets. A packet that is dropped takes from neither.
#[derive(Clone, Debug, Default)]
pub struct Policer {
    allowance: Allowance,
    /// When each bucket will be full again.
    full_at: [Time; 2],
    /// On the real clock packets may be reported out of order. See [`Queue::entry`](crate::Queue::entry).
    latest: Time,
}

impl Policer {
    /// A new allowance begins with full buckets.
    pub fn set(&mut self, allowance: Allowance) {
        if allowance != self.allowance {
            *self = Policer { allowance, ..Policer::default() };
        }
    }

    pub(crate) fn admits(&mut self, now: Time, bytes: usize) -> bool {
        let Allowance { bytes_per_s, packets_per_s, burst } = self.allowance;
        self.latest = self.latest.max(now);
        if self.full_at.iter().any(|&full_at| full_at > self.latest + burst) {
            return false;
        }
        for (full_at, (amount, rate)) in
            self.full_at.iter_mut().zip([(bytes, bytes_per_s), (1, packets_per_s)])
        {
            if let Some(rate) = rate {
                *full_at =
                    self.latest.max(*full_at) + Duration::from_nanos((amount as f64 * 1e9 / rate) as u64);
            }
        }
        true
    }
}
