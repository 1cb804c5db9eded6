//! What a subscription sees of its client's connections.

use std::time::Duration;

use crate::limits::LOCAL_ROUND_TRIP_MAX;

/// What a subscription needs to know about its client's connections.
pub trait Routes {
    /// How many replicas the client knows.
    fn count(&self) -> usize;
    /// The replica that gets new calls.
    fn favourite(&self) -> usize;
    /// The open connection to a replica, if there is one. Of two, it is the one over QUIC.
    fn connection(&self, replica: usize) -> Option<ConnectionId>;
    fn prospect(&self, replica: usize) -> Prospect;

    fn is_open(&self, connection: ConnectionId) -> bool {
        self.connection(connection.replica) == Some(connection)
    }
}

/// What the router knows of a replica as a source.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Prospect {
    /// Whether the replica is silent, or says that it cannot commit.
    pub is_failing: bool,
    /// The least round trip, and the latest.
    pub distance: Duration,
    pub round_trip: Duration,
    /// How far the log has come, by its latest heartbeat.
    pub position: u64,
    /// Its last position, if it says that it is behind its peers.
    pub behind_at: Option<u64>,
}

impl Prospect {
    pub fn is_local(&self) -> bool {
        self.distance < LOCAL_ROUND_TRIP_MAX
    }

    /// How far it could feed us.
    pub(super) fn head(&self) -> u64 {
        self.behind_at.unwrap_or(self.position)
    }
}

/// One connection to one replica. `generation` tells it from earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConnectionId {
    pub replica: usize,
    pub generation: u64,
}
