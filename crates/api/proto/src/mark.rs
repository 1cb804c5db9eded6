//! Telling a cluster's log from that of a clone that runs on copies of its folders.

use crate::Mark;

/// The bits of an epoch's name that name its series. A replica merges the old epochs of a series into one, whose other bits are zero.
const SERIES: u64 = 0xffff_ffff_0000_0000;

impl Mark {
    /// The header that carries an encoded mark when a pipeline opens.
    pub const HEADER: &str = "quorumline-mark-bin";

    /// A position that names no history.
    pub fn bare(position: u64) -> Self {
        Self { first: position, position, epoch: 0 }
    }

    pub fn is_bare(&self) -> bool {
        self.epoch == 0
    }

    pub fn includes(&self, position: u64) -> bool {
        (self.first..=self.position).contains(&position)
    }

    /// Whether the two are known to be of different logs.
    pub fn contradicts(&self, other: &Self) -> bool {
        let overlap = self.first.max(other.first) <= self.position.min(other.position);
        let covers = |one: &Self, other: &Self| [0, other.epoch, other.epoch & SERIES].contains(&one.epoch);
        overlap && !covers(self, other) && !covers(other, self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_merged_epoch_agrees_with_those_of_its_series_and_with_no_other() {
        let contradict = |a, b| {
            let [a, b] = [a, b].map(|epoch| Mark { first: 1, position: 9, epoch });
            assert_eq!(a.contradicts(&b), b.contradicts(&a));
            a.contradicts(&b)
        };
        let others = [7 << 32 | 1, 7 << 32, 7 << 32 | 3, 9 << 32, 9 << 32 | 1];
        assert_eq!(others.map(|other| contradict(7 << 32 | 1, other)), [false, false, true, true, true]);
    }
}
