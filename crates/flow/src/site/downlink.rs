//! Shares our site's downlink among the peers that send to it.
//!
//! Each sender knows only its own link, so after an outage all six would send repairs, relays and backlogs at the
//! whole downlink's rate, and overflow it. The receiver alone sees the sum. So each report carries a *grant*: the
//! rate up to which that sender may add anything to its own lane. Together the grants are a little more than the most
//! that has ever arrived, so that the rate can grow, and less than what is arriving while a queue stands:
//!
//! ```text
//! total = gain × peak                                  without a queue
//!         all inflow × (1 − queue / DRAIN_TIME)        with one
//! grant = its inflow + (total − all inflow) × (its share of the inflow + 1 / senders) / 2
//! ```

use std::collections::BTreeMap;
use std::time::Duration;

/// Arrivals are summed over windows of this length. A queue counts once it is longer than one window.
const WINDOW: Duration = Duration::from_millis(15);
/// The gain until the downlink has first been full, and from then on.
const GAINS: [f64; 2] = [2.0, 1.1];
/// A queue is drained over this long, which is more than a round trip. The inflow is averaged over a quarter of it.
const DRAIN_TIME: Duration = Duration::from_millis(400);

pub struct Downlink<P> {
    senders: BTreeMap<P, Sender>,
    window_began: Duration,
    /// The most that has arrived in one window, and the sum of the grants. All rates are in bytes a second.
    peak: f64,
    total: f64,
    has_been_full: bool,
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
            total: 0.0,
            has_been_full: false,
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
    /// The downlink's queue is what more than half of them meet, so a minority of thin links cannot cut the others'
    /// grants. If far less than the peak is arriving, their own links must all be thin, and they see to that themselves.
    pub fn handle_queues(&mut self, mut queues: Vec<Duration>) {
        queues.sort();
        let inflow = self.inflow();
        let queue = queues.get(queues.len().saturating_sub(1) / 2).filter(|_| queues.len() > 1);
        self.total = match queue.filter(|queue| **queue > WINDOW && inflow > self.peak / 3.0) {
            Some(queue) => {
                self.has_been_full |= inflow > 0.7 * self.peak;
                inflow * (1.0 - queue.div_duration_f64(DRAIN_TIME)).max(0.7)
            }
            None => self.peak * GAINS[usize::from(self.has_been_full)],
        };
    }

    pub fn forget(&mut self, sender: P) {
        self.senders.remove(&sender);
    }

    pub fn grant(&self, to: P) -> f64 {
        // A lone sender sees the whole downlink for itself.
        if self.senders.len() < 2 {
            return f64::INFINITY;
        }
        let (own, all) = (self.senders.get(&to).map_or(0.0, |sender| sender.inflow), self.inflow());
        let share = (own / all.max(1.0) + 1.0 / self.senders.len() as f64) / 2.0;
        (own + (self.total - all) * share).max(0.0)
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
    }
}
