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

use super::{Findings, Promise};
use crate::history::{Fault, History, Micros, SECOND};
use crate::measure::{absence, seconds};
use crate::scenario::{Effect, Site, Strike};

const GAP_MAX: Micros = 2 * SECOND;
/// For how long a rebooted replica may hold out for voters that are away: the default of `start_grace_ms`.
const REBOOT_GRACE: Micros = 7 * SECOND;
const GAP_FLOORS_MAX: f64 = 5.0;
/// A link that loses more than this share of its packets is not sound.
const LOSS_MAX: f64 = 0.1;
/// Bounds the search. It is enough for every majority of up to 17 sites.
const GROUPS_MAX: usize = 100_000;

/// Sorted and disjoint.
type Spans = Vec<Range<Micros>>;

pub fn check(history: &History, findings: &mut Findings) {
    let mut search = Search::new(history);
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
    spells: Vec<Spell>,
    /// By site: when an append was waiting there, and the long times with no first answer there.
    waits: Vec<Spans>,
    silences: Vec<Spans>,
    groups_tried: usize,
    stalls: Vec<(Range<Micros>, Vec<Site>)>,
}

impl Search<'_> {
    fn new(history: &History) -> Search<'_> {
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
            spells: Spell::all(history),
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
                (is_long(&span) && seconds(span.end - span.start) > GAP_FLOORS_MAX * floor_s).then_some(span)
            });
            too_long.last()
        })
    }
}

/// A time in which no fault begins or ends.
struct Spell {
    span: Range<Micros>,
    /// By `[from][to]`: what a message takes at worst, or `None` if the link or the replica at `from` is not sound.
    one_way_s: Vec<Vec<Option<f64>>>,
    sync_s: Vec<f64>,
}

impl Spell {
    fn all(history: &History) -> Vec<Spell> {
        let spans = history.faults.iter().flat_map(|fault| [in_effect(fault), away(history, fault)]);
        let mut moments = Vec::from_iter(spans.flat_map(|span| [span.start, span.end]));
        moments.extend([Micros::MIN, Micros::MAX]);
        moments.sort_unstable();
        moments.dedup();
        let sizes = history.appends.iter().flat_map(|append| &append.entries).map(|entry| entry.bytes);
        let value_bytes = f64::from(sizes.max().unwrap_or(0));
        moments.windows(2).map(|pair| Spell::of(history, pair[0]..pair[1], value_bytes)).collect()
    }

    /// `value_bytes` is the size of the largest value, for which everything behind it may have to wait.
    fn of(history: &History, span: Range<Micros>, value_bytes: f64) -> Spell {
        let (network, sites) = (&history.run.scenario.network, 0..history.sites().len());
        let in_force = history.faults.iter().filter(|fault| in_effect(fault).contains(&span.start));
        let strikes: Vec<Strike> = in_force.map(|fault| fault.strike.clone()).collect();
        let is_away = |site| {
            let mut faults = history.faults.iter().filter(|fault| fault.strike.sites.contains(&site));
            faults.any(|fault| away(history, fault).contains(&span.start))
        };
        let shared_caps =
            [network.uplink_bytes_per_s(), network.downlink_bytes_per_s()].into_iter().flatten();
        let shared_cap = shared_caps.fold(f64::INFINITY, f64::min) / network.majority() as f64;
        let one_way_s = |from: Site, to: Site| {
            if is_away(from) || from == to {
                return (!is_away(from)).then_some(0.0);
            }
            let link = network.conditions(&strikes, from, to);
            let is_throttled = link.bytes_per_s != network.conditions(&[], from, to).bytes_per_s;
            let delays = [link.reordering.map(|it| it.delay), link.loss_bursts.map(|it| it.mean_length)];
            let delay = delays.into_iter().flatten().fold(link.delay + link.jitter, |sum, more| sum + more);
            // A value crosses only one way of a round trip.
            let on_wire_s = value_bytes / link.bytes_per_s.unwrap_or(f64::INFINITY).min(shared_cap) / 2.0;
            (link.loss <= LOSS_MAX && !is_throttled).then_some(delay.as_secs_f64() + on_wire_s)
        };
        let sync_s = |site| {
            let delays =
                strikes.iter().filter(|strike| strike.sites.contains(&site)).map(|it| match it.effect {
                    Effect::SlowDisk { delay_ms } => delay_ms / 1e3,
                    _ => 0.0,
                });
            delays.fold(0.0, f64::max)
        };
        Spell {
            one_way_s: sites
                .clone()
                .map(|from| sites.clone().map(|to| one_way_s(from, to)).collect())
                .collect(),
            sync_s: sites.map(sync_s).collect(),
            span,
        }
    }

    fn is_sound(&self, a: Site, b: Site) -> bool {
        self.round_trip_s(a, b).is_finite()
    }

    fn round_trip_s(&self, a: Site, b: Site) -> f64 {
        self.one_way_s[a][b].zip(self.one_way_s[b][a]).map_or(f64::INFINITY, |(there, back)| there + back)
    }

    /// The highest floor at any member's site, if no other replica were running.
    fn floor_s(&self, members: &[Site]) -> f64 {
        let to_all = |replica: Site| {
            members
                .iter()
                .map(|&peer| self.round_trip_s(replica, peer) + self.sync_s[peer])
                .fold(0.0, f64::max)
        };
        let at = |site: Site| {
            let ways = members.iter().map(|&replica| self.round_trip_s(site, replica) + to_all(replica));
            ways.fold(f64::INFINITY, f64::min)
        };
        members.iter().map(|&site| at(site)).fold(0.0, f64::max)
    }
}

/// A slow packet or a slow sync that began during a fault outlasts it, and holds up those behind it.
fn in_effect(fault: &Fault) -> Range<Micros> {
    let tail_ms = match fault.strike.effect {
        Effect::Delay { rtt_ms } => rtt_ms / 2.0,
        Effect::SlowDisk { delay_ms } => delay_ms,
        _ => 0.0,
    };
    fault.from..fault.to + (tail_ms * 1e3) as Micros
}

/// When the fault keeps its replicas from being sound. One that has lost data has no vote until it has rejoined.
fn away(history: &History, fault: &Fault) -> Range<Micros> {
    use Effect::*;
    let span = absence(fault);
    if fault.strike.effect == Reboot {
        return span.start..span.end + REBOOT_GRACE;
    }
    if !matches!(fault.strike.effect, Wipe | Replace | MoveVolume | Rollback { .. } | Corrupt) {
        return span;
    }
    let rejoined = |site: &Site| {
        let returns = history.catch_ups.iter().filter(|it| it.site == *site && it.from >= fault.from);
        returns.min_by_key(|it| it.from).and_then(|it| it.current).unwrap_or(Micros::MAX)
    };
    span.start..fault.strike.sites.iter().map(rejoined).fold(span.end, Micros::max)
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
