//! Sheds messages when a link is thinner than its load, and only then.
//!
//! Delay proves nothing, since paths get slow without getting thin. Nor does loss, by itself. So
//! when heavy loss persists behind a queue, or most is lost, we try an experiment: send a little less
//! than was arriving. If the loss falls, the link was full, and the cap stays, creeping upward. If it
//! does not, the loss is the link's own: we lift the cap and tolerate that much.
//!
//! Under a cap, small messages come first. Large ones get what is left, but at least a quarter, so
//! that a thin link still makes progress. A message is admitted now or never.

use std::time::Duration;

use bytes::Bytes;

use super::gauge::Sample;
use crate::limits::SMALL_MESSAGE_BYTES_MAX;

/// Loss beyond the tolerated that is heavy: with no cap, and under one.
const HEAVY_LOSS: f64 = 0.15;
const HEAVY_LOSS_CAPPED: f64 = 0.05;
/// An outage spoils one sample, or two.
const HEAVY_SAMPLES_MIN: u32 = 3;
/// A full link with hardly any queue gets here too: its loss calls for repairs, which add to its loss.
const HEAVY_LOSS_UNQUEUED: f64 = 0.55;
const TOLERATED_LOSS_MAX: f64 = 0.5;
/// Tolerance fades with each sample, so that a wrong verdict is tried again.
const TOLERANCE_DECAY: f64 = 0.995;

const CAP_SHARE_OF_ARRIVALS: f64 = 0.8;
const CAP_BYTES_PER_S_MIN: f64 = 8_000.0;
/// The cap grows ever faster while nothing is lost: gently near the old limit, quickly once it is gone.
const GROWTH_AT_FIRST: f64 = 0.005;
const GROWTH_FACTOR_PER_S: f64 = 3.0;
/// A link that queues before it drops gives fair warning, so its cap may grow this fast while there is no queue.
const GROWTH_AT_FIRST_WARNED: f64 = 0.04;
const GROWTH_FACTOR_PER_S_WARNED: f64 = 20.0;
const LARGE_SHARE_MIN: f64 = 0.25;
const BURST_S: f64 = 0.025;
/// A cap that has shed nothing for this long is lifted.
const UNNEEDED_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Throttle {
    cap: Option<Cap>,
    heavy_samples: u32,
    tolerated_loss: f64,
}

struct Cap {
    bytes_per_s: f64,
    /// What arrived when the link last had a queue, if it had one when the cap was set.
    queued_bytes_per_s: Option<f64>,
    /// The share by which the last good sample raised the cap.
    growth: f64,
    /// Samples from before this symbol say nothing about the cap.
    first: u64,
    /// The loss that prompted the cap, until a sample has shown whether the cap helps.
    on_trial: Option<f64>,
    small_credit: f64,
    large_credit: f64,
    credited: Duration,
    last_shed: Duration,
}

impl Throttle {
    pub fn is_capped(&self) -> bool {
        self.cap.is_some()
    }

    /// The rate of packets beyond which messages are shed, if there is one.
    pub fn cap_bytes_per_s(&self) -> Option<f64> {
        self.cap.as_ref().map(|cap| cap.bytes_per_s)
    }

    /// What a thin link seems able to carry.
    pub fn link_bytes_per_s(&self) -> Option<f64> {
        self.cap.as_ref().map(|cap| cap.bytes_per_s / CAP_SHARE_OF_ARRIVALS)
    }

    /// Whether a message of this size may be sent now.
    pub fn admit(&mut self, now: Duration, bytes: usize) -> bool {
        self.cap.as_mut().is_none_or(|cap| cap.admit(now, bytes))
    }

    /// Charges for the repairs and headers that went with admitted messages.
    pub fn charge(&mut self, messages: &[Bytes], packet_bytes: usize) {
        let Some(cap) = &mut self.cap else { return };
        let overhead = packet_bytes - messages.iter().map(Bytes::len).sum::<usize>();
        *cap.credit_for(messages.iter().map(Bytes::len).max().unwrap_or(0)) -= overhead as f64;
    }

