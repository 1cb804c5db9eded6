//! Tells a queue that overflows from a longer path.
//!
//! A queue that several flows keep full cannot grow, and does not go when one of them sends less. By its delay alone it
//! passes for part of the path, and a window that bore it would grow until the others had nothing left. But it drops
//! packets, and a longer path loses no more than the shorter one did.

/// A round trip that is this far above the least may have met a full queue.
const QUEUE_LONG_S: f64 = 0.04;
/// Each share of loss is taken over about this many bytes.
const MEMORY_BYTES: f64 = 150e3;
/// A queue overflows if it loses this share more than so many times what the path loses without it.
const EXCESS_LOSS: f64 = 0.02;
const LOSS_FACTOR: f64 = 3.0;
/// An overflow is remembered for this long, since it ends whenever we give way.
const MEMORY_S: f64 = 5.0;

#[derive(Clone)]
pub struct Overflow {
    least_s: f64,
    /// The bytes that were lately lost and sent: without a long queue, and with one.
    losses: [(f64, f64); 2],
    until_s: f64,
}

impl Default for Overflow {
    fn default() -> Self {
        Overflow { least_s: f64::INFINITY, losses: [(0.0, 1.0), (0.0, MEMORY_BYTES)], until_s: 0.0 }
    }
}

impl Overflow {
    pub fn observe(&mut self, now_s: f64, round_trip_s: f64, lost_bytes: u64, acknowledged_bytes: u64) {
        self.least_s = self.least_s.min(round_trip_s);
        let (is_queued, bytes) = (self.is_long(round_trip_s), (lost_bytes + acknowledged_bytes) as f64);
        let (kept, (lost, sent)) = ((-bytes / MEMORY_BYTES).exp(), &mut self.losses[usize::from(is_queued)]);
        (*lost, *sent) = (*lost * kept + lost_bytes as f64, *sent * kept + bytes);
        let [calm, queued] = self.losses.map(|(lost, sent)| lost / sent);
        if is_queued && lost_bytes > 0 && queued > LOSS_FACTOR * calm + EXCESS_LOSS {
            self.until_s = now_s + MEMORY_S;
        }
    }

    /// Whether this round trip was spent in a queue that has lately overflowed.
    pub fn explains(&self, now_s: f64, round_trip_s: f64) -> bool {
        now_s < self.until_s && self.is_long(round_trip_s)
    }

    fn is_long(&self, round_trip_s: f64) -> bool {
        round_trip_s > self.least_s + QUEUE_LONG_S
    }
}
