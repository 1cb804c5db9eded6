//! Whether the backup and the survivors that a succession is given are all of one log.
//!
//! A name tells another cluster. A clone of the cluster has its name, and is told by its [epochs](quorumline_state::Epoch), or by the
//! history that its `vouch` began.

use anyhow::{Result, bail, ensure};
use quorumline_state::{Machine, Verdict};
use quorumline_transport::Lineage;

/// Where the log of a backup or a survivor ends.
pub struct End {
    /// For messages.
    pub whose: String,
    pub position: u64,
    /// The name of the epoch there, if that is known.
    pub epoch: Option<u64>,
    /// The ID of its last history, not counting one that a backup has begun for its guesses.
    pub history: u64,
}

impl End {
    pub fn of(whose: String, machine: &Machine) -> Self {
        let position = machine.position();
        Self {
            whose,
            position,
            epoch: machine.epoch_at(position).map(|it| it.name),
            history: machine.history().id,
        }
    }
}

/// The state that reaches furthest, with which the successor begins.
pub struct Base<'a> {
    pub machine: &'a Machine,
    pub end: &'a End,
}

impl Base<'_> {
    /// Fails if the successor would lack entries that `other` has. Returns whether the two logs are known to be one.
    pub fn check_includes(&self, other: &End) -> Result<bool> {
        let is_skipped = self.machine.histories().end_of_gap(other.position).is_some();
        match self.machine.compare(other.position, other.epoch) {
            verdict if is_skipped || verdict == Verdict::Different => bail!(
                "{} and {} have different logs at position {}. One of them is of another cluster, or of a copy of this one, or \
                 is out of date: leave that one out",
                self.end.whose,
                other.whose,
                other.position
            ),
            verdict => Ok(verdict == Verdict::Same && other.position > 0),
        }
    }

    /// Likewise for a survivor, whose votes count only in its own history. A copy that began just where its log ends includes that log.
    pub fn check_continues(&self, survivor: &End) -> Result<bool> {
        ensure!(
            survivor.history == self.end.history || survivor.position == 0,
            "{} and {} are not of one history. One of them has been restored or moved, as a copy of the cluster is: leave out the \
             one that is not of the cluster as it last ran",
            self.end.whose,
            survivor.whose
        );
        self.check_includes(survivor)
    }

    /// Whether a backup of `cluster` ends among entries that it has given up when it was founded as a successor.
    pub fn has_given_up(&self, cluster: &str, position: u64) -> bool {
        position < Lineage::of(cluster).first_position
            && self.machine.histories().end_of_gap(position).is_some()
    }
}

pub fn check_name(theirs: &str, ours: &str) -> Result<()> {
    ensure!(
        Lineage::of(theirs).founder == Lineage::of(ours).founder,
        "it belongs to {theirs}, and --keep-authority to {ours}"
    );
    Ok(())
}
