//! Transactions and ranges, through the Rust client and HTTP.

use std::time::{Duration, UNIX_EPOCH};

use quorumline_client::Consistency::Linearizable;
use quorumline_client::{Append, Client, Error};
use serde_json::json;

use super::http::call;
use super::*;

fn keys(result: &OpResult) -> Vec<&[u8]> {
    result.entries.iter().map(Entry::key_bytes).collect()
}

async fn fill(client: &Client, prefix: &str, thousands: usize, value: &'static [u8]) {
    for first in (0..1000 * thousands).step_by(1000) {
        let puts =
            (first..first + 1000).fold(Append::new(), |all, n| all.put(format!("{prefix}{n:06}"), value));
        client.append(puts).await.unwrap();
    }
}

#[tokio::test]
async fn reads_see_the_writes_before_them_and_a_retry_at_another_replica_gets_the_same_answer() {
    let cluster = Cluster::start(3).await;
    let client = cluster.client();
    client.append(Append::new().put("a/1", "old").put("a/2", "old")).await.unwrap();
    let nested = Txn::new().when(Compare::exists("a/3")).otherwise(ReadOp::new(Keys::prefix("a/")));
    let txn = Txn::new()
        .when(Compare::value_is(Keys::prefix("a/"), "old"))
        .then(PutOp { with_previous: true, ..PutOp::new("a/1", "new") })
        .then(PutOp::new(b"a/\xff", "binary"))
        .then(nested)
        .then(DeleteOp { with_previous: true, limit: 2, ..DeleteOp::new(Keys::prefix("a/")) })
        .then(ReadOp { at_revision: 2, count_only: true, ..ReadOp::new(Keys::prefix("")) })
        .then(ReadOp::new(Keys::prefix("")));
    let append = Append::from(txn).with_id(client.request_id().await.unwrap());
    let first = client.via(0).txn(append.clone()).await.unwrap();
    let [put, _, nested, delete, past, last] = &first.results[..] else { panic!("{first:?}") };
    assert_eq!((first.succeeded, first.revision, &put.entries[0].value[..]), (true, 3, &b"old"[..]));
    assert_eq!(keys(&nested.txn.as_ref().unwrap().results[0]), [&b"a/1"[..], b"a/2", b"a/\xff"]);
    assert_eq!((delete.count, delete.more, &delete.entries[0].value[..]), (2, true, &b"new"[..]));
    assert_eq!((delete.entries.len(), past.count, past.entries.len()), (2, 2, 0));
    assert_eq!(keys(last), [b"a/\xff"]);

    client.delete_all(Keys::all()).await.unwrap();
    for replica in 0..3 {
        assert_eq!(client.via(replica).txn(append.clone()).await.as_ref(), Ok(&first));
    }
}

#[tokio::test]
async fn an_entry_says_who_wrote_it_and_when_even_after_a_pause() {
    let cluster = Cluster::start(3).await;
    let (client, now_ms) = (cluster.client(), || UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
    for (replica, version) in (0..3).zip(1..) {
        let before = now_ms();
        client.via(replica).append(Append::new().put("flag", "on")).await.unwrap();
        let meta = client.get_many(["flag"], Linearizable).await.unwrap()[0].clone().unwrap().meta.unwrap();
        assert_eq!((meta.author.as_str(), meta.version, meta.revision), ("root", version, version + 1));
        assert!((before - 25..=now_ms()).contains(&meta.time_ms), "{meta:?} after {before}");
        tokio::time::sleep(Duration::from_millis(300)).await;
    }
}

#[tokio::test]
async fn the_first_entry_after_an_outage_has_the_time_of_its_own_request() {
    let mut cluster = Cluster::start(3).await;
    for _ in 0..4 {
        cluster.kill(&[0, 1, 2]);
        let before = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        (0..3).for_each(|index| cluster.spawn(index));
        let txn = Txn::new().then(PutOp::new("flag", "on")).then(ReadOp::new("flag"));
        let entry = cluster.client().txn(txn).await.unwrap().results.remove(1).entries.remove(0);
        assert!(entry.meta.as_ref().unwrap().time_ms >= before, "{entry:?} after {before}");
    }
}

#[tokio::test]
async fn a_range_of_any_size_is_read_at_one_position_and_counted() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    fill(&client, "k/", 10, &[7; 500]).await;
    let all = ReadOp { count: true, ..ReadOp::new(Keys::prefix("k/")) };
    let page = client.query(Txn::new().then(all.clone()), None, Linearizable).await.unwrap();
    let page = &page.txn.unwrap().results[0];
    assert_eq!((page.count, &page.next_key[..]), (10_000, format!("k/{:06}", page.entries.len()).as_bytes()));
    let whole = client.range(all.clone(), Linearizable).await.unwrap();
    assert!(keys(&whole).into_iter().eq((0..10_000).map(|n| format!("k/{n:06}").into_bytes())));

    for (limit, next_key) in [(5000, "k/005000"), (10_000, "")] {
        let some =
            client.range(ReadOp { limit, keys_only: true, ..all.clone() }, Linearizable).await.unwrap();
        assert_eq!(
            (some.entries.len(), some.count, &some.next_key[..]),
            (limit as usize, 10_000, next_key.as_bytes())
        );
        assert!(some.entries.iter().all(|entry| entry.value.is_empty()));
    }
}

