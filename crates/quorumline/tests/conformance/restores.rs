//! After a restore, whatever waits through outages ends with an error that says so.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use futures::future::join_all;
use quorumline_client::{Client, Config, Credentials, Start};
use serde_json::json;
use tokio::time::timeout;

use crate::adapter::Language;
use crate::harness::{Cluster, eventually, quorumline, succeed};

/// Well below the patience of the calls, which would end some of the waits too.
const PROMPTLY: Duration = Duration::from_secs(25);

pub fn back_up(cluster: &Cluster) -> String {
    let file = cluster.dir().join("backup").to_str().unwrap().to_owned();
    succeed(&mut cluster.command(["backup", &file, "--plain"]));
    file
}

/// Founds a cluster at the same addresses, in the place of the old one's folders.
pub fn restore_in_place(cluster: &mut Cluster, file: &str, options: &[&str]) {
    let (all, out) = (Vec::from_iter(0..cluster.size()), cluster.dir().join("restored"));
    cluster.kill(&all);
    let mut restore = quorumline(["restore", file, "--out", out.to_str().unwrap()]);
    for index in &all {
        restore.arg(format!("--member=r{index}={0},{0}", cluster.address(*index)));
    }
    succeed(restore.args(options));
    for index in all {
        for part in ["data", "tls"] {
            fs::remove_dir_all(cluster.folder(index).join(part)).unwrap();
            fs::rename(out.join(format!("r{index}")).join(part), cluster.folder(index).join(part)).unwrap();
        }
        cluster.spawn(index);
    }
}

/// Each kind of wait has a client of its own. All are under way when the cluster is `lost`.
async fn check_every_wait_ends(
    language: Language,
    mut cluster: Cluster,
    lose: impl AsyncFnOnce(&mut Cluster),
) {
    let mut config = json!({ "addresses": cluster.addresses() });
    if cluster.client_config().credentials.is_some() {
        config["credentials"] = json!(cluster.dir().join("root"));
    }
    let mut holder = language.connect(config.clone()).await;
    let lease = holder.ok("grant", json!({ "ttl_ms": 300_000 })).await;
    holder.ok("acquire", json!({ "key": "job", "value": "", "ttl_ms": 300_000 })).await;
    let mut waits = Vec::new();
    for (opening, wait, mut arguments) in [
        (Some("subscribe"), "next", json!({ "prefix": "quiet/", "from": 1 })),
        (Some("watch"), "next", json!({ "keys": { "key": "quiet" }, "from": 1 })),
        (Some("consumer"), "consume", json!({ "prefix": "quiet/", "key": "offset" })),
        (None, "next_object", json!({ "key": "table", "seen": 0 })),
        (None, "keep_alive", json!({ "lease_id": lease })),
        (None, "campaign", json!({ "key": "job", "value": "", "ttl_ms": 300_000 })),
    ] {
        let mut client = language.connect(config.clone()).await;
        client.get("job").await;
        if let Some(opening) = opening {
            client.ok(opening, std::mem::replace(&mut arguments, json!({}))).await;
        }
        waits.push(tokio::spawn(async move { (wait, client.ask(wait, arguments).await) }));
    }
    lose(&mut cluster).await;
    for ended in timeout(PROMPTLY, join_all(waits)).await.expect("a wait goes on") {
        let (wait, reply) = ended.unwrap();
        assert_eq!(reply["error"], "WrongCluster", "{wait}: {reply}");
    }
}

pub async fn every_wait_ends_after_a_restore_that_lacks_what_the_session_has_seen(language: Language) {
    let cluster = Cluster::start(3).await;
    let file = back_up(&cluster);
    check_every_wait_ends(language, cluster, async |it| restore_in_place(it, &file, &["--open"])).await;
}

pub async fn every_wait_ends_after_a_restore_that_has_all_that_the_session_has_seen(language: Language) {
    let restore = async |it: &mut Cluster| restore_in_place(it, &back_up(it), &["--open"]);
    check_every_wait_ends(language, Cluster::start(1).await, restore).await;
}

pub async fn every_wait_ends_after_a_restore_with_a_new_authority(language: Language) {
    let restore = async |it: &mut Cluster| restore_in_place(it, &back_up(it), &[]);
    check_every_wait_ends(language, Cluster::found(1, &["init"]).started().await, restore).await;
}

pub async fn every_wait_ends_after_a_move_that_has_lost_what_the_session_has_seen(language: Language) {
    let mut cluster = Cluster::start(1).await;
    cluster.stop(0).await;
    let data = cluster.data(0).display().to_string();
    cluster.shell(&format!("cp -a {data} {data}.old"));
    let go_back = async |cluster: &mut Cluster| {
        cluster.stop(0).await;
        cluster.shell(&format!("rm -r {data} && mv {data}.old {data}"));
        succeed(cluster.command_for("vouch", 0).arg("--accept-data-loss"));
        cluster.spawn(0);
    };
    check_every_wait_ends(language, cluster.started().await, go_back).await;
}

