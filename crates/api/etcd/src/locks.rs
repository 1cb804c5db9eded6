//! The Lock and Election services.
//!
//! Both are a queue of the keys `NAME/LEASE`, in the order of their creation, and the first one holds the lock or leads. That is the
//! recipe of etcd's client libraries too, so callers of either kind exclude each other.
//!
//! A write can commit minutes after its call has timed out, if this node is cut off. By then the caller may have called again
//! elsewhere, with the same lease and so the same key. Therefore every write to a queue is conditional on the key being as its call
//! has read it. And, unlike in etcd, every `Lock` and `Campaign` writes the key, and succeeds only while its own write is the latest.

use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use quorumline_state::KeyRange;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};
use tonic::Code;

use crate::errors::{self, Failure, Result};
use crate::limits::*;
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
    Ok(UnlockResponse { header: release(&node, key, None).await.map_err(without_code)? })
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
    let response =
        only_if(&node, vec![was_created(&key, rev)], Request::RequestPut(put)).await.map_err(without_code)?;
    if response.succeeded {
        Ok(ProclaimResponse { header: response.header })
    } else {
        Err(errors::NOT_ELECTED)
    }
}

pub async fn resign(node: Arc<dyn Node>, request: ResignRequest) -> Result<ResignResponse> {
    let LeaderKey { key, rev, .. } = request.leader.ok_or(errors::NO_LEADER_KEY)?;
    Ok(ResignResponse { header: release(&node, key, Some(rev)).await.map_err(without_code)? })
}

/// Deletes the key that was created at this revision, or else the one that is there now.
async fn release(node: &Arc<dyn Node>, key: Bytes, created: Option<i64>) -> Result<Option<ResponseHeader>> {
    let mut seen = Seen::now(read_anyhow(node, &key).await?.1);
    let created = created.unwrap_or(seen.kv.create_revision);
    loop {
        let unchanged = vec![was_created(&key, created), was_written(&key, seen.kv.mod_revision)];
        let response = only_if(node, unchanged, delete(&key)).await?;
        if response.succeeded || seen.kv.create_revision != created {
            return Ok(response.header);
        }
        match read_anyhow(node, &key).await? {
            (_, Some(now)) if now.create_revision == created => seen.update(now)?,
            (header, _) => return Ok(header),
        }
    }
}

/// Reads a key linearizably at any node that can write: a node that renews a lock's lease must be able to release the lock.
async fn read_anyhow(
    node: &Arc<dyn Node>,
    key: &Bytes,
) -> Result<(Option<ResponseHeader>, Option<KeyValue>)> {
    let mut read = None;
    if !node.is_stale() {
        read = timeout(OWN_READ_WAIT_MAX, carry_out(node, [get(key)])).await.ok();
    }
    let (header, [kv]) = match read.filter(|read| !read.as_ref().is_err_and(is_passing)) {
        Some(read) => read?,
        // The delete is never reached, but it takes the transaction through the log.
        None => timeout(LOG_READ_WAIT_MAX, carry_out_or(node, [get(key)], Some(delete(key))).boxed())
            .await
            .map_err(|_| errors::UNHEALTHY.because("not written: this node does not reach a majority"))??,
    };
    Ok((header, kv))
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
    let put = PutRequest { key: key.clone(), value, lease, ..Default::default() };
    let mut place = join(node, name, put).await?;
    // Any state that has the write will do, and the node's own store has one soonest.
    let mut outlook = match look(node, name, &key, place.created, true).await {
        Err(failure) if failure.code == Code::Unavailable => {
            look(node, name, &key, place.created, false).await
        }
        outlook => outlook,
    }?;
    loop {
        let (header, [own, ahead]) = outlook;
        let own = own.filter(|own| own.create_revision == place.created).ok_or(errors::SESSION_EXPIRED)?;
        if let Some(ahead) = ahead {
            let puts = puts_after(node, ahead.key, header.unwrap_or_default().revision);
            tokio::select! {
                deleted = puts.try_for_each(async |_| Ok(())) => deleted?,
                () = node.stopping() => return Err(errors::STOPPED),
                () = left_behind(&**node) => return Err(errors::UNHEALTHY.because("this follower's copy stands still")),
            }
        } else if own.mod_revision == place.written {
            place.keep();
            return Ok((header, own));
        } else {
            // Another call has written the key, and would delete it if it were given up. Its value is the newer one.
            let put = PutRequest { key: key.clone(), lease, ignore_value: true, ..Default::default() };
            if let Some(taken) = Place::take(node, put, &own, None).await? {
                std::mem::replace(&mut place, taken).keep();
            }
        }
        outlook = look(node, name, &key, place.created, false).await?;
    }
}

