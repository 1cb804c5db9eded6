//! Plays the lab's own scripts of requests through the clients, and records what comes of each.

use std::collections::{BTreeMap, VecDeque};
use std::iter::Peekable;

use bytes::Bytes;
use quorumline_api::answer::Response;
use quorumline_api::call::Request;
use quorumline_api::{self as api, AppendRequest, Code, GetRequest, ReadRequest};
use quorumline_client::routing::{CallId, Failure, Order, Origin};
use quorumline_lab::history::{self, Answer, Call, Delivery, Event, Outcome, Position, Seen, Subscription};
use quorumline_lab::limits::PATIENCE;
use quorumline_lab::load::script::{
    Caller, Homes, Knowledge, MOVE_PATIENCE, Planned, PlannedAppend, PlannedRead, Script, callers, scripts,
};
use quorumline_lab::load::values;
use quorumline_lab::scenario::{Scenario, Values};
use quorumline_lab::system::quorumline::digested;
use quorumline_lab::system::{Consistency, Query, key_name};
use quorumline_network::Time;

use super::agenda::Actor;
use super::client::{Client, News, Report};
use super::env::{Env, traffic};
use super::record::Record;

/// A request that is under way, with its line of the history so far.
enum Open {
    Append(history::Append),
    /// `is_away` marks a first try at another replica, after which the session comes home.
    Read {
        client: usize,
        read: history::Read,
        query: Query,
        is_away: bool,
    },
}

pub struct Load {
    /// The writers, then the sessions that read stale, then the subscribers.
    pub clients: Vec<Client>,
    first_session: usize,
    first_subscriber: usize,
    scripts: Vec<Peekable<Script>>,
    /// The last of the writers.
    callers: Vec<Caller>,
    values: Values,
    seed: u64,
    pub knowledge: Knowledge,
    /// Calls are numbered across all clients.
    last_call: CallId,
    open: BTreeMap<CallId, Open>,
    /// The reads that are away from home, and when each comes back.
    away: VecDeque<(Time, CallId)>,
    /// The last position delivered to each subscriber.
    delivered: Vec<Position>,
}

impl Load {
    pub fn new(env: &mut Env, scenario: &Scenario) -> Load {
        let Homes { writers, stale_sessions, subscribers, .. } = Homes::of(scenario);
        let groups = [
            (&writers, traffic::CALLS),
            (&stale_sessions, traffic::STALE_READS),
            (&subscribers, traffic::SUBSCRIBERS),
        ];
        let homes = groups.into_iter().flat_map(|(homes, kind)| homes.iter().map(move |&home| (home, kind)));
        let client = |(number, (home, kind))| Client::new(env, &scenario.network, number, home, kind);
        Load {
            clients: homes.enumerate().map(client).collect(),
            first_session: writers.len(),
            first_subscriber: writers.len() + stale_sessions.len(),
            scripts: scripts(scenario, true).into_iter().map(Iterator::peekable).collect(),
            callers: callers(scenario, true),
            values: scenario.load.values,
            seed: scenario.seed,
            knowledge: Knowledge::new(scenario),
            last_call: 0,
            open: BTreeMap::new(),
            away: VecDeque::new(),
            delivered: vec![0; subscribers.len()],
        }
    }

    pub fn start(&mut self, env: &mut Env, record: &mut Record) {
        for (subscriber, client) in self.clients[self.first_subscriber..].iter_mut().enumerate() {
            client.subscribe(env);
            record.add(Event::Subscription(Subscription {
                subscriber,
                site: client.home,
                at: env.micros(),
                from: 1,
            }));
        }
        for caller in 0..self.callers.len() {
            (0..self.callers[caller].window).for_each(|_| self.call_again(env, caller));
        }
        env.agenda.wake(Actor::Load, env.now);
    }

    fn call_again(&mut self, env: &mut Env, caller: usize) {
        if let Some(plan) = self.callers.get_mut(caller).and_then(|caller| caller.next(env.micros())) {
            self.append(env, &plan);
        }
    }

    pub fn subscribers(&self) -> &[Client] {
        &self.clients[self.first_subscriber..]
    }

    pub fn has_open_calls(&self) -> bool {
        !self.open.is_empty()
    }

