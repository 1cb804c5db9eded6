//! One run of a replica's program, seen from outside.

use std::fs::File;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rustix::io::Errno;
use rustix::process::{PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use super::brake::Brake;
use crate::disk::Gate;
use crate::{host, processors};

/// Begins the line that the lab puts in a log before each run.
pub const START_MARK: &str = "--- the lab runs";

/// Killed and reaped when dropped.
pub struct Process {
    child: Child,
    pub brake: Brake,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub cpu_s: f64,
    pub peak_rss_mib: f64,
}

impl Process {
    pub fn start(command: &Command, gate: Option<&Gate>, log: &Path) -> Result<Process> {
        let mut log = File::options().create(true).append(true).open(log)?;
        writeln!(log, "{START_MARK} {command:?}")?;
        let mut tethered = host::tethered(command);
        tethered.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = match gate {
            Some(gate) => gate.behind(move || tethered.spawn()),
            None => tethered.spawn(),
        };
        let child = child.with_context(|| format!("cannot run {command:?}"))?;
        Ok(Process { brake: Brake::of(&child).context("cannot get a handle on a process")?, child })
    }

    fn signal(&mut self, signal: Signal) {
        // Once reaped, its number may belong to someone else.
        if self.exit_status().is_none() {
            let _ = kill(Pid::from_raw(self.child.id() as i32), signal);
        }
    }

    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// Returns once the process has gone and its files are closed.
    pub async fn end(mut self, signal: Signal) -> ExitStatus {
        self.signal(signal);
        self.brake.set_paused(false);
        loop {
            match self.exit_status() {
                Some(status) => return status,
                None => tokio::time::sleep(Duration::from_millis(2)).await,
            }
        }
    }

    /// Returns once the process has stopped or ended.
    pub async fn freeze(&mut self) {
        self.brake.set_paused(true);
        while self.exit_status().is_none() && !self.is_stopped() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    /// Stops the process and takes a copy of each of its sockets. While the copies are open the kernel closes
    /// none of its connections and refuses no new one, so nobody can tell when the process is killed.
    pub async fn seize_sockets(&mut self) -> Result<Vec<OwnedFd>> {
        // Until it has stopped, it could accept a connection of which we would hold no copy.
        self.freeze().await;
        if self.exit_status().is_some() {
            return Ok(Vec::new());
        }
        let process = pidfd_open(rustix::process::Pid::from_child(&self.child), PidfdFlags::empty())?;
        let mut sockets = Vec::new();
        for file in std::fs::read_dir(format!("/proc/{}/fd", self.child.id()))?.flatten() {
            if std::fs::read_link(file.path())
                .is_ok_and(|target| target.to_string_lossy().starts_with("socket:"))
            {
                let number = file.file_name().to_string_lossy().parse()?;
                match pidfd_getfd(&process, number, PidfdGetfdFlags::empty()) {
                    Err(Errno::BADF) => {} // Another of its threads has only just closed it.
                    copy => sockets.push(copy.context(
                        "cannot copy a replica's sockets for a power loss: allow `pidfd_getfd`, \
                         which in a container takes the capability SYS_PTRACE",
                    )?),
                }
            }
        }
        Ok(sockets)
    }

    fn is_stopped(&self) -> bool {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.child.id()));
        status.is_ok_and(|status| status.contains("State:\tT"))
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    pub fn usage(&self) -> Option<Usage> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.id())).ok()?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
        let peak_kib: f64 = peak.split_whitespace().next()?.parse().ok()?;
        Some(Usage { cpu_s: processors::process_s(self.id())?, peak_rss_mib: peak_kib / 1024.0 })
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
