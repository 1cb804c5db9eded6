//! Ties a replica's disk budget to the file system of its data folder.

use std::path::Path;

use nix::sys::statvfs::statvfs;
use quorumline_storage::budget::Budget;
use tracing::warn;

use crate::config::Config;

pub fn watch(budget: &Budget, config: &Config) {
    let (folder, wanted) = (config.data_dir.clone(), config.storage.retained_bytes);
    budget.watch(Box::new(move || free_bytes(&folder)), config.storage.reserved_bytes.unwrap_or(0));
    let fitting = budget.balance().log_bytes_max;
    if fitting < wanted {
        warn!(
            wanted,
            fitting, "the disk is too small for `storage.retained_bytes`, so less of the log is kept"
        );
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
