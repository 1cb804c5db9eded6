//! Every bound and pace of a running replica.

use std::time::Duration;

pub use quorumline_flow::limits::RETRY_AFTER_MIN;
pub use quorumline_replica::limits::{
    BARRIER_SPACING, BARRIERS_MAX, ITEM_OVERHEAD_BYTES, MARKS_MESSAGES_MAX, STATUS_AGE_MAX, STATUS_AGE_MIN,
};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

pub const RETAINED_BYTES_DEFAULT: u64 = 2_000_000_000;
pub const RETAINED_BYTES_MIN: u64 = 1 << 20;
/// The limit on the resident memory of a replica or follower. `memory` says how it is kept.
pub const MEMORY_BYTES_DEFAULT: usize = 1024 * MIB;
pub const MEMORY_BYTES_MIN: usize = 16 * MIB;
/// How often the free space is measured, besides before a write.
pub const SPACE_INTERVAL: Duration = Duration::from_millis(50);
/// How long a file must stay unreadable to count as damaged, and how often it is tried meanwhile.
pub const UNREADABLE_PATIENCE: Duration = Duration::from_secs(10);
pub const UNREADABLE_INTERVAL: Duration = Duration::from_millis(250);

/// Peers' datagrams that the replica loop has yet to see. More are dropped, as a network might.
pub const INBOX_BYTES_MAX: usize = 32 * MIB;
/// Clients' calls that the replica loop has yet to see. More are refused.
pub const CALLS_BYTES_MAX: usize = 32 * MIB;
/// Changes of members that the replica loop has yet to see. More are refused.
pub const CHANGES_MAX: usize = 16;

pub const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
/// How often background threads look for work, or for a reason to give it up.
pub const CHORE_INTERVAL: Duration = Duration::from_millis(20);
/// For how long the Store applies waiting slots before it reports them and their callers are answered.
pub const APPLY_BURST: Duration = Duration::from_millis(2);
/// Between two steps of the Store's scrub, each of 1 MiB: a 2 GB log is read every 17 minutes.
pub const SCRUB_INTERVAL: Duration = Duration::from_millis(500);
/// The same for the first pass after a start, which reads 2 GB in under a minute.
pub const FIRST_SCRUB_INTERVAL: Duration = Duration::from_millis(20);
/// How long a graceful stop waits for open calls.
pub const DRAIN_TIME_MAX: Duration = Duration::from_secs(5);

pub const SERVICE_THREADS_MAX: usize = 4;
pub const BLOCKING_THREADS_MAX: usize = 32;

/// How long the new members may lack a live majority, or the whole log, before the change is refused.
pub const CHANGE_REFUSAL_DELAY: Duration = Duration::from_secs(3);
/// How often a replica checks that the log names the release that it runs.
pub const ADVERTISE_INTERVAL: Duration = Duration::from_millis(250);
pub const BACKUP_CHUNK_BYTES: usize = MIB;
pub const BACKUPS_MAX: usize = 2;
/// How often a backup looks whether its client has taken a chunk, or the disk needs the files that it holds.
pub const BACKUP_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A replica loop that has not turned for this long is stuck, and the liveness probe says so.
pub const TURN_AGE_MAX: Duration = Duration::from_secs(10);
/// A subscriber is told that its lag is 0 only if its node has passed a barrier that began no longer ago than this.
pub const CURRENT_STALENESS_MAX: Duration = Duration::from_secs(5);
/// A replica that has not heard a majority for this long ends its subscriptions, so that they go elsewhere.
/// It is longer than the usual spikes of delay, since a subscription that moves has to grow its window again.
pub const CUT_OFF_FEED_MAX: Duration = Duration::from_secs(5);
/// While a read of the store or a write to the WAL has taken this long, the process is not ready. A read makes all others fail too.
pub const DISK_CALL_AGE_MAX: Duration = Duration::from_secs(10);
/// How often a replica looks whether its disks answer. A follower does so every [`IDLE_CHECKPOINT_INTERVAL`].
pub const DISK_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// How often a subscription looks again at a store that a slow lookup holds up.
pub const HELD_UP_PAUSE: Duration = Duration::from_millis(100);
/// A page of a listing ends after this long, so that thousands of reads of a slow disk do not pass for one that hangs.
pub const PAGE_TIME_MAX: Duration = Duration::from_secs(DISK_CALL_AGE_MAX.as_secs() / 4);
/// Every client reconnects at once after a restart, and one that is dropped waits a second to retry.
pub const ACCEPT_BACKLOG: u32 = 4096;

