//! What the budget does when the file system refuses a write that it has allowed.
//!
//! The measured free space does not show inodes or a user's quota, and another program can take it at any moment. So
//! after any refusal the budget has no space, until a trial write of the same size succeeds. The writer that was refused
//! undoes its work and waits, exactly as if the budget had refused it.

use std::io;
use std::sync::Arc;

use quorumline_disk::{self as disk, Disk};

use super::{Budget, Refusal};

/// A trial also holds this many files open, which is what a checkpoint and a new WAL segment usually make together.
const TRIAL_FILES: usize = 6;
const TRIAL_NAME: &str = "trial";

impl Refusal {
    fn try_again(&self, disk: &dyn Disk) -> io::Result<()> {
        // A file without a name gives its space back even if we crash.
        let create = |_| disk.create(TRIAL_NAME).and_then(|file| disk.remove(TRIAL_NAME).map(|()| file));
        let files = (0..TRIAL_FILES).map(create).collect::<io::Result<Vec<_>>>()?;
        files[0].write_at(0, &vec![u8::MAX; self.bytes])
    }
}

impl Budget {
    /// Takes the result of creating a file on `disk`, or of writing so many `bytes`. Gives `None` if the disk was full.
    pub fn unless_full<T>(
        &self,
        disk: &Arc<dyn Disk>,
        bytes: usize,
        result: io::Result<T>,
    ) -> io::Result<Option<T>> {
        match result {
            Err(error) if disk::is_full(&error) => {
                self.release_down_to(0);
                let refusal = Refusal { disk: Arc::downgrade(disk), bytes: bytes.max(1) };
                if self.0.accounts.lock().refusal.replace(refusal).is_none() {
                    tracing::warn!(%error, "the file system refuses to write; check its free space, inodes and quotas");
                }
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Ends a refusal if the file system would now take the write.
    pub fn review_refusal(&self) -> io::Result<()> {
        let Some(refusal) = self.0.accounts.lock().refusal.clone() else { return Ok(()) };
        // The disk has been dropped, so the replica is stopping.
        let Some(disk) = refusal.disk.upgrade() else { return Ok(()) };
        self.measure();
        if refusal.bytes as u64 <= self.balance().free_bytes
            && self.unless_full(&disk, refusal.bytes, refusal.try_again(&*disk))?.is_some()
        {
            let mut accounts = self.0.accounts.lock();
            (accounts.refusal, accounts.refusals_ended) = (None, accounts.refusals_ended + 1);
        }
        Ok(())
    }
}
