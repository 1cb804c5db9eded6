//! The store: the applied log, its keyed view, and the machine that decides what is appended.
//!
//! A value is written once, to the log. The keyed view is an index from keys to positions, and
//! trimming *thins* a segment down to the entries that are still some key's latest, or part of its history. So the whole state
//! is one sequence of entries in order of position, dense at the young end and sparse at the old:
//!
//! ```text
//!  1                        first               compaction point            checkpoint      head
//!  | compacted   | compacted    | log    | log    | log  :  | log (unsealed) | memory  |
//!  | only the keys' latest  | every entry, until it is trimmed                     |
//! ```
//!
//! - `memory` applies slots, and `read`, `keys`, `unordered`, `streams` and `timeline` answer from memory and files together. `overview` waits for neither.
//! - `retention` says how much of the keys' past is kept, and `liveness` which entries that leaves.
//! - `maintenance` writes checkpoints, trims and scrubs. `files`, `index` and `rows` are what it writes.
//! - `space` says what all of that needs of the disk's budget.
//! - `transfer` catches up from peers, and `backup` copies the store to a stream and back.
//! - `copy` fills a follower's store, which is given entries rather than commands and may have gaps.
//! - `migrate` converts the stores of earlier releases, and `undelimited` reads what that leaves of their batches.
//! - `salvage` keeps the sound files of a damaged store, and `whole` notes that a repair has ended.
//!
//! The store has no threads, clock or randomness. Every call blocks, and any may run beside any other,
//! except that nothing may be applied while a [`CatchUp`] is under way. Applying
//! never writes to the disk or waits for a call that does. After a crash the store stands at its last
//! checkpoint, and the consensus hands it the later slots again.

mod backup;
mod cached;
mod error;
mod files;
mod index;
mod keys;
mod limits;
mod liveness;
mod maintenance;
mod memory;
mod migrate;
mod mirror;
mod overview;
mod read;
mod retention;
mod rows;
mod salvage;
mod space;
mod streams;
mod timeline;
mod transfer;
mod undelimited;
mod unordered;
mod whole;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard, RwLockReadGuard};
use quorumline_state::Machine;
use quorumline_version::ClusterVersion;
use serde::{Deserialize, Serialize};

pub use self::backup::{BackupContents, Export, verify_backup};
use self::error::Result;
pub use self::error::{Error, ReadError};
use self::files::{Files, Folder, Manifest};
pub use self::files::{MANIFEST_NAME, is_numbered_file};
pub use self::index::Keys;
use self::index::{Memtable, NodeCache};
pub use self::keys::{Found, Query};
pub use self::limits::Limits;
use self::maintenance::{Committer, Maintainer, Scrubbed};
use self::memory::Memory;
pub use self::mirror::Rebuild;
use self::overview::MemoryLock;
pub use self::read::Page;
use self::retention::{Floors, Listings};
use self::rows::RowTable;
use self::salvage::Salvaged;
pub use self::space::{cost_of, cost_of_allowance};
pub use self::transfer::{Backfill, CatchUp, Progress, Request, Transfer};
use self::transfer::{Offers, Snapshots};
pub use self::unordered::Scan;
use crate::disk::Disk;
pub use cached::if_cached;

/// Where a store stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The last slot applied.
    pub slot: u64,
    /// The last entry's position, or 0.
    pub position: u64,
    /// What the consensus needs to go on from this slot.
    pub checkpoint: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    /// The first position that has not been trimmed.
    pub first: u64,
    /// The first that it holds. It is lower if there are entries before a gap that no peer could fill, and higher until a
    /// backfill has ended.
    pub oldest: u64,
    pub position: u64,
    pub slot: u64,
    pub durable_slot: u64,
    /// As of the durable slot.
    pub cluster_version: ClusterVersion,
    /// Every retained entry up to this position is in the synced log.
    pub whole_to: u64,
    /// How many retained positions await a [`Backfill`].
    pub missing: u64,
    /// How many of those every peer has said that it lacks too.
    pub lost: u64,
    pub log_bytes: u64,
    /// The part of them that is whole requests from `first` on, which is what counts toward the retention.
    pub kept_bytes: u64,
    /// How much of the log it is to retain, as far as its file system allows.
    pub retained_bytes: u64,
    pub disk_bytes: u64,
    pub unwritten_bytes: u64,
}

