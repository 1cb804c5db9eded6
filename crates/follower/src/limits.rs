//! Every bound on a follower.

use std::time::Duration;

/// Two clocks are never read at the same instant. A wall clock that seems to have lost less than this was not set.
pub(crate) const CLOCK_NOISE: Duration = Duration::from_millis(1);
/// For how long a follower has had only sources that have moved before it says so to the followers below it.
pub(crate) const MOVE_WAIT_MIN: Duration = Duration::from_secs(5);
/// How many prefixes one follower may keep, that of the rights among them.
pub const PREFIXES_MAX: usize = 64;
/// How much is read at a time to find where a command ends.
pub(crate) const LOOK_AHEAD_ENTRIES: usize = 64;
pub(crate) const LOOK_AHEAD_BYTES: usize = 64 << 10;
