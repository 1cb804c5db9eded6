use quorumline_etcd::v3electionpb::election_client::ElectionClient;
use quorumline_etcd::v3electionpb::{CampaignRequest, LeaderRequest, ProclaimRequest, ResignRequest};
use quorumline_etcd::v3lockpb::lock_client::LockClient;
use quorumline_etcd::v3lockpb::{LockRequest, UnlockRequest};
use tokio::task::JoinHandle;

use super::*;

/// Gives the lock's key.
pub fn lock(etcd: &Etcd, lease: i64) -> JoinHandle<Result<Bytes, Status>> {
    let mut client = LockClient::new(etcd.0.clone());
    tokio::spawn(
        async move { Ok(client.lock(LockRequest { name: "l".into(), lease }).await?.into_inner().key) },
    )
}

pub async fn unlock(etcd: &Etcd, key: Bytes) {
    LockClient::new(etcd.0.clone()).unlock(UnlockRequest { key }).await.unwrap();
}

pub async fn until_versions(etcd: &Etcd, sum: i64) {
    let versions = async || etcd.range(range("l/")).await.kvs.iter().map(|kv| kv.version).sum::<i64>();
    eventually("the queue has changed", async || (versions().await == sum).then_some(())).await;
}

#[tokio::test]
async fn callers_at_all_replicas_hold_a_lock_one_at_a_time() {
    let cluster = Cluster::start(3).await;
    let count_up = async |index: usize| {
        let etcd = Etcd::at(&cluster, index % 3).await;
        let lease = etcd.grant(600).await;
        for _ in 0..5 {
            let key = eventually("it has the lock", async || lock(&etcd, lease).await.unwrap().ok()).await;
            let count = etcd.range(range("count")).await.kvs.first().map_or(0, |kv| kv.value.len());
            etcd.put("count", vec![0; count + 1]).await;
            unlock(&etcd, key).await;
        }
    };
    futures::future::join_all((0..6).map(count_up)).await;
    assert_eq!(Etcd::at(&cluster, 0).await.range(range("count")).await.kvs[0].value.len(), 30);
}

#[tokio::test]
async fn a_waiter_leaves_the_queue_if_it_gives_up_or_loses_its_lease() {
    let cluster = Cluster::start(1).await;
    let etcd = Etcd::at(&cluster, 0).await;
    let (held, lost) = (lock(&etcd, etcd.grant(600).await).await.unwrap().unwrap(), etcd.grant(600).await);
    let (impatient, unlucky) = (lock(&etcd, etcd.grant(600).await), lock(&etcd, lost));
    until_versions(&etcd, 3).await;
    impatient.abort();
    etcd.leases().lease_revoke(LeaseRevokeRequest { id: lost }).await.unwrap();
    until_versions(&etcd, 1).await;
    unlock(&etcd, held).await;
    assert_eq!(refusal(unlucky.await.unwrap()), "Unknown mutex: session is expired");
}

#[tokio::test]
async fn a_call_that_is_given_up_late_does_not_take_the_key_of_its_retry() {
    let cluster = Cluster::start(1).await;
    let etcd = Etcd::at(&cluster, 0).await;
    let (held, lease) = (lock(&etcd, etcd.grant(600).await).await.unwrap().unwrap(), etcd.grant(600).await);
    let (first, witness) = (lock(&etcd, lease), lock(&etcd, etcd.grant(600).await));
    until_versions(&etcd, 3).await;
    let retry = lock(&etcd, lease);
    until_versions(&etcd, 4).await;
    for call in [first, witness] {
        call.abort();
        call.await.unwrap_err();
    }
    until_versions(&etcd, 3).await;
    unlock(&etcd, held).await;
    assert_eq!(retry.await.unwrap().unwrap(), format!("l/{lease:x}"));
}

#[tokio::test]
async fn an_observer_sees_each_leader_and_what_it_proclaims() {
    let cluster = Cluster::start(1).await;
    let etcd = Etcd::at(&cluster, 0).await;
    let (mut election, name) = (ElectionClient::new(etcd.0.clone()), LeaderRequest { name: "l".into() });
    assert_eq!(refusal(election.leader(name.clone()).await), "Unknown election: no leader");
    let mut observer = election.observe(name.clone()).await.unwrap().into_inner();
    let mut observed = async || next(&mut observer).await.unwrap().kv.unwrap().value;
    let campaign = |value: &'static str, lease| {
        let request = CampaignRequest { name: "l".into(), lease, value: value.into() };
        let mut election = ElectionClient::new(etcd.0.clone());
        tokio::spawn(async move { election.campaign(request).await.unwrap().into_inner().leader })
    };
    let leader = campaign("first", etcd.grant(600).await).await.unwrap();
    assert_eq!(observed().await, "first");
    let successor = campaign("second", etcd.grant(600).await);
    until_versions(&etcd, 2).await;

    let proclaim = ProclaimRequest { leader: leader.clone(), value: "still first".into() };
    election.proclaim(proclaim.clone()).await.unwrap();
    assert!(observed().await == "still first" && !successor.is_finished());
    election.resign(ResignRequest { leader }).await.unwrap();
    assert_eq!(observed().await, "second");
    assert_eq!(
        election.leader(name).await.unwrap().into_inner().kv.unwrap().key,
        successor.await.unwrap().unwrap().key
    );
    assert_eq!(refusal(election.proclaim(proclaim).await), "Unknown election: not leader");
}
