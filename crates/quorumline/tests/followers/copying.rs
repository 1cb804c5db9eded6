use std::fs;

use super::harness::refuse;
use super::*;

#[tokio::test]
async fn a_chain_of_followers_narrows_the_log_and_forwards_all_the_way() {
    let cluster = Cluster::start(3).await;
    let whole = Follower::start(&cluster, "whole", &cluster.addresses(), &[]);
    let two = Follower::start(&cluster, "two", &whole.as_source(), &["routes/", "flags/"]);
    let one = Follower::start(&cluster, "one", &two.as_source(), &["flags/"]);
    let (direct, edge) = (cluster.client(), one.client());
    let mut subscription = edge.subscribe(Start::Position(1), "flags/");

    let mut flags = Vec::new();
    for round in 0..20 {
        let value = round.to_string();
        flags.push(put(&direct, "flags/a", &value).await);
        put(&edge, &format!("routes/{round}"), "forwarded, though not kept").await;
        let last = direct.append(quorumline_client::Append::new().value("no key")).await.unwrap();
        let found = edge.get("flags/a", Linearizable).await.unwrap();
        assert_eq!((found.entry.unwrap().value, found.position), (value.into(), last));
    }
    let id = edge.request_id().await.unwrap();
    let delete = || Append::new().delete("flags/a").with_id(id);
    flags.push(edge.append(delete()).await.unwrap());
    assert_eq!(direct.append(delete()).await, Ok(flags[20]), "a retry may take another path");
    let refusal = edge.append(Append::new().put("routes/0", "").if_absent("routes/0")).await;
    assert!(matches!(refusal, Err(Error::ConditionFailed { current }) if current[0].position == 2));

    let entries = entries_until(&mut subscription, flags[20]).await;
    assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry.position)), flags);
    for (follower, prefix) in [(&whole, ""), (&two, "routes/"), (&two, "flags/"), (&one, "flags/")] {
        assert_same(&direct, &follower.client(), prefix, 1).await;
    }
    assert!(
        matches!(edge.get("routes/0", Stale).await, Err(Error::Invalid(_))),
        "it must not be called absent"
    );
    assert!(matches!(edge.list("", Stale).await, Err(Error::Invalid(_))));
    assert!(one.curl("/v1/keys?prefix=flags/&stale=true").contains("staleness_ms"));
}

#[tokio::test]
async fn a_follower_that_its_source_has_trimmed_past_takes_a_snapshot_and_so_does_the_next() {
    let cluster = Cluster::found(1, &["init", "--open"]).forgetful().started().await;
    let mut near = Follower::start(&cluster, "near", &cluster.addresses(), &["a/", "b/"]);
    let far = Follower::start(&cluster, "far", &near.as_source(), &["b/"]);
    let (direct, edge) = (cluster.client(), far.client());
    let last_seen = put(&direct, "b/doomed", "here").await;
    let mut subscription = edge.subscribe(Start::Position(1), "b/");
    entries_until(&mut subscription, last_seen).await;

    near.kill();
    direct.append(Append::new().delete("b/doomed")).await.unwrap();
    for index in 0..300 {
        put(&direct, &format!("{}/{}", ["a", "b", "c"][index % 3], index * 7 % 100), &"x".repeat(16 << 10))
            .await;
    }
    let is_trimmed = |status: &quorumline_api::StatusResponse| status.first_position > 10;
    eventually("the log is trimmed", async || cluster.status(0).await.filter(is_trimmed)).await;
    near.spawn();

    assert!(
        matches!(next_event(&mut subscription).await, Err(Error::Trimmed { .. })),
        "a gap is never silent"
    );
    let after = put(&direct, "b/after", "in the tail").await;
    assert_same(&direct, &near.client(), "a/", after).await;
    assert_same(&direct, &edge, "b/", after).await;
    assert!(near.log().contains("installed the snapshot") && far.log().contains("installed the snapshot"));
}

