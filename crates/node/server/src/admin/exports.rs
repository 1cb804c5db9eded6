//! Sends what a thread exports to its client, no faster than the client takes it.
//!
//! An export holds one of a few turns, and keeps deleted files open. So its thread checks, also while the client reads nothing,
//! whether it should end.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorumline_api::{Code, Error};
use quorumline_port::Caller;
use quorumline_service::Service;
use quorumline_state::{Level, ServiceName};
use quorumline_store::Export;
use tokio::sync::mpsc::{self, error::TrySendError};
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;

use crate::limits::{BACKUP_POLL_INTERVAL, EXPORT_STALLED_AFTER};

pub type Parts<T> = ReceiverStream<Result<T, Status>>;

/// The exports of one kind that are under way.
#[derive(Clone)]
pub struct Exports {
    service: Arc<Service>,
    turns: Arc<Turns>,
}

pub struct Outlet<T> {
    pub sender: mpsc::Sender<Result<T, Status>>,
    service: Arc<Service>,
    caller: Caller,
    turn: Arc<Turn>,
}

struct Turns {
    max: usize,
    /// Oldest first.
    held: Mutex<Vec<Weak<Turn>>>,
}

struct Turn {
    service: ServiceName,
    /// Since when the client has had no room for the next part.
    full_since: Mutex<Option<Instant>>,
    is_lost: AtomicBool,
}

impl Exports {
    pub fn new(service: Arc<Service>, max: usize) -> Self {
        Self { service, turns: Arc::new(Turns { max, held: Mutex::default() }) }
    }

    /// Runs `work` on a thread. So many of its parts may wait for the client.
    pub fn start<T: Send + 'static>(
        &self,
        caller: &Caller,
        queued_max: usize,
        work: impl FnOnce(&Outlet<T>) -> Result<(), Error> + Send + 'static,
    ) -> Result<Parts<T>, Error> {
        let busy = || Error::new(Code::Busy, "this replica is taking other backups: use another replica");
        let turn = self.turns.take(&caller.service).ok_or_else(busy)?;
        let (sender, receiver) = mpsc::channel(queued_max + 1);
        // An error must not wait for the client either.
        let last = sender.clone().try_reserve_owned().expect("the channel is empty");
        let outlet = Outlet { sender, service: self.service.clone(), caller: caller.clone(), turn };
        tokio::task::spawn_blocking(move || {
            let ended = work(&outlet);
            drop(outlet);
            ended.map_err(|error| last.send(Err(error.into())))
        });
        Ok(ReceiverStream::new(receiver))
    }
}

impl<T> Outlet<T> {
    /// Fails if the export should end.
    pub fn check(&self) -> io::Result<()> {
        let allowed = self.service.access.check(&self.caller, Level::Backup, "");
        allowed.map_err(|error| io::Error::other(error.message))?;
        match self.turn.is_lost.load(Relaxed) {
            true => Err(io::Error::other("another backup needed its turn; take it again")),
            false => Ok(()),
        }
    }

    pub fn send(&self, part: T) -> io::Result<()> {
        self.send_while(part, || Ok(()))
    }

    /// Sends a part of the store. Once a later purge is written, the client may pause for no longer than `patience`.
    pub fn send_exported(&self, export: &Export, patience: Duration, part: T) -> io::Result<()> {
        self.send_while(part, || {
            if export.is_in_the_way() {
                Err(io::Error::other("it kept deleted data on a disk that is nearly full; take it again"))
            } else if self.turn.paused_for() > patience && export.is_before_a_purge() {
                Err(io::Error::other("it stood still, and kept files from before a purge; take it again"))
            } else {
                Ok(())
            }
        })
    }

    fn send_while(&self, part: T, may_go_on: impl Fn() -> io::Result<()>) -> io::Result<()> {
        loop {
            self.check().and_then(|()| may_go_on())?;
            match self.sender.try_reserve() {
                Ok(permit) => break permit.send(Ok(part)),
                Err(TrySendError::Closed(())) => return Err(io::Error::other("the client left")),
                Err(TrySendError::Full(())) => {
                    _ = self.turn.full_since.lock().get_or_insert_with(Instant::now)
                }
            }
            std::thread::sleep(BACKUP_POLL_INTERVAL);
        }
        *self.turn.full_since.lock() = None;
        Ok(())
    }
}

impl Turn {
    fn paused_for(&self) -> Duration {
        self.full_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }
}

impl Turns {
    /// If none is free, it takes that of a stalled export, or else the newest of a service that would still have as many.
    fn take(&self, service: &ServiceName) -> Option<Arc<Turn>> {
        let mut table = self.held.lock();
        table.retain(|turn| turn.upgrade().is_some_and(|turn| !turn.is_lost.load(Relaxed)));
        let held = Vec::from_iter(table.iter().filter_map(Weak::upgrade));
        if held.len() >= self.max {
            let count = |service: &ServiceName| held.iter().filter(|turn| turn.service == *service).count();
            let stalled = held.iter().find(|turn| turn.paused_for() > EXPORT_STALLED_AFTER);
            let surplus = held.iter().rfind(|turn| count(&turn.service) > count(service) + 1);
            stalled.or(surplus)?.is_lost.store(true, Relaxed);
        }
        let turn =
            Arc::new(Turn { service: service.clone(), full_since: None.into(), is_lost: false.into() });
        table.push(Arc::downgrade(&turn));
        Some(turn)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_is_taken_from_a_service_that_has_all_or_from_a_stalled_export() {
        let turns = Turns { max: 2, held: Mutex::default() };
        let take = |service: &str| turns.take(&ServiceName::parse(service.as_bytes()).unwrap());
        let [first, second] = [take("job"), take("job")].map(Option::unwrap);
        assert!(take("job").is_none());
        let root = take("root").unwrap();
        assert_eq!([&first, &second].map(|it| it.is_lost.load(Relaxed)), [false, true]);
        assert!(["job", "root", "third"].into_iter().all(|service| take(service).is_none()));

        *root.full_since.lock() = Instant::now().checked_sub(2 * EXPORT_STALLED_AFTER);
        let third = take("third").unwrap();
        assert_eq!([&first, &root].map(|it| it.is_lost.load(Relaxed)), [false, true]);
        drop(third);
        assert!(take("job").is_some());
    }
}
