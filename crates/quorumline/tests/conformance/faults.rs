//! What each client promises while replicas are paused, killed and restarted.

use std::cell::Cell;

use serde_json::{Value, json};

use crate::adapter::{Adapter, Language, items, number, put, result};
use crate::follower::Follower;
use crate::harness::{Cluster, eventually, succeed};

const WINDOW: usize = 20;
const ROUNDS_PER_FAULT: u64 = 5;

/// How many rounds a user of the cluster has done, and whether it should do another.
#[derive(Default)]
struct Progress {
    rounds: Cell<u64>,
    stopped: Cell<bool>,
}

impl Progress {
    fn goes_on(&self) -> bool {
        self.rounds.set(self.rounds.get() + 1);
        !self.stopped.get()
    }
}

/// Returns the entries that were acknowledged, in the order in which they were sent.
async fn write(mut client: Adapter, key: &str, ordered: bool, progress: &Progress) -> Vec<Value> {
    let mut written = Vec::new();
    while progress.goes_on() {
        let values = Vec::from_iter((written.len()..).take(WINDOW).map(|value| value.to_string()));
        let batches = Vec::from_iter(values.iter().map(|value| put(key, value)));
        let replies = client.ok("append", json!({ "batches": batches, "ordered": ordered })).await;
        written.extend(
            items(&replies).iter().zip(values).map(|(reply, value)| json!([result(reply), key, value])),
        );
    }
    written
}

async fn read_stale(mut client: Adapter, progress: &Progress) {
    let mut last = 0;
    while progress.goes_on() {
        let position =
            number(&client.ok("get", json!({ "key": "ordered", "stale": true })).await["position"]);
        assert!(position >= last, "the session went back from {last} to {position}");
        last = position;
    }
}

/// Returns what the subscription delivers, up to the key `end`.
async fn follow(mut client: Adapter, count: &Cell<u64>) -> Vec<Value> {
    let mut delivered = Vec::<Value>::new();
    client.ok("subscribe", json!({ "from": 1 })).await;
    while delivered.last().is_none_or(|entry| entry[1] != "end") {
        delivered.extend_from_slice(items(&client.next().await["entries"]));
        count.set(delivered.len() as u64);
    }
    delivered
}

/// Each fault lasts until every user has made progress in spite of it.
async fn torment(cluster: &mut Cluster, users: &[Progress; 3], delivered: &Cell<u64>) {
    let advance = async || {
        for (index, user) in users.iter().enumerate() {
            let goal = user.rounds.get() + ROUNDS_PER_FAULT;
            eventually(&format!("user {index} gets on"), async || (user.rounds.get() >= goal).then_some(()))
                .await;
        }
        // A backlog must not pass for progress, so the subscriber must reach what was just written.
        let written = (users[0].rounds.get() + users[1].rounds.get() - 2) * WINDOW as u64;
        eventually("the subscriber gets on", async || (delivered.get() >= written).then_some(())).await;
    };
    for replica in 0..cluster.size() {
        advance().await;
        cluster.pause(replica);
        advance().await;
        cluster.resume(replica);
        advance().await;
        cluster.kill(&[replica]);
        advance().await;
        cluster.spawn(replica);
        cluster.until_ready(replica).await;
    }
    cluster.kill(&[0, 1, 2]);
    (0..3).for_each(|replica| cluster.spawn(replica));
    advance().await;
    users.iter().for_each(|user| user.stopped.set(true));
}

pub async fn every_promise_holds_while_replicas_pause_and_die(language: Language) {
    let mut cluster = Cluster::start(3).await;
    let (users, count) = <([Progress; 3], Cell<u64>)>::default();
    // Separate clients, so that each must notice trouble by itself.
    let ordered = write(language.client(&cluster).await, "ordered", true, &users[0]);
    let unordered = write(language.client(&cluster).await, "unordered", false, &users[1]);
    let reader = read_stale(language.client(&cluster).await, &users[2]);
    let subscriber = follow(language.client(&cluster).await, &count);
    let mut last_writer = language.client(&cluster).await;
    let writers = async {
        let (ordered, unordered, (), ()) =
            tokio::join!(ordered, unordered, reader, torment(&mut cluster, &users, &count));
        assert!(ordered.is_sorted_by_key(|entry| number(&entry[0])), "the stream lost its order");
        [ordered, unordered, vec![json!([last_writer.put("end", "").await, "end", ""])]].concat()
    };
    let (mut acknowledged, delivered) = tokio::join!(writers, subscriber);

    // Positions are dense, so this leaves no room for an append that was written twice.
    acknowledged.sort_by_key(|entry| number(&entry[0]));
    assert!(acknowledged.iter().map(|entry| number(&entry[0])).eq(1..=acknowledged.len() as u64));
    assert!(delivered == acknowledged, "the subscription had a gap, a repeat or another entry");
}

