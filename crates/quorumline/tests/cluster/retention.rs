//! The retention belongs to the cluster: how it is first chosen, how an operator changes it, and what cannot change it.

use std::fs;

use quorumline_client::Append;

use crate::harness::{Cluster, eventually, refuse, succeed};

const MIB: i64 = 1 << 20;

/// Writes so many MiB of entries without keys, and waits until every running replica has applied them.
async fn write(cluster: &Cluster, mebibytes: i64) {
    let client = cluster.client();
    for _ in 0..mebibytes * 16 {
        client.append(Append::new().value(vec![0; 64 << 10])).await.unwrap();
    }
    cluster.until_applied().await;
}

async fn until_all_retain(cluster: &Cluster, bytes: i64) {
    for index in cluster.running() {
        let is_so = async || cluster.status(index).await.filter(|it| it.retained_bytes == bytes as u64);
        eventually(&format!("replica {index} retains {bytes} bytes"), is_so).await;
    }
}

async fn until_all_have_trimmed(cluster: &Cluster) {
    for index in cluster.running() {
        let is_so = async || cluster.status(index).await.filter(|status| status.first_position > 1);
        eventually(&format!("replica {index} has trimmed"), is_so).await;
    }
}

/// A store trims after each checkpoint, and takes one a second.
async fn assert_none_trims(cluster: &Cluster) {
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    for index in cluster.running() {
        assert_eq!(cluster.status(index).await.unwrap().first_position, 1, "replica {index} has trimmed");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_cluster_takes_its_largest_setting_so_a_repair_that_keeps_no_file_loses_no_entry() {
    let cluster = Cluster::found(3, &["init", "--open"]).forgetful();
    cluster.configure(0, "storage", "retained_bytes", 6 * MIB);
    let mut cluster = cluster.started().await;
    until_all_retain(&cluster, 6 * MIB).await;
    write(&cluster, 4).await;
    cluster.stop(0).await;
    fs::write(cluster.data(0).join("store/manifest"), "damaged").unwrap();
    cluster.spawn(0);
    cluster.until_ready(0).await;
    assert_none_trims(&cluster).await;
    write(&cluster, 4).await;
    until_all_have_trimmed(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_changes_the_retention_without_a_restart_and_confirms_a_loss() {
    let mut cluster = Cluster::start(3).await;
    write(&cluster, 4).await;
    cluster.stop(2).await;
    refuse(&mut cluster.command(["set-retention", "1000", "--accept-data-loss"]), "at least 1048576 bytes");
    refuse(&mut cluster.command(["set-retention", "2MiB"]), "add --accept-data-loss");
    succeed(&mut cluster.command(["set-retention", "8MiB"]));
    until_all_retain(&cluster, 8 * MIB).await;
    assert!(succeed(&mut cluster.command(["status"])).contains("retention 8.39 MB\n"));
    assert_none_trims(&cluster).await;

    succeed(&mut cluster.command(["set-retention", "2MiB", "--accept-data-loss"]));
    cluster.spawn(2);
    write(&cluster, 3).await;
    until_all_retain(&cluster, 2 * MIB).await;
    // What a returning replica applies before its first checkpoint joins the old segment, and cannot push that out. Checkpoints
    // come once a second. Both writes together are less than the earlier retention.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    write(&cluster, 3).await;
    until_all_have_trimmed(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_setting_that_is_edited_later_trims_nothing_and_is_reported() {
    let mut cluster =
        Cluster::found(1, &["init", "--open"]).with("storage", "retained_bytes", 8 * MIB).started().await;
    write(&cluster, 4).await;
    eventually("it is settled", async || cluster.log(0).find("the cluster has chosen its retention")).await;
    cluster.stop(0).await;
    cluster.configure(0, "storage", "retained_bytes", MIB);
    cluster.spawn(0);
    cluster.until_ready(0).await;
    write(&cluster, 1).await;
    assert_none_trims(&cluster).await;
    cluster.until_logged(0, "`storage.retained_bytes` has no effect").await;
    let status = succeed(&mut cluster.command(["status"]));
    assert!(status.contains("`retained_bytes = 1048576` in its configuration has no effect"), "{status}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_cluster_trims_nothing_of_its_backup_and_inherits_the_retention() {
    let old =
        Cluster::found(1, &["init", "--open"]).with("storage", "retained_bytes", 8 * MIB).started().await;
    write(&old, 4).await;
    let backup = old.dir().join("backup");
    succeed(old.command(["backup"]).arg(&backup));
    let restore = || Cluster::found(1, &["restore", backup.to_str().unwrap(), "--open"]);
    until_all_retain(&restore().started().await, 8 * MIB).await;

    let restored = restore().with("storage", "retained_bytes", MIB).started().await;
    assert_none_trims(&restored).await;
    write(&restored, 2).await;
    until_all_have_trimmed(&restored).await;
}
