//! Three token buckets, at the three rates of an [`Estimate`]. Each is kept as the time at which it will be empty.

use std::time::Duration;

use super::estimate::Estimate;
use super::sample::Sample;

/// How far ahead of the wire we run, so that a late timer does not leave it idle.
pub const LEAD: Duration = Duration::from_millis(5);
/// The limit on a pacer's debt, beyond one message. Statuses bypass the pacer and may exceed an estimate that is too
/// low. Without a limit, their debt would block the lane long after the estimate had recovered.
const DEBT_MAX: Duration = Duration::from_secs(1);
/// However far the urgent classes have exceeded the spare rate, the rest waits no longer than this after them.
const SPARE_DEBT_MAX: Duration = Duration::from_millis(250);
/// Statuses and repairs take about 1.5 Mbit/s of a link, which matters only below this rate of 40 Mbit/s.
const SCARCE_BYTES_PER_S: f64 = 5e6;

/// Which of the three rates some traffic must keep to. Each is at most the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tier {
    /// The capacity, for what must arrive in any case: the lane, and the packets of it that were lost.
    Needed,
    /// The receiver's grant, for repairs and relays. These replace lost or delayed batches, and so may be duplicates.
    Extra,
    /// The spare rate, for what can wait.
    Spare,
}

/// What a report tells one sender of the receiver's downlink.
#[derive(Clone, Copy, Debug)]
pub struct Grant {
    /// The rate up to which the sender may add repairs and relays to its own lane.
    pub bytes_per_s: f64,
    /// The same for what can wait. It is no higher.
    pub spare_bytes_per_s: f64,
    /// The part of the link's queue that the report leaves out.
    pub hidden_queue: Duration,
}

impl Grant {
    pub const UNLIMITED: Self =
        Self { bytes_per_s: f64::INFINITY, spare_bytes_per_s: f64::INFINITY, hidden_queue: Duration::ZERO };
}

/// How many bytes of each tier may be sent now. A message of any size may begin while some are left.
#[derive(Clone, Copy, Debug)]
pub struct Budget([usize; 3]);

impl Budget {
    pub const UNLIMITED: Self = Self([usize::MAX; 3]);

    pub fn of(&self, tier: Tier) -> usize {
        self.0[tier as usize]
    }

    pub fn min(self, other: Self) -> Self {
        Self(std::array::from_fn(|tier| self.0[tier].min(other.0[tier])))
    }

    pub fn at_most(self, bytes: usize) -> Self {
        self.min(Self([bytes, usize::MAX, usize::MAX]))
    }

    pub fn spend(&mut self, bytes: usize) {
        self.0 = self.0.map(|left| left.saturating_sub(bytes));
    }
}

#[derive(Default)]
pub struct Pacer {
    pub estimate: Estimate,
    /// When all that was sent will have left, at the rate of each tier.
    busy_until: [Duration; 3],
}

impl Pacer {
    pub fn handle_sample(&mut self, now: Duration, sample: Sample) {
        let [all, rest] = self.estimate.handle_sample(now, sample).map(Duration::from_secs_f64);
        self.pause(now, [all, Duration::ZERO, rest]);
    }

    /// Counts packets that were sent, with their headers and repairs.
    pub fn handle_sent(&mut self, now: Duration, bytes: usize) {
        self.pause(now, self.estimate.rates().map(|bytes_per_s| time_for(bytes, bytes_per_s)));
    }

    /// What fits if we run this far ahead of the wire.
    pub fn budget(&self, now: Duration, lead: Duration) -> Budget {
        let rates = self.estimate.rates();
        let time = |tier: usize| (now + lead).saturating_sub(self.busy_until[tier].max(now));
        Budget(std::array::from_fn(|tier| (time(tier).as_secs_f64() * rates[tier]) as usize))
    }

    /// When half of this tier's budget will be back.
    pub fn ready_at(&self, tier: Tier) -> Duration {
        self.busy_until[0].max(self.busy_until[tier as usize]).saturating_sub(LEAD / 2)
    }

    /// Whether we have been sending more than the grant for a while, though nothing that needs one was added.
    pub fn is_past_grant(&self, now: Duration) -> bool {
        self.busy_until[Tier::Extra as usize] > self.busy_until[0].max(now) + SPARE_DEBT_MAX / 2
    }

    /// Whether we have used up the spare rate, and that is so low that statuses and repairs are a fair part of it.
    pub fn is_rationed(&self, now: Duration) -> bool {
        self.budget(now, LEAD).of(Tier::Spare) == 0 && self.estimate.spare_bytes_per_s() < SCARCE_BYTES_PER_S
    }

    pub fn busy_for(&self, now: Duration) -> Duration {
        self.busy_until[0].saturating_sub(now)
    }

    fn pause(&mut self, now: Duration, pauses: [Duration; 3]) {
        for (tier, until) in self.busy_until.iter_mut().enumerate() {
            let most = match tier {
                0 => (now + DEBT_MAX + pauses[tier]).max(*until),
                _ => now + SPARE_DEBT_MAX,
            };
            *until = (now.max(*until) + pauses[tier]).min(most);
        }
    }
}

pub fn time_for(bytes: usize, bytes_per_s: f64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / bytes_per_s)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_uplink_that_carried_more_than_its_estimate_is_soon_open_again() {
        let mut pacer = Pacer::default();
        pacer.estimate.handle_probed(50e3);
        // For a minute, statuses alone are ten times the estimate.
        let times = (0..6000).map(|step| Duration::from_millis(10 * step));
        times.for_each(|now| pacer.handle_sent(now, pacer.estimate.rates()[0] as usize / 10));
        assert!(pacer.budget(Duration::from_secs(62), LEAD).of(Tier::Needed) > 0);
    }
}