#[tokio::test]
async fn a_copy_stays_bounded_and_is_fetched_again_if_damaged() {
    let cluster = Cluster::start(1).await;
    let mut follower = Follower::plan(&cluster, "edge", &cluster.addresses(), &["kept/"]);
    follower.arguments.push("--retained-bytes=1048576".into());
    follower.spawn();
    let direct = cluster.client();
    let mut last = 0;
    for index in 0..160 {
        put(&direct, &format!("kept/{}", index % 4), &"x".repeat(64 << 10)).await;
        last = put(&direct, "other", "").await;
    }
    follower.until_status("it has all", |status| status["position"] == last).await;
    // Each checkpoint seals one segment at most, and only whole ones are trimmed.
    eventually("most of the 10 MiB is trimmed", async || {
        last = put(&direct, "kept/0", &"x".repeat(64 << 10)).await;
        let status = follower.until_status("it answers", |_| true).await;
        (status["first_position"].as_u64() > Some(320) && status["disk_bytes"].as_u64() < Some(5 << 20))
            .then_some(())
    })
    .await;
    assert_same(&direct, &follower.client(), "kept/", last).await;

    follower.stop();
    let arguments = follower.arguments.clone();
    follower.arguments.retain(|argument| !argument.starts_with("--prefix"));
    refuse(follower.command().arg("--prefix=more/"), "to drop a prefix");
    follower.arguments = arguments;
    fs::write(follower.folder.join("data/manifest"), "rot").unwrap();
    follower.spawn();
    assert_same(&direct, &follower.client(), "kept/", last).await;
    assert!(follower.log().contains("the copy is damaged"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_has_followed_a_staging_copy_stops() {
    let mut cluster = Cluster::start(1).await;
    put(&cluster.client(), "a/k", "shared").await;
    cluster.stop(0).await;
    let original = cluster.folder(0).join("original");
    super::harness::succeed(std::process::Command::new("cp").arg("-r").arg(cluster.data(0)).arg(&original));
    cluster = cluster.started().await;
    // One will hold another value, one an entry too many, and one an entry too few.
    let mut followers = ["a/", "b/", "c/"]
        .map(|prefix| (prefix, Follower::start(&cluster, &prefix[..1], &cluster.addresses(), &[prefix])));
    for key in ["a/k", "b/k", "a/same"] {
        put(&cluster.client(), key, "staging").await;
    }
    for (prefix, follower) in &mut followers {
        follower.client().get(&format!("{prefix}k"), Linearizable).await.unwrap();
        follower.stop();
    }

    cluster.stop(0).await;
    fs::remove_dir_all(cluster.data(0)).unwrap();
    fs::rename(original, cluster.data(0)).unwrap();
    cluster.pass_for_whole_machine(0);
    cluster = cluster.started().await;
    for (key, value) in [("a/k", "original"), ("c/k", "original"), ("a/same", "staging")] {
        put(&cluster.client(), key, value).await;
    }
    for (_, follower) in &mut followers {
        follower.spawn();
        follower.until_failed().await;
        assert!(follower.log().contains("its log differs from the source's"));
    }
}

/// The source can send at most 16 MiB ahead of what is read, so this snapshot is still under way when the log is trimmed.
#[tokio::test]
async fn a_snapshot_that_its_source_trims_past_goes_on_with_the_changes() {
    const KEYS: usize = 220_000;
    let cluster = Cluster::found(1, &["init", "--open"]).forgetful().started().await;
    let (client, key) = (cluster.client(), |number: usize| format!("a/{number:060}"));
    let write = async |numbers: std::ops::Range<usize>, add: fn(Append, String) -> Append| {
        client.append(numbers.map(key).fold(Append::new(), add)).await.unwrap()
    };
    let trim_past = async |position| {
        while client.read(Range::from(position).limit(1), Linearizable).await.is_ok() {
            put(&client, "filler", &"x".repeat(20_000)).await;
        }
    };
    for first in (0..KEYS).step_by(1000) {
        write(first..first + 1000, |append, key| append.put(key, "old")).await;
    }
    trim_past(1).await;
    let upstream = quorumline_client::Upstream::new(cluster.client_config()).unwrap();
    let (mut feed, mut keys) = (upstream.follow(vec!["a/".into()], 0), std::collections::BTreeMap::new());
    let mut changed_at = None;
    let end = loop {
        match feed.next().await.unwrap() {
            Event::SnapshotBegin => keys.clear(),
            Event::Snapshot { entries, .. } => {
                keys.extend(entries.into_iter().map(|it| (it.key.clone(), it)))
            }
            Event::SnapshotEnd { position } => break position,
            Event::Entries(_) => panic!("the log is trimmed"),
        }
        if changed_at.is_none() {
            write(0..100, Append::delete).await;
            let position = write(100..200, |append, key| append.put(key, "new")).await;
            trim_past(*changed_at.insert(position)).await;
        }
    };
    assert!(Some(end) > changed_at);
    let live = keys.into_values().filter(|entry| !entry.deleted).map(|entry| (entry.key, entry.value));
    assert!(
        live.eq((100..KEYS).map(|number| (key(number), if number < 200 { "new" } else { "old" }.into())))
    );
}
