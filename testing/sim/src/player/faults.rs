//! Plays a scenario's faults at their times, and watches each replica come back from them, as the lab does.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quorumline_lab::history::{self, CatchUp, Event, Micros, Position, RollCall, SECOND};
use quorumline_lab::scenario::{Effect, Scenario, Site, Strike};
use quorumline_network::Time;
use quorumline_replica::consensus::{ChangeTerms, Members};

use super::agenda::Actor;
use super::connections::PortState;
use super::env::Env;
use super::record::Record;
use super::replica::{Disks, Host, member, site_of};

/// How often a returning replica is looked at.
const WATCH_INTERVAL: Duration = Duration::from_millis(20);
/// How often an operator repeats a change of members that has not taken effect.
const REPLACE_INTERVAL: Duration = Duration::from_millis(500);

/// In the order in which they are played, if they fall on the same moment for one fault.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    /// Notes what a rollback will put back, and how far the log had come.
    Prepare,
    Begin,
    End,
}

#[derive(Default)]
struct Played {
    snapshots: Vec<Disks>,
    /// How much of the log its replicas will still hold.
    held: Position,
    /// While it is in force: when it began, and on whom it fell.
    in_force: Option<(Micros, Strike)>,
}

pub struct Faults {
    /// With the index of each one's fault.
    steps: VecDeque<(Micros, usize, Step)>,
    played: Vec<Played>,
    /// The sites whose machines are lost, and when to ask next for a new member in each one's place.
    replacing: BTreeMap<Site, Option<Time>>,
    returning: Vec<CatchUp>,
    /// When the roll is called, and when the answers are counted.
    roll_call: VecDeque<Micros>,
    roll_called_at: Option<Micros>,
}

impl Faults {
    pub fn new(scenario: &Scenario) -> Faults {
        let mut steps = Vec::new();
        for (index, fault) in scenario.faults.iter().enumerate() {
            let micros = |second: f64| (second.min(scenario.duration_s) * SECOND as f64) as Micros;
            steps.push((micros(fault.at_s - fault.age_s.unwrap_or(0.0)), index, Step::Prepare));
            steps.push((micros(fault.at_s), index, Step::Begin));
            steps.push((micros(fault.at_s + fault.for_s), index, Step::End));
        }
        steps.sort();
        let played = scenario.faults.iter().map(|_| Played::default()).collect();
        let roll_call = scenario.roll_call_s().into_iter().flat_map(|at_s| [at_s, scenario.duration_s]);
        Faults {
            steps: steps.into(),
            played,
            replacing: BTreeMap::new(),
            returning: Vec::new(),
            roll_call: roll_call.map(|second| (second * SECOND as f64) as Micros).collect(),
            roll_called_at: None,
        }
    }

    /// Whether every fault has ended, and every replica that one took out is back.
    pub fn is_done(&self) -> bool {
        self.steps.is_empty() && self.returning.is_empty()
    }

    pub fn finish(&mut self, record: &mut Record) {
        self.returning.drain(..).for_each(|catch_up| record.add(Event::CatchUp(catch_up)));
    }

    /// `head` is the highest position that has been acknowledged.
    pub fn turn(
        &mut self,
        env: &mut Env,
        scenario: &Scenario,
        hosts: &mut [Host],
        record: &mut Record,
        head: Position,
    ) {
        while let Some((_, index, step)) = self.steps.pop_front_if(|(at, ..)| *at <= env.micros()) {
            let (fault, played) = (&scenario.faults[index], &mut self.played[index]);
            match step {
                Step::Prepare => {
                    played
                        .snapshots
                        .extend(hosts.iter().filter(|_| fault.age_s.is_some()).map(|it| it.disks.copy()));
                    played.held =
                        if matches!(fault.effect(), Effect::Wipe | Effect::Replace) { 0 } else { head };
                }
                Step::Begin => {
                    let strike = fault.strike(&scenario.network, first(env, hosts).unwrap_or(0));
                    env.tracer
                        .note(env.now, || format!("FAULT BEGINS: {}", strike.describe(&scenario.network)));
                    for &site in strike.sites.iter().filter(|_| strike.effect.kills()) {
                        kill(env, &mut hosts[site], strike.effect, played.snapshots.get(site));
                        self.replacing.extend((strike.effect == Effect::Replace).then_some((site, None)));
                    }
                    (played.in_force, played.snapshots) = (Some((env.micros(), strike)), Vec::new());
                }
                Step::End => {
                    let (from, strike) = played.in_force.take().expect("a fault begins before it ends");
                    env.tracer
                        .note(env.now, || format!("FAULT ENDS: {}", strike.describe(&scenario.network)));
                    let behind_entries = head - played.held;
                    self.release(env, hosts, &strike, behind_entries);
                    record.add(Event::Fault(history::Fault { from, to: env.micros(), strike }));
                }
            }
            self.enforce(env, scenario, hosts);
        }
        self.replace_hosts(env, scenario, hosts);
        self.watch_returns(env, hosts, record);
        self.call_the_roll(env, hosts, record);
        self.steps.front().inspect(|(at, ..)| env.agenda.wake(Actor::Faults, env.time_at(*at)));
        if !self.returning.is_empty() {
            env.agenda.wake(Actor::Faults, env.now + WATCH_INTERVAL);
        }
    }

    fn in_force(&self) -> impl Iterator<Item = &Strike> {
        self.played.iter().filter_map(|played| Some(&played.in_force.as_ref()?.1))
    }

