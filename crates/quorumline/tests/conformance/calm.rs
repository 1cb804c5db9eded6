//! Every operation and its errors, with no replica failing.

use serde_json::{Value, json};

use crate::adapter::{Language, items, number, put, result};
use crate::harness::{Cluster, eventually, quorumline, succeed};

pub async fn batches_conditions_and_request_ids(language: Language) {
    let cluster = Cluster::start(1).await;
    let mut client = language.client(&cluster).await;
    let writes =
        json!([{ "key": "a", "value": "é" }, { "keyless": true, "value": "" }, { "key": "b", "value": "2" }]);
    assert_eq!(client.append(json!({ "writes": writes })).await["ok"], 1);
    assert_eq!(client.ok("session", json!({})).await["position"], 3);
    assert_eq!(client.get("a").await, json!([1, "a", "é"]));

    let delete_a_if = |a: u64, b: u64| {
        let conditions = json!([{ "key": "a", "position": a }, { "key": "b", "position": b }]);
        json!({ "writes": [{ "key": "a", "delete": true }], "conditions": conditions })
    };
    let failed = client.append(delete_a_if(1, 0)).await;
    assert_eq!(
        [&failed["error"], &failed["current"]],
        [&json!("ConditionFailed"), &json!({ "a": 1, "b": 3 })]
    );
    assert_eq!(client.append(delete_a_if(1, 3)).await["ok"], 4);
    assert_eq!(client.get("a").await, Value::Null);

    let page = client.ok("read", json!({ "from": 2, "limit": 2 })).await;
    assert_eq!([&page["entries"], &page["next"]], [&json!([[2, "", ""], [3, "b", "2"]]), &json!(4)]);
    let page = client.ok("read", json!({ "prefix": "a" })).await;
    assert_eq!(page["entries"], json!([[1, "a", "é"], [4, "a", null]]));
    assert_eq!(client.ask("read", json!({ "from": 99 })).await["error"], "FuturePosition");

    // An ID's text means the same in every language.
    let id = client.ok("request_id", json!({})).await;
    let under_id = |value| json!({ "writes": [{ "key": "c", "value": value }], "id": id });
    assert_eq!(client.append(under_id("first")).await["ok"], 5);
    assert_eq!(Language::Rust.client(&cluster).await.append(under_id("first")).await["ok"], 5);
    assert_eq!(client.append(under_id("second")).await["error"], "IdReused");

    // A failed condition is an outcome, and a malformed append is none.
    let batches =
        [delete_a_if(9, 9), put("d", "1"), put(&"k".repeat(100_000), ""), put("d", "2"), put("d", "3")];
    let replies = client.ok("append", json!({ "batches": batches, "ordered": true })).await;
    assert_eq!([&replies[0]["error"], &replies[2]["error"]], ["ConditionFailed", "Invalid"]);
    // On a slow machine an earlier copy may be unaccounted for.
    let is_cut_off = |reply: &Value| reply["error"] == "OutOfOrder" || reply["error"] == "OutcomeUnknown";
    assert!(items(&replies)[3..].iter().all(is_cut_off), "{replies}");
    assert_eq!(client.get("d").await, json!([6, "d", "1"]));

    client.ok("subscribe", json!({ "from": 99 })).await;
    assert_eq!(client.ask("next", json!({})).await["error"], "FuturePosition");
    client.ok("subscribe", json!({ "prefix": "d" })).await;
    let mut writer = Language::Rust.client(&cluster).await;
    let keep_writing =
        eventually("an event comes", async || writer.append(put("d", "new")).await.get("error").cloned());
    let first = tokio::select! {
        event = client.next() => event,
        error = keep_writing => panic!("{error}"),
    };
    assert_eq!(first["entries"][0][2], "new", "a subscription from now on has nothing old");
}

