//! A replica whose store is far behind answers appends, and sends away whatever would wait for that store.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use quorumline_api::log_client::LogClient;
use quorumline_api::{self as api, Call, Code, Error, GetRequest, PipelineRequest, Pulse, answer, call};
use quorumline_client::{Append, Client, Config, Consistency};
use tokio::net::UdpSocket;
use tonic::transport::Channel;

use crate::follower::Follower;
use crate::harness::{Cluster, eventually, incompressible, quorumline, refuse, succeed};
use crate::repairs::spawn_low;

/// Copying the state through two links this thin would take minutes.
const KEYS: u64 = 64;
const VALUE_BYTES: usize = 1 << 20;
const THIN_BYTES_PER_S: f64 = 150e3;
const BURST_BYTES: f64 = 30e3;

/// Passes datagrams between two peers, and drops those beyond the rate while `is_thin`. Returns its own address.
async fn relay(ends: [&str; 2], is_thin: Arc<AtomicBool>) -> String {
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let (address, ends) = (socket.local_addr().unwrap(), ends.map(|end| end.parse().unwrap()));
    tokio::spawn(async move {
        let (mut buffer, mut buckets) = ([0; 2048], [(BURST_BYTES, Instant::now()); 2]);
        loop {
            let Ok((length, from)) = socket.recv_from(&mut buffer).await else { continue };
            let to = usize::from(from == ends[0]);
            let (credit, at) = &mut buckets[to];
            let elapsed = std::mem::replace(at, Instant::now()).elapsed();
            *credit = (*credit + elapsed.as_secs_f64() * THIN_BYTES_PER_S).min(BURST_BYTES);
            if *credit > 0.0 || !is_thin.load(Relaxed) {
                *credit -= if is_thin.load(Relaxed) { length as f64 } else { 0.0 };
                _ = socket.send_to(&buffer[..length], ends[to]).await;
            }
        }
    });
    address.to_string()
}

/// Starts the replicas, with the links between the first majority and the rest through relays.
async fn start_relayed(cluster: Cluster, is_thin: &Arc<AtomicBool>) -> Cluster {
    let majority = cluster.size() / 2 + 1;
    for far in majority..cluster.size() {
        for index in 0..majority {
            let route = relay([cluster.address(index), cluster.address(far)], is_thin.clone()).await;
            cluster.configure(index, "routes", &format!("r{far}"), route.clone());
            cluster.configure(far, "routes", &format!("r{index}"), route);
        }
    }
    cluster.started().await
}

/// Three replicas, of which the last is copying its peers' state until `is_thin` is cleared.
async fn with_a_copier(is_thin: &Arc<AtomicBool>) -> Cluster {
    let mut cluster = leave_behind(Cluster::found(3, &["init", "--open"]), is_thin).await;
    start_copying(&mut cluster, 2).await;
    cluster
}

/// Only the first majority runs. The rest will have to copy its state over thin links.
async fn leave_behind(cluster: Cluster, is_thin: &Arc<AtomicBool>) -> Cluster {
    let mut cluster = start_relayed(cluster.with("consensus", "history_bytes", 256 << 10), is_thin).await;
    let majority = cluster.size() / 2 + 1;
    cluster.kill(&Vec::from_iter(majority..cluster.size()));
    let client = cluster.client();
    for key in 0..KEYS {
        client.append(Append::new().put(key.to_string(), incompressible(VALUE_BYTES))).await.unwrap();
    }
    // A restart empties the others' memory of recent slots.
    for index in 0..majority {
        cluster.stop(index).await;
        cluster.spawn(index);
        cluster.until_ready(index).await;
    }
    is_thin.store(true, Relaxed);
    cluster
}

async fn start_copying(cluster: &mut Cluster, index: usize) {
    cluster.spawn(index);
    eventually("it copies", async || cluster.status(index).await.filter(|status| status.catch_up.is_some()))
        .await;
}

/// One get on a pipeline of its own: its error, if it has one, and the heartbeat that came with the answer.
async fn get(log: &mut LogClient<Channel>, stale: bool, min_position: u64) -> (Option<Code>, Pulse) {
    let get = GetRequest {
        key: "0".into(),
        consistency: Some(api::Consistency { stale, min_position }),
        with_epochs: false,
        ..Default::default()
    };
    let calls = vec![Call { tag: 1, request: Some(call::Request::Get(get)), ..Call::default() }];
    let requests = futures::stream::iter([PipelineRequest { calls, ..Default::default() }]);
    let mut responses = log.pipeline(requests).await.unwrap().into_inner();
    loop {
        let mut response = responses.message().await.unwrap().unwrap();
        let code = match response.answers.pop().and_then(|answer| answer.response) {
            None => continue,
            Some(answer::Response::Error(error)) => Some(error),
            Some(_) => None,
        };
        // A read that waited until its time ran out would give another reason.
        assert!(code.iter().all(|error| error.message.contains("catching up")), "{code:?}");
        return (code.map(|error| error.code()), response.pulse.unwrap());
    }
}

