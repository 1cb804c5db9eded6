//! Lets a thread that waits for the store's memory see whether one lookup is what keeps it out.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Counts the beginnings and the ends of the lookups in files that are made under the write lock.
#[derive(Default)]
pub(super) struct Lookups(AtomicU64);

impl Lookups {
    pub fn watch<T>(&self, lookup: impl FnOnce() -> T) -> T {
        let before = self.0.load(Relaxed);
        self.0.store(before + 1, Relaxed);
        let found = lookup();
        self.0.store(before + 2, Relaxed);
        found
    }

    /// A number for the one that is under way.
    pub fn current(&self) -> Option<u64> {
        Some(self.0.load(Relaxed)).filter(|count| count % 2 == 1)
    }
}
