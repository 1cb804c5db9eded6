//! The clock by which staleness is measured.

use std::fs;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use nix::time::ClockId;
use quorumline_follower::Uptime;
use xxhash_rust::xxh3::xxh3_64;

/// Our wall clock counts from so long before 1970. Time zero is then long ago even on a machine that boots without the date.
const BEFORE_1970: Duration = Duration::from_secs(20 * 365 * 24 * 60 * 60);

/// The wall clock as it stood at the start, plus the time since, suspensions of the machine included. So it cannot be set
/// while we run.
#[derive(Clone, Copy)]
pub struct Clock {
    began: Duration,
    began_at: Duration,
    boot: Option<u64>,
}

impl Clock {
    pub fn start() -> Self {
        let id = fs::read("/proc/sys/kernel/random/boot_id").ok().filter(|id| !id.is_empty());
        // A container may have an uptime of its own.
        let offsets = fs::read("/proc/self/timens_offsets").unwrap_or_default();
        Self { began: since_boot(), began_at: wall(), boot: id.map(|id| xxh3_64(&[id, offsets].concat())) }
    }

    /// The machine's uptime, or `None` if boots cannot be told apart.
    pub fn uptime(self) -> Option<Uptime> {
        self.boot.map(|boot| Uptime { boot, elapsed: since_boot() })
    }

    /// The time at this uptime of the machine. For an age that must never be understated, pass one that counts pauses too.
    pub fn at(self, uptime: Duration) -> Duration {
        self.began_at + (uptime - self.began)
    }

    pub fn now(self) -> Duration {
        self.at(since_boot())
    }
}

/// The time by a [`Clock`] that starts with the first call.
pub fn steady() -> Duration {
    static CLOCK: LazyLock<Clock> = LazyLock::new(Clock::start);
    CLOCK.now()
}

pub fn wall() -> Duration {
    BEFORE_1970 + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Unlike `Instant`, it runs on while the machine is suspended.
pub fn since_boot() -> Duration {
    ClockId::CLOCK_BOOTTIME.now().expect("the boot clock exists").into()
}

/// The processor time that the calling thread has used.
pub fn thread_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().expect("every thread has this clock").into()
}
