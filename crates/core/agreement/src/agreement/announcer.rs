//! Schedules the status and report messages that go to every peer.

use std::time::Duration;

use crate::limits::STATUS_INTERVAL_MAX;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// An idle replica reports sooner: this long after its last report, and after its last news. That report costs a sync of its own,
/// which a lone writer's next append would wait behind.
const SETTLED_REPORT_INTERVAL: Duration = Duration::from_millis(8);

/// When our status and our report were last sent, and whether peers are waiting for the next.
#[derive(Debug, Default)]
pub(super) struct Announcer {
    pub has_news: bool,
    pub statuses: u64,
    pub status_at: Option<Duration>,
    news_at: Duration,
    report_at: Duration,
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
        if std::mem::take(&mut self.has_news) {
            self.news_at = now;
        }
        self.status_at = Some(now);
        self.statuses += 1;
        self.statuses
    }

    pub fn has_rested(&self, now: Duration) -> bool {
        !self.has_news && now >= self.report_at.max(self.news_at) + SETTLED_REPORT_INTERVAL
    }

    pub fn take_report_turn(&mut self, now: Duration, is_urgent: bool) -> bool {
        let is_due = is_urgent || now >= self.report_at + REPORT_INTERVAL;
        if is_due {
            self.report_at = now;
        }
        is_due
    }
}
