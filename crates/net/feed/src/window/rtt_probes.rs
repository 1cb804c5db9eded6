//! Finds out by experiment how much of the delay is not of our making.
//!
//! Our own queue, a neighbouring window's, a drifting path and a busy host can all show the same delays, so no rule that only
//! watches them can be right. But a queue of ours goes when we send less, and the others stay. So windows that are delayed
//! hold an *RTT probe*: they shrink until they could leave no queue, and bear from then on only the delay that is still there.
//!
//! A window that did that alone would find its neighbours' queue, and they would in turn find its own, until the link was
//! full. So RTT probes begin at multiples of [`PERIOD_S`] on a clock that all share. Those that keep a long queue all see it, and
//! so all take part. A window that bears a delay takes part in every RTT probe, so nothing is believed for long without a new test.

use std::collections::VecDeque;

/// The period of RTT probes. It is not a round number, so that a delay which comes every second is not always missed.
const PERIOD_S: f64 = 1.22;
/// RTT probes are this many round trips apart at least. A long path leaves out every other one, or more.
const PERIOD_ROUND_TRIPS_MIN: f64 = 2.5;
/// The packets that are sent in this time are timed. Clocks must agree to well within it.
const RTT_PROBE_S: f64 = 0.1;
/// An RTT probe is short, so it takes several to see the range of a drift.
const FINDINGS_MAX: usize = 5;
/// A delay that is this far above the target calls for an RTT probe. Windows that only overshoot stay below it.
const SUSPECT_S: f64 = 0.01;
/// A shorter delay is the path's jitter, and no standing queue.
const QUEUE_MIN_S: f64 = 0.005;
/// An RTT probe keeps this share of the window that would leave no queue, were the queue twice as long. Both margins are
/// for the other traffic on the link, which makes the queue drain more slowly.
const KEPT_SHARE: f64 = 2.0 / 3.0;

/// What a window has seen in one step. Times are in seconds.
pub struct Sample {
    pub now: f64,
    pub round_trip: f64,
    /// That of the step's quickest packet.
    pub quickest: f64,
    /// The queue that the window aims for.
    pub target: f64,
    pub bytes: f64,
    pub in_flight_bytes: f64,
    pub is_in_slow_start: bool,
}

#[derive(Clone)]
pub struct RttProbes {
    /// The least round trip, ever or in as many RTT probes in a row as are kept.
    base: f64,
    /// Newest first. It is empty while they show nothing beyond the target.
    findings: VecDeque<Finding>,
    /// [`Sample::quickest`] of the steps of about one round trip.
    recent: [f64; 8],
    /// The least delay that no step of such a round trip has exceeded, since the last RTT probe.
    lowest: f64,
    stepped_at: f64,
    /// When the next RTT probe's timing begins, or the present one's.
    due_at: f64,
    rtt_probe: Option<RttProbe>,
    /// The largest window since an RTT probe last shortened the delay.
    peak_bytes: f64,
    was_last_ours: bool,
}

#[derive(Clone)]
struct RttProbe {
    began_at: f64,
    /// The window shrinks over a round trip, and grows back over another. An RTT jump would make a burst, and so a queue.
    shrinking_s: f64,
    from_bytes: f64,
    kept_bytes: f64,
    bytes: f64,
    /// The delay that is to be explained: that of the last packets from before the RTT probe.
    before: f64,
    is_showing: bool,
    finding: Option<Finding>,
}

/// The round trips in one RTT probe.
#[derive(Clone, Copy)]
struct Finding {
    least: f64,
    /// Our queue may still have been draining, so this is nearest to the truth.
    last: f64,
    /// The greatest rise. Our queue can only fall in an RTT probe.
    rise: f64,
}

impl Default for RttProbes {
    fn default() -> Self {
        RttProbes {
            base: f64::INFINITY,
            findings: VecDeque::new(),
            recent: [f64::INFINITY; 8],
            lowest: 0.0,
            stepped_at: 0.0,
            due_at: 0.0,
            rtt_probe: None,
            peak_bytes: 0.0,
            was_last_ours: false,
        }
    }
}

impl RttProbes {
    pub fn base_s(&self) -> f64 {
        self.base
    }

    /// The round trip that we would probably see now, if we kept no queue. Growing on a wrong finding does more harm than
    /// holding still, so this takes two.
    pub fn usual_s(&self) -> f64 {
        if self.findings.len() < 2 {
            self.base
        } else {
            self.findings[0].last.min(self.lowest + self.rise_s())
        }
    }

    /// The longest round trip that we might see if we kept no queue.
    pub fn longest_s(&self) -> f64 {
        self.findings.iter().map(|finding| finding.last).fold(self.base, f64::max) + self.rise_s()
    }

    /// The delay that every packet of the last round trip has had. A queue delays them all, and a wait for a core only some.
    pub fn standing_s(&self) -> f64 {
        self.recent.into_iter().fold(f64::INFINITY, f64::min).max(self.base)
    }

    /// Whether the delays are now those of an RTT probe, and so say nothing of the full window.
    pub fn is_showing(&self) -> bool {
        self.rtt_probe.as_ref().is_some_and(|rtt_probe| rtt_probe.is_showing)
    }

    pub fn bytes_max(&self) -> f64 {
        self.rtt_probe.as_ref().map_or(f64::INFINITY, |rtt_probe| rtt_probe.bytes)
    }

