//! Promises about where appends land: in real-time order, whole, and only if their conditions held.

use super::log::{Log, Origin};
use super::requests::{Frontier, all_answers};
use super::{Findings, Promise};
use crate::history::{Condition, History, Outcome, Position};
use crate::measure::seconds;

pub fn check(history: &History, log: &Log, linearized: &Frontier, findings: &mut Findings) {
    let seen = Frontier::new(all_answers(history)).delayed(history.clock_tolerance());
    let end = history.read_backs.iter().filter_map(|read_back| read_back.log.last()).max();
    for (position, slot) in log.slots() {
        let Some(origin) = slot.origin else { continue };
        let request = &log.requests[origin.request];
        let (id, reached) = (request.append.request, seen.before(request.sent));
        findings.require(Promise::RealTimeOrder, position > reached, || {
            let sent_s = seconds(request.sent);
            format!(
                "request {id} is at {position}, but {reached} had been seen when it was sent at {sent_s} s"
            )
        });
        if !slot.certain {
            continue;
        }
        if request.append.entries.len() > 1 {
            findings.require(Promise::WholeBatches, is_whole(log, origin, position, end), || {
                format!("entry {} of request {id} is at {position} without the rest around it", origin.entry)
            });
        }
        if let Some(Condition { key, position: required }) =
            request.append.condition.filter(|_| origin.entry == 0)
        {
            let before = position.saturating_sub(1);
            findings.require(Promise::Conditions, log.may_be_latest(key, before, required), || {
                let actual = log.latest(key, before);
                format!("request {id} needed key {key} at {required}, and was written with it at {actual}")
            });
        }
    }
    check_mismatches(log, linearized, findings);
}

/// The entry's neighbours in its batch are its neighbours in the log, as far as the log is known.
fn is_whole(log: &Log, origin: Origin, position: Position, end: Option<Position>) -> bool {
    let entries = &log.requests[origin.request].append.entries;
    let holds = |position: Position, index: usize| match log.slot(position) {
        Some(slot) => slot.digest == entries[index].digest,
        None => position > 0 && end.is_none_or(|end| position <= end),
    };
    (origin.entry == 0 || holds(position.saturating_sub(1), origin.entry - 1))
        && (origin.entry + 1 == entries.len() || holds(position + 1, origin.entry + 1))
}

/// A failed comparison is a linearizable read of the key, which found it elsewhere than required.
fn check_mismatches(log: &Log, linearized: &Frontier, findings: &mut Findings) {
    for request in &log.requests {
        let Outcome::Mismatch(current) = request.append.outcome else { continue };
        let at = current.max(linearized.before(request.sent));
        let is_true =
            |Condition { key, position }| position != current && log.may_be_latest(key, at, current);
        let condition = request.append.condition;
        findings.require(Promise::Conditions, condition.is_some_and(is_true), || {
            let id = request.append.request;
            format!("request {id} with {condition:?} was wrongly told that the key is at {current}")
        });
    }
}
