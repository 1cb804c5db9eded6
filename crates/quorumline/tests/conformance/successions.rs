//! Clients go over to a successor that lacks what they have seen.

use futures::future::join_all;
use serde_json::{Value, json};

use crate::adapter::{Language, number};
use crate::harness::{Cluster, fresh_address, quorumline, succeed};

pub async fn a_client_that_has_seen_lost_entries_carries_on_and_each_wait_is_told(language: Language) {
    let mut old = Cluster::start(2).await;
    let mut writer = language.client(&old).await;
    let kept = writer.put("k/a", "kept").await;
    let object = writer.ok("put_object", json!({ "key": "table", "value": "kept", "limit": 1 })).await;
    let lease = writer.ok("grant", json!({ "ttl_ms": 300_000 })).await;
    let mut holder = language.client(&old).await;
    holder.ok("campaign", json!({ "key": "job", "value": "", "ttl_ms": 60_000 })).await;
    let file = old.dir().join("backup").to_str().unwrap().to_owned();
    succeed(&mut old.command(["backup", &file]));

    let lost = writer.put("k/a", "lost").await;
    let lost_object = writer.ok("put_object", json!({ "key": "table", "value": "lost", "limit": 1 })).await;
    let lost_token = writer.ok("acquire", json!({ "key": "other", "value": "", "ttl_ms": 300_000 })).await;
    let [mut plain, mut snapshot, mut object_watcher, mut keeper, mut observer, mut first_writes, mut worker] =
        join_all([(); 7].map(|()| language.client(&old))).await.try_into().ok().unwrap();
    plain.ok("subscribe", json!({ "prefix": "k/", "from": lost })).await;
    assert_eq!(plain.next().await["entries"], json!([[lost, "k/a", "lost"]]));
    for client in [&mut snapshot, &mut object_watcher, &mut keeper, &mut first_writes] {
        client.get("k/a").await;
    }
    snapshot.ok("subscribe", json!({ "prefix": "k/", "snapshot": true })).await;
    assert_eq!(snapshot.snapshot().await.0, [json!([lost, "k/a", "lost"])]);
    assert_ne!(observer.ok("observe", json!({ "key": "job" })).await, Value::Null);

    let consumer = json!({ "prefix": "k/", "key": "done/at" });
    worker.ok("consumer", consumer.clone()).await;
    while worker.ok("consume", json!({})).await.to_string().find("lost").is_none() {}

    let succeed_it = async {
        old.kill(&[0, 1]);
        let restore = old.succeeding(quorumline(["restore", &file, "--no-survivors"]));
        Cluster::found_at(&[old.address(0).into(), fresh_address(), fresh_address()], restore).started().await
    };
    let (mut new, ended, (keys, _), table, lease_end, leader) = tokio::join!(
        succeed_it,
        plain.ask("next", json!({})),
        snapshot.snapshot(),
        object_watcher.ask("next_object", json!({ "key": "table", "seen": lost_object })),
        keeper.ask("keep_alive", json!({ "lease_id": lease })),
        observer.ok("observe", json!({ "key": "job" })),
    );
    // A wait that reads is told as any read is, and can then be repeated.
    assert_eq!(table["error"], "WrongCluster", "{table}");
    let table = object_watcher.ok("next_object", json!({ "key": "table", "seen": lost_object })).await;
    assert_eq!((&ended["error"], keys), (&json!("Trimmed"), vec![json!([kept, "k/a", "kept"])]));
    assert_eq!(
        (&table[0], &lease_end["error"], leader),
        (&object, &json!("LeaseGone"), Value::Null),
        "{table}"
    );
    // A session is told once, before its reads go back, even if a write has moved it past the gap.
    first_writes.put("moved", "").await;
    for client in [&mut writer, &mut first_writes] {
        assert_eq!(client.error("get", json!({ "key": "k/a" })).await, "WrongCluster");
        assert_eq!(client.get("k/a").await, json!([kept, "k/a", "kept"]));
    }

    // A consumer commits no lost position once it knows, and a new one goes on behind one that was saved before.
    worker.put("moved", "").await;
    assert_eq!(worker.error("commit", json!({ "key": "done/lost", "value": "" })).await, "WrongCluster");
    writer.put("done/at", &(lost + 1).to_string()).await;
    worker.ok("consumer", consumer).await;

    // No lock gets a second holder: the old ones are fenced, and nobody else gets theirs yet.
    assert_eq!(writer.ask("renew", json!({ "lease": lost_token })).await["error"], "LeaseGone");
    for key in ["job", "other"] {
        let taken = writer.ask("try_lock", json!({ "key": key, "value": "", "ttl_ms": 1000 })).await;
        assert_eq!(taken["error"], "ConditionFailed");
    }
    let guarded = json!({ "writes": [{ "key": "k/a", "value": "" }], "conditions": [{ "key": "k/a", "position": lost }] });
    assert_eq!(writer.append(guarded).await["error"], "ConditionFailed");

    // The address of the member that is gone has given way to one of the successor's.
    new.kill(&[0]);
    let position = writer.put("k/b", "new").await;
    assert!(position >= number(&ended["first_position"]));
    assert_eq!(snapshot.next().await["entries"], json!([[position, "k/b", "new"]]));
    assert!(worker.ok("consume", json!({})).await.to_string().contains("new"));
}

pub async fn a_new_snapshot_tells_a_session_that_it_has_seen_lost_entries(language: Language) {
    let mut old = Cluster::start(1).await;
    let (mut client, file) =
        (language.client(&old).await, old.dir().join("backup").to_str().unwrap().to_owned());
    let kept = client.put("k/a", "kept").await;
    succeed(&mut old.command(["backup", &file]));
    client.put("k/a", "lost").await;
    old.kill(&[0]);
    let restore = old.succeeding(quorumline(["restore", &file, "--no-survivors"]));
    let _new = Cluster::found_at(&old.addresses(), restore).started().await;
    let subscription = json!({ "prefix": "k/", "snapshot": true });
    client.ok("subscribe", subscription.clone()).await;
    assert_eq!(client.error("next", json!({})).await, "WrongCluster");
    client.ok("subscribe", subscription).await;
    assert_eq!(client.snapshot().await.0, [json!([kept, "k/a", "kept"])]);
}
