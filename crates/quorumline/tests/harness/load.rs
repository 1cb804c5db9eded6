//! Writers that never give up, and the check that every replica holds exactly what they were told.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use quorumline_client::{Append, Client, Config, Consistency, Entry, Error, Range};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::{Cluster, eventually};

const WRITERS_PER_REPLICA: usize = 4;
const KEYS_PER_WRITER: usize = 20;
const VALUE_BYTES: usize = 1000;
const PAUSE: Duration = Duration::from_millis(5);

/// Any append that fails, for any reason, fails the test.
pub struct Load {
    writers: JoinSet<Vec<Entry>>,
    count: Arc<AtomicU64>,
    stop: CancellationToken,
}

/// What the writers were told, by position.
#[derive(Default)]
pub struct Acknowledged(pub BTreeMap<u64, Entry>);

impl Load {
    /// Each replica is the favourite of one client. Needs a multi-threaded runtime to run beside a test that blocks.
    pub fn start(cluster: &Cluster) -> Load {
        let mut load =
            Load { writers: JoinSet::new(), count: Arc::default(), stop: CancellationToken::new() };
        for home in 0..cluster.size() {
            let mut addresses = cluster.addresses();
            addresses.rotate_left(home);
            let client = Client::new(Config { addresses, ..cluster.client_config() }).unwrap();
            for writer in 0..WRITERS_PER_REPLICA {
                let name = format!("{home}-{writer}");
                load.writers.spawn(write(client.clone(), name, load.count.clone(), load.stop.clone()));
            }
        }
        load
    }

    /// Waits until this many more appends have been acknowledged.
    pub async fn advance(&self, appends: u64) {
        let goal = self.count.load(Relaxed) + appends;
        eventually("more appends are acknowledged", async || {
            (self.count.load(Relaxed) >= goal).then_some(())
        })
        .await;
    }

    pub fn count(&self) -> u64 {
        self.count.load(Relaxed)
    }

    /// Waits for the answer to every append that was sent.
    pub async fn finish(self) -> Acknowledged {
        self.stop.cancel();
        let mut acknowledged = Acknowledged::default();
        for entry in self.writers.join_all().await.into_iter().flatten() {
            assert_eq!(acknowledged.0.insert(entry.position, entry), None, "two appends share a position");
        }
        acknowledged
    }
}

async fn write(client: Client, name: String, count: Arc<AtomicU64>, stop: CancellationToken) -> Vec<Entry> {
    let mut entries = Vec::new();
    while !stop.is_cancelled() {
        let key = format!("{name}/{}", entries.len() % KEYS_PER_WRITER);
        let value = Bytes::from(format!("{name} {:VALUE_BYTES$}", entries.len()));
        let position = client.append(Append::new().put(&key, value.clone())).await.expect("no append fails");
        entries.push(Entry { position, key, value, ..Entry::default() });
        count.fetch_add(1, Relaxed);
        tokio::time::sleep(PAUSE).await;
    }
    entries
}

impl Acknowledged {
    /// Every append was answered, so the log must hold these and nothing else: no gap, loss or repeat.
    pub async fn verify(&self, cluster: &Cluster) {
        self.verify_up_to(cluster, self.0.len() as u64).await;
    }

    /// Likewise, for a log whose end lies after a restore's gap.
    pub async fn verify_up_to(&self, cluster: &Cluster, end: u64) {
        assert!(
            self.0.keys().copied().eq(1..=self.0.len() as u64),
            "the log holds an entry that nobody was told of"
        );
        let latest: BTreeMap<_, _> = self.0.values().map(|entry| (&entry.key, entry)).collect();
        for index in cluster.running() {
            let client = cluster.client_of(index);
            let state = client.list("", Consistency::Linearizable).await.unwrap();
            assert_eq!(state.position, end, "the end of replica {index}'s log");
            assert!(state.entries.iter().eq(latest.values().copied()), "replica {index} has other keys");
            self.verify_log(&client).await;
        }
    }

    async fn verify_log(&self, client: &Client) {
        let mut next = 1;
        while next <= self.0.len() as u64 {
            match client.read(Range::from(next), Consistency::Linearizable).await {
                Err(Error::Trimmed { first_position }) => next = first_position,
                page => {
                    for entry in page.unwrap().entries {
                        assert!(entry == self.0[&next], "position {next} holds another entry");
                        next += 1;
                    }
                }
            }
        }
    }
}
