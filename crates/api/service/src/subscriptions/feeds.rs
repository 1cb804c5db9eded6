//! Reading the tail of the log once for all subscribers.
//!
//! One task follows the log and keeps its newest pages, encoded, which all subscribers share. It copies nothing for any of
//! them: each takes what it wants from a page on its own account's share of the threads, and one that has fallen
//! behind the pages reads the store for itself.
//!
//! A subscriber that has seen every page waits under each of its prefixes, and the first entry with any of them wakes it.
//! To be woken again it must wait again. So a subscriber that does not read costs this task nothing.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use quorumline_api::Entry;
use quorumline_api::limits::HEARTBEAT_INTERVAL;
use quorumline_feed::limits::SUBSCRIPTION_BYTES_MAX;
use quorumline_follower::Prefixes;
use quorumline_port::limits::CHUNK_OVERHEAD_BYTES;
use tokio::sync::{Notify, oneshot};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::memory_pool::MemoryPool;
use super::page::Page;
use super::watch::Watch;
use crate::limits::{RESPONSE_ENTRIES_MAX, SHORT_READ_ENTRIES_MAX};
use crate::position::Position;
use crate::proxy::{Watched, Wish};
use crate::store_reader::StoreReader;
use crate::subscriptions::limits::{
    TAIL_BYTES_MAX, TAIL_PAGES_AT_ONCE_MAX, TAIL_PAUSE_MAX, TAIL_PAUSE_MIN, UNCUT_REQUEST_BYTES_MAX,
    WAKE_TIME, WAVE_SUBSCRIBERS,
};

/// What follows a subscriber's position.
pub enum Next {
    /// Consecutive, and enough for a response. Each ends with a request.
    Pages(Vec<Arc<Page>>),
    /// No entry up to this position has the subscriber's prefix.
    /// With metadata, the revision there follows if it is known.
    NothingUntil(u64, Option<u64>),
    /// Entries that only the store has.
    Behind,
}

pub struct Feeds {
    log_position: Position,
    reader: StoreReader,
    memory_pool: Arc<MemoryPool>,
    watch: Watch,
    /// Each [`Feed`] has a clone, so this counts them.
    tail: Arc<Mutex<Tail>>,
    joined: Notify,
}

/// One subscriber's view of the tail.
pub struct Feed {
    tail: Arc<Mutex<Tail>>,
    keys: Box<[WaiterKey]>,
}

/// A prefix, and a number that tells its subscribers apart.
type WaiterKey = (Arc<[u8]>, u64);

/// A position, and the revision there if it is known.
type Reach = (u64, Option<u64>);

/// All prefixes of a subscriber share one. Pages wake in order, so the first to use it tells the truth.
#[derive(Clone)]
struct Waiter(Arc<Mutex<Option<oneshot::Sender<Reach>>>>);

impl Waiter {
    fn new() -> (Self, oneshot::Receiver<Reach>) {
        let (waker, woken) = oneshot::channel();
        (Self(Arc::new(Mutex::new(Some(waker)))), woken)
    }

    fn wake(self, quiet_until: Reach) {
        let waker = self.0.lock().take();
        _ = waker.map(|waker| waker.send(quiet_until));
    }
}

fn keys_of(prefixes: &[impl AsRef<str>], number: u64) -> Box<[WaiterKey]> {
    prefixes.iter().map(|prefix| (prefix.as_ref().as_bytes().into(), number)).collect()
}

#[derive(Default)]
struct Tail {
    /// The pages with every entry beyond `after`, up to and including `position`, each with its size.
    pages: VecDeque<(Arc<Page>, usize)>,
    bytes: usize,
    after: u64,
    position: u64,
    revision: Option<u64>,
    /// Each is told the position and the revision up to which there was nothing for it.
    waiters: BTreeMap<WaiterKey, Waiter>,
    last_number: u64,
}

impl Feeds {
    pub fn new(
        log_position: Position,
        reader: StoreReader,
        memory_pool: Arc<MemoryPool>,
        with_meta: bool,
    ) -> Self {
        Self {
            log_position,
            reader,
            memory_pool,
            watch: Watch::of_tail(with_meta),
            tail: Arc::default(),
            joined: Notify::new(),
        }
    }

