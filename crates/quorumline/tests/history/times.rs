//! Finding a time, a revision or the present, at a node that lacks a part of the log.

use super::*;

/// The first event of a subscription that has entries, or else its error.
pub fn first_event(mut curl: Command) -> String {
    use std::io::{BufRead, BufReader};
    let curl = curl.args(["--no-buffer", "--max-time", "60"]).stdout(std::process::Stdio::piped());
    let mut curl = curl.spawn().unwrap();
    let mut lines = BufReader::new(curl.stdout.take().unwrap()).lines().map(Result::unwrap);
    let event = lines.find(|line| line.contains("\"key\"") || line.contains("\"code\""));
    curl.kill().and_then(|()| curl.wait()).unwrap();
    event.unwrap()
}

async fn revision(client: &Client) -> u64 {
    client.query(Txn::new().then(ReadOp::new("flags/a")), None, Linearizable).await.unwrap().revision
}

async fn assert_watchable_after(node: &Client, revision: u64) {
    let then = Txn::new().then(ReadOp { at_revision: revision, ..ReadOp::new(Keys::prefix("flags/")) });
    let found = node.query(then, None, Linearizable).await.unwrap();
    assert_eq!(values(&found.txn.unwrap().results[0].entries), ["off"]);
    let mut watch =
        node.watch(Start::Now, Watch { from_revision: revision + 1, ..Watch::new(Keys::prefix("flags/")) });
    let event = tokio::time::timeout(PATIENCE, watch.next()).await.unwrap();
    assert!(matches!(&event, Ok(Event::Entries(entries)) if values(entries) == ["on"]), "{event:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_time_among_entries_that_have_none_is_refused() {
    let old = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/unmarked.backup");
    let cluster = Cluster::found(1, &["restore", old, "--open"]).started().await;
    let client = cluster.client();
    let first = put(&client, "flags/a", "1").await;
    for path in ["range?prefix=&at_time=1000", "log?from_time=1000"] {
        let refusal = call(&cluster, "GET", path);
        assert_eq!((&refusal["code"], &refusal["first_position"]), (&json!("TRIMMED"), &json!(first)));
    }
    assert_eq!(call(&cluster, "POST", "rollback?prefix=flags/&to_time=1000")["code"], "TRIMMED");
    let then = Past::Time(time_of(&client, "flags/a").await);
    assert_eq!(client.position_of(Keys::prefix(""), then, Linearizable).await, Ok(first));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_behind_delivers_nothing_from_before_the_time() {
    let cluster = Cluster::start(1).await;
    let (client, link) = (cluster.client(), harness::Proxy::to(cluster.address(0)).await);
    let edge = Follower::start(&cluster, "edge", std::slice::from_ref(&link.address), &[]);
    put(&client, "flags/first", "").await;
    edge.client().get("flags/first", Linearizable).await.unwrap();
    link.set(harness::Flow::Frozen);
    put(&client, "flags/early", "").await;
    time_of(&client, "flags/early").await;
    put(&client, "flags/late", "").await;
    let ms = time_of(&client, "flags/late").await.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_millis();
    let subscribe = curl(&edge.as_source()[0], "GET", &format!("subscribe?prefix=flags/&from_time={ms}"));
    let event = tokio::task::spawn_blocking(|| first_event(subscribe));
    // If the subscription takes longer to open, the test passes and shows nothing.
    tokio::time::sleep(Duration::from_millis(300)).await;
    link.set(harness::Flow::Both);
    let event = event.await.unwrap();
    assert!(event.contains("flags/late") && !event.contains("flags/early"), "{event}");
}

#[tokio::test(flavor = "multi_thread")]
async fn every_revision_of_a_quiet_stream_can_be_read_and_watched_after_the_log_is_trimmed() {
    let cluster = Cluster::found(1, &["init", "--open"]).forgetful().started().await;
    let client = cluster.client();
    put(&client, "flags/a", "off").await;
    put(&client, "noise", "").await;
    client.retain("flags/", Retention { bytes: 1 << 20, age: None }).await.unwrap();
    put(&client, "noise", "").await;
    let seen = revision(&client).await;
    put(&client, "noise", "").await;
    put(&client, "flags/a", "on").await;
    flood(&cluster).await;
    assert_watchable_after(&client, seen).await;

    forget_deletes(&cluster).await;
    assert_watchable_after(&client, seen).await;
}

/// After this, only a stream's own record shows that none of them was of its keys.
async fn forget_deletes(cluster: &Cluster) {
    let client = cluster.client();
    for batch in 0..40 {
        let keys = || (0..100).map(|number| format!("{batch}/{number:0500}"));
        client.append(keys().fold(Append::new(), |append, key| append.delete(key))).await.unwrap();
    }
    flood(cluster).await;
    flood(cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_of_a_quiet_prefix_finds_every_revision_since_its_snapshot() {
    let cluster = Cluster::found(1, &["init", "--open"]).forgetful().started().await;
    let client = cluster.client();
    put(&client, "flags/a", "off").await;
    flood(&cluster).await;
    let mut edge = Follower::start(&cluster, "edge", &cluster.addresses(), &["flags/"]);
    let seen = revision(&edge.client()).await;
    put(&client, "noise", "").await;
    put(&client, "flags/a", "on").await;
    assert_watchable_after(&edge.client(), seen).await;
    edge.stop();
    edge.spawn();
    assert_watchable_after(&edge.client(), seen).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_of_the_present_outlasts_a_catch_up() {
    let cluster =
        Cluster::found(3, &["init", "--open"]).with("consensus", "history_bytes", 100_000).started().await;
    let (client, behind) = (cluster.client_of(0), cluster.client_of(2));
    for batch in 0..10 {
        let add = |append: Append, number| append.put(format!("routes/{batch}/{number}"), "up");
        client.append((0..1000).fold(Append::new(), add)).await.unwrap();
    }
    let read = async || loop {
        let count = ReadOp { count_only: true, ..ReadOp::new(Keys::prefix("routes/")) };
        let counts = (0..20).fold(Txn::new(), |txn, _| txn.then(count.clone()));
        behind.query(counts, None, Stale).await.unwrap();
        behind.history("flag", None, 1, Stale).await.unwrap();
    };
    let catch_ups = async {
        while cluster.log(2).matches("phase=State finished=true").count() < 2 {
            cluster.pause(2);
            for _ in 0..20 {
                put(&client, "flag", &"v".repeat(100_000)).await;
            }
            cluster.resume(2);
            cluster.until_applied().await;
        }
    };
    tokio::select! {
        _ = futures::future::join_all((0..8).map(|_| read())) => unreachable!(),
        ended = tokio::time::timeout(4 * PATIENCE, catch_ups) => ended.unwrap(),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_read_by_time_at_a_node_that_is_behind_leads_to_no_earlier_entry() {
    let cluster = Cluster::start(1).await;
    let (client, link) = (cluster.client(), harness::Proxy::to(cluster.address(0)).await);
    let edge = Follower::start(&cluster, "edge", std::slice::from_ref(&link.address), &[]);
    put(&client, "flags/first", "").await;
    edge.client().get("flags/first", Linearizable).await.unwrap();
    edge.client().get("flags/first", Stale).await.unwrap();
    link.set(harness::Flow::Frozen);
    let early = put(&client, "flags/early", "").await;
    let time = time_of(&client, "flags/early").await.duration_since(SystemTime::UNIX_EPOCH).unwrap();
    let page = edge.curl(&format!("/v1/log?stale=true&from_time={}", time.as_millis() + 1));
    let next = serde_json::from_str::<serde_json::Value>(&page).unwrap()["next"].as_u64();
    assert!(next.map_or(page.contains("UNAVAILABLE"), |next| next > early), "{page}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_time_in_the_future_is_refused_and_a_subscription_from_it_begins_now() {
    let cluster = Cluster::start(1).await;
    let (client, edge) =
        (cluster.client(), Follower::start(&cluster, "edge", &cluster.addresses(), &["flags/"]));
    put(&client, "flags/early", "").await;
    edge.client().get("flags/early", Linearizable).await.unwrap();
    let ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() + 600_000;
    for path in [format!("range?prefix=flags/&at_time={ms}"), format!("log?prefix=flags/&from_time={ms}")] {
        for refusal in
            [call(&cluster, "GET", &path).to_string(), edge.curl(&format!("/v1/{path}&stale=true"))]
        {
            assert!(refusal.contains("INVALID") && refusal.contains("in the future"), "{refusal}");
        }
    }
    let subscribe = curl(cluster.address(0), "GET", &format!("subscribe?prefix=flags/&from_time={ms}"));
    let event = tokio::task::spawn_blocking(|| first_event(subscribe));
    eventually("the subscriber gets an entry", async || {
        put(&client, "flags/late", "").await;
        event.is_finished().then_some(())
    })
    .await;
    assert!(event.await.unwrap().contains("flags/late"));
}
