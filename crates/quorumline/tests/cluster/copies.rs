//! A copy of a data folder shows that it is one, and an original never seems to be.

use std::fs;
use std::path::Path;
use std::process::Command;

use quorumline_client::{Append, Consistency};

use crate::harness::{Cluster, eventually, pass_for_snapshot, succeed};

const IN_DOUBT: &str = "in doubt";

/// Copies a folder's files, over any that `to` has.
fn copy(from: &Path, to: &Path) {
    succeed(Command::new("cp").arg("-a").arg(from.join(".")).arg(to));
}

async fn put(cluster: &Cluster, index: usize, value: &'static str) {
    cluster.client_of(index).append(Append::new().put("key", value)).await.unwrap();
}

async fn get(cluster: &Cluster, index: usize) -> bytes::Bytes {
    cluster.client_of(index).get("key", Consistency::Linearizable).await.unwrap().entry.unwrap().value
}

async fn until_in_doubt(cluster: &Cluster, index: usize) {
    let status = eventually("it answers", async || cluster.status(index).await).await;
    assert!(status.obstacle.contains(IN_DOUBT), "{status:?}");
}

async fn expect_no_answer(cluster: &Cluster) {
    // A closed port would give the same exit code.
    for index in cluster.running() {
        eventually("it listens", async || cluster.status(index).await).await;
    }
    let output = cluster.command(["get", "key", "--timeout", "3s"]).output().unwrap();
    assert_eq!(output.status.code(), Some(5), "only \"unavailable\" is true: {output:?}");
}

