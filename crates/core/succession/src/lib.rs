//! What a successor makes of the commands that the survivors of a lost majority hold beyond their stores. It does no I/O.
//!
//! Those commands are *exact* for as long as every slot's decision and every batch is known. From the first hole on they are *guesses*:
//! any of them may be a late copy of a request in the hole, and no position is known. So a [`Replay`]
//!
//! 1. puts them in the likeliest [order](order) that the known decisions allow,
//! 2. applies them after a jump, with the old positions, revisions and leases that they name [renumbered](renumber), and
//! 3. names each key whose last value would be another in some other log that fits the evidence, in its [`Doubts`].
//!
//! journal/open-keys.md has the options that were weighed.

mod describe;
mod doubts;
mod later;
mod objects;
mod order;
mod renumber;
mod replay;

pub use doubts::Doubts;
pub use later::Later;
pub use replay::{Replay, Report};
