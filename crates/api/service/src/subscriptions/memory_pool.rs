//! The memory of subscriptions, for which they wait their turn.
//!
//! | what | is counted | a subscriber waits |
//! |---|---|---|
//! | a page that is read from the store | before it is read, and once for all who share it | for its owner's share, and for the total |
//! | what a response copies, and all of its JSON | before it is built | the same, from a second allowance |
//! | a page of the tail | once, while the tail or an unsent response has it | never |
//!
//! The totals shrink with the port's allowance when the process is short of memory: each byte then takes several permits.
//!
//! A subscriber that waits for a page holds no other page or response, so there is no deadlock. But a client that does
//! not read would hold its memory for ever. So while memory is short, a connection with a long-unsent response is
//! closed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use quorumline_port::limits::{
    CHUNK_OVERHEAD_BYTES, COPIES_BYTES_MAX, HOUSEKEEPING_INTERVAL, PAGES_BYTES_MAX, SHARE_DIVISOR,
    UNSENT_TIME_MAX,
};
use quorumline_port::{Caller, Charge, Turn};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};
use tracing::debug;

use crate::subscriptions::limits::{
    PINNED_BYTES_MAX, SLICE_BYTES_MIN, SMALL_RESPONSE_BYTES_MAX, TAIL_BYTES_MAX,
};

pub struct MemoryPool {
    pages: Arc<Semaphore>,
    copies: Arc<Semaphore>,
    tail_bytes: Arc<AtomicUsize>,
    unsent: Mutex<Unsent>,
    has_unsent: Notify,
}

/// The responses that hold more than their connection is charged for, oldest first.
#[derive(Default)]
struct Unsent {
    responses: BTreeMap<u64, Response>,
    last_number: u64,
}

struct Response {
    caller: Caller,
    since: Instant,
    /// The size of the tail's pages that the response keeps alive.
    tail_bytes: usize,
}

/// Memory from the owner's share and from the total. It goes back when this is dropped.
pub struct Grant {
    /// Of the share, which has one for each byte, and of the total.
    permits: Option<[OwnedSemaphorePermit; 2]>,
    _excess: Option<Charge>,
    /// An owner that reconnects finds the same account while this lasts.
    _account: Arc<quorumline_port::Account>,
}

/// Counts a page of the tail until it is dropped.
pub struct TailShare(Arc<AtomicUsize>, usize);

/// Lets a response be built, and must be kept until all of it has been sent.
pub struct Receipt {
    caller: Caller,
    copies: Grant,
    _turn: Option<[Turn; 3]>,
    listed: Option<(Arc<MemoryPool>, u64)>,
}

struct Paid<T> {
    data: T,
    _receipt: Arc<Receipt>,
}

impl MemoryPool {
    pub fn new() -> Arc<MemoryPool> {
        let [pages, copies] =
            [PAGES_BYTES_MAX, COPIES_BYTES_MAX].map(|bytes| Arc::new(Semaphore::new(bytes)));
        Arc::new(MemoryPool {
            pages,
            copies,
            tail_bytes: Arc::default(),
            unsent: Mutex::default(),
            has_unsent: Notify::new(),
        })
    }

    pub async fn for_page(&self, caller: &Caller, bytes: usize) -> Grant {
        Grant::take(caller, [&caller.account.pages, &self.pages], PAGES_BYTES_MAX, bytes).await
    }

    pub fn count_tail(&self, bytes: usize) -> TailShare {
        self.tail_bytes.fetch_add(bytes, Relaxed);
        TailShare(self.tail_bytes.clone(), bytes)
    }

    /// Waits until a response of `bytes` may be sent, of which `copied_bytes` are its own. A small one never waits.
    pub async fn for_response(&self, caller: &Caller, bytes: usize, copied_bytes: usize) -> Receipt {
        let _turn =
            if bytes >= SLICE_BYTES_MIN { Some(Box::pin(caller.send_turn(bytes)).await) } else { None };
        let copies = match copied_bytes {
            ..SMALL_RESPONSE_BYTES_MAX => Grant::none(caller),
            bytes => {
                Grant::take(caller, [&caller.account.copies, &self.copies], COPIES_BYTES_MAX, bytes).await
            }
        };
        Receipt { caller: caller.clone(), copies, _turn, listed: None }
    }

