//! Where a subscription starts, and what it yields.

use quorumline_api::Entry;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// Every entry from this position on.
    Position(u64),
    /// From wherever the replica is when [`Subscription::next`] is first called.
    Now,
    /// The latest entry of every key, then everything after that. If the subscriber falls behind the
    /// retained log it gets a new snapshot, where the other two end with [`Error::Trimmed`].
    Snapshot,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// The next entries of the log. They never end within a request. Never empty, except after
    /// [`Subscription::with_progress`] and from [`crate::Upstream::follow`].
    Entries(Vec<Entry>),
    /// Forget every key, and any snapshot that had not ended.
    SnapshotBegin,
    /// Some of the keys, as of `position`.
    Snapshot { entries: Vec<Entry>, position: u64 },
    /// The snapshot is complete. The log goes on after `position`.
    SnapshotEnd { position: u64 },
}
