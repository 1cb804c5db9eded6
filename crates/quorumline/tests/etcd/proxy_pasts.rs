//! What a proxy must ask its source for: previous values, old revisions, times and snapshots.

use std::time::{Duration, UNIX_EPOCH};

use futures::future::join_all;
use quorumline_client::Consistency::Stale;
use quorumline_client::{Append, Event as Update, Keys, Start, Watch};

use super::harness::{Flow, Proxy, incompressible, succeed};
use super::proxies::{set, subscriptions, update};
use super::*;

type Log = quorumline_api::log_client::LogClient<Channel>;

/// A proxy whose one source is 40 ms away.
async fn far_proxy(cluster: &Cluster, source: &str) -> (Follower, Proxy) {
    let link = Proxy::delayed(source, Duration::from_millis(40)).await;
    let proxy = Follower::start_proxy(cluster, "proxy", std::slice::from_ref(&link.address), &[]);
    Etcd::through(&proxy).await;
    (proxy, link)
}

async fn near_proxy(cluster: &Cluster) -> (Follower, Proxy) {
    let link = Proxy::to(cluster.address(0)).await;
    let proxy = Follower::start_proxy(cluster, "proxy", std::slice::from_ref(&link.address), &[]);
    Etcd::through(&proxy).await;
    (proxy, link)
}

async fn events(watches: &mut Watches, count: usize) -> Vec<Event> {
    let mut events = Vec::new();
    while events.len() < count {
        let response = watches.next().await;
        assert!(!response.canceled, "{response:?}");
        events.extend(response.events);
    }
    events
}

/// Unlike the library, it does not reconnect.
async fn subscribe(
    node: &Follower,
    request: quorumline_api::SubscribeRequest,
) -> Streaming<quorumline_api::SubscribeResponse> {
    let mut log = Log::new(Etcd::at_once(node).await.0).max_decoding_message_size(usize::MAX);
    log.subscribe(request).await.unwrap().into_inner()
}

async fn until_trimmed(direct: &Client, position: u64) {
    eventually("the log is trimmed", async || {
        set(direct, "noise", incompressible(MIB / 8)).await;
        direct.read(quorumline_client::Range::from(position).limit(1), Stale).await.err()
    })
    .await;
}

fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

