//! One run: the cluster comes up, the load and the faults are played, and every replica is read back.

use std::time::Duration;

use anyhow::{Result, ensure};
use quorumline_lab::history::{self, End, Event, System};
use quorumline_lab::limits::{PATIENCE, SETTLE_TIME_MAX, START_TIME_MAX};
use quorumline_lab::scenario::Scenario;
use quorumline_network::Time;
use quorumline_network::tcp::LongFlow;
use quorumline_version::ClusterVersion;

use super::Played;
use super::agenda::Actor;
use super::env::{Env, traffic};
use super::faults::{self, Faults};
use super::journey::Journey;
use super::load::Load;
use super::options::Options;
use super::read_back::read_back;
use super::record::Record;
use super::replica::{Host, Process, RETAINED_BYTES};
use super::trace::Sampler;

/// How often the end of a phase is looked for.
const PHASE_STEP: Duration = Duration::from_millis(100);
const MIB: f64 = (1 << 20) as f64;

/// Plays a scenario to its end.
pub fn play(scenario: &Scenario, options: &Options) -> Result<Played> {
    let mut run = Run::start(scenario, options, None)?;
    let end = run.env.zero + Duration::from_secs_f64(scenario.duration_s);
    run.play_until(end);
    run.play_while(PATIENCE * 2, |run| run.load.has_open_calls());
    run.play_while(PATIENCE, |run| run.load.subscriber_lag() > 0);
    let settled_by = end + SETTLE_TIME_MAX;
    run.play_while(settled_by.saturating_sub(run.env.now), |run| !run.faults.is_done());
    run.finish()
}

/// Plays a scenario again until one of its appends has ended, and tells that append's story.
pub fn trace_append(scenario: &Scenario, options: &Options, journey: &Journey) -> Result<String> {
    let mut run = Run::start(scenario, &Options { out: None, ..options.clone() }, Some(journey))?;
    run.play_until(run.env.time_at(journey.due));
    run.play_while(PATIENCE * 2, |run| run.env.tracer.is_following());
    Ok(run.env.tracer.story())
}

struct Run<'a> {
    scenario: &'a Scenario,
    env: Env,
    hosts: Vec<Host>,
    load: Load,
    faults: Faults,
    competing_flows: Vec<LongFlow>,
    record: Record,
    sampler: Sampler,
    peak_disk_bytes: usize,
}

