//! The lock on the store's memory. It publishes an overview that can be read without taking it.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};
use quorumline_state::Summary;

use super::error::Result;
use super::files::Files;
use super::head::Head;
use super::limits::SHORT_SLOT_COMMANDS_MAX;
use super::liveness::Liveness;
use super::lookups::Lookups;
use super::memory::Memory;
use super::recent::Recent;
use super::waits::{self, Wait};

/// How the memory stood after its last change.
pub(super) struct Overview {
    pub head: Head,
    pub files: Arc<Files>,
    pub recent: Arc<RwLock<Recent>>,
    pub liveness: Arc<Mutex<Liveness>>,
    pub unwritten_bytes: u64,
    pub summary: Summary,
    pub health: Result<()>,
    /// 0 until a reader has given up waiting for the lock, so that others need not wait too. Then how long it has been held, in tries.
    pub held_for: Arc<AtomicU32>,
}

impl Overview {
    fn of(memory: &Memory) -> Self {
        Self {
            head: memory.head.clone(),
            files: memory.files.clone(),
            recent: memory.recent.clone(),
            liveness: memory.liveness.clone(),
            unwritten_bytes: memory.recent.read().tail.unwritten_bytes,
            summary: memory.machine.summary(),
            health: memory.check(),
            held_for: Arc::default(),
        }
    }
}

pub(super) struct MemoryLock {
    pub memory: RwLock<Memory>,
    pub overview: RwLock<Overview>,
    pub has_long_slot: AtomicBool,
    pub lookups: Lookups,
}

impl MemoryLock {
    pub fn new(memory: Memory) -> Self {
        Self {
            overview: Overview::of(&memory).into(),
            memory: memory.into(),
            has_long_slot: false.into(),
            lookups: Lookups::default(),
        }
    }

    pub fn read(&self) -> RwLockReadGuard<'_, Memory> {
        self.memory.try_read().unwrap_or_else(|| waits::watch(Wait::Applying, || self.memory.read()))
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

/// A write guard that refreshes the overview before it unlocks, so that the overview is never behind what a reader has
/// seen.
pub(super) struct Changing<'a> {
    lock: &'a MemoryLock,
    memory: RwLockWriteGuard<'a, Memory>,
}

impl Drop for Changing<'_> {
    fn drop(&mut self) {
        // Dropping the old one may close files, which nobody should wait for.
        let _old = {
            // Whoever has seen either change must find the other changed too.
            let (new, recent) = (Overview::of(&self.memory), &mut *self.memory.recent.write());
            recent.position = new.head.position;
            let files = std::mem::replace(&mut recent.files, new.files.clone());
            (files, std::mem::replace(&mut *self.lock.overview.write(), new))
        };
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
