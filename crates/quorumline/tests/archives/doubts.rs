//! A succession, and a survivor's last backup, give nothing up in silence.

use std::fs;
use std::io::Write;
use std::process::{Command, Stdio};
use std::time::UNIX_EPOCH;

use quorumline_client::Append;
use quorumline_client::Consistency::Linearizable;

use crate::archive::Archive;
use crate::harness::{Cluster, eventually, incompressible, quorumline, refuse, succeed};

fn report_of(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

fn founding_in(cluster: &Cluster, out: &str, mut restore: Command) -> Command {
    restore.args(["--member", "a=127.0.0.1:1,127.0.0.1:1", "--out"]).arg(cluster.dir().join(out));
    restore
}

#[tokio::test(flavor = "multi_thread")]
async fn no_survivor_stops_until_the_open_keys_are_accepted_and_their_values_are_saved() {
    let mut old = Cluster::start(5).await;
    old.client().append(Append::new().put("key", "decided")).await.unwrap();
    old.until_applied().await;
    old.kill(&[2, 3, 4]);
    old.strand_put(0, "key", "one guess").await;
    old.strand_put(1, "key", "another guess").await;
    let (survivors, file) = (old.survivors().await, old.dir().join("last").to_str().unwrap().to_owned());
    let saved = |out: &str| {
        let saved = fs::read_to_string(old.dir().join(out).join("doubts.jsonl")).unwrap();
        assert!(["decided", "one guess", "another guess"].iter().all(|it| saved.contains(it)), "{saved}");
    };
    let named = "\"key\": the order of its last writes is unknown";
    let mut restore = founding_in(&old, "new", old.succeeding(quorumline(["restore", &survivors])));
    refuse(&mut restore, named);
    saved("new");

    // A survivor's last backup carries them to whoever restores it.
    eventually("one has both", async || old.wal_holds(0, "another guess").then_some(())).await;
    assert!(report_of(&mut old.command(["backup", "--stale", "-e", old.address(0), &file])).contains(named));
    assert!(report_of(&mut founding_in(&old, "restored", quorumline(["restore", &file]))).contains(named));
    saved("restored");

    let report = report_of(restore.arg("--accept-doubts"));
    assert!(report.contains(named) && report.contains("The survivors have stopped"), "{report}");
    saved("new");
    assert_eq!(old.until_ended(0).await.code(), Some(65));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_guess_is_dated_when_it_was_sent_and_outlives_the_archives_earlier_purge() {
    let mut old = Cluster::start(3).await;
    let (archive, client) = (Archive::in_folder(&old), old.client());
    client.append(Append::new().put("password", "leaked")).await.unwrap();
    archive.follow(&old, &[]).until_complete(&old).await;
    old.until_applied().await;
    let folder = &archive.location;
    old.shell(&format!("cp -r {folder} {folder}.before"));
    // After a restart the others send nothing that it could read when it wakes.
    old.pause(0);
    old.kill(&[1, 2]);
    (1..3).for_each(|index| old.spawn(index));
    old.until_ready(1).await;
    old.client_of(1).purge("password").await.unwrap();
    archive.follow(&old, &[]).until_complete(&old).await;
    old.kill(&[1, 2]);
    // The archive has the news of the purge, and not its piece of the log.
    old.shell(&format!(
        "cp -r {folder}/restrictions {folder}.before && rm -r {folder} && mv {folder}.before {folder}"
    ));
    old.resume(0);
    let survivors = old.survivors().await;
    let sent_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    old.strand_put(0, "password", "fresh").await;

    let restore =
        old.succeeding(archive.command(&["restore", &survivors, "--unverified", "--accept-doubts"]));
    let new = Cluster::found_by(1, restore).started().await;
    let history = succeed(&mut new.command(["read", "--from", "0"]));
    assert!(!history.contains("leaked"), "{history}");
    assert_eq!(new.client().get("password", Linearizable).await.unwrap().entry.unwrap().value, "fresh");
    let entry: serde_json::Value =
        serde_json::from_str(&succeed(&mut new.command(["get", "password", "--meta", "--json"]))).unwrap();
    assert!(entry["time_ms"].as_u64().unwrap() + 20 >= sent_ms, "{entry} was sent at {sent_ms}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_last_backup_leaves_out_the_wal_only_if_told_to_and_says_so() {
    let mut old = Cluster::start(3).await;
    old.kill(&[1, 2]);
    old.strand_put(0, "key", "only in the WAL").await;
    // No second copy of the store can be made.
    fs::write(old.data(0).join("backup.draft"), "").unwrap();
    let mut backup = old.command(["backup", "--stale", "--partial", "-e", old.address(0)]);
    refuse(backup.arg(old.dir().join("last")), "add `--without-guesses`");
    assert!(report_of(backup.arg("--without-guesses")).contains("lacks any appends"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_survivor_that_crashes_during_the_restore_is_not_said_to_have_stopped() {
    let mut old = Cluster::start(3).await;
    old.stop(0).await;
    old.client().append(Append::new().put("key", "only in the backup")).await.unwrap();
    let (file, pipe) = (old.dir().join("backup"), old.dir().join("pipe"));
    succeed(old.command(["backup"]).arg(&file));
    old.kill(&[1, 2]);
    old.spawn(0);
    succeed(Command::new("mkfifo").arg(&pipe));
    let restore = old.succeeding(quorumline(["restore", "--unverified", &old.survivors().await]));
    let restore = founding_in(&old, "new", restore).arg(&pipe).stderr(Stdio::piped()).spawn().unwrap();
    // It opens the backup once it has asked the survivor.
    let mut pipe = fs::File::options().write(true).open(pipe).unwrap();
    old.kill(&[0]);
    pipe.write_all(&fs::read(file).unwrap()).unwrap();
    drop(pipe);
    let report = String::from_utf8(restore.wait_with_output().unwrap().stderr).unwrap();
    assert!(report.contains("Warning: stop these survivors"), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_short_log_is_not_taken_over_a_whole_one_unless_the_operator_says_so() {
    let mut old = Cluster::found(3, &["init", "--open"]).forgetful().started().await;
    let client = old.client_of(0);
    client.append(Append::new().put("key", "first")).await.unwrap();
    old.until_applied().await;
    old.stop(1).await;
    eventually("the log is trimmed", async || {
        client.append(Append::new().value(incompressible(256 << 10))).await.unwrap();
        old.status(0).await.filter(|it| it.first_position > 1)
    })
    .await;
    succeed(&mut old.command(["set-retention", "64MiB", "-e", old.address(0)]));
    eventually("its log is short", async || old.status(0).await.filter(|it| it.short_log)).await;
    old.stop(0).await;
    old.kill(&[2]);
    let nowhere = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    for (index, peer) in [(0, "r1"), (1, "r0")] {
        old.configure(index, "routes", peer, nowhere.local_addr().unwrap().to_string());
        old.spawn(index);
    }
    let restore = quorumline(["restore", "--unverified", "--accept-doubts", &old.survivors().await]);
    let mut restore = founding_in(&old, "new", old.succeeding(restore));
    refuse(&mut restore, "r0 reaches furthest, but keeps less of the log");
    assert!(report_of(restore.arg("--partial")).contains("Warning: r0 keeps less of the log"));
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a consumer cannot place its commit among the guesses")]
async fn a_consumer_whose_last_commit_named_a_guessed_entry_goes_on() {
    let mut old = Cluster::start(3).await;
    let last = old.client().append(Append::new().put("k/a", "decided")).await.unwrap();
    old.until_applied().await;
    old.kill(&[1, 2]);
    old.strand_put(0, "k/b", "guessed").await;
    let restore = old.succeeding(quorumline(["restore", &old.survivors().await, "--accept-doubts"]));
    let new = Cluster::found_by(1, restore).started().await;
    // It had been given the guessed entry at its old position, and its commit was under way.
    let client = new.client();
    client.append(Append::new().put("done", (last + 2).to_string()).put("k/c", "new")).await.unwrap();
    let next = async { client.consumer("k/", "done").await?.next().await }.await;
    assert!(matches!(next, Ok(_) | Err(quorumline_client::Error::Trimmed { .. })), "{next:?}");
    let entries = next.expect("known issue: a consumer cannot place its commit among the guesses");
    assert_eq!(entries[0].key, "k/c");
}
