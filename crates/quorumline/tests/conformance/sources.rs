//! Which replica or follower a client reads from, and what it knows of its own progress there.

use std::time::{Duration, Instant};

use quorumline_client::{Append, Consistency};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::adapter::{Language, number};
use crate::disk::SmallDisk;
use crate::follower::Follower;
use crate::harness::{Cluster, Flow, Proxy, eventually, fresh_address};

pub async fn a_quiet_subscription_makes_progress(language: Language) {
    let cluster = Cluster::start(1).await;
    let mut client = language.client(&cluster).await;
    client.put("quiet/a", "").await;
    client.ok("subscribe", json!({ "prefix": "quiet/", "snapshot": true, "progress": true })).await;
    assert_eq!(client.next().await["event"], "snapshot_begin");
    assert_eq!(client.next().await["event"], "snapshot");
    assert_eq!(
        client.ok("progress", json!({})).await["position"],
        0,
        "half a snapshot is no place to resume"
    );
    assert_eq!(client.next().await["event"], "snapshot_end");
    let last = client.put("busy", "").await;
    while number(&client.next().await["position"]) < last {}
    tokio::time::sleep(Duration::from_millis(100)).await;
    let progress = client.ok("progress", json!({})).await;
    assert_eq!([&progress["position"], &progress["lag"]], [last, 0]);
    assert!(number(&progress["silence_ms"]) >= 99);

    // By default the first response, which has no entries, is no event.
    client.ok("subscribe", json!({ "prefix": "quiet/", "from": last + 1 })).await;
    let mut writer = language.client(&cluster).await;
    let later = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        writer.put("quiet/b", "").await
    };
    let (event, position) = tokio::join!(client.next(), later);
    assert_eq!(event["entries"], json!([[position, "quiet/b", ""]]));
}

/// Before the first response, and at a follower that is cut off.
pub async fn a_lag_that_nobody_knows_is_not_zero(language: Language) {
    let mut cluster = Cluster::start(1).await;
    let last = language.client(&cluster).await.put("a", "").await;
    let follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    let mut client = language.connect(json!({ "addresses": [follower.address] })).await;
    client.ok("subscribe", json!({ "from": 1, "progress": true })).await;
    assert_eq!(client.ok("progress", json!({})).await["lag"], 1);
    let mut until_lag_is = async |lag: u64| {
        eventually(&format!("the lag is {lag}"), async || {
            let (event, progress) = (client.next().await, client.ok("progress", json!({})).await);
            (event["head"] == last + lag && progress["lag"] == lag).then_some(())
        })
        .await
    };
    until_lag_is(0).await;
    cluster.kill(&[0]);
    until_lag_is(1).await;
    cluster.spawn(0);
    until_lag_is(0).await;
}

pub async fn spaces_around_an_address_do_not_matter(language: Language) {
    let cluster = Cluster::start(1).await;
    let addresses = [fresh_address(), format!(" {} ", cluster.address(0))];
    assert_eq!(language.connect(json!({ "addresses": addresses })).await.put("k", "").await, 1);
}

