//! The manual's "A majority is lost", under load: seven replicas, an archive in S3, two tiers of followers, and clients in all
//! three languages. No follower and no client is restarted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use quorumline_client::Consistency::{Linearizable, Stale};
use quorumline_client::{Client, Range};
use serde_json::{Value, json};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use crate::adapter::{Adapter, Language, items, number, put, result};
use crate::archive::Archive;
use crate::follower::Follower;
use crate::harness::{Cluster, eventually, fresh_address, succeed};
use crate::s3::S3;

/// Each key is written once, so this says which appends a copy has, and where.
type Keys = BTreeMap<String, u64>;

const LAST_KEY: &str = "k/last";
const APPENDS_AT_ONCE: usize = 4;

struct Writer {
    rounds: Arc<AtomicU64>,
    task: JoinHandle<Keys>,
}

/// Any append that fails, fails the test.
fn write(mut client: Adapter, name: String, stop: CancellationToken) -> Writer {
    let (rounds, mut acknowledged) = (Arc::new(AtomicU64::new(0)), Keys::new());
    let counted = rounds.clone();
    let task = tokio::spawn(async move {
        while !stop.is_cancelled() {
            let keys = Vec::from_iter(
                (0..APPENDS_AT_ONCE).map(|it| format!("k/{name}/{}.", acknowledged.len() + it)),
            );
            let batches = Vec::from_iter(keys.iter().map(|key| put(key, "value")));
            let replies = client.ok("append", json!({ "batches": batches })).await;
            acknowledged.extend(keys.into_iter().zip(items(&replies).iter().map(|it| number(&result(it)))));
            counted.fetch_add(1, Relaxed);
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        acknowledged
    });
    Writer { rounds, task }
}

async fn advance(writers: &[Writer], rounds: u64) {
    for (writer, goal) in Vec::from_iter(writers.iter().map(|it| (it, it.rounds.load(Relaxed) + rounds))) {
        let is_there =
            async || (writer.rounds.load(Relaxed) >= goal || writer.task.is_finished()).then_some(());
        eventually("every writer has been answered", is_there).await;
    }
}

/// Keeps a copy up to the last key, as an agent at an edge site would.
async fn mirror(mut client: Adapter) -> Keys {
    client.ok("subscribe", json!({ "prefix": "k/", "snapshot": true })).await;
    let mut keys = Keys::new();
    loop {
        let event = client.next().await;
        if event["event"] == "snapshot_begin" {
            keys.clear();
        }
        for entry in items(&event["entries"]) {
            assert_eq!(
                keys.insert(entry[1].as_str().unwrap().into(), number(&entry[0])),
                None,
                "{entry} came twice"
            );
        }
        if keys.contains_key(LAST_KEY) && event["event"] != "snapshot" {
            return keys;
        }
    }
}

async fn log_of(client: &Client) -> Keys {
    let (mut keys, mut next) = (Keys::new(), 1);
    loop {
        let page = client.read(Range::from(next).prefix("k/"), Linearizable).await.unwrap();
        for entry in page.entries {
            assert_eq!(
                keys.insert(entry.key.clone(), entry.position),
                None,
                "{} was written twice",
                entry.key
            );
        }
        if page.next > page.position {
            return keys;
        }
        next = page.next;
    }
}

async fn start_followers(cluster: &Cluster) -> [Follower; 4] {
    let start = |name, sources: &[String], prefixes| {
        succeed(&mut cluster.command(["rights", "set", name, "--all", "read", "--all", "forward"]));
        Follower::start(cluster, name, sources, prefixes)
    };
    // One hub is fed only by replicas that will be lost, and the other only by the survivors.
    let [near, far] =
        [("hub-0", 0..3), ("hub-1", 3..6)].map(|(name, of)| start(name, &cluster.addresses()[of], &[]));
    let hubs = [near.address.clone(), far.address.clone()];
    let [first, second] = ["edge-0", "edge-1"].map(|name| start(name, &hubs, &["k/"]));
    let followers = [near, far, first, second];
    join_all(followers.iter().map(async |it| it.client().get(LAST_KEY, Linearizable).await.unwrap())).await;
    followers
}

#[tokio::test(flavor = "multi_thread")]
async fn every_site_and_subscriber_follows_the_successor_after_four_of_seven_disks_are_lost() {
    let (s3, mut old) = tokio::join!(S3::start(), Cluster::found(7, &["init"]).with_peer_ports().started());
    let address = fresh_address();
    let (_way, archive) = (s3.reach_at(&address).await, Archive::in_s3(&old, &address));
    let (backup, followers) = (archive.follow(&old, &[]), start_followers(&old).await);
    let (mut writers, mut mirrors, stop) = (Vec::new(), Vec::new(), CancellationToken::new());
    for (index, language) in [Language::Rust, Language::Go, Language::Python].into_iter().enumerate() {
        for (place, addresses) in
            [("core", old.addresses()), ("edge", followers[2 + index % 2].as_source().into())]
        {
            let config: Value = json!({ "addresses": addresses, "credentials": old.dir().join("root") });
            writers.push(write(
                language.connect(config.clone()).await,
                format!("{place}-{index}"),
                stop.clone(),
            ));
            mirrors.push(tokio::spawn(mirror(language.connect(config).await)));
        }
    }
    advance(&writers, 10).await;
    backup.until_complete(&old).await;
    // The survivors trail the others, as distant ones do.
    (0..3).for_each(|index| old.pause(index));
    advance(&writers, 10).await;

    old.kill(&[3, 4, 5, 6]);
    (0..3).for_each(|index| old.resume(index));
    (3..7).for_each(|index| std::fs::remove_dir_all(old.data(index)).unwrap());
    let mut restore = old.succeeding(archive.command(&["restore"]));
    restore.arg(old.survivors().await).arg("--accept-doubts");
    // A file may be deleted meanwhile.
    let wals = old
        .shell("grep --recursive --text --only-matching --no-filename 'k/[a-z0-9-]*/[0-9]*[.]' r[012]/data/wal || true");
    for follower in &followers {
        assert!(!follower.client().list("k/", Stale).await.unwrap().entries.is_empty());
    }
    let new = Cluster::found_at(&old.addresses(), restore).with_peer_ports();
    for index in 0..3 {
        assert_eq!(old.until_ended(index).await.code(), Some(65));
    }
    let new = new.started().await;
    advance(&writers, 10).await;
    stop.cancel();
    let acknowledged = Keys::from_iter(
        join_all(writers.into_iter().map(|it| it.task)).await.into_iter().flat_map(Result::unwrap),
    );
    let root = new.client();
    root.append(quorumline_client::Append::new().put(LAST_KEY, "")).await.unwrap();

    let log = log_of(&root).await;
    for mirror in join_all(mirrors).await {
        assert!(mirror.unwrap() == log, "a subscriber has other keys");
    }
    for client in followers.iter().map(Follower::client).chain((0..7).map(|index| new.client_of(index))) {
        let listing = client.list("k/", Linearizable).await.unwrap().entries;
        assert!(
            Keys::from_iter(listing.into_iter().map(|it| (it.key, it.position))) == log,
            "a node has other keys"
        );
    }
    backup.until_complete(&new).await;
    check_what_was_acknowledged(&acknowledged, &log, &wals, archive.spans()[0].1);
}

/// Every append is where it was acknowledged, or was acknowledged after the last that is known to be decided. It may then have another
/// position, and is lost only if neither a survivor nor the archive had it.
fn check_what_was_acknowledged(acknowledged: &Keys, log: &Keys, in_wals: &str, archived_to: u64) {
    assert!(log.keys().all(|key| key == LAST_KEY || acknowledged.contains_key(key)));
    let positions = BTreeSet::from_iter(log.values().copied());
    let decided_to = *positions.iter().find(|it| !positions.contains(&(**it + 1))).unwrap();
    assert!(!in_wals.is_empty() && decided_to >= archived_to);
    for (key, position) in acknowledged.iter().filter(|(key, position)| log.get(*key) != Some(position)) {
        assert!(
            *position > decided_to && !positions.contains(position),
            "{key} has lost position {position}"
        );
        assert!(log.contains_key(key) || !in_wals.contains(key), "{key} is lost");
    }
}
