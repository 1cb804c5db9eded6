//! The lab's command line.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Parser};
use quorumline_lab::history::System;
use quorumline_lab::report::{self, HISTORY_FILE, Report};
use quorumline_lab::scenario::{Changes, Scenario};
use quorumline_lab::system::etcd::{self, Etcd, Timeouts};
use quorumline_lab::system::quorumline::{self, Quorumline};
use quorumline_lab::upgrade::Upgrade;
use quorumline_lab::{field, host, play, run};
use tokio::signal::unix::{SignalKind, signal};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A wide area on one machine. Exits with 0 if every promise held, 1 if one broke, 2 if it could not tell.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Play a scenario against real replicas, check every answer, write a report and print its main figures
    Run {
        /// Where report.json, report.html, history.jsonl and the replicas' logs go
        #[arg(long, value_name = "DIR", default_value = "runs/latest")]
        out: PathBuf,
        #[command(flatten)]
        bench: Bench,
        #[command(flatten)]
        changes: Changes,
    },
    /// The same, while every replica and follower is upgraded, rolled back and upgraded again, and the cluster version raised
    ///
    /// It also exits with 1 if an append goes unanswered, or none is acknowledged for too long.
    Upgrade {
        /// Where the reports, the history and the logs go
        #[arg(long, value_name = "DIR", default_value = "runs/upgrade")]
        out: PathBuf,
        /// The release to upgrade to [default: a made-up one, built from this checkout]
        #[arg(long, value_name = "BINARY")]
        to: Option<PathBuf>,
        #[command(flatten)]
        upgrade: Upgrade,
        #[command(flatten)]
        bench: Bench,
        #[command(flatten)]
        changes: Changes,
    },
    /// Keep a cluster up behind a scenario's network, and take faults from the keyboard
    Play {
        /// Where the replicas' logs go
        #[arg(long, value_name = "DIR", default_value = "runs/play")]
        out: PathBuf,
        #[command(flatten)]
        bench: Bench,
    },
    /// Send one site's share of a scenario's load to a cluster of your own, and write its history
    Drive(field::Drive),
    /// Join the histories that `drive` wrote, check every answer, and write a report
    Merge(field::Merge),
    #[command(flatten)]
    Finished(report::Command),
    #[command(hide = true)]
    Tether {
        parent: u32,
        #[arg(long)]
        core: Vec<usize>,
        words: Vec<OsString>,
    },
}

/// What to set up.
#[derive(Args)]
struct Bench {
    scenario: PathBuf,
    #[arg(long, default_value_t = System::Quorumline)]
    system: System,
    /// Where to keep the replicas' data [default: the temporary folder, or memory if that is too slow]
    #[arg(long, value_name = "DIR")]
    disks: Option<PathBuf>,
    /// Keep the lab on this many cores, and the replicas on the others [default: all share all]
    #[arg(long, value_name = "COUNT")]
    lab_cores: Option<usize>,
    /// End a run's processes with SIGTERM, and fail unless they exit well. Only then does an instrumented build write its counts
    #[arg(long)]
    graceful_end: bool,
    #[command(flatten)]
    quorumline: quorumline::Options,
    #[command(flatten)]
    etcd: etcd::Options,
}

