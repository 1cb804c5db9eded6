//! The manual's upgrade, from the real binary of the last release.

use quorumline_client::{Client, Keys, ReadOp, Txn};

use super::*;

pub fn of_release(release: &str, command: Command) -> Command {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/upgrades/release.sh");
    let binary = succeed(Command::new(script).args([env!("CARGO_TARGET_TMPDIR"), release]));
    for_binary(binary.trim_end().as_ref(), &command)
}

pub fn last(command: Command) -> Command {
    of_release("0.4.0", command)
}

/// Only this release can found a cluster at version 3, or keep one at version 2.
pub fn older(command: Command) -> Command {
    of_release("0.3.0", command)
}

pub fn spawn_older(cluster: &mut Cluster, index: usize) {
    cluster.spawn_as(index, older(cluster.command_for("serve", index)));
}

/// Takes a stopped replica of an older cluster to this release.
pub fn spawn_migrated(cluster: &mut Cluster, index: usize) {
    succeed(quorumline(["migrate"]).arg(cluster.data(index)));
    cluster.spawn(index);
}

pub fn spawn_last(cluster: &mut Cluster, index: usize) {
    cluster.spawn_as(index, last(cluster.command_for("serve", index)));
}

/// The other two must commit while it is down, so each mix of releases has to be a majority by itself.
async fn roll(cluster: &mut Cluster, load: &Load, followers: &[Follower], spawn: fn(&mut Cluster, usize)) {
    for index in 0..cluster.size() {
        cluster.stop(index).await;
        load.advance(100).await;
        spawn(cluster, index);
        cluster.until_ready(index).await;
        compare(cluster, followers).await;
    }
}

/// Each follower answers a linearizable read, with the keys and the revision that the replicas have at its position.
async fn compare(cluster: &Cluster, followers: &[Follower]) {
    let read = async |client: Client, position| {
        let keys = Txn::new().then(ReadOp::new(Keys::prefix("0-")));
        let found = client.query(keys, position, Consistency::Linearizable).await.unwrap();
        (found.position, found.revision, found.txn)
    };
    for follower in followers {
        let copied = read(follower.client(), None).await;
        assert!(read(cluster.client(), Some(copied.0)).await == copied, "{:?} differs", follower.folder);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_of_the_last_release_and_its_followers_are_upgraded_under_load() {
    let mut cluster = Cluster::found_by(3, last(quorumline(["init", "--open"])));
    (0..3).for_each(|index| spawn_last(&mut cluster, index));
    for index in 0..3 {
        cluster.until_ready(index).await;
    }
    assert_eq!(cluster.status(0).await.unwrap().cluster_version, 4);
    let hub = Follower::plan(&cluster, "hub", &cluster.addresses(), &[]);
    let edge = Follower::plan(&cluster, "edge", &hub.as_source(), &["0-"]);
    let mut followers = [edge, hub];
    followers.iter_mut().for_each(|follower| follower.spawn_as(last(follower.command())));

    let load = Load::start(&cluster);
    for is_new in [true, false, true] {
        roll(&mut cluster, &load, &followers, if is_new { Cluster::spawn } else { spawn_last }).await;
        for index in 0..followers.len() {
            followers[index].stop();
            load.advance(100).await;
            let command = followers[index].command();
            followers[index].spawn_as(if is_new { command } else { last(command) });
            compare(&cluster, &followers).await;
        }
    }
    let advises = async || succeed(&mut cluster.command(["status"])).find("`quorumline raise-version 5`");
    eventually("`status` says that the version can be raised", advises).await;
    succeed(&mut cluster.command(["raise-version", "5"]));
    roll(&mut cluster, &load, &followers, Cluster::spawn).await;

    load.finish().await.verify(&cluster).await;
    for follower in &followers {
        follower
            .until_status("its files are at the new version", |status| status["cluster_version"] == 5)
            .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_that_release_0_3_published_gets_its_first_answer_after_the_raise() {
    let mut cluster = Cluster::found_by(1, older(quorumline(["init", "--open"])));
    spawn_older(&mut cluster, 0);
    cluster.until_ready(0).await;
    let (id, address) = (cluster.client().request_id().await.unwrap(), cluster.address(0));
    let upload = format!("curl -s --noproxy '*' -X PUT -d first 'http://{address}/v1/objects/table?id={id}'");
    let first = cluster.shell(&upload);
    assert!(first.contains("\"size\":5"), "{first}");

    restart(&mut cluster, 0, spawn_migrated).await;
    cluster.client().delete_object("table").await.unwrap();
    assert_eq!(cluster.shell(&upload), first);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_is_still_at_version_3_is_told_to_raise_it_and_is_not_raised_unasked() {
    let mut cluster = Cluster::found_by(3, older(quorumline(["init", "--open"])));
    (0..3).for_each(|index| spawn_last(&mut cluster, index));
    for index in 0..3 {
        cluster.until_ready(index).await;
    }
    cluster.until_applied().await;
    cluster.stop(0).await;
    // A cluster that the last release has migrated has not agreed to another raise.
    fs::write(cluster.data(0).join("migrated"), "").unwrap();
    refuse(&mut cluster.command_for("serve", 0), "run `quorumline raise-version 4` first");

    // Nothing in an empty folder shows the version, so these two start.
    fs::remove_dir_all(cluster.data(0)).unwrap();
    succeed(&mut cluster.command_for("rejoin", 0));
    cluster.spawn(0);
    let follower = Follower::start(&cluster, "edge", &cluster.addresses()[1..], &[]);
    let is_waiting = |status: &quorumline_api::StatusResponse| {
        status.voting
            && status.replicas[0].release == RELEASE
            && status.obstacle.contains("`quorumline raise-version 4`")
    };
    eventually("the new replica says what it waits for", async || cluster.status(0).await.filter(is_waiting))
        .await;
    eventually("the follower does too", async || follower.log().find("`quorumline raise-version 4`")).await;
    cluster.client_of(1).append(Append::new().put("0-key", "at version 3")).await.unwrap();
    assert_eq!(cluster.status(1).await.unwrap().cluster_version, 3);

    succeed(&mut cluster.command(["raise-version", "4", "-e", cluster.address(1)]));
    cluster.client_of(0).append(Append::new().put("0-key", "at version 4")).await.unwrap();
    compare(&cluster, &[follower]).await;
}
