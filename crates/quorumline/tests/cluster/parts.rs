//! Only `store/` or only `wal/` is put back or swapped, with and without an anchor.

use std::fs;
use std::path::Path;
use std::time::Duration;

use quorumline_client::Append;
use tokio::time::sleep;

use crate::copies::{copy, expect_no_answer, get, put, until_in_doubt};
use crate::harness::{Cluster, eventually};
use crate::observing::fetch_from;

fn put_back(from: &Path, to: &Path) {
    fs::remove_dir_all(to).unwrap();
    copy(from, to);
}

/// That is what a replica does with an anchor that it cannot write.
fn empty_anchor(cluster: &Cluster, index: usize) {
    for folder in fs::read_dir(cluster.anchors(index)).unwrap() {
        fs::write(folder.unwrap().path().join("anchor"), "").unwrap();
    }
}

/// Hazard: the copy's store is further on, and its WAL and anchor are in order, so the replica would serve the copy's log.
#[tokio::test(flavor = "multi_thread")]
async fn the_store_of_a_copy_does_not_replace_the_log_of_a_lone_replica() {
    let mut cluster = Cluster::start(1).await;
    cluster.stop(0).await;
    let mut staging = cluster.vouched_copy().started().await;
    for _ in 0..50 {
        put(&staging, 0, "staging").await;
    }
    staging.stop(0).await;
    cluster = cluster.started().await;
    cluster.client().append(Append::new().put("other", "true")).await.unwrap();
    cluster.stop(0).await;

    put_back(&staging.data(0).join("store"), &cluster.data(0).join("store"));
    cluster.spawn(0);
    expect_no_answer(&cluster).await;
    until_in_doubt(&cluster, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_store_without_an_anchor_answers_no_read_before_it_has_caught_up() {
    let mut cluster = Cluster::start(3).await;
    put(&cluster, 1, "old").await;
    assert_eq!(get(&cluster, 2).await, "old");
    for index in [1, 2] {
        cluster.stop(index).await;
    }
    let (store, backup) = (cluster.data(2).join("store"), cluster.folder(2).join("backup"));
    copy(&store, &backup);
    cluster.spawn(2);
    put(&cluster, 2, "kept").await;
    // Both stores sync meanwhile, so the WAL lets go of that append.
    for _ in 0..30 {
        assert_eq!(get(&cluster, 2).await, "kept");
        sleep(Duration::from_millis(100)).await;
    }
    cluster.kill(&[0, 2]);
    put_back(&backup, &store);
    empty_anchor(&cluster, 2);

    [1, 2].into_iter().for_each(|index| cluster.spawn(index));
    eventually("it listens", async || cluster.status(2).await).await;
    for _ in 0..30 {
        let answer = fetch_from(&cluster, 2, "/v1/keys/key?stale=true");
        assert!(answer.0 == 503 || answer.1.contains("kept"), "{answer:?}");
        sleep(Duration::from_millis(100)).await;
    }
    cluster.spawn(0);
    assert_eq!(get(&cluster, 2).await, "kept");
}

/// Hazard: the old WAL and the replica that missed the append would be a majority after the grace.
#[tokio::test(flavor = "multi_thread")]
async fn an_old_wal_without_an_anchor_does_not_vote_beside_a_later_store() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill(&[1, 2]);
    let (wal, backup) = (cluster.data(1).join("wal"), cluster.folder(1).join("backup"));
    copy(&wal, &backup);
    empty_anchor(&cluster, 1);
    (0..3).for_each(|index| cluster.configure(index, "consensus", "start_grace_ms", 0));
    cluster.spawn(1);
    put(&cluster, 0, "acknowledged").await;
    cluster.kill(&[0, 1]);

    put_back(&backup, &wal);
    empty_anchor(&cluster, 1);
    [1, 2].into_iter().for_each(|index| cluster.spawn(index));
    expect_no_answer(&cluster).await;
    cluster.spawn(0);
    assert_eq!(get(&cluster, 1).await, "acknowledged");
}
