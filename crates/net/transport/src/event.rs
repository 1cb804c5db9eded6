//! What the transport tells its caller.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;

use crate::PeerId;

/// News of the live link to one peer, or of the tunnel to it.
#[derive(Debug)]
pub enum Event {
    /// There is a connection, which takes datagrams of this size. It comes again when the size changes,
    /// but not when one connection replaces another.
    Connected { datagram_bytes: usize },
    /// The last connection has closed.
    Disconnected,
    /// Datagrams that were read together, and when.
    Datagrams { datagrams: Vec<Bytes>, arrived_at: Instant },
    /// Packets of the tunnel, which neighbours should forward to the peer.
    Encrypted(Vec<Bytes>),
    /// Datagrams that the peer has sent through the tunnel.
    Decrypted(Vec<Bytes>),
}

pub type Deliver = Arc<dyn Fn(PeerId, Event) + Send + Sync>;
