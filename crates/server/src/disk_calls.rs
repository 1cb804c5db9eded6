//! Notices a disk that has hung. Such a disk gives no error, and the rest of the process runs on.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;

use crate::limits::DISK_CALL_AGE_MAX;

/// When each call that is under way began, oldest first. Each has a thread, so they are few. Clones share them.
#[derive(Clone, Default)]
pub struct DiskCalls(Arc<Mutex<Vec<Instant>>>);

impl DiskCalls {
    /// Runs a call that a read or a vote waits for.
    pub fn watch<T>(&self, call: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        self.0.lock().push(began);
        let result = call();
        let mut calls = self.0.lock();
        calls.iter().position(|other| *other == began).map(|index| calls.remove(index));
        result
    }

    pub fn obstacle(&self) -> Option<&'static str> {
        self.obstacle_at(Instant::now())
    }

    pub fn obstacle_at(&self, now: Instant) -> Option<&'static str> {
        let oldest = *self.0.lock().first()?;
        (now > oldest + DISK_CALL_AGE_MAX).then_some("its disk does not answer")
    }
}
