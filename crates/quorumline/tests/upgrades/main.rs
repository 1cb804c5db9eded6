//! Upgrades of real processes, to a made-up next release that changes the wire, the commands and the files.

#[allow(dead_code)]
#[path = "../followers/process.rs"]
mod follower;
#[path = "../harness/mod.rs"]
mod harness;
mod last_release;
mod moves;
mod old_entries;
mod retention;
mod version_4;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use quorumline_client::{Append, Consistency};
use quorumline_lab::system::quorumline::build_next_release;

use crate::follower::Follower;
use crate::harness::{BINARY, Cluster, Load, eventually, quorumline, refuse, succeed};

const RELEASE: &str = env!("CARGO_PKG_VERSION");
const TOO_OLD: &str = "the cluster version is 6, and this binary";

/// The same command, for the next release's binary.
fn next(command: Command) -> Command {
    static NEXT: LazyLock<PathBuf> = LazyLock::new(|| build_next_release(BINARY.as_ref()).unwrap());
    for_binary(&NEXT, &command)
}

fn for_binary(binary: &Path, command: &Command) -> Command {
    let mut other = Command::new(binary);
    other.args(command.get_args()).envs(harness::variables(command));
    other
}

fn spawn_next(cluster: &mut Cluster, index: usize) {
    cluster.spawn_as(index, next(cluster.command_for("serve", index)));
}

async fn restart(cluster: &mut Cluster, index: usize, spawn: fn(&mut Cluster, usize)) {
    cluster.stop(index).await;
    spawn(cluster, index);
    cluster.until_ready(index).await;
}

/// Founded by this release, and running the next.
async fn upgraded(size: usize) -> Cluster {
    let mut cluster = Cluster::found(size, &["init", "--open"]).with_peer_ports();
    (0..size).for_each(|index| spawn_next(&mut cluster, index));
    for index in 0..size {
        cluster.until_ready(index).await;
    }
    cluster
}

fn raise(cluster: &Cluster) -> Command {
    cluster.command(["raise-version", "6"])
}

fn metrics(address: &str) -> String {
    succeed(Command::new("curl").args(["--silent", "--noproxy", "*", &format!("http://{address}/metrics")]))
}

