//! Slow syncs that hold up nothing but the thread that asked for them.
//!
//! While a FUSE sync is outstanding the kernel keeps that file or folder locked, so every write to it
//! waits too. A real disk has no such lock. A slow sync can therefore be served in slices: each ends
//! with `EINTR`, the kernel lets the waiting writes through, and the caller asks again.

use std::collections::HashMap;
use std::thread;
use std::time::{Duration, Instant};

use fuser::{Errno, FileHandle, ReplyEmpty};
use parking_lot::Mutex;

/// The longest that a write waits behind another thread's slow sync.
const SLICE: Duration = Duration::from_micros(300);

/// How a slow sync waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlowSync {
    /// In slices. For programs that repeat a sync after `EINTR`, as Rust's standard library does.
    Sliced,
    /// In one piece. For programs that do not, and that never write a file while they sync it, like etcd.
    Whole,
}

/// A sync covers the changes made before it began, however long it takes.
#[derive(Clone, Copy)]
struct Begun {
    changes: u64,
    until: Instant,
}

pub struct Syncs {
    slow_sync: SlowSync,
    delay: Mutex<Duration>,
    /// Sliced syncs, by open file and calling thread.
    begun: Mutex<HashMap<(FileHandle, u32), Begun>>,
}

impl Syncs {
    pub fn new(slow_sync: SlowSync) -> Syncs {
        Syncs { slow_sync, delay: Mutex::default(), begun: Mutex::default() }
    }

    pub fn set_delay(&self, delay: Duration) {
        *self.delay.lock() = delay;
    }

    /// Calls `finish` with the number of changes covered, once the delay has passed.
    pub fn serve(
        &self,
        caller: (FileHandle, u32),
        changes: u64,
        finish: impl FnOnce(u64) + Send + 'static,
        reply: ReplyEmpty,
    ) {
        let resumed = self.begun.lock().remove(&caller);
        let begun = resumed.unwrap_or_else(|| Begun { changes, until: Instant::now() + *self.delay.lock() });
        let left = begun.until.saturating_duration_since(Instant::now());
        let complete = move |reply: ReplyEmpty| {
            thread::sleep(left);
            finish(begun.changes);
            reply.ok();
        };
        match self.slow_sync {
            _ if left <= SLICE => complete(reply),
            SlowSync::Whole => drop(thread::spawn(move || complete(reply))),
            SlowSync::Sliced => {
                self.begun.lock().insert(caller, begun);
                thread::sleep(SLICE);
                reply.error(Errno::EINTR);
            }
        }
    }

    #[cfg(test)]
    pub fn is_busy(&self) -> bool {
        !self.begun.lock().is_empty()
    }

    /// The file was closed, so a sync that was under way will never be finished.
    pub fn abandon(&self, handle: FileHandle) {
        self.begun.lock().retain(|(open, _), _| *open != handle);
    }
}
