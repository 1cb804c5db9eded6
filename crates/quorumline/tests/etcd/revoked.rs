//! What a call leaves behind when the revocation of its certificate ends it.

use std::time::Duration;

use quorumline_client::{Append, Config, Credentials};

use super::harness::{Flow, Proxy};
use super::locks::{lock, until_versions};
use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_waiter_whose_certificate_is_revoked_leaves_the_queue_and_a_holder_stays() {
    let cluster = Cluster::start_secure(1).await;
    let rights = Append::new().put(".rights/near", "forward").put(".rights/web", "write l/");
    cluster.client().append(rights).await.unwrap();
    cluster.shell("quorumline certify web --cluster . --out old");
    let follower = Follower::start(&cluster, "near", &cluster.addresses(), &[]);
    let root = Etcd::through(&follower).await;
    let credentials = Some(Credentials::load(cluster.dir().join("old")).unwrap());
    let direct = Etcd::of(&Client::new(Config { credentials, ..cluster.client_config() }).unwrap()).await;
    let forwarded = Etcd::of(&follower.client_as("old")).await;
    let held = lock(&direct, direct.grant(600).await).await.unwrap().unwrap();
    let waiters = [lock(&direct, direct.grant(600).await), lock(&forwarded, direct.grant(600).await)];
    until_versions(&root, 3).await;

    cluster.shell("quorumline certificate revoke old/service.pem");
    for waiter in waiters {
        waiter.await.unwrap().unwrap_err();
    }
    until_versions(&root, 1).await;
    assert_eq!(root.range(range("l/")).await.kvs[0].key, held);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiter_that_fails_without_its_rights_leaves_the_queue_once_they_are_back() {
    let cluster = Cluster::start_secure(1).await;
    let set_rights =
        async |rules| cluster.client().append(Append::new().put(".rights/web", rules)).await.unwrap();
    set_rights("write l/").await;
    cluster.shell("quorumline certify web --cluster . --out web");
    let credentials = Some(Credentials::load(cluster.dir().join("web")).unwrap());
    let web = Etcd::of(&Client::new(Config { credentials, ..cluster.client_config() }).unwrap()).await;
    let root = Etcd::of(&cluster.client()).await;
    lock(&root, root.grant(600).await).await.unwrap().unwrap();
    let waiter = lock(&web, web.grant(600).await);
    until_versions(&root, 2).await;

    set_rights("read l/").await;
    waiter.abort();
    cluster.until_logged(0, "denied").await;
    set_rights("write l/").await;
    until_versions(&root, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiter_that_is_revoked_while_its_write_is_in_doubt_stays_until_its_lease_ends() {
    let cluster = Cluster::start_secure(1).await;
    let rights = Append::new().put(".rights/near", "forward").put(".rights/web", "write l/");
    cluster.client().append(rights).await.unwrap();
    cluster.shell("quorumline certify web --cluster . --out old");
    let far = Proxy::delayed(cluster.address(0), Duration::from_millis(500)).await;
    let link = Proxy::to(&far.address).await;
    let follower = Follower::start(&cluster, "near", std::slice::from_ref(&link.address), &[]);
    let (root, web) = (Etcd::of(&cluster.client()).await, follower.client_as("old"));
    lock(&root, root.grant(600).await).await.unwrap().unwrap();
    let leases = futures::future::try_join_all((0..200).map(|_| web.grant(10 * PATIENCE))).await.unwrap();
    let web = Etcd::of(&web).await;
    let mut probe = KvClient::new(Etcd::through(&follower).await.0);
    // Waiters keep coming, so the answers to some of their writes are always under way.
    for lease in leases {
        lock(&web, lease.0);
        tokio::time::sleep(Duration::from_millis(50)).await;
        if root.range(range("l/")).await.kvs.len() > 1 {
            break;
        }
    }
    link.set(Flow::RequestsOnly);
    // Once the follower has given up on this write, it has on all earlier ones.
    probe.put(PutRequest { key: "probe".into(), ..Default::default() }).await.unwrap_err();
    cluster.shell("quorumline certificate revoke old/service.pem");
    link.set(Flow::Both);
    follower.client().append(Append::new().put("later", "")).await.unwrap();
    let has_left = tokio::time::timeout(Duration::from_secs(10), until_versions(&root, 1)).await.is_ok();
    assert!(!has_left);
    for waiter in &root.range(range("l/")).await.kvs {
        cluster.client().revoke(quorumline_client::LeaseId(waiter.lease)).await.unwrap();
    }
    assert_eq!(root.range(range("l/")).await.count, 0);
}
