//! How fast to send on a link or an uplink, estimated from the delay and the loss in the receiver's reports.
//!
//! While a queue stands the wire is busy, so what it delivers is what it can carry. When the queue or the loss has grown
//! by more than we tolerate, we *cut* the rate to just below that, and pause for as long as the queue takes to drain.
//! Three rules keep a cut from doing harm when our sending was not the cause:
//!
//! - **Measure for a round trip.** Until reports cover what was sent after the cut, each one revises it. If the trouble ends
//!   before the cut can have helped, the cut is undone.
//! - **Pay for a queue once.** The new delay counts as normal. If the queue was ours it goes away, and "normal" follows it
//!   down. If it is a TCP flow's, we do not pay for it again, and so we are not starved.
//! - **A cut for loss must end the loss.** A wire that drops what exceeds its rate delivers as much after the cut as before.
//!   Under random loss the deliveries fall with the sending. The cut is then undone, and that loss counts as normal.
//!
//! Otherwise the rate grows, in case the limit is gone. It grows slowly just above the rate that the last cut measured, as
//! CUBIC does (RFC 9438), and leaps once the wire has *carried* clearly more than that:
//!
//! ```text
//! d(rate)/dt = rate / GROWTH_TIME_S               up to max(proved, UNPROVEN_GAIN × carried)
//! rate ≥ min(2 × carried, grant)                  if carried > LIMIT_GONE × the measured limit
//! ```

use std::ops::Range;
use std::time::Duration;

use super::sample::{QUEUE_SHORT_S, Queues, REPORT_SPACING, Sample, Sum};

/// The rate never leaves this range. Its top is 10 Gbit/s.
const BYTES_PER_S: Range<f64> = 16e3..1.25e9;
/// What we assume until the probe has ended: 100 Mbit/s.
const BYTES_PER_S_UNPROBED: f64 = 12.5e6;
/// A link that is given less than this is idle.
pub const IDLE_BYTES_PER_S: f64 = 125e3;
/// The growth of the queue that we tolerate while we send at under half of the rate. Otherwise it is [`QUEUE_SHORT_S`].
pub const QUEUE_LONG_S: f64 = 0.04;
/// The same for the share of bytes that is lost: while we send at over half of the rate, and otherwise. Beside a long queue it
/// is half of the first.
const LOSS_LIGHT: f64 = 0.15;
const LOSS_HEAVY: f64 = 0.6;
/// Loss is judged by about this many bytes, since among fewer, chance would look like an overflow.
const LOSS_MEMORY_BYTES: f64 = 32e3;
/// Heavy loss counts as normal for this long. Then we cut again, in case the last test gave a wrong result.
const HEAVY_LOSS_TRUSTED: Duration = Duration::from_secs(8);
/// A pause lasts this multiple of the queue's delay, because control messages continue during it. The limit on one
/// pause follows.
const PAUSE_GAIN: f64 = 1.25;
const PAUSE_MAX_S: f64 = 0.2;
/// The share of the measured rate that a cut leaves, and the share of the rate that traffic which can wait may fill.
const BACKOFF: f64 = 0.95;
/// The share of a probed or carried rate that we count on.
const PROVED_SHARE: f64 = 0.9;
/// A rate grows by a factor of e in this time.
pub const GROWTH_TIME_S: f64 = 1.5;
/// Within this ratio of the measured limit, it grows so many times slower.
const SLOW_RATIOS: Range<f64> = 1.0..1.1;
const SLOWDOWN: f64 = 8.0;
const LIMIT_GONE: f64 = 1.15;
/// Beyond what the wire is known to carry, a rate grows to at most this many times what was just delivered. So going too
/// far builds a queue of no more than a fifth of a round trip.
pub const UNPROVEN_GAIN: f64 = 1.2;
/// The time over which rates are averaged. The time below is that over which the peak sending rate, and loss that has
/// ended, decay.
const AVERAGE_S: f64 = 0.15;
const MEMORY_S: f64 = 1.0;
/// A wire is busy once we use this share of its capacity. It has no idle capacity from the share below.
const BUSY_SHARE: f64 = 0.65;
const FULL_SHARE: f64 = 0.8;

