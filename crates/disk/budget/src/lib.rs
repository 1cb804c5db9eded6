//! The disk budget. The WAL and the store share one file system, and pay for each write before they make it.
//!
//! Two parts of the file system's free space are reserved. The rest is what [`FreeSpace`] reports:
//!
//! ```text
//! space = free − promised − workspace
//! ```
//!
//! - *Promised* space is what the next checkpoint may write, since applying a slot changes only memory.
//! - *Workspace* is the largest copy that maintenance may have to make before it can remove a file: one segment, or the
//!   whole index. It also covers the deletes that the end of every lease would write.
//!
//! Each [`Purpose`] stops at its own *threshold* of space. Work that frees space has the lowest thresholds, so it can go on
//! when all else has stopped. Thresholds and file sizes are multiples of a *unit*, which follows the space that this
//! replica can have, and so shrinks when other programs take some:
//!
//! ```text
//! capacity = free + the replica's own files
//! unit     = min(capacity / 2, 512 MiB + capacity / 32) / 16
//! ```
//!
//! The unit is smaller on a file system that would otherwise be low without any keys.
//!
//! The file system can still refuse a write that the budget has allowed. `refusal` deals with that.

mod held;
mod refusal;
#[cfg(test)]
mod tests;

use std::fmt;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::{Mutex, RwLock};
use quorumline_disk::{Disk, File};
use serde::{Deserialize, Serialize};

use self::held::Held;

/// The default reserve, below which a disk is low, is this many units.
pub const RESERVE_UNITS: u64 = 16;
/// A backfill may go this far into the reserve, so that a disk can get back all that a peer's of the same size holds.
const BACKFILL_UNITS: u64 = 4;
/// What a small file system without keys has beyond its reserve, its log and its tables.
const KEYLESS_SLACK_UNITS: u64 = 5;
/// What is left of the reserve is still above the threshold of [`Purpose::Administer`].
const LENT_UNITS_MAX: u64 = 5;
/// No write may take the last `unit / SLACK_PER_UNIT` bytes. The file system needs a little for its own metadata, and
/// rounds each file up to whole blocks.
const SLACK_PER_UNIT: u64 = 16;
/// A segment of the log is sealed once it holds this fraction of a unit, if not before.
pub const SEGMENTS_PER_UNIT: u64 = 4;
const RESERVE_BYTES_BASE: u64 = 512 << 20;
/// What the WAL takes under a steady load, on a disk that does not make its segments smaller.
const WAL_BYTES_USUAL: u64 = 64 << 20;
/// The free space of a file system that does not report any. Sums of it cannot overflow.
const UNLIMITED_BYTES: u64 = 1 << 56;

/// What space is wanted for, from the lowest threshold to the highest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Applying a slot to a store that the cluster needs for its majority.
    Apply,
    /// Taking a batch into the WAL.
    Vote,
    /// Admitting an append that stores no value: a delete, or a renewal or a release of a lease.
    Free,
    /// Copying a peer's state, or applying a slot that enough other stores have space for.
    CatchUp,
    /// Admitting an operator's change of rights or quotas.
    Administer,
    /// Admitting any other append.
    Grow,
}

/// One disk's free space, less what is reserved. Replicas send this to each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FreeSpace {
    pub bytes: u64,
    pub unit: u64,
    /// The threshold of [`Purpose::Grow`]. It is a little higher while the disk is low, so that a disk near it does not flap.
    pub reserve: u64,
}

impl FreeSpace {
    pub fn threshold(&self, purpose: Purpose) -> u64 {
        match purpose {
            Purpose::Apply => self.unit / 4,
            Purpose::Vote => self.unit / 2,
            Purpose::Free => self.unit,
            Purpose::CatchUp => self.unit.saturating_mul(6),
            Purpose::Administer => self.unit.saturating_mul(10),
            Purpose::Grow => self.reserve,
        }
    }

