//! One run of a replica, as the service sees it. Its lane keeps its commands in order, and its store follows the log.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use quorumline_api::{AppendRequest, Error, Mark};
use quorumline_host::disk_calls::DiskCalls;
use quorumline_port::{Caller, errors};
use quorumline_replica::expiry::Timers;
use quorumline_replica::{Append, ClientHeartbeat, Screened, Urgency, screen};
use quorumline_service::expiry::Proposer;
use quorumline_service::translate::{self, Question};
use quorumline_service::{Position, Reply, Role, with_machine};
use quorumline_state::{ClusterVersion, Command, Lease, LeaseId, Machine, Op, Operation, Request, Stage};
use quorumline_store::Store;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::chance::Chance;
use crate::log::Log;

/// What outlasts a crash.
pub struct Host {
    pub log: Arc<watch::Sender<Log>>,
    pub store: Store,
    pub chance: Chance,
    /// One way between it and the majority takes up to one of these numbers of milliseconds.
    pub delays_ms: Mutex<&'static [u64]>,
    pub cut_until: Mutex<Instant>,
    /// Until then its store applies nothing, and it answers with its peers' outcomes.
    pub stalled_until: Mutex<Instant>,
}

/// When a command can reach the majority, the command, and where to say its slot.
type Submitted = (Instant, Bytes, oneshot::Sender<usize>);

#[derive(Clone)]
pub struct Node(Arc<Parts>);

struct Parts {
    host: Arc<Host>,
    crashed: CancellationToken,
    position: Position,
    lane: mpsc::UnboundedSender<Submitted>,
    applied: watch::Sender<usize>,
    barrier_cursor: AtomicU64,
    timers: Mutex<Timers>,
    disk_calls: DiskCalls,
}

async fn outlast(until: &Mutex<Instant>) {
    while let Some(end) = { Some(*until.lock()).filter(|end| *end > Instant::now()) } {
        sleep_until(end).await;
    }
}

impl Host {
    fn delay(&self) -> Duration {
        self.chance.up_to(*self.delays_ms.lock())
    }

    async fn travel(&self) {
        sleep(self.delay()).await;
        outlast(&self.cut_until).await;
    }

    /// After a crash, the peers may have had any first part of the lane.
    async fn run_lane(
        self: Arc<Self>,
        mut lane: mpsc::UnboundedReceiver<Submitted>,
        crashed: CancellationToken,
    ) {
        while let Some((due, command, slot)) = lane.recv().await {
            sleep_until(due).await;
            outlast(&self.cut_until).await;
            if crashed.is_cancelled() && self.chance.one_in(4) {
                return;
            }
            self.log.send_modify(|log| _ = slot.send(log.commit(command)));
        }
    }
}

impl Node {
    pub fn start(host: Arc<Host>, position: Position, crashed: CancellationToken) -> Self {
        let (lane, submitted) = mpsc::unbounded_channel();
        tokio::spawn(host.clone().run_lane(submitted, crashed.clone()));
        let applied = watch::Sender::new(host.store.head().slot as usize);
        let (barrier_cursor, timers, disk_calls) = (u64::MAX.into(), Mutex::default(), DiskCalls::default());
        let node = Self(Arc::new(Parts {
            host,
            crashed,
            position,
            lane,
            applied,
            barrier_cursor,
            timers,
            disk_calls,
        }));
        node.spawn(node.clone().follow_log());
        node
    }

    pub fn spawn(&self, work: impl Future<Output: Send> + Send + 'static) {
        tokio::spawn(self.0.crashed.clone().run_until_cancelled_owned(work));
    }

    async fn follow_log(self) {
        let Parts { host, position, applied, barrier_cursor, .. } = &*self.0;
        loop {
            let (done, mut log) = (*applied.borrow(), host.log.subscribe());
            let known = log.wait_for(|log| log.slots.len() > done).await.expect("it lasts").slots.len();
            host.travel().await;
            outlast(&host.stalled_until).await;
            for (slot, number) in log.borrow().slots[done..known].iter().zip(done as u64 + 1..) {
                let answers =
                    host.store.apply(number, None, Bytes::new(), [&slot.command]).expect("it works");
                assert_eq!(answers[0], slot.answer, "a store answers differently in slot {number}");
                if slot.command.is_empty() {
                    barrier_cursor
                        .store(host.store.with_machine(Machine::renewal_cursor).expect("it works"), Relaxed);
                }
            }
            if host.chance.one_in(100) {
                host.store.checkpoint().expect("the disk works");
            }
            position.advance(host.store.head().position);
            applied.send_replace(known);
        }
    }

