//! The lab's limits, and the few figures of the world that a scenario does not choose.

use std::time::Duration;

/// A site takes one host of the lab's subnet.
pub const SITES_MAX: usize = 250;

/// Each follower takes one port of its site's host.
pub const FOLLOWERS_MAX: usize = 4000;
/// How many sources each follower is given.
pub const FOLLOWER_SOURCES: usize = 3;
/// How long a follower that the lab has killed stays down.
pub const FOLLOWER_DOWN_TIME: Duration = Duration::from_millis(300);
/// Between two of the stale reads that ask a follower how stale it is.
pub const STALENESS_READ_INTERVAL: Duration = Duration::from_millis(230);

/// The clients that want each lease.
pub const RIVALS_A_LEASE: usize = 3;
/// The shortest that a replica grants.
pub const LEASE_TTL: Duration = Duration::from_secs(1);
/// Between a rival's turns.
pub const RIVAL_REST: Duration = Duration::from_millis(50);

/// After an append of a closed loop that got no answer. Without it, a client that fails at once would spin.
pub const FAILURE_REST: Duration = Duration::from_millis(50);

/// In flight on one link: a gigabit for about six seconds.
pub const LINK_PACKETS_MAX: usize = 1 << 19;

/// A relay's timer rings at most this often, so a fast stream is served in batches and not segment by segment.
pub const RELAY_WAKE_INTERVAL_MIN: Duration = Duration::from_micros(250);

/// Bursts from a follower that wait for their relay.
pub const FLOW_BURSTS_MAX: usize = 16_384;
/// A follower's UDP relay is forgotten after this much silence.
pub const FLOW_IDLE_MAX: Duration = Duration::from_secs(30);

/// What the kernel moves in one call.
pub const BURST_PACKETS_MAX: usize = 64;
pub const BURST_BYTES_MAX: usize = 65_507;
/// Asked for; the kernel grants no more than `net.core.rmem_max`.
pub const SOCKET_BUFFER_BYTES: usize = 16 << 20;

/// A run ends with no verdict once the lab can open fewer files than this.
pub const SPARE_FILES_MIN: u64 = 128;

/// Clients give up after this. An answer that comes later than this after its request was due is none.
pub const PATIENCE: Duration = Duration::from_secs(20);
/// The lab waits this much longer, to hear from a client library that gives up whether the outcome is open.
pub const PATIENCE_SLACK: Duration = Duration::from_millis(250);
pub const WARM_UP_MAX: Duration = Duration::from_secs(10);
/// For a new cluster to serve at every site.
pub const START_TIME_MAX: Duration = Duration::from_secs(120);
/// After the load, for every replica to hold the whole log; and then again for reading it back.
pub const SETTLE_TIME_MAX: Duration = Duration::from_secs(180);
/// How many parts of one replica's log are read back at once.
pub const READ_BACK_PARTS: u64 = 3;
