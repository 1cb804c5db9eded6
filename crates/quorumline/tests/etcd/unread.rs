//! A client that does not read one stream must hold up nothing else.

use std::iter::{repeat, repeat_n};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{sleep, timeout};
use tonic::transport::Endpoint;

use super::*;

/// A connection of its own, whose streams take in little that their user has not read.
async fn narrow(cluster: &Cluster) -> Etcd {
    let endpoint = Endpoint::from_shared(format!("http://{}", cluster.address(0))).unwrap();
    let endpoint = endpoint.initial_stream_window_size(1 << 16).initial_connection_window_size(1 << 30);
    Etcd(endpoint.connect().await.unwrap())
}

/// Returns the last revision.
async fn fill(etcd: &Etcd, bytes: usize) -> i64 {
    for _ in 0..bytes / (MIB / 4) {
        etcd.put("k/large", vec![0; MIB / 4]).await;
    }
    etcd.put("k/last", "").await
}

async fn replay(etcd: &Etcd, from: i64) -> Watches {
    let mut watches = etcd.watches().await;
    watches.create(watch("k/", from)).await;
    watches
}

async fn replays_until(etcd: &Etcd, last: i64) -> bool {
    let all = async {
        let mut watches = replay(etcd, 1).await;
        while watches.next().await.events.pop().and_then(|it| it.kv).is_none_or(|it| it.mod_revision < last) {
        }
    };
    timeout(Duration::from_secs(60), all).await.is_ok()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_watcher_that_does_not_read_keeps_no_page_from_the_others_of_its_service() {
    let cluster = Cluster::start(1).await;
    let etcd = narrow(&cluster).await;
    let last = fill(&etcd, 40 * MIB).await;
    let _paused = replay(&etcd, 1).await;
    sleep(Duration::from_secs(1)).await;
    assert!(replays_until(&etcd, last).await, "it waits for the paused watcher");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn watchers_that_do_not_read_are_dropped_when_others_wait_for_their_memory() {
    let cluster = Cluster::start(1).await;
    let etcd = Etcd::at(&cluster, 0).await;
    let last = fill(&etcd, 80 * MIB).await;
    let _paused =
        futures::future::join_all((2..202).map(async |from| replay(&narrow(&cluster).await, from).await))
            .await;
    sleep(Duration::from_secs(1)).await;
    assert!(replays_until(&etcd, last).await, "it waits for the paused watchers");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stream_whose_requests_wait_does_not_hold_up_the_other_calls_of_its_connection() {
    let cluster = Cluster::start(1).await;
    let (etcd, other) = (narrow(&cluster).await, narrow(&cluster).await);
    fill(&other, 4 * MIB).await;
    // The node takes no more requests of this stream once its events wait for us.
    let paused = replay(&etcd, 1).await;
    for _ in 0..50 {
        (0..100).for_each(|_| paused.send(RequestUnion::CreateRequest(watch(&"x".repeat(4000), 0))));
        sleep(Duration::from_millis(100)).await;
        let is_overdue = async {
            for _ in 0..50 {
                other.range(range("k/last")).await;
                sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::select! {
            _ = etcd.range(range("k/last")) => {}
            () = is_overdue => panic!("the whole connection is frozen"),
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn many_streams_whose_requests_wait_neither_hold_up_their_connection_nor_lose_it() {
    let cluster = Cluster::start(1).await;
    let etcd = narrow(&cluster).await;
    // Each of these is refused, and the refusals that we leave unread soon stop the stream.
    let refused = WatchCreateRequest { range_end: bytes("a"), ..watch(&"x".repeat(100), 0) };
    let large = WatchCreateRequest { key: vec![b'x'; 100_000].into(), ..refused.clone() };
    let (sent, mut paused) = (Arc::new(AtomicUsize::new(0)), Vec::new());
    for _ in 0..50 {
        let (all, sent) = (repeat_n(refused.clone(), 4000).chain(repeat(large.clone())), sent.clone());
        let requests = all.map(move |it| {
            sent.fetch_add(it.key.len(), Relaxed);
            WatchRequest { request_union: Some(RequestUnion::CreateRequest(it)) }
        });
        let mut client = watch_client::WatchClient::new(etcd.0.clone());
        let opened = timeout(Duration::from_secs(60), client.watch(futures::stream::iter(requests))).await;
        paused.push(opened.expect("the connection is frozen").unwrap());
    }
    let mut before = 0;
    while std::mem::replace(&mut before, sent.load(Relaxed)) < before {
        assert!(before < 200 * MIB, "the node takes requests without end");
        sleep(Duration::from_secs(1)).await;
    }
    timeout(Duration::from_secs(60), etcd.put("key", vec![0; MIB])).await.expect("the connection is frozen");
}
