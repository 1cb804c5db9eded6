//! Plays many worlds, which are scenarios drawn at random, and sums them up in one table.

use std::path::Path;
use std::process::Command;
use std::sync::Mutex;
use std::thread;

use anyhow::{Context, Result, anyhow, ensure};
use quorumline_lab::measure::Figure;
use quorumline_lab::report::Report;
use quorumline_lab::scenario::Scenario;

use super::trace::table;
use super::{JourneyEnd, Played};

/// The lab's worlds are drawn by this same script, so a seed gives the same world in both.
const DRAW: &str = include_str!("../../../../scenarios/worlds/draw.py");

/// The scenario file of a world. With no `faults` named, it may have any kind.
pub fn draw(seed: u64, faults: &[String]) -> Result<String> {
    let drawn = Command::new("python3").args(["-c", DRAW, &seed.to_string()]).args(faults).output();
    let drawn = drawn.context("cannot start python3, which draws the worlds")?;
    ensure!(drawn.status.success(), "{}", String::from_utf8_lossy(&drawn.stderr).trim_end());
    Ok(String::from_utf8(drawn.stdout)?)
}

/// One run's line of the table.
pub struct Summary {
    link_mbit_s: Option<f64>,
    report: Report,
    /// Of the appends that were not answered, those that are known not to have been written.
    refused: usize,
}

impl Summary {
    pub fn new(played: &Played, report: Report) -> Summary {
        let timed = played.journeys.iter().filter(|journey| journey.due >= 0 && !journey.is_hog);
        let refused = timed.filter(|journey| journey.end == JourneyEnd::Refused).count();
        Summary { link_mbit_s: played.history.run.scenario.network.link_mbit_s, report, refused }
    }

    pub fn kept_every_promise(&self) -> bool {
        self.report.violations.is_empty()
    }
}

/// Plays the scenarios, `threads` at a time. Each has a thread of its own, so that a panic ends no other.
pub fn play_all(
    scenarios: &[Scenario],
    threads: usize,
    play: impl Fn(&Scenario) -> Result<Summary> + Sync,
) -> Vec<Result<Summary>> {
    let (waiting, done) = (Mutex::new(scenarios.iter().enumerate()), Mutex::new(Vec::new()));
    let next = || waiting.lock().expect("no run holds the lock").next();
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some((index, scenario)) = next() {
                    let run = thread::Builder::new()
                        .name(scenario.name.clone())
                        .spawn_scoped(scope, || play(scenario));
                    let summary =
                        run.expect("a thread starts").join().unwrap_or_else(|_| Err(anyhow!("PANICKED")));
                    let mut done = done.lock().expect("no run holds the lock");
                    let line = summary
                        .as_ref()
                        .map_or_else(|error| format!("{}: {error}", scenario.name), |it| it.report.summary());
                    eprintln!("[{}/{}] {line}", done.len() + 1, scenarios.len());
                    done.push((index, summary));
                }
            });
        }
    });
    let mut done = done.into_inner().expect("no run holds the lock");
    done.sort_by_key(|(index, _)| *index);
    done.into_iter().map(|(_, summary)| summary).collect()
}

/// One row for each run, and then the spread of their stretches. A run that failed counts as infinitely slow.
pub fn summarize(scenarios: &[Scenario], summaries: &[Result<Summary>]) -> String {
    let row = |(scenario, summary): (&Scenario, &Result<Summary>)| {
        let name = scenario.name.trim_start_matches("world-").to_owned();
        let Summary { link_mbit_s, report, refused } = match summary {
            Ok(summary) => summary,
            Err(error) => return [vec![name], vec![String::new(); 6], vec![format!("{error:#}")]].concat(),
        };
        let waits = &report.measures.appends.waits;
        let capacity = Figure(link_mbit_s.unwrap_or(f64::INFINITY)).to_string();
        let figures =
            [waits.p99_ms.to_string(), format!("{:.2}", waits.p99_stretch), waits.max_ms.to_string()];
        [
            &[name, capacity][..],
            &figures,
            &[waits.unanswered.to_string(), refused.to_string(), report.verdict()],
        ]
        .concat()
    };
    let header =
        ["world", "link Mbit/s", "p99 ms", "p99 stretch", "max ms", "unanswered", "refused", "verdict"];
    let waits =
        || summaries.iter().map(|summary| summary.as_ref().ok().map(|it| &it.report.measures.appends.waits));
    let mut stretches: Vec<f64> =
        waits().map(|waits| waits.map_or(f64::INFINITY, |it| it.p99_stretch.0)).collect();
    stretches.sort_by(f64::total_cmp);
    let at = |hundredths: usize| Figure(stretches[(stretches.len() * hundredths).div_ceil(100) - 1]);
    format!(
        "{}p99 stretch of {}: median {:.2}, 90th percentile {:.2}, worst {:.2}; {} with unanswered appends; {} broken\n",
        table(header, scenarios.iter().zip(summaries).map(row)),
        summaries.len(),
        at(50),
        at(90),
        at(100),
        waits().flatten().filter(|waits| waits.unanswered > 0).count(),
        summaries.iter().filter(|summary| !summary.as_ref().is_ok_and(Summary::kept_every_promise)).count(),
    )
}

/// Writes the lab's reports, the scenario, and the views that explain the run, into a folder.
pub fn write_reports(folder: &Path, played: &Played, report: &Report) -> Result<()> {
    use super::trace::{busiest_links, link, stages, timeline};
    report.write(folder)?;
    let sites = 0..played.history.sites().len();
    let links = sites
        .clone()
        .flat_map(|from| sites.clone().map(move |to| (from, to)))
        .filter(|(from, to)| from != to);
    let files = [
        ("scenario.toml", toml::to_string(&played.history.run.scenario)?),
        ("timeline.txt", [timeline(played), stages(played), busiest_links(played)].join("\n")),
        ("links.txt", links.map(|ends| link(played, ends)).collect::<Vec<_>>().join("\n")),
    ];
    let written = files.iter().try_for_each(|(name, text)| std::fs::write(folder.join(name), text));
    written.with_context(|| format!("cannot write into {}", folder.display()))
}