/// How full a wire is.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// How much more we could send and still leave a margin for bursts.
    pub idle_bytes_per_s: f64,
    /// It is so full that statuses and error correction should be kept to the least.
    pub is_busy: bool,
}

impl Load {
    pub const NONE: Self = Self { idle_bytes_per_s: f64::INFINITY, is_busy: false };

    /// The load of a path over both wires.
    pub fn and(self, other: Self) -> Self {
        let idle_bytes_per_s = self.idle_bytes_per_s.min(other.idle_bytes_per_s);
        Self { idle_bytes_per_s, is_busy: self.is_busy || other.is_busy }
    }
}

/// All rates are in bytes a second.
pub struct Estimate {
    rate: f64,
    /// The most that the wire has been seen to carry, by the probe or since.
    proved: f64,
    /// What the last cut measured.
    limit: f64,
    /// The most that we have lately sent.
    peak: f64,
    /// The latest samples: for the rates, and for the loss.
    recent: Sum,
    losses: Sum,
    /// The samples since the queue or the loss began.
    busy: Sum,
    cut: Option<Cut>,
    queues: Queues,
    /// The queueing delay for which we have already cut the rate, and which causes no further cut.
    normal_queue_s: f64,
    /// The last sample met a long queue, on this wire or at the receiver's downlink.
    is_full: bool,
    /// The share that arrives of what the wire has room for, and when a cut last showed that.
    normal_share: f64,
    tested_at: Duration,
    /// Samples of what was sent before this time are left out.
    began_at: Duration,
    /// The most that the receiver lets us send, if any of it is a repair or a relay, and if any of it can wait.
    grant: f64,
    spare_grant: f64,
}

/// A cut whose effect is not known yet.
struct Cut {
    at: Duration,
    /// The rate and the limit before it, the most that we then sent, and the delay without its queue.
    rate: f64,
    limit: f64,
    peak: f64,
    queue_s: f64,
    /// The longest queue before it took effect. Then the samples of what was sent after it, and their shortest queue.
    longest_queue_s: f64,
    after: Sum,
    least_queue_s: f64,
}

impl Default for Estimate {
    fn default() -> Self {
        Self {
            rate: BYTES_PER_S_UNPROBED,
            proved: BYTES_PER_S_UNPROBED,
            limit: f64::INFINITY,
            peak: 0.0,
            recent: Sum::default(),
            losses: Sum::default(),
            busy: Sum::default(),
            cut: None,
            queues: Queues::default(),
            normal_queue_s: 0.0,
            is_full: false,
            normal_share: 1.0,
            tested_at: Duration::ZERO,
            began_at: Duration::ZERO,
            grant: f64::INFINITY,
            spare_grant: f64::INFINITY,
        }
    }
}

impl Estimate {
    pub fn handle_probed(&mut self, bytes_per_s: f64) {
        self.proved = (PROVED_SHARE * bytes_per_s).clamp(BYTES_PER_S.start, BYTES_PER_S.end);
        (self.rate, self.limit, self.cut) = (self.proved, f64::INFINITY, None);
    }

    /// A policer explains the loss so far. If it is on this wire, it lets this much through. Otherwise our cuts were needless.
    pub fn handle_policed(&mut self, now: Duration, bytes_per_s: Option<f64>) {
        self.proved = bytes_per_s.map_or(self.proved, |rate| BACKOFF * rate);
        let Self { proved, peak, grant, spare_grant, .. } = *self;
        *self = Self { rate: proved, proved, peak, grant, spare_grant, began_at: now, ..Self::default() };
    }

    /// The path has dropped packets for their size. That explains a cut which is under way, unless there was a queue too.
    pub fn handle_smaller_mtu(&mut self) {
        if let Some(cut) = self.cut.take_if(|cut| cut.longest_queue_s < cut.queue_s + QUEUE_SHORT_S) {
            (self.rate, self.limit) = (cut.rate, cut.limit);
        }
        if self.cut.is_none() {
            (self.losses, self.busy) = (Sum::default(), Sum::default());
        }
    }

    pub fn capacity_bytes_per_s(&self) -> f64 {
        self.rate
    }

    pub fn spare_bytes_per_s(&self) -> f64 {
        (BACKOFF * self.capacity_bytes_per_s()).min(self.spare_grant)
    }

