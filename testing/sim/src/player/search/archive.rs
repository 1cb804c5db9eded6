//! The worst schedule so far of each kind of attack, as in MAP-Elites (Mouret and Clune, 2015).
//!
//! A schedule's *niche* is the set of the kinds of fault in it. It competes only within its niche and with the
//! niches that have a subset of its faults. So a strong attack cannot crowd out a weak one of another kind.
//!
//! Nor can it fill other niches by carrying faults that do nothing: a schedule that makes progress is also played
//! without each of its kinds in turn, and is dropped if one of those is nearly as bad.

use std::collections::BTreeSet;

use quorumline_lab::scenario::FaultKind;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::schedule::{KINDS, Schedule};
use super::trial::Trial;

/// A wait must be longer by this factor to count as progress.
const MARGIN: f64 = 1.1;
/// A wait must be longer by this factor to justify more kinds of fault. Any change moves a wait somewhat by chance.
const KIND_MARGIN: f64 = 1.25;
/// After this many children without progress, a schedule is ranked as if its wait were half as long.
const CHILDREN_TO_HALVE: f64 = 40.0;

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
    /// The kinds of gene that it has yet to be played without. `None` stands for the blip.
    doubts: Vec<Option<FaultKind>>,
}

pub enum Pick {
    /// An elite without one of its parts, to be played as it is.
    Doubt(Schedule),
    Parent(Schedule),
}

impl Elite {
    fn new(find: Find) -> Elite {
        let Schedule { genes, blip, .. } = &find.schedule;
        let mut doubts: Vec<_> = blip.iter().map(|_| None).collect();
        let kinds = KINDS.into_iter().filter(|&kind| genes.iter().any(|gene| gene.blow.kind == kind));
        if kinds.clone().count() > 1 {
            doubts.extend(kinds.map(Some));
        }
        let (niche, runner_up) = (Niche::of(&find.schedule), find.schedule.clone());
        Elite { niche, runner_up, mark_s: find.trial.wait_s, find, children: 0, doubts }
    }

    fn beats(&self, other: &Elite) -> bool {
        let margin = if self.niche == other.niche { 1.0 } else { KIND_MARGIN };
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
        let mut new = Elite::new(find);
        if let Some(old) = self.elites.iter_mut().find(|old| old.niche == new.niche) {
            if new.mark_s * MARGIN >= old.find.trial.wait_s {
                old.runner_up.clone_from(&new.runner_up);
            }
            if new.mark_s < old.mark_s * MARGIN {
                (new.mark_s, new.children) = (old.mark_s, old.children);
                new.doubts.clone_from(&old.doubts);
            }
        }
        if self.elites.iter().any(|old| old.beats(&new)) {
            return;
        }
        self.elites.retain(|old| !new.beats(old));
        self.elites.push(new);
    }

    /// Picks the elite of rank r, from 1, with a chance that falls as 1/r. Only those that are picked are worth
    /// the runs that settle a doubt.
    pub fn pick(&mut self, rng: &mut ChaCha8Rng) -> Option<Pick> {
        self.elites.sort_by(|a, b| b.promise().total_cmp(&a.promise()));
        let rank = (self.elites.len() as f64 + 1.0).powf(rng.random()) as usize;
        let elite = self.elites.get_mut(rank - 1)?;
        if let Some(part) = elite.doubts.pop() {
            let mut schedule = elite.find.schedule.clone();
            schedule.genes.retain(|gene| Some(gene.blow.kind) != part);
            schedule.blip.take_if(|_| part.is_none());
            return Some(Pick::Doubt(schedule));
        }
        elite.children += 1;
        Some(Pick::Parent(if rng.random() { &elite.runner_up } else { &elite.find.schedule }.clone()))
    }

    /// Any elite, with equal chances.
    pub fn pick_mate(&self, rng: &mut ChaCha8Rng) -> Option<&Schedule> {
        self.elites.choose(rng).map(|elite| &elite.find.schedule)
    }

    /// The longest wait first.
    pub fn into_finds(self) -> Vec<Find> {
        let mut finds: Vec<_> = self.elites.into_iter().map(|elite| elite.find).collect();
        finds.sort_by(|a, b| b.trial.wait_s.total_cmp(&a.trial.wait_s));
        finds
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Find {
    pub schedule: Schedule,
    pub trial: Trial,
}
