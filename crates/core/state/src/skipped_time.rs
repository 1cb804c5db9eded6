//! The spans that the log's time has jumped over.
//!
//! If a wrong clock made the jump, the log's time then stands still while the corrected clocks pass through that span. What they
//! measure there is time that has passed all the same. Any other stamp that is behind the log's time was merely delayed, and others
//! have counted its time already.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::rows::{Dirty, Row};

const SPANS_MAX: usize = 16;
const SPAN_MS_MIN: u64 = 60_000;
/// Each step rewrites the rows of all streams and purges.
const STEP_MS_MIN: u64 = 1000;

/// It is one row. The order of the fields is part of the format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SkippedTime {
    /// What no stamp has passed yet of the latest jumps. The last one is the newest, or has had the latest stamp.
    spans: Vec<Range<u64>>,
    /// Whether a stamp has been in one of them since the log's time last moved.
    stands_still: bool,
}

impl SkippedTime {
    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    /// The log's time has moved. Nobody has measured this part of that, which is most often empty.
    pub fn handle_move(&mut self, unmeasured: Range<u64>, dirty: &mut Dirty) {
        let is_jump = unmeasured.end - unmeasured.start >= SPAN_MS_MIN;
        if is_jump {
            self.push(unmeasured);
        }
        if std::mem::take(&mut self.stands_still) || is_jump {
            dirty.insert(Row::SkippedTime);
        }
    }

    /// Where the jump began that passed over this time, as far as no stamp has passed through it since.
    pub fn start_of_span(&self, ms: u64) -> Option<u64> {
        self.spans.iter().find(|span| span.contains(&ms)).map(|span| span.start)
    }

    /// Takes a stamp that is behind the log's time, and returns how much time it shows to have passed.
    pub fn pass(&mut self, ms: u64, measured_ms: u64, log_ms: u64, dirty: &mut Dirty) -> u64 {
        let Some(index) = self.spans.iter().position(|span| span.contains(&ms)) else { return 0 };
        let Range { start, end } = self.spans[index];
        if ms - start < STEP_MS_MIN {
            return 0;
        }
        // The time up to the first stamp in a span was counted by another clock.
        let is_first = !self.stands_still || index + 1 < self.spans.len();
        let passed_ms = if is_first { 0 } else { measured_ms.min(ms - start) };
        // This clock may be wrong too, so what it has skipped stays a span. Stamps near either end of that were merely delayed.
        let counted_ms = if self.stands_still { passed_ms } else { self.measured_within(end..log_ms) };
        let skipped = start + counted_ms..ms.saturating_sub(SPAN_MS_MIN);
        self.spans.remove(index);
        if !skipped.is_empty() {
            self.push(skipped);
        }
        self.push(ms..end);
        self.stands_still = true;
        dirty.insert(Row::SkippedTime);
        passed_ms
    }

    fn measured_within(&self, time: Range<u64>) -> u64 {
        let jumps = self.spans.iter().filter(|span| time.contains(&span.start));
        time.end.saturating_sub(time.start).saturating_sub(jumps.map(|span| span.end - span.start).sum())
    }

    fn push(&mut self, span: Range<u64>) {
        self.spans.drain(..self.spans.len().saturating_sub(SPANS_MAX - 1));
        self.spans.push(span);
    }
}
