//! The histories that a log has had, and the jump in positions with which each began.
//!
//! A new history begins when a backup is restored, and when an operator confirms that the cluster has moved. In both cases
//! another cluster may have gone on from the same state, and used the positions that follow it. So the log jumps over those.
//! The skipped positions, the *gap*, hold no entry, and the last of them stands for the state before the jump.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Malformed;
use crate::rows::{self, Row};

/// Names one history. The founding history has zeros, and so has a restore that was made before release 0.2.0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct History {
    /// Drawn at random.
    pub id: u64,
    /// Microseconds since 1970. It always exceeds that of the history before, even if a clock was wrong.
    pub began_at_micros: u64,
}

/// Why a history begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// A backup was restored. The next entry gets `first_position`.
    Restore { first_position: u64, leases: OldLeases },
    /// A survivor's backup goes on with requests that may never have been decided. Leases, and any wait for new ones, stay as
    /// they are until the backup is restored.
    Guess { first_position: u64 },
    /// An operator has confirmed that a majority of the folders moved, and that no other cluster has holders. The next entry's
    /// position is the time in microseconds.
    Move,
    /// The same, but the folders may lack acknowledged appends, or their sources may still run.
    LossyMove,
}

/// What a restore does with the backup's locks and granted leases.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OldLeases {
    /// They end, and their keys are deleted. New leases wait for `wait_ms`, or else until the old holders must have stopped.
    Ended { wait_ms: Option<u64> },
    /// The operator knows that the old cluster's holders have stopped. The leases stay, and nothing waits.
    Kept,
}

impl Default for OldLeases {
    fn default() -> Self {
        Self::Ended { wait_ms: None }
    }
}

/// Where one history took over from the one before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Jump {
    pub history: History,
    /// The skipped positions. It is never empty.
    pub gap: Range<u64>,
}

/// Every jump in a log's past, in order. None is ever forgotten: each takes an operator's command, so they are few.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Histories(Vec<Jump>);

impl Histories {
    /// Loads the histories from a machine's rows.
    pub fn in_rows(rows: &BTreeMap<Bytes, Bytes>) -> Result<Self, Malformed> {
        let mut histories = Self::default();
        rows.iter().try_for_each(|(row, value)| histories.load(&rows::decode(row)?, value))?;
        Ok(histories)
    }

    pub fn jumps(&self) -> &[Jump] {
        &self.0
    }

    /// The history that holds `position`. A gap belongs to the history that it begins.
    pub fn at(&self, position: u64) -> History {
        self.0
            .iter()
            .rfind(|jump| jump.gap.start <= position)
            .map_or_else(History::default, |jump| jump.history)
    }

    /// If `position` lies inside a gap, the position at which the log continues. A caller with such a position got it
    /// from another history.
    pub fn end_of_gap(&self, position: u64) -> Option<u64> {
        self.gaps().find(|gap| gap.contains(&position) && gap.end - position > 1).map(|gap| gap.end)
    }

    /// The first position after the last gap, or 1.
    pub fn dense_from(&self) -> u64 {
        self.gaps().last().map_or(1, |gap| gap.end.max(1))
    }

    /// How many of these positions have an entry.
    pub fn entries_in(&self, positions: &Range<u64>) -> u64 {
        let overlap =
            |gap: &Range<u64>| gap.end.min(positions.end).saturating_sub(gap.start.max(positions.start));
        self.gaps().map(overlap).fold(positions.end.saturating_sub(positions.start), u64::saturating_sub)
    }

    fn gaps(&self) -> impl Iterator<Item = &Range<u64>> {
        self.0.iter().map(|jump| &jump.gap)
    }

    /// Adds a jump unless it is known already, and gives the row that stores it.
    pub(crate) fn insert(&mut self, jump: Jump) -> Row {
        let row = Self::row_of(&jump);
        if let Err(index) = self.0.binary_search_by_key(&jump.gap.start, |known| known.gap.start) {
            self.0.insert(index, jump);
        }
        row
    }

    /// The restores from before histories had names share one row.
    fn row_of(jump: &Jump) -> Row {
        if jump.history == History::default() { Row::Gaps } else { Row::Jump(jump.gap.start) }
    }

    pub(crate) fn rows(&self) -> impl Iterator<Item = Row> {
        indexmap::IndexSet::<_, foldhash::fast::RandomState>::from_iter(self.0.iter().map(Self::row_of))
            .into_iter()
    }

    pub(crate) fn row(&self, row: &Row) -> Option<Bytes> {
        let mut jumps = self.0.iter().filter(|jump| Self::row_of(jump) == *row);
        match row {
            Row::Gaps => Some(rows::encode(&Vec::from_iter(jumps.map(|jump| &jump.gap)))),
            _ => jumps.next().map(rows::encode),
        }
    }

    /// Ignores the rows of other tables.
    pub(crate) fn load(&mut self, row: &Row, value: &[u8]) -> Result<(), Malformed> {
        match row {
            Row::Jump(_) => _ = self.insert(rows::decode(value)?),
            Row::Gaps => {
                for gap in rows::decode::<Vec<Range<u64>>>(value)? {
                    self.insert(Jump { history: History::default(), gap });
                }
            }
            _ => {}
        }
        Ok(())
    }
}
