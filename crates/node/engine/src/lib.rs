//! The threads that give the replica a network, a clock and two disks' worth of files.
//!
//! ```text
//!  services ── calls ──┐         peer port ◀─▶ core ── records ──▶ WAL writer ── synced ──┐
//!  transport ─ links ──┼─▶ mailbox ───────────▶ └──── jobs ─────▶ applier ──▶ answers    │
//!  chores ─────────────┘      ▲                                                          │
//!                             └──────────────────────────────────────────────────────────┘
//! ```
//!
//! What each thread does to the disks is a step of `quorumline-driver`, which the simulator runs too.
//!
//! Invariants:
//! - Only the WAL writer and the chores wait for a sync. A slow local disk delays this replica's
//!   votes, and nothing else.
//! - Every queue is bounded, and the replica loop blocks on none. It waits only for the `wire` thread, if that has its socket.
//! - The first failure of any thread stops them all. There is no partial recovery: a start is the
//!   only way back, so it is the only one that needs to be right.

mod applier;
mod chores;
mod halt;
mod keyring;
pub mod limits;
mod listings;
mod mailbox;
mod marks;
mod metrics;
mod peer_port;
mod progress;
mod replica_loop;
mod rounds;
mod shared;
mod status;
mod transfer;
mod wal_reader;
mod wal_writer;

use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use quorumline_api::Mark;
use quorumline_driver::{Host, StartError, WalWriter};
pub use quorumline_driver::{Phase, Token};
use quorumline_host::disk_calls::DiskCalls;
use quorumline_host::memory::Memory;
use quorumline_replica::consensus::{
    ChangeRefused, ChangeTerms, Checkpoint, Malformed, Member, MemberId, Members, PastSlot, RevokedKeys,
    Start,
};
use quorumline_replica::limits::MARKS_MESSAGES_MAX;
pub use quorumline_replica::{Call, ReplicaStatus};
use quorumline_replica::{Change, ClientHeartbeat, Findings, Input, Ready, Reply, stored_checkpoint};
use quorumline_setup::config::Config;
use quorumline_setup::failure::{Discarded, Failure, Forked, Succeeded};
use quorumline_setup::{DataFolder, random_bytes};
use quorumline_store::Store;
use quorumline_tls::{InUse, Renewal};
use quorumline_transport::{Bell, Credentials, Event, Lineage, LinkStats, Reader, Succession, Transport};
use quorumline_wal::Wal;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use applier::Listener;
use halt::Halt;
use keyring::PeerKeyring;
pub use mailbox::Busy;
use mailbox::Mailbox;
use marks::PeersMarks;
pub use metrics::Metrics;
pub use progress::Progress;
use progress::Transfers;
use replica_loop::{DiskQueues, ReplicaLoop};
use shared::Shared;

/// What the services see of the engine. No call waits for the replica loop, unless it says so.
#[derive(Clone)]
pub struct Handle(Arc<Shared>);

impl Handle {
    /// Calls are offered to the replica in the order in which they are made.
    pub fn call(&self, call: Call, reply: impl FnOnce(Reply) + Send + 'static) {
        self.post_calls([(call, Token::callback(reply))]);
        self.wake();
    }

    /// Hands over many calls at once. The replica may not see them until [`Self::wake`].
    pub fn post_calls(&self, calls: impl IntoIterator<Item = (Call, Token)>) {
        self.0.mailbox.post_calls(calls);
    }

    /// Has the replica take a turn.
    pub fn wake(&self) {
        self.0.mailbox.wake();
    }

    /// Submits a command of the replica's own, under the rules of the cluster's version.
    pub fn submit(&self, command: &quorumline_state::Command, reply: impl FnOnce(Reply) + Send + 'static) {
        self.call(Call::Own(command.encode_at(self.store().versions().cluster)), reply);
    }

    /// Replies once the store is recent enough for a linearizable read that began before this call.
    pub fn read(&self, reply: impl FnOnce(Reply) + Send + 'static) {
        let (shared, began) = (Arc::downgrade(&self.0), self.now());
        let token = Token::callback(move |answer| {
            if let Some(shared) = shared.upgrade().filter(|_| answer == Reply::Applied) {
                shared.metrics.observe_wait(shared.now() - began);
            }
            reply(answer)
        });
        self.post_calls([(Call::Read, token)]);
        self.wake();
    }

    /// Commits an empty command, and returns whether the store has applied it.
    pub async fn commit_barrier(&self) -> bool {
        let (reply, replied) = oneshot::channel();
        self.call(Call::Barrier, move |answer| drop(reply.send(answer)));
        replied.await == Ok(Reply::Applied)
    }

