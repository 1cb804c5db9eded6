//! Tells whether a source has the copy's history.
//!
//! A staging copy of a cluster has the original's identity and other entries. So every message from a source, and every
//! barrier, names its [`Epoch`]s from the copy's position on, and counts only if the copy has the same.

use quorumline_state::Epoch;
use quorumline_storage::store::Store;

use crate::Error;

/// Where a source's log stood after a barrier.
#[derive(Clone, Debug)]
pub struct Barrier {
    pub position: u64,
    /// From where the copy stood when the barrier was asked for, up to `position`.
    pub epochs: Vec<Epoch>,
}

/// Where a copy stands against a barrier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Behind,
    /// The copy holds the very log that the barrier found.
    Passed,
    /// The copy is past it, and has forgotten its epoch there. Ask for another barrier.
    Unknown,
}

impl Barrier {
    /// Fails as soon as the copy is seen to have another history, which may be long before it reaches the barrier.
    pub fn check(&self, copy: &Store) -> Result<Standing, Error> {
        let position = copy.head().position.min(self.position);
        let is_same = compare(copy, &self.epochs, position)?;
        Ok(match position == self.position {
            false => Standing::Behind,
            true if is_same => Standing::Passed,
            true => Standing::Unknown,
        })
    }

    /// Whether the two logs are known to differ where the shorter ends.
    pub fn differs_from(&self, other: &Self) -> bool {
        self.compare(other) == Some(false)
    }

    /// Whether this log is known to begin with all of the other.
    pub fn includes(&self, other: &Self) -> bool {
        self.position >= other.position && self.compare(other) == Some(true)
    }

    fn compare(&self, other: &Self) -> Option<bool> {
        let position = self.position.min(other.position);
        Some(!Epoch::at(&self.epochs, position)?.differs_from(Epoch::at(&other.epochs, position)?))
    }
}

/// Whether the copy has the source's log up to `position`. It is `false` if either has forgotten its epoch there.
pub(crate) fn compare(copy: &Store, source: &[Epoch], position: u64) -> Result<bool, Error> {
    let ours = Epoch::at(&copy.with_machine(|machine| machine.epochs(position, position))?, position);
    match ours.zip(Epoch::at(source, position)) {
        Some((ours, theirs)) if ours.differs_from(theirs) => Err(Error::OtherHistory { position }),
        both => Ok(both.is_some()),
    }
}
