//! Keep-alives and watches after a move that may have lost appends.

use futures::{StreamExt, stream};

use super::*;

#[tokio::test]
async fn a_holder_hears_at_once_that_a_loss_has_ended_its_lease() {
    let mut cluster = Cluster::start(1).await;
    let id = Etcd::at(&cluster, 0).await.grant(300).await;
    cluster.stop(0).await;
    harness::succeed(cluster.command_for("vouch", 0).arg("--accept-data-loss"));
    let cluster = cluster.started().await;
    let follower = Follower::start(&cluster, "near", &cluster.addresses(), &[]);
    for etcd in [Etcd::at(&cluster, 0).await, Etcd::through(&follower).await] {
        let requests = stream::iter([LeaseKeepAliveRequest { id }]).chain(stream::pending());
        let mut answers = etcd.leases().lease_keep_alive(requests).await.unwrap().into_inner();
        assert_eq!(answers.message().await.unwrap().unwrap().ttl, 0);
        let locking = etcd.kv().put(PutRequest { lease: id, ..put("lock", "") }).await;
        assert_eq!(locking.unwrap_err().code(), Code::NotFound);
    }
}

/// Go's `Election.Campaign` watches the key ahead of its own, and takes that key's delete for its victory.
#[tokio::test]
async fn no_watcher_sees_the_deletes_with_which_a_loss_ends_the_leases() {
    let mut cluster = Cluster::start(1).await;
    let follower = Follower::start(&cluster, "near", &cluster.addresses(), &[]);
    let etcd = Etcd::at(&cluster, 0).await;
    let lease = etcd.grant(300).await;
    etcd.kv().put(PutRequest { lease, ..put("k/leader", "") }).await.unwrap();
    let last = etcd.put("k/waiter", "").await;
    let mut open = Etcd::through(&follower).await.watches().await;
    assert!(!open.create(watch("k/", last + 1)).await.canceled);
    drop(etcd);
    cluster.stop(0).await;
    harness::succeed(cluster.command_for("vouch", 0).arg("--source-lost"));
    let cluster = cluster.started().await;
    let told = open.next().await;
    assert!(told.canceled && told.events.is_empty() && told.compact_revision > last + 1, "{told:?}");

    let etcd = Etcd::at(&cluster, 0).await;
    let after = etcd.put("k/after", "").await;
    for etcd in [etcd, Etcd::through(&follower).await] {
        let mut resumed = etcd.watches().await;
        let created = resumed.create(watch("k/", last + 1)).await;
        let told = if created.canceled { created } else { resumed.next().await };
        assert!(told.canceled && told.events.is_empty() && told.compact_revision == after - 1, "{told:?}");
        resumed.create(watch("k/", told.compact_revision)).await;
        let events = resumed.next().await.events;
        assert_eq!(Vec::from_iter(events.into_iter().map(|event| event.kv.unwrap().key)), ["k/after"]);
    }
}

/// A follower that is cut off before a move, and its last revision. The replica is ready to start in the new history.
async fn follower_before_a_move() -> (Cluster, Follower, i64) {
    let mut cluster = Cluster::start(1).await;
    let follower = Follower::start(&cluster, "near", &cluster.addresses(), &[]);
    let last = Etcd::at(&cluster, 0).await.put("k/route", "kept").await;
    Etcd::through(&follower).await;
    cluster.stop(0).await;
    harness::succeed(cluster.command_for("vouch", 0).arg("--accept-data-loss"));
    (cluster, follower, last)
}

#[tokio::test]
async fn a_watcher_of_lost_history_is_told_at_a_node_that_never_had_it() {
    let (cluster, follower, last) = follower_before_a_move().await;
    let mut watches = Etcd::at_once(&follower).await.watches().await;
    assert!(!watches.create(watch("k/", last + 2)).await.canceled);
    let cluster = cluster.started().await;
    Etcd::at(&cluster, 0).await.put("k/other", "after").await;
    let told = watches.next().await;
    assert!(told.canceled && told.compact_revision > last + 2, "{told:?}");

    watches.create(watch("k/", told.compact_revision)).await;
    assert_eq!(watches.next().await.events.len(), 1);
}

#[tokio::test]
async fn a_subscription_from_a_revision_crosses_a_move_only_if_it_has_seen_nothing_that_is_lost() {
    check_only_the_subscriber_of_lost_history_is_told(follower_before_a_move().await).await;
}

#[tokio::test]
async fn a_subscription_crosses_a_move_at_a_follower_of_prefixes_that_has_restarted_meanwhile() {
    let mut cluster = Cluster::start(1).await;
    let mut follower = Follower::start(&cluster, "near", &cluster.addresses(), &["k/"]);
    let etcd = Etcd::at(&cluster, 0).await;
    etcd.put("k/route", "kept").await;
    let last = etcd.put("other", "not copied").await;
    drop(etcd);
    follower.client().get("k/route", Linearizable).await.unwrap();
    cluster.stop(0).await;
    follower.stop();
    follower.spawn();
    follower.until_status("it has started", |_| true).await;
    cluster.move_to_another_host(0);
    cluster.vouch(0);
    check_only_the_subscriber_of_lost_history_is_told((cluster, follower, last)).await;
}

async fn check_only_the_subscriber_of_lost_history_is_told(
    (cluster, follower, last): (Cluster, Follower, i64),
) {
    let log = quorumline_api::log_client::LogClient::new(Etcd::at_once(&follower).await.0);
    let subscribe = async |from: i64| {
        let request = quorumline_api::SubscribeRequest {
            prefix: "k/".into(),
            from_revision: from.cast_unsigned(),
            ..Default::default()
        };
        log.clone().subscribe(request).await.unwrap().into_inner()
    };
    let subscriptions = [subscribe(last + 1).await, subscribe(last + 2).await];
    let cluster = cluster.started().await;
    Etcd::at(&cluster, 0).await.put("k/other", "after").await;
    for (mut responses, expected) in
        subscriptions.into_iter().zip([None, Some(quorumline_api::Code::Compacted)])
    {
        let refusal = loop {
            match next(&mut responses).await {
                Ok(heartbeat) if heartbeat.entries.is_empty() => {}
                last => break last.err().map(|status| quorumline_api::Error::from(status).code()),
            }
        };
        assert_eq!(refusal, expected);
    }
}

/// Release 0.3.0 has restored the same backup before, and given out revisions of 16 digits.
#[tokio::test]
async fn a_watcher_from_a_restore_with_longer_revisions_is_told_to_list_again() {
    let original = Cluster::start(1).await;
    let file = original.dir().join("backup").to_str().unwrap().to_owned();
    harness::succeed(&mut original.command(["backup", &file]));
    let restored = Cluster::found(1, &["restore", &file, "--open"]).started().await;
    let etcd = Etcd::at(&restored, 0).await;
    let revision = etcd.put("k/route", "").await;
    assert_eq!(revision.to_string().len(), 13);

    let mut watches = etcd.watches().await;
    watches.create(watch("k/", 1_790_000_000_000_000)).await;
    etcd.put("k/route", "missed").await;
    let told = watches.next().await;
    assert!(told.canceled && told.compact_revision == revision - 1, "{told:?}");
}
