//! The bounds and paces of a pipeline's answers.

use std::time::Duration;

/// Pipelines send their heartbeats at multiples of this, so that many share one wake-up. It divides the interval between them.
pub const HEARTBEAT_GRAIN: Duration = Duration::from_millis(4);
/// While one author's unsent answers on a pipeline take more memory than this, its reads are refused.
pub const UNSENT_BYTES_MAX: usize = 8 << 20;
/// An empty queue keeps room for so many answers.
pub const KEPT_ANSWERS: usize = 16;
/// A client whose stale reads come closer than this, which is two of the door's rests, waits for no round. It may save up so many.
pub const STALE_READ_SPACING: Duration = Duration::from_millis(8);
pub const STALE_READS_SAVED: u32 = 8;
