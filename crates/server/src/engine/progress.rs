//! Which transfer from peers is under way, a catch-up or a backfill, and how far it has come.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use quorumline_storage::store;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Fetching the keyed state. The replica votes and takes appends, but answers only stale reads.
    State,
    /// Fetching the older part of the retained log, while it serves.
    Log,
}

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

/// One transfer runs at a time, and a catch-up comes before a backfill.
#[derive(Default)]
pub struct Transfers {
    turn: Mutex<()>,
    is_wanted: AtomicBool,
    /// The consensus has given up on the catch-up that it asked for.
    pub is_abandoned: AtomicBool,
    progress: Mutex<Option<Progress>>,
}

impl Transfers {
    /// Takes the turn, asking whoever has it to give it up.
    pub fn preempt(&self) -> MutexGuard<'_, ()> {
        self.is_wanted.store(true, SeqCst);
        let turn = self.turn.lock();
        self.is_wanted.store(false, SeqCst);
        turn
    }

    /// Takes the turn if nobody has it. The holder must watch [`Self::is_wanted`].
    pub fn try_turn(&self) -> Option<MutexGuard<'_, ()>> {
        self.turn.try_lock()
    }

    pub fn is_wanted(&self) -> bool {
        self.is_wanted.load(SeqCst)
    }

    pub fn progress(&self) -> Option<Progress> {
        *self.progress.lock()
    }

    pub fn set_progress(&self, progress: Option<Progress>) {
        *self.progress.lock() = progress;
    }
}
