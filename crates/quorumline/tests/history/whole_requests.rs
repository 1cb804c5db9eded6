//! No read of the past shows a part of a request, and no rollback publishes one.

use quorumline_api::log_client::LogClient;
use quorumline_api::{AppendRequest, QueryRequest, append_request::Operation};

use super::*;

async fn publish(client: &Client, version: &'static str) -> u64 {
    let batch = Append::new().put("elsewhere", version).put("tls/cert", version).value("no key");
    client.append(batch.put("other", version).put("tls/key", version)).await.unwrap()
}

async fn values_at(client: &Client, position: u64) -> String {
    let read = Txn::new().then(ReadOp::new(Keys::prefix("tls/")));
    let found = client.query(read, Some(position), Linearizable).await.unwrap();
    values(&found.txn.unwrap().results[0].entries).join(" ")
}

#[tokio::test(flavor = "multi_thread")]
async fn every_position_of_a_batch_stands_for_the_whole_batch() {
    let cluster = Cluster::start(1).await;
    let (client, follower) =
        (cluster.client(), Follower::start(&cluster, "edge", &cluster.addresses(), &["tls/"]));
    let near = follower.client();
    near.get("tls/cert", Linearizable).await.unwrap();
    publish(&client, "1").await;
    let (good, bad) = (publish(&client, "2").await, publish(&client, "3").await);
    for node in [&client, &near] {
        assert_eq!(values_at(node, good - 1).await, "1 1");
        for position in good..bad {
            assert_eq!(values_at(node, position).await, "2 2", "at {position}");
        }
    }
    for keys in [
        "start=tls/cert&end=tls0",
        "start=tls/cert&end=tls0&is_next_page=false",
        "start=tls/&end=tls0",
        "key=tls/key",
    ] {
        let found = call(&cluster, "GET", &format!("range?{keys}&at_position={}", good + 1));
        let last = found["entries"].as_array().unwrap().last().unwrap();
        assert_eq!((&last["value"], &found["position"]), (&json!("2"), &json!(bad - 1)), "{keys}");
    }
    assert_eq!(cluster.shell(&format!("quorumline get tls/key --at {good}")), "2");

    let done = near.roll_back(Append::roll_back(Keys::prefix("tls/"), Past::Position(good + 1), bad)).await;
    assert_eq!(values_at(&client, done.unwrap().as_of).await, "2 2");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_stays_whole_in_a_stream_once_its_other_entries_are_trimmed() {
    let mut cluster = Cluster::found(3, &["init", "--open"]).forgetful().started().await;
    let client = cluster.client();
    client.retain("tls/", Retention { bytes: 1 << 20, age: None }).await.unwrap();
    publish(&client, "1").await;
    let (good, bad) = (publish(&client, "2").await, publish(&client, "3").await);
    let other =
        client.append(Append::new().put("noise", "").put("noise", "").put("noise", "")).await.unwrap();
    flood(&cluster).await;
    // A store may hold on to what it has trimmed, but a catch-up brings only what is kept.
    cluster.kill(&[0]);
    std::fs::remove_dir_all(cluster.data(0)).unwrap();
    harness::succeed(&mut cluster.command_for("rejoin", 0));
    cluster.spawn(0);
    cluster.until_ready(0).await;
    for (position, index) in (good..bad).flat_map(|position| [(position, 0), (position, 1)]) {
        assert_eq!(values_at(&cluster.client_of(index), position).await, "2 2", "at {position} of r{index}");
    }
    // No entry of this batch is left, so only the table of ends can tell.
    let read = Txn::new().then(ReadOp::new(Keys::prefix("tls/")));
    assert_eq!(
        cluster.client_of(0).query(read, Some(other), Linearizable).await.unwrap().position,
        other + 2
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batchs_position_stands_for_it_at_a_node_that_lacks_its_first_entry() {
    let mut cluster = Cluster::start(1).await;
    let follower = Follower::start(&cluster, "edge", &cluster.addresses(), &["tls/"]);
    follower.client().get("tls/cert", Linearizable).await.unwrap();
    publish(&cluster.client(), "1").await;
    let good = publish(&cluster.client(), "2").await;
    follower.client().get("tls/cert", Linearizable).await.unwrap();
    cluster.kill(&[0]);
    follower.until_status("it notices", |status| status["obstacle"] != "").await;
    let read = Txn::new().then(ReadOp::new(Keys::prefix("tls/")));
    let found = follower.client().query(read, Some(good), Stale).await.unwrap().txn.unwrap();
    assert_eq!(values(&found.results[0].entries), ["2", "2"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_at_a_batchs_position_names_its_last_at_a_node_that_lacks_that_entry() {
    let cluster = Cluster::start(1).await;
    let follower = Follower::start(&cluster, "edge", &cluster.addresses(), &["tls/"]);
    follower.client().get("tls/cert", Linearizable).await.unwrap();
    let first = cluster.client().append(Append::new().put("tls/cert", "1").put("other", "1")).await.unwrap();
    follower.client().get("tls/cert", Linearizable).await.unwrap();
    let read = Txn::new().then(ReadOp::new(Keys::prefix("tls/")));
    let found = follower.client().query(read, Some(first), Stale).await.unwrap();
    assert_eq!(values(&found.txn.unwrap().results[0].entries), ["1"]);
    assert_eq!(found.position, first + 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_next_page_of_what_a_transaction_read_between_its_writes_is_as_of_then() {
    let cluster = Cluster::start(3).await;
    let client = cluster.client();
    client.append(Append::new().put("k/1", "old").put("k/2", "old")).await.unwrap();
    let read = ReadOp { limit: 1, ..ReadOp::new(Keys::prefix("k/")) };
    let txn = Txn::new().then(PutOp::new("first", "")).then(read).then(PutOp::new("k/2", "new"));
    let log = async |index| LogClient::new(cluster.client_of(index).channel().await.unwrap());
    let append = AppendRequest { operation: Some(Operation::Txn(Box::new(txn))), ..Default::default() };
    let page = log(0).await.append(append).await.unwrap().into_inner().txn.unwrap().results.remove(1);

    let txn = Some(Txn::new().then(ReadOp::new(Keys::prefix("k/").from_next(&page.next_key))));
    let query = QueryRequest { txn, at_position: Some(page.position), ..Default::default() };
    for index in 0..3 {
        let next_page = QueryRequest { is_next_page: Some(true), ..query.clone() };
        let found = log(index).await.query(next_page).await.unwrap();
        assert_eq!(values(&found.into_inner().txn.unwrap().results[0].entries), ["old"]);
        let refusal = log(index).await.query(query.clone()).await.unwrap_err();
        assert!(refusal.message().contains("is_next_page"), "{refusal}");
    }

    let found =
        call(&cluster, "GET", &format!("range?key=k/2&at_position={}&is_next_page=false", page.position));
    assert_eq!(found["entries"][0]["value"], "new");
    let (asked, seen) = (cluster.client_of(0), put(&client, "k/2", "later").await);
    asked
        .roll_back(Append::roll_back(Keys::prefix("k/"), Past::Position(page.position), seen))
        .await
        .unwrap();
    assert_eq!(values(&asked.list("k/", Linearizable).await.unwrap().entries), ["old", "new"]);
}

#[tokio::test]
async fn a_range_from_an_existing_key_shows_a_whole_batch_without_is_next_page() {
    let cluster = Cluster::start(1).await;
    publish(&cluster.client(), "1").await;
    let good = publish(&cluster.client(), "2").await;
    let found = call(&cluster, "GET", &format!("range?start=tls/cert&end=tls0&at_position={}", good + 1));
    assert_eq!(found["entries"][1]["value"].as_str().unwrap(), "2");
}

#[tokio::test]
async fn a_query_within_a_transaction_must_say_whether_it_is_a_next_page() {
    let cluster = Cluster::start(1).await;
    publish(&cluster.client(), "1").await;
    let txn = Txn::new().then(PutOp::new("tls/cert", "2")).then(PutOp::new("tls/key", "2"));
    let between = cluster.client().txn(txn).await.unwrap().results[1].position;
    let range = |position, flag: &str| {
        call(&cluster, "GET", &format!("range?start=tls/cert&end=tls0&at_position={position}{flag}"))
    };
    let values = |found: Value| [0, 1].map(|index| found["entries"][index]["value"].clone());
    assert_eq!(range(between, "")["code"], "INVALID");
    assert_eq!(values(range(between, "&is_next_page=true")), ["2", "1"]);
    assert_eq!(values(range(between, "&is_next_page=false")), ["2", "2"]);
    assert_eq!(values(range(between + 1, "")), ["2", "2"]);

    let query = |flag: &str| {
        let mut post = curl(cluster.address(0), "POST", &format!("txn?at_position={between}{flag}"));
        let body = json!({"then": [{"read": {"prefix": "tls/"}}]}).to_string();
        serde_json::from_str::<Value>(&succeed(post.args(["--data", &body]))).unwrap()
    };
    assert_eq!(query("")["code"], "INVALID");
    assert_eq!(values(query("&is_next_page=true")["results"][0].take()), ["2", "1"]);
    assert_eq!(values(query("&is_next_page=false")["results"][0].take()), ["2", "2"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_position_of_other_keys_batch_stands_for_its_end_or_a_cut_off_follower_refuses() {
    let mut cluster = Cluster::found(1, &["init", "--open"]).forgetful().started().await;
    let client = cluster.client();
    client.retain("tls/", Retention { bytes: 1 << 20, age: None }).await.unwrap();
    publish(&client, "1").await;
    let noise = (0..3).fold(Append::new(), |batch, _| batch.put("noise", vec![0; 50_000]));
    let other = client.append(noise.clone()).await.unwrap();
    client.append(noise).await.unwrap();
    publish(&client, "2").await;
    let follower = Follower::start(&cluster, "edge", &cluster.addresses(), &["tls/"]);
    follower.client().get("tls/cert", Linearizable).await.unwrap();
    flood(&cluster).await;
    flood(&cluster).await;
    let read = || Txn::new().then(ReadOp::new(Keys::prefix("tls/")));
    for node in [client, follower.client()] {
        let found = node.query(read(), Some(other), Stale).await.unwrap();
        assert_eq!(
            (found.position, values(&found.txn.unwrap().results[0].entries)),
            (other + 2, vec!["1", "1"])
        );
    }
    cluster.kill(&[0]);
    follower.until_status("it notices", |status| status["obstacle"] != "").await;
    let refusal = follower.curl(&format!("/v1/range?prefix=tls/&stale=true&at_position={other}"));
    assert!(refusal.contains("UNAVAILABLE") && refusal.contains("request ends"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_off_follower_of_prefixes_reads_a_time_or_a_revision_before_the_next_batch() {
    let mut cluster = Cluster::start(1).await;
    let client = cluster.client();
    let old = put(&client, "tls/key", "1").await;
    let then =
        humantime::format_rfc3339_millis(time_of(&client, "tls/key").await + Duration::from_millis(10));
    publish(&client, "2").await;
    put(&client, "elsewhere", "").await;
    let follower = Follower::start(&cluster, "edge", &cluster.addresses(), &["tls/"]);
    follower.client().get("tls/key", Linearizable).await.unwrap();
    cluster.kill(&[0]);
    follower.until_status("it notices", |status| status["obstacle"] != "").await;
    for when in [format!("at_time={then}"), "at_revision=2".into()] {
        let found = follower.curl(&format!("/v1/range?prefix=tls/&stale=true&{when}"));
        let found: Value = serde_json::from_str(&found).unwrap();
        assert_eq!((&found["position"], &found["entries"][0]["value"]), (&json!(old), &json!("1")), "{when}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_that_puts_and_keeps_large_values_fits_one_response() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    let mut log = LogClient::new(client.channel().await.unwrap()).max_decoding_message_size(8 << 20);
    let write = async |bytes: usize| {
        let (mut txn, mut last) = (Txn::new(), 0);
        for number in 0..4 {
            last = put(&client, &format!("kept/{number}"), &"k".repeat(bytes)).await;
            txn = txn.then(PutOp { keep_value: true, ..PutOp::new(format!("kept/{number}"), "") });
            txn = txn.then(PutOp::new(format!("new/{number}"), "n".repeat(bytes)));
        }
        client.txn(txn).await.map(|_| last + 1)
    };
    let from = put(&client, "first", "").await;
    let request = |from| quorumline_api::SubscribeRequest { from, with_meta: true, ..Default::default() };
    let live = log.subscribe(request(from)).await.unwrap();
    let first = write(1_030_000).await.unwrap();
    for mut responses in [live, log.subscribe(request(first)).await.unwrap()].map(|it| it.into_inner()) {
        let mut count = 0;
        while count == 0 {
            let entries = responses.message().await.unwrap().unwrap().entries;
            count = entries.iter().filter(|entry| entry.position >= first).count();
        }
        assert_eq!(count, 8);
    }
    assert!(matches!(write(1_048_000).await, Err(Error::TooManyKeys { .. })));
}

#[tokio::test(flavor = "multi_thread")]
async fn previous_values_that_fit_no_response_come_in_pieces_that_are_marked_continued() {
    let cluster = Cluster::start(1).await;
    let (client, mut from) = (cluster.client(), 0);
    for number in 0..12 {
        from = put(&client, &format!("k/{number}"), &"v".repeat(1_000_000)).await + 1;
    }
    cluster.shell("quorumline delete --prefix k/");
    let mut log = LogClient::new(client.channel().await.unwrap()).max_decoding_message_size(8 << 20);
    let request = quorumline_api::SubscribeRequest { from, with_previous: true, ..Default::default() };
    let (mut responses, mut entries) = (log.subscribe(request).await.unwrap().into_inner(), Vec::new());
    let mut pieces = 0;
    while entries.len() < 12 {
        let piece = responses.message().await.unwrap().unwrap().entries;
        pieces += usize::from(!piece.is_empty());
        entries.extend(piece);
    }
    assert_eq!(pieces, 2);
    let marks = entries.iter().map(|entry| (entry.continued, entry.previous.as_ref().unwrap().value.len()));
    assert!(marks.eq((1..=12).map(|number| (number < 12, 1_000_000))));
}