    /// How many acknowledged entries the slowest subscriber has yet to get.
    pub fn subscriber_lag(&self) -> u64 {
        self.delivered.iter().map(|&last| self.knowledge.head().saturating_sub(last)).max().unwrap_or(0)
    }

    /// Sends the requests that are due.
    pub fn turn(&mut self, env: &mut Env) {
        for script in 0..self.scripts.len() {
            while let Some(planned) = self.scripts[script].next_if(|planned| planned.due() <= env.micros()) {
                match planned {
                    Planned::Append(append) => self.append(env, &append),
                    Planned::Read(read) => self.read(env, &read),
                }
            }
            if let Some(next) = self.scripts[script].peek() {
                env.agenda.wake(Actor::Load, env.time_at(next.due()));
            }
        }
        while let Some((_, call)) = self.away.pop_front_if(|(until, _)| *until <= env.now) {
            if let Some(Open::Read { client, read, query, .. }) = self.open.remove(&call) {
                self.send_read(env, client, read, query, None);
            }
        }
        self.away.front().inspect(|(until, _)| env.agenda.wake(Actor::Load, *until));
    }

    fn append(&mut self, env: &mut Env, plan: &PlannedAppend) {
        let (write, entries) =
            self.knowledge.write(plan, |number, bytes| value(self.values, self.seed, number, bytes));
        let put = |(key, value)| api::Write { key: key_name(key), value, ..api::Write::default() };
        let condition =
            |it: history::Condition| api::Condition { key: key_name(Some(it.key)), position: it.position };
        let request = AppendRequest {
            id: Some(self.clients[plan.writer].request_id(env)),
            writes: write.entries.into_iter().map(put).collect(),
            conditions: write.condition.map(condition).into_iter().collect(),
            ..AppendRequest::default()
        };
        let append = history::Append {
            call: Call {
                site: self.clients[plan.writer].home,
                due: plan.due,
                sent: plan.due,
                done: plan.due,
            },
            request: plan.request,
            copy: false,
            hog: plan.hog,
            entries,
            condition: write.condition,
            lease: None,
            session: self.knowledge.session_of(plan),
            outcome: Outcome::Unknown(String::new()),
        };
        env.tracer.handle_due(env.now, plan, self.last_call + 1, &request);
        let copy =
            plan.copy_via.map(|via| (via, request.clone(), history::Append { copy: true, ..append.clone() }));
        self.send(env, plan.writer, Request::Append(request), None, Open::Append(append));
        if let Some((via, request, append)) = copy {
            self.send(env, plan.writer, Request::Append(request), Some(via), Open::Append(append));
        }
    }

    fn read(&mut self, env: &mut Env, plan: &PlannedRead) {
        let session = (plan.consistency == Consistency::Stale).then_some(plan.client as u64);
        let client = plan.client + if session.is_some() { self.first_session } else { 0 };
        let call = Call { site: self.clients[client].home, due: plan.due, sent: plan.due, done: plan.due };
        let read = history::Read { call, session, answer: None };
        self.send_read(env, client, read, self.knowledge.query(plan), plan.via);
    }

    fn send_read(
        &mut self,
        env: &mut Env,
        client: usize,
        read: history::Read,
        query: Query,
        via: Option<usize>,
    ) {
        let consistency = Some(api::Consistency {
            stale: read.session.is_some(),
            min_position: self.clients[client].seen.position(),
        });
        let request = match query {
            Query::Key(key) => Request::Get(GetRequest {
                key: key_name(Some(key)),
                consistency,
                with_epochs: false,
                ..Default::default()
            }),
            Query::Range { from, limit } => {
                Request::Read(ReadRequest { from, limit, consistency, ..Default::default() })
            }
        };
        self.send(env, client, request, via, Open::Read { client, read, query, is_away: via.is_some() });
        self.away.extend(via.map(|_| (env.now + MOVE_PATIENCE, self.last_call)));
    }

