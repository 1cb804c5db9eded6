//! `quorumline mirror`, and several prefixes on the command line and over HTTP.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Stdio};

use quorumline_api::{SubscribeRequest, log_client::LogClient};
use quorumline_client::{Append, PutOp, Txn};
use tokio::process::Child;

use crate::harness::{Cluster, eventually, refuse};
use crate::process::Follower;

fn spawn(cluster: &Cluster, dir: &Path, options: &[&str]) -> Child {
    let mut command = tokio::process::Command::from(cluster.command(["mirror", "a/", "b/", "../"]));
    command.env("QUORUMLINE_ENDPOINTS", cluster.address(0));
    command.arg(dir).args(options).stdout(Stdio::null()).kill_on_drop(true).spawn().unwrap()
}

async fn until_file(path: &Path, expected: &str) {
    let what = format!("{} has {expected:?}", path.display());
    eventually(&what, async || fs::read_to_string(path).ok().filter(|text| text == expected)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_shows_whole_requests_through_kills_and_no_key_leaves_it() {
    let cluster = Cluster::start(1).await;
    let (client, parent) = (cluster.client(), cluster.dir().join("parent"));
    let (dir, torn) = (parent.join("edge"), cluster.dir().join("torn"));
    let odd = [
        &b"../../escaped"[..],
        b"a/../../../escaped",
        b"a//",
        b"a/\0\n\xff",
        &[b"b/", &[b'x'; 4000][..]].concat(),
    ];
    client.txn(odd.iter().fold(Txn::new(), |txn, key| txn.then(PutOp::new(key, "odd")))).await.unwrap();
    client
        .append(Append::new().put("a/k", "0").put("b/k", "0").put("b/k/below", "").put("c/k", ""))
        .await
        .unwrap();
    let check = format!(
        "cmp $QUORUMLINE_MIRROR/a/k $QUORUMLINE_MIRROR/b/k/%value; test $? != 1 || touch {0}; touch {0}-checked-$(cat $QUORUMLINE_MIRROR/a/k)",
        torn.display()
    );
    let options = ["--interval", "10ms", "--exec", &check];
    let mut mirror = spawn(&cluster, &dir, &options);
    until_file(&dir.join("current/%2E%2E/%2E%2E/escaped"), "odd").await;
    for round in 1..=60 {
        let value = round.to_string();
        client.append(Append::new().put("a/k", value.clone()).put("b/k", value.clone())).await.unwrap();
        // A reader that resolves the link gets one version or nothing.
        let tree = dir.join(fs::read_link(dir.join("current")).unwrap());
        if let [Ok(a), Ok(b)] = ["a/k", "b/k/%value"].map(|name| fs::read_to_string(tree.join(name))) {
            assert_eq!(a, b);
        }
        match round % 20 {
            0 => until_file(&dir.join("current/a/k"), &value).await,
            10 => {
                mirror.kill().await.unwrap();
                mirror = spawn(&cluster, &dir, &options);
            }
            _ => {}
        }
    }
    // A command outlives its killed mirror, and would find our own changes.
    until_file(&cluster.dir().join("torn-checked-60"), "").await;
    mirror.kill().await.unwrap();
    // A start also mends what somebody has done to the files.
    cluster.shell(&format!(
        "cd {}/current && echo changed > a/k && touch stray && rm b/k/%value",
        dir.display()
    ));
    let _mirror = spawn(&cluster, &dir, &[]);
    let position = client.append(Append::new().delete("b/k/below")).await.unwrap();
    until_file(&dir.join("current/b/k"), "60").await;
    until_file(&dir.join("current/a/k"), "60").await;
    eventually("the status has the position, and only two trees are left", async || {
        let status: serde_json::Value =
            serde_json::from_slice(&fs::read(dir.join("status.json")).ok()?).unwrap();
        let trees =
            fs::read_dir(&dir).unwrap().filter(|entry| entry.as_ref().unwrap().file_type().unwrap().is_dir());
        (status["position"] == position && status["fresh_at_ms"].is_u64() && trees.count() == 2).then_some(())
    })
    .await;
    assert_eq!(cluster.shell(&format!("find {}/current/ -type f | wc -l", dir.display())).trim(), "7");
    assert_eq!(fs::read_dir(&parent).unwrap().count(), 1);
    assert!(!cluster.dir().join("escaped").exists() && !dir.join("escaped").exists());
    assert_eq!(fs::metadata(&dir).unwrap().permissions().mode() & 0o077, 0);
    assert!(!torn.exists());

    refuse(cluster.command(["mirror", "a/"]).arg(&dir), "another mirror is using it");
    refuse(cluster.command(["mirror", "a/"]).arg(cluster.dir()), "files that no mirror made");
    refuse(cluster.command(["mirror", ""]).arg(&dir), "cannot be empty");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_that_fails_or_hangs_runs_again_and_a_restart_needs_no_cluster() {
    let mut cluster = Cluster::start(1).await;
    let (dir, runs) = (cluster.dir().join("edge"), cluster.dir().join("runs"));
    cluster.client().append(Append::new().put("a/k", "v")).await.unwrap();
    let script = format!(
        "test -e {0} || {{ touch {0}; sleep 600; }}; cat $QUORUMLINE_MIRROR/a/k >> {0}",
        runs.display()
    );
    let options = ["--exec", &script, "--exec-timeout", "2s"];
    let mut mirror = spawn(&cluster, &dir, &options);
    until_file(&runs, "v").await;
    mirror.kill().await.unwrap();
    cluster.kill(&[0]);
    let _mirror = spawn(&cluster, &dir, &["--exec", &script]);
    until_file(&runs, "vv").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_leaves_the_previous_version_to_its_readers() {
    let cluster = Cluster::start(1).await;
    let (client, dir, runs) = (cluster.client(), cluster.dir().join("edge"), cluster.dir().join("runs"));
    let (mut mirror, mut trees) = (None, Vec::new());
    for value in ["1", "2"] {
        client.append(Append::new().put("a/k", value)).await.unwrap();
        mirror.get_or_insert_with(|| spawn(&cluster, &dir, &["--interval", "3s"]));
        until_file(&dir.join("current/a/k"), value).await;
        trees.push(dir.join(fs::read_link(dir.join("current")).unwrap()));
    }
    mirror.unwrap().kill().await.unwrap();
    let found = fs::read_to_string(trees[0].join("a/k")).ok();
    let script = format!("cat $QUORUMLINE_MIRROR/a/k > {}", runs.display());
    let _mirror = spawn(&cluster, &dir, &["--interval", "1h", "--exec", &script]);
    until_file(&runs, "2").await;
    assert_eq!(fs::read_to_string(trees[0].join("a/k")).ok(), found);
    assert_eq!(dir.join(fs::read_link(dir.join("current")).unwrap()), trees[1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_power_loss_the_command_runs_on_the_version_that_was_synced() {
    let mut cluster = Cluster::start(1).await;
    let (client, dir, runs) = (cluster.client(), cluster.dir().join("edge"), cluster.dir().join("runs"));
    client.append(Append::new().put("a/k", "1")).await.unwrap();
    let mut mirror = spawn(&cluster, &dir, &[]);
    until_file(&dir.join("current/a/k"), "1").await;
    let synced = fs::read(dir.join(".copy")).unwrap();
    let position = client.append(Append::new().put("a/k", "2")).await.unwrap();
    until_file(&dir.join("current/a/k"), "2").await;
    mirror.kill().await.unwrap();
    cluster.kill(&[0]);
    fs::write(dir.join(".copy"), synced).and(fs::write(dir.join("status.json"), "")).unwrap();
    let _mirror =
        spawn(&cluster, &dir, &["--exec", &format!("cat $QUORUMLINE_MIRROR/a/k >> {}", runs.display())]);
    until_file(&runs, "2").await;
    let status: serde_json::Value =
        serde_json::from_slice(&fs::read(dir.join("status.json")).unwrap()).unwrap();
    assert_eq!(status, serde_json::json!({ "position": position, "fresh_at_ms": null }));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_mirror_mends_what_others_do_to_its_files() {
    let cluster = Cluster::start(1).await;
    let (client, dir) = (cluster.client(), cluster.dir().join("edge"));
    client.append(Append::new().put("a/k", "v")).await.unwrap();
    let _mirror = spawn(&cluster, &dir, &["--interval", "10ms"]);
    until_file(&dir.join("current/a/k"), "v").await;
    for damage in ["rm current/a/k", "echo w > current/a/k", "rm current"] {
        cluster.shell(&format!("cd {} && {damage}", dir.display()));
        until_file(&dir.join("current/a/k"), "v").await;
    }
    // Nobody reads this tree, until it is the next version.
    eventually("the spare tree has lost the file", async || {
        fs::remove_file(dir.join(".tree-spare/a/k")).ok()
    })
    .await;
    client.append(Append::new().put("b/k", "v")).await.unwrap();
    until_file(&dir.join("current/b/k"), "v").await;
    assert_eq!(fs::read_to_string(dir.join("current/a/k")).unwrap(), "v");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_that_keeps_failing_holds_back_no_change() {
    let cluster = Cluster::start(1).await;
    let (client, dir) = (cluster.client(), cluster.dir().join("edge"));
    client.append(Append::new().put("a/k", "bad")).await.unwrap();
    // Longer than the pause between two runs.
    let _mirror = spawn(&cluster, &dir, &["--exec", "false", "--interval", "7s"]);
    until_file(&dir.join("current/a/k"), "bad").await;
    client.append(Append::new().put("a/k", "mended")).await.unwrap();
    until_file(&dir.join("current/a/k"), "mended").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_command_line_and_http_follow_several_prefixes() {
    let cluster = Cluster::start(1).await;
    cluster.client().append(Append::new().put("b/1", "").put("c/1", "").put("a/1", "")).await.unwrap();
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--no-buffer", "--noproxy", "*"]);
    curl.arg(format!("http://{}/v1/subscribe?prefix=a/&from=1&prefix=b%2F", cluster.address(0)));
    for mut command in [cluster.command(["watch", "--prefix=a/", "--prefix=b/", "--from=1"]), curl] {
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let (mut output, mut text) = (BufReader::new(child.stdout.take().unwrap()), String::new());
        while !text.contains("a/1") && output.read_line(&mut text).unwrap() > 0 {}
        child.kill().and_then(|()| child.wait()).unwrap();
        assert!(
            text.contains("b/1") && text.find("b/1") < text.find("a/1") && !text.contains("c/1"),
            "{text}"
        );
    }
}

/// Without it, a mirror could not tell a restore of its cluster from another's.
#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_began_with_a_snapshot_names_the_logs_origin_even_after_a_restart_in_an_outage() {
    let origin_at = async |client: quorumline_client::Client| {
        let ask = async || {
            let request = SubscribeRequest { with_ancestry: true, prefix: "a/".into(), ..Default::default() };
            let mut stream = LogClient::new(client.channel().await.ok()?).subscribe(request).await.ok()?;
            stream.get_mut().message().await.ok()??.ancestry?.origin
        };
        eventually("it names an origin", ask).await
    };
    let mut cluster = Cluster::found(1, &["init", "--open"]).forgetful().started().await;
    let client = cluster.client();
    let first = client.append(Append::new().put("a/k", "")).await.unwrap();
    cluster.stop(0).await;
    cluster.spawn(0);
    eventually("the log is trimmed", async || {
        client.append(Append::new().put("filler", vec![0; 200_000])).await.unwrap();
        cluster.status(0).await.filter(|status| status.first_position > first + 1)
    })
    .await;
    let origin = origin_at(client).await;
    let mut hub = Follower::start(&cluster, "hub", &cluster.addresses(), &[]);
    assert_eq!(origin_at(hub.client()).await, origin);
    assert!(hub.log().contains("installed the snapshot"));
    let proxy = Follower::start_proxy(&cluster, "proxy", &hub.as_source(), &[]);
    assert_eq!(origin_at(proxy.client()).await, origin);
    hub.stop();
    cluster.kill(&[0]);
    hub.spawn();
    assert_eq!(origin_at(hub.client()).await, origin);
}
