//! Whether another source has been ahead of a follower's own for so long that moving there is the quicker way to the log.
//!
//! A link whose delay spikes, a source that is paused, and a hub whose own feed has stalled all look the same: another source
//! names a position that ours does not. A slow feed does not count, since the source's heartbeats show how far it has come. Nor
//! does a log that stands still, since nobody is ahead then.
//!
//! A lead counts only just after the follower has taken an entry that was new at its source. A clone of an idle cluster may be
//! ahead too, and only such an entry tells the two apart.

use std::time::Duration;

use quorumline_api::limits::HEARTBEAT_INTERVAL;

use crate::limits::LEAD_TIME_MIN;

/// One for each source in turn.
#[derive(Default)]
pub struct Lead {
    /// The head in our source's last response.
    head: Option<u64>,
    /// When a response last went beyond the head in the one before.
    grown_at: Option<Duration>,
    /// A position that another source has named and ours has not, and when we learned of it.
    gap: Option<(u64, Duration)>,
}

impl Lead {
    pub fn handle_response(&mut self, now: Duration, position: u64, head: u64) {
        if self.head.replace(head).is_some_and(|before| position > before) {
            self.grown_at = Some(now);
        }
    }

    /// Takes the positions in the latest heartbeats: our source's, and the highest of the others'.
    pub fn observe(&mut self, now: Duration, ours: u64, theirs: u64) {
        let ours = ours.max(self.head.unwrap_or(0));
        let is_live = self.grown_at.is_some_and(|at| now < at + HEARTBEAT_INTERVAL);
        self.gap.take_if(|(position, _)| ours >= *position);
        self.gap = self.gap.or((is_live && theirs > ours).then_some((theirs, now)));
    }

    /// Since when our source has given us no reason to trust it. `heard_at` is the time of its last response.
    pub fn unsure_since(&self, heard_at: Duration) -> Duration {
        self.gap.map_or(heard_at, |(_, since)| since.min(heard_at))
    }

    /// The position, and when to go where it is, if our source may take this long to show that it has it too.
    pub fn due(&self, heard_at: Duration, patience: Duration) -> Option<(u64, Duration)> {
        let (position, since) = self.gap?;
        Some((position, (self.unsure_since(heard_at) + patience).max(since + LEAD_TIME_MIN)))
    }
}
