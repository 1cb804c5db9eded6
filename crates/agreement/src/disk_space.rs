//! The limits that the caller's disk budget puts on agreement.

/// What the disk can still take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    /// We take no more batches, our own included, once this much is on its way to the WAL.
    pub wal_bytes: u64,
    /// Once this much is, we add no vote and no other small record either, but for those that free the WAL.
    pub vote_bytes: u64,
    /// We begin no slot that is further than this past the last that anyone has applied.
    pub open_slots_max: u64,
    /// The WAL has no space for the slots by which a peer is ahead, so the store must copy that peer's state.
    /// We then take no batch that a peer has applied, since no vote needs it.
    pub must_catch_up: bool,
    /// The store has no space for its next slot either, so the copy does not wait for it to take that.
    pub is_store_stuck: bool,
    /// We cannot keep up for lack of space. We then keep nothing that a majority of the other stores have
    /// synced, which frees the WAL, and the store must copy a peer's state.
    pub is_pressed: bool,
    /// A peer needs our vote to get its own back, and we have long had no space. Its store then counts among those others.
    pub is_last_resort: bool,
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
        }
    }
}
