//! A replica's view of itself and its peers, as reported to operators and clients.

use std::time::Duration;

use quorumline_agreement::{Doubt, MemberId, Proof, RevokedKeys};

use crate::peers::Peer;

/// A replica's status.
#[derive(Clone, Debug, Default)]
pub struct Status {
    /// The replica's votes count.
    pub voting: bool,
    /// How many votes its disk has synced, as it tells its peers; `None` just after a start.
    pub votes: Option<u64>,
    /// The replica hears a majority, or hears a peer that does.
    pub connected: bool,
    /// Like `connected`, but without counting voters that have lost their votes or await their proof. While this holds,
    /// the log cannot grow without the replica hearing of it.
    pub has_quorum: bool,
    /// The replica is not catching up.
    pub current: bool,
    /// The replica is no longer a member. Either the log says so, or a peer says so and the replica hears no majority.
    pub removed: bool,
    /// A majority of the voters have the present list of members on disk.
    pub members_are_durable: bool,
    /// The voters that have not reported that they have it on disk.
    pub voters_behind: Vec<MemberId>,
    /// The last version of the members that may be an operator's doing.
    pub commanded_version: u64,
    /// The peer keys that are revoked as of that list.
    pub revoked_keys: RevokedKeys,
    /// Peers have confirmed that its history is the cluster's. Until then nobody may read its store.
    pub verified: bool,
    /// Why the replica's disk may be out of date. The replica waits until a majority works without it, or an operator
    /// vouches for it.
    pub doubt: Option<Doubt>,
    /// Whether its disk has been proven since its machine last rebooted.
    pub proof: Proof,
    /// An operator has vouched for it, and the log has yet to begin the new history.
    pub is_moving: bool,
    /// It hears no majority with votes, and will not complete one with peers that an operator has vouched for while it was away.
    pub missed_a_move: bool,
    /// How often an operator has vouched for a move, as far as it has heard.
    pub moves_vouched: u64,
    /// The peers that have accepted the same history as this replica.
    pub speaks_to: Vec<MemberId>,
    /// The peers that a membership check has confirmed to be members still.
    pub confirmed: Vec<MemberId>,
    /// The peers whose histories differ from its own. It ignores them.
    pub diverged: Vec<MemberId>,
    /// The last slot applied.
    pub applied_slot: u64,
    /// The log up to this position would outlast the loss of any minority of the stores.
    pub replicated_to: u64,
    /// A position that some member's store has reached.
    pub reported_position: u64,
    /// The hedging order, which is empty in a symmetric era.
    pub order: Vec<MemberId>,
    /// How long an append here should take; `None` if it would not complete at present.
    pub expected_wait: Option<Duration>,
    /// The round trip to a majority.
    pub floor: Option<Duration>,
    /// How much of its own lane is waiting.
    pub unapplied_bytes: usize,
    /// The other members.
    pub peers: Vec<PeerStatus>,
}

impl Status {
    /// Whether this member has accepted the replica's history, and is confirmed to be a member still.
    pub fn may_serve(&self, member: MemberId) -> bool {
        self.speaks_to.contains(&member) && self.confirmed.contains(&member)
    }
}

/// What a replica knows of one peer.
#[derive(Clone, Debug)]
pub struct PeerStatus {
    /// The peer.
    pub id: MemberId,
    /// The last round trip measured.
    pub round_trip: Option<Duration>,
    /// The peer's heartbeat is overdue on our link.
    pub late: bool,
    /// It is late, but we hear it through a tunnel.
    pub tunnelled: bool,
    /// The peer said that it is not catching up.
    pub current: bool,
    /// The peer said that its votes count.
    pub voting: bool,
    /// The last slot that it said it had applied.
    pub applied_slot: u64,
    /// Its own round trips to the peers that it hears.
    pub round_trips: Vec<(MemberId, Duration)>,
    /// How long it said that its syncs take.
    pub sync: Duration,
}

impl PeerStatus {
    /// Whether we hear it, on our link or through a tunnel.
    pub fn is_heard(&self) -> bool {
        !self.late || self.tunnelled
    }

    pub(crate) fn of(id: MemberId, peer: &Peer) -> Self {
        let round_trips = peer.measurements.links.iter();
        Self {
            id,
            round_trip: peer.reported_round_trips().map(|[measured, _]| measured),
            late: peer.is_suspected(),
            tunnelled: peer.is_tunnelled(),
            current: peer.is_current(),
            voting: peer.is_voting(),
            applied_slot: peer.applied(),
            sync: Duration::from_micros(peer.measurements.sync_us.into()),
            round_trips: round_trips.map(|link| (link.to, link.round_trip)).collect(),
        }
    }
}
