//! Reads that fail, for a while or for good.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use nix::fcntl::{PosixFadviseAdvice::POSIX_FADV_DONTNEED, posix_fadvise};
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
