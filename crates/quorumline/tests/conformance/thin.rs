//! Large messages on one thin link, which all of a client's connections share unless a test says otherwise.

use std::process::Stdio;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout};

use crate::adapter::{Adapter, Language};
use crate::harness::{Cluster, fresh_address};

/// 1 Mbit/s.
const TIME_PER_BYTE: Duration = Duration::from_micros(8);
/// A sender keeps 0.2 s of packets waiting, as TCP does. Otherwise the link would stand idle whenever our timer is late, and
/// so be slower than it should, and show the other connections no queue.
const QUEUE_PACKETS: usize = 16;
/// It takes longer than a client keeps a silent connection, and than the lock lasts.
const VALUE_BYTES: usize = 750_000;

/// When each direction is next free, and how much it has carried.
#[derive(Clone)]
struct Link(Arc<Mutex<([Instant; 2], usize)>>);

impl Link {
    fn new() -> Self {
        Self(Arc::new(([Instant::now(); 2], 0).into()))
    }

    async fn to(&self, target: &str) -> String {
        let (address, target, link) = (fresh_address(), target.to_owned(), self.clone());
        let listener = TcpListener::bind(&address).await.unwrap();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let Ok(replica) = TcpStream::connect(&target).await else { continue };
                let ((requests, to_client), (answers, to_replica)) =
                    (client.into_split(), replica.into_split());
                tokio::spawn(link.clone().carry(0, requests, to_replica));
                tokio::spawn(link.clone().carry(1, answers, to_client));
            }
        });
        address
    }

    /// A fast path, which carries nothing until a large message is under way on this link.
    async fn beside(&self, target: &str) -> String {
        let (address, target, link) = (fresh_address(), target.to_owned(), self.clone());
        let listener = TcpListener::bind(&address).await.unwrap();
        tokio::spawn(async move {
            while link.carried() < 50_000 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            while let Ok((mut client, _)) = listener.accept().await {
                let Ok(mut replica) = TcpStream::connect(&target).await else { continue };
                let _ = (client.set_nodelay(true), replica.set_nodelay(true));
                tokio::spawn(async move { tokio::io::copy_bidirectional(&mut client, &mut replica).await });
            }
        });
        address
    }

    async fn carry(self, direction: usize, mut from: OwnedReadHalf, mut to: OwnedWriteHalf) {
        let (queue, mut queued) = mpsc::channel(QUEUE_PACKETS);
        let take = async move {
            let mut packet = [0; 1500];
            while let (Ok(place), Ok(count @ 1..)) = (queue.reserve().await, from.read(&mut packet).await) {
                place.send((self.book(direction, count), packet[..count].to_vec()));
            }
        };
        let deliver = async move {
            to.as_ref().set_nodelay(true).ok()?;
            while let Some((due, packet)) = queued.recv().await {
                sleep_until(due).await;
                to.write_all(&packet).await.ok()?;
            }
            Some(())
        };
        tokio::join!(take, deliver);
    }

    fn book(&self, direction: usize, bytes: usize) -> Instant {
        let (free_at, carried) = &mut *self.0.lock().unwrap();
        *carried += bytes;
        free_at[direction] = Instant::now().max(free_at[direction]) + TIME_PER_BYTE * bytes as u32;
        free_at[direction]
    }

    fn carried(&self) -> usize {
        self.0.lock().unwrap().1
    }
}

/// Every try must succeed. A busy machine can make a replica silent before the value has begun to cross, which earns a
/// hedge, so the bytes and the lock get three tries.
async fn crosses_once(language: Language, cross: impl AsyncFn(&mut Adapter, &str, u64)) {
    let (cluster, value, mut tries) = (Cluster::start(3).await, "v".repeat(VALUE_BYTES), Vec::new());
    let position = Language::Rust.client(&cluster).await.put("large", &value).await;
    for round in 0..3 {
        let (link, mut addresses) = (Link::new(), Vec::new());
        for replica in 0..3 {
            addresses.push(link.to(cluster.address(replica)).await);
        }
        let mut client = language.connect(json!({ "addresses": addresses })).await;
        client.ok("campaign", json!({ "key": format!("job/{round}"), "value": "", "ttl_ms": 5_000 })).await;
        cross(&mut client, &value, position).await;
        let (bytes, is_held) = (link.carried(), client.ask("valid_ms", json!({})).await.get("ok").is_some());
        if bytes < VALUE_BYTES * 3 / 2 && is_held {
            return;
        }
        tries.push((bytes, is_held));
    }
    panic!("the bytes on the link, and whether the lock was kept: {tries:?}");
}

