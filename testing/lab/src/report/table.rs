//! The tables of a report, for a terminal or a page.

use super::Report;
use super::escape::escape;
use crate::measure::{Appends, Followers, SlowSecond};

pub struct Table {
    /// The first is the heading.
    rows: Vec<Vec<String>>,
}

impl Table {
    pub fn new<'a>(heading: impl IntoIterator<Item = &'a str>) -> Table {
        Table { rows: vec![heading.into_iter().map(str::to_owned).collect()] }
    }

    pub fn push(&mut self, row: impl IntoIterator<Item = String>) {
        self.rows.push(row.into_iter().collect());
    }

    fn is_numeric(&self, column: usize) -> bool {
        let is_number = |cell: &str| cell.starts_with(|c: char| c.is_ascii_digit() || "∞–".contains(c));
        2 * self.rows[1..].iter().filter(|row| is_number(&row[column])).count() > self.rows.len() - 1
    }

    /// Padded, so that it reads as well in a terminal as in a document.
    pub fn markdown(&self) -> String {
        let width =
            |column: usize| self.rows.iter().map(|row| row[column].chars().count()).fold(3, usize::max);
        let columns: Vec<(usize, bool)> =
            (0..self.rows[0].len()).map(|at| (width(at), self.is_numeric(at))).collect();
        let rule = columns
            .iter()
            .map(|&(width, right)| "-".repeat(width - 1) + if right { ":" } else { "-" })
            .collect();
        let line = |row: &Vec<String>| {
            let pad = |(cell, &(width, right)): (&String, _)| match right {
                true => format!(" {cell:>width$} |"),
                false => format!(" {cell:<width$} |"),
            };
            format!("|{}\n", row.iter().zip(&columns).map(pad).collect::<String>())
        };
        [&self.rows[0], &rule].into_iter().chain(&self.rows[1..]).map(line).collect()
    }

    pub fn html(&self) -> String {
        let numeric: Vec<bool> = (0..self.rows[0].len()).map(|column| self.is_numeric(column)).collect();
        let line = |(index, row): (usize, &Vec<String>)| {
            let tag = if index == 0 { "th" } else { "td" };
            let cell = |(cell, numeric): (&String, &bool)| {
                let class = match cell.as_str() {
                    "kept" => "good",
                    "BROKEN" => "bad",
                    "∞" => "number bad",
                    _ if *numeric => "number",
                    _ => "text",
                };
                format!("<{tag} class=\"{class}\">{}</{tag}>", escape(cell))
            };
            format!("<tr>{}</tr>\n", row.iter().zip(&numeric).map(cell).collect::<String>())
        };
        let rows: String = self.rows.iter().enumerate().map(line).collect();
        format!("<div class=\"table\"><table>\n{rows}</table></div>")
    }
}

/// With its thousands set apart.
pub fn count(number: impl ToString) -> String {
    let mut digits = number.to_string();
    for at in (1..digits.len()).rev().skip(2).step_by(3) {
        digits.insert(at, ',');
    }
    digits
}

const FIGURES: [&str; 10] = [
    "appends",
    "unanswered",
    "refused",
    "without a majority",
    "floor p50",
    "p50 ms",
    "p99 ms",
    "max ms",
    "p99 stretch",
    "gap ms",
];

fn figures(Appends { waits, longest_gap_ms }: &Appends) -> [String; 10] {
    [
        count(waits.sent),
        count(waits.unanswered),
        count(waits.refused),
        count(waits.without_majority),
        waits.p50_floor_ms.to_string(),
        waits.p50_ms.to_string(),
        waits.p99_ms.to_string(),
        waits.max_ms.to_string(),
        format!("{:.2}", waits.p99_stretch),
        longest_gap_ms.to_string(),
    ]
}

pub fn sites(report: &Report) -> Table {
    let mut table = Table::new(["site"].into_iter().chain(FIGURES));
    for (site, appends) in &report.measures.by_site {
        table.push([site.clone()].into_iter().chain(figures(appends)));
    }
    table
}

pub fn phases(report: &Report) -> Table {
    let mut table = Table::new(["seconds", "faults"].into_iter().chain(FIGURES));
    for phase in &report.measures.by_phase {
        let when = [format!("{:.1} to {:.1}", phase.from_s, phase.to_s), phase.faults.join(", ")];
        table.push(when.into_iter().chain(figures(&phase.appends)));
    }
    table
}

pub fn promises(report: &Report) -> Table {
    let mut table = Table::new(["promise", "checks", "breaches", "verdict"]);
    for verdict in &report.promises {
        let (statement, word) = (verdict.promise.statement().into(), verdict.word().into());
        table.push([statement, count(verdict.checked), count(verdict.breaches), word]);
    }
    table
}

pub fn catch_ups(report: &Report) -> Table {
    let mut table = Table::new([
        "site",
        "back at s",
        "entries behind",
        "current after s",
        "whole after s",
        "others' p99 stretch meanwhile",
        "before any fault",
    ]);
    for catch_up in &report.measures.catch_up {
        table.push([
            catch_up.site.clone(),
            format!("{:.1}", catch_up.from_s),
            count(catch_up.behind_entries),
            format!("{:.1}", catch_up.current_after_s),
            format!("{:.1}", catch_up.whole_after_s),
            format!("{:.2}", catch_up.p99_stretch_meanwhile),
            format!("{:.2}", catch_up.p99_stretch_before),
        ]);
    }
    table
}

pub fn competing_flows(report: &Report) -> Table {
    let mut table = Table::new(["from", "to", "Mbit/s"]);
    for flow in &report.measures.competing_flows {
        table.push([flow.from.clone(), flow.to.clone(), format!("{:.1}", flow.mbit_s)]);
    }
    table
}

pub fn followers(followers: &Followers) -> Table {
    let mut table = Table::new([
        "tier",
        "processes",
        "share of the log",
        "to",
        "entries",
        "undelivered",
        "p50 ms",
        "p99 ms",
    ]);
    for tier in &followers.tiers {
        for (to, waits) in [("each follower", &tier.visible), ("subscribers", &tier.subscribers)] {
            table.push([
                tier.name.clone(),
                count(tier.processes),
                format!("{:.1}%", 100.0 * tier.share.0),
                to.into(),
                count(waits.delivered),
                count(waits.undelivered),
                waits.p50_ms.to_string(),
                waits.p99_ms.to_string(),
            ]);
        }
    }
    table
}

pub fn slowest(seconds: &[SlowSecond], top: usize) -> Table {
    let total: usize = seconds.iter().map(|second| second.appends).sum();
    let mut table = Table::new(["second", "share", "floor p50", "p50 ms", "max ms", "sites", "faults"]);
    for second in seconds.iter().take(top) {
        let sites: Vec<String> = second.sites.iter().map(|(site, count)| format!("{site} {count}")).collect();
        table.push([
            second.second.to_string(),
            format!("{:.1}%", 100.0 * second.appends as f64 / total as f64),
            second.p50_floor_ms.to_string(),
            second.p50_ms.to_string(),
            second.max_ms.to_string(),
            sites.join(", "),
            second.faults.join(", "),
        ]);
    }
    table
}
