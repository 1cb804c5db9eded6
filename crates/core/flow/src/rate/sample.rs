//! What the reports say about a wire, one interval at a time, and sums of that.

use std::collections::VecDeque;
use std::time::Duration;

/// The usual time between two reports.
pub const REPORT_SPACING: Duration = Duration::from_millis(30);
/// A standing queue counts once it is longer than this, since jitter explains a shorter one.
pub const QUEUE_SHORT_S: f64 = 0.015;
const QUEUES_MAX: usize = 256;

/// The measurements of the datagrams between two reports.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// When the first of them was sent, and the last.
    pub first_sent_at: Duration,
    pub last_sent_at: Duration,
    /// How many bytes were sent, how many arrived, and over how long they did.
    pub sent_bytes: f64,
    pub bytes: f64,
    pub seconds: f64,
    /// The standing queue that they met.
    pub queue_s: f64,
    /// The further queue that the receiver takes for its downlink's.
    pub hidden_s: f64,
    /// The delay is so noisy that a rate must be measured over this long. It is 0 on a quiet link.
    pub span_s: f64,
    /// The datagrams met a spike of delay, a burst of padding, or the queue left by either, or their host
    /// stalled between them. Such a sample does not measure the wire's rate.
    pub is_disturbed: bool,
}

impl Sample {
    pub fn shows_queue(&self) -> bool {
        self.queue_s > QUEUE_SHORT_S
    }

    /// The same traffic, had it met no queue and no loss.
    pub fn unhindered(self) -> Self {
        Self { bytes: self.sent_bytes, queue_s: 0.0, ..self }
    }

    pub fn sent_seconds(&self) -> f64 {
        self.last_sent_at.saturating_sub(self.first_sent_at).as_secs_f64()
    }
}

/// A sum of samples.
#[derive(Clone, Copy, Default)]
pub struct Sum {
    pub sent_bytes: f64,
    pub sent_seconds: f64,
    bytes: f64,
    seconds: f64,
}

impl Sum {
    pub fn add(&mut self, sample: Sample) {
        self.fade_and_add(0.0, sample);
    }

    /// Divides the earlier samples' weight by `e` to the power of `age`.
    pub fn fade_and_add(&mut self, age: f64, sample: Sample) {
        let kept = (-age).exp();
        self.sent_bytes = self.sent_bytes * kept + sample.sent_bytes;
        self.sent_seconds = self.sent_seconds * kept + sample.sent_seconds();
        self.bytes = self.bytes * kept + sample.bytes;
        self.seconds = self.seconds * kept + sample.seconds;
    }

    pub fn sent_bytes_per_s(&self) -> f64 {
        self.sent_bytes.max(1.0) / self.sent_seconds.max(1e-3)
    }

    pub fn delivered_bytes_per_s(&self) -> f64 {
        self.bytes / self.seconds.max(1e-3)
    }

    /// What the wire has carried, if only this share of that arrives.
    pub fn carried_bytes_per_s(&self, arriving_share: f64) -> f64 {
        (self.delivered_bytes_per_s() / arriving_share).min(self.sent_bytes_per_s())
    }

    /// The share of the bytes that arrived.
    pub fn arrived_share(&self) -> f64 {
        ((self.bytes + 1.0) / (self.sent_bytes + 1.0)).min(1.0)
    }
}

/// The queues that were lately reported of one wire, and when.
#[derive(Default)]
pub struct Queues(VecDeque<(Duration, f64)>);

impl Queues {
    /// Returns the sample with only the part of its queue that has stood for its whole span.
    pub fn standing(&mut self, now: Duration, sample: Sample) -> Sample {
        self.0.truncate(QUEUES_MAX - 1);
        self.0.push_front((now, sample.queue_s));
        let recent = self.0.iter().take_while(|(at, _)| (now - *at).as_secs_f64() < sample.span_s);
        Sample { queue_s: recent.map(|(_, queue_s)| *queue_s).fold(sample.queue_s, f64::min), ..sample }
    }
}
