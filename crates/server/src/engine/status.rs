//! What the consensus loop last said of itself. Any thread can read it without disturbing the loop.

use std::sync::Arc;
use std::time::Instant;

use quorumline_consensus::{MemberId, Members, Status};
use tracing::{info, warn};

#[derive(Clone, Debug)]
pub struct ReplicaStatus {
    pub me: MemberId,
    pub members: Arc<Members>,
    /// The lowest ID that no member has ever had.
    pub next_member_id: MemberId,
    pub consensus: Status,
    /// The Store is too far behind to be handed slots, and is taking the state from peers.
    pub catching_up: bool,
    /// A graceful stop has begun.
    pub draining: bool,
    pub unsynced_bytes: usize,
    pub as_of: Instant,
    /// The last earlier status in which it was serving.
    pub served_at: Option<Instant>,
}

impl ReplicaStatus {
    /// Why clients should go elsewhere, if they should.
    pub fn obstacle(&self) -> Option<&'static str> {
        [
            (self.draining, "shutting down"),
            (self.consensus.removed, "removed from the cluster"),
            // An empty Store does not know who the voters are.
            (self.catching_up && self.hears_most_peers(), "catching up"),
            (!self.consensus.connected, "not connected to a majority"),
            (self.catching_up || !self.consensus.current, "catching up"),
        ]
        .into_iter()
        .find_map(|(holds, obstacle)| holds.then_some(obstacle))
    }

    /// Whether we and the peers that answer are a majority of the members, voting or not.
    pub fn hears_most_peers(&self) -> bool {
        let peers = &self.consensus.peers;
        2 * peers.iter().filter(|peer| !peer.late && peer.round_trip.is_some()).count() >= peers.len()
    }

    pub fn is_serving(&self) -> bool {
        self.obstacle().is_none()
    }

    pub fn name_of(&self, id: MemberId) -> String {
        let member = self.members.list.iter().find(|member| member.id == id);
        member.map_or_else(|| format!("#{}", id.0), |member| member.name.clone())
    }

    /// The other members: those that answer first, and of those the nearest.
    pub fn peers_nearest_first(&self) -> Vec<MemberId> {
        let mut peers: Vec<_> =
            self.members.list.iter().map(|member| member.id).filter(|&id| id != self.me).collect();
        peers.sort_by_key(|&id| {
            let peer = self.consensus.peers.iter().find(|peer| peer.id == id && !peer.late);
            let round_trip = peer.and_then(|peer| peer.round_trip);
            (round_trip.is_none(), round_trip)
        });
        peers
    }
}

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
