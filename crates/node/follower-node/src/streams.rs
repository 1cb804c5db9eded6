//! Learns which prefixes are streams, while a source can still say so. See [`KnownStreams`].

use std::sync::Arc;

use quorumline_api::answer::Response;
use quorumline_api::call::Request;
use quorumline_api::{Code, Consistency, Error, ReadRequest, StreamsRequest};
use quorumline_follower::streams::KnownStreams;
use quorumline_host::process::blocking;
use quorumline_state::RIGHTS_PREFIX;
use tokio::time::sleep;

use super::handle::Handle;
use super::history;
use crate::limits::{MAINTENANCE_INTERVAL, SHUN_TIME};

/// Never returns. It asks again long before the mirror's log is trimmed past what it knows.
pub async fn run(handle: Handle) {
    let disk = handle.saved_pending_barrier.lock().await.disk.clone();
    let mut pause = MAINTENANCE_INTERVAL;
    loop {
        sleep(pause).await;
        let (log, known_to) = (handle.store.status(), handle.streams.lock().as_ref().map(|it| it.position));
        let is_due = log.first > 1 && known_to < Some(log.position.midpoint(log.first - 1));
        // An answer would bind a follower that is out of space to its source's log.
        if !is_due || handle.is_out_of_space() || !handle.upstream.source().is_some_and(|it| it.serving) {
            continue;
        }
        let Some(known) = learn(&handle).await else {
            pause = (2 * pause).min(SHUN_TIME);
            continue;
        };
        let known = handle.streams.lock().insert(Arc::new(known)).clone();
        // Without the file, a restart only makes it refuse those reads until it has asked again.
        _ = blocking(|| known.save(&*disk)).await;
        pause = MAINTENANCE_INTERVAL;
    }
}

async fn learn(handle: &Handle) -> Option<KnownStreams> {
    let (position, mut streams) = (handle.store.head().position, Vec::new());
    for prefix in handle.prefixes.as_slice().iter().filter(|prefix| *prefix != RIGHTS_PREFIX) {
        let list = StreamsRequest { prefix: prefix.clone(), ..StreamsRequest::default() };
        let Ok(Response::Streams(listed)) = ask(handle, Request::Streams(list)).await? else { return None };
        streams.extend(listed.streams.into_iter().map(|stream| stream.prefix));
        // The list leaves out a wider stream, of which we may read only this part. A read that is passed on shows it.
        let consistency = Some(Consistency { stale: true, min_position: position });
        let read =
            ReadRequest { prefix: prefix.clone(), limit: 1, forwards: 1, consistency, ..Default::default() };
        match ask(handle, Request::Read(read)).await? {
            Ok(_) => streams.push(prefix.clone()),
            Err(error) if error.code() == Code::Trimmed && error.first_position == 0 => {}
            Err(_) => return None,
        }
    }
    Some(KnownStreams {
        cluster: handle.upstream.cluster(),
        among: handle.prefixes.clone(),
        position,
        streams,
    })
}

/// `None` if the answer may be from a clone of the cluster.
pub async fn ask(handle: &Handle, request: Request) -> Option<Result<Response, Error>> {
    let (answer, connections) = handle.upstream.read(request, Vec::new()).await;
    for connection in connections {
        history::confirm(handle, connection).await.then_some(())?;
    }
    Some(answer)
}
