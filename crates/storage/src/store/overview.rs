//! Looking at the store from threads that must wait neither for its disk nor for a long slot.
//!
//! Applying holds the memory's lock for a whole slot, and looks keys up in the files meanwhile. Under load it holds the
//! lock most of the time, and for ever if the disk hangs. So each change of the memory publishes an overview outside
//! the lock.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use quorumline_state::{Machine, Summary, Versions};

use super::Store;
use super::error::Result;
use super::files::Files;
use super::head::Head;
use super::limits::{LOCK_TRIES_MAX, LOCK_TRY, LOOKUP_TRIES_MAX};

impl Store {
    /// The cluster version and the members' releases. A slot that is being applied is not waited for.
    pub fn versions(&self) -> Arc<Versions> {
        self.overview(|_, _, _, versions| versions.clone())
    }

    /// Shows the head, the files, the unwritten bytes and the versions. A slot that is being applied is not waited for.
    pub(super) fn overview<T>(&self, look: impl FnOnce(&Head, &Files, u64, &Arc<Versions>) -> T) -> T {
        let overview = self.0.memory.overview.read_recursive();
        look(&overview.head, &overview.files, overview.unwritten_bytes, &overview.summary.versions)
    }

    /// Shows the machine's summary at the head, without waiting for a slot that is being applied. Returns `None` while
    /// [`Self::with_machine_unless_hung`] considers the store hung.
    pub fn with_summary<T>(&self, look: impl FnOnce(&Summary) -> T) -> Option<Result<T>> {
        let overview = self.0.memory.overview.read();
        (!overview.has_hung.load(Relaxed)).then(|| overview.health.clone().map(|()| look(&overview.summary)))
    }

    /// Whether a look at the machine or the keys would now wait for hundreds of microseconds, or more.
    pub fn is_applying_long_slot(&self) -> bool {
        self.0.memory.has_long_slot.load(Relaxed)
    }

    /// As [`Self::with_machine`], but `None` once a slot has taken ten seconds to apply, or one of its lookups nearly one,
    /// and until it is applied.
    pub fn with_machine_unless_hung<T>(&self, look: impl FnOnce(&Machine) -> T) -> Option<Result<T>> {
        let memory = self.0.memory.memory.try_read().or_else(|| {
            let has_hung = self.0.memory.overview.read_recursive().has_hung.clone();
            // Tries are counted, and not time, so that a pause of the whole process is not taken for a hang.
            let (mut lookup, mut first_try) = (None, 0);
            let mut tries = (0..LOCK_TRIES_MAX).take_while(|&this_try| {
                let current = self.0.memory.lookups.current();
                if current.is_none() || current != lookup {
                    (lookup, first_try) = (current, this_try);
                }
                this_try - first_try < LOOKUP_TRIES_MAX && !has_hung.load(Relaxed)
            });
            let memory = tries.find_map(|_| self.0.memory.try_read_for(LOCK_TRY));
            has_hung.fetch_or(memory.is_none(), Relaxed);
            memory
        })?;
        Some(memory.check().map(|()| look(&memory.machine)))
    }
}
