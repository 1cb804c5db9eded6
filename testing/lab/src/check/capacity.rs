//! When was the offered load more than the links or the machine could carry?
//!
//! The answer comes from the scenario, the faults and the appends that were due, and never from how the system
//! behaved, so a stall cannot excuse itself. Each [`Resource`] is an ideal queue, which is given the work that
//! any design must put through it:
//!
//! | resource | work | capacity |
//! |---|---|---|
//! | a site | its appends, once | all its links to running replicas together, and its uplink |
//! | a site's hogs | their appends, which go to one replica | the widest way to one replica and on to a majority |
//! | intake | the other sites' appends, at each replica of the best majority | all that replica's inbound links, and its downlink |
//! | copying | every append, once for each other replica of a majority | all the links and uplinks of all sites |
//! | the machine | every append | [`APPENDS_PER_CORE_S`] for each core that a replica has |
//!
//! Subscribers, reads, retries and catch-up are not counted: they can wait, and appends must not wait for them.
//! A hog's appends count only towards excusing hogs, since the excess must be refused fairly.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::history::{Append, History, Micros, SECOND};
use crate::scenario::{Effect, Site, Strike};

/// The step in which the queues are followed.
const TICK: Micros = SECOND / 10;
/// A queue is overloaded once it holds this much work. Less is an ordinary burst.
const OVERLOAD_S: f64 = 1.0;
/// A system must shed load before it is this far behind, and have recovered this long after an overload.
const RECOVERY_S: f64 = 2.0;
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

/// The spans of time in which each resource was overloaded.
pub struct Overloads(BTreeMap<Resource, Vec<Range<Micros>>>);

impl Overloads {
    pub fn with_hogs(history: &History) -> Overloads {
        Overloads::of(history, |append| !append.copy)
    }

    pub fn without_hogs(history: &History) -> Overloads {
        Overloads::of(history, |append| !append.copy && !append.hog)
    }

    fn of(history: &History, is_load: fn(&Append) -> bool) -> Overloads {
        let mut queues: BTreeMap<Resource, Queue> = BTreeMap::new();
        for (from, offered) in Offered::by_tick(history, is_load) {
            for (resource, work_s) in Capacities::at(history, from + TICK / 2).work_s(&offered) {
                queues.entry(resource).or_default().step(from, work_s);
            }
        }
        Overloads(queues.into_iter().map(|(resource, queue)| (resource, queue.finish())).collect())
    }

    /// Whether a resource that the site's appends need was overloaded at that time.
    pub fn cover(&self, site: Site, time: Micros) -> bool {
        [Resource::Site(site), Resource::Hogs(site), Resource::Intake, Resource::Copying, Resource::Machine]
            .iter()
            .any(|resource| self.0[resource].iter().any(|span| span.contains(&time)))
    }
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
        let originals = || history.appends.iter().filter(|append| is_load(append));
        let tick = |append: &Append| append.call.due.div_euclid(TICK);
        let (first, last) =
            (originals().map(tick).min().unwrap_or(0), originals().map(tick).max().unwrap_or(0));
        let zeros = vec![0.0; history.sites().len()];
        let nothing = Offered { bytes: zeros.clone(), hog_bytes: zeros, machine_work: 0.0 };
        let mut ticks = vec![nothing; (last - first + 1) as usize];
        for append in originals() {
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
    uplink: f64,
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
        Capacities {
            links: sites.clone().map(|from| sites.clone().map(|to| link(from, to)).collect()).collect(),
            uplink: network.uplink_bytes_per_s().unwrap_or(f64::INFINITY) * USABLE_SHARE,
            downlink: network.downlink_bytes_per_s().unwrap_or(f64::INFINITY) * USABLE_SHARE,
            running,
            appends: APPENDS_PER_CORE_S * cores.unwrap_or(f64::INFINITY).min(CORES_A_REPLICA_MAX),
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
            let inbound = self.links.iter().map(|links| links[site]).sum::<f64>().min(self.downlink);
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

    fn outbound(&self, site: Site) -> f64 {
        self.links[site].iter().sum::<f64>().min(self.uplink)
    }

    /// The most that one writer at `site` can send through one replica, which sends it on to a majority.
    fn widest_way(&self, site: Site) -> f64 {
        let through = |replica: Site| {
            let mut links = self.links[replica].clone();
            links.sort_by(|a, b| b.total_cmp(a));
            let onward =
                links[..self.copies()].iter().fold(self.uplink / self.copies() as f64, |a, b| a.min(*b));
            let onward = onward.min(self.downlink);
            if replica == site { onward } else { onward.min(self.links[site][replica]) }
        };
        (0..self.running.len()).filter(|&replica| self.running[replica]).map(through).fold(0.0, f64::max)
    }
}

/// An ideal queue, measured in the seconds that its work would take.
#[derive(Default)]
struct Queue {
    backlog_s: f64,
    /// Since the queue was last empty: when that was, its largest backlog, and when it last had that.
    busy: Option<(Micros, f64, Micros)>,
    /// The least backlog since that peak, and when it last had that.
    trough: (f64, Micros),
    now: Micros,
    overloads: Vec<Range<Micros>>,
}

impl Queue {
    fn step(&mut self, from: Micros, work_s: f64) {
        self.now = from + TICK;
        self.backlog_s = (self.backlog_s + work_s - TICK as f64 / SECOND as f64).clamp(0.0, RECOVERY_S);
        // A queue that had shrunk and has grown by that much again is in a new overload.
        let (trough_s, trough_at) = self.trough;
        let had_shrunk = self.busy.is_some_and(|(_, peak_s, _)| trough_s < peak_s);
        if had_shrunk && self.backlog_s - trough_s >= OVERLOAD_S {
            self.end_busy_period();
            self.busy = Some((trough_at, 0.0, trough_at));
        }
        if self.backlog_s > 0.0 {
            let (_, peak_s, peaked_at) = self.busy.get_or_insert((from, 0.0, from));
            if self.backlog_s >= *peak_s {
                (*peak_s, *peaked_at) = (self.backlog_s, self.now);
            }
            if *peaked_at == self.now || self.backlog_s <= trough_s {
                self.trough = (self.backlog_s, self.now);
            }
        } else {
            self.end_busy_period();
        }
    }

    /// An overload lasts from when the queue began to grow until it is empty, or has had the time to recover.
    fn end_busy_period(&mut self) {
        if let Some((since, _, peaked_at)) = self.busy.take().filter(|(_, peak_s, _)| *peak_s >= OVERLOAD_S) {
            self.overloads.push(since..self.now.min(peaked_at + (RECOVERY_S * SECOND as f64) as Micros));
        }
    }

    fn finish(mut self) -> Vec<Range<Micros>> {
        self.end_busy_period();
        self.overloads
    }
}
