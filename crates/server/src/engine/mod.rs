//! The threads that give the consensus a network, a clock and two disks' worth of files.
//!
//! ```text
//!  services ── commands ──┐                  ┌── records ──▶ WAL writer ── synced ──┐
//!  transport ─ messages ──┼─▶ mailbox ─▶ consensus loop ── messages ──▶ transport   │
//!  WAL writer, chores ────┘      ▲           └── slots ────▶ applier ──▶ listener   │
//!                                └──────────────────────────────────────────────────┘
//! ```
//!
//! Invariants:
//! - Only the WAL writer and the chores wait for a sync. A slow local disk delays this replica's
//!   votes, and nothing else.
//! - Every queue is bounded, and the consensus loop blocks on none.
//! - The first failure of any thread stops them all. There is no partial recovery: a start is the
//!   only way back, so it is the only one that needs to be right.

mod applier;
mod chores;
mod consensus_loop;
mod halt;
mod mailbox;
mod queue;
mod status;
mod transfer;
mod wal_writer;

use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use parking_lot::Mutex;
use quorumline_consensus::{ChangeRefused, Checkpoint, Member, MemberId, Replica, Start};
use quorumline_state::Answer;
use quorumline_storage::store::Store;
use quorumline_storage::wal::Wal;
use quorumline_transport::{LinkStats, Transport};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::config::Config;
use crate::limits::{UNAPPLIED_BYTES_MAX, UNSYNCED_BYTES_MAX};
use crate::observe::Metrics;
use crate::setup::{DataFolder, Membership, random_bytes};
use consensus_loop::{ConsensusLoop, LoopState};
pub use halt::Failure;
use halt::Halt;
pub use mailbox::Busy;
use mailbox::{Change, Mailbox};
pub use status::ReplicaStatus;
use transfer::Transfers;
pub use transfer::{Phase, Progress};

/// Hears, on the apply thread, of each step that the Store takes, once it is readable. It must not block.
pub trait Listener: Send + Sync {
    /// A slot was applied: each command's ticket if it was ours, and its answer unless it was a barrier.
    fn handle_applied(&self, position: u64, applied: Vec<(Option<u64>, Option<Answer>)>);
    /// A catch-up has jumped over slots, whose answers can only be recalled from the state.
    fn handle_restored(&self, position: u64);
}

struct Shared {
    name: String,
    membership: Membership,
    mailbox: Arc<Mailbox>,
    store: Store,
    transport: Transport,
    transfers: Transfers,
    status: Mutex<Arc<ReplicaStatus>>,
    metrics: Metrics,
    runtime: tokio::runtime::Handle,
    draining: CancellationToken,
    halt: Halt,
}

impl Shared {
    fn status(&self) -> Arc<ReplicaStatus> {
        self.status.lock().clone()
    }

    fn position(&self) -> u64 {
        self.store.head().position
    }
}

/// What the services see of the engine. No call waits for the consensus loop.
#[derive(Clone)]
pub struct Handle(Arc<Shared>);

impl Handle {
    /// Puts a command in our lane, after all submitted before it. It stays there until it is applied.
    /// With `is_demand`, it counts towards who should be first proposer.
    pub fn submit(&self, ticket: u64, command: Bytes, is_demand: bool) -> Result<(), Busy> {
        self.0.mailbox.post_command(ticket, command, is_demand)
    }

    /// Says that the lane is being held to what the links carry. It is forgotten within seconds.
    pub fn report_overload(&self) {
        self.0.mailbox.post_overload();
    }

    /// Proposes new members in place of those of `base_version`. The status shows whether they won.
    pub async fn change_members(
        &self,
        base_version: u64,
        list: Vec<Member>,
    ) -> Result<Result<(), ChangeRefused>, Busy> {
        let (reply, verdict) = oneshot::channel();
        self.0.mailbox.post_change(Change { base_version, list, reply })?;
        verdict.await.map_err(|_stopping| Busy)
    }

    pub fn store(&self) -> &Store {
        &self.0.store
    }

    pub fn status(&self) -> Arc<ReplicaStatus> {
        self.0.status()
    }

    pub fn name(&self) -> &str {
        &self.0.name
    }