    /// Returns whether an RTT probe has just ended that shortened the delay.
    pub fn observe(&mut self, sample: &Sample) -> bool {
        self.base = self.base.min(sample.round_trip);
        self.recent.rotate_right(1);
        self.recent[0] = sample.quickest;
        let (standing, highest) = (self.standing_s(), self.recent.into_iter().fold(0.0, f64::max));
        self.lowest = self.lowest.min(highest).max(self.base);
        let step_s = (sample.now - std::mem::replace(&mut self.stepped_at, sample.now)).min(2.0 * standing);
        // The window must begin to shrink by the next step, if the queue is to be gone when the timing begins.
        let ready_at = sample.now + (standing + (standing - self.base) + step_s);

        if let Some(rtt_probe) = &mut self.rtt_probe {
            let Some(finding) = rtt_probe.observe(sample, self.due_at, self.base, step_s) else {
                return false;
            };
            let before = rtt_probe.before;
            (self.rtt_probe, self.due_at, self.lowest) =
                (None, next_rtt_probe(ready_at, standing), f64::INFINITY);
            return self.conclude(before, finding, sample.target);
        }
        self.peak_bytes = self.peak_bytes.max(sample.bytes);
        if ready_at >= self.due_at {
            let excess = highest.max(sample.round_trip) - self.base - sample.target;
            // A slight delay must be explained too, once it has cost half of the window.
            let is_suspect = excess > if sample.bytes < self.peak_bytes / 2.0 { 0.0 } else { SUSPECT_S };
            let is_needed = !self.findings.is_empty() || is_suspect && !sample.is_in_slow_start;
            if is_needed && sample.now < self.due_at {
                self.rtt_probe = Some(RttProbe::new(sample, self.base, standing));
            } else {
                self.due_at = next_rtt_probe(ready_at, standing);
            }
        }
        false
    }

    fn rise_s(&self) -> f64 {
        self.findings.iter().map(|finding| finding.rise).fold(0.0, f64::max)
    }

    /// Returns whether the delay fell by more than it is known to move by itself. Then it was ours, and what is left of it may
    /// be too, so the finding can lower what we bear but not raise it. A drift can fall just then, but seldom twice.
    fn conclude(&mut self, before: f64, mut finding: Finding, target: f64) -> bool {
        let was_ours = finding.least + finding.rise + target + self.rise_s() < before;
        let was_last_ours = std::mem::replace(&mut self.was_last_ours, was_ours);
        if was_ours {
            self.peak_bytes = 0.0;
            let Some(newest) = self.findings.front() else { return true };
            (finding.last, finding.rise) = (finding.last.min(newest.last), 0.0);
            if was_last_ours {
                self.findings.iter_mut().for_each(|older| *older = finding);
            }
        }
        self.findings.push_front(finding);
        self.findings.truncate(FINDINGS_MAX);
        if self.findings.len() == FINDINGS_MAX {
            self.base = self.findings.iter().map(|finding| finding.least).fold(f64::INFINITY, f64::min);
        }
        if self.findings.iter().all(|finding| finding.least + finding.rise < self.base + target) {
            self.findings.clear();
        }
        was_ours
    }
}

impl RttProbe {
    fn new(sample: &Sample, base: f64, standing: f64) -> Self {
        // If a queue stands, what we send must shrink, even if that is less than the window.
        let queue = standing - base;
        let from_bytes =
            if queue > QUEUE_MIN_S { sample.in_flight_bytes.min(sample.bytes) } else { sample.bytes };
        RttProbe {
            began_at: sample.now,
            shrinking_s: standing,
            from_bytes,
            kept_bytes: from_bytes * KEPT_SHARE * base / (base + 2.0 * queue),
            bytes: f64::INFINITY,
            before: standing,
            is_showing: false,
            finding: None,
        }
    }

    /// Returns the finding once it is complete.
    fn observe(&mut self, sample: &Sample, due_at: f64, base: f64, step_s: f64) -> Option<Finding> {
        let (&Sample { now, round_trip, .. }, ends_at) = (sample, due_at + RTT_PROBE_S);
        let depth = ((now - self.began_at + step_s) / self.shrinking_s).min(1.0 - (now - ends_at) / base);
        self.bytes = self.from_bytes - (self.from_bytes - self.kept_bytes) * depth.clamp(0.0, 1.0);
        self.is_showing |= now - round_trip >= self.began_at;
        if !self.is_showing {
            self.before = sample.quickest;
        }
        if self.finding.is_some_and(|finding| now - finding.least.min(round_trip) >= ends_at) {
            return self.finding;
        }
        if now - round_trip >= due_at || now - base >= ends_at {
            let Finding { least, rise, .. } =
                self.finding.unwrap_or(Finding { least: round_trip, last: round_trip, rise: 0.0 });
            let least = least.min(round_trip);
            self.finding = Some(Finding { least, last: round_trip, rise: rise.max(round_trip - least) });
        }
        None
    }
}

fn next_rtt_probe(after: f64, round_trip: f64) -> f64 {
    let periods = ((PERIOD_ROUND_TRIPS_MIN * round_trip / PERIOD_S) as u64 + 1).next_power_of_two();
    let interval = PERIOD_S * periods as f64;
    ((after / interval).floor() + 1.0) * interval
}
