//! Calls of the Lock and Election services that fail, while their node is cut off or stops.

use std::time::Duration;

use quorumline_etcd::v3electionpb::election_client::ElectionClient;
use quorumline_etcd::v3electionpb::{CampaignRequest, ProclaimRequest, ResignRequest};
use quorumline_etcd::v3lockpb::lock_client::LockClient;
use quorumline_etcd::v3lockpb::{LockRequest, UnlockRequest};

use super::harness::{Flow, Proxy};
use super::locks::{lock, unlock, until_versions};
use super::*;

/// A replica, and a follower whose link to it can be held up.
struct Sites {
    cluster: Cluster,
    link: Proxy,
    follower: Follower,
    near: Etcd,
    far: Etcd,
}

impl Sites {
    async fn start() -> Self {
        let cluster = Cluster::start(1).await;
        let link = Proxy::to(cluster.address(0)).await;
        let follower = Follower::start(&cluster, "far", std::slice::from_ref(&link.address), &[]);
        let (near, far) = (Etcd::at(&cluster, 0).await, Etcd::through(&follower).await);
        far.put("connected", "").await;
        Self { cluster, link, follower, near, far }
    }

    async fn give_up_behind_a_cut(&self, call: impl Future) {
        self.link.set(Flow::Frozen);
        assert!(tokio::time::timeout(Duration::from_millis(300), call).await.is_err());
        // The follower has heard of the cancellation once it answers a later call on that connection.
        _ = self.far.kv().range(RangeRequest { serializable: true, ..range("any") }).await;
    }

    async fn heal(&self) {
        self.link.set(Flow::Both);
        for _ in 0..3 {
            eventually("it forwards", async || self.far.kv().put(put("connected", "")).await.ok()).await;
        }
    }

    /// Returns the holder's key.
    async fn hold(&self) -> Bytes {
        lock(&self.near, self.near.grant(600).await).await.unwrap().unwrap()
    }
}

#[tokio::test]
async fn a_late_unlock_leaves_the_next_holding_alone() {
    let sites @ Sites { near, far, .. } = &Sites::start().await;
    let lease = near.grant(600).await;
    let key = lock(near, lease).await.unwrap().unwrap();
    sites
        .give_up_behind_a_cut(LockClient::new(far.0.clone()).unlock(UnlockRequest { key: key.clone() }))
        .await;
    unlock(near, key).await;
    lock(near, lease).await.unwrap().unwrap();
    sites.heal().await;
    assert_eq!(near.range(range("l/")).await.count, 1);
}

#[tokio::test]
async fn a_late_campaign_undoes_no_proclamation() {
    let sites @ Sites { near, far, .. } = &Sites::start().await;
    let campaign = CampaignRequest { name: "l".into(), lease: near.grant(600).await, value: "old".into() };
    sites.give_up_behind_a_cut(ElectionClient::new(far.0.clone()).campaign(campaign.clone())).await;
    let mut election = ElectionClient::new(near.0.clone());
    let leader = election.campaign(campaign).await.unwrap().into_inner().leader;
    election.proclaim(ProclaimRequest { leader, value: "new".into() }).await.unwrap();
    sites.heal().await;
    assert_eq!(near.range(range("l/")).await.kvs[0].value, "new");
}

#[tokio::test]
async fn a_late_resignation_leaves_the_next_term_alone() {
    let sites @ Sites { near, far, .. } = &Sites::start().await;
    let campaign = CampaignRequest { name: "l".into(), lease: near.grant(600).await, value: "".into() };
    let mut election = ElectionClient::new(near.0.clone());
    let leader = election.campaign(campaign.clone()).await.unwrap().into_inner().leader;
    sites.give_up_behind_a_cut(ElectionClient::new(far.0.clone()).resign(ResignRequest { leader })).await;
    election.campaign(campaign).await.unwrap();
    sites.heal().await;
    assert_eq!(near.range(range("l/")).await.count, 1);
}

#[tokio::test]
async fn a_late_lock_call_leaves_its_retry_in_the_queue() {
    let sites @ Sites { near, far, .. } = &Sites::start().await;
    let (held, lease) = (sites.hold().await, near.grant(600).await);
    sites
        .give_up_behind_a_cut(LockClient::new(far.0.clone()).lock(LockRequest { name: "l".into(), lease }))
        .await;
    let retry = lock(near, lease);
    until_versions(near, 2).await;
    let queue = near.range(range("l/")).await.kvs;
    sites.heal().await;
    assert_eq!(near.range(range("l/")).await.kvs, queue);
    unlock(near, held).await;
    retry.await.unwrap().unwrap();
}