/// Returns once the node's store has stood still for some time while the cluster goes on. A waiter would not learn of its turn,
/// and its key would block all behind it. At a node that is cut off it keeps its place, which it could not give up anyway.
async fn left_behind(node: &dyn Node) {
    let (mut stuck_at, mut since) = (None, Instant::now());
    while since.elapsed() < STANDSTILL_MAX {
        sleep(CUT_OFF_POLL_INTERVAL).await;
        let is_behind = node.is_stale() && !node.is_cut_off();
        let revision = is_behind.then(|| node.revisions().map_or(0, |revisions| revisions.current));
        if std::mem::replace(&mut stuck_at, revision) != revision || !is_behind {
            since = Instant::now();
        }
    }
}

async fn join(node: &Arc<dyn Node>, name: &[u8], put: PutRequest) -> Result<Place> {
    let mut seen = Seen::read(node, &put.key).await?;
    loop {
        let [_, ahead] = match seen.kv.create_revision {
            0 => [None, None],
            created => look(node, name, &put.key, created, false).await?.1,
        };
        if let Some(place) = Place::take(node, put.clone(), &seen.kv, ahead).await? {
            return Ok(place);
        }
        seen.update(Seen::read(node, &put.key).await?.kv)?;
    }
}

/// Reads the caller's key, and the last of the queue that was created before `created`.
async fn look(
    node: &Arc<dyn Node>,
    name: &[u8],
    key: &Bytes,
    created: i64,
    serializable: bool,
) -> Result<(Option<ResponseHeader>, [Option<KeyValue>; 2])> {
    let own = RangeRequest { key: key.clone(), ..Default::default() };
    let ahead = RangeRequest { max_create_revision: created - 1, ..end_of_queue(name, SortOrder::Descend) };
    carry_out(node, [own, ahead].map(|read| Request::RequestRange(RangeRequest { serializable, ..read })))
        .await
}

/// The caller's key as its call has read it. An absent one has the revisions 0.
struct Seen {
    kv: KeyValue,
    first_read_at: Instant,
}

impl Seen {
    async fn read(node: &Arc<dyn Node>, key: &Bytes) -> Result<Self> {
        let (_, [kv]) = carry_out(node, [get(key)]).await?;
        Ok(Self::now(kv))
    }

    fn now(kv: Option<KeyValue>) -> Self {
        Self { kv: kv.unwrap_or_default(), first_read_at: Instant::now() }
    }

    /// A call that has just lost a race tries again. One that was held up fails: its caller may have left unnoticed, and the
    /// other write may be that of its next call.
    fn update(&mut self, now: KeyValue) -> Result<()> {
        if now.mod_revision != self.kv.mod_revision && self.first_read_at.elapsed() > LOCK_RACE_TIME {
            return Err(errors::TIMED_OUT.because("not written: another call has changed the key meanwhile"));
        }
        self.kv = now;
        Ok(())
    }
}

/// A call's write of its key. If this is dropped, the key is deleted unless it has been written since.
struct Place {
    created: i64,
    written: i64,
    kept: oneshot::Sender<()>,
}

