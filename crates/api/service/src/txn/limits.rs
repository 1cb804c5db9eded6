//! The bounds and paces of transactions' reads.

use std::time::Duration;

const MIB: usize = 1 << 20;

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
