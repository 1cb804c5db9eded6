//! The holes that the latest backfill could not fill.

use std::ops::Range;

#[derive(Default)]
pub(crate) struct Unfilled {
    /// Every peer lacks these.
    pub lost: Vec<Range<u64>>,
    /// Some peer has trimmed these, and only one that is away may have them.
    pub trimmed: Vec<Range<u64>>,
}
