//! Loss that comes in bursts: the Gilbert-Elliott model, in continuous time.

use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::Time;

/// A link alternates between gaps and bursts, whose lengths are exponentially distributed. In the long run
/// the bursts lose `loss * mean_length / (mean_gap + mean_length)` of its packets.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LossBursts {
    pub mean_gap: Duration,
    pub mean_length: Duration,
    /// The share of packets that are lost during a burst, from 0 to 1.
    pub loss: f64,
}

/// When one link's bursts fall. It has random numbers of its own, so the traffic cannot move them.
#[derive(Clone, Debug)]
pub(crate) struct BurstSchedule {
    draws: ChaCha8Rng,
    /// The current burst, or else the next.
    burst: Range<Time>,
}

impl BurstSchedule {
    pub fn new(draws: ChaCha8Rng) -> BurstSchedule {
        BurstSchedule { draws, burst: Time::ZERO..Time::ZERO }
    }

    /// The share of packets that `bursts` lose at `now`.
    pub fn loss(&mut self, now: Time, bursts: &LossBursts) -> f64 {
        while self.burst.end <= now {
            let start = self.burst.end + self.exponential(bursts.mean_gap);
            self.burst = start..start + self.exponential(bursts.mean_length);
        }
        if self.burst.contains(&now) { bursts.loss } else { 0.0 }
    }

    fn exponential(&mut self, mean: Duration) -> Duration {
        mean.mul_f64((1.0 - self.draws.random::<f64>()).ln().abs()).max(Duration::from_micros(1))
    }
}
