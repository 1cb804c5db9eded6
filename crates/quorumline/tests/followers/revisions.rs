//! A position and its revision belong together, and lie between two requests.

use std::collections::BTreeMap;
use std::time::Duration;

use quorumline_client::{Config, Keys, PutOp, ReadOp, Txn, Upstream, Watch};

use super::harness::Proxy;
use super::*;

/// Writes requests that begin and end outside `app/`, with others between them. Gives the revision at the end of each.
async fn write_across(client: &Client) -> BTreeMap<u64, u64> {
    let mut ends = BTreeMap::from([(0, 1)]);
    for number in 0..60 {
        let outside =
            |append: Append, count| (0..count).fold(append, |all, _| all.put("other", vec![0; 20_000]));
        let across = outside(outside(Append::new(), 3).put("app/k", vec![0; 20_000]), 2);
        ends.insert(client.append(across).await.unwrap() + 5, 2 * number + 2);
        ends.insert(put(client, "other", "").await, 2 * number + 3);
    }
    ends
}

/// Its responses are cut short, since a far source begins with a small window.
async fn far_from(address: &str) -> (Proxy, Config) {
    let link = Proxy::delayed(address, Duration::from_millis(10)).await;
    let config = Config::new([link.address.clone()]);
    (link, config)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watch_names_no_revision_whose_entries_are_still_to_come() {
    let cluster = Cluster::start(1).await;
    let (end, _) = write_across(&cluster.client()).await.pop_last().unwrap();
    let (_link, far) = far_from(cluster.address(0)).await;
    for (client, with_previous) in [(Client::new(far).unwrap(), false), (cluster.client(), true)] {
        let watch = Watch { with_previous, ..Watch::new(Keys::prefix("app/")) };
        let (mut watch, mut count) = (client.watch(Start::Position(1), watch).with_progress(), 0);
        while watch.position() < end {
            let named = watch.revision();
            let Event::Entries(entries) = next_event(&mut watch).await.unwrap() else { panic!("a snapshot") };
            assert!(
                entries.iter().all(|entry| entry.meta.as_ref().unwrap().revision > named),
                "after {named}"
            );
            count += entries.len();
        }
        assert_eq!(count, 60);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_of_prefixes_stands_only_between_requests_and_knows_the_revision_there() {
    let cluster = Cluster::start(1).await;
    let ends = write_across(&cluster.client()).await;
    let end = *ends.keys().last().unwrap();
    let hub = Follower::start(&cluster, "hub", &cluster.addresses(), &["app/"]);
    hub.until_status("it has all", |status| status["position"] == end && status["obstacle"] == "").await;
    for source in [cluster.address(0), &hub.address] {
        let (_link, far) = far_from(source).await;
        let mut feed = Upstream::new(far).unwrap().follow(vec![".rights/".into(), "app/".into()], 0);
        while feed.position() < end {
            next_event(&mut feed).await.unwrap();
            assert_eq!(Some(&feed.revision()), ends.get(&feed.position()), "at {}", feed.position());
        }
    }

    let (link, _) = far_from(&hub.address).await;
    let edge = Follower::start(&cluster, "edge", std::slice::from_ref(&link.address), &["app/"]);
    let client = edge.client();
    client.get("app/k", Linearizable).await.unwrap();
    for position in 1..=end {
        let found =
            client.query(Txn::new().then(ReadOp::new("app/none")), Some(position), Stale).await.unwrap();
        let revision = *ends.range(position..).next().unwrap().1;
        assert!([0, revision].contains(&found.revision), "{} at {position}", found.revision);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_is_no_older_than_its_callers_bookmark() {
    let cluster = Cluster::start(1).await;
    let link = Proxy::to(cluster.address(0)).await;
    let follower = Follower::start(&cluster, "edge", std::slice::from_ref(&link.address), &[]);
    put(&cluster.client(), "flag", "old").await;
    follower.client().get("flag", Linearizable).await.unwrap();
    link.set(harness::Flow::Frozen);
    let seen = put(&cluster.client(), "flag", "new").await;
    let first_line = async || {
        use tokio::io::AsyncBufReadExt;
        let url = format!("http://{}/v1/subscribe?snapshot=true", follower.address);
        let mut curl = tokio::process::Command::new("curl");
        curl.args([
            "--silent",
            "--no-buffer",
            "--noproxy",
            "*",
            "--header",
            &format!("Quorumline-Bookmark: {seen}"),
        ]);
        let mut curl = curl.arg(url).stdout(std::process::Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        let mut lines = tokio::io::BufReader::new(curl.stdout.take().unwrap()).lines();
        loop {
            let line = lines.next_line().await.unwrap().unwrap();
            if line.contains('{') {
                return line;
            }
        }
    };
    let behind = first_line().await;
    assert!(behind.contains("UNAVAILABLE"), "{behind}");
    link.set(harness::Flow::Both);
    eventually("it has the write", async || first_line().await.find("\"new\"")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_far_behind_a_restarted_follower_of_prefixes_stands_only_between_requests() {
    assert_eq!(stops_within_requests_far_behind_a_hub(false).await, [0; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_far_behind_stands_between_transactions_of_which_its_source_has_only_the_first_entries() {
    assert_eq!(stops_within_requests_far_behind_a_hub(true).await, [0; 0]);
}

async fn stops_within_requests_far_behind_a_hub(are_transactions: bool) -> Vec<u64> {
    let cluster = Cluster::start(1).await;
    let (client, mut ends) = (cluster.client(), vec![0]);
    let mut hub = Follower::start(&cluster, "hub", &cluster.addresses(), &["app/"]);
    for _ in 0..40 {
        let value = vec![0; 300_000];
        if are_transactions {
            client
                .txn(Txn::new().then(PutOp::new("app/k", value)).then(PutOp::new("other/k", "")))
                .await
                .unwrap();
        } else {
            client.append(Append::new().put("app/k", value).put("other/k", "")).await.unwrap();
        }
        ends.push(client.get("other/k", Linearizable).await.unwrap().entry.unwrap().position);
    }
    hub.client().get("app/k", Linearizable).await.unwrap();
    hub.stop();
    hub.spawn();
    hub.client().get("app/k", Linearizable).await.unwrap();
    let upstream = Upstream::new(Config::new(hub.as_source())).unwrap();
    let mut feed = upstream.follow(vec![".rights/".into(), "app/".into()], 0);
    let mut within = Vec::new();
    while Some(&feed.position()) < ends.last() {
        next_event(&mut feed).await.unwrap();
        match ends.iter().position(|end| *end == feed.position()) {
            Some(0) => {}
            Some(requests) => assert_eq!(feed.revision(), 1 + requests as u64),
            None => within.push(feed.position()),
        }
    }
    within
}