    /// No replica's barrier follows the renewals from this cursor on, in the slots that reads have been told of.
    pub fn barrier_cursor(&self) -> u64 {
        self.0.barrier_cursor.load(SeqCst)
    }

    /// All records of the WAL, and then those in memory, a part at a time. It waits for the replica's turn to end, and for the disk.
    pub fn records(&self) -> io::Result<impl Iterator<Item = io::Result<Vec<bytes::Bytes>>>> {
        // What leaves memory meanwhile is then still among these.
        let in_memory = self.0.replica.lock().consensus().agreement().records_in_memory();
        Ok(self.0.wal.segments()?.chain([Ok(in_memory)]))
    }

    /// Stops the replica for good, if this proves that its cluster has a successor.
    pub fn handle_succession(&self, succession: Succession) -> std::io::Result<()> {
        let is_later = succession.lineage().succeeds(Lineage::of(self.cluster_name()));
        if !is_later || !self.0.keyring.believes(&succession) {
            return Ok(());
        }
        // The caller takes our answer to mean that we will not start again.
        let succeeded = Succeeded(succession.cluster);
        let folder = self.0.folder.upgrade().ok_or(std::io::ErrorKind::NotFound);
        let marked = folder.map_err(Into::into).and_then(|folder| folder.mark_succeeded(&succeeded));
        self.0.halt.raise(Some(Failure::Succeeded(succeeded)));
        self.0.mailbox.wake();
        marked
    }

    /// The first of these slots that the replica still has in memory. It waits for the replica's turn to end.
    pub fn past_slots(&self, numbers: impl Iterator<Item = u64>) -> impl Iterator<Item = PastSlot> {
        let replica = self.0.replica.lock();
        let slots = Vec::from_iter(numbers.map_while(|it| replica.consensus().agreement().past_slot(it)));
        slots.into_iter().map(|slot| slot())
    }

    /// The name of the log up to this slot, if [`Self::past_slots`] has all that follow it.
    pub fn name_of_slot(&self, number: u64) -> Option<u64> {
        self.0.replica.lock().consensus().agreement().name_of_slot(number)
    }

    /// Signs with the key of the peer certificate.
    pub fn sign(&self, statement: &[u8]) -> Option<Vec<u8>> {
        quorumline_replica::consensus::Keyring::sign(&*self.0.keyring, statement)
    }

    pub fn disk_calls(&self) -> &DiskCalls {
        &self.0.disk_calls
    }

    pub fn heartbeat(&self) -> ClientHeartbeat {
        *self.0.heartbeat.lock()
    }

    /// A mark of our history that includes `position`, once some peer has come that far.
    pub async fn peers_mark(&self, position: u64) -> Mark {
        self.0.marks.including(position).await
    }

    /// The time on the replica's clock.
    pub fn now(&self) -> Duration {
        self.0.now()
    }

    /// Proposes new members in place of those of `base_version`. The status shows whether they won.
    pub async fn change_members(
        &self,
        base_version: u64,
        list: Vec<Member>,
        terms: ChangeTerms,
    ) -> Result<Result<(), ChangeRefused>, Busy> {
        let (reply, verdict) = oneshot::channel();
        self.0.mailbox.post_change(Change { base_version, list, terms }, reply)?;
        verdict.await.map_err(|_stopping| Busy)
    }

    /// Proposes these revoked peer keys in place of those of the members' `base_version`. The status shows whether they won.
    pub fn revoke_keys(&self, base_version: u64, keys: RevokedKeys) {
        self.propose(Input::RevokeKeys { base_version, keys });
    }

    /// Proposes to void the operators' commands that began at or before the members' `base_version`.
    pub fn call_off_changes(&self, base_version: u64) {
        self.propose(Input::CallOffChanges { base_version });
    }

    /// It waits for the replica's turn to end.
    fn propose(&self, input: Input<Token>) {
        let (mut replica, mut ready) = (self.0.replica.lock(), Ready::default());
        replica.feed(self.now(), [input], &mut ready, &mut ()).expect("a proposal is no reason to stop");
        self.0.answer(replica, &mut ready);
        self.0.mailbox.wake();
    }

    pub fn store(&self) -> &Store {
        &self.0.store
    }

    pub fn status(&self) -> Arc<ReplicaStatus> {
        self.0.status()
    }

    /// The members of the status, as they change.
    pub fn watch_members(&self) -> tokio::sync::watch::Receiver<Arc<Members>> {
        self.0.members.subscribe()
    }

    pub fn name(&self) -> &str {
        &self.0.name
    }

    pub fn cluster(&self) -> u64 {
        self.0.membership.cluster_id()
    }

