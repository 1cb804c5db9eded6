//! Nothing acknowledged is lost: at the end every replica holds it, in its log or, once trimmed, in its keys.

use std::ops::RangeInclusive;

use foldhash::HashMap;

use super::log::Log;
use super::requests::{Frontier, acknowledgements};
use super::{Findings, Promise, stored};
use crate::history::{History, Key, Position, ReadBack, System};

pub fn check(history: &History, log: &Log, findings: &mut Findings) {
    let last = Frontier::new(acknowledgements(history)).last();
    let firsts = Vec::from_iter(history.read_backs.iter().map(first));
    let kept = Vec::from_iter(history.read_backs.iter().zip(stored::bytes_from(history, log, &firsts)));
    findings.check_each(history.run.system, &kept, |(read_back, kept_bytes), findings| {
        let site = &history.sites()[read_back.site];
        let end = read_back.log.last().unwrap_or(read_back.position).min(read_back.position);
        findings.require(Promise::NothingLost, end >= last, || {
            format!("{site} ends at {end}, but {last} was acknowledged")
        });
        for ((position, digest), next) in
            read_back.log.iter().zip(read_back.log.iter().skip(1).map(Some).chain([None]))
        {
            let altered = log.slot(position).is_some_and(|slot| slot.acknowledged && slot.digest != digest);
            findings.require(Promise::NothingLost, !altered, || {
                format!("{site} holds another entry at {position} than was acknowledged")
            });
            if let Some((next, _)) = next.filter(|(next, _)| *next != position + 1) {
                findings.require(Promise::NothingLost, false, || {
                    format!("{site} goes from {position} to {next}")
                });
            }
        }
        check_keys(site, read_back, log, findings);
        check_trimming(history, site, (first(read_back), kept_bytes), log, findings);
    });
}

fn first(read_back: &ReadBack) -> Position {
    read_back.log.first().unwrap_or(Position::MAX)
}

fn check_keys(site: &str, read_back: &ReadBack, log: &Log, findings: &mut Findings) {
    let held: HashMap<Key, Position> =
        read_back.keys.iter().map(|&(key, position, _)| (key, position)).collect();
    let mut keys: Vec<Key> = log.keys().chain(held.keys().copied()).collect();
    keys.sort_unstable();
    keys.dedup();
    for key in keys {
        let (found, right) = (held.get(&key).copied().unwrap_or(0), log.latest(key, read_back.position));
        findings.require(Promise::NothingLost, found == right, || {
            format!("{site} has key {key} at {found}, but its latest entry is at {right}")
        });
    }
}

/// A loss must not pass for retention. Each log must reach back to the first acknowledgement, or hold
/// what its replica was told to keep.
fn check_trimming(
    history: &History,
    site: &str,
    (first, kept_bytes): (Position, &RangeInclusive<u64>),
    log: &Log,
    findings: &mut Findings,
) {
    let Some((oldest, _)) = log.slots().find(|(_, slot)| slot.acknowledged) else { return };
    let is_enough = |kept_bytes: u64| {
        first <= oldest
            // Only the end of etcd's history can be read back in reasonable time.
            || history.run.system == System::Etcd
            || history.run.retained_bytes.is_some_and(|retained| kept_bytes >= retained)
    };
    let (counted, most) = (*kept_bytes.start(), *kept_bytes.end());
    findings.require(Promise::NothingLost, is_enough(most), || {
        format!(
            "{site} did not give back position {oldest}, and its log from {first} holds only {counted} bytes"
        )
    });
    findings.require(Promise::Conclusive, is_enough(counted) == is_enough(most), || {
        format!(
            "{site}'s log from {first} holds {counted} to {most} bytes, so it may be short of its retention"
        )
    });
}
