//! The player's commands.

use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread;

use anyhow::{Context, Result};
use quorumline_lab::report::Report;
use quorumline_lab::scenario::{Changes, Scenario, Site};
use quorumline_replica::consensus::Mode;

use super::options::Options;
use super::{play, search, trace, trace_append, worlds};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Play a lab scenario on a virtual clock, and explain what happened. Given several, sum them up in a table.
    Play {
        /// Scenario files, or the seeds of worlds
        #[arg(required = true, value_name = "SCENARIO")]
        scenarios: Vec<String>,
        /// Tell one append's story: a request's number, slowest, p99, p50, or SITE@SECOND for the slowest that
        /// was due there and then; may be repeated
        #[arg(long = "append", value_name = "WHICH")]
        appends: Vec<String>,
        /// Show what filled one directed link, second by second; may be repeated
        #[arg(long = "link", value_name = "FROM:TO")]
        links: Vec<String>,
        #[command(flatten)]
        common: Common,
    },
    /// Play worlds that are drawn at random, and sum them up in a table
    Worlds {
        /// The first seed
        #[arg(long, value_name = "SEED")]
        from: u64,
        #[arg(long, default_value = "100")]
        count: NonZero<u64>,
        /// Draw only these kinds of fault
        #[arg(value_name = "FAULT")]
        faults: Vec<String>,
        #[command(flatten)]
        common: Common,
    },
    /// Search for the faults with which a minority of the replicas makes the others wait longest
    Search(search::Arguments),
}

#[derive(clap::Args)]
pub struct Common {
    /// Where the lab's reports, the timeline and the links' tables go. Several runs get a folder each, and no history
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// How many runs to play at once [default: one for each core]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Let every replica propose into every slot
    #[arg(long)]
    symmetric: bool,
    #[command(flatten)]
    changes: Changes,
    /// Play with this many subscribers
    #[arg(long, value_name = "COUNT")]
    subscribers: Option<usize>,
    /// Give every link this capacity
    #[arg(long, value_name = "MBIT_S")]
    link_mbit_s: Option<f64>,
    /// Give each site of a world one uplink and one downlink, which all its links share
    #[arg(long)]
    site_caps: bool,
    /// Delay many of a world's packets by up to 300 ms, so that others overtake them
    #[arg(long)]
    reordering: bool,
    /// Draw long worlds, in which replicas that have been away for long are needed for the majority
    #[arg(long)]
    shifts: bool,
    /// Play a world on for this long after its last fault
    #[arg(long, value_name = "SECONDS")]
    calm: Option<u32>,
}

impl Command {
    /// Exits with 0 only if every promise was kept.
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Command::Search(arguments) => arguments.run(),
            Command::Play { scenarios, appends, links, common } => {
                let read = |name: &String| match name.parse() {
                    Ok(seed) => common.draw(seed, &[]),
                    Err(_) if common.site_caps => {
                        anyhow::bail!(
                            "--site-caps is for worlds; in {name}, set uplink_mbit_s and downlink_mbit_s"
                        )
                    }
                    Err(_) if common.shifts || common.calm.is_some() => {
                        anyhow::bail!(
                            "--shifts and --calm are for worlds; to lengthen {name}, give --duration"
                        )
                    }
                    Err(_) if common.reordering => {
                        anyhow::bail!("--reordering is for worlds; in {name}, set reordering")
                    }
                    Err(_) => common.change(Scenario::read(Path::new(name))?),
                };
                match &scenarios.iter().map(read).collect::<Result<Vec<_>>>()?[..] {
                    [only] => common.explain(only, &appends, &links),
                    _ if !appends.is_empty() || !links.is_empty() => {
                        anyhow::bail!("--append and --link take one scenario")
                    }
                    several => Ok(common.summarize(several)),
                }
            }
            Command::Worlds { from, count, faults, common } => {
                let draw = |seed| common.draw(seed, &faults);
                Ok(common.summarize(&(from..from + count.get()).map(draw).collect::<Result<Vec<_>>>()?))
            }
        }
    }
}

