//! Disks that lose whatever was not synced, or that refuse even to overwrite.

use std::fs;
use std::os::unix::fs::{FileExt, symlink};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use quorumline_client::{Append, Consistency::Linearizable, Consistency::Stale};
use quorumline_lab::disk::Disk;
use tokio::time::timeout;

use crate::follower::Follower;
use crate::harness::{Cluster, eventually, quorumline, succeed};

/// Moves a replica's whole folder to a disk of its own, as an operator would. `cp` syncs nothing.
fn move_to_disk(cluster: &Cluster, index: usize) -> Disk {
    let mount = cluster.dir().join(format!("disk{index}"));
    let disk = Disk::mount(&cluster.dir().join("backing"), &mount).unwrap();
    let (from, to) = (cluster.folder(index), mount.join("srv/replica"));
    fs::create_dir(mount.join("srv")).unwrap();
    succeed(Command::new("cp").arg("-r").arg(&from).arg(&to));
    fs::remove_dir_all(&from).unwrap();
    symlink(to, from).unwrap();
    disk
}

#[tokio::test(flavor = "multi_thread")]
async fn a_power_loss_just_after_every_folder_was_copied_into_place_loses_nothing() {
    for is_move in [false, true] {
        let mut cluster = Cluster::found(3, &["init", "--open"]);
        let mut keys = vec!["later"];
        if is_move {
            cluster = cluster.started().await;
            cluster.client().append(Append::new().put("earlier", "value")).await.unwrap();
            keys.push("earlier");
            for index in 0..3 {
                cluster.stop(index).await;
            }
        }
        let disks = [0, 1, 2].map(|index| move_to_disk(&cluster, index));
        (0..3).filter(|_| is_move).for_each(|index| cluster.vouch(index));
        let mut cluster = cluster.started().await;
        cluster.client().append(Append::new().put("later", "value")).await.unwrap();

        cluster.kill(&[0, 1, 2]);
        disks.iter().zip(0..).for_each(|(disk, seed)| disk.power_loss(seed).unwrap());
        assert!((0..3).all(|index| cluster.data(index).join("identity").exists()), "a folder is gone");
        let mut cluster = cluster.started().await;
        for key in keys {
            assert!(cluster.client().get(key, Linearizable).await.unwrap().entry.is_some(), "{key}");
        }
        cluster.kill(&[0, 1, 2]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn certificates_that_a_follower_has_taken_up_outlast_a_power_loss() {
    let cluster = Cluster::found(1, &["init"]).started().await;
    let [mut follower, renewed] =
        ["edge", "renewed"].map(|name| Follower::plan(&cluster, name, &cluster.addresses(), &[]));
    let (first, log) = (follower.folder.clone(), follower.folder.join("log"));
    for (seed, renews) in [(0, false), (1, true)] {
        let mount = cluster.dir().join(format!("disk{seed}"));
        let disk = Disk::mount(&cluster.dir().join("backing"), &mount).unwrap();
        let names = ["authority.pem", "service.pem", "service.key", "server.pem", "server.key"];
        let copy_in = |from: &Path| {
            names.map(|name| fs::write(mount.join(name), fs::read(from.join(name)).unwrap()).unwrap())
        };
        let contents = || names.map(|name| fs::read(mount.join(name)).ok());
        let logs = async |line| {
            eventually(line, async || fs::read_to_string(&log).ok()?.contains(line).then_some(())).await
        };
        copy_in(&first);
        follower.arguments[0] = format!("--credentials={}", mount.display());
        fs::write(&log, "").unwrap();
        follower.spawn();
        logs("started").await;
        if renews {
            copy_in(&renewed.folder);
            logs("reloaded the service certificates").await;
            logs("reloaded the client port's certificates").await;
        }
        let in_use = contents();
        follower.kill();
        disk.power_loss(seed).unwrap();
        assert!(contents() == in_use, "they are lost");
    }
}

/// Runs a command that writes `file` on a new disk, where `mkdir` has just made a folder. Then it cuts the power.
fn assert_outlasts_a_power_loss(cluster: &Cluster, mut command: Command, file: &str) {
    for seed in 0..4 {
        let mount = cluster.dir().join(format!("{}-{seed}", file.replace('/', "-")));
        let disk = Disk::mount(&cluster.dir().join("backing"), &mount).unwrap();
        fs::create_dir(mount.join("new")).unwrap();
        succeed(command.current_dir(&mount));
        let written = fs::read(mount.join(file)).unwrap();
        disk.power_loss(seed).unwrap();
        assert!(fs::read(mount.join(file)).is_ok_and(|kept| kept == written), "{file} is lost");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_authority_that_init_has_written_outlasts_a_power_loss() {
    let init = quorumline(["init", "--out", "new/cluster", "--member", "a=127.0.0.1:1,127.0.0.1:1"]);
    assert_outlasts_a_power_loss(&Cluster::found(1, &["init"]), init, "new/cluster/authority/authority.key");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_was_saved_in_a_new_folder_outlasts_a_power_loss() {
    let cluster = Cluster::start(1).await;
    assert_outlasts_a_power_loss(&cluster, cluster.command(["backup", "new/backup"]), "new/backup");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_whose_disk_refuses_every_write_serves_stale_reads_also_after_a_restart() {
    let cluster = Cluster::found(3, &["init", "--open"]);
    let disk = move_to_disk(&cluster, 0);
    let mut cluster = cluster.started().await;
    let (alone, others) = (cluster.client_of(0), cluster.client_of(1));
    alone.append(Append::new().put("key", "value")).await.unwrap();
    cluster.until_applied().await;
    cluster.stop(0).await;

    disk.set_refusing(true);
    // Its log is on that disk too.
    let mut serve = cluster.command_for("serve", 0);
    cluster.spawn_by(0, |_| serve.stderr(Stdio::null()).spawn().unwrap());
    eventually("it serves a stale read", async || alone.get("key", Stale).await.ok()?.entry).await;
    others.append(Append::new().put("other", "value")).await.unwrap();
    eventually("it says why", async || {
        cluster.status(0).await.filter(|it| it.obstacle == "out of disk space")
    })
    .await;

    disk.set_refusing(false);
    cluster.until_ready(0).await;
    cluster.kill(&[2]);
    others.append(Append::new().put("last", "value")).await.unwrap();
    cluster.kill(&[0, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_cannot_mark_its_last_votes_serves_stale_reads_and_votes_when_it_can() {
    let cluster = Cluster::found(3, &["init", "--open"]);
    let disk = move_to_disk(&cluster, 0);
    let segment = cluster.data(0).join(format!("wal/wal-{:020}", 0));
    let as_founded = fs::read(&segment).unwrap();
    let mut cluster = cluster.started().await;
    cluster.client_of(0).append(Append::new().put("key", "value")).await.unwrap();
    cluster.until_applied().await;
    cluster.stop(0).await;
    // With its first marks back, every later record lies beyond them, as after a crash between a group's two syncs.
    fs::OpenOptions::new().write(true).open(&segment).unwrap().write_all_at(&as_founded, 0).unwrap();

    disk.set_refusing(true);
    let mut serve = cluster.command_for("serve", 0);
    cluster.spawn_by(0, |_| serve.stderr(Stdio::null()).spawn().unwrap());
    let alone = cluster.client_of(0);
    eventually("it serves a stale read", async || alone.get("key", Stale).await.ok()?.entry).await;
    assert!(!eventually("it gives its status", async || cluster.status(0).await).await.voting);
    cluster.pause(2);
    let peer = cluster.client_of(1);
    let sent = timeout(Duration::from_secs(3), peer.append(Append::new().put("early", "value"))).await;
    assert!(!matches!(sent, Ok(Ok(_))), "its vote has made a majority");
    cluster.resume(2);

    disk.set_refusing(false);
    cluster.until_ready(0).await;
    cluster.kill(&[2]);
    cluster.client_of(1).append(Append::new().put("last", "value")).await.unwrap();
    cluster.kill(&[0, 1]);
}
