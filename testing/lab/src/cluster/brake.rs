//! Stops and continues a process: for a pause, or to hold it to a [`Quota`]. Unlike a cgroup, this needs no root.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::time::{ClockId, clock_getcpuclockid};
use parking_lot::Mutex;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use crate::host;
use crate::quota::Quota;

/// How often a limited process's clock is read. Whatever it overspends meanwhile is taken from the next period.
const READING_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Clone)]
pub struct Brake(Arc<Inner>);

struct Inner {
    /// Unlike the process's number, it never comes to name another.
    process: OwnedFd,
    clock: ClockId,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_paused: bool,
    cores: Option<f64>,
    is_over_quota: bool,
    /// Counts the changes of `cores`. Each limit has a thread, which ends at the next change.
    changes: u64,
}

impl Brake {
    pub fn of(process: &std::process::Child) -> Result<Brake> {
        let clock = clock_getcpuclockid(nix::unistd::Pid::from_raw(process.id() as i32))?;
        let process = pidfd_open(Pid::from_child(process), PidfdFlags::empty())?;
        Ok(Brake(Arc::new(Inner { process, clock, state: Mutex::default() })))
    }

    pub fn set_paused(&self, is_paused: bool) {
        self.change(&mut self.0.state.lock(), |state| state.is_paused = is_paused);
    }

    pub fn set_limit(&self, cores: Option<f64>) -> Result<()> {
        let mut state = self.0.state.lock();
        if state.cores == cores {
            return Ok(());
        }
        self.change(&mut state, |it| {
            (it.cores, it.is_over_quota, it.changes) = (cores, false, it.changes + 1)
        });
        let Some(cores) = cores else { return Ok(()) };
        let (brake, change) = (self.clone(), state.changes);
        host::spawn_punctual("brake", move || _ = brake.enforce(cores, change))
            .map(drop)
            .context("cannot limit a replica")
    }

    /// Runs until the limit changes, or the process has gone and its clock with it.
    fn enforce(&self, cores: f64, change: u64) -> nix::Result<()> {
        let (start, mut quota) = (Instant::now(), Quota::new(Duration::ZERO, cores));
        let mut used = Duration::from(self.0.clock.now()?);
        loop {
            let before = std::mem::replace(&mut used, self.0.clock.now()?.into());
            let stopped_until = quota.charge(start.elapsed(), used.saturating_sub(before));
            let mut state = self.0.state.lock();
            if state.changes != change {
                return Ok(());
            }
            self.change(&mut state, |state| state.is_over_quota = stopped_until.is_some());
            drop(state);
            std::thread::sleep(
                stopped_until.map_or(READING_INTERVAL, |at| at.saturating_sub(start.elapsed())),
            );
        }
    }

    fn change(&self, state: &mut State, change: impl FnOnce(&mut State)) {
        let was_stopped = state.is_paused || state.is_over_quota;
        change(state);
        if was_stopped != (state.is_paused || state.is_over_quota) {
            // This fails only if the process has gone.
            let _ = pidfd_send_signal(&self.0.process, if was_stopped { Signal::CONT } else { Signal::STOP });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_process_gets_no_more_than_its_share_and_nothing_while_it_is_paused() {
        let mut busy = std::process::Command::new("sh").args(["-c", "while :; do :; done"]).spawn().unwrap();
        let brake = Brake::of(&busy).unwrap();
        let used = || Duration::from(brake.0.clock.now().unwrap());
        let (before, start) = (used(), Instant::now());
        brake.set_limit(Some(0.1)).unwrap();
        while used() < before + Duration::from_millis(300) {
            std::thread::sleep(READING_INTERVAL);
        }
        let limited_for = start.elapsed();
        brake.set_paused(true);
        let before = used();
        std::thread::sleep(Duration::from_secs(1));
        let used_in_pause = used() - before;
        busy.kill().and_then(|()| busy.wait()).unwrap();
        assert!(limited_for > Duration::from_secs(2), "{limited_for:?}");
        assert!(used_in_pause < Duration::from_millis(30), "{used_in_pause:?}");
    }
}
