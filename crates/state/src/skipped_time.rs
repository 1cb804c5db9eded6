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
    /// What no stamp has passed yet of the latest jumps, in order.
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
            self.spans.drain(..self.spans.len().saturating_sub(SPANS_MAX - 1));
            self.spans.push(unmeasured);
        }
        if std::mem::take(&mut self.stands_still) || is_jump {
            dirty.insert(Row::SkippedTime);
        }
    }

    /// Takes a stamp that is behind the log's time, and returns how much time it shows to have passed.
    pub fn pass(&mut self, ms: u64, measured_ms: u64, dirty: &mut Dirty) -> u64 {
        let Some(span) = self.spans.iter_mut().find(|span| span.contains(&ms)) else { return 0 };
        let step_ms = ms - span.start;
        if step_ms < STEP_MS_MIN {
            return 0;
        }
        span.start = ms;
        dirty.insert(Row::SkippedTime);
        // The time up to the first such stamp was counted by the wrong clock.
        if std::mem::replace(&mut self.stands_still, true) { step_ms.min(measured_ms) } else { 0 }
    }
}
