//! Shares our site's downlink among the peers that send to it.
//!
//! Each sender knows only its own link. After an outage all six would send their backlogs at the whole downlink's rate and
//! overflow it, and a lane with holes is of no use until they are repaired. The receiver alone sees the sum. So each
//! report carries a [`Grant`] of two rates, and the sender does not take the downlink's queue for its own link's.
//!
//! What can wait gives way first, and together stays below the downlink's rate. The lanes get more than that, so that
//! one of them can leap, but so little more that the queue of one round trip fits an ordinary buffer:
//!
//! ```text
//!            without a queue                           with one
//! extra      grows slowly up to EXTRA_GAIN × peak      inflow × (1 − queue / DRAIN_TIME)
//! needed     NEEDED_GAIN × extra                       inflow × (1 − (queue − NEEDED_QUEUE) / DRAIN_TIME)
//!
//! a sender's part = its inflow + (the total − all inflow) × (its share of the inflow + 1 / senders) / 2
//! ```

use std::collections::BTreeMap;
use std::time::Duration;

use crate::rate::{BACKOFF, GROWTH_TIME_S, Grant, UNPROVEN_GAIN};

/// Arrivals are summed over windows of this length. A queue counts once it is longer than one window.
const WINDOW: Duration = Duration::from_millis(15);
/// A queue is drained over this long, which is more than a round trip. The inflow is averaged over a quarter of it.
const DRAIN_TIME: Duration = Duration::from_millis(400);
const NEEDED_GAIN: f64 = 1.4;
const NEEDED_QUEUE: Duration = Duration::from_millis(50);

pub struct Downlink<P> {
    senders: BTreeMap<P, Sender>,
    window_began: Duration,
    /// The most that has arrived in one window. All rates are in bytes a second.
    peak: f64,
    /// A queue has stood while that much was arriving, so the peak is the downlink's rate and not only our demand.
    has_been_full: bool,
    /// The sum of the grants for what can wait.
    extra: f64,
    queue: Duration,
    /// The longest queue in this window and in each of the two before, which is the time that a report covers.
    longest_queues: [Duration; 3],
}

#[derive(Default)]
struct Sender {
    /// What has arrived in this window, and the stamps of the first and the last of it.
    bytes: usize,
    stamps: Option<(u32, u32)>,
    inflow: f64,
}

impl<P> Default for Downlink<P> {
    fn default() -> Self {
        Self {
            senders: BTreeMap::new(),
            window_began: Duration::ZERO,
            peak: 0.0,
            has_been_full: false,
            extra: 0.0,
            queue: Duration::ZERO,
            longest_queues: Default::default(),
        }
    }
}

impl<P: Copy + Ord> Downlink<P> {
    pub fn handle_datagram(&mut self, arrived_at: Duration, from: P, stamp: u32, bytes: usize) {
        if arrived_at >= self.window_began + WINDOW {
            self.end_window(arrived_at);
        }
        let sender = self.senders.entry(from).or_default();
        sender.bytes += bytes;
        sender.stamps = Some((sender.stamps.map_or(stamp, |(first, _)| first), stamp));
    }

    /// Takes the queues that the senders' newest datagrams have met.
    ///
    /// The downlink's queue is what three quarters of them meet, so a minority of thin links cannot cut the others'
    /// grants. If less than half of the peak is arriving, their own links must all be thin, and they see to that themselves.
    pub fn handle_queues(&mut self, mut queues: Vec<Duration>) {
        queues.sort();
        let inflow = self.inflow();
        let is_ours = queues.len() > 1 && inflow > self.peak / 2.0;
        self.queue = if is_ours { queues[queues.len() / 4] } else { Duration::ZERO };
        self.longest_queues[0] = self.longest_queues[0].max(self.queue);
        if self.queue > WINDOW {
            self.has_been_full |= inflow > 0.7 * self.peak;
            self.extra = self.extra.min(self.draining_to(Duration::ZERO));
        }
    }

    pub fn forget(&mut self, sender: P) {
        self.senders.remove(&sender);
    }

    pub fn grant(&self, to: P) -> Grant {
        // A lone sender sees the whole downlink for itself.
        if self.senders.len() < 2 {
            return Grant::UNLIMITED;
        }
        let (own, all) = (self.senders.get(&to).map_or(0.0, |sender| sender.inflow), self.inflow());
        let equal_share = 1.0 / self.senders.len() as f64;
        let part = |total: f64| (own + (total - all) * (own / all.max(1.0) + equal_share) / 2.0).max(0.0);
        let needed = match (self.has_been_full, self.queue > WINDOW) {
            _ if crate::k("NOLG") => f64::INFINITY, // DBG
            (false, _) => f64::INFINITY,
            (true, false) => NEEDED_GAIN * self.extra,
            (true, true) => self.draining_to(NEEDED_QUEUE),
        };
        Grant {
            // A sender that takes less than an equal share is not the cause of any queue.
            needed_bytes_per_s: part(needed).max(equal_share * self.extra),
            extra_bytes_per_s: part(self.extra),
            queue: self.longest_queues.into_iter().max().filter(|_| self.has_been_full).unwrap_or_default(),
        }
    }

    fn inflow(&self) -> f64 {
        self.senders.values().map(|sender| sender.inflow).sum()
    }

    /// The inflow at which the queue would have this length after [`DRAIN_TIME`].
    fn draining_to(&self, target: Duration) -> f64 {
        let excess_s = self.queue.as_secs_f64() - target.as_secs_f64();
        self.inflow() * (1.0 - excess_s / DRAIN_TIME.as_secs_f64()).max(0.7)
    }

    fn end_window(&mut self, now: Duration) {
        let (length, mut all) = (now - std::mem::replace(&mut self.window_began, now), 0.0);
        for sender in self.senders.values_mut() {
            // What we read after a stall of our own did not arrive faster than it was sent.
            let sent_over =
                sender.stamps.take().map_or(0, |(first, last)| (last.wrapping_sub(first) as i32).max(0));
            let seconds = length.as_secs_f64().max(f64::from(sent_over) / 1e6);
            let rate = std::mem::take(&mut sender.bytes) as f64 / seconds;
            sender.inflow += (rate - sender.inflow) * WINDOW.div_duration_f64(DRAIN_TIME / 4);
            all += rate;
        }
        self.peak = self.peak.max(all);
        self.longest_queues = [Duration::ZERO, self.longest_queues[0], self.longest_queues[1]];
        if !self.has_been_full && self.queue <= WINDOW {
            self.extra = UNPROVEN_GAIN * self.peak;
        } else if self.queue <= WINDOW {
            let grown = self.extra * (1.0 + length.as_secs_f64() / GROWTH_TIME_S);
            self.extra = grown.max(self.inflow()).min(BACKOFF * self.peak);
        }
    }
}
#[rustfmt::skip] impl<P: Copy + Ord> Downlink<P> { pub fn dbg(&self) -> String { format!("q{:<3} in{:<3.0} t{:<3.0} pk{:<3.0}{}", self.queue.as_millis(), self.inflow() / 125e3, self.extra / 125e3, self.peak / 125e3, if self.has_been_full { "F" } else { " " }) } } // DBG
