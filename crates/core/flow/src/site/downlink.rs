//! Shares our site's downlink among the peers that send to it.
//!
//! Each sender knows only its own link. After an outage all six would send repairs, relays and backlogs at the whole
//! downlink's rate, and overflow it. The receiver alone sees the sum. So each report carries a *grant*: the rate up to
//! which that sender may add anything to its own lane. Together the grants stay just below the downlink's rate:
//!
//! ```text
//! total = GRANTED_SHARE × peak, approached by a factor of e in GROWTH_TIME_S    without a queue
//!         max(all inflow × (1 − queue / DRAIN_TIME), KEPT_SHARE × peak)         with one
//! spare grant = its inflow + (total − all inflow) × (its share of the inflow + 1 / senders) / 2
//! grant       = max(spare grant, its inflow + (total − all inflow) / 2)
//! ```
//!
//! Every sender may have a backlog at once, so the spare grants add up to the total. But a lane that has lost its link is
//! relayed by only one or two, and must leap at once. So for repairs and relays each sender is offered half of what is free.
//!
//! Reports leave out the downlink's queue, because the grants control it. Otherwise each sender would cut its link's
//! rate to whatever it happened to be sending, and one sender's burst would slow the others' lanes for seconds.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::rate::{GROWTH_TIME_S, Grant, UNPROVEN_GAIN};

/// Arrivals are summed over windows of this length. A queue counts once it is longer than one window.
const WINDOW: Duration = Duration::from_millis(15);
/// A queue is drained over this long, which is more than a round trip. The inflow is averaged over a quarter of it.
const DRAIN_TIME: Duration = Duration::from_millis(400);
/// The most queueing delay that reports leave out. A longer queue means that the lanes alone overload the downlink, so
/// the excess is reported and the lanes slow down too.
const HIDDEN_QUEUE_MAX: Duration = Duration::from_millis(60);
/// While the queue is short, the grants keep at least this share of the peak. While this replica lags, its site's
/// subscribers fetch the log from other sites over the same downlink. If the grants yielded to that traffic, the
/// replica would never catch up and the subscribers would never return to it.
const KEPT_SHARE: f64 = 0.85;
/// Without a queue they reach this share. A catch-up gets only what the lanes leave of it, so each percent counts twice or more.
const GRANTED_SHARE: f64 = 0.95;

pub struct Downlink<P> {
    senders: BTreeMap<P, Sender>,
    window_began: Duration,
    /// The most that has arrived in one window. All rates are in bytes a second.
    peak: f64,
    /// A queue has stood while that much was arriving, so the peak is the downlink's rate and not only our demand.
    has_been_full: bool,
    /// The sum of the grants.
    total: f64,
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
            total: 0.0,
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
            let draining = inflow * (1.0 - self.queue.div_duration_f64(DRAIN_TIME)).max(0.7);
            let kept = if self.queue < HIDDEN_QUEUE_MAX { KEPT_SHARE * self.peak } else { 0.0 };
            self.total = self.total.min(draining).max(kept);
        }
    }

    pub fn forget(&mut self, sender: P) {
        self.senders.remove(&sender);
    }

    pub fn grant(&self, to: P) -> Grant {
        // A single sender needs no grant, since its link's estimate already covers the whole downlink.
        if self.senders.len() < 2 {
            return Grant::UNLIMITED;
        }
        let (own, all) = (self.senders.get(&to).map_or(0.0, |sender| sender.inflow), self.inflow());
        let share = (own / all.max(1.0) + 1.0 / self.senders.len() as f64) / 2.0;
        let free = self.total - all;
        let spare_bytes_per_s = (own + free * share).max(0.0);
        Grant {
            bytes_per_s: spare_bytes_per_s.max(own + free / 2.0),
            spare_bytes_per_s,
            hidden_queue: self.longest_queues.into_iter().max().unwrap_or_default().min(HIDDEN_QUEUE_MAX),
        }
    }

    pub fn bytes_per_s(&self) -> Option<f64> {
        self.has_been_full.then_some(self.peak)
    }

    fn inflow(&self) -> f64 {
        self.senders.values().map(|sender| sender.inflow).sum()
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
            self.total = UNPROVEN_GAIN * self.peak;
        } else if self.queue <= WINDOW {
            let grown = self.total * (1.0 + length.as_secs_f64() / GROWTH_TIME_S);
            self.total = grown.max(self.inflow()).min(GRANTED_SHARE * self.peak);
        }
    }
}