#[tokio::test]
async fn the_library_deletes_nothing_by_an_empty_prefix_or_end() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    client.append(Append::new().put("b", "")).await.unwrap();
    for keys in [Keys::range("a", ""), Keys::prefix(""), Keys::from_key("")] {
        let delete = Txn::new().then(DeleteOp::new(keys));
        for txn in [delete.clone(), Txn::new().when(Compare::absent("b")).otherwise(delete)] {
            assert!(matches!(client.txn(txn).await, Err(Error::Invalid(_))));
        }
    }
    let deleted = client.txn(Txn::new().then(DeleteOp::new(Keys::from_key("a")))).await.unwrap();
    assert_eq!(deleted.results[0].count, 1);
}

#[tokio::test]
async fn a_range_delete_is_atomic_up_to_its_cap_and_spares_rights() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    client.append(Append::new().put(".rights/app", "read")).await.unwrap();
    fill(&client, "a/", 20, b"").await;
    fill(&client, "b/", 41, b"").await;
    let delete = |keys| client.txn(Txn::new().then(DeleteOp::new(keys)));
    assert!(matches!(delete(Keys::all()).await, Err(Error::TooManyKeys(_))));
    let deleted = delete(Keys::prefix("a/")).await.unwrap();
    assert_eq!((deleted.results[0].count, deleted.revision), (20_000, 63));
    let some =
        client.txn(Txn::new().then(DeleteOp { limit: 3, ..DeleteOp::new(Keys::all()) })).await.unwrap();
    assert_eq!((some.results[0].more, &some.results[0].last_key[..]), (true, &b"b/000002"[..]));
    assert_eq!(client.delete_all(Keys::all()).await, Ok(40_997));
    assert_eq!(client.list("", Linearizable).await.unwrap().entries, []);
    let left = client.list(".", Linearizable).await.unwrap().entries;
    assert!(left.iter().map(|entry| &entry.key).eq([".rights/app"]));
}

