//! The lab's load and checker, taken to a cluster that someone else runs.
//!
//! One process for each site [`Drive`]s it. They never talk to each other: all draw the whole load from the
//! scenario's seed, each sends its own site's share, and an agreed wall-clock time is second 0. [`Merge`]
//! joins their histories into one that is judged like any other.

mod drive;
mod merge;

pub use drive::Drive;
pub use merge::Merge;
