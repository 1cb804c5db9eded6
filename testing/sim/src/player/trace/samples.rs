//! What the links and the replicas were doing in each second of a run.

use std::time::Duration;

use quorumline_flow::Ledger;
use quorumline_lab::limits::PATIENCE;
use quorumline_lab::scenario::{Scenario, Site};
use quorumline_network::Counters;

use crate::memory::Counts;
use crate::player::agenda::Actor;
use crate::player::env::Env;
use crate::player::load::Load;
use crate::player::replica::Host;
use crate::player::tracer::messages::CONTENTS;
use crate::player::work::Work;

const SAMPLES_A_SECOND: u32 = 50;

/// One link at the end of one second.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LinkSample {
    /// Totals since the run began. `contents` is counted only for a link that was opened.
    pub counters: Counters,
    pub contents: Option<[u64; CONTENTS.len()]>,
    /// The longest queue seen in the second, the sender's uplink and the receiver's downlink included.
    pub queue_max: Duration,
    /// The least capacity that it had in the second.
    pub bytes_per_s: Option<f64>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Second {
    /// By sender, and then by receiver.
    pub links: Vec<Vec<LinkSample>>,
    /// Each replica that was first in the hedging order, in turn.
    pub firsts: Vec<Site>,
    /// By site: whether its replica told clients at some time that it could not serve, and that it was overloaded.
    pub not_serving: Vec<bool>,
    pub overloaded: Vec<bool>,
    /// By site: whether its store was copying a peer's state at some time.
    pub copying: Vec<bool>,
    /// Each subscriber that was fed from another site: its home, and that site.
    pub subscribers_away: Vec<(Site, Site)>,
    /// How many entries the slowest subscriber was behind at the end.
    pub subscriber_lag: u64,
    /// Totals since the run began: what all replicas have received, and the commands that entered the log twice.
    pub received: Ledger,
    pub repeated_command_bytes: u64,
    /// Of all replicas, since the run began.
    pub work: Work,
}

/// `seconds[n]` ends at second n of the scenario, so the first only gives the totals to count from.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Samples {
    pub seconds: Vec<Second>,
}

pub struct Sampler {
    samples: Samples,
    memory: Vec<Counts>,
    current: Second,
    taken: u32,
    /// After this many seconds every call has ended.
    seconds_max: usize,
}

impl Second {
    fn new(sites: usize) -> Second {
        let (links, flags) = (vec![vec![LinkSample::default(); sites]; sites], vec![false; sites]);
        Second {
            links,
            not_serving: flags.clone(),
            copying: flags.clone(),
            overloaded: flags,
            ..Second::default()
        }
    }
}

impl Sampler {
    pub fn new(scenario: &Scenario) -> Sampler {
        let seconds_max = (scenario.duration_s + PATIENCE.as_secs_f64()).ceil() as usize;
        Sampler {
            samples: Samples::default(),
            memory: Vec::new(),
            current: Second::new(scenario.network.sites.len()),
            taken: 0,
            seconds_max,
        }
    }

    pub fn finish(self) -> (Samples, Vec<Counts>) {
        (self.samples, self.memory)
    }

    pub fn turn(&mut self, env: &mut Env, hosts: &[Host], load: &Load, first: Option<Site>) {
        if self.taken.is_multiple_of(SAMPLES_A_SECOND) {
            self.end_second(env, load);
        }
        let second = &mut self.current;
        for (from, links) in second.links.iter_mut().enumerate() {
            let uplink_wait = env.links.uplink(from).map_or(Duration::ZERO, |uplink| uplink.wait(env.now));
            for (to, sample) in links.iter_mut().enumerate() {
                let link = env.links.link(from, to);
                let downlink_wait = env.links.downlink(to).map_or(Duration::ZERO, |it| it.wait(env.now));
                sample.queue_max =
                    sample.queue_max.max(link.queue_wait(env.now).max(uplink_wait).max(downlink_wait));
                sample.bytes_per_s =
                    sample.bytes_per_s.into_iter().chain(link.conditions().bytes_per_s).reduce(f64::min);
            }
        }
        second.firsts.extend(first.filter(|first| second.firsts.last() != Some(first)));
        for process in hosts.iter().filter_map(Host::running) {
            let heartbeat = process.replica.heartbeat();
            second.not_serving[process.site] |= !heartbeat.serving;
            second.overloaded[process.site] |= heartbeat.overloaded;
            second.copying[process.site] |= process.replica.status().catching_up;
        }
        for away in load.subscribers().iter().filter_map(|client| Some((client.home, client.source()?))) {
            if away.0 != away.1 && !second.subscribers_away.contains(&away) {
                second.subscribers_away.push(away);
            }
        }
        self.taken += 1;
        if self.samples.seconds.len() <= self.seconds_max {
            env.agenda
                .wake(Actor::Sampler, env.zero + Duration::from_secs(self.taken.into()) / SAMPLES_A_SECOND);
        }
    }

    fn end_second(&mut self, env: &Env, load: &Load) {
        let next = Second::new(self.current.links.len());
        let mut second = std::mem::replace(&mut self.current, next);
        for (from, links) in second.links.iter_mut().enumerate() {
            for (to, sample) in links.iter_mut().enumerate() {
                sample.counters = env.links.link(from, to).counters().clone();
                sample.contents = env.tracer.contents.get(&(from, to)).copied();
            }
        }
        second.received = env.tracer.books.sum();
        second.repeated_command_bytes = env.tracer.books.repeated_command_bytes;
        second.work = env.work.iter().copied().sum();
        second.subscriber_lag = load.subscriber_lag();
        self.samples.seconds.push(second);
        self.memory.push(env.memory);
    }
}
