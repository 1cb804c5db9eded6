//! The store: the applied log, its keyed view, and the machine that decides what is appended.
//!
//! A value is written once, to the log. The keyed view is an index from keys to positions, and trimming *compacts* a
//! segment down to the entries that are still some key's latest, or part of its history. So the whole state is one
//! sequence of entries in order of position, dense at the new end and sparse at the old:
//!
//! ```text
//!  1                        first          compaction point        checkpoint      head
//!  | compacted | compacted  | log    | log    | log  :  | log (unsealed) | memory  |
//!  | only the keys' latest  | every entry, until it is trimmed                     |
//! ```
//!
//! - `apply` adds slots to `memory`, and may `look_ahead` on borrowed threads. `read`, `keys`, `unordered`, `streams` and `timeline` answer from memory and files
//!   together. What they need of `recent`, the `tail` and the `overview` does not wait for a slot.
//! - `point` turns a position, a revision or a time into a point between two requests, from the records in `boundaries`.
//! - `retention` says how much of the keys' past is kept, and `liveness` which entries that leaves.
//! - `maintenance` writes checkpoints, compacts and scrubs. It writes `files`, `index` and `rows`, which are all made
//!   of `blocks`.
//! - `retained` says how much of the log is kept, and `space` what all of that needs of the disk's budget.
//! - `transfer` catches up from peers, and `backup` copies the store to a stream and back.
//! - `mirror` fills a follower's store, which is given entries rather than commands and may have gaps.
//! - `migrate` converts the stores of earlier releases, and `undelimited` reads what that leaves of their batches.
//! - `salvage` keeps the sound files of a damaged store, and `whole` notes that a repair has ended.
//!
//! The store has no threads, clock or randomness. Every call blocks, and any may run beside any other,
//! except that nothing may be applied while a [`CatchUp`] is under way. Applying
//! never writes to the disk or waits for a call that does. After a crash the store stands at its last
//! checkpoint, and the consensus hands it the later slots again.

mod apply;
mod backup;
mod blocks;
mod boundaries;
mod cached;
mod cost;
mod emptied;
mod error;
mod file_sizes;
mod files;
mod head;
mod index;
mod key_range;
mod keys;
mod later_writes;
mod limits;
mod liveness;
mod log_size;
mod look_ahead;
mod lookups;
mod maintenance;
mod memory;
mod memory_lock;
mod migrate;
mod mirror;
mod open;
mod overview;
mod owners;
mod point;
mod purge_pass;
mod read;
mod recent;
mod retained;
mod retention;
mod rows;
mod salvage;
mod space;
mod streams;
mod tail;
mod timeline;
mod transfer;
mod undelimited;
mod undo;
mod unordered;
mod waits;
mod whole;

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::{Mutex, MutexGuard, RwLockReadGuard};
use quorumline_state::Machine;
use quorumline_version::ClusterVersion;

