//! The replica as the service sees it: appends go into the replica's own lane, and barriers ask a majority.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use quorumline_api::{AppendRequest, Error, Mark};
use quorumline_budget::Purpose;
use quorumline_endpoint::limits::CUT_OFF_FEED_MAX;
use quorumline_engine::{Call, Handle, Token};
use quorumline_flow::limits::RETRY_AFTER_MIN;
use quorumline_host::disk_calls::DiskCalls;
use quorumline_port::door::{self, Pace};
use quorumline_port::{Caller, Pool, errors};
use quorumline_replica::expiry::Timers;
use quorumline_replica::limits::NEAR_ROUND_TRIP_MAX;
use quorumline_replica::{
    Append, Bottleneck, ClientHeartbeat, Lag, Repair, Screened, Urgency, Writer, screen,
};
use quorumline_service::expiry::Proposer;
use quorumline_service::limits::{HINDRANCE_INTERVAL, READ_OVERHEAD_BYTES};
use quorumline_service::translate::{self, Question};
use quorumline_service::{
    Again, Lane, Path, Position, Reply, Role, Screening, denial, with_machine, with_summary,
};
use quorumline_state::limits::{ALLOWANCE_FIRST, ALLOWANCE_GROWTH};
use quorumline_state::{
    ClusterVersion, Command, Lease, LeaseId, Machine, Op, Operation, Outcome, Request, Stage,
};
use quorumline_store::Store;
use quorumline_transport::Succession;
use tokio::sync::oneshot;

use crate::limits::{DENIED_BYTES_MAX, DOOR_REST_MAX, DOOR_RESTS_IN_ROUND_TRIP};

#[derive(Clone)]
pub struct ReplicaRole {
    engine: Handle,
    position: Position,
    /// The memory of appends that wait for a barrier. Neither admission nor the port counts those.
    denied_bytes: Pool,
    timers: Arc<Mutex<Timers>>,
    /// An instant that the log's time is known to have passed. Those that wait for the lock share the next command.
    time_passed: Arc<tokio::sync::Mutex<Option<Instant>>>,
}

impl ReplicaRole {
    pub fn new(engine: Handle, position: Position) -> Self {
        Self {
            engine,
            position,
            timers: Arc::default(),
            time_passed: Arc::default(),
            denied_bytes: Pool::new(DENIED_BYTES_MAX),
        }
    }

    /// The calls of one round, or of one poll of a connection, reach the replica together.
    fn hand_in(&self, calls: impl IntoIterator<Item = (Call, Token)>) {
        self.engine.post_calls(calls);
        if !door::hand_over_later() {
            self.engine.wake();
        }
    }

    fn check_verified(&self) -> Result<(), Error> {
        let reason =
            "not connected to a majority since it started, so its data is not yet known to be this cluster's";
        let status = self.engine.status();
        let reason = status.consensus.doubt.and(status.obstacle()).unwrap_or(reason);
        if self.is_verified() { Ok(()) } else { Err(errors::unavailable(reason)) }
    }

    /// Fails if the append is invalid, or the cluster has yet to reach a version that this release supports.
    fn check(
        &self,
        caller: &Caller,
        append: AppendRequest,
    ) -> Result<(Path, Request, Question, ClusterVersion), Error> {
        let path = Path::of(caller, &append.forwarded_for)?;
        let (request, question) = translate::request(path.author.clone(), append)?;
        let version = with_summary(self.store(), |summary| summary.versions.cluster)?;
        if version < ClusterVersion::OLDEST && quorumline_migrate::awaits_raise(self.store()) {
            return Err(errors::unavailable(super::versions::AWAITS_RAISE));
        }
        // An empty store does not know the version yet.
        let version = version.max(ClusterVersion::OLDEST);
        // The request is valid at the latest version, which a replica that lags may have yet to hear of.
        request.operation.validate_at(version).map_err(|why| match self.engine.status().obstacle() {
            Some(obstacle) => errors::unavailable(obstacle),
            None => errors::invalid(why),
        })?;
        let request = Request { forwarders: path.followers(), key_prints: caller.key_prints(), ..request };
        Ok((path, request, question, version))
    }

    /// A retry gets the first attempt's outcome. If that is applied just after this look, or if we do not wait for the
    /// machine, we submit a duplicate, which gets the same outcome and writes nothing. Also returns the store's position.
    fn screen(&self, request: &Request, append: Append) -> Result<(Screened, u64), Error> {
        if self.store().is_applying_long_slot()
            && let (true, position) =
                with_summary(self.store(), |it| (it.plainly_allows(request), it.position))?
        {
            return Ok((Screened::Submit(append), position));
        }
        with_machine(self.store(), |machine| (screen(machine, request, append), machine.position()))
    }