// Appends.

/// How long the replica makes request IDs under one identity.
pub const IDENTITY_AGE_MAX: Duration = Duration::from_secs(10);
/// And for how many positions. The log forgets no client until twice as many others have come.
pub const IDENTITY_LAG_MAX: u64 = 25_000;
/// For how long a write of etcd's API is tried again after its first refusal. etcd gives a request as long.
pub const ETCD_RETRY_TIME: Duration = Duration::from_secs(7);
/// Appends that seem to be denied, and wait for a barrier to confirm that. One caller can have half of it.
pub const DENIED_BYTES_MAX: usize = 16 * MIB;
/// A replica that is behind its sessions asks its peers about their marks at most this often, and about so many at once.
pub const MARKS_ASK_INTERVAL: Duration = Duration::from_millis(100);
pub const MARKS_ASKED_MAX: usize = 32;
/// How many further epochs a peer adds to its answer, and how many the replica remembers.
pub const MARKS_OFFERED_MAX: usize = 32;
pub const MARKS_KEPT_MAX: usize = 4096;
pub const HOUSEKEEPING_INTERVAL: Duration = Duration::from_millis(100);

// Reads.

/// Open linearizable reads, and as many stale ones again. One caller can have half of each.
pub const OPEN_READS_MAX: usize = 32 << 10;
/// What an open read is taken to cost beyond its key.
pub const READ_OVERHEAD_BYTES: usize = 2 * KIB;
/// The reads of one message share tasks. A task polls all of its reads whenever one is woken.
pub const READS_PER_TASK_MAX: usize = 30;
/// Pipelines send their heartbeats at multiples of this, which divides the interval between them.
pub const HEARTBEAT_GRAIN: Duration = Duration::from_millis(10);
/// So many barriers may be under way before the next waits for [`BARRIER_SPACING`].
pub const PROMPT_BARRIERS: usize = 2;
/// The least time for which a read waits for its barrier. The wait grows to fit the network.
pub const READ_PATIENCE_MIN: Duration = Duration::from_secs(10);
/// How long a caller who seems to lack the right waits to share another's barrier before it gets its own.
pub const UNHURRIED_BARRIER_DELAY: Duration = Duration::from_millis(250);
/// How long a stale read waits for the replica to reach its session's position.
pub const STALE_WAIT_MAX: Duration = Duration::from_secs(1);
/// The least time between two messages that tell the peers of this replica's listings.
pub const LISTING_NEWS_SPACING: Duration = Duration::from_millis(100);
/// Reads that use the Store at once.
pub const STORE_READS_MAX: usize = 8;
/// A response is full at either of these, though its first entry always fits.
pub const RESPONSE_BYTES_MAX: usize = MIB;
pub const RESPONSE_ENTRIES_MAX: usize = 4096;
/// A read of no more entries than this is first tried on its caller's thread.
pub const SHORT_READ_ENTRIES_MAX: usize = 16;
/// Each entry of a key's history may cost a few reads of the disk.
pub const HISTORY_ENTRIES_MAX: usize = 256;
/// The entries of all of a transaction's results are cut off beyond this. With the last one, it is under gRPC's usual 4 MiB.
pub const RESULTS_BYTES_MAX: usize = 2 * MIB;
/// With the keys that mark their pages, the results are cut off here. That leaves room for the rest of a message.
pub const MARKED_RESULTS_BYTES_MAX: usize = quorumline_api::limits::MESSAGE_BYTES_MAX - (64 << 10);
/// What such an entry counts for beyond its key and value.
pub const RESULT_ENTRY_OVERHEAD_BYTES: usize = 192;
/// How long a transaction's reads hold a thread before they let others have it.
pub const READ_TURN: Duration = Duration::from_millis(20);
/// How long the first entries of its ranges are read on its caller's thread.
pub const SHORT_READ_TURN: Duration = Duration::from_micros(250);
/// How long a transaction whose outcome came from a peer waits for our store. Its caller then tries another replica.
pub const RESULTS_WAIT_MAX: Duration = Duration::from_secs(1);
/// `Subscribe` keeps this much of one request in one response: any batch or transaction.
pub const UNCUT_RESPONSE_BYTES_MAX: usize = quorumline_state::limits::TXN_ENTRIES_BYTES_MAX;
/// The tail takes this much of one request, and a follower is sent this much before it is given a place to stand.
pub const UNCUT_REQUEST_BYTES_MAX: usize = 6 * MIB;
/// A server-sent event has whole requests. The subscription ends at one that is larger with its previous values.
pub const EVENT_WITH_PREVIOUS_BYTES_MAX: usize = 32 * MIB;
/// While one author's unsent answers on a pipeline take more memory than this, its reads are refused.
pub const PIPELINE_UNSENT_BYTES_MAX: usize = 8 * MIB;
/// An answer that takes no more than this is sent all the same, since a refusal would take about as much.
pub const PIPELINE_SMALL_ANSWER_BYTES: usize = 2 * KIB;

