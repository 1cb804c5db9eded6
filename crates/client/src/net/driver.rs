//! Runs the router: feeds it calls, responses and the time, and carries out what it decides.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
    time::Duration,
};

use foldhash::HashMap;
use parking_lot::Mutex;
use quorumline_api::{MemberAddresses, PipelineRequest, PipelineResponse, Pulse, answer::Response};
use quorumline_shortcut::Control;
use rand::seq::SliceRandom;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, Sleep, sleep_until};
use tonic::transport::Channel;

use super::endpoint::Endpoint;
use super::first_cluster::FirstCluster;
use super::gate::AnyGate;
use super::history::History;
use super::inbox::{Handler, INPUTS_KEPT, Inbox, Receiver};
use super::input::{Connection, Input, Reply};
use super::link::Link;
use super::refusals::Refusals;
use crate::limits::{HEAVY_MEMORY, IDLE_CONNECTIONS};
use crate::routing::{ByReplica, CallId, ConnectionId, Output, Prospect, Router, call_of, is_settled};
use crate::{Session, Source};

const SHUNNED: &str = "its log differs from this follower's";

/// What the driver shows the rest of the client. It changes seldom.
#[derive(Default)]
pub struct View {
    /// 0 until a replica has been heard. Replicas of any other cluster are refused from then on.
    pub cluster: u64,
    /// Some replica has said that it can commit, or can forward to one that can.
    pub served: bool,
    /// No address serves, and most [refuse the session](Refusals). A follower has rules of its own for that.
    pub is_refused: bool,
    /// Likewise, but one address that refuses is enough.
    pub is_refused_anywhere: bool,
    pub favourite: usize,
    pub links: Vec<LinkState>,
    /// Its watchers are woken only when a replica begins or ceases to fail or to be behind.
    pub prospects: ByReplica<Prospect>,
}

impl View {
    /// The connection that carries calls to a replica.
    pub fn for_calls(&self, replica: usize) -> Option<ConnectionId> {
        match self.links[replica] {
            LinkState::Up { generation, .. } => Some(ConnectionId { replica, generation }),
            _ => None,
        }
    }
}

#[derive(Clone)]
pub enum LinkState {
    Connecting,
    /// `generation` tells this connection from earlier ones.
    Up {
        channel: Channel,
        generation: u64,
        /// A second connection, which carries only the log, with its own generation.
        quic: Option<(Channel, u64)>,
    },
    Down {
        reason: String,
        /// A node has answered that it cannot serve yet, as a follower does while it starts.
        is_unready: bool,
    },
}

/// Why a link has no connection, as the [`Input`] of that name says.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Cause {
    Disconnected,
    Unready,
    Refused,
}

/// The client's end of the driver, which stops when this is dropped.
pub struct Handle {
    pub inputs: Inbox,
    pub view: watch::Receiver<View>,
    /// The highest position in any heartbeat.
    pub position: Arc<AtomicU64>,
    pub source: Arc<Mutex<Option<Source>>>,
    pub history: History,
    /// The latest that any replica has sent.
    pub members: watch::Receiver<MemberAddresses>,
    /// How each link connects.
    pub endpoints: Vec<watch::Sender<Endpoint>>,
    /// Until when each link keeps a connection over QUIC.
    quic_until: Vec<watch::Sender<Option<Instant>>>,
    /// The router's times count from here.
    pub began: Instant,
    _tasks: JoinSet<()>,
}

impl Handle {
    pub fn wish_for_quic(&self, replica: usize) {
        self.quic_until[replica].send_modify(|until| *until = until.map(|_| Instant::now() + HEAVY_MEMORY));
    }
}

struct Driver {
    router: Router,
    inputs: Vec<Input>,
    /// Rings at the router's next tick, and wakes the driver's task.
    timer: Pin<Box<Sleep>>,
    task: Waker,
    connections: ByReplica<Option<Connection>>,
    /// Until when each replica's connections are refused.
    shunned_until: Vec<Duration>,
    refusals: Refusals,
    /// Whether each link is to stay closed, and how it is told.
    resting: ByReplica<(bool, watch::Sender<bool>)>,
    hurried: Vec<Arc<Notify>>,
    generation: u64,
    replies: HashMap<CallId, Reply>,
    view: watch::Sender<View>,
    members: watch::Sender<MemberAddresses>,
    position: Arc<AtomicU64>,
    source: Arc<Mutex<Option<Source>>>,
    history: History,
    began: Instant,
    is_follower: bool,
    gate: AnyGate,
    /// `None` unless this is an empty follower that has yet to choose its cluster.
    first_cluster: Option<FirstCluster<Connection>>,
}

