//! The events that the engine's threads count and time.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use quorumline_replica::BadInput;
use quorumline_replica::consensus::Malformed;

pub struct Metrics {
    pub wait_seconds: Histogram,
    /// The histogram's count and sum, which it does not show.
    waits: Mutex<(u64, Duration)>,
    pub turn_seconds: Histogram,
    pub wal_sync_seconds: Histogram,
    pub checkpoint_seconds: Histogram,
    pub applying_seconds: Counter<f64, AtomicU64>,
    pub bursts_dropped: Counter,
    pub messages_malformed: Counter,
    pub messages_conflicting: Counter,
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            wait_seconds: Histogram::new(exponential_buckets(0.002, 2_f64.sqrt(), 28)),
            waits: Mutex::default(),
            turn_seconds: Histogram::new(exponential_buckets(0.000_01, 4.0, 10)),
            wal_sync_seconds: Histogram::new(exponential_buckets(0.000_25, 2.0, 16)),
            checkpoint_seconds: Histogram::new(exponential_buckets(0.001, 2.0, 16)),
            applying_seconds: Counter::default(),
            bursts_dropped: Counter::default(),
            messages_malformed: Counter::default(),
            messages_conflicting: Counter::default(),
        }
    }
}

impl Metrics {
    pub fn observe_wait(&self, wait: Duration) {
        self.wait_seconds.observe(wait.as_secs_f64());
        let (count, sum) = &mut *self.waits.lock();
        *count += 1;
        *sum += wait;
    }

    /// The counter for messages that were refused for this reason.
    pub fn bad_messages(&self, reason: &BadInput) -> &Counter {
        match reason {
            BadInput::Message(Malformed::Conflict) => &self.messages_conflicting,
            _ => &self.messages_malformed,
        }
    }

    pub fn waits(&self) -> (u64, Duration) {
        *self.waits.lock()
    }
}
