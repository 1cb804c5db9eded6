//! How fast to send on a link or an uplink, estimated from the delay and the loss in the receiver's reports.
//!
//! One rule keeps two rates, which both start from what the probe found. The *capacity* paces everything. The
//! *spare* rate paces what can wait, and gives way to a shorter queue.
//!
//! The rule is to **pay once**. While a queue stands the link is busy, so what it delivers is what it can
//! carry. When the queue has grown by more than we tolerate, we slow down to just below that, pause for as
//! long as the queue takes to drain, and from then on count the new delay as normal. If the queue was ours it
//! goes away, and "normal" follows it down. If it is a TCP flow's, we do not pay for it again, and so we are
//! not starved. Loss is treated alike, for links that drop without queueing, and random loss is paid for once.
//!
//! While no queue stands the rate grows again, in case the limit is gone. It grows slowly enough that a round trip's
//! overshoot fits an ordinary queue, and leaps only once the wire has *carried* clearly more than it was cut to:
//!
//! ```text
//! d(rate)/dt = rate / GROWTH_TIME_S
//! rate ≥ 2 × carried                              if carried > 1.3 × the last cut
//! rate ≤ max(probed, UNPROVEN_GAIN × carried)
//! ```

use std::time::Duration;

use super::plateau::Plateau;

/// The rates never leave this range. Its top is 10 Gbit/s.
const BYTES_PER_S: std::ops::Range<f64> = 16e3..1.25e9;
/// The growth of the queue that a rate tolerates while it is what holds the sender back, and otherwise.
const QUEUE_TIGHT_S: f64 = 0.015;
const QUEUE_LOOSE_S: f64 = 0.04;
/// The same for the share of packets that is lost. More than the second never counts as normal.
const LOSS_TIGHT: f64 = 0.15;
const LOSS_LOOSE: f64 = 0.65;
/// With less than this to judge by, a few lost or late packets would look like an overflow.
const OVERFLOW_BYTES_MIN: f64 = 32e3;
/// A queue is lasting once so many samples in a row have shown it. Jitter shows one only now and then.
const LASTING_SAMPLES: u32 = 8;
/// The longest pause for one report.
const PAUSE_MAX_S: f64 = 0.1;
/// What is normal creeps up by this much each second, which absorbs the drift of the clocks.
pub const CREEP_PER_S: f64 = 0.005;
/// The share of the delivered rate that a cut leaves.
pub const BACKOFF: f64 = 0.9;
/// A rate grows by a factor of e in this time.
pub const GROWTH_TIME_S: f64 = 1.5;
/// Beyond what the wire is known to carry, a rate is at most this many times what was just delivered. So going too
/// far builds a queue of no more than 15% of a round trip.
pub const UNPROVEN_GAIN: f64 = 1.15;
/// What we assume until the probe has ended: 100 Mbit/s.
const BYTES_PER_S_UNPROBED: f64 = 12.5e6;
/// The peak of what we send fades over about this long.
const PEAK_MEMORY_S: f64 = 1.0;
/// A link that is given less than this is idle.
pub const IDLE_BYTES_PER_S: f64 = 125e3;
/// A wire is busy once we use the first share of its capacity, and has none idle from the second on.
const BUSY_SHARE: f64 = 0.65;
const FULL_SHARE: f64 = 0.8;
/// Rates are averaged over about this long.
const AVERAGE_S: f64 = 0.15;

/// How the datagrams between two reports fared.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// When the first of them was sent, and the last.
    pub first_sent_at: Duration,
    pub last_sent_at: Duration,
    /// About how many bytes were sent, how many arrived, and over how long they did.
    pub sent_bytes: f64,
    pub bytes: f64,
    pub seconds: f64,
    /// The standing queue that they met.
    pub queue_s: f64,
    /// The further queue that the receiver takes for its downlink's.
    pub hidden_s: f64,
    /// The loss that has lasted for longer than an outage would explain.
    pub loss: f64,
}

impl Sample {
    pub fn shows_queue(&self) -> bool {
        self.queue_s > QUEUE_TIGHT_S
    }

