//! The door: one thread that serves the connections of pipelines in rounds, so that one wake-up does for many clients.
//!
//! Across regions nearly every message holds one append, one answer or only a heartbeat. Waking a thread for it costs several
//! times what handling it does. So while the door is busy it ignores its sockets between rounds, and begins one when there are
//! answers or a heartbeat is due. A round reads every socket that has input, hands all the appends to the replica at once, and writes
//! once to each connection that is owed something.
//!
//! A connection is a future that either the door or the runtime polls. It is here while its pipeline says that its input may
//! wait, unless the [`Pace`] says that waiting would cost more than it saves. The door has no fair shares of its own: when a round takes too long, the
//! connections that it has yet to serve go back to the runtime for a while, where there are more threads and each owner has its
//! share of them.
//!
//! **Nothing that runs here may wait** for the store's lock or a disk, since silence makes clients fail over.
//! `journal/the-door.md` has the measurements.

mod alarm;
mod readiness;
mod rounds;
mod socket;
#[cfg(test)]
mod tests;

pub use self::alarm::Alarm;
pub(crate) use self::rounds::is_here;
pub use self::rounds::{Door, Pace, Running, hand_over_later};
pub use self::socket::Socket;
