//! Keeps a noisy delay from passing for a queue, so that a busy host is not taken for a thin link.
//!
//! A bottleneck spaces packets out, and its queue drains no faster than its rate. A host that waits for a core, or a path whose
//! delay wanders, bunches them instead: they arrive faster than the link's rate. For a while after that is seen, a queue counts
//! only once it has stood for a whole span, as in CoDel (RFC 8289). Loss counts at once, as ever.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use crate::limits::UDP_PAYLOAD_BYTES_MAX;
use crate::rate::{QUEUE_SHORT_S, Sample, UNPROVEN_GAIN};

/// For how long noise is remembered.
const MEMORY: Duration = Duration::from_secs(5);
/// The span is so many times the greatest recent fall of the delay, within this range.
const SPAN_FALLS: f64 = 5.0;
const SPAN_S: Range<f64> = 0.3..1.5;
const QUEUES_MAX: usize = 256;

#[derive(Default)]
pub struct Noise {
    until: Duration,
    /// The most by which the delay has lately fallen from one report to the next.
    fall_s: f64,
    /// The queues that were reported within the span, and when.
    queues: VecDeque<(Duration, f64)>,
}

impl Noise {
    /// The sample with only the part of its queue that noise does not explain, on a link of this rate.
    pub fn filter(&mut self, now: Duration, sample: Sample, bytes_per_s: f64) -> Sample {
        if sample.is_disturbed {
            return sample;
        }
        self.fall_s *= (-sample.seconds / MEMORY.as_secs_f64()).exp();
        let fall_s = sample.sent_seconds() - sample.seconds;
        let bytes_max = UNPROVEN_GAIN * bytes_per_s * sample.seconds + 2.0 * f64::from(UDP_PAYLOAD_BYTES_MAX);
        if fall_s > QUEUE_SHORT_S / 2.0 && sample.bytes > bytes_max {
            (self.fall_s, self.until) = (self.fall_s.max(fall_s), now + MEMORY);
        }
        let span_s = (SPAN_FALLS * self.fall_s).clamp(SPAN_S.start, SPAN_S.end);
        self.queues.truncate(QUEUES_MAX - 1);
        self.queues.push_front((now, sample.queue_s));
        self.queues.retain(|(at, _)| (now - *at).as_secs_f64() <= span_s);
        if now >= self.until {
            return sample;
        }
        let queue_s = self.queues.iter().map(|(_, queue_s)| *queue_s).fold(sample.queue_s, f64::min);
        Sample { queue_s, span_s, ..sample }
    }
}
