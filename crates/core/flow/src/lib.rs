//! Flow control: what each link carries, and which appends are admitted.
//!
//! This crate does no I/O and reads no clock: `now` is the time since any fixed moment, and must not
//! go backward. Messages and appends are opaque bytes here, so nothing in it can affect agreement.
//!
//! | module | holds |
//! |---|---|
//! | `rate` | an estimate of how much a wire carries, and a pacer that keeps to it |
//! | `capacity` | what the links could take now, as the rest of the replica sees it |
//! | `link` | the link to one peer: messages to datagrams and back, with error correction and a scheduler |
//! | `site` | all the [`Links`] of one replica, which share its site's uplink and downlink |
//! | `admission` | which append enters this replica's lane next, which waits and which is refused |

mod admission;
mod by_ticket;
mod capacity;
mod ledger;
pub mod limits;
mod link;
mod rate;
mod site;
#[cfg(test)]
mod tests;

pub use admission::{Admission, Bottleneck, Size, Urgency, Verdict};
pub use by_ticket::ByTicket;
pub use capacity::{Allowance, Capacity, WAIT_NORMAL};
pub use ledger::Ledger;
pub use link::{Class, Control, LinkStats, Malformed, Outgoing, Unpacker, pack, packet_bytes};
pub use site::{Links, Transmit};
