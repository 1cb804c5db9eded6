//! A follower harms nothing that it finds in its folder, and notices what is gone.

use std::fs;
use std::process::Command;

use super::harness::{fresh_address, quorumline, refuse, succeed};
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

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_has_lost_its_note_is_in_doubt_at_every_start_until_it_is_confirmed() {
    let cluster = Cluster::found(1, &["init", "--open"]).started().await;
    let mut follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    put(&cluster.client(), "k", "kept").await;
    follower.until_status("it answers", |_| true).await;
    eventually("it knows that it is current", async || follower.curl("/v1/keys/k?stale=true").find("kept"))
        .await;
    follower.stop();
    succeed(Command::new("find").arg(follower.folder.join("data")).args(["-name", "last-start", "-delete"]));

    let cut_off = format!("--sources={}", fresh_address());
    let sources = std::mem::replace(&mut follower.arguments[1], cut_off.clone());
    for _ in 0..2 {
        follower.spawn();
        follower.until_status("it answers", |_| true).await;
        let answer = follower.curl("/v1/keys/k?stale=true");
        assert!(answer.contains("in doubt"), "{answer}");
        follower.stop();
    }

    follower.arguments[1] = sources;
    follower.spawn();
    eventually("it is confirmed", async || follower.log().find("confirmed the copied folder")).await;
    follower.stop();
    follower.arguments[1] = cut_off;
    follower.spawn();
    assert_eq!(follower.client().get("k", Stale).await.unwrap().entry.unwrap().value, "kept");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_keeps_a_copy_that_misses_a_file_until_a_source_has_replaced_it() {
    let mut cluster = Cluster::found(1, &["init", "--open"]).started().await;
    let mut follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    put(&cluster.client(), "k", "kept").await;
    let (data, aside) = (follower.folder.join("data"), follower.folder.join("data/store.damaged"));
    for kind in ["manifest", "rows-"] {
        follower.client().get("k", Linearizable).await.unwrap();
        follower.stop();
        cluster.stop(0).await;
        let names = || fs::read_dir(&data).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
        fs::remove_file(data.join(names().find(|name| name.starts_with(kind)).unwrap())).unwrap();
        let entries = names().find(|name| name.starts_with("log-")).unwrap();
        let bytes = fs::read(data.join(&entries)).unwrap();
        for _ in 0..2 {
            follower.spawn();
            follower.until_status("it answers", |_| true).await;
            follower.stop();
            assert_eq!(fs::read(aside.join(&entries)).ok().as_ref(), Some(&bytes), "without {kind}");
        }
        cluster.spawn(0);
        follower.spawn();
        eventually("the old copy is deleted", async || (!aside.exists()).then_some(())).await;
        assert_eq!(follower.client().get("k", Linearizable).await.unwrap().entry.unwrap().value, "kept");
    }
}
