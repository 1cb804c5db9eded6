//! The symbols that a receiver still lacks, and when to give up on the repairs and ask for them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use crate::limits::{MISSING_SYMBOLS_MAX, RESEND_AGE_MAX, RESEND_SYMBOLS_MAX};

/// Repairs that keep up leave fewer symbols missing than this, and none for this long.
const OVERWHELMED_SYMBOLS: usize = 4;
const REPAIR_WAIT: Duration = Duration::from_millis(25);

#[derive(Default)]
pub struct Gaps {
    /// When each was found to be missing.
    missing: BTreeMap<u64, Duration>,
    /// The end of those that a report has named.
    reported_end: u64,
}

impl Gaps {
    /// A symbol has arrived that should have come after these.
    pub fn handle_skipped(&mut self, now: Duration, skipped: Range<u64>) {
        let latest = skipped.start.max(skipped.end.saturating_sub(MISSING_SYMBOLS_MAX as u64))..skipped.end;
        self.missing.extend(latest.map(|number| (number, now)));
        while let Some((&number, &since)) = self.missing.first_key_value()
            && (self.missing.len() > MISSING_SYMBOLS_MAX
                || number + (RESEND_SYMBOLS_MAX as u64) < skipped.end
                || now > since + RESEND_AGE_MAX)
        {
            self.missing.pop_first();
        }
    }

    /// Returns whether the symbol was missing.
    pub fn fill(&mut self, number: u64) -> bool {
        self.missing.remove(&number).is_some()
    }

    /// Whether the next report has something new to ask for.
    pub fn has_news(&self, now: Duration) -> bool {
        self.is_overwhelmed(now) && self.missing.range(self.reported_end..).next().is_some()
    }

    /// The symbols to ask for, oldest first.
    pub fn report(&mut self, now: Duration) -> Vec<u64> {
        let wanted: Vec<u64> = self.missing.keys().copied().filter(|_| self.is_overwhelmed(now)).collect();
        self.reported_end = wanted.last().map_or(self.reported_end, |last| last + 1);
        wanted
    }

    fn is_overwhelmed(&self, now: Duration) -> bool {
        self.missing.len() >= OVERWHELMED_SYMBOLS
            || self.missing.first_key_value().is_some_and(|(_, since)| now > *since + REPAIR_WAIT)
    }
}
