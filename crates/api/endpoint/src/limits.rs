//! The bounds and paces of a graceful stop and of etcd's API.

use std::time::Duration;

/// How long a graceful stop waits for open calls.
pub const DRAIN_TIME_MAX: Duration = Duration::from_secs(5);

/// A replica that has not heard a majority for this long ends its subscriptions, so that they go elsewhere.
/// It is longer than the usual spikes of delay, since a subscription that moves has to grow its window again.
pub const CUT_OFF_FEED_MAX: Duration = Duration::from_secs(5);

/// For how long a write of etcd's API is tried again after its first refusal. etcd gives a request as long.
pub const ETCD_RETRY_TIME: Duration = Duration::from_secs(7);

/// How often a range that may be answered from a follower's copy looks whether the follower is cut off.
pub const CUT_OFF_LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// Between the lines that it logs about such ranges.
pub const STALE_WARNING_INTERVAL: Duration = Duration::from_secs(10);
