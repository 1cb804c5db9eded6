//! A replica's two folders, and how much of the log they hold.

use std::ops::Range;

use quorumline_disk::SimDisk;

use crate::reference::Reference;

#[derive(Clone, Default)]
pub struct Disks {
    pub wal: SimDisk,
    pub store: SimDisk,
}

impl Disks {
    pub fn copy(&self) -> Self {
        Self { wal: self.wal.copy(), store: self.store.copy() }
    }
}

/// How much of the log a store has synced.
#[derive(Clone, Default)]
pub struct Log {
    pub first: u64,
    pub durable_slot: u64,
    pub holes: Vec<Range<u64>>,
    pub is_catching_up: bool,
}

impl Log {
    pub fn lacks(&self, position: u64, reference: &Reference) -> bool {
        position > reference.position_at(self.durable_slot)
            || self.holes.iter().any(|hole| hole.contains(&position))
    }

    /// Whether it has jumped, or is about to jump, over this position.
    pub fn skips(&self, position: u64, reference: &Reference) -> bool {
        self.lacks(position, reference)
            && (self.is_catching_up || position <= reference.position_at(self.durable_slot))
    }
}
