//! Asks a source for a barrier, and compares its history with the follower's.

use std::sync::atomic::Ordering::Relaxed;

use quorumline_client::Error::FuturePosition;
use quorumline_follower::{Barrier, Error};
use quorumline_state::{Epoch, RIGHTS_PREFIX, Revisions};
use tokio::time::Instant;

use super::handle::Handle;
use super::moves;

/// A source of a release without epochs sends none.
pub fn from_api(epochs: &[quorumline_api::Epoch]) -> Vec<Epoch> {
    match epochs {
        [] => vec![Epoch::START],
        _ => epochs.iter().map(|epoch| Epoch { first: epoch.first, name: epoch.name }).collect(),
    }
}

/// Asks one source for a barrier, or else any. `None` is a refusal that says nothing about the history.
pub async fn ask(
    handle: &Handle,
    source: Option<usize>,
    deadline: Option<Instant>,
) -> Result<Option<Barrier>, Error> {
    if handle.is_superseded() {
        return Ok(None);
    }
    let (position, known) = (handle.store.head().position, handle.known_position());
    // No entry has this key, and every follower keeps it and may read it.
    match handle.upstream.barrier(RIGHTS_PREFIX, position, source, deadline).await {
        Ok(found) if found.position >= known => {
            let revisions = Revisions::of_source(found.revision, found.compacted_revision);
            let barrier = Barrier { revisions, ..Barrier::new(found.position, from_api(&found.epochs)) };
            barrier.check(&handle.store)?;
            handle.check_pending_barrier(&barrier)?;
            if !moves::admit(handle, source, found.moves).await {
                return Ok(None);
            }
            handle.moves.lock().handle_barrier(handle.clock.now());
            handle.is_confirmed.fetch_or(Epoch::at(&barrier.epochs, position).is_some(), Relaxed);
            handle.admitted_position.fetch_max(barrier.position, Relaxed);
            Ok(Some(barrier))
        }
        // Within one history a barrier is never before a position that was known when it was requested.
        Ok(_) | Err(FuturePosition(_)) => Err(Error::OtherHistory { position: known }),
        Err(_) => Ok(None),
    }
}
