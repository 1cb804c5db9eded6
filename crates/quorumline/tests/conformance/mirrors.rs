//! Watches of several prefixes, and the mirror that is built on them.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use futures::future::join_all;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::task::AbortOnDropHandle;

use crate::adapter::{Adapter, Language, items, number, result};
use crate::disk::SmallDisk;
use crate::follower::Follower;
use crate::harness::{Cluster, Flow, PATIENCE, Proxy, eventually, succeed};
use crate::restores::{back_up, restore_in_place};

/// Returns the position of the batch's last write.
async fn put_all(writer: &mut Adapter, keys: &[&str], value: &str) -> u64 {
    let writes = Vec::from_iter(keys.iter().map(|key| json!({ "key": key, "value": value })));
    number(&result(&writer.append(json!({ "writes": writes })).await)) + keys.len() as u64 - 1
}

fn keys_of(entries: &Value) -> Vec<&str> {
    items(entries).iter().map(|entry| entry[1].as_str().unwrap()).collect()
}

async fn open(client: &mut Adapter, file: &PathBuf) -> Value {
    client.ask("mirror", json!({ "prefixes": ["b/", "a/"], "file": file })).await
}

async fn mirrored(client: &mut Adapter) -> Value {
    client.ok("mirrored", json!({})).await
}

async fn trim_past(writer: &mut Adapter, position: u64) {
    eventually("the log is trimmed", async || {
        writer.put("filler", &"x".repeat(200_000)).await;
        (writer.ask("read", json!({ "from": position, "limit": 1 })).await["error"] == "Trimmed")
            .then_some(())
    })
    .await;
}

/// Moves the mirror on to a position, and returns the last change of each key.
async fn changes_until(client: &mut Adapter, position: u64) -> Value {
    let (mut changes, began) = (BTreeMap::new(), Instant::now());
    loop {
        assert!(began.elapsed() < PATIENCE, "the mirror does not reach position {position}");
        for change in items(&client.ok("mirror_next", json!({})).await) {
            changes.insert(change[1].as_str().unwrap_or("binary").to_owned(), change[2].clone());
        }
        if number(&mirrored(client).await["position"]) >= position {
            return json!(changes);
        }
    }
}

pub async fn a_watch_has_several_prefixes_in_one_order_and_needs_the_right_to_each(language: Language) {
    let cluster = Cluster::start_secure(1).await;
    cluster.shell(&format!(
        "cd {} && quorumline certify agent --cluster . --out agent && quorumline rights set agent --read a/ --read c/ &&
        quorumline rights set edge --read .rights/ --read a/ --read b/ --read c/",
        cluster.dir().display()
    ));
    let follower = Follower::start(&cluster, "edge", &cluster.addresses(), &["a/", "b/", "c/"]);
    cluster.shell("quorumline rights set proxy --read .rights/ --read a/ --read b/ --read c/");
    let proxy = Follower::start_proxy(&cluster, "proxy", &cluster.addresses(), &[]);
    let connect = async |address: &str, service| {
        language.connect(json!({ "addresses": [address], "credentials": cluster.dir().join(service) })).await
    };
    let mut writer = connect(cluster.address(0), "root").await;
    let first = put_all(&mut writer, &["c/1", "b/1", "a/1"], "").await - 2;
    let keys = json!({ "prefixes": ["c/", "a/", "a/1"] });
    for (round, address) in [cluster.address(0), &follower.address, &proxy.address].into_iter().enumerate() {
        let mut agent = connect(address, "agent").await;
        agent.ok("watch", json!({ "keys": keys, "from": first })).await;
        assert_eq!(keys_of(&agent.next().await["entries"])[..2], ["c/1", "a/1"]);

        let written = put_all(&mut writer, &["a/2", "b/2", "c/2"], "").await;
        // So that its session has seen the write.
        assert_eq!(agent.get("c/2").await[0], written);
        agent.ok("watch", json!({ "keys": keys, "snapshot": true })).await;
        assert_eq!(keys_of(&agent.snapshot().await.0.into()), ["a/1", "a/2", "c/1", "c/2"], "at {round}");
        for batch in [&["c/2"][..], &["a/2"], &["c/1", "b/1", "a/1"]] {
            put_all(&mut writer, &["b/3"], "").await;
            put_all(&mut writer, batch, "").await;
            let wanted = Vec::from_iter(batch.iter().copied().filter(|key| *key != "b/1"));
            assert_eq!(keys_of(&agent.next().await["entries"]), wanted, "at {round}");
        }

        for (prefixes, error) in [(json!(["a/", "b/"]), "Denied"), (json!([]), "Invalid")] {
            agent.ok("watch", json!({ "keys": { "prefixes": prefixes }, "snapshot": true })).await;
            assert_eq!(agent.ask("next", json!({})).await["error"], error, "at {round}");
        }
    }
}

