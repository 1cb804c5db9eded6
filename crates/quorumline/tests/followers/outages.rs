use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use quorumline_api::log_client::LogClient;
use quorumline_api::{AppendRequest, Code, GetRequest, Write};

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn kill_9_costs_a_subscriber_no_entry_and_a_writer_no_repeat() {
    let cluster = Cluster::start(3).await;
    let mut follower = Follower::start(&cluster, "edge", &cluster.addresses(), &["kept/"]);
    let (direct, edge) = (cluster.client(), follower.client());
    let mut subscription = edge.subscribe(Start::Position(1), "kept/");
    let mut written = Vec::new();
    for round in 0..6 {
        let write = async |index: usize| {
            let key = format!("{}/{}", ["kept", "other"][index % 2], index % 7);
            tokio::time::sleep(Duration::from_millis(5 * index as u64)).await;
            (put(&edge, &key, &format!("{round} {index}")).await, key)
        };
        let crash = async {
            tokio::time::sleep(Duration::from_millis(150 * round)).await;
            follower.kill();
            follower.spawn();
        };
        let (mut new, ()) = tokio::join!(futures::future::join_all((0..200).map(write)), crash);
        new.sort();
        let kept = Vec::from_iter(new.iter().filter(|(_, key)| key.starts_with("kept/")).cloned());
        let seen = entries_until(&mut subscription, kept.last().unwrap().0).await;
        assert_eq!(Vec::from_iter(seen.into_iter().map(|entry| (entry.position, entry.key))), kept);
        written.extend(new.into_iter().map(|(position, _)| position));
    }
    assert_eq!(written, Vec::from_iter(1..=1200));
    assert_same(&direct, &edge, "kept/", 1).await;
}

#[tokio::test]
async fn cut_off_it_serves_what_it_has_and_says_how_stale_even_after_a_restart() {
    let cluster = Cluster::start(1).await;
    let mut relay = Follower::start(&cluster, "relay", &cluster.addresses(), &[]);
    let mut follower = Follower::start(&cluster, "edge", &relay.as_source(), &["flags/"]);
    let direct = cluster.client();
    let old = put(&direct, "flags/a", "old").await;
    follower.client().get("flags/a", Linearizable).await.unwrap();
    assert_eq!(direct.get("flags/a", Stale).await.unwrap().staleness_ms, None);

    relay.kill();
    put(&direct, "flags/a", "new").await;
    let missed_at = Instant::now();
    let shown = harness::succeed(
        harness::quorumline(["get", "flags/a", "--stale", "--json"])
            .env("QUORUMLINE_ENDPOINTS", &follower.address),
    );
    assert!(shown.contains("\"staleness_ms\":"), "{shown}");
    follower.stop();
    follower.spawn();
    let edge = follower.client();
    let subscribed_at = Instant::now();
    let mut subscription = edge.subscribe(Start::Position(1), "flags/");
    assert_eq!(entries_until(&mut subscription, old).await.len(), 1);
    let in_transit_max = subscribed_at.elapsed();
    for _ in 0..3 {
        let missed_for = missed_at.elapsed();
        let found = edge.get("flags/a", Stale).await.unwrap();
        assert_eq!(found.entry.unwrap().value, "old");
        assert!(found.staleness_ms.unwrap() >= missed_for.as_millis() as u64);
        assert!(subscription.staleness().unwrap() + in_transit_max >= missed_for);
        tokio::time::sleep(Duration::from_millis(300)).await;
    }
    assert_eq!(follower.curl("/readyz"), "ok\n");
    let metrics = follower.curl("/metrics");
    assert!(metrics.contains("quorumline_follower_serving 0"));
    let alerts =
        include_str!("../../../../deploy/alerts.yml").split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    // This follower is open, and has no certificate. The test of revocation checks those metrics.
    for name in
        alerts.filter(|word| word.starts_with("quorumline_follower_") && !word.contains("_certificate_"))
    {
        assert!(metrics.contains(&format!("\n{name} ")), "no metric is named {name}");
    }

    let mut log = LogClient::new(edge.channel().await.unwrap());
    let append = AppendRequest { writes: vec![Write::default()], ..AppendRequest::default() };
    let get =
        GetRequest { key: "flags/a".into(), consistency: None, with_epochs: false, ..Default::default() };
    for refusal in [log.append(append).await.unwrap_err(), log.get(get).await.unwrap_err()] {
        assert_eq!(quorumline_api::Error::from(refusal).code(), Code::Unavailable);
    }
    relay.spawn();
    assert_eq!(entries_until(&mut subscription, old + 1).await[0].value, "new");
}

