//! Whatever a client is shown of the log advances its session, be it by an answer, an error or a subscription.

use serde_json::{Value, json};

use crate::adapter::{Language, number, put, result};
use crate::follower::Follower;
use crate::harness::{Cluster, eventually};

/// Makes each case's calls with a new client. Returns the cases whose session is then short of the position owed.
async fn short_sessions(language: Language, address: &str, cases: &[(&str, u64, Value)]) -> Vec<String> {
    let mut short = Vec::new();
    for (name, owed, calls) in cases {
        let mut client = language.connect(json!({ "addresses": [address] })).await;
        let mut reply = Value::Null;
        for call in calls.as_array().unwrap() {
            reply = client.ask(call["op"].as_str().unwrap(), call.clone()).await;
        }
        let position = number(&client.ok("session", json!({})).await["position"]);
        if position < *owed {
            short.push(format!(
                "{name}: the session is at {position}, and not at {owed}, after {:.200}",
                reply.to_string()
            ));
        }
    }
    short
}

fn append(batch: Value) -> Value {
    json!([{ "op": "append", "batches": [batch] }])
}

fn put_if_at(key: &str, position: u64) -> Value {
    json!({ "writes": [{ "key": key, "value": "" }], "conditions": [{ "key": key, "position": position }] })
}

pub async fn every_answer_and_error_advances_the_session(language: Language) {
    let cluster = Cluster::start(1).await;
    let follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    let mut writer = language.client(&cluster).await;
    let acquire = |key| json!({ "key": key, "value": "", "ttl_ms": 600_000 });
    let (ended, held) = (writer.ok("acquire", acquire("a")).await, writer.ok("acquire", acquire("b")).await);
    let (flag, gone) = (writer.put("flag", "on").await, writer.put("gone", "").await);
    let mut repeated = put_if_at("gone", gone);
    repeated["id"] = writer.ok("request_id", json!({})).await;
    let deleted =
        number(&result(&writer.append(json!({ "writes": [{ "key": "gone", "delete": true }] })).await));
    assert_eq!(writer.append(repeated.clone()).await["error"], "ConditionFailed");
    writer.ok("release", json!({ "lease": ended })).await;
    let (released, token) = (deleted + 1, number(&held));

    let fenced = json!({ "writes": [{ "key": "k", "value": "" }], "holding": ended });
    let ordered = json!([{ "op": "append", "batches": [put_if_at("flag", 0)], "ordered": true }]);
    let cases = [
        ("a failed condition", flag, append(put_if_at("flag", 0))),
        ("a failed condition in an ordered stream", flag, ordered),
        // The next three name no position, and yet show that a delete has happened.
        ("a condition on a deleted key", deleted, append(put_if_at("gone", gone))),
        ("the same under a used request ID", deleted, append(repeated)),
        ("a fence of a released lease", released, append(fenced)),
        ("a renewal of a released lease", released, json!([{ "op": "renew", "lease": ended }])),
        ("a renewal", token, json!([{ "op": "renew", "lease": held }])),
        ("a taken lease", token, json!([{ "op": "acquire", "key": "b", "value": "", "ttl_ms": 1_000 }])),
        ("a taken lock", token, json!([{ "op": "try_lock", "key": "b", "value": "", "ttl_ms": 1_000 }])),
        ("a leader", token, json!([{ "op": "leader", "key": "b" }])),
        ("a range", released, json!([{ "op": "range", "keys": { "prefix": "" } }])),
        ("a range of the past", 1, json!([{ "op": "range", "keys": { "key": "a", "at_revision": 2 } }])),
        ("a list of leases", released, json!([{ "op": "leases" }])),
        (
            "a failed comparison",
            released,
            json!([{ "op": "txn", "txn": { "if": [{ "key": "a", "version": 1 }] } }]),
        ),
        ("a revoke of no lease", released, json!([{ "op": "revoke", "lease_id": 5 }])),
        ("a keep-alive of no lease", released, json!([{ "op": "keep_alive_once", "lease_ids": [5] }])),
        ("a history", released, json!([{ "op": "history", "key": "a" }])),
        ("a list of streams", released, json!([{ "op": "streams", "prefix": "" }])),
        ("a listing", released, json!([{ "op": "list", "prefix": "" }])),
        ("a read beyond the end", released, json!([{ "op": "read", "from": 99 }])),
        ("an observer", token, json!([{ "op": "observe", "key": "b" }])),
        ("part of a snapshot", released, json!([{ "op": "subscribe", "snapshot": true }, { "op": "next" }])),
        (
            "a subscription beyond the end",
            released,
            json!([{ "op": "subscribe", "from": 99 }, { "op": "next" }]),
        ),
    ];
    let mut short = short_sessions(language, cluster.address(0), &cases).await;
    short.extend(short_sessions(language, &follower.address, &cases).await);

    // A release deletes the keys that are tied to the lease, at positions beyond the one that it reports.
    let tied = number(&result(
        &writer.append(json!({ "writes": [{ "key": "c", "value": "", "lease": held }] })).await,
    ));
    let release = [("a release", tied + 2, json!([{ "op": "release", "lease": held }]))];
    short.extend(short_sessions(language, &follower.address, &release).await);
    assert!(short.is_empty(), "{short:#?}");
}

