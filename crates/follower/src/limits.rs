//! Every bound on a follower.

/// How many prefixes one follower may keep, that of the rights among them.
pub const PREFIXES_MAX: usize = 64;
