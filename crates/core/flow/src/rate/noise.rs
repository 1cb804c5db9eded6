//! Tells a noisy delay from a queue, so that a busy host is not mistaken for a slow link.
//!
//! A bottleneck spaces packets out, and its queue drains no faster than its rate. A host that waits for a core, or a path whose
//! delay wanders, bunches them instead: they arrive faster than we ever send. For a while after that is seen, a queue counts
//! only once it has stood for a whole *span*, as in CoDel (RFC 8289). Loss counts at once, as ever.

use std::ops::Range;
use std::time::Duration;

use super::estimate::{Estimate, UNPROVEN_GAIN};
use super::sample::Sample;
use crate::limits::UDP_PAYLOAD_BYTES_MAX;

/// For how long noise is remembered.
const MEMORY: Duration = Duration::from_secs(5);
/// The span is so many times the greatest recent fall of the delay, within this range.
const SPAN_FALLS: f64 = 5.0;
const SPAN_S: Range<f64> = 0.3..1.5;

/// Watches one link's samples for bunched packets.
#[derive(Default)]
pub struct Noise {
    until: Duration,
    /// The most by which the delay has lately fallen from one report to the next.
    fall_s: f64,
}

impl Noise {
    /// Returns the sample with its span.
    pub fn judge(&mut self, now: Duration, sample: Sample, link: &Estimate) -> Sample {
        self.fall_s *= (-sample.seconds / MEMORY.as_secs_f64()).exp();
        let fall_s = sample.sent_seconds() - sample.seconds;
        let bytes_max = UNPROVEN_GAIN * link.fastest_bytes_per_s() * sample.seconds;
        let is_bunched = sample.bytes > bytes_max + 2.0 * f64::from(UDP_PAYLOAD_BYTES_MAX);
        if is_bunched && !sample.is_disturbed && fall_s > link.tolerated_queue_s() / 2.0 {
            (self.fall_s, self.until) = (self.fall_s.max(fall_s), now + MEMORY);
        }
        let span_s = (SPAN_FALLS * self.fall_s).clamp(SPAN_S.start, SPAN_S.end);
        Sample { span_s: if now < self.until { span_s } else { 0.0 }, ..sample }
    }
}
