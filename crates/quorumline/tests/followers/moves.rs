//! An operator vouches for a true move, and the followers have to go along.

use super::*;

/// Two of its three replicas are the follower's sources. The first has passed a barrier for it, and the second is gone.
async fn followed() -> (Cluster, Follower) {
    let mut cluster = Cluster::found(3, &["init", "--open"]).started().await;
    cluster.kill(&[1]);
    let follower = Follower::start(&cluster, "edge", &cluster.addresses()[..2], &[]);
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
async fn followers_that_are_among_each_others_sources_go_along_with_a_move_that_both_have_missed() {
    let mut cluster = Cluster::found(1, &["init", "--open"]).started().await;
    put(&cluster.client(), "k", "before").await;
    let mut followers = ["one", "two"].map(|name| Follower::plan(&cluster, name, &cluster.addresses(), &[]));
    for index in [0, 1] {
        let other = format!(",{}", followers[1 - index].address);
        followers[index].arguments[1] += &other;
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
