//! When was the offered load more than the links or the machine could carry?
//!
//! The answer comes from the scenario, the faults and the appends that were due, and never from how the system
//! behaved, so a stall cannot excuse itself. Each [`Resource`] is an ideal queue, which is given the work that
//! any design must put through it:
//!
//! | resource | work | capacity |
//! |---|---|---|
//! | a site | its appends, once | all its links to running replicas together, its uplink and its policer |
//! | a site's hogs | their appends, which go to one replica | the widest way to one replica and on to a majority |
//! | intake | the other sites' appends, at each replica of the best majority | all that replica's inbound links, and its downlink |
//! | copying | every append, once for each other replica of a majority | all the links and uplinks of all sites |
//! | the machine | every append | [`APPENDS_PER_CORE_S`] for each core that a majority's replicas have |
//!
//! Subscribers, reads, retries and catch-up are not counted: they can wait, and appends must not wait for them.
//! A hog's appends count only towards excusing hogs, since the excess must be refused fairly.
//!
//! The answered appends are then put through the same formulas, which says how much of an overloaded resource's
//! capacity the system used.

use std::collections::BTreeMap;
use std::ops::Range;

use super::queue::{Queue, TICK};
use crate::history::{Append, Fault, History, Micros, SECOND};
use crate::measure::{Floors, seconds};
use crate::scenario::{Effect, Site, Strike};

/// Throughput is judged over parts of an overload that are this long at most, so a good start cannot hide a collapse.
const WINDOW_MAX: Micros = 10 * SECOND;
/// What the packets' headers and the replicas' votes leave of a link.
const USABLE_SHARE: f64 = 0.9;
/// What an entry needs beside its value: a key and a request ID.
const ENTRY_OVERHEAD_BYTES: f64 = 40.0;
/// A replica must carry 50,000 appends a second on four cores, and proportionally fewer on fewer.
const APPENDS_PER_CORE_S: f64 = 12_500.0;
const CORES_A_REPLICA_MAX: f64 = 4.0;
/// A larger append costs the machine as much as several.
const APPEND_BYTES_ORDINARY: f64 = 8192.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Resource {
    Site(Site),
    /// The hogs of a site. Only they may be shed when only they do not fit.
    Hogs(Site),
    Intake,
    Copying,
    Machine,
}

/// A part of an overload of one resource.
struct Window {
    span: Range<Micros>,
    /// The work of the appends that were due in it and were answered, as a share of what the resource could do.
    carried_share: f64,
}

/// The times at which each resource was overloaded, and how much of its capacity the system used then.
pub struct Overloads(BTreeMap<Resource, Vec<Window>>);

impl Overloads {
    pub fn with_hogs(history: &History, floors: &Floors) -> Overloads {
        Overloads::of(history, floors, |append| !append.copy)
    }

    pub fn without_hogs(history: &History, floors: &Floors) -> Overloads {
        Overloads::of(history, floors, |append| !append.copy && !append.hog)
    }

    fn of(history: &History, floors: &Floors, is_load: fn(&Append) -> bool) -> Overloads {
        let mut queues: BTreeMap<Resource, (Queue, Vec<Usage>)> = BTreeMap::new();
        let answered = Offered::by_tick(history, |append| !append.copy && append.is_answered_in_time());
        let outages = floors.outages(None);
        for ((from, offered), (_, mut answered)) in Offered::by_tick(history, is_load).zip(answered) {
            // A hog shares its way with the other writers of its site.
            answered.hog_bytes.clone_from(&answered.bytes);
            let capacities = Capacities::at(history, from + TICK / 2);
            let has_majority = !outages.iter().any(|&(begins, ends)| begins < from + TICK && from < ends);
            for ((resource, offered_s), (_, answered_s)) in
                capacities.work_s(&offered).into_iter().zip(capacities.work_s(&answered))
            {
                let (queue, usage) = queues.entry(resource).or_default();
                queue.step(from, offered_s);
                usage.extend(has_majority.then_some(Usage { from, offered_s, answered_s }));
            }
        }
        let windows = |(queue, usage): (Queue, Vec<Usage>)| {
            queue.finish().into_iter().flat_map(split).map(|span| Window::measure(span, &usage)).collect()
        };
        Overloads(queues.into_iter().map(|(resource, queue)| (resource, windows(queue))).collect())
    }

    /// Whether anything was overloaded at some time in the span.
    pub fn any_in(&self, span: Range<Micros>) -> bool {
        self.0.values().flatten().any(|window| window.span.start < span.end && span.start < window.span.end)
    }

