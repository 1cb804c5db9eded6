//! The bounds and paces of continuous backups.

use std::time::Duration;

const MIB: usize = 1 << 20;

/// Files are written and read in parts of this size, so many at a time. S3 takes 10,000 parts, and so snapshots of 80 GB.
/// Larger snapshots get larger parts.
pub const PART_BYTES: usize = 8 * MIB;
pub const PARTS_AT_ONCE: usize = 6;
pub const PARTS_MAX: u64 = 8000;
/// How long an object store may be silent. TCP notices a dead link sooner, so this is for a server that hangs.
pub const SILENCE_MAX: Duration = Duration::from_secs(60);
/// An upload shows no progress, so it also gets the time that it needs at this rate, beside the other parts. Each timeout quarters
/// the rate, so many times at most.
pub const UPLOAD_BYTES_PER_SECOND: u64 = 128 << 10;
pub const UPLOAD_SLOWDOWNS_MAX: u32 = 3;
/// How long a request is repeated once the store has shown that it is there. Its signature is good for 15 minutes.
pub const OUTAGE_MAX: Duration = Duration::from_secs(600);
pub const OUTAGE_PAUSE_MAX: Duration = Duration::from_secs(5);
/// How often the library repeats a request by itself, as while the store has never answered.
pub const REQUEST_RETRIES: usize = 4;
/// A larger piece waits in a file for the check of its signature.
pub const SPOOLED_BYTES_MAX: usize = 64 * MIB;
/// The log pieces that wait in memory while the destination is down.
pub const QUEUED_BYTES_MAX: usize = 256 * MIB;
/// What a piece counts for at least, which bounds their number.
pub const QUEUED_PIECE_BYTES_MIN: usize = 4096;
pub const RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long the search for another process's log may put off going on after a hole.
pub const COVER_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a replica may take to begin its answer before the next is asked too.
pub const HEDGE_AFTER: Duration = Duration::from_secs(1);
/// How long a replica is waited for while another could serve: once that has said that it lacks the slots, or is still sending them.
pub const LATE_ANSWER_MAX: Duration = Duration::from_secs(4);
/// The job looks for another replica once its own has not said for this long that it is current.
pub const LAG_MAX: Duration = Duration::from_secs(4);
/// How often the archive is listed, to see whether it is whole and whether a snapshot is due.
pub const SURVEY_INTERVAL: Duration = Duration::from_secs(60);
/// A half-written file of this age belongs to no running process.
pub const ABANDONED_AFTER: Duration = Duration::from_secs(3600);
