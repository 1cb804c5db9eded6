//! The time for which the cluster has been seen to commit, from which a replica that restarts learns each lease's age.
//!
//! One replica at a time keeps the stopwatch, and puts readings of its own steady clock in the log. So the delay of a commit is
//! lost only when another takes over, and not with each reading, as it is with each [`crate::Command::Tick`].

use serde::{Deserialize, Serialize};

/// The order of the fields is part of the format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stopwatch {
    /// That of the last reading that took effect.
    pub run: u64,
    pub ms: u64,
    /// The leases that were renewed before this [cursor](crate::Machine::renewal_cursor) are being timed.
    pub(crate) cursor: u64,
}

/// A replica saw the stopwatch at `from_ms`, and has since seen the time up to `to_ms` pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reading {
    /// Drawn for each attempt to take the stopwatch over.
    pub run: u64,
    pub from_ms: u64,
    pub to_ms: u64,
    /// By then it was timing the leases that were renewed before this cursor.
    pub cursor: u64,
}

impl Stopwatch {
    /// A new run is void if the stopwatch has moved since its replica saw it, so no time is counted twice.
    pub(crate) fn after(self, Reading { run, from_ms, to_ms, cursor }: Reading) -> Option<Self> {
        let follows = (run == self.run || from_ms == self.ms) && to_ms > self.ms;
        follows.then_some(Self { run, ms: to_ms, cursor: cursor.max(self.cursor) })
    }
}
