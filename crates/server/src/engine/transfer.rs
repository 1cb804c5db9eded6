//! Carries the requests of the Store's catch-up and backfill to peers, and answers theirs.
//!
//! The Store's machines decide what to ask of whom. The transport notices a source that falls silent,
//! but not one whose disk has hung, so this module also gives up on an answer once its [`Patience`] has run out.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quorumline_replica::Patience;
use quorumline_replica::consensus::MemberId;
use quorumline_replica::limits::TRANSFER_RETRY_PAUSE;
use quorumline_storage::store::{Request, Transfer};
use quorumline_transport::Transport;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::progress::{Phase, Progress};
use super::shared::Shared;
use crate::failure::Failure;
use crate::limits::{CHORE_INTERVAL, TRANSFERS_SERVED_MAX};

/// Runs a transfer on this thread, until it ends or the replica abandons it.
pub fn drive(shared: &Shared, phase: Phase, transfer: &mut impl Transfer) -> Result<(), Failure> {
    tracing::info!(?phase, "fetching from peers");
    let _runtime = shared.runtime.enter();
    let mut progress = Progress { phase, so_far: transfer.progress(), started: Instant::now() };
    let mut patience = Patience::default();
    let mut asked = JoinSet::new();
    while !transfer.is_done() && !shared.halt.is_raised() && !shared.transfers.is_abandoned.load(SeqCst) {
        while let Some(request) = transfer.poll_request() {
            asked.spawn(ask(shared.transport.clone(), request, patience.get()));
        }
        match shared.runtime.block_on(timeout(CHORE_INTERVAL, asked.join_next())) {
            Ok(Some(Ok(reply))) => {
                patience.handle_ended(reply.waited, reply.body.is_some());
                let may_copy = shared.status().consensus.may_copy(reply.source);
                transfer.handle_response(reply.id, reply.body.filter(|_| may_copy))?;
            }
            Ok(_) => _ = shared.halt.sleep(CHORE_INTERVAL),
            Err(_nothing_yet) => {}
        }
        progress.so_far = transfer.progress();
        shared.transfers.set_progress(Some(progress));
    }
    shared.transfers.set_progress(None);
    if transfer.is_out_of_room() {
        tracing::warn!(
            ?phase,
            "this disk has no room for what the peers hold; delete keys, or enlarge the file system"
        );
    }
    let (finished, seconds) =
        (transfer.is_done() && !transfer.is_out_of_room(), progress.started.elapsed().as_secs_f32());
    tracing::info!(?phase, finished, bytes = progress.so_far.received_bytes, seconds, "stopped fetching");
    Ok(())
}

struct Reply {
    id: u64,
    source: MemberId,
    body: Option<Bytes>,
    waited: Duration,
}

async fn ask(transport: Transport, request: Request, patience: Duration) -> Reply {
    if request.retry {
        sleep(TRANSFER_RETRY_PAUSE).await;
    }
    let started = Instant::now();
    let body = timeout(patience, transport.request(request.peer, request.bytes)).await;
    Reply {
        id: request.id,
        source: MemberId(request.peer),
        body: body.ok().and_then(Result::ok),
        waited: started.elapsed(),
    }
}

/// Answers members' requests, a few at a time so that live traffic keeps the disk and the processor.
pub async fn serve(shared: Arc<Shared>, mut requests: mpsc::Receiver<quorumline_transport::Request>) {
    let turns = Arc::new(Semaphore::new(TRANSFERS_SERVED_MAX));
    while let Some(request) = requests.recv().await {
        // A removed member's certificate is still good.
        let (status, from) = (shared.status(), MemberId(request.from));
        if status.members.get(from).is_none() || !status.consensus.may_serve(from) {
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
