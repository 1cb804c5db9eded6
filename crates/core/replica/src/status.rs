//! A replica's status for operators, and its heartbeat for clients. Both are snapshots, which any thread can read
//! without disturbing the replica.

use std::sync::Arc;
use std::time::Duration;

use crate::consensus::{DiskId, Doubt, MemberId, Members, Proof, Status};
use quorumline_flow::{Bottleneck, Ledger, LinkStats};

use crate::lag::Lag;
use crate::limits::COMMIT_STALL_MAX;
use crate::repair::Repair;
use crate::space::SpaceStatus;

/// The full status, for operators. Its times are on the replica's clock.
#[derive(Clone, Debug)]
pub struct ReplicaStatus {
    pub me: MemberId,
    pub members: Arc<Members>,
    /// Where its clients should go, if it knows of its removal only from its peers.
    pub successors: Option<crate::ClientAddresses>,
    /// The lowest ID that no member has ever had.
    pub next_member_id: MemberId,
    pub consensus: Status,
    /// When it last heard a majority whose votes count, directly or through a peer.
    pub connected_at: Duration,
    /// When it was last current.
    pub current_at: Duration,
    /// Since when its own commands or open slots have been waiting with no slot decided, if any are waiting.
    pub waiting_since: Option<Duration>,
    /// The Store is too far behind to be handed slots, and is taking the state from peers.
    pub catching_up: bool,
    /// The Store has been behind for seconds and has applied nothing, as when its disk hangs.
    pub store_is_stuck: bool,
    /// The Store has been given slots that it has yet to apply.
    pub store_has_slots: bool,
    /// What appends have lately queued for.
    pub bottleneck: Option<Bottleneck>,
    /// The Store is behind because the peers' state does not fit on this disk.
    pub state_lacks_space: bool,
    /// The Store has neither advanced since the start nor been level with the peers, so it may be a clone's.
    pub store_is_unchecked: bool,
    /// What it has yet to get back after the loss of its disk.
    pub repair: Repair,
    /// The disk ID under which the Store has once held the whole log. The driver notes it for the next incarnation.
    pub whole_under: Option<DiskId>,
    pub space: SpaceStatus,
    /// A graceful stop has begun.
    pub draining: bool,
    pub unsynced_bytes: usize,
    pub links: Vec<(MemberId, LinkStats)>,
    /// How many of the peers' messages have been dropped because the WAL was too far behind.
    pub messages_dropped: u64,
    /// What this incarnation has received from its peers.
    pub received: Ledger,
    pub as_of: Duration,
}

impl ReplicaStatus {
    /// Whether a majority is so near that syncs and threads' wake-ups make most of an append's wait.
    pub fn is_near_majority(&self) -> bool {
        self.consensus.floor.is_some_and(|round_trip| round_trip <= crate::limits::NEAR_ROUND_TRIP_MAX)
    }

