//! Reads that are slow, or that fail, for a while or for good.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use nix::fcntl::{PosixFadviseAdvice::POSIX_FADV_DONTNEED, posix_fadvise};
use quorumline_api::SubscribeRequest;
use quorumline_api::log_client::LogClient;
use quorumline_client::{Append, Consistency};
use quorumline_lab::disk::Disk;

use crate::follower::Follower;
use crate::harness::{Cluster, eventually, succeed};

const SET_ASIDE: &str = "setting damaged data aside";
const EMPTIED: &str = "stays unreadable";

fn path_of(cluster: &Cluster, part: &str) -> PathBuf {
    match part {
        "anchor" => fs::read_dir(cluster.anchors(0)).unwrap().next().unwrap().unwrap().path().join(part),
        _ => cluster.data(0).join(part),
    }
}

fn uncache(path: PathBuf) {
    let file = fs::File::open(path).unwrap();
    file.sync_all().unwrap();
    posix_fadvise(&file, 0, 0, POSIX_FADV_DONTNEED).unwrap();
}

/// Starts the first of three replicas with one of its folders or files on a disk that fails every read.
async fn start_with_unreadable(part: &str) -> (Cluster, Disk) {
    let mut cluster = Cluster::start(3).await;
    cluster.client().append(Append::new().put("key", "kept")).await.unwrap();
    cluster.until_applied().await;
    cluster.stop(0).await;
    let mount = cluster.dir().join("disk");
    let disk = Disk::mount(&cluster.dir().join("backing"), &mount).unwrap();
    let (from, to) = (path_of(&cluster, part), mount.join("part"));
    succeed(Command::new("cp").arg("-r").arg(&from).arg(&to));
    fs::remove_file(&from).or_else(|_| fs::remove_dir_all(&from)).unwrap();
    symlink(&to, from).unwrap();
    let files = fs::read_dir(&to).map_or(vec![to], |files| files.map(|it| it.unwrap().path()).collect());
    files.into_iter().for_each(uncache);
    disk.set_unreadable(true);
    cluster.spawn(0);
    (cluster, disk)
}

async fn check_serves_and_kill(cluster: &mut Cluster) {
    cluster.until_ready(0).await;
    let found = cluster.client_of(0).get("key", Consistency::Linearizable).await.unwrap();
    assert_eq!(found.entry.unwrap().value, "kept");
    cluster.kill(&[0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_that_fail_for_a_second_cost_no_file() {
    for part in ["wal", "store", "identity", "wal/last-start", "anchor"] {
        let (mut cluster, disk) = start_with_unreadable(part).await;
        let has_met_it = async || cluster.log(0).find("cannot be read").or(cluster.log(0).find(SET_ASIDE));
        eventually("a read has failed", has_met_it).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        disk.set_unreadable(false);
        check_serves_and_kill(&mut cluster).await;
        assert!(!cluster.log(0).contains(SET_ASIDE), "it has given up its {part}");
        assert!(!cluster.log(0).contains(EMPTIED), "it has given up its {part}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn files_that_stay_unreadable_are_repaired() {
    for part in ["wal", "store"] {
        let (mut cluster, _disk) = start_with_unreadable(part).await;
        check_serves_and_kill(&mut cluster).await;
        assert!(cluster.log(0).contains(SET_ASIDE));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_identity_a_note_or_an_anchor_that_stays_unreadable_counts_as_damaged() {
    for (file, remedy) in [("identity", SET_ASIDE), ("wal/last-start", EMPTIED), ("anchor", EMPTIED)] {
        let (mut cluster, _disk) = start_with_unreadable(file).await;
        check_serves_and_kill(&mut cluster).await;
        assert!(cluster.log(0).contains(remedy), "{file}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_starts_although_its_course_stays_unreadable() {
    let cluster = Cluster::start(1).await;
    let mut follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    follower.client().append(Append::new().put("key", "kept")).await.unwrap();
    follower.stop();
    let mount = cluster.dir().join("disk");
    let disk = Disk::mount(&cluster.dir().join("backing"), &mount).unwrap();
    let (from, to) = (follower.folder.join("data/course"), mount.join("course"));
    fs::write(&to, "course 1\n").unwrap();
    _ = fs::remove_file(&from);
    symlink(&to, from).unwrap();
    uncache(to);
    disk.set_unreadable(true);
    follower.spawn();
    let found = follower.client().get("key", Consistency::Linearizable).await.unwrap();
    assert_eq!(found.entry.unwrap().value, "kept");
    assert!(follower.log().contains(EMPTIED));
}

#[tokio::test(flavor = "multi_thread")]
async fn open_streams_outlast_a_slow_lookup() {
    let mut cluster = Cluster::start(1).await;
    cluster.client().append(Append::new().put("k", "old")).await.unwrap();
    cluster.stop(0).await;
    let mount = cluster.dir().join("disk");
    let disk = Disk::mount(&cluster.dir().join("backing"), &mount).unwrap();
    let (from, to) = (path_of(&cluster, "store"), mount.join("store"));
    succeed(Command::new("cp").arg("-r").arg(&from).arg(&to));
    fs::remove_dir_all(&from).unwrap();
    symlink(&to, from).unwrap();
    cluster = cluster.started().await;

    let curl = |call: &str, body: &str| {
        let mut curl = Command::new("curl");
        curl.args(["-sN", "--noproxy", "*", "-d", body, &format!("http://{}/v3/{call}", cluster.address(0))]);
        curl
    };
    let events = cluster.dir().join("events");
    let mut watch = curl("watch", r#"{"create_request": {"key": "cQ=="}}"#);
    let mut watch = watch.stdout(fs::File::create(&events).unwrap()).spawn().unwrap();
    eventually("it watches", async || fs::read_to_string(&events).unwrap().find("created")).await;
    let mut log = LogClient::connect(format!("http://{}", cluster.address(0))).await.unwrap();
    let mut streams = Vec::new();
    for request in [
        SubscribeRequest { prefix: "q".into(), ..Default::default() },
        SubscribeRequest { prefixes: vec!["q".into()], with_meta: true, ..Default::default() },
    ] {
        streams.push(log.subscribe(request).await.unwrap().into_inner());
    }

    disk.hold_reads(Duration::from_secs(4));
    fs::read_dir(&to).unwrap().for_each(|file| uncache(file.unwrap().path()));
    let compare = r#"{"compare": [{"key": "aw==", "target": "VALUE", "value": "b2xk"}],
        "success": [{"requestPut": {"key": "cQ==", "value": "bmV3"}}]}"#;
    succeed(&mut curl("kv/txn", compare));
    for mut stream in streams {
        while stream.message().await.unwrap().unwrap().entries.is_empty() {}
    }
    eventually("the watch has the put", async || fs::read_to_string(&events).unwrap().find("bmV3")).await;
    cluster.kill(&[0]);
    watch.wait().unwrap();
}
