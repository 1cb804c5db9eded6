//! A run's main figures in a few lines, for a terminal or the end of a log.

use super::Report;
use super::table::count;
use crate::measure::{Appends, Cost, Figure};

/// Keeps the lines short whatever threads a system has.
const THREADS_MAX: usize = 9;
const SLOW_SECONDS_MAX: usize = 4;

impl Report {
    /// Ends with [`Report::summary`].
    pub fn figures(&self) -> String {
        let (measures, waits) = (&self.measures, &self.measures.appends.waits);
        let worst = |figure: fn(&Appends) -> Figure| {
            let sites = measures.by_site.iter().map(|(site, appends)| (figure(appends), site));
            let worst = sites.filter(|(ms, _)| !ms.0.is_nan()).max_by(|a, b| a.0.0.total_cmp(&b.0.0));
            worst.map_or_else(|| Figure::NONE.to_string(), |(ms, site)| format!("{ms:.1} ms at {site}"))
        };
        let mut lines = vec![
            format!(
                "waits       p50 {:.1} ms, p99 {:.1} ms, p99.9 {:.1} ms, longest {:.1} ms",
                waits.p50_ms, waits.p99_ms, waits.p999_ms, waits.max_ms
            ),
            format!("worst site  p99 {}, gap {}", worst(|it| it.waits.p99_ms), worst(|it| it.longest_gap_ms)),
            format!(
                "appends     {} answered a second, {} unanswered",
                count(Figure(waits.acknowledged as f64 / self.duration_s)),
                count(waits.unanswered)
            ),
        ];
        lines.extend(slowest(self));
        lines.extend(measures.followers.iter().flat_map(|it| &it.tiers).map(|it| {
            format!(
                "followers   {} of {}: p50 {:.0} ms and p99 {:.0} ms to each, p50 {:.0} ms and p99 {:.0} ms to the last",
                it.processes, it.name, it.visible.p50_ms, it.visible.p99_ms, it.last.p50_ms, it.last.p99_ms
            )
        }));
        let longest = measures.catch_up.iter().max_by(|a, b| a.whole_after_s.0.total_cmp(&b.whole_after_s.0));
        lines.extend(longest.map(|it| {
            format!(
                "catch-up    {} is current after {:.1} s and whole after {:.1} s, with {:.0} MB copied at {:.0} Mbit/s\n\
                 {:12}the others' p99 stretch is {:.2} meanwhile, and {:.2} before",
                it.site,
                it.current_after_s,
                it.whole_after_s,
                it.copied_mb,
                Figure(8.0 * it.copied_mb.0 / it.whole_after_s.0),
                "",
                it.p99_stretch_meanwhile,
                it.p99_stretch_before
            )
        }));
        if let Some(it) = &measures.processors {
            lines.extend([
                format!(
                    "a replica   {:.2} cores (the busiest {:.2}), {} MiB at the peak",
                    it.replica.cores, it.busiest_replica_cores, measures.replicas.peak_rss_mib
                ),
                format!("            {}", threads(&it.replica)),
                format!(
                    "the lab     {:.2} cores, {:.1} ms late at p99{}",
                    it.lab.cores,
                    measures.lab.p99_lateness_ms,
                    busiest(&it.lab)
                ),
                format!("            {}", threads(&it.lab)),
                format!("the host    withheld {:.1} core-seconds", it.withheld_s),
            ]);
        }
        lines.push(self.summary());
        lines.join("\n")
    }
}

/// The seconds with most of the slowest hundredth, each with its share, its main site and its longest wait.
fn slowest(report: &Report) -> Option<String> {
    let seconds = &report.measures.slowest.by_wait;
    let all: usize = seconds.iter().map(|second| second.appends).sum();
    let worst = Vec::from_iter(seconds.iter().take(SLOW_SECONDS_MAX).map(|it| {
        format!("{}% at {} s ({}, {} ms)", 100 * it.appends / all, it.second, it.sites[0].0, it.max_ms)
    }));
    (all > 0).then(|| format!("slowest 1%  {}", worst.join(", ")))
}

/// A thread that is nearly full holds answers up, which the lateness does not show.
fn busiest(cost: &Cost) -> String {
    let pools = cost.threads.iter().filter(|(_, pool)| pool.busy_share.0.is_finite());
    let busiest = pools.max_by(|a, b| a.1.busy_share.0.total_cmp(&b.1.busy_share.0));
    busiest
        .map_or_else(String::new, |(name, it)| format!(", its {name} {:.0}% busy", 100.0 * it.busy_share.0))
}

/// The busiest first, leaving out those that have under a two-hundredth of the cost.
fn threads(cost: &Cost) -> String {
    let mut threads = Vec::from_iter(cost.threads.iter().map(|(name, thread)| (thread.us_per_append, name)));
    threads.retain(|(us, _)| us.0 > cost.us_per_append.0 / 200.0);
    threads.sort_by(|a, b| b.0.0.total_cmp(&a.0.0));
    let threads =
        Vec::from_iter(threads.iter().take(THREADS_MAX).map(|(us, name)| format!("{name} {us:.1}")));
    format!("{:.1} µs an append: {}", cost.us_per_append, threads.join(", "))
}
