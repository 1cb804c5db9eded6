//! One client: the shipped [`Router`], driven as the real client's `net/driver.rs` drives it.

mod dialer;
mod direct;
mod subscriber;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quorumline_api::answer::Response;
use quorumline_api::{PipelineRequest, PipelineResponse, RequestId};
use quorumline_client::limits::{CALL_OVERHEAD_BYTES, IDENTITY_IDLE, LOCAL_ROUND_TRIP_MAX, OPEN_BYTES_MAX};
use quorumline_client::routing::{
    CallId, ConnectionId, Failure, Order, Output, Prospect, Router, Routes, Seen, call_of,
};
use quorumline_lab::history::Position;
use quorumline_lab::scenario::{Network, Site};
use quorumline_network::tcp::End;
use quorumline_network::{Kind, Time};
use rand::RngExt;

use self::dialer::Dialer;
use self::direct::Direct;
pub use self::subscriber::News;
use self::subscriber::Subscriber;
use super::agenda::Actor;
use super::connections::{ConnectionNumber, Ends};
use super::env::Env;
use super::frame::{Frame, Timing};
use super::options::Marking;

/// The real client's timers ring up to this much late, and so never in the turn that set them.
const TIMER_GRAIN: Duration = Duration::from_millis(1);

/// What a client has for its user.
#[allow(clippy::large_enum_variant, reason = "nearly every report is of the large variant")]
pub enum Report {
    /// With the timing of the attempt whose answer ended the call, if one did.
    Finished {
        call: CallId,
        result: Result<Response, Failure>,
        timing: Option<Timing>,
    },
    Subscription(News),
}

pub struct Client {
    number: usize,
    pub home: Site,
    router: Router,
    /// Stands in for the router, if this is a direct writer.
    direct: Option<Direct>,
    /// The nearest replica's comes first.
    dialers: Vec<Dialer>,
    subscriber: Option<Subscriber>,
    /// The highest position that its user has been shown.
    pub seen: Seen,
    /// The highest position in any heartbeat.
    position: Position,
    /// Some replica has said that it can commit.
    pub is_served: bool,
    last_id: Option<(RequestId, Time)>,
    /// What each call that the router has counts against [`OPEN_BYTES_MAX`], and the sum.
    open: BTreeMap<CallId, usize>,
    open_bytes: usize,
    waiting_for_room: VecDeque<(CallId, Order)>,
    /// Of the answers that have come since the last turn.
    timings: BTreeMap<CallId, Timing>,
    reports: VecDeque<Report>,
}

struct View<'a>(&'a Router, &'a [Dialer]);

impl Routes for View<'_> {
    fn count(&self) -> usize {
        self.1.len()
    }

    fn favourite(&self) -> usize {
        self.0.favourite()
    }

    fn connection(&self, replica: usize) -> Option<ConnectionId> {
        let number = self.1[replica].quic().or(self.1[replica].connection())?;
        Some(ConnectionId { replica, generation: number.into() })
    }

    fn prospect(&self, replica: usize) -> Prospect {
        self.0.prospect(replica)
    }

    fn is_open(&self, ConnectionId { replica, generation }: ConnectionId) -> bool {
        [self.1[replica].quic(), self.1[replica].connection()].contains(&Some(generation as ConnectionNumber))
    }
}

impl Client {
    pub fn new(env: &mut Env, network: &Network, number: usize, home: Site, kind: Kind) -> Client {
        // Clients that all started at one instant would probe in step for ever.
        env.agenda.wake(Actor::Client(number as u32), Duration::from_millis(100).mul_f64(env.rng.random()));
        let dialer = |replica| Dialer::new(home, Ends { client: number, replica }, kind);
        Client {
            number,
            home,
            router: Router::new(network.sites.len()),
            direct: None,
            dialers: network.nearest(home).into_iter().map(dialer).collect(),
            subscriber: None,
            seen: Seen::default(),
            position: 0,
            is_served: false,
            last_id: None,
            open: BTreeMap::new(),
            open_bytes: 0,
            waiting_for_room: VecDeque::new(),
            timings: BTreeMap::new(),
            reports: VecDeque::new(),
        }
    }

