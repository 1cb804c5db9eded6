//! Watchers that must each get every key of their prefix once and in order, and that note when.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures::future::join_all;
use quorumline_client::{Append, Client, Event, Start};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::harness::eventually;
use crate::site::{OWN_PREFIX, quantiles};

/// Each prefix has so many keys before anyone watches it.
const SNAPSHOT_KEYS: usize = 100;
pub const VALUE_BYTES: usize = 256;

pub struct Audience {
    writer: Client,
    prefixes: usize,
    /// How many keys each prefix has.
    keys: usize,
    watchers: JoinSet<()>,
    seen: Arc<Seen>,
}

struct Seen {
    began: Instant,
    count: AtomicUsize,
    /// From append to watcher, for each event's first entry. There are several lists, so that the watchers seldom wait for each other.
    delays: [Mutex<Vec<Duration>>; 32],
}

pub fn prefix(number: usize) -> String {
    format!("{}{number}/", *OWN_PREFIX)
}

impl Audience {
    pub async fn new(writer: Client, prefixes: usize) -> Self {
        let seen = Arc::new(Seen { began: Instant::now(), count: 0.into(), delays: Default::default() });
        let mut audience = Self { writer, prefixes, keys: 0, watchers: JoinSet::new(), seen };
        audience.write(SNAPSHOT_KEYS, VALUE_BYTES, Duration::ZERO).await;
        audience
    }

    /// Starts from a snapshot. The client must have seen all that has been written.
    pub fn add(&mut self, client: &Client, prefix: String) {
        let (seen, list) = (self.seen.clone(), self.watchers.len() % self.seen.delays.len());
        let mut subscription = client.subscribe(Start::Snapshot, &prefix);
        self.watchers.spawn(async move {
            let (mut next, mut counted) = (0, 0);
            loop {
                let (entries, is_log) = match subscription.next().await.unwrap() {
                    Event::SnapshotBegin => {
                        assert_eq!(counted, 0, "it had to start again");
                        next = 0;
                        continue;
                    }
                    Event::Snapshot { entries, .. } => (entries, false),
                    Event::SnapshotEnd { .. } => (Vec::new(), true),
                    Event::Entries(entries) => (entries, true),
                };
                for entry in &entries {
                    assert_eq!(entry.key.strip_prefix(&prefix).map(str::parse), Some(Ok(next)));
                    next += 1;
                }
                if is_log {
                    let (now, sent) =
                        (seen.began.elapsed(), entries.first().map(|it| *it.value.first_chunk().unwrap()));
                    seen.delays[list]
                        .lock()
                        .unwrap()
                        .extend(sent.map(|it| now - Duration::from_micros(u64::from_le_bytes(it))));
                    seen.count.fetch_add(next - std::mem::replace(&mut counted, next), SeqCst);
                }
            }
        });
    }

    pub async fn until_current(&mut self) {
        eventually("every watcher has every key", async || {
            self.watchers.try_join_next().into_iter().for_each(Result::unwrap);
            (self.seen.count.load(SeqCst) == self.keys * self.watchers.len()).then_some(())
        })
        .await;
    }

    /// Adds so many keys to each prefix, one in every `gap`. Returns the p99 and the longest of the times from append to watcher.
    pub async fn publish(&mut self, count: usize, value_bytes: usize, gap: Duration) -> String {
        self.write(count, value_bytes, gap).await;
        self.until_current().await;
        let delays = self.seen.delays.iter().flat_map(|list| std::mem::take(&mut *list.lock().unwrap()));
        let [p99, longest] = quantiles(delays.collect(), [0.99, 1.0]);
        format!("{p99:.0?} ({longest:.0?})")
    }

    async fn write(&mut self, count: usize, value_bytes: usize, gap: Duration) {
        let keys = self.keys..self.keys + count;
        self.keys = keys.end;
        join_all((0..self.prefixes).map(|number| self.write_prefix(number, keys.clone(), value_bytes, gap)))
            .await;
    }

    async fn write_prefix(&self, number: usize, keys: Range<usize>, value_bytes: usize, gap: Duration) {
        let (mut stream, mut sent) = (self.writer.ordered(), Vec::new());
        let mut pause = gap * number as u32 / self.prefixes as u32;
        for key in keys {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            pause = gap;
            let mut value = (self.seen.began.elapsed().as_micros() as u64).to_le_bytes().to_vec();
            value.resize(value_bytes, 7);
            sent.push(
                stream.send(Append::new().put(format!("{}{key:06}", prefix(number)), value)).await.unwrap(),
            );
        }
        futures::future::try_join_all(sent).await.unwrap();
    }
}
