//! For how long a large message that comes in fragments counts as being on its way.

use std::time::Duration;

use crate::limits::{FRAGMENT_GRACE_MAX, PROBE_EAGER, SLACK_MAX};

/// How long to wait for the next fragment. A transfer that has been slow gets longer, since a thin link is also slow to
/// make up for a lost packet.
pub fn fragment_patience(round_trip: Duration, lasted: Duration) -> Duration {
    SLACK_MAX + round_trip + FRAGMENT_GRACE_MAX.min(2 * lasted)
}

/// The response that is arriving on a subscription's stream.
#[derive(Clone, Copy, Default)]
pub struct Transit {
    /// When the one before it became whole.
    whole_at: Option<Duration>,
    /// When its first fragment came, and its latest.
    fragments_at: Option<(Duration, Duration)>,
}

impl Transit {
    pub fn handle_fragment(&mut self, now: Duration) {
        self.fragments_at.get_or_insert((now, now)).1 = now;
    }

    pub fn handle_whole(&mut self, now: Duration) {
        *self = Self { whole_at: Some(now), fragments_at: None };
    }

    pub fn fragment_at(&self) -> Option<Duration> {
        self.fragments_at.map(|(_, latest)| latest)
    }

    pub fn is_midway(&self) -> bool {
        self.fragments_at.is_some()
    }

    /// Whether to stay for it. Just after a whole response that is never so, or a steady flow of large ones would hold a
    /// subscription for ever.
    pub fn is_awaited(&self, now: Duration, round_trip: Duration) -> bool {
        let is_moving = |(first, latest)| now < latest + fragment_patience(round_trip, latest - first);
        self.fragments_at.is_some_and(is_moving) && self.whole_at.is_none_or(|at| now >= at + PROBE_EAGER)
    }
}