pub fn spawn(endpoints: Vec<Endpoint>, session: Session, is_follower: bool, gate: AnyGate) -> Handle {
    let Session { cluster, mark, .. } = session;
    let history = if is_follower { History::UNCHECKED } else { History::after(mark) };
    let links = vec![LinkState::Connecting; endpoints.len()];
    let prospects = ByReplica::from_elem(Prospect::default(), endpoints.len());
    let quic_until =
        Vec::from_iter(endpoints.iter().map(|_| watch::Sender::new((!is_follower).then(Instant::now))));
    let resting = Vec::from_iter(endpoints.iter().map(|_| watch::Sender::new(false)));
    let hurried = Vec::from_iter(endpoints.iter().map(|_| Arc::new(Notify::new())));
    let driver = Driver {
        router: Router::new(endpoints.len()),
        inputs: Vec::new(),
        timer: Box::pin(sleep_until(Instant::now())),
        task: Waker::noop().clone(),
        connections: endpoints.iter().map(|_| None).collect(),
        shunned_until: vec![Duration::ZERO; endpoints.len()],
        refusals: Refusals::new(endpoints.len()),
        generation: 0,
        resting: resting.iter().map(|link| (false, link.clone())).collect(),
        hurried: hurried.clone(),
        replies: HashMap::default(),
        view: watch::Sender::new(View { cluster, links, prospects, ..View::default() }),
        members: watch::Sender::default(),
        position: Arc::default(),
        source: Arc::default(),
        history: history.clone(),
        began: Instant::now(),
        is_follower,
        gate: gate.clone(),
        first_cluster: (is_follower && cluster == 0).then(|| FirstCluster::new(endpoints.len())),
    };
    let (view, position, began) = (driver.view.subscribe(), driver.position.clone(), driver.began);
    let (source, members) = (driver.source.clone(), driver.members.subscribe());
    let mut tasks = JoinSet::new();
    let driver = Arc::new(Mutex::new(driver));
    let (inputs, receiver) = Inbox::new(driver.clone());
    tasks.spawn(poll_fn(move |context| driver.lock().poll(context, &receiver)));
    let senders = Vec::from_iter(endpoints.into_iter().map(watch::Sender::new));
    for replica in dialling_order(senders.len()) {
        let endpoint = senders[replica].subscribe();
        let quic_until = quic_until[replica].subscribe();
        tasks.spawn(
            Link {
                replica,
                endpoint,
                quic_until,
                is_resting: resting[replica].subscribe(),
                hurried: hurried[replica].clone(),
                last_peer: Arc::default(),
                history: history.clone(),
                gate: gate.clone(),
                source: source.clone(),
                driver: inputs.clone(),
            }
            .run(),
        );
    }
    Handle {
        inputs,
        view,
        position,
        source,
        history,
        members,
        endpoints: senders,
        quic_until,
        began,
        _tasks: tasks,
    }
}

/// Of equally near replicas, the first to answer becomes the favourite. In a fixed order, all idle clients would keep the same one.
fn dialling_order(count: usize) -> Vec<usize> {
    let mut order = Vec::from_iter(0..count);
    if count > IDLE_CONNECTIONS {
        order.shuffle(&mut rand::rng());
    }
    order
}

impl Handler for Driver {
    fn turn(&mut self, gather: &mut dyn FnMut(&mut Vec<Input>), new: &mut Vec<Input>) {
        let mut inputs = std::mem::take(&mut self.inputs);
        gather(&mut inputs);
        let now = self.began.elapsed();
        for input in inputs.drain(..).chain(new.drain(..)) {
            self.handle_input(now, input);
        }
        inputs.shrink_to(INPUTS_KEPT);
        self.inputs = inputs;
        self.router.tick(now);
        while let Some(output) = self.router.poll_output() {
            self.carry_out(output);
        }
        *self.source.lock() = self.router.source();
        for (replica, (was_resting, link)) in self.resting.iter_mut().enumerate() {
            if std::mem::replace(was_resting, self.router.is_resting(replica)) != *was_resting {
                link.send_replace(*was_resting);
            }
        }
        self.view.send_if_modified(|view| self.show_routes(view) | self.show_refusal(now, view));
        self.timer.as_mut().reset(self.began + self.router.next_tick());
        if self.timer.as_mut().poll(&mut Context::from_waker(&self.task)).is_ready() {
            self.task.wake_by_ref();
        }
    }
}

impl Driver {
    fn poll(&mut self, context: &Context<'_>, receiver: &Receiver) -> Poll<()> {
        self.task.clone_from(context.waker());
        self.turn(&mut |inputs| receiver.take(context, inputs), &mut Vec::new());
        Poll::Pending
    }

