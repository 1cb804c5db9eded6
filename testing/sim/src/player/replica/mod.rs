//! A site's machine, with its disks and the replica that runs on them.
//!
//! | module | stands in for |
//! |---|---|
//! | `process` | the server's threads around the shipped replica, store and WAL |
//! | `port`, `session`, `calls` | the client port: pipelines, heartbeats, reads and subscriptions |
//! | `processor` | a limit on processor time |
//! | `disk` | the file system |

mod calls;
mod disk;
mod port;
mod process;
mod processor;
mod session;

use std::sync::Arc;
use std::time::Duration;

use quorumline_lab::scenario::Site;
use quorumline_network::Time;
use quorumline_replica::consensus::{
    Checkpoint, DiskId, Member, MemberId, Members, Settings, SimulatedKeyring, Start,
};
use quorumline_replica::{Anchor, stored_checkpoint};
use quorumline_store::{self as store, Limits, Store};
use quorumline_wal::{self as wal, OpenError, Wal};
use rand::RngExt;

use self::disk::SparseDisk;
pub use self::process::{Process, site_of};
use self::processor::Processor;
use super::connections::{ConnectionNumber, PortState};
use super::env::Env;
use crate::driver::{self, Driver};
use crate::process::Exit;

/// The server's default.
pub const RETAINED_BYTES: u64 = 2_000_000_000;
/// From the command that starts a replica until it listens.
const START_TIME: Duration = Duration::from_millis(50);
/// How many bits a `corrupt` fault flips, as in the lab.
const FLIPS: usize = 8;

#[derive(Default)]
pub struct Disks {
    wal: Arc<SparseDisk>,
    store: Arc<SparseDisk>,
}

impl Disks {
    pub fn copy(&self) -> Disks {
        Disks { wal: self.wal.copy(), store: self.store.copy() }
    }

    pub fn used_bytes(&self) -> usize {
        self.wal.used_bytes() + self.store.used_bytes()
    }

    pub fn lose_unsynced(&self) {
        self.wal.lose_unsynced();
        self.store.lose_unsynced();
    }

    pub fn corrupt(&self, env: &mut Env) {
        for _ in 0..FLIPS {
            let offset = env.rng.random_range(0..self.used_bytes().max(1));
            match offset.checked_sub(self.wal.used_bytes()) {
                None => self.wal.flip_bit(offset, &mut env.rng),
                Some(offset) => self.store.flip_bit(offset, &mut env.rng),
            }
        }
    }
}

/// A member's name is its site's, and its address is the site's number.
pub fn member(id: MemberId, site: Site, name: &str) -> Member {
    Member {
        id,
        name: name.into(),
        peer_address: site.to_string(),
        client_address: String::new(),
        disk: None,
    }
}

pub struct Host {
    pub site: Site,
    pub member: MemberId,
    /// The members that its configuration names.
    pub contacts: Members,
    pub disks: Disks,
    /// The machine's own disk, which holds the anchor.
    anchors: Arc<SparseDisk>,
    boot: u64,
    pub process: Option<Process>,
    pub is_paused: bool,
    processor: Processor,
    /// What a slow disk adds to each sync.
    pub sync_delay: Duration,
    /// Its data may be damaged, so it is worth the time to scrub it.
    pub was_corrupted: bool,
    settings: Settings,
    starts_at: Option<Time>,
}

impl Host {
    /// The machines of a new cluster, as `quorumline init` leaves them.
    pub fn found(env: &mut Env, names: &[String], settings: &Settings) -> Vec<Host> {
        let founder = |(site, name): (Site, &String)| Member {
            disk: Some(DiskId(env.rng.random())),
            ..member(MemberId(site as u32 + 1), site, name)
        };
        let members = Members { version: 0, list: names.iter().enumerate().map(founder).collect() };
        let genesis = Checkpoint::genesis(members.clone());
        let host = |founder: &Member| {
            let disks = Disks::default();
            let (disk, limits) = (founder.disk.expect("a founder votes"), store_limits());
            driver::found(
                disks.wal.clone(),
                wal::SEGMENT_BYTES,
                disk,
                disks.store.clone(),
                limits,
                &genesis,
                false,
            );
            let mut host = Host {
                site: site_of(founder),
                member: founder.id,
                contacts: members.clone(),
                disks,
                anchors: Arc::default(),
                boot: 0,
                process: None,
                is_paused: false,
                processor: Processor::new(site_of(founder)),
                sync_delay: Duration::ZERO,
                was_corrupted: false,
                settings: settings.clone(),
                starts_at: None,
            };
            // A scenario is about a cluster in service, so its founders skip the proof that a first start needs.
            host.open_anchor(1, 0).renew().expect("a new disk works");
            host.start(env);
            host
        };
        members.list.iter().map(host).collect()
    }

    /// Its process, unless that is dead or paused.
    pub fn running(&self) -> Option<&Process> {
        self.process.as_ref().filter(|_| !self.is_paused)
    }

    pub fn running_mut(&mut self) -> Option<&mut Process> {
        self.process.as_mut().filter(|_| !self.is_paused)
    }

    pub fn start(&mut self, env: &mut Env) {
        env.set_port(self.site, PortState::Closed);
        self.starts_at = Some(env.now + START_TIME);
        env.wake_replica(self.site, env.now + START_TIME);
    }