pub async fn a_mirror_changes_by_whole_requests_and_knows_its_staleness(language: Language) {
    let mut cluster = Cluster::start(3).await;
    let (mut writer, mut client) = (language.client(&cluster).await, language.client(&cluster).await);
    client.ok("mirror", json!({ "prefixes": ["a/", "b/"] })).await;
    let unready = mirrored(&mut client).await;
    assert!(unready["ready"] == false && unready["staleness_ms"].is_null(), "{unready}");
    assert_eq!(client.ok("mirror_next", json!({})).await, json!([]));

    let mut last = 0;
    for round in 0..20 {
        if round == 10 {
            cluster.kill(&[0]);
        }
        last = put_all(&mut writer, &["a/k", "other", "b/k"], &format!("{round:<30000}")).await;
        client.ok("mirror_next", json!({})).await;
        let values = mirrored(&mut client).await["values"].take();
        assert!(values["a/k"] == values["b/k"] && values["other"].is_null());
    }
    changes_until(&mut client, last).await;

    // Whenever it claims to be fresher than an acknowledged write, it has that write.
    let position = put_all(&mut writer, &["other"], "").await;
    let acknowledged = Instant::now();
    let fresh = eventually("the mirror is fresher than the write", async || {
        client.ok("mirror_next", json!({})).await;
        let age_ms = acknowledged.elapsed().as_millis() as u64;
        Some(mirrored(&mut client).await)
            .filter(|it| it["staleness_ms"].as_u64().is_some_and(|ms| ms + 1 < age_ms))
    })
    .await;
    assert!(number(&fresh["position"]) >= position);

    cluster.kill(&[1, 2]);
    let killed = Instant::now();
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    assert!(killed.elapsed().as_millis() as u64 <= number(&mirrored(&mut client).await["staleness_ms"]) + 1);
}

/// The file is written by one language, and taken over by Rust and back.
pub async fn a_mirror_outlasts_a_restart_in_an_outage_and_a_trimmed_log(language: Language) {
    let mut cluster = Cluster::found(1, &["init", "--open"]).forgetful().started().await;
    let (mut writer, mut client) = (language.client(&cluster).await, language.client(&cluster).await);
    let file = cluster.dir().join("copy");
    writer.ok("txn", json!({ "txn": { "then": [{ "put": { "key_base64": "YS//", "value": "1" } }] } })).await;
    let position = put_all(&mut writer, &["a/same", "a/gone"], "1").await;
    result(&open(&mut client, &file).await);
    changes_until(&mut client, position).await;
    let position = put_all(&mut writer, &["b/changed"], "1").await;
    assert_eq!(changes_until(&mut client, position).await, json!({ "b/changed": "1" }));
    let all = json!({ "binary": "1", "a/same": "1", "a/gone": "1", "b/changed": "1" });

    cluster.kill(&[0]);
    let mut rust = Language::Rust.client(&cluster).await;
    client.ok("mirror", json!({ "prefixes": ["none"] })).await;
    result(&open(&mut rust, &file).await);
    assert_eq!(changes_until(&mut rust, position).await, all);
    rust.ok("mirror", json!({ "prefixes": ["none"] })).await;

    cluster.spawn(0);
    result(&writer.append(json!({ "writes": [{ "key": "a/gone", "delete": true }] })).await);
    let changed = put_all(&mut writer, &["b/changed", "b/new"], "2").await;
    trim_past(&mut writer, changed).await;
    cluster.kill(&[0]);
    // A crash has left half of a record.
    fs::write(&file, [fs::read(&file).unwrap(), vec![9, 0, 0, 0, 1]].concat()).unwrap();
    result(&open(&mut client, &file).await);
    let restarted = mirrored(&mut client).await;
    assert!(restarted["ready"] == true && restarted["staleness_ms"].is_null(), "{restarted}");
    assert_eq!(changes_until(&mut client, position).await, all);

    cluster.spawn(0);
    assert_eq!(
        changes_until(&mut client, changed).await,
        json!({ "a/gone": null, "b/changed": "2", "b/new": "2" })
    );
    let later = put_all(&mut writer, &["a/same"], "3").await;
    assert_eq!(changes_until(&mut client, later).await, json!({ "a/same": "3" }));
    let before = mirrored(&mut client).await;
    result(&open(&mut client, &file).await);
    assert_eq!(mirrored(&mut client).await["values"], before["values"]);
}