    /// How much may be spent on this purpose.
    pub fn spare(&self, purpose: Purpose) -> u64 {
        self.bytes.saturating_sub(self.threshold(purpose))
    }

    pub fn is_low(&self) -> bool {
        self.spare(Purpose::Grow) == 0
    }
}

/// The budget at one instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Balance {
    pub free_space: FreeSpace,
    pub free_bytes: u64,
    /// The free space plus the unused workspace.
    pub unpromised_bytes: u64,
    pub capacity_bytes: u64,
    /// The unit that this replica would have if no other program used the file system.
    pub unit_max: u64,
    pub wal_bytes: u64,
    /// Whether the file system says how much is free.
    pub is_limited: bool,
    /// Whether the file system has refused a write, and still would. The free space then counts as zero.
    pub is_refusing: bool,
    /// How many such refusals have ended.
    pub refusals_ended: u64,
    /// About how much space a copy of this store's keys would take from another replica.
    pub state_bytes: u64,
    /// The store's files without a copy that is under way, and its live keys and values.
    pub installed_bytes: u64,
    /// The files that a catch-up has yet to install, or that a repair has kept for it.
    pub staged_bytes: u64,
    pub live_bytes: u64,
    /// How much may be spent on fetching the old log.
    pub backfill_bytes: u64,
    /// Whether the disk is low or nearly so. The store then frees any garbage that it finds outside its retained log.
    pub is_short: bool,
    /// How much can be written before it is.
    pub ample_bytes: u64,
}

impl Balance {
    /// Whether something other than this replica has taken the last of the disk. Its own writes always leave a little.
    pub fn is_crowded_out(&self) -> bool {
        self.free_bytes < self.free_space.unit / SLACK_PER_UNIT
    }
}

fn unit_of(capacity: u64) -> u64 {
    (capacity / 2).min(RESERVE_BYTES_BASE + capacity / 32) / RESERVE_UNITS
}

fn usual_wal_bytes(unit: u64) -> u64 {
    WAL_BYTES_USUAL.min(6 * unit)
}

/// The longest log that does not by itself make a file system of this size short of space.
pub fn log_bytes_fitting(size_bytes: u64) -> u64 {
    let unit = unit_of(size_bytes);
    (size_bytes - RESERVE_UNITS * unit - usual_wal_bytes(unit)) / 3 * 2
}

/// The store's use of disk space, which it reports after each change.
#[derive(Clone, Copy, Debug, Default)]
pub struct StoreNeeds {
    pub file_bytes: u64,
    /// The part of `file_bytes` that is the log.
    pub log_bytes: u64,
    /// The whole requests that the log would have without its oldest segment.
    pub trimmed_log_bytes: u64,
    /// The part that is the table of request IDs.
    pub request_bytes: u64,
    /// The part that a catch-up has yet to install.
    pub staged_bytes: u64,
    pub live_bytes: u64,
    pub promised: u64,
    pub workspace: u64,
    pub state_bytes: u64,
}

/// Who makes a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spender {
    /// A checkpoint spends promised space, so the budget never refuses it halfway.
    Checkpoint,
    /// Maintenance may use the workspace.
    Maintenance,
    /// The replica stops taking batches at [`Purpose::Vote`], so what it has taken and its votes may use all the rest.
    Wal,
    Transfer(Purpose),
    /// A backfill may use [`Balance::backfill_bytes`].
    Backfill,
}

/// Measures the free space of the file system. It may block, and gives `None` if the file system does not say.
pub type Gauge = Box<dyn Fn() -> Option<u64> + Send + Sync>;

/// A handle to one replica's budget. Clones share it. It is unlimited until it is told what to [watch](Self::watch).
#[derive(Clone, Default)]
pub struct Budget(Arc<Shared>);

#[derive(Default)]
struct Shared {
    gauge: OnceLock<Gauge>,
    held: RwLock<Held>,
    /// The store's disk, to ask about inodes.
    disk: Option<Weak<dyn Disk>>,
    accounts: Mutex<Accounts>,
}

