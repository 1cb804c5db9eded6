//! The disk that is to hold the anchor is full.

use std::fs;

use quorumline_client::Append;

use crate::MB;
use crate::disk::SmallDisk;
use crate::harness::{Cluster, eventually};

/// Hazard: a replica that ran without an anchor would never notice a rollback of its data.
#[tokio::test(flavor = "multi_thread")]
async fn a_first_start_waits_until_there_is_room_for_the_anchors_folder() {
    let mut cluster = Cluster::found(1, &["init", "--open"]);
    fs::create_dir_all(cluster.anchors(0)).unwrap();
    let disk = SmallDisk::mount_at(&cluster.anchors(0), 0, MB);
    disk.take_every_inode();
    disk.spawn(&mut cluster);
    let has_started = eventually("it starts or waits", async || {
        let waits = cluster.log(0).contains("cannot keep an anchor in");
        cluster.status(0).await.map(|_| true).or(waits.then_some(false))
    });
    assert!(!has_started.await, "it runs without an anchor");
    disk.remove_foreign_files();
    cluster.until_ready(0).await;
    cluster.client().append(Append::new().put("key", "value")).await.unwrap();
    assert!(disk.free_bytes() < MB, "the anchor takes a page");
}