/// Hazard: were the old folder to vote, it and the replica that missed the append would be a majority.
#[tokio::test(flavor = "multi_thread")]
async fn an_old_copy_cannot_help_to_forget_an_append_even_if_it_is_written_over_the_same_files() {
    let mut cluster = Cluster::start(3).await;
    put(&cluster, 0, "old").await;
    cluster.kill(&[1, 2]);
    let backup = cluster.folder(1).join("backup");
    copy(&cluster.data(1), &backup);
    cluster.spawn(1);
    put(&cluster, 0, "acknowledged").await;
    cluster.kill(&[0, 1]);

    copy(&backup, &cluster.data(1));
    [1, 2].into_iter().for_each(|index| cluster.spawn(index));
    expect_no_answer(&cluster).await;
    // The first start has stamped the files anew.
    cluster.kill(&[1]);
    cluster.spawn(1);
    until_in_doubt(&cluster, 1).await;

    cluster.spawn(0);
    cluster.until_ready(1).await;
    cluster.kill(&[0]);
    assert_eq!(get(&cluster, 1).await, "acknowledged");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_was_taken_while_the_replica_ran_shows_though_no_start_came_between() {
    let mut cluster = Cluster::start(3).await;
    let (wal, backup) = (cluster.data(1).join("wal"), cluster.folder(1).join("backup"));
    cluster.kill(&[2]);
    cluster.pause(1);
    copy(&wal, &backup);
    cluster.resume(1);
    put(&cluster, 0, "acknowledged").await;
    cluster.kill(&[0, 1]);
    copy(&backup, &wal);
    cluster.spawn(1);
    until_in_doubt(&cluster, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_is_moved_by_copying_waits_for_an_operator_and_one_that_is_renamed_does_not() {
    let mut cluster = Cluster::start(3).await;
    put(&cluster, 0, "kept").await;
    cluster.kill(&[0, 1, 2]);
    for index in 0..3 {
        let elsewhere = cluster.folder(index).join("elsewhere");
        fs::rename(cluster.data(index), &elsewhere).unwrap();
        cluster.configure_data(index, &elsewhere);
    }
    cluster = cluster.started().await;
    assert!((0..3).all(|index| !cluster.log(index).contains(IN_DOUBT)));

    cluster.kill(&[0, 1, 2]);
    for index in 0..3 {
        copy(&cluster.folder(index).join("elsewhere"), &cluster.data(index));
        cluster.configure_data(index, &cluster.data(index));
        cluster.spawn(index);
        until_in_doubt(&cluster, index).await;
        let log = cluster.log(index);
        assert!(log.contains("`quorumline vouch --config") && log.contains("`quorumline restore`"));
    }
    expect_no_answer(&cluster).await;
    for index in [0, 1] {
        cluster.stop(index).await;
        cluster.vouch(index);
        cluster.spawn(index);
    }
    cluster.until_ready(2).await;
    assert_eq!(get(&cluster, 2).await, "kept");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_staging_copy_and_a_replica_that_was_away_do_not_replace_the_log() {
    let mut cluster = Cluster::start(3).await;
    put(&cluster, 0, "shared").await;
    cluster.kill(&[0, 1, 2]);
    let swap = |cluster: &Cluster, index, away: &str, next: &str| {
        fs::rename(cluster.data(index), cluster.folder(index).join(away)).unwrap();
        copy(&cluster.folder(index).join(next), &cluster.data(index));
    };
    for (value, away, next) in [("staging", "original", "original"), ("true", "staging", "original")] {
        for index in [0, 1] {
            swap(&cluster, index, away, next);
            cluster.vouch(index);
            cluster.spawn(index);
        }
        put(&cluster, 0, value).await;
        cluster.kill(&[0, 1]);
    }

    // The original was moved too. With this word, replica 2 would start with any peer, so only the stamp stands in the way.
    cluster.vouch(2);
    swap(&cluster, 1, "true", "staging");
    [1, 2].into_iter().for_each(|index| cluster.spawn(index));
    expect_no_answer(&cluster).await;
    cluster.spawn(0);
    assert_eq!(get(&cluster, 2).await, "true");
    assert_eq!(cluster.until_ended(1).await.code(), Some(65));
}

/// Hazard: these are the very files that ran in staging, so their stamps are true.
#[tokio::test(flavor = "multi_thread")]
async fn a_vouched_volume_from_staging_and_a_replica_that_was_away_do_not_replace_the_log() {
    let mut cluster = Cluster::start(3).await;
    put(&cluster, 0, "shared").await;
    cluster.kill(&[0, 1, 2]);
    let [original, staging] =
        ["original", "staging"].map(|name| [0, 1].map(|index| cluster.folder(index).join(name)));
    for index in [0, 1] {
        fs::rename(cluster.data(index), &original[index]).unwrap();
        copy(&original[index], &staging[index]);
        cluster.configure_data(index, &staging[index]);
        cluster.vouch(index);
    }
    for (value, folders) in [("staging", &staging), ("true", &original)] {
        for index in [0, 1] {
            cluster.configure_data(index, &folders[index]);
            cluster.spawn(index);
        }
        put(&cluster, 0, value).await;
        if value == "staging" {
            // A disk that had only voted for the entry would have no log of its own, and be repaired as an old one.
            assert_eq!(get(&cluster, 1).await, value);
            cluster.stop(1).await;
            cluster.kill(&[0]);
        } else {
            cluster.kill(&[0, 1]);
        }
    }

    cluster.configure_data(1, &staging[1]);
    [1, 2].into_iter().for_each(|index| cluster.spawn(index));
    expect_no_answer(&cluster).await;
    let says_why = async || cluster.log(2).contains("`quorumline vouch --config").then_some(());
    eventually("it says why", says_why).await;
    cluster.spawn(0);
    assert_eq!(get(&cluster, 2).await, "true");
    assert_eq!(cluster.until_ended(1).await.code(), Some(65));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_copy_cannot_help_to_forget_an_append_though_its_stamps_are_deleted() {
    let mut cluster = Cluster::start(3).await;
    put(&cluster, 0, "old").await;
    cluster.kill(&[1, 2]);
    let backup = cluster.folder(1).join("backup");
    copy(&cluster.data(1), &backup);
    delete_stamps(&backup);
    cluster.spawn(1);
    put(&cluster, 0, "acknowledged").await;
    cluster.kill(&[0, 1]);

    fs::remove_dir_all(cluster.data(1)).unwrap();
    fs::rename(backup, cluster.data(1)).unwrap();
    [1, 2].into_iter().for_each(|index| cluster.spawn(index));
    expect_no_answer(&cluster).await;
    until_in_doubt(&cluster, 1).await;

    cluster.spawn(0);
    cluster.until_ready(1).await;
    cluster.kill(&[0]);
    assert_eq!(get(&cluster, 1).await, "acknowledged");
}

/// Other tests rely on this, and could pass idly if their snapshots were in doubt.
#[tokio::test(flavor = "multi_thread")]
async fn a_copy_whose_stamps_are_named_for_their_new_births_passes_for_a_snapshot() {
    let mut cluster = Cluster::start(1).await;
    put(&cluster, 0, "kept").await;
    cluster.kill(&[0]);
    let original = cluster.folder(0).join("original");
    fs::rename(cluster.data(0), &original).unwrap();
    copy(&original, &cluster.data(0));
    pass_for_snapshot(&cluster.data(0));
    cluster = cluster.started().await;
    assert_eq!(get(&cluster, 0).await, "kept");
    assert!(!cluster.log(0).contains(IN_DOUBT));
}

fn delete_stamps(data: &Path) {
    succeed(Command::new("find").arg(data).args(["-name", "born-*", "-delete"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_doubt_follows_a_founding_by_copying_a_rejoin_or_a_vouch_for_a_folder_without_stamps() {
    let mut cluster = Cluster::found(3, &["init", "--open"]);
    for index in 0..3 {
        let made = cluster.folder(index).join("made");
        fs::rename(cluster.data(index), &made).unwrap();
        copy(&made, &cluster.data(index));
    }
    cluster = cluster.started().await;
    put(&cluster, 0, "kept").await;
    cluster.kill(&[2]);
    fs::remove_dir_all(cluster.data(2)).unwrap();
    succeed(&mut cluster.command_for("rejoin", 2));
    cluster.spawn(2);
    cluster.until_ready(2).await;
    cluster.kill(&[0, 1, 2]);
    cluster = cluster.started().await;
    cluster.kill(&[0, 1, 2]);
    for index in 0..3 {
        delete_stamps(&cluster.data(index));
        cluster.vouch(index);
    }
    cluster = cluster.started().await;
    assert_eq!(get(&cluster, 2).await, "kept");
    assert!((0..3).all(|index| !cluster.log(index).contains(IN_DOUBT)));
}