#[derive(Debug, Default)]
struct Accounts {
    reserve_min: u64,
    /// The size of the file system, and how much log is to be kept on it.
    size_bytes: u64,
    retained_bytes: u64,
    /// The last measurement, less all that has been paid since.
    free: Option<u64>,
    /// All that was ever paid, and the part of it that has been written.
    paid: u64,
    settled: u64,
    wal_bytes: u64,
    /// What is on its way to the WAL.
    unsynced: u64,
    store: StoreNeeds,
    /// What the checkpoint that is under way has written.
    checkpointed: u64,
    /// What the job of maintenance that is under way has written.
    drafted: u64,
    /// A cap on the reported free space while that job replaces its inputs, since the figures are inconsistent
    /// meanwhile.
    free_space_max: Option<u64>,
    is_low: bool,
    lacks_inodes: bool,
    is_store_needed: bool,
    refusal: Option<Refusal>,
    refusals_ended: u64,
}

impl Accounts {
    fn free(&self) -> u64 {
        self.free.unwrap_or(UNLIMITED_BYTES)
    }

    /// While the file system refuses writes, its free space is of no use.
    fn usable(&self) -> u64 {
        if self.refusal.is_some() { 0 } else { self.free() }
    }

    fn promised(&self) -> u64 {
        self.store.promised.saturating_sub(self.checkpointed)
    }

    /// How much a catch-up may spend. It may go below its threshold by the size of the WAL that it will free, which is
    /// all but the last segment. If the cluster needs this store, the catch-up leaves only enough for deletes.
    fn spare_for_catch_up(&self, free_space: &FreeSpace) -> u64 {
        let left = if self.is_store_needed {
            free_space.threshold(Purpose::Free) + free_space.unit
        } else {
            free_space.threshold(Purpose::CatchUp)
        };
        let freed = self.wal_bytes.saturating_sub(free_space.unit);
        (free_space.bytes + freed).saturating_sub(left).min(free_space.spare(Purpose::Apply))
    }

    /// The unit if no other program used the file system. Deleting the keys must make room, so the reserve and some slack for
    /// the WAL, the workspace and the margin must fit beside what no delete frees. That is the log, and the request IDs with
    /// their next version.
    fn unit_max(&self, capacity: u64) -> u64 {
        let size = capacity.max(self.size_bytes);
        let room = size.saturating_sub(self.retained_bytes).saturating_sub(2 * self.store.request_bytes);
        let slack = WAL_BYTES_USUAL.min(room / (RESERVE_UNITS + KEYLESS_SLACK_UNITS) * KEYLESS_SLACK_UNITS);
        ((room - slack) / RESERVE_UNITS).clamp(unit_of(size) / 2, unit_of(size))
    }

    /// The reserve that lets the log grow to its retention, plus half of the default reserve. Deletes go into the log
    /// too, and nothing frees it before then. Space that other programs use is subtracted, since they can give it back.
    fn reserve_for_log(&self, capacity: u64, unit: u64) -> u64 {
        let growth = self.retained_bytes.saturating_sub(self.store.log_bytes);
        (growth + RESERVE_UNITS / 2 * unit).saturating_sub(self.size_bytes.saturating_sub(capacity))
    }

    /// How far the log is beyond its retention and one segment. A large request is trimmed only whole, once later appends
    /// have pushed it out. So a low disk must not wait for this space before it admits them.
    fn overhang(&self, unit: u64) -> u64 {
        self.store.log_bytes.saturating_sub(self.retained_bytes).saturating_sub(unit / SEGMENTS_PER_UNIT)
    }

    /// The part of the reserve that a very large oldest request stands in for, since appends will give that space back. A log
    /// that only waits to be trimmed stands in for nothing.
    fn lent_bytes(&self, unit: u64) -> u64 {
        let is_held = self.store.trimmed_log_bytes < self.retained_bytes;
        if is_held { self.overhang(unit).saturating_sub(2 * unit).min(LENT_UNITS_MAX * unit) } else { 0 }
    }

