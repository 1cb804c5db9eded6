//! The bounds and paces of reads, barriers and pipelines. Appends, transactions, subscriptions and objects have their own `limits`.

use std::time::Duration;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

/// A page of a listing ends after this long, so that thousands of reads of a slow disk keep no other caller from the thread.
pub const PAGE_TIME_MAX: Duration = Duration::from_millis(500);

/// Open linearizable reads, and as many stale ones again. One caller can have half of each.
pub const OPEN_READS_MAX: usize = 32 << 10;
/// What an open read is taken to cost beyond its key.
pub const READ_OVERHEAD_BYTES: usize = 2 * KIB;
/// The reads of one message share tasks. A task polls all of its reads whenever one is woken.
pub const READS_PER_TASK_MAX: usize = 30;
/// One poll of a pipeline starts the calls of about so many bytes. A larger request is decoded in a task.
pub const PIPELINE_POLL_BYTES_MAX: usize = 64 * KIB;
/// A task hands a large request's appends to the lane so many at a time.
pub const CHUNK_CALLS_MAX: usize = 64;
/// So many barriers may be under way before the next waits for `BARRIER_SPACING`.
pub const PROMPT_BARRIERS: usize = 2;
/// The least time for which a read waits for its barrier. The wait grows to fit the network.
pub const READ_PATIENCE_MIN: Duration = Duration::from_secs(10);
/// How long a caller who seems to lack the right waits to share another's barrier before it gets its own.
pub const UNHURRIED_BARRIER_DELAY: Duration = Duration::from_millis(250);
/// How long a stale read waits for the replica to reach its session's position.
pub const STALE_WAIT_MAX: Duration = Duration::from_secs(1);
/// A response is full at either of these, though its first entry always fits.
pub const RESPONSE_BYTES_MAX: usize = MIB;
pub const RESPONSE_ENTRIES_MAX: usize = 4096;
/// A read of no more entries than this is first tried on its caller's thread.
pub const SHORT_READ_ENTRIES_MAX: usize = 16;
/// Each entry of a key's history may cost a few reads of the disk.
pub const HISTORY_ENTRIES_MAX: usize = 256;
/// A pipeline that is backed up still sends an answer that takes no more than this, since a refusal would take about as much.
pub const PIPELINE_SMALL_ANSWER_BYTES: usize = 2 * KIB;

/// How many followers one append may pass through.
pub const FORWARDS_MAX: usize = 8;
/// The purged keys in one answer. Each can have 4 KiB.
pub const LISTED_PURGES_MAX: usize = 256;
/// How often a follower that has passed a read on looks whether its source still answers.
pub const SOURCE_LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// Between the barriers with which a follower proves how stale it is.
pub const PROOF_INTERVAL: Duration = Duration::from_millis(500);

/// How many leases, or keys of one, a page has. Applying waits while it is filled.
pub const LEASES_PER_PAGE: usize = 1000;
/// A page of a snapshot of leases, the unread pages of all snapshots, and for how long one waits for its reader.
pub const LEASE_SNAPSHOT_PAGE_BYTES: usize = MIB;
pub const LEASE_SNAPSHOTS_BYTES_MAX: usize = 96 * MIB;
pub const LEASE_SNAPSHOT_IDLE_MAX: Duration = Duration::from_secs(10);
/// Open `AwaitTurn` calls. One caller can have half. A waiter whose call is refused hears of its turn at its next claim.
pub const LOCK_WAITERS_MAX: usize = 16 << 10;
pub const LOCK_WAIT_MAX: Duration = Duration::from_secs(30);
/// How often a replica looks for waiters to wake while no entry is written.
pub const LOCK_WAKE_INTERVAL: Duration = Duration::from_millis(20);

/// What one entry of a response, or one decoded write or condition of a request, is taken to cost beyond its bytes.
pub const PART_OVERHEAD_BYTES: usize = 128;

/// How often a follower tells its source of itself.
pub const FOLLOWER_REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// For how long the reports of the followers below it gather before it passes them on.
pub const FOLLOWER_REPORT_DELAY: Duration = Duration::from_millis(250);
/// A follower is listed as silent after this long without a report.
pub const FOLLOWER_SILENT_AFTER: Duration = Duration::from_secs(30);
/// It is then listed only on request. A proxy is forgotten, since it comes and goes with its application.
pub const FOLLOWER_MISSING_AFTER: Duration = Duration::from_secs(3600);
pub const FOLLOWER_FORGOTTEN_AFTER: Duration =
    Duration::from_millis(quorumline_state::KnownFollowers::KEPT_MS);
pub const LISTED_FOLLOWERS_MAX: usize = quorumline_state::KnownFollowers::MAX;
/// The rows in one report, and the size of each of a row's texts.
pub const REPORT_ROWS_MAX: usize = 256;
pub const REPORT_TEXT_BYTES_MAX: usize = 128;
/// How many gets a pipeline runs itself at a time. Each may copy a large value on the door's thread, so any more get a task.
pub const GETS_IN_PLACE_MAX: usize = 4;

/// How often a node notes what holds its requests up, and for how many of those times it remembers that.
pub const HINDRANCE_INTERVAL: Duration = Duration::from_millis(250);
pub const HINDRANCES_MAX: usize = 512;
/// The busiest services and keys are those of the present period and the one before.
pub const TOP_PERIOD: Duration = Duration::from_secs(5);
