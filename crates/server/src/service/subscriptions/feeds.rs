//! Reading the tail of the log once for all subscribers.
//!
//! One task follows the log and keeps its newest pages, which all subscribers share. It copies nothing for any of
//! them: each takes what it wants from a page on its own account's share of the threads, and one that has fallen
//! behind the pages reads the store for itself.
//!
//! A subscriber that has seen every page waits under its prefix, and the first entry with that prefix wakes it.
//! To be woken again it must wait again. So a subscriber that does not read costs this task nothing.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use quorumline_api::Entry;
use quorumline_api::limits::HEARTBEAT_INTERVAL;
use quorumline_feed::limits::{FEED_SPACING, SUBSCRIPTION_BYTES_MAX};
use quorumline_follower::Prefixes;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::limits::{FEED_PAGES_MAX, RESPONSE_ENTRIES_MAX};
use crate::service::pages::read_log;
use crate::service::position::Position;
use crate::service::store_reader::StoreReader;

/// Every entry that lies beyond `after`, up to and including `position`.
pub struct Page {
    after: u64,
    pub position: u64,
    pub entries: Vec<Entry>,
}

/// What follows a subscriber's position.
pub enum Next {
    Page(Arc<Page>),
    /// No entry up to this position has the subscriber's prefix.
    NothingUntil(u64),
    /// Entries that only the store has.
    Behind,
}

pub struct Feeds {
    log_position: Position,
    reader: StoreReader,
    /// Each [`Feed`] has a clone, so this counts them.
    tail: Arc<Mutex<Tail>>,
    joined: Notify,
}

/// One subscriber's view of the tail.
pub struct Feed {
    tail: Arc<Mutex<Tail>>,
    key: WaiterKey,
}

/// A prefix, and a number that tells its subscribers apart.
type WaiterKey = (Arc<[u8]>, u64);

#[derive(Default)]
struct Tail {
    /// Consecutive, and the last ends at `position`.
    pages: VecDeque<Arc<Page>>,
    position: u64,
    /// Each is told the position up to which there was nothing for it.
    waiters: BTreeMap<WaiterKey, oneshot::Sender<u64>>,
    last_number: u64,
}

impl Feeds {
    pub fn new(log_position: Position, reader: StoreReader) -> Self {
        Self { log_position, reader, tail: Arc::default(), joined: Notify::new() }
    }

    pub fn join(&self, prefix: &str) -> Feed {
        let mut tail = self.tail.lock();
        if !self.has_subscribers() {
            // Nobody was following the log, so the tail is out of date.
            tail.jump(self.log_position.get());
        }
        tail.last_number += 1;
        self.joined.notify_one();
        Feed { tail: self.tail.clone(), key: (prefix.as_bytes().into(), tail.last_number) }
    }

    fn has_subscribers(&self) -> bool {
        Arc::strong_count(&self.tail) > 1
    }

    /// Follows the log while there is any subscriber. Never returns.
    pub async fn run(&self) {
        loop {
            self.joined.notified().await;
            while self.has_subscribers() {
                let after = self.tail.lock().position;
                if timeout(HEARTBEAT_INTERVAL, self.log_position.reached(after + 1)).await.is_ok() {
                    self.read_page(after).await;
                }
            }
        }
    }

    async fn read_page(&self, after: u64) {
        let all = Prefixes::new([""]);
        let read = move |store: &_| {
            read_log(store, after + 1, &all, RESPONSE_ENTRIES_MAX, SUBSCRIPTION_BYTES_MAX, true)
        };
        match self.reader.read(read).await {
            Ok(read) => {
                self.tail.lock().publish(Page { after, position: read.next - 1, entries: read.entries });
                if read.next > read.position {
                    sleep(FEED_SPACING).await;
                }
            }
            Err(_) => self.tail.lock().jump(self.log_position.get()),
        }
    }
}

