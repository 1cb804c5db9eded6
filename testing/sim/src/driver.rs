//! Runs the steps of `quorumline-driver` on one thread, where the server's engine gives each kind its own.
//!
//! Each method takes no virtual time, and gives its report to the replica at once. The seeded worlds
//! ([`crate::process`]) and the [player](crate::player) differ only in when they call them, and in what they check or
//! measure in between.

use std::cell::RefCell;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use quorumline_disk::Disk;
use quorumline_driver::{Checkpointer, Fetch, Host, Inbox, Next, Phase, StartError, WalWriter};
use quorumline_replica::consensus::{
    Applied, ChangeRefused, ChangeTerms, Checkpoint, DiskId, Member, Start, genesis_record,
};
use quorumline_replica::{
    Anchor, AnchorPlace, Call, CatchUpPlan, Change, Findings, Hooks, Input, Job, Ready, Replica,
    ReplicaStatus, Report, Stop,
};
use quorumline_store::{self as store, Limits, Store};
use quorumline_version::ClusterVersion;
use quorumline_wal::Wal;

/// The payload of one QUIC datagram on a path with packets of 1,500 bytes.
pub const DATAGRAM_BYTES: usize = 1438;

/// A running replica with its files. `T` identifies a waiting caller.
pub struct Driver<T> {
    pub replica: Replica<T>,
    /// Work waits here until it is taken, as it does in the server's channels.
    pub ready: Ready<T>,
    pub store: Store,
    pub writer: WalWriter,
    anchor: RefCell<Anchor>,
    checkpointer: Checkpointer,
    fetch: Option<Fetch>,
    inbox: Inbox,
}

/// What [`Driver::next_job`] has begun, or leaves to its caller.
pub enum StoreJob {
    /// The caller applies this slot, so that it can check or trace the answers.
    Apply(Applied),
    BeganCatchUp(CatchUpPlan),
    BeganBackfill,
    /// The process must exit, and start again with an empty store.
    Discard,
}

struct SimHost<'a>(&'a Arc<ReplicaStatus>, &'a RefCell<Anchor>);

impl Host for SimHost<'_> {
    fn status(&self) -> Arc<ReplicaStatus> {
        self.0.clone()
    }

    fn update_anchor<R>(&self, update: impl FnOnce(&mut Anchor) -> io::Result<R>) -> io::Result<R> {
        update(&mut self.1.borrow_mut())
    }
}

/// Keeps the ticket of one call.
struct Ticket(Option<u64>);

impl<T> Hooks<T> for Ticket {
    fn handle_ticket(&mut self, ticket: u64) {
        self.0 = Some(ticket);
    }
}

/// Writes a founder's WAL and store, as `quorumline init` does. If `is_old`, as that of the previous release does.
pub fn found(
    wal: Arc<dyn Disk>,
    segment_bytes: u64,
    disk: DiskId,
    store: Arc<dyn Disk>,
    limits: Limits,
    genesis: &Checkpoint,
    is_old: bool,
) {
    let (mut wal, _) = Wal::open(wal, segment_bytes).expect("a new disk works");
    wal.append(&[genesis_record(disk)]).expect("a new disk works");
    let version = if is_old { ClusterVersion::OLDEST } else { ClusterVersion::NEWEST };
    Store::found_at(version, store, limits, genesis.slot(), genesis.encode()).expect("a new disk works");
}

/// Where a machine keeps its anchors. `boot` counts its reboots.
pub fn anchor_place(disk: Arc<dyn Disk>, boot: u64) -> AnchorPlace {
    AnchorPlace { disk: Some(disk), is_lasting: true, boot: Some(boot), ..AnchorPlace::default() }
}

impl<T> Driver<T> {
    /// Starts the replica. Any records that `start` leaves out are read from the WAL.
    pub fn start(
        now: Duration,
        start: Start,
        (wal, mut anchor, store): (Wal, Anchor, Store),
        remembered: Findings,
    ) -> Result<Self, StartError> {
        let replica = quorumline_driver::start(now, start, (&wal, &mut anchor, &store), remembered)?;
        let (checkpointer, report) = Checkpointer::new(store.clone())?;
        let (ready, inbox) = Default::default();
        let (writer, anchor) = (WalWriter::new(wal, 0x5a17_5a17_5a17_5a17), anchor.into());
        let mut driver = Self { replica, ready, store, writer, anchor, checkpointer, fetch: None, inbox };
        driver.report(now, report);
        Ok(driver)
    }

    /// Takes a turn. Simulated tunnels have no encryption or handshake, so their packets come straight back.
    pub fn turn(
        &mut self,
        now: Duration,
        inputs: impl IntoIterator<Item = Input<T>>,
        hooks: &mut impl Hooks<T>,
    ) -> Result<(), Stop> {
        self.replica.feed(now, inputs, &mut self.ready, hooks)?;
        let forwarded = std::mem::take(&mut self.ready.to_decrypt);
        let decrypted = forwarded.into_iter().map(|(from, bytes)| Input::Decrypted { from, bytes });
        self.replica.turn(now, decrypted, &mut self.ready, hooks)?;
        while let Some(transmit) = self.ready.to_encrypt.pop_front() {
            let to = transmit.to;
            transmit.into_bytes().for_each(|packet| self.feed(now, Input::Encrypted { to, packet }));
        }
        self.inbox.take_from(&mut self.ready);
        Ok(())
    }

