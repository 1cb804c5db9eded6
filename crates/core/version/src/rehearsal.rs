//! A made-up next release, so that upgrades are tested before there is a real one to upgrade to.
//!
//! It supports one more cluster version, [`NEXT`], which changes the messages between replicas, the WAL's records, the
//! layout of commands and the store's manifest. Without the `rehearsal` feature nothing can play it, and the compiler
//! removes every branch on [`is_next`].

use crate::number::ClusterVersion;

pub const NEXT: ClusterVersion = ClusterVersion(ClusterVersion::NEWEST.0 + 1);

/// The field that [`NEXT`] adds to messages, records and commands. Decoders insist on it.
pub const MARKER: u8 = 0x4e;

/// Whether to use the made-up formats.
pub const fn is_next(version: ClusterVersion) -> bool {
    cfg!(feature = "rehearsal") && version.0 == NEXT.0
}

#[cfg(not(feature = "rehearsal"))]
pub(crate) fn is_playing_next() -> bool {
    false
}

#[cfg(feature = "rehearsal")]
pub(crate) use switch::is_playing_next;
#[cfg(feature = "rehearsal")]
pub use switch::{Playing, play_next_in_this_process};

#[cfg(feature = "rehearsal")]
mod switch {
    use std::cell::Cell;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    static IN_PROCESS: AtomicBool = AtomicBool::new(false);
    thread_local!(static IN_THREAD: Cell<bool> = const { Cell::new(false) });

    pub(crate) fn is_playing_next() -> bool {
        IN_THREAD.get() || IN_PROCESS.load(Relaxed)
    }

    /// Makes this process the next release. Call it first in `main`.
    pub fn play_next_in_this_process() {
        IN_PROCESS.store(true, Relaxed);
    }

    /// Decides which release this thread is, until it is dropped. The simulator runs replicas of both on one thread.
    #[must_use]
    pub struct Playing {
        was_next: bool,
    }

    impl Playing {
        pub fn next_if(is_next: bool) -> Self {
            Self { was_next: IN_THREAD.replace(is_next) }
        }
    }

    impl Drop for Playing {
        fn drop(&mut self) {
            IN_THREAD.set(self.was_next);
        }
    }
}