    /// Why it cannot answer every kind of call, if it cannot.
    pub fn obstacle(&self) -> Option<&'static str> {
        self.obstacle_to_keeping_up()
            .or((self.repair == Repair::State).then_some(Lag::REASON))
            .or((self.commit_stall() > COMMIT_STALL_MAX)
                .then_some("unable to commit, although it hears a majority"))
    }

    /// For how long work has been waiting with no slot decided. Peers whose disks hang still send heartbeats, so being
    /// connected does not show that appends commit.
    pub fn commit_stall(&self) -> Duration {
        self.waiting_since.map_or(Duration::ZERO, |since| self.as_of.saturating_sub(since))
    }

    /// The `waiting_since` of the status that follows this one.
    pub(crate) fn next_waiting_since(
        &self,
        now: Duration,
        next: &Status,
        has_open_slots: bool,
    ) -> Option<Duration> {
        // A replica that is catching up applies nothing itself, however much commits with its vote.
        let furthest = |status: &Status| status.peers.iter().map(|peer| peer.applied_slot).max();
        let has_advanced = next.applied_slot != self.consensus.applied_slot
            || (!next.current && furthest(next) > furthest(&self.consensus));
        // Time without a majority has an obstacle of its own, and must not count once the majority is back.
        let is_same_wait = !has_advanced && next.connected;
        (has_open_slots || next.unapplied_bytes > 0)
            .then(|| self.waiting_since.filter(|_| is_same_wait).unwrap_or(now))
    }

    /// Why an operator must wait before giving up another disk, if there is a reason other than the vote.
    pub fn obstacle_to_readiness(&self) -> Option<&'static str> {
        self.obstacle()
            .or((self.repair == Repair::Log).then_some("fetching the older log"))
            .or(self.awaits_check_of_store().then_some(Lag::REASON))
            .or((self.consensus.proof != Proof::Given)
                .then_some("waiting for the other voters after a reboot or a first start"))
            .or((!self.consensus.has_quorum).then_some("not connected to a majority whose votes count"))
    }

    /// Whether reads must wait until a catch-up's source has accepted the Store's history. They do not on stalled
    /// disks, since peers that cannot write serve no catch-up and the wait would never end.
    pub fn awaits_check_of_store(&self) -> bool {
        self.store_is_unchecked && !self.space.are_disks_stalled
    }

    pub(crate) fn obstacle_to_keeping_up(&self) -> Option<&'static str> {
        [
            (self.draining, "shutting down"),
            (self.consensus.removed, "removed from the cluster"),
            (
                self.consensus.doubt == Some(Doubt::Moved),
                "in doubt until a majority works without it, or `quorumline vouch` is run: see its log",
            ),
            (
                self.consensus.doubt.is_some_and(Doubt::is_old),
                "in doubt until a majority works without it: its data folder is old",
            ),
            (self.consensus.is_moving, "waiting for a majority of folders that were vouched for: if too few are, stop the other replicas and run `quorumline vouch` on them too. If `vouch` said of some folders only that leases end, repeat it for all with the same options, such as --source-lost"),
            (self.consensus.missed_a_move, "its peers were moved while it was away: see its log, then stop it and run `quorumline vouch` on it too"),
            (self.space.is_out_of_space || self.state_lacks_space, "out of disk space"),
            // An empty Store does not know who the voters are.
            (self.catching_up && self.hears_most_peers(), "catching up"),
            (!self.consensus.connected, "not connected to a majority"),
            (self.store_is_stuck && self.store_has_slots && !self.catching_up, "waiting for its store to write or trim its log"),
            (self.catching_up || self.store_is_stuck || !self.consensus.current, "catching up"),
        ]
        .into_iter()
        .find_map(|(holds, obstacle)| holds.then_some(obstacle))
    }

    /// Whether we and the peers that answer are a majority of the members, voting or not.
    pub fn hears_most_peers(&self) -> bool {
        let peers = &self.consensus.peers;
        2 * peers.iter().filter(|peer| !peer.late && peer.round_trip.is_some()).count() >= peers.len()
    }

    pub fn lag(&self) -> Lag {
        // Count late peers too. On full links all of them are often late, and that makes the store no fresher.
        let is_any_peer_current = self.consensus.peers.iter().any(|peer| peer.current);
        let is_brief =
            self.consensus.expected_wait.is_some_and(|commit| self.as_of < self.current_at + commit);
        match (self.catching_up || self.store_is_stuck, self.consensus.current) {
            _ if self.repair == Repair::State => Lag::Stopped,
            (true, _) if is_any_peer_current => Lag::Stopped,
            (false, false) if is_any_peer_current && is_brief => Lag::Brief,
            (false, false) if is_any_peer_current => Lag::Behind,
            _ => Lag::None,
        }
    }

    pub fn is_serving(&self) -> bool {
        self.obstacle().is_none()
    }

    pub fn link(&self, peer: MemberId) -> Option<&LinkStats> {
        self.links.iter().find(|(id, _)| *id == peer).map(|(_, stats)| stats)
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

/// The load and health by which clients choose a replica. It goes with every response, and at intervals while calls
/// wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClientHeartbeat {
    pub serving: bool,
    /// How long an append should take.
    pub expected_wait: Duration,
    /// Full links are holding every writer back.
    pub overloaded: bool,
    /// See [`quorumline_flow::Admission::credit`].
    pub credit_bytes: Option<u32>,
    pub lag: Lag,
    /// While the store is not current, a position that the peers have reached. Otherwise 0.
    pub reported_position: u64,
}

impl ClientHeartbeat {
    pub(crate) fn new(status: &ReplicaStatus, overloaded: bool) -> Self {
        // A replica that lags can answer appends all the same, with the outcomes that its peers send it.
        // If no majority has room, no other replica would do better, and clients must call to learn why.
        let lacks_space = status.space.is_out_of_space && !status.space.are_disks_stalled;
        let serving =
            status.consensus.connected && !(status.draining || status.consensus.removed || lacks_space);
        let is_current = status.consensus.current && !status.catching_up;
        Self {
            serving,
            expected_wait: status.consensus.expected_wait.unwrap_or_default(),
            overloaded,
            credit_bytes: None,
            lag: status.lag(),
            reported_position: if is_current { 0 } else { status.consensus.reported_position },
        }
    }

    /// The position to give new client identities, when the store is at `position`. The log may have forgotten
    /// identities as old as a lagging store's position, and would refuse their first append.
    pub fn recent_position(&self, position: u64) -> u64 {
        position.max(self.reported_position)
    }
}
