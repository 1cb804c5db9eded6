//! Notices a disk that has hung. Such a disk gives no error, and the rest of the process runs on.

use std::fs::{File, FileTimes};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;

use crate::limits::DISK_CALL_AGE_MAX;

/// Clones share the calls.
#[derive(Clone, Default)]
pub struct DiskCalls(Arc<Mutex<Calls>>);

#[derive(Default)]
struct Calls {
    /// When each call that is under way began, oldest first. Each has a thread, so they are few.
    open: Vec<Instant>,
    longest: Duration,
}

impl DiskCalls {
    /// Runs a call that a read or a vote waits for.
    pub fn watch<T>(&self, call: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        self.0.lock().open.push(began);
        let result = call();
        let took = began.elapsed();
        let Calls { open, longest } = &mut *self.0.lock();
        open.iter().position(|other| *other == began).map(|index| open.remove(index));
        *longest = took.max(*longest);
        result
    }

    /// Makes a call to this folder's disk, so that a hang is noticed though nobody reads or writes. A sync with nothing to write may
    /// never reach the disk, and a folder's time of access needs no space.
    ///
    /// Only a failed sync is an error, since the next may succeed although what this one covered is lost. Descriptors can
    /// run out on a sound disk.
    pub fn probe(&self, folder: &Path) -> io::Result<()> {
        self.watch(|| {
            let Ok(folder) = File::open(folder) else { return Ok(()) };
            _ = folder.set_times(FileTimes::new().set_accessed(SystemTime::now()));
            folder.sync_all().map_err(quorumline_disk::failed_sync)
        })
    }

    /// The longest call since this was last asked, whether or not it has ended.
    pub fn take_longest(&self) -> Duration {
        let Calls { open, longest } = &mut *self.0.lock();
        std::mem::take(longest).max(open.first().map(Instant::elapsed).unwrap_or_default())
    }

    /// Of the calls that are under way.
    pub fn oldest_age(&self) -> Duration {
        self.0.lock().open.first().map(Instant::elapsed).unwrap_or_default()
    }

    pub fn obstacle(&self) -> Option<&'static str> {
        self.obstacle_at(Instant::now())
    }

    pub fn obstacle_at(&self, now: Instant) -> Option<&'static str> {
        let oldest = *self.0.lock().open.first()?;
        (now > oldest + DISK_CALL_AGE_MAX).then_some("its disk does not answer")
    }
}
