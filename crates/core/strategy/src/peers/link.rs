//! The timing of one link: its round trip, and when silence on it starts to mean something.
//!
//! Each heartbeat promises when the next will follow. So a spike or a pause shows within a few
//! heartbeats, however long the round trip is. A link that has jittered gets more slack, but never more than
//! [`Pace::slack_max`].

use std::time::Duration;

use super::pace::{Pace, SLACK_MIN};

/// The heartbeat of a replica that has had nothing to do for a while.
pub(crate) const IDLE_HEARTBEAT: Duration = Duration::from_millis(500);
/// Lateness is forgotten over about this long.
const JITTER_MEMORY: Duration = Duration::from_secs(4);
/// After this much more silence, what a peer last said is no guide.
pub(crate) const DOWN_AFTER: Duration = Duration::from_millis(1200);

#[derive(Debug, Default)]
pub(crate) struct Link {
    heard_at: Option<Duration>,
    next_within: Duration,
    /// When we told this peer, which was idle, that we have work.
    woken_at: Option<Duration>,
    /// The most that a heartbeat was late, lately.
    jitter: Duration,
    round_trip: Option<Duration>,
}

impl Link {
    pub fn handle_message(&mut self, now: Duration, pace: &Pace) {
        if let Some(heard_at) = self.heard_at.replace(now) {
            let gap = now.saturating_sub(heard_at);
            // One outage says little about jitter, so it counts only as just too late.
            let lateness = gap.saturating_sub(self.next_within).min(self.slack(pace));
            let kept = 1.0 - gap.min(self.next_within).div_duration_f64(JITTER_MEMORY).min(1.0);
            self.jitter = self.jitter.mul_f64(kept).max(lateness);
        }
    }

    pub fn handle_promise(&mut self, next_within: Duration) {
        self.next_within = next_within;
    }

    pub fn handle_round_trip(&mut self, sample: Duration) {
        self.round_trip = Some(match self.round_trip {
            // A sharp fall, as at the end of a spike, is adopted at once. Other samples are smoothed.
            Some(old) if sample > old / 2 => (old * 3 + sample) / 4,
            _ => sample,
        });
    }

    /// Notes whether our heartbeats say that we have work, which wakes an idle peer.
    pub fn handle_sent(&mut self, now: Duration, working: bool) {
        let waking = working && self.next_within >= IDLE_HEARTBEAT;
        self.woken_at = waking.then(|| self.woken_at.unwrap_or(now));
    }

    /// This process was not running for `stall`, so that time does not count as the peer's silence.
    pub fn handle_own_stall(&mut self, now: Duration, stall: Duration) {
        for time in [&mut self.heard_at, &mut self.woken_at].into_iter().flatten() {
            *time = now.min(*time + stall);
        }
    }

    pub fn is_overdue(&self, now: Duration, pace: &Pace) -> bool {
        let Some(heard_at) = self.heard_at else { return true };
        let woken_by =
            self.woken_at.zip(self.round_trip).map(|(at, trip)| heard_at.max(at + trip) + self.slack(pace));
        now > (heard_at + self.next_within).min(woken_by.unwrap_or(Duration::MAX)) + self.slack(pace)
    }

    pub fn is_down(&self, now: Duration, pace: &Pace) -> bool {
        self.heard_at.is_none_or(|heard_at| now > heard_at + self.next_within + self.slack(pace) + DOWN_AFTER)
    }

    pub fn heard_at(&self) -> Duration {
        self.heard_at.unwrap_or_default()
    }

    /// How late a message may be before we act on it.
    pub fn slack(&self, pace: &Pace) -> Duration {
        self.lateness().min(pace.slack_max())
    }

    /// The slack that this link alone would call for.
    pub fn lateness(&self) -> Duration {
        SLACK_MIN.max(self.jitter * 3 / 2)
    }

    pub fn round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    /// The round trip that can be counted on, which is longer for a peer that stutters.
    pub fn dependable_round_trip(&self) -> Option<Duration> {
        self.round_trip.map(|trip| trip + self.lateness() - SLACK_MIN)
    }
}
