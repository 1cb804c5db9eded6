//! The folders that a move leaves behind must not serve the log as it was.

use std::path::PathBuf;
use std::time::Duration;

use quorumline_client::{Append, Client, Config, Consistency};

use crate::copies::{copy, get, put};
use crate::harness::{Cluster, refuse, succeed};

const ALL: [usize; 3] = [0, 1, 2];

async fn stopped_cluster() -> Cluster {
    let mut cluster = Cluster::start(3).await;
    put(&cluster, 0, "before").await;
    cluster.kill(&ALL);
    cluster
}

/// Copies the first folder to another path, and makes that the replica's.
fn copy_to(cluster: &Cluster, index: usize, name: &str) -> PathBuf {
    let path = cluster.folder(index).join(name);
    copy(&cluster.data(index), &path);
    cluster.configure_data(index, &path);
    path
}

/// The same, on a host that keeps its anchors elsewhere.
fn copy_to_another_host(cluster: &Cluster, index: usize, name: &str) {
    let anchors = copy_to(cluster, index, name).with_extension("anchors");
    cluster.configure_path(index, "anchor_dir", &anchors);
}

fn go_back(cluster: &Cluster, index: usize) {
    cluster.configure_data(index, &cluster.data(index));
    cluster.configure_path(index, "anchor_dir", &cluster.anchors(index));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_source_of_a_move_within_one_host_no_longer_starts_and_keeps_its_entries() {
    let mut cluster = stopped_cluster().await;
    for index in ALL {
        copy_to(&cluster, index, "moved");
        succeed(&mut cluster.command_for("vouch", index));
    }
    cluster = cluster.started().await;
    put(&cluster, 0, "after").await;
    cluster.kill(&ALL);
    for index in ALL {
        go_back(&cluster, index);
        refuse(&mut cluster.command_for("serve", index), "was retired");
        refuse(&mut cluster.command_for("vouch", index), "--accept-data-loss");
    }

    // The copy was only for staging after all.
    ALL.iter().for_each(|index| _ = succeed(cluster.command_for("vouch", *index).arg("--accept-data-loss")));
    cluster = cluster.started().await;
    assert_eq!(get(&cluster, 0).await, "before");
    cluster.kill(&[0]);
    cluster.configure_data(0, &cluster.folder(0).join("moved"));
    refuse(&mut cluster.command_for("serve", 0), "was retired");
}

#[tokio::test(flavor = "multi_thread")]
async fn nobody_can_vouch_for_a_copy_whose_source_runs_or_has_run_on_this_host() {
    let mut cluster = Cluster::start(1).await;
    cluster.kill(&[0]);
    let copied = copy_to(&cluster, 0, "copy");
    go_back(&cluster, 0);
    cluster = cluster.started().await;
    put(&cluster, 0, "kept").await;
    cluster.configure_data(0, &copied);
    refuse(cluster.command_for("vouch", 0).arg("--accept-data-loss"), "is in use on this host");
    cluster.kill(&[0]);
    refuse(&mut cluster.command_for("vouch", 0), "is old");

    go_back(&cluster, 0);
    assert_eq!(get(&cluster.started().await, 0).await, "kept");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_does_not_start_if_its_source_has_run_since_the_vouch() {
    let mut cluster = Cluster::start(1).await;
    cluster.kill(&[0]);
    let copied = copy_to(&cluster, 0, "copy");
    cluster.vouch(0);
    go_back(&cluster, 0);
    cluster = cluster.started().await;
    put(&cluster, 0, "kept").await;
    cluster.configure_data(0, &copied);
    refuse(&mut cluster.command_for("serve", 0), "cannot open the peer port");
    cluster.kill(&[0]);
    refuse(&mut cluster.command_for("serve", 0), "has run on this host since");
    refuse(&mut cluster.command_for("vouch", 0), "is old");

    go_back(&cluster, 0);
    assert_eq!(get(&cluster.started().await, 0).await, "kept");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_source_that_was_retired_for_a_move_to_other_hosts_no_longer_starts() {
    let mut cluster = stopped_cluster().await;
    for index in ALL {
        succeed(&mut cluster.command_for("retire", index));
        copy_to_another_host(&cluster, index, "moved");
        refuse(&mut cluster.command_for("serve", index), "`quorumline vouch`");
        succeed(&mut cluster.command_for("vouch", index));
    }
    cluster = cluster.started().await;
    assert_eq!(get(&cluster, 0).await, "before");
    cluster.kill(&ALL);
    for index in ALL {
        go_back(&cluster, index);
        refuse(&mut cluster.command_for("serve", index), "was retired");
        refuse(&mut cluster.command_for("vouch", index), "--accept-data-loss");
    }
}

/// The limit of the fault model: the old hosts hold the same bytes as after a restart.
#[tokio::test(flavor = "multi_thread")]
async fn a_source_on_other_hosts_that_nobody_has_retired_serves_only_those_who_have_not_seen_the_move() {
    let mut cluster = stopped_cluster().await;
    for index in ALL {
        copy_to_another_host(&cluster, index, "moved");
        cluster.vouch(index);
    }
    cluster = cluster.started().await;
    let client =
        Client::new(Config { patience: Some(Duration::from_secs(10)), ..cluster.client_config() }).unwrap();
    client.append(Append::new().put("key", "after")).await.unwrap();
    cluster.kill(&ALL);
    ALL.into_iter().for_each(|index| go_back(&cluster, index));
    cluster = cluster.started().await;

    assert_eq!(get(&cluster, 0).await, "before");
    let read = client.get("key", Consistency::Linearizable).await.unwrap_err().to_string();
    let append = client.append(Append::new().put("key", "astray")).await.unwrap_err().to_string();
    assert!(read.contains("in the future") && append.contains("another history"), "{read}; {append}");
    assert_eq!(get(&cluster, 0).await, "before");
}