    /// The receiver gives the command's slot, at the moment of its commit.
    fn enter(&self, command: Bytes) -> oneshot::Receiver<usize> {
        let (slot, committed) = oneshot::channel();
        if !self.0.crashed.is_cancelled() {
            _ = self.0.lane.send((Instant::now() + self.0.host.delay(), command, slot));
        }
        committed
    }

    async fn until_applied(&self, slot: usize) {
        _ = self.0.applied.subscribe().wait_for(|applied| *applied >= slot).await;
    }

    fn submit(&self, request: Request, question: Question, reply: Reply) {
        let (node, host, append) = (self.clone(), &self.0.host, Append::at(ClusterVersion::NEWEST, &request));
        let look = |machine: &Machine| (screen(machine, &request, append), machine.position());
        let committed = match with_machine(self.store(), look).expect("the store works") {
            (Screened::Settled(outcome), as_of) => return reply(question.answer(outcome, as_of)),
            (Screened::Denied, _) => unreachable!("every caller is root"),
            _ if host.chance.one_in(40) => return reply(Err(errors::busy(host.delay()))),
            (Screened::Submit(append), _) => self.enter(append.command),
        };
        if host.chance.one_in(60) {
            return reply(Err(errors::outcome_unknown("catching up")));
        }
        self.spawn(async move {
            let (Ok(slot), host) = (committed.await, &node.0.host) else { return };
            let is_stalled = *host.stalled_until.lock() > Instant::now();
            if is_stalled {
                host.travel().await
            } else {
                node.until_applied(slot).await
            }
            let log = host.log.borrow();
            let (answer, as_of) = (log.slots[slot - 1].answer.clone(), log.slots[slot - 1].position);
            drop(log);
            let outcome = answer.expect("a request has an answer").outcome;
            reply(question.answer(outcome, as_of.max(node.0.position.get())));
        });
    }
}

impl Proposer for Node {
    fn timers(&self) -> &Mutex<Timers> {
        &self.0.timers
    }

    async fn commit_barrier(&self) -> bool {
        let Ok(slot) = self.enter(Command::Barrier.encode_at(ClusterVersion::NEWEST)).await else {
            return false;
        };
        self.until_applied(slot).await;
        true
    }

    fn propose(&self, command: &Command) {
        self.enter(command.encode_at(ClusterVersion::NEWEST));
    }
}

impl Role for Node {
    fn store(&self) -> &Store {
        &self.0.host.store
    }

    fn disk_calls(&self) -> &DiskCalls {
        &self.0.disk_calls
    }

    fn cluster(&self) -> u64 {
        1
    }

    fn is_serving(&self) -> bool {
        *self.0.host.cut_until.lock() <= Instant::now()
    }

    fn heartbeat(&self) -> ClientHeartbeat {
        ClientHeartbeat { serving: self.is_serving(), ..ClientHeartbeat::default() }
    }

    fn mark_ahead(&self, _: u64) -> BoxFuture<'_, Option<Mark>> {
        Box::pin(std::future::pending())
    }

    fn check_can_submit(&self) -> Result<(), Error> {
        if self.0.crashed.is_cancelled() { Err(errors::unavailable("down")) } else { Ok(()) }
    }

    fn check_has_space(&self) -> Result<(), Error> {
        Ok(())
    }

    fn hindrance(&self) -> Option<&'static str> {
        None
    }

    fn lease_left(&self, machine: &Machine, id: LeaseId, lease: &Lease) -> Duration {
        self.0.timers.lock().left(machine, id, lease)
    }

    fn is_lease_untimed(&self, machine: &Machine, lease: &Lease) -> bool {
        lease.renewals >= self.0.barrier_cursor.load(Relaxed) && machine.is_unaged(lease)
    }

    fn append(&self, caller: &Caller, append: AppendRequest, _: Urgency, reply: Reply) {
        let (request, question) = translate::request(caller.service.clone(), append).expect("it is valid");
        self.submit(request, question, reply);
    }

    fn roll_back(
        &self,
        caller: &Caller,
        append: AppendRequest,
        (stage, changes): (Stage, Vec<Op>),
        _: Urgency,
        reply: Reply,
    ) {
        let (mut request, question) =
            translate::request(caller.service.clone(), append).expect("it is valid");
        if let Operation::RollBack { roll_back, txn, .. } = &mut request.operation {
            (*txn, roll_back.stage) = (roll_back.txn(changes), stage);
        }
        self.submit(request, question, reply);
    }

    fn barrier(&self, passed: Box<dyn FnOnce() + Send>) {
        let node = self.clone();
        self.spawn(async move {
            node.0.host.travel().await;
            let slot = node.0.host.log.borrow().slots.len();
            node.0.host.travel().await;
            node.until_applied(slot).await;
            passed();
        });
    }
}
