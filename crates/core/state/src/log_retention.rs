//! How much of the log the cluster retains. It is one value for all replicas, and the log holds it.
//!
//! A cluster has none when it is founded, restored or raised to version 4. Each member then *offers* the `retained_bytes` of
//! its configuration, and the largest offer is settled once every member has made one. From then on only an operator's
//! command changes it, so no configuration file can make a replica trim what the cluster retains.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Malformed;
use crate::limits::LOG_RETAINED_BYTES_DEFAULT;
use crate::rows::{self, Row};

/// From cluster version 4 on. None makes an entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogRetentionCommand {
    /// Void once the retention is settled. `members` are the IDs of all members, as the sender knew them.
    Offer { member: u32, bytes: u64, members: Vec<u32> },
    /// Void unless the retention has been set exactly `changes` times, so one that was delayed cannot undo a later one.
    Set { bytes: u64, changes: u64 },
    /// From cluster version 5 on. Like `Set`, but also void once the log's time has passed `by_ms`, since the sender's check of
    /// what it would trim is then out of date. Without `bytes`, it only counts as a change.
    SetBy { bytes: Option<u64>, changes: u64, by_ms: u64 },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogRetention {
    settled: Option<u64>,
    changes: u64,
    /// By member. They stay after the retention is settled, to tell whether a configuration has changed since.
    offers: BTreeMap<u32, u64>,
    /// After a restore, the least that the offers can settle on, so that nothing of the backup is trimmed.
    restored_bytes: u64,
    /// After a restore, the old cluster's retention. It takes the place of the default.
    inherited: Option<u64>,
}

impl LogRetention {
    /// Loads it from a machine's rows.
    pub fn in_rows(rows: &BTreeMap<Bytes, Bytes>) -> Result<Self, Malformed> {
        rows.get(&rows::encode(&Row::LogRetention)).map_or(Ok(Self::default()), |row| rows::decode(row))
    }

    /// The cluster's retention in bytes, once it has one.
    pub fn settled(&self) -> Option<u64> {
        self.settled
    }

    /// What a store retains if its configuration says `configured`. Until the retention is settled, that is the least that
    /// it can still become.
    pub fn bytes_for(&self, configured: u64) -> u64 {
        self.settled.unwrap_or_else(|| self.least().max(self.offer_of(configured)))
    }

    /// The offer that this member has yet to make, if any.
    pub fn due_offer(&self, member: u32, configured: u64, members: Vec<u32>) -> Option<LogRetentionCommand> {
        let bytes = self.offer_of(configured);
        // All may have offered without settling anything, if the member that never did has since been removed.
        let is_due = self.offers.get(&member) != Some(&bytes) || self.has_offers_of(&members);
        (self.settled.is_none() && is_due).then_some(LogRetentionCommand::Offer { member, bytes, members })
    }

    /// How often an operator has set it, or called off earlier commands.
    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// The command that changes the retention from what it is now.
    pub fn change_to(&self, bytes: u64) -> LogRetentionCommand {
        LogRetentionCommand::Set { bytes, changes: self.changes }
    }

    /// Whether an operator has put a value into this member's configuration too late for it to count.
    pub fn ignores(&self, member: u32, configured: u64) -> bool {
        self.settled.is_some_and(|bytes| bytes != configured)
            && configured != LOG_RETAINED_BYTES_DEFAULT
            && self.offers.get(&member) != Some(&configured)
    }

    pub(crate) fn apply(&mut self, command: LogRetentionCommand, time_ms: u64) {
        match command {
            LogRetentionCommand::Offer { member, bytes, members } if self.settled.is_none() => {
                self.offers.insert(member, bytes);
                self.settled = self.has_offers_of(&members).then(|| self.least());
            }
            LogRetentionCommand::Set { bytes, changes } if changes == self.changes => {
                (self.settled, self.changes) = (Some(bytes), changes + 1);
            }
            LogRetentionCommand::SetBy { bytes, changes, by_ms }
                if changes == self.changes && time_ms <= by_ms =>
            {
                (self.settled, self.changes) = (bytes.or(self.settled), changes + 1);
            }
            _ => {}
        }
    }

    /// That of a new cluster which begins with a backup of this one, whose log has `log_bytes`.
    pub(crate) fn after_restore(&self, log_bytes: u64) -> Self {
        // A log is up to a segment longer than its retention, which must not make the retention grow with each restore.
        let restored_bytes = log_bytes.min(self.settled.unwrap_or(u64::MAX));
        let inherited = self.settled.or(self.offers.values().copied().max()).or(self.inherited);
        Self { restored_bytes, inherited, ..Self::default() }
    }

    fn offer_of(&self, configured: u64) -> u64 {
        self.inherited.filter(|_| configured == LOG_RETAINED_BYTES_DEFAULT).unwrap_or(configured)
    }

    fn least(&self) -> u64 {
        self.offers.values().copied().fold(self.restored_bytes, u64::max)
    }

    fn has_offers_of(&self, members: &[u32]) -> bool {
        members.iter().all(|member| self.offers.contains_key(member))
    }
}
