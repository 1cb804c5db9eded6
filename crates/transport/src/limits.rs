//! Every bound on the transport's memory.

use std::time::Duration;

/// The largest live message.
pub const MESSAGE_BYTES_MAX: usize = 64 << 10;
/// Messages up to this size may overtake a backlog, and are the last to be shed.
pub const SMALL_MESSAGE_BYTES_MAX: usize = 1 << 10;
/// Messages that wait for the transport's thread, for each peer. More are shed.
pub const OUTBOX_BYTES_MAX: usize = 16 << 20;
/// How much of one link's backlog is packed before small messages, and other links, get a turn.
pub const TURN_BYTES: usize = 64 << 10;

/// What a 1,500-byte IPv4 packet holds.
pub const UDP_PAYLOAD_BYTES_MAX: u16 = 1472;
/// Every QUIC path carries datagrams of this size.
pub const DATAGRAM_BYTES_MIN: usize = 1100;
/// The kernel may grant less: see `net.core.rmem_max` and `net.core.wmem_max`.
pub const SOCKET_BUFFER_BYTES: usize = 16 << 20;
/// Datagrams that have arrived on one connection and wait to be decoded.
pub const INBOX_BYTES_MAX: usize = 8 << 20;

/// How many of the latest symbols one repair covers.
pub const WINDOW_SYMBOLS_MAX: usize = 64;
/// How many of the latest symbols a receiver keeps.
pub const HISTORY_SYMBOLS: usize = 256;
/// Repairs that a receiver keeps while it lacks the others that would solve them.
pub const EQUATIONS_MAX: usize = 64;
/// Symbols that a sender keeps to send again, and for how long.
pub const RESEND_SYMBOLS_MAX: usize = 2048;
pub const RESEND_AGE_MAX: Duration = Duration::from_secs(1);
/// Symbols that one report may ask for.
pub const MISSING_SYMBOLS_MAX: usize = 400;
/// How many symbols one message may span.
pub const PIECES_MAX: usize = 64;

/// QUIC remembers each packet until one after it is acknowledged. Once a silent peer owes us word
/// of this many symbols, we send it only a trickle.
pub const UNANSWERED_SYMBOLS_MAX: u64 = 32 << 10;
/// A connection with this much unacknowledged sends no more, and so is replaced.
pub const UNACKNOWLEDGED_BYTES_MAX: u64 = 512 << 20;

/// Links to peers that dialled us are refused beyond this.
pub const LINKS_MAX: usize = 256;
/// Live connections kept for each peer, and as many for the bulk requests that it makes.
pub const CONNECTIONS_MAX: usize = 4;
/// Unfinished handshakes that others began. The oldest gives way.
pub const HANDSHAKES_MAX: usize = 512;

/// The largest bulk request or response.
pub const BULK_BYTES_MAX: usize = 16 << 20;
/// Bulk bytes sent and not yet acknowledged, on one connection.
pub const BULK_WINDOW_BYTES_MAX: u32 = 16 << 20;
/// Requests in flight to one peer. More wait their turn.
pub const REQUESTS_MAX: u32 = 64;
/// Requests of one connection that are with the handler, or whose responses wait for the window.
pub const REQUESTS_SERVED_MAX: usize = 4;

// The largest message fits even if it starts in a symbol's last byte and each header takes 16 bytes.
const _: () = assert!((PIECES_MAX - 1) * (DATAGRAM_BYTES_MIN - 16) >= MESSAGE_BYTES_MAX);
// A report fits one datagram, and names a symbol by its distance from the end in 16 bits.
const _: () = assert!(32 + 2 * MISSING_SYMBOLS_MAX <= DATAGRAM_BYTES_MIN && RESEND_SYMBOLS_MAX < 1 << 15);
// A repair is of use only while the receiver still has the symbols that it covers.
const _: () = assert!(2 * WINDOW_SYMBOLS_MAX <= HISTORY_SYMBOLS);
