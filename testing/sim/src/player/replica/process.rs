//! A running replica. What the server does on several threads happens here in turns, which take no time.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quorumline_lab::scenario::Site;
use quorumline_network::Time;
use quorumline_replica::consensus::{MemberId, Write};
use quorumline_replica::{Anchor, Job, Replica, Transmit, Way, apply, backfill, catch_up, stored_checkpoint};
use quorumline_storage::store::{self, Store, Transfer};
use quorumline_storage::wal::Wal;
use rand::RngExt;

use super::port::{Backend, Port, Token};
use super::site_of;
use crate::player::connections::ConnectionNumber;
use crate::player::env::{Datagram, Env};

/// What QUIC takes in one datagram on a path of 1,500-byte packets.
const DATAGRAM_BYTES: usize = 1438;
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
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    CatchUp,
    Backfill,
}

pub struct Process {
    pub site: Site,
    pub started_at: Time,
    pub replica: Replica<Token>,
    pub store: Store,
    wal: Wal,
    anchor: Anchor,
    /// The group of writes that is being synced, and when that will end.
    syncing: Option<(Time, Vec<Write>)>,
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
    port: Port,
    transfer: Option<(Kind, Box<dyn Transfer>)>,
}

impl Process {
    pub fn new(
        now: Time,
        site: Site,
        mut replica: Replica<Token>,
        wal: Wal,
        anchor: Anchor,
        store: Store,
        scrubs: bool,
    ) -> Process {
        replica.handle_stored(&store.status());
        Process {
            site,
            started_at: now,
            replica,
            store,
            wal,
            anchor,
            syncing: None,
            queued_writes: VecDeque::new(),
            disk_idle_at: now,
            chores_at: now,
            checkpoint_began_at: now,
            checkpoint_ends_at: None,
            scrubs,
            peers: BTreeMap::new(),
            socket: Vec::new(),
            socket_bytes: 0,
            port: Port::default(),
            transfer: None,
        }
    }

    /// Whether a linearizable read that began at `since` or later has been answered. If not, begins one.
    pub fn probe(&mut self, env: &mut Env, since: Time) -> bool {
        let (port, mut backend) = self.split();
        port.probe(env, &mut backend, since)
    }

    /// Whether it holds the whole retained log.
    pub fn is_whole(&self) -> bool {
        self.transfer.is_none() && self.store.status().missing == 0
    }

    pub fn serve_connection(&mut self, env: &mut Env, number: ConnectionNumber) {
        let (port, mut backend) = self.split();
        port.serve(env, &mut backend, number);
    }

    pub fn forget_connection(&mut self, number: ConnectionNumber) {
        self.port.forget(number);
    }

    fn split(&mut self) -> (&mut Port, Backend<'_>) {
        let Process { site, started_at, replica, store, port, .. } = self;
        (port, Backend { site: *site, started_at: *started_at, replica, store })
    }

    pub fn fill_socket(&mut self, env: &mut Env, is_paused: bool) {
        let me = self.replica.status().me;
        env.receive_datagrams(self.site, |from, at, datagram| {
            if datagram.to == me && self.socket_bytes < SOCKET_BYTES_MAX {
                self.socket_bytes += datagram.bytes.len() + SOCKET_OVERHEAD_BYTES;
                self.socket.push((from, if is_paused { Time::MAX } else { at }, datagram));
            }
        });
    }

    pub fn turn(&mut self, env: &mut Env, sync_delay: Duration) -> Result<(), store::Error> {
        let now = env.now - self.started_at;
        if self.syncing.as_ref().is_some_and(|(ends_at, _)| *ends_at <= env.now) {
            self.write_group();
            self.replica.handle_synced(now, self.wal.end());
        }
        if env.now >= self.chores_at {
            self.do_chores(env, sync_delay)?;
        }
        self.read_socket(env);
        self.replica.handle_clocks(now, crate::clocks::wall(self.replica.status().me, env.now), env.now);
        self.replica.tick(now);
        let (port, backend) = self.split();
        port.note_admissions(&backend);

        let disk_due = self.write(env, sync_delay);
        while let Some(transmit) = self.replica.poll_transmit() {
            let (from, to, site) = (self.replica.status().me, transmit.to, self.peers[&transmit.to].site);
            for bytes in transmit.datagrams {
                env.send_datagram(self.site, site, Datagram { from, to, bytes });
            }
        }
        while let Some(Transmit { to, datagrams }) = self.replica.poll_unencrypted() {
            datagrams.iter().for_each(|datagram| self.replica.send_encrypted(now, to, datagram));
        }
        env.tracer.handle_turn(env.now, self.site, self.replica.consensus(), self.replica.ledger());
        self.run_jobs(env)?;

        let ticks_at = self.started_at.saturating_add(self.replica.next_tick());
        env.wake_replica(self.site, ticks_at.min(disk_due).min(self.chores_at));
        Ok(())
    }