    /// Returns whether subscriptions should choose their sources again.
    fn show_routes(&self, view: &mut View) -> bool {
        let favourite = self.router.favourite();
        let mut is_news = std::mem::replace(&mut view.favourite, favourite) != favourite;
        if is_news {
            tracing::debug!(favourite, "new calls go to another replica");
        }
        for (replica, shown) in view.prospects.iter_mut().enumerate() {
            let before = std::mem::replace(shown, self.router.prospect(replica));
            is_news |= before.is_failing != shown.is_failing
                || before.behind_at.is_some() != shown.behind_at.is_some();
        }
        is_news
    }

    /// Returns whether that has changed.
    fn show_refusal(&self, now: Duration, view: &mut View) -> bool {
        let is_unserved = !self.is_follower && view.cluster != 0 && view.prospects[view.favourite].is_failing;
        let refusing = if is_unserved { self.refusals.lasting(now) } else { 0 };
        let is_refused = is_unserved && self.refusals.are_most(now);
        view.is_refused_anywhere = refusing > 0;
        std::mem::replace(&mut view.is_refused, is_refused) != is_refused
    }

    fn handle_failure(&mut self, now: Duration, replica: usize, reason: String, cause: Cause) {
        self.first_cluster.iter_mut().for_each(|first| first.handle_disconnected(replica));
        self.refusals.handle_failure(now, replica, cause == Cause::Refused);
        if self.connections[replica].take().is_some() {
            self.router.handle_disconnected(replica);
        }
        self.show(replica, LinkState::Down { reason, is_unready: cause == Cause::Unready });
    }

    fn handle_input(&mut self, now: Duration, input: Input) {
        match input {
            Input::Order { id, order, reply } => {
                self.replies.insert(id, reply);
                self.router.handle_order(now, id, order);
            }
            Input::GiveUp(id) => self.router.handle_give_up(id),
            Input::Doubt(source) => {
                self.router.handle_doubt(now);
                source.into_iter().for_each(|source| self.router.handle_doubt_of(now, source));
            }
            Input::Hurry => {
                let replicas =
                    (0..self.hurried.len()).filter(|replica| self.router.is_worth_dialling(*replica));
                replicas.for_each(|replica| self.hurried[replica].notify_one());
            }
            Input::Checked(connection, is_checked) => {
                if self.view.borrow().for_calls(connection.replica) == Some(connection) {
                    self.router.handle_checked(now, connection.replica, is_checked);
                }
            }
            Input::Shun { replica, time, left } => {
                self.shunned_until[replica] = now + time;
                self.handle_input(now, Input::Disconnected { replica, reason: SHUNNED.into() });
                let _ = left.send(self.shunned_until.iter().filter(|until| now >= **until).count());
            }
            Input::Connected { replica, .. } if now < self.shunned_until[replica] => {
                self.show(replica, LinkState::Down { reason: SHUNNED.into(), is_unready: false })
            }
            Input::Connected { replica, connection } => self.handle_connected(now, replica, *connection),
            Input::Quic { replica, channel } => {
                match self.first_cluster.as_mut().and_then(|first| first.held(replica)) {
                    Some(connection) => connection.early_quic = channel,
                    None => self.show_quic(replica, channel),
                }
            }
            Input::Response { replica, response } => {
                if self.connections[replica].is_some() {
                    self.note(&response.pulse.unwrap_or_default());
                    self.note_members(response.members.as_ref());
                    self.note_outcomes(replica, &response);
                    self.router.handle_response(now, replica, response);
                    self.open_shortcut(replica);
                }
            }
            Input::Fragment(replica) => self.router.handle_fragment(now, replica),
            Input::FeedFragment(replica) => self.router.handle_feed_fragment(now, replica),
            Input::Disconnected { replica, reason } => {
                self.handle_failure(now, replica, reason, Cause::Disconnected)
            }
            Input::Unready { replica, reason } => self.handle_failure(now, replica, reason, Cause::Unready),
            Input::Refused { replica, reason } => self.handle_failure(now, replica, reason, Cause::Refused),
        }
    }

    fn handle_connected(&mut self, now: Duration, replica: usize, connection: Connection) {
        let Some(mut first) = self.first_cluster.take() else { return self.adopt(now, replica, connection) };
        let Pulse { cluster, serving, .. } = connection.heartbeat;
        let chosen = first.hear(replica, cluster, serving.then_some(connection));
        self.show(replica, LinkState::Down { reason: first.reason(replica), is_unready: false });
        let Some(cluster) = chosen else { return self.first_cluster = Some(first) };
        self.view.send_modify(|view| view.cluster = cluster);
        first.into_connections().for_each(|(replica, connection)| self.adopt(now, replica, connection));
    }

