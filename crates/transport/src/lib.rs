//! Links between replicas, over QUIC with mutual TLS on one UDP port.
//!
//! A link carries two kinds of traffic, on separate connections:
//!
//! - **Live messages** ([`Transport::send`]) leave at once, in datagrams with forward error
//!   correction. They may be reordered, or lost for good: the consensus resends from its
//!   own state. No congestion window stands in their way, so a link is at full speed the moment its
//!   path is back.
//! - **Bulk requests** ([`Transport::request`]) use reliable streams, and only the bandwidth that
//!   they can take without building a queue.
//!
//! | module | holds |
//! |---|---|
//! | [`live`] | what goes into datagrams, free of I/O and clocks |
//! | `bulk` | requests, and their delay-based congestion window |
//! | `link` | one peer: its connections, and the tasks that dial, write and read them |
//! | `node` | the endpoint and the table of links |
//! | `quic`, `certificates` | settings and identities |

mod bulk;
mod certificates;
mod limits;
mod link;
pub mod live;
mod node;
mod quic;
mod transport;

pub use bulk::{Request, RequestError};
pub use certificates::{Authority, CertificateError, Credentials, Identity};
pub use limits::{BULK_BYTES_MAX, MESSAGE_BYTES_MAX};
pub use link::LinkStats;
pub use transport::{StartError, Transport};

/// A member's ID, as its certificate states it.
pub type PeerId = u32;
