//! `quorumline followers` and `quorumline wait`.

use quorumline_api::FollowersRequest;
use quorumline_api::cluster_client::ClusterClient;
use serde_json::Value;

use crate::harness::{Cluster, eventually, quorumline, refuse, succeed};
use crate::process::Follower;
use crate::put;

#[tokio::test(flavor = "multi_thread")]
async fn any_replica_leads_to_the_followers_of_every_tier() {
    let cluster = Cluster::start_secure(2).await;
    for name in ["hub", "edge"] {
        succeed(&mut cluster.command(["rights", "set", name, "--read=.rights/", "--read=a/"]));
    }
    let hub = Follower::start(&cluster, "hub", &[cluster.address(1).into()], &["a/"]);
    let edge = Follower::start(&cluster, "edge", &hub.as_source(), &["a/"]);
    let last = put(&cluster.client(), "a/1", "value").await;

    let list = || cluster.command(["followers", "-e", cluster.address(0)]);
    for (name, follower, source, depth) in
        [("hub", &hub, cluster.address(1), 1), ("edge", &edge, &hub.address, 2)]
    {
        let row = eventually("it is listed as current", async || {
            let listed: Value =
                serde_json::from_slice(&list().arg("--json").output().unwrap().stdout).ok()?;
            let row = listed["followers"].as_array()?.iter().find(|row| row["name"] == name)?;
            (row["position"] == last && row["staleness_ms"].is_u64()).then(|| row.clone())
        })
        .await;
        assert!(
            row["address"] == *follower.address && row["source"] == source && row["depth"] == depth,
            "{row}"
        );
    }
    eventually("the table shows it", async || {
        String::from_utf8(list().output().unwrap().stdout).unwrap().contains(&edge.address).then_some(())
    })
    .await;

    succeed(quorumline(["certify", "guest", "--cluster", ".", "--out", "guest"]).current_dir(cluster.dir()));
    refuse(list().env("QUORUMLINE_CREDENTIALS", cluster.dir().join("guest")), "may not read");
}

