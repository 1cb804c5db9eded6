//! The world, and how it takes each event.

mod cure;
#[cfg(test)]
mod full_disks;
mod holes;
mod intruders;
#[cfg(test)]
mod lossy;
mod machines;
mod minority;
#[cfg(test)]
mod operators;
mod phases;
mod releases;
mod retention;
mod shifts;
mod thief;
mod twin;
mod upgrade;

use std::collections::BTreeMap;
use std::time::Duration;

use quorumline_disk::{Disk, Fault};
use quorumline_replica::Repair;
use quorumline_replica::consensus::{Checkpoint, DiskId, Member, MemberId, Members};
use quorumline_state::Command;
use rand::RngExt;

use self::intruders::{Intruders, handle_honest_doubt, holds_twins_wal};
pub use self::phases::{Run, simulate};
use self::releases::Upgrade;
use crate::clients::{Clients, submit};
use crate::env::{Detail, Env};
use crate::event::{Event, Input, ProcessId};
use crate::followers::{Around, Followers};
use crate::host::{Host, Stop};
use crate::pick::Pick;
use crate::plan::Plan;
use crate::process::{Exit, Process};
use crate::promise::Promise;
use crate::reference::Reference;
use crate::tenants::Tenants;
use crate::witness::Witness;

pub struct World {
    pub env: Env,
    pub hosts: BTreeMap<MemberId, Host>,
    pub reference: Reference,
    pub promise: Promise,
    pub witness: Witness,
    clients: Clients,
    tenants: Tenants,
    followers: Followers,
    upgrade: Upgrade,
    intruders: Option<Intruders>,
    /// Whether faults still strike, and whether clients still send.
    chaotic: bool,
    loaded: bool,
    wal_bytes_max: u64,
    /// How often an operator has moved the cluster.
    moves: u64,
}

impl World {
    fn new(plan: Plan, detail: Detail) -> Self {
        let mut env = Env::new(plan, detail);
        let founder = |id| Member { disk: Some(DiskId(u64::from(id))), ..member(MemberId(id)) };
        let genesis =
            Checkpoint::genesis(Members { version: 0, list: (1..=env.plan.replicas).map(founder).collect() });
        let hosts: BTreeMap<_, _> = genesis
            .members()
            .voters()
            .map(|(id, disk)| (id, Host::founder(&env, id, disk, &genesis)))
            .collect();
        for event in hosts.keys().copied().map(Event::Start).chain([Event::Request]) {
            env.schedule(Duration::ZERO, event);
        }
        let first_fault = env.a_while();
        env.schedule(first_fault, Event::Fault);
        if env.plan.has_failed_sync {
            let delay = env.up_to(env.plan.chaos / 2);
            env.schedule(delay, Event::FailedSync);
        }
        let reference = Reference::new(genesis, env.plan.store.machine, env.plan.mixes_releases);
        Self {
            followers: Followers::new(&mut env),
            env,
            hosts,
            reference,
            promise: Promise::default(),
            witness: Witness::default(),
            clients: Clients::default(),
            tenants: Tenants::default(),
            upgrade: Default::default(),
            intruders: None,
            chaotic: true,
            loaded: true,
            wal_bytes_max: 0,
            moves: 0,
        }
    }

    pub fn process(&self, id: MemberId) -> Option<&Process> {
        self.hosts.get(&id)?.process.as_ref()
    }

    /// Ends a process. Another starts after a while.
    pub fn stop(&mut self, id: MemberId, how: Stop) {
        let host = self.hosts.get_mut(&id).expect("the host exists");
        if let Some(process) = &host.process {
            self.witness.handle_stop(&self.env, process);
        }
        host.stop(&mut self.env, how);
        let down = if self.chaotic { self.env.a_while() / 2 } else { self.env.plan.pace() };
        self.env.schedule(down, Event::Start(id));
    }