    pub fn make_direct(&mut self, marking: Marking) {
        self.direct = Some(Direct::new(marking));
        self.dialers.truncate(1);
        // It sends no probes, so it would never hear that its replica has begun to serve.
        self.is_served = true;
    }

    pub fn request_id(&mut self, env: &mut Env) -> RequestId {
        let id = match self.last_id {
            Some((id, at)) if env.now - at < IDENTITY_IDLE => RequestId { sequence: id.sequence + 1, ..id },
            _ => RequestId { client: env.rng.random_range(1..=u64::MAX), born: self.position, sequence: 1 },
        };
        self.last_id.insert((id, env.now)).0
    }

    pub fn order(&mut self, env: &mut Env, call: CallId, order: Order) {
        self.waiting_for_room.push_back((call, order));
        env.agenda.wake(Actor::Client(self.number as u32), env.now);
    }

    pub fn subscribe(&mut self, env: &mut Env) {
        self.subscriber = Some(Subscriber::new(env.now, 1));
        env.agenda.wake(Actor::Client(self.number as u32), env.now);
    }

    /// The site that feeds its subscription.
    pub fn source(&self) -> Option<Site> {
        Some(self.dialers[self.subscriber.as_ref()?.endpoint()?].ends.replica)
    }

    pub fn poll_report(&mut self) -> Option<Report> {
        self.reports.pop_front()
    }

    /// Takes in whatever has happened on a connection. Returns whether the client needs a turn.
    pub fn read(&mut self, env: &mut Env, number: ConnectionNumber, site: Site) -> bool {
        let Some(endpoint) = self.dialers.iter().position(|dialer| dialer.ends.replica == site) else {
            return false;
        };
        let mut has_news = false;
        while let Some(frame) = env.receive(number, End::Client) {
            has_news = true;
            match (frame, &mut self.subscriber) {
                (Frame::Answers { response, timings }, _) => {
                    self.handle_answers(env, endpoint, number, response, timings)
                }
                (Frame::Entries { stream, response }, Some(subscriber)) => {
                    if response.as_ref().is_ok_and(|response| response.wants_ack) {
                        env.send(number, End::Client, Frame::Ack { stream });
                    }
                    let routes = View(&self.router, &self.dialers);
                    let news = subscriber.handle_entries(env.now, &routes, &self.seen, stream, response);
                    self.reports.extend(news.map(Report::Subscription));
                }
                _ => unreachable!("a replica sends only answers, and entries to a subscriber"),
            }
        }
        let was_up = self.dialers[endpoint].connection().is_some();
        has_news |= self.dialers[endpoint].review(env, number);
        if was_up && self.dialers[endpoint].connection().is_none() {
            self.router.handle_disconnected(endpoint);
            env.tracer.note_client(env.now, self.number, site, "loses its connection to");
        }
        has_news
    }

    fn handle_answers(
        &mut self,
        env: &mut Env,
        endpoint: usize,
        number: ConnectionNumber,
        response: PipelineResponse,
        timings: Vec<Timing>,
    ) {
        let (dialer, heartbeat) = (&mut self.dialers[endpoint], response.pulse.unwrap_or_default());
        self.position = self.position.max(heartbeat.position);
        self.is_served |= heartbeat.serving;
        env.tracer.handle_answers(env.now, self.number, dialer.ends.replica, &response);
        if let Some(round_trip) = dialer.handle_heartbeat(env.now, number) {
            self.router.handle_connected(env.now, endpoint, round_trip, &heartbeat);
            if round_trip >= LOCAL_ROUND_TRIP_MAX {
                env.open_shortcut(number);
            }
            env.tracer.note_client(env.now, self.number, dialer.ends.replica, "connects to");
        } else if dialer.connection() == Some(number) {
            self.timings.extend(response.answers.iter().map(|answer| call_of(answer.tag)).zip(timings));
            let Some(direct) = &mut self.direct else {
                return self.router.handle_response(env.now, endpoint, response);
            };
            let finished: Vec<_> =
                response.answers.into_iter().filter_map(|answer| direct.handle_answer(answer)).collect();
            finished.into_iter().for_each(|output| self.carry_out(env, output));
        }
    }

