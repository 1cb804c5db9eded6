//! A copy of a data folder shows that it is one, and an original never seems to be.

use std::fs;
use std::path::Path;
use std::process::Command;

use quorumline_client::{Append, Consistency};

use crate::harness::{Cluster, eventually, refuse, succeed};

const IN_DOUBT: &str = "in doubt";

/// Copies a folder's files, over any that `to` has.
pub fn copy(from: &Path, to: &Path) {
    succeed(Command::new("cp").arg("-a").arg(from.join(".")).arg(to));
}

pub async fn put(cluster: &Cluster, index: usize, value: &'static str) {
    cluster.client_of(index).append(Append::new().put("key", value)).await.unwrap();
}

pub async fn get(cluster: &Cluster, index: usize) -> bytes::Bytes {
    cluster.client_of(index).get("key", Consistency::Linearizable).await.unwrap().entry.unwrap().value
}

pub async fn until_in_doubt(cluster: &Cluster, index: usize) {
    let status = eventually("it answers", async || cluster.status(index).await).await;
    assert!(status.obstacle.contains(IN_DOUBT), "{status:?}");
}

pub async fn expect_no_answer(cluster: &Cluster) {
    // A closed port would give the same exit code.
    for index in cluster.running() {
        eventually("it listens", async || cluster.status(index).await).await;
    }
    let output = cluster.command(["get", "key", "--timeout", "3s"]).output().unwrap();
    assert_eq!(output.status.code(), Some(5), "only \"unavailable\" is true: {output:?}");
}

