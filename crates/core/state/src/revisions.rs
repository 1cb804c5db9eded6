//! The log's revision, its compacted revision and its time.

use serde::{Deserialize, Serialize};

/// The log's revision counters and time. They are one row, which is saved whenever the header is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revisions {
    /// Each request that changes a user's key raises it by one. An empty log has 1, as in etcd.
    pub current: u64,
    /// The keys cannot be read as of an earlier revision than this.
    pub compacted: u64,
    /// Milliseconds since 1970, or 0 before the first [`crate::Command::Time`].
    pub time_ms: u64,
}

impl Revisions {
    /// Whether a watch from this revision must be told that it is compacted, and read the keys afresh.
    ///
    /// That includes a revision of the kind that release 0.3.0 jumped to, in a log that has [jumped to a shorter one](crate::revision_jump).
    /// Its watcher comes from another restore, and would wait for ever.
    pub fn refuses_watch_from(&self, revision: u64) -> bool {
        revision < self.compacted || crate::revision_jump::is_of_longer_kind(revision, self.compacted)
    }

    /// What a follower's source has said, unless it named no revision. Its compaction point may be from further on.
    pub fn of_source(current: u64, compacted: u64) -> Option<Self> {
        (current > 0).then_some(Self { current, compacted: compacted.min(current), time_ms: 0 })
    }
}
