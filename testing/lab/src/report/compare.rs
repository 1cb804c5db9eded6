//! Runs side by side: one table, and one plot of the same faults striking each.

use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Result, ensure};

use super::Report;
use super::plot::{Plot, Scale, Series};
use super::table::{Table, count};

const COLOURS: [&str; 5] = ["#1565c0", "#d9480f", "#2b8a3e", "#862e9c", "#a07800"];

pub struct Run {
    /// The system, where that tells the runs apart, or else the folder.
    pub label: String,
    pub report: Report,
}

pub fn read(folders: &[PathBuf]) -> Result<Vec<Run>> {
    let reports: Vec<Report> = folders.iter().map(|folder| Report::read(folder)).collect::<Result<_>>()?;
    let is_alone =
        |report: &Report| reports.iter().filter(|other| other.system == report.system).count() == 1;
    let by_system = reports.iter().all(is_alone);
    let run = |(folder, report): (&PathBuf, Report)| Run {
        label: if by_system { report.system.to_string() } else { folder.display().to_string() },
        report,
    };
    Ok(folders.iter().zip(reports).map(run).collect())
}

pub fn table(runs: &[Run]) -> Table {
    let mut table = Table::new([""].into_iter().chain(runs.iter().map(|run| run.label.as_str())));
    let mut row = |name: &str, cell: fn(&Report) -> String| {
        table.push([name.to_owned()].into_iter().chain(runs.iter().map(|run| cell(&run.report))));
    };
    row("scenario", |report| report.scenario.clone());
    row("system", |report| report.system.to_string());
    row("appends", |report| count(report.measures.appends.waits.sent));
    row("unanswered", |report| count(report.measures.appends.waits.unanswered));
    row("without a majority", |report| count(report.measures.appends.waits.without_majority));
    row("p50 ms", |report| report.measures.appends.waits.p50_ms.to_string());
    row("p99 ms", |report| report.measures.appends.waits.p99_ms.to_string());
    row("p99.9 ms", |report| report.measures.appends.waits.p999_ms.to_string());
    row("max ms", |report| report.measures.appends.waits.max_ms.to_string());
    row("p99 stretch", |report| format!("{:.2}", report.measures.appends.waits.p99_stretch));
    row("longest gap ms", |report| report.measures.appends.longest_gap_ms.to_string());
    row("linearizable reads, p99 ms", |report| match &report.measures.linearizable_reads {
        reads if reads.sent == 0 => "–".into(),
        reads => reads.p99_ms.to_string(),
    });
    row("subscribers, p99 ms", |report| match &report.measures.subscribers {
        subscribers if subscribers.delivered + subscribers.undelivered == 0 => "–".into(),
        subscribers => subscribers.p99_ms.to_string(),
    });
    row("peak memory MiB", |report| report.measures.replicas.peak_rss_mib.to_string());
    row("CPU s", |report| report.measures.replicas.cpu_s.to_string());
    row("peer bytes per payload byte", |report| {
        format!("{:.1}", report.measures.replicas.peer_bytes_per_payload_byte)
    });
    row("the lab's lateness, p99 ms", |report| format!("{:.1}", report.measures.lab.p99_lateness_ms));
    row("verdict", Report::verdict);
    table
}

/// The faults and the floor are the first run's: `@first` may have struck another site in the others.
pub fn plot(runs: &[Run], span: Range<f64>) -> Result<String> {
    let first = &runs[0].report;
    let one_scenario = runs.iter().all(|run| run.report.scenario == first.scenario);
    ensure!(one_scenario, "only runs of one scenario can share a plot");
    let mut series = vec![Series::floor(first)];
    for (run, colour) in runs.iter().zip(COLOURS.into_iter().cycle()) {
        series.push(Series::waits(&run.label, colour, &run.report, |window| window.p99_ms));
    }
    let title = format!("p99 wait for an append, {} scenario", first.scenario);
    let faults = first.measures.faults.iter().map(|fault| (fault, fault.effect.to_string())).collect();
    Ok(Plot { title, span, height: 400.0, scale: Scale::Waits, faults, series }.svg())
}