/// The limit that `docs/api.md` states: the other address may be that of the session's own cluster.
pub async fn a_subscription_outlasts_an_outage_while_only_half_of_its_addresses_refuse(language: Language) {
    let (mut own, other) = tokio::join!(Cluster::start(1), Cluster::start(1));
    let mut writer = language.client(&own).await;
    let position = writer.put("k", "before").await;
    let session = writer.ok("session", json!({})).await;
    let addresses = [other.address(0), own.address(0)];
    let mut subscriber = language.connect(json!({ "addresses": addresses, "session": session })).await;
    subscriber.ok("subscribe", json!({ "from": position + 1 })).await;
    own.kill(&[0]);
    let return_late = async {
        tokio::time::sleep(2 * quorumline_client::limits::REFUSAL_PATIENCE).await;
        own.spawn(0);
        writer.put("k", "after").await
    };
    let (event, position) = tokio::join!(subscriber.next(), return_late);
    assert_eq!(event["entries"], json!([[position, "k", "after"]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_command_line_stops_following_and_renewing_after_a_restore() {
    let mut cluster = Cluster::start(1).await;
    let file = back_up(&cluster);
    let lease = succeed(&mut cluster.command(["lease", "grant", "3s"]));
    let copy = cluster.dir().join("table");
    let commands = [
        &["tail", "-f"][..],
        &["watch", "--prefix", "k"],
        &["lease", "keep-alive", lease.trim()],
        &["object", "watch", "table", copy.to_str().unwrap()],
    ];
    let mut running = Vec::new();
    for (number, arguments) in commands.into_iter().enumerate() {
        let log = cluster.dir().join(format!("command-{number}"));
        let mut command = tokio::process::Command::from(cluster.command(arguments.iter().copied()));
        let output = fs::File::create(&log).unwrap();
        running
            .push((command.stdout(output).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap(), log));
    }
    eventually("the commands follow the log, and the lease has been renewed", async || {
        succeed(&mut cluster.command(["append", "-k", "k", "v"]));
        running[..2].iter().all(|(_, log)| fs::metadata(log).unwrap().len() > 0).then_some(())
    })
    .await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    restore_in_place(&mut cluster, &file, &["--open"]);
    for (command, _) in running {
        let output = timeout(PROMPTLY, command.wait_with_output()).await.expect("it goes on").unwrap();
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(2) && complaint.contains("as after a restore"), "{output:?}");
    }
}

/// An `EventSource` reconnects for ever, so its program must be able to tell this refusal from an outage.
#[tokio::test(flavor = "multi_thread")]
async fn an_event_stream_that_resumes_after_a_restore_is_told_of_the_other_history() {
    let mut cluster = Cluster::start(1).await;
    let file = back_up(&cluster);
    let seen = succeed(&mut cluster.command(["put", "k", "v", "--bookmark"]));
    restore_in_place(&mut cluster, &file, &["--open"]);
    cluster.until_ready(0).await;
    let mut curl = std::process::Command::new("curl");
    curl.args(["--silent", "--max-time", "20", "--noproxy", "*", "-H", "Accept: text/event-stream", "-H"]);
    curl.arg(format!("Last-Event-ID: {}", seen.trim()));
    let events = succeed(curl.arg(format!("http://{}/v1/subscribe?prefix=k", cluster.address(0))));
    let data = events.lines().find_map(|line| line.strip_prefix("data: ")).expect("an event");
    let error: serde_json::Value = serde_json::from_str(data).unwrap();
    assert_eq!((&error["code"], &error["other_history"]), (&json!("UNAVAILABLE"), &json!(true)), "{events}");
}

pub async fn a_quiet_consumer_saves_its_position_after_a_restore(language: Language) {
    let mut cluster = Cluster::start(1).await;
    language.client(&cluster).await.put("before", "").await;
    let backup = back_up(&cluster);
    restore_in_place(&mut cluster, &backup, &["--open"]);
    let (mut worker, mut other) = (language.client(&cluster).await, language.client(&cluster).await);
    let first = other.put("filler", "").await;
    other.put("done/at", &first.to_string()).await;
    worker.ok("consumer", json!({ "prefix": "jobs/", "key": "done/at" })).await;
    let saving = eventually("the position has moved on", async || {
        other.put("filler", "").await;
        (other.get("done/at").await[2].as_str()?.parse::<u64>().ok()? > first).then_some(())
    });
    tokio::select! {
        reply = worker.ask("consume", json!({})) => panic!("the prefix is not quiet: {reply}"),
        () = saving => {}
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_refusal_that_has_passed_does_not_make_an_outage_a_restore() {
    let (cluster, other) = (Cluster::start_secure(1).await, Cluster::found(1, &["init"]));
    let (authority, root) = ("root/authority.pem", cluster.dir().join("root"));
    cluster.shell(&format!("cp -r {} {}", root.display(), other.dir().join("service").display()));
    let trust = |cluster: &Cluster| {
        fs::copy(cluster.dir().join(authority), other.dir().join("service/authority.pem"))
    };
    trust(&other).unwrap();
    let credentials = Credentials::load(other.dir().join("service")).ok();
    let client = Client::new(Config { credentials, ..cluster.client_config() }).unwrap();
    eventually("it is refused", async || client.channel().await.err()).await;
    trust(&cluster).unwrap();
    let mut subscription = client.subscribe(Start::Position(1), "").with_progress();
    subscription.next().await.unwrap();
    cluster.pause(0);
    // By then it has hung up, and the refusal is old enough to count.
    let outage = async { while subscription.next().await.is_ok() {} };
    assert!(timeout(Duration::from_secs(7), outage).await.is_err(), "the subscription has ended");
}
