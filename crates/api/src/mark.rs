//! Telling a cluster's log from that of a copy of its folders.

use crate::Mark;

impl Mark {
    /// The header that carries an encoded mark when a pipeline opens.
    pub const HEADER: &str = "quorumline-mark-bin";

    /// Stands for an epoch that is forgotten.
    pub fn unnamed(position: u64) -> Self {
        Self { first: position, position, epoch: 0 }
    }

    pub fn includes(&self, position: u64) -> bool {
        (self.first..=self.position).contains(&position)
    }

    /// Whether the two are known to be of different logs. An epoch without a name passes for any other.
    pub fn contradicts(&self, other: &Self) -> bool {
        let overlap = self.first.max(other.first) <= self.position.min(other.position);
        overlap && self.epoch != other.epoch && self.epoch != 0 && other.epoch != 0
    }
}
