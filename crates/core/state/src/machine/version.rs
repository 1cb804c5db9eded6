//! The cluster version, and which commands this release may apply at all.

use std::sync::Arc;

use bytes::Bytes;
use quorumline_version::{ClusterVersion, TooOld};

use super::Machine;
use crate::codec;
use crate::format::Rules;
use crate::rows::Row;
use crate::versions::{VersionCommand, Versions};
use crate::{Command, Malformed};

impl Machine {
    pub fn cluster_version(&self) -> ClusterVersion {
        self.versions.cluster
    }

    /// The rules of the commands that are submitted now.
    pub(super) fn rules(&self) -> Rules {
        match self.cluster_version() {
            ClusterVersion::FIRST => Rules::Revisions,
            ClusterVersion::V3 => Rules::V0_3,
            ClusterVersion::V4 => Rules::V0_4,
            _ => Rules::V0_5,
        }
    }

    /// The rules that judge a command which was encoded under these.
    ///
    /// A replica with an empty store, or one that lags behind a raise, encodes at the older version. Its clients must get the
    /// rules that the log has reached all the same. Commands from before version 3 keep theirs, as release 0.3.0 applied them so.
    pub(super) fn rules_for(&self, encoded: Rules) -> Rules {
        if encoded >= Rules::V0_3 { encoded.max(self.rules()) } else { encoded }
    }

    /// Whether the log has had no entry at an earlier cluster version.
    pub(crate) fn began_at_version_4(&self) -> bool {
        self.cluster_version() >= ClusterVersion::V4 && self.raised_at.is_none()
    }

    pub fn versions(&self) -> &Arc<Versions> {
        &self.versions
    }

    /// Raises the cluster version without a command: for a new cluster, or for a follower that has heard of a raise.
    pub fn adopt_cluster_version(&mut self, version: ClusterVersion) -> Result<(), TooOld> {
        version.check()?;
        if version > self.cluster_version() {
            let before = std::mem::replace(&mut self.versions_mut().cluster, version);
            self.handle_cluster_version(before);
        }
        Ok(())
    }

    pub(super) fn apply_version_command(&mut self, command: VersionCommand) -> Result<(), Malformed> {
        let before = self.cluster_version();
        self.versions_mut().apply(command)?;
        self.handle_cluster_version(before);
        Ok(())
    }

    fn handle_cluster_version(&mut self, before: ClusterVersion) {
        self.requests.handle_cluster_version(self.cluster_version());
        if before < ClusterVersion::V4 && self.cluster_version() >= ClusterVersion::V4 {
            self.raised_at = Some(self.position).filter(|position| *position > 0);
        }
        if before < ClusterVersion::V5 && self.cluster_version() >= ClusterVersion::V5 {
            self.rights_changes.begin_at(self.position, &mut self.dirty);
            if !self.histories.jumps().is_empty() {
                self.late_deletes.note_unknown(self.position, &mut self.dirty);
            }
        }
        self.cover_earlier_grants();
        if before < ClusterVersion::V3 && self.cluster_version() >= ClusterVersion::V3 {
            self.leases.start_stopwatch(self.revisions().time_ms, &mut self.dirty);
            self.doubt_earlier_renewals();
            self.streams.bound_floor_revisions(self.revisions().current, &mut self.dirty);
        }
    }

    fn versions_mut(&mut self) -> &mut Versions {
        self.dirty.insert(Row::Versions);
        self.is_unversioned = false;
        Arc::make_mut(&mut self.versions)
    }

    /// Decodes a decided command. Bytes that do not decode are an error, since another replica may understand them.
    ///
    /// Releases up to 0.1.0 skipped such bytes, unless they claimed 0.2.0's version. After the upgrade, each replica applies
    /// again some slots that its peers applied with the old release. So that rule holds, and this returns `None`, until the
    /// log's first command from 0.2.0. That is the same place for every replica.
    pub(super) fn decode(&mut self, bytes: &Bytes) -> Result<Option<(Command, u64, Rules)>, Malformed> {
        if self.is_unversioned {
            if ![Rules::V0_2, Rules::Revisions, Rules::V0_3, Rules::V0_4, Rules::V0_5]
                .iter()
                .any(|rules| codec::claimed_version(bytes) == Some(*rules as u64))
            {
                return Ok(codec::decode(bytes).ok().filter(|(.., rules)| *rules < Rules::V0_2));
            }
            self.versions_mut();
        }
        codec::decode(bytes).map(Some)
    }
}