pub async fn an_unknown_outcome_is_settled_by_its_id(language: Language) {
    let mut cluster = Cluster::start(1).await;
    let mut patient = language.client(&cluster).await;
    let hasty = json!({ "addresses": cluster.addresses(), "patience_ms": 500 });
    let mut client = language.connect(hasty.clone()).await;
    // If the machine stalls, the client may give up before it has sent anything, and must then say so.
    let id = eventually("an append is left in doubt", async || {
        client.ask("get", json!({ "key": "k" })).await.get("ok")?;
        cluster.pause(0);
        let reply = client.append(put("k", "once")).await;
        cluster.resume(0);
        assert!(reply["error"] == "OutcomeUnknown" || reply["error"] == "Unavailable", "{reply}");
        (reply["error"] == "OutcomeUnknown").then(|| reply["id"].clone())
    })
    .await;
    let retry = json!({ "writes": [{ "key": "k", "value": "once" }], "id": id });
    assert_eq!(patient.append(retry.clone()).await["ok"], 1);

    cluster.kill(&[0]);
    assert_eq!(language.connect(hasty).await.append(put("k", "never")).await["error"], "Unavailable");
    cluster.spawn(0);
    assert_eq!(patient.append(retry).await["ok"], 1);
    assert_eq!(patient.ok("read", json!({})).await["entries"], json!([[1, "k", "once"]]));
}

pub async fn a_retry_that_reaches_nobody_does_not_deny_the_first_attempt(language: Language) {
    let mut cluster = Cluster::start(1).await;
    let mut first = language.client(&cluster).await;
    let mut batch = put("k", "once");
    batch["id"] = first.ok("request_id", json!({})).await;
    assert_eq!(first.append(batch.clone()).await["ok"], 1);

    cluster.kill(&[0]);
    let mut second = language.connect(json!({ "addresses": cluster.addresses(), "patience_ms": 200 })).await;
    let reply = second.append(batch.clone()).await;
    assert!(reply["error"] == "OutcomeUnknown" && reply["id"] == batch["id"], "{reply}");
}

pub async fn a_session_never_goes_back_or_elsewhere(language: Language) {
    let (mut cluster, other) = (Cluster::start(1).await, Cluster::start(1).await);
    let mut follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    let (mut writer, stale) = (language.client(&cluster).await, json!({ "key": "k", "stale": true }));
    let mut local = language.connect(json!({ "addresses": [follower.address] })).await;
    writer.put("k", "old").await;
    assert_eq!(writer.ok("get", stale.clone()).await["staleness_ms"], Value::Null);
    assert_eq!(local.get("k").await[2], "old");
    eventually("it knows how stale it is", async || {
        local.ok("get", stale.clone()).await["staleness_ms"].as_u64()
    })
    .await;
    number(&local.ok("read", json!({ "stale": true })).await["staleness_ms"]);
    number(&local.ok("list", json!({ "prefix": "", "stale": true })).await["staleness_ms"]);
    local.ok("subscribe", json!({ "snapshot": true })).await;
    number(&local.next().await["staleness_ms"]);

    // The follower misses a write, and has nobody to learn it from.
    follower.stop();
    writer.put("k", "new").await;
    let session = writer.ok("session", json!({})).await;
    cluster.kill(&[0]);
    follower.spawn();
    assert_eq!(local.ok("get", stale.clone()).await["entries"][0][2], "old");
    for _ in 0..3 {
        succeed(&mut other.command(["append", "-k", "k", "another cluster's"]));
    }
    let mut config = json!({ "addresses": [other.address(0), follower.address], "session": session });
    let mut patient = language.connect(config.clone()).await;
    config["patience_ms"] = 1_000.into();
    assert_eq!(language.connect(config).await.ask("get", stale.clone()).await["error"], "Unavailable");
    cluster.spawn(0);
    assert_eq!(patient.ok("get", stale).await["entries"][0][2], "new");
}

pub async fn a_subscriber_left_behind_is_told_or_starts_over(language: Language) {
    let mut cluster = Cluster::found(1, &["init", "--open"]).forgetful().started().await;
    let (mut writer, mut subscriber) = (language.client(&cluster).await, language.client(&cluster).await);
    writer.put("k/gone", "").await;
    subscriber.ok("subscribe", json!({ "prefix": "k/", "snapshot": true })).await;
    assert_eq!(subscriber.snapshot().await, (vec![json!([1, "k/gone", ""])], 1));

    // No client subscribes again until it is asked for an event.
    cluster.kill(&[0]);
    cluster.spawn(0);
    result(&writer.append(json!({ "writes": [{ "key": "k/gone", "delete": true }] })).await);
    writer.put("k/kept", "").await;
    eventually("the log is trimmed", async || {
        writer.put("filler", &"x".repeat(200_000)).await;
        (writer.ask("read", json!({ "from": 3, "limit": 1 })).await["error"] == "Trimmed").then_some(())
    })
    .await;
    assert_eq!(subscriber.snapshot().await.0, [json!([3, "k/kept", ""])]);
    let position = writer.put("k/later", "").await;
    assert_eq!(subscriber.next().await["entries"], json!([[position, "k/later", ""]]));

    subscriber.ok("subscribe", json!({ "from": 1 })).await;
    let refusal = subscriber.ask("next", json!({})).await;
    assert!(refusal["error"] == "Trimmed" && number(&refusal["first_position"]) > 3, "{refusal}");
}

pub async fn an_idle_client_keeps_three_connections_and_outlives_those_replicas(language: Language) {
    let mut cluster = Cluster::start(7).await;
    let mut client = language.client(&cluster).await;
    client.put("key", "before").await;
    let connected = || {
        Vec::from_iter(
            (0..7).filter(|index| crate::harness::connections_to(&[cluster.address(*index).into()]) > 0),
        )
    };
    // It may also have three while it is still connecting.
    tokio::time::sleep(quorumline_client::limits::REST_DELAY / 2).await;
    let kept = eventually("it keeps three", async || Some(connected()).filter(|kept| kept.len() == 3)).await;
    cluster.kill(&kept);
    client.put("key", "after").await;
}
