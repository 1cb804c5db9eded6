//! `quorumline rollback` plans by itself what is too large for a replica, or too old for its history.

use super::*;

async fn push(client: &Client, keys: std::ops::Range<usize>, value: &str) -> u64 {
    for group in Vec::from_iter(keys).chunks(1000) {
        let batch =
            group.iter().fold(Append::new(), |batch, key| batch.put(format!("r/{key:05}"), value.to_owned()));
        client.append(batch).await.unwrap();
    }
    client.list("none", Linearizable).await.unwrap().position
}

async fn state(client: &Client) -> Vec<(String, bytes::Bytes)> {
    client.list("r/", Linearizable).await.unwrap().entries.into_iter().map(|it| (it.key, it.value)).collect()
}

fn roll_back(cluster: &Cluster, to: impl ToString, options: &[&str]) -> Command {
    let mut command = cluster.command(["rollback", "--prefix", "r/", "--to", &to.to_string()]);
    command.args(options);
    command
}

/// Overwrites another key until the history has passed this position, which the log still has.
async fn pass_history(client: &Client, position: u64) {
    eventually("the old values are given up", async || {
        client.append(Append::new().put("noise", vec![0; 1_000_000])).await.unwrap();
        client.query(Txn::new().then(ReadOp::new("r/")), Some(position), Stale).await.err()
    })
    .await;
}