/// An unset variable must not turn a put into a keyless entry, or a fenced write into a free one.
pub async fn empty_keys_and_tokens_are_errors(language: Language) {
    let cluster = Cluster::start(1).await;
    let mut client = language.client(&cluster).await;
    let write = json!({ "key": "k", "value": "v" });
    let mut batches = vec![
        put("", "v"),
        json!({ "writes": [write, { "key": "", "value": "v" }] }),
        json!({ "writes": [{ "key": "", "delete": true }] }),
        json!({ "writes": [write], "conditions": [{ "key": "", "position": 0 }] }),
    ];
    // In Go a field that is zero is a field that was left out.
    if !matches!(language, Language::Go) {
        batches.push(json!({ "writes": [write], "holding": 0 }));
        batches.push(json!({ "writes": [{ "key": "k", "value": "v", "lease": 0 }] }));
    }
    for (batch, ordered) in batches.iter().flat_map(|batch| [(batch, false), (batch, true)]) {
        let replies = client.ok("append", json!({ "batches": [batch], "ordered": ordered })).await;
        assert_eq!(replies[0]["error"], "Invalid", "{batch}");
    }
    for operation in ["get", "leader", "observe"] {
        assert_eq!(client.ask(operation, json!({ "key": "" })).await["error"], "Invalid", "{operation}");
    }
    for operation in ["acquire", "try_lock", "campaign"] {
        let reply = client.ask(operation, json!({ "key": "", "value": "", "ttl_ms": 1_000 })).await;
        assert_eq!(reply["error"], "Invalid", "{operation}");
    }
    assert_eq!(client.put("k", "v").await, 1, "nothing was written");
}

pub async fn large_values_and_long_listings(language: Language) {
    let cluster = Cluster::start(1).await;
    let mut client = language.client(&cluster).await;
    let largest = "x".repeat(1 << 20);
    let batch = |count: u64, first: u64| {
        let writes = (first..first + count).map(|key| json!({ "key": format!("k/{key}"), "value": largest }));
        json!({ "writes": Vec::from_iter(writes) })
    };
    assert_eq!(client.append(batch(5, 1)).await["error"], "Invalid");
    for first in [1, 4, 7] {
        assert_eq!(client.append(batch(3, first)).await["ok"], first);
    }
    client.put("other", "").await;

    // More than any one message can hold.
    let expected = Vec::from_iter((1..=9).map(|key| json!([key, format!("k/{key}"), largest])));
    let listed = client.ok("list", json!({ "prefix": "k/" })).await;
    assert!(items(&listed["entries"]) == expected && listed["position"] == 10);
    client.ok("subscribe", json!({ "prefix": "k/", "snapshot": true })).await;
    assert!(client.snapshot().await == (expected, 10));
}

pub async fn leases_fence_and_end(language: Language) {
    const DAY_MS: u64 = 86_400_000;
    let cluster = Cluster::start(1).await;
    let (mut holder, mut rival) = (language.client(&cluster).await, language.client(&cluster).await);
    let acquire = |ttl_ms: u64| json!({ "key": "leader", "value": "me", "ttl_ms": ttl_ms });
    let lease = holder.ok("acquire", acquire(DAY_MS)).await;
    assert_eq!(rival.ask("acquire", acquire(DAY_MS)).await["current"], json!({ "leader": lease }));
    let tied = json!({ "writes": [{ "key": "tied", "value": "", "lease": lease }] });
    let fenced = json!({ "writes": [{ "key": "work", "value": "" }], "holding": lease });
    result(&holder.append(tied).await);
    result(&holder.append(fenced.clone()).await);
    holder.ok("renew", json!({ "lease": lease })).await;

    rival.ok("release", json!({ "lease": lease })).await;
    assert_eq!(holder.append(fenced).await["error"], "LeaseGone");
    assert_eq!(holder.get("tied").await, Value::Null);

    let later = rival.ok("acquire", acquire(1_000)).await;
    assert!(number(&later) > number(&lease));
    eventually("the lease runs out", async || holder.get("leader").await.is_null().then_some(())).await;
    assert_eq!(rival.ask("renew", json!({ "lease": later })).await["error"], "LeaseGone");
}

pub async fn identity_and_rights(language: Language) {
    let (cluster, other) = (Cluster::start_secure(1).await, Cluster::found(1, &["init"]));
    let (addresses, folder) = (cluster.addresses(), cluster.dir().join("edge"));
    succeed(quorumline(["certify", "edge", "--cluster"]).arg(cluster.dir()).arg("--out").arg(&folder));
    let mut root =
        language.connect(json!({ "addresses": addresses, "credentials": cluster.dir().join("root") })).await;
    let mut edge = language.connect(json!({ "addresses": addresses, "credentials": folder })).await;

    root.put(".rights/edge", "write routes/").await;
    edge.put("routes/a", "pool").await;
    assert_eq!(edge.append(put("certificates/a", "")).await["error"], "Denied");
    assert_eq!(edge.ask("get", json!({ "key": "certificates/a" })).await["error"], "Denied");
    edge.ok("subscribe", json!({ "prefix": "routes/", "from": 1 })).await;
    assert_eq!(edge.next().await["entries"], json!([[2, "routes/a", "pool"]]));
    root.put(".rights/edge", "").await;
    root.put("routes/a", "secret").await;
    assert_eq!(edge.ask("next", json!({})).await["error"], "Denied");

    // A good identity, but the replica's certificate is not from the authority that it trusts.
    std::fs::copy(other.dir().join("root/authority.pem"), folder.join("authority.pem")).unwrap();
    for credentials in [json!(folder), Value::Null] {
        let config = json!({ "addresses": addresses, "credentials": credentials, "patience_ms": 500 });
        assert_eq!(language.connect(config).await.append(put("routes/a", "")).await["error"], "Unavailable");
    }
}

