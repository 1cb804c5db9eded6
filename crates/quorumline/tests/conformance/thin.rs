//! Large messages on one thin link, which all of a client's connections share.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep_until};

use crate::adapter::{Adapter, Language};
use crate::harness::{Cluster, fresh_address};

/// 1 Mbit/s.
const TIME_PER_BYTE: Duration = Duration::from_micros(8);
/// It takes longer than a client keeps a silent connection, and than the lock lasts.
const VALUE_BYTES: usize = 750_000;

/// When it is next free, and how much it has carried.
#[derive(Clone)]
struct Link(Arc<Mutex<(Instant, usize)>>);

impl Link {
    fn new() -> Self {
        Self(Arc::new((Instant::now(), 0).into()))
    }

    async fn to(&self, target: &str) -> String {
        let (address, target, link) = (fresh_address(), target.to_owned(), self.clone());
        let listener = TcpListener::bind(&address).await.unwrap();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let Ok(replica) = TcpStream::connect(&target).await else { continue };
                let ((requests, to_client), (answers, to_replica)) =
                    (client.into_split(), replica.into_split());
                tokio::spawn(link.clone().carry(requests, to_replica));
                tokio::spawn(link.clone().carry(answers, to_client));
            }
        });
        address
    }

    async fn carry(self, mut from: OwnedReadHalf, mut to: OwnedWriteHalf) -> Option<()> {
        to.as_ref().set_nodelay(true).ok()?;
        let mut packet = [0; 1500];
        loop {
            let count = from.read(&mut packet).await.ok().filter(|count| *count > 0)?;
            sleep_until(self.book(count)).await;
            to.write_all(&packet[..count]).await.ok()?;
        }
    }

    fn book(&self, bytes: usize) -> Instant {
        let (free_at, carried) = &mut *self.0.lock().unwrap();
        *carried += bytes;
        *free_at = Instant::now().max(*free_at) + TIME_PER_BYTE * bytes as u32;
        *free_at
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

pub async fn a_lock_outlasts_a_large_page_on_its_only_connection(language: Language) {
    let cluster = Cluster::start(1).await;
    Language::Rust.client(&cluster).await.put("large", &"v".repeat(VALUE_BYTES)).await;
    let mut client =
        language.connect(json!({ "addresses": [Link::new().to(cluster.address(0)).await] })).await;
    client.ok("campaign", json!({ "key": "job", "value": "", "ttl_ms": 5_000 })).await;
    client.ok("list", json!({ "prefix": "large" })).await;
    assert!(client.ask("valid_ms", json!({})).await.get("ok").is_some(), "known issue: the lock is lost");
}
