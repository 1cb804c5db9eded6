//! The sizes and delays of a shortcut. Only [`PAYLOAD_BYTES`], [`PARITY_SPAN_BYTES`], [`HELD_RANGES_SENT`] and
//! [`PROVEN_BYTES_MAX`] are part of the wire format.

use std::time::Duration;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// The stream's bytes in one datagram. With the largest header it fits IPv6's least MTU.
pub const PAYLOAD_BYTES: usize = 1150;
pub const DATAGRAM_BYTES_MAX: usize = 1232;
/// A parity packet covers at most this much, and follows the first byte that it covers within this time.
pub const PARITY_SPAN_BYTES: usize = 8 * PAYLOAD_BYTES;
pub const PARITY_DELAY: Duration = ms(8);
/// A packet is lost if one that was sent this much later has arrived, since its parity should have arrived too.
pub const LOSS_DELAY: Duration = ms(12);
/// An acknowledgement waits this long for a packet to ride on, unless this many packets have come.
pub const ACK_DELAY: Duration = ms(25);
pub const ACK_PACKETS: u32 = 16;
/// An acknowledgement lists this many of the ranges that have arrived beyond a gap.
pub const HELD_RANGES_SENT: usize = 4;
/// The receiver keeps this many such ranges, and drops a packet that would make another.
pub const HELD_RANGES_MAX: usize = 256;

/// The ends compare up to this many of their streams' first bytes.
pub const PROVEN_BYTES_MAX: usize = 512;

/// The congestion window at first, its least and its most. The first holds the open calls of a busy client that fails over.
pub const WINDOW_BYTES_AT_FIRST: u64 = 128 << 10;
pub const WINDOW_BYTES_MIN: u64 = 16 << 10;
pub const WINDOW_BYTES_MAX: u64 = 4 << 20;
/// Bounds the records of small packets, which the window does not.
pub const PACKETS_IN_FLIGHT_MAX: usize = 8192;
/// The receiver stops advancing its acknowledgement this far beyond what has been read.
pub const UNREAD_BYTES_MAX: u64 = 256 << 10;
/// A writer waits while this much has not been sent.
pub const UNSENT_BYTES_MAX: usize = 64 << 10;
/// The pacer lets this much leave together.
pub const BURST_BYTES: u64 = 32 << 10;
/// The stream's bytes in one frame on TCP.
pub const FRAME_BYTES_MAX: usize = 16 << 10;

/// The path has a queue if the round trip exceeds the least by this, and by a quarter.
pub const QUEUE_DELAY_MIN: Duration = ms(20);
/// The least round trip is that of the last one or two such periods.
pub const LEAST_ROUND_TRIP_MEMORY: Duration = ms(10_000);
/// A path that is slower than this is left to TCP.
pub const ROUND_TRIP_MAX: Duration = ms(2_000);

/// The circuit breaker allows one unrepaired loss for this many packets sent, and saves up this many losses.
pub const PACKETS_PER_LOSS: u32 = 16;
pub const LOSSES_SAVED_MAX: u32 = 32;
/// The loss of a packet that was sent again counts as this many.
pub const REPEATED_LOSS_WEIGHT: u32 = 8;
/// After the breaker trips, TCP carries everything for a time that doubles between these. It starts from the least
/// again once UDP has worked for the most.
pub const PAUSE_MIN: Duration = ms(250);
pub const PAUSE_MAX: Duration = ms(32_000);
/// A new client tries UDP this often, and after that only while it makes calls.
pub const FIRST_PINGS: u32 = 4;
/// Both ends use UDP for this long after the client's last call.
pub const HURRY_TIME: Duration = ms(2_000);

/// TCP is silent while UDP carries the calls, and a NAT would forget it. So the client's kernel probes it this often.
pub const TCP_KEEPALIVE: Duration = ms(45_000);
/// The client's UDP socket asks for this much buffer. The kernel may grant less.
pub const SOCKET_BUFFER_BYTES: usize = 4 << 20;
