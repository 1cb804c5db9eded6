//! What a peer can make a connection keep, beyond the bytes that flow control bounds.
//!
//! | it sends | we would keep | the bound |
//! |---|---|---|
//! | a handshake that never ends | a datagram for each piece of TLS | a count of datagrams and of frames |
//! | requests for new connection IDs | each ID, until it is acknowledged | a count of frames |
//! | packets that we must answer, and no acknowledgements | a record of each answer | [`Usage::bytes`] |
//! | a stream in small pieces with gaps | a record of each piece | the same |
//! | room for our stream a byte at a time, and no acknowledgement of the first | a record of each write | the same |
//! | pieces that are repeated or grow, behind a gap | a copy of the window for each | a small window, or [`Pieces`] |
//!
//! Each bound is a count and never a time, so a slow network cannot miss it.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::{ConnectionStats, RttEstimator};

use crate::limits::*;

/// The record of one sent packet, or of one piece of a stream, with its allocations.
const RECORD_BYTES: usize = 192;
/// QUIC merges a stream's pieces when it has this many, and closes the connection if half of them remain.
const PIECES_MAX: u64 = 2048;
/// Reading this much makes up for one more piece. An honest piece that QUIC has merged with others is twice as long.
const PIECE_BYTES: u64 = 512;

/// The sum of the counts of all [`Pieces`] in this process that have a limit.
static LIMITED_PIECES: AtomicU64 = AtomicU64::new(0);

#[derive(Default)]
pub struct Usage {
    /// How many datagrams began with a long header, which only a handshake uses.
    pub handshake_datagrams: u64,
    pub pieces: Pieces,
    /// Each write that QUIC still keeps holds a clone.
    pub writes: Arc<()>,
    pub acknowledged: Acknowledged,
}

/// The pieces of streams that have arrived, less those that reading has made up for.
///
/// Whenever QUIC has a thousand pieces too many, it copies the short ones into a new buffer. One piece that is long by
/// then keeps that whole buffer until it is read. So each thousand pieces can cost as much memory as the window is large.
#[derive(Default)]
pub struct Pieces {
    arrived: u64,
    /// [`PIECE_BYTES`] for each.
    owed_bytes: u64,
    pub max: Option<u64>,
    /// What it has added to [`LIMITED_PIECES`].
    shared: u64,
}

impl Drop for Pieces {
    fn drop(&mut self) {
        LIMITED_PIECES.fetch_sub(self.shared, Relaxed);
    }
}

impl Pieces {
    pub fn update(&mut self, stats: &ConnectionStats) {
        self.owed_bytes += PIECE_BYTES * (stats.frame_rx.stream - self.arrived);
        self.arrived = stats.frame_rx.stream;
        if self.max.is_some() {
            let count = self.count();
            LIMITED_PIECES.fetch_add(count.wrapping_sub(std::mem::replace(&mut self.shared, count)), Relaxed);
        }
    }

    /// However many such connections there are, they may have twice the limit together. One whose pieces are too
    /// few to be copied is never to blame.
    fn are_too_many(&self) -> bool {
        self.max.is_some_and(|max| {
            self.count() > max || self.count() > PIECES_MAX / 2 && LIMITED_PIECES.load(Relaxed) > 2 * max
        })
    }

    pub fn handle_read(&mut self, bytes: usize) {
        self.owed_bytes = self.owed_bytes.saturating_sub(PIECE_BYTES + bytes as u64);
    }

    fn count(&self) -> u64 {
        self.owed_bytes / PIECE_BYTES
    }
}

impl Usage {
    /// What the peer has sent too much of.
    pub fn excess(&self, stats: &ConnectionStats, is_handshaking: bool) -> Option<&'static str> {
        let frames = &stats.frame_rx;
        if frames.crypto > HANDSHAKE_PIECES_MAX
            || (is_handshaking && self.handshake_datagrams > HANDSHAKE_PIECES_MAX)
        {
            Some("the handshake is too long")
        } else if frames.new_connection_id + frames.retire_connection_id > CONNECTION_ID_FRAMES_MAX {
            Some("too many changes of connection ID")
        } else if self.pieces.are_too_many() {
            Some("its stream comes in too many pieces")
        } else {
            None
        }
    }

    /// An upper estimate, but for the last [`REORDERED_PACKETS_MAX`] records before the newest acknowledged packet.
    pub fn bytes(&self, stats: &ConnectionStats) -> usize {
        let unacknowledged = stats.path.sent_packets.saturating_sub(self.acknowledged.packet_number);
        let pieces = self.pieces.count().min(PIECES_MAX) + Arc::strong_count(&self.writes) as u64;
        let pinned = self.handshake_datagrams.min(HANDSHAKE_PIECES_MAX) * u64::from(UDP_PAYLOAD_BYTES_MAX);
        (unacknowledged + pieces) as usize * RECORD_BYTES + pinned as usize
    }
}

/// The peer's latest acknowledgement.
#[derive(Clone, Copy, Default)]
pub struct Acknowledged {
    pub at: Option<Instant>,
    packet_number: u64,
}

impl Acknowledged {
    /// A new path has a new controller, which starts from nothing.
    pub fn update(&mut self, controller: &dyn Controller) {
        if let Ok(watcher) = controller.clone_box().into_any().downcast::<Watcher>() {
            self.at = self.at.max(watcher.latest.at);
            self.packet_number = self.packet_number.max(watcher.latest.packet_number);
        }
    }
}

/// Every connection's congestion controller must be made through this, since only it is told of acknowledgements.
pub struct Watched(pub Arc<dyn ControllerFactory + Send + Sync>);

impl ControllerFactory for Watched {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        Box::new(Watcher { inner: self.0.clone().build(now, mtu), latest: Acknowledged::default() })
    }
}

struct Watcher {
    inner: Box<dyn Controller>,
    latest: Acknowledged,
}

impl Controller for Watcher {
    fn on_sent(&mut self, now: Instant, bytes: u64, packet_number: u64) {
        self.inner.on_sent(now, bytes, packet_number);
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, is_idle: bool, rtt: &RttEstimator) {
        self.latest.at = Some(now);
        self.inner.on_ack(now, sent, bytes, is_idle, rtt);
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, is_idle: bool, largest: Option<u64>) {
        self.latest.packet_number = self.latest.packet_number.max(largest.unwrap_or(0));
        self.inner.on_end_acks(now, in_flight, is_idle, largest);
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, is_persistent: bool, lost_bytes: u64) {
        self.inner.on_congestion_event(now, sent, is_persistent, lost_bytes);
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.inner.on_mtu_update(mtu);
    }

    fn window(&self) -> u64 {
        self.inner.window()
    }

    fn initial_window(&self) -> u64 {
        self.inner.initial_window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Watcher { inner: self.inner.clone_box(), latest: self.latest })
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