/// A handle to a store. Clones share it.
#[derive(Clone)]
pub struct Store(Arc<Shared>);

/// Locks are taken in the order of these fields.
struct Shared {
    maintainer: Mutex<Maintainer>,
    scrubbed: Mutex<Scrubbed>,
    committer: Mutex<Committer>,
    rows: Mutex<RowTable>,
    snapshots: Mutex<Snapshots>,
    offers: Mutex<Offers>,
    memory: MemoryLock,
    /// The files of the backups that are under way.
    exports: Mutex<Vec<Weak<Files>>>,
    /// The holes that the latest backfill has found on every peer.
    lost: Mutex<Vec<Range<u64>>>,
    /// See [`Store::is_accepted`].
    is_accepted: AtomicBool,
    /// The last catch-up that ended by itself ran out of space.
    has_lacked_space: AtomicBool,
    cache: NodeCache,
    listings: Mutex<Listings>,
    /// See [`Store::pin_history`].
    pins: Mutex<Floors>,
    folder: Folder,
    limits: Limits,
    /// The most log that the file system can hold, once its size is known.
    fitting_log_bytes: OnceLock<u64>,
}

impl Store {
    /// Makes an empty store that stands at `slot`, in place of any that the disk holds. That one goes first if there is no space for both.
    pub fn create(disk: Arc<dyn Disk>, limits: Limits, slot: u64, checkpoint: Bytes) -> Result<Self> {
        Self::create_with(Machine::new(limits.machine), None, Folder::new(disk)?, limits, slot, checkpoint)
    }

    /// The same for a founder of a new cluster, which begins at the newest cluster version that this release supports.
    pub fn found(disk: Arc<dyn Disk>, limits: Limits, slot: u64, checkpoint: Bytes) -> Result<Self> {
        let mut machine = Machine::new(limits.machine);
        machine.adopt_cluster_version(quorumline_version::supported().newest)?;
        Self::create_with(machine, None, Folder::new(disk)?, limits, slot, checkpoint)
    }

    fn create_with(
        machine: Machine,
        salvaged: Option<Salvaged>,
        folder: Folder,
        limits: Limits,
        slot: u64,
        checkpoint: Bytes,
    ) -> Result<Self> {
        whole::forget(&*folder.disk)?;
        let publish = |salvaged: Option<Salvaged>| {
            let rows = RowTable::new(machine.rows(), slot).rewrite().write(&folder)?;
            let mut files = Files::empty(Head { slot, position: 0, checkpoint: checkpoint.clone() }, rows);
            files.cluster_version = machine.cluster_version();
            if let Some(Salvaged { mut staged, undelimited_to }) = salvaged {
                staged.stage.base_slot = slot;
                (files.staged, files.undelimited_to) = (Some(staged), undelimited_to);
            }
            files.publish(&folder).map(|()| files)
        };
        let files = match publish(salvaged) {
            Err(Error::OutOfSpace) => {
                Manifest::remove(&folder)?;
                folder.remove_all_but(|_| false)?;
                publish(None)?
            }
            published => published?,
        };
        Self::load(folder, limits, files)
    }

    /// Opens the store at its last checkpoint. This reads only a small part of it: damage elsewhere is
    /// found by whoever reads that first. A store of an earlier release is migrated, which may read and rewrite its log.
    pub fn open(disk: Arc<dyn Disk>, limits: Limits) -> Result<Self> {
        let folder = Folder::new(disk)?;
        let files = Manifest::read(&folder)?.open(&folder, &limits)?;
        // A killed process may have renamed the manifest and not synced that.
        folder.disk.sync()?;
        Self::load(folder, limits, files)
    }

