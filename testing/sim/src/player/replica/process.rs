//! Schedules a [`Driver`] in the player. What the server does on several threads happens here in turns, which take no time.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Deref, DerefMut};
use std::time::Duration;

use bytes::Bytes;
use quorumline_driver::Phase;
use quorumline_lab::scenario::Site;
use quorumline_network::Time;
use quorumline_replica::consensus::{Member, MemberId, Write};
use quorumline_replica::{BadInput, Hooks, Input, Repair, Replica, Stop, Way, apply};
use rand::RngExt;

use super::port::{Backend, Port, Token};
use crate::driver::{Driver, StoreJob};
use crate::player::connections::ConnectionNumber;
use crate::player::env::{Datagram, Env};
use crate::process::Exit;

/// A paused process's socket holds this much, as with `net.core.rmem_max` at 4 MiB. The kernel doubles that
/// figure, and charges each packet some overhead.
const SOCKET_BYTES_MAX: usize = 8 << 20;
const SOCKET_OVERHEAD_BYTES: usize = 768;
/// A sync on a healthy disk. The lab's benchmarks keep their data in memory, where it costs about this much.
const SYNC_TIME: Duration = Duration::from_micros(100);
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
/// A checkpoint syncs the log, the rows, the manifest and the folder.
const CHECKPOINT_SYNCS: u32 = 4;
/// How often the server's background threads look for work.
const CHORE_INTERVAL: Duration = Duration::from_millis(20);

struct Peer {
    site: Site,
    /// When the handshake will end, if it has yet to.
    connects_at: Option<Time>,
    /// As the replica was last told.
    datagram_bytes: usize,
}

pub struct Process {
    pub site: Site,
    pub started_at: Time,
    driver: Driver<Token>,
    /// When the sync that is under way will end.
    synced_at: Option<Time>,
    /// The writes that wait for a sync, each with the time at which the disk will have taken it.
    queued_writes: VecDeque<(Time, Write)>,
    disk_idle_at: Time,
    chores_at: Time,
    checkpoint_began_at: Time,
    /// When the checkpoint that is under way will end.
    checkpoint_ends_at: Option<Time>,
    scrubs: bool,
    peers: BTreeMap<MemberId, Peer>,
    /// The datagrams that have arrived, each with its sender's site and the time at which we could first read it.
    socket: Vec<(Site, Time, Datagram)>,
    socket_bytes: usize,
    /// A turn's inputs, and the site that each of its datagrams came from. They are kept for their buffers.
    inputs: Vec<Input<Token>>,
    senders: VecDeque<Site>,
    port: Port,
}

impl Deref for Process {
    type Target = Driver<Token>;

    fn deref(&self) -> &Self::Target {
        &self.driver
    }
}

impl DerefMut for Process {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.driver
    }
}

impl Process {
    pub fn new(now: Time, site: Site, driver: Driver<Token>, scrubs: bool) -> Process {
        Process {
            site,
            started_at: now,
            driver,
            synced_at: None,
            queued_writes: VecDeque::new(),
            disk_idle_at: now,
            chores_at: now,
            checkpoint_began_at: now,
            checkpoint_ends_at: None,
            scrubs,
            peers: BTreeMap::new(),
            socket: Vec::new(),
            socket_bytes: 0,
            inputs: Vec::new(),
            senders: VecDeque::new(),
            port: Port::default(),
        }
    }

    /// Whether a linearizable read that began at `since` or later has been answered. If not, begins one.
    /// A replica that is under repair passes barriers, but the server refuses its reads.
    pub fn probe(&mut self, env: &mut Env, since: Time) -> bool {
        let (port, mut backend) = self.split();
        port.probe(env, &mut backend, since) && backend.driver.replica.status().repair != Repair::State
    }

    /// Whether it holds the whole retained log.
    pub fn is_whole(&self) -> bool {
        self.fetch().is_none() && self.store.status().missing == 0
    }

    pub fn serve_connection(&mut self, env: &mut Env, number: ConnectionNumber) {
        let (port, mut backend) = self.split();
        port.serve(env, &mut backend, number);
    }

    pub fn forget_connection(&mut self, number: ConnectionNumber) {
        self.port.forget(number);
    }

    fn split(&mut self) -> (&mut Port, Backend<'_>) {
        let Process { site, started_at, driver, port, .. } = self;
        (port, Backend { site: *site, started_at: *started_at, driver })
    }

    pub fn fill_socket(&mut self, env: &mut Env) {
        let me = self.replica.status().me;
        env.receive_datagrams(self.site, |from, at, datagram| {
            if datagram.to == me && self.socket_bytes < SOCKET_BYTES_MAX {
                self.socket_bytes += datagram.bytes.len() + SOCKET_OVERHEAD_BYTES;
                self.socket.push((from, at, datagram));
            }
        });
    }