    fn balance(&self) -> Balance {
        let capacity =
            self.free() + self.wal_bytes + self.store.file_bytes + self.checkpointed + self.drafted;
        let unit_max = self.unit_max(capacity);
        let unit = unit_of(capacity).min(unit_max);
        let fixed_reserve = self.reserve_min.max(RESERVE_UNITS * unit - self.lent_bytes(unit));
        let reserve = fixed_reserve.max(self.reserve_for_log(capacity, unit));
        let margin = usual_wal_bytes(unit) / 3;
        let workspace = self.store.workspace.saturating_sub(self.drafted);
        let bytes = self
            .usable()
            .saturating_sub(self.promised() + workspace)
            .min(self.free_space_max.unwrap_or(u64::MAX));
        Balance {
            free_space: FreeSpace {
                bytes,
                unit,
                // The spare inodes are for deletes, so the disk is low.
                reserve: reserve
                    .saturating_add(if self.is_low { margin.saturating_sub(self.overhang(unit)) } else { 0 })
                    .max(if self.lacks_inodes { capacity } else { 0 }),
            },
            free_bytes: self.free(),
            unpromised_bytes: self.usable().saturating_sub(self.promised()),
            capacity_bytes: capacity,
            unit_max,
            wal_bytes: self.wal_bytes,
            is_limited: self.free.is_some(),
            is_refusing: self.refusal.is_some(),
            refusals_ended: self.refusals_ended,
            state_bytes: self.store.state_bytes,
            staged_bytes: self.store.staged_bytes,
            installed_bytes: self.store.file_bytes - self.store.staged_bytes,
            live_bytes: self.store.live_bytes,
            // A backfill may use the space that is reserved for the log's growth.
            backfill_bytes: bytes.saturating_sub(fixed_reserve - BACKFILL_UNITS * unit),
            is_short: bytes < reserve.saturating_add(2 * margin),
            ample_bytes: bytes.saturating_sub(reserve.saturating_add(2 * margin)),
        }
    }
}

impl Budget {
    pub fn of(disk: &Arc<dyn Disk>) -> Self {
        Self(Arc::new(Shared { disk: Some(Arc::downgrade(disk)), ..Shared::default() }))
    }

    /// Ties the budget to a file system. The reserve is at least `reserve_min`. Only the first call has any effect.
    pub fn watch(&self, gauge: Gauge, reserve_min: u64) {
        if self.0.gauge.set(gauge).is_ok() {
            self.0.accounts.lock().reserve_min = reserve_min;
            self.measure();
        }
    }

    /// Asks the file system again. Call it regularly, since other programs may use the space or give it back.
    pub fn measure(&self) {
        let Some(gauge) = self.0.gauge.get() else { return };
        let lacks_inodes =
            self.0.disk.as_ref().and_then(Weak::upgrade).is_some_and(|disk| disk.lacks_inodes());
        let settled = self.0.accounts.lock().settled;
        let measured = {
            let held = self.0.held.read();
            gauge().map(|free| free.saturating_add(held.bytes))
        };
        let mut accounts = self.0.accounts.lock();
        // The measurement may have missed any write that had not ended when it began.
        accounts.free =
            measured.map(|free| free.min(UNLIMITED_BYTES).saturating_sub(accounts.paid - settled));
        accounts.lacks_inodes = lacks_inodes;
        accounts.is_low = accounts.balance().free_space.is_low();
    }

    /// Takes over the removed files of a discarded store.
    pub fn hold(&self, files: Vec<Arc<dyn File>>) {
        files.into_iter().for_each(|file| self.0.held.write().add(file));
        self.measure();
    }

    /// Closes such files until they hold no more than this.
    pub fn release_down_to(&self, bytes: u64) {
        if self.0.held.read().bytes > bytes {
            self.0.held.write().close_down_to(bytes);
        }
    }

    /// This does no I/O, and waits for none.
    pub fn balance(&self) -> Balance {
        self.0.accounts.lock().balance()
    }

