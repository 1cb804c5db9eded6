//! `lock`: runs a command only while we hold a lock.
//!
//! The command must not outlive the lock even if this process is killed or stopped, so there are two of us.
//! This process holds the lock, and after each renewal writes the new deadline to a pipe. Its child, the
//! [`watchdog`], starts the command, and kills it when the deadline passes or the pipe closes. If it is the
//! watchdog that is killed, this process kills the command.
//!
//! Either process is enough, whatever has stopped it: each has an [`Alarm`] that resumes it at the deadline, and
//! neither writes any output while the command lives. The watchdog is in a session of its own, so a signal to
//! our process group or from our terminal cannot kill both. If both are killed all the same, the [`sweeper`] is left.

mod alarm;
mod processes;
mod sweeper;
pub mod watchdog;

use std::{
    ffi::OsString,
    io::{self, IsTerminal, Write},
    process::ExitStatus,
    time::Duration,
};

use anyhow::Context;
use clap::Args;
use nix::sys::signal::Signal;
use quorumline_client::{Client, Error, Lock, limits::LOCK_WARNING_SHARE};
use tokio::time::{Instant, timeout_at};

use self::{
    alarm::{Alarm, deadline_of},
    processes::{Descendants, Signals},
    watchdog::Watchdog,
};
use super::{
    Target,
    exit::{Exited, Interrupted, LockLost},
    lease::{HELD_BACK, explain_refusal},
    parse,
};

#[derive(Args)]
pub struct LockCommand {
    #[arg(value_parser = parse::key)]
    key: String,
    /// What others see as the key's value, such as the holder's name
    #[arg(long, default_value = "", hide_default_value = true)]
    value: String,
    /// How long the lock lasts without a renewal, and so how long others wait if this machine dies
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    ttl: Duration,
    /// Exit with code 4 if the lock is not free within this time; 0s tries once [default: wait for ever]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    wait: Option<Duration>,
    /// The program and its arguments
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
    #[command(flatten)]
    target: Target,
}

impl LockCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.target.connect().await?;
        // If we were started to ignore this signal, the kernel would discard how our children end.
        let _children = Signals::catch(&[Signal::SIGCHLD])?;
        let descendants = Descendants::adopt()?;
        let mut signals =
            Signals::catch(&[Signal::SIGINT, Signal::SIGTERM, Signal::SIGHUP, Signal::SIGQUIT])?;
        let lock = tokio::select! {
            biased;
            signal = signals.next() => return Err(Interrupted(signal).into()),
            taken = self.take(&client) => taken.map_err(explain_refusal)?,
        };
        let mut alarm = Alarm::at(deadline_of(&lock)?)?;
        let ended = self.supervise(&lock, &mut alarm, signals).await;
        descendants.kill_all()?;
        drop(alarm);

        // The command is dead, so a revoked lease need not reserve the key any longer.
        let release_by = match lock.valid_until() {
            Err(Error::LeaseGone) => Some(Instant::now() + self.ttl / 10),
            valid_until => valid_until.ok(),
        };
        if let Some(release_by) = release_by
            && !matches!(timeout_at(release_by, lock.unlock()).await, Ok(Ok(())))
        {
            let _ =
                writeln!(io::stderr(), "warning: the lock could not be released; it will run out by itself");
        }
        match ended?.code().context("the command was killed, because its watchdog process had been")? {
            0 => Ok(()),
            code => Err(Exited(code as u8).into()),
        }
    }

    async fn take(&self, client: &Client) -> Result<Lock, Error> {
        let taken = match client.try_lock(&self.key, self.value.clone(), self.ttl).await {
            Err(taken @ Error::ConditionFailed { .. }) if self.wait != Some(Duration::ZERO) => taken,
            result => return result,
        };
        match taken.is_lease_held_back() {
            true => eprintln!("waiting for the lock {:?}: {HELD_BACK}", self.key),
            false => eprintln!("waiting for the lock {:?}, which is taken", self.key),
        }
        match client
            .lock_within(&self.key, self.value.clone(), self.ttl, self.wait.unwrap_or(Duration::MAX))
            .await
        {
            // Only the first refusal says what holds the key.
            Err(Error::ConditionFailed { .. }) if !taken.is_lease_held_back() => Err(taken),
            result => result,
        }
    }

    /// Returns how the watchdog ended.
    async fn supervise(
        &self,
        lock: &Lock,
        alarm: &mut Alarm,
        mut signals: Signals,
    ) -> anyhow::Result<ExitStatus> {
        let mut valid_until = lock.valid_until().map_err(LockLost)?;
        let grace = self.ttl.mul_f64(LOCK_WARNING_SHARE);
        let mut watchdog = Watchdog::spawn(&self.command, lock, deadline_of(lock)?, grace)?;
        loop {
            tokio::select! {
                status = watchdog.wait() => return Ok(status?),
                renewed = lock.renewed_beyond(valid_until) => {
                    valid_until = renewed.map_err(LockLost)?;
                    let deadline = deadline_of(lock)?;
                    watchdog.extend(deadline);
                    alarm.move_to(deadline)?;
                }
                signal = signals.next() => {
                    // A terminal sends these two to the command as well as to us.
                    if !(matches!(signal, Signal::SIGINT | Signal::SIGQUIT) && io::stdin().is_terminal()) {
                        watchdog.forward(signal);
                    }
                }
            }
        }
    }
}
