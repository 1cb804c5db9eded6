//! One service's counters.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use quorumline_api::{Code, Error};

use super::audit::Audit;

/// More than there are error codes.
const CODES: usize = 32;

/// What a request asks for, by whichever API it came.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Append,
    Txn,
    /// A change of a lease or a lock.
    Lease,
    /// A compaction, a purge, a rollback, a stream's retention, or a call that runs the cluster.
    Maintenance,
    Get,
    /// A listing, or a transaction that only reads.
    Range,
    /// A page of the log, of a key's history, of leases or of streams.
    Read,
    Subscribe,
    /// A follower's barriers and reports.
    Follower,
}

impl Kind {
    pub const NAMES: [&str; 9] =
        ["append", "txn", "lease", "maintenance", "get", "range", "read", "subscribe", "follower"];
}

pub struct Tally {
    pub name: Arc<str>,
    pub audit: Audit,
    counts: Counts<AtomicU64>,
}

#[derive(Clone, Default)]
pub struct Counts<T = u64> {
    /// In the order of [`Kind::NAMES`].
    pub requests: [T; Kind::NAMES.len()],
    /// By the number of the code.
    pub errors: [T; CODES],
    pub append_bytes: T,
    pub connections_opened: T,
    pub connections: T,
    pub subscriptions: T,
}

/// Counts as an open connection or subscription until it is dropped.
pub struct Open(Arc<Tally>, fn(&Counts<AtomicU64>) -> &AtomicU64);

impl Tally {
    pub(super) fn new(name: &str) -> Arc<Self> {
        Arc::new(Self { name: name.into(), audit: Audit::default(), counts: Counts::default() })
    }

    /// `append_bytes` is the size of a request that writes, and otherwise 0.
    pub fn count_request(&self, kind: Kind, append_bytes: usize) {
        self.counts.requests[kind as usize].fetch_add(1, Relaxed);
        self.counts.append_bytes.fetch_add(append_bytes as u64, Relaxed);
    }

    pub fn count_error(&self, error: &Error) {
        self.counts.errors[error.code() as usize].fetch_add(1, Relaxed);
    }

    pub fn count_connection(self: &Arc<Self>) -> Open {
        self.counts.connections_opened.fetch_add(1, Relaxed);
        self.open(|counts| &counts.connections)
    }

    pub fn count_subscription(self: &Arc<Self>) -> Open {
        self.open(|counts| &counts.subscriptions)
    }

    fn open(self: &Arc<Self>, level: fn(&Counts<AtomicU64>) -> &AtomicU64) -> Open {
        level(&self.counts).fetch_add(1, Relaxed);
        Open(self.clone(), level)
    }

    pub(super) fn counts(&self) -> Counts {
        let load = |count: &AtomicU64| count.load(Relaxed);
        Counts {
            requests: self.counts.requests.each_ref().map(load),
            errors: self.counts.errors.each_ref().map(load),
            append_bytes: load(&self.counts.append_bytes),
            connections_opened: load(&self.counts.connections_opened),
            connections: load(&self.counts.connections),
            subscriptions: load(&self.counts.subscriptions),
        }
    }
}

impl Drop for Open {
    fn drop(&mut self) {
        self.1(&self.0.counts).fetch_sub(1, Relaxed);
    }
}

impl Counts {
    pub fn errors_by_code(&self) -> impl Iterator<Item = (Code, u64)> {
        (0..).zip(self.errors).filter_map(|(number, count)| Some((Code::try_from(number).ok()?, count)))
    }

    pub(super) fn add(&mut self, other: &Self) {
        self.requests.iter_mut().zip(other.requests).for_each(|(sum, count)| *sum += count);
        self.errors.iter_mut().zip(other.errors).for_each(|(sum, count)| *sum += count);
        self.append_bytes += other.append_bytes;
        self.connections_opened += other.connections_opened;
        self.connections += other.connections;
        self.subscriptions += other.subscriptions;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_code_and_kind_has_a_counter() {
        assert!((CODES as i32..1000).all(|number| Code::try_from(number).is_err()));
        assert_eq!(Kind::NAMES[Kind::Follower as usize..], ["follower"]);
    }
}
