//! What the network did, and how well: its own drops and lateness are counted apart from the scenario's.

use std::time::Duration;

use hdrhistogram::Histogram;
use quorumline_network::Counters;

use super::traffic::{KIND, Traffic};

#[derive(Clone, Default)]
pub struct Tally {
    pub packets: u64,
    /// All that replicas sent each other, delivered or not. Packets count with their headers.
    pub peer_bytes: u64,
    /// All that anyone sent between sites, and how much of that the network dropped.
    pub bytes: u64,
    pub dropped_bytes: u64,
    pub lost: u64,
    pub queue_full: u64,
    pub too_large: u64,
    pub policed: u64,
    /// Packets that the lab dropped because it could not keep up. No scenario asks for these.
    pub overrun: u64,
    pub lateness: Lateness,
}

impl Tally {
    /// Adds what one link counted, and what its relays did.
    pub(super) fn add(&mut self, link: &Counters, relays: &Tally) {
        let total = link.total();
        self.packets += total.packets;
        self.peer_bytes += link.of(KIND).bytes + link.of(Traffic::ReplicaToReplica.kind()).bytes;
        self.bytes += total.bytes;
        self.dropped_bytes += total.dropped_bytes;
        self.lost += total.lost + relays.lost;
        self.queue_full += total.queue_full;
        self.too_large += total.too_large;
        self.policed += total.policed;
        self.overrun += relays.overrun;
        self.lateness.0.add(&relays.lateness.0).expect("the histogram grows as needed");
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
