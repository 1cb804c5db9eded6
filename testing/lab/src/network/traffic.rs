//! The kinds of traffic that the relays count separately.

use quorumline_network::Kind;
use quorumline_network::tcp::End;

/// Who calls whom through a relay. Only a replica loses power; clients and followers stay up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Traffic {
    ClientToReplica,
    ClientToFollower,
    ReplicaToReplica,
}

impl Traffic {
    pub fn kind(self) -> Kind {
        if self == Traffic::ReplicaToReplica { "peer streams" } else { "clients" }
    }

    pub fn is_replica(self, end: End) -> bool {
        self == Traffic::ReplicaToReplica || (self, end) == (Traffic::ClientToReplica, End::Server)
    }
}

pub const KIND: Kind = "datagrams";
