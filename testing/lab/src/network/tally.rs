//! What the network did, and how well: its own drops and lateness are counted apart from the scenario's.

use std::time::Duration;

use hdrhistogram::Histogram;

use super::link::Dropped;

#[derive(Clone, Default)]
pub struct Tally {
    pub packets: u64,
    /// All that replicas sent each other, delivered or not. Datagrams count with their IP and UDP headers.
    pub peer_bytes: u64,
    pub lost: u64,
    pub queue_full: u64,
    pub too_large: u64,
    /// Packets that the lab dropped because it could not keep up. No scenario asks for these.
    pub overrun: u64,
    pub lateness: Lateness,
}

impl Tally {
    pub(super) fn count(&mut self, dropped: Dropped) {
        *match dropped {
            Dropped::Lost => &mut self.lost,
            Dropped::QueueFull => &mut self.queue_full,
            Dropped::TooLarge => &mut self.too_large,
        } += 1;
    }

    pub(super) fn add(&mut self, other: &Tally) {
        self.packets += other.packets;
        self.peer_bytes += other.peer_bytes;
        self.lost += other.lost;
        self.queue_full += other.queue_full;
        self.too_large += other.too_large;
        self.overrun += other.overrun;
        self.lateness.0.add(&other.lateness.0).expect("the histogram grows as needed");
    }
}

/// How long after their time things happened.
#[derive(Clone)]
pub struct Lateness(Histogram<u64>);

impl Default for Lateness {
    fn default() -> Lateness {
        Lateness(Histogram::new(2).expect("two digits are a valid precision"))
    }
}

impl Lateness {
    pub(super) fn record(&mut self, late: Duration) {
        self.0.record(late.as_micros() as u64).expect("the histogram grows as needed");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1e3
    }
}
