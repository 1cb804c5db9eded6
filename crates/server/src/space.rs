//! Refusing growth before the disks are full, so that the replicas keep running and keys can be deleted.
//!
//! Quotas cannot do this alone: they are the same everywhere and count only live keys, while disks
//! differ and also hold the log, garbage, and whatever else shares the file system.
//!
//! A replica's disk is *low* when less than `storage.reserved_bytes` of it is free. Each replica reports
//! that through the log. Appends that store a value are refused, at the client port and before they reach
//! any disk, while too few voters with room are left to make a majority. A minority of low disks stops
//! nothing, just as a minority of dead replicas does not.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use nix::sys::statvfs::statvfs;
use tracing::{info, warn};

use crate::config::Config;
use crate::limits::{RESERVED_BYTES_DEFAULT, RETAINED_BYTES_MIN, SMALL_APPEND_BYTES_MAX, WAL_BYTES_USUAL};

/// What this replica knows of its own free space, and whether the cluster takes growth.
pub struct Space {
    folder: PathBuf,
    reserved_bytes: u64,
    /// Less what the Store has yet to write. `u64::MAX` if the file system does not say.
    free_bytes: AtomicU64,
    is_low: AtomicBool,
    is_refusing: AtomicBool,
    /// The bytes of growth that this replica has taken and not yet answered.
    in_flight_bytes: AtomicU64,
}

/// Why an append that stores a value is not taken.
#[derive(Debug, PartialEq, Eq)]
pub enum Refusal {
    DisksFull,
    /// So much is in flight that it could fill a disk before any report of that arrived.
    TooMuchInFlight,
}

/// Counts an append as in flight until it is dropped.
pub struct InFlight(Arc<Space>, u64);

/// One voter, as the rule for refusing sees it.
#[derive(Clone, Copy)]
pub struct Voter {
    pub is_live: bool,
    pub is_low: bool,
}

impl Space {
    pub fn new(config: &Config) -> Self {
        let total_bytes = measure(&config.data_dir).map_or(u64::MAX, |(total, _)| total);
        Self {
            folder: config.data_dir.clone(),
            reserved_bytes: reserved_bytes(config, total_bytes),
            free_bytes: AtomicU64::new(u64::MAX),
            is_low: AtomicBool::new(false),
            is_refusing: AtomicBool::new(false),
            in_flight_bytes: AtomicU64::new(0),
        }
    }

    /// Asks the file system again, which may block.
    pub fn refresh(&self, unwritten_bytes: u64) {
        let free_bytes =
            measure(&self.folder).map_or(u64::MAX, |(_, free)| free.saturating_sub(unwritten_bytes));
        self.free_bytes.store(free_bytes, Relaxed);
        // The margin keeps a disk that hovers at its reserve from reporting a change at every look.
        let margin = if self.is_low() { self.reserved_bytes / 8 } else { 0 };
        let is_low = free_bytes < self.reserved_bytes.saturating_add(margin);
        match (self.is_low.swap(is_low, Relaxed), is_low) {
            (false, true) => {
                warn!(free_bytes, reserved_bytes = self.reserved_bytes, "the disk is nearly full")
            }
            (true, false) => info!(free_bytes, "the disk has room again"),
            _ => {}
        }
    }

    pub fn free_bytes(&self) -> u64 {
        self.free_bytes.load(Relaxed)
    }

    pub fn is_low(&self) -> bool {
        self.is_low.load(Relaxed)
    }

    pub fn is_refusing(&self) -> bool {
        self.is_refusing.load(Relaxed)
    }

    pub fn handle_voters(&self, voters: &[Voter]) {
        self.is_refusing.store(must_refuse(voters), Relaxed);
    }

    /// Takes an append that stores a value, if there is room for it.
    ///
    /// What is in flight lands on every disk twice, in the WAL and in the Store, and every voter may be
    /// taking as much. So each has at most `free / (4 × voters)` in flight, which fills half of what is
    /// free. Large appends get half of that, so that they do not crowd out small ones.
    pub fn admit(self: &Arc<Self>, bytes: usize, voters: usize) -> Result<InFlight, Refusal> {
        if self.is_refusing() {
            return Err(Refusal::DisksFull);
        }
        let parts = voters.max(1) as u64 * if bytes > SMALL_APPEND_BYTES_MAX { 8 } else { 4 };
        let ahead = self.in_flight_bytes.fetch_add(bytes as u64, Relaxed);
        let in_flight = InFlight(Arc::clone(self), bytes as u64);
        if ahead <= self.free_bytes() / parts { Ok(in_flight) } else { Err(Refusal::TooMuchInFlight) }
    }
}

impl Drop for InFlight {
    fn drop(&mut self) {
        self.0.in_flight_bytes.fetch_sub(self.1, Relaxed);
    }
}

/// Whether losing the voters whose disks are low would cost the majority.
fn must_refuse(voters: &[Voter]) -> bool {
    let is_majority = |counts: fn(&&Voter) -> bool| 2 * voters.iter().filter(counts).count() > voters.len();
    // A replica that is cut off takes the others for dead, and must not blame the disks for that.
    match is_majority(|voter| voter.is_live) {
        true => !is_majority(|voter| voter.is_live && !voter.is_low),
        false => !voters.is_empty() && !is_majority(|voter| !voter.is_low),
    }
}

/// How much of the log to keep: `storage.retained_bytes`, unless that alone would make the disk low.
///
/// Deleted values leave the disk only once the log has been trimmed past them. A log that filled the disk
/// before it was ever trimmed would therefore refuse growth for good, however many keys were deleted.
pub fn retained_bytes(config: &Config) -> u64 {
    let wanted = config.storage.retained_bytes;
    let Ok((total_bytes, _)) = measure(&config.data_dir) else { return wanted };
    let usable =
        total_bytes.saturating_sub(reserved_bytes(config, total_bytes).saturating_add(WAL_BYTES_USUAL));
    let fitting = (usable / 3 * 2).max(RETAINED_BYTES_MIN);
    if fitting < wanted {
        warn!(
            wanted,
            fitting, "the disk is too small for `storage.retained_bytes`, so less of the log is kept"
        );
    }
    wanted.min(fitting)
}

fn reserved_bytes(config: &Config, total_bytes: u64) -> u64 {
    config.storage.reserved_bytes.unwrap_or(RESERVED_BYTES_DEFAULT.min(total_bytes / 2))
}

/// The size of the folder's file system, and how much of it an ordinary user can still write.
fn measure(folder: &Path) -> io::Result<(u64, u64)> {
    let stats = statvfs(folder)?;
    #[allow(clippy::useless_conversion, reason = "these types are narrower on some systems")]
    let [unit, total, free] =
        [stats.fragment_size().into(), stats.blocks().into(), stats.blocks_available().into()];
    match total {
        0 => Err(io::ErrorKind::Unsupported.into()),
        _ => Ok((u64::saturating_mul(total, unit), u64::saturating_mul(free, unit))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growth_is_refused_only_when_the_majority_needs_a_low_disk() {
        // Each voter is well (w), low (l), dead (d), or dead after it was low (x).
        let voter = |state| Voter { is_live: "wl".contains(state), is_low: "lx".contains(state) };
        let refuses = |states: &str| must_refuse(&states.chars().map(voter).collect::<Vec<_>>());
        for states in ["", "w", "wwl", "wwx", "wdd", "ldd", "wwwwlll", "wwwwddl"] {
            assert!(!refuses(states), "{states}");
        }
        for states in ["l", "wll", "wld", "lxd", "wwwllll", "wwwlddd"] {
            assert!(refuses(states), "{states}");
        }
    }
}