impl<'a> Run<'a> {
    /// Founds a cluster, and returns at the start of the warm-up, once every replica and client is ready.
    fn start(scenario: &'a Scenario, options: &Options, followed: Option<&Journey>) -> Result<Run<'a>> {
        ensure!(
            scenario.tiers.is_empty(),
            "`followers`: the simulator's player has none, so run this in the lab"
        );
        ensure!(
            !scenario.faults.iter().any(|fault| fault.clone_stands_in),
            "`clone_stands_in`: the simulator's player has no clones, so run this in the lab"
        );
        ensure!(
            scenario.load.leases == 0,
            "`load.leases`: the simulator's player has none, so run this in the lab"
        );
        let header = history::Run {
            version: history::VERSION,
            system: System::Quorumline,
            system_detail: format!("simulated, in {:?} mode", options.settings.mode).to_lowercase(),
            scenario: scenario.clone(),
            retained_bytes: Some(RETAINED_BYTES),
            cluster_versions: ClusterVersion::NEWEST.0..=ClusterVersion::NEWEST.0,
            field: None,
        };
        let mut env = Env::new(scenario, options);
        let mut run = Run {
            scenario,
            hosts: Host::found(&mut env, &scenario.network.sites, &options.settings),
            load: Load::new(&mut env, scenario),
            env,
            faults: Faults::new(scenario),
            competing_flows: Vec::new(),
            record: Record::new(header, options.out.as_deref())?,
            sampler: Sampler::new(scenario),
            peak_disk_bytes: 0,
        };
        for (&writer, &marking) in &options.direct_writers {
            run.load.clients[writer].make_direct(marking);
        }
        let is_starting =
            |run: &mut Run| !run.are_current(Time::ZERO) || run.load.clients.iter().any(|it| !it.is_served);
        ensure!(
            run.play_while(START_TIME_MAX, is_starting),
            "the cluster did not serve within {START_TIME_MAX:?}"
        );

        run.env.zero = run.env.now + scenario.warm_up();
        followed
            .inspect(|journey| run.env.tracer.follow(run.env.zero, run.env.time_at(journey.due), journey));
        run.competing_flows = scenario.competing_flows(run.env.zero);
        run.load.start(&mut run.env, &mut run.record);
        for (actor, at) in [
            (Actor::Faults, run.env.now),
            (Actor::CompetingFlows, run.env.now),
            (Actor::Sampler, run.env.zero),
        ] {
            run.env.agenda.wake(actor, at);
        }
        Ok(run)
    }

    fn finish(mut self) -> Result<Played> {
        self.faults.finish(&mut self.record);
        let sites = 0..self.hosts.len();
        let links = sites.clone().flat_map(|from| sites.clone().map(move |to| (from, to)));
        let counters = links.map(|(from, to)| self.env.links.link(from, to).counters());
        let peer_bytes = counters.map(|it| it.of(traffic::REPLICAS).bytes).sum();
        let mut notes =
            vec!["This run was simulated, so it has no figures for memory or processor time.".to_owned()];

        let since = self.env.now;
        self.play_while(SETTLE_TIME_MAX, |run| {
            !run.are_current(since) || !run.hosts.iter().filter_map(Host::running).all(Process::is_whole)
        });
        for (host, name) in self.hosts.iter_mut().zip(&self.scenario.network.sites) {
            let current = host.running_mut().and_then(|it| it.probe(&mut self.env, since).then_some(it));
            match current.map(|process| read_back(process.site, &process.store)) {
                Some(Ok(read_back)) => self.record.add(Event::ReadBack(read_back)),
                Some(Err(error)) => notes.push(format!("{name} could not be read back: {error}.")),
                None => {
                    notes.push(format!("{name} could not be read back: it answered no linearizable read."))
                }
            }
        }
        let peak_disk_mib = self.peak_disk_bytes as f64 / MIB;
        let competing_flow_bytes = self.competing_flows.iter().map(LongFlow::delivered_bytes).collect();
        let (samples, memory) = self.sampler.finish();
        self.record.add(Event::End(End {
            wire_bytes: samples.wire_bytes(0..self.scenario.duration_s as usize),
            peak_disk_mib,
            peer_bytes,
            competing_flow_bytes,
            notes,
            ..End::default()
        }));
        let (history, journeys) = self.record.finish()?;
        let log_bytes =
            self.hosts.iter().filter_map(Host::running).map(|it| it.store.status().log_bytes).collect();
        Ok(Played { history, journeys, samples, log_bytes, memory })
    }

    /// Whether every replica has answered a linearizable read that began at `since` or later.
    fn are_current(&mut self, since: Time) -> bool {
        let probe = |host: &mut Host| host.running_mut().is_some_and(|it| it.probe(&mut self.env, since));
        self.hosts.iter_mut().map(probe).filter(|is_current| !is_current).count() == 0
    }

    /// Returns whether the condition ended before the time did.
    fn play_while(&mut self, time: Duration, condition: impl Fn(&mut Run) -> bool) -> bool {
        let end = self.env.now + time;
        while condition(self) {
            if self.env.now >= end {
                return false;
            }
            self.play_until(self.env.now + PHASE_STEP);
        }
        true
    }

    fn play_until(&mut self, end: Time) {
        while let Some((now, actor)) = self.env.agenda.next(end) {
            assert!(now >= self.env.now, "{actor:?} set its alarm for the past");
            self.env.now = now;
            self.give_turn(actor);
        }
        self.env.now = self.env.now.max(end);
    }

    fn give_turn(&mut self, actor: Actor) {
        let Run { env, hosts, load, record, .. } = self;
        match actor {
            Actor::Faults => self.faults.turn(env, self.scenario, hosts, record, load.knowledge.head()),
            Actor::Load => load.turn(env),
            Actor::Client(client) => load.client_turn(env, record, client as usize),
            Actor::Replica(site) => hosts[site as usize].turn(env),
            Actor::Downlink(site) => env.land_datagrams(site as usize),
            Actor::Connection(number) => {
                let Some(ends) = env.connections.ends(number) else { return };
                env.advance_connection(number);
                hosts[ends.replica].serve_connection(env, number);
                if load.clients[ends.client].read(env, number, ends.replica) {
                    load.client_turn(env, record, ends.client);
                }
                if !env.keep_connection(number)
                    && let Some(process) = &mut hosts[ends.replica].process
                {
                    process.forget_connection(number);
                }
            }
            Actor::CompetingFlows => {
                for flow in &mut self.competing_flows {
                    flow.advance(env.now, &mut env.links);
                    flow.next_wake().inspect(|&at| env.agenda.wake(actor, at.max(env.now)));
                }
            }
            Actor::Sampler => {
                let first = faults::first(env, hosts);
                self.sampler.turn(env, hosts, load, first);
                self.peak_disk_bytes =
                    hosts.iter().map(|host| host.disks.used_bytes()).fold(self.peak_disk_bytes, usize::max);
            }
        }
    }
}
