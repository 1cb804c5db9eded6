//! Carries the requests of the Store's catch-up and backfill to peers, and answers theirs.
//!
//! The Store's machines decide what to ask of whom. The transport notices a source that falls silent,
//! but not one whose disk has hung, so this module also gives up on an answer after a while. That
//! while doubles whenever it runs out, so a network that is merely slow cannot stop a transfer.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quorumline_storage::store::{Request, Transfer};
use quorumline_transport::Transport;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::progress::{Phase, Progress};
use super::shared::Shared;
use crate::failure::Failure;
use crate::limits::{CHORE_INTERVAL, TRANSFER_PATIENCE_MIN, TRANSFER_RETRY_PAUSE, TRANSFERS_SERVED_MAX};

/// Runs a transfer on this thread, and says whether it finished before it had to be abandoned.
pub fn drive(
    shared: &Shared,
    phase: Phase,
    transfer: &mut impl Transfer,
    should_abandon: impl Fn() -> bool,
) -> Result<bool, Failure> {
    tracing::info!(?phase, "fetching from peers");
    let _runtime = shared.runtime.enter();
    let mut progress = Progress { phase, so_far: transfer.progress(), started: Instant::now() };
    let mut patience = TRANSFER_PATIENCE_MIN;
    let mut asked = JoinSet::new();
    while !transfer.is_done() && !shared.halt.is_raised() && !should_abandon() {
        while let Some(request) = transfer.poll_request() {
            asked.spawn(ask(shared.transport.clone(), request, patience));
        }
        match shared.runtime.block_on(timeout(CHORE_INTERVAL, asked.join_next())) {
            Ok(Some(Ok(reply))) => {
                patience = next_patience(patience, &reply);
                transfer.handle_response(reply.id, reply.body)?;
            }
            Ok(_) => _ = shared.halt.sleep(CHORE_INTERVAL),
            Err(_nothing_yet) => {}
        }
        progress.so_far = transfer.progress();
        shared.transfers.set_progress(Some(progress));
    }
    shared.transfers.set_progress(None);
    let (finished, seconds) = (transfer.is_done(), progress.started.elapsed().as_secs_f32());
    tracing::info!(?phase, finished, bytes = progress.so_far.received_bytes, seconds, "stopped fetching");
    Ok(finished)
}

struct Reply {
    id: u64,
    body: Option<Bytes>,
    waited: Duration,
}

async fn ask(transport: Transport, request: Request, patience: Duration) -> Reply {
    if request.retry {
        sleep(TRANSFER_RETRY_PAUSE).await;
    }
    let started = Instant::now();
    let body = timeout(patience, transport.request(request.peer, request.bytes)).await;
    Reply { id: request.id, body: body.ok().and_then(Result::ok), waited: started.elapsed() }
}

/// Stays at least twice as long as any recent wait, and comes down slowly with each answer.
fn next_patience(patience: Duration, reply: &Reply) -> Duration {
    let eased = if reply.body.is_some() { patience * 15 / 16 } else { patience };
    eased.max(reply.waited * 2).max(TRANSFER_PATIENCE_MIN)
}

/// Answers members' requests, a few at a time so that live traffic keeps the disk and the processor.
pub async fn serve(shared: Arc<Shared>, mut requests: mpsc::Receiver<quorumline_transport::Request>) {
    let turns = Arc::new(Semaphore::new(TRANSFERS_SERVED_MAX));
    while let Some(request) = requests.recv().await {
        // A removed member's certificate is still good.
        if !shared.status().members.list.iter().any(|member| member.id.0 == request.from) {
            continue;
        }
        let turn = turns.clone().acquire_owned().await;
        let (store, replicated_to) = (shared.store.clone(), shared.status().consensus.replicated_to);
        tokio::task::spawn_blocking(move || {
            let response = store.serve(&request.body, replicated_to);
            request.respond(response);
            drop(turn);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patience_outgrows_any_slow_network_and_shrinks_again() {
        let exchange = |patience: Duration, needed: Duration| {
            let body = (needed <= patience).then(Bytes::new);
            next_patience(patience, &Reply { id: 0, body, waited: needed.min(patience) })
        };
        let slow = Duration::from_secs(1000);
        let patience = (0..10).fold(TRANSFER_PATIENCE_MIN, |patience, _| exchange(patience, slow));
        assert!(patience > slow);
        let patience = (0..200).fold(patience, |patience, _| exchange(patience, Duration::from_millis(300)));
        assert_eq!(patience, TRANSFER_PATIENCE_MIN);
    }
}
