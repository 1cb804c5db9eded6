//! This release in a cluster that is still at version 4, whose rules cannot change.

use quorumline_api::cluster_client::ClusterClient;
use quorumline_api::log_client::LogClient;
use quorumline_api::{AppendRequest, AppendResponse, Claim, FollowersRequest, append_request::Lease};
use quorumline_client::PutObject;

use super::last_release::{last, spawn_last};
use super::*;

async fn at_version_4(size: usize) -> Cluster {
    let mut cluster = Cluster::found_by(size, last(quorumline(["init", "--open"])));
    (0..size).for_each(|index| spawn_last(&mut cluster, index));
    for index in 0..size {
        cluster.until_ready(index).await;
    }
    for index in 0..size {
        restart(&mut cluster, index, Cluster::spawn).await;
    }
    cluster
}

async fn on_lease(cluster: &Cluster, lease: Lease, force: bool) -> AppendResponse {
    let mut log = LogClient::new(cluster.client().channel().await.unwrap());
    log.append(AppendRequest { lease: Some(lease), force, ..Default::default() }).await.unwrap().into_inner()
}

/// The waiter does not claim again.
async fn claim(cluster: &Cluster, waiter: u64, value: &'static str) -> AppendResponse {
    let claim =
        Claim { key: "lock".into(), value: value.into(), ttl_ms: 600_000, waiter, place_ttl_ms: 3000 };
    on_lease(cluster, Lease::Claim(claim), false).await
}

#[tokio::test(flavor = "multi_thread")]
async fn once_a_revocation_is_answered_no_lock_is_handed_to_an_earlier_claim() {
    let cluster = at_version_4(1).await;
    let (client, token) = (cluster.client(), claim(&cluster, 1, "holder").await.position);
    claim(&cluster, 2, "waiter").await;
    client.append(Append::new().put(quorumline_state::REVOKED_KEY, "ab".repeat(32))).await.unwrap();
    on_lease(&cluster, Lease::Release(token), true).await;
    assert_eq!(client.get("lock", Consistency::Linearizable).await.unwrap().entry, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_waiters_value_is_in_no_backup_after_a_purge_and_leaves_the_store() {
    let cluster = at_version_4(1).await;
    claim(&cluster, 1, "holder").await;
    claim(&cluster, 2, "SECRET").await;
    // A host that is too busy to end the place in time makes the purge say so.
    eventually("it is purged", async || cluster.client().purge("lock").await.ok()).await;
    let holds = |folder: &Path| {
        let files = fs::read_dir(folder.join("store")).unwrap().flat_map(|file| fs::read(file?.path()));
        files.into_iter().any(|bytes| bytes.windows(6).any(|it| it == b"SECRET"))
    };
    let backup = cluster.dir().join("backup");
    succeed(cluster.command(["backup"]).arg(&backup));
    let restored = Cluster::found(1, &["restore", backup.to_str().unwrap(), "--open"]);
    assert!(!holds(&restored.data(0)));
    eventually("it has left the store", async || (!holds(&cluster.data(0))).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn settings_and_a_rollback_of_an_object_work_and_a_purge_names_the_chunks_that_it_leaves() {
    let cluster = at_version_4(1).await;
    for line in
        ["rights set web --read a/", "stream set a/ --bytes 1MB", "stream unset a/", "rights revoke web"]
    {
        succeed(&mut cluster.command(line.split(' ')));
    }
    let client = cluster.client();
    client.put_object(PutObject::new("o", vec![7; 100_000])).await.unwrap();
    let whole = client.append(Append::new().delete("o")).await.unwrap() - 1;
    succeed(&mut cluster.command(["rollback", "o", "--to", &whole.to_string()]));
    assert_eq!(succeed(&mut cluster.command(["object", "get", "o"])).len(), 100_000);
    refuse(&mut cluster.command(["purge", "o"]), "but not its chunks");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_is_silent_at_the_raise_becomes_known_to_every_replica() {
    let mut cluster = at_version_4(2).await;
    let mut follower = Follower::start(&cluster, "edge", &[cluster.address(0).into()], &[]);
    eventually("its replica has saved it", async || fs::read(cluster.data(0).join("followers")).ok()).await;
    follower.kill();
    // All that a replica recalls is silent.
    restart(&mut cluster, 0, Cluster::spawn).await;
    let raise =
        async || cluster.command(["raise-version", "5"]).output().unwrap().status.success().then_some(());
    eventually("the version is raised", raise).await;
    eventually("the other replica lists it", async || {
        let mut other = ClusterClient::new(cluster.client_of(1).channel().await.ok()?);
        let listed = other.followers(FollowersRequest { with_missing: true }).await.ok()?.into_inner();
        listed.followers.into_iter().find(|view| view.silent && view.address == follower.address)
    })
    .await;
}
