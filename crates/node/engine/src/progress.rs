//! Which transfer from peers is under way, a catch-up or a backfill, and how far it has come.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use quorumline_driver::{Inbox, Phase};
use quorumline_store as store;

#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub phase: Phase,
    pub so_far: store::Progress,
    pub started: Instant,
}

impl Progress {
    pub fn positions_left(&self) -> u64 {
        self.so_far.positions_total.saturating_sub(self.so_far.positions_done)
    }

    /// At the mean speed so far.
    pub fn time_left(&self) -> Option<Duration> {
        let (done, left) = (self.so_far.positions_done as f64, self.positions_left() as f64);
        Duration::try_from_secs_f64(self.started.elapsed().as_secs_f64() * left / done).ok()
    }
}

/// The replica runs one transfer at a time.
#[derive(Default)]
pub struct Transfers {
    pub inbox: Mutex<Inbox>,
    /// The inbox has something for the transfer.
    pub has_news: Condvar,
    progress: Mutex<Option<Progress>>,
}

impl Transfers {
    pub fn progress(&self) -> Option<Progress> {
        *self.progress.lock()
    }

    pub fn set_progress(&self, progress: Option<Progress>) {
        *self.progress.lock() = progress;
    }
}
