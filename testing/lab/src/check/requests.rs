//! Appends gathered by request ID, and how far the log was known to have come at each moment.

use std::collections::HashMap;

use rayon::prelude::*;

use super::{Findings, Promise};
use crate::history::{Append, History, Micros, Outcome, Position};

/// An append, together with its copy if it had one.
pub struct Request<'h> {
    /// The sending that learnt the most: written, else mismatched, else unknown, else refused.
    pub append: &'h Append,
    /// When any sending first left.
    pub sent: Micros,
}

impl Request<'_> {
    /// In the order in which they were first sent.
    pub fn gather<'h>(history: &'h History, findings: &mut Findings) -> Vec<Request<'h>> {
        let doubt = |append: &Append| match append.outcome {
            Outcome::Written(_) => 0,
            Outcome::Mismatch(_) => 1,
            Outcome::Unknown(_) => 2,
            Outcome::Refused(_) => 3,
        };
        let mut appends: Vec<&Append> = history.appends.iter().collect();
        appends.par_sort_by_key(|append| (append.request, doubt(append)));

        let mut requests = Vec::new();
        for sendings in appends.chunk_by(|a, b| a.request == b.request) {
            let append = sendings[0];
            for other in sendings[1..].iter().filter(|other| other.outcome.is_answer()) {
                findings.require(Promise::AtMostOnce, other.outcome == append.outcome, || {
                    format!(
                        "request {} got both {:?} and {:?}",
                        append.request, append.outcome, other.outcome
                    )
                });
            }
            let sent = sendings.iter().map(|sending| sending.call.sent).fold(Micros::MAX, Micros::min);
            requests.push(Request { append, sent });
        }
        requests.par_sort_by_key(|request| request.sent);
        requests
    }
}

/// The highest position among some answers, as time passed.
pub struct Frontier(Vec<(Micros, Position)>);

impl Frontier {
    pub fn new(answers: impl Iterator<Item = (Micros, Position)>) -> Frontier {
        let mut answers: Vec<_> = answers.collect();
        answers.par_sort_unstable();
        answers.dedup_by(|later, kept| later.1 <= kept.1);
        Frontier(answers)
    }

    /// As if every answer had come this much later.
    pub fn delayed(mut self, delay: Micros) -> Frontier {
        self.0.iter_mut().for_each(|(at, _)| *at += delay);
        self
    }

    /// Strictly before: of two things in the same microsecond, either may have been first.
    pub fn before(&self, time: Micros) -> Position {
        self.0[..self.0.partition_point(|(at, _)| *at < time)].last().map_or(0, |(_, position)| *position)
    }

    pub fn last(&self) -> Position {
        self.before(Micros::MAX)
    }
}

pub fn acknowledgements(history: &History) -> impl Iterator<Item = (Micros, Position)> {
    history.appends.iter().filter_map(|append| match append.outcome {
        Outcome::Written(first) => {
            Some((append.call.done, (first + append.entries.len() as u64).saturating_sub(1)))
        }
        _ => None,
    })
}

/// The answers that every later linearizable operation must take into account.
pub fn linearizable_answers(history: &History) -> impl Iterator<Item = (Micros, Position)> {
    let mismatches = history.appends.iter().filter_map(|append| match append.outcome {
        Outcome::Mismatch(current) => Some((append.call.done, current)),
        _ => None,
    });
    let reads = history.reads.iter().filter(|read| read.session.is_none());
    let reads = reads.filter_map(|read| Some((read.call.done, read.answer.as_ref()?.position)));
    acknowledgements(history).chain(mismatches).chain(reads)
}

/// Everything that told any client that the log had reached a position.
pub fn all_answers(history: &History) -> impl Iterator<Item = (Micros, Position)> {
    let stale = history.reads.iter().filter(|read| read.session.is_some());
    let stale = stale.filter_map(|read| Some((read.call.done, read.answer.as_ref()?.position)));
    let deliveries = history.feeds.iter().flat_map(|feed| &feed.deliveries);
    let deliveries = deliveries.filter_map(|delivery| Some((delivery.at, delivery.entries.last()?)));
    linearizable_answers(history).chain(stale).chain(deliveries)
}

/// What each session had seen.
pub fn sessions(history: &History) -> HashMap<u64, Frontier> {
    let mut answers: HashMap<u64, Vec<_>> = HashMap::new();
    for read in &history.reads {
        if let (Some(session), Some(answer)) = (read.session, &read.answer) {
            answers.entry(session).or_default().push((read.call.done, answer.position));
        }
    }
    for append in &history.appends {
        if let (Some(session), Some(position)) = (append.session, append.position_shown()) {
            answers.entry(session).or_default().push((append.call.done, position));
        }
    }
    answers.into_iter().map(|(session, answers)| (session, Frontier::new(answers.into_iter()))).collect()
}
