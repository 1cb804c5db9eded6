//! The kinds of requests that are counted apart.

/// What a request asks for, by whichever API it came.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Append,
    Txn,
    /// A change of a lease or a lock.
    Lease,
    /// A compaction, a purge, a rollback, a stream's retention, or a call that runs the cluster.
    Maintenance,
    Get,
    /// A listing, or a transaction that only reads.
    Range,
    /// A page of the log, of a key's history, of leases or of streams.
    Read,
    Subscribe,
    /// A follower's barriers and reports.
    Follower,
}

impl Kind {
    pub const NAMES: [&str; 9] =
        ["append", "txn", "lease", "maintenance", "get", "range", "read", "subscribe", "follower"];
    pub const WRITING: [Self; 4] = [Self::Append, Self::Txn, Self::Lease, Self::Maintenance];
}
