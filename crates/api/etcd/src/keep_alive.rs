//! The stream of keep-alives.
//!
//! Only the end of the stream can say that a lease is denied. Go's client then sends all that are due on a new stream, the denied
//! one too. So each stream first answers the others.

use std::sync::Arc;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use quorumline_api::append_request::Operation;
use quorumline_api::{Code, Error, KeepAlive};
use quorumline_state::limits::KEEP_ALIVE_LEASES_MAX;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::errors::{self, Failure, Result};
use crate::lease::seconds;
use crate::limits::*;
use crate::node::{Held, Node};
use crate::pb::{LeaseKeepAliveRequest, LeaseKeepAliveResponse};
use crate::wire::Messages;

/// The denial of one of its leases, with which a stream is to end.
type Denial = watch::Sender<Option<Failure>>;

type Renewed = (Vec<LeaseKeepAliveResponse>, Held);

/// Requests that arrive together go on together, and none waits for an earlier one's answer. The node joins them with those of the
/// service's other streams, so that one command renews them all.
pub fn serve(
    node: Arc<dyn Node>,
    requests: Messages<LeaseKeepAliveRequest>,
) -> Messages<LeaseKeepAliveResponse> {
    let (denial, shown) = watch::channel(None);
    let groups = requests.ready_chunks(KEEP_ALIVE_LEASES_MAX).map(move |requests| {
        let ids: Result<Vec<_>> = requests.into_iter().map(|request| Ok(request?.id)).collect();
        let (node, denial) = (node.clone(), denial.clone());
        async move { renew_allowed(&*node, &denial, &ids?).await }
    });
    let mut changes = shown.clone();
    let after_denial = async move {
        _ = changes.wait_for(Option::is_some).await;
        sleep(DENIAL_DELAY).await;
    };
    let denial = async move { stream::iter(shown.borrow().clone().map(Err)) };
    groups
        .take_until(after_denial)
        .buffered(KEEP_ALIVE_GROUPS_MAX)
        .map_ok(|(responses, _held)| stream::iter(responses).map(Ok))
        .try_flatten()
        .chain(denial.flatten_stream())
        .boxed()
}

/// A lease that a follower may not forward gets the whole call denied, so each lease then gets a call of its own. Those that are
/// denied have no response.
async fn renew_allowed(node: &dyn Node, denial: &Denial, ids: &[i64]) -> Result<Renewed> {
    let is_denial = |failure: &Failure| failure.code == tonic::Code::PermissionDenied;
    let answers = match renew(node, denial, ids).await {
        Err(failure) if is_denial(&failure) && ids.len() == 1 => vec![Err(failure)],
        Err(failure) if is_denial(&failure) => {
            join_all(ids.chunks(1).map(|id| renew(node, denial, id))).await
        }
        renewed => return renewed,
    };
    let (mut responses, mut held) = (Vec::new(), Vec::new());
    for answer in answers {
        match answer {
            Ok(renewed) => {
                responses.extend(renewed.0);
                held.push(renewed.1);
            }
            Err(failure) if is_denial(&failure) => _ = denial.send_replace(Some(failure)),
            Err(failure) => return Err(failure),
        }
    }
    Ok((responses, Box::new(held)))
}

async fn renew(node: &dyn Node, denial: &Denial, ids: &[i64]) -> Result<Renewed> {
    let held = node.hold(KEEP_ALIVE_OVERHEAD_BYTES + ids.len() * size_of::<LeaseKeepAliveResponse>());
    // From before the renewal, so that the header never shows the lease alive at a revision that has deleted its keys.
    // A node that is under repair still renews, and shows no revision.
    let header = node.current_header().unwrap_or_else(|_| node.header(0));
    let response = tokio::select! {
        biased;
        response = node.append(Operation::KeepAlive(KeepAlive { ids: ids.to_vec() })) => response?,
        () = until_cut_off(node) => return Err(errors::TIMED_OUT.because("this node does not reach a majority")),
    };
    if response.denied.contains(&true) {
        denial.send_replace(Some(Error::new(Code::Denied, "this service may not use the lease").into()));
    }
    let respond = |(id, ttl_ms): (&i64, Option<u64>)| {
        Some(LeaseKeepAliveResponse { header, id: *id, ttl: seconds(ttl_ms?) })
    };
    Ok((ids.iter().zip(response.kept_alive()).filter_map(respond).collect(), held))
}

/// As in etcd, the stream then ends, and its client tries another endpoint. A majority that is only slow still gets its time.
async fn until_cut_off(node: &dyn Node) {
    sleep(KEEP_ALIVE_PATIENCE).await;
    while !node.is_cut_off() {
        sleep(CUT_OFF_POLL_INTERVAL).await;
    }
}
