//! Runs the store's catch-up or backfill on the calling thread, and answers the requests of the peers' own on others.

use std::sync::Arc;
use std::time::Instant;

use quorumline_driver::{BadCheckpoint, Fetch, Host};
use quorumline_host::limits::CHORE_INTERVAL;
use quorumline_replica::{Question, Report};
use quorumline_setup::failure::Failure;

use super::progress::Progress;
use super::shared::Shared;

/// Runs a transfer until it ends, the replica abandons it, or the engine halts.
pub fn drive(shared: &Shared, mut fetch: Fetch) -> Result<Report, Failure> {
    let (phase, transfers) = (fetch.phase(), &shared.transfers);
    tracing::info!(?phase, "fetching from peers");
    let mut progress = Progress { phase, so_far: fetch.progress(), started: Instant::now() };
    transfers.inbox.lock().clear();
    while !fetch.has_ended() && !shared.halt.is_raised() {
        while let Some(request) = fetch.poll_request() {
            shared.mailbox.post_report(request);
        }
        let mut inbox = transfers.inbox.lock();
        let next = inbox.poll().or_else(|| {
            transfers.has_news.wait_for(&mut inbox, CHORE_INTERVAL);
            inbox.poll()
        });
        drop(inbox);
        if let Some(next) = next {
            fetch.handle(next)?;
        }
        progress.so_far = fetch.progress();
        transfers.set_progress(Some(progress));
    }
    transfers.set_progress(None);
    if fetch.is_out_of_space() {
        tracing::warn!(
            ?phase,
            "this disk has no room for what the peers hold; delete keys, or enlarge the file system"
        );
    }
    let finished = fetch.has_ended() && !fetch.is_abandoned() && !fetch.is_out_of_space();
    let seconds = progress.started.elapsed().as_secs_f32();
    tracing::info!(?phase, finished, bytes = progress.so_far.received_bytes, seconds, "stopped fetching");
    fetch.finish().map_err(failure_of)
}

pub fn failure_of(error: BadCheckpoint) -> Failure {
    Failure::Other(error.to_string())
}

/// Has the Store answer a peer's request on another thread. The replica hands out only a few at a time.
pub fn serve(shared: &Arc<Shared>, question: Question) {
    let (runtime, shared) = (&shared.runtime, shared.clone());
    runtime.spawn_blocking(move || {
        let report = quorumline_driver::serve(&shared.store, &shared.status(), question);
        shared.enforce_revocations();
        shared.mailbox.post_report(report);
    });
}
