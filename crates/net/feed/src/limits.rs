//! The sizes and delays of a subscription.

use std::time::Duration;

/// The most bytes of entries in one response.
pub const SUBSCRIPTION_BYTES_MAX: usize = 256 << 10;

/// Bytes sent and not yet acknowledged, on one connection.
pub const WINDOW_BYTES_MAX: u32 = 16 << 20;
/// The window of a subscriber at the replica's own site, and its responses. A client may hold a thousand such windows.
pub const LOCAL_WINDOW_BYTES: u64 = 256 << 10;
pub const LOCAL_RESPONSE_BYTES: usize = 64 << 10;
/// However slow the link, a response may hold this much: two packets.
pub const RESPONSE_BYTES_MIN: usize = 2800;
/// The pacing rate is this many windows in a round trip.
pub const PACING_GAIN: f64 = 1.25;
/// A response holds what the pacing rate allows in this time, and may leave this early.
pub const BURST_TIME: Duration = Duration::from_millis(2);
/// Acknowledgements are asked for no more often than this, unless half the window has been sent meanwhile.
pub const ACK_SPACING: Duration = Duration::from_millis(10);
