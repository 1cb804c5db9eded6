//! How the engine's threads stop: all together, and for the first reason given.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use quorumline_storage::store;
use tokio_util::sync::CancellationToken;

/// Why a replica cannot go on as it is.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// Peers can repair this, so the replica sets the Store aside and starts again.
    #[error("the Store is damaged: {0}")]
    StoreDamaged(String),
    #[error(
        "the disk is full ({0}). Nothing acknowledged is lost, and the other replicas carry on. \
         Make room in the data folder's file system, then start this replica again"
    )]
    DiskFull(io::Error),
    #[error(
        "the disk failed ({0}), so this replica stopped before promising anything that it may not have \
         saved. The other replicas carry on. Check the disk and start the replica again; if the disk must \
         be replaced, run `quorumline rejoin` first"
    )]
    DiskFailed(io::Error),
    #[error(transparent)]
    Forked(Forked),
    #[error("{0}")]
    Other(String),
}

/// This replica's log is not the cluster's. It holds the evidence, as a sentence.
#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "this replica's log has forked: {0}. It has stopped, and will not start on this data again. Its clients \
     may have seen entries that the cluster does not have. Move its data folder away and keep it, because \
     a fork means a bug, faulty hardware or an attack. Then run `quorumline rejoin` and start it"
)]
pub struct Forked(pub String);

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded | io::ErrorKind::FileTooLarge => {
                Self::DiskFull(error)
            }
            _ => Self::DiskFailed(error),
        }
    }
}

impl From<store::Error> for Failure {
    fn from(error: store::Error) -> Self {
        match error {
            store::Error::Io(error) => io::Error::new(error.kind(), error).into(),
            store::Error::Damaged { .. } => Self::StoreDamaged(error.to_string()),
            other => Self::Other(other.to_string()),
        }
    }
}

#[derive(Default)]
pub struct Halt {
    is_raised: AtomicBool,
    failure: Mutex<Option<Failure>>,
    for_threads: Condvar,
    for_tasks: CancellationToken,
}

impl Halt {
    pub fn raise(&self, failure: Option<Failure>) {
        let mut first = self.failure.lock();
        *first = first.take().or(failure);
        self.is_raised.store(true, Relaxed);
        self.for_threads.notify_all();
        self.for_tasks.cancel();
    }

    pub fn is_raised(&self) -> bool {
        self.is_raised.load(Relaxed)
    }

    pub async fn raised(&self) {
        self.for_tasks.cancelled().await;
    }

    /// Sleeps, and says whether to go on.
    pub fn sleep(&self, duration: Duration) -> bool {
        self.for_threads.wait_while_for(&mut self.failure.lock(), |_| !self.is_raised(), duration);
        !self.is_raised()
    }

    pub fn take_failure(&self) -> Option<Failure> {
        self.failure.lock().take()
    }
}
