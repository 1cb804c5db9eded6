//! Who changed a key, what it was, and putting it back.

use super::*;

async fn keys(client: &Client, prefix: &str) -> String {
    let entries = client.list(prefix, Linearizable).await.unwrap().entries;
    Vec::from_iter(entries.iter().zip(values(&entries)).map(|(it, value)| format!("{}={value}", it.key)))
        .join(" ")
}

#[tokio::test]
async fn a_keys_history_names_its_authors_and_comes_in_pages_under_rights() {
    let cluster = Cluster::start_secure(1).await;
    let (root, app) = (cluster.client(), enrol(&cluster, "app", "write flags/").await);
    put(&app, "flags/a", "1").await;
    let then = time_of(&app, "flags/a").await;
    put(&root, "flags/ab", "other").await;
    root.append(Append::new().delete("flags/a")).await.unwrap();
    put(&app, "flags/a", "2").await;

    let first = app.history("flags/a", None, 2, Linearizable).await.unwrap();
    let last = app.history("flags/a", first.next_at, 2, Stale).await.unwrap();
    let all = [first.entries, last.entries].concat();
    assert_eq!((values(&all), last.next_at, last.kept_from), (vec!["2", "-", "1"], None, 0));
    assert!(all.iter().map(|entry| &entry.meta.as_ref().unwrap().author).eq(["app", "root", "app"]));
    let at = app.position_of(Keys::prefix("flags/"), Past::Time(then), Linearizable).await.unwrap();
    assert_eq!(at, all[2].position);

    assert!(matches!(app.history("secret", None, 0, Stale).await, Err(Error::Denied(_))));
    assert!(matches!(app.history("", None, 0, Stale).await, Err(Error::Invalid(_))));
    assert!(matches!(app.history("flags/a", Some(99), 0, Stale).await, Err(Error::FuturePosition(_))));
    let roll_back = Append::roll_back(Keys::prefix(""), Past::Position(0), at);
    assert!(matches!(app.roll_back(roll_back).await, Err(Error::Denied(_))));
    let reader = enrol(&cluster, "reader", "read flags/").await;
    let roll_back = Append::roll_back("flags/a", Past::Position(at), all[0].position);
    assert!(matches!(reader.roll_back(roll_back).await, Err(Error::Denied(_))));
}

#[tokio::test]
async fn a_rollback_is_one_request_that_any_node_can_repeat_and_a_later_write_fails() {
    let cluster = Cluster::start(3).await;
    let (client, follower) =
        (cluster.client(), Follower::start(&cluster, "edge", &cluster.addresses(), &["f/"]));
    let good =
        Append::new().put("f/changed", "1").put("f/deleted", "1").put("f/same", "1").put("f/kept", "1");
    let to = Past::Position(client.append(good).await.unwrap() + 3);
    let bad = Append::new().put("f/changed", "2").delete("f/deleted").put("f/same", "1").put("f/new", "2");
    let mut seen = client.append(bad.put_expiring("f/leased", "2", PATIENCE)).await.unwrap() + 4;
    let roll_back = |seen| Append::roll_back(Keys::prefix("f/"), to, seen);

    for write in
        [Append::new().put("f/late", "3"), Append::new().delete("f/late"), Append::new().put("f/same", "1")]
    {
        let position = client.append(write).await.unwrap();
        assert!(matches!(client.roll_back(roll_back(seen)).await, Err(Error::ConditionFailed { .. })));
        seen = position;
    }
    put(&client, "elsewhere", "").await;
    let append = roll_back(seen).with_id(client.request_id().await.unwrap());
    for node in [cluster.client_of(0), follower.client(), cluster.client_of(2)] {
        assert_eq!(node.roll_back(append.clone()).await.unwrap().changed_keys, 3);
    }
    assert_eq!(keys(&client, "f/").await, "f/changed=1 f/deleted=1 f/kept=1 f/leased=2 f/same=1");
    let log = client.read(Range::from(seen + 2), Linearizable).await.unwrap().entries;
    assert!(log.iter().map(|entry| entry.continued).eq([true, true, false]));
    // At one replica, since a refusal leaves the outcome of a hedged call unknown.
    assert!(matches!(
        cluster.client_of(0).roll_back(Append::roll_back("f/leased", to, seen)).await,
        Err(Error::Invalid(_))
    ));
}

#[tokio::test]
async fn a_rollback_spans_pages_and_is_refused_whole_if_it_is_too_large() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    let fill = async |count: usize, value: Vec<u8>| {
        let append =
            (0..count).fold(Append::new(), |append, key| append.put(format!("k/{key:03}"), value.clone()));
        client.append(append).await.unwrap() + count as u64 - 1
    };
    let (to, seen) = (fill(999, vec![b'a'; 3500]).await, fill(999, vec![b'b'; 3500]).await);
    let done =
        client.roll_back(Append::roll_back(Keys::prefix("k/"), Past::Position(to), seen)).await.unwrap();
    assert_eq!(done.changed_keys, 999);
    assert!(!keys(&client, "k/").await.contains('b'));
    let too_many = Append::roll_back(Keys::prefix("k/"), Past::Position(to), fill(1000, vec![]).await);
    assert!(matches!(client.roll_back(too_many).await, Err(Error::TooManyKeys(_))));
}

