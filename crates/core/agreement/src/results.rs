//! Hashes of the store's results for its latest slots, to compare with the peers' hashes.
//!
//! The [checksum](crate::checksum) shows that two replicas decided the same commands. These show that their state machines
//! also computed the same entries and outcomes. Agreement does not know how they are made.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// Over four minutes of slots at the usual peak. A store that is further behind is compared once it has come closer.
const KEPT_MAX: usize = 1 << 16;

/// The hash of all results up to and including a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ResultsHash {
    pub slot: u64,
    #[serde(with = "postcard::fixint::le")]
    pub hash: u64,
}

/// In order of slot.
#[derive(Debug, Default)]
pub(crate) struct Results(VecDeque<ResultsHash>);

impl Results {
    pub fn push(&mut self, results: ResultsHash) {
        // A store that was emptied may apply a slot again.
        while self.0.pop_back_if(|last| last.slot >= results.slot).is_some() {}
        if self.0.len() == KEPT_MAX {
            self.0.pop_front();
        }
        self.0.push_back(results);
    }

    pub fn latest(&self) -> Option<ResultsHash> {
        self.0.back().copied()
    }

    /// Whether a peer's hash differs from ours at the same slot. If we have not reached that slot, the peer compares
    /// our hash instead.
    pub fn differ_from(&self, theirs: ResultsHash) -> bool {
        self.0.binary_search_by_key(&theirs.slot, |ours| ours.slot).is_ok_and(|index| self.0[index] != theirs)
    }
}