    /// The same traffic, had it met no queue and no loss.
    pub fn unhindered(self) -> Self {
        Self { bytes: self.sent_bytes, queue_s: 0.0, loss: 0.0, ..self }
    }
}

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

pub struct Estimate {
    capacity: Rate,
    spare: Rate,
    recent: Average,
    /// The most that the link has been seen to carry, by the probe or since, in bytes a second.
    probed: f64,
    /// The most that we have lately sent.
    peak: f64,
    is_overflowing: bool,
    /// The most that the receiver lets us send, if any of it is a repair or a relay, and if any of it can wait.
    grant: f64,
    spare_grant: f64,
    /// The spare rate is at most this share of the probed one.
    spare_share_max: f64,
    /// The rate of a policer, which no rate exceeds whatever its estimate.
    limit: f64,
}

impl Default for Estimate {
    fn default() -> Self {
        Self {
            capacity: Rate::new(BYTES_PER_S_UNPROBED),
            spare: Rate::new(BYTES_PER_S_UNPROBED),
            recent: Average::default(),
            probed: BYTES_PER_S_UNPROBED,
            peak: 0.0,
            is_overflowing: false,
            grant: f64::INFINITY,
            spare_grant: f64::INFINITY,
            spare_share_max: BACKOFF,
            limit: f64::INFINITY,
        }
    }
}

impl Estimate {
    /// A probe only gives a lower bound for an uplink, so there what can wait may go beyond it to find the rest.
    pub fn of_uplink() -> Self {
        Self {
            spare_share_max: f64::INFINITY,
            capacity: Rate { plateau: Some(Plateau::default()), ..Rate::new(BYTES_PER_S_UNPROBED) },
            ..Self::default()
        }
    }

    pub fn handle_probed(&mut self, bytes_per_s: f64) {
        self.probed = (BACKOFF * bytes_per_s).clamp(BYTES_PER_S.start, BYTES_PER_S.end);
        for rate in [&mut self.capacity, &mut self.spare] {
            (rate.bytes_per_s, rate.last_cut) = (self.probed, self.probed);
        }
    }

    /// When a limit is lifted, the rates go on from the floor of a link that loses packets at random.
    pub fn set_limit(&mut self, bytes_per_s: Option<f64>) {
        if self.limit.is_finite() && bytes_per_s.is_none() {
            (self.capacity.bytes_per_s, self.spare.bytes_per_s) = (IDLE_BYTES_PER_S, IDLE_BYTES_PER_S);
        }
        self.limit = bytes_per_s.map_or(f64::INFINITY, |limit| limit.max(BYTES_PER_S.start));
    }

    pub fn capacity_bytes_per_s(&self) -> f64 {
        self.capacity.bytes_per_s.min(self.limit)
    }

    pub fn spare_bytes_per_s(&self) -> f64 {
        self.spare.bytes_per_s.min(self.spare_grant).min(self.limit)
    }

    /// The rate of each tier.
    pub fn rates(&self) -> [f64; 3] {
        [self.capacity_bytes_per_s(), self.capacity_bytes_per_s().min(self.grant), self.spare_bytes_per_s()]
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
        self.peak > self.probed / 2.0
    }

    /// Whether a long queue for which we have cut the rate still stands, as another flow's does.
    pub fn has_paid_queue(&self) -> bool {
        self.capacity.normal_queue_s > QUEUE_LOOSE_S
    }

    /// Whether what the link has lately lost was dropped for want of room.
    pub fn is_overflowing(&self) -> bool {
        self.is_overflowing
    }

