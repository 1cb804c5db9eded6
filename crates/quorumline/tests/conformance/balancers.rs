//! One address that leads to several replicas.

use serde_json::json;
use tokio::net::{TcpListener, TcpStream};

use crate::adapter::Language;
use crate::harness::{Cluster, fresh_address};

/// Like most balancers, this one leaves open connections alone. It sends the first two to the replica that is cut off.
pub async fn a_client_leaves_a_replica_that_is_cut_off_behind_its_one_address(language: Language) {
    let mut cluster = Cluster::start(3).await;
    cluster.stop(0).await;
    cluster.configure(0, "listen", "peer", fresh_address());
    ["r1", "r2"].iter().for_each(|peer| cluster.configure(0, "routes", peer, fresh_address()));
    cluster.spawn(0);
    crate::harness::eventually("its port is open", async || cluster.status(0).await).await;

    let (address, replicas) = (fresh_address(), cluster.addresses());
    let balancer = TcpListener::bind(&address).await.unwrap();
    tokio::spawn(async move {
        for replica in [0, 0].into_iter().chain(std::iter::repeat(1)) {
            let mut client = balancer.accept().await.unwrap().0;
            let mut replica = TcpStream::connect(&replicas[replica]).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut client, &mut replica).await });
        }
    });
    let mut client = language.connect(json!({ "addresses": [address] })).await;
    let position = client.put("key", "value").await;
    client.ok("subscribe", json!({ "prefix": "key", "from": 1 })).await;
    assert_eq!(client.next().await["entries"], json!([[position, "key", "value"]]));
}
