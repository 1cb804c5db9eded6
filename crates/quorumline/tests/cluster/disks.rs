//! A replica whose disk is empty, old, damaged, full or failing, comes back right.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use quorumline_client::{Append, Consistency, Range};
use quorumline_lab::disk::Gate;
use quorumline_store::{MANIFEST_NAME, is_numbered_file};

use crate::harness::{BINARY, Cluster, Load, eventually, quorumline, refuse, succeed};
use crate::members::admit;

const SET_ASIDE: &str = "setting damaged data aside";

fn largest_file(folder: &Path) -> PathBuf {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.max_by_key(|path| path.metadata().map_or(0, |metadata| metadata.len())).unwrap()
}

/// Flips a bit every 500 bytes, in place.
fn rot(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    bytes.iter_mut().skip(20).step_by(500).for_each(|byte| *byte ^= 4);
    std::io::Write::write_all(&mut fs::File::options().write(true).open(path).unwrap(), &bytes).unwrap();
}

/// Shows that `returned` vote again, by leaving no majority without them.
async fn depend_on(cluster: &mut Cluster, load: Load, returned: &[usize]) {
    for &index in returned {
        cluster.until_ready(index).await;
    }
    let others: Vec<_> = cluster.running().filter(|index| !returned.contains(index)).collect();
    cluster.kill(&others[..cluster.size() / 2]);
    load.advance(200).await;
    load.finish().await.verify(cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stranded_append_does_not_reappear_after_its_retry_was_trimmed() {
    let mut cluster = Cluster::found(3, &["init", "--open"]).forgetful().started().await;
    let (first, second) = (cluster.client_of(0), cluster.client_of(1));
    let append = Append::new().value("once").with_id(first.request_id().await.unwrap());
    cluster.kill(&[1, 2]);
    let stranded = tokio::spawn({
        let append = append.clone();
        async move { first.append(append).await }
    });
    eventually("it is in the lane", async || {
        let wal = fs::read(largest_file(&cluster.data(0).join("wal"))).ok()?;
        wal.windows(4).position(|bytes| bytes == b"once")
    })
    .await;
    cluster.pause(0);

    cluster.spawn(1);
    cluster.spawn(2);
    assert_eq!(second.append(append).await.unwrap(), 1);
    let end = eventually("the retry is trimmed", async || {
        let end = second.append(Append::new().value(vec![0; 50_000])).await.unwrap();
        cluster.status(1).await.filter(|status| status.first_position > 1).map(|_| end)
    })
    .await;

    cluster.resume(0);
    assert_eq!(stranded.await.unwrap().unwrap(), 1);
    // This follows the stranded copy in its lane, so the copy has been applied, and took no position.
    assert_eq!(cluster.client_of(0).append(Append::new().value("next")).await.unwrap(), end + 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn three_of_seven_disks_can_be_empty_old_and_damaged_at_once() {
    let (empty, old, damaged) = (0, 1, 2);
    let mut cluster = Cluster::start(7).await;
    let load = Load::start(&cluster);
    load.advance(300).await;
    let copy = cluster.folder(old).join("copy");
    cluster.kill(&[old]);
    succeed(Command::new("cp").arg("-r").arg(cluster.data(old)).arg(&copy));
    cluster.spawn(old);
    cluster.until_ready(old).await;
    load.advance(1000).await;

    cluster.kill(&[empty, old, damaged]);
    fs::remove_dir_all(cluster.data(empty)).unwrap();
    refuse(&mut cluster.command_for("serve", empty), "quorumline rejoin");
    succeed(&mut cluster.command_for("rejoin", empty));
    fs::remove_dir_all(cluster.data(old)).unwrap();
    fs::rename(copy, cluster.data(old)).unwrap();
    rot(&largest_file(&cluster.data(damaged).join("wal")));
    [empty, old, damaged].into_iter().for_each(|index| cluster.spawn(index));

    cluster.until_logged(damaged, SET_ASIDE).await;
    depend_on(&mut cluster, load, &[empty, old, damaged]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_found_while_running_is_repaired_from_peers() {
    let mut cluster = Cluster::start(3).await;
    let load = Load::start(&cluster);
    load.advance(2000).await;
    // So that the entries are in files, and no longer in memory.
    cluster.stop(0).await;
    cluster.spawn(0);
    cluster.until_ready(0).await;
    rot(&largest_file(&cluster.data(0).join("store")));

    let through_the_repair =
        cluster.client_of(0).read(Range::from(1).limit(1000), Consistency::Linearizable).await;
    assert_eq!(through_the_repair.unwrap().entries[0].position, 1);
    cluster.until_logged(0, SET_ASIDE).await;
    let set_aside = cluster.data(0).join("store.damaged");
    eventually("the damaged copy is deleted", async || (!set_aside.exists()).then_some(())).await;
    depend_on(&mut cluster, load, &[0]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_waits_during_a_repair_does_not_keep_the_damaged_store_open() {
    let mut cluster = Cluster::start_secure(3).await;
    let stranger = cluster.dir().join("stranger");
    let mut certify = quorumline(["certify", "stranger", "--cluster"]);
    succeed(certify.arg(cluster.dir()).arg("--out").arg(&stranger));
    let root = cluster.client_of(0);
    for _ in 0..20 {
        root.append(Append::new().value(vec![7; 50_000])).await.unwrap();
    }
    // So that the entries are in files, and no longer in memory.
    cluster.stop(0).await;
    cluster.spawn(0);
    cluster.until_ready(0).await;
    rot(&largest_file(&cluster.data(0).join("store")));

    // An append that seems to be denied waits for a barrier, which now cannot pass.
    [1, 2].into_iter().for_each(|index| cluster.pause(index));
    let mut curl = Command::new("curl");
    curl.current_dir(&stranger).args(["--silent", "--noproxy", "*", "--max-time", "2", "--data", "x"]);
    curl.args(["--cacert", "authority.pem", "--cert", "service.pem", "--key", "service.key", "-X", "PUT"]);
    curl.arg(format!("https://{}/v1/keys/x", cluster.address(0))).output().unwrap();

    let reading = tokio::spawn(async move { root.read(Range::from(1), Consistency::Stale).await });
    cluster.until_logged(0, SET_ASIDE).await;
    reading.abort();
    [1, 2].into_iter().for_each(|index| cluster.resume(index));
    cluster.until_ready(0).await;
    let descriptors = fs::read_dir(format!("/proc/{}/fd", cluster.process_id(0))).unwrap();
    let files = descriptors.filter_map(|descriptor| fs::read_link(descriptor.ok()?.path()).ok());
    let is_damaged = |path: &PathBuf| path.parent().is_some_and(|folder| folder.ends_with("store.damaged"));
    assert_eq!(files.filter(is_damaged).collect::<Vec<_>>(), [] as [PathBuf; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_with_a_damaged_identity_is_trusted_no_further() {
    let mut cluster = Cluster::start(3).await;
    let load = Load::start(&cluster);
    load.advance(200).await;
    cluster.kill(&[1]);
    rot(&cluster.data(1).join("identity"));
    cluster.spawn(1);
    cluster.until_logged(1, SET_ASIDE).await;
    depend_on(&mut cluster, load, &[1]).await;
}

/// Hazard: were the emptied replica to vote, it and the one that missed the append would be a majority.
#[tokio::test(flavor = "multi_thread")]
async fn an_emptied_disk_cannot_help_to_forget_an_append() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill(&[2]);
    let position = cluster.client().append(Append::new().put("key", "kept")).await.unwrap();
    cluster.kill(&[0, 1]);
    fs::remove_dir_all(cluster.data(1)).unwrap();
    succeed(&mut cluster.command_for("rejoin", 1));
    cluster.spawn(1);
    cluster.spawn(2);
    cluster.until_logged(2, "started").await;
    let output = cluster.command(["get", "key", "--timeout", "3s"]).output().unwrap();
    assert_eq!(output.status.code(), Some(5), "only \"unavailable\" is true: {output:?}");

    cluster.spawn(0);
    let found = cluster.client_of(1).get("key", Consistency::Linearizable).await.unwrap();
    assert_eq!(found.entry.unwrap().position, position);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_of_one_keeps_its_damaged_data_and_says_to_restore() {
    let mut cluster = Cluster::start(1).await;
    cluster.client().append(Append::new().put("key", "x".repeat(5000))).await.unwrap();
    cluster.kill(&[0]);
    let segment = largest_file(&cluster.data(0).join("wal"));
    rot(&segment);
    refuse(&mut cluster.command_for("serve", 0), "quorumline restore");
    assert!(segment.exists());
}

/// Each file's name and length, in a folder that no process is changing.
fn listing(folder: &Path) -> BTreeMap<String, u64> {
    let files = fs::read_dir(folder).unwrap().map(|file| file.unwrap());
    files.map(|file| (file.file_name().into_string().unwrap(), file.metadata().unwrap().len())).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_of_one_that_misses_a_file_of_its_store_changes_nothing_and_starts_once_it_is_back() {
    let mut cluster = Cluster::start(1).await;
    let (store, found) = (cluster.data(0).join("store"), cluster.folder(0).join("found"));
    // At first the store has only its tables.
    for has_entries in [false, true] {
        if has_entries {
            cluster.client().append(Append::new().put("key", "kept")).await.unwrap();
        }
        cluster.stop(0).await;
        let before = listing(&store);
        let files = before.keys().filter(|name| *name == MANIFEST_NAME || is_numbered_file(name));
        for lost in files.map(|name| store.join(name)).chain([store.clone()]) {
            fs::rename(&lost, &found).unwrap();
            refuse(&mut cluster.command_for("serve", 0), "quorumline restore");
            fs::rename(&found, &lost).unwrap();
            assert_eq!(listing(&store), before, "without {lost:?}");
        }
        cluster.spawn(0);
        cluster.until_ready(0).await;
    }
    assert_eq!(
        cluster.client().get("key", Consistency::Linearizable).await.unwrap().entry.unwrap().value,
        "kept"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_member_of_a_shrunken_cluster_starts_once_its_manifest_is_back() {
    let mut cluster = Cluster::start(3).await;
    for index in [2, 1] {
        succeed(&mut cluster.command(["member", "remove", &format!("r{index}")]));
        cluster.stop(index).await;
    }
    cluster.client_of(0).append(Append::new().put("key", "kept")).await.unwrap();
    let note = cluster.data(0).join("replicated");
    eventually("it knows that it is alone", async || (!note.exists()).then_some(())).await;
    cluster.stop(0).await;

    let (manifest, found) =
        (cluster.data(0).join("store").join(MANIFEST_NAME), cluster.folder(0).join("found"));
    fs::rename(&manifest, &found).unwrap();
    refuse(&mut cluster.command_for("serve", 0), "put back what is missing");
    fs::rename(&found, &manifest).unwrap();
    cluster.spawn(0);
    let kept = cluster.client_of(0).get("key", Consistency::Linearizable).await.unwrap();
    assert_eq!(kept.entry.unwrap().value, "kept");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_without_its_manifest_is_kept_until_it_is_repaired_though_its_successor_is_damaged_too() {
    let mut cluster = Cluster::start(3).await;
    cluster.client_of(0).append(Append::new().put("key", "kept")).await.unwrap();
    cluster.until_applied().await;
    cluster.stop(0).await;
    cluster.kill(&[1, 2]);
    let (store, aside) = (cluster.data(0).join("store"), cluster.data(0).join("store.damaged"));
    fs::remove_file(store.join(MANIFEST_NAME)).unwrap();
    let before = listing(&store);
    for _ in 0..2 {
        cluster.spawn(0);
        eventually("it answers", async || cluster.status(0).await).await;
        cluster.kill(&[0]);
        assert!(aside.exists() && listing(&aside) == before, "the first store is gone");
        rot(&store.join(MANIFEST_NAME));
    }
    (0..3).for_each(|index| cluster.spawn(index));
    let names = || fs::read_dir(cluster.data(0)).unwrap().map(|entry| entry.unwrap().file_name());
    let is_clean = || names().all(|name| !name.to_string_lossy().contains("damaged"));
    eventually("the damaged copies are deleted", async || is_clean().then_some(())).await;
    let found = cluster.client_of(0).get("key", Consistency::Linearizable).await.unwrap();
    assert_eq!(found.entry.unwrap().value, "kept");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_founder_of_a_cluster_that_has_grown_is_repaired_by_members_that_its_configuration_lacks() {
    let mut cluster = Cluster::found(1, &["init"]).started().await;
    for name in ["a", "b"] {
        let index = admit(&mut cluster, &["add"], name);
        cluster.spawn(index);
        cluster.until_ready(index).await;
    }
    cluster.client().append(Append::new().put("key", "kept")).await.unwrap();
    cluster.until_applied().await;
    let note = cluster.data(0).join("replicated");
    eventually("it knows of its peers", async || note.exists().then_some(())).await;
    cluster.stop(0).await;
    rot(&cluster.data(0).join("store").join(MANIFEST_NAME));
    cluster.spawn(0);
    cluster.until_ready(0).await;
    let found = cluster.client_of(0).get("key", Consistency::Stale).await.unwrap();
    assert_eq!(found.entry.unwrap().value, "kept");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_disk_stops_one_replica_until_there_is_room() {
    let mut cluster = Cluster::start(3).await;
    cluster.stop(0).await;
    // A limit on the size of files fails a write halfway, as a full disk does, and needs no privileges.
    let mut cramped = Command::new("sh");
    cramped.args(["-c", r#"ulimit -f 2048; exec "$0" serve --config "$1""#, BINARY]).arg(cluster.config(0));
    cluster.spawn_as(0, cramped);
    let load = Load::start(&cluster);
    assert_eq!(cluster.until_ended(0).await.code(), Some(1));
    assert!(cluster.log(0).contains("Make room"));

    load.advance(200).await;
    cluster.spawn(0);
    cluster.until_ready(0).await;
    assert!(!cluster.log(0).contains(SET_ASIDE), "a write that failed is no damage");
    depend_on(&mut cluster, load, &[0]).await;
}

/// Only one sync fails, so a replica that tried again would carry on as if nothing were lost.
#[tokio::test(flavor = "multi_thread")]
async fn one_failed_sync_stops_its_replica_and_no_other() {
    let (mut cluster, gate) = (Cluster::start(3).await, Gate::new().unwrap());
    let load = Load::start(&cluster);
    cluster.stop(0).await;
    for (failures, part) in (1..).zip(["wal", "store"]) {
        spawn_behind(&gate, &mut cluster, 0).await;
        load.advance(200).await;
        gate.fail_once(cluster.data(0).join(part).canonicalize().unwrap());
        assert_eq!(cluster.until_ended(0).await.code(), Some(1));
        assert_eq!(cluster.log(0).matches("Check the disk and start the replica again").count(), failures);
        load.advance(200).await;
    }
    cluster.spawn(0);
    depend_on(&mut cluster, load, &[0]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_vote_whose_sync_failed_completes_no_majority() {
    let (mut cluster, gate) = (Cluster::start(3).await, Gate::new().unwrap());
    cluster.stop(0).await;
    spawn_behind(&gate, &mut cluster, 0).await;
    cluster.kill(&[2]);
    cluster.client().append(Append::new().put("key", "before")).await.unwrap();

    gate.fail_once(cluster.data(0).join("wal").canonicalize().unwrap());
    let output = cluster.command(["append", "after", "--timeout", "3s"]).output().unwrap();
    assert!(matches!(output.status.code(), Some(5 | 6)), "one disk of three is no majority: {output:?}");
    assert_eq!(cluster.until_ended(0).await.code(), Some(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_whose_disk_has_hung_is_not_ready() {
    let (mut cluster, gate) = (Cluster::start(3).await, Gate::new().unwrap());
    cluster.stop(0).await;
    spawn_behind(&gate, &mut cluster, 0).await;
    gate.set_delay(Duration::from_secs(600));
    cluster.client_of(1).append(Append::new().put("key", "value")).await.unwrap();
    let says_so =
        async || cluster.status(0).await.filter(|status| status.obstacle == "its disk does not answer");
    eventually("it says that its disk has hung", says_so).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_whose_disk_has_hung_is_not_ready_though_nobody_writes() {
    let (mut cluster, gate) = (Cluster::start(3).await, Gate::new().unwrap());
    cluster.stop(0).await;
    spawn_behind(&gate, &mut cluster, 0).await;
    // A round shows nothing if a late write of the start meets the disk.
    for _ in 0..4 {
        tokio::time::sleep(Duration::from_secs(3)).await;
        gate.set_delay(Duration::from_secs(20));
        tokio::time::sleep(Duration::from_secs(14)).await;
        let status = eventually("it gives its status", async || cluster.status(0).await).await;
        assert!(!status.obstacle.is_empty(), "it says that it is ready");
        gate.set_delay(Duration::ZERO);
        cluster.until_ready(0).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_signal_counts_although_it_comes_while_the_replica_stops_to_start_again() {
    let (mut cluster, gate) = (Cluster::start(3).await, Gate::new().unwrap());
    cluster.client().append(Append::new().put("key", vec![7; 100_000])).await.unwrap();
    cluster.until_applied().await;
    cluster.stop(0).await;
    spawn_behind(&gate, &mut cluster, 0).await;
    // The engine cannot stop before its probe of the disk has ended.
    gate.set_delay(Duration::from_secs(6));
    tokio::time::sleep(Duration::from_millis(1500)).await;
    rot(&largest_file(&cluster.data(0).join("store")));
    let url = format!("http://{}/v1/keys/key?stale=true", cluster.address(0));
    Command::new("curl").args(["-s", "--noproxy", "*", "--max-time", "10", &url]).output().unwrap();
    // If the replica takes longer to notice the damage, the test passes and shows nothing.
    tokio::time::sleep(Duration::from_millis(1500)).await;
    cluster.signal(0, nix::sys::signal::Signal::SIGTERM);
    gate.set_delay(Duration::ZERO);
    assert!(cluster.until_ended(0).await.success());
}

async fn spawn_behind(gate: &Gate, cluster: &mut Cluster, index: usize) {
    let mut serve = cluster.command_for("serve", index);
    cluster.spawn_by(index, |log| gate.behind(move || serve.stderr(log).spawn().unwrap()));
    cluster.until_ready(index).await;
}