pub async fn a_large_append_crosses_a_thin_link_once(language: Language) {
    crosses_once(language, async |client, value, _| _ = client.put("other", value).await).await;
}

pub async fn a_large_page_crosses_a_thin_link_once(language: Language) {
    crosses_once(language, async |client, value, _| {
        assert!(client.ok("list", json!({ "prefix": "large" })).await["entries"][0][2] == value);
    })
    .await;
}

pub async fn a_large_event_crosses_a_thin_link_once(language: Language) {
    crosses_once(language, async |client, value, position| {
        client.ok("subscribe", json!({ "prefix": "large", "from": position })).await;
        assert!(client.next().await["entries"][0][2] == value);
    })
    .await;
}

/// A busy machine can make the replica silent for long enough to deserve the warning. Only such a try is repeated.
#[tokio::test(flavor = "multi_thread")]
async fn tail_reports_no_outage_while_a_large_value_is_arriving() {
    let (cluster, mut warnings) = (Cluster::start(1).await, Vec::new());
    let position = Language::Rust.client(&cluster).await.put("large", &"v".repeat(1_000_000)).await;
    for _ in 0..3 {
        let link = Link::new();
        let (from, address) = (position.to_string(), link.to(cluster.address(0)).await);
        let mut tail =
            Command::from(cluster.command(["tail", "-f", "--from", &from, "--endpoints", &address]));
        let mut tail = tail.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        let (mut last, mut silence) = ((0, Instant::now()), Duration::ZERO);
        loop {
            let read = timeout(Duration::from_millis(10), tail.stdout.as_mut().unwrap().read_u8()).await;
            silence = silence.max(last.1.elapsed());
            if read.is_ok_and(|byte| byte.map(|_| true).unwrap()) {
                break;
            } else if link.carried() > last.0 {
                last = (link.carried(), Instant::now());
            }
        }
        tail.kill().await.unwrap();
        let said = String::from_utf8(tail.wait_with_output().await.unwrap().stderr).unwrap();
        if !said.contains("waiting, because") {
            return;
        }
        assert!(silence > Duration::from_secs(1), "{said}");
        warnings.push(said);
    }
    panic!("{warnings:?}");
}

pub async fn a_holder_is_told_to_stop_behind_a_large_page_on_its_only_connection(language: Language) {
    let cluster = Cluster::start(1).await;
    Language::Rust.client(&cluster).await.put("large", &"v".repeat(VALUE_BYTES)).await;
    let mut client =
        language.connect(json!({ "addresses": [Link::new().to(cluster.address(0)).await] })).await;
    client.ok("campaign", json!({ "key": "job", "value": "", "ttl_ms": 5_000 })).await;
    client.ok("list", json!({ "prefix": "large" })).await;
    assert_eq!(client.ask("valid_ms", json!({})).await["error"], "LeaseInDoubt");
}

/// Whether the value comes before the thin link has carried it. The other replicas' links are fast, but open only once
/// the value has begun to cross.
async fn bypasses(language: Language, fetch: impl AsyncFn(&mut Adapter, u64) -> serde_json::Value) -> bool {
    let (cluster, value, link) = (Cluster::start(3).await, "v".repeat(1_000_000), Link::new());
    let position = Language::Rust.client(&cluster).await.put("large", &value).await;
    let mut addresses = vec![link.to(cluster.address(0)).await];
    for replica in 1..3 {
        addresses.push(link.beside(cluster.address(replica)).await);
    }
    let mut client = language.connect(json!({ "addresses": addresses })).await;
    assert!(fetch(&mut client, position).await[2] == value);
    link.carried() < value.len()
}

/// A busy machine's delays look like a queue, so it gets three tries.
pub async fn a_read_does_not_wait_for_the_only_thin_replica(language: Language) {
    for _ in 0..3 {
        if bypasses(language, async |client, _| client.get("large").await).await {
            return;
        }
    }
    panic!("the value crossed the thin link");
}

pub async fn a_subscription_waits_for_a_large_event_on_the_only_thin_replica(language: Language) {
    let fetch = async |client: &mut Adapter, position: u64| {
        client.ok("subscribe", json!({ "prefix": "large", "from": position })).await;
        client.next().await["entries"][0].take()
    };
    // A stall of the machine can move it by chance.
    for _ in 0..3 {
        if !bypasses(language, &fetch).await {
            return;
        }
    }
    panic!("the event did not cross the thin link");
}
