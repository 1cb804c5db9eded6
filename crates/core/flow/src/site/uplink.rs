//! The wire that all of our links leave by. It has the same estimate and pacer as a link.

use std::time::Duration;

use super::common::Common;
use crate::capacity::Capacity;
use crate::link::Link;
use crate::rate::{Budget, LEAD, Load, Pacer, Sample, Tier};

/// While the links send in turns, one with a backlog may take this many times its equal share.
const TURNS_OF_BACKLOG: u32 = 3;

pub struct Uplink<P> {
    pacer: Pacer,
    common: Common<P>,
    /// How many links take turns at it, or `None` while it is not measured, and so holds nothing back.
    sharers: Option<usize>,
}

impl<P> Default for Uplink<P> {
    fn default() -> Self {
        Self { pacer: Pacer::default(), common: Common::default(), sharers: None }
    }
}

impl<P: Copy + Ord> Uplink<P> {
    pub fn set_sharers(&mut self, links: Option<usize>) {
        self.sharers = links.map(|links| links.max(1));
    }

    /// The pacer, if it is in force.
    pub fn pacer(&self) -> Option<&Pacer> {
        self.sharers.and(Some(&self.pacer))
    }

    pub fn handle_policed(&mut self, now: Duration, bytes_per_s: f64) {
        self.pacer.estimate.handle_policed(now, Some(bytes_per_s));
    }

    pub fn handle_probed(&mut self, bytes_per_s: f64) {
        self.pacer.estimate.handle_probed(bytes_per_s);
    }

    pub fn handle_smaller_mtu(&mut self) {
        self.pacer.estimate.handle_smaller_mtu();
    }

    pub fn handle_sent(&mut self, now: Duration, bytes: usize) {
        self.common.handle_sent(now, bytes);
        if self.pacer().is_some() {
            self.pacer.handle_sent(now, bytes);
        }
    }

    /// Takes a sample from one of so many `links` that are heard.
    pub fn handle_sample(&mut self, now: Duration, link: P, sample: Sample, links: usize) {
        if let Some(sample) = self.common.handle_sample(link, sample, links) {
            self.pacer.handle_sample(now, if self.is_to_blame() { sample } else { sample.unhindered() });
            // After a fault all links have a backlog at once, and only the median link's report would show the overflow.
            self.pacer.estimate.drop_untested_growth();
        }
    }

    /// The next sample for this link's own estimate, without what the uplink is to blame for.
    pub fn poll_sample(&mut self, link: P) -> Option<Sample> {
        if !self.is_to_blame() {
            return self.common.poll_whole(link);
        }
        // While the uplink's queue leaps or drops packets, it is not known how much of that each link has met.
        let sample = self.common.poll_own(link)?;
        Some(if self.pacer.estimate.is_overflowing() { sample.unhindered() } else { sample })
    }

    pub fn forget(&mut self, link: P) {
        self.common.forget(link);
    }

    /// What one link may send in its turn.
    pub fn budget(&self, now: Duration, turn: Duration) -> Budget {
        let Some(pacer) = self.pacer() else { return Budget::UNLIMITED };
        let bytes = self.share_bytes_per_s() * (LEAD + TURNS_OF_BACKLOG * turn).as_secs_f64();
        pacer.budget(now, LEAD + turn / 2).at_most(1 + bytes as usize)
    }

    /// What this link could take now, if the others took their turns too.
    pub fn capacity(&self, now: Duration, link: &Link) -> Capacity {
        let own = link.capacity(now);
        let Some(pacer) = self.pacer() else { return own };
        let spare_bytes = pacer.budget(now, 2 * LEAD).of(Tier::Spare).div_ceil(self.sharers.unwrap_or(1));
        Capacity {
            wait: own.wait.max(pacer.busy_for(now)),
            bytes_per_s: own.bytes_per_s.min(link.pulled_share() * self.share_bytes_per_s()),
            uplink_bytes_per_s: link.pulled_share() * pacer.estimate.capacity_bytes_per_s(),
            spare_bytes: own.spare_bytes.min(spare_bytes),
            ..own
        }
    }

    pub fn load(&self) -> Load {
        self.pacer().map_or(Load::NONE, |pacer| pacer.estimate.load())
    }

    fn share_bytes_per_s(&self) -> f64 {
        self.pacer.estimate.capacity_bytes_per_s() / self.sharers.unwrap_or(1) as f64
    }

    /// Whether a queue common to the links is attributed to the uplink. Links that are all slow also show a common
    /// queue. So the uplink is blamed only while we send near its rate, and then until the queue that caused its cut
    /// has drained. Otherwise the uplink and the links would take turns cutting their rates for the same queue.
    fn is_to_blame(&self) -> bool {
        self.sharers > Some(1) && (self.pacer.estimate.is_pressed() || self.pacer.estimate.has_paid_queue())
    }
}
