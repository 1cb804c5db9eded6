//! When to stop sending, on a link whose spikes of delay end in an overflow.
//!
//! Whatever is sent during a spike arrives at once when it ends, and a queue takes only so much of that. No rate is low
//! enough to prevent the loss, since the burst grows with the spike. It tears a hole in every lane, and while spikes recur the
//! holes come faster than requests can fill them. So a link that has lost such a burst sends no batches while its reports are
//! overdue. The next burst is then only what left before the silence was noticed, however long the spike lasts.
//!
//! Other links go on sending, since a wire that takes the burst delivers it sooner than we could after the spike.

use std::collections::VecDeque;
use std::time::Duration;

/// A symbol is overdue once it is this much older than a round trip: the time to the next report, and two more that were lost.
const OVERDUE: Duration = Duration::from_millis(90);
/// The round trip is the least of so many reports. A spike lets few through, and a delay that lasts soon fills them all.
const REPORTS: usize = 8;
/// A link stays wary until it has had no spike for this long.
const MEMORY: Duration = Duration::from_secs(10);

/// What a report has shown of the end of a spike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Burst {
    Arrived,
    Overflowed,
}

#[derive(Default)]
pub struct Spikes {
    round_trips: VecDeque<Duration>,
    wary_until: Duration,
}

impl Spikes {
    pub fn handle_report(&mut self, now: Duration, round_trip: Duration, burst: Option<Burst>) {
        if self.round_trips.len() == REPORTS {
            self.round_trips.pop_front();
        }
        self.round_trips.push_back(round_trip);
        if burst.is_some_and(|burst| burst == Burst::Overflowed || now < self.wary_until) {
            self.wary_until = now + MEMORY;
        }
    }

    /// From sending a packet to the report that covers it, which waits for late ones.
    pub fn round_trip(&self) -> Option<Duration> {
        self.round_trips.iter().min().copied()
    }

    /// Until when to hold batches back if no report comes, given when the first symbol that none has covered was sent.
    pub fn hold_until(&self, now: Duration, unanswered_since: Option<Duration>) -> Option<Duration> {
        let due = unanswered_since? + self.round_trip()? + OVERDUE;
        (due..self.wary_until).contains(&now).then_some(self.wary_until)
    }
}
