//! A restore gives the state between two requests, less what was forbidden or erased later.

use std::fs;
use std::process::Command;

use quorumline_client::{Append, Client, Consistency};

use crate::archive::Archive;
use crate::harness::{Cluster, eventually, quorumline, refuse, succeed};

async fn keys(client: &Client, prefix: &str) -> Vec<String> {
    let entries = client.list(prefix, Consistency::Linearizable).await.unwrap().entries;
    entries.iter().map(|it| format!("{}={}", it.key, String::from_utf8_lossy(&it.value).trim())).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_to_a_position_or_a_time_ends_with_a_whole_request() {
    let cluster = Cluster::start(1).await;
    let (archive, client) = (Archive::in_folder(&cluster), cluster.client());
    client.append(Append::new().put("a", "0")).await.unwrap();
    let backup = archive.follow(&cluster, &[]);
    backup.until_complete(&cluster).await;
    let batch = client.append(Append::new().put("a", "1").put("b", "1").put("c", "1")).await.unwrap();
    let time_of =
        |key| succeed(&mut cluster.command(["history", key, "-n1"])).split('\t').nth(1).unwrap().to_owned();
    let good = time_of("a");
    eventually("the log's time has moved", async || {
        client.append(Append::new().put("z", "")).await.unwrap();
        (time_of("z") > good).then_some(())
    })
    .await;
    client.append(Append::new().put("a", "bad").delete("b")).await.unwrap();
    cluster.shell("quorumline lease acquire lock --ttl 2175s");
    let end = backup.until_complete(&cluster).await;

    for to in [batch.to_string(), good] {
        let restored = archive.restore(1, &["--to", &to]).await;
        assert_eq!(keys(&restored.client(), "").await[..3], ["a=1", "b=1", "c=1"], "{to}");
        // The later lock's holder may still act.
        restored.until_logged(0, "holds new leases back for 217").await;
    }
    assert_eq!(keys(&archive.restore(1, &["--end-leases"]).await.client(), "").await, ["a=bad", "c=1", "z="]);
    let out = cluster.dir().join("new");
    for (to, words) in
        [("2020-01-01T00:00:00Z", "before the archive"), (&(end + 1).to_string(), "after the archive")]
    {
        refuse(&mut archive.restore_command(&out, &["--to", to]), words);
    }
    assert!(!out.exists());
    // The old cluster has given out this position as a token.
    let reused = ["--to", "1", "--first-position", &end.to_string()];
    refuse(&mut archive.restore_command(&out, &reused), "must leave a gap");
}

#[tokio::test(flavor = "multi_thread")]
async fn later_purges_revocations_and_removals_of_rights_hold_after_a_restore_to_an_earlier_point() {
    let cluster = Cluster::start_secure(1).await;
    cluster.shell(
        "for name in backup web; do quorumline certify $name --cluster . --out $name; done
         quorumline rights set backup --all backup
         quorumline rights set web --write web/ --read flags/
         quorumline rights set gone --read flags/
         quorumline put secret hunter2-hunter2
         quorumline put kept yes",
    );
    let archive = Archive::in_folder(&cluster);
    let credentials = cluster.dir().join("backup");
    let mut backup = archive.follow(&cluster, &["--credentials", credentials.to_str().unwrap()]);
    let point = backup.until_complete(&cluster).await;
    refuse(cluster.command(["get", "kept", "--credentials"]).arg(&credentials), "may not read");
    refuse(cluster.command(["put", "kept", "no", "--credentials"]).arg(&credentials), "lacks the right");
    cluster.shell(
        "quorumline purge secret
         quorumline rights set web --read web/ --write new/
         quorumline rights revoke gone
         quorumline rights set later --read flags/
         quorumline certificate revoke web/service.pem",
    );
    backup.until_complete(&cluster).await;
    cluster.shell("quorumline rights revoke backup");
    assert_eq!(backup.until_ended().await, Some(7));

    let mut command = quorumline(["restore", &archive.location, "--to", &point.to_string()]);
    command.arg("--keep-authority").arg(cluster.dir());
    let restored = Cluster::found_by(3, command);
    let found = Command::new("grep").args(["-rl", "hunter2"]).arg(restored.dir()).output().unwrap();
    assert_eq!(
        found.status.code(),
        Some(1),
        "the purged value is in {}",
        String::from_utf8_lossy(&found.stdout)
    );
    let restored = restored.started().await;
    let rights = succeed(&mut restored.command(["rights", "list"]));
    assert_eq!(rights, "backup\tbackup\nweb\tread web/\n");
    assert_eq!(
        [keys(&restored.client(), "k").await, keys(&restored.client(), "s").await].concat(),
        ["kept=yes"]
    );
    refuse(
        restored.command(["get", "web/a", "--timeout", "2s", "--credentials"]).arg(cluster.dir().join("web")),
        "revoked",
    );

    let last = archive.files("restrictions").pop().unwrap();
    fs::remove_file(last).unwrap();
    refuse(
        &mut archive.restore_command(&cluster.dir().join("new"), &["--to", &point.to_string()]),
        "is missing",
    );
}

/// A real cluster wrote it, with `--plain`. Add one like it for each new format, and never change these.
#[tokio::test(flavor = "multi_thread")]
async fn an_archive_of_format_1_restores() {
    let location = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/archives/format-1");
    let archive = Archive {
        location: location.into(),
        authority: format!("{location}/authority.pem").into(),
        endpoint: None,
    };
    let (earlier, latest) = tokio::join!(archive.restore(1, &["--to", "4"]), archive.restore(1, &[]));
    assert_eq!(keys(&earlier.client(), "").await, ["flag=good"]);
    assert_eq!(keys(&latest.client(), "").await, ["flag=bad"]);
    assert_eq!(succeed(&mut earlier.command(["rights", "list"])), "web\tread web/\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_takes_from_an_archive_what_the_cluster_no_longer_has() {
    let cluster =
        Cluster::found(1, &["init", "--open"]).with("storage", "retained_bytes", 1 << 20).started().await;
    let (archive, client) = (Archive::in_folder(&cluster), cluster.client());
    let good = client.append(Append::new().put("r/a", "good").put("r/b", "good")).await.unwrap() + 1;
    let backup = archive.follow(&cluster, &[]);
    backup.until_complete(&cluster).await;
    client.append(Append::new().put("r/a", "bad").delete("r/b").put("r/c", "bad")).await.unwrap();
    eventually("the log is trimmed", async || {
        client.append(Append::new().put("noise", vec![0; 100_000])).await.unwrap();
        client.read(quorumline_client::Range::from(good + 1).limit(1), Consistency::Stale).await.err()
    })
    .await;
    let to = good.to_string();
    let roll_back = |cluster: &Cluster| {
        let mut command =
            cluster.command(["rollback", "--prefix", "r/", "--to", &to, "--archive", &archive.location]);
        command.arg("--signed-by").arg(&archive.authority);
        command
    };
    refuse(&mut cluster.command(["rollback", "--prefix", "r/", "--to", &to]), "--archive");
    succeed(&mut roll_back(&cluster));
    assert_eq!(keys(&client, "r/").await, ["r/a=good", "r/b=good"]);
    refuse(&mut roll_back(&Cluster::start(1).await), "another cluster");
}
