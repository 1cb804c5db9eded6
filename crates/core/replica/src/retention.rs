//! What a replica puts in the log about the [retention](LogRetention), and what it asks an operator to confirm first.
//!
//! A file system that is too small retains less than the cluster asks for. So the cluster *promises* only what a majority
//! of the voters retains. A larger disk keeps more, but may discard that to make space for a catch-up.

use std::fmt;

use quorumline_budget::{log_bytes_fitting, state_bytes_fitting};
use quorumline_state::Command;
use quorumline_store::Store;
use quorumline_version::ClusterVersion;

use crate::consensus::MemberId;
use crate::space::DiskLog;
use crate::status::ReplicaStatus;

/// The command to submit, if the cluster has no retention yet and waits for this member's.
pub fn offer(store: &Store, status: &ReplicaStatus) -> Option<Command> {
    // A store that is behind may only have yet to apply our last offer.
    if !status.is_serving() || store.versions().cluster < ClusterVersion::V4 {
        return None;
    }
    let members = status.members.list.iter().map(|member| member.id.0).collect();
    store
        .log_retention()
        .due_offer(status.me.0, store.configured_retention(), members)
        .map(Command::LogRetention)
}

/// How much of the log a majority of the voters retains, if that many have reported.
pub fn promised_bytes(status: &ReplicaStatus) -> Option<u64> {
    of_majority(logs_of_voters(status).iter().map(|log| log.retained_bytes), status.members.quorum())
}

/// How much of the log the member that has most would give up if the retention were `bytes`. `own` is our store's length.
pub fn bytes_given_up(status: &ReplicaStatus, own: u64, present: u64, bytes: u64) -> u64 {
    let longest = status.space.logs.iter().map(|log| log.held_bytes).fold(own, u64::max);
    longest.min(present).saturating_sub(bytes)
}

/// Checks that the members can do with one retention, as they must from cluster version 4 on. It will be the largest of theirs.
pub fn check_shared(status: &ReplicaStatus) -> Result<(), Unconfirmed> {
    let logs = logs_of_voters(status);
    let is_unknown = |id: &MemberId| !logs.is_empty() && logs.iter().all(|log| log.member != *id);
    let found = match status.members.voters().map(|(id, _)| id).find(is_unknown) {
        Some(id) => Some((id, Risk::Unknown)),
        None => risk_of_sharing(&logs, status.members.quorum()),
    };
    found.map_or(Ok(()), |(id, risk)| Err(Unconfirmed { member: status.name_of(id), risk }))
}

fn risk_of_sharing(logs: &[DiskLog], quorum: usize) -> Option<(MemberId, Risk)> {
    let largest = logs.iter().map(|log| log.retained_bytes).max()?;
    let will_retain = |log: &DiskLog| largest.min(log_bytes_fitting(log.size_bytes)).max(log.retained_bytes);
    let promised = of_majority(logs.iter().map(will_retain), quorum)?;
    if let Some(log) = logs.iter().find(|log| log.held_bytes.min(log.retained_bytes) > promised) {
        return Some((log.member, Risk::Loss { held: log.held_bytes, promised }));
    }
    let is_crowded = |log: &&DiskLog| {
        will_retain(log) > log.retained_bytes
            && log.state_bytes > state_bytes_fitting(log.size_bytes, will_retain(log))
    };
    logs.iter().find(is_crowded).map(|log| (log.member, Risk::LowDisk { retained: will_retain(log) }))
}

fn logs_of_voters(status: &ReplicaStatus) -> Vec<DiskLog> {
    let is_voter = |log: &&DiskLog| status.members.voters().any(|(id, _)| id == log.member);
    status.space.logs.iter().filter(is_voter).copied().collect()
}

/// The largest of the values that so many reach.
fn of_majority(values: impl Iterator<Item = u64>, quorum: usize) -> Option<u64> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.into_iter().nth_back(quorum.saturating_sub(1))
}

/// Why an operator must confirm a raise to cluster version 4.
#[derive(Debug)]
pub struct Unconfirmed {
    member: String,
    risk: Risk,
}

#[derive(Debug, PartialEq, Eq)]
enum Risk {
    Unknown,
    Loss { held: u64, promised: u64 },
    LowDisk { retained: u64 },
}

impl fmt::Display for Unconfirmed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let member = &self.member;
        write!(
            f,
            "not raised: from cluster version 4 on, all members share the largest of their `retained_bytes`. "
        )?;
        match self.risk {
            Risk::Unknown => write!(f, "{member} has yet to report its disk, so try again"),
            Risk::Loss { held, promised } => write!(
                f,
                "{member} holds {held} bytes of log, but a majority of the disks can hold only {promised}, so its older \
                 entries could be lost. Keep them in a backup or at a follower, or enlarge the other disks"
            ),
            Risk::LowDisk { retained } => write!(
                f,
                "{member} would retain {retained} bytes, which leaves its disk too little space for the keys, so appends \
                 could get DISK_FULL. Lower the largest `retained_bytes`, or enlarge that disk"
            ),
        }?;
        write!(f, ". To raise anyway, add --confirm-retention")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;

    /// Each member has a disk, a retention, a log and keys of so many GB.
    fn risk(members: [[u64; 4]; 3]) -> Option<(MemberId, Risk)> {
        let log = |(id, gigabytes): (u32, [u64; 4])| {
            let [size_bytes, retained_bytes, held_bytes, state_bytes] = gigabytes.map(|count| count * GB);
            DiskLog { member: MemberId(id), held_bytes, retained_bytes, state_bytes, size_bytes }
        };
        risk_of_sharing(&Vec::from_iter((1..).zip(members).map(log)), 2)
    }

    #[test]
    fn a_raise_needs_confirming_only_if_a_log_is_longer_than_a_majority_of_the_disks_can_hold() {
        let (small, large, archive) = ([10, 2, 2, 0], [100, 2, 2, 0], [100, 50, 40, 0]);
        let promised = log_bytes_fitting(10 * GB);
        assert_eq!(
            risk([small, archive, small]),
            Some((MemberId(2), Risk::Loss { held: 40 * GB, promised }))
        );
        assert_eq!(risk([small, archive, large]), None);
        assert_eq!(risk([small, [100, 50, 5, 0], small]), None, "its log is still short");
        assert_eq!(risk([small, [100, 2, 3, 0], small]), None, "it is about to trim that anyway");
    }

    #[test]
    fn a_raise_needs_confirming_if_a_larger_retention_would_crowd_out_the_keys() {
        let with_retentions =
            |own, largest| risk([[10, own, 1, 6], [10, largest, 1, 6], [10, largest, 1, 6]]);
        assert_eq!(with_retentions(1, 5), Some((MemberId(1), Risk::LowDisk { retained: 5 * GB })));
        assert_eq!([with_retentions(1, 2), with_retentions(5, 5)], [None, None]);
    }
}
