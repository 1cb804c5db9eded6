//! Request IDs, which make an append safe to send any number of times.

use std::fmt;

use quorumline_api as api;
use tokio::time::Instant;

use crate::limits::{IDENTITY_IDLE, IDENTITY_IDLE_POSITIONS};

/// Names one append. Store its text before sending, and a restarted service can retry safely.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId {
    /// Random.
    pub client: u64,
    /// A position that the log had reached when `client` was drawn. It lets the cluster tell a new
    /// writer from one that it has forgotten.
    pub born: u64,
    /// Counts the writer's appends from 1.
    pub sequence: u64,
}

impl RequestId {
    /// The first ID of a new identity.
    pub(crate) fn first(born: u64) -> Self {
        Self { client: rand::random_range(1..=u64::MAX), born, sequence: 1 }
    }

    pub(crate) fn next(self) -> Self {
        Self { sequence: self.sequence + 1, ..self }
    }
}

/// An identity's latest ID, when that was drawn, and where the log stood then.
#[derive(Clone, Copy)]
pub(crate) struct Drawn {
    pub id: RequestId,
    at: Instant,
    position: u64,
}

impl Drawn {
    /// The ID after `last`, or else the first of a new identity.
    pub fn after(last: Option<Self>, position: u64) -> Self {
        Self {
            id: last.map_or_else(|| RequestId::first(position), |last| last.id.next()),
            at: Instant::now(),
            position,
        }
    }

    pub fn may_be_forgotten(&self, position: u64) -> bool {
        self.at.elapsed() >= IDENTITY_IDLE
            || position.saturating_sub(self.position) >= IDENTITY_IDLE_POSITIONS
    }
}

impl From<RequestId> for api::RequestId {
    fn from(RequestId { client, born, sequence }: RequestId) -> Self {
        Self { client, born, sequence }
    }
}

impl fmt::Display for RequestId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}-{}-{}", self.client, self.born, self.sequence)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lease {
    /// The fencing token: the position at which it was acquired, so a later holder always has a higher one.
    pub token: u64,
}

/// Names a granted lease. It is never 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LeaseId(pub i64);
