//! Links between replicas, over QUIC with mutual TLS on one UDP port.
//!
//! A link carries opaque datagrams ([`Transport::send`]), which leave at once. They may be reordered or lost: error
//! correction and rate limits are the caller's, in `quorumline_flow::Links`. No congestion window stands in their
//! way, so a link is at full speed the moment its path is back.
//!
//! The replica's own thread sends them, and receives them through a [`Reader`]. The transport's thread does the rest:
//! dialling, handshakes, tunnels, and the packets of peers that are not members.
//!
//! A tunnel ([`Transport::encrypt`]) is the same, but hands its packets to the caller, who has neighbours forward them.
//!
//! Followers and subscribers are no peers and have no links. They use a [`QuicStream`] to a client port.
//!
//! | module | holds |
//! |---|---|
//! | `endpoint` | a UDP port and its QUIC connections, guarded against hostile packets |
//! | `link` | one peer and its connections |
//! | `node` | who may connect, the table of links, and the tasks that dial them |
//! | `streams` | the readers' replacement for TCP |
//! | `versions` | which cluster versions both ends of a connection support |
//! | `quic`, `certificates` | settings and identities |
//! | `signatures` | statements signed with a peer's key |
//! | `succession` | the proof that a cluster has a successor |

mod certificates;
mod crypto;
mod endpoint;
mod event;
mod handshakes;
mod limits;
mod link;
mod node;
mod quic;
mod short_chains;
mod signatures;
mod streams;
mod succession;
mod transport;
mod versions;

pub use certificates::{
    Authority, CertificateError, Credentials, Description, Holder, Identity, LIFETIME_DEFAULT, Lineage,
    Undated, identity_fingerprint, unix_time,
};
pub use crypto::crypto_provider;
#[doc(hidden)]
pub use endpoint::sealed::packet as sealed_packet;
pub use endpoint::{Bell, Diverted, Reader, SendGroup, is_panic_contained};
pub use event::Event;
pub use limits::{HANDSHAKE_BURST, HANDSHAKE_SPACING, STREAM_UPSTREAM_BYTES_MAX};
pub use link::LinkStats;
pub use short_chains::ShortChains;
pub use signatures::{Signatures, Signers};
pub use streams::{QuicStream, StreamHandshake, StreamListener, window_time};
pub use succession::Succession;
pub use transport::{StartError, Transport};

/// A member's ID, as its certificate states it.
pub type PeerId = u32;
