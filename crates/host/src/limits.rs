//! The bounds and paces of memory, threads and the background work on disks.

use std::time::Duration;

const MIB: usize = 1 << 20;

/// The limit on the resident memory of a replica or follower. `memory` says how it is kept.
pub const MEMORY_BYTES_DEFAULT: usize = 1024 * MIB;
pub const MEMORY_BYTES_MIN: usize = 16 * MIB;
/// How long a file must stay unreadable to count as damaged, and how often it is tried meanwhile.
pub const UNREADABLE_PATIENCE: Duration = Duration::from_secs(10);
pub const UNREADABLE_INTERVAL: Duration = Duration::from_millis(250);

pub const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
/// How often background threads look for work, or for a reason to give it up.
pub const CHORE_INTERVAL: Duration = Duration::from_millis(20);
/// Between two steps of the Store's scrub, each of 1 MiB: a 2 GB log is read every 17 minutes.
pub const SCRUB_INTERVAL: Duration = Duration::from_millis(500);
/// The same for the first pass after a start, which reads 2 GB in under a minute.
pub const FIRST_SCRUB_INTERVAL: Duration = Duration::from_millis(20);

pub const SERVICE_THREADS_MAX: usize = 4;
pub const BLOCKING_THREADS_MAX: usize = 32;
/// So many of those may search the index ahead of applying.
pub const STORE_HELPERS_MAX: usize = 3;

/// While a read of the store or a write to the WAL has taken this long, the process is not ready. A read makes all others fail too.
pub const DISK_CALL_AGE_MAX: Duration = Duration::from_secs(10);
/// Every client reconnects at once after a restart, and one that is dropped waits a second to retry.
pub const ACCEPT_BACKLOG: u32 = 4096;

/// For each [`MEMORY_BYTES_DEFAULT`] of the memory limit. Fewer if the limit on open files is low: see `port::descriptors`.
pub const CONNECTIONS_MAX: usize = 4096;
/// What all connections and their requests may hold together. Between these two, it follows the free memory.
/// The first is for each [`MEMORY_BYTES_DEFAULT`] of the memory limit.
pub const CONNECTIONS_BYTES_MAX: usize = 256 * MIB;
pub const CONNECTIONS_BYTES_MIN: usize = 32 * MIB;
