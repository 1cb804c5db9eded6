//! Tells whether a source has the mirror's history.
//!
//! A staging clone of a cluster has the original's identity and other entries. So every message from a source, and every
//! barrier, names its [`Epoch`]s from the mirror's position on, and counts only if the mirror has the same.

use quorumline_state::{Epoch, Revisions, Verdict};
use quorumline_store::Store;

use crate::Error;

/// Where a source's log stood after a barrier.
#[derive(Clone, Debug)]
pub struct Barrier {
    pub position: u64,
    /// From where the mirror stood when the barrier was asked for, up to `position`.
    pub epochs: Vec<Epoch>,
    /// The revisions there, if known. A compaction changes them and moves no position, so the mirror cannot wait for it.
    pub revisions: Option<Revisions>,
}

/// Whether a mirror has reached a barrier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Behind,
    /// The mirror holds the very log that the barrier found.
    Passed,
    /// The mirror is past it, and has forgotten its epoch there. Ask for another barrier.
    Unknown,
}

impl Barrier {
    pub fn new(position: u64, epochs: Vec<Epoch>) -> Self {
        Self { position, epochs, revisions: None }
    }

    /// Fails as soon as the mirror is seen to have another history, which may be long before it reaches the barrier.
    pub fn check(&self, mirror: &Store) -> Result<Standing, Error> {
        let position = mirror.head().position.min(self.position);
        let is_same = compare(mirror, &self.epochs, position)?;
        Ok(match position == self.position {
            false => Standing::Behind,
            true if is_same => Standing::Passed,
            true => Standing::Unknown,
        })
    }

    /// Whether the two logs are known to differ where the shorter ends.
    pub fn differs_from(&self, other: &Self) -> bool {
        self.compare(other) == Verdict::Different
    }

    /// Whether this log is known to begin with all of the other.
    pub fn includes(&self, other: &Self) -> bool {
        self.position >= other.position && self.compare(other) == Verdict::Same
    }

    fn compare(&self, other: &Self) -> Verdict {
        let position = self.position.min(other.position);
        Verdict::of(Epoch::name_at(&self.epochs, position), Epoch::name_at(&other.epochs, position))
    }
}

/// Whether the mirror has the source's log up to `position`. It is `false` if either has forgotten its epoch there.
pub(crate) fn compare(mirror: &Store, source: &[Epoch], position: u64) -> Result<bool, Error> {
    match mirror.with_machine(|machine| machine.compare(position, Epoch::name_at(source, position)))? {
        Verdict::Different => Err(Error::OtherHistory { position }),
        verdict => Ok(verdict == Verdict::Same),
    }
}