    fn run_for(&mut self, time: Duration) {
        let until = self.env.now + time;
        while let Some(event) = self.env.next_event(until) {
            self.handle(event);
        }
        self.take_stock();
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Packet { from, to, messages, progress } => {
                if let Some(process) = self.hosts.get_mut(&to).and_then(|host| host.process.as_mut()) {
                    process.handle_packet(&mut self.env, from, messages, progress);
                }
            }
            Event::Repeat { from, to, messages } => {
                if let Some(process) = self.hosts.get_mut(&to).and_then(|host| host.process.as_mut()) {
                    process.handle_repeat(&mut self.env, from, messages);
                }
            }
            Event::Input(id, input) if self.is_intruder(id.host) => self.handle_intruders_input(id, input),
            Event::Input(id, input) => self.handle_input(id, input),
            Event::Start(id) => self.start(id),
            Event::Follower(index, input) => {
                let around = Around { hosts: &self.hosts, reference: &self.reference, chaotic: self.chaotic };
                self.followers.handle(&mut self.env, &around, index, input);
            }
            Event::Request => {
                if self.env.plan.mixes_releases {
                    self.tend_upgrade();
                }
                if self.loaded {
                    self.request();
                }
                let gap = self.env.up_to(2 * self.env.plan.request_gap);
                self.env.schedule(gap, Event::Request);
            }
            Event::Fault if self.chaotic => {
                self.take_stock();
                self.plot();
                self.revive_removed_member();
                let gap = self.env.up_to(2 * self.env.plan.fault_gap);
                self.env.schedule(gap, Event::Fault);
            }
            Event::Ambush(id) if self.chaotic => {
                self.take_stock();
                self.ambush(id);
            }
            Event::FailedSync if self.chaotic => {
                self.fail_syncs();
                self.followers.fail_syncs(&mut self.env);
            }
            Event::Fault | Event::FailedSync | Event::Ambush(_) => {}
        }
    }

    fn handle_input(&mut self, id: ProcessId, input: Input) {
        let process = self.hosts.get_mut(&id.host).and_then(|host| host.process.as_mut());
        let Some(process) = process.filter(|process| process.id == id) else { return };
        let is_checkpoint = matches!(input, Input::Checkpoint);
        let applied_before = self.reference.slot();
        let release = self.upgrade.play(id.host);
        let result = process.handle_input(&mut self.env, &mut self.reference, input);
        drop(release);
        if std::mem::take(&mut process.has_taken_response) {
            self.witness.note_trimming(process);
        }
        let has_alert = process.replica.consensus().agreement().diverged().next().is_some();
        assert!(self.env.plan.has_twin || !has_alert, "replica {} raises a false alert of a fork", id.host);
        let agreement = process.replica.consensus().agreement();
        if agreement.doubt().is_some() && self.promise.is_whole(id.host) {
            handle_honest_doubt(&mut self.intruders, &mut self.witness, &mut self.env, process);
        }
        self.witness.handle_members(process.replica.members());
        if is_checkpoint && !holds_twins_wal(&self.intruders, process) {
            self.witness.check_synced(process);
        }
        if !self.promise.is_whole(id.host) {
            self.witness.check_silence(&mut self.env, process);
        }
        process.poll_remembered().for_each(|progress| self.promise.handle_remembered(id.host, progress));
        let host = self.hosts.get_mut(&id.host).expect("the host exists");
        host.has_been_voting = host.has_been_voting
            || host.process.as_ref().is_some_and(|process| process.status(&self.env).voting);
        self.check_decided(applied_before);
        // A store of the twin has another log.
        if is_checkpoint && self.intruders.is_none() {
            self.check_retention(id.host);
        }
        self.handle_exit(id.host, result);
    }

    /// Checks the votes behind the slots after `applied_before`, which have just been applied for the first time.
    fn check_decided(&mut self, applied_before: u64) {
        if self.reference.slot() > applied_before {
            let processes = self.hosts.values().filter_map(|host| host.process.as_ref());
            processes.for_each(|process| self.witness.handle_votes(process));
        }
        for slot in applied_before + 1..=self.reference.slot() {
            let in_force = self.reference.memberships.iter().rfind(|(changed_in, _)| *changed_in < slot);
            let (_, in_force) = in_force.expect("the founders come before the first slot");
            self.witness.check_decided(slot, in_force);
            let after = self.reference.checkpoint_at(slot).expect("it was applied").members();
            self.witness.handle_change(slot, in_force, after);
        }
    }

    fn request(&mut self) {
        let intruders: Vec<_> = self.hosts.keys().copied().filter(|id| self.is_intruder(*id)).collect();
        let is_open =
            |process: &&mut Process| !process.is_busy(&self.env) && !intruders.contains(&process.id.host);
        let mut processes: Vec<_> =
            self.hosts.values_mut().filter_map(|host| host.process.as_mut()).filter(is_open).collect();
        if self.env.rng.random_ratio(1, 3)
            && let Some(process) = self.env.rng.pick_from(&mut processes)
        {
            process.read(&mut self.env, &self.reference);
        }
        if let Some(process) = self.env.rng.pick_from(processes) {
            if self.chaotic && !self.env.plan.disks.is_empty() && self.env.rng.random_ratio(7, 8) {
                let request = Command::Request(self.tenants.request(&mut self.env, &self.reference));
                return submit(&mut self.env, &mut self.reference, process, request);
            }
            let (id, result) =
                (process.id.host, self.clients.act(&mut self.env, &mut self.reference, process));
            self.handle_exit(id, result.map_err(Exit::from));
        }
    }

    fn start(&mut self, id: MemberId) {
        self.install_before_start(id);
        let is_intruder = self.is_intruder(id);
        let host = self.hosts.get_mut(&id).expect("the host exists");
        if host.process.is_some() || host.held_down {
            return;
        }
        if is_intruder {
            return self.start_intruder(id);
        }
        // Recovery can be interrupted too.
        if self.chaotic && !self.env.plan.faults.is_empty() && self.env.rng.random_ratio(1, 10) {
            let disk = self.env.rng.pick(&[&host.disks.wal, &host.disks.store]);
            disk.fail_after(self.env.rng.random_range(0..10), Fault::Dead);
        }
        let release = self.upgrade.play(id);
        let result = host.start(&mut self.env, &self.reference);
        drop(release);
        if let Some(process) = &mut host.process {
            process.watched = self.env.plan.has_twin;
            self.witness.check_start(process);
            if !holds_twins_wal(&self.intruders, process) {
                self.witness.check_synced(process);
            }
        }
        self.watch_for_theft(id);
        self.handle_exit(id, result);
    }

    fn handle_exit(&mut self, id: MemberId, result: Result<(), Exit>) {
        let Err(exit) = result else { return };
        let host = self.hosts.get_mut(&id).expect("the host exists");
        match exit {
            Exit::Forked => return self.handle_forked(id),
            Exit::Unprovable => return self.handle_unprovable(id),
            Exit::JoinedMove => self.env.note(id, "joins a move", format_args!("")),
            Exit::TooOld => self.handle_too_old(id),
            Exit::Disk(error) => self.env.note(id, "stops for its disk", format_args!("{error}")),
            Exit::StoreInTheWay => {
                self.env.note(id, "discards its store", format_args!(""));
                self.check_discard(id);
                self.check_log_outlives_discard(id);
                self.promise.handle_discard(&self.reference, id);
                let readable = self.process(id).filter(|it| it.replica.status().repair != Repair::State);
                let read_at = readable.map(|process| process.store.head().slot);
                self.stop(id, Stop::Kill);
                return self.hosts.get_mut(&id).expect("the host exists").discard_store(read_at);
            }
            Exit::StoreDamaged(error) => {
                assert!(host.corrupted, "replica {id} finds damage that nobody did: {error}");
                self.env.note(id, "finds its store damaged", format_args!("{error}"));
                host.store_damage = Some(error);
                self.promise.handle_loss(&self.reference, id, None);
            }
        }
        let how = if self.env.rng.random() { Stop::PowerLoss } else { Stop::Kill };
        self.stop(id, how);
        if self.hosts[&id].store_damage.is_some() {
            self.lose_store(id);
        }
    }

    /// Gives new members a machine, and notes which replicas are whole again.
    fn take_stock(&mut self) {
        for member in &self.reference.members().list {
            let host = self.hosts.entry(member.id).or_insert_with(|| {
                self.env.note(member.id, "joins", format_args!(""));
                self.env.schedule(Duration::ZERO, Event::Start(member.id));
                self.promise.unfilled.insert(member.id, self.reference.slot());
                Host::new(member.id, self.reference.members().clone())
            });
            self.wal_bytes_max = self.wal_bytes_max.max(host.disks.wal.used_bytes());
        }
        let durable_slot = |id| {
            self.hosts
                .get(&id)
                .and_then(|host| host.process.as_ref())
                .map_or(0, |process| process.store.status().durable_slot)
        };
        self.promise.losses.retain(|&id, loss| {
            let host = &self.hosts[&id];
            loss.latent.take_if(|name| !host.disks.store.list().expect("listing works").contains(name));
            let Some(process) = &host.process else { return true };
            let status = process.status(&self.env);
            if process.replica.consensus().agreement().moves_vouched() < self.moves {
                return true;
            }
            if status.voting && !std::mem::replace(&mut loss.seen_voting, true) {
                loss.needs_slot = loss.needs_slot.max(status.applied_slot);
            }
            // A restored machine may learn of it from any peer, however late.
            let disk = process.replica.consensus().votes().disk;
            let may_be_accused = self.env.plan.restores_images() && self.witness.may_rename.contains(&disk);
            let is_whole = status.voting
                && !may_be_accused
                && status.current
                && loss.latent.is_none()
                && durable_slot(id) >= loss.needs_slot;
            if is_whole {
                self.env.note(id, "is whole again", format_args!(""));
                self.witness.may_rename.remove(&disk);
            }
            !is_whole
        });
        self.promise.unfilled.retain(|&id, slot| {
            let log = self.hosts[&id].log();
            self.promise.losses.contains_key(&id) || !log.holes.is_empty() || log.durable_slot < *slot
        });
        self.promise.settle(&self.reference, durable_slot);
    }
}

pub fn member(id: MemberId) -> Member {
    let name = format!("replica-{id}");
    Member { id, peer_address: name.clone(), client_address: name.clone(), name, disk: None }
}