    /// If resources that the site's appends need were overloaded at that time, the share of its capacity that the
    /// busiest of them carried.
    pub fn carried_share(&self, site: Site, time: Micros) -> Option<f64> {
        [Resource::Site(site), Resource::Hogs(site), Resource::Intake, Resource::Copying, Resource::Machine]
            .iter()
            .flat_map(|resource| self.0[resource].iter().find(|window| window.span.contains(&time)))
            .map(|window| window.carried_share)
            .reduce(f64::max)
    }
}

/// Whether the links into a replica could carry, in a calm time, a quarter more than was appended in that time and twice
/// what the faults had kept from it. If so, it can be current by the end.
pub fn can_catch_up(history: &History, site: Site, calm: Range<Micros>) -> bool {
    let is_missed = |due: Micros| {
        history.faults.iter().any(|Fault { from, to, strike }| {
            let is_struck = strike.sites.contains(&site) || strike.links.iter().any(|link| link.1 == site);
            is_struck && *from < calm.start && due < *to && (due >= *from || strike.effect.loses_data())
        })
    };
    let needed = Offered::by_tick(history, |append| !append.copy).map(|(from, offered)| {
        let weight = if calm.contains(&from) { 1.25 } else { 2.0 * f64::from(is_missed(from)) };
        weight * offered.bytes.iter().sum::<f64>()
    });
    let begins = history.faults.iter().map(|fault| fault.from).filter(|from| calm.contains(from));
    let inbound = begins.chain([calm.end - 1]).map(|at| Capacities::at(history, at).inbound(site));
    needed.sum::<f64>() <= inbound.fold(f64::INFINITY, f64::min) * seconds(calm.end - calm.start)
}

/// The work of one tick in which a majority was connected, in seconds of one resource.
struct Usage {
    from: Micros,
    offered_s: f64,
    answered_s: f64,
}

impl Window {
    fn measure(span: Range<Micros>, usage: &[Usage]) -> Window {
        let index = |time| usage.partition_point(|tick| tick.from < time);
        let ticks = &usage[index(span.start)..index(span.end)];
        let offered_s: f64 = ticks.iter().map(|tick| tick.offered_s).sum();
        let possible_s = offered_s.min(seconds(ticks.len() as Micros * TICK));
        let answered_s: f64 = ticks.iter().map(|tick| tick.answered_s).sum();
        Window { span, carried_share: if possible_s > 0.0 { answered_s / possible_s } else { 1.0 } }
    }
}

/// Cuts an overload into equal parts of at most [`WINDOW_MAX`].
fn split(Range { start, end }: Range<Micros>) -> impl Iterator<Item = Range<Micros>> {
    let count = (end - start + WINDOW_MAX - 1) / WINDOW_MAX;
    let cut = move |index| start + (end - start) * index / count;
    (0..count).map(move |index| cut(index)..cut(index + 1))
}

/// The appends that were due in one tick.
#[derive(Clone)]
struct Offered {
    /// By site, the hogs' included.
    bytes: Vec<f64>,
    hog_bytes: Vec<f64>,
    /// In units of one ordinary append.
    machine_work: f64,
}

impl Offered {
    /// Every tick from the first append to the last, with its start.
    fn by_tick(history: &History, is_load: fn(&Append) -> bool) -> impl Iterator<Item = (Micros, Offered)> {
        let originals = || history.appends.iter().filter(|append| !append.copy);
        let tick = |append: &Append| append.call.due.div_euclid(TICK);
        let (first, last) =
            (originals().map(tick).min().unwrap_or(0), originals().map(tick).max().unwrap_or(0));
        let zeros = vec![0.0; history.sites().len()];
        let nothing = Offered { bytes: zeros.clone(), hog_bytes: zeros, machine_work: 0.0 };
        let mut ticks = vec![nothing; (last - first + 1) as usize];
        for append in originals().filter(|append| is_load(append)) {
            let offered = &mut ticks[(tick(append) - first) as usize];
            let bytes: f64 =
                append.entries.iter().map(|entry| f64::from(entry.bytes) + ENTRY_OVERHEAD_BYTES).sum();
            offered.bytes[append.call.site] += bytes;
            offered.hog_bytes[append.call.site] += if append.hog { bytes } else { 0.0 };
            offered.machine_work += (bytes / APPEND_BYTES_ORDINARY).max(1.0);
        }
        (first..).map(|tick| tick * TICK).zip(ticks)
    }
}

/// What the network and the machine can carry in a second, with the faults of one moment in force.
struct Capacities {
    /// The usable bytes by `[from][to]`. Nothing can be sent to a replica that is not running.
    links: Vec<Vec<f64>>,
    /// By site, with any policer.
    uplinks: Vec<f64>,
    downlink: f64,
    running: Vec<bool>,
    appends: f64,
}