    /// Never returns.
    pub async fn run(&self) {
        loop {
            if self.unsent.lock().responses.is_empty() {
                self.has_unsent.notified().await;
            }
            sleep(HOUSEKEEPING_INTERVAL).await;
            for caller in self.stalled(Instant::now()) {
                debug!(service = %caller.service, "closing the connection of a subscriber that does not read");
                caller.hang_up();
            }
        }
    }

    fn stalled(&self, now: Instant) -> Vec<Caller> {
        // A semaphore hands all its permits to its first waiter, so none is available while anyone waits.
        let is_used_up =
            |semaphores: [&Semaphore; 2]| semaphores.iter().any(|it| it.available_permits() == 0);
        let (unsent, mut stalled) = (self.unsent.lock(), Vec::new());
        let scarcity = unsent.responses.values().next().map_or(1, |oldest| oldest.caller.scarcity());
        let mut excess =
            self.tail_bytes.load(Relaxed).saturating_sub(2 * TAIL_BYTES_MAX + PINNED_BYTES_MAX / scarcity);
        for Response { caller, since, tail_bytes } in unsent.responses.values() {
            let is_overdue = now >= *since + UNSENT_TIME_MAX;
            if !is_overdue && excess == 0 {
                break;
            }
            let is_awaited = || {
                is_used_up([&self.pages, &self.copies])
                    || is_used_up([&caller.account.pages, &caller.account.copies])
            };
            if excess > 0 && *tail_bytes > 0 || is_overdue && is_awaited() {
                excess = excess.saturating_sub(*tail_bytes);
                stalled.push(caller.clone());
            }
        }
        stalled
    }
}

impl Grant {
    fn none(caller: &Caller) -> Grant {
        Grant { permits: None, _excess: None, _account: caller.account.clone() }
    }

    async fn take(
        caller: &Caller,
        [share, total]: [&Arc<Semaphore>; 2],
        total_bytes: usize,
        bytes: usize,
    ) -> Grant {
        let take = async |from: &Arc<Semaphore>, permits: usize| {
            from.clone().acquire_many_owned(permits as u32).await.expect("the semaphore is never closed")
        };
        let bytes = bytes.min(total_bytes / SHARE_DIVISOR);
        let permits =
            [take(share, bytes).await, take(total, total_bytes.min(bytes * caller.scarcity())).await];
        Grant { permits: Some(permits), ..Grant::none(caller) }
    }

    /// Now that the size is known, gives back what is not needed, or charges the connection for what is missing.
    pub fn settle(&mut self, caller: &Caller, bytes: usize) {
        let granted = self.permits.as_ref().map_or(0, |[share, _]| share.num_permits());
        for permit in self.permits.iter_mut().flatten() {
            drop(permit.split(permit.num_permits() * granted.saturating_sub(bytes) / granted));
        }
        self._excess = (bytes > granted).then(|| caller.charge(bytes - granted));
    }
}

impl Drop for TailShare {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

impl Receipt {
    /// Registers the response with the memory pool, if it has a grant or its subscriber holds any page.
    pub fn list(&mut self, memory_pool: &Arc<MemoryPool>, tail_bytes: usize, holds_pages: bool) {
        if holds_pages || self.copies.permits.is_some() {
            let mut unsent = memory_pool.unsent.lock();
            unsent.last_number += 1;
            let number = unsent.last_number;
            unsent
                .responses
                .insert(number, Response { caller: self.caller.clone(), since: Instant::now(), tail_bytes });
            self.listed = Some((memory_pool.clone(), number));
            memory_pool.has_unsent.notify_one();
        }
    }