    pub fn turn(&mut self, env: &mut Env) {
        self.dialers.iter_mut().for_each(|dialer| dialer.tick(env));
        if let Some(direct) = &mut self.direct {
            let mut outputs: Vec<_> = self
                .waiting_for_room
                .drain(..)
                .map(|(call, order)| direct.handle_order(call, order))
                .collect();
            outputs.extend(std::iter::from_fn(|| direct.poll_expired(env.now)));
            let next = direct.next_tick().min(self.dialers[0].next_tick());
            outputs.into_iter().for_each(|output| self.carry_out(env, output));
            return env.agenda.wake(Actor::Client(self.number as u32), next);
        }
        if let Some(subscriber) = &mut self.subscriber
            && subscriber.cursor.poll_doubt(env.now)
        {
            self.router.handle_doubt(env.now);
            subscriber.endpoint().inspect(|&source| self.router.handle_doubt_of(env.now, source));
        }
        let favourite = self.router.favourite();
        self.admit_orders(env.now);
        self.router.tick(env.now);
        if self.router.favourite() != favourite {
            let site = self.dialers[self.router.favourite()].ends.replica;
            env.tracer.note_client(env.now, self.number, site, "now prefers");
        }
        while let Some(output) = self.router.poll_output() {
            self.carry_out(env, output);
        }
        self.timings.clear();
        for (replica, dialer) in self.dialers.iter_mut().enumerate() {
            dialer.is_unwanted = self.router.is_resting(replica);
        }

        let mut next = self.dialers.iter().map(Dialer::next_tick).fold(self.router.next_tick(), Time::min);
        if let Some(subscriber) = &mut self.subscriber {
            next = next.min(subscriber.tick(env, &View(&self.router, &self.dialers), self.seen.position()));
            for replica in subscriber.cursor.poll_quic_wishes(env.now, &View(&self.router, &self.dialers)) {
                self.dialers[replica].wish_for_quic(env);
            }
        }
        if !self.waiting_for_room.is_empty() {
            next = env.now;
        }
        env.agenda.wake(Actor::Client(self.number as u32), next.max(env.now) + TIMER_GRAIN / 2);
    }

    /// Hands orders to the router while there is room. One whose time has run out goes in too, to be failed there.
    fn admit_orders(&mut self, now: Time) {
        while let Some((call, order)) = self.waiting_for_room.pop_front() {
            let bytes = order.request.encoded_len() + CALL_OVERHEAD_BYTES;
            if self.open_bytes + bytes > OPEN_BYTES_MAX && order.give_up_at.is_none_or(|at| at > now) {
                return self.waiting_for_room.push_front((call, order));
            }
            self.open.insert(call, bytes);
            self.open_bytes += bytes;
            self.router.handle_order(now, call, order);
        }
    }

    fn carry_out(&mut self, env: &mut Env, output: Output) {
        match output {
            Output::Send { replica, message } => {
                let Some(number) = self.dialers[replica].connection() else { return };
                let (site, channel) = (self.dialers[replica].ends.replica, env.connections.channel(number));
                env.tracer.handle_calls_sent(env.now, site, &message, channel);
                let request = PipelineRequest { is_local: site == self.home, ..message };
                env.send(number, End::Client, Frame::Calls { request, sent_at: env.now });
            }
            Output::HangUp { replica } => {
                self.dialers[replica].hang_up(env);
                env.tracer.note_client(
                    env.now,
                    self.number,
                    self.dialers[replica].ends.replica,
                    "hangs up on",
                );
            }
            Output::Finished { call, result } => {
                self.open_bytes -= self.open.remove(&call).unwrap_or(0);
                self.reports.push_back(Report::Finished { call, result, timing: self.timings.remove(&call) });
            }
        }
    }
}
