//! Every bound and pace of a running replica's own machinery.

use std::time::Duration;

const MIB: usize = 1 << 20;

pub const RETAINED_BYTES_DEFAULT: u64 = 2_000_000_000;
pub const RETAINED_BYTES_MIN: u64 = 1 << 20;

/// Peers' messages that the consensus loop has yet to see. More are dropped, as a network might.
pub const INBOX_BYTES_MAX: usize = 32 * MIB;
/// Our commands that the lane has yet to take. More are refused.
pub const SUBMITTED_BYTES_MAX: usize = 32 * MIB;
/// Changes of members that the consensus loop has yet to see. More are refused.
pub const CHANGES_MAX: usize = 16;
/// Records waiting for the WAL. Beyond this the replica stops listening until its disk catches up.
pub const UNSYNCED_BYTES_MAX: usize = 96 * MIB;
/// Decided commands waiting for the Store. More stay in the consensus, which has its own bound.
pub const UNAPPLIED_BYTES_MAX: usize = 16 * MIB;
/// What an item in a queue is taken to cost beyond its bytes, so that empty ones are bounded too.
pub const ITEM_OVERHEAD_BYTES: usize = 64;

/// Peers' requests for the Store's contents that are served at once.
pub const TRANSFERS_SERVED_MAX: usize = 2;
/// The least time for which a transfer waits for an answer. The wait grows to fit the network.
pub const TRANSFER_PATIENCE_MIN: Duration = Duration::from_secs(10);
pub const TRANSFER_RETRY_PAUSE: Duration = Duration::from_millis(100);

/// The published status is refreshed no more often than the first, and no less often than the second.
pub const STATUS_AGE_MIN: Duration = Duration::from_millis(10);
pub const STATUS_AGE_MAX: Duration = Duration::from_millis(50);
pub const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
/// How often background threads look for work, or for a reason to give it up.
pub const CHORE_INTERVAL: Duration = Duration::from_millis(20);
/// Between two steps of the Store's scrub, each of 1 MiB: a 2 GB log is read every 17 minutes.
pub const SCRUB_INTERVAL: Duration = Duration::from_millis(500);
/// How long a graceful stop waits for open calls.
pub const DRAIN_TIME_MAX: Duration = Duration::from_secs(5);

pub const SERVICE_THREADS_MAX: usize = 4;
pub const BLOCKING_THREADS_MAX: usize = 32;

/// How long a change of members is watched for before the caller is told to look again.
pub const CHANGE_WAIT_MAX: Duration = Duration::from_secs(30);
pub const BACKUP_CHUNK_BYTES: usize = MIB;
pub const BACKUPS_MAX: usize = 2;
/// A consensus loop that has not turned for this long is stuck, and the liveness probe says so.
pub const TURN_AGE_MAX: Duration = Duration::from_secs(10);
/// Every client reconnects at once after a restart, and one that is dropped waits a second to retry.
pub const ACCEPT_BACKLOG: u32 = 4096;
