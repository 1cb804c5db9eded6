//! A bare majority that lacks most of its links, so that its members reach each other only through neighbours.

use std::net::UdpSocket;

use crate::harness::{Cluster, Load};

/// Restarts four of seven with only these links. The other addresses lead to a socket that nobody reads.
async fn commits_with(links: [[usize; 2]; 3]) {
    let (mut cluster, void) = (Cluster::start(7).await, UdpSocket::bind("127.0.0.1:0").unwrap());
    cluster.kill(&[0, 1, 2, 3, 4, 5, 6]);
    for (from, to) in (0..4).flat_map(|from| (0..4).map(move |to| (from, to))) {
        if !links.contains(&[from, to]) && !links.contains(&[to, from]) {
            cluster.configure(from, "routes", &format!("r{to}"), void.local_addr().unwrap().to_string());
        }
    }
    (0..4).for_each(|index| cluster.spawn(index));
    for index in 0..4 {
        cluster.until_ready(index).await;
    }
    cluster.until_logged(3, "linked through other replicas").await;

    // The far ends must notice that their connections to the old process are gone.
    let load = Load::start(&cluster);
    for index in [3, 1] {
        load.advance(100).await;
        cluster.kill(&[index]);
        cluster.spawn(index);
        cluster.until_ready(index).await;
    }
    load.advance(100).await;
    load.finish().await.verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn four_of_seven_commit_as_a_chain() {
    commits_with([[0, 1], [1, 2], [2, 3]]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn four_of_seven_commit_as_a_star() {
    commits_with([[0, 1], [1, 2], [1, 3]]).await;
}
