//! The cluster's [retention of the log](crate::LogRetention).

use std::sync::Arc;

use quorumline_version::ClusterVersion;

use super::Machine;
use crate::rows::Row;
use crate::{LogRetention, LogRetentionCommand};

impl Machine {
    pub fn log_retention(&self) -> &Arc<LogRetention> {
        &self.log_retention
    }

    /// Makes a restored cluster retain at least the `log_bytes` of its backup, whatever its configuration says.
    pub fn retain_restored_log(&mut self, log_bytes: u64) {
        if self.cluster_version() >= ClusterVersion::V4 {
            self.log_retention = Arc::new(self.log_retention.after_restore(log_bytes));
            self.dirty.insert(Row::LogRetention);
        }
    }

    pub(super) fn apply_log_retention(&mut self, command: LogRetentionCommand) {
        let time_ms = self.revisions().time_ms;
        Arc::make_mut(&mut self.log_retention).apply(command, time_ms);
        self.dirty.insert(Row::LogRetention);
    }

    /// The default has no row, as in the stores of earlier releases.
    pub(super) fn log_retention_row(&self) -> Option<&LogRetention> {
        Some(&*self.log_retention).filter(|it| **it != LogRetention::default())
    }
}
