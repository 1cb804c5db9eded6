//! All that we have to do with one peer.
//!
//! Connections are disposable, but never thrown away on suspicion. Both ends dial, both read every
//! connection, and each writes to the one that last proved to be heard. Silence only starts a search
//! for another; meanwhile the old one stays in use, since it is the quickest way back if the path
//! was merely cut.
//!
//! A tunnel is a second link to the same peer, whose packets neighbours forward. It is dialled only while it is in use.

pub mod path;
mod stats;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quinn_proto::VarInt;
use quorumline_flow::Outgoing;

use self::path::{Path, is_suspect};
pub use self::stats::LinkStats;
use self::stats::Tally;
use crate::endpoint::Connection;
use crate::event::Deliver;
use crate::limits::{CONNECTION_BYTES_MAX, UNLISTED_CONNECTION_BYTES_MAX};
use crate::quic::Purpose;
use crate::{Event, PeerId};

/// A connection takes over once its latest answer is this much newer than the current one's.
const SWITCH_MARGIN: Duration = Duration::from_millis(200);

pub struct Link {
    pub peer: PeerId,
    pub purpose: Purpose,
    /// When it last carried a datagram of the caller's.
    pub used_at: Mutex<Instant>,
    pub address: Mutex<Option<String>>,
    /// What `address` last resolved to.
    pub resolved: Mutex<Vec<SocketAddr>>,
    /// The current one first.
    pub paths: Mutex<Vec<Arc<Path>>>,
    /// The size of datagram that the caller was last told of.
    announced: Mutex<Option<usize>>,
    pub tally: Mutex<Tally>,
}

impl Link {
    pub fn new(peer: PeerId, purpose: Purpose) -> Link {
        Link {
            peer,
            purpose,
            used_at: Mutex::new(Instant::now()),
            address: Mutex::default(),
            resolved: Mutex::default(),
            paths: Mutex::default(),
            announced: Mutex::default(),
            tally: Mutex::default(),
        }
    }

    pub fn set_address(&self, address: Option<String>) {
        *self.address.lock() = address;
    }

    /// Whether the caller counts this peer as a member. Any other peer has only a certificate to show.
    pub fn is_listed(&self) -> bool {
        self.address.lock().is_some()
    }

    /// Whether this peer is a member, and we dial it at this address or have a live connection from there.
    pub fn is_member_at(&self, address: SocketAddr) -> bool {
        // A socket that listens on IPv6 reports IPv4 addresses in their mapped form.
        let canonical = |address: SocketAddr| (address.ip().to_canonical(), address.port());
        let is_same = |known: SocketAddr| canonical(known) == canonical(address);
        self.is_listed()
            && (self.resolved.lock().iter().copied().any(is_same)
                || self.paths.lock().iter().any(|path| is_same(path.connection.remote_address())))
    }

    pub fn send(&self, deliver: &Deliver, datagrams: Vec<Outgoing>) {
        let now = Instant::now();
        *self.used_at.lock() = now;
        if let Some(path) = self.current().filter(|path| path.is_accepted.load(Relaxed)) {
            if path.connection.send_datagrams_now(datagrams) {
                path.handle_sent(now);
            }
            self.announce(deliver);
        }
    }

    /// The connection to write to.
    pub fn current(&self) -> Option<Arc<Path>> {
        self.paths.lock().first().cloned()
    }

    /// Chooses the connection to write to. Call it now and then, and whenever one comes or goes.
    pub fn review(&self, deliver: &Deliver) {
        let bytes_max = if self.is_listed() { CONNECTION_BYTES_MAX } else { UNLISTED_CONNECTION_BYTES_MAX };
        let mut paths = self.paths.lock();
        paths.iter().for_each(|path| path.connection.set_bytes_max(bytes_max));
        if let Some(freshest) = (0..paths.len()).max_by_key(|index| paths[*index].answered())
            && paths[freshest].answered() > paths[0].answered() + SWITCH_MARGIN
        {
            paths.swap(0, freshest);
        }
        drop(paths);
        self.announce(deliver);
        let is_direct = self.purpose == Purpose::Live && self.is_listed();
        self.paths.lock().iter().for_each(|path| path.connection.set_direct(is_direct));
    }

    /// Tells the caller if the link has come or gone, or if QUIC has found that the path takes another size.
    pub fn announce(&self, deliver: &Deliver) {
        // Held to the end, so that the news of two threads keeps its order.
        let mut announced = self.announced.lock();
        let size = self.current().and_then(|path| path.connection.max_datagram_size());
        if std::mem::replace(&mut *announced, size) != size && self.purpose == Purpose::Live {
            let event =
                size.map_or(Event::Disconnected, |datagram_bytes| Event::Connected { datagram_bytes });
            deliver(self.peer, event);
        }
    }

    pub fn is_unused(&self) -> bool {
        self.address.lock().is_none() && self.connections().is_empty()
    }

    /// The link's open connections.
    pub fn connections(&self) -> Vec<Connection> {
        self.tally.lock().open().to_vec()
    }

    pub fn stats(&self) -> LinkStats {
        let mut stats = LinkStats { peer: self.peer, ..self.tally.lock().sum() };
        if let Some(path) = self.current() {
            stats.connected = !is_suspect(&path, Instant::now());
            stats.round_trip = Some(path.connection.rtt());
        }
        stats
    }
}

/// Closes a connection, with a reason for the peer's log.
pub fn hang_up(connection: &Connection, reason: &str) {
    connection.close(VarInt::from_u32(0), reason.as_bytes());
}