    /// There must be at least one prefix.
    pub fn join(&self, prefixes: &[impl AsRef<str>]) -> Feed {
        let mut tail = self.tail.lock();
        if !self.has_subscribers() {
            // Nobody was following the log, so the tail is out of date.
            let position = self.log_position.get().max(tail.position);
            tail.jump(position);
        }
        tail.last_number += 1;
        let feed = Feed { tail: self.tail.clone(), keys: keys_of(prefixes, tail.last_number) };
        // Notify only after the feed exists. If `run` woke before it was counted, it would go back to sleep for good.
        self.joined.notify_one();
        feed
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
                if timeout(HEARTBEAT_INTERVAL, self.log_position.passed(after)).await.is_ok() {
                    self.read_page(after).await;
                    // The subscribers that it has woken may be waiting for this thread.
                    yield_now().await;
                }
            }
        }
    }

    async fn read_page(&self, after: u64) {
        let watch = self.watch;
        let read = move |store: &_| {
            Page::of_log(store, after + 1, &Prefixes::new([""]), watch, UNCUT_REQUEST_BYTES_MAX)
        };
        let is_short = self.log_position.get() <= after + SHORT_READ_ENTRIES_MAX as u64;
        let page = match is_short.then(|| self.reader.read_in_place(read)).flatten() {
            Some(page) => page,
            None => self.reader.read(read).await,
        };
        // Subscribers read a request that is too large for the tail from the store, each in its turn.
        match page.ok().filter(|page| !page.ends_within_request() && !has_purge(&page.entries)) {
            Some(page) => self.publish(after, page).await,
            None => self.tail.lock().jump(self.log_position.get()),
        }
    }

    /// See [`super::Subscriptions::relay`].
    pub async fn relay(&self, (after, position): (u64, u64), entries: Option<&[Entry]>, revision: u64) {
        let goes_on = self.has_subscribers() && self.tail.lock().position == after;
        let Some(entries) = entries.filter(|entries| goes_on && !has_purge(entries)) else {
            return self.tail.lock().jump(position);
        };
        let with_meta = self.watch.with_meta;
        let copy = |entry: &Entry| Entry { meta: entry.meta.clone().filter(|_| with_meta), ..entry.clone() };
        let mut page = Page::new(entries.iter().map(copy).collect(), position, Default::default());
        page.revision = (with_meta && revision != 0).then_some(revision);
        match page.encoded_len() > UNCUT_REQUEST_BYTES_MAX {
            true => self.tail.lock().jump(position),
            false => self.publish(after, page).await,
        }
    }

    async fn publish(&self, after: u64, mut page: Page) {
        page.payment = Some(Box::new(self.memory_pool.count_tail(page.bytes())));
        let is_at_head =
            page.encoded_len() < SUBSCRIPTION_BYTES_MAX / 2 && page.entries.len() < RESPONSE_ENTRIES_MAX / 2;
        let (woken, quiet_until) = self.tail.lock().publish(after, page);
        let pause = WAKE_TIME * woken.len() as u32;
        // If all were woken at once, an append's answer would wait for a thread behind all of them.
        for (index, waker) in woken.into_iter().enumerate() {
            if index > 0 && index % WAVE_SUBSCRIBERS == 0 {
                yield_now().await;
            }
            waker.wake(quiet_until);
        }
        // While thousands are being served, the next entries may as well gather, and make fewer and larger responses.
        if pause >= TAIL_PAUSE_MIN && is_at_head {
            sleep(pause.min(TAIL_PAUSE_MAX)).await;
        }
    }
}

/// The pages before such entries may hold values that the store is about to erase.
fn has_purge(entries: &[Entry]) -> bool {
    entries.iter().any(|entry| entry.purged_by != 0)
}

