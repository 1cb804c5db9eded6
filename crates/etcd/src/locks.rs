//! The Lock and Election services.
//!
//! Both are a queue of the keys `NAME/LEASE`, in the order of their creation, and the first one holds the lock or leads. That is the
//! recipe of etcd's client libraries too, so callers of either kind exclude each other.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use quorumline_state::KeyRange;
use tonic::Code;

use crate::errors::{self, Failure, Result};
use crate::limits::LOCK_LEASE_SECONDS;
use crate::mvccpb::event::EventType;
use crate::mvccpb::{Event, KeyValue};
use crate::node::Node;
use crate::pb::compare::{CompareTarget, TargetUnion};
use crate::pb::range_request::{SortOrder, SortTarget};
use crate::pb::request_op::Request;
use crate::pb::response_op::Response;
use crate::pb::watch_request::RequestUnion;
use crate::pb::*;
use crate::v3electionpb::*;
use crate::v3lockpb::*;
use crate::wire::Messages;
use crate::{kv, lease, watch};

pub async fn lock(node: Arc<dyn Node>, LockRequest { name, lease }: LockRequest) -> Result<LockResponse> {
    let (header, own) = wait_in_queue(&node, &name, lease, Bytes::new()).await.map_err(without_code)?;
    Ok(LockResponse { header, key: own.key })
}

pub async fn unlock(node: Arc<dyn Node>, UnlockRequest { key }: UnlockRequest) -> Result<UnlockResponse> {
    let deleted = kv::delete_range(node, DeleteRangeRequest { key, ..Default::default() }).await;
    Ok(UnlockResponse { header: deleted.map_err(without_code)?.header })
}

pub async fn campaign(
    node: Arc<dyn Node>,
    CampaignRequest { name, lease, value }: CampaignRequest,
) -> Result<CampaignResponse> {
    let (header, own) = wait_in_queue(&node, &name, lease, value).await.map_err(without_code)?;
    Ok(CampaignResponse {
        header,
        leader: Some(LeaderKey { name, key: own.key, rev: own.create_revision, lease: own.lease }),
    })
}

pub async fn proclaim(
    node: Arc<dyn Node>,
    ProclaimRequest { leader, value }: ProclaimRequest,
) -> Result<ProclaimResponse> {
    let LeaderKey { key, rev, lease, .. } = leader.ok_or(errors::NO_LEADER_KEY)?;
    let put = PutRequest { key: key.clone(), value, lease, ignore_lease: lease == 0, ..Default::default() };
    let response = only_if(node, key, TargetUnion::CreateRevision(rev), Request::RequestPut(put)).await?;
    if response.succeeded {
        Ok(ProclaimResponse { header: response.header })
    } else {
        Err(errors::NOT_ELECTED)
    }
}

pub async fn resign(node: Arc<dyn Node>, request: ResignRequest) -> Result<ResignResponse> {
    let LeaderKey { key, rev, .. } = request.leader.ok_or(errors::NO_LEADER_KEY)?;
    Ok(ResignResponse { header: delete_if(node, key, TargetUnion::CreateRevision(rev)).await?.header })
}

pub async fn leader(node: Arc<dyn Node>, request: LeaderRequest) -> Result<LeaderResponse> {
    let mut first =
        kv::range(node, end_of_queue(&request.name, SortOrder::Ascend)).await.map_err(without_code)?;
    Ok(LeaderResponse { header: first.header, kv: Some(first.kvs.pop().ok_or(errors::NOBODY_ELECTED)?) })
}

pub async fn observe(node: Arc<dyn Node>, request: LeaderRequest) -> Result<Messages<LeaderResponse>> {
    let terms = stream::repeat((node, request.name)).then(|(node, name)| next_term(node, name));
    Ok(terms.try_flatten().map_err(without_code).boxed())
}

