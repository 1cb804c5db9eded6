//! The clock by which staleness is measured.

use std::fs;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use nix::time::ClockId;
use parking_lot::Mutex;
use quorumline_follower::Uptime;
use xxhash_rust::xxh3::xxh3_64;

/// Our wall clock counts from so long before 1970. Time zero is then long ago even on a machine that boots without the date.
const BEFORE_1970: Duration = Duration::from_secs(20 * 365 * 24 * 60 * 60);

/// Anything less may be the clocks' rounding.
const STEP_MIN: Duration = Duration::from_millis(1);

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

    /// A virtual machine's boot clock may stand still while it is paused, and its wall clock is then set forward. So this
    /// also counts each such step. It is for ages that must never be understated.
    pub fn now_with_pauses(self) -> Duration {
        static STEPS: Mutex<Steps> = Mutex::new(Steps { booted_at: None, total: Duration::ZERO });
        let mut steps = STEPS.lock();
        let (before, wall, after) = (since_boot(), wall(), since_boot());
        steps.handle_reading(wall.saturating_sub(after), wall.saturating_sub(before));
        self.began_at + (after - self.began) + steps.total
    }

    pub fn now(self) -> Duration {
        self.began_at + (since_boot() - self.began)
    }
}

/// How far the wall clock has been set forward against the boot clock.
struct Steps {
    /// The latest that the machine can have booted, by the wall clock as it last stood.
    booted_at: Option<Duration>,
    total: Duration,
}

impl Steps {
    /// Reading two clocks takes time, so it gives only bounds for when the machine booted.
    fn handle_reading(&mut self, earliest: Duration, latest: Duration) {
        let known = self.booted_at.unwrap_or(latest);
        if earliest > known + STEP_MIN {
            self.total += latest - known;
            self.booted_at = Some(latest);
        } else {
            self.booted_at = Some(known.min(latest));
        }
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
