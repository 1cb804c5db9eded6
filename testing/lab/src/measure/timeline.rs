//! The run over time: its faults, the phases between them, and short windows for plots.

use serde::{Deserialize, Serialize};

use super::units::seconds;
use super::{Figure, Gaps, Timed, Waits};
use crate::history::{History, Micros, SECOND};
use crate::scenario::Effect;

/// Faults meant for the same moment are played a little apart. That makes no phase.
const PHASE_MIN: Micros = SECOND / 50;
const WINDOWS_MAX: Micros = 480;
const WINDOW_STEP: Micros = SECOND / 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlayedFault {
    pub from_s: f64,
    pub to_s: f64,
    pub effect: Effect,
    pub description: String,
}

/// The appends that were due while one set of faults was in force.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Phase {
    pub from_s: f64,
    pub to_s: f64,
    pub faults: Vec<String>,
    #[serde(flatten)]
    pub appends: Appends,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Window {
    pub from_s: f64,
    pub to_s: f64,
    /// Appends due in the window that had a majority. The waits and the floor are theirs.
    pub sent: usize,
    pub p50_ms: Figure,
    pub p99_ms: Figure,
    pub p99_floor_ms: Figure,
    pub due_per_s: f64,
    /// Answers that arrived in the window, whenever their appends were due.
    pub answered_per_s: f64,
}

pub fn faults(history: &History) -> Vec<PlayedFault> {
    let mut faults: Vec<_> = history.faults.iter().collect();
    faults.sort_by_key(|fault| fault.from);
    let played = faults.into_iter().map(|fault| PlayedFault {
        from_s: seconds(fault.from),
        to_s: seconds(fault.to),
        effect: fault.strike.effect,
        description: fault.strike.describe(&history.run.scenario.network),
    });
    played.collect()
}

/// Describes the faults in force at some moment of the span.
pub fn faults_between(history: &History, from: Micros, to: Micros) -> Vec<String> {
    let faults = history.faults.iter().filter(|fault| fault.from < to && from < fault.to);
    faults.map(|fault| fault.strike.describe(&history.run.scenario.network)).collect()
}

pub fn phases(history: &History, appends: &[Timed], gaps: &Gaps) -> Vec<Phase> {
    let end = history.duration();
    let changes = history.faults.iter().flat_map(|fault| [fault.from, fault.to]);
    let mut borders: Vec<Micros> =
        changes.filter(|time| (0..end - PHASE_MIN).contains(time)).chain([0]).collect();
    borders.sort_unstable();
    borders.dedup_by(|later, kept| *later - *kept < PHASE_MIN);
    borders.push(end);

    let phase = |&[from, to]: &[Micros; 2]| {
        let until = if to == end { Micros::MAX } else { to };
        let middle = from.midpoint(to);
        Phase {
            from_s: seconds(from),
            to_s: seconds(to),
            faults: faults_between(history, middle, middle + 1),
            appends: Appends {
                waits: Waits::of(Timed::between(appends, from, until)),
                longest_gap_ms: gaps.longest_ms(from, until),
            },
        }
    };
    borders.array_windows().map(phase).collect()
}

pub fn windows(history: &History, appends: &[Timed]) -> Vec<Window> {
    let end = history.duration();
    let width = ((end - 1) / (WINDOWS_MAX * WINDOW_STEP) + 1) * WINDOW_STEP;
    let answers = history.appends.iter().filter(|append| append.is_timed() && append.outcome.is_answer());
    let mut answers: Vec<Micros> = answers.map(|append| append.call.done).collect();
    answers.sort_unstable();
    let answered_before = |time: Micros| answers.partition_point(|&done| done < time);

    let window = |from: Micros| {
        let to = end.min(from + width);
        let due = Timed::between(appends, from, to);
        let Waits { sent, p50_ms, p99_ms, p99_floor_ms, .. } = Waits::of(due);
        let per_s = |count: usize| (count as f64 / seconds(to - from)).round();
        Window {
            from_s: seconds(from),
            to_s: seconds(to),
            sent,
            p50_ms,
            p99_ms,
            p99_floor_ms,
            due_per_s: per_s(due.len()),
            answered_per_s: per_s(answered_before(to) - answered_before(from)),
        }
    };
    (0..end).step_by(width as usize).map(window).collect()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Appends {
    #[serde(flatten)]
    pub waits: Waits,
    pub longest_gap_ms: Figure,
}
