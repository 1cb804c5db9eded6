//! Whether our store's log may be discarded. Replicas can retain different amounts, by their settings or by the sizes of
//! their file systems, so a peer that has all that *it* retains may lack entries that we must keep.
//!
//! The log may go if one peer has every entry of it that is within our retention, and will keep it for as long. It may
//! also go once a whole retention has been written after it. Of a lost disk we ask only that a voter has all of it now.

use quorumline_store as store;
use quorumline_version::ClusterVersion;
use serde::{Deserialize, Serialize};

/// What a store holds of the log.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Log {
    pub first: u64,
    pub position: u64,
    /// The size of the entries that it holds from `first` to `position`.
    pub bytes: u64,
    pub retained_bytes: u64,
    /// As in [`store::Status`]. It is sent apart, and only from cluster version 3 on.
    #[serde(skip)]
    pub lacks_history_to: u64,
}

#[derive(Default)]
pub struct OwnLog {
    log: Log,
    oldest: u64,
    /// At least `missed_bytes` were written after our last entry, up to `missed_to`.
    missed_to: u64,
    missed_bytes: u64,
}

impl OwnLog {
    pub fn get(&self) -> Log {
        self.log
    }

    pub fn handle_stored(&mut self, store: &store::Status) {
        let store::Status { first, oldest, position, kept_bytes: bytes, retained_bytes, .. } = *store;
        if position != self.log.position {
            (self.missed_to, self.missed_bytes) = (position, 0);
        }
        let lacks_history_to =
            if store.cluster_version >= ClusterVersion::V3 { store.lacks_history_to } else { 0 };
        (self.log, self.oldest) = (Log { first, position, bytes, retained_bytes, lacks_history_to }, oldest);
    }

    /// Adds a peer's log to the estimate of what we have missed. A short log shows only a part of that, so logs that do
    /// not overlap are summed.
    pub fn hear(&mut self, peer: &Log) {
        if peer.first > self.missed_to && peer.bytes > 0 {
            self.missed_to = peer.position.max(peer.first);
            self.missed_bytes = self.missed_bytes.saturating_add(peer.bytes);
        }
    }

    pub fn is_beyond_retention(&self) -> bool {
        self.missed_bytes >= self.log.retained_bytes
    }

    /// Whether the peer's log reaches back as far as ours. The caller must check that it has no hole before our last
    /// entry.
    pub fn is_held_by(&self, peer: &Log) -> bool {
        peer.first <= self.oldest
    }

    /// Whether the peer has our retained entries and will keep them for as long. The caller must check that it has no
    /// hole before our last entry.
    pub fn is_kept_by(&self, peer: &Log) -> bool {
        // The peer's retention alone is no proof, since it may have been raised after the peer trimmed its log.
        let has_it = self.is_held_by(peer) || peer.bytes >= self.log.retained_bytes;
        has_it && peer.retained_bytes >= self.log.retained_bytes
    }
}
