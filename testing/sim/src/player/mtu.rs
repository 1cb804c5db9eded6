//! The size of packet that QUIC uses on one directed link, as its discovery of the path's MTU changes it.
//!
//! The probes are not played. A sender whose packets are too large falls back to QUIC's least size once their loss has been
//! reported, rests, and then searches until it has found the path's. It does not notice a path that has grown again, since
//! QUIC looks for that only after ten minutes.

use std::time::Duration;

use quorumline_network::{Time, UDP_HEADER_BYTES};

const PACKET_BYTES_MIN: usize = 1200 + UDP_HEADER_BYTES;
/// The transport's settings: how long a peer may hold an acknowledgement back, and the rest after a fall.
const ACK_DELAY: Duration = Duration::from_millis(100);
const COOLDOWN: Duration = Duration::from_secs(2);
/// A binary search takes four steps, and a probe that is too large is sent three times.
const SEARCH_PROBES: u32 = 8;

#[derive(Clone)]
pub struct Discovery {
    packet_bytes: usize,
    falls_at: Option<Time>,
    finds_at: Option<Time>,
}

impl Discovery {
    /// The first search is over before the scenario begins.
    pub fn new(mtu_bytes: usize) -> Discovery {
        Discovery { packet_bytes: mtu_bytes.max(PACKET_BYTES_MIN), falls_at: None, finds_at: None }
    }

    /// The path has dropped a packet for its size.
    pub fn handle_too_large(&mut self, now: Time, round_trip: Duration) {
        if self.falls_at.is_none() && self.packet_bytes > PACKET_BYTES_MIN {
            let report = round_trip + ACK_DELAY;
            self.falls_at = Some(now + report);
            self.finds_at = Some(now + report + COOLDOWN + report * SEARCH_PROBES);
        }
    }

    /// The largest IP packet that the transport now sends, on a path whose MTU is `mtu_bytes`.
    pub fn packet_bytes(&mut self, now: Time, mtu_bytes: usize) -> usize {
        if self.falls_at.take_if(|at| *at <= now).is_some() {
            self.packet_bytes = PACKET_BYTES_MIN;
        }
        if self.finds_at.take_if(|at| *at <= now).is_some() {
            *self = Discovery::new(mtu_bytes);
        }
        self.packet_bytes
    }
}
