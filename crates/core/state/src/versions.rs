//! The cluster version, and the release that each member runs, as the log has decided them.
//!
//! Each member advertises its release through the log. A raise is judged against those advertisements at its own place
//! in the log. So a raise that has waited in a cut-off replica's lane does nothing if a member has been rolled back since.

use std::collections::BTreeMap;

use quorumline_version::{ClusterVersion, TooOld, VersionRange};
use serde::{Deserialize, Serialize};

/// What a member says of its binary.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// Such as `0.2.0`. It is only shown to people.
    pub name: String,
    pub supports: VersionRange,
}

impl Release {
    /// That of this binary.
    pub fn running() -> Self {
        Self { name: quorumline_version::release().into(), supports: quorumline_version::supported() }
    }
}

/// In both commands, `members` are the IDs of all members, as the sender knew them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum VersionCommand {
    /// Records a member's release, and forgets the releases of those that are not among `members`. If the sender's list
    /// was out of date, the member that it lacked advertises again.
    Advertise { member: u32, release: Release, members: Vec<u32> },
    /// Raises the cluster version, if every one of `members` has advertised that it supports the new one.
    Raise { to: ClusterVersion, members: Vec<u32> },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    pub cluster: ClusterVersion,
    /// What each member has last advertised, by its ID.
    pub releases: BTreeMap<u32, Release>,
}

/// What a log has that was saved before there were cluster versions.
impl Default for Versions {
    fn default() -> Self {
        Self { cluster: ClusterVersion::FIRST, releases: BTreeMap::new() }
    }
}

impl Versions {
    /// Fails if the command takes the cluster to a version that this binary does not support.
    pub(crate) fn apply(&mut self, command: VersionCommand) -> Result<(), TooOld> {
        match command {
            VersionCommand::Advertise { member, release, members } => {
                self.releases.retain(|id, _| members.contains(id));
                self.releases.insert(member, release);
            }
            VersionCommand::Raise { to, members } => {
                let supports = |id| self.releases.get(id).is_some_and(|it| it.supports.contains(to));
                if to > self.cluster && !members.is_empty() && members.iter().all(supports) {
                    to.check()?;
                    self.cluster = to;
                }
            }
        }
        Ok(())
    }
}
