//! What the transport tells its caller.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;

use crate::PeerId;

/// The first 64 bits of a key's fingerprint.
pub type KeyId = u64;

/// News of the live link to one peer, or of the tunnel to it.
#[derive(Debug)]
pub enum Event {
    /// There is a connection, which takes datagrams of this size. It comes again when the size changes,
    /// but not when one connection replaces another.
    Connected { datagram_bytes: usize },
    /// The last connection has closed.
    Disconnected,
    /// The keys that the peer's open connections have shown, those of the tunnel too. It comes before a connection with a
    /// new key is used.
    Keys(Vec<KeyId>),
    /// Datagrams that arrived together, when the kernel received them, and the key that their connection has shown.
    Datagrams { datagrams: Vec<Bytes>, arrived_at: Instant, key: KeyId },
    /// Packets of the tunnel, which neighbours should forward to the peer.
    Encrypted(Vec<Bytes>),
    /// Datagrams that the peer has sent through the tunnel.
    Decrypted(Vec<Bytes>, KeyId),
}

pub type Deliver = Arc<dyn Fn(PeerId, Event) + Send + Sync>;