// Subscriptions. `service::subscriptions::memory_pool` says how their memory is counted.

pub const SUBSCRIPTIONS_MAX: usize = 32 << 10;
pub const OWNER_SUBSCRIPTIONS_MAX: usize = SUBSCRIPTIONS_MAX * 4 / 5;
/// At a node that others have filled, a service can still have so many. That holds for `root`, and for so many services at once.
pub const RESERVED_SUBSCRIPTIONS: usize = 64;
pub const RESERVED_SERVICES_MAX: usize = 128;
/// What an idle subscription is taken to cost, in place of `REQUEST_OVERHEAD_BYTES`.
pub const SUBSCRIPTION_OVERHEAD_BYTES: usize = 6 * KIB;
/// The newest pages of the log that are kept for all subscribers: over a second of the log at 5,000 appends a second.
/// As many again are kept with metadata, if any subscriber wants that.
pub const TAIL_BYTES_MAX: usize = 8 * MIB;
/// The older ones that unsent responses may keep alive.
pub const PINNED_BYTES_MAX: usize = 16 * MIB;
/// A subscriber looks at so many of them for one response.
pub const TAIL_PAGES_AT_ONCE_MAX: usize = 64;
/// The tail wakes so many subscribers, and then lets the tasks that are ready run.
pub const WAVE_SUBSCRIBERS: usize = 64;
/// The tail rests for this long for each subscriber that it has woken, if that comes to a pause between these two.
pub const WAKE_TIME: Duration = Duration::from_micros(4);
pub const TAIL_PAUSE_MIN: Duration = Duration::from_millis(1);
pub const TAIL_PAUSE_MAX: Duration = Duration::from_millis(20);
/// The pages that subscribers have read from the store, and what their unsent responses have copied.
pub const PAGES_BYTES_MAX: usize = 48 * MIB;
pub const COPIES_BYTES_MAX: usize = 24 * MIB;
/// One caller may have one part in this many of each.
pub const SHARE_DIVISOR: usize = 3;
/// What is set aside for a page beyond its nominal size, until it has been read: one large value, or thousands of tiny entries.
pub const PAGE_OVERHEAD_BYTES: usize = MIB;
/// What an entry takes in JSON beyond its key and its value.
pub const JSON_ENTRY_BYTES: usize = 64;
/// A response that copies less waits for nothing, and is charged to its connection.
pub const SMALL_RESPONSE_BYTES_MAX: usize = 2 * KIB;
/// A shorter run of entries is copied into its response.
pub const SLICE_BYTES_MIN: usize = 16 * KIB;
/// A subscriber that has waited this long for an acknowledgement gives back its page of the store.
pub const IDLE_LOAN_TIME_MAX: Duration = Duration::from_millis(250);
/// A page of the store is read again after this time, so that a purged value leaves the subscribers' pages too.
pub const PAGE_AGE_MAX: Duration = Duration::from_secs(2);
/// While others wait for memory, a response that the socket has not taken in this time costs its connection.
pub const UNSENT_TIME_MAX: Duration = Duration::from_secs(10);
/// A connection with so many subscriptions, or after so many requests, gathers its writes, up to so many bytes.
pub const CORK_SUBSCRIPTIONS_MIN: usize = 8;
pub const CORK_REQUESTS_MIN: usize = 8;
pub const CORK_BYTES: usize = 64 * KIB;
/// A large response's first fragment must cross a thin link before a heartbeat is missed. The next ones grow by this factor.
pub const FIRST_FRAGMENT_BYTES: usize = KIB;
pub const FRAGMENT_GROWTH: usize = 4;
/// Large responses that may be leaving at once. One caller may have half of that, and one connection a quarter.
pub const TURN_BYTES_MAX: usize = 8 * MIB;
/// A response that has not left by then no longer counts. So clients that do not read still leave the rest 160 MB/s.
pub const TURN_TIME_MAX: Duration = Duration::from_millis(50);