    fn adopt(&mut self, now: Duration, replica: usize, mut connection: Connection) {
        let (ours, theirs) = (self.view.borrow().cluster, connection.heartbeat.cluster);
        if ours != 0 && ours != theirs {
            let reason = format!("it belongs to cluster {theirs:016x}, and this session to {ours:016x}");
            return self.handle_failure(now, replica, reason, Cause::Refused);
        }
        if let Some(Err(reason)) = self.gate.as_ref().map(|gate| gate.admit(theirs, &connection.succession)) {
            return self.handle_failure(now, replica, reason, Cause::Refused);
        }
        self.refusals.handle_connected(replica);
        self.generation += 1;
        self.view.send_modify(|view| view.cluster = theirs);
        self.note(&connection.heartbeat);
        self.note_members(connection.members.as_ref());
        self.history.handle_gaps(&connection.lost);
        self.router.handle_connected(now, replica, connection.round_trip, &connection.heartbeat);
        self.router.handle_checked(now, replica, false);
        let channel = connection.channel.clone();
        self.show(replica, LinkState::Up { channel, generation: self.generation, quic: None });
        if let early @ Some(_) = connection.early_quic.take() {
            self.show_quic(replica, early);
        }
        self.connections[replica] = Some(connection);
    }

    fn show_quic(&mut self, replica: usize, channel: Option<Channel>) {
        self.generation += 1;
        self.view.send_modify(|view| {
            if let LinkState::Up { quic, .. } = &mut view.links[replica] {
                *quic = channel.map(|channel| (channel, self.generation));
            }
        });
    }

    /// The handshake's round trip is rough, so this waits for the answer to the first probe.
    fn open_shortcut(&mut self, replica: usize) {
        if let Some(Connection { shortcut: Some(shortcut), shortcut_token, .. }) =
            &mut self.connections[replica]
            && let token @ 1.. = std::mem::take(shortcut_token)
            && !self.router.prospect(replica).is_local()
            && let Err(error) = shortcut.open(token)
        {
            tracing::debug!(%error, "cannot open a UDP socket, so calls stay on TCP");
        }
    }

    fn note(&self, heartbeat: &Pulse) {
        self.position.fetch_max(heartbeat.position, Relaxed);
        if (heartbeat.serving || heartbeat.only_forwards) && !self.view.borrow().served {
            self.view.send_modify(|view| view.served = true);
        }
    }

    fn note_members(&self, members: Option<&MemberAddresses>) {
        if let Some(members) = members.filter(|members| members.version > self.members.borrow().version) {
            self.members.send_replace(members.clone());
        }
    }

    fn note_outcomes(&self, replica: usize, response: &PipelineResponse) {
        for answer in response.answers.iter().filter(|_| self.is_follower) {
            if let Some(Reply { answered_over: Some(connections), .. }) =
                self.replies.get(&call_of(answer.tag))
                && !matches!(&answer.response, Some(Response::Error(error)) if !is_settled(error))
            {
                connections.lock().extend(self.view.borrow().for_calls(replica));
            }
        }
    }

    fn show(&self, replica: usize, state: LinkState) {
        self.view.send_modify(|view| view.links[replica] = state);
    }

    /// A failed send needs no handling: either the link is about to report, or the caller has left.
    fn carry_out(&mut self, output: Output) {
        match output {
            Output::Send { replica, message } => {
                if let Some(Connection { pipe: Some(pipe), shortcut, .. }) = &self.connections[replica] {
                    let (mark, is_local) = (self.history.mark(), self.router.prospect(replica).is_local());
                    if !is_local && !message.calls.is_empty() {
                        shortcut.iter().for_each(Control::hurry);
                    }
                    for call in &message.calls {
                        if let Some(quorumline_api::call::Request::Append(it)) = &call.request && let Some(id) = it.id {
                            quorumline_version::trace::request(quorumline_version::trace::SENT, quorumline_version::trace::key(id.client, id.sequence), replica as u64, call.backlog as u64);
                        }
                    }
                    pipe.send(PipelineRequest { mark, is_local, ..message });
                }
            }
            Output::HangUp { replica } => {
                self.connections[replica] = None;
                let silent = LinkState::Down { reason: "it fell silent".into(), is_unready: false };
                self.show(
                    replica,
                    if self.router.is_resting(replica) { LinkState::Connecting } else { silent },
                );
            }
            Output::Finished { call, result } => {
                if let Some(reply) = self.replies.remove(&call) {
                    let _ = reply.to.send(result);
                }
            }
        }
    }
}