    /// Ends the process. `port` says whether the machine is left to reset its connections.
    pub fn stop(&mut self, env: &mut Env, port: PortState) {
        if let Some(mut process) = self.process.take().filter(|_| port == PortState::Closed) {
            process.write_group(env);
        }
        self.starts_at = None;
        env.set_port(self.site, port);
    }

    fn open_anchor(&self, wal_end: u64, random: u64) -> Anchor {
        let place = driver::anchor_place(self.anchors.clone(), self.boot);
        Anchor::open(place, self.disks.wal.clone(), None, wal_end, random).expect("the disk does not fail")
    }

    pub fn reboot(&mut self) {
        self.boot += 1;
    }

    /// Attaches the disks to a machine that has never seen them.
    pub fn replace_machine(&mut self) {
        self.anchors = Arc::default();
    }

    pub fn set_paused(&mut self, env: &mut Env, is_paused: bool) {
        if std::mem::replace(&mut self.is_paused, is_paused) && !is_paused {
            self.resume(env);
        }
    }

    /// Holds the replica to so many cores.
    pub fn limit(&mut self, env: &mut Env, cores: Option<f64>) {
        self.processor.limit(env, cores);
    }

    /// Has the process look at all that has come while it could not run.
    fn resume(&mut self, env: &mut Env) {
        env.wake_replica(self.site, env.now);
        self.process.as_ref().inspect(|_| env.set_port(self.site, PortState::Listening));
    }

    pub fn turn(&mut self, env: &mut Env) {
        match self.starts_at {
            Some(at) if at > env.now => env.wake_replica(self.site, at),
            Some(_) if !self.is_paused => {
                (self.process, self.starts_at) = (Some(self.recover(env)), None);
                env.set_port(self.site, PortState::Listening);
            }
            _ => {}
        }
        if self.processor.poll_resumed(env) {
            self.resume(env);
        }
        let Some(process) = &mut self.process else { return env.receive_datagrams(self.site, |_, _, _| {}) };
        process.fill_socket(env);
        if !self.is_paused && !self.processor.is_stopped() {
            env.work[self.site].turns += 1;
            let result = self.processor.run(env, |env| process.turn(env, self.sync_delay));
            self.survive(env, result);
        }
    }

    pub fn serve_connection(&mut self, env: &mut Env, number: ConnectionNumber) {
        if let Some(process) =
            self.process.as_mut().filter(|_| !self.is_paused && !self.processor.is_stopped())
        {
            self.processor.run(env, |env| process.serve_connection(env, number));
        }
    }

    /// Like the server, sets aside the data that cannot be used, and starts again.
    fn survive(&mut self, env: &mut Env, result: Result<(), Exit>) {
        let Err(exit) = result else { return };
        self.stop(env, PortState::Closed);
        match exit {
            Exit::StoreDamaged(_) | Exit::Disk(_) if self.was_corrupted => self.disks.store = Arc::default(),
            Exit::Unprovable => self.disks = Disks::default(),
            exit => panic!("the replica at site {} has stopped on a sound disk: {exit:?}", self.site),
        }
        self.start(env);
    }

    /// Opens both disks as the server does, replacing whatever is missing or damaged.
    fn recover(&mut self, env: &mut Env) -> Process {
        let mut opened = Wal::open(self.disks.wal.clone(), wal::SEGMENT_BYTES);
        if self.was_corrupted && matches!(opened, Err(OpenError::Damaged { .. })) {
            self.disks.wal = Arc::default();
            opened = Wal::open(self.disks.wal.clone(), wal::SEGMENT_BYTES);
        }
        let (mut wal, recovered) = opened.expect("a sound WAL opens");
        let limits = store_limits();
        let store = Store::open(self.disks.store.clone(), limits).unwrap_or_else(|error| {
            assert!(
                self.was_corrupted || matches!(error, store::Error::Missing),
                "a sound store opens: {error}"
            );
            self.disks.store = Arc::default();
            let unknown = Checkpoint::unknown(self.contacts.clone());
            Store::create(self.disks.store.clone(), limits, unknown.slot(), unknown.encode())
                .expect("a new disk works")
        });
        let folders = [self.disks.wal.clone(), self.disks.store.clone()];
        let used_bytes = move || folders.iter().map(|folder| folder.used_bytes() as u64).sum();
        let disk_bytes = env.disk_bytes;
        disk_bytes.inspect(|bytes| store.fit_retention(*bytes));
        store.budget().watch(Box::new(move || Some(disk_bytes?.saturating_sub(used_bytes()))), 0);
        wal.pay_from(store.budget());
        let seed: [u8; 32] = env.rng.random();
        let random = u64::from_le_bytes(*seed.first_chunk().expect("a seed is longer"));
        let anchor = self.open_anchor(wal.end(), random);
        let start = Start {
            me: self.member,
            keyring: Arc::new(SimulatedKeyring(self.member)),
            settings: self.settings.clone(),
            seed,
            disk: anchor.verdict(),
            checkpoint: stored_checkpoint(&store).expect("a checkpoint decodes"),
            first_record: recovered.first_record,
            records: recovered.records,
        };
        let driver = Driver::start(Duration::ZERO, start, (wal, anchor, store), Default::default())
            .expect("the files have just been opened");
        Process::new(env.now, self.site, driver, self.was_corrupted)
    }
}

fn store_limits() -> Limits {
    Limits { packs_replies: false, ..Limits::new(RETAINED_BYTES) }
}
