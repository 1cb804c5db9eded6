//! A follower whose log ends before two histories part, and so fits both.

use super::harness::Proxy;
use super::histories::{expect_to_stop, plain, staging, swap, value_at, write};
use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_stands_before_the_parting_does_not_go_with_the_copy() {
    let mut cluster = plain().started().await;
    let mut follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    write(&cluster, "shared", 0, 0).await;
    assert_eq!(value_at(follower.client()).await, "shared");
    follower.stop();
    cluster.stop(0).await;

    // The copy is passed off as a move, and the original then truly moves. Each has moved once.
    let copy = cluster.vouched_copy().started().await;
    write(&copy, "copy", 0, 0).await;
    cluster.vouch(0);
    let original = cluster.started().await;
    write(&original, "original", 0, 0).await;

    // With one source of each it cannot choose. The fourth refusal comes after it has asked both again.
    follower.arguments[1] = format!("--sources={},{}", copy.address(0), original.address(0));
    follower.spawn();
    let has_chosen = eventually("it has decided", async || {
        let answer = follower.curl("/v1/keys/k?stale=true");
        let has_chosen = answer.contains("\"copy\"") || answer.contains("\"original\"");
        (has_chosen || follower.log().matches("may be a staging copy").count() >= 4).then_some(has_chosen)
    })
    .await;
    assert!(!has_chosen, "it takes the two moves for one");
    follower.stop();

    let far = || Proxy::delayed(original.address(0), std::time::Duration::from_millis(50));
    let links = [far().await, far().await];
    follower.arguments[1] =
        format!("--sources={},{},{}", copy.address(0), links[0].address, links[1].address);
    follower.spawn();
    assert_eq!(value_at(follower.client()).await, "original", "it goes with the copy");
}

/// The limit that `docs/guarantees.md` states. The follower holds and hears exactly what it would after a reboot of its own cluster.
#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_stands_before_the_parting_and_reaches_only_a_clone_takes_it_for_a_restart() {
    let cluster = swap(staging(plain()).await).await;
    let mut follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    assert_eq!(value_at(follower.client()).await, "shared");
    follower.stop();
    write(&cluster, "original", 0, 0).await;
    let clone = swap(cluster).await;
    write(&clone, "clone", 0, 0).await;
    follower.spawn();
    assert_eq!(value_at(follower.client()).await, "clone");

    // It still never mixes the two.
    let _original = swap(clone).await;
    expect_to_stop(&mut follower).await;
}