#[tokio::test]
async fn an_earlier_campaign_that_still_waits_keeps_the_value_of_its_retry() {
    let sites @ Sites { near, .. } = &Sites::start().await;
    let (held, lease, mut calls) = (sites.hold().await, near.grant(600).await, Vec::new());
    for (value, versions) in [("old", 2), ("new", 3)] {
        let mut election = ElectionClient::new(near.0.clone());
        let campaign = CampaignRequest { name: "l".into(), lease, value: value.into() };
        calls.push(tokio::spawn(async move { election.campaign(campaign).await.unwrap() }));
        until_versions(near, versions).await;
    }
    unlock(near, held).await;
    futures::future::try_join_all(calls).await.unwrap();
    assert_eq!(near.range(range("l/")).await.kvs[0].value, "new");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_stops_answers_its_waiters_and_deletes_their_keys() {
    let mut sites = Sites::start().await;
    sites.hold().await;
    let Sites { cluster, follower, near, far, .. } = &mut sites;
    let waiters = [lock(far, near.grant(600).await), lock(near, near.grant(600).await)];
    until_versions(near, 3).await;
    tokio::task::block_in_place(|| follower.stop());
    assert_eq!(near.range(range("l/")).await.count, 2);
    cluster.stop(0).await;
    for waiter in waiters {
        assert_eq!(waiter.await.unwrap().unwrap_err().code(), Code::Unavailable);
    }
    cluster.spawn(0);
    cluster.until_ready(0).await;
    assert_eq!(Etcd::at(cluster, 0).await.range(range("l/")).await.count, 1);
}

#[tokio::test]
async fn a_waiter_that_gives_up_in_a_long_outage_leaves_the_queue_after_it() {
    let mut sites = Sites::start().await;
    sites.hold().await;
    let Sites { cluster, near, far, .. } = &mut sites;
    let waiter = lock(far, near.grant(600).await);
    until_versions(far, 2).await;
    cluster.kill(&[0]);
    // The follower notices the outage in the first part. The second is longer than it tries any call's write.
    tokio::time::sleep(Duration::from_secs(3)).await;
    waiter.abort();
    tokio::time::sleep(Duration::from_secs(10)).await;
    cluster.spawn(0);
    cluster.until_ready(0).await;
    until_versions(&Etcd::at(cluster, 0).await, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiter_whose_connection_closes_at_any_moment_leaves_the_queue() {
    use std::io::Write;

    let sites @ Sites { cluster, near, .. } = &Sites::start().await;
    sites.hold().await;
    for step in 0..200 {
        let body = format!(r#"{{"name": "bA==", "lease": {}}}"#, near.grant(600).await);
        let head =
            format!("POST /v3/lock/lock HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}", body.len());
        let mut connection = std::net::TcpStream::connect(cluster.address(0)).unwrap();
        connection.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).unwrap();
        std::thread::sleep(Duration::from_micros(step * step));
    }
    assert!(revision(near.range(range("l/")).await.header) > 3, "some calls have joined the queue");
    until_versions(near, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiter_whose_node_is_killed_stays_in_the_queue_until_its_lease_ends() {
    let mut sites = Sites::start().await;
    sites.hold().await;
    let Sites { cluster, near, .. } = &mut sites;
    let lease = near.grant(600).await;
    let waiter = lock(near, lease);
    until_versions(near, 2).await;
    cluster.kill(&[0]);
    waiter.await.unwrap().unwrap_err();
    cluster.spawn(0);
    cluster.until_ready(0).await;
    tokio::time::sleep(Duration::from_secs(10)).await;
    let near = Etcd::at(cluster, 0).await;
    assert_eq!(near.range(range("l/")).await.count, 2);
    cluster.client().revoke(quorumline_client::LeaseId(lease)).await.unwrap();
    assert_eq!(near.range(range("l/")).await.count, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unlock_that_the_network_holds_back_ends_the_next_holding_only_of_the_same_lease() {
    let Sites { near, link, .. } = &Sites::start().await;
    for (takes_new_lease, holders) in [(false, 0), (true, 1)] {
        let lease = near.grant(600).await;
        let key = lock(near, lease).await.unwrap().unwrap();
        let mut behind = LockClient::connect(format!("http://{}", link.address)).await.unwrap();
        link.set(Flow::Frozen);
        // The caller gives up, and its cancellation is lost.
        let mut late = std::pin::pin!(behind.unlock(UnlockRequest { key: key.clone() }));
        assert!(tokio::time::timeout(Duration::from_millis(300), &mut late).await.is_err());
        unlock(near, key).await;
        lock(near, if takes_new_lease { near.grant(600).await } else { lease }).await.unwrap().unwrap();
        link.set(Flow::Both);
        late.await.unwrap();
        assert_eq!(near.range(range("l/")).await.count, holders);
    }
}
