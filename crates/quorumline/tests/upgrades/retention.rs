//! A migration to cluster version 4, at which the replicas' retentions become one.

use super::*;
use crate::last_release::{older, spawn_migrated, spawn_older};

const ARCHIVE_BYTES: u64 = 64 << 20;

#[tokio::test(flavor = "multi_thread")]
async fn a_migration_takes_the_largest_retention_even_if_its_replica_comes_last() {
    let mut cluster = Cluster::found_by(3, older(quorumline(["init", "--open"]))).with(
        "storage",
        "retained_bytes",
        1 << 20,
    );
    cluster.configure(0, "storage", "retained_bytes", ARCHIVE_BYTES as i64);
    (0..3).for_each(|index| spawn_older(&mut cluster, index));
    let client = cluster.client();
    for _ in 0..260 {
        client.append(Append::new().value(vec![0; 50_000])).await.unwrap();
    }
    let has_stored = async || cluster.status(0).await.filter(|status| status.disk_bytes > 13_000_000);
    eventually("the archive has stored it all", has_stored).await;
    let has_trimmed = async || cluster.status(1).await.filter(|status| status.first_position > 1);
    eventually("a peer has trimmed", has_trimmed).await;

    cluster.kill(&[0, 1, 2]);
    (1..3).for_each(|index| spawn_migrated(&mut cluster, index));
    cluster.client().append(Append::new().put("migrated", "")).await.unwrap();
    spawn_migrated(&mut cluster, 0);
    for index in 0..3 {
        let is_so = async || cluster.status(index).await.filter(|it| it.retained_bytes == ARCHIVE_BYTES);
        eventually("it has the largest retention", is_so).await;
    }
    assert_eq!(cluster.status(0).await.unwrap().first_position, 1);
}
