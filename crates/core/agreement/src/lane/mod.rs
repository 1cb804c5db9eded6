//! Lanes: each incarnation's commands, as a numbered sequence of batches that it sends to every peer.
//!
//! One rule keeps a decided cut's batches on a majority of disks. A message that names a cut counts as
//! delivered only once we [hold](Lanes::holds) that cut, and batches are written ahead of the vote that
//! names them. A batch that some replica has applied counts as held, because an earlier slot has already put
//! it on a majority. That is what lets a replica vote while it is still catching up.

mod held;
mod own;
mod requests;
#[cfg(test)]
mod tests;

pub use held::{HeldBatch, Lane, Lanes};
pub(crate) use own::OwnLane;
pub(crate) use requests::{Asker, Requests};
