//! The bounds and paces of large objects.

use std::time::Duration;

const KIB: usize = 1 << 10;

/// Another service's append may wait behind one chunk on a link: 10 ms at 100 Mbit/s.
pub const OBJECT_CHUNK_BYTES: usize = 128 * KIB;
/// Of one upload. That is 7 MB/s if a commit takes 150 ms.
pub const OBJECT_CHUNKS_IN_FLIGHT: usize = 8;
pub const OBJECT_CHUNKS_PER_READ: u32 = 4;
pub const OBJECT_KEY_BYTES_MAX: usize = KIB;
pub const OBJECT_ID_BYTES_MAX: usize = 64;
/// The caller of an upload whose claim takes longer than this may have given up.
pub const OBJECT_CLAIM_PROMPT: Duration = Duration::from_millis(500);