    /// Sets whether a majority with free space needs this store.
    pub fn set_store_needed(&self, is_needed: bool) {
        self.0.accounts.lock().is_store_needed = is_needed;
    }

    /// Says how much is on its way to the WAL. No transfer may take that space.
    pub fn set_unsynced(&self, bytes: u64) {
        self.0.accounts.lock().unsynced = bytes;
    }

    /// Pays for a write, unless there is no space for it. Keep the payment until the write has returned.
    pub fn pay(&self, spender: Spender, bytes: u64) -> Option<Payment<'_>> {
        // Another program may have taken the space a moment ago.
        if self.balance().is_limited {
            self.measure();
        }
        let mut accounts = self.0.accounts.lock();
        let Balance { free_space, backfill_bytes, .. } = accounts.balance();
        let unpromised =
            accounts.usable().saturating_sub(accounts.promised() + free_space.unit / SLACK_PER_UNIT);
        match spender {
            Spender::Checkpoint => accounts.checkpointed += bytes,
            Spender::Maintenance if bytes <= unpromised => accounts.drafted += bytes,
            Spender::Wal if bytes <= unpromised => {}
            Spender::Transfer(purpose) if bytes + accounts.unsynced <= free_space.spare(purpose) => {}
            Spender::Transfer(Purpose::CatchUp)
                if bytes + accounts.unsynced <= accounts.spare_for_catch_up(&free_space) => {}
            Spender::Backfill if bytes + accounts.unsynced <= backfill_bytes => {}
            _ => return None,
        }
        accounts.paid += bytes;
        accounts.free = accounts.free.map(|free| free.saturating_sub(bytes));
        drop(accounts);
        self.release_down_to(unpromised.saturating_sub(bytes));
        Some(Payment { budget: self, bytes })
    }

    /// Whether the promised space is still there. Only another program can have taken it.
    pub fn can_keep_promise(&self) -> bool {
        self.measure();
        let accounts = self.0.accounts.lock();
        accounts.promised() <= accounts.usable()
    }

    pub fn set_retention(&self, size_bytes: u64, retained_bytes: u64) {
        let mut accounts = self.0.accounts.lock();
        (accounts.size_bytes, accounts.retained_bytes) = (size_bytes, retained_bytes);
    }

    pub fn set_wal_bytes(&self, bytes: u64) {
        self.0.accounts.lock().wal_bytes = bytes;
    }

    pub fn set_store_needs(&self, needs: StoreNeeds) {
        self.0.accounts.lock().store = needs;
    }

    /// The store has a new manifest, so its needs take into account all that checkpoints have written.
    pub fn handle_committed(&self, needs: StoreNeeds) {
        let mut accounts = self.0.accounts.lock();
        (accounts.store, accounts.checkpointed) = (needs, 0);
    }

    /// A job of maintenance has written its files, and is about to replace its inputs with them.
    pub fn handle_drafted(&self) {
        let mut accounts = self.0.accounts.lock();
        accounts.free_space_max = Some(accounts.balance().free_space.bytes);
    }

    /// A job of maintenance has ended, and has removed either its inputs or its drafts.
    pub fn handle_tidied(&self) {
        self.handle_drafted();
        self.measure();
        let mut accounts = self.0.accounts.lock();
        (accounts.drafted, accounts.free_space_max) = (0, None);
    }
}

impl fmt::Debug for Budget {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.accounts.lock().fmt(formatter)
    }
}

/// A write that has been paid for and may not have reached the file system yet.
pub struct Payment<'a> {
    budget: &'a Budget,
    bytes: u64,
}

impl Drop for Payment<'_> {
    fn drop(&mut self) {
        self.budget.0.accounts.lock().settled += self.bytes;
    }
}

#[derive(Clone, Debug)]
struct Refusal {
    /// A weak reference, because a disk holds its folder's lock and the budget must not block the replica's next start.
    disk: Weak<dyn Disk>,
    bytes: usize,
}
