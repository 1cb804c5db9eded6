//! Deadlines on the system's monotonic clock, and an alarm that works even on a stopped process.

use std::{io, time::Duration};

use nix::{
    sys::{
        signal::{SigEvent, SigevNotify, Signal},
        timer::{Expiration, Timer, TimerSetTimeFlags},
    },
    time::{ClockId, clock_gettime},
};
use tokio::{
    signal::unix::{SignalKind, signal},
    time::Instant,
};

/// Once its time has come the alarm repeats this often, in case the process is stopped again.
const REPEAT: Duration = Duration::from_millis(10);

/// A kernel timer that sends this process SIGCONT. No process can refuse SIGSTOP, but it can arrange to be
/// resumed in time to kill the command.
pub struct Alarm(Timer);

impl Alarm {
    pub fn at(time: Duration) -> io::Result<Self> {
        // Linux does not repeat a timer whose signal is ignored. The handler stays when the stream is dropped.
        drop(signal(SignalKind::from_raw(Signal::SIGCONT as i32))?);
        let event = SigEvent::new(SigevNotify::SigevSignal { signal: Signal::SIGCONT, si_value: 0 });
        let mut alarm = Self(Timer::new(ClockId::CLOCK_MONOTONIC, event)?);
        alarm.move_to(time)?;
        Ok(alarm)
    }

    pub fn move_to(&mut self, time: Duration) -> io::Result<()> {
        let expiration = Expiration::IntervalDelayed(time.into(), REPEAT.into());
        Ok(self.0.set(expiration, TimerSetTimeFlags::TFD_TIMER_ABSTIME)?)
    }
}

pub fn system_clock() -> Duration {
    clock_gettime(ClockId::CLOCK_MONOTONIC).expect("the monotonic clock exists").into()
}

/// The system's clock is read first, so a pause between the two readings makes the result earlier.
pub fn on_system_clock(time: Instant) -> Duration {
    system_clock() + time.saturating_duration_since(Instant::now())
}
