//! What a site's uplink has delivered while it was full.
//!
//! One cut measures that only roughly, and a rate that grows at the usual pace passes it by a fifth before the first
//! report of a queue returns. On an uplink that is nine tenths full, the dips and queues of that cycle never end. So we
//! average the measurements, cut from that mean, and grow slowly just above it, as CUBIC does (RFC 9438).

use std::ops::Range;

/// A measurement within this ratio of the mean is of the same wire, and moves the mean by this share of the difference.
const SAME_WIRE: Range<f64> = 0.8..1.25;
const WEIGHT: f64 = 0.25;
/// Within this ratio of the mean, a rate grows so many times slower.
const SLOW_RATIOS: Range<f64> = 1.0..1.08;
const SLOWDOWN: f64 = 8.0;

#[derive(Default)]
pub struct Plateau {
    bytes_per_s: f64,
    /// A second measurement has agreed with it. One alone may be of another flow's queue.
    is_known: bool,
}

impl Plateau {
    /// The wire has delivered this rate with a queue. Returns the mean, if the wire has done much the same before.
    /// A wire that `is_overrun`, so that it drops packets or its queue never drains, starts the mean afresh.
    pub fn handle_full(&mut self, delivered: f64, is_overrun: bool) -> Option<f64> {
        self.is_known = !is_overrun && SAME_WIRE.contains(&(delivered / self.bytes_per_s));
        self.bytes_per_s = if self.is_known {
            self.bytes_per_s + WEIGHT * (delivered - self.bytes_per_s)
        } else {
            delivered
        };
        self.is_known.then_some(self.bytes_per_s)
    }

    /// How many times slower than usual this rate should grow.
    pub fn slowdown(&self, bytes_per_s: f64) -> f64 {
        if self.is_known && SLOW_RATIOS.contains(&(bytes_per_s / self.bytes_per_s)) { SLOWDOWN } else { 1.0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn measurements_are_averaged_unless_the_wire_has_changed() {
        let mut plateau = Plateau::default();
        let cuts = [100.0, 88.0].map(|delivered| plateau.handle_full(delivered, false));
        assert_eq!(cuts, [None, Some(97.0)]);
        assert_eq!([96.0, 98.0, 105.0].map(|rate| plateau.slowdown(rate)), [1.0, SLOWDOWN, 1.0]);
        assert_eq!([plateau.handle_full(50.0, false), plateau.handle_full(50.0, true)], [None; 2]);
    }
}