    /// Makes the links, the disks and the processors what the faults in force say.
    fn enforce(&self, env: &mut Env, scenario: &Scenario, hosts: &mut [Host]) {
        let strikes: Vec<Strike> = self.in_force().cloned().collect();
        env.links.set_conditions(env.now, |from, to| scenario.network.conditions(&strikes, from, to));
        env.links.set_allowances(|site| scenario.network.allowance(&strikes, site));
        for host in hosts {
            host.sync_delay = Strike::sync_delay(&strikes, host.site);
            host.set_paused(
                env,
                Strike::effects_at(&strikes, host.site).any(|effect| effect == Effect::Pause),
            );
            host.limit(env, Strike::cores(&strikes, host.site));
        }
    }

    fn release(&mut self, env: &mut Env, hosts: &mut [Host], strike: &Strike, behind_entries: u64) {
        for &site in &strike.sites {
            let is_held = self.in_force().any(|other| other.effect.kills() && other.sites.contains(&site));
            match self.replacing.get_mut(&site) {
                _ if !strike.effect.kills() || is_held => {}
                Some(ask_at) => *ask_at = Some(env.now),
                None => hosts[site].start(env),
            }
            if strike.effect.kills() || matches!(strike.effect, Effect::Pause | Effect::Isolate) {
                self.returning.push(CatchUp {
                    site,
                    from: env.micros(),
                    behind_entries,
                    ..CatchUp::default()
                });
            }
        }
    }

    /// Does what `quorumline member replace` does, through the replica that has applied most.
    fn replace_hosts(&mut self, env: &mut Env, scenario: &Scenario, hosts: &mut [Host]) {
        self.replacing.retain(|&site, ask_at| {
            let lost = hosts[site].member;
            let running = hosts.iter_mut().filter_map(Host::running_mut);
            let Some(asked) = running.max_by_key(|it| it.store.head().slot).filter(|_| ask_at.is_some())
            else {
                return true;
            };
            let Members { version, mut list } = asked.replica.members().clone();
            if let Some(new) = list.iter().find(|member| site_of(member) == site && member.id != lost) {
                (hosts[site].member, hosts[site].contacts) =
                    (new.id, Members { version, list: list.clone() });
                hosts[site].start(env);
                return false;
            }
            if ask_at.is_some_and(|at| at <= env.now) {
                *ask_at = Some(env.now + REPLACE_INTERVAL);
                list.retain(|member| member.id != lost);
                list.push(member(asked.replica.status().next_member_id, site, &scenario.network.sites[site]));
                let terms = ChangeTerms { is_leaver_lost: true, ..ChangeTerms::default() };
                let now = env.now - asked.started_at;
                let _refused_until_asked_again = asked.change_members(now, version, list, terms);
                env.wake_replica(asked.site, env.now);
            }
            true
        });
    }

    fn call_the_roll(&mut self, env: &mut Env, hosts: &mut [Host], record: &mut Record) {
        if self.roll_call.pop_front_if(|at| *at <= env.micros()).is_some() {
            let at = *self.roll_called_at.get_or_insert(env.micros());
            for host in hosts {
                let is_current = host.running_mut().is_some_and(|it| it.probe(env, env.time_at(at)));
                if self.roll_call.is_empty() {
                    record.add(Event::RollCall(RollCall { site: host.site, at, is_current }));
                }
            }
        }
        self.roll_call.front().inspect(|at| env.agenda.wake(Actor::Faults, env.time_at(**at)));
    }

    fn watch_returns(&mut self, env: &mut Env, hosts: &mut [Host], record: &mut Record) {
        for catch_up in &mut self.returning {
            let Some(process) = hosts[catch_up.site].running_mut() else { continue };
            if catch_up.current.is_none() && process.probe(env, env.time_at(catch_up.from)) {
                catch_up.current = Some(env.micros());
            }
            catch_up.whole = (catch_up.current.is_some() && process.is_whole()).then(|| env.micros());
        }
        let back = self.returning.extract_if(.., |catch_up| catch_up.whole.is_some());
        back.for_each(|catch_up| record.add(Event::CatchUp(catch_up)));
    }
}

/// Ends a host's process, and does to its disks what the fault calls for.
fn kill(env: &mut Env, host: &mut Host, effect: Effect, snapshot: Option<&Disks>) {
    host.stop(env, if effect.cuts_power() { PortState::Dark } else { PortState::Closed });
    match effect {
        Effect::PowerLoss => {
            host.disks.lose_unsynced();
            if !env.hides_reboots {
                host.reboot();
            }
        }
        Effect::MoveVolume => host.replace_machine(),
        Effect::Wipe | Effect::Replace => host.disks = Disks::default(),
        Effect::Rollback { .. } => host.disks = snapshot.expect("a rollback is prepared").copy(),
        Effect::Corrupt => {
            host.disks.corrupt(env);
            host.was_corrupted = true;
        }
        _ => {}
    }
}

/// What `"@first"` names: the first running replica in the hedging order of the one that has applied most, or if
/// there is no order, the running replica that is nearest to a majority.
pub fn first(env: &Env, hosts: &[Host]) -> Option<Site> {
    let running = || hosts.iter().filter_map(Host::running);
    let latest = running().max_by_key(|process| process.store.head().slot)?.replica.status();
    let in_order =
        latest.consensus.order.iter().find_map(|&id| running().find(|it| it.replica.status().me == id));
    let to_majority = |site| {
        let mut round_trips: Vec<_> = running().map(|peer| env.round_trip(site, peer.site)).collect();
        round_trips.sort();
        round_trips.get(hosts.len() / 2).copied()
    };
    in_order.or_else(|| running().min_by_key(|process| to_majority(process.site))).map(|process| process.site)
}
