//! What a replica keeps on disk.
//! - [`wal`] is the write-ahead log. It holds votes and batches, and is synced before any vote is shown.
//! - [`store`] holds the applied log and the keys. It is synced by periodic checkpoints, after which the WAL can be
//!   trimmed.
//! - [`budget`] shares the file system's free space between the two.
//! - [`disk`] is the interface to files that both use, with a real and a simulated implementation.

pub mod budget;
pub mod disk;
pub mod store;
pub mod wal;
