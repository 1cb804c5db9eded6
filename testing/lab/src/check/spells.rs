//! Which replicas and links were sound at each time, going by the faults, and how fast they could have committed.

use std::ops::Range;

use crate::history::{Fault, History, Micros, PATIENCE, SECOND};
use crate::measure::{REBOOT_GRACE, absence, in_effect, seconds};
use crate::scenario::{Site, Strike};

/// A floor of more than a tenth of a client's patience does not leave ample time.
pub const FLOOR_MS_MAX: f64 = (PATIENCE / 10 / 1000) as f64;
/// An append that had a majority in reach for this long on end is not excused by an outage before or after.
pub const AMPLE: Micros = PATIENCE / 2;
pub const GAP_MAX: Micros = 2 * SECOND;
const GAP_FLOORS_MAX: f64 = 5.0;
/// A link that loses more than this share of its packets is not sound.
const LOSS_MAX: f64 = 0.1;

/// Whether replicas with this floor must commit something in the span.
pub fn is_too_long(span: &Range<Micros>, floor_s: f64) -> bool {
    let length = span.end.saturating_sub(span.start);
    length > GAP_MAX && seconds(length) > GAP_FLOORS_MAX * floor_s
}

/// A time in which no fault, and no wait after a reboot, begins or ends.
pub struct Spell {
    pub span: Range<Micros>,
    /// By `[from][to]`: what a message takes at worst, or `None` if the link or the replica at `from` is not sound.
    one_way_s: Vec<Vec<Option<f64>>>,
    sync_s: Vec<f64>,
    /// By site: it has rebooted, and may still hold out for all voters or a proven majority.
    is_unproven: Vec<bool>,
}

impl Spell {
    pub fn all(history: &History) -> Vec<Spell> {
        let spans = history.faults.iter().flat_map(|fault| {
            fault.strike.sites.iter().map(|&site| away(history, fault, site)).chain([in_effect(fault)])
        });
        let mut moments = Vec::from_iter(spans.flat_map(|span| [span.start, span.end]));
        if history.faults.iter().any(|fault| fault.strike.effect.cuts_power()) {
            moments.extend(moments.clone().iter().map(|moment| moment + REBOOT_GRACE));
        }
        moments.extend([Micros::MIN, Micros::MAX]);
        moments.sort_unstable();
        moments.dedup();
        let sizes = history.appends.iter().flat_map(|append| &append.entries).map(|entry| entry.bytes);
        let value_bytes = f64::from(sizes.max().unwrap_or(0));
        let spell = |pair: &[Micros]| Spell::of(history, pair[0]..pair[1], value_bytes);
        let mut spells = Vec::from_iter(moments.windows(2).map(spell));
        Spell::mark_unproven(history, &mut spells);
        spells
    }

    /// A replica holds out from its reboot until it has had the time to record its return, or until the grace has passed
    /// since it first reached a majority.
    fn mark_unproven(history: &History, spells: &mut [Spell]) {
        #[derive(Clone, Copy, Default)]
        struct Wait {
            began: Option<Micros>,
            can_prove_since: Option<Micros>,
        }
        let mut waits = vec![None::<Wait>; history.sites().len()];
        for spell in spells {
            let Range { start, end } = spell.span;
            let reboots =
                history.faults.iter().filter(|it| it.from == start && it.strike.effect.cuts_power());
            reboots.flat_map(|it| &it.strike.sites).for_each(|&site| waits[site] = Some(Wait::default()));
            spell.is_unproven = waits.iter().map(Option::is_some).collect();
            for (site, wait) in waits.iter_mut().enumerate() {
                wait.take_if(|Wait { began, can_prove_since }| {
                    let floor_s = spell.to_proof_s(site);
                    *began = began.or(spell.to_majority_s(site, |_| true).is_finite().then_some(start));
                    *can_prove_since = floor_s.is_finite().then(|| can_prove_since.unwrap_or(start));
                    began.is_some_and(|at| end >= at + REBOOT_GRACE)
                        || can_prove_since.is_some_and(|since| is_too_long(&(since..end), floor_s))
                });
            }
        }
    }

