//! Plays many worlds, which are scenarios drawn at random, and sums them up in one table.

use std::path::Path;
use std::process::Command;
use std::sync::Mutex;
use std::thread;

use anyhow::{Context, Result, anyhow, ensure};
use quorumline_lab::measure::Figure;
use quorumline_lab::report::Report;
use quorumline_lab::scenario::Scenario;

use super::Played;
use super::table::table;

/// The lab's worlds are drawn by this same script, so a seed gives the same world in both.
const DRAW: &str = include_str!("../../../../scenarios/worlds/draw.py");

/// The scenario file of a world. `arguments` are the script's: its options, and the only kinds of fault to draw.
pub fn draw(seed: u64, arguments: &[String]) -> Result<String> {
    let drawn = Command::new("python3").args(["-c", DRAW, &seed.to_string()]).args(arguments).output();
    let drawn = drawn.context("cannot start python3, which draws the worlds")?;
    ensure!(drawn.status.success(), "{}", String::from_utf8_lossy(&drawn.stderr).trim_end());
    Ok(String::from_utf8(drawn.stdout)?)
}

/// Plays the scenarios, `threads` at a time. Each has a thread of its own, so that a panic ends no other.
pub fn play_all(
    scenarios: &[Scenario],
    threads: usize,
    play: impl Fn(&Scenario) -> Result<Report> + Sync,
) -> Vec<Result<Report>> {
    let (waiting, done) = (Mutex::new(scenarios.iter().enumerate()), Mutex::new(Vec::new()));
    let next = || waiting.lock().expect("no run holds the lock").next();
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some((index, scenario)) = next() {
                    let run = thread::Builder::new()
                        .name(scenario.name.clone())
                        .spawn_scoped(scope, || play(scenario));
                    let report =
                        run.expect("a thread starts").join().unwrap_or_else(|_| Err(anyhow!("PANICKED")));
                    let mut done = done.lock().expect("no run holds the lock");
                    let line = report
                        .as_ref()
                        .map_or_else(|error| format!("{}: {error}", scenario.name), |it| it.summary());
                    eprintln!("[{}/{}] {line}", done.len() + 1, scenarios.len());
                    done.push((index, report));
                }
            });
        }
    });
    let mut done = done.into_inner().expect("no run holds the lock");
    done.sort_by_key(|(index, _)| *index);
    done.into_iter().map(|(_, report)| report).collect()
}

/// One row for each run, and then the spread of their stretches. A run that failed counts as infinitely slow.
pub fn summarize(scenarios: &[Scenario], reports: &[Result<Report>]) -> String {
    let row = |(scenario, report): (&Scenario, &Result<Report>)| {
        let name = scenario.name.trim_start_matches("world-").to_owned();
        let report = match report {
            Ok(report) => report,
            Err(error) => return [vec![name], vec![String::new(); 7], vec![format!("{error:#}")]].concat(),
        };
        let waits = &report.measures.appends.waits;
        let capacity = Figure(scenario.network.link_mbit_s.unwrap_or(f64::INFINITY)).to_string();
        let apart = format!("{} of {}", waits.unanswered_without_majority, waits.without_majority);
        let figures =
            [waits.p99_ms.to_string(), format!("{:.2}", waits.p99_stretch), waits.max_ms.to_string()];
        [
            &[name, capacity][..],
            &figures,
            &[waits.unanswered.to_string(), waits.refused.to_string(), apart, report.verdict()],
        ]
        .concat()
    };
    let header = [
        "world",
        "link Mbit/s",
        "p99 ms",
        "p99 stretch",
        "max ms",
        "unanswered",
        "refused",
        "and without a majority",
        "verdict",
    ];
    let waits = || reports.iter().map(|report| report.as_ref().ok().map(|it| &it.measures.appends.waits));
    let mut stretches: Vec<f64> =
        waits().map(|waits| waits.map_or(f64::INFINITY, |it| it.p99_stretch.0)).collect();
    stretches.sort_by(f64::total_cmp);
    let at = |hundredths: usize| Figure(stretches[(stretches.len() * hundredths).div_ceil(100) - 1]);
    format!(
        "{}p99 stretch of {}: median {:.2}, 90th percentile {:.2}, worst {:.2}; {} with unanswered appends; {} broken\n",
        table(header, scenarios.iter().zip(reports).map(row)),
        reports.len(),
        at(50),
        at(90),
        at(100),
        waits().flatten().filter(|waits| waits.unanswered > 0).count(),
        reports.iter().filter(|report| !report.as_ref().is_ok_and(|it| it.violations.is_empty())).count(),
    )
}

/// Writes the lab's reports, the scenario, and the views that explain the run, into a folder.
pub fn write_reports(folder: &Path, played: &Played, report: &Report) -> Result<()> {
    use super::trace::{busiest_links, link, stages, tail, timeline};
    report.write(folder)?;
    let sites = 0..played.history.sites().len();
    let links = sites
        .clone()
        .flat_map(|from| sites.clone().map(move |to| (from, to)))
        .filter(|(from, to)| from != to);
    let files = [
        ("scenario.toml", toml::to_string(&played.history.run.scenario)?),
        ("timeline.txt", [timeline(played), tail(played), stages(played), busiest_links(played)].join("\n")),
        ("links.txt", links.map(|ends| link(played, ends)).collect::<Vec<_>>().join("\n")),
    ];
    let written = files.iter().try_for_each(|(name, text)| std::fs::write(folder.join(name), text));
    written.with_context(|| format!("cannot write into {}", folder.display()))
}