#[tokio::test]
async fn the_shell_and_curl_show_the_past_and_return_to_it() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    put(&client, "flag", "on").await;
    let then = humantime::format_rfc3339_millis(time_of(&client, "flag").await).to_string();
    put(&client, "flag", "off").await;
    assert_eq!(cluster.shell("quorumline history flag | tail -1"), format!("1\t{then}\troot\ton\n"));
    assert_eq!(call(&cluster, "GET", &format!("range?key=flag&at_time={then}"))["entries"][0]["value"], "on");
    assert_eq!(
        cluster.shell(&format!("quorumline get flag --at {then}; quorumline list --at {then}")),
        "on1\tflag\ton\n"
    );
    assert_eq!(cluster.shell("quorumline read --since 1h | wc -l; quorumline read --since 0s"), "2\n");
    assert_eq!(call(&cluster, "GET", "history?key=flag&limit=1")["next_at"], 1);
    assert_eq!(call(&cluster, "GET", "range?key=flag&at_time=yesterday")["code"], "INVALID");

    assert_eq!(
        cluster.shell(&format!("quorumline rollback flag --to {then} >&2; quorumline get flag")),
        "on"
    );
    refuse(
        &mut cluster.command(["rollback", "flag", "--to", "2", "--seen", "2"]),
        "written since position 2",
    );
    assert_eq!(
        call(&cluster, "POST", "rollback?prefix=fl&to_position=2"),
        json!({ "changed_keys": 1, "revision": 5 })
    );
    assert_eq!(call(&cluster, "POST", "rollback?prefix=&to_position=0")["code"], "INVALID");
    assert_eq!(keys(&client, "").await, "flag=off");
}

#[tokio::test]
async fn a_time_whose_entries_are_gone_is_not_answered_from_an_earlier_readers_position() {
    let cluster = Cluster::found(1, &["init", "--open"]).forgetful().started().await;
    let client = cluster.client();
    let early = put(&client, "flags/a", "1").await;
    put(&client, "flags/b", "1").await;
    let then = Past::Time(time_of(&client, "flags/b").await);
    put(&client, "flags/b", "2").await;

    // This is enough for merges to drop the first version of `flags/b`, while the reads keep `early` readable.
    for _ in 0..100 {
        _ = client.query(Txn::new().then(ReadOp::new(Keys::prefix("flags/"))), Some(early), Stale).await;
        client.append(Append::new().put("noise", vec![0; 200_000])).await.unwrap();
    }
    flood(&cluster).await;
    let found = client.position_of(Keys::prefix("flags/"), then, Linearizable).await;
    assert!(matches!(found, Err(Error::Trimmed { .. })), "{found:?}");
    let at_revision = Txn::new().then(ReadOp { at_revision: 3, ..ReadOp::new("flags/b") });
    let found = client.query(at_revision, None, Linearizable).await;
    assert!(matches!(found, Err(Error::Trimmed { .. })), "{found:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_commits_late_does_not_change_a_time_that_has_been_read() {
    let mut cluster = Cluster::start(3).await;
    let follower = Follower::start(&cluster, "edge", &cluster.addresses()[1..], &["f/"]);
    for (reader, value) in [(cluster.client_of(1), "first-late"), (follower.client(), "second-late")] {
        let writer = cluster.client_of(0);
        let before = put(&writer, "f/a", "old").await;
        cluster.until_applied().await;
        cluster.kill(&[1, 2]);
        cluster.strand_put(0, "f/a", value).await;
        cluster.pause(0);
        let then = Past::Time(SystemTime::now());
        (1..3).for_each(|index| cluster.spawn(index));
        let read = async || reader.position_of(Keys::prefix("f/"), then, Linearizable).await.ok();
        assert_eq!(eventually("the time is read", read).await, before);
        cluster.resume(0);
        let has_committed = async || (keys(&reader, "f/").await == format!("f/a={value}")).then_some(());
        eventually("the write commits", has_committed).await;
        assert_eq!(eventually("the time is read again", read).await, before);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_time_from_a_clock_that_is_slightly_ahead_does_not_change_once_it_has_been_read() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    let before = put(&client, "f/a", "old").await;
    let then = Past::Time(SystemTime::now() + Duration::from_millis(900));
    for _ in 0..2 {
        assert_eq!(client.position_of(Keys::prefix("f/"), then, Linearizable).await, Ok(before));
        put(&client, "f/a", "new").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_read_as_of_a_past_time_keeps_its_answer() {
    let cluster = Cluster::start(1).await;
    let (client, link) = (cluster.client(), harness::Proxy::to(cluster.address(0)).await);
    let edge = Follower::start(&cluster, "edge", std::slice::from_ref(&link.address), &[]);
    let reader = edge.client();
    put(&client, "f/a", "old").await;
    reader.get("f/a", Linearizable).await.unwrap();
    link.set(harness::Flow::Frozen);
    put(&client, "f/a", "new").await;
    let time = SystemTime::now();
    let then = Past::Time(time);
    let truth = client.position_of(Keys::prefix("f/"), then, Linearizable).await.unwrap();
    let ms = time.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_millis();
    let answer: Value =
        serde_json::from_str(&edge.curl(&format!("/v1/range?prefix=f/&stale=true&at_time={ms}"))).unwrap();
    assert!(answer["position"] == truth || answer["code"] == "UNAVAILABLE", "{answer}");
    link.set(harness::Flow::Both);
    assert_eq!(reader.position_of(Keys::prefix("f/"), then, Stale).await, Ok(truth));
}
