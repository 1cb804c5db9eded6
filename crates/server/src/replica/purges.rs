//! Getting purged values out of the WAL. The store erases its own.
//!
//! The WAL deletes only whole segments, and only when the store has passed a further slot. On a quiet cluster neither would
//! happen for months. So after a purge the replica closes its segment, and has one more slot decided.

use quorumline_replica::Reply;
use quorumline_state::Command;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::engine::Handle;
use crate::limits::CHECKPOINT_INTERVAL;

/// Never returns. A start does it again, since the last run may have ended halfway.
pub async fn clear_wal(engine: Handle) {
    let mut cleared = 0;
    loop {
        sleep(CHECKPOINT_INTERVAL).await;
        let store = engine.store().clone();
        let last = tokio::task::spawn_blocking(move || store.last_written_purge()).await;
        let Some(last) = last.ok().and_then(Result::ok).filter(|last| *last != cleared) else { continue };
        engine.close_wal_segment();
        let (reply, replied) = oneshot::channel();
        // Submit a command that changes nothing, so that the WAL moves on.
        engine.submit(&Command::Time { ms: 0 }, move |answer| drop(reply.send(answer)));
        if replied.await == Ok(Reply::Applied) {
            cleared = last;
        }
    }
}
