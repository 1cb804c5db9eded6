//! Names for the log's history, by which two holders of the log can tell that they hold the same one.
//!
//! An *epoch* is a stretch of positions with one name, much like Kafka's leader epoch. The consensus begins a new one in
//! every slot that a copy of the cluster could have decided otherwise, and names it by the log's checksum. So **two logs
//! whose epochs at a position have the same name are the same up to that position.** That needs none of their entries, so it
//! also works for a log that is trimmed, or that keeps only some prefixes.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::Malformed;
use crate::rows::{self, Dirty, Row};

/// The positions from `first` on, until the next epoch begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Epoch {
    pub first: u64,
    pub name: u64,
}

impl Epoch {
    /// The start of the log, and whatever a release without epochs has written or sent. It passes for any other.
    pub const UNNAMED: Self = Self { first: 0, name: 0 };

    /// Which of these consecutive epochs holds `position`, unless that lies before the first.
    pub fn at(epochs: &[Self], position: u64) -> Option<Self> {
        epochs[..epochs.partition_point(|epoch| epoch.first <= position)].last().copied()
    }

    /// All that the machine with these rows remembers.
    pub fn in_rows(rows: &BTreeMap<Bytes, Bytes>) -> Result<Vec<Self>, Malformed> {
        let mut epochs = Epochs::default();
        for (row, value) in rows {
            if let Row::Epoch(first) = rows::decode(row)? {
                epochs.0.insert(first, rows::decode(value)?);
            }
        }
        Ok(epochs.between(0, u64::MAX))
    }

    /// Whether two logs that have these epochs at one position are known to differ.
    pub fn differs_from(self, other: Self) -> bool {
        self.name != other.name && ![self.name, other.name].contains(&Self::UNNAMED.name)
    }
}

/// The latest epochs' names, by their first positions. While there is none, the whole log is unnamed.
#[derive(Clone, Debug, Default)]
pub(crate) struct Epochs(pub BTreeMap<u64, u64>);

impl Epochs {
    /// Adds an epoch to a log that ends at `position`, in place of any that has no entry yet.
    pub fn begin(&mut self, epoch: Epoch, position: u64, count_max: usize, dirty: &mut Dirty) {
        let first = epoch.first.max(position + 1);
        let mut changed: Vec<_> = self.0.split_off(&first).into_keys().collect();
        // Only a snapshot's epochs begin later, and it knows nothing of the positions before them.
        if self.0.is_empty() && first == position + 1 {
            self.0.insert(Epoch::UNNAMED.first, Epoch::UNNAMED.name);
            changed.push(Epoch::UNNAMED.first);
        }
        if self.0.last_key_value().is_none_or(|(_, name)| *name != epoch.name) {
            self.0.insert(first, epoch.name);
            changed.push(first);
        }
        while self.0.len() > count_max {
            changed.extend(self.0.pop_first().map(|(first, _)| first));
        }
        dirty.extend(changed.into_iter().map(Row::Epoch));
    }

    /// The epochs that hold the positions from `from` to `to`, less those that are forgotten.
    pub fn between(&self, from: u64, to: u64) -> Vec<Epoch> {
        if self.0.is_empty() {
            return vec![Epoch::UNNAMED];
        }
        let start = self.0.range(..=from.min(to)).next_back().map_or(0, |(first, _)| *first);
        self.0.range(start..=to).map(|(&first, &name)| Epoch { first, name }).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each pair is the log's position, and the name of an epoch that begins after it.
    fn after(begun: &[(u64, u64)], count_max: usize) -> Epochs {
        let mut epochs = Epochs::default();
        for &(position, name) in begun {
            epochs.begin(Epoch { first: 0, name }, position, count_max, &mut Dirty::new());
        }
        epochs
    }

    fn names(epochs: &Epochs) -> [Option<u64>; 5] {
        [0, 1, 2, 3, 4].map(|at| Epoch::at(&epochs.between(at, 4), at).map(|epoch| epoch.name))
    }

    #[test]
    fn an_epoch_without_entries_gives_way_and_the_oldest_are_forgotten() {
        let begun = [(1, 10), (1, 11), (2, 11), (3, 12), (4, 13)];
        assert_eq!(names(&after(&[], 9)), [Some(0); 5]);
        assert_eq!(names(&after(&begun, 9)), [0, 0, 11, 11, 12].map(Some));
        assert_eq!(after(&begun, 9).0.len(), 4);
        assert_eq!(names(&after(&begun, 3)), [None, None, Some(11), Some(11), Some(12)]);
    }

    #[test]
    fn a_snapshot_does_not_take_the_positions_before_its_epochs_for_unnamed() {
        let mut epochs = Epochs::default();
        epochs.begin(Epoch { first: 3, name: 7 }, 0, 9, &mut Dirty::new());
        assert_eq!(names(&epochs), [None, None, None, Some(7), Some(7)]);
    }
}
