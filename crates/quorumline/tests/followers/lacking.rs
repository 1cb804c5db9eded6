//! A follower that began with a snapshot lacks the older log, and never passes its own first entry off as the oldest.

use quorumline_client::{Config, Retention};

use super::harness::{Flow, Proxy};
use super::*;

/// The replica has all of the log. Both followers have only what comes after `ev/a` and `plain/a`, whose positions it gives.
async fn behind_snapshots(cluster: &Cluster, link: &Proxy) -> (Follower, Follower, [u64; 2]) {
    let client = cluster.client();
    client.retain("ev/", Retention { bytes: 1 << 20, age: None }).await.unwrap();
    let old = [put(&client, "ev/a", "").await, put(&client, "plain/a", "").await];
    let mut hub = Follower::start(cluster, "hub", std::slice::from_ref(&link.address), &["ev/"]);
    hub.client().get("ev/a", Linearizable).await.unwrap();
    hub.stop();
    hub.arguments.push("--prefix=plain/".into());
    hub.spawn();
    eventually("it has gained the prefix", async || hub.client().list("plain/", Stale).await.ok()).await;
    let edge = Follower::start(cluster, "edge", &hub.as_source(), &["ev/", "plain/"]);
    client.append(Append::new().put("ev/b", "").put("plain/b", "")).await.unwrap();
    edge.client().get("ev/b", Linearizable).await.unwrap();
    (hub, edge, old)
}

async fn until_it_knows_the_streams(follower: &Follower) {
    let file = follower.folder.join("data/known-streams");
    eventually("it has asked for the streams", async || file.exists().then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_consumer_at_a_follower_begins_where_it_would_at_a_replica() {
    let cluster = Cluster::start(1).await;
    let link = Proxy::to(cluster.address(0)).await;
    let (hub, edge, old) = behind_snapshots(&cluster, &link).await;
    for follower in [&hub, &edge] {
        for (prefix, key, oldest) in [("ev/", "plain/done", old[0]), ("plain/", "ev/done", old[1])] {
            let first = eventually("the source answers in time", async || {
                follower.client().consumer(prefix, key).await.ok()?.next().await.ok()
            });
            assert_eq!(first.await[0].position, oldest, "{prefix}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_cannot_ask_for_the_oldest_entries_does_not_skip_them() {
    let cluster = Cluster::start(1).await;
    let link = Proxy::to(cluster.address(0)).await;
    let (hub, edge, _) = behind_snapshots(&cluster, &link).await;
    until_it_knows_the_streams(&hub).await;
    link.set(Flow::Frozen);
    for follower in [&hub, &edge] {
        let patience = Some(std::time::Duration::from_secs(2));
        let client = Client::new(Config { patience, ..Config::new(follower.as_source()) }).unwrap();
        follower.until_status("it notices", |status| status["obstacle"] != "").await;
        let page = client.read(Range::from(0).prefix("ev/"), Stale).await;
        assert!(page.is_err(), "{page:?}");
        assert_eq!(follower.client().list("ev/", Stale).await.unwrap().entries.len(), 2);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hub_gives_its_followers_the_entries_that_its_own_source_has_trimmed() {
    let cluster = Cluster::found(1, &["init", "--open"]).forgetful().started().await;
    let (client, hub) =
        (cluster.client(), Follower::start(&cluster, "hub", &cluster.addresses(), &["p/", "q/"]));
    let mut edge = Follower::start(&cluster, "edge", &hub.as_source(), &["q/"]);
    let old = [put(&client, "p/a", "").await, put(&client, "p/b", "").await];
    edge.client().get("q/a", Linearizable).await.unwrap();
    edge.stop();
    eventually("the replica has trimmed them", async || {
        client.append(Append::new().put("noise", vec![0; 200_000])).await.unwrap();
        hub.client().get("p/a", Linearizable).await.unwrap();
        matches!(client.read(Range::from(old[1]), Stale).await, Err(Error::Trimmed { .. })).then_some(())
    })
    .await;
    edge.arguments.push("--prefix=p/".into());
    edge.spawn();
    let near = edge.client();
    let first_from = async |from| near.read(Range::from(from).prefix("p/"), Linearizable).await.ok();
    for (from, first) in [(0, old[0]), (old[1], old[1])] {
        let page = eventually("the hub answers in time", async || first_from(from).await).await;
        assert_eq!(page.entries[0].position, first);
    }
}

/// A follower whose log begins after `p/a` and has `p/b`, at the position given, and whose only source is gone.
async fn cut_off_after_a_snapshot(cluster: &mut Cluster) -> (Follower, u64) {
    put(&cluster.client(), "p/a", "old").await;
    let mut edge = Follower::start(cluster, "edge", &cluster.addresses(), &["other/"]);
    edge.client().get("other/a", Linearizable).await.unwrap();
    edge.stop();
    edge.arguments.push("--prefix=p/".into());
    edge.spawn();
    eventually("it has gained the prefix", async || edge.client().list("p/", Stale).await.ok()).await;
    let last = put(&cluster.client(), "p/b", "new").await;
    edge.client().get("p/b", Linearizable).await.unwrap();
    until_it_knows_the_streams(&edge).await;
    cluster.kill(&[0]);
    edge.until_status("it notices", |status| status["obstacle"] != "").await;
    (edge, last)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_off_follower_shows_the_tail_of_its_own_log() {
    let mut cluster = Cluster::start(1).await;
    let (edge, last) = cut_off_after_a_snapshot(&mut cluster).await;
    let mut tail = harness::quorumline(["tail", "--stale", "--prefix", "p/", "-e", &edge.address]);
    assert_eq!(harness::succeed(&mut tail), format!("{last}\tp/b\tnew\n"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_off_follower_serves_a_stale_read_of_a_plain_prefix_from_its_oldest_entry() {
    let mut cluster = Cluster::start(1).await;
    let (mut edge, last) = cut_off_after_a_snapshot(&mut cluster).await;
    for _ in 0..2 {
        edge.until_status("it answers", |_| true).await;
        let patience = Some(std::time::Duration::from_secs(2));
        let client = Client::new(Config { patience, ..Config::new(edge.as_source()) }).unwrap();
        let page = client.read(Range::from(0).prefix("p/"), Stale).await;
        assert_eq!(page.unwrap().entries[0].position, last);
        edge.stop();
        edge.spawn();
    }
}
