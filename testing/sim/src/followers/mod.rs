//! Followers: the shipped logic and store, fed by replicas and by each other.
//!
//! Each takes turns at random: it asks its source for more, asks for a barrier, does its maintenance, or is read.
//! In the chaos it also changes source at any moment, is killed, loses power, or has its disk fail or rot.
//! The client library that chooses sources is not simulated here, and a barrier is answered from the reference.

mod check;
mod source;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quorumline_disk::{Disk, Fault, SimDisk};
use quorumline_follower::{Barrier, Error, Follower, Prefixes};
use quorumline_replica::consensus::MemberId;
use quorumline_store::{self as store, Store};
use rand::RngExt;

use crate::env::Env;
use crate::event::Event;
use crate::follower_events::{Cursor, Input, Message};
use crate::host::Host;
use crate::pick::Pick;
use crate::reference::Reference;

const SHARES: [&[&str]; 4] = [&[""], &["key-1", "key-3", "key-7"], &["key-1"], &["key-11"]];
const CLUSTER: u64 = 1;

/// The rest of the world, as far as a follower's turn needs it.
pub struct Around<'a> {
    pub hosts: &'a BTreeMap<MemberId, Host>,
    pub reference: &'a Reference,
    pub chaotic: bool,
}

pub struct Followers(Vec<Site>);

struct Site {
    /// For the trace and the network.
    name: MemberId,
    /// What it was first configured with. A restart may add to `prefixes`.
    initial_prefixes: Prefixes,
    prefixes: Prefixes,
    disk: SimDisk,
    corrupted: bool,
    damage_found: bool,
    follower: Option<Follower>,
    /// The position of its last checkpoint, below which no restart may take it.
    durable: u64,
    connection: u64,
    source: Option<Source>,
    cursor: Cursor,
    is_asking: bool,
    /// Where the log stood when each barrier was asked for.
    owed: BTreeMap<Duration, u64>,
}

#[derive(Clone, Copy)]
enum Source {
    Replica(MemberId),
    Follower(usize),
}

impl Followers {
    pub fn new(env: &mut Env) -> Self {
        let site = |index: usize| {
            env.schedule(Duration::ZERO, Event::Follower(index, Input::Turn));
            let prefixes = Prefixes::new(env.rng.pick(&SHARES).iter().copied());
            Site {
                name: MemberId(90 + index as u32),
                initial_prefixes: prefixes.clone(),
                prefixes,
                disk: SimDisk::new(),
                corrupted: false,
                damage_found: false,
                follower: None,
                durable: 0,
                connection: 0,
                source: None,
                cursor: Cursor::Tail,
                is_asking: false,
                owed: BTreeMap::new(),
            }
        };
        Self((0..3).map(site).collect())
    }

    /// Whether each follower has the whole log and knows it, or else waits for an entry that `is_missing`.
    pub fn are_current(&self, reference: &Reference, is_missing: impl Fn(u64) -> bool) -> bool {
        self.0.iter().all(|site| {
            let Some(follower) = &site.follower else { return false };
            let owed = follower.current_at().map(|at| site.owed[&at]);
            (owed == Some(reference.machine.position()) || is_missing(follower.position() + 1))
                && site.check(reference).is_ok()
        })
    }

    pub fn fail_syncs(&self, env: &mut Env) {
        self.0.iter().for_each(|site| site.disk.fail_after(env.rng.random_range(0..8), Fault::SyncFails));
    }

    pub fn handle(&mut self, env: &mut Env, around: &Around, index: usize, input: Input) {
        let site = &mut self.0[index];
        let result = match (input, &mut site.follower) {
            (Input::Turn, _) => {
                let gap = env.up_to(env.plan.pace());
                env.schedule(gap, Event::Follower(index, Input::Turn));
                self.take_turn(env, around, index)
            }
            (Input::Message { connection, message }, Some(follower)) if connection == site.connection => {
                site.is_asking = false;
                message.deliver(env, site.name, follower, &mut site.cursor)
            }
            (Input::Barrier { connection, asked_at, barrier }, Some(follower))
                if connection == site.connection =>
            {
                follower.handle_barrier(asked_at, barrier)
            }
            _ => Ok(()),
        };
        let site = &mut self.0[index];
        assert!(!site.disk.has_lost_a_write(), "follower {} has written over a failed sync", site.name);
        match result {
            Ok(()) => site.check_staleness(),
            Err(Error::Store(store::Error::Io(_))) => site.stop(env),
            Err(Error::Store(store::Error::OutOfSpace)) => {
                env.note(site.name, "has no room for its feed", format_args!(""));
                site.disconnect();
            }
            Err(Error::Store(store::Error::Damaged { .. })) if site.corrupted => {
                env.note(site.name, "finds its copy damaged", format_args!(""));
                (site.damage_found, site.durable) = (true, 0);
                site.stop(env);
            }
            Err(error) => panic!("follower {} cannot go on: {error}", site.name),
        }
    }

