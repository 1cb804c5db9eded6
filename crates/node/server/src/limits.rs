//! The bounds and paces of a replica's leases, backups and changes of members.

use std::time::Duration;

const MIB: usize = 1 << 20;

/// How long the new members may lack a live majority, or the whole log, before the change is refused. It includes a
/// checkpoint of their stores.
pub const CHANGE_REFUSAL_DELAY: Duration = Duration::from_secs(5);
/// How often a replica checks that the log names the release that it runs.
pub const ADVERTISE_INTERVAL: Duration = Duration::from_millis(250);
pub const BACKUP_CHUNK_BYTES: usize = MIB / 4;
pub const BACKUP_CHUNKS_QUEUED_MAX: usize = 16;
/// An export whose client has taken nothing for this long gives way to another, and to a purge.
pub const EXPORT_STALLED_AFTER: Duration = Duration::from_secs(20);
/// An archive's snapshot gives way to a purge only after this long. It pauses for each part that it uploads, and it must get
/// through on a thin link while purges go on.
pub const SNAPSHOT_STALLED_AFTER: Duration = Duration::from_secs(600);
pub const BACKUPS_MAX: usize = 2;
/// How often a backup looks whether its client has taken a chunk, or the disk needs the files that it holds.
pub const BACKUP_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// How many continuous backups one replica sends its log to.
pub const ARCHIVED_LOGS_MAX: usize = 4;
/// A log piece ends once it has this age or this size. The age bounds what a disaster loses. The size leaves a backup that
/// changes replicas most of the other one's history to resume from.
pub const LOG_PIECE_AGE: Duration = Duration::from_secs(3);
pub const LOG_PIECE_BYTES: u64 = 16 << 20;
/// How often new slots are added to a log piece, and how many of them at most under one hold of the replica's lock.
pub const ARCHIVE_POLL_INTERVAL: Duration = Duration::from_millis(50);
pub const ARCHIVED_SLOTS_MAX: usize = 64;
/// A link of 100 kbit/s carries a message of this size before the backup takes the replica for silent.
pub const ARCHIVE_MESSAGE_BYTES: usize = 32 << 10;
pub const ARCHIVE_PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
/// A replica loop that has not turned for this long is stuck, and the liveness probe says so.
pub const TURN_AGE_MAX: Duration = Duration::from_secs(10);

/// Appends that seem to be denied, and wait for a barrier to confirm that. One caller can have half of it.
pub const DENIED_BYTES_MAX: usize = 16 * MIB;

/// How often a replica looks whether history is to be compacted.
pub const COMPACTION_INTERVAL: Duration = Duration::from_secs(1);

/// How often a replica looks whether the members still have the peer keys that the log lists as revoked.
pub const REVOKED_PEERS_INTERVAL: Duration = Duration::from_secs(1);

/// A busy door lets inputs gather for at most this part of the round trip to a majority. Answers end a rest.
pub const DOOR_RESTS_IN_ROUND_TRIP: u32 = 32;
pub const DOOR_REST_MAX: Duration = Duration::from_millis(4);
/// How many records of the WAL may wait for a `restore --succeed` to take them.
pub const REMAINS_QUEUED_MAX: usize = 64;
/// How much of its WAL a replica takes into memory for a stale backup, unless the request says otherwise.
pub const GUESSED_WAL_BYTES_MAX: u64 = 256 << 20;
/// A replica that still hears a majority after so long had one at the start.
pub const MAJORITY_MISSED_WITHIN: Duration = Duration::from_secs(5);
