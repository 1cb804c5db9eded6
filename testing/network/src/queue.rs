//! A drop-tail queue in front of a wire of limited capacity.

use std::time::Duration;

use crate::{Dropped, Time};

/// A queue holds what its wire can send in this time, and drops the rest.
pub const QUEUE_TIME_MAX: Duration = Duration::from_millis(100);

/// The queue stores no packets, only the time at which the wire will have sent them all.
#[derive(Clone, Debug)]
pub struct Queue {
    /// `None` is a wire of unlimited capacity.
    bytes_per_s: Option<f64>,
    idle_at: Time,
    last_entry: Time,
}

impl Queue {
    pub fn new(bytes_per_s: Option<f64>) -> Queue {
        Queue { bytes_per_s, idle_at: Time::ZERO, last_entry: Time::ZERO }
    }

    /// How long a packet that entered at `now` would wait for the wire.
    pub fn wait(&self, now: Time) -> Duration {
        self.idle_at.saturating_sub(self.entry(now))
    }

    /// When a packet that was sent at `sent` enters the queue. On the real clock a caller may report a packet
    /// late, after another thread has reported a later one. The time between the two must not be mistaken
    /// for a backlog, so a packet enters no earlier than the one before it.
    pub fn entry(&self, sent: Time) -> Time {
        sent.max(self.last_entry)
    }

    /// The packets that are already queued keep the departure times that they were given.
    pub(crate) fn set_capacity(&mut self, bytes_per_s: Option<f64>) {
        self.bytes_per_s = bytes_per_s;
    }

    /// Adds a packet, and returns when its last byte has left.
    pub(crate) fn push(&mut self, now: Time, bytes: usize) -> Result<Time, Dropped> {
        if self.wait(now) > QUEUE_TIME_MAX {
            return Err(Dropped::QueueFull);
        }
        let on_wire_ns = self.bytes_per_s.map_or(0.0, |rate| bytes as f64 * 1e9 / rate + 0.5);
        self.last_entry = self.entry(now);
        self.idle_at = self.idle_at.max(self.last_entry) + Duration::from_nanos(on_wire_ns as u64);
        Ok(self.idle_at)
    }
}