    /// Gives the replica's writes to the disk, and begins a sync if none is under way. Returns when to look again.
    fn write(&mut self, env: &mut Env, sync_delay: Duration) -> Time {
        while let Some(write) = self.replica.poll_write() {
            env.tracer.handle_records(env.now, self.site, &write.records);
            let bytes: usize = write.records.iter().map(|record| record.len()).sum();
            let write_time = Duration::from_secs_f64(bytes as f64 / env.disk_bytes_per_s);
            self.disk_idle_at = self.disk_idle_at.max(env.now) + write_time;
            self.queued_writes.push_back((self.disk_idle_at, write));
        }
        if let Some(read) = self.replica.poll_read() {
            let records = self.wal.reader().read(&read.records).expect("the WAL is not damaged while in use");
            self.replica.consensus_mut().handle_read(&read, &records).expect("the WAL's records decode");
        }
        let taken = self.queued_writes.partition_point(|(at, _)| *at <= env.now);
        if self.syncing.is_none() && taken > 0 {
            let group = self.queued_writes.drain(..taken).map(|(_, write)| write).collect();
            self.syncing = Some((env.now + SYNC_TIME + sync_delay, group));
        }
        let synced_at = self.syncing.as_ref().map(|(ends_at, _)| *ends_at);
        synced_at.or(self.queued_writes.front().map(|(at, _)| *at)).unwrap_or(Time::MAX)
    }

    /// Puts the group that is being synced on the disk: at the end of the sync, or as the process is killed.
    pub fn write_group(&mut self) {
        let Some((_, group)) = self.syncing.take() else { return };
        let keep_from = group.last().expect("a group is never empty").keep_from;
        let records: Vec<_> = group.into_iter().flat_map(|write| write.records).collect();
        self.wal.append(&records).and_then(|_| self.wal.trim(keep_from)).expect("the disk does not fail");
        self.anchor.handle_synced(self.wal.end()).expect("the disk does not fail");
    }

    fn read_socket(&mut self, env: &mut Env) {
        let (now, mut messages) = (env.now - self.started_at, Vec::new());
        self.socket_bytes = 0;
        let mut losing = (self.site, false);
        for (site, at, Datagram { from, bytes, .. }) in self.socket.drain(..) {
            // Whoever reaches us has dialled us, member or not.
            let peer = self.peers.entry(from).or_insert(Peer { site, connects_at: Some(env.now) });
            if peer.connects_at.is_some_and(|at| at > env.now) {
                continue;
            } else if peer.connects_at.take().is_some() {
                self.replica.handle_connected(now, from, DATAGRAM_BYTES);
            }
            let arrived_at = at.clamp(self.started_at, env.now) - self.started_at;
            self.replica
                .unpack(now, from, arrived_at, bytes, &mut messages)
                .expect("a peer's datagram is sound");
            if env.message_loss > 0.0 && losing.0 != site {
                losing = (site, env.rng.random_bool(env.message_loss));
            }
            for message in messages.drain(..).filter(|_| !losing.1) {
                env.tracer.handle_message(env.now, site, self.site, &message);
                self.replica
                    .handle_message(now, from, Way::Link, message)
                    .expect("a peer's message is sound");
            }
        }
        // Tunnels are not encrypted here, and need no handshake.
        while let Some((from, datagram)) = self.replica.poll_encrypted() {
            self.replica.handle_decrypted(now, from, datagram).expect("a peer's message is sound");
        }
    }

