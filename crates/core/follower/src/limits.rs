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

/// What a service may have under way, each way, before any of its calls has been answered.
pub const WINDOW_BYTES_MIN: usize = 256 << 10;
/// What a rollback counts for there. It has a few bytes, but costs its replica two barriers, two commands and a plan, and there all of a
/// follower's calls wait in one queue.
pub const ROLLBACK_WINDOW_BYTES: usize = WINDOW_BYTES_MIN / 8;
/// Its small calls may have this much more under way, ahead of those that wait.
pub(crate) const OVERTAKING_BYTES_MAX: usize = 16 << 10;
/// What a read is expected to bring until one has been answered.
pub(crate) const ANSWER_BYTES_GUESS: usize = 16 << 10;
/// A window's horizon is the first of these plus twice the time that a call takes over an empty link, up to the second.
pub(crate) const HORIZON_MIN: Duration = Duration::from_millis(150);
pub(crate) const HORIZON_MAX: Duration = Duration::from_secs(6);
/// A wait that the follower's own bytes would not cause at this rate counts as delay. On a slower link a flood's queue grows by that.
pub(crate) const LINK_BYTES_PER_S_MIN: f64 = 62_500.0;
/// A call that has waited this long for its service's window is refused.
pub const WINDOW_WAIT_MAX: Duration = Duration::from_secs(10);
/// How long a delay counts after a call has last shown it.
pub(crate) const DELAY_MEMORY: Duration = Duration::from_secs(60);
