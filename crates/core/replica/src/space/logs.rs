//! What each store holds of the log.

use quorumline_store as store;
use serde::{Deserialize, Serialize};

use crate::consensus::MemberId;

/// What a store holds of the log.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Log {
    pub first: u64,
    pub position: u64,
    /// The size of the entries that it holds from `first` to `position`.
    pub bytes: u64,
    /// As far as its file system allows.
    pub retained_bytes: u64,
    /// As in [`store::Status`]. It is sent apart.
    #[serde(skip)]
    pub lacks_history_to: u64,
}

impl Log {
    pub fn of(store: &store::Status) -> Self {
        let store::Status { first, position, kept_bytes: bytes, retained_bytes, lacks_history_to, .. } =
            *store;
        Self { first, position, bytes, retained_bytes, lacks_history_to }
    }

    /// Whether the peer has this log's retained entries, and will keep them for as long. Only cluster version 3 needs to ask,
    /// since each replica has its own retention there. The caller must check that the peer has no hole before our last entry.
    pub fn is_kept_by(&self, peer: &Log) -> bool {
        // The peer's retention alone is no proof, since it may have been raised after the peer trimmed its log.
        let has_it = peer.first <= self.first || peer.bytes >= self.retained_bytes;
        has_it && peer.retained_bytes >= self.retained_bytes
    }
}

/// What a member has last reported of its log and its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskLog {
    pub member: MemberId,
    pub held_bytes: u64,
    /// As far as its file system allows.
    pub retained_bytes: u64,
    /// What its keys take.
    pub state_bytes: u64,
    /// Its file system has at least this size.
    pub size_bytes: u64,
}
