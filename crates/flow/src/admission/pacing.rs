//! Two paces: one that heavy writers always keep to, and one for everybody once the links are full.
//!
//! A link overflows before any sign of it can return, and then every replica waits for repairs. One
//! writer can do that with three large values. So what a writer has in the lane beyond a light
//! writer's share starts slowly and speeds up, and is the first to be slowed again.

use std::time::Duration;

use super::pace::{Congestion, Pace, Signs};
use crate::limits::{LIGHT_BYTES_MAX, PACE_BYTES_PER_S_HEAVY_START};

/// A sign comes about a round trip after its cause.
const CAUSE_MEMORY: Duration = Duration::from_secs(1);
/// A queue that a large value explains to within this is no sign.
const BURST_SLACK: Duration = Duration::from_millis(10);
/// With a queue this deep there is no time to see whether slowing the heavy will do.
const URGENT_QUEUE: Duration = Duration::from_millis(80);

/// Whether an append takes its writer beyond `LIGHT_BYTES_MAX` in the lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weight {
    Light,
    Heavy,
}

pub struct Pacing {
    all: Pace,
    heavy: Pace,
    /// What each of those has been charged for in the lane.
    small_lane_bytes: usize,
    heavy_lane_bytes: usize,
    /// When heavy appends last were most of the lane.
    heavy_at: Option<Duration>,
    /// The last large append, and when it entered.
    burst: (usize, Duration),
}

impl Default for Pacing {
    fn default() -> Self {
        let heavy = Pace::starting_at(PACE_BYTES_PER_S_HEAVY_START);
        Self {
            all: Pace::default(),
            heavy,
            small_lane_bytes: 0,
            heavy_lane_bytes: 0,
            heavy_at: None,
            burst: Default::default(),
        }
    }
}

impl Pacing {
    /// The pace that everybody keeps to, if there is one.
    pub fn limit_bytes_per_s(&self) -> Option<f64> {
        self.all.limit_bytes_per_s()
    }

    pub fn is_starting(&self) -> bool {
        self.heavy.is_starting()
    }

    pub fn allows(&self, weight: Weight) -> bool {
        self.all.allows(self.small_lane_bytes)
            && (weight == Weight::Light || self.heavy.allows(self.heavy_lane_bytes))
    }

    pub fn offers_spare(&mut self, now: Duration, weight: Weight) -> bool {
        self.all.offers_spare(now) && (weight == Weight::Light || self.heavy.offers_spare(now))
    }

    pub fn enter(&mut self, now: Duration, weight: Weight, bytes: usize) {
        if weight == Weight::Heavy {
            self.heavy.charge(bytes);
            self.heavy_lane_bytes += bytes;
        }
        // Its debt would hold light writers back for longer than the value itself does.
        if bytes > LIGHT_BYTES_MAX {
            self.burst = (bytes, now);
        } else {
            self.all.charge(bytes);
            self.small_lane_bytes += bytes;
        }
    }

    pub fn leave(&mut self, weight: Weight, bytes: usize) {
        self.small_lane_bytes -= if bytes > LIGHT_BYTES_MAX { 0 } else { bytes };
        self.heavy_lane_bytes -= if weight == Weight::Heavy { bytes } else { 0 };
    }

    pub fn tick(&mut self, now: Duration, signs: Signs, lane_bytes: usize, has_queue: bool) {
        if 2 * self.heavy_lane_bytes > lane_bytes {
            self.heavy_at = Some(now);
        }
        let blames_heavy = self.heavy_at.is_some_and(|at| now < at + CAUSE_MEMORY);
        let sign = signs.congestion.and_then(|sign| self.without_burst(now, sign));
        self.heavy.tick(now, Signs { congestion: sign.filter(|_| blames_heavy), ..signs }, has_queue);
        let is_general = |sign: &Congestion| !blames_heavy || sign.is_dropping || sign.queue > URGENT_QUEUE;
        self.all.tick(now, Signs { congestion: sign.filter(is_general), ..signs }, has_queue);
    }

    /// A large value leaves all at once, so it queues for as long as the link takes to carry it.
    fn without_burst(&self, now: Duration, sign: Congestion) -> Option<Congestion> {
        let (bytes, at) = self.burst;
        let Some(bytes_per_s) =
            self.heavy.limit_bytes_per_s().filter(|_| bytes > 0 && now < at + CAUSE_MEMORY)
        else {
            return Some(sign);
        };
        let queue = sign.queue.saturating_sub(Duration::from_secs_f64(bytes as f64 / bytes_per_s));
        (queue > BURST_SLACK || sign.is_dropping).then_some(Congestion { queue, ..sign })
    }
}