    /// Gives the replica one input between two turns.
    pub fn feed(&mut self, now: Duration, input: Input<T>) {
        self.replica.feed(now, [input], &mut self.ready, &mut ()).expect("the input is no reason to stop");
    }

    pub fn report(&mut self, now: Duration, report: Report) {
        self.feed(now, Input::Report(report));
    }

    /// Returns the call's ticket, unless it is a read.
    pub fn call(&mut self, now: Duration, call: Call, token: T) -> Option<u64> {
        let (input, mut ticket) = (Input::Call(call, token), Ticket(None));
        self.replica.feed(now, [input], &mut self.ready, &mut ticket).expect("a call is no reason to stop");
        ticket.0
    }

    pub fn change_members(
        &mut self,
        now: Duration,
        base_version: u64,
        list: Vec<Member>,
        terms: ChangeTerms,
    ) -> Result<(), ChangeRefused> {
        self.feed(now, Input::Change(Change { base_version, list, terms }));
        self.ready.verdicts.pop_front().expect("each change has a verdict")
    }

    /// Syncs the writer's group, and returns whether the replica was told of that. If a disk lacks space it is not, and
    /// the caller tries again later.
    pub fn sync(&mut self, now: Duration) -> io::Result<bool> {
        let report = self.writer.try_sync(&SimHost(self.replica.status(), &self.anchor))?;
        Ok(report.map(|report| self.report(now, report)).is_some())
    }

    pub fn trim_wal(&mut self) -> io::Result<()> {
        self.writer.trim(&SimHost(self.replica.status(), &self.anchor))
    }

    /// Reads back from the WAL the spilled slots that the replica asks for.
    pub fn read_spilled(&mut self, now: Duration) -> Result<(), Stop> {
        while let Some(read) = self.ready.reads.pop_front() {
            let report = quorumline_driver::read_back(&self.writer.wal.reader(), read);
            self.replica.feed(now, [Input::Report(report)], &mut self.ready, &mut ())?;
        }
        Ok(())
    }

    pub fn checkpoint<E: From<io::Error> + From<store::Error>>(&mut self, now: Duration) -> Result<(), E> {
        let host = SimHost(self.replica.status(), &self.anchor);
        self.checkpointer.note_whole(&host);
        let report = self.checkpointer.checkpoint::<E>(&host)?;
        self.report(now, report);
        Ok(())
    }

    /// Takes the next job for the store. A slot waits while the store needs a checkpoint, and only a backfill passes it.
    pub fn next_job(&mut self) -> Option<StoreJob> {
        let jobs = &mut self.ready.jobs;
        let job = match jobs.front()? {
            Job::Apply(_) if !self.store.has_room() => {
                jobs.remove(jobs.iter().position(|job| matches!(job, Job::Backfill(_)))?)
            }
            _ => jobs.pop_front(),
        };
        Some(match job? {
            Job::Apply(applied) => StoreJob::Apply(applied),
            Job::DiscardStore => StoreJob::Discard,
            Job::CatchUp(plan) => {
                self.begin_fetch(Fetch::catch_up(&self.store, &plan).expect("a checkpoint decodes"));
                StoreJob::BeganCatchUp(plan)
            }
            Job::Backfill(plan) => {
                self.begin_fetch(Fetch::backfill(&self.store, &plan));
                StoreJob::BeganBackfill
            }
        })
    }

    fn begin_fetch(&mut self, fetch: Fetch) {
        self.inbox.clear();
        let earlier = self.fetch.replace(fetch);
        assert!(earlier.is_none(), "replica {} runs two transfers at once", self.replica.status().me);
    }

    /// The transfer that is under way.
    pub fn fetch(&self) -> Option<&Fetch> {
        self.fetch.as_ref()
    }

    pub fn is_catching_up(&self) -> bool {
        self.fetch().is_some_and(|fetch| fetch.phase() == Phase::State)
    }

    pub fn send_requests(&mut self, now: Duration) {
        while let Some(request) = self.fetch.as_mut().and_then(Fetch::poll_request) {
            self.report(now, request);
        }
    }

    /// What the replica has for a transfer that has not ended. Unless it `takes_responses`, those wait.
    pub fn poll_inbox(&mut self, takes_responses: bool) -> Option<Next> {
        let is_open = self.fetch().is_some_and(|fetch| !fetch.has_ended());
        (is_open && (takes_responses || self.inbox.should_abandon())).then(|| self.inbox.poll())?
    }

    pub fn advance_fetch(&mut self, now: Duration, next: Next) -> Result<(), store::Error> {
        self.fetch.as_mut().expect("a transfer is under way").handle(next)?;
        self.send_requests(now);
        Ok(())
    }

    /// If the transfer has ended, tells the replica and returns what it fetched.
    pub fn finish_fetch(&mut self, now: Duration) -> Option<Phase> {
        let fetch = self.fetch.take_if(|fetch| fetch.has_ended())?;
        let phase = fetch.phase();
        self.report(now, fetch.finish().expect("a checkpoint decodes"));
        Some(phase)
    }

    /// Answers one request of a peer's transfer, and returns whether there was one.
    pub fn serve_peer(&mut self, now: Duration) -> bool {
        let Some(question) = self.ready.questions.pop_front() else { return false };
        self.report(now, quorumline_driver::serve(&self.store, self.replica.status(), question));
        true
    }
}
