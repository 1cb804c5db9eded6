//! Ties a disk budget to the file system of a data folder, and waits for space where a start cannot do without any.

use std::io;
use std::path::Path;

use anyhow::Result;
use nix::sys::statvfs::statvfs;
use quorumline_budget::log_bytes_fitting;
use quorumline_disk::{self as disk, Disk};
use quorumline_store::Store;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tracing::warn;

use crate::limits::CHECKPOINT_INTERVAL;

/// An empty file in the data folder, whose name ends in the largest size that the file system has reported at a start.
const SIZE_PREFIX: &str = "largest-size-";

/// `disk` is the folder at `data_dir`.
pub fn watch(store: &Store, data_dir: &Path, disk: &dyn Disk, reserved_bytes: u64) -> io::Result<()> {
    let (folder, wanted) = (data_dir.to_owned(), store.retained_bytes());
    store.budget().watch(Box::new(move || Some(measure(&folder)?.free_bytes)), reserved_bytes);
    let Some(Measured { size_bytes: present_bytes, .. }) = measure(data_dir) else { return Ok(()) };
    let size_bytes = note_size(disk, present_bytes)?;
    store.fit_retention(size_bytes);
    let fitting = store.retained_bytes();
    if fitting < wanted {
        warn!(
            wanted,
            fitting, size_bytes, "the disk is too small for `retained_bytes`, so less of the log is kept"
        );
    }
    if log_bytes_fitting(present_bytes) < fitting {
        warn!(
            present_bytes,
            size_bytes,
            "the file system is smaller than it was, and too small for the retained log. If it is to stay so, \
             lower `retained_bytes`, or remove `{SIZE_PREFIX}*` from the data folder, and restart"
        );
    }
    Ok(())
}

/// Returns the largest size so far. In a shared pool, as on ZFS, the size falls by whatever others take for a while.
fn note_size(disk: &dyn Disk, size_bytes: u64) -> io::Result<u64> {
    let name = |bytes: u64| format!("{SIZE_PREFIX}{bytes}");
    let noted = disk.list()?.iter().filter_map(|name| name.strip_prefix(SIZE_PREFIX)?.parse().ok()).max();
    let written = match noted {
        Some(noted) if noted >= size_bytes => return Ok(noted),
        Some(noted) => disk.rename(&name(noted), &name(size_bytes)),
        None => disk.create(&name(size_bytes)).map(drop),
    };
    match written {
        // A replica must start on a full disk.
        Err(error) if disk::is_full(&error) => {}
        written => written.and_then(|()| disk.sync())?,
    }
    Ok(size_bytes)
}

/// Repeats a step of a start for as long as it fails on a full disk. Gives `None` if the `signal` ends the wait.
///
/// Repeats a step of the start until the disk has space for it. Only a start that replaces a missing or damaged part
/// needs any.
pub async fn once_there_is_space<T>(
    signal: &CancellationToken,
    mut step: impl FnMut() -> Result<T>,
) -> Result<Option<T>> {
    let mut has_warned = false;
    loop {
        match step() {
            Err(error) if is_full(&error) => {
                if !std::mem::replace(&mut has_warned, true) {
                    warn!(%error, "waiting for room to start; check the data folder's free space, inodes and quotas");
                }
            }
            outcome => return outcome.map(Some),
        }
        if timeout(CHECKPOINT_INTERVAL, signal.cancelled()).await.is_ok() {
            return Ok(None);
        }
    }
}

struct Measured {
    size_bytes: u64,
    /// How much an ordinary user can still write.
    free_bytes: u64,
}

/// The folder's file system, if it says.
fn measure(folder: &Path) -> Option<Measured> {
    let stats = statvfs(folder).ok()?;
    #[allow(clippy::useless_conversion, reason = "these types are narrower on some systems")]
    let [unit, total, free]: [u64; 3] =
        [stats.fragment_size().into(), stats.blocks().into(), stats.blocks_available().into()];
    (total > 0)
        .then(|| Measured { size_bytes: total.saturating_mul(unit), free_bytes: free.saturating_mul(unit) })
}

/// Whether the file system has refused a write for want of bytes, inodes or quota.
pub fn is_full(error: &anyhow::Error) -> bool {
    error.chain().filter_map(|cause| cause.downcast_ref::<io::Error>()).any(disk::is_full)
}
