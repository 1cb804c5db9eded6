//! Asks the sources for their histories, and shuns one that has [moved](quorumline_follower::Moves) without most of the others.

use std::convert::Infallible;

use futures::future::join_all;
use quorumline_state::RIGHTS_PREFIX;
use tokio::time::{Instant, sleep};
use tracing::warn;

use super::handle::Handle;
use crate::limits::{MOVED_SHUN_TIME, SOURCE_CHECK_INTERVAL};

/// Whether the follower may take what has come from a source of this history. `source` is `None` if it is not known.
pub async fn admit(handle: &Handle, source: Option<usize>, history: u64) -> bool {
    let admits = || handle.moves.lock().admits(history);
    let Some(source) = source else {
        if admits() {
            return true;
        }
        // Each source is then asked by itself.
        handle.doubt.notify_waiters();
        return false;
    };
    handle.moves.lock().handle_claim(handle.clock.now(), source, history);
    if !admits() {
        ask_sources(handle).await;
    }
    let is_admitted = admits();
    if !is_admitted {
        warn!(
            source = handle.sources[source],
            "an operator has vouched for a move of this source's cluster, and most of the sources have not confirmed \
             that, so it may be a staging copy: not using it for {MOVED_SHUN_TIME:?}. If the cluster has moved, take the \
             sources that are gone out of `--sources`"
        );
        handle.upstream.shun(source, MOVED_SHUN_TIME).await;
    }
    is_admitted
}

/// A source that waits for us to go along with a move passes no barrier, so nothing else would ask it.
pub async fn keep_asking(handle: &Handle) -> Infallible {
    loop {
        sleep(SOURCE_CHECK_INTERVAL).await;
        if handle.moves.lock().is_pending() {
            ask_sources(handle).await;
        }
    }
}

async fn ask_sources(handle: &Handle) {
    let (position, deadline) = (handle.store.head().position, Instant::now() + SOURCE_CHECK_INTERVAL);
    let ask = async |source: usize| {
        let admitted = handle.proofs[source].seen.lock().as_ref().and_then(|seen| seen.connection);
        let Ok(found) = handle.upstream.epochs_from(RIGHTS_PREFIX, position, source, deadline).await else {
            return;
        };
        let is_same_process = admitted.is_some() && admitted == handle.upstream.connection(source);
        let mut moves = handle.moves.lock();
        // Only a follower reports a staleness, and a follower may have switched to another history.
        if is_same_process && found.staleness_ms.is_none() {
            moves.take(found.moves);
        }
        let claim = if found.awaited_moves == 0 { found.moves } else { found.awaited_moves };
        moves.handle_claim(handle.clock.now(), source, claim);
    };
    join_all(
        (0..handle.sources.len()).filter(|source| handle.upstream.connection(*source).is_some()).map(ask),
    )
    .await;
}
