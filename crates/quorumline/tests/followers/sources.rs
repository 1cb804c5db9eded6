//! A follower among sources of which only some can feed it.

use super::*;

/// After a restore the hub still has the old cluster's copy, until its folder is emptied too.
#[tokio::test(flavor = "multi_thread")]
async fn an_empty_follower_does_not_take_its_cluster_from_a_source_whose_own_is_gone() {
    let (mut old, new) = (Cluster::start(1).await, Cluster::start(1).await);
    put(&new.client(), "k", "new").await;
    let mut hub = Follower::start(&old, "hub", &old.addresses(), &[]);
    put(&hub.client(), "k", "old").await;
    old.kill(&[0]);
    hub.until_status("it is cut off", |status| status["obstacle"] != "").await;
    let edge = Follower::start(&new, "edge", &hub.as_source(), &[]);
    let has_met_hub =
        async || ["following", "it is not serving"].into_iter().find(|it| edge.log().contains(it));
    eventually("the edge has met the hub", has_met_hub).await;

    hub.stop();
    let mut emptied = hub.sibling("emptied", &new.addresses());
    emptied.address.clone_from(&hub.address);
    emptied.spawn();
    assert_eq!(edge.client().get("k", Linearizable).await.unwrap().entry.unwrap().value, "new");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_leaves_its_nearest_source_if_that_lacks_a_prefix() {
    let cluster = Cluster::start(1).await;
    let near = Follower::start(&cluster, "near", &cluster.addresses(), &["flags/"]);
    put(&near.client(), "flags/a", "on").await;
    let far = harness::Proxy::delayed(cluster.address(0), std::time::Duration::from_millis(100)).await;
    far.set(harness::Flow::Frozen);
    let sources = [near.address.clone(), far.address.clone()];
    let edge = Follower::start_bound(&cluster, "edge", &sources, &["flags/", "routes/"]);
    eventually("it is refused", async || edge.log().find("keeps only")).await;
    far.set(harness::Flow::Both);
    for _ in 0..3 {
        let position = put(&cluster.client(), "routes/a", "").await;
        edge.until_status("it has the write", |status| status["position"] == position).await;
    }
}

/// Each barrier takes 2 s, and the check of a new connection needs several in a row.
#[tokio::test(flavor = "multi_thread")]
async fn an_append_outlasts_a_slow_check_of_the_followers_only_source() {
    let cluster = Cluster::start(1).await;
    let mut follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    put(&follower.client(), "k", "before").await;
    follower.stop();
    let link = harness::Proxy::delayed(cluster.address(0), std::time::Duration::from_secs(1)).await;
    follower.arguments[1] = format!("--sources={}", link.address);
    follower.spawn();
    put(&follower.client(), "k", "after").await;
}

/// What an empty follower reads, whose nearest source is of the old cluster and whose others are of the new one.
async fn read_beside_a_source_of_the_old_cluster(new_sources: usize) -> bytes::Bytes {
    let (old, new) = tokio::join!(
        Cluster::found(1, &["init", "--open"]).started(),
        Cluster::found(1, &["init", "--open"]).started()
    );
    put(&old.client(), "k", "old").await;
    put(&new.client(), "k", "new").await;
    let far = |_| harness::Proxy::delayed(new.address(0), std::time::Duration::from_millis(100));
    let links = futures::future::join_all((0..new_sources).map(far)).await;
    let sources = [old.addresses(), links.iter().map(|link| link.address.clone()).collect()].concat();
    let edge = Follower::start(&new, "edge", &sources, &[]);
    edge.client().get("k", Linearizable).await.unwrap().entry.unwrap().value
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_follower_takes_the_cluster_of_most_of_its_sources() {
    assert_eq!(read_beside_a_source_of_the_old_cluster(2).await, "new");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_follower_does_not_take_the_old_cluster_while_most_of_its_sources_are_down() {
    let old = Cluster::found(1, &["init", "--open"]).started().await;
    let new = Cluster::found(3, &["init", "--open"]);
    put(&old.client(), "k", "old").await;
    let edge = Follower::start(&new, "edge", &[old.addresses(), new.addresses()].concat(), &[]);
    eventually("it says why it waits", async || edge.log().find("--cluster-id")).await;
    let mut read = harness::quorumline(["get", "k", "--timeout", "5s", "-e", &edge.address]);
    assert_eq!(read.output().unwrap().status.code(), Some(5), "only \"unavailable\" is true");
    let new = new.started().await;
    put(&new.client(), "k", "new").await;
    assert_eq!(edge.client().get("k", Linearizable).await.unwrap().entry.unwrap().value, "new");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_follower_that_is_given_its_cluster_needs_one_source_and_keeps_to_that_cluster() {
    let (old, new) = tokio::join!(
        Cluster::found(1, &["init", "--open"]).started(),
        Cluster::found(1, &["init", "--open"]).started()
    );
    put(&old.client(), "k", "old").await;
    put(&new.client(), "k", "new").await;
    let sources = [old.addresses(), old.addresses(), new.addresses()].concat();
    let mut edge = Follower::start_bound(&new, "edge", &sources, &[]);
    assert_eq!(edge.client().get("k", Linearizable).await.unwrap().entry.unwrap().value, "new");
    edge.stop();
    edge.arguments.pop();
    for (id, error) in [("0123456789abcdef", "holds a copy of cluster"), ("main", "16 hex digits")] {
        harness::refuse(edge.command().args(["--cluster-id", id]), error);
    }
}