/// A rollback whose guard has ended is planned again. After so many plans it is `BUSY`.
pub const ROLLBACK_PLANS_MAX: usize = 3;

// Large objects.

/// Another service's append may wait behind one chunk on a link: 10 ms at 100 Mbit/s.
pub const OBJECT_CHUNK_BYTES: usize = 128 * KIB;
/// Of one upload. That is 7 MB/s if a commit takes 150 ms.
pub const OBJECT_CHUNKS_IN_FLIGHT: usize = 8;
/// Of all uploads of one caller, or fewer while memory is short.
pub const OWNER_CHUNKS_IN_FLIGHT: usize = 128;
pub const OBJECT_CHUNKS_PER_READ: u32 = 4;
pub const OBJECT_KEY_BYTES_MAX: usize = KIB;
pub const OBJECT_ID_BYTES_MAX: usize = 64;
/// The caller of an upload whose claim takes longer than this may have given up.
pub const OBJECT_CLAIM_PROMPT: Duration = Duration::from_millis(500);

// Followers.

/// Entries, or news that there are none, gather for this long between two messages to a follower.
pub const FOLLOWER_SPACING: Duration = Duration::from_millis(20);
/// A follower is idle once nobody has waited for a position there for this long. News that there are no entries then gathers for longer.
pub const FOLLOWER_IDLE_DELAY: Duration = Duration::from_secs(3);
pub const IDLE_FOLLOWER_SPACING: Duration = Duration::from_millis(200);
/// Between the checkpoints of an idle follower whose copy gains nothing but positions.
pub const IDLE_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);
/// How many followers one append may pass through.
pub const FORWARDS_MAX: usize = 8;
/// How often a follower that has passed a read on looks whether its source still answers.
pub const SOURCE_LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// For how long a written append still counts against its caller's share while the follower's mirror lacks it.
pub const MIRROR_WAIT_MAX: Duration = Duration::from_secs(10);
/// Between the barriers with which a follower proves how stale it is.
pub const PROOF_INTERVAL: Duration = Duration::from_millis(500);
/// How long a follower waits for its feed before it requests a pending barrier.
pub const PENDING_BARRIER_DELAY: Duration = Duration::from_millis(200);
/// How many rounds of barriers may be under way for that.
pub const PENDING_BARRIER_ROUNDS_MAX: usize = 8;
/// Between the barriers with which it checks that each source still has its history.
pub const SOURCE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// How long an empty follower waits for most of its sources to name one cluster, and how often it looks.
pub const FIRST_CLUSTER_WAIT_MAX: Duration = Duration::from_secs(2);
pub const FIRST_CLUSTER_INTERVAL: Duration = Duration::from_millis(10);
/// Staler than this, plus a few times a barrier's wait, a follower advises clients to go elsewhere.
pub const STALENESS_NORMAL: Duration = Duration::from_secs(2);
/// How long a follower stays away from a source that has another history.
pub const SHUN_TIME: Duration = Duration::from_secs(60);
/// The same for one whose move most sources have not confirmed. They may do so at any moment.
pub const MOVED_SHUN_TIME: Duration = Duration::from_secs(5);
/// After a source has refused a follower, or sent it nonsense.
pub const REFUSED_PAUSE: Duration = Duration::from_secs(1);
/// How long a follower waits after it has failed to gain prefixes, at least.
pub const GAIN_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A follower that has twice lacked the disk space for the same fetch also waits for as long as that fetch took, up to
/// this.
pub const SPACE_PAUSE_MAX: Duration = Duration::from_secs(60);
/// How often a follower's maintenance looks for work. There may be hundreds on a host.
pub const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);

