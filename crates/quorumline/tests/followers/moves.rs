//! An operator vouches for a true move, and the followers have to go along.

use super::*;

/// Two of its three replicas are the follower's sources. The first has passed a barrier for it, and the second is gone.
async fn followed() -> (Cluster, Follower) {
    let mut cluster = Cluster::found(3, &["init", "--open"]).started().await;
    cluster.kill(&[1]);
    let follower = Follower::start_bound(&cluster, "edge", &cluster.addresses()[..2], &[]);
    put(&follower.client(), "k", "before").await;
    (cluster, follower)
}

async fn move_the_majority(cluster: &mut Cluster) {
    cluster.kill(&[0, 2]);
    for index in [0, 2] {
        cluster.vouch(index);
        cluster.spawn(index);
    }
    put(&cluster.client_of(0), "k", "after").await;
}

/// Whether it comes to have that, or else refuses a source first.
async fn goes_along(follower: &Follower) -> bool {
    eventually("it has decided", async || {
        let has_followed = follower.curl("/v1/keys/k?stale=true").contains("\"after\"");
        (has_followed || follower.log().contains("may be a staging copy")).then_some(has_followed)
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_runs_on_through_a_move_goes_along_with_its_sources() {
    let (mut cluster, mut follower) = followed().await;
    move_the_majority(&mut cluster).await;
    cluster.spawn(1);
    eventually("it goes along", async || follower.curl("/v1/keys/k?stale=true").find("\"after\"")).await;

    follower.stop();
    follower.spawn();
    put(&follower.client(), "k", "later").await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: it refuses its own cluster")]
async fn a_follower_that_was_away_during_a_move_goes_on_with_half_of_its_sources() {
    let (mut cluster, mut follower) = followed().await;
    follower.stop();
    move_the_majority(&mut cluster).await;
    follower.spawn();
    assert!(goes_along(&follower).await, "known issue: it refuses its own cluster");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_was_away_while_a_minority_moved_goes_on_with_half_of_its_sources() {
    let mut cluster = Cluster::found(3, &["init", "--open"]).started().await;
    let mut follower =
        Follower::start_bound(&cluster, "edge", &[cluster.address(0).into(), harness::fresh_address()], &[]);
    put(&follower.client(), "k", "before").await;
    follower.stop();
    cluster.stop(2).await;
    cluster.vouch(2);
    cluster.spawn(2);
    cluster.until_ready(2).await;
    put(&cluster.client_of(0), "k", "after").await;
    follower.spawn();
    assert!(goes_along(&follower).await, "it refuses its own cluster");
}

#[tokio::test(flavor = "multi_thread")]
async fn sessions_subscribers_and_a_chain_of_followers_cross_the_jump_of_a_move_without_a_snapshot() {
    let mut cluster = Cluster::found(1, &["init", "--open"]).started().await;
    let hub = Follower::start(&cluster, "hub", &cluster.addresses(), &[]);
    let edge = Follower::start(&cluster, "edge", std::slice::from_ref(&hub.address), &["k"]);
    let clients = [cluster.client(), hub.client(), edge.client()];
    assert_eq!(put(&clients[2], "k", "before").await, 1);
    let mut subscriptions = clients.each_ref().map(|client| client.subscribe(Start::Position(1), "k"));
    let mut expect = async |position| {
        for subscription in &mut subscriptions {
            let event = subscription.next().await.unwrap();
            assert!(
                matches!(&event, Event::Entries(entries) if entries[0].position == position),
                "{event:?}"
            );
        }
    };
    expect(1).await;

    cluster.stop(0).await;
    cluster.vouch(0);
    let _cluster = cluster.started().await;
    let after = put(&clients[2], "k", "after").await;
    assert!(after > 1 << 50);
    expect(after).await;
    for follower in [&hub, &edge] {
        let log = follower.curl("/v1/log?from=1&prefix=k");
        assert!(
            log.contains("before") && log.contains("after") && !follower.log().contains("snapshot"),
            "{log}"
        );
        assert!(follower.curl("/v1/keys/k?stale=true&min_position=2").contains("another history"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn followers_that_are_among_each_others_sources_go_along_with_a_move_that_both_have_missed() {
    let mut cluster = Cluster::found(1, &["init", "--open"]).started().await;
    put(&cluster.client(), "k", "before").await;
    let mut followers = ["one", "two"].map(|name| Follower::plan(&cluster, name, &cluster.addresses(), &[]));
    for index in [0, 1] {
        let other = format!(",{}", followers[1 - index].address);
        followers[index].arguments[1] += &other;
        followers[index].bind_to(&cluster);
        followers[index].spawn();
        followers[index].until_status("it is current", |status| status["obstacle"] == "").await;
        followers[index].stop();
    }
    cluster.stop(0).await;
    cluster.vouch(0);
    let cluster = cluster.started().await;
    put(&cluster.client(), "k", "after").await;
    followers.iter_mut().for_each(Follower::spawn);
    for follower in &followers {
        let has_followed = async || follower.curl("/v1/keys/k?stale=true").find("\"after\"");
        eventually("it goes along", has_followed).await;
    }
}
