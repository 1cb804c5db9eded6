//! How far the WAL has come in [getting rid of purged values](super::trimming).

use std::time::Duration;

use crate::wal::Place;

#[derive(Debug, Default)]
pub(super) struct Clearing {
    /// When to look again. It is `None` until the log has had a purge.
    pub due_at: Option<Duration>,
    /// The present round ends once the records before this place are given up.
    pub goal: Place,
    /// While the WAL ends here, that round leaves no value in it.
    pub clean_end: Option<u64>,
    /// The last retired slot and the WAL's end, when we last looked.
    pub seen: Option<(u64, Place)>,
    /// The last retired slot when the undecided batches were last moved out of a round's way.
    pub moved_at: Option<u64>,
}
