//! The bounds and paces of the engine's queues and threads.

use std::time::Duration;

const MIB: usize = 1 << 20;

/// How often the free space is measured, besides before a write.
pub const SPACE_INTERVAL: Duration = Duration::from_millis(50);

/// Peers' datagrams that the replica loop has yet to see. More are dropped, as a network might.
pub const INBOX_BYTES_MAX: usize = 32 * MIB;
/// A turn takes about this many of one peer's datagrams, which is 2 ms of work, and more only if they have waited this long.
pub const TURN_DATAGRAMS_MAX: usize = 512;
pub const BURST_WAIT_MAX: Duration = Duration::from_millis(100);
/// Clients' calls that the replica loop has yet to see. More are refused.
pub const CALLS_BYTES_MAX: usize = 32 * MIB;
/// Changes of members that the replica loop has yet to see. More are refused.
pub const CHANGES_MAX: usize = 16;

/// For how long the Store applies waiting slots before it reports them and their callers are answered.
pub const APPLY_BURST: Duration = Duration::from_millis(2);

/// While trimming is behind, applying keeps to its pace on average over about this long.
pub const PACE_STEP: Duration = Duration::from_millis(100);

/// How often a replica looks whether its disks answer. A follower does so every `IDLE_CHECKPOINT_INTERVAL`.
pub const DISK_PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// A replica that is behind its sessions asks its peers about their marks at most this often, and about so many at once.
pub const MARKS_ASK_INTERVAL: Duration = Duration::from_millis(100);
pub const MARKS_ASKED_MAX: usize = 32;
/// How many further epochs a peer adds to its answer, and how many the replica remembers.
pub const MARKS_OFFERED_MAX: usize = 32;
pub const MARKS_KEPT_MAX: usize = 4096;

/// The least time between two messages that tell the peers of this replica's listings.
pub const LISTING_NEWS_SPACING: Duration = Duration::from_millis(100);
