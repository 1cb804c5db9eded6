//! Sleeping to a tenth of a millisecond. Tokio's timer rounds up to whole ones, which would make every
//! relayed round trip about 2 ms longer than the scenario says.

use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::time::{Duration, Instant};

use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// One task's timer in the kernel. It stays set when a wait is cancelled, which saves a system call for every
/// deadline that merely moves later.
#[derive(Default)]
pub struct Timer {
    /// Opened at the first wait.
    file: Option<AsyncFd<File>>,
    set_for: Option<Instant>,
    last_rang: Option<Instant>,
    interval_min: Duration,
}

struct File(TimerFd);

impl AsRawFd for File {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_fd().as_raw_fd()
    }
}

impl Timer {
    /// A timer that rings at most this often.
    pub fn at_most_every(interval_min: Duration) -> Timer {
        Timer { interval_min, ..Timer::default() }
    }

    /// Waits until `time`, or until an earlier time for which the timer is still set.
    pub async fn wait(&mut self, time: Instant) {
        let time = self.last_rang.map_or(time, |rang| time.max(rang + self.interval_min));
        // With no file to spare, the wait is only less exact, and the report's lateness shows that.
        if self.wait_in_the_kernel(time).await.is_err() {
            tokio::time::sleep_until(time.into()).await;
        }
        (self.set_for, self.last_rang) = (None, Some(Instant::now()));
    }

    async fn wait_in_the_kernel(&mut self, time: Instant) -> std::io::Result<()> {
        let left = time.saturating_duration_since(Instant::now());
        if left.is_zero() {
            return Ok(());
        }
        let file = match &mut self.file {
            Some(file) => file,
            None => {
                let file = File(TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_CLOEXEC)?);
                #[allow(
                    deprecated,
                    reason = "it is sound for a type that owns its descriptor, as `File` does"
                )]
                self.file.insert(AsyncFd::with_interest(file, Interest::READABLE)?)
            }
        };
        let time = match self.set_for.filter(|set_for| *set_for <= time) {
            Some(set_for) => set_for,
            None => {
                file.get_ref().0.set(Expiration::OneShot(left.into()), TimerSetTimeFlags::empty())?;
                *self.set_for.insert(time)
            }
        };
        // Setting the timer clears its count, and each expiry is a new edge for epoll. So the file is never read.
        while Instant::now() < time {
            file.readable().await?.clear_ready();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn it_rings_again_and_again_and_never_early_even_after_cancelled_waits() {
        let mut timer = Timer::default();
        for micros in (0..2000).step_by(20) {
            let far = timer.wait(Instant::now() + Duration::from_secs(3600));
            assert!(futures::FutureExt::now_or_never(far).is_none());
            let time = Instant::now() + Duration::from_micros(micros);
            timer.wait(time).await;
            assert!(Instant::now() >= time);
        }
    }
}
