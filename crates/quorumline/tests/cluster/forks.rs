//! A replica whose log is not the cluster's stops, stays stopped, and takes nobody with it.

use std::fs;
use std::process::Command;

use quorumline_client::{Append, Consistency};

use crate::harness::{Cluster, eventually, succeed};
use crate::observing::shows_metric;

const FORKED: Option<i32> = Some(65);

#[tokio::test(flavor = "multi_thread")]
async fn a_forked_replica_stops_raises_the_alert_and_returns_only_with_empty_data() {
    // The same founders live two histories. Replica 0 keeps its store from the first.
    let mut cluster = Cluster::found(3, &["init", "--open"]);
    let pristine = |cluster: &Cluster, index| cluster.folder(index).join("pristine");
    for index in 0..3 {
        succeed(Command::new("cp").arg("-r").arg(cluster.data(index)).arg(pristine(&cluster, index)));
    }
    cluster = cluster.started().await;
    assert_eq!(cluster.client_of(0).append(Append::new().put("key", "forked")).await.unwrap(), 1);
    cluster.until_applied().await;
    cluster.stop(0).await;
    cluster.kill(&[1, 2]);
    let forked_store = cluster.folder(0).join("forked-store");
    fs::rename(cluster.data(0).join("store"), &forked_store).unwrap();
    for index in 0..3 {
        fs::remove_dir_all(cluster.data(index)).unwrap();
        fs::rename(pristine(&cluster, index), cluster.data(index)).unwrap();
        cluster.pass_for_whole_machine(index);
    }
    fs::remove_dir_all(cluster.data(0).join("store")).unwrap();
    fs::rename(forked_store, cluster.data(0).join("store")).unwrap();

    [1, 2].into_iter().for_each(|index| cluster.spawn(index));
    assert_eq!(cluster.client_of(1).append(Append::new().put("key", "true")).await.unwrap(), 1);
    // Replicas compare at a slot that both have applied, so the true history must be at least as long.
    for _ in 0..50 {
        cluster.client_of(1).append(Append::new().value("more")).await.unwrap();
    }
    cluster.spawn(0);
    assert_eq!(cluster.until_ended(0).await.code(), FORKED);
    assert!(cluster.log(0).contains("differs from the log that a majority (r1, r2) agree on"));
    for index in [1, 2] {
        let is_raised = async || shows_metric(&cluster, index, "peers_diverged 1").then_some(());
        eventually("the alert's metric is raised", is_raised).await;
        cluster.client_of(index).append(Append::new().value("still serving")).await.unwrap();
    }

    let backup = cluster.data(0).join("forked.backup");
    let restored = Cluster::found(1, &["restore", backup.to_str().unwrap(), "--open"]).started().await;
    let read = restored.client().get("key", Consistency::Linearizable).await.unwrap();
    assert_eq!(read.entry.unwrap().value, "forked");

    // It needs no peer to remind it.
    [1, 2].into_iter().for_each(|index| cluster.pause(index));
    cluster.spawn(0);
    assert_eq!(cluster.until_ended(0).await.code(), FORKED);
    let with_json_logs = cluster.command_for("serve", 0).args(["--log-format", "json"]).output().unwrap();
    assert_eq!(with_json_logs.status.code(), FORKED);
    [1, 2].into_iter().for_each(|index| cluster.resume(index));

    fs::rename(cluster.data(0), cluster.folder(0).join("evidence")).unwrap();
    succeed(&mut cluster.command_for("rejoin", 0));
    cluster.spawn(0);
    cluster.until_ready(0).await;
    let read = cluster.client_of(0).get("key", Consistency::Linearizable).await.unwrap();
    assert_eq!(read.entry.unwrap().value, "true");
    let is_cleared = async || shows_metric(&cluster, 1, "peers_diverged 0").then_some(());
    eventually("the alert's metric is cleared", is_cleared).await;
}

/// Puts each stopped replica's data away under this name, and gives it the data that was put away as `next`.
fn swap_data(cluster: &Cluster, indices: &[usize], away: &str, next: &str) {
    for &index in indices {
        fs::rename(cluster.data(index), cluster.folder(index).join(away)).unwrap();
        fs::rename(cluster.folder(index).join(next), cluster.data(index)).unwrap();
    }
}

async fn write(cluster: &Cluster, value: &'static str, count: usize) {
    let client = cluster.client_of(0);
    for _ in 0..count {
        client.append(Append::new().put("k", value)).await.unwrap();
    }
    cluster.until_applied().await;
}

/// Three replicas whose folders were copied for staging. The copy has written `k = B`, and then the original `k = A`,
/// each so many times. The original is running.
async fn with_staging_copy(copy_writes: usize, original_writes: usize) -> Cluster {
    let mut cluster = Cluster::start(3).await;
    write(&cluster, "shared", 1).await;
    for index in 0..3 {
        cluster.stop(index).await;
        let staging = cluster.folder(index).join("staging");
        succeed(Command::new("cp").arg("-r").arg(cluster.data(index)).arg(&staging));
        cluster.configure_data(index, &staging);
        // On the same host, its start would retire the original.
        cluster.configure_path(index, "anchor_dir", &staging.with_extension("anchors"));
        cluster.vouch(index);
    }
    cluster = cluster.started().await;
    write(&cluster, "B", copy_writes).await;
    for index in 0..3 {
        cluster.stop(index).await;
        cluster.configure_data(index, &cluster.data(index));
        cluster.configure_path(index, "anchor_dir", &cluster.anchors(index));
    }
    cluster = cluster.started().await;
    write(&cluster, "A", original_writes).await;
    cluster
}