impl Feed {
    /// Like [`Self::next`], at a proxy. Its tail has only the prefixes that its feed carried at the time.
    pub async fn next_carried(
        &mut self,
        position: u64,
        deadline: Instant,
        (watched, wish): (&Watched, &mut Wish),
        prefixes: &[impl AsRef<str>],
    ) -> Next {
        // No entry would wake a subscriber to what the feed does not carry, so it waits for any page.
        match wish.is_carried_after(watched, position) {
            true => self.set_prefixes(prefixes),
            false => self.set_prefixes(&[""]),
        }
        match self.next(position, deadline).await {
            next @ Next::NothingUntil(until, _) if until == position => next,
            next if wish.is_carried_after(watched, position) => next,
            _ => Next::Behind,
        }
    }

    pub fn set_prefixes(&mut self, prefixes: &[impl AsRef<str>]) {
        if !self.keys.iter().map(|key| &*key.0).eq(prefixes.iter().map(|it| it.as_ref().as_bytes())) {
            self.tail.lock().remove_waiters(&self.keys);
            self.keys = keys_of(prefixes, self.keys[0].1);
        }
    }

    /// Waits for something to follow `position`, but not beyond the deadline.
    pub async fn next(&mut self, position: u64, deadline: Instant) -> Next {
        let mut woken = {
            let mut tail = self.tail.lock();
            if position < tail.position {
                return tail.pages_after(position).map_or(Next::Behind, Next::Pages);
            }
            let (waiter, woken) = Waiter::new();
            tail.waiters.extend(self.keys.iter().map(|key| (key.clone(), waiter.clone())));
            woken
        };
        let quiet_until = match timeout_at(deadline, &mut woken).await {
            Ok(quiet_until) => quiet_until.ok(),
            Err(_) => {
                let mut tail = self.tail.lock();
                let was_quiet = tail.remove_waiters(&self.keys) == self.keys.len();
                was_quiet.then_some((tail.position, tail.revision)).or_else(|| woken.try_recv().ok())
            }
        };
        let (position, revision) =
            quiet_until.filter(|(until, _)| *until >= position).unwrap_or((position, None));
        Next::NothingUntil(position, revision)
    }
}

impl Drop for Feed {
    fn drop(&mut self) {
        self.tail.lock().remove_waiters(&self.keys);
    }
}

impl Tail {
    /// Returns how many of them no page had taken.
    fn remove_waiters(&mut self, keys: &[WaiterKey]) -> usize {
        keys.iter().filter(|key| self.waiters.remove(key).is_some()).count()
    }

    fn pages_after(&self, position: u64) -> Option<Vec<Arc<Page>>> {
        let first = self.pages.partition_point(|(page, _)| page.position <= position);
        let mut bytes = 0;
        let needed = self.pages.range(first..).take(TAIL_PAGES_AT_ONCE_MAX).take_while(|(page, _)| {
            let is_needed = bytes < 2 * SUBSCRIPTION_BYTES_MAX;
            bytes += page.encoded_len();
            is_needed
        });
        (position >= self.after).then(|| needed.map(|(page, _)| page.clone()).collect())
    }

    /// Adds the page that follows `after`, and returns the waiters to wake, with what to tell them.
    fn publish(&mut self, after: u64, page: Page) -> (Vec<Waiter>, Reach) {
        let quiet_until = (self.position, self.revision);
        // The tail may have jumped while the page was being read.
        if after != self.position {
            return (Vec::new(), quiet_until);
        }
        // The empty key wakes those who follow the whole log, even through a gap in a follower's mirror.
        let mut keys: Vec<&[u8]> =
            page.entries.iter().map(|entry| entry.key_bytes()).chain([&b""[..]]).collect();
        keys.sort_unstable();
        let (woken, bytes) = (self.take_waiters(&keys), page.bytes() + CHUNK_OVERHEAD_BYTES);
        (self.position, self.revision, self.bytes) = (page.position, page.revision, self.bytes + bytes);
        while self.bytes > TAIL_BYTES_MAX
            && let Some((oldest, bytes)) = self.pages.pop_front()
        {
            (self.after, self.bytes) = (oldest.position, self.bytes - bytes);
        }
        self.pages.push_back((Arc::new(page), bytes));
        (woken, quiet_until)
    }