    pub fn certificates(&self) -> &InUse {
        &self.0.certificates
    }

    pub fn cluster_name(&self) -> &str {
        &self.0.membership.cluster
    }

    /// The catch-up or backfill under way.
    pub fn progress(&self) -> Option<Progress> {
        self.0.transfers.progress()
    }

    pub fn links(&self) -> Vec<LinkStats> {
        self.0.transport.stats()
    }

    /// The newest cluster version that our latest connection with this peer allows.
    pub fn link_version(&self, peer: MemberId) -> Option<quorumline_version::ClusterVersion> {
        self.0.transport.link_version(peer.0)
    }

    pub fn metrics(&self) -> &Metrics {
        &self.0.metrics
    }
}

pub struct Engine {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

fn cannot_open_peer_port(error: impl std::fmt::Display) -> anyhow::Error {
    anyhow!("cannot open the peer port: {error}")
}

fn cannot_start(error: StartError) -> anyhow::Error {
    const CONTEXT: &str = "cannot read the write-ahead log";
    match error {
        StartError::Malformed(Malformed::Conflict) => {
            let evidence = "its write-ahead log holds two different decisions for one slot";
            Failure::Forked(Forked(evidence.into())).into()
        }
        StartError::Malformed(error) => anyhow!(error).context(CONTEXT),
        StartError::Wal(error) => anyhow!(Failure::from(error)).context(CONTEXT),
        StartError::Io(error) => Failure::from(error).into(),
        StartError::Store(error) => Failure::from(error).into(),
    }
}

impl Engine {
    /// Recovers from the data folder, opens the peer port and starts the threads. Needs a runtime.
    ///
    /// `discarded` is the Store that the last run has deleted for its space, if any.
    pub fn start(
        config: &Config,
        folder: Arc<DataFolder>,
        memory: Memory,
        listener: Listener,
        discarded: Option<Discarded>,
    ) -> Result<Engine> {
        let membership = folder.membership().clone();
        let (me, epoch) = (membership.member, Instant::now());
        let credentials = config.tls_folder().peer()?;
        let keyring = Arc::new(PeerKeyring::new(&credentials).map_err(cannot_open_peer_port)?);
        let (store, wal, recovered, mut anchor) = folder.open(config)?;
        let start = Start {
            me,
            keyring: keyring.clone(),
            settings: config.consensus.settings(),
            seed: random_bytes(),
            checkpoint: starting_checkpoint(&store, config)?,
            first_record: recovered.first_record,
            records: recovered.records,
            disk: anchor.verdict(),
        };
        let remembered = Findings {
            is_removed: folder.is_removed(),
            discarded_slot: discarded.and_then(|it| it.read_at),
            whole_under: discarded.and_then(|it| it.whole_under),
            ..Findings::default()
        };
        let replica =
            quorumline_driver::start(epoch.elapsed(), start, (&wal, &mut anchor, &store), remembered)
                .map_err(cannot_start)?;
        if let Some(doubt) = replica.status().consensus.doubt {
            status::log_doubt(Some(doubt));
        }

        let mailbox = Arc::new(Mailbox::new(Bell::new().map_err(cannot_open_peer_port)?));
        let metrics = Metrics::default();
        let deliver = deliverer(mailbox.clone(), &metrics);
        let address = config.peer_listen_address()?;
        let (transport, reader) =
            Transport::open(address, &credentials, deliver).map_err(cannot_open_peer_port)?;
        folder.take_over(config, &anchor)?;
        quorumline_host::process::lend_threads(&store);
        store.set_succeeded_at(Lineage::of(&membership.cluster).first_position);

        let shared = Arc::new(Shared {
            name: config.name.clone(),
            membership,
            folder: Arc::downgrade(&folder),
            certificates: InUse::default(),
            epoch,
            mailbox,
            store,
            wal: wal.reader(),
            anchor: Mutex::new(anchor),
            disk_calls: DiskCalls::default(),
            memory,
            transport,
            keyring,
            revoked: Mutex::default(),
            transfers: Transfers::default(),
            marks: PeersMarks::default(),
            status: Mutex::new(replica.status().clone()),
            members: tokio::sync::watch::Sender::new(replica.status().members.clone()),
            heartbeat: Mutex::new(replica.heartbeat()),
            replica: Mutex::new(replica),
            metrics,
            applied: Mutex::default(),
            barrier_cursor: u64::MAX.into(),
            runtime: tokio::runtime::Handle::current(),
            draining: CancellationToken::new(),
            bells: Default::default(),
            halt: Halt::default(),
        });
        let mut engine = Engine { shared, threads: Vec::new() };
        engine.spawn_all(config, (wal, reader), folder, listener, credentials);
        Ok(engine)
    }

