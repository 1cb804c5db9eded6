//! What one peer has asked of our lanes: relays, which flow freely, and repairs, which are paced.
//!
//! Both yield to our own lane. A relay into a full link would only make our lane trail too, and so
//! call for more relays: the cluster would fill its links with copies and commit nothing.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use quorumline_agreement::{Lanes, Prefix};

use crate::peers::Link;

/// A relay starts with what arrived this much more than a round trip ago. The rest is repair.
const RELAY_BACKLOG: Duration = Duration::from_millis(100);
/// Repairs start at the rate of live traffic or at this, whichever is more.
const REPAIR_START_BYTES_PER_S: f64 = 2e6;
const REPAIR_BYTES_PER_S: Range<f64> = 5e5..1e8;
/// How much of the rate may be spent at once.
const BURST_S: f64 = 0.05;
/// How fast the rate grows while the link shows no queue, and shrinks while it does.
const GROWTH_PER_S: f64 = 1.5;
const SHRINK_PER_S: f64 = 2.5;

#[derive(Debug, Default)]
pub(crate) struct Supply {
    /// Each relayed lane, as far as the peer has it or we have sent it.
    relays: Vec<Prefix>,
    bytes_per_s: f64,
    allowance: f64,
    refilled_at: Duration,
}

impl Supply {
    pub fn set_relays(&mut self, wanted: &[Prefix]) {
        let resume = |prefix: &Prefix| {
            self.relays.iter().filter(|old| old.run == prefix.run).fold(*prefix, |a, b| a.max(*b))
        };
        self.relays = wanted.iter().map(resume).collect();
    }

    /// A relay that must wait for room is no work, or we would fill the link with bare statuses.
    pub fn has_work(&self, lanes: &Lanes, link: &Link) -> bool {
        let has_news =
            |relay: &Prefix| lanes.get(relay.run).is_some_and(|lane| lane.from(relay.count).next().is_some());
        self.relays.iter().any(has_news) && link.has_room()
    }

    pub fn relay(&mut self, now: Duration, lanes: &Lanes, link: &Link, out: &mut Vec<Bytes>) {
        let oldest = now.saturating_sub(link.round_trip().unwrap_or_default() + RELAY_BACKLOG);
        for relay in self.relays.iter_mut().filter(|_| link.has_room()) {
            let Some(lane) = lanes.get(relay.run) else { continue };
            for (index, held) in lane.from(relay.count) {
                out.extend((held.arrived_at() >= oldest).then(|| held.message().clone()));
                relay.count = index + 1;
            }
        }
    }

    pub fn repair(&mut self, mut next: impl FnMut() -> Option<Bytes>, out: &mut Vec<Bytes>) {
        while self.allowance > 0.0 {
            let Some(batch) = next() else { break };
            self.allowance -= batch.len() as f64;
            out.push(batch);
        }
    }

    /// Repairs must not queue ahead of live traffic, so they slow down when the round trip grows.
    pub fn refill(&mut self, now: Duration, link: &Link, live_bytes_per_s: f64) {
        let elapsed_s = now.saturating_sub(self.refilled_at).as_secs_f64().min(1.0);
        self.refilled_at = now;
        let start = live_bytes_per_s.max(REPAIR_START_BYTES_PER_S);
        let rate = match (self.allowance <= 0.0, link.is_queueing()) {
            _ if self.bytes_per_s == 0.0 => start,
            (true, true) => self.bytes_per_s / (1.0 + SHRINK_PER_S * elapsed_s),
            (true, false) => self.bytes_per_s * (1.0 + GROWTH_PER_S * elapsed_s),
            (false, _) if link.is_crowded => self.bytes_per_s.min(REPAIR_START_BYTES_PER_S),
            (false, _) => self.bytes_per_s + (start - self.bytes_per_s) * elapsed_s,
        };
        let rate = rate.clamp(REPAIR_BYTES_PER_S.start, REPAIR_BYTES_PER_S.end);
        self.bytes_per_s = link.capacity_bytes_per_s.map_or(rate, |capacity| rate.min(capacity));
        self.allowance = (self.allowance + self.bytes_per_s * elapsed_s).min(self.bytes_per_s * BURST_S);
    }
}