/// Hazard: were the old folder to vote, it and the replica that missed the append would be a majority.
#[tokio::test(flavor = "multi_thread")]
async fn an_old_copy_cannot_help_to_forget_an_append_even_if_it_is_written_over_the_same_files() {
    let mut cluster = Cluster::start(3).await;
    put(&cluster, 0, "old").await;
    cluster.kill(&[1, 2]);
    let backup = cluster.folder(1).join("backup");
    copy(&cluster.data(1), &backup);
    cluster.spawn(1);
    put(&cluster, 0, "acknowledged").await;
    cluster.kill(&[0, 1]);

    copy(&backup, &cluster.data(1));
    [1, 2].into_iter().for_each(|index| cluster.spawn(index));
    expect_no_answer(&cluster).await;
    // The first start has renewed the anchor.
    cluster.kill(&[1]);
    cluster.spawn(1);
    until_in_doubt(&cluster, 1).await;
    cluster.kill(&[1]);
    refuse(&mut cluster.command_for("vouch", 1), "is old");
    cluster.spawn(1);

    cluster.spawn(0);
    cluster.until_ready(1).await;
    cluster.kill(&[0]);
    assert_eq!(get(&cluster, 1).await, "acknowledged");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_was_taken_while_the_replica_ran_shows_though_no_start_came_between() {
    let mut cluster = Cluster::start(3).await;
    let (wal, backup) = (cluster.data(1).join("wal"), cluster.folder(1).join("backup"));
    cluster.kill(&[2]);
    cluster.pause(1);
    copy(&wal, &backup);
    cluster.resume(1);
    put(&cluster, 0, "acknowledged").await;
    cluster.kill(&[0, 1]);
    copy(&backup, &wal);
    cluster.spawn(1);
    until_in_doubt(&cluster, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_volume_that_is_rolled_back_with_its_anchor_inside_shows_that_it_is_old() {
    let mut cluster = Cluster::start(3).await;
    let parts = [(cluster.data(1), "old-data"), (cluster.anchors(1), "old-anchors")]
        .map(|(part, name)| (part, cluster.folder(1).join(name)));
    cluster.kill(&[1, 2]);
    parts.iter().for_each(|(part, snapshot)| copy(part, snapshot));
    cluster.spawn(1);
    put(&cluster, 0, "acknowledged").await;
    cluster.kill(&[0, 1]);
    parts.iter().for_each(|(part, snapshot)| copy(snapshot, part));
    cluster.spawn(1);
    until_in_doubt(&cluster, 1).await;
}

/// A run by another user leaves the echo as it was. Here the echo is put back instead.
#[tokio::test(flavor = "multi_thread")]
async fn a_volume_that_is_put_back_after_a_run_that_left_no_echo_counts_as_rebooted() {
    let mut cluster =
        Cluster::found(3, &["init", "--open"]).with("consensus", "wait_for_all_voters", true).started().await;
    let owner = format!("{}-", cluster.status(1).await.unwrap().cluster);
    let echoes =
        fs::read_dir(format!("/dev/shm/quorumline-echoes-{}", rustix::process::geteuid().as_raw())).unwrap();
    let echoes = echoes.flatten().filter(|it| it.file_name().to_string_lossy().starts_with(&owner));
    let anchor = fs::read_dir(cluster.anchors(1)).unwrap().next().unwrap().unwrap().file_name();
    let echo = echoes
        .filter(|it| anchor.to_string_lossy().starts_with(&*it.file_name().to_string_lossy()))
        .last()
        .unwrap();
    let parts =
        [(cluster.data(1), "old-data"), (cluster.anchors(1), "old-anchors"), (echo.path(), "old-echo")]
            .map(|(part, name)| (part, cluster.folder(1).join(name)));
    cluster.kill(&[1, 2]);
    parts.iter().for_each(|(part, snapshot)| copy(part, snapshot));
    cluster.spawn(1);
    put(&cluster, 0, "acknowledged").await;
    cluster.kill(&[0, 1]);
    for (part, snapshot) in &parts {
        fs::remove_dir_all(part).unwrap();
        copy(snapshot, part);
    }
    [1, 2].into_iter().for_each(|index| cluster.spawn(index));
    expect_no_answer(&cluster).await;
    cluster.spawn(0);
    assert_eq!(get(&cluster, 2).await, "acknowledged");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_is_moved_by_copying_waits_for_an_operator_and_one_that_is_renamed_does_not() {
    let mut cluster = Cluster::start(3).await;
    put(&cluster, 0, "kept").await;
    cluster.kill(&[0, 1, 2]);
    for index in 0..3 {
        let elsewhere = cluster.folder(index).join("elsewhere");
        fs::rename(cluster.data(index), &elsewhere).unwrap();
        cluster.configure_data(index, &elsewhere);
    }
    cluster = cluster.started().await;
    assert!((0..3).all(|index| !cluster.log(index).contains(IN_DOUBT)));

    cluster.kill(&[0, 1, 2]);
    for index in 0..3 {
        copy(&cluster.folder(index).join("elsewhere"), &cluster.data(index));
        cluster.configure_data(index, &cluster.data(index));
        cluster.spawn(index);
        until_in_doubt(&cluster, index).await;
        let log = cluster.log(index);
        assert!(log.contains("`quorumline vouch --config") && log.contains("`quorumline restore`"));
    }
    expect_no_answer(&cluster).await;
    for index in [0, 1] {
        cluster.stop(index).await;
        cluster.vouch(index);
        cluster.spawn(index);
    }
    cluster.until_ready(2).await;
    assert_eq!(get(&cluster, 2).await, "kept");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_staging_copy_and_a_replica_that_was_away_do_not_replace_the_log() {
    let mut cluster = Cluster::start(3).await;
    put(&cluster, 0, "shared").await;
    cluster.kill(&[0, 1, 2]);
    let swap = |cluster: &Cluster, index, away: &str, next: &str| {
        fs::rename(cluster.data(index), cluster.folder(index).join(away)).unwrap();
        copy(&cluster.folder(index).join(next), &cluster.data(index));
        cluster.move_to_another_host(index);
    };
    for (value, away, next) in [("staging", "original", "original"), ("true", "staging", "original")] {
        for index in [0, 1] {
            swap(&cluster, index, away, next);
            cluster.vouch(index);
            cluster.spawn(index);
        }
        put(&cluster, 0, value).await;
        cluster.kill(&[0, 1]);
    }

    // The original was moved too. With this word, replica 2 would start with any peer, so only the anchor stands in the way.
    cluster.vouch(2);
    swap(&cluster, 1, "true", "staging");
    [1, 2].into_iter().for_each(|index| cluster.spawn(index));
    expect_no_answer(&cluster).await;
    cluster.spawn(0);
    assert_eq!(get(&cluster, 2).await, "true");
    assert_eq!(cluster.until_ended(1).await.code(), Some(65));
}

/// Hazard: these are the very files that ran in staging, with their own anchors.
#[tokio::test(flavor = "multi_thread")]
async fn a_vouched_volume_from_staging_and_a_replica_that_was_away_do_not_replace_the_log() {
    let mut cluster = Cluster::start(3).await;
    put(&cluster, 0, "shared").await;
    cluster.kill(&[0, 1, 2]);
    let [original, staging] =
        ["original", "staging"].map(|name| [0, 1].map(|index| cluster.folder(index).join(name)));
    // Staging has hosts of its own, or its start would retire the original.
    let run_in = |cluster: &Cluster, index: usize, data: &Path| {
        let anchors =
            if data == staging[index] { data.with_extension("anchors") } else { cluster.anchors(index) };
        cluster.configure_data(index, data);
        cluster.configure_path(index, "anchor_dir", &anchors);
    };
    for index in [0, 1] {
        fs::rename(cluster.data(index), &original[index]).unwrap();
        copy(&original[index], &staging[index]);
        run_in(&cluster, index, &staging[index]);
        cluster.vouch(index);
    }
    for (value, folders) in [("staging", &staging), ("true", &original)] {
        for index in [0, 1] {
            run_in(&cluster, index, &folders[index]);
            cluster.spawn(index);
        }
        put(&cluster, 0, value).await;
        if value == "staging" {
            // A disk that had only voted for the entry would have no log of its own, and be repaired as an old one.
            assert_eq!(get(&cluster, 1).await, value);
            cluster.stop(1).await;
            cluster.kill(&[0]);
        } else {
            cluster.kill(&[0, 1]);
        }
    }

    run_in(&cluster, 1, &staging[1]);
    [1, 2].into_iter().for_each(|index| cluster.spawn(index));
    expect_no_answer(&cluster).await;
    let says_why = async || cluster.log(2).contains("`quorumline vouch --config").then_some(());
    eventually("it says why", says_why).await;
    cluster.spawn(0);
    assert_eq!(get(&cluster, 2).await, "true");
    assert_eq!(cluster.until_ended(1).await.code(), Some(65));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_copy_cannot_help_to_forget_an_append_though_its_note_is_deleted() {
    let mut cluster = Cluster::start(3).await;
    put(&cluster, 0, "old").await;
    cluster.kill(&[1, 2]);
    let backup = cluster.folder(1).join("backup");
    copy(&cluster.data(1), &backup);
    delete_note(&backup);
    cluster.spawn(1);
    put(&cluster, 0, "acknowledged").await;
    cluster.kill(&[0, 1]);

    fs::remove_dir_all(cluster.data(1)).unwrap();
    fs::rename(backup, cluster.data(1)).unwrap();
    [1, 2].into_iter().for_each(|index| cluster.spawn(index));
    expect_no_answer(&cluster).await;
    until_in_doubt(&cluster, 1).await;

    cluster.spawn(0);
    cluster.until_ready(1).await;
    cluster.kill(&[0]);
    assert_eq!(get(&cluster, 1).await, "acknowledged");
}

/// Other tests rely on this, and could pass idly if their clones were in doubt.
#[tokio::test(flavor = "multi_thread")]
async fn a_clone_of_the_whole_machine_passes_for_a_reboot() {
    let mut cluster = Cluster::start(1).await;
    put(&cluster, 0, "kept").await;
    cluster.kill(&[0]);
    let clone = cluster.snapshot().started().await;
    assert_eq!(get(&clone, 0).await, "kept");
    assert!(!clone.log(0).contains(IN_DOUBT));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_founding_folder_that_is_deployed_again_does_not_found_the_cluster_again() {
    let mut cluster = Cluster::found(3, &["init", "--open"]).with("consensus", "start_grace_ms", 0);
    let founding = cluster.folder(1).join("founding");
    copy(&cluster.data(1), &founding);
    [0, 1].into_iter().for_each(|index| cluster.spawn(index));
    put(&cluster, 0, "acknowledged").await;
    cluster.kill(&[0, 1]);

    fs::remove_dir_all(cluster.data(1)).unwrap();
    fs::rename(founding, cluster.data(1)).unwrap();
    [1, 2].into_iter().for_each(|index| cluster.spawn(index));
    expect_no_answer(&cluster).await;
    cluster.spawn(0);
    assert_eq!(get(&cluster, 1).await, "acknowledged");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_is_rolled_back_whole_needs_an_operator_to_accept_the_loss_and_reuses_no_position() {
    let mut cluster = Cluster::start(3).await;
    put(&cluster, 0, "old").await;
    cluster.kill(&[0, 1, 2]);
    (0..3).for_each(|index| copy(&cluster.data(index), &cluster.folder(index).join("snapshot")));
    cluster = cluster.started().await;
    let lost = cluster.client().append(Append::new().put("key", "lost")).await.unwrap();
    cluster.kill(&[0, 1, 2]);
    for index in 0..3 {
        fs::remove_dir_all(cluster.data(index)).unwrap();
        fs::rename(cluster.folder(index).join("snapshot"), cluster.data(index)).unwrap();
        refuse(&mut cluster.command_for("vouch", index), "--accept-data-loss");
        cluster.spawn(index);
    }
    expect_no_answer(&cluster).await;

    cluster.kill(&[0, 1, 2]);
    for index in 0..3 {
        succeed(cluster.command_for("vouch", index).arg("--accept-data-loss"));
        cluster.spawn(index);
    }
    assert!(cluster.client().append(Append::new().put("other", "")).await.unwrap() > lost + 1_000_000);
    assert_eq!(get(&cluster, 2).await, "old");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_waits_for_nobody_and_a_reboot_for_all_voters_or_for_the_grace() {
    let mut cluster =
        Cluster::found(3, &["init", "--open"]).with("consensus", "wait_for_all_voters", true).started().await;
    // The append then needs both of the others, so each has synced its proof.
    cluster.kill(&[2]);
    put(&cluster, 0, "first").await;
    cluster.spawn(2);
    cluster.until_ready(2).await;
    cluster.kill(&[0, 1, 2]);
    [0, 1].into_iter().for_each(|index| cluster.spawn(index));
    put(&cluster, 0, "kept").await;

    cluster.kill(&[1]);
    cluster.reboot(1);
    cluster.spawn(1);
    expect_no_answer(&cluster).await;
    cluster.kill(&[1]);
    cluster.configure(1, "consensus", "wait_for_all_voters", false);
    cluster.spawn(1);
    assert_eq!(get(&cluster, 1).await, "kept");
    cluster.until_logged(1, "going on without all voters").await;
    cluster.until_ready(1).await;
    assert!(!cluster.log(1).contains(IN_DOUBT));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_runs_on_while_the_majority_is_moved_joins_the_new_history() {
    let mut cluster = Cluster::start(3).await;
    put(&cluster, 0, "before").await;
    cluster.kill(&[0, 1]);
    for index in [0, 1] {
        cluster.move_to_another_host(index);
        cluster.vouch(index);
        cluster.spawn(index);
    }
    assert_eq!(get(&cluster, 0).await, "before");
    put(&cluster, 0, "after").await;
    assert_eq!(get(&cluster, 2).await, "after");
    cluster.until_ready(2).await;
    cluster.kill(&[0]);
    put(&cluster, 2, "later").await;
}

fn delete_note(data: &Path) {
    fs::remove_file(data.join("wal/last-start")).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn no_doubt_follows_a_founding_by_copying_a_rejoin_or_an_upgrade_from_a_release_without_anchors() {
    let mut cluster = Cluster::found(3, &["init", "--open"]);
    for index in 0..3 {
        let made = cluster.folder(index).join("made");
        fs::rename(cluster.data(index), &made).unwrap();
        copy(&made, &cluster.data(index));
    }
    cluster = cluster.started().await;
    put(&cluster, 0, "kept").await;
    cluster.kill(&[2]);
    fs::remove_dir_all(cluster.data(2)).unwrap();
    succeed(&mut cluster.command_for("rejoin", 2));
    cluster.spawn(2);
    cluster.until_ready(2).await;
    cluster.kill(&[0, 1, 2]);
    cluster = cluster.started().await;
    cluster.kill(&[0, 1, 2]);
    for index in 0..3 {
        delete_note(&cluster.data(index));
        fs::remove_dir_all(cluster.anchors(index)).unwrap();
        // Such a release leaves no echo either.
        cluster.reboot(index);
    }
    cluster = cluster.started().await;
    assert_eq!(get(&cluster, 2).await, "kept");
    assert!((0..3).all(|index| !cluster.log(index).contains(IN_DOUBT)));
}
