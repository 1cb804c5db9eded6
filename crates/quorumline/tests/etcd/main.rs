//! etcd's API on real replicas and followers. These tests cover what is ours in it: pages, cursors, rights and faults.

#[path = "../harness/mod.rs"]
mod harness;
#[allow(dead_code)]
#[path = "../followers/process.rs"]
mod process;
#[macro_use]
#[path = "../followers/proxied.rs"]
mod proxied;

mod access;
mod crowds;
mod faults;
mod gateway;
mod history;
mod identities;
mod kv;
mod late_calls;
mod leases;
mod locks;
mod model;
mod moves;
mod proxies;
mod proxy_pasts;
mod refused;
mod revoked;
mod stale_ranges;
mod unread;
mod watches;

again_at_proxies!(kv = "kv.rs", locks = "locks.rs", watches = "watches.rs");

use bytes::Bytes;
use futures::channel::mpsc;
use quorumline_client::Client;
use quorumline_client::Consistency::Linearizable;
use quorumline_etcd::mvccpb::{Event, KeyValue};
use quorumline_etcd::pb::kv_client::KvClient;
use quorumline_etcd::pb::lease_client::LeaseClient;
use quorumline_etcd::pb::request_op::Request;
use quorumline_etcd::pb::watch_client::WatchClient;
use quorumline_etcd::pb::watch_request::RequestUnion;
use quorumline_etcd::pb::*;
use tonic::transport::Channel;
use tonic::{Code, Status, Streaming};

use self::harness::{Cluster, PATIENCE, eventually};
use self::process::Follower;

const MIB: usize = 1 << 20;

#[derive(Clone)]
struct Etcd(Channel);

impl Etcd {
    async fn at(cluster: &Cluster, index: usize) -> Self {
        Self::of(&cluster.client_of(index)).await
    }

    async fn of(client: &Client) -> Self {
        Self(client.channel().await.unwrap())
    }

    /// Waits until the follower has a copy.
    async fn through(follower: &Follower) -> Self {
        follower.client().get(".rights/root", Linearizable).await.unwrap();
        Self::of(&follower.client()).await
    }

    /// Does not wait for the follower to serve.
    async fn at_once(follower: &Follower) -> Self {
        Self(Channel::from_shared(format!("http://{}", follower.address)).unwrap().connect().await.unwrap())
    }

    fn kv(&self) -> KvClient<Channel> {
        KvClient::new(self.0.clone()).max_decoding_message_size(usize::MAX)
    }

    fn leases(&self) -> LeaseClient<Channel> {
        LeaseClient::new(self.0.clone())
    }

    /// Returns the revision.
    async fn put(&self, key: &str, value: impl Into<Bytes>) -> i64 {
        revision(self.kv().put(put(key, value)).await.unwrap().get_ref().header)
    }

    /// Like etcd's clients, it tries a read again if the endpoint is unavailable.
    async fn try_range(&self, request: RangeRequest) -> Result<RangeResponse, Status> {
        let is_final =
            |answer: &Result<_, Status>| !answer.as_ref().is_err_and(|it| it.code() == Code::Unavailable);
        let answer =
            eventually("it answers", async || Some(self.kv().range(request.clone()).await).filter(is_final));
        answer.await.map(tonic::Response::into_inner)
    }

    async fn range(&self, request: RangeRequest) -> RangeResponse {
        self.try_range(request).await.unwrap()
    }

    async fn txn(&self, ops: impl IntoIterator<Item = Request>) -> TxnResponse {
        self.kv().txn(txn(ops)).await.unwrap().into_inner()
    }

    async fn grant(&self, ttl: i64) -> i64 {
        self.leases().lease_grant(LeaseGrantRequest { ttl, id: 0 }).await.unwrap().get_ref().id
    }

    async fn watches(&self) -> Watches {
        let (requests, sent) = mpsc::unbounded();
        let mut client = WatchClient::new(self.0.clone()).max_decoding_message_size(usize::MAX);
        Watches { requests, responses: client.watch(sent).await.unwrap().into_inner() }
    }
}

struct Watches {
    requests: mpsc::UnboundedSender<WatchRequest>,
    responses: Streaming<WatchResponse>,
}

impl Watches {
    fn send(&self, request: RequestUnion) {
        self.requests.unbounded_send(WatchRequest { request_union: Some(request) }).unwrap();
    }

    fn ask_for_progress(&self) {
        self.send(RequestUnion::ProgressRequest(WatchProgressRequest {}));
    }

    /// No other response may be on its way.
    async fn create(&mut self, request: WatchCreateRequest) -> WatchResponse {
        self.send(RequestUnion::CreateRequest(request));
        let response = self.next().await;
        assert!(response.created, "{response:?}");
        response
    }

    async fn next(&mut self) -> WatchResponse {
        next(&mut self.responses).await.unwrap()
    }
}

async fn next<T>(responses: &mut Streaming<T>) -> Result<T, Status> {
    tokio::time::timeout(PATIENCE, responses.message())
        .await
        .expect("the stream is not stuck")
        .map(Option::unwrap)
}

fn bytes(text: &str) -> Bytes {
    Bytes::copy_from_slice(text.as_bytes())
}

fn put(key: &str, value: impl Into<Bytes>) -> PutRequest {
    PutRequest { key: bytes(key), value: value.into(), ..Default::default() }
}

/// Here and below, a key that ends with a slash is a prefix.
fn range(key: &str) -> RangeRequest {
    let range_end = key.strip_suffix('/').map(|start| format!("{start}0").into()).unwrap_or_default();
    RangeRequest { key: bytes(key), range_end, ..Default::default() }
}

fn delete(key: &str) -> DeleteRangeRequest {
    DeleteRangeRequest { key: bytes(key), range_end: range(key).range_end, prev_kv: true }
}

fn watch(key: &str, start_revision: i64) -> WatchCreateRequest {
    WatchCreateRequest {
        key: bytes(key),
        range_end: range(key).range_end,
        start_revision,
        ..Default::default()
    }
}

fn txn(ops: impl IntoIterator<Item = Request>) -> TxnRequest {
    TxnRequest {
        success: ops.into_iter().map(|op| RequestOp { request: Some(op) }).collect(),
        ..Default::default()
    }
}

fn revision(header: Option<ResponseHeader>) -> i64 {
    header.unwrap().revision
}

fn keys(kvs: &[KeyValue]) -> Vec<&str> {
    kvs.iter().map(|kv| str::from_utf8(&kv.key).unwrap()).collect()
}

fn refusal<T>(answer: Result<T, Status>) -> String {
    let status = answer.err().expect("it is refused");
    format!("{:?} {}", status.code(), status.message())
}
