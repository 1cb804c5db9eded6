//! A model of TCP as Linux runs it by default, with `TCP_NODELAY`.
//!
//! Segments and acknowledgements cross the same links as every other packet. The model has the handshake,
//! Cubic with HyStart (RFC 9438), selective and delayed acknowledgements, RACK and the tail-loss probe
//! (RFC 8985), proportional rate reduction (RFC 6937), the retransmission timeout with exponential back-off
//! (RFC 6298), the undoing of needless reductions, an autotuned send buffer and a receive window.
//!
//! It is simpler than Linux in these ways:
//! - An acknowledgement reports everything that had arrived when it was sent, where a real one has room
//!   for three ranges.
//! - A retransmission repeats its segment exactly; Linux may merge small ones.
//! - A loss that the tail-loss probe itself repairs does not reduce the congestion window.
//! - The receive window is at its largest from the start.
//! - There are no keep-alive probes, and no metrics are remembered from one connection to the next.
//!
//! A [`Connection`] moves counts of bytes, and leaves the bytes with its caller. A [`Channel`] carries
//! messages over one, and a [`LongFlow`] keeps one full. `journal/tcp-model.md` compares it with the kernel.

mod channel;
mod congestion;
mod connection;
mod endpoint;
mod long_flow;
mod receiver;
mod rtt;
mod scoreboard;
mod sender;

use std::time::Duration;

pub use channel::Channel;
pub use connection::Connection;
pub use long_flow::LongFlow;

use crate::Time;

/// The IPv4 and TCP headers, with the timestamp option.
pub const HEADER_BYTES: usize = 52;
/// The maximum segment size (MSS).
pub const SEGMENT_BYTES_MAX: usize = crate::PACKET_BYTES_MAX - HEADER_BYTES;
/// The default upper limit in `net.ipv4.tcp_wmem`.
pub const SEND_BUFFER_BYTES_MAX: usize = 4 << 20;
/// Half of the default upper limit in `net.ipv4.tcp_rmem`. The kernel keeps the rest for its overhead.
pub const RECEIVE_WINDOW_BYTES: usize = 3 << 20;

/// One end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum End {
    Client,
    Server,
}

impl End {
    pub const BOTH: [End; 2] = [End::Client, End::Server];

    pub fn other(self) -> End {
        match self {
            End::Client => End::Server,
            End::Server => End::Client,
        }
    }
}

/// The state of a connection, as far as one end knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    /// The client waits for the answer to its SYN, or the server for the SYN.
    Connecting,
    Open,
    /// This end closed the connection, or lost power.
    Aborted,
    /// The other end refused or reset the connection.
    Reset,
    /// This end retransmitted as often as Linux does, and gave up.
    TimedOut,
}

impl Status {
    pub fn has_ended(self) -> bool {
        !matches!(self, Status::Connecting | Status::Open)
    }
}

/// How one direction of a connection is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Statistics {
    /// In segments.
    pub congestion_window: usize,
    pub smoothed_rtt: Duration,
    /// Written and not yet acknowledged, whether sent or not.
    pub unacknowledged_bytes: u64,
    /// The segments sent so far, retransmissions included.
    pub segments: u64,
    pub retransmissions: u64,
    pub timeouts: u64,
}

/// One sending of one segment. Acknowledgements name it, as the timestamp option lets real ones do.
#[derive(Clone, Copy, Debug)]
struct Transmission {
    /// Segments are numbered from 0, in the order of the stream.
    segment: u64,
    /// Transmissions are numbered from 1, in the order in which they were sent.
    serial: u64,
    sent_at: Time,
    bytes: usize,
}

/// The earlier of two deadlines, either of which may be unset.
fn earlier(a: Option<Time>, b: Option<Time>) -> Option<Time> {
    match (a, b) {
        (Some(a), Some(b)) => Some(a.min(b)),
        _ => a.or(b),
    }
}