fn files_in(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_rolls_up_and_back_under_load_and_is_raised_only_once_every_member_supports_it() {
    let mut cluster = Cluster::start(3).await;
    let load = Load::start(&cluster);
    let understands_its_peers = |cluster: &Cluster, index| {
        assert!(metrics(cluster.address(index)).contains("\nquorumline_messages_malformed_total 0\n"));
    };
    for index in 0..3 {
        understands_its_peers(&cluster, index);
        restart(&mut cluster, index, spawn_next).await;
        load.advance(200).await;
    }
    // A kill leaves the next release's WAL for the old one to replay.
    for index in 0..3 {
        cluster.kill(&[index]);
        cluster.spawn(index);
        cluster.until_ready(index).await;
        load.advance(200).await;
    }
    for index in 0..2 {
        restart(&mut cluster, index, spawn_next).await;
    }
    let names_only_r2 =
        format!("support cluster version 6; r2 runs {RELEASE}, which supports cluster versions 4 to 5");
    refuse(&mut raise(&cluster), &names_only_r2);
    restart(&mut cluster, 2, spawn_next).await;
    let advises = async || succeed(&mut cluster.command(["status"])).find("`quorumline raise-version 6`");
    eventually("`status` says that the version can be raised", advises).await;
    cluster.stop(1).await;
    cluster.until_missed(1).await;
    refuse(&mut raise(&cluster), "r1 is silent");
    spawn_next(&mut cluster, 1);
    cluster.until_ready(1).await;

    for _ in 0..2 {
        succeed(&mut raise(&cluster));
    }
    refuse(&mut cluster.command(["raise-version", "5"]), "cannot be lowered");
    load.advance(3000).await;
    (0..3).for_each(|index| understands_its_peers(&cluster, index));
    cluster.kill(&[0, 1, 2]);
    (0..3).for_each(|index| spawn_next(&mut cluster, index));
    load.advance(200).await;
    load.finish().await.verify(&cluster).await;
    assert_eq!(cluster.status(0).await.unwrap().cluster_version, 6);
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_of_two_releases_repair_each_other() {
    let mut cluster = Cluster::found(3, &["init", "--open"]).forgetful().started().await;
    let load = Load::start(&cluster);
    load.advance(1500).await;
    let repair = async |cluster: &mut Cluster, index, spawn: fn(&mut Cluster, usize)| {
        cluster.kill(&[index]);
        fs::remove_dir_all(cluster.data(index)).unwrap();
        // Even a folder that the next release has prepared must do for the old one.
        succeed(&mut next(cluster.command_for("rejoin", index)));
        spawn(cluster, index);
        cluster.until_ready(index).await;
    };
    repair(&mut cluster, 0, spawn_next).await;
    restart(&mut cluster, 1, spawn_next).await;
    repair(&mut cluster, 2, Cluster::spawn).await;
    restart(&mut cluster, 0, Cluster::spawn).await;
    load.finish().await.verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_release_that_is_too_old_refuses_a_raised_folder_or_cluster_and_loses_nothing() {
    let mut cluster = upgraded(3).await;
    let load = Load::start(&cluster);
    succeed(&mut raise(&cluster));
    load.advance(200).await;
    let acknowledged = load.finish().await;
    acknowledged.verify(&cluster).await;

    cluster.stop(0).await;
    let store = files_in(&cluster.data(0).join("store"));
    refuse(&mut cluster.command_for("serve", 0), TOO_OLD);
    assert!(files_in(&cluster.data(0).join("store")) == store, "the old release has changed the store");
    // With another replica down, it can only serve if it still has its vote.
    cluster.stop(1).await;
    spawn_next(&mut cluster, 0);
    cluster.until_ready(0).await;

    // An empty folder says nothing of the cluster version, so here it is the peers that refuse.
    fs::remove_dir_all(cluster.data(1)).unwrap();
    succeed(&mut cluster.command_for("rejoin", 1));
    refuse(&mut cluster.command_for("serve", 1), &format!("a peer has turned this replica away: {TOO_OLD}"));
    cluster.until_logged(0, "the release is too old for cluster version 6").await;
    spawn_next(&mut cluster, 1);
    cluster.until_ready(1).await;
    acknowledged.verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn followers_roll_in_any_order_and_one_that_a_raise_leaves_behind_keeps_its_copy() {
    let cluster = upgraded(1).await;
    let mut hub = Follower::plan(&cluster, "hub", &cluster.addresses(), &[]);
    hub.spawn_as(next(hub.command()));
    let mut edge = Follower::start(&cluster, "edge", &hub.as_source(), &[]);
    let write_and_read = async |edge: &Follower, value: &'static str| {
        edge.client().append(Append::new().put("key", value)).await.unwrap();
        let found = edge.client().get("key", Consistency::Linearizable).await.unwrap();
        assert_eq!(found.entry.unwrap().value, value);
    };
    write_and_read(&edge, "through a newer hub").await;
    edge.until_status("two releases agree on QUIC", |status| status["transport"] == "quic").await;
    hub.stop();
    hub.spawn();
    write_and_read(&edge, "before the raise").await;
    hub.stop();
    hub.spawn_as(next(hub.command()));

    succeed(&mut raise(&cluster));
    cluster.client().append(Append::new().put("key", "after the raise")).await.unwrap();
    let is_refusing =
        |status: &serde_json::Value| status["obstacle"] == "too old a release for the cluster version";
    edge.until_status("the old follower says why it has stopped", is_refusing).await;
    assert!(edge.log().contains(TOO_OLD));
    let stale = edge.client().get("key", Consistency::Stale).await.unwrap();
    assert_eq!(stale.entry.unwrap().value, "before the raise");

    edge.stop();
    edge.spawn_as(next(edge.command()));
    write_and_read(&edge, "upgraded").await;
    edge.until_status("its files are at the new version", |status| status["cluster_version"] == 6).await;
    assert!(metrics(&edge.address).contains("\nquorumline_follower_cluster_version 6\n"));
    edge.stop();
    refuse(&mut edge.command(), TOO_OLD);
}

#[tokio::test]
async fn the_version_flag_the_status_and_the_metrics_name_the_release_and_the_cluster_version() {
    assert_eq!(
        succeed(&mut quorumline(["--version"])),
        format!("quorumline {RELEASE} (cluster versions 4 to 5)\n")
    );
    let of_next = succeed(&mut next(quorumline(["--version"])));
    assert_eq!(of_next, format!("quorumline {RELEASE}+next (cluster versions 4 to 6)\n"));

    let cluster = Cluster::start(1).await;
    let status = async || {
        Some(succeed(&mut cluster.command(["status"]))).filter(|it| it.trim_end().ends_with(RELEASE))
    };
    let status = eventually("the member's row has its release", status).await;
    assert!(status.contains(&format!("\nrelease   {RELEASE}, at cluster version 5\n")), "{status}");
    let metrics = metrics(cluster.address(0));
    assert!(metrics.contains(&format!("\nquorumline_build_info{{release=\"{RELEASE}\"}} 1\n")), "{metrics}");
    assert!(metrics.contains("\nquorumline_cluster_version 5\n"));
    for version in ["6", "4294967295"] {
        refuse(&mut cluster.command(["raise-version", version]), "r0 runs");
    }
}

#[test]
fn a_new_cluster_begins_at_the_newest_version_of_the_release_that_founds_it() {
    let (folder, address) =
        (tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap(), harness::fresh_address());
    let member = format!("r0={address},{address}");
    succeed(next(quorumline(["init", "--open", "--member", &member, "--out"])).arg(folder.path()));
    refuse(quorumline(["serve", "--config"]).arg(folder.path().join("r0/config.toml")), TOO_OLD);
}

#[tokio::test]
async fn only_an_admin_may_raise_the_version() {
    let cluster = Cluster::start_secure(1).await;
    let credentials = cluster.dir().join("app");
    succeed(quorumline(["certify", "app", "--cluster"]).arg(cluster.dir()).arg("--out").arg(&credentials));
    refuse(raise(&cluster).env("QUORUMLINE_CREDENTIALS", credentials), "admin");
}
