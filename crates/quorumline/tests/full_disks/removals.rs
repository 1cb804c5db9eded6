//! A removal must leave disks that can take appends, and hold the log.

use super::harness::refuse;
use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn no_voter_is_removed_while_the_rest_would_need_a_full_disk() {
    let mut cluster = Cluster::found(3, &["init", "--open"]);
    let disk = SmallDisk::mount(&cluster, 2, disk_bytes());
    disk.take_all_but(8 * MB);
    (0..2).for_each(|index| cluster.spawn(index));
    disk.spawn(&mut cluster);
    cluster.client_of(2).append(Append::new().put("flags/a", "on")).await.unwrap();
    cluster.until_applied().await;
    let at_r0 = |words: [&str; 3]| cluster.command(words.into_iter().chain(["-e", cluster.address(0)]));
    refuse(&mut at_r0(["member", "remove", "r1"]), "a nearly full disk (r2)");
    succeed(&mut at_r0(["member", "remove", "r2"]));
}

/// A running replica would soon make a file, and so notice by itself.
#[test]
fn a_disk_without_a_free_inode_is_low_before_it_has_to_make_a_file() {
    use quorumline_disk::{Disk, RealDisk, SpareInodes};
    let folder = tempfile::tempdir().unwrap();
    let data = folder.path().join("data");
    std::fs::create_dir(&data).unwrap();
    let small = SmallDisk::mount_at(&data, 0, MB);
    let spares = SpareInodes::new(&small.path(""));
    let disk = RealDisk::lock(folder.path().join("store")).unwrap().drawing_on(spares.into());
    assert!(!disk.lacks_inodes());
    small.take_every_inode();
    assert!(disk.lacks_inodes());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_that_was_down_when_the_replica_started_counts_as_holding_the_log() {
    let Cramped { mut cluster, root, disks } = Cramped::start([4, 4, 1]).await;
    for _ in 0..diskfuls(1) / 2 {
        root.append(large_value(0)).await.unwrap();
    }
    cluster.until_applied().await;
    cluster.kill(&[0, 1, 2]);
    [0, 2].into_iter().for_each(|index| disks[index].spawn(&mut cluster));
    cluster.until_ready(0).await;
    let is_stored = |status: &StatusResponse| status.disk_bytes >= disk_bytes() / 2;
    eventually("the log is stored", async || cluster.status(0).await.filter(is_stored)).await;
    cluster.client_of(0).append(Append::new().delete("flags/a")).await.unwrap();
    let removal = || cluster.command(["member", "remove", "r1", "-e", cluster.address(0)]);
    refuse(&mut removal(), "can hold only");
    succeed(removal().arg("--lost"));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_voter_is_removed_while_a_majority_of_the_rest_cannot_hold_the_log() {
    let Cramped { cluster, root, disks: _disks } = Cramped::start([4, 4, 1]).await;
    for _ in 0..diskfuls(1) / 2 {
        root.append(large_value(0)).await.unwrap();
    }
    for index in 0..2 {
        let is_stored = |status: &StatusResponse| status.disk_bytes >= disk_bytes() / 2;
        eventually("the log is stored", async || cluster.status(index).await.filter(is_stored)).await;
    }
    let removal = || cluster.command(["member", "remove", "r1", "-e", cluster.address(0)]);
    refuse(&mut removal(), "can hold only");
    refuse(removal().arg("--lost"), "can hold only");
    succeed(&mut cluster.command(["set-retention", "1MiB", "--accept-data-loss"]));
    eventually("the voter is removed", async || removal().output().unwrap().status.success().then_some(()))
        .await;
}
