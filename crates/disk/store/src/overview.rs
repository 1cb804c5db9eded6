//! Looking at the store from threads that must wait neither for its disk nor for a long slot.
//!
//! Applying holds the memory's lock for a whole slot, and looks keys up in the files meanwhile. Under load it holds the
//! lock most of the time, and for ever if the disk hangs. So each change of the memory publishes an overview outside
//! the lock.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use quorumline_state::{Machine, Summary, Versions};

use super::error::Result;
use super::files::Files;
use super::head::Head;
use super::limits::{CACHED_LOCK_WAIT_MAX, LOCK_TRIES_MAX, LOCK_TRY, LOOKUP_TRIES_MAX};
use super::liveness::Liveness;
use super::recent::Recent;
use super::{Store, cached};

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

    /// Shows the machine's summary at the head, without waiting for a slot that is being applied. Returns `None` once that
    /// slot has kept [`Self::with_machine_unless_hung`] out for ten seconds.
    pub fn with_summary<T>(&self, look: impl FnOnce(&Summary) -> T) -> Option<Result<T>> {
        let overview = self.0.memory.overview.read();
        let has_hung = overview.held_for.load(Relaxed) >= LOCK_TRIES_MAX;
        (!has_hung).then(|| overview.health.clone().map(|()| look(&overview.summary)))
    }

    /// The same, however long that slot takes.
    pub(super) fn summary<T>(&self, look: impl FnOnce(&Summary) -> T) -> Result<T> {
        let overview = self.0.memory.overview.read_recursive();
        overview.health.clone().map(|()| look(&overview.summary))
    }

    /// What checkpoints have told of the live entries. A slot that is being applied is not waited for.
    pub(super) fn liveness(&self) -> Result<Arc<Mutex<Liveness>>> {
        let overview = self.0.memory.overview.read_recursive();
        overview.health.clone().map(|()| overview.liveness.clone())
    }

    /// The store has no clock, and nobody waits any more for a slot whose lookup is slow. So this must tell it how long that lasts.
    pub fn handle_time_passed(&self, time: Duration) {
        let held_for = &self.0.memory.overview.read().held_for;
        if (1..LOCK_TRIES_MAX).contains(&held_for.load(Relaxed)) {
            held_for.fetch_add((time.as_millis() / LOCK_TRY.as_millis()) as u32, Relaxed);
        }
    }

    /// Whether a look at the machine or the keys would now wait for hundreds of microseconds, or more.
    pub fn is_applying_long_slot(&self) -> bool {
        self.0.memory.has_long_slot.load(Relaxed)
    }

    /// As [`Self::with_machine`], but `None` if that would wait, or the store has failed.
    pub fn try_with_machine<T>(&self, look: impl FnOnce(&Machine) -> T) -> Option<T> {
        let memory = self.0.memory.memory.try_read()?;
        memory.check().ok().map(|()| look(&memory.machine))
    }

    /// As [`Self::with_machine`], but `None` once a slot has taken ten seconds to apply, or one of its lookups nearly one,
    /// and until it is applied.
    pub fn with_machine_unless_hung<T>(&self, look: impl FnOnce(&Machine) -> T) -> Option<Result<T>> {
        let memory = self.0.memory.memory.try_read().or_else(|| {
            let held_for = self.0.memory.overview.read_recursive().held_for.clone();
            // Tries are counted, and not time, so that a pause of the whole process is not taken for a hang.
            let (mut lookup, mut first_try, mut tried) = (None, 0, 0);
            let mut tries = (0..LOCK_TRIES_MAX).take_while(|&this_try| {
                tried = this_try + 1;
                let current = self.0.memory.lookups.current();
                if current.is_none() || current != lookup {
                    (lookup, first_try) = (current, this_try);
                }
                this_try - first_try < LOOKUP_TRIES_MAX && held_for.load(Relaxed) == 0
            });
            let memory = tries.find_map(|_| self.0.memory.try_read_for(LOCK_TRY));
            if memory.is_none() {
                held_for.fetch_max(tried, Relaxed);
            }
            memory
        })?;
        Some(memory.check().map(|()| look(&memory.machine)))
    }

    /// Shows what reads need of memory. Be brief, and take no other lock: applying waits meanwhile.
    pub(super) fn with_recent<T>(&self, look: impl FnOnce(&Recent) -> T) -> Result<T> {
        let shared = {
            let overview = self.0.memory.overview.read_recursive();
            overview.health.clone().map(|()| overview.recent.clone())?
        };
        let recent = match cached::is_cached_only() {
            true => shared.try_read_for(CACHED_LOCK_WAIT_MAX).ok_or_else(cached::miss)?,
            false => shared.read(),
        };
        Ok(look(&recent))
    }

    /// The first position after the latest succession of the store's cluster, or 0. The store does not save this.
    pub fn succeeded_at(&self) -> u64 {
        self.0.succeeded_at.load(Relaxed)
    }

    pub fn set_succeeded_at(&self, first_position: u64) {
        self.0.succeeded_at.store(first_position, Relaxed);
    }

    /// Says whether the process has memory to spare. While it has, the cache of keys may grow beyond
    /// [`Limits::latest_bytes`](super::Limits::latest_bytes).
    pub fn set_spare_memory(&self, has_spare: bool) {
        if self.0.has_spare_memory.swap(has_spare, Relaxed) && !has_spare {
            while self.0.memory.read().recent.write().latest.shrink(self.0.limits.latest_bytes()) {}
        }
    }
}