/// The copier has voted for eight puts of `new-N`, most of which it keeps in its WAL alone.
async fn with_a_needed_copier(is_thin: &Arc<AtomicBool>) -> Cluster {
    let mut cluster = with_a_copier(is_thin).await;
    cluster.kill(&[1]);
    // Each turn fills a spilled range, and waits for a checkpoint at which that can end.
    let (client, note) = (cluster.client_of(0), cluster.data(0).join("store/manifest"));
    for turn in 0..8 {
        client.append(Append::new().put(format!("new-{turn}"), vec![turn; 48 << 10])).await.unwrap();
        let reached = std::fs::read(&note).unwrap();
        client.append(Append::new().value("next")).await.unwrap();
        eventually("it syncs its store", async || (std::fs::read(&note).unwrap() != reached).then_some(()))
            .await;
    }
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_successor_and_a_last_backup_get_what_a_copying_survivor_has_only_in_its_wal_in_order() {
    let mut cluster = with_a_needed_copier(&Arc::default()).await;
    // Each lane has the last word on one key.
    for (index, key, value) in [(0, "a", "old"), (2, "b", "old"), (2, "a", "new"), (0, "b", "new")] {
        cluster.client_of(index).append(Append::new().put(key, value)).await.unwrap();
    }
    cluster.kill(&[0]);
    // It has yet to miss its majority.
    let file = cluster.dir().join("last").to_str().unwrap().to_owned();
    succeed(&mut cluster.command(["backup", "--stale", &file]));
    let mut limited = cluster.command(["backup", "--stale", "--partial", "--wal-limit", "256KiB"]);
    refuse(limited.arg(cluster.dir().join("limited")), "add `--wal-limit ");
    let successor =
        cluster.succeeding(quorumline(["restore", "--accept-doubts", &cluster.survivors().await]));
    for restore in [successor, quorumline(["restore", &file, "--open"])] {
        let new = Cluster::found_by(1, restore).started().await;
        let value_of = async |key: &str| {
            new.client().get(key, Consistency::Linearizable).await.unwrap().entry.map(|it| it.value)
        };
        for turn in 0..8 {
            let value = value_of(&format!("new-{turn}")).await;
            assert!(value.is_some_and(|it| it == vec![turn; 48 << 10]), "put {turn} is lost");
        }
        assert_eq!([value_of("a").await, value_of("b").await], [Some("new".into()), Some("new".into())]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_survivors_older_guess_does_not_overwrite_anothers_newer_one() {
    let (cluster, nowhere) =
        (Cluster::found(5, &["init", "--open"]), UdpSocket::bind("127.0.0.1:0").await.unwrap());
    for (index, peer) in [(3, "r4"), (4, "r3")] {
        cluster.configure(index, "routes", peer, nowhere.local_addr().unwrap().to_string());
    }
    let mut cluster = leave_behind(cluster, &Arc::default()).await;
    let put = async |cluster: &Cluster, value: &str| {
        cluster.client_of(0).append(Append::new().put("key", value.to_owned())).await.unwrap();
    };
    start_copying(&mut cluster, 3).await;
    cluster.kill(&[2]);
    put(&cluster, "the older value").await;
    cluster.kill(&[3]);
    // The majority moves on, so that the next voter is not sent that put.
    cluster.spawn(2);
    cluster.until_ready(2).await;
    for _ in 0..4 {
        cluster.client_of(0).append(Append::new().value(incompressible(VALUE_BYTES))).await.unwrap();
    }
    for index in 0..3 {
        cluster.stop(index).await;
        cluster.spawn(index);
        cluster.until_ready(index).await;
    }
    start_copying(&mut cluster, 4).await;
    cluster.kill(&[2]);
    put(&cluster, "the newer value").await;
    cluster.kill(&[0, 1]);
    assert!(!cluster.wal_holds(4, "the older value"));
    cluster.spawn(3);
    cluster.survivors().await;

    let (file, out) = (cluster.dir().join("last"), cluster.dir().join("new"));
    succeed(cluster.command(["backup", "--stale", "-e", cluster.address(4)]).arg(&file));
    let restore = |survivors: &[usize]| {
        let survivors = Vec::from_iter(survivors.iter().map(|it| cluster.address(*it))).join(",");
        cluster.succeeding(quorumline([
            "restore",
            "--unverified",
            "--accept-doubts",
            "--survivors",
            &survivors,
        ]))
    };
    let mut with_file = restore(&[3]);
    refuse(with_file.arg(&file).args(["--member", "a=a:1,a:2", "--out"]).arg(&out), "leave this file out");
    assert_eq!(std::fs::read_dir(&out).into_iter().flatten().count(), 0);

    let new = Cluster::found_by(1, restore(&[4, 3])).started().await;
    let found = new.client().get("key", Consistency::Linearizable).await.unwrap();
    assert_eq!(found.entry.unwrap().value, "the newer value");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copying_voter_that_the_majority_needs_keeps_its_slots_in_the_wal_across_a_restart() {
    let is_thin = Arc::default();
    let mut cluster = with_a_needed_copier(&is_thin).await;
    cluster.kill(&[2]);
    cluster.spawn(2);
    cluster.until_logged(2, "read slots back from the WAL").await;

    is_thin.store(false, Relaxed);
    cluster.until_ready(2).await;
    for turn in 0..8 {
        let found = cluster.client_of(2).get(format!("new-{turn}"), Consistency::Linearizable).await.unwrap();
        assert_eq!(found.entry.unwrap().value, vec![turn; 48 << 10]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_is_copying_answers_appends_and_refuses_what_needs_its_store() {
    let is_thin = Arc::default();
    let cluster = with_a_copier(&is_thin).await;
    let mut log = LogClient::connect(format!("http://{}", cluster.address(2))).await.unwrap();
    eventually("it offers a recent position to new clients", async || {
        let (refusal, heartbeat) = get(&mut log, true, 0).await;
        assert_eq!(refusal, None);
        (heartbeat.serving && heartbeat.position == KEYS).then_some(())
    })
    .await;

    let home = cluster.client_of(2);
    assert_eq!(home.append(Append::new().put("new", "value")).await.unwrap(), KEYS + 1);
    let taken = home.append(Append::new().put("0", "value").if_absent("0")).await.unwrap_err();
    assert!(matches!(taken, quorumline_client::Error::ConditionFailed { .. }), "{taken:?}");
    // This error names no position, and yet a session that has had it must not be shown an older log.
    let fresh = cluster.client_of(2);
    let absent = fresh.append(Append::new().put("absent", "value").if_at("absent", 1)).await.unwrap_err();
    assert_eq!(fresh.session().position, KEYS + 1, "{absent:?}");
    assert_eq!(cluster.status(2).await.unwrap().position, 0, "those answers came from its peers");

    for (stale, min_position) in [(false, 0), (true, KEYS)] {
        assert_eq!(get(&mut log, stale, min_position).await.0, Some(Code::Unavailable));
    }
    // Its rights are too old to say that this author has none.
    let writes = vec![api::Write { value: "value".into(), ..Default::default() }];
    let forwarded =
        log.append(api::AppendRequest { writes, forwarded_for: "author".into(), ..Default::default() }).await;
    assert_eq!(forwarded.map(drop).map_err(|status| Error::from(status).code()), Err(Code::Unavailable));
    let subscribed = log.subscribe(api::SubscribeRequest { from: 1, ..Default::default() }).await;
    assert_eq!(subscribed.map(drop).map_err(|status| Error::from(status).code()), Err(Code::Unavailable));

    is_thin.store(false, Relaxed);
    cluster.until_ready(2).await;
    let found = home.get("new", Consistency::Linearizable).await.unwrap();
    assert_eq!(found.entry.map(|entry| entry.position), Some(KEYS + 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_lags_tells_its_own_sessions_from_those_of_another_history() {
    let cluster = with_a_copier(&Arc::default()).await;
    let ours = cluster.client_of(0);
    ours.append(Append::new().value("seen")).await.unwrap();
    let client = |session, patience| {
        let addresses = vec![cluster.address(2).into()];
        Client::new(Config { addresses, session, patience, ..cluster.client_config() }).unwrap()
    };
    let mut session = ours.session();
    let own = client(session, cluster.client_config().patience).append(Append::new().value("value")).await;
    own.expect("it answers a session that is ahead of its store");

    // To a clone of the cluster, the original's session has the same ID and positions, in another epoch.
    session.mark.epoch ^= 1;
    let astray = client(session, Some(Duration::from_millis(700)));
    eventually("it is refused", async || {
        let answer = astray.append(Append::new().put("astray", "value")).await;
        let error = answer.expect_err("it has acknowledged an append of another history");
        error.to_string().contains("another history").then_some(())
    })
    .await;
    assert_eq!(ours.get("astray", Consistency::Linearizable).await.unwrap().entry, None);
    assert_eq!(cluster.status(2).await.unwrap().position, 0, "its peers have checked both");
}

/// A follower whose only source is a replica that would need minutes to become current.
async fn behind_a_lagger() -> (Cluster, Follower) {
    let is_thin = Arc::default();
    let cluster = start_relayed(Cluster::found(3, &["init", "--open"]), &is_thin).await;
    let follower = Follower::start(&cluster, "edge", &[cluster.address(2).into()], &[]);
    for _ in 0..2 {
        follower.client().append(Append::new().put("key", "before")).await.unwrap();
    }
    is_thin.store(true, Relaxed);
    let client = cluster.client_of(0);
    for key in 0..KEYS {
        client.append(Append::new().put(key.to_string(), incompressible(VALUE_BYTES))).await.unwrap();
    }
    eventually("it lags", async || cluster.status(2).await.filter(|status| !status.obstacle.is_empty()))
        .await;
    (cluster, follower)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_forwards_to_its_only_source_although_that_lags() {
    let (cluster, follower) = behind_a_lagger().await;
    let position = follower.client().append(Append::new().put("key", "forwarded")).await.unwrap();
    assert!(cluster.status(2).await.unwrap().position < position, "it has waited for its source's store");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_starts_while_its_only_source_lags_forwards_nothing() {
    let (cluster, mut follower) = behind_a_lagger().await;
    follower.stop();
    follower.spawn();
    follower.until_status("it has started", |_| true).await;
    let (addresses, patience) = (follower.as_source().into(), Some(Duration::from_secs(5)));
    let near = Client::new(Config { addresses, patience, ..cluster.client_config() }).unwrap();
    use quorumline_client::Error::{OutcomeUnknown, Unavailable};
    let error = near.append(Append::new().put("key", "forwarded")).await.unwrap_err();
    assert!(matches!(error, Unavailable(_) | OutcomeUnknown { .. }), "{error:?}");
    let found = cluster.client_of(0).get("key", Consistency::Linearizable).await.unwrap();
    assert_eq!(found.entry.unwrap().value, "before");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_serves_while_it_regains_history() {
    let is_thin = Arc::default();
    let mut cluster = start_relayed(Cluster::found(3, &["init", "--open"]), &is_thin).await;
    let etcd = |cluster: &Cluster, call, body: &str| {
        let url = format!("http://{}/v3/kv/{call}", cluster.address(2));
        succeed(std::process::Command::new("curl").args(["-s", "--noproxy", "*", "-d", body, &url]))
    };
    let first = etcd(&cluster, "put", r#"{"key": "aw==", "value": "b2xk"}"#);
    let revision = &serde_json::from_str::<serde_json::Value>(&first).unwrap()["header"]["revision"];
    let client = cluster.client_of(0);
    for _ in 0..KEYS / 2 {
        client.append(Append::new().put("k", incompressible(VALUE_BYTES))).await.unwrap();
    }
    cluster.until_applied().await;
    for is_low in [true, false] {
        cluster.stop(2).await;
        is_thin.store(!is_low, Relaxed);
        spawn_low(&mut cluster, 2, is_low);
        let is_so = |it: &api::StatusResponse| it.short_history && (is_low || it.catch_up.is_some());
        eventually("it lacks history", async || cluster.status(2).await.filter(is_so)).await;
    }
    client.append(Append::new().put("k", "new")).await.unwrap();
    let found = cluster.client_of(2).get("k", Consistency::Linearizable).await.unwrap();
    assert_eq!(found.entry.unwrap().value, "new");
    let status = cluster.status(2).await.unwrap();
    assert!(status.short_history && status.catch_up.is_some(), "the read has waited for the copy to end");

    is_thin.store(false, Relaxed);
    eventually("it has the history", async || {
        client.append(Append::new().put("k", "newer")).await.unwrap();
        cluster.status(2).await.filter(|status| !status.short_history)
    })
    .await;
    let old = etcd(&cluster, "range", &format!(r#"{{"key": "aw==", "revision": {revision}}}"#));
    assert!(old.contains("b2xk"), "{old}");
}