    fn spawn_all(
        &mut self,
        config: &Config,
        (wal, peer_port): (Wal, Reader),
        folder: Arc<DataFolder>,
        listener: Listener,
        credentials: Credentials,
    ) {
        let ((writes, to_write), (jobs, to_apply)) = (mpsc::channel(), mpsc::channel());
        let ((backfills, to_backfill), (reads, to_read)) = (mpsc::channel(), mpsc::channel());
        let ((marks, messages), shared) =
            (tokio::sync::mpsc::channel(MARKS_MESSAGES_MAX), self.shared.clone());
        tokio::spawn(async move {
            tokio::select! {
                () = shared.marks.keep_asking(&shared.mailbox) => {}
                () = listings::keep_telling(&shared.store, &shared.mailbox) => {}
                () = shared.marks.listen(&shared.store, &shared.mailbox, messages) => {}
            }
        });
        let shared = self.shared.clone();
        let replica_loop = ReplicaLoop {
            shared,
            config: config.clone(),
            disks: DiskQueues { writes, reads, jobs, backfills },
            ready: Ready::default(),
            marks,
            dialled: Vec::new(),
            is_waived: false,
        };
        self.spawn("core", move |shared| rounds::run(shared, peer_port, replica_loop));
        self.spawn("wal-reader", move |shared| wal_reader::run(shared, &to_read));
        let writer = WalWriter::new(wal, u64::from_le_bytes(random_bytes()));
        self.spawn("wal", move |shared| wal_writer::run(shared, writer, &to_write));
        self.spawn("apply", move |shared| applier::run(shared, &to_apply, &listener));
        self.spawn("checkpoint", chores::checkpoint);
        self.spawn("maintain", chores::maintain);
        let parts = folder.part_paths();
        self.spawn("probe", move |shared| chores::probe_disks(shared, &parts));
        self.spawn("space", move |shared| chores::watch_space(shared, &folder));
        self.spawn("backfill", move |shared| chores::backfill(shared, &to_backfill));
        let renewal =
            Renewal::new("peer", config.tls_folder(), credentials, self.shared.certificates.clone());
        self.spawn("certificates", move |shared| chores::reload_certificates(shared, renewal));
    }

    fn spawn(&mut self, name: &str, work: impl FnOnce(&Shared) -> Result<(), Failure> + Send + 'static) {
        let shared = self.shared.clone();
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            shared.halt.raise(work(&shared).err());
            shared.mailbox.wake();
        });
        self.threads.push(thread.expect("the system can start a thread"));
    }

    pub fn handle(&self) -> Handle {
        Handle(self.shared.clone())
    }

    /// Cancel it to begin a graceful stop. The engine works on, and its status tells clients to leave.
    pub fn draining(&self) -> CancellationToken {
        self.shared.draining.clone()
    }

    /// Returns once a thread has failed.
    pub async fn failed(&self) {
        self.shared.halt.raised().await;
    }

    /// Stops the threads and frees the peer port. Unless one had failed, it leaves nothing to replay.
    pub fn stop(self) -> Result<(), Failure> {
        self.shared.halt.raise(None);
        self.shared.mailbox.wake();
        for thread in self.threads {
            thread.join().expect("a thread's panic is a broken invariant");
        }
        self.shared.transport.close();
        // A reply that still waits may hold a `Handle`. That cycle would keep the Store's files open for good.
        self.shared.mailbox.close();
        let (mut replica, mut ready) = (self.shared.replica.lock(), Ready::default());
        replica.abandon_calls("stopping", &mut ready);
        self.shared.answer(replica, &mut ready);
        self.shared.halt.take_failure().map_or(Ok(()), Err)?;
        let slot = self.shared.store.checkpoint()?;
        Ok(self.shared.update_anchor(|anchor| anchor.handle_stored(slot, false))?)
    }
}

/// What the transport calls with each event.
fn deliverer(inbox: Arc<Mailbox>, metrics: &Metrics) -> impl Fn(u32, Event) + use<> {
    let dropped = metrics.bursts_dropped.clone();
    move |peer, event| {
        if inbox.post_event(MemberId(peer), event).is_err() {
            dropped.inc();
        }
    }
}

fn starting_checkpoint(store: &Store, config: &Config) -> Result<Checkpoint> {
    let stored = stored_checkpoint(store).context("cannot read the Store's checkpoint")?;
    // The operator may have corrected whom to ask since the empty Store was made.
    Ok(if stored.is_known() { stored } else { Checkpoint::unknown(config.contacts()) })
}
