//! Keeps the port's sockets from using up the process's file descriptors.
//!
//! A replica that cannot open a file must stop, and anyone can open a connection. The Store's need is not fixed, since it
//! keeps each of its files open. So we count, and the port gets half of what everything else leaves free, or more
//! if thousands remain.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use nix::sys::resource::{Resource, getrlimit};
use tokio::sync::Notify;
use tracing::warn;

/// However many descriptors are free, no more than this are kept from the port.
const SPARE_MAX: usize = 2048;
/// A connection that was closed to make room keeps its socket until its task has run. For every eight that may be
/// open, one may be closing.
const CLOSING_DIVISOR: usize = 8;

/// The port's sockets, from their `accept` until they are really closed.
#[derive(Clone, Default)]
pub struct Descriptors(Arc<Count>);

#[derive(Default)]
struct Count {
    sockets: AtomicUsize,
    fell: Notify,
}

/// Counts as a socket until it is dropped.
pub struct Counted(Arc<Count>);

impl Descriptors {
    /// Waits until the one task that accepts may open another socket.
    pub async fn take(&self, connections_max: usize) -> Counted {
        while self.0.sockets.load(SeqCst) > connections_max + connections_max / CLOSING_DIVISOR {
            self.0.fell.notified().await;
        }
        self.0.sockets.fetch_add(1, SeqCst);
        Counted(self.0.clone())
    }

    pub fn connections_max(&self, wanted: usize) -> usize {
        let limit = getrlimit(Resource::RLIMIT_NOFILE).ok().and_then(|(soft, _)| usize::try_from(soft).ok());
        // Since Linux 6.2 the folder's size is the count. Listing thousands holds a thread for milliseconds.
        let open = match std::fs::metadata("/proc/self/fd").map_or(0, |folder| folder.len() as usize) {
            0 => std::fs::read_dir("/dev/fd").map_or(0, Iterator::count),
            count => count,
        };
        let others = open.saturating_sub(self.0.sockets.load(SeqCst));
        let free = limit.unwrap_or(usize::MAX).saturating_sub(others);
        (free / 2).max(free.saturating_sub(SPARE_MAX) / (CLOSING_DIVISOR + 1) * CLOSING_DIVISOR).min(wanted)
    }

    pub fn warn_if_few(&self, wanted: usize) {
        let connections = self.connections_max(wanted);
        if connections < wanted {
            warn!(
                "the limit on open files leaves room for {connections} clients' connections, and not \
                 {wanted}; raise the hard limit to {} (`ulimit -n`, or LimitNOFILE in systemd)",
                (2 * wanted).max(65536)
            );
        }
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.sockets.fetch_sub(1, SeqCst);
        self.0.fell.notify_one();
    }
}
