//! What a call leaves behind when the revocation of its certificate ends it.

use quorumline_client::{Append, Config, Credentials};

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