fn main() -> ExitCode {
    execute(Command::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

fn execute(command: Command) -> Result<ExitCode> {
    match command {
        Command::Run { out, bench, changes } => {
            let scenario = changes.apply(bench.read_scenario()?)?;
            Ok(verdict(&bench.run(&scenario, &out)?))
        }
        Command::Upgrade { out, to, upgrade, mut bench, changes } => {
            ensure!(bench.system == System::Quorumline, "the lab cannot upgrade {}", bench.system);
            let scenario = upgrade.prepare(changes.apply(bench.read_scenario()?)?)?;
            let options = &mut bench.quorumline;
            let binary = options.binary.take().map_or_else(quorumline::build, Ok)?;
            options.next_binary = Some(to.map_or_else(|| quorumline::build_next_release(&binary), Ok)?);
            options.binary = Some(binary);
            let report = bench.run(&scenario, &out)?;
            let verdict = verdict(&report);
            let outage = upgrade.outage(&report).inspect(|outage| println!("BROKEN: {outage}"));
            Ok(outage.map_or(verdict, |_| ExitCode::FAILURE))
        }
        Command::Play { out, bench } => bench.play(&out).map(|()| ExitCode::SUCCESS),
        Command::Drive(drive) => interruptibly(drive.run()).map(|()| ExitCode::SUCCESS),
        Command::Merge(merge) => Ok(verdict(&merge.run()?)),
        Command::Finished(command) => command.run(),
        Command::Tether { parent, core, words } => {
            host::tether(parent, &core, &words).map(|()| ExitCode::FAILURE)
        }
    }
}

fn verdict(report: &Report) -> ExitCode {
    report.violations.iter().for_each(|violation| println!("{violation}"));
    println!("{}", report.figures());
    if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

impl Bench {
    fn read_scenario(&self) -> Result<Scenario> {
        let scenario = Scenario::read(&self.scenario)?;
        if self.etcd.stock_client {
            scenario.for_stock_clients(self.system == System::Quorumline, !self.etcd.beside_follower)
        } else {
            Ok(scenario)
        }
    }

    fn run(&self, scenario: &Scenario, out: &Path) -> Result<Report> {
        let (disks, is_graceful) = (self.disks.as_deref(), self.graceful_end);
        self.lab_cores.map_or(Ok(()), host::split_cores)?;
        host::keep_freed_memory();
        match (self.system, self.etcd.etcd_timeouts) {
            (System::Quorumline, _) if self.etcd.stock_client => {
                interruptibly(run::run::<Quorumline<etcd::Session>>(
                    scenario,
                    &self.quorumline,
                    disks,
                    out,
                    is_graceful,
                ))?
            }
            (System::Quorumline, _) => {
                interruptibly(run::run::<Quorumline>(scenario, &self.quorumline, disks, out, is_graceful))?
            }
            (System::Etcd, Some(_)) => {
                interruptibly(run::run::<Etcd>(scenario, &self.etcd, disks, out, false))?
            }
            (System::Etcd, None) => self.run_etcd_both_ways(scenario, out)?,
        }
        let start = Instant::now();
        report::conclude(out)
            .inspect(|_| println!("The history was checked in {:.1} s.", start.elapsed().as_secs_f64()))
    }

    /// Leaves each run in a folder of its own, and the history of the better one in `out` as well.
    fn run_etcd_both_ways(&self, scenario: &Scenario, out: &Path) -> Result<()> {
        report::forget(out);
        let mut runs = Vec::new();
        for (timeouts, name) in [(Timeouts::Default, "default"), (Timeouts::WideArea, "wide-area")] {
            let options = etcd::Options { etcd_timeouts: Some(timeouts), ..self.etcd.clone() };
            let out = out.join(name);
            interruptibly(run::run::<Etcd>(scenario, &options, self.disks.as_deref(), &out, false))?;
            let report = report::conclude(&out)?;
            println!("with {name} timeouts: {}", report.summary());
            let waits = &report.measures.appends.waits;
            runs.push(((waits.p99_ms.0, waits.unanswered), out));
        }
        let better = if runs[1].0 < runs[0].0 { &runs[1].1 } else { &runs[0].1 };
        std::fs::copy(better.join(HISTORY_FILE), out.join(HISTORY_FILE))
            .context("cannot copy the history")?;
        Ok(())
    }

    fn play(&self, out: &Path) -> Result<()> {
        let (scenario, disks) = (self.read_scenario()?, self.disks.as_deref());
        self.lab_cores.map_or(Ok(()), host::split_cores)?;
        match self.system {
            System::Quorumline => {
                interruptibly(play::play::<Quorumline>(scenario, &self.quorumline, disks, out))
            }
            System::Etcd => interruptibly(play::play::<Etcd>(scenario, &self.etcd, disks, out)),
        }
    }
}

/// Runs `work` until it ends or a signal comes. Either way all that it owns is dropped, and with that its
/// processes are killed and its disks unmounted.
fn interruptibly(work: impl Future<Output = Result<()>>) -> Result<()> {
    // These play the faults, watch the followers and read the replicas back.
    let threads = host::parallelism().div_ceil(4).max(2);
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(threads)
        .thread_name("run")
        .on_thread_start(host::run_ahead)
        .enable_all()
        .build()?
        .block_on(async {
            let mut interrupt = signal(SignalKind::interrupt())?;
            let (mut terminate, mut hangup) =
                (signal(SignalKind::terminate())?, signal(SignalKind::hangup())?);
            tokio::select! {
                done = work => done,
                _ = interrupt.recv() => bail!("interrupted"),
                _ = terminate.recv() => bail!("terminated"),
                _ = hangup.recv() => bail!("the terminal has closed"),
            }
        })
}