    /// The rate of each tier.
    pub fn rates(&self) -> [f64; 3] {
        let rate = self.capacity_bytes_per_s();
        [rate, rate.min(self.grant), self.spare_bytes_per_s()]
    }

    pub fn handle_grant(&mut self, bytes_per_s: f64, spare_bytes_per_s: f64) {
        self.grant = bytes_per_s.max(BYTES_PER_S.start);
        self.spare_grant = spare_bytes_per_s.clamp(BYTES_PER_S.start, self.grant);
    }

    /// How much of the wire, and of the receiver's grant, we have lately used.
    pub fn load(&self) -> Load {
        let beyond_peak = |share: f64| (share * self.capacity_bytes_per_s()).min(self.grant) - self.peak;
        Load { idle_bytes_per_s: beyond_peak(FULL_SHARE).max(0.0), is_busy: beyond_peak(BUSY_SHARE) < 0.0 }
    }

    /// Whether we have lately sent at more than half of the rate that the wire is known to carry.
    pub fn is_pressed(&self) -> bool {
        self.peak > self.proved / 2.0
    }

    pub fn has_cut_deeply(&self) -> bool {
        self.rate < self.proved / 2.0
    }

    fn is_binding(&self) -> bool {
        self.peak > self.rate / 2.0
    }

    /// By how much the queue may grow before we cut the rate.
    pub fn tolerated_queue_s(&self) -> f64 {
        if self.is_binding() { QUEUE_SHORT_S } else { QUEUE_LONG_S }
    }

    /// A queue that we have built drains no faster than this.
    pub fn fastest_bytes_per_s(&self) -> f64 {
        if self.is_binding() { self.rate } else { self.peak }
    }

    /// Whether a long queue for which we have cut the rate still stands, as another flow's does.
    pub fn has_paid_queue(&self) -> bool {
        self.normal_queue_s > QUEUE_LONG_S
    }

    /// Whether what the wire has lately lost may have been dropped for want of room.
    pub fn is_overflowing(&self) -> bool {
        self.cut.is_some()
    }

    /// Returns for how many seconds to pause everything, and for how many what can wait.
    pub fn handle_sample(&mut self, now: Duration, sample: Sample) -> [f64; 2] {
        if sample.first_sent_at < self.began_at {
            return [0.0; 2];
        }
        if sample.is_disturbed {
            self.fall_back(now);
            return [0.0; 2];
        }
        let sample = self.queues.standing(now, sample);
        let age = sample.seconds.max(sample.sent_seconds()) / AVERAGE_S;
        self.recent.fade_and_add(age, sample);
        self.losses.fade_and_add(age.min(sample.sent_bytes / LOSS_MEMORY_BYTES), sample);
        let kept = (-sample.seconds / MEMORY_S).exp();
        self.peak = self.recent.sent_bytes_per_s().max(self.peak * kept);
        self.normal_queue_s = self.normal_queue_s.min(sample.queue_s);
        self.normal_share += (self.losses.arrived_share() - self.normal_share).max(0.0) * (1.0 - kept);
        if self.normal_share < 1.0 - LOSS_HEAVY && now > self.tested_at + HEAVY_LOSS_TRUSTED {
            self.normal_share = 1.0;
        }

        let queue_s = sample.queue_s - self.normal_queue_s;
        let is_queued = queue_s > self.tolerated_queue_s();
        let is_full = sample.queue_s + sample.hidden_s > QUEUE_LONG_S;
        // Random loss may have ended, and left too much for the wire.
        if !std::mem::replace(&mut self.is_full, is_full) && is_full {
            self.normal_share = 1.0;
        }
        // If the queue grows after a cut, we measure afresh. A test for random loss goes on.
        if let Some(cut) = self.cut.take_if(|cut| is_queued && sample.first_sent_at >= cut.at) {
            let mut next = self.new_cut(now);
            if self.excess_loss(&self.busy) > LOSS_LIGHT {
                (next.rate, next.limit) = (cut.rate, cut.limit);
            }
            (self.busy, self.cut) = (Sum::default(), Some(next));
        }
        let loss = self.excess_loss(&self.losses);
        let is_lossy = self.losses.sent_bytes > LOSS_MEMORY_BYTES / 2.0
            && loss
                > if is_full {
                    LOSS_LIGHT / 2.0
                } else if self.is_binding() {
                    LOSS_LIGHT
                } else {
                    LOSS_HEAVY
                };
        let is_standing = queue_s > QUEUE_SHORT_S / 2.0;
        if self.cut.is_none() && !is_standing && !is_lossy {
            self.busy.fade_and_add(age * AVERAGE_S / sample.span_s.max(REPORT_SPACING.as_secs_f64()), sample);
            self.grow(now, sample);
            return [0.0; 2];
        }
        // The few heartbeats on an idle link neither make a queue nor measure the link.
        let is_idle =
            self.peak < if is_lossy { BYTES_PER_S.start } else { IDLE_BYTES_PER_S.min(self.rate / 4.0) };
        if self.cut.is_none() && (is_queued || is_lossy) && !is_idle {
            self.cut = Some(self.new_cut(now));
        }
        // An uplink's sample is made of the links', which may reach one report further.
        let is_before = |cut: &Cut| cut.at == now || sample.last_sent_at + REPORT_SPACING <= cut.at;
        let must_drain = is_queued || self.cut.as_ref().is_some_and(is_before);
        match &self.cut {
            Some(cut) if is_before(cut) => self.revise_cut(sample),
            Some(cut) if sample.first_sent_at < cut.at => {}
            Some(_) => self.judge_cut(now, sample),
            None => self.busy.fade_and_add(1.0 - kept, sample),
        }
        if !must_drain {
            return [0.0; 2];
        }
        self.normal_queue_s = sample.queue_s;
        let pause_s = if is_idle { 0.0 } else { (PAUSE_GAIN * queue_s).min(PAUSE_MAX_S) };
        // If we kept to the spare rate, a pause of what can wait drains a short queue, and the rest need not wait twice.
        let has_filled_rate = self.cut.as_ref().is_some_and(|cut| cut.peak > BACKOFF.sqrt() * cut.rate);
        [if has_filled_rate || sample.queue_s > QUEUE_LONG_S { pause_s } else { 0.0 }, pause_s]
    }

