//! The client port: starts each call that arrives, and routes its answer back to its session.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use quorumline_api::answer::Response;
use quorumline_api::call::Request;
use quorumline_api::{self as api, AppendRequest, Code, Error};
use quorumline_lab::scenario::Site;
use quorumline_network::Time;
use quorumline_network::tcp::End;
use quorumline_replica::{Append, Call, Lag, Reply, Report, Screened, SlotAnswers, Urgency, Writer, screen};

use super::calls;
use super::session::Session;
use crate::driver::Driver;
use crate::player::connections::ConnectionNumber;
use crate::player::env::{CLUSTER, Env};
use crate::player::frame::{Frame, Timing};

/// How long a linearizable read waits for its barrier, beyond four times what the last barrier took.
const READ_PATIENCE_MIN: Duration = Duration::from_secs(10);
/// How long a stale read waits for the replica to reach its session's position.
const STALE_WAIT_MAX: Duration = Duration::from_secs(1);

/// What the replica gives back with a reply.
pub enum Token {
    Append(u64),
    Read(u64),
    /// The player's own linearizable read, with the time at which it began.
    Probe(Time),
}

/// What stands behind the port.
pub struct Backend<'a> {
    pub site: Site,
    pub started_at: Time,
    pub driver: &'a mut Driver<Token>,
}

impl Backend<'_> {
    fn refuses(&self, read: &Request) -> bool {
        let api::Consistency { stale, min_position } = calls::consistency(read);
        self.driver.replica.heartbeat().lag.refuses_read(
            stale,
            min_position,
            self.driver.store.head().position,
        )
    }
}

/// Where an answer goes.
#[derive(Clone, Copy)]
struct Caller {
    connection: ConnectionNumber,
    tag: u64,
    timing: Timing,
}

struct OpenAppend {
    caller: Caller,
    ticket: u64,
    /// When it entered the lane. The replica forgets that as soon as it, or a peer, has applied the append.
    admitted_at: Option<Time>,
}

#[derive(Default)]
pub struct Port {
    sessions: BTreeMap<ConnectionNumber, Session>,
    subscribed: BTreeSet<ConnectionNumber>,
    /// The sessions that may have something to send.
    unflushed: BTreeSet<ConnectionNumber>,
    /// The calls below are numbered in the order of their arrival.
    last_call: u64,
    appends: BTreeMap<u64, OpenAppend>,
    /// The appends that have not been seen in the lane, by connection and by whether they are marked as a backlog.
    /// Admission keeps the order within each of these queues.
    unadmitted: BTreeMap<(ConnectionNumber, bool), VecDeque<u64>>,
    linearizable_reads: BTreeMap<u64, (Caller, Request)>,
    stale_reads: Vec<(Caller, Request)>,
    last_barrier_wait: Duration,
    /// When the latest probe began, and the latest that was answered.
    probes: [Option<Time>; 2],
}

impl Port {
    pub fn probe(&mut self, env: &mut Env, backend: &mut Backend, since: Time) -> bool {
        if self.probes[0] < Some(since) {
            self.probes[0] = Some(env.now);
            backend.driver.call(env.now - backend.started_at, Call::Barrier, Token::Probe(env.now));
            env.wake_replica(backend.site, env.now);
        }
        self.probes[1] >= Some(since)
    }

    pub fn forget(&mut self, number: ConnectionNumber) {
        self.sessions.remove(&number);
        self.subscribed.remove(&number);
    }

    /// Takes in whatever has happened on a connection.
    pub fn serve(&mut self, env: &mut Env, backend: &mut Backend, number: ConnectionNumber) {
        if env.connections.status(number, End::Server).has_ended() {
            return self.forget(number);
        }
        while let Some(frame) = env.receive(number, End::Server) {
            match (frame, self.sessions.get_mut(&number)) {
                (Frame::OpenPipeline, _) => _ = self.sessions.insert(number, Session::default()),
                // The connection was opened before the machine lost power.
                (_, None) => return env.close(number, End::Server),
                (Frame::Calls { request, sent_at }, Some(session)) => {
                    session.handle_request(&request);
                    let (replica, now) = (backend.site, env.now);
                    let timing =
                        Timing { replica, sent_at, received_at: now, admitted_at: now, answered_at: now };
                    for call in request.calls {
                        self.start_call(
                            env,
                            backend,
                            Caller { connection: number, tag: call.tag, timing },
                            call,
                        );
                    }
                }
                (Frame::Subscribe { stream, request }, Some(session)) => {
                    session.subscribe(env.now, stream, request.from, !env.connections.is_quic(number));
                    self.subscribed.insert(number);
                }
                (Frame::Ack { stream }, Some(session)) => session.handle_ack(env.now, stream),
                (Frame::Unsubscribe, Some(session)) => {
                    session.unsubscribe();
                    self.subscribed.remove(&number);
                }
                (Frame::Answers { .. } | Frame::Entries { .. }, _) => {
                    unreachable!("only a replica sends these")
                }
            }
        }
        self.flush_session(env, backend, number);
    }

