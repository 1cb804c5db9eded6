//! The door: one thread that serves the connections of pipelines in rounds, so that one wake-up does for many clients.
//!
//! Across regions nearly every message holds one append, one answer or only a heartbeat. Waking a thread for it costs several
//! times what handling it does. So the door rests between rounds while it is busy. A round reads every socket that has input,
//! hands all the appends to the replica at once, and writes once to each connection that has answers or is due a heartbeat.
//!
//! A connection is a future that either the door or the runtime polls. It comes here once it has a pipeline, unless the [`Pace`]
//! says that waiting would cost more than it saves. The door has no fair shares of its own: when a round takes too long, the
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
