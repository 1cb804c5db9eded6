//! The wire that all of our links leave by. It has the same estimate and pacer as a link.

use std::time::Duration;

use super::budget::{SiteBudget, x};
use super::common::Common;
use crate::capacity::Capacity;
use crate::link::Link;
use crate::rate::{Budget, LEAD, Load, Pacer, Sample, Tier};

pub struct Uplink<P> {
    pacer: Pacer,
    common: Common<P>,
    is_limited: bool,
    budget: SiteBudget<P>,
    /// How many links take turns at it, or `None` while it is not measured, and so holds nothing back.
    sharers: Option<usize>,
}

impl<P> Default for Uplink<P> {
    fn default() -> Self {
        Self { pacer: Pacer::default(), common: Common::default(), budget: SiteBudget::default(), is_limited: false, sharers: None }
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

    /// The budget is the uplink's grant: all that a receiver's grant limits on a link, it limits on the uplink.
    pub fn review_budget(&mut self, now: Duration) {
        let bytes_per_s = self.budget.bytes_per_s(now);
        self.pacer.estimate.handle_grant(bytes_per_s, bytes_per_s);
        self.pacer.estimate.ceiling = self.budget.ceiling_bytes_per_s(now);
        self.is_limited = bytes_per_s.is_finite();
    }

    pub fn turn_spacing(&self, now: Duration) -> Duration {
        self.budget.turn_spacing(now)
    }

    pub fn handle_probed(&mut self, bytes_per_s: f64) {
        self.pacer.estimate.handle_probed(bytes_per_s);
    }

    pub fn handle_sent(&mut self, now: Duration, bytes: usize) {
        self.common.handle_sent(now, bytes);
        if self.pacer().is_some() {
            self.pacer.handle_sent(now, bytes);
        }
    }

    /// Takes a sample from one of so many `links` that are heard.
    pub fn handle_sample(&mut self, now: Duration, link: P, sample: Sample, links: usize) {
        self.budget.handle_sample(now, link, sample, links);
        if let Some(sample) = self.common.handle_sample(link, sample, links) {
            self.pacer.handle_sample(now, if self.is_to_blame() { sample } else { sample.unhindered() });
            // After a fault all links have a backlog at once, and only the median link's report would show the overflow.
            self.pacer.estimate.drop_untested_growth();
        }
    }

    /// The next sample for this link's own estimate, without what the uplink is to blame for.
    pub fn poll_sample(&mut self, link: P) -> Option<Sample> {
        if !self.is_to_blame() {
            let sample = self.common.poll_whole(link)?;
            let bytes = if self.budget.is_on_trial() || (self.is_limited && x("X_SHIELD", 1.0) > 0.0) { sample.sent_bytes } else { sample.bytes };
            return Some(Sample { bytes, ..sample });
        }
        // While the uplink's queue leaps or drops packets, it is not known how much of that each link has met.
        let sample = self.common.poll_own(link)?;
        Some(if self.pacer.estimate.is_overflowing() { sample.unhindered() } else { sample })
    }

    pub fn forget(&mut self, link: P) {
        self.common.forget(link);
        self.budget.forget(link);
    }

    /// What one link may send in its turn.
    pub fn budget(&self, now: Duration) -> Budget {
        let Some(pacer) = self.pacer() else { return Budget::UNLIMITED };
        let lead = LEAD.max(self.turn_spacing(now));
        let turn = LEAD.max(2 * self.turn_spacing(now));
        pacer.budget(now, lead).at_most(1 + (self.share_bytes_per_s() * turn.as_secs_f64()) as usize)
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
