//! The worst schedule so far of each kind of attack, as in MAP-Elites (Mouret and Clune, 2015).
//!
//! A schedule's *niche* is the set of the kinds of fault in it. It competes only within its niche and with the
//! niches that have a subset of its faults. So a strong attack cannot crowd out a weak one of another kind, and
//! cannot fill other niches by carrying faults that do nothing.

use std::collections::BTreeSet;

use quorumline_lab::scenario::FaultKind;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::Find;
use super::schedule::Schedule;

/// A wait must be longer by this factor to justify another kind of fault, or to count as progress.
const MARGIN: f64 = 1.1;
/// After this many children without progress, a schedule is ranked as if its wait were half as long.
const CHILDREN_TO_HALVE: f64 = 60.0;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Niche(BTreeSet<String>);

impl Niche {
    pub fn of(schedule: &Schedule) -> Niche {
        let blip = schedule.blip.as_ref().map(|blip| match blip.blow.kind {
            kind if kind.takes_links() || kind == FaultKind::Isolate => "link-blip".into(),
            _ => "replica-blip".into(),
        });
        let kinds = schedule.genes.iter().map(|gene| format!("{:?}", gene.blow.kind));
        Niche(kinds.chain(blip).collect())
    }

    /// Such as `pause+link-blip`.
    pub fn name(&self) -> String {
        self.0.iter().map(|word| word.to_lowercase()).collect::<Vec<_>>().join("+")
    }
}

struct Elite {
    niche: Niche,
    find: Find,
    /// The latest schedule of the niche that came within [`MARGIN`] of the find. Half of the children are its, so
    /// the search can cross a plateau, and is not held by a find that was merely lucky.
    runner_up: Schedule,
    /// The wait at the last progress, and the children since.
    mark_s: f64,
    children: u32,
}

impl Elite {
    fn beats(&self, other: &Elite) -> bool {
        let margin = if self.niche == other.niche { 1.0 } else { MARGIN };
        self.niche.0.is_subset(&other.niche.0) && self.find.trial.wait_s * margin >= other.find.trial.wait_s
    }

    fn promise(&self) -> f64 {
        self.find.trial.wait_s / (1.0 + f64::from(self.children) / CHILDREN_TO_HALVE)
    }
}

#[derive(Default)]
pub struct Archive {
    elites: Vec<Elite>,
}

impl Archive {
    pub fn offer(&mut self, find: Find) {
        let (niche, runner_up) = (Niche::of(&find.schedule), find.schedule.clone());
        let mut new = Elite { niche, runner_up, mark_s: find.trial.wait_s, find, children: 0 };
        if let Some(old) = self.elites.iter_mut().find(|old| old.niche == new.niche) {
            if new.mark_s * MARGIN >= old.find.trial.wait_s {
                old.runner_up.clone_from(&new.runner_up);
            }
            if new.mark_s < old.mark_s * MARGIN {
                (new.mark_s, new.children) = (old.mark_s, old.children);
            }
        }
        if self.elites.iter().any(|old| old.beats(&new)) {
            return;
        }
        self.elites.retain(|old| !new.beats(old));
        self.elites.push(new);
    }

    /// Picks the schedule of rank r, from 1, with a chance of about 1/r over the sum of those.
    pub fn pick_parent(&mut self, rng: &mut ChaCha8Rng) -> Option<Schedule> {
        self.elites.sort_by(|a, b| b.promise().total_cmp(&a.promise()));
        let rank = (self.elites.len() as f64 + 1.0).powf(rng.random()) as usize;
        let elite = self.elites.get_mut(rank - 1)?;
        elite.children += 1;
        Some(if rng.random() { &elite.runner_up } else { &elite.find.schedule }.clone())
    }

    /// The longest wait first.
    pub fn into_finds(self) -> Vec<Find> {
        let mut finds: Vec<_> = self.elites.into_iter().map(|elite| elite.find).collect();
        finds.sort_by(|a, b| b.trial.wait_s.total_cmp(&a.trial.wait_s));
        finds
    }
}
