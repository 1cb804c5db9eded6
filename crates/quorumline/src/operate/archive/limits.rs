//! The bounds and paces of continuous backups.

use std::time::Duration;

const MIB: usize = 1 << 20;

/// Files are written and read in parts of this size, so many at a time. S3 takes 10,000 parts, and so snapshots of 80 GB.
/// Larger snapshots get larger parts.
pub const PART_BYTES: usize = 8 * MIB;
pub const PARTS_AT_ONCE: usize = 6;
pub const PARTS_MAX: u64 = 8000;
/// How long one request to an object store may take, and how often it is repeated before it counts as failed.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
pub const REQUEST_RETRIES: usize = 4;
/// The log pieces that wait in memory while the destination is down.
pub const QUEUED_BYTES_MAX: usize = 256 * MIB;
/// What a piece counts for at least, which bounds their number.
pub const QUEUED_PIECE_BYTES_MIN: usize = 4096;
/// A replica that has sent neither slots nor word of a majority for this long is left. It is longer than a piece's age, so that the last
/// piece still arrives from a replica that has lost its majority.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_secs(4);
/// How many reports of progress wait for their slots to be stored.
pub const PROGRESS_REPORTS_MAX: usize = 64;
pub const RETRY_DELAY: Duration = Duration::from_secs(1);
/// How often the replicas are asked again for slots that some lack, while another is busy or does not answer.
pub const GONE_RETRIES: usize = 10;
/// How often the archive is listed, to see whether it is whole and whether a snapshot is due.
pub const SURVEY_INTERVAL: Duration = Duration::from_secs(60);
/// A snapshot is due once the log after the last one is so many times its size, and at least `LOG_BYTES_MIN`. That
/// bounds the time of a restore, and snapshots add at most a quarter to the archive.
pub const LOG_PER_SNAPSHOT: u64 = 4;
pub const LOG_BYTES_MIN: u64 = 1 << 30;
/// A half-written file of this age belongs to no running process.
pub const ABANDONED_AFTER: Duration = Duration::from_secs(3600);