    fn start_call(&mut self, env: &mut Env, backend: &mut Backend, caller: Caller, call: api::Call) {
        self.last_call += 1;
        match call.request.expect("every call asks for something") {
            Request::Append(append) => {
                let urgency = if call.backlog { Urgency::Backlog } else { Urgency::Fresh };
                self.start_append(env, backend, caller, urgency, append);
            }
            read if backend.refuses(&read) => {
                self.answer(env, caller, Response::Error(calls::unavailable(Lag::REASON)))
            }
            read if !calls::consistency(&read).stale => {
                backend.driver.call(env.now - backend.started_at, Call::Read, Token::Read(self.last_call));
                self.linearizable_reads.insert(self.last_call, (caller, read));
                env.wake_replica(backend.site, env.now);
            }
            read if calls::consistency(&read).min_position <= backend.driver.store.head().position => {
                self.answer(env, caller, calls::read(&backend.driver.store, &read))
            }
            read => self.stale_reads.push((caller, read)),
        }
    }

    fn start_append(
        &mut self,
        env: &mut Env,
        backend: &mut Backend,
        caller: Caller,
        urgency: Urgency,
        append: AppendRequest,
    ) {
        let request = calls::request(append);
        let append = Append::at(
            backend.driver.store.versions().cluster.max(quorumline_version::ClusterVersion::OLDEST),
            &request,
        );
        env.tracer.handle_call_received(
            env.now,
            backend.site,
            caller.tag,
            &append.command,
            backend.driver.replica.status(),
        );
        let append = match backend.driver.store.with_machine(|machine| screen(machine, &request, append)) {
            Ok(Screened::Submit(append)) => append,
            Ok(Screened::Settled(outcome)) => {
                return self.answer(
                    env,
                    caller,
                    calls::outcome(outcome, backend.driver.store.head().position),
                );
            }
            Ok(Screened::Denied) => unreachable!("a scenario's clients have every right"),
            Err(error) => {
                return self.answer(
                    env,
                    caller,
                    Response::Error(Error::new(Code::Unavailable, error.to_string())),
                );
            }
        };
        let (now, writer) = (env.now - backend.started_at, Writer::Connection(caller.connection.into()));
        let (call, token) = (Call::Append { writer, urgency, append }, Token::Append(self.last_call));
        let ticket = backend.driver.call(now, call, token).expect("an append has a ticket");
        self.appends.insert(self.last_call, OpenAppend { caller, ticket, admitted_at: None });
        let queue = (caller.connection, urgency == Urgency::Backlog);
        self.unadmitted.entry(queue).or_default().push_back(self.last_call);
        env.wake_replica(backend.site, env.now);
    }

    /// The store has applied a slot.
    pub fn handle_slot(&mut self, env: &mut Env, backend: &mut Backend, answers: SlotAnswers) {
        backend.driver.report(env.now - backend.started_at, Report::Applied(answers));
        self.take_replies(env, backend);
        self.handle_moved(env, backend);
    }

    /// The store has moved on, which subscribers and stale reads may be waiting for.
    pub fn handle_moved(&mut self, env: &mut Env, backend: &mut Backend) {
        self.unflushed.extend(&self.subscribed);
        let position = backend.driver.store.head().position;
        let reached =
            self.stale_reads.extract_if(.., |(_, read)| calls::consistency(read).min_position <= position);
        for (caller, read) in reached.collect::<Vec<_>>() {
            self.answer(env, caller, calls::read(&backend.driver.store, &read));
        }
    }

