//! Joins the sites' histories, and adds what only the operator knows: the faults, and how good the clocks were.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, BufWriter, Lines, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

use crate::history::{self, End, Event, Field, Micros, Run, SECOND};
use crate::report::{self, HISTORY_FILE, Report};
use crate::scenario::{FIRST, Fault, Scenario, Site};

/// How the last line of a history begins. The others are copied unread.
const END_PREFIX: &str = r#"{"end":"#;

#[derive(Debug, clap::Args)]
pub struct Merge {
    /// What `drive` wrote, one for each site
    #[arg(required = true)]
    histories: Vec<PathBuf>,
    /// Where history.jsonl, report.json and report.html go
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The most by which any two load machines' clocks differed
    #[arg(long, value_name = "MS")]
    clock_tolerance_ms: u32,
    /// The faults that you played, as a scenario's [[fault]] tables
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Declared {
    #[serde(default)]
    fault: Vec<Fault>,
}

/// One site's history, read as far as its first line.
struct Part<'a> {
    path: &'a Path,
    site: Site,
    /// With the site left out, so that it is the same in every part.
    run: Run,
    rest: Lines<BufReader<File>>,
}

impl Merge {
    pub fn run(&self) -> Result<Report> {
        let open = |path| Part::open(path).with_context(|| format!("cannot merge {}", path.display()));
        let parts = self.histories.iter().map(PathBuf::as_path).map(open).collect::<Result<Vec<_>>>()?;
        let mut run = common_run(&parts)?;
        let clock_tolerance = Micros::from(self.clock_tolerance_ms) * SECOND / 1000;
        run.field = run.field.map(|field| Field { clock_tolerance, ..field });
        if let Some(path) = &self.faults {
            declare(path, &mut run.scenario).with_context(|| format!("cannot use {}", path.display()))?;
        }

        report::forget(&self.out);
        let path = self.out.join(HISTORY_FILE);
        self.write(&path, run, parts).with_context(|| format!("cannot make {}", path.display()))?;
        report::conclude(&self.out)
    }

    fn write(&self, path: &Path, run: Run, parts: Vec<Part>) -> Result<()> {
        fs::create_dir_all(&self.out)?;
        let mut out = BufWriter::with_capacity(1 << 20, File::create(path)?);
        let faults = played(&run.scenario);
        for event in [Event::Run(Box::new(run))].into_iter().chain(faults) {
            writeln!(out, "{}", serde_json::to_string(&event)?)?;
        }
        let mut notes = vec![
            format!("Real-time order was checked to within {} ms.", self.clock_tolerance_ms),
            "The round trips and faults are as the operator declared them.".into(),
            "Nobody watched the replicas' processes, so their crashes and use of resources are unknown."
                .into(),
        ];
        for part in parts {
            notes.extend(part.copy_to(&mut out)?.notes);
        }
        writeln!(out, "{}", serde_json::to_string(&Event::End(End { notes, ..End::default() }))?)?;
        Ok(out.flush()?)
    }
}

impl Part<'_> {
    fn open(path: &Path) -> Result<Part<'_>> {
        let mut rest = BufReader::with_capacity(1 << 20, File::open(path)?).lines();
        let mut run = history::parse_run(&rest.next().context("it is empty")??)?;
        let site = run.field.as_mut().and_then(|field| field.site.take());
        Ok(Part { path, site: site.context("`drive` did not write it")?, run, rest })
    }

    /// Copies all but the `end`, which it returns.
    fn copy_to(self, out: &mut impl Write) -> Result<End> {
        for line in self.rest {
            let line = line?;
            if line.starts_with(END_PREFIX)
                && let Ok(Event::End(end)) = serde_json::from_str(&line)
            {
                return Ok(end);
            }
            writeln!(out, "{line}")?;
        }
        bail!("{} has no `end`: that site was cut short, so the run has no verdict", self.path.display())
    }
}

/// The run that the parts belong to, if they are the whole of one.
fn common_run(parts: &[Part]) -> Result<Run> {
    let first = &parts[0];
    for part in parts {
        let (this, that) = (part.path.display(), first.path.display());
        ensure!(
            part.run == first.run,
            "{this} and {that} differ in their scenario, --start or other options"
        );
    }
    for (site, name) in first.run.scenario.network.sites.iter().enumerate() {
        let count = parts.iter().filter(|part| part.site == site).count();
        ensure!(count == 1, "there must be one history from {name}, not {count}");
    }
    Ok(first.run.clone())
}

fn declare(path: &Path, scenario: &mut Scenario) -> Result<()> {
    scenario.faults = toml::from_str::<Declared>(&fs::read_to_string(path)?)?.fault;
    ensure!(!scenario.faults.iter().any(Fault::names_first), "write the site's name instead of {FIRST}");
    scenario.validate()
}

fn played(scenario: &Scenario) -> Vec<Event> {
    let time = |second: f64| (second * SECOND as f64) as Micros;
    let event = |fault: &Fault| {
        let (from, to) = (time(fault.at_s), time(fault.at_s + fault.for_s));
        Event::Fault(history::Fault { from, to, strike: fault.strike(&scenario.network, 0) })
    };
    scenario.faults.iter().map(event).collect()
}