#[tokio::test(flavor = "multi_thread")]
async fn previous_values_are_a_replicas_while_writes_overlap_and_are_compacted_at_once() {
    const WRITERS: usize = 6;
    const WRITES: usize = 100;
    let cluster = Cluster::start(1).await;
    let (proxy, _link) = far_proxy(&cluster, cluster.address(0)).await;
    let direct = Etcd::at(&cluster, 0).await;
    for compacts in [false, true] {
        let start = direct.put("other", "").await + 1;
        let mut streams = [Etcd::through(&proxy).await.watches().await, direct.watches().await];
        for watches in &mut streams {
            watches.create(WatchCreateRequest { prev_kv: true, ..watch("k/", start) }).await;
        }
        let [ours, theirs] = [proxy.client(), cluster.client()].map(|client| {
            let keys = Watch { with_previous: true, ..Watch::new(Keys::prefix("k/")) };
            client.watch(Start::Now, Watch { from_revision: start as u64 - 1, ..keys }).with_progress()
        });
        let mut subscribers = [ours, theirs];
        for subscriber in &mut subscribers {
            update(subscriber).await.unwrap();
        }
        let write = async |writer: usize| {
            for number in 0..WRITES {
                let written = direct
                    .put(&format!("k/{}", (writer + number * 7) % 40), format!("{writer} {number}"))
                    .await;
                if compacts && writer == 0 {
                    direct
                        .kv()
                        .compact(CompactionRequest { revision: written, physical: false })
                        .await
                        .unwrap();
                }
            }
        };
        let watching = join_all(streams.iter_mut().map(|watches| events(watches, WRITERS * WRITES)));
        let subscribing = join_all(subscribers.iter_mut().map(async |subscriber| {
            let mut all = Vec::new();
            while all.len() < WRITERS * WRITES {
                let Update::Entries(entries) = update(subscriber).await.unwrap() else {
                    panic!("a snapshot")
                };
                all.extend(entries);
            }
            all
        }));
        let (_, events, entries) = tokio::join!(join_all((0..WRITERS).map(write)), watching, subscribing);
        assert!(events[0] == events[1] && entries[0] == entries[1]);
        assert!(events[0].iter().filter(|event| event.prev_kv.is_none()).count() <= 40);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watch_that_joins_a_stream_while_that_catches_up_at_a_new_follower_misses_nothing() {
    let cluster = Cluster::start(1).await;
    let (direct, link) =
        (Etcd::at(&cluster, 0).await, Proxy::delayed(cluster.address(0), Duration::from_millis(100)).await);
    let mut hub = Follower::start(&cluster, "hub", std::slice::from_ref(&link.address), &["app/"]);
    let proxy = Follower::start_proxy(&cluster, "proxy", &hub.as_source(), &["app/"]);
    let mut watches = Etcd::through(&proxy).await.watches().await;
    watches.create(watch("app/config/", 0)).await;
    direct.put("app/config/level", "1").await;
    events(&mut watches, 1).await;

    hub.stop();
    direct.put("app/config/level", "2").await;
    let first = direct.put("app/routes/web", "first").await;
    // Each page that the follower fetches ends with one of these, whose revisions it does not know.
    for _ in 0..100 {
        direct.put("noise", vec![0; MIB / 5]).await;
    }
    hub.arguments.push("--prefix=more/".into());
    hub.spawn();
    events(&mut watches, 1).await;
    watches.create(watch("app/routes/", first)).await;
    direct.put("app/routes/web", "second").await;
    let response = watches.next().await;
    assert_eq!(response.watch_id, 1);
    assert!(response.compact_revision > first || response.events[0].kv.as_ref().unwrap().value == "first");
}

#[tokio::test]
async fn a_proxy_takes_a_snapshot_where_its_follower_would_have_to_fetch_the_log_for_it() {
    let cluster = Cluster::start(1).await;
    let mut hub = Follower::start(&cluster, "hub", &cluster.addresses(), &["app/"]);
    let proxy = Follower::start_proxy(&cluster, "proxy", &hub.as_source(), &["app/"]);
    let etcd = Etcd::through(&proxy).await;
    etcd.put("app/level", "1").await;
    etcd.range(range("app/level")).await;
    hub.stop();
    for value in ["2", "3"] {
        set(&cluster.client(), "app/level", value).await;
    }
    hub.arguments.push("--prefix=more/".into());
    hub.spawn();
    assert_eq!(etcd.range(range("app/level")).await.kvs[0].value, "3");
    assert!(proxy.log().contains("installed the snapshot"));
}

#[tokio::test]
async fn a_proxys_reads_do_not_wait_for_a_backlog_of_what_is_watched() {
    let cluster = Cluster::start(1).await;
    let ((proxy, link), direct) = (far_proxy(&cluster, cluster.address(0)).await, cluster.client());
    let etcd = Etcd::through(&proxy).await;
    let mut watches = etcd.watches().await;
    watches.create(watch("k/", 0)).await;
    eventually("the feed has the prefix", async || {
        set(&direct, "k/small", "").await;
        events(&mut watches, 1).await;
        (subscriptions(&cluster) == 1).then_some(())
    })
    .await;
    drop(watches);
    // The link carries 1.6 MB a second, so it would take longer than the test waits.
    link.set(Flow::Frozen);
    let value = Bytes::from(incompressible(MIB));
    for _ in 0..250 {
        set(&direct, "k/large", value.clone()).await;
    }
    set(&direct, "last", "1").await;
    let mut watches = etcd.watches().await;
    watches.create(watch("k/", 1 << 30)).await;
    link.set(Flow::Both);
    assert_eq!(etcd.range(range("last")).await.count, 1);
}

#[tokio::test]
async fn only_the_watch_whose_revision_is_gone_is_canceled_and_it_is_told_the_first_that_is_kept() {
    let cluster = Cluster::found(1, &["init", "--open"]).forgetful().started().await;
    let ((proxy, _link), direct) = (far_proxy(&cluster, cluster.address(0)).await, cluster.client());
    let old = set(&direct, "quiet", "").await;
    until_trimmed(&direct, old).await;
    let recent = revision(Etcd::at(&cluster, 0).await.range(range("busy")).await.header) + 1;
    for value in ["1", "2", "3"] {
        set(&direct, "busy", value).await;
    }
    let etcd = Etcd::through(&proxy).await;
    for _ in 0..5 {
        let mut watches = etcd.watches().await;
        [watch("quiet", 2), watch("busy", recent)]
            .into_iter()
            .for_each(|it| watches.send(RequestUnion::CreateRequest(it)));
        let (mut count, mut compacted) = (0, 0);
        while count < 3 || compacted == 0 {
            let response = watches.next().await;
            assert!(response.watch_id == 0 || !response.canceled);
            (count, compacted) = (count + response.events.len(), compacted.max(response.compact_revision));
        }
        assert!((4..=recent).contains(&compacted), "{compacted} is not the first revision that is kept");
    }
}

#[tokio::test]
async fn a_current_subscriber_with_previous_values_outlasts_a_restart_and_the_trimming_of_its_last_entry() {
    let mut cluster = Cluster::found(1, &["init", "--open"]).forgetful().started().await;
    let ((proxy, _link), direct) = (near_proxy(&cluster).await, cluster.client());
    let request =
        quorumline_api::SubscribeRequest { prefix: "k".into(), with_previous: true, ..Default::default() };
    let mut responses = subscribe(&proxy, request).await;
    let mut read_until = async |position| {
        let mut entries = Vec::new();
        loop {
            let response = next(&mut responses).await.unwrap();
            entries.extend(response.entries);
            if response.position >= position {
                return entries;
            }
        }
    };
    read_until(set(&direct, "k", "1").await).await;
    cluster.stop(0).await;
    cluster.spawn(0);
    let (restarted, mut last) = (set(&direct, "noise", "").await, 0);
    // It must pass the newest pages too, which a replica keeps in memory.
    while last < restarted + 100
        || direct.read(quorumline_client::Range::from(restarted + 5).limit(1), Stale).await.is_ok()
    {
        last = set(&direct, "noise", vec![0; MIB / 8]).await;
        proxy.client().get("k", Linearizable).await.unwrap();
    }
    read_until(last).await;
    let entries = read_until(set(&direct, "k", "2").await).await;
    assert_eq!(entries[0].previous.as_ref().unwrap().value, "1");
}

#[tokio::test]
async fn a_snapshot_and_a_catch_up_have_heartbeats_while_the_source_is_away_and_then_go_on() {
    const KEYS: usize = 60;
    let mut cluster = Cluster::start(1).await;
    let ((proxy, _link), direct) = (near_proxy(&cluster).await, cluster.client());
    for number in 0..KEYS {
        set(&direct, &format!("k/{number:02}"), vec![0; MIB]).await;
    }
    proxy.client().get("any", Linearizable).await.unwrap();
    let mut streams = Vec::new();
    for snapshot in [true, false] {
        let request =
            quorumline_api::SubscribeRequest { prefix: "k/".into(), from: 1, snapshot, ..Default::default() };
        streams.push((subscribe(&proxy, request).await, Vec::new()));
    }
    cluster.kill(&[0]);
    for (responses, keys) in &mut streams {
        let mut heartbeats = 0;
        while heartbeats < 2 {
            let response = next(responses).await.unwrap();
            heartbeats += usize::from(response.entries.is_empty() && response.staleness_ms > Some(500));
            keys.extend(response.entries.into_iter().map(|entry| entry.key));
        }
        assert!(keys.len() < KEYS, "the source went too late");
    }
    cluster.spawn(0);
    for (responses, keys) in &mut streams {
        while keys.len() < KEYS {
            keys.extend(next(responses).await.unwrap().entries.into_iter().map(|entry| entry.key));
        }
        assert!(keys.iter().cloned().eq((0..KEYS).map(|number| format!("k/{number:02}"))));
    }
}

#[tokio::test]
async fn more_watches_than_have_turns_catch_up_from_far_back_and_from_a_purge() {
    let cluster = Cluster::start(1).await;
    let ((proxy, _link), direct) = (far_proxy(&cluster, cluster.address(0)).await, cluster.client());
    for number in 0..200 {
        set(&direct, &format!("k/{number}/"), "old").await;
        set(&direct, "noise", vec![0; 50_000]).await;
    }
    let etcd = Etcd::through(&proxy).await;
    let open = async |number| {
        let mut watches = etcd.watches().await;
        watches.create(watch(&format!("k/{number}/"), 2)).await;
        assert_eq!(events(&mut watches, 1).await[0].kv.as_ref().unwrap().value, "old");
        watches
    };
    let mut streams = join_all((0..200).map(open)).await;
    direct.purge("k/0/").await.unwrap();
    direct
        .append((1..200).fold(Append::new(), |all, number| all.put(format!("k/{number}/"), "new")))
        .await
        .unwrap();
    for events in join_all(streams[1..].iter_mut().map(|watches| events(watches, 1))).await {
        assert_eq!(events[0].kv.as_ref().unwrap().value, "new");
    }
}

#[tokio::test]
async fn a_proxy_without_a_source_is_not_ready() {
    let mut cluster = Cluster::start(1).await;
    let (proxy, _link) = near_proxy(&cluster).await;
    cluster.kill(&[0]);
    eventually("it is not ready", async || proxy.curl("/readyz").contains("cut off").then_some(())).await;
    assert!(proxy.curl("/readyz/serializable_read").contains("failed"));
    cluster.spawn(0);
    eventually("it is ready again", async || {
        (proxy.curl("/readyz/serializable_read") == "ok\n").then_some(())
    })
    .await;
}

#[tokio::test]
async fn subscribers_that_do_not_read_keep_no_subscription_at_the_source() {
    let cluster = Cluster::start(1).await;
    let ((proxy, _link), direct) = (near_proxy(&cluster).await, cluster.client());
    for _ in 0..40 {
        set(&direct, "k", vec![0; MIB]).await;
    }
    let etcd = Etcd::through(&proxy).await;
    let mut watches = etcd.watches().await;
    watches.create(watch("k", 2)).await;
    events(&mut watches, 1).await;
    let mut responses =
        subscribe(&proxy, quorumline_api::SubscribeRequest { from: 1, ..Default::default() }).await;
    eventually("only the feed is left", async || (subscriptions(&cluster) == 1).then_some(())).await;
    let mut count = 0;
    while count < 40 {
        count += next(&mut responses).await.unwrap().entries.len();
    }
}

#[tokio::test]
async fn a_proxy_whose_clock_is_behind_begins_at_a_time_as_a_replica_does() {
    const A_DAY_BEHIND: &str = r#"
        #include <sys/syscall.h>
        #include <time.h>
        #include <unistd.h>
        int clock_gettime(clockid_t clock, struct timespec *time) {
            int result = syscall(SYS_clock_gettime, clock, time);
            if (clock == CLOCK_REALTIME) time->tv_sec -= 86400;
            return result;
        }"#;
    let cluster = Cluster::start(1).await;
    let (source, library) = (cluster.dir().join("clock.c"), cluster.dir().join("clock.so"));
    std::fs::write(&source, A_DAY_BEHIND).unwrap();
    succeed(std::process::Command::new("cc").args(["-shared", "-fPIC", "-o"]).arg(&library).arg(source));
    let mut proxy = Follower::start_proxy(&cluster, "proxy", &cluster.addresses(), &[]);
    proxy.kill();
    let (mut command, direct) = (proxy.command(), cluster.client());
    command.env("LD_PRELOAD", library);
    proxy.spawn_as(command);
    let then = now_ms() - 1000;
    set(&direct, "k", "since then").await;
    Etcd::through(&proxy).await;
    let since = |from_time_ms| quorumline_api::SubscribeRequest { from_time_ms, ..Default::default() };
    let streams = [subscribe(&proxy, since(then)).await, subscribe(&proxy, since(then + 3_600_000)).await];
    set(&direct, "k", "new").await;
    for (mut responses, value) in streams.into_iter().zip(["since then", "new"]) {
        let first = eventually("it has an entry", async || {
            next(&mut responses).await.unwrap().entries.into_iter().next()
        });
        assert_eq!(first.await.value, value);
    }
}

#[tokio::test]
async fn the_position_of_a_time_is_a_replicas_at_a_proxy_and_at_a_follower_that_began_with_a_snapshot() {
    let cluster =
        Cluster::found(1, &["init", "--open"]).with("storage", "retained_bytes", 8 << 20).started().await;
    let direct = cluster.client();
    until_trimmed(&direct, 1).await;
    for key in ["dark", ".rights/reader", "other", "dark"] {
        direct.append(Append::new().put(key, "read")).await.unwrap();
    }
    let position_of = async |channel, at_time_ms| {
        let query =
            quorumline_api::QueryRequest { txn: Some(Default::default()), at_time_ms, ..Default::default() };
        let found = Log::new(channel).query(query).await.unwrap().into_inner();
        (found.position, found.revision)
    };
    let then = now_ms() + 100;
    let expected = position_of(direct.channel().await.unwrap(), then).await;
    set(&direct, "dark", "later").await;
    let start = [Follower::start, Follower::start_proxy];
    for (name, start) in ["follower", "proxy"].into_iter().zip(start) {
        let node = start(&cluster, name, &cluster.addresses(), &[]);
        assert_eq!(position_of(Etcd::through(&node).await.0, then).await, expected, "at the {name}");
    }
}

#[tokio::test]
async fn an_entry_at_the_start_of_a_stream_is_not_continued_by_another_request() {
    let cluster = Cluster::start(1).await;
    let direct = cluster.client();
    succeed(&mut cluster.command(["stream", "set", "orders/", "--bytes", "64KiB"]));
    let batch = Append::new().put("orders/1", vec![0; 1_000_000]).put("audit/1", vec![0; 100_000]);
    let first = direct.append(batch).await.unwrap();
    for key in ["orders/2", "orders/3"] {
        set(&direct, key, vec![0; 50_000]).await;
    }
    let read = quorumline_api::ReadRequest { from: first, prefix: "orders/".into(), ..Default::default() };
    let page = Log::new(direct.channel().await.unwrap()).read(read).await.unwrap().into_inner();
    assert!(page.entries[0].key == "orders/1" && !page.entries[0].continued);
}