    /// Takes back the growth that is no longer in use and was never tested, as in RFC 7661.
    pub fn drop_untested_growth(&mut self) {
        let in_use = UNPROVEN_GAIN * self.recent.sent_bytes_per_s();
        self.rate = self.rate.min(in_use.max(self.proved / PROVED_SHARE));
    }

    /// Keeps to what the wire is known to carry, since we would not see it overflow. A cut just now was the disturbance's doing.
    fn fall_back(&mut self, now: Duration) {
        if let Some(cut) = self.cut.take_if(|cut| (now - cut.at).as_secs_f64() < AVERAGE_S) {
            (self.rate, self.limit, self.losses) = (cut.rate, cut.limit, Sum::default());
        }
        let measured = if self.limit.is_finite() { BACKOFF.sqrt() * self.limit } else { 0.0 };
        self.rate = self.rate.min(self.proved.max(measured));
    }

    fn new_cut(&self, at: Duration) -> Cut {
        let (rate, peak, queue_s) = (self.rate, self.peak.min(self.rate), self.normal_queue_s);
        Cut {
            at,
            rate,
            limit: self.limit,
            peak,
            queue_s,
            longest_queue_s: 0.0,
            after: Sum::default(),
            least_queue_s: f64::INFINITY,
        }
    }

    /// The share of these bytes that was lost, beyond the normal loss.
    fn excess_loss(&self, sum: &Sum) -> f64 {
        1.0 - sum.arrived_share() / self.normal_share
    }

