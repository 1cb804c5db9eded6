//! The process that stands between `lock` and its command, and the pipe by which `lock` instructs it.
//!
//! It does nothing but watch the time, the pipe and the command. Deadlines are readings of the system's
//! boot clock, so a message that waits in the pipe does not make them later.

use std::{
    ffi::OsString,
    io::{PipeWriter, Write},
    os::{fd::AsRawFd, unix::process::CommandExt},
    process::{Command, ExitStatus},
    time::Duration,
};

use anyhow::Context;
use clap::Args;
use nix::{
    fcntl::{FcntlArg, FdFlag, OFlag, fcntl},
    sys::{
        prctl::set_pdeathsig,
        signal::{SigSet, Signal, kill},
    },
    unistd::{Pid, close, getpid, getppid, getsid, setsid},
};
use quorumline_client::{Error, Lock};
use rustix::process::{WaitOptions, wait};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    net::unix::pipe,
    signal::unix::{SignalKind, signal},
    time::timeout,
};

use super::{
    alarm::{Alarm, system_clock},
    processes::{Descendants, Signals},
    sweeper::Sweeper,
};
use crate::client::exit::{Exited, LockLost};

/// This program, even if its file has been replaced since it started.
const OURSELVES: &str = "/proc/self/exe";

/// One line of JSON in the pipe.
#[derive(Serialize, Deserialize)]
enum Message {
    Deadline(Duration),
    Signal(i32),
}

/// The end that `lock` holds.
pub struct Watchdog {
    process: tokio::process::Child,
    pipe: PipeWriter,
}

impl Watchdog {
    /// The command gets SIGTERM `grace` before the deadline, and SIGKILL at the deadline.
    pub fn spawn(
        command: &[OsString],
        lock: &Lock,
        deadline: Duration,
        grace: Duration,
    ) -> anyhow::Result<Self> {
        let (inherited, pipe) = std::io::pipe()?;
        fcntl(&inherited, FcntlArg::F_SETFD(FdFlag::empty()))?;
        fcntl(&pipe, FcntlArg::F_SETFL(OFlag::O_NONBLOCK))?;
        let numbers = [inherited.as_raw_fd() as u128, deadline.as_nanos(), grace.as_nanos()];
        let mut watchdog = tokio::process::Command::new(OURSELVES);
        watchdog.arg0("quorumline").arg("lock-watchdog").args(numbers.map(|number| number.to_string()));
        watchdog.arg("--").args(command).env("QUORUMLINE_LOCK_TOKEN", lock.lease().token.to_string());
        watchdog.env("QUORUMLINE_LOCK_FENCE", lock.fence());
        Ok(Self { process: watchdog.spawn().context("cannot start the watchdog process")?, pipe })
    }

    pub fn extend(&mut self, deadline: Duration) {
        self.send(Message::Deadline(deadline));
    }

    pub fn forward(&mut self, signal: Signal) {
        self.send(Message::Signal(signal as i32));
    }

    pub async fn wait(&mut self) -> std::io::Result<ExitStatus> {
        self.process.wait().await
    }

    /// A message that is not delivered can only end the command sooner.
    fn send(&mut self, message: Message) {
        let _ = self.pipe.write_all(format!("{}\n", serde_json::json!(message)).as_bytes());
    }
}

