//! Keep-alives and watches after a move that may have lost appends.

use std::time::Duration;

use futures::{StreamExt, stream};

use super::*;

async fn moved_with_lease() -> (Cluster, i64) {
    let mut cluster = Cluster::start(1).await;
    cluster.client().try_acquire("lengthens the wait", "", Duration::from_secs(3600)).await.unwrap();
    let id = Etcd::at(&cluster, 0).await.grant(600).await;
    cluster.stop(0).await;
    harness::succeed(cluster.command_for("vouch", 0).arg("--accept-data-loss"));
    (cluster.started().await, id)
}

/// Sends so many requests at the pace of etcd's Go client, leaves the stream open, and returns the first answer.
async fn ask(etcd: &Etcd, id: i64, count: usize) -> Result<i64, Code> {
    let requests = stream::iter(0..count).then(move |number| async move {
        tokio::time::sleep(Duration::from_millis(if number == 0 { 0 } else { 500 })).await;
        LeaseKeepAliveRequest { id }
    });
    let answer = async {
        etcd.leases().lease_keep_alive(requests.chain(stream::pending())).await?.get_mut().message().await
    };
    answer.await.map(|response| response.unwrap().ttl).map_err(|status| status.code())
}

#[tokio::test]
async fn a_lease_that_may_have_lost_keys_is_confirmed_to_nobody() {
    let (cluster, id) = moved_with_lease().await;
    let follower = Follower::start(&cluster, "near", &cluster.addresses(), &[]);
    let play = async |etcd: Etcd| {
        assert_eq!(ask(&etcd, id, 1).await, Err(Code::Unavailable));
        assert_eq!(ask(&etcd, id, usize::MAX).await, Err(Code::Unavailable));
        let locking = etcd.kv().put(PutRequest { lease: id, ..put("lock", "") }).await;
        assert_eq!(locking.unwrap_err().code(), Code::Unavailable);
    };
    let (direct, forwarded) = (Etcd::at(&cluster, 0).await, Etcd::through(&follower).await);
    tokio::join!(play(direct), play(forwarded));
}

#[tokio::test]
#[should_panic(expected = "known issue: it must give up at its deadline")]
async fn a_holder_that_waits_for_each_answer_keeps_its_lease_across_a_loss() {
    let (cluster, id) = moved_with_lease().await;
    let answer = ask(&Etcd::at(&cluster, 0).await, id, 1).await;
    assert_ne!(answer, Err(Code::Unavailable), "known issue: it must give up at its deadline");
    assert!(answer.is_ok_and(|ttl| ttl > 0), "{answer:?}");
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
