//! What each store holds of the log.

use quorumline_agreement::Agreement;
use quorumline_store as store;
use quorumline_version::ClusterVersion;
use serde::{Deserialize, Serialize};

use super::Space;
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

impl Space {
    /// The last position of the promised log that our store still expects from a peer, or 0. A disk that is larger than a
    /// majority's retains more than the cluster promises, and its vote must not wait for that surplus.
    pub fn awaited_to(&self, agreement: &Agreement) -> u64 {
        let (position, bytes_after) = self.awaited;
        if position == 0 || agreement.cluster_version() < ClusterVersion::V4 {
            return position;
        }
        // A voter that has not reported may retain any amount.
        let retains_more = |id| match id == agreement.me() {
            true => self.log.retained_bytes > bytes_after,
            false => (self.reports.last_of_all().find(|report| report.member == id))
                .is_none_or(|report| report.log.retained_bytes > bytes_after),
        };
        let members = agreement.members();
        let is_promised = members.voters().filter(|(id, _)| retains_more(*id)).count() >= members.quorum();
        if is_promised { position } else { 0 }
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
