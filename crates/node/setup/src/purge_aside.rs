//! Getting purged values out of the damaged stores that were set aside.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorumline_disk::RealDisk;
use quorumline_store::{DamagedPurge, Store};

/// After a failure, as of a disk that is full or dead.
const RETRY_AFTER: Duration = Duration::from_secs(10);

/// Carries out a store's purges in one damaged folder, for as long as that exists.
pub struct PurgeAside {
    folder: PathBuf,
    purge: DamagedPurge,
    failed_at: Option<Instant>,
}

impl PurgeAside {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, purge: DamagedPurge::default(), failed_at: None }
    }

    /// Reads at most one file. A failure must not stop the repair, so it is only logged.
    pub fn step(&mut self, store: &Store) {
        if self.failed_at.is_some_and(|at| at.elapsed() < RETRY_AFTER) || !self.folder.exists() {
            return;
        }
        if let Err(error) = self.purge.step(store, || Ok(Arc::new(RealDisk::lock(&self.folder)?))) {
            tracing::warn!(%error, folder = %self.folder.display(), "cannot erase purged values from damaged data yet");
            self.failed_at = Some(Instant::now());
        }
    }
}
