//! The floor: what the network alone demands of a request, given the faults in force.
//!
//! Faults cut time into spells of constant [`Conditions`]. A request's floor takes each link, disk and
//! replica at its worst over the spells that meet the second after it was due.

use crate::history::{Fault, History, Micros, SECOND};
use crate::scenario::{Effect, Network, Site};

const LOOK_AHEAD: Micros = SECOND;
/// A replica counts as running only this long after a restart, or after an absence longer than this.
const GRACE: Micros = 5 * SECOND;
/// For how long a rebooted replica may hold out for voters that are away: the default of `start_grace_ms`.
pub const REBOOT_GRACE: Micros = 7 * SECOND;

#[derive(Clone)]
struct Conditions {
    running: Vec<bool>,
    sync_ms: Vec<f64>,
    /// Infinite where the link is cut.
    one_way_ms: Vec<Vec<f64>>,
}

impl Conditions {
    fn at(time: Micros, network: &Network, faults: &[Fault]) -> Conditions {
        let count = network.sites.len();
        let mut running = vec![true; count];
        let mut sync_ms = vec![0.0_f64; count];
        // A delay replaces a link's own, even with a shorter one. Of several, the worst wins.
        let mut struck_ms = vec![vec![None::<f64>; count]; count];
        for fault in faults {
            let sites = fault.strike.sites.iter().copied();
            if absence(fault).contains(&time) {
                sites.clone().for_each(|site| running[site] = false);
            }
            if !(fault.from..fault.to).contains(&time) {
                continue;
            }
            if let Effect::SlowDisk { delay_ms } = fault.strike.effect {
                sites.for_each(|site| sync_ms[site] = sync_ms[site].max(delay_ms));
            }
            let Some(ms) = one_way_ms(fault.strike.effect) else { continue };
            for &(from, to) in &fault.strike.links {
                struck_ms[from][to] = Some(struck_ms[from][to].map_or(ms, |other| other.max(ms)));
            }
        }
        let own_ms = |from: Site, to: Site| match network.loss_percent {
            100.0.. if from != to => f64::INFINITY,
            _ => struck_ms[from][to].unwrap_or(network.rtt_ms[from][to] / 2.0),
        };
        let one_way_ms = (0..count).map(|from| (0..count).map(|to| own_ms(from, to)).collect()).collect();
        Conditions { running, sync_ms, one_way_ms }
    }

    fn worst(mut self, other: &Conditions) -> Conditions {
        self.running.iter_mut().zip(&other.running).for_each(|(ours, theirs)| *ours &= theirs);
        let ours = self.one_way_ms.iter_mut().flatten().chain(&mut self.sync_ms);
        let theirs = other.one_way_ms.iter().flatten().chain(&other.sync_ms);
        ours.zip(theirs).for_each(|(ours, theirs)| *ours = ours.max(*theirs));
        self
    }

    /// The floor for a client at each site; infinite where there is none.
    fn floors_ms(&self) -> Vec<f64> {
        let count = self.running.len();
        let running = || (0..count).filter(|&site| self.running[site]);
        let round_trip = |a: Site, b: Site| self.one_way_ms[a][b] + self.one_way_ms[b][a];
        let to_majority = |replica: Site| {
            // Its own answer is needed whatever it costs, so it takes the first place, and is added below.
            let answer =
                |peer| if peer == replica { 0.0 } else { round_trip(replica, peer) + self.sync_ms[peer] };
            let mut answers: Vec<f64> = running().map(answer).collect();
            answers.sort_by(f64::total_cmp);
            answers.get(count / 2).map_or(f64::INFINITY, |last| last.max(self.sync_ms[replica]))
        };
        let through: Vec<(Site, f64)> = running().map(|replica| (replica, to_majority(replica))).collect();
        let least =
            |site| through.iter().map(|&(replica, ms)| round_trip(site, replica) + ms).reduce(f64::min);
        (0..count).map(|site| least(site).unwrap_or(f64::INFINITY)).collect()
    }
}