    /// The response has been built, in `pieces` with so many bytes of its own.
    pub fn settle(mut self, bytes: usize, pieces: usize) -> Arc<Receipt> {
        self.copies.settle(&self.caller, bytes + pieces * CHUNK_OVERHEAD_BYTES);
        Arc::new(self)
    }

    /// A piece of the response, which keeps the receipt until the socket has taken it.
    pub fn cover(self: &Arc<Self>, data: impl AsRef<[u8]> + Send + 'static) -> Bytes {
        Bytes::from_owner(Paid { data, _receipt: self.clone() })
    }
}

impl Drop for Receipt {
    fn drop(&mut self) {
        if let Some((memory_pool, number)) = &self.listed {
            // It is dropped outside the lock.
            let _response = memory_pool.unsent.lock().responses.remove(number);
        }
    }
}

impl<T: AsRef<[u8]>> AsRef<[u8]> for Paid<T> {
    fn as_ref(&self) -> &[u8] {
        self.data.as_ref()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const SHARE_BYTES: usize = COPIES_BYTES_MAX / SHARE_DIVISOR;

    async fn send(
        memory_pool: &Arc<MemoryPool>,
        caller: &Caller,
        copied_bytes: usize,
        tail_bytes: usize,
    ) -> Receipt {
        let mut receipt = memory_pool.for_response(caller, 0, copied_bytes).await;
        receipt.list(memory_pool, tail_bytes, tail_bytes > 0);
        receipt
    }

    #[tokio::test]
    async fn an_owner_that_has_used_its_share_waits_and_holds_up_no_other() {
        let (memory_pool, greedy, honest) = (MemoryPool::new(), Caller::alone(), Caller::alone());
        let unsent = send(&memory_pool, &greedy, SHARE_BYTES, 0).await;
        let mut next = Box::pin(send(&memory_pool, &greedy, SHARE_BYTES, 0));
        assert!((&mut next).now_or_never().is_none());
        assert!(send(&memory_pool, &greedy, 100, 0).now_or_never().is_some(), "a small response never waits");
        assert!(send(&memory_pool, &honest, SHARE_BYTES, 0).now_or_never().is_some());
        drop(unsent);
        assert!(next.now_or_never().is_some());
    }

    #[tokio::test]
    async fn an_unread_response_costs_its_connection_only_if_it_is_old_and_its_memory_is_wanted() {
        let (memory_pool, greedy, slow) = (MemoryPool::new(), Caller::alone(), Caller::alone());
        let _unsent = [
            send(&memory_pool, &slow, SHARE_BYTES / 2, 0).await,
            send(&memory_pool, &greedy, SHARE_BYTES / 2, 0).await,
        ];
        let later = Instant::now() + UNSENT_TIME_MAX;
        assert!(memory_pool.stalled(later).is_empty());
        let mut next = Box::pin(send(&memory_pool, &greedy, SHARE_BYTES, 0));
        assert!((&mut next).now_or_never().is_none() && memory_pool.stalled(Instant::now()).is_empty());
        assert!(
            matches!(&memory_pool.stalled(later)[..], [only] if Arc::ptr_eq(&only.account, &greedy.account))
        );
    }

    #[tokio::test]
    async fn the_oldest_responses_give_way_once_they_keep_too_much_of_the_tail_alive() {
        let (memory_pool, old, new) = (MemoryPool::new(), Caller::alone(), Caller::alone());
        let bytes = TAIL_BYTES_MAX + PINNED_BYTES_MAX / 2;
        let _unsent = [send(&memory_pool, &old, 0, bytes).await, send(&memory_pool, &new, 0, bytes).await];
        let _pages = [bytes; 2].map(|bytes| memory_pool.count_tail(bytes));
        assert!(memory_pool.stalled(Instant::now()).is_empty());
        let _more = memory_pool.count_tail(1);
        assert!(
            matches!(&memory_pool.stalled(Instant::now())[..], [only] if Arc::ptr_eq(&only.account, &old.account))
        );
    }
}
