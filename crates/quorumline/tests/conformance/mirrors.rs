//! Watches of several prefixes, and the mirror that is built on them.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::time::Instant;

use serde_json::{Value, json};

use crate::adapter::{Adapter, Language, items, number, result};
use crate::follower::Follower;
use crate::harness::{Cluster, eventually, succeed};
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

/// Moves the mirror on to a position, and returns the last change of each key.
async fn changes_until(client: &mut Adapter, position: u64) -> Value {
    let mut changes = BTreeMap::new();
    loop {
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
    eventually("the log is trimmed", async || {
        writer.put("filler", &"x".repeat(200_000)).await;
        (writer.ask("read", json!({ "from": changed, "limit": 1 })).await["error"] == "Trimmed").then_some(())
    })
    .await;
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
    let (mut cluster, stranger) = tokio::join!(Cluster::start(1), Cluster::start(1));
    let (mut client, file) = (language.client(&cluster).await, cluster.dir().join("copy"));
    client.put("a/kept", "1").await;
    let backup = back_up(&cluster);
    let lost = client.put("b/lost", "1").await;
    result(&open(&mut client, &file).await);
    changes_until(&mut client, lost).await;
    let (mut misled, other_file) = (language.client(&stranger).await, cluster.dir().join("other"));
    fs::copy(&file, &other_file).unwrap();
    result(&open(&mut misled, &other_file).await);
    changes_until(&mut misled, lost).await;

    restore_in_place(&mut cluster, &backup, &["--open"]);
    let position = language.client(&cluster).await.put("b/new", "2").await;
    let (changes, refusal) =
        tokio::join!(changes_until(&mut client, position), misled.ask("mirror_next", json!({})));
    assert_eq!(changes, json!({ "b/lost": null, "b/new": "2" }));
    assert_eq!(refusal["error"], "WrongCluster", "{refusal}");
    assert_eq!(mirrored(&mut misled).await["values"], json!({ "a/kept": "1", "b/lost": "1" }));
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