#[tokio::test]
async fn a_follower_that_has_never_caught_up_answers_nothing() {
    let cluster = Cluster::found(1, &["init", "--open"]);
    let follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    follower.until_status("it listens", |_| true).await;
    assert!(follower.curl("/v1/keys/a?stale=true").contains("first copy"));
    assert_ne!(follower.curl("/readyz"), "ok\n");
}

/// Without a majority nothing leaves the lane, so the flood is sure to exceed its share.
#[tokio::test]
async fn it_keeps_no_backlog_of_what_the_cluster_refuses_as_busy() {
    let cluster = Cluster::start(3).await;
    let follower = Follower::start(&cluster, "edge", &cluster.addresses()[..1], &[]);
    let edge = follower.client();
    put(&edge, "first", "").await;
    [1, 2].into_iter().for_each(|index| cluster.pause(index));

    let log = LogClient::new(edge.channel().await.unwrap());
    let mut flood = tokio::task::JoinSet::new();
    for mut log in vec![log; 40] {
        let write = Write { value: vec![0; 1 << 20].into(), ..Write::default() };
        let append = AppendRequest { writes: vec![write], ..AppendRequest::default() };
        flood.spawn(async move { log.append(append).await.map_err(quorumline_api::Error::from) });
    }
    let first = tokio::time::timeout(PATIENCE, flood.join_next()).await.expect("a refusal");
    let refusal = first.unwrap().unwrap().unwrap_err();
    assert!(refusal.code() == Code::Busy && refusal.retry_after_ms > 0, "{refusal:?}");
    [1, 2].into_iter().for_each(|index| cluster.resume(index));
    let written = flood.join_all().await.into_iter().flatten().count() as u64;
    assert_eq!(put(&edge, "last", "").await, written + 2, "no refused append was written");
}

#[tokio::test]
async fn it_leaves_a_source_that_is_paused_or_dead() {
    let mut cluster = Cluster::start(3).await;
    let mut follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    let mut subscription = follower.client().subscribe(Start::Position(1), "");
    for is_killed in [false, true] {
        let status = follower.until_status("it is current", |status| status["obstacle"] == "").await;
        let source = cluster.addresses().iter().position(|address| status["source"] == **address).unwrap();
        if is_killed {
            cluster.kill(&[source])
        } else {
            cluster.pause(source)
        }
        let position = put(&cluster.client_of((source + 1) % 3), "a", "").await;
        assert_eq!(entries_until(&mut subscription, position).await.len(), 1);
        if !is_killed {
            cluster.resume(source);
        }
    }
    drop(subscription);
    follower.stop();
}

#[tokio::test]
async fn followers_that_feed_each_other_do_not_vouch_for_each_other() {
    let cluster = Cluster::start(1).await;
    let relay = Follower::start(&cluster, "relay", &cluster.addresses(), &[]);
    let mut left = Follower::plan(&cluster, "left", &relay.as_source(), &[]);
    let right = Follower::start_bound(&cluster, "right", &[left.address.clone(), relay.address.clone()], &[]);
    left.arguments.push(format!("--sources={}", right.address));
    left.spawn();
    let direct = cluster.client();
    put(&right.client(), "a", "old").await;
    put(&left.client(), "a", "old").await;

    relay.signal(Signal::SIGSTOP);
    let position = put(&direct, "a", "new").await;
    let missed_at = Instant::now();
    let clients = [left.client(), right.client()].into_iter().cycle();
    let circling = Vec::from_iter((0..30).zip(clients).map(|(round, client)| {
        tokio::spawn(async move {
            tokio::time::sleep(Duration::from_millis(50 * round)).await;
            put(&client, "b", "round and round").await
        })
    }));
    for follower in [&left, &right] {
        let is_given_up = |status: &serde_json::Value| {
            status["staleness_ms"].as_u64() > Some(3000) && status["obstacle"] != ""
        };
        follower.until_status("it owns up", is_given_up).await;
        let missed_for = missed_at.elapsed().as_millis() as u64;
        assert!(follower.client().get("a", Stale).await.unwrap().staleness_ms.unwrap() >= missed_for);
    }
    relay.signal(Signal::SIGCONT);
    futures::future::try_join_all(circling).await.unwrap();
    for follower in [&left, &right] {
        assert_eq!(follower.client().get("a", Linearizable).await.unwrap().position, position + 30);
    }
}