    /// Returns for how long to pause everything, and for how long what can wait.
    pub fn handle_sample(&mut self, now: Duration, sample: Sample) -> [Duration; 2] {
        self.recent.add(sample);
        let sent = self.recent.sent_bytes_per_s();
        self.peak = sent.max(self.peak * (-sample.seconds / PEAK_MEMORY_S).exp());

        // Loss shows that the link is full if there is a queue too, or if we are pressing against our limit.
        let is_binding = self.peak > self.capacity.bytes_per_s / 2.0;
        let share = self.recent.bytes / (self.recent.sent_bytes * (1.0 - self.capacity.normal_loss));
        let is_overflowing = share
            < if sample.queue_s > QUEUE_LOOSE_S {
                BACKOFF
            } else if is_binding && self.recent.bytes > OVERFLOW_BYTES_MIN {
                1.0 - LOSS_TIGHT
            } else {
                0.0
            };
        self.is_overflowing = is_overflowing;
        // Packets that are lost at random have taken their time on the wire too.
        let carried = (self.recent.delivered_bytes_per_s() / (1.0 - self.capacity.normal_loss)).min(sent);
        let ceiling = self.probed.max(UNPROVEN_GAIN * carried);
        let pauses = [(&mut self.capacity, is_binding), (&mut self.spare, true)].map(|(rate, is_tight)| {
            let pause = rate.handle_sample(now, sample, is_tight, is_overflowing, (self.peak, carried));
            rate.bytes_per_s = rate.bytes_per_s.min(ceiling);
            // Control messages go on during a pause, so a long queue takes longer to drain than it seems.
            if sample.queue_s > PAUSE_MAX_S { 2 * pause } else { pause }
        });
        let spare_max = self.capacity.bytes_per_s.min(self.spare_share_max * self.probed);
        self.spare.bytes_per_s = self.spare.bytes_per_s.min(spare_max);
        if !sample.shows_queue() {
            self.probed = self.probed.max(BACKOFF * carried);
        }
        pauses
    }
}

struct Rate {
    bytes_per_s: f64,
    /// When the rate was last cut, and to what.
    cut_at: Option<Duration>,
    last_cut: f64,
    /// The rate before that cut and the delay without its queue, while the cut may yet prove needless.
    before_cut: Option<(f64, f64)>,
    /// The delay and the loss that we have already paid for, and how much longer the delay is now.
    normal_queue_s: f64,
    normal_loss: f64,
    queue_s: f64,
    /// How many samples in a row have shown a queue.
    queued_samples: u32,
    /// What was delivered since the queue began to stand.
    busy: Average,
    /// Only the uplink's capacity has one. What a link delivers depends on what the other links leave of the two sites' wires.
    plateau: Option<Plateau>,
}

impl Rate {
    fn new(bytes_per_s: f64) -> Self {
        Self {
            bytes_per_s,
            cut_at: None,
            before_cut: None,
            last_cut: f64::INFINITY,
            normal_queue_s: 0.0,
            normal_loss: 0.0,
            queue_s: 0.0,
            queued_samples: 0,
            busy: Average::default(),
            plateau: None,
        }
    }