#[tokio::test]
async fn the_shell_and_curl_delete_a_range_beyond_the_cap() {
    let cluster = Cluster::start(1).await;
    let (client, long) = (cluster.client(), format!("a/{}", "x".repeat(2000)));
    client.append(Append::new().put("b", "")).await.unwrap();
    let curl = |path| format!("curl -sf --noproxy '*' 'http://{}/v1/{path}'", cluster.address(0));
    for command in ["quorumline delete --prefix a/ --json".into(), curl("range?prefix=a/") + " -X DELETE"] {
        fill(&client, &long, 3, b"").await;
        let answer: serde_json::Value = serde_json::from_str(&cluster.shell(&command)).unwrap();
        assert_eq!(answer["deleted"], 3000);
        assert_eq!(client.list("", Linearizable).await.unwrap().entries.len(), 1);
    }
    for path in ["keys?with_meta=true", "keys/b?with_meta=true"] {
        assert!(cluster.shell(&curl(path)).contains(r#""author":"root""#));
    }
}

#[tokio::test]
async fn the_past_is_read_by_revision_until_it_is_compacted() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    for value in ["2", "3", "4"] {
        client.append(Append::new().put("k", value).value("no key")).await.unwrap();
        client.append(Append::new().value("no revision")).await.unwrap();
    }
    let at = async |at_revision| {
        let found = client.range(ReadOp { at_revision, ..ReadOp::new("k") }, Linearizable).await?;
        Ok(found.entries.first().map(|entry| entry.value.clone()))
    };
    assert_eq!((at(1).await, at(3).await), (Ok(None), Ok(Some("3".into()))));
    assert_eq!(at(5).await, Err(Error::FutureRevision { revision: 4 }));
    client.compact(3).await.unwrap();
    assert_eq!((at(2).await, at(3).await), (Err(Error::Compacted { revision: 3 }), Ok(Some("3".into()))));
    assert_eq!(client.compact(3).await, Err(Error::Compacted { revision: 3 }));
    let by_position =
        client.query(Txn::new().when(Compare::value_is("k", "2")), Some(3), Linearizable).await.unwrap();
    assert_eq!((by_position.revision, by_position.txn.unwrap().succeeded), (2, true));
    assert_eq!(client.skip_to_revision(1000).await, Ok(1000));
    assert_eq!(at(1000).await, Ok(Some("4".into())));
}

#[tokio::test]
async fn curl_can_transact() {
    let cluster = Cluster::start(1).await;
    let call = |method, path: &str, body: &str| call(&cluster, method, path, body);
    let create = json!({
        "if": [{ "key_base64": "/w==", "version": 0 }],
        "then": [{ "put": { "key_base64": "/w==", "value": "one" } }, { "put": { "key": "a/1" } }],
        "else": [{ "read": { "key_base64": "/w==", "keys_only": true } }],
    });
    let created =
        json!({ "succeeded": true, "results": [{ "position": 1 }, { "position": 2 }], "revision": 2 });
    assert_eq!(call("POST", "/v1/txn", &create.to_string()), (200, created));
    let entry =
        json!({ "position": 1, "key_base64": "/w==", "revision": 2, "create_revision": 2, "version": 1 });
    let found =
        json!({ "succeeded": false, "results": [{ "position": 2, "entries": [entry] }], "revision": 2 });
    assert_eq!(call("POST", "/v1/txn", &create.to_string()), (200, found));

    let page = call("GET", "/v1/range?start=a&limit=1&count=true", "").1;
    assert_eq!((&page["count"], &page["next_key_base64"]), (&json!(2), &json!("/w==")));
    assert_eq!(page["entries"][0]["author"], "root");
    assert_eq!(call("GET", "/v1/log?from=1", "").1["entries"][0]["key_base64"], "/w==");
    assert_eq!(
        call("DELETE", "/v1/range?prefix=a/", "").1,
        json!({ "deleted": 1, "more": false, "revision": 3 })
    );
    assert_eq!(call("POST", "/v1/compact", r#"{"revision": 3}"#).0, 200);
    let (status, refusal) = call("GET", "/v1/range?prefix=&at_revision=2", "");
    assert_eq!((status, &refusal["code"], &refusal["revision"]), (410, &json!("COMPACTED"), &json!(3)));

    let deep = (0..33).fold(json!({}), |inner, _| json!({ "then": [{ "txn": inner }] }));
    for (method, path, body, cause) in [
        ("DELETE", "/v1/range", "", "give `key`"),
        ("DELETE", "/v1/range?prefix=", "", "`all`"),
        ("DELETE", "/v1/range?prefix=.rights/", "", "one key at a time"),
        ("GET", "/v1/range?key=a&prefix=a", "", "only one"),
        ("PUT", "/v1/keys/a?ttl_ms=0", "", "cannot be 0"),
        ("PUT", "/v1/keys/a?ttl_ms=1000&lease_id=1", "", "only one"),
        ("POST", "/v1/txn", r#"{"if": [{"key": "a"}]}"#, "just one of"),
        ("POST", "/v1/txn", r#"{"if": [{"key": "a", "is": ">=", "version": 1}]}"#, "`is`"),
        ("POST", "/v1/txn", r#"{"then": [{"put": {"value": "a"}}]}"#, "cannot be empty"),
        ("POST", "/v1/txn", r#"{"otherwise": []}"#, "unknown field"),
        ("POST", "/v1/txn?stale=true", &create.to_string(), "only reads"),
        ("POST", "/v1/txn", &deep.to_string(), "depth"),
    ] {
        let (status, error) = call(method, path, body);
        assert!(
            status == 400 && error["message"].as_str().unwrap().contains(cause),
            "{path} {body}: {error}"
        );
    }
    assert_eq!(call("DELETE", "/v1/range?all=true", "").1["deleted"], 1);
}