pub use self::backup::{
    BackupContents, Export, Origin, Trailer, backup_head, verify_backup, write_doubts, write_guesses,
};
use self::blocks::Folder;
pub use self::blocks::{POSITION_END, is_numbered_file};
use self::error::Result;
pub use self::error::{Error, ReadError};
use self::files::Files;
pub use self::files::{MANIFEST_NAME, peek_manifest};
pub use self::head::Head;
use self::index::NodeCache;
pub use self::key_range::Keys;
pub use self::keys::{Found, Hold, Query};
pub use self::limits::Limits;
use self::log_size::LogSize;
use self::look_ahead::Helpers;
pub use self::maintenance::DamagedPurge;
use self::maintenance::{Committer, Maintainer, Scrubbed};
use self::memory::Memory;
use self::memory_lock::MemoryLock;
pub use self::mirror::Rebuild;
pub use self::owners::on_behalf_of;
pub use self::point::{Point, ReadAt, RequestEnd};
pub use self::read::Page;
pub use self::retention::ListingNews;
use self::retention::{Floors, Listings};
use self::rows::RowTable;
pub use self::space::{cost_of, cost_of_allowance};
pub use self::timeline::Moment;
pub use self::transfer::{Backfill, CatchUp, Progress, Regain, Request, Transfer};
use self::transfer::{Offers, Snapshots, Unfilled};
pub use self::unordered::Scan;
pub use self::waits::{Wait, with_waits_watched};
pub use cached::if_cached;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    /// The first position that has not been trimmed.
    pub first: u64,
    /// The first position that the store holds. It is below `first` if there are entries before a gap that no peer
    /// could fill, and above it until a backfill has ended.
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
    /// The last of them that can be expected from a peer, or 0.
    pub awaited_to: u64,
    /// How much of the log it holds after that position.
    pub bytes_after_awaited: u64,
    /// Where its history begins, if that [is short](Store::is_history_short), or else 0.
    pub lacks_history_to: u64,
    /// The size of the values that the whole uncompacted history has beyond the present ones.
    pub uncompacted_bytes: u64,
    pub log_bytes: u64,
    /// The size of the whole requests from `first` on, which is what counts towards the retention.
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
    /// Whoever holds this keeps the head where it is, and no reader out.
    applying: Mutex<()>,
    maintainer: Mutex<Maintainer>,
    scrubbed: Mutex<Scrubbed>,
    committer: Mutex<Committer>,
    rows: Mutex<RowTable>,
    snapshots: Mutex<Snapshots>,
    offers: Mutex<Offers>,
    memory: MemoryLock,
    /// The files of the backups that are under way.
    exports: Mutex<Vec<Weak<Files>>>,
    unfilled: Mutex<Unfilled>,
    /// See [`Store::is_accepted`].
    is_accepted: AtomicBool,
    /// The last catch-up that ended by itself ran out of space.
    has_lacked_space: AtomicBool,
    /// See [`Store::set_spare_memory`].
    has_spare_memory: AtomicBool,
    /// See [`Store::succeeded_at`].
    succeeded_at: AtomicU64,
    cache: Arc<NodeCache>,
    helpers: OnceLock<Helpers>,
    listings: Mutex<Listings>,
    /// See [`Store::pin_history`].
    pins: Mutex<Floors>,
    folder: Folder,
    limits: Limits,
    log_size: LogSize,
}

impl Store {
    pub fn head(&self) -> Head {
        self.overview(|head, _, _, _| head.clone())
    }

    pub fn status(&self) -> Status {
        self.overview(|head, files, unwritten_bytes, _| self.status_at(head, files, unwritten_bytes))
    }

    fn status_at(&self, head: &Head, files: &Files, unwritten_bytes: u64) -> Status {
        let Unfilled { lost, trimmed } = &*self.0.unfilled.lock();
        let is_among = |hole: &Range<u64>, all: &[Range<u64>]| {
            all.iter().any(|it| it.start <= hole.start && hole.end <= it.end)
        };
        let is_lost = |hole: &Range<u64>| is_among(hole, lost);
        let awaited = files.holes().filter(|hole| !is_lost(hole) && !is_among(hole, trimmed));
        let awaited_to = awaited.last().map_or(0, |hole| hole.end - 1);
        Status {
            first: files.bounds.first,
            oldest: files.log.first().map_or(files.head.position + 1, |segment| segment.start()),
            position: head.position,
            slot: head.slot,
            durable_slot: files.head.slot,
            cluster_version: files.cluster_version.max(ClusterVersion::OLDEST),
            whole_to: files.holes().next().map_or(files.head.position, |hole| hole.start.saturating_sub(1)),
            missing: files.holes().map(|hole| hole.end - hole.start).sum(),
            lost: files.holes().filter(is_lost).map(|hole| hole.end - hole.start).sum(),
            awaited_to,
            bytes_after_awaited: files.log_bytes_from(awaited_to + 1),
            lacks_history_to: self.lacks_history_to(files),
            uncompacted_bytes: self.0.memory.overview.read_recursive().summary.uncompacted_bytes,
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
        self.with_recent(|recent| Arc::clone(&recent.files))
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
        table.move_to(&head, changes, &self.0.limits);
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