    fn load(folder: Folder, limits: Limits, mut files: Files) -> Result<Self> {
        let listed: BTreeSet<u64> = files.all().map(|(file, _)| file.number).collect();
        folder.remove_all_but(|number| listed.contains(&number))?;
        let rows = files.rows.read(files.head.slot)?;
        let machine = rows.machine()?;
        if machine.position() != files.head.position {
            return Err(files.rows.file.damaged("it does not belong with this log"));
        }
        migrate::resume(&folder, &mut files, &machine, limits.seek_interval_bytes)?;
        let mut memtable = Memtable::default();
        for frame in files.unsealed().iter().flat_map(|segment| segment.frames()) {
            memtable.insert(&frame?);
        }
        let memory = Memory::new(Arc::new(files), machine, memtable);
        folder.budget.handle_committed(memory.needs());
        Ok(Self(Arc::new(Shared {
            maintainer: Mutex::default(),
            scrubbed: Mutex::default(),
            committer: Mutex::default(),
            rows: Mutex::new(rows),
            snapshots: Mutex::default(),
            offers: Mutex::default(),
            is_accepted: AtomicBool::new(false),
            has_lacked_space: AtomicBool::new(false),
            memory: MemoryLock::new(memory),
            exports: Mutex::default(),
            lost: Mutex::default(),
            cache: NodeCache::new(&limits),
            listings: Mutex::default(),
            pins: Mutex::new(Floors::flat(u64::MAX)),
            folder,
            limits,
            fitting_log_bytes: OnceLock::new(),
        })))
    }

    pub fn head(&self) -> Head {
        self.overview(|head, _, _, _| head.clone())
    }

    pub fn status(&self) -> Status {
        self.overview(|head, files, unwritten_bytes, _| self.status_at(head, files, unwritten_bytes))
    }

    fn status_at(&self, head: &Head, files: &Files, unwritten_bytes: u64) -> Status {
        let lost = self.0.lost.lock();
        let is_lost = |hole: &Range<u64>| lost.iter().any(|it| it.start <= hole.start && hole.end <= it.end);
        Status {
            first: files.bounds.first,
            oldest: files.log.first().map_or(files.head.position + 1, |segment| segment.start()),
            position: head.position,
            slot: head.slot,
            durable_slot: files.head.slot,
            cluster_version: files.cluster_version,
            whole_to: files.holes().next().map_or(files.head.position, |hole| hole.start.saturating_sub(1)),
            missing: files.holes().map(|hole| hole.end - hole.start).sum(),
            lost: files.holes().filter(is_lost).map(|hole| hole.end - hole.start).sum(),
            log_bytes: files.log_bytes(),
            kept_bytes: files.retained_log_bytes(),
            retained_bytes: self.retained_bytes(),
            disk_bytes: files.all().map(|(_, bytes)| bytes).sum(),
            unwritten_bytes,
        }
    }

    /// The retained positions that await a [`Backfill`], oldest first.
    pub fn holes(&self) -> Vec<Range<u64>> {
        self.0.memory.read().files.holes().collect()
    }

    /// Looks at the request IDs, leases, rights and quotas. Be brief: applying waits meanwhile.
    pub fn with_machine<T>(&self, look: impl FnOnce(&Machine) -> T) -> Result<T> {
        Ok(look(&self.memory()?.machine))
    }

    fn memory(&self) -> Result<RwLockReadGuard<'_, Memory>> {
        let memory = match cached::is_cached_only() {
            true if self.is_applying_long_slot() => return Err(cached::miss()),
            true => self.0.memory.try_read_for(limits::CACHED_LOCK_WAIT_MAX).ok_or_else(cached::miss)?,
            false => self.0.memory.read(),
        };
        memory.check()?;
        Ok(memory)
    }

    fn files(&self) -> Result<Arc<Files>> {
        Ok(Arc::clone(&self.memory()?.files))
    }

    /// Brings the row table up to the head, and runs `also` at that same instant.
    fn sync_rows<T>(
        &self,
        also: impl FnOnce(&mut Memory) -> T,
    ) -> Result<(MutexGuard<'_, RowTable>, Head, T)> {
        let mut table = self.0.rows.lock();
        let mut memory = self.0.memory.write();
        memory.check()?;
        let (changes, head, result) = (memory.machine.take_changes(), memory.head.clone(), also(&mut memory));
        drop(memory);
        table.apply(changes, head.slot, self.0.limits.deleted_rows_max);
        Ok((table, head, result))
    }

    fn fail(&self, error: &Error) {
        if !matches!(error, Error::OutOfSpace) && !cached::is_miss(error) {
            self.0.memory.write().failure.get_or_insert_with(|| error.clone());
        }
    }

    /// Runs `work`, and fails the store if it fails.
    fn watch<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        work().inspect_err(|error| self.fail(error))
    }

    fn watch_read<T>(&self, work: impl FnOnce() -> Result<T, ReadError>) -> Result<T, ReadError> {
        work().inspect_err(|error| {
            if let ReadError::Failed(error) = error {
                self.fail(error);
            }
        })
    }
}