pub async fn a_mirror_follows_a_restore_but_not_a_new_cluster(language: Language) {
    let (mut cluster, new, mut foreign) =
        tokio::join!(Cluster::start(1), Cluster::start(1), Cluster::start(1));
    let (mut client, file) = (language.client(&cluster).await, cluster.dir().join("copy"));
    client.put("a/kept", "1").await;
    let backup = back_up(&cluster);
    // So that the copy's own mark is of an epoch which the backup lacks.
    cluster.kill(&[0]);
    cluster.spawn(0);
    let lost = client.put("b/lost", "1").await;
    result(&open(&mut client, &file).await);
    changes_until(&mut client, lost).await;
    // Both logs are longer than the copy's, and one has been restored too.
    for stranger in [&new, &foreign] {
        put_all(&mut language.client(stranger).await, &["x", "y", "z"], "").await;
    }
    let foreign_backup = back_up(&foreign);
    restore_in_place(&mut foreign, &foreign_backup, &["--open"]);
    let refusals = [&new, &foreign].map(async |stranger| {
        let (mut misled, other_file) = (language.client(stranger).await, stranger.dir().join("copy"));
        fs::copy(&file, &other_file).unwrap();
        result(&open(&mut misled, &other_file).await);
        changes_until(&mut misled, lost).await;
        misled
    });
    let mut misled = join_all(refusals).await;

    restore_in_place(&mut cluster, &backup, &["--open"]);
    let position = language.client(&cluster).await.put("b/new", "2").await;
    let refusals = join_all(misled.iter_mut().map(async |misled| {
        let refusal = misled.ask("mirror_next", json!({})).await;
        assert_eq!(refusal["error"], "WrongCluster", "{refusal}");
        assert_eq!(mirrored(misled).await["values"], json!({ "a/kept": "1", "b/lost": "1" }));
    }));
    let (changes, _) = tokio::join!(changes_until(&mut client, position), refusals);
    assert_eq!(changes, json!({ "b/lost": null, "b/new": "2" }));
}

/// Its address leads to a stranger until a scout has subscribed there, and then back to its own cluster.
pub async fn a_mirror_outlasts_a_refusal_that_ends_just_after_it_has_looked_for_a_restore(
    language: Language,
) {
    let (cluster, stranger) = tokio::join!(Cluster::start(1), Cluster::start(1));
    let (mut writer, file) = (language.client(&cluster).await, cluster.dir().join("copy"));
    let first = writer.put("a/k", "1").await;
    result(&open(&mut writer, &file).await);
    changes_until(&mut writer, first).await;
    writer.ok("mirror", json!({ "prefixes": ["none"] })).await;

    let (listener, is_back) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::new(AtomicBool::new(false)));
    let mut client = language.connect(json!({ "addresses": [listener.local_addr().unwrap()] })).await;
    let targets = [&stranger, &cluster].map(|it| it.address(0).to_owned());
    let _forwarding = AbortOnDropHandle::new(tokio::spawn(async move {
        while let Ok((caller, _)) = listener.accept().await {
            let target = TcpStream::connect(&targets[usize::from(is_back.load(SeqCst))]).await.unwrap();
            let ((mut calls, mut to_caller), (mut answers, mut to_target)) =
                (caller.into_split(), target.into_split());
            let (is_back, mut buffer) = (is_back.clone(), vec![0; 1 << 16]);
            tokio::spawn(async move { tokio::io::copy(&mut answers, &mut to_caller).await });
            tokio::spawn(async move {
                while let Ok(count @ 1..) = calls.read(&mut buffer).await {
                    is_back.fetch_or(buffer[..count].windows(4).any(|it| it == b"\n\x02a/"), SeqCst);
                    _ = to_target.write_all(&buffer[..count]).await;
                }
            });
        }
    }));
    result(&open(&mut client, &file).await);
    let last = writer.put("a/k", "2").await;
    assert_eq!(changes_until(&mut client, last).await, json!({ "a/k": "2" }));
}