    /// Takes a sample of what was sent before the cut.
    fn revise_cut(&mut self, sample: Sample) {
        self.busy.add(sample);
        let (loss, carried) =
            (self.excess_loss(&self.busy), self.busy.carried_bytes_per_s(self.normal_share));
        let Some(cut) = &mut self.cut else { return };
        cut.longest_queue_s = cut.longest_queue_s.max(sample.queue_s);
        // A queue that goes away before the cut can have helped, and drops nothing, was caused by a burst or a busy
        // processor. Undo the cut.
        if sample.queue_s < cut.queue_s + QUEUE_SHORT_S / 2.0 && loss < LOSS_LIGHT / 2.0 {
            (self.rate, self.limit, self.cut) = (cut.rate, cut.limit, None);
            self.losses = self.busy;
            return;
        }
        // While we pause, or send little, what arrives says less about the wire than the share that arrives.
        let share = carried / self.busy.sent_bytes_per_s();
        self.limit = carried.max(share * cut.peak);
        // If the last cut has left a queue standing, this one must drain that too.
        let backoff = if cut.queue_s > QUEUE_SHORT_S { BACKOFF.powi(3) } else { BACKOFF };
        self.rate = (backoff * self.limit).min(cut.rate).max(BYTES_PER_S.start);
    }

    /// Takes a sample of what was sent after the cut, and ends the cut once it is clear whether it has helped.
    fn judge_cut(&mut self, now: Duration, sample: Sample) {
        let was_lossy = self.excess_loss(&self.busy) > LOSS_LIGHT / 2.0;
        let Some(cut) = &mut self.cut else { return };
        cut.after.add(sample);
        cut.least_queue_s =
            cut.least_queue_s.min(sample.queue_s + if was_lossy { sample.hidden_s } else { 0.0 });
        let (before, after) = (self.busy.arrived_share(), cut.after.arrived_share());
        // The loss is nearer to normal than to what it was, by ratio.
        let has_ended = after * after >= before * self.normal_share;
        let (has_helped, is_clear) = if was_lossy {
            let is_clear = cut.after.sent_bytes > LOSS_MEMORY_BYTES || cut.after.sent_seconds > MEMORY_S;
            (has_ended || cut.least_queue_s > QUEUE_LONG_S, is_clear)
        } else {
            let has_drained = cut.least_queue_s < cut.queue_s.midpoint(cut.longest_queue_s);
            (has_drained, has_drained || cut.after.sent_seconds > AVERAGE_S + sample.span_s)
        };
        if !is_clear {
            return;
        }
        if !has_helped {
            (self.rate, self.limit) = (cut.rate, cut.limit);
        }
        if was_lossy {
            self.losses = cut.after;
        }
        if was_lossy && !has_ended {
            (self.normal_share, self.tested_at) = (before.min(after), now);
        }
        (self.recent, self.busy, self.cut) = (cut.after, Sum::default(), None);
    }

    fn grow(&mut self, now: Duration, sample: Sample) {
        // The receiver takes a lasting queue for part of the path, so one that has begun to drain must drain to the end.
        if self.rate < self.limit
            && self.recent.delivered_bytes_per_s() * BACKOFF.sqrt() > self.recent.sent_bytes_per_s()
        {
            return;
        }
        // Heavy loss may come before the bottleneck, so it proves nothing of the rate.
        let carried = self.recent.carried_bytes_per_s(self.normal_share.max(1.0 - LOSS_LIGHT));
        // The queue that going too far builds grows with the square of the time that a report takes.
        let report_time =
            (now.saturating_sub(sample.first_sent_at).as_secs_f64() + sample.span_s) / AVERAGE_S;
        let slowdown = match SLOW_RATIOS.contains(&(self.rate / self.limit)) {
            true if self.rate > self.proved => SLOWDOWN * report_time.max(1.0).powi(2),
            true => SLOWDOWN,
            false => 1.0,
        };
        let mut grown = self.rate * (1.0 + sample.seconds / GROWTH_TIME_S / slowdown);
        if !sample.shows_queue() {
            self.proved = self.proved.max(PROVED_SHARE * carried);
            // Links that have a downlink in common would all leap at once, and overflow it.
            if carried > LIMIT_GONE * self.limit {
                grown = grown.max(self.grant.min(2.0 * carried));
            }
        }
        // Just beyond the limit, the queue could grow too slowly to be seen. So a rate that is in use goes on growing.
        let is_limit_in_doubt = carried > BACKOFF.sqrt() * self.limit;
        let unproven = (UNPROVEN_GAIN * carried).min(if is_limit_in_doubt {
            f64::INFINITY
        } else {
            self.limit / BACKOFF
        });
        let ceiling = self.proved.max(unproven).min(BYTES_PER_S.end);
        self.rate = self.rate.max(grown.min(ceiling));
    }
}