// Leases.

pub const LEASE_STEP: Duration = Duration::from_millis(200);
/// How many steps' barriers can be under way. Leases run slow if a commit takes longer than so many steps.
pub const LEASE_STEPS_OPEN_MAX: usize = 32;
/// A replica takes the log's stopwatch over once that has stood still for so long.
pub const STOPWATCH_SILENCE: Duration = Duration::from_millis(500);
/// The most that one step takes off a lease, however long it lasted.
pub const LEASE_STEP_CREDIT_MAX: Duration = Duration::from_secs(1);
/// How long keep-alives gather while the last command of their service is unanswered.
pub const KEEP_ALIVE_GATHERING: Duration = Duration::from_millis(20);
/// How many leases, or keys of one, a page has. Applying waits while it is filled.
pub const LEASES_PER_PAGE: usize = 1000;
/// A page of a snapshot of leases, the unread pages of all snapshots, and for how long one waits for its reader.
pub const LEASE_SNAPSHOT_PAGE_BYTES: usize = MIB;
pub const LEASE_SNAPSHOTS_BYTES_MAX: usize = 96 * MIB;
pub const LEASE_SNAPSHOT_IDLE_MAX: Duration = Duration::from_secs(10);
pub const EXPIRIES_PER_STEP_MAX: usize = 2048;
/// Open `AwaitTurn` calls. One caller can have half. A waiter whose call is refused hears of its turn at its next claim.
pub const LOCK_WAITERS_MAX: usize = 16 << 10;
pub const LOCK_WAIT_MAX: Duration = Duration::from_secs(30);
/// How often a replica looks for waiters to wake while no entry is written.
pub const LOCK_WAKE_INTERVAL: Duration = Duration::from_millis(20);

// The client port.

