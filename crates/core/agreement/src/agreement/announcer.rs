//! Schedules the status and report messages that go to every peer.

use std::time::Duration;

use crate::limits::STATUS_INTERVAL_MAX;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// The shorter interval between reports that applies once the replica has become idle.
pub(super) const SETTLED_REPORT_INTERVAL: Duration = Duration::from_millis(8);

/// When our status and our report were last sent, and whether peers are waiting for the next.
#[derive(Debug, Default)]
pub(super) struct Announcer {
    pub has_news: bool,
    pub statuses: u64,
    pub status_at: Option<Duration>,
    pub report_at: Duration,
    /// The last report's `synced_slot`.
    pub reported_slot: u64,
}

impl Announcer {
    pub fn note_news(&mut self) {
        self.has_news = true;
    }

    pub fn deadline(&self) -> Duration {
        self.status_at.map_or(Duration::ZERO, |at| at + STATUS_INTERVAL_MAX)
    }

    /// Returns the number of the status that is being sent.
    pub fn next_status(&mut self, now: Duration) -> u64 {
        (self.has_news, self.status_at) = (false, Some(now));
        self.statuses += 1;
        self.statuses
    }

    pub fn take_report_turn(&mut self, now: Duration, is_urgent: bool) -> bool {
        let is_due = is_urgent || now >= self.report_at + REPORT_INTERVAL;
        if is_due {
            self.report_at = now;
        }
        is_due
    }
}
