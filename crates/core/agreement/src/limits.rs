//! Every bound on what a replica holds or sends.

use std::ops::Range;
use std::time::Duration;

/// The largest command that [`crate::Agreement::submit`] takes.
pub const COMMAND_BYTES_MAX: usize = (4 << 20) + (64 << 10);
/// How much of our own lane may be unapplied before we refuse more.
pub const LANE_BYTES_MAX: usize = 32 << 20;
/// About how many commands that peers have answered keep their places in our lane, until the store is given them.
pub const ANSWERED_PLACES_MAX: usize = 128 << 10;
/// Larger commands span batches, so that a lost packet never costs a megabyte.
pub const BATCH_BYTES_MAX: usize = 16 << 10;
/// The most that one flush adds to our lane. Within a flush, a cut can end only before a large command.
pub const FLUSH_BYTES_MAX: usize = 1 << 20;
/// The memory for batches. A replica that cannot apply them stops accepting more, and so stops voting.
pub const HELD_BYTES_MAX: usize = 3 * USUAL_HISTORY_BYTES + SMALL_SPILLED_RANGES_BYTES_MAX;
/// A longer history than this does not enlarge what a replica that is behind keeps in memory.
pub const USUAL_HISTORY_BYTES: usize = 96 << 20;
/// A history of at least the usual size grows to this while a peer needs it: almost 6 s at 50,000 appends of 1 KB a second.
pub const STRETCHED_HISTORY_BYTES: usize = 320 << 20;
/// The bytes that may be queued for a slow WAL. Beyond this the replica adds nothing to its lane.
pub const UNSYNCED_BYTES_MAX: u64 = 224 << 20;
/// Beyond this it takes none of its peers' batches. The rest is for its own clients, whose appends the peers can decide without it.
pub const UNSYNCED_OF_PEERS_BYTES_MAX: u64 = 184 << 20;
/// Batches wait for the next vote to be written with it, unless this much has gathered.
pub const UNWRITTEN_BYTES_MAX: u64 = 1 << 20;

/// How far past the last applied slot we propose.
pub const OPEN_SLOTS_MAX: u64 = 1024;
/// A replica that trails its peers by no more slots than this is keeping up.
pub const LAG_SLOTS_MAX: u64 = 64;
/// How many undecided handovers the pipeline may assume.
pub const OPEN_ERAS_MAX: usize = MEMBERS_MAX + 2;
/// Slots with a register in memory, which matters only to a replica that is behind.
pub const SLOTS_MAX: usize = 100_000;
/// Applied slots kept for peers that lag.
pub const HISTORY_SLOTS_MAX: usize = 32_768;
/// A replica that is behind moves its slots out of memory in spilled ranges of about this many, at most.
pub const SPILLED_RANGE_SLOTS: u64 = 4096;
/// How many points of the log are remembered as the ends of future spilled ranges.
pub const SPILLED_RANGE_ENDS_MAX: usize = 64;
/// For how many peers a spilled range is read back at once: one more than may be faulty among seven.
pub const SPILLED_RANGES_FOR_PEERS_MAX: usize = 4;
/// A peer's next spilled ranges are read ahead while together they are no larger than this, the usual size of one.
pub const SMALL_SPILLED_RANGES_BYTES_MAX: usize = USUAL_HISTORY_BYTES / 6;
/// How much a replica keeps during a catch-up, as a multiple of its history's size, so that it can continue from a
/// state that is old when it arrives.
pub const DEFERRED_HISTORIES_MAX: usize = 32;
/// Slots that one request may ask about.
pub const ASKED_SLOTS_MAX: usize = 256;
/// Batches that one request may ask for.
pub const ASKED_BATCHES_MAX: u64 = 4096;
/// Batches of one lane that the backstop asks every peer for.
pub const OVERDUE_BATCHES_MAX: u64 = 256;
/// Gaps that one request may name.
pub const ASKED_GAPS_MAX: usize = 128;
/// Spans of slots in one status.
pub const SPANS_MAX: usize = 8;

/// Voters and joining members together.
pub const MEMBERS_MAX: usize = 21;
/// Members, and senders that may have joined in a slot that we have not applied.
pub const PEERS_MAX: usize = 2 * MEMBERS_MAX;
/// Lanes that one message names: one a member, and those of earlier incarnations until they are sealed.
pub const LANES_MAX: usize = 16 * MEMBERS_MAX;
/// Lanes in memory. A replica that is behind, and that the majority needs, keeps one for each restart of a peer meanwhile.
pub const KEPT_LANES_MAX: usize = 32 * LANES_MAX;
/// Disks whose counts of votes we remember.
pub const VOTE_COUNTS_MAX: usize = 3 * MEMBERS_MAX;
/// How many of the latest changes of members a checkpoint lists.
pub const TIMELINE_CHANGES_MAX: usize = 64;
/// Messages waiting for one peer's next transmit.
pub const OUTBOX_MESSAGES_MAX: usize = 4096;
/// Messages of membership checks that wait for the end of a tick. Beyond this we answer and relay no more.
pub const MEMBERSHIP_CHECK_MESSAGES_MAX: usize = 1024;
/// The bytes of batches that are set aside for one peer until the membership check has confirmed it.
pub const UNCONFIRMED_BYTES_MAX: usize = 1 << 20;
/// A member's signature, with its certificates.
pub const SIGNATURE_BYTES_MAX: usize = 8 << 10;
/// The signed lists of members in a checkpoint. Replacing a member takes two lists.
pub const CHAIN_LISTS_MAX: usize = 16;
/// The total size of those lists' signatures, which must fit in one message beside a batch.
pub const CHAIN_BYTES_MAX: usize = 36 << 10;
/// The revoked peer keys in a checkpoint, and in each answer to a membership check. Each takes 8 bytes.
pub const REVOKED_KEYS_MAX: usize = 256;
/// No honest counter comes near this, so adding to one that passed the check can't overflow.
pub const COUNTER_MAX: u64 = 1 << 56;

/// Probes that wait for answers. Beyond this, the latest reads share one.
pub const PROBES_MAX: usize = 1024;
/// How long a probe or its answer waits to be sent with a status, while an earlier probe is under way.
pub const PROBE_DELAY_MAX: Duration = Duration::from_millis(5);
/// The longest time between two statuses to a peer.
pub const STATUS_INTERVAL_MAX: Duration = Duration::from_millis(750);
/// How long after a peer's last message its status still counts as a claim of what it can send us.
pub const STATUS_LIFETIME: Duration = Duration::from_millis(1750);
/// The time between two rounds of clearing the WAL, once the log has had a purge. Each costs the syncs of a new segment.
pub const CLEARING_INTERVAL: Duration = Duration::from_secs(2);
/// A lane whose owner is silent, and that has not grown for this long, is not expected to have its gaps filled.
pub const ABANDONED_AFTER: Duration = Duration::from_secs(2);
/// The bounds on the strategy's retry delay, from which the backstop takes its own.
pub const RETRY_DELAY: Range<Duration> = Duration::from_millis(250)..Duration::from_secs(4);

const _: () = assert!(COMMAND_BYTES_MAX < LANE_BYTES_MAX);
const _: () = assert!(7 * LANE_BYTES_MAX < HELD_BYTES_MAX);
const _: () = assert!(2 * ASKED_SLOTS_MAX < OUTBOX_MESSAGES_MAX);
