//! Logs what changes in the replica's status.

use quorumline_replica::ReplicaStatus;
use quorumline_replica::consensus::Doubt;
use tracing::{error, info, warn};

/// Logs the changes that an operator would ask about afterwards.
pub fn log_changes(old: &ReplicaStatus, new: &ReplicaStatus) {
    if old.consensus.doubt != new.consensus.doubt {
        log_doubt(new.consensus.doubt);
    }
    if new.consensus.missed_a_move && !old.consensus.missed_a_move {
        error!(
            "an operator has vouched for some peers' folders since this replica last ran with them, so they may be from a \
             staging copy. It waits until a majority works without it. If they are the cluster itself, and no other copy of it \
             has run since the move, stop this replica and run `quorumline vouch --config FILE` on it too"
        );
    }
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

pub fn log_waived_proof(status: &ReplicaStatus) {
    let is_heard =
        |id| id == status.me || status.consensus.peers.iter().any(|peer| peer.id == id && !peer.late);
    let absent = status.members.voters().filter(|(id, _)| !is_heard(*id)).map(|(id, _)| status.name_of(id));
    error!(
        absent = absent.collect::<Vec<_>>().join(","),
        "going on without all voters after a reboot or a first start, since `start_grace_ms` has passed. That is safe unless a \
         machine that is now voting was restored from an image, or was given a founding folder that has run elsewhere. If one \
         was, appends that only the absent voters hold are missing from the log, and those voters will stop and keep their data"
    );
}

pub fn log_doubt(doubt: Option<Doubt>) {
    match doubt {
        None => info!("giving up the vote of the disk that was in doubt; this replica asks for a new one"),
        Some(Doubt::Moved) => error!(
            "this data folder is in doubt: it has last run on another host or at another path, or its anchor is gone. The \
             replica neither votes nor answers until a majority works without it, and then returns by itself. If a majority of \
             the folders was moved, and no other copy of them has run since or ever will, stop their replicas and run \
             `quorumline vouch --config FILE` for each. For staging, use `quorumline backup` and `quorumline restore` instead"
        ),
        Some(Doubt::Old | Doubt::Accused { .. }) => error!(
            "this data folder is in doubt: it is old, since its anchor or a peer has seen this replica come further, or its \
             `store` and `wal` have not run together. The replica neither votes nor answers until a majority works without it, \
             and then returns by itself. If a majority of the folders is old, bring back the latest ones, or see \
             `quorumline vouch --help` and `quorumline restore --help`"
        ),
    }
}