impl Place {
    /// Writes the key, unless it is no longer as `before`, or the key `ahead` of it has gone.
    async fn take(
        node: &Arc<dyn Node>,
        put: PutRequest,
        before: &KeyValue,
        ahead: Option<KeyValue>,
    ) -> Result<Option<Self>> {
        let (key, created) =
            (put.key.clone(), Some(before.create_revision).filter(|revision| *revision != 0));
        // An earlier call may have told the caller that it holds the lock.
        let may_be_held = created.is_some() && ahead.is_none();
        let mut unchanged = vec![was_written(&key, before.mod_revision)];
        unchanged.extend(ahead.map(|ahead| was_created(&ahead.key, ahead.create_revision)));
        let (sender, taken) = oneshot::channel();
        let work = async move |node| match only_if(&node, unchanged, Request::RequestPut(put)).boxed().await {
            Ok(TxnResponse { succeeded: true, header, .. }) => {
                let (written, (kept, is_kept)) = (header.unwrap_or_default().revision, oneshot::channel());
                drop(sender.send(Ok(Some(Self { created: created.unwrap_or(written), written, kept }))));
                if !may_be_held && is_kept.await.is_err() {
                    leave(&node, &key, written).boxed().await;
                }
            }
            refused => drop(sender.send(refused.map(|_| None))),
        };
        node.detach(Box::new(|node| work(node).boxed()));
        taken.await.map_err(|_| errors::TIMED_OUT)?
    }

    fn keep(self) {
        _ = self.kept.send(());
    }
}

/// A key that stayed would block the queue for as long as its lease lives, so this outlasts an outage, and a lapse of the caller's
/// rights or of this node's. Rights may be gone for good, so those tries become rare.
async fn leave(node: &Arc<dyn Node>, key: &Bytes, written: i64) {
    let (node, deadline) = (node.for_clean_up(), Instant::now() + DETACHED_RETRY_TIME);
    let mut denied_pause = LEAVE_RETRY_PAUSE;
    while let Err(failure) = only_if(&node, vec![was_written(key, written)], delete(key)).await
        && Instant::now() < deadline
    {
        if is_passing(&failure) {
            sleep(LEAVE_RETRY_PAUSE).await;
        } else if matches!(failure.code, Code::PermissionDenied | Code::Unauthenticated) {
            sleep(denied_pause).await;
            denied_pause = (denied_pause * 5 / 4).min(LEAVE_DENIED_PAUSE_MAX);
        } else {
            return;
        }
    }
}

fn delete(key: &Bytes) -> Request {
    Request::RequestDeleteRange(DeleteRangeRequest { key: key.clone(), ..Default::default() })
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
    carry_out_or(node, ops, None).await
}

/// The same, with an operation in the branch that is not taken.
async fn carry_out_or<const N: usize>(
    node: &Arc<dyn Node>,
    ops: [Request; N],
    untaken: Option<Request>,
) -> Result<(Option<ResponseHeader>, [Option<KeyValue>; N])> {
    let to_op = |op| RequestOp { request: Some(op) };
    let (success, failure) = (ops.map(to_op).into(), Vec::from_iter(untaken.map(to_op)));
    let TxnResponse { header, responses, .. } =
        kv::txn(node.clone(), TxnRequest { compare: Vec::new(), success, failure }).await?;
    let mut responses = responses.into_iter();
    let found = std::array::from_fn(|_| match responses.next()?.response? {
        Response::ResponseRange(mut range) => range.kvs.pop(),
        _ => None,
    });
    Ok((header, found))
}

fn was_created(key: &Bytes, revision: i64) -> Compare {
    let (target, target_union) = (CompareTarget::Create.into(), Some(TargetUnion::CreateRevision(revision)));
    Compare { key: key.clone(), target, target_union, ..Default::default() }
}

fn was_written(key: &Bytes, revision: i64) -> Compare {
    let (target, target_union) = (CompareTarget::Mod.into(), Some(TargetUnion::ModRevision(revision)));
    Compare { key: key.clone(), target, target_union, ..Default::default() }
}

/// It reads nothing, since reads end with the caller's connection.
async fn only_if(node: &Arc<dyn Node>, compare: Vec<Compare>, op: Request) -> Result<TxnResponse> {
    let success = vec![RequestOp { request: Some(op) }];
    kv::txn(node.clone(), TxnRequest { compare, success, failure: Vec::new() }).await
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
    if is_passing(&failure) { failure } else { Failure { code: Code::Unknown, ..failure } }
}

fn is_passing(failure: &Failure) -> bool {
    matches!(failure.code, Code::Unavailable | Code::ResourceExhausted)
}