    pub fn turn(&mut self, env: &mut Env, sync_delay: Duration) -> Result<(), Exit> {
        let now = env.now - self.started_at;
        if self.synced_at.is_some_and(|at| at <= env.now) {
            self.write_group(env);
        }
        if env.now >= self.chores_at {
            self.do_chores(env, sync_delay)?;
        }
        self.take_turn(env)?;
        let (port, backend) = self.split();
        port.note_admissions(&backend);

        let disk_due = self.write(env, sync_delay);
        self.driver.read_spilled(now)?;
        while let Some(transmit) = self.ready.transmits.pop_front() {
            let (from, to, site) = (self.replica.status().me, transmit.to, self.peers[&transmit.to].site);
            for bytes in transmit.into_bytes() {
                env.send_datagram(self.site, site, Datagram { from, to, bytes });
            }
        }
        env.tracer.handle_turn(env.now, self.site, self.replica.consensus(), self.replica.ledger());
        self.run_jobs(env)?;

        let ticks_at = self.started_at.saturating_add(self.replica.next_tick());
        env.wake_replica(self.site, ticks_at.min(disk_due).min(self.chores_at));
        Ok(())
    }

    /// Gives the replica's writes to the disk, and begins a sync if none is under way. Returns when to look again.
    fn write(&mut self, env: &mut Env, sync_delay: Duration) -> Time {
        while let Some(write) = self.ready.writes.pop_front() {
            env.tracer.handle_records(env.now, self.site, &write.records);
            let bytes: usize = write.records.iter().map(|record| record.len()).sum();
            let write_time = Duration::from_secs_f64(bytes as f64 / env.disk_bytes_per_s);
            self.disk_idle_at = self.disk_idle_at.max(env.now) + write_time;
            self.queued_writes.push_back((self.disk_idle_at, write));
        }
        let taken = self.queued_writes.partition_point(|(at, _)| *at <= env.now);
        if self.synced_at.is_none()
            && self.driver.writer.begin(self.queued_writes.drain(..taken).map(|(_, write)| write))
        {
            self.synced_at = Some(env.now + SYNC_TIME + sync_delay);
        }
        self.synced_at.or(self.queued_writes.front().map(|(at, _)| *at)).unwrap_or(Time::MAX)
    }

    /// Puts the group that is being synced on the disk: at the end of the sync, or as the process is killed.
    pub fn write_group(&mut self, env: &Env) {
        if self.synced_at.take().is_some() {
            let is_synced = self.driver.sync(env.now - self.started_at).expect("the disk does not fail");
            assert!(is_synced, "no scenario fills a disk");
            self.driver.trim_wal().expect("the disk does not fail");
        }
    }

    /// Gives the replica a turn with all that its socket holds.
    fn take_turn(&mut self, env: &mut Env) -> Result<(), Stop> {
        let (now, wall) = (env.now - self.started_at, crate::clocks::wall(self.replica.status().me, env.now));
        let (mut inputs, mut sites) = (std::mem::take(&mut self.inputs), std::mem::take(&mut self.senders));
        self.socket_bytes = 0;
        for (site, at, Datagram { from, bytes, .. }) in self.socket.drain(..) {
            // Whoever reaches us has dialled us, member or not.
            let peer = self.peers.entry(from).or_insert(Peer {
                site,
                connects_at: Some(env.now),
                datagram_bytes: 0,
            });
            if peer.connects_at.is_some_and(|at| at > env.now) {
                continue;
            } else if peer.connects_at.take().is_some() {
                peer.datagram_bytes = env.datagram_bytes(self.site, site);
                inputs.push(Input::Connected { peer: from, datagram_bytes: peer.datagram_bytes });
            }
            let arrived_at = at.clamp(self.started_at, env.now) - self.started_at;
            inputs.push(Input::Datagram { from, arrived_at, bytes });
            sites.push_back(site);
        }
        inputs.push(Input::Clocks { since_1970: wall, steady: env.now });
        if env.is_memory_tight {
            inputs.push(Input::Memory { is_short: self.driver.replica.status().catching_up });
        }
        let mut hooks = Unpacked { env, site: self.site, senders: &mut sites, losing: (self.site, false) };
        self.driver.turn(now, inputs.drain(..), &mut hooks)?;
        (self.inputs, self.senders) = (inputs, sites);
        Ok(())
    }

