//! One service fills a follower's link to its source, and another's calls do not wait behind it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use quorumline_api::append_request::Operation;
use quorumline_api::log_client::LogClient;
use quorumline_api::{AppendRequest, KeepAlive, Write};
use quorumline_client::{Keys, PutOp, ReadOp, Txn};

use super::harness::Proxy;
use super::rights::enrol;
use super::*;

const CALLS: usize = 60;
const BYTES: usize = 500_000;

struct Site {
    cluster: Cluster,
    follower: Follower,
    _link: Proxy,
}

impl Site {
    async fn start(greedy_rights: &str) -> Self {
        let cluster = Cluster::start_secure(1).await;
        put(&cluster.client(), ".rights/edge", "read .rights/\nforward").await;
        enrol(&cluster, "greedy", greedy_rights).await;
        enrol(&cluster, "modest", "write modest/").await;
        let link = Proxy::thin(cluster.address(0), Duration::from_millis(10)).await;
        let follower = Follower::start(&cluster, "edge", std::slice::from_ref(&link.address), &["modest/"]);
        put(&follower.client_as("modest"), "modest/k", "").await;
        Self { cluster, follower, _link: link }
    }

    async fn assert_is_overtaken(&self, greedy_call: impl Fn(usize) -> AppendRequest) {
        let (modest, ended) = (self.follower.client_as("modest"), Arc::new(AtomicUsize::new(0)));
        put(&modest, "modest/k", "").await;
        let greedy = LogClient::new(self.follower.client_as("greedy").channel().await.unwrap());
        for call in (0..CALLS).map(greedy_call) {
            let (mut greedy, ended) = (greedy.clone(), ended.clone());
            tokio::spawn(async move {
                _ = greedy.append(call).await;
                ended.fetch_add(1, Relaxed);
            });
        }
        eventually("the flood is under way", async || (ended.load(Relaxed) >= CALLS / 6).then_some(())).await;
        tokio::join!(put(&modest, "modest/k", ""), modest.get("modest/k", Linearizable)).1.unwrap();
        let ended = ended.load(Relaxed);
        assert!(ended < CALLS * 5 / 6, "it has waited for {ended} of the other's calls");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn large_appends_hold_up_no_other_service_whatever_authors_they_name() {
    let writes = vec![Write { key: "k".into(), value: vec![0; BYTES].into(), ..Write::default() }];
    let append = |number| AppendRequest {
        writes: writes.clone(),
        forwarded_for: format!("author{number}"),
        ..AppendRequest::default()
    };
    Site::start("").await.assert_is_overtaken(append).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn large_answers_hold_up_no_other_service() {
    let site = Site::start("write greedy/").await;
    put(&site.cluster.client(), "greedy/large", &"v".repeat(BYTES)).await;
    let txn = Txn::new().then(PutOp::new("greedy/k", "")).then(ReadOp::new(Keys::prefix("greedy/large")));
    let operation = Some(Operation::Txn(Box::new(txn)));
    site.assert_is_overtaken(|_| AppendRequest { operation: operation.clone(), ..AppendRequest::default() })
        .await;
}

/// Whether a call that begins once the first of the others has ended is answered while a third of those are still open.
async fn overtakes<T>(call: impl Future, others: impl Iterator<Item = impl Future<Output = T>>) -> bool {
    let mut others = FuturesUnordered::from_iter(others);
    others.next().await;
    let most = others.len() * 2 / 3;
    tokio::select! {
        biased;
        _ = others.take(most).count() => false,
        _ = call => true,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_renewal_overtakes_the_large_appends_of_its_own_connection() {
    let site = Site::start("write greedy/").await;
    let greedy = site.follower.client_as("greedy");
    let ids = vec![greedy.grant(PATIENCE).await.unwrap().0];
    let log = LogClient::new(greedy.channel().await.unwrap());
    let send = async |request| log.clone().append(request).await.unwrap();
    let writes = vec![Write { key: "greedy/k".into(), value: vec![0; BYTES].into(), ..Write::default() }];
    let large = vec![AppendRequest { writes, ..AppendRequest::default() }; CALLS / 2];
    let renewal = AppendRequest {
        operation: Some(Operation::KeepAlive(KeepAlive { ids })),
        ..AppendRequest::default()
    };
    assert!(overtakes(send(renewal), large.into_iter().map(send)).await, "the renewal waits");
}

/// Only a replica can show a lease's keys, so both followers pass these reads on.
#[tokio::test(flavor = "multi_thread")]
async fn behind_a_second_follower_a_small_read_waits_for_large_ones() {
    let site = Site::start("write greedy/").await;
    put(&site.cluster.client(), ".rights/far", "read .rights/\nforward").await;
    let far = Follower::start(&site.cluster, "far", &site.follower.as_source(), &["modest/"]);
    let (greedy, modest) = (far.client_as("greedy"), far.client_as("modest"));
    let lease = greedy.grant(10 * PATIENCE).await.unwrap();
    let keys = (0..BYTES / 1000).map(|number| format!("greedy/{number:0993}"));
    greedy.append(keys.fold(Append::new(), |append, key| append.put_granted(key, "", lease))).await.unwrap();
    let small = async || modest.leases().await.unwrap();
    small().await;
    let large = (0..16).map(|_| async { greedy.lease_info(lease).await.unwrap() });
    assert!(!overtakes(small(), large).await);
}
