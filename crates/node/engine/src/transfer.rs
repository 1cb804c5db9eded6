//! Runs the Store's catch-up and backfill, and answers the requests of the peers' own.
//!
//! The Store's machines decide what to ask of whom. The replica carries the requests and the responses on its links, and
//! gives up on those that take too long.

use std::sync::Arc;
use std::time::Instant;

use quorumline_host::limits::CHORE_INTERVAL;
use quorumline_replica::Question;
use quorumline_setup::failure::Failure;
use quorumline_store::Transfer;

use super::progress::{Phase, Progress};
use super::shared::Shared;

/// Runs a transfer on this thread, until it ends or the replica abandons it.
pub fn drive(shared: &Shared, phase: Phase, transfer: &mut dyn Transfer) -> Result<(), Failure> {
    tracing::info!(?phase, "fetching from peers");
    let mut progress = Progress { phase, so_far: transfer.progress(), started: Instant::now() };
    let mut is_abandoned = false;
    while !transfer.is_done() && !shared.halt.is_raised() {
        let requests = Vec::from_iter(std::iter::from_fn(|| transfer.poll_request()));
        let mut replica = shared.replica.lock();
        if replica.should_abandon_transfer() {
            is_abandoned = true;
            break;
        }
        for request in requests {
            replica.ask(shared.now(), request);
            shared.mailbox.wake();
        }
        if !replica.has_response() {
            shared.transfers.responded.wait_for(&mut replica, CHORE_INTERVAL);
        }
        let response = replica.poll_response();
        drop(replica);
        if let Some(response) = response {
            transfer.handle_response(response.id, response.into_body())?;
        }
        progress.so_far = transfer.progress();
        shared.transfers.set_progress(Some(progress));
    }
    shared.transfers.set_progress(None);
    if transfer.is_out_of_space() {
        tracing::warn!(
            ?phase,
            "this disk has no room for what the peers hold; delete keys, or enlarge the file system"
        );
    }
    let (finished, seconds) =
        (transfer.is_done() && !transfer.is_out_of_space(), progress.started.elapsed().as_secs_f32());
    tracing::info!(?phase, finished, bytes = progress.so_far.received_bytes, seconds, "stopped fetching");
    Ok(if is_abandoned { transfer.abandon() } else { Ok(()) }?)
}

/// Has the Store answer a peer's request on another thread. The replica hands out only a few at a time.
pub fn serve(shared: &Arc<Shared>, Question { ticket, body }: Question) {
    let (runtime, shared) = (&shared.runtime, shared.clone());
    runtime.spawn_blocking(move || {
        let answer = shared.store.serve(&body, shared.status().consensus.replicated_to);
        shared.enforce_revocations();
        shared.replica.lock().handle_answer(ticket, answer);
        shared.mailbox.wake();
    });
}