impl Feed {
    /// Waits for something to follow `position`, but not beyond the deadline.
    pub async fn next(&mut self, position: u64, deadline: Instant) -> Next {
        let mut woken = {
            let mut tail = self.tail.lock();
            if position < tail.position {
                let page = tail.pages.iter().rfind(|page| page.after <= position);
                return page.cloned().map_or(Next::Behind, Next::Page);
            }
            let (waker, woken) = oneshot::channel();
            tail.waiters.insert(self.key.clone(), waker);
            woken
        };
        let quiet_until = match timeout_at(deadline, &mut woken).await {
            Ok(quiet_until) => quiet_until.ok(),
            Err(_) => {
                let mut tail = self.tail.lock();
                tail.waiters.remove(&self.key).map(|_| tail.position).or_else(|| woken.try_recv().ok())
            }
        };
        Next::NothingUntil(position.max(quiet_until.unwrap_or(0)))
    }
}

impl Drop for Feed {
    fn drop(&mut self) {
        self.tail.lock().waiters.remove(&self.key);
    }
}

impl Tail {
    fn publish(&mut self, page: Page) {
        // The tail may have jumped while the page was being read.
        if page.after != self.position {
            return;
        }
        // The empty key wakes those who follow the whole log, even through a gap in a follower's copy.
        let mut keys: Vec<&[u8]> =
            page.entries.iter().map(|entry| entry.key_bytes()).chain([&b""[..]]).collect();
        keys.sort_unstable();
        self.wake(&keys);
        self.position = page.position;
        if self.pages.len() == FEED_PAGES_MAX {
            self.pages.pop_front();
        }
        self.pages.push_back(Arc::new(page));
    }

    /// Wakes each waiter whose prefix begins one of these sorted keys.
    ///
    /// This is a merge join that skips ahead on both sides. It looks at no waiter twice, whatever the prefixes
    /// and the keys are, and usually at few that it does not wake.
    fn wake(&mut self, keys: &[&[u8]]) {
        let mut from = WaiterKey::default();
        while let Some((waiter, _)) = self.waiters.range(&from..).next() {
            let prefix = &waiter.0[..];
            let Some(key) = keys.get(keys.partition_point(|key| *key < prefix)) else { return };
            if key.starts_with(prefix) {
                from = waiter.clone();
                _ = self.waiters.remove(&from).map(|waker| waker.send(self.position));
            } else {
                // The next prefix that can match is the shortest one of this key that sorts after the waiter's.
                let common = key.iter().zip(prefix).take_while(|(ours, theirs)| ours == theirs).count();
                from = (key[..=common].into(), 0);
            }
        }
    }

    /// Skips ahead. Each subscriber finds a gap, and fills it from the store or learns why it cannot.
    fn jump(&mut self, position: u64) {
        std::mem::take(&mut self.waiters).into_values().for_each(|waker| _ = waker.send(self.position));
        self.pages.clear();
        self.position = position;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_wakes_just_the_waiters_whose_prefix_begins_one_of_its_keys() {
        let words = ["", "a", "aa", "aab", "ab", "aba", "abb", "b", "ba", "bab", "bb", "c"];
        let subset = |bits: usize| {
            (0..words.len()).filter(move |index| bits >> index & 1 == 1).map(|index| words[index])
        };
        for (prefixes, keys) in
            (0..4096).flat_map(|keys| [4095, keys * 7, keys * 1237].map(|bits| (bits, keys)))
        {
            let (mut tail, mut waiters) = (Tail::default(), Vec::new());
            for (prefix, number) in subset(prefixes).flat_map(|prefix| [(prefix, 1), (prefix, 2)]) {
                let (waker, woken) = oneshot::channel();
                tail.waiters.insert((prefix.as_bytes().into(), number), waker);
                waiters.push((prefix, woken));
            }
            let entries =
                subset(keys).rev().map(|key| Entry { key: key.into(), ..Entry::default() }).collect();
            tail.publish(Page { after: 0, position: 1, entries });
            for (prefix, mut woken) in waiters {
                let is_wanted = prefix.is_empty() || subset(keys).any(|key| key.starts_with(prefix));
                assert_eq!(woken.try_recv().is_ok(), is_wanted, "{prefix:?} among {prefixes:b} by {keys:b}");
            }
        }
    }
}
