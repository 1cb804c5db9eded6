//! A follower that is restarted with one more prefix.

use quorumline_client::Consistency::{Linearizable, Stale};
use quorumline_client::{Error, Range};

use crate::harness::{Cluster, eventually, succeed};
use crate::process::Follower;
use crate::{assert_same, put};

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_serves_its_old_prefixes_until_it_has_all_of_a_new_one() {
    let cluster = Cluster::start_secure(1).await;
    let allow = |prefixes: &[&str]| {
        let mut command = cluster.command(["rights", "set", "edge", "--read=.rights/"]);
        succeed(command.args(prefixes.iter().map(|prefix| format!("--read={prefix}"))));
    };
    allow(&["old/"]);
    let direct = cluster.client();
    let first = put(&direct, "new/early", "1").await;
    put(&direct, "old/a", "2").await;
    let mut follower = Follower::start(&cluster, "edge", &cluster.addresses(), &["old/"]);
    assert_same(&direct, &follower.client(), "old/", first).await;

    // Without the right it cannot gain the prefix, and must neither show it as empty nor fall behind.
    follower.stop();
    follower.arguments.push("--prefix=new/".into());
    follower.spawn();
    eventually("it is refused", async || follower.log().contains("cannot gain").then_some(())).await;
    for key in ["old/b", "old/c"] {
        put(&direct, key, "3").await;
        assert_same(&direct, &follower.client(), "old/", first).await;
        let refusal = follower.client().list("new/", Stale).await.unwrap_err();
        assert!(refusal.to_string().contains("keeps only"), "{refusal}");
        follower.kill();
        follower.spawn();
    }

    allow(&["old/", "new/"]);
    let listed =
        eventually("it has the prefix", async || follower.client().list("new/", Stale).await.ok()).await;
    assert_eq!(listed.entries, direct.list("new/", Linearizable).await.unwrap().entries);
    let older = follower.client().read(Range::from(first).prefix("new/"), Stale).await;
    assert!(matches!(older, Err(Error::Trimmed { .. })), "{older:?}");

    eventually("its log is written", async || {
        follower.log().contains("installed the snapshot").then_some(())
    })
    .await;
    follower.kill();
    let later = put(&direct, "new/late", "4").await;
    follower.spawn();
    for prefix in ["old/", "new/"] {
        assert_same(&direct, &follower.client(), prefix, later).await;
    }
    assert_eq!(follower.log().matches("installed the snapshot").count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_of_an_idle_log_can_come_to_keep_all_of_it() {
    let cluster = Cluster::start(1).await;
    let direct = cluster.client();
    put(&direct, "other", "1").await;
    let last = put(&direct, "old/a", "2").await;
    let mut follower = Follower::start(&cluster, "edge", &cluster.addresses(), &["old/"]);
    assert_same(&direct, &follower.client(), "old/", last).await;
    follower.stop();
    follower.arguments.pop();
    follower.spawn();
    eventually("it has every key", async || follower.client().list("", Stale).await.ok()).await;
    assert_same(&direct, &follower.client(), "", last + 1).await;
}
