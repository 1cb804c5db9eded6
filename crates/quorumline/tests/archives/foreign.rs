//! `restore --succeed` refuses a backup or a survivor that is not of the cluster as it last ran.

use std::fs;

use quorumline_client::{Append, Consistency};

use crate::archive::Archive;
use crate::harness::{Cluster, quorumline, refuse, succeed};

async fn put(cluster: &Cluster, keys: &[&str]) {
    for key in keys {
        cluster.client().append(Append::new().put(*key, "")).await.unwrap();
    }
    cluster.until_applied().await;
}

fn back_up(cluster: &Cluster, name: &str) -> String {
    let file = cluster.dir().join(name).to_str().unwrap().to_owned();
    succeed(&mut cluster.command(["backup", "--plain", &file]));
    file
}

/// The same file as an earlier release would have ended it.
fn unnamed(file: &str) -> String {
    let (bytes, copy) = (fs::read(file).unwrap(), format!("{file}.unnamed"));
    let end = bytes.windows(8).rposition(|it| it == b"QLORIGIN").unwrap_or(bytes.len());
    fs::write(&copy, &bytes[..end]).unwrap();
    copy
}

fn refuse_to_succeed(old: &Cluster, arguments: &[&str], expected: &str) {
    let out = old.dir().join("new");
    let mut restore = old.succeeding(quorumline(["restore", "--member", "r0=127.0.0.1:1,127.0.0.1:1"]));
    refuse(restore.args(arguments).arg("--out").arg(&out), expected);
    assert_eq!(fs::read_dir(&out).into_iter().flatten().count(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_founds_a_successor_only_if_it_names_the_cluster_or_a_survivor_has_its_log() {
    let (mut old, other) = tokio::join!(Cluster::start(3), Cluster::start(1));
    put(&other, &["a"]).await;
    let shorter = back_up(&other, "shorter");
    put(&other, &["b", "c", "d"]).await;
    let longer = back_up(&other, "longer");
    put(&old, &["a", "b"]).await;
    old.stop(0).await;
    put(&old, &["only in the file"]).await;
    let own = unnamed(&back_up(&old, "own"));
    old.kill(&[1, 2]);
    old.spawn(0);
    let survivors = old.survivors().await;
    for file in [&shorter, &longer] {
        refuse_to_succeed(&old, &[file, "--no-survivors"], "it belongs to quorumline-");
        refuse_to_succeed(&old, &[file, &survivors, "--unverified"], "it belongs to quorumline-");
        refuse_to_succeed(&old, &[&unnamed(file), &survivors, "--unverified"], "have different logs");
    }
    refuse_to_succeed(&old, &[&own, "--no-survivors"], "does not name its cluster");
    let empty = old.dir().join("empty");
    fs::create_dir(&empty).unwrap();
    refuse_to_succeed(&old, &[empty.to_str().unwrap(), &survivors, "--unverified"], "it has no snapshot");

    let restore = old.succeeding(quorumline(["restore", &own, &survivors, "--unverified"]));
    let new = Cluster::found_by(1, restore).started().await;
    assert!(new.client().get("only in the file", Consistency::Linearizable).await.unwrap().entry.is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_backups_and_survivors_of_a_clone_are_refused_although_it_has_the_clusters_name() {
    let mut old = Cluster::start(2).await;
    put(&old, &["shared"]).await;
    for index in 0..2 {
        old.stop(index).await;
    }
    let (vouched, imaged) = (old.snapshot(), old.snapshot());
    (0..2).for_each(|index| vouched.vouch(index));
    let (mut old, vouched, imaged) = tokio::join!(old.started(), vouched.started(), imaged.started());
    put(&old, &["production"]).await;
    let own = Archive::in_folder(&old);
    own.follow(&old, &[]).until_complete(&old).await;
    old.kill(&[1]);
    let survivors = old.survivors().await;
    for (mut clone, expected) in [(vouched, "are not of one history"), (imaged, "have different logs")] {
        put(&clone, &["staging", "further"]).await;
        let (file, archive) = (back_up(&clone, "backup"), Archive::in_folder(&clone));
        archive.follow(&clone, &[]).until_complete(&clone).await;
        refuse_to_succeed(&old, &[&file, &survivors], expected);
        refuse(&mut old.succeeding(archive.restore_command(&old.dir().join("new"), &[&survivors])), expected);
        clone.kill(&[1]);
        let theirs = clone.survivors().await;
        refuse_to_succeed(&old, &[&survivors, &theirs], expected);
        refuse(
            &mut old.succeeding(own.restore_command(&old.dir().join("new"), &[&theirs])),
            "have different logs",
        );
    }
    old.spawn(1);
    put(&old, &["it has stopped nobody"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_survivor_of_a_cluster_that_was_succeeded_is_refused_and_its_backup_does_no_harm() {
    let mut first = Cluster::start(2).await;
    put(&first, &["kept"]).await;
    let earlier = back_up(&first, "earlier");
    put(&first, &["given up"]).await;
    let later = back_up(&first, "later");
    first.kill(&[1]);
    let restore = first.succeeding(quorumline(["restore", &earlier, "--no-survivors"]));
    let mut second = Cluster::found_by(2, restore).started().await;
    second.kill(&[1]);
    let (outdated, survivors) = (first.survivors().await, second.survivors().await);
    refuse_to_succeed(&second, &[&outdated], "has succeeded");
    refuse_to_succeed(&first, &[&outdated, &survivors], "has succeeded");
    let third =
        Cluster::found_by(1, second.succeeding(quorumline(["restore", &later, &survivors]))).started().await;
    let keys = third.client().list("", Consistency::Linearizable).await.unwrap().entries;
    assert_eq!(Vec::from_iter(keys.iter().map(|it| &it.key)), ["kept"]);
}
