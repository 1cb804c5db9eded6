//! Looking at the store from threads that must wait neither for its disk nor for a long slot.
//!
//! Applying holds the memory's lock for a whole slot, and looks keys up in the files meanwhile. Under load it has the lock most
//! of the time, and if the disk hangs, for good. So whoever changes the memory leaves a [`Overview`] of it outside the lock.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use quorumline_state::{Machine, Summary, Versions};

use super::error::Result;
use super::files::Files;
use super::limits::{LOCK_TRIES_MAX, LOCK_TRY, SHORT_SLOT_COMMANDS_MAX};
use super::memory::Memory;
use super::{Head, Store};

/// How the memory stood after its last change.
struct Overview {
    head: Head,
    files: Arc<Files>,
    unwritten_bytes: u64,
    summary: Summary,
    health: Result<()>,
    /// Somebody has waited in vain for the next change to end, so nobody else need.
    has_hung: Arc<AtomicBool>,
}

impl Overview {
    fn of(memory: &Memory) -> Self {
        Self {
            head: memory.head.clone(),
            files: memory.files.clone(),
            unwritten_bytes: memory.recent.unwritten_bytes,
            summary: memory.machine.summary(),
            health: memory.check(),
            has_hung: Arc::default(),
        }
    }
}

pub(super) struct MemoryLock {
    memory: RwLock<Memory>,
    overview: RwLock<Overview>,
    has_long_slot: AtomicBool,
}

impl MemoryLock {
    pub fn new(memory: Memory) -> Self {
        Self { overview: Overview::of(&memory).into(), memory: memory.into(), has_long_slot: false.into() }
    }

    pub fn read(&self) -> RwLockReadGuard<'_, Memory> {
        self.memory.read()
    }

    pub fn try_read_for(&self, patience: Duration) -> Option<RwLockReadGuard<'_, Memory>> {
        self.memory.try_read_for(patience)
    }

    pub fn write(&self) -> Changing<'_> {
        Changing { lock: self, memory: self.memory.write() }
    }

    /// For applying a slot with so many commands.
    pub fn write_slot(&self, commands: usize) -> Changing<'_> {
        self.has_long_slot.store(commands > SHORT_SLOT_COMMANDS_MAX, Relaxed);
        self.write()
    }
}

/// It renews the overview before it unlocks, so no overview is behind what a reader has seen.
pub(super) struct Changing<'a> {
    lock: &'a MemoryLock,
    memory: RwLockWriteGuard<'a, Memory>,
}

impl Drop for Changing<'_> {
    fn drop(&mut self) {
        // Dropping the old one may close files, which nobody should wait for.
        let _old = std::mem::replace(&mut *self.lock.overview.write(), Overview::of(&self.memory));
        self.lock.has_long_slot.store(false, Relaxed);
    }
}

impl Deref for Changing<'_> {
    type Target = Memory;

    fn deref(&self) -> &Memory {
        &self.memory
    }
}

impl DerefMut for Changing<'_> {
    fn deref_mut(&mut self) -> &mut Memory {
        &mut self.memory
    }
}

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

    /// Shows the machine's summary at the head. A slot that is being applied is not waited for, but as for
    /// [`Self::with_machine_unless_hung`] it is `None` once somebody has waited in vain.
    pub fn with_summary<T>(&self, look: impl FnOnce(&Summary) -> T) -> Option<Result<T>> {
        let overview = self.0.memory.overview.read();
        (!overview.has_hung.load(Relaxed)).then(|| overview.health.clone().map(|()| look(&overview.summary)))
    }

    /// Whether a look at the machine or the keys would now wait for hundreds of microseconds, or more.
    pub fn is_applying_long_slot(&self) -> bool {
        self.0.memory.has_long_slot.load(Relaxed)
    }

    /// As [`Self::with_machine`], but `None` once a slot has taken ten seconds to apply, and until it is applied.
    pub fn with_machine_unless_hung<T>(&self, look: impl FnOnce(&Machine) -> T) -> Option<Result<T>> {
        let memory = self.0.memory.memory.try_read().or_else(|| {
            let has_hung = self.0.memory.overview.read_recursive().has_hung.clone();
            // Tries are counted, and not time, so that a pause of the whole process is not taken for a hang.
            let mut tries = (0..LOCK_TRIES_MAX).take_while(|_| !has_hung.load(Relaxed));
            let memory = tries.find_map(|_| self.0.memory.try_read_for(LOCK_TRY));
            has_hung.fetch_or(memory.is_none(), Relaxed);
            memory
        })?;
        Some(memory.check().map(|()| look(&memory.machine)))
    }
}
