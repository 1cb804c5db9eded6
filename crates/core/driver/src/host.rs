//! What the steps need of whoever runs them.

use std::io;
use std::sync::Arc;

use quorumline_replica::{Anchor, ReplicaStatus};

/// The process around a replica. In the server, several threads share it.
pub trait Host {
    /// The replica's latest status.
    fn status(&self) -> Arc<ReplicaStatus>;

    /// Gives `update` sole use of the anchor.
    fn update_anchor<R>(&self, update: impl FnOnce(&mut Anchor) -> io::Result<R>) -> io::Result<R>;

    /// Runs a call to the WAL that votes wait for. The server times it, to notice a disk that has hung.
    fn watch<R>(&self, call: impl FnOnce() -> R) -> R {
        call()
    }
}