    /// `value_bytes` is the size of the largest value, for which everything behind it may have to wait.
    fn of(history: &History, span: Range<Micros>, value_bytes: f64) -> Spell {
        let (network, sites) = (&history.run.scenario.network, 0..history.sites().len());
        let in_force = history.faults.iter().filter(|fault| in_effect(fault).contains(&span.start));
        let strikes: Vec<Strike> = in_force.map(|fault| fault.strike.clone()).collect();
        let is_away = |site| {
            let mut faults = history.faults.iter().filter(|fault| fault.strike.sites.contains(&site));
            faults.any(|fault| away(history, fault, site).contains(&span.start))
        };
        let shared_cap = |from| {
            let downlink = network.downlink_bytes_per_s().unwrap_or(f64::INFINITY);
            network.outbound_bytes_per_s(&strikes, from).min(downlink) / network.majority() as f64
        };
        let one_way_s = |from: Site, to: Site| {
            if is_away(from) || from == to {
                return (!is_away(from)).then_some(0.0);
            }
            let link = network.conditions(&strikes, from, to);
            let is_throttled = link.bytes_per_s != network.conditions(&[], from, to).bytes_per_s;
            let delays = [link.reordering.map(|it| it.delay), link.loss_bursts.map(|it| it.mean_length)];
            let delay = delays.into_iter().flatten().fold(link.delay + link.jitter, |sum, more| sum + more);
            // A value crosses only one way of a round trip.
            let on_wire_s =
                value_bytes / link.bytes_per_s.unwrap_or(f64::INFINITY).min(shared_cap(from)) / 2.0;
            (link.loss <= LOSS_MAX && !is_throttled).then_some(delay.as_secs_f64() + on_wire_s)
        };
        Spell {
            one_way_s: sites
                .clone()
                .map(|from| sites.clone().map(|to| one_way_s(from, to)).collect())
                .collect(),
            sync_s: sites.map(|site| Strike::sync_delay(&strikes, site).as_secs_f64()).collect(),
            is_unproven: Vec::new(),
            span,
        }
    }

    pub fn is_sound(&self, a: Site, b: Site) -> bool {
        self.round_trip_s(a, b).is_finite()
    }

    fn round_trip_s(&self, a: Site, b: Site) -> f64 {
        self.one_way_s[a][b].zip(self.one_way_s[b][a]).map_or(f64::INFINITY, |(there, back)| there + back)
    }

    /// What a replica needs to hear from a majority of all, among the sites that count.
    pub fn to_majority_s(&self, replica: Site, counts: impl Fn(&Site) -> bool) -> f64 {
        let sites = self.sync_s.len();
        let mut answers = Vec::from_iter((0..sites).filter(counts).map(|peer| self.answer_s(replica, peer)));
        answers.sort_by(f64::total_cmp);
        answers.get(sites / 2).copied().unwrap_or(f64::INFINITY)
    }

    /// The same for a proven majority or all voters, whichever is nearer.
    fn to_proof_s(&self, replica: Site) -> f64 {
        let to_all = (0..self.sync_s.len()).map(|peer| self.answer_s(replica, peer)).fold(0.0, f64::max);
        to_all.min(self.to_majority_s(replica, |&site| !self.is_unproven[site]))
    }

    fn answer_s(&self, replica: Site, peer: Site) -> f64 {
        self.round_trip_s(replica, peer) + self.sync_s[peer]
    }

    /// The highest floor at any member's site, if no other replica were running. While a member is unproven they may
    /// need others, and the floor is infinite if those are out of reach.
    pub fn floor_s(&self, members: &[Site]) -> f64 {
        let to_all =
            |replica: Site| members.iter().map(|&peer| self.answer_s(replica, peer)).fold(0.0, f64::max);
        let at = |site: Site| {
            let ways = members.iter().map(|&replica| self.round_trip_s(site, replica) + to_all(replica));
            ways.fold(f64::INFINITY, f64::min)
        };
        let to_proof_s = match members.iter().any(|&site| self.is_unproven[site]) {
            true => members.iter().map(|&site| self.to_proof_s(site)).fold(f64::INFINITY, f64::min),
            false => 0.0,
        };
        members.iter().map(|&site| at(site)).fold(to_proof_s, f64::max)
    }
}

/// When the fault keeps this replica from being sound. One that has lost data has no vote until it has rejoined, which
/// [`rejoins`](super::rejoins) limits. Never to rejoin excuses nothing, but a field run does not record it.
fn away(history: &History, fault: &Fault, site: Site) -> Range<Micros> {
    let span = absence(fault);
    if history.run.field.is_some() && fault.strike.effect.loses_data() {
        return span.start..span.end.max(history.duration() + PATIENCE);
    }
    let rejoined = rejoined(history, fault, site).filter(|_| fault.strike.effect.loses_data());
    span.start..rejoined.map_or(span.end, |at| at.max(span.end))
}

/// When a replica that the fault struck was first current again.
pub fn rejoined(history: &History, fault: &Fault, site: Site) -> Option<Micros> {
    let returns = history.catch_ups.iter().filter(|it| it.site == site && it.from >= fault.from);
    returns.min_by_key(|it| it.from)?.current
}