    /// Submits an append, unless the store can answer it. One that the store would deny waits for a barrier, since the
    /// grant may be on its way, and is then judged again. So a denied append reaches no disk. `may_wait` is its caller, until then.
    fn submit(&self, call: Checked, may_wait: Option<&Caller>) {
        let append = Append::at(call.version, &call.request);
        let screened = self.screen(&call.request, append);
        let answer = match (screened, may_wait) {
            (Ok((Screened::Submit(append), _)), _)
                if matches!(call.request.operation, Operation::Txn { .. }) =>
            {
                return self.submit_txn(call, append);
            }
            (Ok((Screened::Submit(append), _)), _) => {
                let Checked { writer, urgency, question, reply, .. } = call;
                let position = self.position.clone();
                let answer = move |answer| reply(question.reply(answer, position.get()));
                return self.hand_in([(Call::Append { writer, urgency, append }, Token::callback(answer))]);
            }
            (Ok((Screened::Settled(outcome), as_of)), _) => call.question.answer(outcome, as_of),
            (Ok((Screened::Denied, as_of)), None) => {
                with_machine(self.store(), |machine| denial::explain(machine, &call.request))
                    .and_then(|denial| Err(Error { as_of, ..denial }))
            }
            (Ok((Screened::Denied, _)), _) if self.heartbeat().lag.refuses_to_judge() => {
                Err(errors::unavailable(Lag::REASON))
            }
            (Ok((Screened::Denied, _)), Some(caller)) => {
                return self.submit_after_barrier(caller, call);
            }
            (Err(error), _) => Err(error),
        };
        (call.reply)(answer);
    }

    /// A transaction that turns out to need more than its allowance is submitted again with a higher one.
    fn submit_txn(&self, Checked { writer, urgency, version, question, reply, .. }: Checked, append: Append) {
        let (again, position) =
            (self.again(writer.clone(), urgency, version, &append), self.position.clone());
        let token = Token::callback(move |answer| match answer {
            quorumline_replica::Reply::Outcome { outcome: Outcome::OverAllowance, .. } => {
                again(question, reply)
            }
            answer => reply(question.reply(answer, position.get())),
        });
        self.hand_in([(Call::Append { writer, urgency, append }, token)]);
    }

    fn again(&self, writer: Writer, urgency: Urgency, version: ClusterVersion, append: &Append) -> Again {
        let (role, runtime, command) =
            (self.clone(), tokio::runtime::Handle::current(), append.command.clone());
        Box::new(move |question, reply| {
            runtime.spawn(async move {
                let request = with_more_allowance(&command, version);
                role.submit(Checked { writer, urgency, request, version, question, reply }, None)
            });
        })
    }

    /// Meanwhile the request is kept only as an encoded command. Decoded, it would keep the whole message that it came in alive.
    fn submit_after_barrier(&self, caller: &Caller, call: Checked) {
        let Checked { writer, urgency, request, version, question, reply } = call;
        let (_, command) = request.encode_at(version);
        let is_keep_alive = matches!(request.operation, Operation::KeepAlive { .. });
        let bytes = command.len() + question.memory_bytes() + READ_OVERHEAD_BYTES;
        let author = (!request.forwarders.is_empty()).then_some(&request.service);
        let room = match self.denied_bytes.take_for(&caller.account.owner, author, bytes) {
            Ok(room) => room,
            Err(busy) => return reply(Err(busy)),
        };
        let (role, (passed, barrier)) = (self.clone(), oneshot::channel());
        self.engine.call(Call::Read, move |answer| drop(passed.send((answer, room))));
        // The engine answers on the threads that vote and apply. Judging may be slow, so it waits for the caller's own turn.
        let judging = async move {
            let Ok((answer, _room)) = barrier.await else { return };
            match (answer, Command::decode(&command)) {
                (quorumline_replica::Reply::Applied, Ok(Command::Request(request))) => {
                    role.submit(Checked { writer, urgency, request, version, question, reply }, None)
                }
                (quorumline_replica::Reply::Unknown { reason }, _) => reply(Err(errors::unavailable(reason))),
                _ => reply(Err(errors::busy(RETRY_AFTER_MIN))),
            }
        };
        // A keep-alive may speak for many callers, so it must outlast this one's connection.
        if is_keep_alive { drop(tokio::spawn(judging)) } else { drop(caller.spawn(judging)) }
    }
}

/// A valid append, and its caller.
struct Checked {
    writer: Writer,
    urgency: Urgency,
    request: Request,
    version: ClusterVersion,
    question: Question,
    reply: Reply,
}

fn with_more_allowance(command: &Bytes, version: ClusterVersion) -> Request {
    let Ok(Command::Request(mut request)) = Command::decode(command) else {
        unreachable!("we have encoded it")
    };
    if let Operation::Txn { txn, allowance, .. } = &mut request.operation {
        *allowance = ((*allowance).max(ALLOWANCE_FIRST) * ALLOWANCE_GROWTH).min(txn.allowance_max(version));
    }
    request
}

