//! What a replica keeps on disk.

pub mod disk;
pub mod wal;
