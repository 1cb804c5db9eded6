//! How far a store has applied the log.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Where a store stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The last slot applied.
    pub slot: u64,
    /// The last entry's position, or 0.
    pub position: u64,
    /// What the consensus needs to go on from this slot.
    pub checkpoint: Bytes,
}
