//! What a write-ahead log holds beyond its store: values that a purge must reach, and appends that a last backup must have.

use quorumline_client::{Append, Consistency, Error};

use crate::harness::{Cluster, eventually, quorumline, refuse, succeed};

const SECRET: &str = "SECRET";

async fn until_no_wal_has_secret(cluster: &Cluster) {
    let is_gone =
        async || cluster.running().into_iter().all(|it| !cluster.wal_holds(it, SECRET)).then_some(());
    eventually("the value has left every WAL", is_gone).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_purged_value_leaves_the_wals_after_a_member_has_been_removed() {
    let mut cluster = Cluster::start(3).await;
    cluster.client_of(2).append(Append::new().put("other", "value")).await.unwrap();
    succeed(&mut cluster.command(["member", "remove", "r2", "--endpoints", cluster.address(0)]));
    cluster.kill(&[2]);
    let client = cluster.client_of(0);
    client.append(Append::new().put("key", SECRET)).await.unwrap();
    assert!(cluster.wal_holds(0, SECRET));
    client.purge("key").await.unwrap();
    until_no_wal_has_secret(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_purged_value_that_comes_back_in_a_command_that_writes_nothing_leaves_the_wals_again() {
    let cluster = Cluster::start(3).await;
    let client = cluster.client_of(0);
    let position = client.append(Append::new().put("key", SECRET)).await.unwrap();
    client.purge("key").await.unwrap();
    until_no_wal_has_secret(&cluster).await;
    // Twice, since the rest of the purge's own work might clear the first. A late retry takes the same path.
    for _ in 0..2 {
        client.append(Append::new().put("key", SECRET).if_at("key", position)).await.unwrap_err();
        until_no_wal_has_secret(&cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_backup_of_a_survivor_that_has_crashed_too_has_all_that_it_acknowledged() {
    let mut cluster = Cluster::start(3).await;
    // Each append then needs the survivor's vote.
    cluster.kill(&[2]);
    let (client, mut position) = (cluster.client_of(0), 0);
    for value in ["first", "second", "last"] {
        let append = Append::new().put("key", value);
        position =
            client.append(if position == 0 { append } else { append.if_at("key", position) }).await.unwrap();
    }
    cluster.kill(&[0, 1]);
    cluster.spawn(0);
    let before = eventually("it answers", async || cluster.status(0).await).await;
    let file = cluster.dir().join("backup");
    succeed(cluster.command(["backup", "--stale", "--unverified"]).arg(&file));

    let restored = Cluster::found(1, &["restore", file.to_str().unwrap(), "--open"]).started().await;
    let entry = restored.client().get("key", Consistency::Linearizable).await.unwrap().entry.unwrap();
    assert_eq!(entry.value, "last");
    assert!(entry.position == position || before.position < position && entry.position > 1 << 50);
    // The guess is only in the backup, so the survivor can still go on with the others.
    assert!(before.position <= position && !cluster.data(0).join("backup.draft").exists());
    cluster.spawn(2);
    assert_eq!(cluster.client_of(2).append(Append::new().put("key", "later")).await, Ok(position + 1));
}

/// A survivor takes a put that never commits, and the others confirm another at the position that this gives. The survivor then
/// gives its last backup.
async fn survivor_with_a_wrong_guess() -> (Cluster, u64) {
    let mut cluster = Cluster::start(3).await;
    cluster.client_of(0).append(Append::new().put("key", "base")).await.unwrap();
    cluster.kill(&[1, 2]);
    cluster.strand_put(0, "key", "never committed").await;
    cluster.kill(&[0]);
    (1..3).for_each(|index| cluster.spawn(index));
    cluster.until_ready(1).await;
    let lost = cluster.client_of(1).append(Append::new().put("key", "confirmed")).await.unwrap();
    cluster.kill(&[1, 2]);
    cluster.spawn(0);
    eventually("it answers", async || cluster.status(0).await).await;
    (cluster, lost)
}

/// The fields of each request that a command lists.
fn listed_by(command: &mut std::process::Command) -> Vec<Vec<String>> {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let lines = str::from_utf8(&output.stderr).unwrap().lines().filter(|line| line.contains('\t'));
    lines.map(|line| line.trim().split('\t').map(String::from).collect()).collect()
}

/// The limit that `docs/backups.md` states. The survivor's WAL would be the same if the lost majority had decided the put.
#[tokio::test(flavor = "multi_thread")]
async fn the_last_backup_of_a_survivor_keeps_a_write_that_never_committed_and_lists_it() {
    let (survivor, _) = survivor_with_a_wrong_guess().await;
    let file = survivor.dir().join("backup").to_str().unwrap().to_owned();
    let listed = listed_by(&mut survivor.command(["backup", "--stale", "--unverified", &file]));
    let restore = |file: &str, out: &str| {
        let mut restore = quorumline(["restore", file, "--member", "a=a:1,a:2", "--out"]);
        restore.arg(survivor.dir().join(out));
        restore
    };
    assert_eq!(listed_by(&mut restore(&file, "restored")), listed);
    assert_eq!(
        listed_by(&mut survivor.command(["backup", "--stale", "--unverified", "-"])).len(),
        listed.len()
    );

    let restored = Cluster::found(1, &["restore", &file, "--open"]).started().await;
    let entry = restored.client().get("key", Consistency::Linearizable).await.unwrap().entry.unwrap();
    assert_eq!(entry.value, "never committed");
    let [id, service, content, outcome] = &listed.last().unwrap()[..] else { panic!("{listed:?}") };
    assert!(id.parse::<quorumline_client::RequestId>().is_ok() && service == "root", "{listed:?}");
    assert_eq!((&content[..], outcome), ("put \"key\"", &format!("written at position {}", entry.position)));

    let whole = std::fs::read(&file).unwrap();
    std::fs::write(&file, &whole[..whole.len() - 1]).unwrap();
    refuse(&mut restore(&file, "cut"), "cut short");
}

/// The put that the condition names has another position after the jump.
#[tokio::test(flavor = "multi_thread")]
async fn a_guessed_request_that_names_the_old_position_of_another_is_written() {
    let mut cluster = Cluster::start(3).await;
    let base = cluster.client_of(0).append(Append::new().put("key", "base")).await.unwrap();
    cluster.kill(&[1, 2]);
    cluster.strand_put(0, "key", "first guess").await;
    cluster.strand_put(0, &format!("key?if_at={}", base + 1), "second guess").await;
    cluster.kill(&[0]);
    cluster.spawn(0);
    eventually("it answers", async || cluster.status(0).await).await;
    let listed = listed_by(&mut cluster.command(["backup", "--stale", "--unverified", "-"]));
    let [.., first, second] = &listed[..] else { panic!("{listed:?}") };
    assert!(first[3].starts_with("written") && second[3].starts_with("written"), "{listed:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_guess_in_the_last_backup_takes_no_position_that_the_lost_majority_has_used() {
    let (survivor, lost) = survivor_with_a_wrong_guess().await;
    let file = survivor.dir().join("backup");
    succeed(survivor.command(["backup", "--stale", "--unverified"]).arg(&file));
    let restored = Cluster::found(1, &["restore", file.to_str().unwrap(), "--open"]).started().await;
    let done = restored.client().append(Append::new().put("key", "next").if_at("key", lost)).await;
    assert!(matches!(done, Err(Error::ConditionFailed { .. })), "{done:?}");
}