/// Starts replica 2 on the copy's data. It must stop without serving, the others must carry on with their votes, and
/// `rejoin` must bring it back.
async fn expect_the_copy_to_be_refused(mut cluster: Cluster, expected: &str) {
    cluster.stop(2).await;
    swap_data(&cluster, &[2], "original", "staging");
    cluster.spawn(2);
    let client = cluster.client_of(2);
    let reading = tokio::spawn(async move { client.get("k", Consistency::Stale).await });
    assert_eq!(cluster.until_ended(2).await.code(), FORKED);
    assert!(!reading.is_finished(), "the copy answered a read");
    reading.abort();
    for index in [0, 1] {
        let is_raised = async || shows_metric(&cluster, index, "peers_diverged 1").then_some(());
        eventually("the alert's metric is raised", is_raised).await;
        cluster.client_of(index).append(Append::new().value("still serving")).await.unwrap();
        assert!(!cluster.log(index).contains("voting=false"), "replica {index} gave up its vote");
    }

    fs::rename(cluster.data(2), cluster.folder(2).join("evidence")).unwrap();
    succeed(&mut cluster.command_for("rejoin", 2));
    cluster.spawn(2);
    cluster.until_ready(2).await;
    for index in 0..3 {
        let read = cluster.client_of(index).get("k", Consistency::Linearizable).await.unwrap();
        assert_eq!(read.entry.unwrap().value, expected);
        let is_cleared = async || shows_metric(&cluster, index, "peers_diverged 0").then_some(());
        eventually("the alert's metric is cleared", is_cleared).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_staging_copy_that_is_behind_the_slots_in_memory_is_refused() {
    let mut cluster = with_staging_copy(1, 21).await;
    for index in [0, 1] {
        cluster.stop(index).await;
        cluster.spawn(index);
        cluster.until_ready(index).await;
    }
    expect_the_copy_to_be_refused(cluster, "A").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_staging_copy_that_is_level_costs_nobody_their_vote() {
    expect_the_copy_to_be_refused(with_staging_copy(5, 5).await, "A").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_staging_copy_that_is_ahead_is_refused_even_if_the_original_has_written_nothing() {
    expect_the_copy_to_be_refused(with_staging_copy(30, 0).await, "shared").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_staging_copy_that_ran_and_wrote_nothing_is_refused() {
    expect_the_copy_to_be_refused(with_staging_copy(0, 5).await, "A").await;
}

const SET_ASIDE: &str = "too far behind for the peers to check";

/// Replicas 0 and 1 write `k = A` without replica 2, and then restart, which drops the checksums of all earlier slots.
async fn leave_behind(cluster: &mut Cluster, writes: usize) {
    cluster.stop(2).await;
    write(cluster, "A", writes).await;
    for index in [0, 1] {
        cluster.stop(index).await;
        cluster.spawn(index);
    }
    for index in [0, 1] {
        cluster.until_ready(index).await;
    }
}

async fn expect_the_store_to_be_copied_again(cluster: &Cluster) {
    cluster.until_ready(2).await;
    assert!(cluster.log(2).contains(SET_ASIDE));
    let read = cluster.client_of(2).get("k", Consistency::Linearizable).await.unwrap();
    assert_eq!(read.entry.unwrap().value, "A");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_nobody_can_check_is_set_aside_and_copied_again() {
    let mut cluster = Cluster::start(3).await;
    write(&cluster, "shared", 1).await;
    // The store must be past the first slot, which needs no checksum.
    cluster.client_of(2).get("k", Consistency::Linearizable).await.unwrap();
    leave_behind(&mut cluster, 22).await;
    fs::remove_dir_all(cluster.data(2).join("wal")).unwrap();
    cluster.spawn(2);
    expect_the_store_to_be_copied_again(&cluster).await;
}

/// An idle copy decides a few empty slots, and timing decides how many. If they reach the slot of the original's first
/// write, the timeline proves the fork. If not, nobody can check the store.
#[tokio::test(flavor = "multi_thread")]
async fn the_store_of_a_staging_copy_that_wrote_nothing_is_never_used_without_its_wal() {
    let mut cluster = with_staging_copy(0, 21).await;
    leave_behind(&mut cluster, 1).await;
    swap_data(&cluster, &[2], "original", "staging");
    fs::remove_dir_all(cluster.data(2).join("wal")).unwrap();
    cluster.spawn(2);
    let has_logged =
        async || [SET_ASIDE, "has forked"].into_iter().find(|text| cluster.log(2).contains(text));
    match eventually("the store is set aside or refused", has_logged).await {
        SET_ASIDE => expect_the_store_to_be_copied_again(&cluster).await,
        _ => assert_eq!(cluster.until_ended(2).await.code(), FORKED),
    }
}
