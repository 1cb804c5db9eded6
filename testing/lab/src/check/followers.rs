//! Promises to those who read at a follower. That the entries are the right ones for their positions was
//! checked when the log was assembled.

use std::collections::HashMap;

use super::log::{Log, Slot};
use super::requests::Frontier;
use super::{Findings, Promise};
use crate::history::{History, Position, Staleness};
use crate::measure::seconds;
use crate::system::key_name;

pub fn check(history: &History, log: &Log, linearized: &Frontier, findings: &mut Findings) {
    for &Staleness { site, sent, position, staleness_ms } in &history.stalenesses {
        let owed = linearized.before(sent.saturating_sub_unsigned(staleness_ms.saturating_mul(1000)));
        findings.require(Promise::Staleness, position >= owed, || {
            let (site, sent_s) = (&history.sites()[site], seconds(sent));
            format!("at {sent_s} s a follower at {site} claimed {staleness_ms} ms, at {position} rather than {owed}")
        });
    }
    if !history.watches.is_empty() {
        check_watches(history, log, findings);
    }
}

fn check_watches(history: &History, log: &Log, findings: &mut Findings) {
    let name = |(position, slot): (Position, &Slot)| {
        (position, key_name(slot.origin.and_then(|origin| log.entry(origin).key)))
    };
    let names: Vec<_> = log.slots().map(name).collect();
    let mut due_by_prefix: HashMap<&str, Vec<Position>> = HashMap::new();
    for (number, (watch, sightings)) in history.watches.iter().enumerate() {
        let due = due_by_prefix.entry(&watch.prefix).or_insert_with(|| {
            names
                .iter()
                .filter(|(_, name)| name.starts_with(&watch.prefix))
                .map(|(position, _)| *position)
                .collect()
        });
        let mut due = due.iter().copied();
        let mut got = sightings.iter().flat_map(|sighting| sighting.entries.iter());
        let wrong = got.find_map(|(position, _)| {
            Some((position, due.next())).filter(|(_, next)| *next != Some(position))
        });
        findings.require(Promise::Subscribers, wrong.is_none(), || {
            let (position, next) = wrong.unwrap_or_default();
            format!("watch {number} on {:?} got {position} when {next:?} was next", watch.prefix)
        });
        let missed = due.find(|&position| log.slot(position).is_some_and(|slot| slot.acknowledged));
        findings.require(Promise::Progress, wrong.is_some() || missed.is_none(), || {
            format!("watch {number} on {:?} never got {}", watch.prefix, missed.unwrap_or_default())
        });
    }
}
