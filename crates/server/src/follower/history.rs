//! Keeps a follower away from sources that have another history, such as a staging copy of the cluster.
//!
//! A difference does not show which side is the copy. So the follower takes nothing from such a source, shuns it for a
//! while and goes on with the others. It stops only when all of its sources differ from it.

use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use quorumline_client::Error::FuturePosition;
use quorumline_follower::{Barrier, Error, Standing};
use quorumline_state::{Epoch, RIGHTS_PREFIX};
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use super::handle::Handle;
use crate::limits::{PROOF_INTERVAL, REFUSED_PAUSE, SHUN_TIME};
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
    let barrier = ask(handle, None).await.inspect_err(|_| handle.doubt.notify_one()).ok()??;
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

/// Any source may have answered a barrier that differs, so this then asks each. It returns once all of them differ.
pub async fn run_inquiries(handle: &Handle) -> Error {
    loop {
        handle.doubt.notified().await;
        let inquire = async |source| match ask(handle, Some(source)).await {
            Err(difference @ Error::OtherHistory { .. }) => shun(handle, source, difference).await,
            _ => Ok(()),
        };
        let inquiries = join_all((0..handle.sources.len()).map(inquire)).await;
        if let Some(difference) = inquiries.into_iter().find_map(Result::err) {
            return difference;
        }
        sleep(REFUSED_PAUSE).await;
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