/// The values of the present leader, or else of the next, until its key is deleted.
async fn next_term(node: Arc<dyn Node>, name: Bytes) -> Result<Messages<LeaderResponse>> {
    let queue = end_of_queue(&name, SortOrder::Ascend);
    let mut first = kv::range(node.clone(), queue.clone()).await?;
    let mut revision = first.header.unwrap_or_default().revision;
    let kv = match first.kvs.pop() {
        Some(kv) => kv,
        None => {
            let event = events_after(&node, queue.key, queue.range_end, revision).try_next().await?;
            let put = event.filter(|event| event.r#type() == EventType::Put);
            let Some(kv) = put.and_then(|event| event.kv) else { return Ok(stream::empty().boxed()) };
            revision = kv.mod_revision;
            kv
        }
    };
    let updates = puts_after(&node, kv.key.clone(), revision).map_ok(|kv| (kv.mod_revision, kv));
    let respond = move |(revision, kv): (i64, _)| LeaderResponse {
        header: node.header(revision.cast_unsigned()),
        kv: Some(kv),
    };
    Ok(stream::iter([Ok((revision, kv))]).chain(updates).map_ok(respond).boxed())
}

/// Returns the caller's key once it is the first.
async fn wait_in_queue(
    node: &Arc<dyn Node>,
    name: &[u8],
    mut lease: i64,
    value: Bytes,
) -> Result<(Option<ResponseHeader>, KeyValue)> {
    if lease == 0 {
        lease = lease::grant(node.clone(), LeaseGrantRequest { ttl: LOCK_LEASE_SECONDS, id: 0 }).await?.id;
    }
    let suffix = format!("/{}{:x}", if lease < 0 { "-" } else { "" }, lease.unsigned_abs());
    let key = Bytes::from([name, suffix.as_bytes()].concat());
    let put = PutRequest { key, value, lease, ..Default::default() };
    loop {
        // In a task, so that the place is given up even if the caller leaves before the put is answered.
        let joining =
            tokio::spawn(Place::take(node.clone(), end_of_queue(name, SortOrder::Ascend), put.clone()));
        let (mut place, mut header, is_first) = joining.await.map_err(|_| errors::STOPPED)??;
        if !is_first {
            let now;
            (header, now) = until_first(node, name, &place.own).await?;
            if now.mod_revision != place.own.mod_revision {
                place.is_kept = true;
                continue;
            }
        }
        place.is_kept = true;
        return Ok((header, place.own.clone()));
    }
}

/// Returns the key as it is then.
async fn until_first(
    node: &Arc<dyn Node>,
    name: &[u8],
    own: &KeyValue,
) -> Result<(Option<ResponseHeader>, KeyValue)> {
    let ahead = RangeRequest {
        max_create_revision: own.create_revision - 1,
        ..end_of_queue(name, SortOrder::Descend)
    };
    loop {
        let (header, [now, ahead]) =
            carry_out(node, [get(&own.key), Request::RequestRange(ahead.clone())]).await?;
        let now =
            now.filter(|now| now.create_revision == own.create_revision).ok_or(errors::SESSION_EXPIRED)?;
        let Some(ahead) = ahead else { return Ok((header, now)) };
        puts_after(node, ahead.key, header.unwrap_or_default().revision)
            .try_for_each(async |_| Ok(()))
            .await?;
    }
}

/// A caller's key in a queue. If the caller gives up, the key is deleted unless it has been written since.
///
/// The delete can commit minutes late, if this replica is cut off. By then the caller may have asked again elsewhere with the
/// same lease, and hold the lock by this very key. So, unlike in etcd, every call writes the key, and succeeds only while its
/// own write is the latest.
struct Place {
    node: Arc<dyn Node>,
    own: KeyValue,
    is_kept: bool,
}

impl Place {
    /// Joins the queue, and also returns whether this place is the first.
    async fn take(
        node: Arc<dyn Node>,
        first: RangeRequest,
        put: PutRequest,
    ) -> Result<(Self, Option<ResponseHeader>, bool)> {
        let read_own = get(&put.key);
        let (header, [_, own, first]) =
            carry_out(&node, [Request::RequestPut(put), read_own, Request::RequestRange(first)]).await?;
        let own = own.ok_or(errors::SESSION_EXPIRED)?;
        let is_first = first.is_none_or(|first| first.create_revision == own.create_revision);
        // An earlier call may have told the caller that it holds the lock.
        Ok((Self { node, is_kept: is_first && own.version > 1, own }, header, is_first))
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        if let (false, Ok(runtime)) = (self.is_kept, tokio::runtime::Handle::try_current()) {
            runtime.spawn(delete_if(
                self.node.clone(),
                self.own.key.clone(),
                TargetUnion::ModRevision(self.own.mod_revision),
            ));
        }
    }
}

fn get(key: &Bytes) -> Request {
    Request::RequestRange(RangeRequest { key: key.clone(), ..Default::default() })
}

/// Reads the oldest key of a queue, or the newest.
fn end_of_queue(name: &[u8], order: SortOrder) -> RangeRequest {
    let KeyRange { start, end } = KeyRange::of_prefix([name, b"/"].concat().into());
    let (sort_target, sort_order) = (SortTarget::Create.into(), order.into());
    RangeRequest {
        key: start,
        range_end: end.unwrap_or_default(),
        limit: 1,
        sort_target,
        sort_order,
        ..Default::default()
    }
}

/// Runs one transaction, and returns the key that each of its reads has found.
async fn carry_out<const N: usize>(
    node: &Arc<dyn Node>,
    ops: [Request; N],
) -> Result<(Option<ResponseHeader>, [Option<KeyValue>; N])> {
    let success = ops.map(|op| RequestOp { request: Some(op) }).into();
    let TxnResponse { header, responses, .. } =
        kv::txn(node.clone(), TxnRequest { success, ..Default::default() }).await?;
    let mut responses = responses.into_iter();
    let found = std::array::from_fn(|_| match responses.next()?.response? {
        Response::ResponseRange(mut range) => range.kvs.pop(),
        _ => None,
    });
    Ok((header, found))
}

async fn delete_if(node: Arc<dyn Node>, key: Bytes, revision: TargetUnion) -> Result<TxnResponse> {
    only_if(
        node,
        key.clone(),
        revision,
        Request::RequestDeleteRange(DeleteRangeRequest { key, ..Default::default() }),
    )
    .await
}

async fn only_if(node: Arc<dyn Node>, key: Bytes, revision: TargetUnion, op: Request) -> Result<TxnResponse> {
    let target = if matches!(revision, TargetUnion::ModRevision(_)) {
        CompareTarget::Mod
    } else {
        CompareTarget::Create
    };
    let compare =
        vec![Compare { key, target: target.into(), target_union: Some(revision), ..Default::default() }];
    let success = vec![RequestOp { request: Some(op) }];
    kv::txn(node, TxnRequest { compare, success, failure: Vec::new() }).await.map_err(without_code)
}

/// The events of these keys after `revision`. The stream ends if they have been compacted, and the caller must then
/// read afresh.
fn events_after(node: &Arc<dyn Node>, key: Bytes, range_end: Bytes, revision: i64) -> Messages<Event> {
    let create = WatchCreateRequest { key, range_end, start_revision: revision + 1, ..Default::default() };
    let request = WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) };
    let responses = watch::watch(node.clone(), stream::iter([Ok(request)]).boxed());
    let responses = responses.try_take_while(|response| std::future::ready(Ok(!response.canceled)));
    responses.map_ok(|response| stream::iter(response.events).map(Ok)).try_flatten().boxed()
}

/// The key's puts after `revision`. The stream ends when the key is deleted, or its history is compacted.
fn puts_after(node: &Arc<dyn Node>, key: Bytes, revision: i64) -> Messages<KeyValue> {
    let events = events_after(node, key, Bytes::new(), revision);
    let puts = events.try_take_while(|event| std::future::ready(Ok(event.r#type() == EventType::Put)));
    puts.map_ok(|event| event.kv.unwrap_or_default()).boxed()
}

/// These services of etcd pass on only the text of an error. We keep the codes that tell a client to try again.
fn without_code(failure: Failure) -> Failure {
    match failure.code {
        Code::Unavailable | Code::ResourceExhausted => failure,
        _ => Failure { code: Code::Unknown, ..failure },
    }
}
