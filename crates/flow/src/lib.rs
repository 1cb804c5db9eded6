//! Flow control: what each link carries, and which appends are admitted.
//!
//! This crate does no I/O and reads no clock: `now` is the time since any fixed moment, and must not
//! go backward. Messages and appends are opaque bytes here, so nothing in it can affect agreement.
//!
//! | module | holds |
//! |---|---|
//! | [`link`] | one [`Link`] for each peer: messages to datagrams and back, with error correction, an estimate of its rate, and a scheduler |
//! | `admission` | which append enters this replica's lane next, which waits and which is refused |
//! | `bulk` | the congestion window of catch-up transfers, which share the links |

mod admission;
mod bulk;
pub mod limits;
pub mod link;

pub use admission::{Admission, Allowance, Urgency, Verdict};
pub use bulk::DelayWindow;
pub use link::{Class, Link, LinkStats, Malformed, Room, packet_bytes};
