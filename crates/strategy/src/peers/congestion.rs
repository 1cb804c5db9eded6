//! Whether we send more than our links carry.
//!
//! One long round trip says nothing, since paths get slow without getting full. But our lane goes
//! over every link alike, so when it is too much, the round trips to most peers rise together.

use std::time::Duration;

use super::Link;

/// A stall of our own gives the same sign, until fresh round trips have replaced those that it spoilt.
const STALL_MIN: Duration = Duration::from_millis(15);
const BLIND_AFTER_STALL: Duration = Duration::from_millis(50);
/// Stopping relays in error would cost more than slowing the lane, so it takes more.
const CROWDED_AFTER: Duration = Duration::from_millis(120);
/// A sender that keeps its links just full shows a queue about every two seconds.
const MEMORY: Duration = Duration::from_secs(3);

/// The signs that a replica's links are full.
#[derive(Clone, Copy, Debug)]
pub struct Congestion {
    /// How much longer than usual most round trips take.
    pub queue: Duration,
    /// The longest of them.
    pub round_trip: Duration,
    /// Most links have also lost so much that the transport has capped them.
    pub is_dropping: bool,
}

#[derive(Debug, Default)]
pub(super) struct Watch {
    /// The present signs, and since when there have been any.
    signs: Option<(Congestion, Duration)>,
    blind_until: Duration,
    crowded_at: Option<Duration>,
}

impl Watch {
    pub fn forgive(&mut self, now: Duration, stall: Duration) {
        if stall >= STALL_MIN {
            self.blind_until = now + BLIND_AFTER_STALL;
        }
    }

    pub fn tick<'a>(&mut self, now: Duration, links: impl Iterator<Item = &'a Link> + Clone) {
        let half = links.clone().count() / 2;
        let mut queues: Vec<_> = links.clone().filter(|link| link.is_full()).map(Link::queue).collect();
        queues.sort_by(|a, b| b.cmp(a));
        self.signs = queues.get(half).filter(|_| now >= self.blind_until).map(|&queue| {
            let round_trip = links.clone().filter_map(Link::round_trip).max().unwrap_or_default();
            let is_dropping = links.filter(|link| link.capacity_bytes_per_s.is_some()).count() > half;
            (Congestion { queue, round_trip, is_dropping }, self.signs.map_or(now, |(_, since)| since))
        });
        if self.signs.is_some_and(|(_, since)| now >= since + CROWDED_AFTER) {
            self.crowded_at = Some(now);
        }
    }

    pub fn handle_overload(&mut self, now: Duration) {
        self.crowded_at = Some(now);
    }

    pub fn congestion(&self) -> Option<Congestion> {
        self.signs.map(|(congestion, _)| congestion)
    }

    /// Whether the links have lately been full for more than a moment.
    pub fn is_crowded(&self, now: Duration) -> bool {
        self.crowded_at.is_some_and(|at| now < at + MEMORY)
    }
}