impl Pace for ReplicaRole {
    fn rest(&self) -> Option<Duration> {
        let round_trip = self.engine.status().consensus.floor.filter(|it| *it > NEAR_ROUND_TRIP_MAX)?;
        Some((round_trip / DOOR_RESTS_IN_ROUND_TRIP).min(DOOR_REST_MAX))
    }

    fn hand_over(&self) {
        self.engine.wake();
    }
}

impl Proposer for ReplicaRole {
    fn timers(&self) -> &Mutex<Timers> {
        &self.timers
    }

    async fn commit_barrier(&self) -> bool {
        self.engine.commit_barrier().await
    }

    fn propose(&self, command: &Command) {
        self.engine.submit(command, drop);
    }
}

impl Lane for ReplicaRole {
    fn try_screen(&self, caller: &Caller, append: AppendRequest, urgency: Urgency) -> Option<Screening> {
        self.check_can_submit().ok()?;
        // With an older version, `check` would read the store.
        with_summary(self.store(), |it| it.versions.cluster >= ClusterVersion::OLDEST)
            .ok()
            .filter(|it| *it)?;
        let (path, request, question, version) = self.check(caller, append).ok()?;
        let append = Append::at(version, &request);
        let (append, is_recalled) =
            match self.store().try_with_machine(|it| screen(it, &request, append.clone())) {
                Some(Screened::Submit(append)) => (append, true),
                None if with_summary(self.store(), |it| it.plainly_allows(&request)) == Ok(true) => {
                    (append, false)
                }
                _ => return None,
            };
        let (writer, is_txn) = (path.writer(caller), matches!(request.operation, Operation::Txn { .. }));
        let again = is_txn.then(|| self.again(writer.clone(), urgency, version, &append));
        Some(Screening { writer, append, question, is_recalled, again })
    }

    fn submit(&self, calls: Vec<(Call, Token)>) {
        self.hand_in(calls);
    }
}

impl Role for ReplicaRole {
    fn store(&self) -> &Store {
        self.engine.store()
    }

    fn disk_calls(&self) -> &DiskCalls {
        self.engine.disk_calls()
    }

    fn cluster(&self) -> u64 {
        self.engine.cluster()
    }

    fn exchange_succession(&self, theirs: &[u8]) -> Result<Vec<u8>, Error> {
        let recorded =
            Succession::decode(theirs).into_iter().try_for_each(|it| self.engine.handle_succession(it));
        recorded.map_err(|error| errors::unavailable(format!("unable to record its succession: {error}")))?;
        let ours = Succession::new(self.engine.cluster_name(), |statement| self.engine.sign(statement));
        Ok(ours.map(|ours| ours.encode()).unwrap_or_default())
    }

    fn is_serving(&self) -> bool {
        self.engine.status().is_serving()
    }