/// The follower keeps one prefix and a short log, so it lacks both keys and old entries.
pub async fn what_a_follower_lacks_is_read_from_a_replica(language: Language) {
    let mut cluster = Cluster::start(1).await;
    let mut writer = language.client(&cluster).await;
    for key in ["kept/a", "other", "kept/a"] {
        writer.put(key, "").await;
    }
    let mut follower = Follower::plan(&cluster, "edge", &cluster.addresses(), &["kept/"]);
    follower.arguments.push("--retained-bytes=1048576".into());
    follower.spawn();
    let mut alone = language.connect(json!({ "addresses": [follower.address] })).await;
    alone.get("kept/a").await;
    let (other, old) = (json!({ "key": "other", "stale": true }), json!({ "prefix": "kept/", "from": 1 }));
    assert_eq!(alone.ask("get", other.clone()).await["error"], "Invalid");
    eventually("the follower trims its log", async || {
        writer.put("kept/filler", &"x".repeat(200_000)).await;
        let first = json!({ "prefix": "kept/", "from": 1, "limit": 1, "stale": true });
        (alone.ask("read", first).await["error"] == "Trimmed").then_some(())
    })
    .await;
    alone.ok("subscribe", json!({ "prefix": "other", "from": 1 })).await;
    assert_eq!(alone.ask("next", json!({})).await["error"], "Invalid");
    // It fetches the old entries of its own prefix for all but a stale read.
    assert_eq!(alone.ok("read", old.clone()).await["entries"][0][0], 1);
    alone.ok("subscribe", old.clone()).await;
    assert_eq!(alone.next().await["entries"][0][0], 1);

    // With the replica down, these two are certain to ask the follower first.
    cluster.kill(&[0]);
    let both = json!({ "addresses": [follower.address, cluster.address(0)] });
    let (mut reader, mut subscriber) = (language.connect(both.clone()).await, language.connect(both).await);
    subscriber.ok("subscribe", json!({ "prefix": "other", "from": 1 })).await;
    let restart = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        cluster.spawn(0);
    };
    let (found, event, ()) = tokio::join!(reader.ok("get", other), subscriber.next(), restart);
    assert_eq!([&found["entries"], &event["entries"]], [&json!([[2, "other", ""]]); 2]);

    // A distant replica leaves the follower the favourite.
    let far = delayed(cluster.address(0)).await;
    let mut reader = language.connect(json!({ "addresses": [follower.address, far] })).await;
    assert_eq!(reader.get("other").await[0], 2);
    eventually("the follower answers", async || {
        reader.ok("get", json!({ "key": "kept/a" })).await["staleness_ms"].as_u64()
    })
    .await;
    let stale = json!({ "prefix": "kept/", "from": 1, "stale": true });
    assert_eq!(reader.ok("read", stale).await["entries"][0][0], 1);
    assert_eq!(reader.ok("read", old.clone()).await["entries"][0][0], 1);
    reader.ok("subscribe", old).await;
    assert_eq!(reader.next().await["entries"][0][0], 1);
}

/// The delay makes the replica with the short log the favourite.
pub async fn a_subscription_leaves_a_source_that_has_trimmed_its_start(language: Language) {
    let mut cluster = Cluster::found(2, &["init", "--open"]);
    let disk = SmallDisk::mount(&cluster, 0, 50_000_000);
    disk.spawn(&mut cluster);
    cluster.spawn(1);
    for index in 0..2 {
        cluster.until_ready(index).await;
    }
    let mut writer = language.connect(json!({ "addresses": [cluster.address(1)] })).await;
    let first = writer.put("old/a", "").await;
    let mut alone = language.connect(json!({ "addresses": [cluster.address(0)] })).await;
    let old = json!({ "prefix": "old/", "from": first });
    eventually("the replica trims its log", async || {
        writer.put("filler", &"x".repeat(200_000)).await;
        (alone.ask("read", old.clone()).await["error"] == "Trimmed").then_some(())
    })
    .await;
    alone.ok("subscribe", old.clone()).await;
    assert_eq!(alone.ask("next", json!({})).await["error"], "Trimmed");

    let far = delayed(cluster.address(1)).await;
    let mut reader = language.connect(json!({ "addresses": [cluster.address(0), far] })).await;
    // A client looks for a longer log only at the replicas that it has reached.
    eventually("it has reached the distant replica", async || {
        reader.ask("read", old.clone()).await["error"].is_null().then_some(())
    })
    .await;
    reader.ok("subscribe", old).await;
    assert_eq!(reader.next().await["entries"], json!([[first, "old/a", ""]]));
}

/// An address that leads to `target`, with 50 ms added to whatever is sent there.
async fn delayed(target: &str) -> String {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};

    let (address, target) = (fresh_address(), target.to_owned());
    let listener = tokio::net::TcpListener::bind(&address).await.unwrap();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let mut server = tokio::net::TcpStream::connect(&target).await.unwrap();
            tokio::spawn(async move {
                client.set_nodelay(true).and(server.set_nodelay(true))?;
                let ((mut asked, mut answer), (mut answered, mut ask)) = (client.split(), server.split());
                let forward = async {
                    let mut bytes = Vec::with_capacity(1 << 16);
                    while asked.read_buf(&mut bytes).await? > 0 {
                        tokio::time::sleep(Duration::from_millis(50)).await;
                        ask.write_all(&bytes).await?;
                        bytes.clear();
                    }
                    ask.shutdown().await
                };
                tokio::try_join!(forward, copy(&mut answered, &mut answer))
            });
        }
    });
    address
}

