//! The stream of keep-alives.
//!
//! During the wait after a restore or a move, the node carries a renewal out but does not confirm it, if the old cluster may have
//! let that lease run out and passed its lock on. A client that keeps its own deadline would give the lease up for that. But while
//! such a client still asks, its lease has run out nowhere, so it can be told what is left. It shows itself by resending a request
//! for longer than it would wait for a first answer. Any other caller may be back after any time, and gets the refusal.
//!
//! Only the end of the stream can say that a lease is denied. Go's client then sends all that are due on a new stream, the denied
//! one too. So each stream first answers the others.

use std::collections::HashMap;
use std::sync::Arc;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use quorumline_api::append_request::Operation;
use quorumline_api::{Code, Error, KeepAlive, LeaseInfo, LeasesRequest, leases_request};
use quorumline_state::limits::KEEP_ALIVE_LEASES_MAX;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::errors::{Failure, Result};
use crate::lease::seconds;
use crate::limits::{
    DENIAL_DELAY, FIRST_KEEP_ALIVE_TIME, KEEP_ALIVE_GROUPS_MAX, KEEP_ALIVE_OVERHEAD_BYTES,
    LOOK_UPS_AT_ONCE_MAX, RESEND_PAUSE_MAX,
};
use crate::node::{Held, Node};
use crate::pb::{LeaseKeepAliveRequest, LeaseKeepAliveResponse};
use crate::wire::Messages;

/// What a stream has shown of its client.
#[derive(Default)]
struct Holder {
    /// Since when the answers for some of its leases have been held back.
    refused_at: HashMap<i64, Instant>,
    keeps_deadline: bool,
    has_ended: bool,
    /// Of one of its leases. The stream is to end with it.
    denial: Option<Failure>,
}

type Renewed = (Vec<LeaseKeepAliveResponse>, Held);

/// Requests that arrive together go on together, and none waits for an earlier one's answer. The node joins them with those of the
/// service's other streams, so that one command renews them all.
pub fn serve(
    node: Arc<dyn Node>,
    requests: Messages<LeaseKeepAliveRequest>,
) -> Messages<LeaseKeepAliveResponse> {
    let (holder, shown) = watch::channel(Holder::default());
    let state = (requests.ready_chunks(KEEP_ALIVE_LEASES_MAX), node, holder);
    let groups = stream::unfold(state, async |(mut chunks, node, holder)| {
        let Some(requests) = chunks.next().await else {
            holder.send_modify(|holder| holder.has_ended = true);
            return None;
        };
        let ids: Result<Vec<_>> = requests.into_iter().map(|request| Ok(request?.id)).collect();
        holder.send_modify(|holder| {
            let is_proof =
                |id| holder.refused_at.get(id).is_some_and(|at| at.elapsed() >= FIRST_KEEP_ALIVE_TIME);
            holder.keeps_deadline |= ids.iter().flatten().any(is_proof);
        });
        let state = (chunks, node.clone(), holder.clone());
        Some((async move { renew_allowed(&*node, &holder, &ids?).await }, state))
    });
    let mut changes = shown.clone();
    let after_denial = async move {
        _ = changes.wait_for(|holder| holder.denial.is_some()).await;
        sleep(DENIAL_DELAY).await;
    };
    let denial = async move { stream::iter(shown.borrow().denial.clone().map(Err)) };
    groups
        .take_until(after_denial)
        .buffered(KEEP_ALIVE_GROUPS_MAX)
        .map_ok(|(responses, _held)| stream::iter(responses).map(Ok))
        .try_flatten()
        .chain(denial.flatten_stream())
        .boxed()
}

/// A command is denied as a whole, so each of its leases then gets one of its own. Those that are denied have no response.
async fn renew_allowed(node: &dyn Node, holder: &watch::Sender<Holder>, ids: &[i64]) -> Result<Renewed> {
    let is_denial = |failure: &Failure| failure.code == tonic::Code::PermissionDenied;
    let answers = match renew(node, holder, ids).await {
        Err(failure) if is_denial(&failure) && ids.len() == 1 => vec![Err(failure)],
        Err(failure) if is_denial(&failure) => {
            join_all(ids.chunks(1).map(|id| renew(node, holder, id))).await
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
            Err(failure) if is_denial(&failure) => holder.send_modify(|holder| holder.denial = Some(failure)),
            Err(failure) => return Err(failure),
        }
    }
    Ok((responses, Box::new(held)))
}

async fn renew(node: &dyn Node, holder: &watch::Sender<Holder>, ids: &[i64]) -> Result<Renewed> {
    let held = node.hold(KEEP_ALIVE_OVERHEAD_BYTES + ids.len() * size_of::<LeaseKeepAliveResponse>());
    // From before the renewal, so that the header never shows the lease alive at a revision that has deleted its keys.
    let header = node.current_header()?;
    let ttls_ms = match node.append(Operation::KeepAlive(KeepAlive { ids: ids.to_vec() })).await {
        Err(refusal) if refusal.code() == Code::ConditionFailed => {
            Box::pin(answer_held_back(node, holder, ids, refusal)).await?
        }
        renewed => renewed?.ttls_ms,
    };
    let respond = |(id, ttl_ms)| LeaseKeepAliveResponse { header, id, ttl: seconds(ttl_ms) };
    Ok((ids.iter().copied().zip(ttls_ms).map(respond).collect(), held))
}

/// The milliseconds that each lease has left, or 0 if it has ended.
async fn answer_held_back(
    node: &dyn Node,
    holder: &watch::Sender<Holder>,
    ids: &[i64],
    refusal: Error,
) -> Result<Vec<u64>> {
    if !holder.borrow().keeps_deadline {
        holder.send_modify(|holder| {
            for id in ids.iter().take(KEEP_ALIVE_LEASES_MAX - holder.refused_at.len()) {
                holder.refused_at.entry(*id).or_insert_with(Instant::now);
            }
        });
        if timeout(FIRST_KEEP_ALIVE_TIME + RESEND_PAUSE_MAX, keeps_deadline(holder.subscribe())).await
            != Ok(true)
        {
            return Err(refusal.into());
        }
    }
    let left_ms = |lease: Option<LeaseInfo>| match lease {
        // The answer 0 would say that it has ended.
        Some(lease) if seconds(lease.left_ms) == 0 => Err(refusal.clone().into()),
        lease => Ok(lease.map_or(0, |lease| lease.left_ms)),
    };
    look_up(node, ids).await?.into_iter().map(left_ms).collect()
}

/// Waits for as long as requests keep coming.
async fn keeps_deadline(mut holder: watch::Receiver<Holder>) -> bool {
    while !holder.borrow_and_update().keeps_deadline {
        if holder.borrow().has_ended || timeout(RESEND_PAUSE_MAX, holder.changed()).await.is_err() {
            return false;
        }
    }
    true
}

async fn look_up(node: &dyn Node, ids: &[i64]) -> Result<Vec<Option<LeaseInfo>>> {
    let one = |id| async move {
        let request = LeasesRequest { lease: Some(leases_request::Lease::Id(id)), ..Default::default() };
        Ok(node.leases(request).await?.leases.pop())
    };
    stream::iter(ids.to_vec()).map(one).buffered(LOOK_UPS_AT_ONCE_MAX).try_collect().await
}
