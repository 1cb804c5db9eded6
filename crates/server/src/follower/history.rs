//! Keeps a follower away from sources that have another history, such as a staging copy of the cluster.
//!
//! A difference does not show which side is the copy. So the follower takes nothing from such a source, shuns it for a
//! while and goes on with the others. It stops only when all of its sources differ from it.
//!
//! An append cannot be taken back, so it is forwarded only over a connection that has been checked.

use std::sync::atomic::Ordering::Relaxed;

use futures::future::select_all;
use quorumline_client::Error::FuturePosition;
use quorumline_follower::{Barrier, Error, Standing};
use quorumline_state::{Epoch, RIGHTS_PREFIX};
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use super::handle::Handle;
use crate::limits::{PROOF_INTERVAL, SHUN_TIME, SOURCE_CHECK_INTERVAL};
use crate::service::Position;

/// A source of a release without epochs sends none.
pub fn from_api(epochs: &[quorumline_api::Epoch]) -> Vec<Epoch> {
    match epochs {
        [] => vec![Epoch::UNNAMED],
        _ => epochs.iter().map(|epoch| Epoch { first: epoch.first, name: epoch.name }).collect(),
    }
}

/// A barrier of the copy's history that includes every append acknowledged before the call. It waits through any outage.
pub async fn barrier(handle: &Handle) -> Option<Barrier> {
    let began = Instant::now();
    let barrier = ask(handle, None).await.inspect_err(|_| handle.doubt.notify_waiters()).ok()??;
    *handle.barrier_wait.lock() = began.elapsed();
    Some(barrier)
}

/// Returns `Some` once the copy holds every append that was acknowledged before the call.
pub async fn pass_barrier(handle: &Handle, copied: &Position) -> Option<()> {
    let barrier = barrier(handle).await?;
    // If the copy goes on with another history, it may never get there.
    loop {
        let has_reached = timeout(PROOF_INTERVAL, copied.reached(barrier.position)).await.is_ok();
        match barrier.check(&handle.store).ok()? {
            Standing::Unknown => return None,
            Standing::Passed if has_reached => return Some(()),
            Standing::Passed | Standing::Behind => {}
        }
    }
}

/// Asks one source for a barrier, or else any. `None` is a refusal that says nothing about the history.
async fn ask(handle: &Handle, source: Option<usize>) -> Result<Option<Barrier>, Error> {
    let position = handle.store.head().position;
    // No entry has this key, and every follower keeps it and may read it.
    match handle.upstream.barrier(RIGHTS_PREFIX, position, source).await {
        Ok(found) if found.position >= position => {
            let barrier = Barrier { position: found.position, epochs: from_api(&found.epochs) };
            barrier.check(&handle.store)?;
            handle.is_confirmed.fetch_or(Epoch::at(&barrier.epochs, position).is_some(), Relaxed);
            Ok(Some(barrier))
        }
        // In one history, a barrier comes after all that the copy held when it was asked for.
        Ok(_) | Err(FuturePosition(_)) => Err(Error::OtherHistory { position }),
        Err(_) => Ok(None),
    }
}

/// Keeps checking every source, and returns once all of them differ.
pub async fn check_sources(handle: &Handle, copied: &Position) -> Error {
    let checks = (0..handle.sources.len()).map(|source| Box::pin(check_source(handle, copied, source)));
    select_all(checks).await.0
}

async fn check_source(handle: &Handle, copied: &Position, source: usize) -> Error {
    let (mut connection, mut trusted) = (None, None);
    loop {
        let checked = match connection {
            None => Ok(false),
            // An idle copy of the cluster is told from the original only once that has moved on.
            _ if connection == trusted => ask(handle, Some(source)).await.map(|_| true),
            _ => has_our_history(handle, copied, source).await,
        };
        match (checked, connection) {
            (Ok(true), Some(connection)) => handle.upstream.trust(*trusted.insert(connection)).await,
            (Ok(_), _) => {}
            (Err(difference @ Error::OtherHistory { .. }), _) => {
                if let Err(difference) = shun(handle, source, difference).await {
                    return difference;
                }
            }
            (Err(failure), _) => return failure,
        }
        let pause = if connection == trusted { SOURCE_CHECK_INTERVAL } else { PROOF_INTERVAL };
        tokio::select! {
            biased;
            next = handle.upstream.connection_after(source, connection) => connection = next,
            () = handle.doubt.notified() => {}
            () = sleep(pause) => {}
        }
    }
}

/// Whether the copy and the source are now known to have one history.
///
/// That they agree so far shows little, for the copy may stand before the point where two histories part. So the copy
/// must come to hold all that the source has, and the source must then have all that the copy holds.
async fn has_our_history(handle: &Handle, copied: &Position, source: usize) -> Result<bool, Error> {
    let Some(barrier) = ask(handle, Some(source)).await? else { return Ok(false) };
    loop {
        match barrier.check(&handle.store)? {
            Standing::Passed => return Ok(ask(handle, Some(source)).await?.is_some()),
            Standing::Unknown => return Ok(false),
            // It cannot get there, and is to go on forwarding. So it goes by what it holds.
            Standing::Behind if handle.is_out_of_room() => {
                return Ok(Epoch::at(&barrier.epochs, handle.store.head().position).is_some());
            }
            Standing::Behind => _ = timeout(PROOF_INTERVAL, copied.reached(barrier.position)).await,
        }
    }
}

/// Stops using a source that differs. Gives the difference back if no source is left.
pub async fn shun(handle: &Handle, source: usize, difference: Error) -> Result<(), Error> {
    warn!(
        source = handle.sources[source],
        "this source has another history, so either it or this follower's folder is from a copy of the cluster: \
         not using it for {SHUN_TIME:?}"
    );
    match handle.upstream.shun(source, SHUN_TIME).await {
        0 => Err(difference),
        _ => Ok(()),
    }
}