/// The first batches fill the read-ahead, and the rest wait in the connection or are not even sent.
pub async fn a_busy_subscriber_is_told_how_old_its_lag_is(language: Language) {
    let cluster = Cluster::start(1).await;
    let (writer, mut subscriber) = (cluster.client(), language.client(&cluster).await);
    subscriber.ok("subscribe", json!({ "from": 1, "progress": true })).await;
    subscriber.next().await;
    for _ in 0..150 {
        writer.append(Append::new().put("k", vec![b'x'; 20_000])).await.unwrap();
    }
    let written_at = Instant::now();
    // This is the delay under test. A longer one does no harm.
    tokio::time::sleep(Duration::from_secs(4)).await;
    while number(&subscriber.next().await["head"]) < 150 {
        let least_ms = written_at.elapsed().as_millis() as u64 - 2000;
        let progress = subscriber.ok("progress", json!({})).await;
        assert!(number(&progress["silence_ms"]) >= least_ms, "{progress}");
    }
}

/// The replica is paused once it has answered, so all that it has sent is at least as old as the pause. A round shows nothing if
/// it has not answered by then.
pub async fn a_first_response_that_was_held_up_is_as_old_as_it_is(language: Language) {
    let cluster = Cluster::start(1).await;
    let proxy = Proxy::to(cluster.address(0)).await;
    let mut subscriber = eventually("a response is held up", async || {
        let mut subscriber = language.connect(json!({ "addresses": [proxy.address] })).await;
        subscriber.put("k", "").await;
        proxy.set(Flow::RequestsOnly);
        subscriber.ok("subscribe", json!({ "from": 1, "progress": true })).await;
        let (event, ()) = tokio::join!(timeout(Duration::from_secs(5), subscriber.next()), async {
            sleep(Duration::from_millis(500)).await;
            cluster.pause(0);
            sleep(Duration::from_millis(2500)).await;
            proxy.set(Flow::Both);
        });
        cluster.resume(0);
        event.is_ok().then_some(subscriber)
    })
    .await;
    let progress = subscriber.ok("progress", json!({})).await;
    assert!(number(&progress["silence_ms"]) >= 2000, "{progress}");

    // If it was the request that was held up, later responses do not look old for long.
    proxy.set(Flow::Frozen);
    subscriber.ok("subscribe", json!({ "from": 1, "progress": true })).await;
    tokio::join!(subscriber.next(), async {
        sleep(Duration::from_millis(2500)).await;
        proxy.set(Flow::Both);
    });
    eventually("a response is fresh", async || {
        subscriber.next().await;
        (number(&subscriber.ok("progress", json!({})).await["silence_ms"]) < 1500).then_some(())
    })
    .await;
}

/// The favourite is a follower of other keys, and the stand-in is the only other address that answers at first.
pub async fn a_subscription_leaves_a_stand_in_that_is_cut_off(language: Language) {
    let cluster = Cluster::start(1).await;
    let mut writer = language.client(&cluster).await;
    let edge = Follower::start(&cluster, "edge", &cluster.addresses(), &["kept/"]);
    let feed = Proxy::to(cluster.address(0)).await;
    let hub = Follower::start(&cluster, "hub", std::slice::from_ref(&feed.address), &[]);
    for follower in [&edge, &hub] {
        follower.client().get("kept/a", Consistency::Linearizable).await.unwrap();
    }
    let (near, far) =
        (delayed(&hub.address).await, Proxy::delayed(cluster.address(0), Duration::from_millis(100)).await);
    far.set(Flow::Frozen);
    let mut subscriber = language.connect(json!({ "addresses": [edge.address, near, far.address] })).await;
    let first = writer.put("other", "1").await;
    subscriber.ok("subscribe", json!({ "prefix": "other", "from": first })).await;
    subscriber.next().await;

    feed.set(Flow::Frozen);
    far.set(Flow::Both);
    let second = writer.put("other", "2").await;
    let event = timeout(Duration::from_secs(45), subscriber.next()).await;
    assert_eq!(event.expect("it stays at the hub")["entries"], json!([[second, "other", "2"]]));
}
