//! Starts a replica from its open files.

use std::io;
use std::time::Duration;

use quorumline_replica::consensus::{DiskId, Malformed, Start};
use quorumline_replica::{Anchor, Findings, Replica};
use quorumline_store::{self as store, Store};
use quorumline_wal::Wal;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The WAL's records do not decode, or contradict each other.
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error(transparent)]
    Wal(io::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Store(#[from] store::Error),
}

/// Replays the WAL, and tells the replica how far its store can be trusted.
///
/// `start` needs only the WAL's first records. `remembered` is what the host knows of earlier incarnations, and this adds
/// what the store and the anchor show.
pub fn start<T>(
    now: Duration,
    start: Start,
    (wal, anchor, store): (&Wal, &mut Anchor, &Store),
    remembered: Findings,
) -> Result<Replica<T>, StartError> {
    let read_from = |number| wal.read_from(number).map_err(StartError::Wal);
    let mut replica = Replica::start_in_parts(start, store.budget().clone(), now, read_from)?;

    // No crash can take from a store a slot that it had synced.
    let durable_slot = store.status().durable_slot;
    let has_gone_back = durable_slot < anchor.store_slot();
    if has_gone_back {
        tracing::warn!(
            "the Store lacks slots that it had synced, or has no anchor to show otherwise, so no read is answered until \
             it has caught up"
        );
        store.forget_whole()?;
    }
    anchor.handle_stored(durable_slot, false)?;
    replica.handle_findings(Findings {
        has_gone_back,
        log_time_ms: store.with_machine(|machine| machine.revisions().time_ms)?,
        whole_under: store.whole_under()?.map(DiskId).or(remembered.whole_under),
        ..remembered
    });
    Ok(replica)
}
