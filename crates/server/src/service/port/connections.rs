//! Bounds on how many connections there are and on the memory that their requests hold.
//!
//! A limit for each request bounds nothing, since requests are many, and a deadline would fail
//! honest clients on a slow network. So there is one budget for all, and nobody is disturbed until it
//! is spent. Then the connection that holds the most is closed, which is safe at any moment: its
//! client retries under the same IDs. When connections run out, one makes way that
//! has no identity, or else no open request.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::limits::REQUEST_OVERHEAD_BYTES;

pub struct Connections {
    count_max: usize,
    bytes_max: usize,
    /// By ID, so oldest first.
    open: Mutex<BTreeMap<u64, Arc<Connection>>>,
    last_id: AtomicU64,
    /// Includes what closed connections have yet to free.
    bytes: AtomicUsize,
}

pub struct Connection {
    pub id: u64,
    all: Arc<Connections>,
    bytes: AtomicUsize,
    used: AtomicBool,
    /// It has made a request that had a caller.
    known: AtomicBool,
    evicted: CancellationToken,
}

/// The memory of one request. A stream's buffers grow to its largest message each way and stay
/// that size, so that is what it is charged until it ends.
pub struct Meter {
    connection: Arc<Connection>,
    inbound: AtomicUsize,
    outbound: AtomicUsize,
}

impl Connections {
    pub fn new(count_max: usize, bytes_max: usize) -> Self {
        Self { count_max, bytes_max, open: Mutex::default(), last_id: 0.into(), bytes: 0.into() }
    }

    /// `None` if every connection is taken by a known caller with an open request.
    pub fn open(self: &Arc<Self>) -> Option<Arc<Connection>> {
        let mut open = self.open.lock();
        if open.len() >= self.count_max {
            let unknown = open.values().find(|connection| !connection.known.load(Relaxed));
            let idle = || open.values().find(|connection| connection.bytes.load(Relaxed) == 0);
            let victim = unknown.or_else(idle)?.id;
            open.remove(&victim)?.evicted.cancel();
        }
        let id = self.last_id.fetch_add(1, Relaxed) + 1;
        let evicted = CancellationToken::new();
        let connection = Arc::new(Connection {
            id,
            all: self.clone(),
            bytes: 0.into(),
            used: false.into(),
            known: false.into(),
            evicted,
        });
        open.insert(id, connection.clone());
        Some(connection)
    }

    fn shed(&self) {
        let mut open = self.open.lock();
        let bytes = |connection: &&Arc<Connection>| connection.bytes.load(Relaxed);
        while open.values().map(|connection| bytes(&connection)).sum::<usize>() > self.bytes_max {
            let largest = open.values().max_by_key(bytes).expect("some connection holds the bytes").clone();
            open.remove(&largest.id);
            largest.evicted.cancel();
        }
    }
}

impl Connection {
    pub fn start_request(self: &Arc<Self>, has_caller: bool) -> Meter {
        self.known.store(has_caller, Relaxed);
        self.used.store(true, Relaxed);
        self.charge(REQUEST_OVERHEAD_BYTES);
        Meter { connection: self.clone(), inbound: 0.into(), outbound: 0.into() }
    }

    pub fn was_used(&self) -> bool {
        self.used.load(Relaxed)
    }

    pub async fn evicted(&self) {
        self.evicted.cancelled().await;
    }

    pub fn close(&self) {
        self.all.open.lock().remove(&self.id);
    }

    fn charge(&self, bytes: usize) {
        self.bytes.fetch_add(bytes, Relaxed);
        if self.all.bytes.fetch_add(bytes, Relaxed) + bytes > self.all.bytes_max {
            self.all.shed();
        }
    }
}

impl Meter {
    /// This much of one message has arrived.
    pub fn handle_inbound(&self, bytes: usize) {
        self.raise(&self.inbound, bytes);
    }

    /// This much is waiting to be sent.
    pub fn handle_outbound(&self, bytes: usize) {
        self.raise(&self.outbound, bytes);
    }

    fn raise(&self, highest: &AtomicUsize, bytes: usize) {
        let before = highest.fetch_max(bytes, Relaxed);
        if bytes > before {
            self.connection.charge(bytes - before);
        }
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        let bytes = REQUEST_OVERHEAD_BYTES + *self.inbound.get_mut() + *self.outbound.get_mut();
        self.connection.bytes.fetch_sub(bytes, Relaxed);
        self.connection.all.bytes.fetch_sub(bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_connection_that_holds_the_most_pays_for_a_spent_budget() {
        let all = Arc::new(Connections::new(10, 1 << 20));
        let (hog, modest) = (all.open().unwrap(), all.open().unwrap());
        let (hoard, request) = (hog.start_request(true), modest.start_request(true));
        hoard.handle_outbound(900 << 10);
        request.handle_inbound(200 << 10);
        request.handle_inbound(300 << 10);
        assert!(hog.evicted.is_cancelled() && !modest.evicted.is_cancelled());
        drop((hoard, request));
        assert_eq!(all.bytes.load(Relaxed), 0);
    }

    #[test]
    fn strangers_make_way_first_and_busy_callers_never() {
        let all = Arc::new(Connections::new(4, 1 << 20));
        let [busy, idle, silent, anonymous] = [(); 4].map(|()| all.open().unwrap());
        let mut requests = vec![busy.start_request(true), anonymous.start_request(false)];
        drop(idle.start_request(true));
        for victim in [silent, anonymous, idle] {
            requests.push(all.open().unwrap().start_request(true));
            assert!(victim.evicted.is_cancelled());
        }
        assert!(all.open().is_none() && !busy.evicted.is_cancelled());
    }
}
