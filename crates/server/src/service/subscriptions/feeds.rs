//! Reading the tail once for all subscribers.
//!
//! One task follows the log and gives each watched prefix its newest entries, a [`Step`]. Only the subscribers
//! of a prefix that has new entries wake up. A feed holds one step and no queue: a subscriber that
//! misses a step reads the store for itself until it is back at the tail.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use parking_lot::Mutex;
use quorumline_api::Entry;
use quorumline_api::limits::HEARTBEAT_INTERVAL;
use quorumline_feed::limits::{FEED_SPACING, SUBSCRIPTION_BYTES_MAX};
use quorumline_follower::Prefixes;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::limits::RESPONSE_ENTRIES_MAX;
use crate::service::pages::read_log;
use crate::service::position::Position;
use crate::service::store_reader::StoreReader;

/// Every entry with a feed's prefix that lies beyond `after`, up to and including `position`.
pub struct Step {
    pub after: u64,
    pub position: u64,
    pub entries: Vec<Entry>,
}

pub type Feed = watch::Receiver<Arc<Step>>;

pub struct Feeds {
    log_position: Position,
    reader: StoreReader,
    table: Mutex<Table>,
    joined: Notify,
}

#[derive(Default)]
struct Table {
    /// By the prefix's length, so that a key takes one look-up for each length in use.
    feeds: BTreeMap<usize, HashMap<String, watch::Sender<Arc<Step>>>>,
    /// Every feed has been given its entries up to here.
    position: u64,
}

impl Feeds {
    pub fn new(log_position: Position, reader: StoreReader) -> Self {
        Self { log_position, reader, table: Mutex::default(), joined: Notify::new() }
    }

    pub fn join(&self, prefix: &str) -> Feed {
        let mut table = self.table.lock();
        if table.feeds.is_empty() {
            // Without a feed nobody was following the log, so the table's position is out of date.
            table.position = self.log_position.get();
        }
        let start = Step { after: table.position, position: table.position, entries: Vec::new() };
        let feed = table.feeds.entry(prefix.len()).or_default().entry(prefix.into());
        self.joined.notify_one();
        feed.or_insert_with(|| watch::Sender::new(Arc::new(start))).subscribe()
    }

    /// Follows the log while there is any feed. Never returns.
    pub async fn run(&self) {
        let table = &self.table;
        loop {
            self.joined.notified().await;
            let mut swept = Instant::now();
            while !table.lock().feeds.is_empty() {
                let next = table.lock().position + 1;
                if timeout(HEARTBEAT_INTERVAL, self.log_position.reached(next)).await.is_ok() {
                    self.feed_from(next).await;
                }
                if swept.elapsed() >= HEARTBEAT_INTERVAL {
                    table.lock().sweep();
                    swept = Instant::now();
                }
            }
        }
    }

    async fn feed_from(&self, from: u64) {
        let all = Prefixes::new([""]);
        let read = self
            .reader
            .read(move |store| read_log(store, from, &all, RESPONSE_ENTRIES_MAX, SUBSCRIPTION_BYTES_MAX));
        match read.await {
            Ok(read) => {
                self.table.lock().publish(&read.entries, read.next - 1);
                if read.next > read.position {
                    sleep(FEED_SPACING).await;
                }
            }
            Err(_) => self.table.lock().jump(self.log_position.get()),
        }
    }
}

impl Table {
    /// `entries` are all those beyond the table's position, up to the new one.
    fn publish(&mut self, entries: &[Entry], position: u64) {
        self.position = position;
        for (&length, feeds) in &self.feeds {
            // The whole log's feed moves on even through a gap in a follower's copy.
            let mut steps =
                HashMap::<&str, Vec<Entry>>::from_iter(feeds.contains_key("").then(Default::default));
            for entry in entries {
                if let Some(prefix) = entry.key.get(..length).filter(|prefix| feeds.contains_key(*prefix)) {
                    steps.entry(prefix).or_default().push(entry.clone());
                }
            }
            for (prefix, entries) in steps {
                advance(&feeds[prefix], position, entries);
            }
        }
    }

    /// Drops the feeds that nobody follows, and tells quiet ones how far the log has come.
    fn sweep(&mut self) {
        self.feeds.retain(|_, feeds| {
            feeds.retain(|_, feed| !feed.is_closed());
            !feeds.is_empty()
        });
        for feed in self.feeds.values().flat_map(HashMap::values) {
            if feed.borrow().position < self.position {
                advance(feed, self.position, Vec::new());
            }
        }
    }

    /// Skips ahead. Each subscriber finds a gap, and fills it from the store or learns why it cannot.
    fn jump(&mut self, position: u64) {
        self.position = position;
        for feed in self.feeds.values().flat_map(HashMap::values) {
            feed.send_replace(Arc::new(Step { after: position, position, entries: Vec::new() }));
        }
    }
}

fn advance(feed: &watch::Sender<Arc<Step>>, position: u64, entries: Vec<Entry>) {
    feed.send_modify(|step| *step = Arc::new(Step { after: step.position, position, entries }));
}