    pub fn cluster(&self) -> u64 {
        self.0.membership.cluster_id()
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

    pub fn metrics(&self) -> &Metrics {
        &self.0.metrics
    }
}

pub struct Engine {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

impl Engine {
    /// Recovers from the data folder, opens the peer port and starts the threads. Needs a runtime.
    pub fn start(config: &Config, folder: Arc<DataFolder>, listener: Arc<dyn Listener>) -> Result<Engine> {
        let membership = folder.membership().clone();
        let (me, epoch) = (membership.member, Instant::now());
        let (store, wal, recovered) = folder.open(config)?;
        let start = Start {
            me,
            settings: config.consensus.settings(),
            seed: random_bytes(),
            checkpoint: starting_checkpoint(&store, config)?,
            first_record: recovered.first_record,
            records: recovered.records,
        };
        let replica = Replica::start(start, epoch.elapsed()).context("cannot read the write-ahead log")?;

        let (mailbox, metrics) = (Arc::new(Mailbox::default()), Metrics::default());
        let (inbox, dropped) = (mailbox.clone(), metrics.bursts_dropped.clone());
        let deliver = move |from, messages| {
            if inbox.post_messages(MemberId(from), messages).is_err() {
                dropped.inc();
            }
        };
        let address = config.peer_listen_address()?;
        let (transport, requests) = Transport::start(address, &config.tls().peer()?, deliver)
            .map_err(|error| anyhow!("cannot open the peer port: {error}"))?;

        let shared = Arc::new(Shared {
            name: config.name.clone(),
            membership,
            mailbox,
            store,
            transport,
            transfers: Transfers::default(),
            status: Mutex::new(Arc::new(first_status(me, &replica, epoch.elapsed()))),
            metrics,
            runtime: tokio::runtime::Handle::current(),
            draining: CancellationToken::new(),
            halt: Halt::default(),
        });
        tokio::spawn(transfer::serve(shared.clone(), requests));
        let mut engine = Engine { shared, threads: Vec::new() };
        engine.spawn_all(config, replica, epoch, wal, folder, listener);
        Ok(engine)
    }

    fn spawn_all(
        &mut self,
        config: &Config,
        replica: Replica,
        epoch: Instant,
        wal: Wal,
        folder: Arc<DataFolder>,
        listener: Arc<dyn Listener>,
    ) {
        let (writes, to_write) = queue::queue(UNSYNCED_BYTES_MAX);
        let (jobs, to_apply) = queue::queue(UNAPPLIED_BYTES_MAX);
        let (shared, routes, state) = (self.shared.clone(), config.routes.clone(), LoopState::default());
        let consensus = ConsensusLoop { shared, replica, epoch, routes, writes, jobs, state };
        self.spawn("consensus", move |_| {
            consensus.run();
            Ok(())
        });
        self.spawn("wal", move |shared| wal_writer::run(shared, wal, &to_write));
        self.spawn("apply", move |shared| applier::run(shared, &to_apply, &*listener));
        self.spawn("checkpoint", chores::checkpoint);
        self.spawn("maintain", chores::maintain);
        self.spawn("backfill", move |shared| chores::backfill(shared, &folder));
        let tls = config.tls();
        self.spawn("certificates", move |shared| chores::reload_certificates(shared, &tls));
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
        self.shared.halt.take_failure().map_or(Ok(()), Err)?;
        self.shared.store.checkpoint()?;
        Ok(())
    }
}

fn starting_checkpoint(store: &Store, config: &Config) -> Result<Checkpoint> {
    let stored =
        Checkpoint::decode(&store.head().checkpoint).context("cannot read the Store's checkpoint")?;
    // The operator may have corrected whom to ask since the empty Store was made.
    Ok(if stored.is_known() { stored } else { Checkpoint::unknown(config.contacts()) })
}

fn first_status(me: MemberId, replica: &Replica, now: Duration) -> ReplicaStatus {
    ReplicaStatus {
        me,
        members: Arc::new(replica.members().clone()),
        next_member_id: replica.next_member_id(),
        consensus: replica.status(now),
        catching_up: false,
        draining: false,
        unsynced_bytes: 0,
        served_at: None,
        as_of: Instant::now(),
    }
}
