//! The limits that the caller's disk budget puts on agreement.

/// The limits that the free disk space puts on agreement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    /// No more batches are accepted, including our own, once this many bytes are queued for the WAL or unsynced.
    pub wal_bytes: u64,
    /// The same limit for votes and other small records. Records that let the WAL be trimmed are exempt.
    pub vote_bytes: u64,
    /// How many slots may be opened beyond the last one that any replica has applied.
    pub open_slots_max: u64,
    /// The WAL has no space for the slots by which a peer is ahead, so the store must copy that peer's state.
    /// We then take no batch that a peer has applied, since no vote needs it.
    pub must_catch_up: bool,
    /// The store lacks the space to apply its next slot, so a catch-up must not wait for that slot.
    pub is_store_stuck: bool,
    /// This replica cannot keep up for lack of space. It then drops every slot that a majority of the other stores have
    /// synced, which frees the WAL, and its store must catch up from a peer.
    pub is_pressed: bool,
    /// A peer needs our vote to regain its own, and we have long been out of space. That peer's store then counts
    /// towards the majority of other stores.
    pub is_last_resort: bool,
    /// What the bound on disk use leaves for spilled slots that a majority of the other stores has synced.
    pub slack_bytes: u64,
    /// A majority does without us, and our catch-up needs the whole of our links. We then ask for no batch.
    pub declines_batches: bool,
}

impl Default for DiskSpace {
    fn default() -> Self {
        Self {
            wal_bytes: u64::MAX,
            vote_bytes: u64::MAX,
            open_slots_max: u64::MAX,
            must_catch_up: false,
            is_store_stuck: false,
            is_pressed: false,
            is_last_resort: false,
            slack_bytes: u64::MAX,
            declines_batches: false,
        }
    }
}