    pub fn expire_reads(&mut self, env: &mut Env) {
        let patience = READ_PATIENCE_MIN + 4 * self.last_barrier_wait;
        while let Some(oldest) = self.linearizable_reads.first_entry()
            && env.now > oldest.get().0.timing.received_at + patience
        {
            let (caller, _) = oldest.remove();
            self.answer(
                env,
                caller,
                Response::Error(calls::unavailable("not hearing from a majority, or too far behind it")),
            );
        }
        let expired = self
            .stale_reads
            .partition_point(|(caller, _)| env.now > caller.timing.received_at + STALE_WAIT_MAX);
        for (caller, _) in self.stale_reads.drain(..expired).collect::<Vec<_>>() {
            self.answer(
                env,
                caller,
                Response::Error(calls::unavailable("still behind the session's position")),
            );
        }
    }

    /// Sends everything that has become due since the last call.
    pub fn flush(&mut self, env: &mut Env, backend: &mut Backend) {
        self.take_replies(env, backend);
        if backend.driver.replica.heartbeat().lag.refuses_subscriptions() {
            self.unflushed.append(&mut self.subscribed);
        }
        for number in mem::take(&mut self.unflushed) {
            self.flush_session(env, backend, number);
        }
    }

    fn flush_session(&mut self, env: &mut Env, backend: &Backend, number: ConnectionNumber) {
        let Driver { replica, store, .. } = &*backend.driver;
        let heartbeat =
            |received| quorumline_door::pulse(CLUSTER, &replica.heartbeat(), store.head().position, received);
        if let Some(session) = self.sessions.get_mut(&number) {
            if backend.driver.replica.heartbeat().lag.refuses_subscriptions() {
                session.end_subscription(env, number, calls::unavailable(Lag::REASON));
            }
            session.flush(env, number, &backend.driver.store, heartbeat);
        }
    }

    /// Notes which appends have entered the lane. Call it after each of the replica's ticks.
    pub fn note_admissions(&mut self, backend: &Backend) {
        let mut has_left_queue = |call: &mut u64| {
            let Some(append) = self.appends.get_mut(call) else { return true };
            append.admitted_at =
                backend.driver.replica.admitted_at(append.ticket).map(|at| backend.started_at + at);
            append.admitted_at.is_some()
        };
        self.unadmitted.retain(|_, calls| {
            while calls.pop_front_if(&mut has_left_queue).is_some() {}
            !calls.is_empty()
        });
    }

    fn take_replies(&mut self, env: &mut Env, backend: &mut Backend) {
        while let Some((token, reply)) = backend.driver.ready.answers.pop_front() {
            let response = match reply {
                Reply::Outcome { outcome, as_of } => Some(calls::outcome(outcome, as_of)),
                Reply::Applied => None,
                Reply::DiskFull | Reply::DisksStalled => {
                    Some(Response::Error(Error::new(Code::DiskFull, "the disks are full")))
                }
                Reply::OutOfSpace => {
                    Some(Response::Error(Error::new(Code::Unavailable, "out of disk space")))
                }
                Reply::Busy { retry_after } => Some(Response::Error(calls::busy(retry_after))),
                Reply::Unknown { reason } => Some(Response::Error(Error::new(Code::OutcomeUnknown, reason))),
            };
            match token {
                Token::Append(call) => {
                    let OpenAppend { mut caller, admitted_at, .. } =
                        self.appends.remove(&call).expect("a token comes back once");
                    caller.timing.admitted_at = admitted_at.unwrap_or(env.now);
                    env.tracer.handle_admitted(backend.site, caller.tag, admitted_at);
                    self.answer(env, caller, response.expect("an append has an outcome"));
                }
                Token::Read(call) => {
                    let Some((caller, read)) = self.linearizable_reads.remove(&call) else { continue };
                    self.last_barrier_wait = env.now - caller.timing.received_at;
                    self.answer(
                        env,
                        caller,
                        response.unwrap_or_else(|| calls::read(&backend.driver.store, &read)),
                    );
                }
                Token::Probe(began_at) if response.is_none() => self.probes[1] = Some(began_at),
                Token::Probe(_) => self.probes[0] = None,
            }
        }
    }

    fn answer(&mut self, env: &mut Env, caller: Caller, response: Response) {
        let Caller { connection, tag, timing } = caller;
        env.tracer.handle_answer_sent(
            env.now,
            timing.replica,
            tag,
            &response,
            env.connections.channel(connection),
        );
        if let Some(session) = self.sessions.get_mut(&connection) {
            session.answer(tag, response, Timing { answered_at: env.now, ..timing });
            self.unflushed.insert(connection);
        }
    }
}