    /// Returns for how long to pause.
    fn handle_sample(
        &mut self,
        now: Duration,
        sample: Sample,
        is_tight: bool,
        is_overflowing: bool,
        (peak, carried): (f64, f64),
    ) -> Duration {
        let creep = CREEP_PER_S * sample.seconds;
        self.normal_queue_s = sample.queue_s.min(self.normal_queue_s);
        self.normal_loss = sample.loss.min(self.normal_loss + creep);
        self.queue_s = sample.queue_s - self.normal_queue_s;
        self.queued_samples = if sample.shows_queue() { self.queued_samples.saturating_add(1) } else { 0 };
        let (queue_max_s, loss_max) =
            if is_tight { (QUEUE_TIGHT_S, LOSS_TIGHT) } else { (QUEUE_LOOSE_S, LOSS_LOOSE) };
        let is_lossy = sample.loss > (self.normal_loss + loss_max).min(LOSS_LOOSE);
        let is_standing = self.queue_s > QUEUE_TIGHT_S * 2.0 / 3.0;
        if !is_standing && sample.loss < LOSS_TIGHT {
            self.busy = Average::default();
        }
        self.busy.add(sample);

        // What was sent before the last cut cannot show its effect.
        let is_stale = self.cut_at.is_some_and(|at| sample.first_sent_at < at);
        // A queue that goes away before our cut can have helped, and drops nothing, was a busy processor's.
        self.before_cut.take_if(|_| !is_stale || sample.bytes < BACKOFF * sample.sent_bytes);
        if let Some((bytes_per_s, _)) = self.before_cut.take_if(|(_, queue_s)| sample.queue_s < *queue_s) {
            (self.bytes_per_s, self.cut_at) = (bytes_per_s, None);
        }
        if self.queue_s > queue_max_s || is_lossy || (is_overflowing && !is_stale) {
            // If the last cut left a queue standing, the plateau is too high.
            let is_overrun = is_lossy || is_overflowing || self.normal_queue_s > QUEUE_TIGHT_S;
            let gone_queue_s = self.normal_queue_s + QUEUE_TIGHT_S / 3.0;
            (self.normal_queue_s, self.normal_loss) = (sample.queue_s, sample.loss);
            // The few heartbeats on an idle link neither make a queue nor measure the link.
            if peak < IDLE_BYTES_PER_S.min(self.bytes_per_s / 4.0) && !is_lossy && !is_overflowing {
                return Duration::ZERO;
            } else if !is_stale {
                self.before_cut = (!is_lossy && !is_overflowing).then_some((self.bytes_per_s, gone_queue_s));
                // While we pause, or send little, what arrives says less about the link than the share that arrives.
                let delivered = self.busy.delivered_bytes_per_s();
                let share = (delivered / self.busy.sent_bytes_per_s()).min(1.0);
                let fitting = (BACKOFF * delivered).max(BACKOFF.sqrt() * share * self.bytes_per_s.min(peak));
                let known = self.plateau.as_mut().and_then(|it| it.handle_full(delivered, is_overrun));
                let fitting = known.map_or(fitting, |mean| BACKOFF * mean);
                // Loss without any queue may well be random, and no cut ends that. The way back up would take seconds.
                // A wire that drops so much for want of room has a full queue all the time, so one sample proves nothing.
                let needed = if sample.loss.max(1.0 - share) > LOSS_TIGHT { LASTING_SAMPLES } else { 1 };
                let least = if self.queued_samples >= needed { BYTES_PER_S.start } else { IDLE_BYTES_PER_S };
                self.bytes_per_s = self.bytes_per_s.min(fitting.max(least));
                (self.last_cut, self.cut_at) = (fitting, Some(now));
            }
            return Duration::from_secs_f64(self.queue_s.min(PAUSE_MAX_S));
        }
        if !is_stale && !is_standing {
            let is_limit_gone = carried > 1.3 * self.last_cut && !sample.shows_queue();
            let slowdown = self.plateau.as_ref().map_or(1.0, |plateau| plateau.slowdown(self.bytes_per_s));
            let grown = self.bytes_per_s * (1.0 + sample.seconds / GROWTH_TIME_S / slowdown);
            self.bytes_per_s =
                grown.max(if is_limit_gone { 2.0 * carried } else { 0.0 }).min(BYTES_PER_S.end);
        }
        Duration::ZERO
    }
}

/// A sum of samples, in which older ones fade.
#[derive(Default)]
struct Average {
    sent_bytes: f64,
    sent_seconds: f64,
    bytes: f64,
    seconds: f64,
}

impl Average {
    fn add(&mut self, sample: Sample) {
        let sent_seconds = sample.last_sent_at.saturating_sub(sample.first_sent_at).as_secs_f64();
        let kept = (-sample.seconds.max(sent_seconds) / AVERAGE_S).exp();
        self.sent_bytes = self.sent_bytes * kept + sample.sent_bytes;
        self.sent_seconds = self.sent_seconds * kept + sent_seconds;
        self.bytes = self.bytes * kept + sample.bytes;
        self.seconds = self.seconds * kept + sample.seconds;
    }

    fn sent_bytes_per_s(&self) -> f64 {
        self.sent_bytes.max(1.0) / self.sent_seconds.max(1e-3)
    }

    fn delivered_bytes_per_s(&self) -> f64 {
        self.bytes / self.seconds
    }
}
