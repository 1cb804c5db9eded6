//! Thousands of honest watchers at one node all get every entry, at the first attempt and within its memory.
//!
//! The tests are small. This prints the figures at full size:
//!
//!     WATCHERS=20000 cargo test --release --test fairness watchers -- --nocapture

use futures::future::join_all;
use quorumline_api::subscribe_response::Part;
use tokio::sync::mpsc;
use tonic::Streaming;

use super::*;

const CONNECTIONS: usize = 50;

fn watchers(by_default: usize) -> usize {
    std::env::var("WATCHERS").map_or(by_default, |count| count.parse().expect("WATCHERS is a number"))
}

/// A bare call, which nothing opens again if it breaks.
struct Watcher {
    responses: Streaming<SubscribeResponse>,
    acks: mpsc::Sender<SubscribePacedRequest>,
}

impl Watcher {
    async fn open(channel: Channel, request: SubscribeRequest) -> Result<Watcher, Error> {
        let (acks, mut requests) = mpsc::channel(64);
        acks.send(SubscribePacedRequest { subscribe: Some(request) }).await.unwrap();
        let requests = futures::stream::poll_fn(move |context| requests.poll_recv(context));
        let responses = LogClient::new(channel).subscribe_paced(requests).await?.into_inner();
        Ok(Watcher { responses, acks })
    }

    async fn next(&mut self) -> SubscribeResponse {
        let response = self.responses.message().await.unwrap().expect("only an error ends the stream");
        if response.wants_ack {
            self.acks.send(SubscribePacedRequest::default()).await.unwrap();
        }
        response
    }
}

async fn channels(site: &Site, count: usize) -> Vec<Channel> {
    join_all((0..count).map(|_| site.connect("honest", site.cluster.address(0)))).await
}

fn watch(prefix: &str) -> SubscribeRequest {
    SubscribeRequest { prefix: prefix.into(), ..SubscribeRequest::default() }
}

fn report(site: &Site, what: &str, count: usize, began: Instant) {
    let peak = peak_mib(site.cluster.process_id(0));
    println!("{what} reached {count} watchers in {:.2?}; the replica's peak was {peak} MiB", began.elapsed());
    assert!(peak < 1024, "the replica took {peak} MiB");
}

/// Each watcher must get each of these values, which are written one after another.
async fn fan_out(count: usize, connections: usize, values: usize, value_bytes: usize) {
    let site = Site::start().await;
    let channels = channels(&site, connections).await;
    let opening =
        channels.iter().cycle().take(count).map(|channel| Watcher::open(channel.clone(), watch("honest/")));
    let read = move |mut watcher: Watcher| async move {
        let mut received = 0;
        while received < values {
            for entry in watcher.next().await.entries {
                assert_eq!((entry.key, entry.value.len()), (format!("honest/{received}"), value_bytes));
                received += 1;
            }
        }
        watcher
    };
    let opened = tokio::time::timeout(PATIENCE, join_all(opening)).await.expect("some got no answer");
    let reading = Vec::from_iter(opened.into_iter().map(|watcher| tokio::spawn(read(watcher.unwrap()))));
    let (mut writer, began) =
        (LogClient::new(site.connect("honest", site.cluster.address(0)).await), Instant::now());
    for index in 0..values {
        writer.append(put(&format!("honest/{index}"), value_bytes)).await.unwrap();
    }
    assert!(join_all(reading).await.iter().all(Result::is_ok));
    report(&site, &format!("{values} of {value_bytes} bytes"), count, began);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_large_value_reaches_more_watchers_than_the_port_has_memory_for_copies() {
    fan_out(watchers(1000), CONNECTIONS, 1, 1_000_000).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn one_connection_carries_thousands_of_watchers() {
    fan_out(watchers(5000), 1, 20, 1000).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn watchers_that_all_start_from_a_snapshot_at_once_wait_their_turn() {
    const KEYS: usize = 4;
    let (site, count) = (Site::start().await, watchers(2000));
    let channels = channels(&site, CONNECTIONS).await;
    let mut writer = LogClient::new(channels[0].clone());
    // Their prefixes differ, so that many cannot share their pages.
    let stem = format!("honest/{}", "x".repeat(500));
    for index in 0..KEYS {
        writer.append(put(&format!("{stem}{index}"), 200_000)).await.unwrap();
    }
    let read = |channel, prefix: String| async move {
        let request = SubscribeRequest { snapshot: true, ..watch(&prefix) };
        let (mut watcher, mut keys) = (Watcher::open(channel, request).await.unwrap(), 0);
        loop {
            let response = watcher.next().await;
            if response.part() == Part::Tail {
                assert_eq!(keys, KEYS);
                return watcher;
            }
            keys += response.entries.len();
        }
    };
    let start = |index: usize| {
        tokio::spawn(read(channels[index % CONNECTIONS].clone(), stem[..7 + index % 500].into()))
    };
    let began = Instant::now();
    assert!(join_all((0..count).map(start)).await.iter().all(Result::is_ok));
    report(&site, "a snapshot of 800 kB", count, began);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_caller_with_too_many_subscriptions_is_told_so_and_another_still_gets_one() {
    let site = Site::start().await;
    let (channel, mut open) = (site.connect("greedy", site.cluster.address(0)).await, Vec::new());
    let refusal = loop {
        let opened = join_all((0..1000).map(|_| Watcher::open(channel.clone(), watch("greedy/none")))).await;
        if let Err(refusal) = opened.into_iter().try_for_each(|watcher| watcher.map(|it| open.push(it))) {
            break refusal;
        }
    };
    assert_eq!(refusal.code(), Code::QuotaExceeded, "after {}: {}", open.len(), refusal.message);
    assert!(open.len() >= 26_000, "{}", open.len());
    Watcher::open(channels(&site, 1).await.remove(0), watch("honest/")).await.unwrap();
    println!(
        "{} idle watchers; the replica's peak was {} MiB",
        open.len(),
        peak_mib(site.cluster.process_id(0))
    );
}

/// A page that a watcher has not acknowledged is given back, and the rest of it is read again later.
#[tokio::test]
async fn a_watcher_that_rests_within_a_snapshot_still_gets_each_key_once() {
    let site = Site::start().await;
    let channel = site.connect("greedy", site.cluster.address(0)).await;
    let mut watcher =
        Watcher::open(channel, SubscribeRequest { snapshot: true, ..watch("greedy/") }).await.unwrap();
    let mut keys = Vec::new();
    for index in 0.. {
        if index < 3 {
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
        let response = watcher.next().await;
        if response.part() == Part::Tail {
            break;
        }
        keys.extend(response.entries.into_iter().map(|entry| entry.key));
    }
    assert!(keys.len() == 5000 && keys.is_sorted_by(|a, b| a < b), "{} keys", keys.len());
}
