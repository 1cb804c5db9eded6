//! The folders that a move leaves behind must not serve the log as it was.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use quorumline_client::{Append, Client, Config, Consistency};

use crate::copies::{copy, get, put, until_in_doubt};
use crate::harness::{Cluster, eventually, fresh_address, refuse, succeed};

const ALL: [usize; 3] = [0, 1, 2];

async fn stopped_cluster() -> Cluster {
    let mut cluster = Cluster::start(3).await;
    put(&cluster, 0, "before").await;
    cluster.kill(&ALL);
    cluster
}

/// Copies the first folder to another path, and makes that the replica's.
fn copy_to(cluster: &Cluster, index: usize, name: &str) -> PathBuf {
    let path = cluster.folder(index).join(name);
    copy(&cluster.data(index), &path);
    cluster.configure_data(index, &path);
    path
}

/// The same, on a host that keeps its anchors elsewhere.
fn copy_to_another_host(cluster: &Cluster, index: usize, name: &str) {
    let anchors = copy_to(cluster, index, name).with_extension("anchors");
    cluster.configure_path(index, "anchor_dir", &anchors);
}

fn go_back(cluster: &Cluster, index: usize) {
    cluster.configure_data(index, &cluster.data(index));
    cluster.configure_path(index, "anchor_dir", &cluster.anchors(index));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_source_of_a_move_within_one_host_no_longer_starts_and_keeps_its_entries() {
    let mut cluster = stopped_cluster().await;
    for index in ALL {
        copy_to(&cluster, index, "moved");
        succeed(&mut cluster.command_for("vouch", index));
    }
    cluster = cluster.started().await;
    put(&cluster, 0, "after").await;
    cluster.kill(&ALL);
    for index in ALL {
        go_back(&cluster, index);
        refuse(&mut cluster.command_for("serve", index), "was retired");
        refuse(&mut cluster.command_for("vouch", index), "--accept-data-loss");
    }

    // The copy was only for staging after all.
    ALL.iter().for_each(|index| _ = succeed(cluster.command_for("vouch", *index).arg("--accept-data-loss")));
    cluster = cluster.started().await;
    assert_eq!(get(&cluster, 0).await, "before");
    cluster.kill(&[0]);
    cluster.configure_data(0, &cluster.folder(0).join("moved"));
    refuse(&mut cluster.command_for("serve", 0), "was retired");
}

#[tokio::test(flavor = "multi_thread")]
async fn nobody_can_vouch_for_a_copy_whose_source_runs_or_has_run_on_this_host() {
    let mut cluster = Cluster::start(1).await;
    cluster.kill(&[0]);
    let copied = copy_to(&cluster, 0, "copy");
    go_back(&cluster, 0);
    cluster = cluster.started().await;
    put(&cluster, 0, "kept").await;
    cluster.configure_data(0, &copied);
    refuse(cluster.command_for("vouch", 0).arg("--accept-data-loss"), "is in use on this host");
    cluster.kill(&[0]);
    refuse(&mut cluster.command_for("vouch", 0), "is old");

    go_back(&cluster, 0);
    assert_eq!(get(&cluster.started().await, 0).await, "kept");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_does_not_start_if_its_source_has_run_since_the_vouch() {
    let mut cluster = Cluster::start(1).await;
    cluster.kill(&[0]);
    let copied = copy_to(&cluster, 0, "copy");
    cluster.vouch(0);
    go_back(&cluster, 0);
    cluster = cluster.started().await;
    put(&cluster, 0, "kept").await;
    cluster.configure_data(0, &copied);
    refuse(&mut cluster.command_for("serve", 0), "cannot open the peer port");
    cluster.kill(&[0]);
    refuse(&mut cluster.command_for("serve", 0), "has run on this host since");
    refuse(&mut cluster.command_for("vouch", 0), "is old");

    go_back(&cluster, 0);
    assert_eq!(get(&cluster.started().await, 0).await, "kept");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_source_that_was_retired_for_a_move_to_other_hosts_no_longer_starts() {
    let mut cluster = stopped_cluster().await;
    for index in ALL {
        succeed(&mut cluster.command_for("retire", index));
        copy_to_another_host(&cluster, index, "moved");
        refuse(&mut cluster.command_for("serve", index), "`quorumline vouch`");
        succeed(&mut cluster.command_for("vouch", index));
    }
    cluster = cluster.started().await;
    assert_eq!(get(&cluster, 0).await, "before");
    cluster.kill(&ALL);
    for index in ALL {
        go_back(&cluster, index);
        refuse(&mut cluster.command_for("serve", index), "was retired");
        refuse(&mut cluster.command_for("vouch", index), "--accept-data-loss");
    }
}

/// Starts the only replica, writes this value and stops. Returns a copy of its folder.
async fn copy_after(cluster: &mut Cluster, value: &'static str) -> PathBuf {
    cluster.spawn(0);
    put(cluster, 0, value).await;
    cluster.stop(0).await;
    let path = cluster.folder(0).join(value);
    copy(&cluster.data(0), &path);
    path
}

#[tokio::test(flavor = "multi_thread")]
async fn the_mark_of_retire_vouches_only_for_a_copy_that_has_both_parts_whole() {
    let mut cluster = Cluster::found(1, &["init", "--open"]);
    let first_pass = copy_after(&mut cluster, "early").await;
    copy_after(&mut cluster, "late").await;
    succeed(&mut cluster.command_for("retire", 0));
    for part in ["wal", "store"] {
        copy_to_another_host(&cluster, 0, &format!("old-{part}"));
        let stale = cluster.folder(0).join(format!("old-{part}/{part}"));
        fs::remove_dir_all(&stale).unwrap();
        copy(&first_pass.join(part), &stale);
        // Retiring the copy does not make it whole either.
        for _ in 0..2 {
            refuse(cluster.command_for("vouch", 0).arg("--source-lost"), "its copy is incomplete");
            succeed(&mut cluster.command_for("retire", 0));
        }
    }
    copy_to_another_host(&cluster, 0, "whole");
    succeed(&mut cluster.command_for("vouch", 0));
    assert_eq!(get(&cluster.started().await, 0).await, "late");
}

#[tokio::test(flavor = "multi_thread")]
async fn retire_vouches_neither_for_an_old_folder_nor_for_a_copy() {
    let mut cluster = Cluster::found(1, &["init", "--open"]);
    let snapshot = copy_after(&mut cluster, "early").await;
    copy_after(&mut cluster, "late").await;
    for part in ["wal", "store"] {
        fs::remove_dir_all(cluster.data(0).join(part)).unwrap();
        copy(&snapshot.join(part), &cluster.data(0).join(part));
    }
    succeed(&mut cluster.command_for("retire", 0));
    copy_to_another_host(&cluster, 0, "moved");
    refuse(cluster.command_for("vouch", 0).arg("--source-lost"), "is old");

    let cluster = stopped_cluster().await;
    cluster.move_to_another_host(0);
    succeed(&mut cluster.command_for("retire", 0));
    refuse(&mut cluster.command_for("vouch", 0), "--source-lost");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_whose_anchor_was_not_lasting_is_no_clean_move() {
    let mut cluster = Cluster::found(1, &["init", "--open"]);
    let in_memory = tempfile::tempdir_in("/dev/shm").unwrap();
    cluster.configure_path(0, "anchor_dir", in_memory.path());
    copy_after(&mut cluster, "early").await;
    copy_to_another_host(&cluster, 0, "moved");
    for _ in 0..2 {
        refuse(&mut cluster.command_for("vouch", 0), "--source-lost");
    }
}

/// The limit of the fault model: the old hosts hold the same bytes as after a restart.
#[tokio::test(flavor = "multi_thread")]
async fn a_source_on_other_hosts_that_nobody_has_retired_serves_only_those_who_have_not_seen_the_move() {
    let mut cluster = stopped_cluster().await;
    for index in ALL {
        copy_to_another_host(&cluster, index, "moved");
        cluster.vouch(index);
    }
    cluster = cluster.started().await;
    let client =
        Client::new(Config { patience: Some(Duration::from_secs(10)), ..cluster.client_config() }).unwrap();
    client.append(Append::new().put("key", "after")).await.unwrap();
    cluster.kill(&ALL);
    ALL.into_iter().for_each(|index| go_back(&cluster, index));
    cluster = cluster.started().await;

    assert_eq!(get(&cluster, 0).await, "before");
    let read = client.get("key", Consistency::Linearizable).await.unwrap_err().to_string();
    let append = client.append(Append::new().put("key", "astray")).await.unwrap_err().to_string();
    assert!(read.contains("not done: this replica is behind the session's position"), "{read}");
    assert!(append.contains("another history"), "{append}");
    assert_eq!(get(&cluster, 0).await, "before");
}

/// Neither the folder that `init` wrote nor one that release 0.1.0 ran has a note of its last start.
#[tokio::test(flavor = "multi_thread")]
async fn a_copy_from_before_the_first_anchored_start_is_old_at_any_path() {
    for stamp in [None, Some("wal/born-1")] {
        let mut cluster = Cluster::found(1, &["init", "--open"]);
        let early = copy_to(&cluster, 0, "early");
        stamp.inspect(|name| fs::write(early.join(name), "").unwrap());
        go_back(&cluster, 0);
        cluster = cluster.started().await;
        put(&cluster, 0, "kept").await;
        cluster.kill(&[0]);

        cluster.configure_data(0, &early);
        refuse(&mut cluster.command_for("vouch", 0), "is old");
        cluster.spawn(0);
        until_in_doubt(&cluster, 0).await;
        cluster.kill(&[0]);
        refuse(&mut cluster.command_for("vouch", 0), "is old");
        go_back(&cluster, 0);
        assert_eq!(get(&cluster.started().await, 0).await, "kept");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nobody_can_vouch_by_a_clock_that_is_behind_the_log() {
    const AHEAD: u64 = 4_000_000_000_000_000;
    let mut cluster = Cluster::start(1).await;
    cluster.stop(0).await;
    succeed(cluster.command_for("vouch", 0).args(["--first-position", &AHEAD.to_string()]));
    cluster = cluster.started().await;
    assert_eq!(cluster.client().append(Append::new().put("key", "value")).await, Ok(AHEAD));
    cluster.stop(0).await;
    refuse(&mut cluster.command_for("vouch", 0), "Set the clock");
    refuse(cluster.command_for("vouch", 0).args(["--first-position", "9"]), "must leave a gap");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_is_moved_to_other_addresses_finds_them_in_its_configurations() {
    let cluster = stopped_cluster().await;
    let addresses = ALL.map(|_| fresh_address());
    for index in ALL {
        copy_to_another_host(&cluster, index, "moved");
        let mut config: toml::Table = fs::read_to_string(cluster.config(index)).unwrap().parse().unwrap();
        ALL.iter().for_each(|it| config["members"][*it]["peer_address"] = addresses[*it].as_str().into());
        fs::write(cluster.config(index), config.to_string()).unwrap();
        cluster.vouch(index);
    }
    assert_eq!(get(&cluster.started().await, 0).await, "before");
}

fn start_moved(cluster: &mut Cluster, index: usize) {
    copy_to_another_host(cluster, index, "moved");
    cluster.vouch(index);
    cluster.spawn(index);
}

/// The second is stopped while the first has given up its vote, and has much to fetch before it gets another.
async fn amid_two_moves() -> Cluster {
    let mut cluster = Cluster::start(3).await;
    put(&cluster, 0, "before").await;
    cluster.stop(0).await;
    let client = cluster.client_of(1);
    for key in 0..100 {
        client.append(Append::new().put(key.to_string(), vec![0; 1_000_000])).await.unwrap();
    }
    start_moved(&mut cluster, 0);
    let has_given_up = async || cluster.status(0).await.filter(|status| !status.obstacle.contains("vouch"));
    eventually("the first gives up its vouch", has_given_up).await;
    cluster.kill(&[1]);
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_is_told_to_stop_does_so_although_it_joins_a_move_meanwhile() {
    let mut cluster = amid_two_moves().await;
    let mut open = std::net::TcpStream::connect(cluster.address(2)).unwrap();
    let head =
        "PUT /v1/keys/open HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\nExpect: 100-continue\r\n\r\n";
    std::io::Write::write_all(&mut open, head.as_bytes()).unwrap();
    open.peek(&mut [0]).unwrap();
    cluster.signal(2, nix::sys::signal::Signal::SIGTERM);
    start_moved(&mut cluster, 1);
    assert!(cluster.until_ended(2).await.success());
}

#[tokio::test(flavor = "multi_thread")]
async fn two_of_three_replicas_may_be_moved_at_times_that_overlap() {
    let mut cluster = amid_two_moves().await;
    start_moved(&mut cluster, 1);
    for index in ALL {
        cluster.until_ready(index).await;
    }
    assert_eq!(get(&cluster, 2).await, "before");
    put(&cluster, 2, "after").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_one_moved_peer_needs_asks_for_a_vouch_although_it_hears_an_empty_one() {
    let mut cluster = Cluster::start(3).await;
    put(&cluster, 2, "before").await;
    cluster.kill(&[0, 1]);
    fs::remove_dir_all(cluster.data(0)).unwrap();
    succeed(&mut cluster.command_for("rejoin", 0));
    cluster.spawn(0);
    let is_heard = async || cluster.status(0).await.filter(|status| status.position > 0);
    eventually("the empty one has caught up", is_heard).await;
    copy_to_another_host(&cluster, 1, "moved");
    cluster.vouch(1);
    cluster.spawn(1);
    let asks = async || cluster.status(2).await.filter(|status| status.obstacle.contains("quorumline vouch"));
    eventually("the one that stayed names the step", asks).await;
    cluster.stop(2).await;
    cluster.vouch(2);
    cluster.spawn(2);
    cluster.until_ready(2).await;
    assert_eq!(get(&cluster, 2).await, "before");
}