pub async fn a_used_up_quota_and_full_disks_have_their_own_errors(language: Language) {
    let cluster = Cluster::start(1).await;
    let mut client = language.client(&cluster).await;
    assert_eq!(client.append(put(".quotas/cluster", "live_bytes 0")).await["ok"], 1);
    assert_eq!(client.append(put("k", "v")).await["error"], "QuotaExceeded");

    let cluster =
        Cluster::found(1, &["init", "--open"]).with("storage", "reserved_bytes", i64::MAX).started().await;
    let mut client = language.client(&cluster).await;
    let is_refused = async || (client.append(put("k", "v")).await["error"] == "DiskFull").then_some(());
    crate::harness::eventually("the disk counts as full", is_refused).await;
}

/// The log is many times the client's read-ahead and the replica's first window, so only acknowledgements get it here.
pub async fn a_subscriber_that_rests_sees_its_lag_and_catches_up(language: Language) {
    const ENTRIES: u64 = 400;
    let cluster = Cluster::start(1).await;
    let (writer, mut subscriber) = (cluster.client(), language.client(&cluster).await);
    let write = async |position: u64| {
        let append = quorumline_client::Append::new().put(format!("{position:03}"), vec![b'x'; 20_000]);
        assert_eq!(writer.append(append).await, Ok(position));
    };
    for position in 1..=ENTRIES / 2 {
        write(position).await;
    }
    subscriber.ok("subscribe", json!({ "from": 1 })).await;
    let mut events = vec![subscriber.next().await];
    assert!(number(&events[0]["position"]) < ENTRIES / 2 && events[0]["head"] == ENTRIES / 2);

    // It takes no event meanwhile, and its calls do not wait for that.
    for position in ENTRIES / 2 + 1..=ENTRIES {
        write(position).await;
    }
    assert_eq!(subscriber.get("400").await[0], ENTRIES);
    while events[events.len() - 1]["position"] != ENTRIES {
        events.push(subscriber.next().await);
    }
    let positions = events.iter().flat_map(|event| items(&event["entries"])).map(|entry| number(&entry[0]));
    assert!(positions.eq(1..=ENTRIES));
    assert_eq!(events[events.len() - 1]["head"], ENTRIES);
    assert!(events.iter().all(|event| items(&event["entries"]).len() < 70), "the read-ahead is bounded");

    subscriber.ok("subscribe", json!({ "snapshot": true })).await;
    let (keys, position) = subscriber.snapshot().await;
    assert!(keys.iter().map(|entry| number(&entry[0])).eq(1..=ENTRIES) && position == ENTRIES);
}

/// Each request is larger than a page of the log, and the last of its writes is not under the prefix.
pub async fn an_event_never_has_part_of_a_request(language: Language) {
    const WRITES: u64 = 5;
    let cluster = Cluster::start(1).await;
    let follower = crate::follower::Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    for _ in 0..4 {
        let keys = (1..WRITES).map(|key| format!("a/{key}")).chain(["b".into()]);
        let append =
            keys.fold(quorumline_client::Append::new(), |all, key| all.put(key, vec![b'x'; 100_000]));
        cluster.client().append(append).await.unwrap();
    }
    for addresses in [cluster.addresses(), follower.as_source().into()] {
        let mut subscriber = language.connect(json!({ "addresses": addresses })).await;
        for (prefix, wanted) in [("", WRITES as usize), ("a/", WRITES as usize - 1)] {
            subscriber.ok("subscribe", json!({ "from": 1, "prefix": prefix })).await;
            let mut count = 0;
            while count < 4 * wanted {
                count += items(&subscriber.next().await["entries"]).len();
                assert_eq!(count % wanted, 0, "an event ended within a request");
            }
        }
    }
}
