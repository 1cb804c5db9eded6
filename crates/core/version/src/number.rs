//! A cluster version, and a range of them.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Says which formats the members write and which apply rules they use. It only ever rises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u32);

impl ClusterVersion {
    /// The cluster version of release 0.2.0, which data from earlier releases counts as too. This release only reads its formats.
    pub const FIRST: Self = Self(2);
    /// The cluster version of release 0.3.0.
    pub const V3: Self = Self(3);
    /// The cluster version of release 0.4.0.
    pub const V4: Self = Self(4);
    /// The cluster version of release 0.5.0.
    pub const V5: Self = Self(5);
    /// The oldest at which this release runs. Every peer that it works with reads these formats.
    pub const OLDEST: Self = Self::V4;
    /// The newest that this release knows.
    pub const NEWEST: Self = Self::V5;
}

impl Default for ClusterVersion {
    fn default() -> Self {
        Self::OLDEST
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The cluster versions at which a binary can run. Both ends are included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    pub oldest: ClusterVersion,
    pub newest: ClusterVersion,
}

impl VersionRange {
    pub fn contains(self, version: ClusterVersion) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    pub fn newest_first(self) -> impl Iterator<Item = ClusterVersion> {
        (self.oldest.0..=self.newest.0).rev().map(ClusterVersion)
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => write!(f, "cluster version {}", self.oldest),
            false => write!(f, "cluster versions {} to {}", self.oldest, self.newest),
        }
    }
}
