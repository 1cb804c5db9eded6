//! Looking at the store from threads that must not wait for its disk.
//!
//! Applying holds the memory's lock while it looks keys up in the files. If the disk hangs then, so does whoever waits for that lock.

use std::sync::Arc;

use quorumline_state::{Machine, Versions};

use super::error::Result;
use super::files::Files;
use super::limits::{LOCK_TRIES_MAX, LOCK_TRY};
use super::memory::Memory;
use super::{Head, Store};

/// How the store stood before the slot that is being applied.
pub(super) struct Before {
    head: Head,
    files: Arc<Files>,
    unwritten_bytes: u64,
    versions: Arc<Versions>,
    /// Somebody has waited for this slot in vain, so nobody else need.
    has_hung: bool,
}

/// Drop it before the memory's lock, or a glance could go back behind what a reader has seen.
pub(super) struct Applying<'a>(&'a Store);

impl Drop for Applying<'_> {
    fn drop(&mut self) {
        *self.0.0.applying.lock() = None;
    }
}

impl Store {
    pub(super) fn begin_applying(&self, memory: &Memory) -> Applying<'_> {
        let (head, files) = (memory.head.clone(), memory.files.clone());
        let (unwritten_bytes, versions) = (memory.recent.unwritten_bytes, memory.machine.versions().clone());
        *self.0.applying.lock() = Some(Before { head, files, unwritten_bytes, versions, has_hung: false });
        Applying(self)
    }

    /// The cluster version and the members' releases. A slot that is being applied is not waited for.
    pub fn versions(&self) -> Arc<Versions> {
        self.glance(|_, _, _, versions| versions.clone())
    }

    /// Shows the head, the files, the unwritten bytes and the versions. A slot that is being applied is not waited for.
    pub(super) fn glance<T>(&self, look: impl FnOnce(&Head, &Files, u64, &Arc<Versions>) -> T) -> T {
        loop {
            if let Some(before) = &*self.0.applying.lock() {
                return look(&before.head, &before.files, before.unwritten_bytes, &before.versions);
            }
            if let Some(memory) = self.0.memory.try_read_for(LOCK_TRY) {
                return look(
                    &memory.head,
                    &memory.files,
                    memory.recent.unwritten_bytes,
                    memory.machine.versions(),
                );
            }
        }
    }

    /// As [`Self::with_machine`], but `None` once a slot has taken ten seconds to apply, and until it is applied.
    pub fn with_machine_unless_hung<T>(&self, look: impl FnOnce(&Machine) -> T) -> Option<Result<T>> {
        // Tries are counted, and not time, so that a pause of the whole process is not taken for a hang.
        let mut tries = 0;
        loop {
            if let Some(before) = &mut *self.0.applying.lock() {
                before.has_hung |= tries >= LOCK_TRIES_MAX;
                if before.has_hung {
                    return None;
                }
            }
            if let Some(memory) = self.0.memory.try_read_for(LOCK_TRY) {
                return Some(memory.check().map(|()| look(&memory.machine)));
            }
            tries += 1;
        }
    }
}
