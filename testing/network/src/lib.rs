//! A model of a wide-area network. The lab runs it on the real clock and the simulator on a virtual one.
//!
//! Nothing here does I/O or reads a clock. The caller passes the time in, and the same seed and the same calls
//! always give the same results.
//!
//! | part | idea |
//! |---|---|
//! | [`Link`], [`Links`] | When does a packet that is sent now arrive, if at all? The caller holds the packet meanwhile. |
//! | [`Policer`] | Drops the UDP that a site sends beyond a rate, without a queue. |
//! | [`Inbound`] | Holds packets while they cross a link and then the downlink of the site that they reach. |
//! | [`tcp`] | Connections whose segments and acknowledgements cross those links, with Linux's congestion control. |
//! | [`shortcut`] | A client's connection, which the shipped code moves between that TCP and UDP. |
//! | [`Counters`] | What each link carried and dropped, by kind of traffic. |

mod counters;
mod in_flight;
mod inbound;
mod link;
mod links;
mod loss_bursts;
mod policer;
mod queue;
pub mod shortcut;
pub mod tcp;

pub use counters::{Count, Counters, Dropped};
pub use in_flight::InFlight;
pub use inbound::Inbound;
pub use link::{Conditions, Link, Reordering};
pub use links::{Carrier, Links};
pub use loss_bursts::LossBursts;
pub use policer::{Allowance, Policer};
pub use queue::{QUEUE_TIME_MAX, Queue};

/// The time since the start of the run.
pub type Time = std::time::Duration;

/// A place with one link to and one link from every other place, numbered from 0.
pub type Site = usize;

/// The caller's label for a kind of traffic, under which a link counts it.
pub type Kind = &'static str;

/// The largest IP packet that a link carries.
pub const PACKET_BYTES_MAX: usize = 1500;

/// The IPv4 and UDP headers of a datagram.
pub const UDP_HEADER_BYTES: usize = 28;
