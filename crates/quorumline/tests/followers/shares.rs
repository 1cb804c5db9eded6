//! One service fills a follower's link to its source, and another's calls do not wait behind it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use quorumline_api::append_request::Operation;
use quorumline_api::log_client::LogClient;
use quorumline_api::{AppendRequest, Write};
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