fn one_way_ms(effect: Effect) -> Option<f64> {
    match effect {
        Effect::Delay { rtt_ms } => Some(rtt_ms / 2.0),
        Effect::Cut | Effect::Isolate | Effect::Loss { loss_percent: 100.0.. } => Some(f64::INFINITY),
        _ => None,
    }
}

/// A slow packet or a slow sync that began during a fault outlasts it, and holds up those behind it.
pub fn in_effect(fault: &Fault) -> std::ops::Range<Micros> {
    let tail_ms = match fault.strike.effect {
        Effect::Delay { rtt_ms } => rtt_ms / 2.0,
        Effect::SlowDisk { delay_ms } => delay_ms,
        _ => 0.0,
    };
    fault.from..fault.to + (tail_ms * 1e3) as Micros
}

/// When the fault keeps its replicas from counting as running.
pub fn absence(fault: &Fault) -> std::ops::Range<Micros> {
    // Played lengths are a little off, and that must not earn an absence of exactly 5 s the grace.
    let long = fault.to - fault.from > GRACE + SECOND / 20;
    match fault.strike.effect {
        Effect::Pause | Effect::Isolate if long => fault.from..fault.to + GRACE,
        Effect::Pause => fault.from..fault.to,
        effect if effect.kills() => fault.from..fault.to + GRACE,
        _ => fault.from..fault.from,
    }
}

/// Every site's floor from each of some moments on. The first moment is the beginning of time.
type Steps = Vec<(Micros, Vec<f64>)>;

pub struct Floors {
    of_requests: Steps,
    of_instants: Steps,
}

impl Floors {
    pub fn new(history: &History) -> Floors {
        let (network, faults) = (&history.run.scenario.network, &history.faults);
        let changes = moments(faults.iter().flat_map(|fault| [fault.from, fault.to, absence(fault).end]));
        let spells: Vec<_> =
            changes.iter().map(|&from| (from, Conditions::at(from, network, faults))).collect();
        let ahead = |time: Micros| {
            let [first, rest @ ..] = &spells[index(&spells, time)..=index(&spells, time + LOOK_AHEAD)] else {
                unreachable!("the range is inclusive");
            };
            rest.iter().fold(first.1.clone(), |worst, (_, spell)| worst.worst(spell)).floors_ms()
        };
        let steps = moments(changes.iter().flat_map(|&time| [time.saturating_sub(LOOK_AHEAD), time]));
        Floors {
            of_requests: steps.into_iter().map(|time| (time, ahead(time))).collect(),
            of_instants: spells.iter().map(|(time, spell)| (*time, spell.floors_ms())).collect(),
        }
    }

    /// `None` for a request without a majority.
    pub fn of_request_ms(&self, site: Site, due: Micros) -> Option<f64> {
        Some(self.of_requests[index(&self.of_requests, due)].1[site]).filter(|ms| ms.is_finite())
    }

    /// The highest floor of any request due at the site in the span; infinite if one had none.
    pub fn highest_ms(&self, site: Site, from: Micros, to: Micros) -> f64 {
        let steps = &self.of_requests[index(&self.of_requests, from)..=index(&self.of_requests, to)];
        steps.iter().map(|(_, floors)| floors[site]).fold(0.0, f64::max)
    }

    /// The spans in which no majority could be reached from the site, or from any site.
    pub fn outages(&self, site: Option<Site>) -> Vec<(Micros, Micros)> {
        let ends = self.of_instants.iter().skip(1).map(|(from, _)| *from).chain([Micros::MAX]);
        let is_out = |floors: &[f64]| match site {
            Some(site) => floors[site].is_infinite(),
            None => floors.iter().all(|ms| ms.is_infinite()),
        };
        self.of_instants
            .iter()
            .zip(ends)
            .filter(|((_, ms), _)| is_out(ms))
            .map(|((from, _), to)| (*from, to))
            .collect()
    }
}

fn moments(times: impl Iterator<Item = Micros>) -> Vec<Micros> {
    let mut times: Vec<Micros> = times.chain([Micros::MIN]).collect();
    times.sort_unstable();
    times.dedup();
    times
}

fn index<T>(steps: &[(Micros, T)], time: Micros) -> usize {
    steps.partition_point(|(from, _)| *from <= time) - 1
}
