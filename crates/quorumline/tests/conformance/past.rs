//! History, rollbacks and streams, as a service with rights, at a replica and at a follower.

use std::time::Duration;

use quorumline_client::{Append, Client, Consistency, Error, Range};
use serde_json::json;
use tokio::time::timeout;

use crate::adapter::{Language, items, number};
use crate::harness::{Cluster, eventually};
use crate::model::{Site, pairs, then};

pub async fn a_key_has_a_history_and_can_be_rolled_back(language: Language) {
    for site in Site::both(language).await {
        let (mut app, mut reader) =
            (site.service("app", "write f/").await, site.service("reader", "read f/").await);
        let first = app.put("f/a", "one").await;
        let of_a = json!({ "key": "f/a" });
        let then_ms = number(&reader.ok("history", of_a.clone()).await[0][3]["time_ms"]);
        eventually("the log's time has moved on", async || {
            tokio::time::sleep(Duration::from_millis(50)).await;
            let tick =
                site.cluster.client().append(Append::new().put("f/tick", "").delete("f/tick")).await.unwrap();
            let latest = reader.ok("history", json!({ "key": "f/tick", "limit": 1 })).await;
            assert_eq!(latest[0][0], tick + 1);
            (number(&latest[0][3]["time_ms"]) > then_ms).then_some(())
        })
        .await;
        let second = app.put("f/a", "two").await;
        let seen = app.put("f/b", "new").await;

        let history = reader.ok("history", of_a.clone()).await;
        assert_eq!(
            json!([pairs(&history), history[0][3]["author"]]),
            json!([[["f/a", "two"], ["f/a", "one"]], "app"])
        );
        assert_eq!(reader.error("history", json!({ "key": "g" })).await, "Denied");
        let mut past = then([json!({ "read": { "prefix": "f/" } })]);
        past["time_ms"] = then_ms.into();
        assert_eq!(pairs(&reader.ok("query", past).await["results"][0]["entries"])[0], json!(["f/a", "one"]));
        let since = json!({ "prefix": "f/a", "time_ms": then_ms + 1 });
        assert_eq!(reader.ok("read", since.clone()).await["entries"], json!([[second, "f/a", "two"]]));
        reader.ok("subscribe", since).await;
        assert_eq!(reader.entries(1).await, [json!([second, "f/a", "two"])]);

        let mut back = json!({ "keys": { "prefix": "f/" }, "at_position": first, "seen": second });
        assert_eq!(app.error("roll_back", back.clone()).await, "ConditionFailed");
        back["seen"] = seen.into();
        assert_eq!(reader.error("roll_back", back.clone()).await, "Denied");
        back["id"] = app.ok("request_id", json!({})).await;
        for _ in 0..2 {
            assert_eq!(app.ok("roll_back", back.clone()).await, 2);
        }
        assert_eq!(pairs(&reader.range(json!({ "prefix": "f/" })).await["entries"]), json!([["f/a", "one"]]));

        // More than one page holds.
        for _ in 0..5 {
            app.put("f/a", &"x".repeat(900_000)).await;
        }
        assert_eq!(items(&reader.ok("history", of_a.clone()).await).len(), 8);
        assert_eq!(app.ok("roll_back", json!({ "keys": of_a, "time_ms": then_ms })).await, 1);
        assert_eq!(reader.get("f/a").await[2], "one");
    }
}

pub async fn a_purged_value_reads_as_purged(language: Language) {
    for site in Site::both(language).await {
        let (mut app, mut admin) =
            (site.service("app", "write s/").await, site.service("keeper", "admin s/").await);
        let key = json!({ "key": "s/key" });
        app.put("s/key", "secret").await;
        assert_eq!(app.error("purge", key.clone()).await, "Denied");
        let erased = json!(["s/key", { "purged_by": admin.ok("purge", key.clone()).await }]);
        assert!(app.get("s/key").await.is_null());
        let is_erased =
            async || (pairs(&app.ok("history", key.clone()).await) == json!([erased, erased])).then_some(());
        eventually("the value is erased", is_erased).await;
    }
}

pub async fn a_stream_is_consumed_exactly_once(language: Language) {
    for site in Site::both(language).await {
        let rights = "write jobs/\nwrite done/";
        let (mut app, mut rival) = (site.service("app", rights).await, site.service("rival", rights).await);
        assert_eq!(app.error("retain", json!({ "prefix": "jobs/", "bytes": 0 })).await, "Invalid");
        app.ok("retain", json!({ "prefix": "jobs/", "bytes": 1 << 20, "age_ms": 3_600_000 })).await;
        assert_eq!(rival.error("stop_retaining", json!({ "prefix": "jobs/" })).await, "Denied");
        app.put("jobs/a", "1").await;
        let of_jobs = json!({ "prefix": "jobs/" });
        assert_eq!(
            app.ok("streams", of_jobs.clone()).await,
            json!([["jobs/", "app", 1 << 20, 3_600_000, 1]])
        );

        let (consumer, done) =
            (json!({ "prefix": "jobs/", "key": "done/at" }), json!({ "key": "done/a", "value": "" }));
        for worker in [&mut app, &mut rival] {
            worker.ok("consumer", consumer.clone()).await;
            assert_eq!(pairs(&worker.ok("consume", json!({})).await), json!([["jobs/a", "1"]]));
        }
        for _ in 0..2 {
            app.ok("commit", done.clone()).await;
        }
        assert_eq!(rival.error("commit", done).await, "ConditionFailed");
        app.put("jobs/b", "2").await;
        rival.ok("consumer", consumer).await;
        assert_eq!(pairs(&rival.ok("consume", json!({})).await), json!([["jobs/b", "2"]]));
        for key in ["jobs/at", "done/a"] {
            assert_eq!(app.error("consumer", json!({ "prefix": "jobs/", "key": key })).await, "Invalid");
        }
        app.ok("stop_retaining", of_jobs.clone()).await;
        assert_eq!(app.ok("streams", of_jobs).await, json!([]));
    }
}