impl Common {
    fn draw(&self, seed: u64, faults: &[String]) -> Result<Scenario> {
        let mut arguments = faults.to_vec();
        arguments.extend(self.site_caps.then(|| "--site-caps".to_owned()));
        arguments.extend(self.reordering.then(|| "--reordering".to_owned()));
        arguments.extend(self.shifts.then(|| "--shifts".to_owned()));
        arguments.extend(self.calm.map(|seconds| format!("--calm={seconds}")));
        self.change(Scenario::parse(&worlds::draw(seed, &arguments)?)?)
    }

    fn change(&self, mut scenario: Scenario) -> Result<Scenario> {
        if let Some(subscribers) = self.subscribers {
            scenario.load.subscribers = subscribers;
            scenario.name += &format!(" with {subscribers} subscribers");
        }
        if let Some(mbit_s) = self.link_mbit_s {
            scenario.network.link_mbit_s = Some(mbit_s);
            scenario.name += &format!(" at {mbit_s} Mbit a second");
        }
        self.changes.apply(scenario)
    }

    fn options(&self) -> Options {
        let mut options = Options::default();
        options.settings.mode = if self.symmetric { Mode::Symmetric } else { Mode::Hedged };
        options
    }

    fn explain(&self, scenario: &Scenario, appends: &[String], links: &[String]) -> Result<ExitCode> {
        let opened_links = links.iter().map(|link| parse_link(scenario, link)).collect::<Result<_>>()?;
        let options = Options { out: self.out.clone(), opened_links, ..self.options() };
        if let Some(out) = &self.out {
            std::fs::create_dir_all(out).with_context(|| format!("cannot create {}", out.display()))?;
        }
        let played = play(scenario, &options)?;
        let report = Report::of(&played.history);
        self.out.as_ref().map_or(Ok(()), |out| worlds::write_reports(out, &played, &report))?;
        println!(
            "{}\n{}\n{}\n{}\n{}",
            trace::timeline(&played),
            trace::tail(&played),
            trace::stages(&played),
            trace::ledger(&played),
            trace::busiest_links(&played)
        );
        options.opened_links.iter().for_each(|&link| println!("{}", trace::link(&played, link)));

        let chosen =
            appends.iter().map(|which| trace::choose_append(&played, which)).collect::<Result<Vec<_>>>()?;
        thread::scope(|scope| {
            let options = &options;
            let replay = |journey| scope.spawn(move || trace_append(scenario, options, journey));
            let replays: Vec<_> = chosen.into_iter().map(replay).collect();
            replays.into_iter().try_for_each(|replay| {
                replay.join().expect("a replay goes as the run did").map(|story| println!("{story}"))
            })
        })?;
        report.violations.iter().for_each(|violation| println!("{violation}"));
        println!("{}\n{}", trace::costs(&played), report.figures());
        Ok(ExitCode::from(u8::from(!report.violations.is_empty())))
    }

    fn summarize(&self, scenarios: &[Scenario]) -> ExitCode {
        let threads = self.threads.or(thread::available_parallelism().ok()).map_or(1, NonZero::get);
        let reports = worlds::play_all(scenarios, threads, |scenario| {
            let played = play(scenario, &self.options())?;
            let report = Report::of(&played.history);
            let folder = self.out.as_ref().map(|out| out.join(scenario.name.replace(' ', "-")));
            folder.map_or(Ok(()), |folder| worlds::write_reports(&folder, &played, &report))?;
            Ok(report)
        });
        print!("{}", worlds::summarize(scenarios, &reports));
        ExitCode::from(u8::from(
            !reports.iter().all(|it| it.as_ref().is_ok_and(|it| it.violations.is_empty())),
        ))
    }
}

fn parse_link(scenario: &Scenario, link: &str) -> Result<(Site, Site)> {
    let site = |name| scenario.network.site(name);
    let ends =
        link.split_once(':').and_then(|(from, to)| site(from).zip(site(to))).filter(|(from, to)| from != to);
    ends.with_context(|| {
        format!("--link {link}: write FROM:TO, with two of {}", scenario.network.sites.join(", "))
    })
}
