//! The positions that restores have skipped.
//!
//! The cluster that a backup came from went on to use the positions after it. A restored cluster must not use them
//! again, so its log jumps. A gap holds no entry, and its last position stands for the state of the backup.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Malformed;
use crate::rows::{self, Row};

/// In order, one for each restore in the log's past.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gaps(pub Vec<Range<u64>>);

impl Gaps {
    /// Those of the machine that has these rows.
    pub fn in_rows(rows: &BTreeMap<Bytes, Bytes>) -> Result<Self, Malformed> {
        rows.get(&rows::encode(&Row::Gaps)).map_or(Ok(Self::default()), |row| rows::decode(row))
    }

    /// If this log never stood at `position`, then where it goes on. Whoever has such a position got it from a
    /// history that a restore has dropped.
    pub fn end_of(&self, position: u64) -> Option<u64> {
        self.0.iter().find(|gap| gap.contains(&position) && gap.end - position > 1).map(|gap| gap.end)
    }

    /// The first position after the last gap, or 1.
    pub fn dense_from(&self) -> u64 {
        self.0.last().map_or(1, |gap| gap.end.max(1))
    }

    /// How many of these positions have an entry.
    pub fn entries_in(&self, positions: &Range<u64>) -> u64 {
        let overlap =
            |gap: &Range<u64>| gap.end.min(positions.end).saturating_sub(gap.start.max(positions.start));
        self.0.iter().map(overlap).fold(positions.end.saturating_sub(positions.start), u64::saturating_sub)
    }
}
