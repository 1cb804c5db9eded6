//! Shares our site's downlink among the peers that send to it.
//!
//! Each sender knows only its own link, so after an outage all six would send their backlogs at the whole downlink's
//! rate, and overflow it for a round trip. The receiver alone sees the sum. So each report carries a *grant*, which is
//! the rate up to which that sender may add what can wait. Together the grants are a little more than the most that
//! has ever arrived, so that the rate can grow, and the senders' own estimates have time to notice a queue:
//!
//! ```text
//! headroom = GAIN × peak − all inflow
//! grant    = its inflow + headroom × (its share of the inflow + 1 / senders) / 2
//! ```

use std::collections::BTreeMap;
use std::time::Duration;

/// Arrivals are summed over windows of this length, and the inflow is averaged over this many of them.
const WINDOW: Duration = Duration::from_millis(15);
const AVERAGED_WINDOWS: f64 = 6.0;
const GAIN: f64 = 1.1;
const DRAIN_TIME: Duration = Duration::from_millis(400);

pub struct Downlink<P> {
    senders: BTreeMap<P, Sender>,
    window_began: Duration,
    /// In bytes a second.
    peak: f64,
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
        Self { senders: BTreeMap::new(), window_began: Duration::ZERO, peak: 0.0, has_been_full: false }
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

    pub fn forget(&mut self, sender: P) {
        self.senders.remove(&sender);
    }

    /// In bytes a second.
    pub fn grant(&self, to: P, queue_micros: u32) -> f64 {
        let inflow = self.senders.get(&to).map_or(0.0, |sender| sender.inflow);
        let all: f64 = self.senders.values().map(|sender| sender.inflow).sum();
        let share = (inflow / all.max(1.0) + 1.0 / self.senders.len().max(1) as f64) / 2.0;
        let total = match Duration::from_micros(queue_micros.into()) {
            queue if queue > WINDOW => all * (1.0 - queue.div_duration_f64(DRAIN_TIME)).max(0.7),
            _ => self.peak * if self.has_been_full { GAIN } else { 2.0 },
        };
        (inflow + (total - all) * share).max(0.0)
    }

    /// The part of these senders' queues that is in the downlink: what more than half of them meet, while we
    /// press against it. Otherwise their own links must all be thin.
    pub fn queue_micros(&mut self, mut queues: Vec<i64>) -> u32 {
        let inflow: f64 = self.senders.values().map(|sender| sender.inflow).sum();
        if queues.len() < 2
            || inflow < self.peak / if crate::knob("PRESS") > 0.0 { crate::knob("PRESS") } else { 3.0 }
        {
            return 0;
        }
        queues.sort();
        let micros = queues[(queues.len() - 1) / 2].clamp(0, u32::MAX.into()) as u32;
        self.has_been_full |= u128::from(micros) > WINDOW.as_micros() && inflow > self.peak * 0.7;
        micros
    }

    fn end_window(&mut self, now: Duration) {
        let (length, mut all) = (now - std::mem::replace(&mut self.window_began, now), 0.0);
        for sender in self.senders.values_mut() {
            // What we read after a stall of our own did not arrive faster than it was sent.
            let sent_over =
                sender.stamps.take().map_or(0, |(first, last)| (last.wrapping_sub(first) as i32).max(0));
            let seconds = length.as_secs_f64().max(f64::from(sent_over) / 1e6);
            let rate = std::mem::take(&mut sender.bytes) as f64 / seconds;
            sender.inflow += (rate - sender.inflow) / AVERAGED_WINDOWS;
            all += rate;
        }
        self.peak = self.peak.max(all);
    }
}
