//! Whom the port's resources are charged to, and how those that can wait or be refused are shared.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use quorumline_api::Error;
use quorumline_flow::limits::RETRY_AFTER_MIN;
use quorumline_state::ServiceName;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use super::turns::Turns;
use crate::errors;
use crate::limits::{
    COPIES_BYTES_MAX, OWNER_CHUNKS_IN_FLIGHT, PAGES_BYTES_MAX, RESERVED_BYTES_MAX, SHARE_DIVISOR,
    STORE_READS_MAX, TURN_BYTES_MAX, UNSENT_TIME_MAX,
};

/// The unit of fairness. Opening more connections gains an owner nothing.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Owner {
    /// All connections that have yet to finish their TLS handshake, or on an open port their first request.
    Arriving,
    /// All callers without a service's certificate, such as health probes.
    Anonymous,
    Service(ServiceName),
    /// On an open port everyone is `root`, so the connection is the only thing that tells callers apart.
    Connection(u64),
}

/// What the connections of one owner share. No account uses more than half of the threads of either kind, so
/// whatever one of them does, a thread is free for the next. The rest of its work waits in its own queue.
pub struct Account {
    pub owner: Owner,
    threads: Semaphore,
    store_reads: Arc<Semaphore>,
    chunks: Semaphore,
    /// Its shares of the subscriptions' memory, in bytes.
    pub pages: Arc<Semaphore>,
    pub copies: Arc<Semaphore>,
    /// Its connections over QUIC share one turn on the thread that sends for all.
    pub(crate) quic_turns: quorumline_transport::SendGroup,
    pub(super) turns: Turns,
    pub(super) reservations: Turns,
    /// For ranges that are being read, until their calls have taken them.
    pub results: Turns,
}

impl Account {
    pub(super) fn new(owner: Owner, threads: usize) -> Arc<Self> {
        let store_reads = Arc::new(Semaphore::new(STORE_READS_MAX / 2));
        let [pages, copies] =
            [PAGES_BYTES_MAX, COPIES_BYTES_MAX].map(|all| Arc::new(Semaphore::new(all / SHARE_DIVISOR)));
        Arc::new(Self {
            owner,
            threads: Semaphore::new(threads.div_ceil(2)),
            store_reads,
            chunks: Semaphore::new(OWNER_CHUNKS_IN_FLIGHT),
            quic_turns: Default::default(),
            pages,
            copies,
            turns: Turns::new(TURN_BYTES_MAX / 2),
            results: Turns::new(RESERVED_BYTES_MAX / SHARE_DIVISOR),
            reservations: Turns::lasting(RESERVED_BYTES_MAX / SHARE_DIVISOR, UNSENT_TIME_MAX),
        })
    }

    /// Waits until the account may use one more of the threads that read the store.
    pub async fn store_turn(&self) -> OwnedSemaphorePermit {
        self.store_reads.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Waits until the account's uploads may have one more chunk under way, which counts `weight` times.
    pub async fn chunk_turn(&self, weight: usize) -> SemaphorePermit<'_> {
        let weight = weight.min(OWNER_CHUNKS_IN_FLIGHT) as u32;
        self.chunks.acquire_many(weight).await.expect("the semaphore is never closed")
    }

    /// Waits until the account may use one more of the threads that serve requests.
    pub(super) async fn thread_turn(&self) -> SemaphorePermit<'_> {
        self.threads.acquire().await.expect("the semaphore is never closed")
    }
}

/// A fixed amount of something that cannot be taken back once it is given, such as places for waiting reads.
///
/// An owner gets more only while it holds less than is still free. So `n` greedy owners settle at
/// `capacity / (n + 1)` each, and as much again stays free for everyone else. Network switches share their
/// buffers by the same rule (Choudhury and Hahne, "Dynamic queue length thresholds").
#[derive(Clone)]
pub struct Pool(Arc<Mutex<Holdings>>);

