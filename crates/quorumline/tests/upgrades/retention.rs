//! The raise to cluster version 4, at which the replicas' retentions become one.

use super::*;
use crate::disk::SmallDisk;
use crate::last_release::last;

const ARCHIVE_BYTES: u64 = 64 << 20;

/// A cluster at version 3 in which replica 0 has 13 MB of log, and the others 1. Those have disks of `disk_bytes`.
async fn with_an_archive(disk_bytes: u64) -> (Cluster, [SmallDisk; 2]) {
    let mut cluster =
        Cluster::found_by(3, last(quorumline(["init", "--open"]))).with("storage", "retained_bytes", 1 << 20);
    cluster.configure(0, "storage", "retained_bytes", ARCHIVE_BYTES as i64);
    let disks = [1, 2].map(|index| SmallDisk::mount(&cluster, index, disk_bytes));
    cluster.spawn(0);
    disks.iter().for_each(|disk| disk.spawn(&mut cluster));
    for index in 0..3 {
        cluster.until_ready(index).await;
    }
    let client = cluster.client();
    for _ in 0..260 {
        client.append(Append::new().value(vec![0; 50_000])).await.unwrap();
    }
    let has_stored = async || cluster.status(0).await.filter(|status| status.disk_bytes > 13_000_000);
    eventually("the archive has stored it all", has_stored).await;
    eventually("a peer has trimmed", async || {
        cluster.status(1).await.filter(|status| status.first_position > 1)
    })
    .await;
    (cluster, disks)
}

async fn expect_the_archives_retention(cluster: &Cluster) {
    for index in 0..3 {
        let is_so = async || cluster.status(index).await.filter(|it| it.retained_bytes == ARCHIVE_BYTES);
        eventually("it has the largest retention", is_so).await;
    }
    assert_eq!(cluster.status(0).await.unwrap().first_position, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_raise_takes_the_largest_retention() {
    let (cluster, _disks) = with_an_archive(400_000_000).await;
    refuse(&mut cluster.command(["set-retention", "1GB"]), "raise-version 4");
    succeed(&mut cluster.command(["raise-version", "4"]));
    expect_the_archives_retention(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_that_is_lowered_right_after_the_raise_trims_nothing() {
    let (mut cluster, _disks) = with_an_archive(400_000_000).await;
    succeed(&mut cluster.command(["raise-version", "4"]));
    cluster.kill(&[0]);
    cluster.configure(0, "storage", "retained_bytes", 1 << 20);
    cluster.spawn(0);
    cluster.until_ready(0).await;
    expect_the_archives_retention(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_raise_must_be_confirmed_if_a_majority_of_the_disks_cannot_hold_a_replicas_log() {
    let (cluster, _disks) = with_an_archive(40_000_000).await;
    let at_the_archive = ["raise-version", "4", "-e", cluster.address(0)];
    refuse(&mut cluster.command(at_the_archive), "older entries could be lost");
    refuse(&mut cluster.command(["raise-version", "4", "-e", cluster.address(1)]), "r0 holds");
    succeed(cluster.command(at_the_archive).arg("--confirm-retention"));
    expect_the_archives_retention(&cluster).await;
}