/// Only half of its addresses refuse it, and the other answers sooner.
pub async fn a_mirror_leaves_a_follower_of_the_old_cluster_for_a_restore(language: Language) {
    let mut cluster = Cluster::start(1).await;
    let old = language.client(&cluster).await.put("a/k", "old").await;
    let follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    follower.until_status("it has the key", |status| status["position"].as_u64() >= Some(old)).await;
    let far = Proxy::delayed(cluster.address(0), Duration::from_millis(20)).await;
    let mut client = language.connect(json!({ "addresses": [follower.address, far.address] })).await;
    client.ok("mirror", json!({ "prefixes": ["a/"] })).await;
    changes_until(&mut client, old).await;
    let backup = back_up(&cluster);
    restore_in_place(&mut cluster, &backup, &["--open"]);
    let position = language.client(&cluster).await.put("a/k", "restored").await;
    assert_eq!(changes_until(&mut client, position).await, json!({ "a/k": "restored" }));
}

/// A follower that has too few prefixes refuses it, and one that is cut off says nothing.
pub async fn a_mirror_that_is_trimmed_past_takes_a_snapshot_beside_followers_that_cannot_help(
    language: Language,
) {
    let cluster = Cluster::found(1, &["init", "--open"]).forgetful().started().await;
    let mut writer = language.client(&cluster).await;
    let old = writer.put("b/k", "old").await;
    let (link, files) =
        (Proxy::to(cluster.address(0)).await, ["one", "two"].map(|it| cluster.dir().join(it)));
    let followers = [
        Follower::start(&cluster, "narrow", &cluster.addresses(), &["a/"]),
        Follower::start(&cluster, "cut", std::slice::from_ref(&link.address), &[]),
    ];
    followers[1].until_status("it has the key", |status| status["position"].as_u64() >= Some(old)).await;
    for file in &files {
        result(&open(&mut writer, file).await);
        changes_until(&mut writer, old).await;
    }
    writer.ok("mirror", json!({ "prefixes": ["none"] })).await;
    link.set(Flow::Frozen);
    let new = writer.put("b/k", "new").await;
    trim_past(&mut writer, new).await;
    join_all(followers.iter().zip(&files).map(async |(follower, file)| {
        let far = Proxy::delayed(&follower.address, Duration::from_millis(20)).await;
        let mut client = language.connect(json!({ "addresses": [cluster.address(0), far.address] })).await;
        result(&open(&mut client, file).await);
        // It looks for a longer log only at the addresses that it has reached. If that takes longer, the test merely shows less.
        tokio::time::sleep(Duration::from_millis(500)).await;
        assert_eq!(changes_until(&mut client, new).await, json!({ "b/k": "new" }));
    }))
    .await;
}

