//! Deadlines on the system's boot clock, which counts suspensions, and an alarm that works even on a stopped process.

use std::{io, time::Duration};

use nix::{
    sys::{
        signal::{SigEvent, SigevNotify, Signal},
        timer::{Expiration, Timer, TimerSetTimeFlags},
    },
    time::{ClockId, clock_gettime},
};
use quorumline_client::Lock;
use tokio::{
    signal::unix::{SignalKind, signal},
    time::Instant,
};

use crate::client::exit::LockLost;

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
        let mut alarm = Self(Timer::new(ClockId::CLOCK_BOOTTIME, event)?);
        alarm.move_to(time)?;
        Ok(alarm)
    }

    pub fn move_to(&mut self, time: Duration) -> io::Result<()> {
        let expiration = Expiration::IntervalDelayed(time.into(), REPEAT.into());
        Ok(self.0.set(expiration, TimerSetTimeFlags::TFD_TIMER_ABSTIME)?)
    }
}

pub fn system_clock() -> Duration {
    clock_gettime(ClockId::CLOCK_BOOTTIME).expect("the boot clock exists").into()
}

/// The lock's deadline on the system's clock. That is read first, so a pause or a suspension between the
/// readings makes the result earlier.
pub fn deadline_of(lock: &Lock) -> Result<Duration, LockLost> {
    let now = system_clock();
    Ok(now + lock.valid_until().map_err(LockLost)?.saturating_duration_since(Instant::now()))
}
