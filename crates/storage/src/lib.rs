//! What a replica keeps on disk.

pub mod budget;
pub mod disk;
pub mod store;
pub mod wal;