/// For each [`MEMORY_BYTES_DEFAULT`] of the memory limit. Fewer if the limit on open files is low: see `port::descriptors`.
pub const CONNECTIONS_MAX: usize = 4096;
/// In a full port, a connection that has sent nothing for so many [`DESCRIPTORS_INTERVAL`]s makes way for a new one of its service.
/// The libraries probe every 30 s.
pub const DEAD_CONNECTION_INTERVALS: u64 = 45;
/// For how long a connection that is one too many is kept, to tell its client so.
pub const REFUSAL_TIME: Duration = Duration::from_secs(2);
/// When that client should try again. Each attempt costs us a TLS handshake, and thousands may be refused.
pub const CROWDED_RETRY_MS: u32 = 10_000;
/// How often the process's open files are counted.
pub const DESCRIPTORS_INTERVAL: Duration = Duration::from_secs(1);
/// What all connections and their requests may hold together. Between these two, it follows the free memory.
/// The first is for each [`MEMORY_BYTES_DEFAULT`] of the memory limit.
pub const CONNECTIONS_BYTES_MAX: usize = 256 * MIB;
pub const CONNECTIONS_BYTES_MIN: usize = 32 * MIB;
/// What a connection is taken to cost beyond its requests: the buffers of TLS and HTTP.
pub const CONNECTION_OVERHEAD_BYTES: usize = 32 * KIB;
/// What an open request is taken to cost beyond its messages.
pub const REQUEST_OVERHEAD_BYTES: usize = 12 * KIB;
/// What a queued piece of a request or a response is taken to cost beyond its bytes.
pub const CHUNK_OVERHEAD_BYTES: usize = 512;
/// The same for one entry of a response, or one write or condition of a request, once it is decoded.
pub const PART_OVERHEAD_BYTES: usize = 128;
/// One part in this many of the connections and their memory is reserved for `root`, another for handshakes, and a
/// third for callers without a certificate.
pub const RESERVE_DIVISOR: usize = 16;
/// Smaller frames that wait for their handler are joined up to this size.
pub const UNREAD_CHUNK_BYTES: usize = 8 * KIB;
/// The largest request to health checks and reflection, which copy it into their responses.
pub const DISCOVERY_REQUEST_BYTES_MAX: usize = 4 * KIB;
/// What a connection over QUIC is taken to cost beyond its unacknowledged bytes. That is its receive buffer, the
/// packets that this pins, the handshake and QUIC's tables.
pub const QUIC_OVERHEAD_BYTES: usize = 128 * KIB;
/// More than the subscriptions that a caller may have. A client would wait in silence for a stream, where it gets a refusal.
pub const CONNECTION_STREAMS_MAX: u32 = SUBSCRIPTIONS_MAX as u32;
/// Calls that a client has given up before we have seen them. More end the connection, and with it all its other calls.
pub const CANCELLED_STREAMS_MAX: usize = 4096;
/// How much one poll of a connection may read. That is at most 3,000 cancelled calls, or 7,000 small frames, and HTTP/2
/// allows 130,000 of those with our window.
pub const READ_BYTES_PER_POLL: usize = 64 * KIB;
/// What may be reserved for the large responses of etcd's API. A reservation lapses after [`UNSENT_TIME_MAX`].
pub const RESERVED_BYTES_MAX: usize = 96 * MIB;
/// From this size on, a request of etcd's API is refused if the port is nearly full.
pub const SHED_REQUEST_BYTES_MIN: usize = 16 * KIB;
/// So many new streams of a connection are first polled in its own task.
pub const STARTED_IN_PLACE_MAX: usize = 16;
/// What one stream may have sent that its handler has not read. That allows up to 10 MB/s over a round trip of 200 ms.
pub const STREAM_WINDOW_BYTES_MAX: u32 = 2 << 20;
/// That window is halved for each so many unread bytes of a gRPC connection, down to the next constant.
pub const UNREAD_BYTES_PER_HALVING: usize = 4 * MIB;
pub const STREAM_WINDOW_BYTES_MIN: u32 = 32 << 10;
/// What all streams of a connection may have sent together. It takes over a thousand that are stuck at the smallest window.
pub const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;
/// The same without gRPC, where the streams' windows cannot shrink. While memory is short it falls, down to the next constant.
pub const PLAIN_WINDOW_BYTES_MAX: u32 = 16 << 20;
pub const PLAIN_WINDOW_BYTES_MIN: u32 = 2 * STREAM_WINDOW_BYTES_MAX;
pub const HEADERS_BYTES_MAX: usize = 32 * KIB;
/// A connection is closed if its first request, or its answer to a ping, takes longer. This is ten
/// round trips of a network a hundred times slower than a wide area.
pub const SILENCE_MAX: Duration = Duration::from_secs(300);
pub const TLS_RELOAD_INTERVAL: Duration = Duration::from_secs(1);
/// How long a denial is held back until the store can tell whether a revoked key was its cause.
pub const DENIAL_WAIT_MAX: Duration = Duration::from_millis(500);

/// The services that have counters of their own.
pub const TALLIES_MAX: usize = 1024;
/// How many audit lines one service may cause at once, and the time in which it earns one more.
pub const AUDIT_DENIALS: (u32, Duration) = (10, Duration::from_secs(10));
pub const AUDIT_ACTS: (u32, Duration) = (1000, Duration::from_millis(100));
pub const AUDIT_TEXT_BYTES_MAX: usize = 1024;

/// How often a follower tells its source of itself and of the followers below it.
pub const FOLLOWER_REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// A follower is listed as silent after this long without a report. After the next constant's time it is no longer
/// listed.
pub const FOLLOWER_SILENT_AFTER: Duration = Duration::from_secs(30);
pub const FOLLOWER_FORGOTTEN_AFTER: Duration = Duration::from_secs(3600);
pub const LISTED_FOLLOWERS_MAX: usize = 4096;
/// The rows in one report, and the size of each of a row's texts.
pub const REPORT_ROWS_MAX: usize = 256;
pub const REPORT_TEXT_BYTES_MAX: usize = 128;