    /// Takes each waiter whose prefix begins one of these sorted keys.
    ///
    /// This is a merge join that skips ahead on both sides. It looks at no waiter twice, whatever the prefixes
    /// and the keys are, and usually at few that it does not wake.
    fn take_waiters(&mut self, keys: &[&[u8]]) -> Vec<Waiter> {
        let (mut from, mut taken) = (WaiterKey::default(), Vec::new());
        while let Some((waiter, _)) = self.waiters.range(&from..).next() {
            let prefix = &waiter.0[..];
            let Some(key) = keys.get(keys.partition_point(|key| *key < prefix)) else { break };
            if key.starts_with(prefix) {
                from = waiter.clone();
                taken.extend(self.waiters.remove(&from));
            } else {
                // The next prefix that can match is the shortest one of this key that sorts after the waiter's.
                let common = key.iter().zip(prefix).take_while(|(ours, theirs)| ours == theirs).count();
                from = (key[..=common].into(), 0);
            }
        }
        taken
    }

    /// Skips ahead. Each subscriber finds a gap, and fills it from the store or learns why it cannot.
    fn jump(&mut self, position: u64) {
        std::mem::take(&mut self.waiters)
            .into_values()
            .for_each(|waiter| waiter.wake((self.position, self.revision)));
        self.pages.clear();
        (self.bytes, self.after, self.position, self.revision) = (0, position, position, None);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Weak;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::task::{Context, Wake, Waker};

    use quorumline_disk::RealDisk;
    use quorumline_store::{Limits, Store};

    use super::*;

    /// Notes what the task would find if another thread ran it the moment that it was woken.
    struct AtOnce(Weak<Feeds>, AtomicBool);

    impl Wake for AtOnce {
        fn wake(self: Arc<Self>) {
            self.1.store(self.0.upgrade().is_some_and(|feeds| feeds.has_subscribers()), Relaxed);
        }
    }

    #[tokio::test]
    async fn the_first_subscriber_counts_before_it_wakes_the_task_that_follows_the_log() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::create(Arc::new(RealDisk::lock(&folder).unwrap()), Limits::tiny(), 0, "".into());
        let reader = StoreReader::new(store.unwrap(), Default::default());
        let feeds = Arc::new(Feeds::new(Position::default(), reader, MemoryPool::new(), false));
        let found = Arc::new(AtOnce(Arc::downgrade(&feeds), false.into()));
        let (mut running, waker) = (Box::pin(feeds.run()), Waker::from(found.clone()));
        assert!(running.as_mut().poll(&mut Context::from_waker(&waker)).is_pending());
        let _feed = feeds.join(&[""]);
        assert!(found.1.load(Relaxed), "it finds no subscriber, and nothing wakes it again");
    }

    #[tokio::test]
    async fn a_subscriber_of_several_prefixes_skips_only_to_the_first_page_that_has_one() {
        let tail = Arc::<Mutex<Tail>>::default();
        let mut feed = Feed { tail: tail.clone(), keys: keys_of(&["a", "c"], 1) };
        let publish = async {
            for (after, key) in (0..).zip(["b", "b", "c", "a"]) {
                let page = Page::new(vec![Entry::with_key(key.as_bytes())], after + 1, Default::default());
                let (woken, quiet_until) = tail.lock().publish(after, page);
                woken.into_iter().for_each(|waiter| waiter.wake(quiet_until));
            }
        };
        let (next, ()) = tokio::join!(biased; feed.next(0, Instant::now() + HEARTBEAT_INTERVAL), publish);
        assert!(matches!(next, Next::NothingUntil(2, _)));
    }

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
                let (waker, woken) = Waiter::new();
                tail.waiters.insert((prefix.as_bytes().into(), number), waker);
                waiters.push((prefix, woken));
            }
            let entries =
                subset(keys).rev().map(|key| Entry { key: key.into(), ..Entry::default() }).collect();
            let (woken, quiet_until) = tail.publish(0, Page::new(entries, 1, Default::default()));
            woken.into_iter().for_each(|waker| waker.wake(quiet_until));
            for (prefix, mut woken) in waiters {
                let is_wanted = prefix.is_empty() || subset(keys).any(|key| key.starts_with(prefix));
                assert_eq!(woken.try_recv().is_ok(), is_wanted, "{prefix:?} among {prefixes:b} by {keys:b}");
            }
        }
    }
}