    fn send(&mut self, env: &mut Env, client: usize, request: Request, pinned: Option<usize>, open: Open) {
        self.last_call += 1;
        self.open.insert(self.last_call, open);
        let order = Order {
            request,
            pinned,
            follows: None,
            give_up_at: Some(env.now + PATIENCE),
            origin: Origin::Own,
            forwarded_keys: Vec::new(),
        };
        self.clients[client].order(env, self.last_call, order);
    }

    /// Gives a client its turn, and records whatever it has finished.
    pub fn client_turn(&mut self, env: &mut Env, record: &mut Record, client: usize) {
        self.clients[client].turn(env);
        while let Some(report) = self.clients[client].poll_report() {
            let (subscriber, at) = (client.wrapping_sub(self.first_subscriber), env.micros());
            match report {
                Report::Subscription(News::Delivered(entries)) => {
                    self.delivered[subscriber] = entries.last().unwrap_or(0);
                    record.add(Event::Delivery(Delivery { subscriber, at, entries }));
                }
                Report::Subscription(News::Restarted(from)) => {
                    let site = self.clients[client].home;
                    record.add(Event::Subscription(Subscription { subscriber, site, at, from }));
                }
                Report::Finished { call, result, timing } => match self.open.remove(&call) {
                    Some(Open::Append(mut append)) => {
                        self.clients[client].seen.handle_result(&result, append.entries.len());
                        (append.call.done, append.outcome) = (at, outcome(result));
                        self.knowledge.learn(&append.entries, &append.outcome);
                        let reread = self.knowledge.reread(&append);
                        env.tracer.handle_finished(env.now, call, &append);
                        if !append.copy {
                            self.call_again(
                                env,
                                client.wrapping_sub(self.first_session - self.callers.len()),
                            );
                        }
                        record.add_append(env, client, append, timing);
                        if let Some((session, query)) = reread {
                            let call = Call { site: self.clients[client].home, due: at, sent: at, done: at };
                            let read = history::Read { call, session: Some(session), answer: None };
                            self.send_read(env, client, read, query, None);
                        }
                    }
                    Some(Open::Read { mut read, query, is_away, .. }) => {
                        self.clients[client].seen.handle_result(&result, 0);
                        (read.call.done, read.answer) = (at, answer(query, result));
                        match read.answer {
                            None if is_away => self.send_read(env, client, read, query, None),
                            _ => record.add(Event::Read(read)),
                        }
                    }
                    None => {}
                },
            }
        }
    }
}

/// The run's nth value. In place of random bytes it has the lab's unique mark and then zeros, which the simulated
/// disks need not keep. The stores here compress nothing, so the zeros cost it as much as any bytes.
fn value(kind: Values, seed: u64, number: u64, bytes: usize) -> Bytes {
    match kind {
        Values::Random => values::marked(vec![0; bytes], number),
        Values::Json => values::value(kind, seed, number, bytes),
    }
}

/// What the client library would tell the lab.
fn outcome(result: Result<Response, Failure>) -> Outcome {
    match result {
        Ok(Response::Append(appended)) => Outcome::Written(appended.position),
        Ok(_) => Outcome::Unknown("the answer was of another kind".into()),
        Err(Failure::Refused { error, .. }) => match error.current[..] {
            [api::Condition { position, .. }] => Outcome::Mismatch(position),
            _ => Outcome::Unknown(error.message),
        },
        Err(Failure::GaveUp { last_refusal, may_have_happened }) => {
            let reason = last_refusal.map_or_else(|| "no answer in time".into(), |refusal| refusal.message);
            if may_have_happened { Outcome::Unknown(reason) } else { Outcome::Refused(reason) }
        }
    }
}

fn answer(query: Query, result: Result<Response, Failure>) -> Option<Answer> {
    let (position, seen) = match (query, result) {
        (Query::Key(key), Ok(Response::Get(got))) => {
            (got.position, Seen::Key { key, latest: got.entry.as_ref().map(digested) })
        }
        (Query::Range { from, .. }, Ok(Response::Read(got))) => {
            (got.position, Seen::Range { from, entries: got.entries.iter().map(digested).collect() })
        }
        (_, Err(Failure::Refused { error, .. })) if error.code() == Code::Trimmed => {
            (error.first_position - 1, Seen::Trimmed)
        }
        _ => return None,
    };
    Some(Answer { position, seen })
}
