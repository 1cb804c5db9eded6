//! The symbols that a receiver still lacks, and when to give up on the repairs and ask for them.
//!
//! A symbol that was only overtaken must not count as lost, or the repairs would multiply for nothing. So on a link
//! that reorders, a gap counts only once it is older than any that an original has lately filled, as in RACK (RFC 8985).

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use crate::limits::{MISSING_SYMBOLS_MAX, RESEND_AGE_MAX, RESEND_SYMBOLS_MAX};

/// Repairs that keep up leave fewer symbols missing than this, and none for this long.
const OVERWHELMED_SYMBOLS: usize = 4;
const REPAIR_WAIT: Duration = Duration::from_millis(25);
/// The longest that we wait for an overtaken symbol, and for how long we remember that a link reorders.
const REORDERING_MAX: Duration = Duration::from_millis(100);
const REORDERING_MEMORY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Gaps {
    /// When each was found to be missing.
    missing: BTreeMap<u64, Duration>,
    /// The end of those that a report has named.
    reported_end: u64,
    /// How late an original has lately been, and until when we expect that again.
    reordering: (Duration, Duration),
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

    /// A symbol has arrived as it was first sent. Call this before [`Self::fill`].
    pub fn handle_original(&mut self, now: Duration, number: u64) {
        let Some(since) = self.missing.get(&number) else { return };
        let (late, expected) = (now.saturating_sub(*since).min(REORDERING_MAX), self.reordering(now));
        if late >= expected / 2 {
            self.reordering = (late.max(expected), now + REORDERING_MEMORY);
        }
    }

    /// Returns whether the symbol was missing.
    pub fn fill(&mut self, number: u64) -> bool {
        self.missing.remove(&number).is_some()
    }

    /// Whether the next report has something new to ask for.
    pub fn has_news(&self, now: Duration) -> bool {
        self.is_overwhelmed(now) && self.overdue(now, self.reported_end).next().is_some()
    }

    /// The symbols to ask for, oldest first.
    pub fn report(&mut self, now: Duration) -> Vec<u64> {
        let wanted: Vec<u64> =
            if self.is_overwhelmed(now) { self.overdue(now, 0).collect() } else { Vec::new() };
        self.reported_end = wanted.last().map_or(self.reported_end, |last| last + 1);
        wanted
    }

    fn is_overwhelmed(&self, now: Duration) -> bool {
        self.overdue(now, 0).nth(OVERWHELMED_SYMBOLS - 1).is_some()
            || self
                .missing
                .first_key_value()
                .is_some_and(|(_, since)| now > *since + self.reordering(now) + REPAIR_WAIT)
    }

    /// The missing symbols, from the `first` on, that reordering does not explain.
    fn overdue(&self, now: Duration, first: u64) -> impl Iterator<Item = u64> {
        let wait = self.reordering(now);
        let is_overdue = move |(_, since): &(_, &Duration)| now.saturating_sub(**since) >= wait;
        self.missing.range(first..).take_while(is_overdue).map(|(number, _)| *number)
    }

    fn reordering(&self, now: Duration) -> Duration {
        if now < self.reordering.1 { self.reordering.0 } else { Duration::ZERO }
    }
}
