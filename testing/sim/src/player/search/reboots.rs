//! The wait after a reboot, which is documented, and so is no find (see "After a reboot" in `docs/operations.md`).

use std::ops::Range;

use quorumline_lab::history::{Fault, History, Micros, SECOND};
use quorumline_lab::measure::{REBOOT_GRACE, in_effect};
use quorumline_lab::scenario::{Effect, Site};

/// What a cluster waits for later members, if a majority has rebooted.
const LATER_MEMBERS_WAIT: Micros = 32 * SECOND / 10;

/// When the sound sites may wait because some of them have lost power. That is until they can reach all voters, or a
/// majority that has not rebooted, and for the grace at most.
pub fn wait_after_reboot(history: &History, sound_sites: &[Site]) -> Range<Micros> {
    let reboots = || history.faults.iter().filter(|fault| fault.strike.effect.cuts_power());
    let is_sound = |site: &Site| sound_sites.contains(site);
    let Some(&Fault { to: start, .. }) = reboots().find(|fault| fault.strike.sites.iter().any(is_sound))
    else {
        return 0..0;
    };
    let (sites, majority) = (0..history.sites().len(), history.run.scenario.network.majority());
    let end = start + REBOOT_GRACE;
    let in_reach_from = |site: Site| {
        let strikes = |Fault { from, strike, .. }: &&Fault| {
            let is_linked = strike.links.iter().any(|&(from, to)| from == site || to == site);
            *from < end && (strike.sites.contains(&site) || (is_linked && !is_sound(&site)))
        };
        // A lost host stays a voter until the others commit its replacement.
        let over =
            |fault: &Fault| if fault.strike.effect == Effect::Replace { end } else { in_effect(fault).end };
        history.faults.iter().filter(strikes).map(over).fold(start, Micros::max)
    };
    let is_proven =
        |site: &Site| !reboots().any(|fault| fault.from < end && fault.strike.sites.contains(site));
    let mut proven = Vec::from_iter(sites.clone().filter(is_proven).map(in_reach_from));
    proven.sort_unstable();
    let all = sites.clone().map(in_reach_from).fold(start, Micros::max).min(end);
    match proven.get(majority - 1) {
        Some(&enough) => start..all.min(enough),
        None => start..all.max(start + LATER_MEMBERS_WAIT),
    }
}