/// The exit code, and the names of those that are behind.
fn wait(cluster: &Cluster, position: u64, options: &str) -> (i32, Vec<String>) {
    let mut command = cluster.command(["wait", "--json", "--position", &position.to_string()]);
    let output = command.args(options.split(' ')).output().unwrap();
    let printed: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    let behind = printed["behind"].as_array().into_iter().flatten();
    (output.status.code().unwrap(), behind.map(|row| row["name"].as_str().unwrap().into()).collect())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_is_cut_off_counts_as_behind_even_if_its_replica_is_down_or_has_restarted() {
    let mut cluster = Cluster::start_secure(3).await;
    for name in ["hub", "pop-*", "proxy"] {
        succeed(&mut cluster.command(["rights", "set", name, "--read=.rights/", "--read=a/"]));
    }
    let hub = Follower::start(&cluster, "hub", &[cluster.address(0).into()], &["a/"]);
    let _near = Follower::start(&cluster, "pop-near", &hub.as_source(), &["a/"]);
    let mut far = Follower::start(&cluster, "pop-far", &[cluster.address(2).into()], &["a/"]);
    let _proxy = Follower::start_proxy(&cluster, "proxy", &hub.as_source(), &["a/"]);
    let client = cluster.client();
    assert_eq!(wait(&cluster, put(&client, "a/1", "").await, "--of=3 --timeout=2m"), (0, vec![]));
    let is_saved = || std::fs::read(cluster.data(2).join("followers")).ok();
    eventually("its replica has saved the list", async || is_saved()).await;

    far.kill();
    let position = put(&client, "a/2", "").await;
    let only_far = vec!["pop-far".to_owned()];
    assert_eq!(wait(&cluster, position, "--fraction=0.6 --timeout=2m"), (0, only_far.clone()));
    assert_ne!(wait(&cluster, position, "--fraction=0.6 --only=pop-* --timeout=1s").0, 0);

    cluster.kill(&[2]);
    assert_ne!(wait(&cluster, position, "--timeout=1s").0, 0, "two of two that are known is not all");
    let (code, behind) = wait(&cluster, position, "--fraction=0.6 --of=3 --timeout=2m");
    assert!(code == 0 && (behind.is_empty() || behind == only_far), "{code} {behind:?}");
    assert_ne!(
        wait(&cluster, position, "--fraction=0.6 --timeout=2s").0,
        0,
        "the silent member may know of more"
    );
    cluster.spawn(2);
    eventually("it is named", async || {
        (wait(&cluster, position, "--timeout=2s") == (13, only_far.clone())).then_some(())
    })
    .await;

    refuse(&mut cluster.command(["followers", "--forget", "nobody"]), "no silent follower");
    eventually("it is forgotten", async || {
        cluster.command(["followers", "--forget", "pop-far"]).output().unwrap().status.success().then_some(())
    })
    .await;
    assert_eq!(wait(&cluster, position, "--timeout=2m"), (0, vec![]));
}

/// Two sites may use one certificate and one private address. Here they take turns at it.
#[tokio::test(flavor = "multi_thread")]
async fn two_followers_with_one_name_and_address_count_as_two_and_a_restarted_one_as_one() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    let mut first = Follower::start(&cluster, "first", &cluster.addresses(), &[]);
    assert_eq!(wait(&cluster, put(&client, "k", "").await, "--timeout=2m"), (0, vec![]));
    first.stop();
    first.spawn();
    assert_eq!(wait(&cluster, put(&client, "k", "").await, "--timeout=2m"), (0, vec![]));
    first.stop();
    let mut twin = first.sibling("twin", &cluster.addresses());
    twin.address.clone_from(&first.address);
    twin.spawn();
    let position = put(&client, "k", "").await;
    assert_eq!(wait(&cluster, position, "--fraction=0.5 --timeout=2m"), (0, vec!["root".into()]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_is_cut_off_counts_as_behind_after_its_replica_has_lost_its_disk() {
    let mut cluster = Cluster::start_secure(3).await;
    succeed(&mut cluster.command(["rights", "set", "pop-*", "--read=.rights/", "--read=a/"]));
    let _near = Follower::start(&cluster, "pop-near", &[cluster.address(0).into()], &["a/"]);
    let mut far = Follower::start(&cluster, "pop-far", &[cluster.address(2).into()], &["a/"]);
    let client = cluster.client();
    // It takes no more than the right to list them.
    let position = put(&client, "a/1", "").await.to_string();
    let mut waiting = cluster.command(["wait", "--position", &position, "--of=2", "--timeout=2m"]);
    succeed(waiting.env("QUORUMLINE_CREDENTIALS", cluster.dir().join("pop-far")));
    refuse(&mut cluster.command(["followers", "--forget", "pop-far"]), "no silent follower");
    eventually("another replica knows of it", async || {
        let mut other = ClusterClient::new(cluster.client_of(1).channel().await.ok()?);
        let listed = other.followers(FollowersRequest { with_missing: true }).await.ok()?.into_inner();
        listed.followers.iter().any(|view| view.name == "pop-far").then_some(())
    })
    .await;

    far.kill();
    cluster.kill(&[2]);
    std::fs::remove_dir_all(cluster.data(2)).unwrap();
    succeed(&mut cluster.command_for("rejoin", 2));
    cluster.spawn(2);
    cluster.until_ready(2).await;
    let position = put(&client, "a/2", "").await;
    assert_eq!(wait(&cluster, position, "--fraction=0.5 --timeout=2m"), (0, vec!["pop-far".into()]));
    succeed(&mut cluster.command(["followers", "--forget", "pop-far"]));
    assert_eq!(wait(&cluster, position, "--timeout=2m"), (0, vec![]));
}
