//! A volume that holds its own anchor is rolled back with no reboot. The host remembers, whatever was renamed meanwhile.

use std::fs;
use std::path::PathBuf;

use crate::copies::{copy, get, put, until_in_doubt};
use crate::harness::Cluster;

/// A lone replica, whose data and anchors lie in one folder that stands for a volume.
struct Volume {
    cluster: Cluster,
    path: PathBuf,
}

impl Volume {
    fn found() -> Self {
        let cluster = Cluster::found(1, &["init", "--open"]);
        let path = cluster.folder(0).join("volume");
        fs::create_dir(&path).and_then(|()| fs::rename(cluster.data(0), path.join("data"))).unwrap();
        let volume = Self { cluster, path };
        volume.configure("data", "anchors");
        volume
    }

    async fn with_snapshot_after_a_run() -> Self {
        let mut volume = Self::found();
        volume.run("old").await;
        volume.take_snapshot();
        volume
    }

    fn configure(&self, data: &str, anchors: &str) {
        self.cluster.configure_data(0, &self.path.join(data));
        self.cluster.configure_path(0, "anchor_dir", &self.path.join(anchors));
    }

    fn rename(&self, data: &str, anchors: &str) {
        for (from, to) in [("data", data), ("anchors", anchors)].into_iter().filter(|(from, to)| from != to) {
            fs::rename(self.path.join(from), self.path.join(to)).unwrap();
        }
        self.configure(data, anchors);
    }

    async fn run(&mut self, value: &'static str) {
        self.cluster.spawn(0);
        self.cluster.until_ready(0).await;
        put(&self.cluster, 0, value).await;
        self.cluster.stop(0).await;
    }

    fn take_snapshot(&self) {
        copy(&self.path, &self.path.with_extension("snapshot"));
    }

    fn roll_back(&self) {
        fs::remove_dir_all(&self.path).unwrap();
        copy(&self.path.with_extension("snapshot"), &self.path);
        self.configure("data", "anchors");
    }

    async fn expect_doubt(&mut self) {
        self.cluster.spawn(0);
        until_in_doubt(&self.cluster, 0).await;
        self.cluster.kill(&[0]);
    }

    async fn expect_a_rollback_to_show(mut self) {
        self.run("acknowledged").await;
        self.roll_back();
        self.expect_doubt().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_to_before_the_first_start_shows() {
    for data in ["data", "renamed"] {
        let volume = Volume::found();
        volume.take_snapshot();
        volume.rename(data, "anchors");
        volume.expect_a_rollback_to_show().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_to_before_a_rename_shows() {
    for (data, anchors, reboots) in
        [("renamed", "anchors", false), ("renamed", "anchors", true), ("data", "renamed", false)]
    {
        let mut volume = Volume::with_snapshot_after_a_run().await;
        reboots.then(|| volume.cluster.reboot(0));
        volume.rename(data, anchors);
        volume.expect_a_rollback_to_show().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_to_before_a_vouched_copy_took_over_shows() {
    let volume = Volume::with_snapshot_after_a_run().await;
    copy(&volume.path.join("data"), &volume.path.join("copy"));
    volume.configure("copy", "anchors");
    volume.cluster.vouch(0);
    volume.expect_a_rollback_to_show().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_starts_at_a_folders_former_path_casts_no_doubt_on_it() {
    let mut volume = Volume::with_snapshot_after_a_run().await;
    volume.rename("renamed", "anchors");
    volume.run("kept").await;
    copy(&volume.path.join("renamed"), &volume.path.join("data"));
    volume.configure("data", "anchors");
    for _ in 0..2 {
        volume.expect_doubt().await;
    }
    volume.configure("renamed", "anchors");
    assert_eq!(get(&volume.cluster.started().await, 0).await, "kept");
}