async fn with_short_history() -> Cluster {
    Cluster::found(1, &["init", "--open"]).with("storage", "retained_bytes", 128 << 20).started().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_push_is_shown_refused_whole_and_undone_in_steps_that_stop_at_a_refusal_and_resume() {
    let cluster = Cluster::start_secure(1).await;
    let client = cluster.client();
    let (good, before) = (push(&client, 0..2500, "good").await, state(&client).await);
    client.append(Append::new().delete("r/00000")).await.unwrap();
    let seen = push(&client, 1..3000, "bad").await;
    let bad = state(&client).await;

    let shown = succeed(&mut roll_back(&cluster, good, &["--dry-run"]));
    let lines = Vec::from_iter(shown.lines());
    assert_eq!((lines.len(), lines[0], lines[2999]), (3000, "put\tr/00000\tgood", "delete\tr/02999\t"));
    refuse(&mut roll_back(&cluster, good, &[]), "Add --in-steps");
    assert_eq!(state(&client).await, bad);

    put(&client, "r/01500", "newer").await;
    refuse(
        &mut roll_back(&cluster, good, &["--in-steps", "--seen", &seen.to_string()]),
        "has been written since",
    );
    assert_eq!(state(&client).await[..999], bad[..999]);
    enrol(&cluster, "web", "read r/\nwrite r/00").await;
    let mut first_step = roll_back(&cluster, good, &["--in-steps", "--credentials"]);
    let stopped = first_step.arg(cluster.dir().join("web")).output().unwrap();
    assert_eq!(stopped.status.code(), Some(11), "{stopped:?}");
    let half = state(&client).await;
    assert_eq!((&half[..999], &half[1500].1[..]), (&before[..999], &b"newer"[..]));

    client.append(Append::new().put_expiring("r/leased", "", Duration::from_secs(600))).await.unwrap();
    assert!(succeed(&mut roll_back(&cluster, good, &["--in-steps"])).starts_with("changed 2001 keys"));
    assert_eq!(state(&client).await, [before, vec![("r/leased".into(), "".into())]].concat());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_outside_every_step_stops_a_rollback_in_steps() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    let good = push(&client, 0..2100, "good").await;
    let seen = push(&client, 0..1400, "bad").await.to_string();
    put(&client, "r/01500", "newer").await;
    let before = state(&client).await;
    refuse(&mut roll_back(&cluster, good, &["--in-steps", "--seen", &seen]), "has been written since");
    assert_eq!(state(&client).await, before);
}

#[tokio::test(flavor = "multi_thread")]
async fn beyond_the_history_a_rollback_takes_whole_requests_from_the_log() {
    let cluster = with_short_history().await;
    let client = cluster.client();
    put(&client, "r/a", "older").await;
    client.put_object(PutObject::new("r/object", vec![1; 300_000])).await.unwrap();
    let batch =
        client.append(Append::new().put("other", "").put("r/a", "good").put("r/b", "good")).await.unwrap();
    let (time, before) = (time_of(&client, "r/a").await, state(&client).await);
    let spoil = async || {
        client
            .append(
                Append::new()
                    .put("other", "")
                    .put("r/a", "bad")
                    .delete("r/b")
                    .put("r/c", "bad")
                    .delete("r/d"),
            )
            .await
            .unwrap();
        client.put_object(PutObject::new("r/object", vec![2; 10])).await.unwrap();
    };
    spoil().await;
    pass_history(&client, batch + 2).await;
    for to in [batch.to_string(), humantime::format_rfc3339_millis(time).to_string()] {
        succeed(&mut roll_back(&cluster, &to, &[]));
        assert!(state(&client).await == before, "{to}");
        spoil().await;
    }

    client.purge("r/b").await.unwrap();
    refuse(&mut roll_back(&cluster, batch, &[]), "has been purged");
    eventually("the value is erased", async || {
        let page =
            client.read(quorumline_client::Range::from(batch).prefix("r/b").limit(1), Stale).await.unwrap();
        (page.entries.first()?.purged_by != 0).then_some(())
    })
    .await;
    refuse(&mut roll_back(&cluster, batch, &[]), "has been purged");
    assert_eq!(client.get("r/a", Linearizable).await.unwrap().entry.unwrap().value, "bad");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_value_that_has_left_the_log_is_named_and_nothing_changes() {
    let cluster = with_short_history().await;
    let client = cluster.client();
    let first = put(&client, "r/a", "good").await;
    eventually("the log is trimmed", async || {
        client.append(Append::new().put("noise", vec![0; 1_000_000])).await.unwrap();
        client.read(Range::from(first).limit(1), Stale).await.err()
    })
    .await;
    let good = put(&client, "r/b", "good").await;
    client.append(Append::new().put("r/a", "bad").put("r/b", "bad")).await.unwrap();
    pass_history(&client, good).await;
    let refused = roll_back(&cluster, good, &[]).output().unwrap();
    let error = String::from_utf8(refused.stderr).unwrap();
    assert!(
        refused.status.code() == Some(8) && error.contains("\"r/a\" is gone") && error.contains("--archive"),
        "{error}"
    );
    assert_eq!(state(&client).await, [("r/a".into(), "bad".into()), ("r/b".into(), "bad".into())]);
}

#[tokio::test(flavor = "multi_thread")]
async fn objects_of_any_size_are_rolled_back_whole_and_only_once() {
    let cluster = Cluster::start(1).await;
    let (client, large) = (cluster.client(), |byte| vec![byte; 5_000_000]);
    client.put_object(PutObject::new("r/table", large(1))).await.unwrap();
    // A step ends with this object, whose chunks lie among the next step's keys.
    client.put_object(PutObject::new("r/00994", vec![1; 200_000])).await.unwrap();
    let good = push(&client, 0..994, "good").await;
    client.put_object(PutObject::new("r/table", large(2))).await.unwrap();
    client.put_object(PutObject::new("r/00994", vec![2; 200_000])).await.unwrap();
    put(&client, "r/00994-a", "bad").await;
    put(&client, "r/z", "bad").await;
    push(&client, 0..994, "bad").await;

    succeed(&mut roll_back(&cluster, good, &["--in-steps"]));
    for (key, data) in [("r/table", large(1)), ("r/00994", vec![1; 200_000])] {
        assert!(client.get_object(key, Linearizable).await.unwrap().unwrap().data == data, "{key}");
    }
    assert_eq!(state(&client).await.len(), 994 + (1 + 2) + (1 + 39));
    assert!(succeed(&mut roll_back(&cluster, good, &["--in-steps"])).starts_with("changed 0 keys"));
}

#[tokio::test]
async fn a_callers_own_plan_cannot_reach_other_keys_put_back_a_purged_value_or_overwrite_a_later_one() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    let (to, seen) = (put(&client, "r/a", "secret").await, client.purge("r/a").await.unwrap());
    let ops: [(Op, _); 3] = [
        (PutOp::new("r/a", "secret").into(), "purged"),
        (PutOp::new("other", "").into(), "among its `keys`"),
        (DeleteOp::new(Keys::prefix("r/")).into(), "single keys"),
    ];
    for (op, words) in ops {
        let done = client
            .roll_back(Append::roll_back(Keys::prefix("r/"), Past::Position(to), seen).with_plan([op]))
            .await;
        assert!(matches!(&done, Err(Error::Invalid(why)) if why.contains(words)), "{done:?}");
    }
    put(&client, "r/b", "newer").await;
    let step = Append::roll_back(Keys::range("r/b", "r/c"), Past::Position(to), seen);
    let done = client.roll_back(step.with_plan([PutOp::new("r/b", "older").into()])).await;
    assert!(matches!(done, Err(Error::ConditionFailed { .. })), "{done:?}");
}
