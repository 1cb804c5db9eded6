//! Transactions, ranges, watches and granted leases, through a chain of followers and under rights.

use std::time::Duration;

use quorumline_client::{Compare, DeleteOp, Keys, PutOp, ReadOp, Txn, Watch};

use super::rights::{chain, enrol, is_denied};
use super::*;

#[tokio::test]
async fn a_follower_has_the_same_metadata_and_revisions_as_the_cluster() {
    let cluster = Cluster::start_secure(1).await;
    let (root, (_hub, edge)) = (cluster.client(), chain(&cluster).await);
    enrol(&cluster, "app", "write flags/\nwrite routes/").await;
    let app = edge.client_as("app");
    let lease = app.grant(Duration::from_secs(600)).await.unwrap();
    let txn = Txn::new()
        .when(Compare::absent(Keys::prefix("flags/")))
        .then(PutOp { lease_id: lease.0, ..PutOp::new(b"flags/\xfe", "one") })
        .then(PutOp::new(b"flags/\xff", "two"))
        .then(ReadOp::new(Keys::prefix("flags/")));
    let written = app.txn(txn).await.unwrap().results.remove(2).entries;
    assert_eq!((written.len(), written[0].meta.as_ref().unwrap().author.as_str()), (2, "app"));
    put(&root, "routes/a", "not copied").await;

    let read =
        || vec![ReadOp::new(Keys::prefix("flags/")), ReadOp { at_revision: 1, ..ReadOp::new("flags/a") }];
    let copied = app.ranges(read(), Linearizable).await.unwrap();
    assert_eq!((copied.revision, &copied.txn.unwrap().results[0].entries), (3, &written));
    assert!(matches!(app.range(ReadOp::new("routes/a"), Stale).await, Err(Error::Invalid(_))));

    assert_eq!(app.keep_alive(&[lease]).await, Ok(vec![Some(Duration::from_secs(600))]));
    assert_eq!(app.lease_info(lease).await.unwrap().unwrap().keys, [&b"flags/\xfe"[..]]);
    app.revoke(lease).await.unwrap();
    let watch = Watch { from_revision: 4, with_previous: true, ..Watch::new(Keys::one(b"flags/\xfe")) };
    let deletes = entries_until(&mut app.watch(Start::Now, watch), 1).await;
    assert_eq!(deletes[0].previous.as_deref(), Some(&written[0]));
}

#[tokio::test]
async fn neither_a_transaction_nor_a_lease_gets_past_the_rights_of_its_author_or_its_follower() {
    let cluster = Cluster::start_secure(1).await;
    let (_hub, edge) = chain(&cluster).await;
    let direct = enrol(&cluster, "app", "write flags/\nwrite routes/").await;
    let other = enrol(&cluster, "other", "write flags/other").await;
    let reader = enrol(&cluster, "reader", "read flags/").await;
    let app = edge.client_as("app");
    assert!(is_denied(app.txn(Txn::new().otherwise(ReadOp::new("routes/a"))).await));
    assert!(is_denied(app.txn(Txn::new().then(DeleteOp::new(Keys::range("flags/", "g")))).await));
    assert!(is_denied(direct.query(Txn::new().when(Compare::exists("certs/a")), None, Stale).await));
    assert!(is_denied(
        next_event(&mut direct.watch(Start::Now, Watch::new(Keys::range("flags/", "g")))).await
    ));
    assert!(is_denied(direct.compact(1).await) && is_denied(reader.grant(Duration::from_secs(9)).await));
    reader.range(ReadOp::new(Keys::range("flags/a", "flags0")), Linearizable).await.unwrap();

    let lease = direct.grant(Duration::from_secs(600)).await.unwrap();
    direct
        .append(Append::new().put_granted("flags/a", "", lease).put_granted("routes/a", "", lease))
        .await
        .unwrap();
    assert!(is_denied(app.lease_info(lease).await));
    assert!(is_denied(app.revoke(lease).await) && is_denied(other.revoke(lease).await));
    assert!(is_denied(other.lease_info(lease).await) && other.leases().await == Ok(vec![]));
    assert!(is_denied(other.keep_alive(&[lease]).await));
}

#[tokio::test]
async fn a_previous_value_needs_the_right_to_read_it() {
    let cluster = Cluster::start_secure(1).await;
    let admin = enrol(&cluster, "admin", "admin flags/").await;
    put(&cluster.client(), ".rights/app", "write flags/secret").await;
    let grant = PutOp { with_previous: true, ..PutOp::new(".rights/app", "read flags/") };
    let granted = admin.txn(Txn::new().then(grant)).await.unwrap().results.remove(0);
    assert_eq!((granted.entries, granted.expired), (vec![], true));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lease_that_is_asked_for_is_shown_whole_or_denied() {
    let cluster = Cluster::start_secure(1).await;
    let owner = enrol(&cluster, "app", "write a/\nwrite b/").await;
    let reader = enrol(&cluster, "reader", "read a/\nread b/").await;
    let lease = owner.grant(Duration::from_secs(600)).await.unwrap();
    owner.append(Append::new().put_granted("a/key", "", lease)).await.unwrap();
    assert!(is_denied(reader.lease_info(lease).await), "a lease that is held is said to have ended");
    cluster.client().append(Append::new().put_granted("c/key", "", lease)).await.unwrap();
    assert!(is_denied(owner.lease_info(lease).await), "a key is left out");
    cluster.client().revoke(lease).await.unwrap();
    assert_eq!(reader.lease_info(lease).await, Ok(None));
}

#[tokio::test]
async fn a_keep_alive_of_another_services_lease_is_denied_while_that_is_held() {
    let cluster = Cluster::start_secure(1).await;
    let (_hub, edge) = chain(&cluster).await;
    let clients = [enrol(&cluster, "app", "write flags/").await, edge.client_as("app")];
    for app in clients {
        let lease = cluster.client().grant(Duration::from_secs(600)).await.unwrap();
        assert!(is_denied(app.keep_alive(&[lease]).await), "a lease that is held is said to have ended");
        cluster.client().revoke(lease).await.unwrap();
        assert_eq!(app.keep_alive(&[lease]).await, Ok(vec![None]));
    }
}

#[tokio::test]
async fn a_keep_alive_of_several_leases_tells_another_services_from_one_that_has_ended() {
    let (cluster, ttl) = (Cluster::start_secure(1).await, Duration::from_secs(600));
    let (_hub, edge) = chain(&cluster).await;
    for app in [enrol(&cluster, "app", "write flags/").await, edge.client_as("app")] {
        let leases = [app.grant(ttl).await.unwrap(), cluster.client().grant(ttl).await.unwrap()];
        let while_held = app.keep_each_alive(&leases).await.unwrap();
        assert!(matches!(while_held[..], [Ok(own), Err(Error::Denied(_))] if own == ttl), "{while_held:?}");
        cluster.client().revoke(leases[1]).await.unwrap();
        assert_eq!(app.keep_each_alive(&leases).await.unwrap(), [Ok(ttl), Err(Error::LeaseGone)]);
    }
}
