//! The spans of real time during which the log's time stood still.
//!
//! After wrong clocks have made the log's time jump ahead, all entries get that one time until the real time has caught up. A read
//! as of a time in between would miss every entry since the jump, so the server refuses such reads.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::rows::{Dirty, Row};

const SPANS_MAX: usize = 16;
/// A clock that is less behind the log is no sign of a jump.
const LAG_MS_MIN: u64 = 60_000;
/// Covers a clock that was ahead by a wrong time zone. A clock that is set back to 1970 then costs a day, and not all history.
const UNEXPLAINED_SPAN_MS_MAX: u64 = 24 * 3_600_000;

/// It is one row. The order of the fields is part of the format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standstills {
    /// The log's first time, if it got that at cluster version 4. A cluster may be founded with a wrong clock.
    pub first_ms: u64,
    /// In order, and apart from each other.
    pub spans: Vec<Range<u64>>,
}

impl Standstills {
    /// A replica whose clock is behind the log's time has stamped `ms`. `jump_from` is where the jump began that passed over `ms`.
    pub fn note(&mut self, ms: u64, jump_from: Option<u64>, log_ms: u64, dirty: &mut Dirty) {
        let new = match jump_from {
            _ if log_ms - ms < LAG_MS_MIN || self.spans.iter().any(|span| span.contains(&ms)) => return,
            Some(from) => from + 1..log_ms,
            None if ms < self.first_ms => 1..self.first_ms,
            // Either the clocks were ahead for longer than their lead, or this one has been set back.
            None => ms..log_ms.min(ms.saturating_add(UNEXPLAINED_SPAN_MS_MAX)),
        };
        self.spans.push(new);
        self.spans.sort_by_key(|span| span.start);
        self.spans.dedup_by(|later, earlier| {
            let overlaps = later.start <= earlier.end;
            earlier.end = if overlaps { earlier.end.max(later.end) } else { earlier.end };
            overlaps
        });
        // Joining two spans refuses some right answers, where forgetting one would give wrong ones.
        if self.spans.len() > SPANS_MAX {
            self.spans[1].start = self.spans[0].start;
            self.spans.remove(0);
        }
        dirty.insert(Row::Standstills);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: u64 = UNEXPLAINED_SPAN_MS_MAX;

    #[test]
    fn a_span_reaches_from_the_jump_to_the_logs_time_and_none_is_forgotten() {
        let (mut all, dirty) = (Standstills { first_ms: 5 * DAY, spans: Vec::new() }, &mut Dirty::default());
        all.note(9 * DAY - 1000, Some(6 * DAY), 9 * DAY, dirty);
        assert!(all.spans.is_empty());
        all.note(6 * DAY, None, 9 * DAY, dirty);
        all.note(2 * DAY, None, 9 * DAY, dirty);
        assert_eq!(all.spans, [1..5 * DAY, 6 * DAY..7 * DAY]);
        (1..=15).map(|n| n * 10 * DAY).for_each(|from| all.note(from + 5, Some(from), from + 3 * DAY, dirty));
        assert_eq!(
            (all.spans.len(), &all.spans[..2]),
            (SPANS_MAX, &[1..7 * DAY, 10 * DAY + 1..13 * DAY][..])
        );
    }
}