    fn hindrance(&self) -> Option<&'static str> {
        let status = self.engine.status();
        let is_far = status.consensus.floor.is_some_and(|floor| floor > 2 * HINDRANCE_INTERVAL);
        let queue = status.bottleneck.map(|bottleneck| match bottleneck {
            Bottleneck::Links => "queueing for the links, which are full",
            Bottleneck::Processors => "queueing for processor time",
            Bottleneck::Stores => "queueing for a majority's stores, which are behind",
            Bottleneck::Syncs => "queueing for a majority's disks, whose syncs are slow",
            Bottleneck::Commits => "queueing for earlier appends to commit",
        });
        [
            (
                status.commit_stall() > 2 * HINDRANCE_INTERVAL,
                "with nothing committed, although a majority is heard",
            ),
            (queue.is_some(), queue.unwrap_or_default()),
            (is_far, "on slow links to the majority"),
        ]
        .into_iter()
        .fold(status.obstacle(), |found, (holds, state)| found.or(holds.then_some(state)))
    }

    fn heartbeat(&self) -> ClientHeartbeat {
        self.engine.heartbeat()
    }

    fn members_after(&self, version: u64) -> Option<quorumline_api::MemberAddresses> {
        // A successor counts its members' versions from 1 again, and clients take only a later list.
        let (status, base) = (self.engine.status(), self.store().succeeded_at());
        let version = version.saturating_sub(base);
        let own = || {
            (status.members.version > version)
                .then(|| quorumline_replica::ClientAddresses::of(&status.members))
        };
        let news = status.successors.clone().filter(|it| it.version > version).or_else(own)?;
        Some(quorumline_api::MemberAddresses { version: base + news.version, addresses: news.addresses })
    }

    fn replica_status(&self) -> Option<Arc<quorumline_replica::ReplicaStatus>> {
        Some(self.engine.status())
    }

    fn mark_ahead(&self, position: u64) -> BoxFuture<'_, Option<Mark>> {
        self.engine.peers_mark(position).map(Some).boxed()
    }

    fn check_is_member(&self) -> Result<(), Error> {
        match self.engine.status().consensus.removed {
            true => Err(errors::unavailable("removed from the cluster")),
            false => Ok(()),
        }
    }

    fn check_can_submit(&self) -> Result<(), Error> {
        // Every append comes here, and each look at the status contends with the replica's thread.
        let consensus = &self.engine.status().consensus;
        if consensus.verified && !consensus.removed {
            return Ok(());
        }
        self.check_is_member()?;
        self.check_verified()
    }

    fn check_has_space(&self) -> Result<(), Error> {
        let space = &self.engine.status().space;
        if space.are_disks_stalled {
            Err(errors::disks_stalled())
        } else if space.is_out_of_space
            && self.store().budget().balance().free_space.spare(Purpose::Vote) == 0
        {
            Err(errors::out_of_space())
        } else {
            Ok(())
        }
    }

    fn is_verified(&self) -> bool {
        self.engine.status().consensus.verified
    }

    fn check_is_readable(&self) -> Result<(), Error> {
        self.check_is_member()?;
        // Check in this order, since a disk may be verified and then found old between the two checks.
        self.check_verified()?;
        let status = self.engine.status();
        if status.repair == Repair::State || (status.awaits_check_of_store() && !self.store().is_accepted()) {
            Err(errors::unavailable(Lag::REASON))
        } else {
            Ok(())
        }
    }

    fn peers_position(&self) -> u64 {
        self.engine.status().consensus.reported_position
    }

    fn check_hears_the_log(&self) -> Result<(), Error> {
        let status = self.engine.status();
        // The log cannot grow without its only voter, however long that one is paused.
        let decides_alone = status.consensus.voting && status.members.quorum() == 1;
        let now = if decides_alone { status.as_of } else { self.engine.now() };
        match now > status.connected_at + CUT_OFF_FEED_MAX {
            true => Err(errors::unavailable("not connected to a majority, so it may be missing entries")),
            false => Ok(()),
        }
    }

    fn lease_left(&self, machine: &Machine, id: LeaseId, lease: &Lease) -> Duration {
        self.timers.lock().left(machine, id, lease)
    }

    fn advance_time(&self) -> BoxFuture<'_, Result<(), Error>> {
        let asked_at = Instant::now();
        Box::pin(async move {
            let mut passed = self.time_passed.clone().lock_owned().await;
            if *passed >= Some(asked_at) {
                return Ok(());
            }
            let (began, (reply, replied)) = (Instant::now(), oneshot::channel());
            // After this the next command gets a fresh stamp in front of it, so it need not do anything itself.
            tokio::time::sleep(2 * quorumline_replica::limits::STAMP_INTERVAL).await;
            self.engine.submit(&Command::Time { ms: 0 }, move |answer| {
                if answer == quorumline_replica::Reply::Applied {
                    *passed = Some(began);
                    _ = reply.send(());
                }
            });
            replied.await.map_err(|_| errors::unavailable("unable to commit"))
        })
    }

    fn is_lease_untimed(&self, machine: &Machine, lease: &Lease) -> bool {
        lease.renewals >= self.engine.barrier_cursor() && machine.is_unaged(lease)
    }

    fn append(&self, caller: &Caller, append: AppendRequest, urgency: Urgency, reply: Reply) {
        match self.check(caller, append) {
            Ok((path, request, question, version)) => {
                let writer = path.writer(caller);
                self.submit(Checked { writer, urgency, request, version, question, reply }, Some(caller))
            }
            Err(error) => reply(Err(error)),
        }
    }

    fn roll_back(
        &self,
        caller: &Caller,
        append: AppendRequest,
        (stage, changes): (Stage, Vec<Op>),
        urgency: Urgency,
        reply: Reply,
    ) {
        let (path, mut request, question, version) = match self.check(caller, append) {
            Ok(checked) => checked,
            Err(error) => return reply(Err(error)),
        };
        if let Operation::RollBack { roll_back, txn, .. } = &mut request.operation {
            (*txn, roll_back.stage) = (roll_back.txn(changes), stage);
        }
        if let Err(why) = request.validate() {
            return reply(Err(errors::invalid(why)));
        }
        let writer = path.writer(caller);
        self.submit(Checked { writer, urgency, request, version, question, reply }, Some(caller))
    }

    fn barrier(&self, passed: Box<dyn FnOnce() + Send>) {
        self.engine.read(|reply| {
            if reply == quorumline_replica::Reply::Applied {
                passed();
            }
        });
    }
}
