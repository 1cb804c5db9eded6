//! Ties a disk budget to the file system of a data folder, and waits for room where a start cannot do without any.

use std::io;
use std::path::Path;
use std::pin::Pin;

use anyhow::Result;
use nix::sys::statvfs::statvfs;
use quorumline_storage::budget::Budget;
use quorumline_storage::disk;
use tokio::time::timeout;
use tracing::warn;

use crate::limits::CHECKPOINT_INTERVAL;

pub fn watch(budget: &Budget, data_dir: &Path, retained_bytes: u64, reserved_bytes: u64) {
    let folder = data_dir.to_owned();
    budget.watch(Box::new(move || free_bytes(&folder)), reserved_bytes);
    let (wanted, fitting) = (retained_bytes, budget.balance().log_bytes_max);
    if fitting < wanted {
        warn!(wanted, fitting, "the disk is too small for `retained_bytes`, so less of the log is kept");
    }
}

/// Repeats a step of a start for as long as it fails on a full disk. Gives `None` if `signalled` ends the wait.
///
/// A start on sound data makes no file. One that replaces a missing or damaged part does.
pub async fn once_there_is_room<T>(
    mut signalled: Pin<&mut impl Future<Output = ()>>,
    mut step: impl FnMut() -> Result<T>,
) -> Result<Option<T>> {
    let mut has_warned = false;
    loop {
        match step() {
            Err(error)
                if error.chain().filter_map(|cause| cause.downcast_ref::<io::Error>()).any(disk::is_full) =>
            {
                if !std::mem::replace(&mut has_warned, true) {
                    warn!(%error, "waiting for room to start; check the data folder's free space, inodes and quotas");
                }
            }
            outcome => return outcome.map(Some),
        }
        if timeout(CHECKPOINT_INTERVAL, &mut signalled).await.is_ok() {
            return Ok(None);
        }
    }
}

/// How much of the folder's file system an ordinary user can still write, if it says.
fn free_bytes(folder: &Path) -> Option<u64> {
    let stats = statvfs(folder).ok()?;
    #[allow(clippy::useless_conversion, reason = "these types are narrower on some systems")]
    let [unit, total, free]: [u64; 3] =
        [stats.fragment_size().into(), stats.blocks().into(), stats.blocks_available().into()];
    (total > 0).then(|| free.saturating_mul(unit))
}