impl Capacities {
    fn at(history: &History, time: Micros) -> Capacities {
        let (network, sites) = (&history.run.scenario.network, 0..history.sites().len());
        let in_force = history.faults.iter().filter(|fault| (fault.from..fault.to).contains(&time));
        let strikes: Vec<Strike> = in_force.map(|fault| fault.strike.clone()).collect();
        let stops = |strike: &Strike, site| {
            (strike.effect.kills() || strike.effect == Effect::Pause) && strike.sites.contains(&site)
        };
        let running: Vec<bool> =
            sites.clone().map(|site| !strikes.iter().any(|strike| stops(strike, site))).collect();
        let link = |from: Site, to: Site| {
            let conditions = network.conditions(&strikes, from, to);
            if from == to || !running[to] || conditions.is_cut() {
                return 0.0;
            }
            // Each competing flow may have as much of a link as we do.
            let sharers = 1 + network.contested_links().filter(|link| *link == (from, to)).count();
            let capacity = conditions.bytes_per_s.unwrap_or(f64::INFINITY);
            capacity * USABLE_SHARE * (1.0 - conditions.loss) / sharers as f64
        };
        // The lab itself counts as one more replica.
        let cores = history
            .end
            .as_ref()
            .and_then(|end| end.cores)
            .map(|cores| cores as f64 / (sites.len() + 1) as f64);
        // The slowest replica of the fastest majority sets the pace.
        let limit = |site| Strike::cores(&strikes, site).unwrap_or(CORES_A_REPLICA_MAX);
        let mut limits = Vec::from_iter(sites.clone().filter(|&site| running[site]).map(limit));
        limits.sort_by(|a, b| b.total_cmp(a));
        let cores =
            cores.iter().chain(limits.get(sites.len() / 2)).fold(CORES_A_REPLICA_MAX, |a, b| a.min(*b));
        Capacities {
            links: sites.clone().map(|from| sites.clone().map(|to| link(from, to)).collect()).collect(),
            uplinks: sites.map(|site| network.outbound_bytes_per_s(&strikes, site) * USABLE_SHARE).collect(),
            downlink: network.downlink_bytes_per_s().unwrap_or(f64::INFINITY) * USABLE_SHARE,
            running,
            appends: APPENDS_PER_CORE_S * cores,
        }
    }

    /// How many seconds each resource needs for what was offered.
    fn work_s(&self, offered: &Offered) -> Vec<(Resource, f64)> {
        let (sites, total) = (0..self.running.len(), offered.bytes.iter().sum::<f64>());
        // A site with no link at all has no majority, and that is not an overload.
        let time = |work: f64, capacity: f64| if capacity > 0.0 { work / capacity } else { 0.0 };
        let all_outbound = sites.clone().map(|site| self.outbound(site)).sum();
        let mut work_s = vec![
            (Resource::Machine, offered.machine_work / self.appends),
            (Resource::Copying, time(total * self.copies() as f64, all_outbound)),
        ];
        let mut intakes_s = Vec::new();
        for site in sites {
            work_s.push((Resource::Site(site), time(offered.bytes[site], self.outbound(site))));
            work_s.push((Resource::Hogs(site), time(offered.hog_bytes[site], self.widest_way(site))));
            let inbound = self.inbound(site);
            intakes_s.extend((inbound > 0.0).then(|| (total - offered.bytes[site]) / inbound));
        }
        // The slowest replica of the fastest majority.
        intakes_s.sort_by(f64::total_cmp);
        work_s.push((Resource::Intake, intakes_s.get(self.copies()).copied().unwrap_or(0.0)));
        work_s
    }

    /// How many replicas beside the first must hold an append.
    fn copies(&self) -> usize {
        self.running.len() / 2
    }

    fn inbound(&self, site: Site) -> f64 {
        self.links.iter().map(|links| links[site]).sum::<f64>().min(self.downlink)
    }

    fn outbound(&self, site: Site) -> f64 {
        self.links[site].iter().sum::<f64>().min(self.uplinks[site])
    }

    /// The most that one writer at `site` can send through one replica, which sends it on to a majority.
    fn widest_way(&self, site: Site) -> f64 {
        let through = |replica: Site| {
            let mut links = self.links[replica].clone();
            links.sort_by(|a, b| b.total_cmp(a));
            let onward = links[..self.copies()]
                .iter()
                .fold(self.uplinks[replica] / self.copies() as f64, |a, b| a.min(*b));
            let onward = onward.min(self.downlink);
            if replica == site { onward } else { onward.min(self.links[site][replica]) }
        };
        (0..self.running.len()).filter(|&replica| self.running[replica]).map(through).fold(0.0, f64::max)
    }
}
