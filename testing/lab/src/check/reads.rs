//! Promises to readers: an answer is true at the position that it reports, and that is recent enough.

use std::collections::HashMap;

use super::log::Log;
use super::requests::{Frontier, sessions};
use super::{Findings, Promise};
use crate::history::{Answer, Feed, History, Position, Seen};
use crate::measure::seconds;

pub fn check(history: &History, log: &Log, linearized: &Frontier, findings: &mut Findings) {
    let sessions = sessions(history);
    let end = history.read_backs.iter().map(|read_back| read_back.position).max().unwrap_or(Position::MAX);

    for read in &history.reads {
        let Some(answer) = &read.answer else { continue };
        let (promise, owed) = match read.session {
            None => (Promise::LinearizableReads, linearized.before(read.call.sent)),
            Some(_) if history.run.scenario.load.without_sessions => (Promise::Sessions, 0),
            Some(session) => (Promise::Sessions, sessions[&session].before(read.call.sent)),
        };
        let lie = match &answer.seen {
            // It comes as an error, which reports no position.
            Seen::Trimmed => {
                history.run.retained_bytes.is_none().then(|| "trimmed, in a log kept whole".into())
            }
            _ if answer.position < owed => {
                Some(format!("an answer at {} after {owed} was seen", answer.position))
            }
            _ if answer.position > end => {
                Some(format!("an answer at {}, past the log's end", answer.position))
            }
            _ => untruth(log, answer),
        };
        findings.require(promise, lie.is_none(), || {
            let (site, sent_s) = (&history.sites()[read.call.site], seconds(read.call.sent));
            format!("a read sent from {site} at {sent_s} s got {}", lie.unwrap_or_default())
        });
    }
    check_subscribers(history, findings);
}

/// That the entries are the right ones for their positions was checked when the log was assembled.
fn untruth(log: &Log, Answer { position, seen }: &Answer) -> Option<String> {
    match seen {
        Seen::Key { key, latest } => {
            let (found, right) = (latest.map_or(0, |(at, _)| at), log.latest(*key, *position));
            (found != right).then(|| format!("key {key} at {found}, but as of {position} it is at {right}"))
        }
        Seen::Range { from, entries } => {
            let in_order = entries.iter().map(|(at, _)| at).zip(*from..).all(|(at, next)| at == next);
            let fits = entries.last().map_or(from > position, |last| last <= *position);
            (!in_order || !fits).then(|| {
                format!(
                    "{:?} to {:?} for the range from {from}, as of {position}",
                    entries.first(),
                    entries.last()
                )
            })
        }
        Seen::Trimmed => None,
    }
}

fn check_subscribers(history: &History, findings: &mut Findings) {
    let first_kept =
        history.read_backs.iter().filter_map(|read_back| read_back.log.first()).max().unwrap_or(0);
    let mut cursors: HashMap<usize, Position> = HashMap::new();
    for Feed { subscription, deliveries } in &history.feeds {
        let (subscriber, from) = (subscription.subscriber, subscription.from);
        let next = cursors.entry(subscriber).or_insert(from);
        let resumes = from == *next || (*next < from && *next < first_kept);
        findings.require(Promise::Subscribers, resumes, || {
            format!("subscriber {subscriber} had to start again at {from}, though {next} was never trimmed")
        });
        *next = from;
        for (position, _) in deliveries.iter().flat_map(|delivery| delivery.entries.iter()) {
            findings.require(Promise::Subscribers, position == *next, || {
                format!("subscriber {subscriber} got {position} when {next} was next")
            });
            *next = position + 1;
        }
    }
}
