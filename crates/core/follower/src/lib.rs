//! A follower keeps a *mirror* of the log, or of some prefixes of it, and takes no part in deciding it.
//!
//! This is its logic, with no network, threads or clock; the server and the simulator both drive it. A
//! driver subscribes to [`Follower::subscribed`] from the position after the store's, at any *source*: a
//! replica or another follower. It takes a snapshot if that position has been trimmed, and now and then
//! runs a barrier. Only decided entries are ever sent, so sources can be changed at any moment.
//!
//! Invariants:
//!
//! - The store is the log as of its position, less the entries outside the prefixes. That includes
//!   every service's rights, so they are never older than the entries that they guard.
//! - It has all or none of each command's entries under those prefixes, and its revision is that of its position.
//! - It is of one history: nothing is added to it from a source whose epoch at its position is another.
//! - It holds every append that was acknowledged before [`Follower::current_at`].

pub mod audit;
pub mod delay;
mod error;
mod follower;
mod history;
pub mod limits;
mod moves;
mod note;
pub mod pending_barrier;
mod prefixes;
pub mod sealed;
pub mod streams;
pub mod window;

pub use error::Error;
pub use follower::Follower;
pub use history::{Barrier, Standing};
pub use moves::Moves;
pub use note::Uptime;
pub use prefixes::Prefixes;
