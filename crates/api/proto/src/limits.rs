//! What both ends of a connection must agree on.

use std::time::Duration;

/// The largest value of one entry.
pub const VALUE_BYTES_MAX: usize = 1 << 20;
/// The largest encoded call, such as one atomic batch.
pub const CALL_BYTES_MAX: usize = 4 << 20;
/// The largest gRPC message, either way.
pub const MESSAGE_BYTES_MAX: usize = 8 << 20;
/// The most calls, writes and conditions in one request message, all together.
pub const MESSAGE_PARTS_MAX: usize = 1 << 16;
/// The longest that a replica stays silent on a pipeline with an open call.
pub const PIPELINE_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(20);
/// A pipeline's response gathers answers up to this size, and a larger answer goes alone. A client hears a heartbeat only
/// with a whole response.
pub const PIPELINE_ANSWERS_BYTES: usize = 16 << 10;
/// For a client that takes fragments, a larger response is cut into those, and a larger request is reported while it arrives.
pub const UNFRAGMENTED_BYTES_MAX: usize = 24 << 10;
pub const FRAGMENT_BYTES_MAX: usize = 16 << 10;
/// The longest that a replica stays silent on a subscription.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

const _: () = assert!(VALUE_BYTES_MAX < CALL_BYTES_MAX && CALL_BYTES_MAX < MESSAGE_BYTES_MAX);

/// How many keys each transaction deletes of a range that is too large for one. So many fit at any length.
pub const DELETE_STEP_KEYS: u32 = 1000;

/// A range's bound may be one byte longer than a key.
pub const BOUND_BYTES_MAX: usize = 4097;
