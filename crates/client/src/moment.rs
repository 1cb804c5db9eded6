//! Time for a lock's holder and for staleness, which must count the time for which its machine was suspended.
//!
//! The monotonic clock leaves that out, and so do timers. A [`Moment`] is therefore read on a second clock too, and has
//! come once either clock says so. That second clock also counts [pauses of a virtual machine](crate::pauses).

use std::{ops::Add, time::Duration};

use tokio::time::{Instant, sleep_until};

use crate::limits::LOCK_CHECK_INTERVAL;
use crate::pauses::clock_with_pauses;

#[derive(Clone, Copy)]
pub struct Moment {
    monotonic: Instant,
    with_suspensions: Duration,
}

impl Moment {
    pub fn now() -> Self {
        Self { monotonic: Instant::now(), with_suspensions: clock_with_suspensions() }
    }

    /// When it comes, unless the machine is suspended before that. `None` if it has come.
    pub fn ahead(self) -> Option<Instant> {
        // The clocks are read in the other order than above, so that without a suspension the result never varies.
        let left = self.with_suspensions.saturating_sub(clock_with_suspensions());
        let now = Instant::now();
        Some(self.monotonic.min(now + left)).filter(|time| now < *time)
    }

    /// How long ago it was, by the clock that says more.
    pub fn elapsed(self) -> Duration {
        self.monotonic.elapsed().max(clock_with_suspensions().saturating_sub(self.with_suspensions))
    }

    pub fn min(self, other: Self) -> Self {
        Self {
            monotonic: self.monotonic.min(other.monotonic),
            with_suspensions: self.with_suspensions.min(other.with_suspensions),
        }
    }

    pub async fn reached(self) {
        while let Some(time) = self.ahead() {
            sleep_until(time.min(Instant::now() + LOCK_CHECK_INTERVAL)).await;
        }
    }

    /// Runs `work` until this moment at most.
    pub async fn limit<T>(self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            result = work => Some(result),
            () = self.reached() => None,
        }
    }
}

impl Add<Duration> for Moment {
    type Output = Self;

    fn add(self, time: Duration) -> Self {
        Self { monotonic: self.monotonic + time, with_suspensions: self.with_suspensions + time }
    }
}

#[cfg(test)]
thread_local! {
    /// For how long a test takes its machine to have been suspended.
    pub static SUSPENDED: std::cell::Cell<Duration> = const { std::cell::Cell::new(Duration::ZERO) };
}

fn clock_with_suspensions() -> Duration {
    #[cfg(test)]
    return clock_with_pauses() + SUSPENDED.get();
    #[cfg(not(test))]
    clock_with_pauses()
}