    /// The most loss that is worth repairing. What a full link drops, more repairs would only add to.
    pub fn repairable_loss(&self) -> f64 {
        if self.is_capped() { self.tolerated_loss + 0.01 } else { 1.0 }
    }

    /// `end` is the number that the next symbol will get.
    pub fn handle_sample(&mut self, now: Duration, sample: Sample, is_queueing: bool, end: u64) {
        self.tolerated_loss *= TOLERANCE_DECAY;
        let excess = sample.loss - self.tolerated_loss;
        let Some(cap) = &mut self.cap else {
            let is_heavy = excess > HEAVY_LOSS && (is_queueing || sample.loss > HEAVY_LOSS_UNQUEUED);
            self.heavy_samples = if is_heavy { self.heavy_samples + 1 } else { 0 };
            if self.heavy_samples == HEAVY_SAMPLES_MIN {
                self.heavy_samples = 0;
                self.cap = Some(Cap::below(now, sample, is_queueing, end));
            }
            return;
        };
        if sample.first < cap.first {
            return;
        }
        let in_vain = cap.on_trial.take().is_some_and(|before| !has_fallen(before, sample.loss));
        if in_vain && sample.loss <= TOLERATED_LOSS_MAX {
            self.tolerated_loss = sample.loss;
            self.cap = None;
        } else if excess > HEAVY_LOSS_CAPPED {
            *cap = Cap::below(now, sample, is_queueing, end);
        } else if now - cap.last_shed > UNNEEDED_AFTER {
            self.cap = None;
        } else if is_queueing && cap.queued_bytes_per_s.is_some_and(|queued| cap.bytes_per_s > queued) {
            *cap = Cap { on_trial: None, ..Cap::below(now, sample, is_queueing, end) };
        } else if !is_queueing && cap.queued_bytes_per_s.is_some() {
            cap.grow(sample, GROWTH_AT_FIRST_WARNED, GROWTH_FACTOR_PER_S_WARNED);
        } else {
            cap.grow(sample, GROWTH_AT_FIRST, GROWTH_FACTOR_PER_S);
        }
    }
}

/// A third less is lost, or half as much again gets through.
fn has_fallen(before: f64, after: f64) -> bool {
    after < before / 1.5 || 1.0 - after > (1.0 - before) * 1.5
}

impl Cap {
    fn below(now: Duration, sample: Sample, is_queueing: bool, first: u64) -> Cap {
        Cap {
            bytes_per_s: (sample.arrived_bytes_per_s * CAP_SHARE_OF_ARRIVALS).max(CAP_BYTES_PER_S_MIN),
            queued_bytes_per_s: is_queueing.then_some(sample.arrived_bytes_per_s),
            growth: 0.0,
            first,
            on_trial: Some(sample.loss),
            small_credit: 0.0,
            large_credit: 0.0,
            credited: now,
            last_shed: now,
        }
    }

    fn grow(&mut self, sample: Sample, at_first: f64, factor_per_s: f64) {
        // The peer's clock may say anything, and zero times infinity is not a number.
        let factor = factor_per_s.powf(sample.seconds).min(f64::MAX);
        self.growth = (self.growth * factor).clamp(at_first, 1.0);
        self.bytes_per_s *= 1.0 + self.growth;
    }

    /// Any credit admits a message, which may leave a debt: so no size is shut out for good.
    fn admit(&mut self, now: Duration, bytes: usize) -> bool {
        let earned = self.bytes_per_s * (now - self.credited).as_secs_f64();
        let burst = self.bytes_per_s * BURST_S;
        let for_small = (earned * (1.0 - LARGE_SHARE_MIN)).min(burst - self.small_credit);
        self.small_credit += for_small;
        self.large_credit = (self.large_credit + earned - for_small).min(burst);
        self.credited = now;

        if *self.credit_for(bytes) < 0.0 {
            self.last_shed = now;
            return false;
        }
        *self.credit_for(bytes) -= bytes as f64;
        true
    }

    fn credit_for(&mut self, message_bytes: usize) -> &mut f64 {
        if message_bytes <= SMALL_MESSAGE_BYTES_MAX { &mut self.small_credit } else { &mut self.large_credit }
    }
}
