//! Live messages over datagrams that may be lost, with no I/O and no clock.
//!
//! A [`Sender`] packs messages into numbered *symbols*, one to a datagram, and follows them with
//! *repairs*, from which a [`Receiver`] rebuilds lost symbols within milliseconds. The receiver's
//! *reports* say how much arrived; from them the sender learns how many repairs the link needs,
//! whether it is thinner than the load, and whether anyone is listening. When loss sets in
//! faster than that, the reports also name what is missing, and it is sent again.
//!
//! A message is delivered whole, at most once, as soon as its own symbols are there. Each direction
//! of each connection has its own sender and receiver.
//!
//! | module | holds |
//! |---|---|
//! | `wire`, `packing`, `fec` | the datagrams, the messages in them, and the code that repairs them |
//! | `receiver`, `gaps` | reports, and what they ask for |
//! | `sender`, `sent`, `gauge` | when to repair or resend, and how lossy the link is |
//! | `throttle`, `pacer` | what a thin link is given, and how evenly |

mod fec;
mod gaps;
mod gauge;
mod pacer;
mod packing;
mod receiver;
mod sender;
mod sent;
#[cfg(test)]
mod tests;
mod throttle;
mod wire;

pub use receiver::Receiver;
pub use sender::Sender;
pub use wire::{Malformed, Report};