struct Holdings {
    free: usize,
    /// What an owner may hold, in place of the rule above.
    share: Option<usize>,
    held: HashMap<Holder, usize>,
}

/// An owner in all, or for one author whose calls it passes on.
type Holder = (Owner, Option<ServiceName>);

fn holders(owner: &Owner, author: Option<&ServiceName>) -> impl Iterator<Item = Holder> {
    [None].into_iter().chain(author.cloned().map(Some)).map(|author| (owner.clone(), author))
}

/// Goes back to its pool when it is dropped.
pub struct Portion {
    pool: Arc<Mutex<Holdings>>,
    owner: Owner,
    author: Option<ServiceName>,
    amount: usize,
}

impl Pool {
    pub fn new(capacity: usize) -> Self {
        Self(Arc::new(Mutex::new(Holdings { free: capacity, share: None, held: HashMap::new() })))
    }

    /// An owner may hold `share`, however little that leaves free.
    pub fn with_fixed_share(capacity: usize, share: usize) -> Self {
        Self(Arc::new(Mutex::new(Holdings { free: capacity, share: Some(share), held: HashMap::new() })))
    }

    pub fn held_by(&self, owner: &Owner) -> usize {
        self.0.lock().held.get(&(owner.clone(), None)).copied().unwrap_or(0)
    }

    /// Fails with `BUSY`.
    pub fn take(&self, owner: &Owner, amount: usize) -> Result<Portion, Error> {
        self.take_for(owner, None, amount)
    }

    /// The same, for an owner that may be a follower. What it holds for this author counts twice, so no one author can use
    /// up its share.
    pub fn take_for(
        &self,
        owner: &Owner,
        author: Option<&ServiceName>,
        amount: usize,
    ) -> Result<Portion, Error> {
        let mut pool = self.0.lock();
        let held: usize = holders(owner, author).filter_map(|holder| pool.held.get(&holder)).sum();
        if amount > pool.free || held + amount > pool.share.unwrap_or(pool.free) {
            return Err(errors::busy(RETRY_AFTER_MIN));
        }
        pool.free -= amount;
        holders(owner, author).for_each(|holder| *pool.held.entry(holder).or_default() += amount);
        Ok(Portion { pool: self.0.clone(), owner: owner.clone(), author: author.cloned(), amount })
    }
}

impl Drop for Portion {
    fn drop(&mut self) {
        let mut pool = self.pool.lock();
        pool.free += self.amount;
        for holder in holders(&self.owner, self.author.as_ref()) {
            if let Some(held) = pool.held.get_mut(&holder) {
                *held -= self.amount;
                if *held == 0 {
                    pool.held.remove(&holder);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greedy_owners_get_equal_shares_of_a_pool_and_leave_one_more() {
        let (pool, mut portions) = (Pool::new(400), [(); 3].map(|()| Vec::new()));
        for id in (0..3).cycle().take(3000) {
            portions[id].extend(pool.take(&Owner::Connection(id as u64), 1));
        }
        assert_eq!(portions.each_ref().map(Vec::len), [100; 3]);
        assert!(pool.take(&Owner::Anonymous, 100).is_ok());
        drop(portions);
        assert!(pool.0.lock().held.is_empty() && pool.0.lock().free == 400);
    }

    #[test]
    fn one_author_leaves_a_part_of_its_followers_share_and_many_gain_it_no_more() {
        let (pool, follower) = (Pool::new(600), Owner::Connection(1));
        let take = |author: usize| {
            pool.take_for(&follower, ServiceName::parse(author.to_string().as_bytes()).as_ref(), 1).ok()
        };
        let greedy = Vec::from_iter((0..600).filter_map(|_| take(0)));
        let others = Vec::from_iter((1..600).filter_map(take));
        assert_eq!((greedy.len(), others.len()), (200, 100));
        drop((greedy, others));
        assert!(pool.0.lock().held.is_empty());
    }
}
