//! A clock that counts the pauses of a virtual machine.
//!
//! Some hypervisors stop the guest's boot clock during a pause, and its wall clock is then set forward. So each step forward
//! of the wall clock counts as time that has passed. A step for another reason only overstates an age, which is safe.

use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;

/// Anything less may be the clocks' rounding.
const STEP_MIN: Duration = Duration::from_millis(1);
/// The wall clock counts from so long before 1970, so that it exceeds the uptime on a machine that boots without the date.
const BEFORE_1970: Duration = Duration::from_secs(20 * 365 * 24 * 60 * 60);

static STEPS: Mutex<Steps> = Mutex::new(Steps { booted_at: None, total: Duration::ZERO });

/// The machine's uptime, plus the wall clock's steps forward since the first call. It is for ages that must never be understated.
pub fn clock_with_pauses() -> Duration {
    STEPS.lock().read(boot_clock, wall_clock)
}

/// The steps that [`clock_with_pauses`] has counted so far.
pub fn counted_steps() -> Duration {
    STEPS.lock().total
}

/// How far the wall clock has been set forward against the boot clock.
struct Steps {
    /// The latest that the machine can have booted, by the wall clock as it last stood.
    booted_at: Option<Duration>,
    total: Duration,
}

impl Steps {
    fn read(&mut self, boot: impl Fn() -> Duration, wall: impl Fn() -> Duration) -> Duration {
        // Reading two clocks takes time, so it gives only bounds for when the machine booted.
        let (before, wall, after) = (boot(), wall(), boot());
        let (earliest, latest) = (wall.saturating_sub(after), wall.saturating_sub(before));
        let known = self.booted_at.unwrap_or(latest);
        if earliest > known + STEP_MIN {
            self.total += latest - known;
            self.booted_at = Some(latest);
        } else {
            self.booted_at = Some(known.min(latest));
        }
        after + self.total
    }
}

fn wall_clock() -> Duration {
    BEFORE_1970 + UNIX_EPOCH.elapsed().unwrap_or_default()
}

#[cfg(target_os = "linux")]
fn boot_clock() -> Duration {
    nix::time::ClockId::CLOCK_BOOTTIME.now().expect("the boot clock exists").into()
}

/// This may leave out suspensions, which then show as steps of the wall clock.
#[cfg(not(target_os = "linux"))]
fn boot_clock() -> Duration {
    static START: std::sync::LazyLock<std::time::Instant> = std::sync::LazyLock::new(std::time::Instant::now);
    START.elapsed()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_step_forward_counts_once_and_no_step_back_does() {
        let mut steps = Steps { booted_at: None, total: Duration::ZERO };
        let seconds = Duration::from_secs;
        for (boot, wall, expected) in [(5, 1005, 5), (6, 1066, 66), (7, 1067, 67), (8, 508, 68), (9, 519, 79)]
        {
            assert_eq!(steps.read(|| seconds(boot), || seconds(wall)), seconds(expected));
        }
    }
}
