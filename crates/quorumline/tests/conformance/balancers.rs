//! One address that leads to several replicas.

use std::time::Duration;

use serde_json::json;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use crate::adapter::Language;
use crate::follower::Follower;
use crate::harness::{Cluster, Flow, Proxy, fresh_address};

/// Like most balancers, this one leaves open connections alone.
async fn balancer(first_targets: Vec<String>, later_target: String) -> String {
    let address = fresh_address();
    let balancer = TcpListener::bind(&address).await.unwrap();
    tokio::spawn(async move {
        for target in first_targets.into_iter().chain(std::iter::repeat(later_target)) {
            let mut client = balancer.accept().await.unwrap().0;
            let mut node = TcpStream::connect(target).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut client, &mut node).await });
        }
    });
    address
}

pub async fn a_client_leaves_a_replica_that_is_cut_off_behind_its_one_address(language: Language) {
    let mut cluster = Cluster::start(3).await;
    cluster.stop(0).await;
    cluster.configure(0, "listen", "peer", fresh_address());
    ["r1", "r2"].iter().for_each(|peer| cluster.configure(0, "routes", peer, fresh_address()));
    cluster.spawn(0);
    crate::harness::eventually("its port is open", async || cluster.status(0).await).await;

    let address = balancer(vec![cluster.address(0).into(); 2], cluster.address(1).into()).await;
    let mut client = language.connect(json!({ "addresses": [address] })).await;
    let position = client.put("key", "value").await;
    client.ok("subscribe", json!({ "prefix": "key", "from": 1 })).await;
    assert_eq!(client.next().await["entries"], json!([[position, "key", "value"]]));
}

pub async fn a_wait_for_an_object_leaves_a_cut_off_follower_behind_its_one_address(language: Language) {
    let cluster = Cluster::start(1).await;
    let (mut app, feed) = (language.client(&cluster).await, Proxy::to(cluster.address(0)).await);
    let follower = Follower::start(&cluster, "edge", std::slice::from_ref(&feed.address), &[]);
    follower.client().ready().await.unwrap();
    let address = balancer(vec![follower.address.clone()], cluster.address(0).into()).await;
    let mut edge = language.connect(json!({ "addresses": [address] })).await;
    edge.get("table").await;

    let wait = edge.ok("next_object", json!({ "key": "table", "seen": 0 }));
    let publish = async {
        sleep(Duration::from_secs(1)).await;
        feed.set(Flow::Frozen);
        app.ok("put_object", json!({ "key": "table", "value": "x", "limit": 1 })).await
    };
    let (found, position) = tokio::join!(timeout(Duration::from_secs(45), wait), publish);
    assert_eq!(found.expect("it stays at the follower")[0], position);
}
