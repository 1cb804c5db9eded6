//! The checker: judges every promise from a history alone.
//!
//! Checking linearizability is a search in general. Here every answer names a position, so the system
//! has already claimed one order, and checking that claim is sorting and looking up. The answers are first
//! assembled into one [`log`], which finds forks, inventions and repeats; the rest is checked against it.

mod appends;
mod by_position;
mod capacity;
mod followers;
mod homes;
mod leases;
mod log;
mod progress;
mod queue;
mod read_back;
mod reads;
mod rejoins;
mod requests;
mod spells;
mod stalls;
mod stored;
#[cfg(test)]
mod tests;
mod verdict;

use std::ops::RangeInclusive;

use self::log::Log;
use self::requests::{Frontier, linearizable_answers};
use self::verdict::Findings;
pub use self::verdict::{Promise, Verdict};
use crate::history::{History, Position};

/// What the checker takes the log from `first` on to count for against Quorumline's retention.
pub fn log_bytes_from(history: &History, first: Position) -> RangeInclusive<u64> {
    let log = Log::assemble(history, &mut Findings::new(history.run.system));
    stored::bytes_from(history, &log, &[first]).remove(0)
}

/// One verdict for each of [`Promise::ALL`].
pub fn check(history: &History) -> Vec<Verdict> {
    let mut findings = Findings::new(history.run.system);
    let (log, (linearized, spells)) = rayon::join(
        || Log::assemble(history, &mut findings),
        || {
            (
                Frontier::new(linearizable_answers(history)).delayed(history.clock_tolerance()),
                spells::Spell::all(history),
            )
        },
    );
    let parts: [&(dyn Fn(&mut Findings) + Sync); _] = [
        &|findings| appends::check(history, &log, &linearized, findings),
        &|findings| reads::check(history, &log, &linearized, findings),
        &|findings| followers::check(history, &log, &linearized, findings),
        &|findings| leases::check(history, &log, findings),
        &|findings| read_back::check(history, &log, findings),
        // Stalls go first, so that the appends which they strand do not crowd them out of the examples.
        &|findings| stalls::check(history, &spells, findings),
        &|findings| progress::check(history, &spells, findings),
    ];
    findings.check_each(history.run.system, &parts, |part, findings| part(findings));
    findings.into_verdicts()
}