pub async fn a_mirror_takes_a_snapshot_from_a_member_that_it_was_not_given(language: Language) {
    let mut cluster = Cluster::found(1, &["init"]).forgetful().started().await;
    let (root, file) = (cluster.dir().join("root"), cluster.dir().join("copy"));
    let connect =
        async |address: &str| language.connect(json!({ "addresses": [address], "credentials": root })).await;
    let mut client = connect(cluster.address(0)).await;
    let first = client.put("a/k", "first").await;
    // The second time it begins with its file.
    for _ in 0..2 {
        result(&open(&mut client, &file).await);
        changes_until(&mut client, first).await;
    }
    let (new, member) = cluster.plan_replica("new");
    succeed(cluster.command(["member", "add", &member, "--cluster"]).arg(cluster.dir()));
    cluster.configure(new, "storage", "retained_bytes", 1 << 20);
    cluster.spawn(new);
    cluster.until_ready(new).await;
    let mut writer = connect(cluster.address(new)).await;
    eventually("the old member is removed", async || {
        cluster.command(["member", "remove", "r0"]).output().unwrap().status.success().then_some(())
    })
    .await;
    changes_until(&mut client, writer.put("a/k", "second").await).await;
    // That ends the mirror's stream, and it opens no other until it is asked for more.
    cluster.kill(&[0, new]);
    cluster.spawn(new);
    let last = writer.put("a/k", "last").await;
    trim_past(&mut writer, last).await;
    assert_eq!(changes_until(&mut client, last).await, json!({ "a/k": "last" }));
}

fn small_disk(cluster: &Cluster) -> SmallDisk {
    fs::create_dir(cluster.dir().join("disk")).unwrap();
    SmallDisk::mount_at(&cluster.dir().join("disk"), 0, 1_200_000)
}

pub async fn a_mirror_gets_past_values_that_did_not_fit_its_disk(language: Language) {
    let cluster = Cluster::start(1).await;
    let (mut client, disk) = (language.client(&cluster).await, small_disk(&cluster));
    result(&open(&mut client, &disk.path("copy")).await);
    let first = client.put("a/k", "first").await;
    changes_until(&mut client, first).await;
    put_all(&mut client, &["a/k", "b/k"], &"x".repeat(900_000)).await;
    let last = put_all(&mut client, &["a/k", "b/k"], "small").await;
    assert_eq!(changes_until(&mut client, last).await, json!({ "a/k": "small", "b/k": "small" }));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_command_starts_again_once_the_keys_fit_its_disk() {
    let cluster = Cluster::start(1).await;
    let (mut writer, disk) = (Language::Rust.client(&cluster).await, small_disk(&cluster));
    let spawn = || {
        let mut command = tokio::process::Command::from(cluster.command(["mirror", "a/"]));
        command.arg(disk.path("edge")).stdout(std::process::Stdio::null()).kill_on_drop(true).spawn().unwrap()
    };
    let until_shown = async |value: &str| {
        let read = || fs::read_to_string(disk.path("edge/current/a/k")).ok();
        eventually("the value is shown", async || read().filter(|shown| shown == value)).await
    };
    writer.put("a/k", "first").await;
    let mut mirror = spawn();
    until_shown("first").await;
    // The library's file has room for it, and then the folder has none.
    writer.put("a/k", &"x".repeat(900_000)).await;
    assert!(!eventually("it exits", async || mirror.try_wait().unwrap()).await.success());
    until_shown("first").await;
    writer.put("a/k", "small").await;
    let _mirror = spawn();
    until_shown("small").await;
}

pub async fn a_mirrors_file_forgets_a_purged_value_and_is_never_another_file(language: Language) {
    let cluster = Cluster::start(1).await;
    let (mut client, file) = (language.client(&cluster).await, cluster.dir().join("copy"));
    fs::write(&file, "somebody's notes").unwrap();
    assert_eq!(open(&mut client, &file).await["error"], "File");
    assert_eq!(fs::read_to_string(&file).unwrap(), "somebody's notes");
    fs::remove_file(&file).unwrap();

    let position = client.put("a/key", "the secret").await;
    result(&open(&mut client, &file).await);
    assert_eq!(open(&mut Language::Rust.client(&cluster).await, &file).await["error"], "File");
    changes_until(&mut client, position).await;
    let has_secret = || String::from_utf8_lossy(&fs::read(&file).unwrap()).contains("the secret");
    assert!(has_secret());
    succeed(&mut cluster.command(["purge", "a/key"]));
    assert_eq!(changes_until(&mut client, position + 1).await, json!({ "a/key": null }));
    client.ok("mirror_next", json!({})).await;
    assert!(!has_secret());

    client.ok("mirror", json!({ "prefixes": ["a/"], "file": file })).await;
    assert_eq!(mirrored(&mut client).await["ready"], false, "the file is of other prefixes");
}
