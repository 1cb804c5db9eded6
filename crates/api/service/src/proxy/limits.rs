//! The bounds and paces of a proxy's watches.

use std::time::Duration;

/// A watch repeats its wish this often, and the feed drops a prefix that nobody has wished for during the second time.
pub const WISH_INTERVAL: Duration = Duration::from_secs(2);
pub const WISH_AGE_MAX: Duration = Duration::from_secs(10);
/// A stream of etcd's watches catches up by at most so many subscriptions, if the proxy may read prefixes that are wide enough.
pub const MERGED_MAX: usize = 16;
/// What a subscription at the source is taken to cost, beside its last page.
pub const CATCH_UP_OVERHEAD_BYTES: usize = 32 << 10;
