//! One service's counters.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use parking_lot::Mutex;
use quorumline_api::{Code, Error};
use tokio::sync::mpsc;

use super::audit::{Audit, RateLimit};
use super::kind::Kind;
use super::samples::{Sample, Samples};
use super::timer::{KeyStart, Slow, Timer};
use crate::limits::{AUDIT_TEXT_BYTES_MAX, SLOW_LINES, SLOW_LINES_OF_ALL, SLOW_REQUEST_TIME};

/// More than there are error codes.
const CODES: usize = 32;

pub struct Tally {
    pub name: Arc<str>,
    pub audit: Audit,
    counts: Counts<AtomicU64>,
    slow_lines: Mutex<RateLimit>,
    all: Arc<Outlets>,
}

/// What all tallies share.
pub(super) struct Outlets {
    pub samples: Samples,
    /// Writing a line can take milliseconds, which the thread that answers appends must not spend.
    pub slow: mpsc::Sender<Slow>,
    pub slow_lines: Mutex<RateLimit>,
}

#[derive(Clone, Default)]
pub struct Counts<T = u64> {
    /// In the order of [`Kind::NAMES`].
    pub requests: [T; Kind::NAMES.len()],
    /// By the number of the code.
    pub errors: [T; CODES],
    pub append_bytes: T,
    pub slow: T,
    pub connections_opened: T,
    pub connections: T,
    pub subscriptions: T,
}

/// Counts as an open connection or subscription until it is dropped.
pub struct Open(Arc<Tally>, fn(&Counts<AtomicU64>) -> &AtomicU64);

impl Tally {
    pub(super) fn new(name: &str, all: &Arc<Outlets>) -> Arc<Self> {
        Arc::new(Self {
            name: name.into(),
            audit: Audit::default(),
            counts: Counts::default(),
            slow_lines: Mutex::default(),
            all: all.clone(),
        })
    }

    /// `append_bytes` is the size of a request that writes, and otherwise 0.
    pub fn count_request(&self, kind: Kind, key: KeyStart, append_bytes: usize) -> Timer {
        let number = self.counts.requests[kind as usize].fetch_add(1, Relaxed);
        self.counts.append_bytes.fetch_add(append_bytes as u64, Relaxed);
        if kind != Kind::Follower {
            self.all.samples.offer(number, || Sample { key, written_bytes: append_bytes as u32 });
        }
        Timer { began: Instant::now(), kind, key }
    }

    /// The request has its answer, or `None` if its caller has left.
    pub fn handle_ended(&self, timer: &Timer, forwarded_for: &str, answer: Option<Result<(), &Error>>) {
        let ended = Instant::now();
        if ended < timer.began + SLOW_REQUEST_TIME || timer.kind == Kind::Follower {
            return;
        }
        self.counts.slow.fetch_add(1, Relaxed);
        let mut own_lines = self.slow_lines.lock();
        let Some(omitted) = own_lines.admit(ended, SLOW_LINES) else { return };
        if self.all.slow_lines.lock().admit(ended, SLOW_LINES_OF_ALL).is_none() {
            own_lines.omitted = omitted + 1;
            return;
        }
        let outcome =
            answer.map_or("abandoned", |it| it.map_or_else(|error| error.code().as_str_name(), |()| "done"));
        let forwarded_for = forwarded_for[..forwarded_for.floor_char_boundary(AUDIT_TEXT_BYTES_MAX)].into();
        let service = self.name.clone();
        _ = self.all.slow.try_send(Slow { timer: *timer, ended, service, forwarded_for, outcome, omitted });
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
            slow: load(&self.counts.slow),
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
        self.slow += other.slow;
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
