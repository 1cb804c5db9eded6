//! Links between replicas, over QUIC with mutual TLS on one UDP port.
//!
//! A link carries two kinds of traffic, on separate connections:
//!
//! - **Live datagrams** ([`Transport::send`]) are opaque, and leave at once. They may be reordered or
//!   lost: error correction and rate limits are the caller's, in `quorumline_flow::Links`. No congestion
//!   window stands in their way, so a link is at full speed the moment its path is back.
//! - **Bulk requests** ([`Transport::request`]) use reliable streams, and only the bandwidth that
//!   they can take without building a queue.
//!
//! Followers and subscribers are no peers and have no links. They use a [`QuicStream`] to a client port.
//!
//! | module | holds |
//! |---|---|
//! | `bulk` | requests and responses |
//! | `endpoint` | a UDP port and its QUIC connections, guarded against hostile packets |
//! | `link` | one peer: its connections, and the tasks that dial, write and read them |
//! | `node` | who may connect, and the table of links |
//! | `streams` | the readers' replacement for TCP |
//! | `versions` | which cluster versions both ends of a connection support |
//! | `quic`, `certificates` | settings and identities |
//! | `signatures` | statements signed with a peer's key |

mod bulk;
mod certificates;
mod endpoint;
mod handshakes;
mod limits;
mod link;
mod node;
mod quic;
mod short_chains;
mod signatures;
mod streams;
mod transport;
mod versions;

pub use bulk::{Request, RequestError};
pub use certificates::{
    Authority, CertificateError, Credentials, Description, Holder, Identity, LIFETIME_DEFAULT, Undated,
    unix_time,
};
pub use endpoint::is_panic_contained;
pub use limits::{BULK_BYTES_MAX, HANDSHAKE_BURST, HANDSHAKE_SPACING, STREAM_UPSTREAM_BYTES_MAX};
pub use link::LinkStats;
pub use short_chains::ShortChains;
pub use signatures::Signatures;
pub use streams::{QuicStream, StreamHandshake, StreamListener, window_time};
pub use transport::{Event, StartError, Transport};

/// A member's ID, as its certificate states it.
pub type PeerId = u32;