    fn take_turn(&mut self, env: &mut Env, around: &Around, index: usize) -> Result<(), Error> {
        let site = &mut self.0[index];
        if !around.chaotic {
            site.disk.heal();
        }
        let Some(follower) = &site.follower else { return site.start(env, around) };
        match env.rng.random_range(0..24) {
            0..3 => {
                let head = follower.store().head();
                if follower.store().checkpoint()? == head.slot {
                    site.durable = head.position;
                }
            }
            3..6 => _ = follower.store().maintain()?,
            6 => site.check(around.reference)?,
            7..9 => {
                let (connection, position) = (site.connection, around.reference.machine.position());
                site.owed.insert(env.now, position);
                let epochs = around.reference.machine.epochs(follower.position(), position);
                let (wait, barrier) = (env.a_while(), Barrier::new(position, epochs));
                env.schedule(
                    wait,
                    Event::Follower(index, Input::Barrier { connection, asked_at: env.now, barrier }),
                );
            }
            9 if around.chaotic && !env.plan.faults.is_empty() => site.strike(env),
            10 if env.rng.random_ratio(1, 3) => {
                site.disconnect();
                // A source may refuse it the new prefixes for a while.
                if let Some(follower) = site.follower.as_mut().filter(|follower| follower.wants_snapshot()) {
                    follower.set_gaining(!around.chaotic || site.connection.is_multiple_of(2));
                }
            }
            _ if !site.is_asking && follower.store().has_room() => self.ask_source(env, around, index),
            _ => {}
        }
        Ok(())
    }

    fn ask_source(&mut self, env: &mut Env, around: &Around, index: usize) {
        let site = &self.0[index];
        let follower = site.follower.as_ref().expect("it is taking a turn");
        let can_feed = |other: &usize| {
            let theirs =
                self.0[*other].follower.as_ref().map_or(&self.0[*other].prefixes, Follower::prefixes);
            *other != index
                && follower.subscribed().as_slice().iter().all(|prefix| theirs.cover(prefix.as_bytes()))
        };
        let source = site.source.unwrap_or_else(|| {
            let others = (0..self.0.len()).filter(can_feed).map(Source::Follower);
            // A client soon leaves a removed replica, and a run may have dozens of them.
            let is_fit = |id: &MemberId| around.chaotic || around.reference.members().get(*id).is_some();
            let replicas = around.hosts.keys().copied().filter(is_fit).map(Source::Replica);
            env.rng.pick_from(replicas.chain(others)).unwrap_or(Source::Follower(index))
        });
        let (name, store): (_, Option<&Store>) = match source {
            Source::Replica(id) => {
                let process = around.hosts[&id].process.as_ref();
                (
                    id,
                    process
                        .filter(|process| process.replica.consensus().agreement().is_readable())
                        .map(|process| &process.store),
                )
            }
            Source::Follower(other) => (
                self.0[other].name,
                self.0[other].follower.as_ref().filter(|_| can_feed(&other)).map(Follower::store),
            ),
        };
        let message = store.and_then(|store| Message::answer(env, store, follower, &site.cursor));
        let (transit, site) = (env.transit(name, site.name), &mut self.0[index]);
        let Some((message, transit)) = message.zip(transit) else { return site.disconnect() };
        if matches!(source, Source::Follower(_)) {
            *env.tally.entry("is fed by a follower").or_default() += 1;
        }
        (site.source, site.is_asking) = (Some(source), true);
        env.schedule(
            transit,
            Event::Follower(index, Input::Message { connection: site.connection, message }),
        );
    }
}

impl Site {
    fn start(&mut self, env: &mut Env, around: &Around) -> Result<(), Error> {
        if around.chaotic && self.connection % 4 == 3 {
            let more = format!("key-{}", self.connection % 10);
            self.prefixes = Prefixes::new(self.prefixes.as_slice().iter().chain([&more]));
        }
        let open = if self.damage_found { Follower::create } else { Follower::open };
        let mut follower = open(Arc::new(self.disk.clone()), env.plan.store, &self.prefixes)?;
        self.damage_found = false;
        follower.handle_source(CLUSTER)?;
        follower.set_gaining(true);
        assert!(follower.position() >= self.durable, "follower {} lost a checkpoint", self.name);
        env.note(self.name, "follows", format_args!("{} from {}", self.prefixes, follower.position()));
        self.follower = Some(follower);
        Ok(self.check(around.reference)?)
    }

    fn strike(&mut self, env: &mut Env) {
        match env.rng.random_range(0..8) {
            0..3 => self.stop(env),
            3..6 => self.disk.fail_after(env.rng.random_range(0..30), Fault::Dead),
            6 if let Some(file) = env.rng.pick_from(self.disk.list().unwrap_or_default()) => {
                let size = self.disk.open(&file).and_then(|file| file.size()).unwrap_or(0);
                self.corrupted = true;
                self.disk.flip_bit(&file, env.rng.random_range(0..=size * 8));
            }
            7 => self.disk.fail_after(env.rng.random_range(0..30), Fault::Full),
            _ => {}
        }
    }

    fn stop(&mut self, env: &mut Env) {
        self.disk =
            if env.rng.random() { self.disk.copy() } else { self.disk.after_power_loss(env.rng.random()) };
        // Only now, so that no destructor gets to tidy the disk.
        self.follower = None;
        self.disconnect();
    }

    fn disconnect(&mut self) {
        self.connection += 1;
        (self.source, self.cursor, self.is_asking) = (None, Cursor::Tail, false);
    }
}
