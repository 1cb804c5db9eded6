//! What a replica puts in the log about the [retention](LogRetention), and what a change of it would cost.
//!
//! A file system that is too small retains less than the cluster asks for. So the cluster *promises* only what a majority
//! of the voters retains. A larger disk keeps more, but may discard that to make space for a catch-up.

use quorumline_state::Command;
use quorumline_store::Store;
use quorumline_version::ClusterVersion;

use crate::consensus::Members;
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
    of_majority(
        logs_of_voters(status, &status.members).map(|log| log.retained_bytes),
        status.members.quorum(),
    )
}

/// How much of the log the member that has most would give up if the retention were `bytes`. `own` is our store's length.
pub fn bytes_given_up(status: &ReplicaStatus, own: u64, present: u64, bytes: u64) -> u64 {
    let longest = status.space.logs.iter().map(|log| log.held_bytes).fold(own, u64::max);
    longest.min(present).saturating_sub(bytes)
}

/// How much of the log a majority of the voters has, and how much a majority of the `next` voters can hold, if that is less.
pub fn shortfall(status: &ReplicaStatus, next: &Members) -> Option<(u64, u64)> {
    let held = logs_of_voters(status, &status.members).map(|log| log.held_bytes.min(log.retained_bytes));
    let mut held = Vec::from_iter(held);
    // A voter that has not reported since our start may have as much as any.
    held.resize(status.members.voters().count(), *held.iter().max()?);
    let held = of_majority(held.into_iter(), status.members.quorum())?;
    let fitting = of_majority(logs_of_voters(status, next).map(|log| log.retained_bytes), next.quorum())?;
    (fitting < held).then_some((held, fitting))
}

fn logs_of_voters<'a>(status: &'a ReplicaStatus, members: &'a Members) -> impl Iterator<Item = &'a DiskLog> {
    status.space.logs.iter().filter(|log| members.voters().any(|(id, _)| id == log.member))
}

/// The largest of the values that so many reach.
fn of_majority(values: impl Iterator<Item = u64>, quorum: usize) -> Option<u64> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.into_iter().nth_back(quorum.saturating_sub(1))
}
