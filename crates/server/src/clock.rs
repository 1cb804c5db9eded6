//! The clock by which staleness is measured.

use std::time::{Duration, SystemTime};

use nix::time::ClockId;

/// The wall clock as it stood at the start, plus the time since, suspensions of the machine included. So only the length of a
/// restart is ever measured by a clock that can be set.
#[derive(Clone, Copy)]
pub struct Clock {
    began: Duration,
    began_at: Duration,
}

impl Clock {
    pub fn start() -> Self {
        Self { began: since_boot(), began_at: wall() }
    }

    pub fn now(self) -> Duration {
        self.began_at + (since_boot() - self.began)
    }
}

pub fn wall() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Unlike `Instant`, it runs on while the machine is suspended.
pub fn since_boot() -> Duration {
    ClockId::CLOCK_BOOTTIME.now().expect("the boot clock exists").into()
}