pub async fn a_consumer_of_a_quiet_prefix_can_restart_after_the_log_is_trimmed(language: Language) {
    let cluster = Cluster::found(1, &["init", "--open"]).forgetful().started().await;
    let (mut worker, other) = (language.client(&cluster).await, cluster.client());
    let consumer = json!({ "prefix": "jobs/", "key": "done/at" });
    let last = worker.put("jobs/a", "1").await;
    worker.ok("consumer", consumer.clone()).await;
    worker.ok("consume", json!({})).await;
    worker.ok("commit", json!({ "key": "done/a", "value": "" })).await;
    let trim = async {
        eventually("the log is trimmed", async || {
            other.append(Append::new().put("filler", vec![0; 100_000])).await.unwrap();
            let read = other.read(Range::from(last + 1).limit(1), Consistency::Stale).await;
            matches!(read, Err(Error::Trimmed { .. })).then_some(())
        })
        .await;
        eventually("the saved position is in the log", async || {
            let saved = saved_position(&other).await;
            other.read(Range::from(saved).limit(1), Consistency::Stale).await.ok()
        })
        .await;
    };
    tokio::select! {
        reply = worker.ask("consume", json!({})) => panic!("the prefix is not quiet: {reply}"),
        () = trim => drop(worker),
    }

    let mut worker = language.client(&cluster).await;
    worker.put("jobs/b", "2").await;
    worker.ok("consumer", consumer).await;
    let reply = worker.ask("consume", json!({})).await;
    assert!(reply["error"] != "Trimmed", "it has missed nothing");
    assert_eq!(pairs(&reply["ok"]), json!([["jobs/b", "2"]]));
}

async fn saved_position(client: &Client) -> u64 {
    let saved = client.get("done/at", Consistency::Linearizable).await.unwrap().entry.unwrap();
    str::from_utf8(&saved.value).unwrap().parse().unwrap()
}

/// Three consumers share a key. One only waits, and moves the position on behind the backs of the others.
pub async fn a_position_that_was_moved_on_fails_no_commit_and_repeats_none(language: Language) {
    let cluster = Cluster::start(1).await;
    let other = cluster.client();
    other.append(Append::new().put("done/at", "1")).await.unwrap();
    let open = async || {
        let mut consumer = language.client(&cluster).await;
        consumer.ok("consumer", json!({ "prefix": "jobs/", "key": "done/at" })).await;
        consumer
    };
    let (mut idle, mut first, mut second) = (open().await, open().await, open().await);
    other.append(Append::new().put("filler", "")).await.unwrap();
    tokio::select! {
        reply = idle.ask("consume", json!({})) => panic!("the prefix is not quiet: {reply}"),
        () = eventually("it has moved on", async || (saved_position(&other).await > 1).then_some(())) => drop(idle),
    }
    first.put("jobs/a", "1").await;
    for consumer in [&mut first, &mut second] {
        assert_eq!(pairs(&consumer.ok("consume", json!({})).await), json!([["jobs/a", "1"]]));
    }
    let done = json!({ "key": "done/a", "value": "" });
    first.ok("commit", done.clone()).await;
    assert_eq!(second.ask("commit", done).await["error"], "ConditionFailed");
}

pub async fn a_watch_ends_at_a_request_whose_previous_values_are_too_large(language: Language) {
    let cluster = Cluster::start(1).await;
    let (mut watcher, writer, mut delete) =
        (language.client(&cluster).await, cluster.client(), Append::new());
    for key in (0..140).map(|index| format!("large/{index}")) {
        writer.append(Append::new().put(&key, vec![b'x'; 1 << 20])).await.unwrap();
        delete = delete.delete(key);
    }
    let from = writer.append(delete).await.unwrap();
    watcher.ok("watch", json!({ "keys": { "prefix": "large/" }, "from": from, "with_previous": true })).await;
    let reply = timeout(Duration::from_secs(60), watcher.ask("next", json!({}))).await;
    let reply = reply.expect("it starts over for ever");
    assert_eq!(reply["error"], "Trimmed");
    assert!(number(&reply["first_position"]) > from);
}
