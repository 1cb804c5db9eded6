//! How the engine's threads stop: all together, and for the first reason given.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use quorumline_setup::failure::Failure;
use tokio_util::sync::CancellationToken;

#[derive(Default)]
pub struct Halt {
    is_raised: AtomicBool,
    failure: Mutex<Option<Failure>>,
    for_threads: Condvar,
    for_tasks: CancellationToken,
}

/// Ends one thread's [`Halt::sleep_until`] early. A ring is remembered until then.
#[derive(Default)]
pub struct Bell(AtomicBool);

impl Halt {
    pub fn raise(&self, failure: Option<Failure>) {
        let mut first = self.failure.lock();
        *first = first.take().or(failure);
        self.is_raised.store(true, Relaxed);
        self.for_threads.notify_all();
        self.for_tasks.cancel();
    }

    pub fn is_raised(&self) -> bool {
        self.is_raised.load(Relaxed)
    }

    pub async fn raised(&self) {
        self.for_tasks.cancelled().await;
    }

    /// Sleeps, and says whether to go on.
    pub fn sleep(&self, duration: Duration) -> bool {
        self.for_threads.wait_while_for(&mut self.failure.lock(), |_| !self.is_raised(), duration);
        !self.is_raised()
    }

    /// Like [`Self::sleep`], unless the bell rings first.
    pub fn sleep_until(&self, bell: &Bell, duration: Duration) -> bool {
        let is_quiet = |_: &mut _| !self.is_raised() && !bell.0.swap(false, Relaxed);
        self.for_threads.wait_while_for(&mut self.failure.lock(), is_quiet, duration);
        !self.is_raised()
    }

    pub fn ring(&self, bell: &Bell) {
        if !bell.0.swap(true, Relaxed) {
            let _sleepers = self.failure.lock();
            self.for_threads.notify_all();
        }
    }

    pub fn take_failure(&self) -> Option<Failure> {
        self.failure.lock().take()
    }
}
