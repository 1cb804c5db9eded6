//! A follower harms nothing that it finds in its folder.

use std::fs;

use super::harness::{fresh_address, quorumline, refuse};
use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_leaves_other_programs_files_alone() {
    let cluster = Cluster::start(1).await;
    let mut follower = Follower::plan(&cluster, "edge", &cluster.addresses(), &[]);
    let files =
        ["log-1", "index-2024", "rows-+00000000007"].map(|name| follower.folder.join("data").join(name));
    fs::create_dir(follower.folder.join("data")).unwrap();
    files.iter().for_each(|file| fs::write(file, "theirs").unwrap());
    follower.spawn();
    follower.client().get("k", Linearizable).await.unwrap();
    assert!(files.iter().all(|file| file.exists()), "a file was removed");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_refuses_a_replicas_folder_and_another_programs_manifest() {
    let mut cluster = Cluster::start(1).await;
    cluster.stop(0).await;
    let (data, other) = (cluster.data(0), cluster.dir().join("other"));
    fs::create_dir(&other).unwrap();
    fs::write(other.join("manifest"), "theirs").unwrap();
    for folder in [data.join("wal"), data.join("store"), data, other] {
        let mut follow =
            quorumline(["follow", "--open", "--listen", &fresh_address(), "--sources", cluster.address(0)]);
        refuse(follow.arg("--data").arg(folder), "give the follower a folder of its own");
    }
}
