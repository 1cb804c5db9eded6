//! Stalls: a majority that is sound and linked must keep committing, whatever the other replicas do.
//!
//! A stall is a time in which appends wait at the sites of one majority and none of them is answered, while that
//! same majority stays sound and linked. It is a breach if it lasts longer than
//!
//! ```text
//! max(2 s, 5 × the floor that this majority would have if it were alone)
//! ```
//!
//! A fault that strikes a member excuses only its own duration, so the gap that follows a short one counts.

use std::ops::Range;

use super::spells::{GAP_MAX, Spell, is_too_long};
use super::{Findings, Promise};
use crate::history::{History, Micros};
use crate::measure::seconds;
use crate::scenario::Site;

/// Bounds the search. It is enough for every majority of up to 17 sites.
const GROUPS_MAX: usize = 100_000;

/// Sorted and disjoint.
type Spans = Vec<Range<Micros>>;

pub fn check(history: &History, spells: &[Spell], findings: &mut Findings) {
    let mut search = Search::new(history, spells);
    let anyone_waits = union(search.waits.iter().flatten().cloned());
    search.extend(&mut Vec::new(), anyone_waits);
    for (span, members) in &search.stalls {
        findings.require(Promise::Progress, false, || {
            let names = Vec::from_iter(members.iter().map(|&site| history.sites()[site].as_str())).join(", ");
            let (length_s, from_s) = (seconds(span.end - span.start), seconds(span.start));
            format!("{names} were sound and linked, but no append there was answered for {length_s} s from {from_s} s")
        });
    }
}

/// Builds up majorities site by site, and keeps only the times that could still be a stall of all the members.
struct Search<'h> {
    history: &'h History,
    spells: &'h [Spell],
    /// By site: when an append was waiting there, and the long times with no first answer there.
    waits: Vec<Spans>,
    silences: Vec<Spans>,
    groups_tried: usize,
    stalls: Vec<(Range<Micros>, Vec<Site>)>,
}

impl<'h> Search<'h> {
    fn new(history: &'h History, spells: &'h [Spell]) -> Self {
        let sites = history.sites().len();
        let (mut waits, mut answers) = (vec![Vec::new(); sites], vec![vec![Micros::MIN / 2]; sites]);
        for append in history.appends.iter().filter(|append| append.is_timed()) {
            waits[append.call.site].push(append.call.due..append.call.done);
            answers[append.call.site].extend(append.outcome.is_answer().then_some(append.call.done));
        }
        let silences = |mut answers: Vec<Micros>| {
            answers.push(Micros::MAX / 2);
            answers.sort_unstable();
            answers.windows(2).map(|pair| pair[0]..pair[1]).filter(is_long).collect()
        };
        Search {
            history,
            spells,
            waits: waits.into_iter().map(union).collect(),
            silences: answers.into_iter().map(silences).collect(),
            groups_tried: 0,
            stalls: Vec::new(),
        }
    }

    fn extend(&mut self, members: &mut Vec<Site>, mut candidates: Spans) {
        let (sites, majority) = (self.waits.len(), self.history.run.scenario.network.majority());
        if members.len() == majority {
            let waiting = union(members.iter().flat_map(|&site| self.waits[site].iter().cloned()));
            let found =
                long_overlaps(&candidates, &waiting).into_iter().filter_map(|gap| self.stall(members, gap));
            let found = Vec::from_iter(found.map(|stall| (stall, members.clone())));
            return self.stalls.extend(found);
        }
        for site in members.last().map_or(0, |last| last + 1)..=sites - (majority - members.len()) {
            // One stall is reported once, though many majorities may have suffered it.
            let unreported = complement(union(self.stalls.iter().map(|(span, _)| span.clone())));
            candidates = long_overlaps(&candidates, &unreported);
            if candidates.is_empty() || self.groups_tried >= GROUPS_MAX {
                return;
            }
            self.groups_tried += 1;
            members.push(site);
            let is_linked = |spell: &&Spell| members.iter().all(|&other| spell.is_sound(site, other));
            let linked = union(self.spells.iter().filter(is_linked).map(|spell| spell.span.clone()));
            self.extend(members, long_overlaps(&long_overlaps(&candidates, &self.silences[site]), &linked));
            members.pop();
        }
    }

    /// The first part of the gap that is too long for the highest floor in that part.
    fn stall(&self, members: &[Site], gap: Range<Micros>) -> Option<Range<Micros>> {
        let spells = self.spells.iter().map(|spell| (overlap(&spell.span, &gap), spell));
        let parts = spells.filter(|(span, _)| !span.is_empty());
        let parts = Vec::from_iter(parts.map(|(span, spell)| (span, spell.floor_s(members))));
        (0..parts.len()).find_map(|first| {
            let mut floor_s = 0.0_f64;
            let too_long = parts[first..].iter().filter_map(|(last, its_floor_s)| {
                floor_s = floor_s.max(*its_floor_s);
                let span = parts[first].0.start..last.end;
                is_too_long(&span, floor_s).then_some(span)
            });
            too_long.last()
        })
    }
}

fn is_long(span: &Range<Micros>) -> bool {
    span.end.saturating_sub(span.start) > GAP_MAX
}

fn overlap(a: &Range<Micros>, b: &Range<Micros>) -> Range<Micros> {
    a.start.max(b.start)..a.end.min(b.end)
}

fn union(spans: impl IntoIterator<Item = Range<Micros>>) -> Spans {
    let mut spans = Vec::from_iter(spans);
    spans.sort_unstable_by_key(|span| span.start);
    spans.dedup_by(|next, merged| {
        let does_touch = next.start <= merged.end;
        if does_touch {
            merged.end = merged.end.max(next.end);
        }
        does_touch
    });
    spans
}

fn complement(spans: Spans) -> Spans {
    let starts = [Micros::MIN].into_iter().chain(spans.iter().map(|span| span.end));
    let ends = spans.iter().map(|span| span.start).chain([Micros::MAX]);
    starts.zip(ends).map(|(start, end)| start..end).collect()
}

/// The times that lie in both, and are longer than [`GAP_MAX`].
fn long_overlaps(ours: &Spans, theirs: &Spans) -> Spans {
    let within = |span: &Range<Micros>| {
        let later = &theirs[theirs.partition_point(|other| other.end <= span.start)..];
        Vec::from_iter(
            later.iter().take_while(|other| other.start < span.end).map(|other| overlap(span, other)),
        )
    };
    ours.iter().flat_map(within).filter(is_long).collect()
}
