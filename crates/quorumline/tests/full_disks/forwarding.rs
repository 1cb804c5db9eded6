//! etcd's leases and locks at a follower whose copy stands still, and which goes on forwarding.

use quorumline_etcd::pb::lease_client::LeaseClient;
use quorumline_etcd::pb::watch_client::WatchClient;
use quorumline_etcd::pb::{LeaseGrantRequest, LeaseKeepAliveRequest};
use quorumline_etcd::v3electionpb::election_client::ElectionClient;
use quorumline_etcd::v3electionpb::{CampaignRequest, ResignRequest};
use quorumline_etcd::v3lockpb::lock_client::LockClient;
use quorumline_etcd::v3lockpb::{LockRequest, UnlockRequest};
use tokio::time::timeout;
use tonic::transport::Channel;

use super::*;
use crate::follower::Follower;
use crate::following::{copy_first_key, start_follower, until_obstacle};
use crate::harness::PATIENCE;

struct Site {
    channel: Channel,
    follower: Follower,
    disk: SmallDisk,
    cluster: Cluster,
}

impl Site {
    /// It has the leases 1 and 2.
    async fn start() -> Self {
        let cluster = Cluster::start(1).await;
        let (mut follower, disk) = start_follower(&cluster);
        copy_first_key(&cluster.client(), &mut follower, &disk).await;
        let channel = follower.client().channel().await.unwrap();
        for id in [1, 2] {
            LeaseClient::new(channel.clone()).lease_grant(LeaseGrantRequest { ttl: 600, id }).await.unwrap();
        }
        Self { channel, follower, disk, cluster }
    }

    async fn fill(&self) {
        self.disk.take_every_byte();
        self.cluster.client().append(large_value(0)).await.unwrap();
        until_obstacle(&self.follower, "out of disk space").await;
        // It may have taken the first before it noticed.
        self.cluster.client().append(large_value(1)).await.unwrap();
    }

    async fn until_queued(&self, count: usize) {
        let root = self.cluster.client();
        let queued = async || root.list("queue/", Linearizable).await.unwrap().entries.len();
        eventually("the queue has that length", async || (queued().await == count).then_some(())).await;
    }
}

fn requiring_leader<T>(message: T) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    request.metadata_mut().insert("hasleader", "true".parse().unwrap());
    request
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_follower_has_a_leader_for_keep_alives_and_none_for_watches() {
    let site = Site::start().await;
    check_has_leader_only_for_keep_alives(&site, site.channel.clone()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_behind_a_full_one_has_a_leader_for_keep_alives() {
    let site = Site::start().await;
    let leaf = Follower::start(&site.cluster, "leaf", &site.follower.as_source(), &[]);
    leaf.client().append(Append::new().put("flags/b", "on")).await.unwrap();
    check_has_leader_only_for_keep_alives(&site, leaf.client().channel().await.unwrap()).await;
}

async fn check_has_leader_only_for_keep_alives(site: &Site, channel: Channel) {
    let mut watches = WatchClient::new(channel.clone());
    let mut watch = watches.watch(requiring_leader(stream::pending())).await.unwrap().into_inner();
    site.fill().await;
    let ended = timeout(PATIENCE, watch.message()).await.unwrap();
    assert_eq!(ended.unwrap_err().message(), "etcdserver: no leader");

    let requests = requiring_leader(stream::iter([LeaseKeepAliveRequest { id: 1 }]));
    let mut renewals = LeaseClient::new(channel.clone()).lease_keep_alive(requests).await.unwrap();
    assert_eq!(renewals.get_mut().message().await.unwrap().unwrap().ttl, 600);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_follower_unlocks_and_resigns() {
    let site = Site::start().await;
    let (mut locks, mut elections) =
        (LockClient::new(site.channel.clone()), ElectionClient::new(site.channel.clone()));
    let key = locks.lock(LockRequest { name: "queue/l".into(), lease: 1 }).await.unwrap().into_inner().key;
    let campaign = CampaignRequest { name: "queue/e".into(), lease: 1, value: "".into() };
    let leader = elections.campaign(campaign).await.unwrap().into_inner().leader;
    site.fill().await;
    locks.unlock(UnlockRequest { key }).await.unwrap();
    elections.resign(ResignRequest { leader }).await.unwrap();
    site.until_queued(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiter_at_a_follower_that_fills_fails_and_leaves_the_queue() {
    let site = Site::start().await;
    let mut locks = LockClient::new(site.channel.clone());
    locks.lock(LockRequest { name: "queue/l".into(), lease: 1 }).await.unwrap();
    let waiter =
        tokio::spawn(async move { locks.lock(LockRequest { name: "queue/l".into(), lease: 2 }).await });
    site.until_queued(2).await;
    site.follower.client().get("queue/l/2", Linearizable).await.unwrap();
    site.fill().await;
    let failure = timeout(PATIENCE, waiter).await.expect("it waits on").unwrap().unwrap_err();
    assert_eq!(failure.message(), "etcdserver: unhealthy cluster");
    site.until_queued(1).await;
}
