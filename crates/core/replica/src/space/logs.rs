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
}

/// What a member has last reported of its log and its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskLog {
    pub member: MemberId,
    pub held_bytes: u64,
    /// As far as its file system allows.
    pub retained_bytes: u64,
    /// How much it can take before it is low.
    pub spare_bytes: u64,
}
