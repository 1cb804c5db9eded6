//! A run's report: its verdicts and figures as `report.json`, and for people as `report.html`.
//!
//! Pages, tables and plots are drawn from a [`Report`] alone, so comparing runs needs no histories.

mod command;
mod compare;
mod escape;
mod figures;
mod files;
mod html;
mod plot;
mod table;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

pub use self::command::Command;
pub use self::files::{conclude, forget};
use crate::check::{self, Verdict};
use crate::history::{History, System};
use crate::measure::Measures;

pub const HISTORY_FILE: &str = "history.jsonl";
const JSON_FILE: &str = "report.json";
const HTML_FILE: &str = "report.html";
/// Of a breach in the summary.
const BREACH_CHARACTERS_MAX: usize = 240;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub scenario: String,
    pub system: System,
    pub system_detail: String,
    pub duration_s: f64,
    /// Examples of each broken promise. Empty exactly when all were kept.
    pub violations: Vec<String>,
    pub notes: Vec<String>,
    pub promises: Vec<Verdict>,
    #[serde(flatten)]
    pub measures: Measures,
}

impl Report {
    pub fn of(history: &History) -> Report {
        // In turn, since each needs about half as much memory as the history itself.
        let (promises, measures) = (check::check(history), Measures::of(history));
        let violations = promises.iter().filter(|verdict| verdict.is_broken()).flat_map(|verdict| {
            verdict.examples.iter().map(|example| format!("{:?}: {example}", verdict.promise))
        });
        let notes = history.end.iter().flat_map(|end| end.notes.clone());
        Report {
            scenario: history.run.scenario.name.clone(),
            system: history.run.system,
            system_detail: history.run.system_detail.clone(),
            duration_s: history.run.scenario.duration_s,
            violations: violations.collect(),
            notes: notes.collect(),
            promises,
            measures,
        }
    }

    /// The last line of a run.
    pub fn summary(&self) -> String {
        let appends = &self.measures.appends;
        let waits = &appends.waits;
        let apart = match waits.without_majority {
            0 => String::new(),
            count => format!(
                ", and {} of {count} more that were due without a majority",
                waits.unanswered_without_majority
            ),
        };
        let subscribers = match &self.measures.subscribers {
            figures if figures.delivered + figures.undelivered == 0 => String::new(),
            figures => format!("subscribers' p99 {} ms, ", figures.p99_ms),
        };
        let broken = self.promises.iter().filter(|verdict| verdict.is_broken());
        let details = String::from_iter(broken.map(first_breach));
        format!(
            "{} on {}: p50 {} ms, p99 {} ms, p99 stretch {:.2}, longest gap {} ms, {subscribers}{} of {} unanswered ({} refused){apart}; {}{details}",
            self.system,
            self.scenario,
            waits.p50_ms,
            waits.p99_ms,
            waits.p99_stretch,
            appends.longest_gap_ms,
            waits.unanswered,
            waits.sent,
            waits.refused,
            self.verdict(),
        )
    }

    pub fn verdict(&self) -> String {
        let broken = self.promises.iter().filter(|verdict| verdict.is_broken());
        let names: Vec<String> = broken.map(|verdict| format!("{:?}", verdict.promise)).collect();
        let verdict = if names.is_empty() {
            "every promise kept".into()
        } else {
            format!("BROKEN: {}", names.join(", "))
        };
        match self.promises.iter().map(|verdict| verdict.shed).sum::<u64>() {
            0 => verdict,
            shed => format!("{verdict}; appends shed under overload: {}", table::count(shed)),
        }
    }
}

/// The summary may be all that is kept of a run.
fn first_breach(verdict: &Verdict) -> String {
    let example = verdict.examples.iter().take(1).flat_map(|it| it.chars()).take(BREACH_CHARACTERS_MAX);
    let example = String::from_iter(example.map(|it| if it.is_control() { ' ' } else { it }));
    format!(" [{:?}, first of {}: {example}]", verdict.promise, table::count(verdict.breaches))
}