#[derive(Args)]
pub struct WatchdogCommand {
    pipe: i32,
    deadline_ns: u64,
    grace_ns: u64,
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

impl WatchdogCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        let descendants = Descendants::adopt()?;
        let mut alarm = Alarm::at(Duration::from_nanos(self.deadline_ns.saturating_sub(self.grace_ns)))?;
        let pipe = pipe::OpenOptions::new().open_receiver(format!("/proc/self/fd/{}", self.pipe))?;
        close(self.pipe)?;
        let _sweeper = Sweeper::start();
        let ended = self.watch(pipe, &mut alarm).await;
        descendants.kill_all()?;
        drop(alarm);
        match ended? {
            0 => Ok(()),
            code => Err(Exited(code).into()),
        }
    }

    /// Returns the command's exit code, or an error if it must be killed.
    async fn watch(&self, pipe: pipe::Receiver, alarm: &mut Alarm) -> anyhow::Result<u8> {
        use Signal::*;
        let mut messages = BufReader::new(pipe).lines();
        let mut signals = Signals::catch(&[SIGCHLD])?;
        let mut alarms = signal(SignalKind::from_raw(SIGCONT as i32))?;
        let (mut deadline, grace) =
            (Duration::from_nanos(self.deadline_ns), Duration::from_nanos(self.grace_ns));
        let lost = || LockLost(Error::LeaseInDoubt).into();
        let mut command = Command::new(OURSELVES);
        command.args(["lock-exec", &getpid().to_string(), "--"]).args(&self.command);
        let child = Pid::from_raw(command.spawn()?.id() as i32);
        // A signal to every process of a service, or to all of one name, must not end both `lock` and us.
        // This process has one thread, and the command has kept the mask that we were started with.
        let mut blocked = SigSet::all();
        [SIGCHLD, SIGCONT].into_iter().for_each(|signal| blocked.remove(signal));
        blocked.thread_set_mask()?;
        if system_clock() + grace >= deadline {
            return Err(lost());
        }
        // The command stays in the process group of `lock`, where it can use the terminal. It starts once we have left.
        setsid().context("the watchdog cannot start a session of its own")?;

        let mut is_terminating = false;
        loop {
            let wake_at = if is_terminating { deadline } else { deadline - grace };
            tokio::select! {
                biased;
                line = messages.next_line() => {
                    match serde_json::from_str(&line?.context("the command was killed, because `lock` has ended")?)? {
                        Message::Deadline(later) if !is_terminating => {
                            deadline = later;
                            alarm.move_to(deadline - grace)?;
                        }
                        Message::Deadline(_) => {}
                        Message::Signal(signal) => drop(kill(child, Signal::try_from(signal)?)),
                    }
                }
                _ = signals.next() => if let Some(code) = reap(child) {
                    return if is_terminating { Err(lost()) } else { Ok(code) };
                },
                () = until(wake_at, &mut alarms) => {
                    if std::mem::replace(&mut is_terminating, true) {
                        return Err(lost());
                    }
                    let _ = kill(child, SIGTERM);
                }
            }
        }
    }
}

/// Becomes the command, after asking the kernel to kill it when the watchdog dies. That covers the case in
/// which `lock` and its watchdog are killed together.
#[derive(Args)]
pub struct ExecCommand {
    watchdog: i32,
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

impl ExecCommand {
    pub fn run(self) -> anyhow::Result<()> {
        set_pdeathsig(Signal::SIGKILL)?;
        anyhow::ensure!(getppid().as_raw() == self.watchdog, "the watchdog has already ended");
        // While the watchdog is in our session, one signal could kill it together with `lock`.
        while getsid(Some(Pid::from_raw(self.watchdog)))? == getsid(None)? {
            std::thread::sleep(Duration::from_millis(1));
        }
        let error = Command::new(&self.command[0]).args(&self.command[1..]).exec();
        eprintln!("error: cannot run {:?}: {error}", self.command[0]);
        Err(Exited(if error.kind() == std::io::ErrorKind::NotFound { 127 } else { 126 }).into())
    }
}

/// Collects every child that has ended, adopted ones too. Returns `child`'s exit code as a shell would.
fn reap(child: Pid) -> Option<u8> {
    loop {
        // `nix` would reap a child that a real-time signal has killed, and then return only an error.
        let (pid, status) = wait(WaitOptions::NOHANG).ok()??;
        if pid.as_raw_nonzero().get() == child.as_raw() {
            let code = status.exit_status().or(status.terminating_signal().map(|signal| 128 + signal));
            return code.map(|code| code as u8);
        }
    }
}

/// A timer does not count the time for which the machine is suspended, but the alarm does.
async fn until(time: Duration, alarms: &mut tokio::signal::unix::Signal) {
    while let Some(left) = time.checked_sub(system_clock()) {
        let _ = timeout(left, alarms.recv()).await;
    }
}