pub async fn the_bounds_of_the_log_advance_the_session(language: Language) {
    let cluster = Cluster::found(1, &["init", "--open"]).forgetful().started().await;
    let mut writer = language.client(&cluster).await;
    let trimmed = eventually("the log is trimmed", async || {
        writer.put("filler", &"x".repeat(200_000)).await;
        let first = writer.ask("read", json!({ "from": 1, "limit": 1 })).await["first_position"].as_u64();
        first.filter(|&first| first > 1).map(|first| first - 1)
    })
    .await;
    let cases = [
        ("a trimmed read", trimmed, json!([{ "op": "read", "from": 1 }])),
        ("a trimmed subscription", trimmed, json!([{ "op": "subscribe", "from": 1 }, { "op": "next" }])),
    ];
    let mut short = short_sessions(language, cluster.address(0), &cases).await;

    // The first response cannot hold all of these, so it shows a head beyond its entries.
    let cluster = Cluster::start(1).await;
    let large = Vec::from_iter((0..8).map(|_| put("large", &"x".repeat(1_000_000))));
    language.client(&cluster).await.ok("append", json!({ "batches": large })).await;
    let head = [("a subscription's head", 8, json!([{ "op": "subscribe", "from": 1 }, { "op": "next" }]))];
    short.extend(short_sessions(language, cluster.address(0), &head).await);
    assert!(short.is_empty(), "{short:#?}");
}

pub async fn a_stale_read_does_not_contradict_a_failed_condition(language: Language) {
    let mut cluster = Cluster::start(1).await;
    let mut follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    let mut writer = language.client(&cluster).await;
    let old = writer.put("flag", "old").await;
    assert_eq!(
        language.connect(json!({ "addresses": [follower.address] })).await.get("flag").await[2],
        "old"
    );
    follower.stop();
    let new = writer.put("flag", "new").await;

    let addresses = json!([cluster.address(0), follower.address]);
    let mut client = language.connect(json!({ "addresses": addresses, "patience_ms": 1_000 })).await;
    let current = eventually("the condition fails", async || {
        client.append(put_if_at("flag", old)).await["current"]["flag"].as_u64()
    });
    assert_eq!(current.await, new);

    // The follower has missed the write, and has nobody to learn it from.
    cluster.kill(&[0]);
    follower.spawn();
    let stale = json!({ "key": "flag", "stale": true });
    let mut fresh = language.connect(json!({ "addresses": [follower.address] })).await;
    assert_eq!(fresh.ok("get", stale.clone()).await["entries"][0][2], "old");
    let reply = client.ask("get", stale).await;
    assert_eq!(reply["error"], "Unavailable", "{reply}");
}
