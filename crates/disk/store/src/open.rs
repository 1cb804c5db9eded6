//! Creates a store, or opens an existing one and rebuilds its memory from the files.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use parking_lot::Mutex;
use quorumline_disk::Disk;
use quorumline_state::Machine;
use quorumline_version::ClusterVersion;

use super::blocks::Folder;
use super::error::{Error, Result};
use super::files::{Files, Manifest};
use super::head::Head;
use super::index::{Memtable, NodeCache};
use super::limits::Limits;
use super::log_size::LogSize;
use super::memory::Memory;
use super::memory_lock::MemoryLock;
use super::retention::Floors;
use super::rows::RowTable;
use super::salvage::Salvaged;
use super::{Shared, Store, migrate, whole};

impl Store {
    /// Makes an empty store that stands at `slot`, in place of any that the disk holds. That one goes first if there is no space for both.
    pub fn create(disk: Arc<dyn Disk>, limits: Limits, slot: u64, checkpoint: Bytes) -> Result<Self> {
        Self::create_with(Machine::new(limits.machine), None, Folder::new(disk)?, limits, slot, checkpoint)
    }

    /// Like [`Self::create`], for a founder of a new cluster. It begins at the newest cluster version that this release
    /// supports.
    pub fn found(disk: Arc<dyn Disk>, limits: Limits, slot: u64, checkpoint: Bytes) -> Result<Self> {
        Self::found_at(quorumline_version::supported().newest, disk, limits, slot, checkpoint)
    }

    /// Like [`Self::found`], as the release that brought `version` does it.
    pub fn found_at(
        version: ClusterVersion,
        disk: Arc<dyn Disk>,
        limits: Limits,
        slot: u64,
        checkpoint: Bytes,
    ) -> Result<Self> {
        let mut machine = Machine::new(limits.machine);
        machine.adopt_cluster_version(version)?;
        Self::create_with(machine, None, Folder::new(disk)?, limits, slot, checkpoint)
    }

    pub(super) fn create_with(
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

    pub(super) fn load(folder: Folder, limits: Limits, mut files: Files) -> Result<Self> {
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
        let log_size = LogSize::new(&machine, &limits);
        let memory = Memory::new(Arc::new(files), machine, memtable);
        folder.budget.handle_committed(memory.needs());
        Ok(Self(Arc::new(Shared {
            applying: Mutex::default(),
            maintainer: Mutex::default(),
            scrubbed: Mutex::default(),
            committer: Mutex::default(),
            rows: Mutex::new(rows),
            snapshots: Mutex::default(),
            offers: Mutex::default(),
            is_accepted: AtomicBool::new(false),
            has_lacked_space: AtomicBool::new(false),
            has_spare_memory: AtomicBool::new(false),
            succeeded_at: Default::default(),
            memory: MemoryLock::new(memory),
            exports: Mutex::default(),
            unfilled: Mutex::default(),
            cache: NodeCache::new(&limits).into(),
            helpers: Default::default(),
            listings: Mutex::default(),
            pins: Mutex::new(Floors::flat(u64::MAX)),
            folder,
            limits,
            log_size,
        })))
    }
}
