//! Logs what changes in the replica's status.

use quorumline_replica::ReplicaStatus;
use tracing::{error, info, warn};

/// Logs the changes that an operator would ask about afterwards.
pub fn log_changes(old: &ReplicaStatus, new: &ReplicaStatus) {
    if old.obstacle() != new.obstacle() {
        match new.obstacle() {
            None => info!("serving"),
            Some(reason) if new.draining || new.catching_up || new.consensus.connected => {
                info!(reason, "not serving")
            }
            Some(reason) => warn!(reason, "not serving"),
        }
    }
    for &peer in new.consensus.diverged.iter().filter(|peer| !old.consensus.diverged.contains(peer)) {
        error!(peer = new.name_of(peer), "a peer's log differs from this replica's; ignoring that peer");
    }
    if old.consensus.voting != new.consensus.voting {
        info!(voting = new.consensus.voting, "this replica's vote changed");
    }
    if old.members.version != new.members.version {
        let names = |voting: bool| {
            let members = new.members.list.iter().filter(|member| member.disk.is_some() == voting);
            members.map(|member| member.name.as_str()).collect::<Vec<_>>().join(",")
        };
        info!(
            version = new.members.version,
            voters = names(true),
            others = names(false),
            "the members changed"
        );
    }
    for member in new.members.list.iter().filter(|member| member.disk.is_some()) {
        if old.members.get(member.id).is_some_and(|old| old.disk.is_some() && old.disk != member.disk) {
            warn!(
                member = member.name,
                "a member came back with an empty, old or damaged disk, and votes afresh"
            );
        }
    }
    if let Some(&first) = new.consensus.order.first()
        && old.consensus.order.first() != Some(&first)
    {
        info!(first = new.name_of(first), "the hedging order changed");
    }
}
