//! Lanes: each run's commands, as a numbered sequence of batches that it sends to every peer.
//!
//! One rule keeps a decided cut's batches on a majority of disks: a message that names a cut
//! counts as delivered only once we [hold](Lanes::holds) that cut, and batches are written ahead of
//! the vote that names them. Batches that some peer has applied are excused, since an earlier slot
//! put them on a majority. That is what lets a replica vote while it is still catching up.

mod batch;
mod fetch;
mod held;
mod own;
mod relay;
mod spread;
mod supply;
#[cfg(test)]
mod tests;

pub(crate) use batch::{Batch, EncodedBatch, Header, commands};
pub(crate) use fetch::Fetcher;
pub(crate) use held::Lanes;
pub(crate) use own::OwnLane;
pub(crate) use spread::Spread;
pub(crate) use supply::Supply;