    fn run_jobs(&mut self, env: &mut Env) -> Result<(), store::Error> {
        let now = env.now - self.started_at;
        self.run_transfers(env)?;
        while self.store.has_room()
            && let Some(job) = self.replica.poll_job(now)
        {
            match job {
                Job::Apply(slot) => {
                    env.tracer.handle_applied(env.now, self.site, &slot);
                    let answers = apply(&self.store, &slot)?;
                    let (port, mut backend) = self.split();
                    port.handle_slot(env, &mut backend, answers);
                }
                Job::CatchUp(copying) => {
                    env.tracer.note_replica(env.now, self.site, "begins to copy a peer's state");
                    let transfer = catch_up(&self.store, &copying).expect("a checkpoint decodes");
                    self.transfer = Some((Kind::CatchUp, Box::new(transfer)));
                    env.wake_replica(self.site, env.now);
                }
                Job::Backfill(peers) => {
                    self.transfer = Some((Kind::Backfill, Box::new(backfill(&self.store, &peers))));
                    env.wake_replica(self.site, env.now);
                }
                Job::DiscardStore => unreachable!("no scenario fills a disk"),
            }
        }
        let (port, mut backend) = self.split();
        port.flush(env, &mut backend);
        Ok(())
    }

    fn do_chores(&mut self, env: &mut Env, sync_delay: Duration) -> Result<(), store::Error> {
        self.chores_at = env.now + CHORE_INTERVAL;
        self.dial_members(env);
        let is_due =
            env.now >= self.checkpoint_began_at + CHECKPOINT_INTERVAL || self.store.wants_checkpoint();
        if self.checkpoint_ends_at.is_none() && is_due {
            self.checkpoint_began_at = env.now;
            self.checkpoint_ends_at = Some(env.now + sync_delay * CHECKPOINT_SYNCS);
        }
        if self.checkpoint_ends_at.take_if(|at| *at <= env.now).is_some() {
            self.store.checkpoint()?;
            self.replica.handle_stored(&self.store.status());
            while self.store.maintain()? {}
        }
        if self.scrubs {
            self.scrubs = !self.store.scrub()?;
        }
        self.port.expire_reads(env);
        Ok(())
    }

    /// A handshake takes a round trip. After that a peer stays connected, since a link notices restarts by itself.
    fn dial_members(&mut self, env: &Env) {
        let (me, now) = (self.replica.status().me, env.now - self.started_at);
        for member in self.replica.members().list.iter().filter(|member| member.id != me) {
            self.peers.entry(member.id).or_insert_with(|| {
                let site = site_of(member);
                Peer { site, connects_at: Some(env.now + env.round_trip(self.site, site)) }
            });
        }
        for (&id, peer) in &mut self.peers {
            if peer.connects_at.take_if(|at| *at <= env.now).is_some() {
                self.replica.handle_connected(now, id, DATAGRAM_BYTES);
            }
        }
    }

    /// Serves the peers' transfers, and moves our own on.
    fn run_transfers(&mut self, env: &mut Env) -> Result<(), store::Error> {
        let now = env.now - self.started_at;
        while let Some(question) = self.replica.poll_question(now) {
            let answer = self.store.serve(&question.body, self.replica.status().consensus.replicated_to);
            self.replica.handle_answer(question.ticket, answer);
        }
        let Some((kind, transfer)) = &mut self.transfer else { return Ok(()) };
        let is_abandoned = self.replica.should_abandon_transfer();
        while !is_abandoned && !transfer.is_done() {
            std::iter::from_fn(|| transfer.poll_request()).for_each(|request| self.replica.ask(now, request));
            let Some(response) = self.replica.poll_response() else { return Ok(()) };
            transfer.handle_response(response.id, response.into_body())?;
        }
        if is_abandoned {
            transfer.abandon()?;
        }
        let kind = *kind;
        self.transfer = None;
        self.end_transfer(env, kind);
        Ok(())
    }

    fn end_transfer(&mut self, env: &mut Env, kind: Kind) {
        if kind == Kind::Backfill {
            return self.replica.handle_backfilled(env.now - self.started_at);
        }
        env.tracer.note_replica(env.now, self.site, "stops copying a peer's state");
        let checkpoint = stored_checkpoint(&self.store).expect("a checkpoint decodes");
        self.replica.handle_restored(env.now - self.started_at, checkpoint, false);
        let (port, mut backend) = self.split();
        port.handle_moved(env, &mut backend);
        env.wake_replica(self.site, env.now);
    }
}
