//! One site's replica through all its runs: which faults hold it, and what it has used.
//!
//! Faults overlap, so each is a hold that is counted. The replica runs when none is left.

use std::net::{SocketAddr, TcpListener};
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;

use super::process::{Process, START_MARK, Usage};
use crate::disk::Gate;
use crate::processors::Threads;

/// A lost host takes its disk with it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lost {
    Nothing,
    Disk,
    Host,
}

pub struct Replica {
    pub kills: usize,
    pub pauses: usize,
    /// What its faults limit it to.
    cores: Option<f64>,
    /// Since it last ran.
    pub lost: Lost,
    power_losses: usize,
    /// Held open while the power is off, so that the kernel sends no reset and no ICMP error in its name.
    silent_sockets: Vec<OwnedFd>,
    process: Option<Process>,
    pub log: PathBuf,
    earlier_runs: Usage,
    this_run: Usage,
    /// Of all its runs, as of the last call to [`Self::usage`].
    pub threads: Threads,
}

impl Replica {
    pub fn new(log: PathBuf) -> Replica {
        let nothing = Usage::default();
        Replica {
            kills: 0,
            pauses: 0,
            cores: None,
            lost: Lost::Nothing,
            power_losses: 0,
            silent_sockets: Vec::new(),
            process: None,
            log,
            earlier_runs: nothing,
            this_run: nothing,
            threads: Threads::default(),
        }
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some() && self.pauses == 0
    }

    pub fn has_crashed(&self) -> bool {
        self.process.is_none() && self.kills == 0
    }

    pub fn start(&mut self, command: &Command, gate: Option<&Gate>) -> Result<()> {
        self.process = Some(Process::start(command, gate, &self.log)?);
        self.match_pauses();
        self.limit(self.cores)
    }

    /// Holds this run and later ones to so many cores.
    pub fn limit(&mut self, cores: Option<f64>) -> Result<()> {
        self.cores = cores;
        self.process.as_ref().map_or(Ok(()), |process| process.brake.set_limit(cores))
    }

    /// Stops or continues the process, as `pauses` says.
    pub fn match_pauses(&mut self) {
        self.process.as_ref().inspect(|process| process.brake.set_paused(self.pauses > 0));
    }

    /// Stops the process, until [`Self::match_pauses`].
    pub async fn freeze(&mut self) {
        if let Some(process) = &mut self.process {
            process.freeze().await;
        }
    }

    pub async fn kill(&mut self) {
        if let Some(process) = self.take_process() {
            process.end(Signal::SIGKILL).await;
        }
    }

    /// A graceful stop. It fails unless the process was running, and exits with 0.
    pub async fn stop(&mut self) -> Result<()> {
        let status = self.take_process().context("it has crashed")?.end(Signal::SIGTERM).await;
        ensure!(status.success(), "it ended with {status}: see {}", self.log.display());
        Ok(())
    }

    /// Call this before the kill of a power loss, to keep it from the clients at the replica's own site.
    /// Those reach `client_address` directly, and not through the network's relays.
    pub async fn cut_power(&mut self, client_address: SocketAddr) -> Result<()> {
        self.power_losses += 1;
        if let Some(process) = &mut self.process {
            self.silent_sockets = process.seize_sockets().await?;
        }
        // A replica that was down or still starting has no listener. If it has one, this fails.
        self.silent_sockets.extend(TcpListener::bind(client_address).map(OwnedFd::from));
        Ok(())
    }

    /// Once no power loss is left, the old connections are reset, as by a machine that has restarted.
    pub fn restore_power(&mut self) {
        self.power_losses -= 1;
        if self.power_losses == 0 {
            self.silent_sockets.clear();
        }
    }

    /// If the process has ended by itself: how, and its last words.
    pub fn poll_crash(&mut self) -> Option<String> {
        let status = self.process.as_mut()?.exit_status()?;
        self.take_process();
        let log = String::from_utf8_lossy(&std::fs::read(&self.log).unwrap_or_default()).into_owned();
        let lines: Vec<&str> = log.rsplit(START_MARK).take(1).flat_map(str::lines).skip(1).collect();
        Some(format!("{status}: {}", lines[lines.len().saturating_sub(4)..].join(" | ")))
    }

    pub fn usage(&mut self) -> Usage {
        self.process.as_ref().inspect(|process| self.threads.read(process.id()));
        self.this_run = self.process.as_ref().and_then(Process::usage).unwrap_or(self.this_run);
        Usage {
            cpu_s: self.earlier_runs.cpu_s + self.this_run.cpu_s,
            peak_rss_mib: self.earlier_runs.peak_rss_mib.max(self.this_run.peak_rss_mib),
        }
    }

    fn take_process(&mut self) -> Option<Process> {
        self.earlier_runs = self.usage();
        self.this_run = Usage::default();
        self.process.take()
    }
}
