//! Rejoins: a replica that has lost its data must become current, and so get its vote back, under load too.
//!
//! It has had its chance once no fault has struck it or its links for [`REJOIN_MAX`], while a near majority of the others was
//! sound, nothing was overloaded, and its links could carry the log.

use std::ops::Range;

use super::capacity::{Overloads, can_catch_up};
use super::spells::{FLOOR_MS_MAX, Spell, rejoined};
use super::{Findings, Promise};
use crate::history::{Fault, History, Micros, SECOND};
use crate::measure::{in_effect, seconds};
use crate::scenario::Site;

/// As long as any replica has between the last fault and a roll call.
const REJOIN_MAX: Micros = 30 * SECOND;

pub fn check(history: &History, spells: &[Spell], overloads: &Overloads, findings: &mut Findings) {
    // Nobody watches the replicas of a field run return.
    if history.run.field.is_some() {
        return;
    }
    for fault in history.faults.iter().filter(|fault| fault.strike.effect.loses_data()) {
        for &site in &fault.strike.sites {
            let rejoined = rejoined(history, fault, site);
            let was_enough = |calm: Range<Micros>| {
                calm.end - calm.start > REJOIN_MAX
                    && !overloads.any_in(calm.clone())
                    && can_catch_up(history, site, calm)
            };
            let is_in_time = |at| !calms(history, spells, site, fault.to..at).into_iter().any(was_enough);
            findings.require(Promise::Progress, rejoined.is_some_and(is_in_time), || {
                let (site, start_s) = (&history.sites()[site], seconds(fault.to));
                let end =
                    rejoined.map_or("never rejoined".into(), |at| format!("rejoined at {} s", seconds(at)));
                format!("{site} started without its data at {start_s} s, and {end}")
            });
        }
    }
}

/// The parts of the span in which nothing struck the site, and there was a near majority.
fn calms(history: &History, spells: &[Spell], site: Site, span: Range<Micros>) -> Vec<Range<Micros>> {
    let strikes = |Fault { strike, .. }: &&Fault| {
        let has_link = strike.links.iter().any(|&(from, to)| from == site || to == site);
        strike.sites.contains(&site) || (strike.sites.is_empty() && has_link)
    };
    let is_calm = |spell: &Spell| {
        !history.faults.iter().filter(strikes).any(|fault| in_effect(fault).contains(&spell.span.start))
            && (0..history.sites().len()).any(|hub| spell.to_majority_s(hub, |_| true) * 1e3 <= FLOOR_MS_MAX)
    };
    let within =
        |run: &[Spell]| Some(run.first()?.span.start.max(span.start)..run.last()?.span.end.min(span.end));
    spells.split(|spell| !is_calm(spell)).filter_map(within).filter(|calm| !calm.is_empty()).collect()
}
