//! A retained prefix outlasts whatever trims the log.

use super::*;

const KEEP: Retention = Retention { bytes: 4 << 20, age: None };

/// Pairs of events on a few keys, each pair one request with another's key in it. Returns their values.
async fn publish(client: &Client, numbers: std::ops::Range<u32>) -> Vec<String> {
    let mut sent = Vec::new();
    for number in numbers {
        let [first, second] = ["a", "b"].map(|half| format!("{number}{half}"));
        sent.extend([first.clone(), second.clone()]);
        let append =
            Append::new().put(format!("ev/{}", number % 3), first).put("x", "").put("ev/last", second);
        client.append(append.put("x", "")).await.unwrap();
    }
    sent
}

/// Reads it by pages and by a subscription, which must agree.
async fn stream(client: &Client, start: Range) -> Vec<String> {
    let (mut all, mut range) = (Vec::new(), start);
    loop {
        let page = client.read(range.prefix("ev/").limit(7), Linearizable).await.unwrap();
        all.extend(page.entries);
        range = Range::from(page.next);
        if page.next > page.position {
            break;
        }
    }
    assert!(all.iter().all(|entry| entry.continued == entry.value.ends_with(b"a")));
    let (mut subscription, mut got) = (client.subscribe(Start::Position(all[0].position), "ev/"), Vec::new());
    while got.len() < all.len() {
        let event = tokio::time::timeout(PATIENCE, subscription.next()).await.unwrap().unwrap();
        let Event::Entries(entries) = event else { panic!("a snapshot") };
        got.extend(entries);
    }
    assert_eq!(got, all);
    values(&all).into_iter().map(String::from).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_survives_a_flood_a_catch_up_a_restart_a_backup_and_a_restore() {
    let mut cluster = Cluster::found(3, &["init", "--open"]).forgetful().started().await;
    let client = cluster.client();
    client.retain("ev/", KEEP).await.unwrap();
    let mut sent = publish(&client, 0..10).await;
    let then = time_of(&client, "ev/last").await;
    cluster.kill(&[2]);
    sent.extend(publish(&client, 10..20).await);
    flood(&cluster).await;
    cluster.spawn(2);
    cluster.until_ready(2).await;
    cluster.kill(&[1]);
    std::fs::remove_dir_all(cluster.data(1).join("store")).unwrap();
    cluster.spawn(1);
    cluster.until_ready(1).await;
    flood(&cluster).await;
    cluster.kill(&[0]);
    cluster.spawn(0);
    cluster.until_ready(0).await;

    let file = cluster.dir().join("backup").to_str().unwrap().to_owned();
    eventually("a whole backup is taken", async || {
        cluster.command(["backup", &file]).output().unwrap().status.success().then_some(())
    })
    .await;
    let restored = Cluster::found(1, &["restore", &file, "--open"]).started().await;
    let after = publish(&restored.client(), 20..22).await;
    assert_eq!(stream(&restored.client(), Range::from(0)).await, [&sent[..], &after].concat());
    for node in (0..3).map(|index| cluster.client_of(index)) {
        assert_eq!(stream(&node, Range::from(0)).await, sent);
        assert_eq!(stream(&node, Range::since(then + Duration::from_millis(1))).await, sent[20..]);
        assert_eq!(node.history("ev/last", None, 0, Stale).await.unwrap().entries.len(), 20);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_gets_from_its_source_the_past_that_it_lacks_and_judges_the_rights_itself() {
    let cluster = Cluster::found(1, &["init"]).forgetful().started().await;
    let (root, app) = (cluster.client(), enrol(&cluster, "app", "write ev/\nwrite x").await);
    enrol(&cluster, "other", "read other/").await;
    put(&root, ".rights/hub", "forward").await;
    put(&root, ".rights/edge", "read .rights/\nforward ev/").await;
    app.retain("ev/", KEEP).await.unwrap();
    let mut sent = publish(&app, 0..5).await;
    let then = time_of(&app, "ev/last").await;
    sent.extend(publish(&app, 5..10).await);
    flood(&cluster).await;

    let hub = Follower::start(&cluster, "hub", &cluster.addresses(), &[]);
    let edge = Follower::start(&cluster, "edge", &hub.as_source(), &["ev/"]);
    let (near, other) = (edge.client_as("app"), edge.client_as("other"));
    assert_eq!(stream(&near, Range::from(0)).await, sent);
    assert_eq!(stream(&near, Range::since(then + Duration::from_millis(1))).await, sent[10..]);
    assert_eq!(near.history("ev/last", None, 0, Stale).await.unwrap().entries.len(), 10);
    assert_eq!(near.streams("ev/").await.unwrap()[0].entries, 20);
    assert_eq!(other.streams("ev/").await, Ok(vec![]));
    assert!(
        matches!(near.streams("").await, Err(Error::Denied(_))),
        "the edge may not read all that app may"
    );
    assert_eq!(hub.client_as("app").streams("").await.unwrap()[0].entries, 20);
    assert_eq!(hub.client_as("other").streams("").await, Ok(vec![]));
    assert!(matches!(other.read(Range::from(0).prefix("ev/"), Stale).await, Err(Error::Denied(_))));
    assert!(matches!(other.history("ev/last", None, 0, Stale).await, Err(Error::Denied(_))));

    let seen = near.get("ev/last", Linearizable).await.unwrap().position;
    near.roll_back(Append::roll_back(Keys::prefix("ev/"), Past::Time(then), seen)).await.unwrap();
    assert_eq!(app.get("ev/last", Linearizable).await.unwrap().entry.unwrap().value, "4b");
    near.stop_retaining("ev/").await.unwrap();
    assert!(matches!(near.retain("x", KEEP).await, Err(Error::Denied(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_consumer_goes_on_where_it_stopped_and_is_told_what_it_has_missed() {
    let cluster = Cluster::found(1, &["init", "--open"]).forgetful().started().await;
    let client = cluster.client();
    cluster.shell("quorumline stream set ev/ --bytes 1MB --age 1h");
    let open = async || client.consumer("ev/", "done/worker").await.unwrap();
    publish(&client, 0..1).await;
    let (mut first, mut rival) = (open().await, open().await);
    assert_eq!(values(&first.next().await.unwrap()), ["0a", "0b"]);
    first.commit(Append::new().put("sum", "2")).await.unwrap();
    first.commit(Append::new()).await.unwrap();
    assert!(matches!(rival.commit(Append::new()).await, Err(Error::ConditionFailed { .. })));
    publish(&client, 1..2).await;
    flood(&cluster).await;
    assert_eq!(values(&open().await.next().await.unwrap()), ["1a", "1b"]);
    assert!(cluster.shell("quorumline stream list").starts_with("ev/\troot\t2.0 KiB of "));

    call(&cluster, "PUT", "streams?prefix=ev/&bytes=1000000&age_ms=1000");
    eventually("age has trimmed the stream", async || {
        put(&client, "x", "").await;
        (call(&cluster, "GET", "streams")["streams"][0]["entries"] == 0).then_some(())
    })
    .await;
    assert!(matches!(open().await.next().await, Err(Error::Trimmed { .. })));
    assert_eq!(call(&cluster, "GET", "log?prefix=ev/&from_time=1")["code"], "TRIMMED");
    refuse(&mut cluster.command(["stream", "set", "ev/a", "--bytes", "1MB"]), "overlaps");
    call(&cluster, "DELETE", "streams?prefix=ev/");
    assert_eq!(client.streams("").await, Ok(vec![]));
}

#[tokio::test]
async fn a_subscription_and_the_shells_consumer_begin_at_a_time_and_a_saved_position() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    put(&client, "ev/a", "early").await;
    let then = time_of(&client, "ev/a").await + Duration::from_millis(1);
    put(&client, "ev/a", "late").await;
    assert_eq!(client.position_since("ev/", then).await, Ok(2));
    let url = format!(
        "http://{}/v1/subscribe?prefix=ev/&from_time={}",
        cluster.address(0),
        humantime::format_rfc3339_millis(then)
    );
    let event = cluster.shell(&format!("curl -sN --noproxy '*' '{url}' | grep -m1 value || true"));
    assert!(event.contains("late") && !event.contains("early"), "{event}");

    put(&client, "done", "2").await;
    let mut command = cluster.command(["stream", "consume", "ev/", "--position-key", "done"]);
    let mut consumer = command.stdout(std::process::Stdio::piped()).spawn().unwrap();
    eventually("it has saved its position", async || {
        client.get("done", Stale).await.unwrap().entry.filter(|it| it.value == "3")
    })
    .await;
    consumer.kill().unwrap();
    assert_eq!(consumer.wait_with_output().unwrap().stdout, b"2\tev/a\tlate\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_of_the_past_names_no_wrong_revision_and_no_position_within_a_request() {
    let cluster = Cluster::found(1, &["init"]).forgetful().started().await;
    let client = enrol(&cluster, "app", "write").await;
    put(&cluster.client(), ".rights/edge", "read .rights/\nforward ev/").await;
    let edge = Follower::start(&cluster, "edge", &cluster.addresses(), &["ev/"]);
    let near = edge.client_as("app");
    let as_of = async |node: &Client, at| {
        let found = node.query(Txn::new().then(ReadOp::new("ev/last")), at, Linearizable).await.unwrap();
        (found.position, found.revision)
    };
    client.retain("ev/", KEEP).await.unwrap();
    publish(&client, 0..1).await;
    let ((end, revision), then) = (as_of(&near, None).await, time_of(&client, "ev/last").await);
    for _ in 0..3 {
        put(&client, "x", "").await;
    }
    publish(&client, 1..2).await;
    for later in 0..=3 {
        assert_eq!(as_of(&near, Some(end + later)).await.1, revision + later);
    }

    flood(&cluster).await;
    flood(&cluster).await;
    for node in [&client, &near] {
        assert_eq!(node.position_of(Keys::prefix("ev/"), Past::Time(then), Linearizable).await, Ok(end));
        assert_eq!(as_of(node, Some(end)).await.1, revision);
        assert!([0, revision + 2].contains(&as_of(node, Some(end + 2)).await.1));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chain_of_followers_refuses_a_revision_as_soon_as_it_is_compacted() {
    let cluster = Cluster::found(1, &["init"]).started().await;
    let client = enrol(&cluster, "app", "write").await;
    put(&cluster.client(), ".rights/hub", "forward").await;
    put(&cluster.client(), ".rights/edge", "read .rights/\nforward ev/").await;
    let hub = Follower::start(&cluster, "hub", &cluster.addresses(), &[]);
    let edge = Follower::start(&cluster, "edge", &hub.as_source(), &["ev/"]);
    let near = edge.client_as("app");
    for _ in 0..10 {
        put(&client, "x", "").await;
        let read = |op| near.query(Txn::new().then(op), None, Linearizable);
        let revision = read(ReadOp::new("ev/a")).await.unwrap().revision;
        client.compact(revision).await.unwrap();
        let old = read(ReadOp { at_revision: revision - 1, ..ReadOp::new("ev/a") }).await;
        assert!(matches!(old, Err(Error::Compacted { .. })), "{old:?}");
    }
}

/// The source has the stream's keys as of the position, and only the follower has the entry there.
#[tokio::test(flavor = "multi_thread")]
async fn a_follower_fills_in_a_revision_that_its_source_no_longer_knows() {
    let cluster = Cluster::found(1, &["init", "--open"]).forgetful().started().await;
    let mut follower = Follower::plan(&cluster, "edge", &cluster.addresses(), &[]);
    follower.arguments.push("--retained-bytes=40000000".into());
    follower.spawn();
    let (client, near) = (cluster.client(), follower.client());
    let query = async |node: &Client, key: &'static str, position| {
        node.query(Txn::new().then(ReadOp::new(key)), position, Linearizable).await
    };
    query(&near, "ev/a", None).await.unwrap();
    client.retain("ev/", KEEP).await.unwrap();
    put(&client, "ev/a", "").await;
    let then = Some(put(&client, "noise", "").await);
    let revision = query(&near, "ev/a", None).await.unwrap().revision;
    // Twice the history that the follower keeps, and a quarter of its log. It keeps pace, so it needs no snapshot.
    for _ in 0..50 {
        client.append(Append::new().put("noise", vec![0; 200_000])).await.unwrap();
        query(&near, "ev/a", None).await.unwrap();
    }
    eventually("the follower has given up its history", async || {
        put(&client, "x", "").await;
        matches!(query(&near, "noise", then).await, Err(Error::Trimmed { .. })).then_some(())
    })
    .await;
    eventually("the source has trimmed the entry", async || {
        put(&client, "x", "").await;
        (query(&client, "ev/a", then).await.unwrap().revision == 0).then_some(())
    })
    .await;
    assert_eq!(query(&near, "ev/a", then).await.unwrap().revision, revision);
}
