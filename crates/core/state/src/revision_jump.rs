//! The revision at which a new history begins.
//!
//! It must lie above every revision that the old cluster, or any earlier restore, has given out. Otherwise a watcher that comes from
//! there waits for a future revision, and misses events. Those clusters share only the time of day, so revisions go on from that.
//!
//! | the log | begins at | stays below later restores while it averages under |
//! |---|---|---|
//! | has revisions of up to 14 digits | the time in ticks of 10 µs since 2026 | 100,000 revisions a second |
//! | has longer ones, or the time is before 2026 | its new position, which is the time in microseconds | a million entries a second |
//!
//! Lua's cjson writes numbers with 14 digits, and APISIX resumes its watches through it. The ticks have no more until 2057.

use std::ops::Range;

use crate::limits::{FIRST_POSITION_MAX, REVISION_EPOCH_MICROS};

const TICK_MICROS: u64 = 10;
const SHORT_REVISIONS: u64 = 10u64.pow(14);

/// Whether `revision` is a time in microseconds since 1970, while a log's `compacted` revision is one in ticks. The ticks passed
/// 10¹² in April 2026, which a log that never jumped would reach in six years at the peak load.
pub(crate) fn is_of_longer_kind(revision: u64, compacted: u64) -> bool {
    (10u64.pow(15)..=FIRST_POSITION_MAX).contains(&revision)
        && (10u64.pow(12)..SHORT_REVISIONS).contains(&compacted)
}

/// A jump would not clear the revisions that the old cluster may have reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the log's revision, {revision}, is ahead of the clock from which new revisions go on, so the old cluster may have used the \
     ones that follow {to}. Try again in {} s, or give --first-position {least_first_position}",
    .wait_micros.div_ceil(1_000_000)
)]
pub struct RevisionTooHigh {
    revision: u64,
    to: u64,
    wait_micros: u64,
    pub least_first_position: u64,
}

pub(crate) struct RevisionJump {
    revision: u64,
    /// The reading of the revisions' clock at the log's end.
    from: u64,
    /// Its reading now, and the new revision.
    pub to: u64,
    is_in_ticks: bool,
}

impl RevisionJump {
    /// Both ranges reach from the log's end to the new history's beginning.
    pub fn new(revision: u64, positions: Range<u64>, micros: Range<u64>) -> Self {
        let ticks = |micros: u64| micros.saturating_sub(REVISION_EPOCH_MICROS) / TICK_MICROS;
        let is_in_ticks = revision < SHORT_REVISIONS && ticks(micros.end) > 0;
        let Range { start, end } =
            if is_in_ticks { ticks(micros.start)..ticks(micros.end) } else { positions };
        Self { revision, from: start.min(end), to: end, is_in_ticks }
    }

    /// A revision that was behind the clock has stayed behind it. One that was ahead, as after an import, may have kept its lead
    /// while the old cluster ran on. So the clock must have gained twice that lead.
    pub fn check(&self) -> Result<(), RevisionTooHigh> {
        let &Self { revision, from, to, is_in_ticks } = self;
        let needed = from.saturating_add(revision.saturating_sub(from).saturating_mul(2));
        let (step, zero) = if is_in_ticks { (TICK_MICROS, REVISION_EPOCH_MICROS) } else { (1, 1) };
        if to >= needed {
            return Ok(());
        }
        let least_first_position = needed.saturating_mul(step).saturating_add(zero);
        Err(RevisionTooHigh {
            revision,
            to,
            wait_micros: (needed - to).saturating_mul(step),
            least_first_position,
        })
    }
}