    fn run_jobs(&mut self, env: &mut Env) -> Result<(), Exit> {
        self.run_transfers(env)?;
        while let Some(job) = self.driver.next_job() {
            match job {
                StoreJob::Apply(slot) => {
                    env.tracer.handle_applied(env.now, self.site, &slot);
                    let before = self.store.head().position;
                    let answers = apply(&self.store, &slot)?;
                    env.work[self.site].entries += self.store.head().position - before;
                    let (port, mut backend) = self.split();
                    port.handle_slot(env, &mut backend, answers);
                }
                StoreJob::BeganCatchUp(_) => {
                    env.tracer.note_replica(env.now, self.site, "begins to copy a peer's state");
                    env.wake_replica(self.site, env.now);
                }
                StoreJob::BeganBackfill => env.wake_replica(self.site, env.now),
                StoreJob::Discard => unreachable!("no scenario fills a disk"),
            }
        }
        let (port, mut backend) = self.split();
        port.flush(env, &mut backend);
        Ok(())
    }

    fn do_chores(&mut self, env: &mut Env, sync_delay: Duration) -> Result<(), Exit> {
        self.chores_at = env.now + CHORE_INTERVAL;
        self.dial_members(env);
        let is_due =
            env.now >= self.checkpoint_began_at + CHECKPOINT_INTERVAL || self.store.wants_checkpoint();
        if self.checkpoint_ends_at.is_none() && is_due {
            self.checkpoint_began_at = env.now;
            self.checkpoint_ends_at = Some(env.now + sync_delay * CHECKPOINT_SYNCS);
        }
        if self.checkpoint_ends_at.take_if(|at| *at <= env.now).is_some() {
            self.driver.checkpoint::<Exit>(env.now - self.started_at)?;
            while self.store.maintain()? {}
        }
        if self.scrubs {
            self.scrubs = !self.store.scrub()?;
        }
        self.port.expire_reads(env);
        Ok(())
    }

    /// A handshake takes a round trip. After that a peer stays connected, since a link notices restarts by itself.
    /// As in the server, a new size of datagram is announced like a new connection.
    fn dial_members(&mut self, env: &mut Env) {
        let (me, now) = (self.driver.replica.status().me, env.now - self.started_at);
        for member in self.driver.replica.members().list.iter().filter(|member| member.id != me) {
            self.peers.entry(member.id).or_insert_with(|| {
                let site = site_of(member);
                Peer { site, connects_at: Some(env.now + env.round_trip(self.site, site)), datagram_bytes: 0 }
            });
        }
        for (&id, peer) in &mut self.peers {
            peer.connects_at.take_if(|at| *at <= env.now);
            let bytes = env.datagram_bytes(self.site, peer.site);
            if peer.connects_at.is_none() && std::mem::replace(&mut peer.datagram_bytes, bytes) != bytes {
                self.driver.feed(now, Input::Connected { peer: id, datagram_bytes: bytes });
            }
        }
    }

    /// Serves the peers' transfers, and moves our own on.
    fn run_transfers(&mut self, env: &mut Env) -> Result<(), Exit> {
        let now = env.now - self.started_at;
        while self.driver.serve_peer(now) {}
        self.driver.send_requests(now);
        while let Some(next) = self.driver.poll_inbox(true) {
            self.driver.advance_fetch(now, next)?;
        }
        if self.driver.finish_fetch(now) == Some(Phase::State) {
            self.handle_caught_up(env);
        }
        Ok(())
    }

    fn handle_caught_up(&mut self, env: &mut Env) {
        env.tracer.note_replica(env.now, self.site, "stops copying a peer's state");
        let (port, mut backend) = self.split();
        port.handle_moved(env, &mut backend);
        env.wake_replica(self.site, env.now);
    }
}

/// Traces the messages that leave the links during one turn, and drops those that a scenario loses.
struct Unpacked<'a> {
    env: &'a mut Env,
    site: Site,
    senders: &'a mut VecDeque<Site>,
    /// The last sender, and whether the messages of its present burst are lost.
    losing: (Site, bool),
}

impl Hooks<Token> for Unpacked<'_> {
    fn handle_unpacked(&mut self, _: &Replica<Token>, _: MemberId, way: Way, messages: &mut Vec<Bytes>) {
        if way == Way::Tunnel {
            return;
        }
        let (env, from) = (&mut *self.env, self.senders.pop_front().expect("each datagram is unpacked once"));
        if env.message_loss > 0.0 && self.losing.0 != from {
            self.losing = (from, env.rng.random_bool(env.message_loss));
        }
        messages.retain(|_| !self.losing.1);
        messages.iter().for_each(|message| env.tracer.handle_message(env.now, from, self.site, message));
    }

    fn handle_bad_input(&mut self, _: &Replica<Token>, from: MemberId, error: BadInput) {
        panic!("the replica at site {} has bad input from {from}: {error}", self.site);
    }
}

pub fn site_of(member: &Member) -> Site {
    member.peer_address.parse().expect("an address is a site's number")
}
