//! A backup is one instant of a live cluster, and restores as a different cluster.

use std::fs;
use std::process::Command;

use quorumline_client::{Append, Client, Config, Consistency};
use quorumline_store::BackupContents;

use crate::catching_up::{check_log_alone, with_a_long_gap};
use crate::harness::{Cluster, Flow, Load, Proxy, eventually, quorumline, refuse, succeed};

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_under_load_restores_as_a_new_cluster() {
    let old = Cluster::found(3, &["init", "--open"]).forgetful().started().await;
    let path = old.dir().join("backup");
    let file = path.to_str().unwrap();
    let load = Load::start(&old);
    load.advance(3000).await;
    let before = load.count();
    succeed(&mut old.command(["backup", file, "--plain"]));
    refuse(&mut old.command(["backup", file]), "exists");
    load.advance(100).await;
    let mut acknowledged = load.finish().await;

    let new =
        Cluster::found(5, &["restore", file, "--open", "--first-position", "1000000000"]).started().await;
    let position = BackupContents::read(fs::File::open(file).unwrap()).unwrap().position;
    assert!(position >= before, "the backup lacks an append that was acknowledged before it began");
    acknowledged.0.retain(|&at, _| at <= position);
    acknowledged.verify_up_to(&new, 999_999_999).await;
    assert_eq!(new.client().append(Append::new().value("next")).await.unwrap(), 1_000_000_000);

    let veteran = old.client();
    veteran.read(quorumline_client::Range::from(0).limit(1), Consistency::Stale).await.unwrap();
    let patience = Some(std::time::Duration::from_secs(2));
    let session = quorumline_client::Session { position: 1, ..veteran.session() };
    let confused = Client::new(Config { session, patience, ..new.client_config() }).unwrap();
    let error = confused.get("key", Consistency::Stale).await.unwrap_err();
    assert!(error.to_string().contains("cluster"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_backup_founds_nothing() {
    for arguments in [&["backup"][..], &["backup", "--plain"]] {
        check_damaged_backups(arguments).await;
    }
}

async fn check_damaged_backups(arguments: &[&str]) {
    let cluster = Cluster::start(1).await;
    // The damage must lie beyond the first compressed chunk, so that it is found only once the restore has begun to write.
    let put = |all: Append, key| all.put(key, crate::harness::incompressible(1_000_000));
    cluster.client().append(["a", "b", "c"].into_iter().fold(Append::new(), put)).await.unwrap();
    let (file, out) = (cluster.dir().join("backup"), cluster.dir().join("restored"));
    succeed(cluster.command(arguments.iter().copied()).arg(&file));
    let whole = fs::read(&file).unwrap();
    let mut flipped = whole.clone();
    flipped[whole.len() / 2] ^= 1;

    for bytes in [&flipped[..], &whole[..whole.len() - 1], b"something else"] {
        fs::write(&file, bytes).unwrap();
        refuse(quorumline(["restore", "--member", "a=a:1,a:2", "--out"]).arg(&out).arg(&file), "is damaged");
        assert_eq!(fs::read_dir(&out).unwrap().count(), 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_survivor_gives_a_backup_only_when_asked_for_a_stale_one() {
    let mut old = Cluster::start_secure(3).await;
    let load = Load::start(&old);
    load.advance(100).await;
    let acknowledged = load.finish().await;
    acknowledged.verify(&old).await;
    old.kill(&[1, 2]);
    let path = old.dir().join("backup");
    let file = path.to_str().unwrap();
    refuse(&mut old.command(["backup", file, "--timeout", "1s"]), "error");
    succeed(&mut old.command(["backup", file, "--stale"]));
    let new = Cluster::found(3, &["restore", file, "--first-position", "1000000000"]).started().await;
    acknowledged.verify_up_to(&new, 999_999_999).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_survivor_that_no_majority_has_confirmed_gives_a_backup_only_when_asked_for_an_unverified_one() {
    let mut cluster = Cluster::start(3).await;
    cluster.client_of(0).append(Append::new().put("key", "value")).await.unwrap();
    cluster.client_of(0).get("key", Consistency::Linearizable).await.unwrap();
    cluster.stop(0).await;
    cluster.kill(&[1, 2]);
    cluster.spawn(0);
    eventually("it answers", async || cluster.status(0).await).await;
    let file = cluster.dir().join("backup");
    refuse(cluster.command(["backup", "--stale"]).arg(&file), "--unverified");
    let report = report_of(cluster.command(["backup", "--stale", "--unverified"]).arg(&file));
    assert!(report.contains("as of position 1,"), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dash_sends_the_backup_to_standard_output_and_a_closed_pipe_is_a_failure() {
    let cluster = Cluster::start(1).await;
    cluster.client().append(Append::new().put("key", "x".repeat(500_000))).await.unwrap();
    let path = cluster.dir().join("piped");
    let mut backup = cluster.command(["backup", "-"]);
    let report = report_of(backup.current_dir(cluster.dir()).stdout(fs::File::create(&path).unwrap()));
    assert!(report.contains("positions 1 to 1") && !cluster.dir().join("-").exists(), "{report}");
    let restored = Cluster::found(1, &["restore", path.to_str().unwrap(), "--open"]).started().await;
    assert_eq!(succeed(&mut restored.command(["get", "key"])).len(), 500_000);

    let (_, closed) = std::io::pipe().unwrap();
    refuse(backup.stdout(closed), "cannot write standard output");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_is_encrypted_with_a_key_that_the_operator_has_shown_and_only_that_restores_it() {
    const SECRET: &str = "a value that nobody may see";
    let cluster = Cluster::start_secure(1).await;
    cluster.client().append(Append::new().put("key", SECRET)).await.unwrap();
    let run = |line: &str| {
        let mut command = cluster.command(line.split(' '));
        command.current_dir(cluster.dir()).env_remove(crate::harness::BACKUP_KEY_FILE);
        command
    };
    let shows_secret = |file| {
        let bytes = fs::read(cluster.dir().join(file)).unwrap();
        let mut unpacked = bytes.clone();
        // The name of the cluster follows the last pack.
        let end = bytes.windows(8).rposition(|it| it == b"QLORIGIN").unwrap_or(bytes.len());
        std::io::copy(&mut quorumline_pack::Reader::new(&bytes[..end]), &mut unpacked).unwrap();
        String::from_utf8_lossy(&unpacked).contains(SECRET)
    };
    cluster
        .shell("quorumline backup-key >one; quorumline backup-key >two; echo age1public >public; : >empty");
    refuse(&mut run("backup refused"), "backups are encrypted");
    refuse(&mut run("backup refused --key public"), "public key");
    refuse(&mut run("backup refused --key empty"), "holds no key");
    refuse(&mut run("backup refused --key AGE-SECRET-KEY-1"), "not the key itself");
    assert!(!cluster.dir().join("refused").exists());

    cluster.shell("quorumline backup file --key one; quorumline backup - --key <(cat one two) >piped; quorumline backup plain --plain");
    assert_eq!(["file", "piped", "plain"].map(shows_secret), [false, false, true]);
    refuse(&mut run("restore file --out new --member a=a:1,a:2"), "it is encrypted: give --key");
    refuse(&mut run("restore file --out new --member a=a:1,a:2 --key two"), "another key");
    succeed(&mut run("restore plain --out new --member a=a:1,a:2"));
    for (file, key) in [("file", "one"), ("piped", "two")] {
        let [file, key] = [file, key].map(|name| cluster.dir().join(name).to_str().unwrap().to_owned());
        let restored = Cluster::found(1, &["restore", &file, "--key", &key]).started().await;
        assert_eq!(succeed(&mut restored.command(["get", "key"])), SECRET);
    }
}

/// Runs a command that must succeed, and returns what it told the operator.
fn report_of(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let report = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{command:?} failed: {report}");
    report
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_is_backfilling_gives_a_backup_only_when_asked_for_a_partial_one() {
    let mut cluster = with_a_long_gap().await;
    for index in [0, 1] {
        cluster.stop(index).await;
        cluster.spawn(index);
        cluster.until_ready(index).await;
    }
    // A low disk holds the backfill back.
    cluster.configure(2, "storage", "reserved_bytes", i64::MAX);
    cluster.spawn(2);
    cluster.until_logged(2, "phase=State finished=true").await;
    cluster.until_ready(2).await;
    let paths = ["whole", "partial"].map(|name| cluster.dir().join(name));
    let [whole, partial] = [0, 1].map(|index| paths[index].to_str().unwrap());
    let backfilling = cluster.address(2);
    for arguments in [&[][..], &["--stale"]] {
        refuse(cluster.command(["backup", whole, "-e", backfilling]).args(arguments), "still fetching");
    }

    let endpoints = format!("{backfilling},{}", cluster.address(0));
    let report = report_of(&mut cluster.command(["backup", whole, "-e", &endpoints]));
    assert!(report.contains("positions 1 to 100000") && !report.contains("Warning"), "{report}");
    check_log_alone(&Cluster::found(1, &["restore", whole, "--open"]).started().await, 0).await;

    let saved = report_of(&mut cluster.command(["backup", partial, "-e", backfilling, "--partial"]));
    let mut restore = quorumline(["restore", partial, "--member", "a=a:1,a:2", "--out"]);
    for report in [saved, report_of(restore.arg(cluster.dir().join("restored")))] {
        assert!(report.contains("as of position 100000") && report.contains("is partial"), "{report}");
    }

    cluster.kill(&[0, 1]);
    let mut restore = cluster.succeeding(quorumline(["restore", &cluster.survivors().await]));
    restore.args(["--member", "a=a:1,a:2", "--out"]).arg(cluster.dir().join("successor"));
    refuse(&mut restore, "still fetching");
    let report = report_of(restore.arg("--partial"));
    assert!(report.contains("as of position 100000, and no other entry of the log"), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_has_no_data_yet_gives_no_stale_backup() {
    let mut cluster = Cluster::found(3, &["init", "--open"]);
    fs::remove_dir_all(cluster.data(0)).unwrap();
    succeed(&mut cluster.command_for("rejoin", 0));
    cluster.spawn(0);
    eventually("it answers", async || cluster.status(0).await).await;
    refuse(cluster.command(["backup", "--stale", "--partial"]).arg(cluster.dir().join("backup")), "no data");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_has_dropped_uncompacted_history_is_the_last_choice() {
    let mut cluster = Cluster::found(3, &["init", "--open"]).started().await;
    let url = format!("http://{}/v3/kv/put", cluster.address(0));
    for _ in 0..2 {
        succeed(Command::new("curl").args(["-sf", "--noproxy", "*", "-d", r#"{"key": "aw=="}"#, &url]));
    }
    cluster.stop(0).await;
    cluster.configure(0, "storage", "reserved_bytes", i64::MAX);
    cluster.spawn(0);
    let has_dropped_it = |status: &quorumline_api::StatusResponse| status.short_history;
    eventually("it has dropped the history", async || cluster.status(0).await.filter(has_dropped_it)).await;
    for index in 0..3 {
        cluster.until_ready(index).await;
    }
    for attempt in 0..5 {
        let report = report_of(cluster.command(["backup"]).arg(cluster.dir().join(attempt.to_string())));
        assert!(!report.contains("from r0") && !report.contains("Warning"), "{report}");
    }
    let report =
        report_of(cluster.command(["backup", "-e", cluster.address(0)]).arg(cluster.dir().join("short")));
    assert!(report.contains("has dropped old values"), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_is_replaced_during_its_restore_founds_nothing() {
    let cluster = Cluster::start(1).await;
    let [old, new, latest, out] = ["old", "new", "latest", "out"].map(|name| cluster.dir().join(name));
    for file in [&old, &new] {
        cluster.client().append(Append::new().put("key", "value")).await.unwrap();
        succeed(cluster.command(["backup"]).arg(file));
    }
    // Pipes show when it is opened. The first look and the first member get the old backup, and the others the new one.
    let second = cluster.dir().join("second");
    succeed(Command::new("mkfifo").args([&latest, &second]));
    let path = latest.clone();
    std::thread::spawn(move || {
        for next in [second, new] {
            let mut pipe = fs::File::options().write(true).open(&path).unwrap();
            fs::rename(next, &path).unwrap();
            _ = std::io::Write::write_all(&mut pipe, &fs::read(&old).unwrap());
        }
    });
    let mut restore = quorumline(["restore", "--member", "a=a:1,a:2", "--member", "b=b:1,b:2", "--out"]);
    refuse(restore.arg(&out).arg(&latest), "has been replaced");
    assert_eq!(fs::read_dir(out).unwrap().count(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_is_killed_leaves_no_file() {
    let cluster = Cluster::start(1).await;
    cluster
        .client()
        .append(Append::new().put("key", crate::harness::incompressible(1_000_000)))
        .await
        .unwrap();
    let (link, folder) = (Proxy::to(cluster.address(0)).await, cluster.dir().join("backups"));
    link.set(Flow::AnswersFor(200_000));
    fs::create_dir(&folder).unwrap();
    let mut backup =
        cluster.command(["backup", "-e", &link.address]).arg(folder.join("file")).spawn().unwrap();
    eventually("it writes", async || {
        let mut open = fs::read_dir(format!("/proc/{}/fd", backup.id())).unwrap().flatten();
        open.find(|file| fs::read_link(file.path()).is_ok_and(|path| path.starts_with(&folder)))
    })
    .await;
    backup.kill().and_then(|()| backup.wait()).unwrap();
    assert_eq!(fs::read_dir(folder).unwrap().count(), 0);
}
