//! A router among make-believe replicas, on a clock that moves a millisecond at a time.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use prost::Message;
use quorumline_api::limits::{PIPELINE_HEARTBEAT_INTERVAL, UNFRAGMENTED_BYTES_MAX};
use quorumline_api::{
    self as api, Answer, AppendRequest, AppendResponse, Code, PipelineRequest, PipelineResponse, Pulse,
    RequestId, Write, answer::Response, call::Request,
};

use super::recorder::Recorder;
use crate::routing::{CallId, Failure, Order, Origin, Output};

#[derive(Default)]
pub struct Replica {
    pub one_way_ms: u64,
    pub commit_ms: u64,
    pub paused: bool,
    /// Goes on with the calls that it has, but receives nothing.
    pub deaf: bool,
    pub stranded: bool,
    pub overloaded: bool,
    /// Says that it expects this wait, whatever its commits take.
    pub claimed_ms: Option<u64>,
    /// Reports this position, whatever the log's is.
    pub stuck_at: Option<u64>,
    /// Refuses every call with this.
    pub refusal: Option<api::Error>,
    /// Refuses calls as busy while it holds this many.
    pub room: Option<usize>,
    /// Gives credit for that room, in calls of this many bytes.
    pub credited_call_bytes: Option<usize>,
    /// Refuses calls that are marked as backlog while it holds this many of those.
    pub backlog_room: Option<usize>,
    /// Refuses the calls that are marked as backlog.
    pub refuses_backlog: bool,
    /// Heartbeats as usual but never answers.
    pub loses_calls: bool,
    /// Answers in a way that the client cannot read.
    pub garbles: bool,
    pub calls_received: usize,
    pub backlog_received: usize,
    pub probes_received: usize,
    /// What waits for the uplink, and how many of its bytes have crossed.
    unsent: VecDeque<(PipelineRequest, usize)>,
    inbound: VecDeque<(u64, PipelineRequest)>,
    outbound: VecDeque<(u64, PipelineResponse)>,
    open: VecDeque<(u64, api::Call)>,
    received: u64,
    sent_at: u64,
    reconnect_at: Option<u64>,
}

/// A random generator of our own, since a library may change its sequence and with it the recordings.
pub struct Draws(pub u64);

impl Draws {
    pub fn below(&mut self, limit: u64) -> u64 {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (self.0 >> 33) % limit
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize]
    }
}

pub struct World {
    pub now: u64,
    pub replicas: Vec<Replica>,
    pub router: Recorder,
    /// The sequence numbers of the appends written, in order.
    pub log: Vec<u64>,
    /// The wait of each answered call.
    pub waits: BTreeMap<CallId, u64>,
    pub failures: Vec<Failure>,
    pub ordered: bool,
    /// The calls are gets, and not appends.
    pub reads: bool,
    pub value_bytes: usize,
    pub patience_ms: Option<u64>,
    pub origin: Origin,
    /// The rate of the client's uplink, which its busy connections share equally.
    pub uplink_bytes_per_ms: Option<usize>,
    made_at: Vec<u64>,
}

impl World {
    pub fn new(round_trips_ms: &[u64], commit_ms: u64) -> Self {
        let replica = |round_trip| Replica {
            one_way_ms: round_trip / 2,
            commit_ms,
            reconnect_at: Some(round_trip),
            ..Replica::default()
        };
        let mut world = Self {
            now: 0,
            replicas: round_trips_ms.iter().copied().map(replica).collect(),
            router: Recorder::new(round_trips_ms.len()),
            log: Vec::new(),
            waits: BTreeMap::new(),
            failures: Vec::new(),
            ordered: false,
            reads: false,
            value_bytes: 0,
            patience_ms: None,
            origin: Origin::Own,
            uplink_bytes_per_ms: None,
            made_at: Vec::new(),
        };
        world.run(1_000, 0);
        world
    }

    /// Lets time pass, with a call every `gap_ms` unless that is 0. Returns the calls made.
    pub fn run(&mut self, for_ms: u64, gap_ms: u64) -> std::ops::Range<CallId> {
        let first = self.made_at.len() as u64;
        for elapsed in 0..for_ms {
            self.now += 1;
            let mut woken = gap_ms > 0 && elapsed % gap_ms == 0;
            if woken {
                self.call();
            }
            woken |= self.upload();
            for replica in 0..self.replicas.len() {
                self.serve(replica);
                woken |= self.deliver(replica);
            }
            if woken || self.router.next_tick() <= self.time() {
                self.tick();
            }
        }
        first..self.made_at.len() as u64
    }

    pub fn worst_wait(&self, calls: std::ops::Range<CallId>) -> u64 {
        calls.map(|call| self.waits.get(&call).copied().unwrap_or(u64::MAX)).max().expect("some calls")
    }

    pub fn copies(&self) -> usize {
        self.replicas.iter().map(|replica| replica.calls_received).sum::<usize>() - self.made_at.len()
    }

    pub fn disconnect(&mut self, index: usize, for_ms: u64) {
        let replica = &mut self.replicas[index];
        replica.unsent.clear();
        replica.inbound.clear();
        replica.outbound.clear();
        replica.open.clear();
        replica.received = 0;
        replica.reconnect_at = Some(self.now + for_ms + 2 * replica.one_way_ms);
        self.router.handle_disconnected(self.time(), index);
    }

    pub fn doubt(&mut self) {
        self.router.handle_doubt(self.time());
        self.tick();
    }

    fn time(&self) -> Duration {
        Duration::from_millis(self.now)
    }

    fn call(&mut self) {
        let id = self.made_at.len() as u64;
        self.made_at.push(self.now);
        let request = Request::Append(AppendRequest {
            id: Some(RequestId { client: 1, born: 0, sequence: id + 1 }),
            after: if self.ordered { id } else { 0 },
            writes: vec![Write { value: vec![0; self.value_bytes].into(), ..Write::default() }],
            ..AppendRequest::default()
        });
        let request = if self.reads { Request::Get(api::GetRequest::default()) } else { request };
        // The router is given IDs from 1, as the Go and Python ones make them.
        let follows = (id > 0 && self.ordered && self.origin == Origin::Own).then_some(id);
        let give_up_at = self.patience_ms.map(|patience| Duration::from_millis(self.now + patience));
        let order = Order {
            request,
            pinned: None,
            follows,
            give_up_at,
            origin: self.origin,
            forwarded_keys: Vec::new(),
        };
        self.router.handle_order(self.time(), id + 1, order);
    }

    pub fn tick(&mut self) {
        self.router.tick(self.time());
        while let Some(output) = self.router.poll_output() {
            match output {
                Output::Send { replica, message } if self.uplink_bytes_per_ms.is_some() => {
                    self.replicas[replica].unsent.push_back((message, 0));
                }
                Output::Send { replica, message } => {
                    let replica = &mut self.replicas[replica];
                    replica.inbound.push_back((self.now + replica.one_way_ms, message));
                }
                Output::HangUp { replica } => self.disconnect(replica, 0),
                Output::Finished { call, result: Ok(_) } => {
                    let call = call - 1;
                    let wait = self.now - self.made_at[call as usize];
                    assert!(self.waits.insert(call, wait).is_none(), "call {call} finished twice");
                }
                Output::Finished { result: Err(failure), .. } => self.failures.push(failure),
            }
        }
    }

    /// Runs the uplink for a millisecond. Returns whether a replica has said that a large message is arriving.
    fn upload(&mut self) -> bool {
        let Some(bytes) = self.uplink_bytes_per_ms else { return false };
        let busy = self.replicas.iter().filter(|replica| !replica.unsent.is_empty()).count();
        let (now, time, mut has_said) = (self.now, self.time(), false);
        for (index, replica) in self.replicas.iter_mut().enumerate() {
            let Some((message, crossed)) = replica.unsent.pop_front() else { continue };
            let (length, crossed) = (message.encoded_len(), crossed + bytes / busy);
            if crossed >= length {
                replica.inbound.push_back((now + replica.one_way_ms, message));
                continue;
            }
            replica.unsent.push_front((message, crossed));
            if length > UNFRAGMENTED_BYTES_MAX && now % PIPELINE_HEARTBEAT_INTERVAL.as_millis() as u64 == 0 {
                self.router.handle_fragment(time, index);
                has_said = true;
            }
        }
        has_said
    }

    fn serve(&mut self, index: usize) {
        let (now, position) = (self.now, self.log.len() as u64);
        let replica = &mut self.replicas[index];
        if replica.paused {
            return;
        }
        let (mut answers, mut probed) = (Vec::new(), false);
        while let Some((_, message)) = replica.inbound.pop_front_if(|(at, _)| !replica.deaf && *at <= now) {
            replica.received += 1;
            replica.calls_received += message.calls.len();
            replica.backlog_received += message.calls.iter().filter(|call| call.backlog).count();
            replica.probes_received += usize::from(message.calls.is_empty());
            probed |= message.calls.is_empty();
            for call in message.calls {
                let backlog = replica.open.iter().filter(|(_, call)| call.backlog);
                let full = replica.room.is_some_and(|room| replica.open.len() >= room)
                    || replica.refuses_backlog && call.backlog
                    || call.backlog && replica.backlog_room.is_some_and(|room| backlog.count() >= room);
                match replica.refusal.clone().or_else(|| super::busy(100).filter(|_| full)) {
                    Some(error) => {
                        answers.push(Answer { tag: call.tag, response: Some(Response::Error(error)) })
                    }
                    None => replica.open.push_back((now, call)),
                }
            }
        }
        let commits = !replica.stranded && !replica.loses_calls;
        while let Some((_, call)) =
            replica.open.pop_front_if(|(at, _)| commits && *at + replica.commit_ms <= now)
        {
            let (tag, response) = (call.tag, apply(&mut self.log, call));
            answers.push(Answer { tag, response: (!replica.garbles).then_some(response) });
        }
        let heartbeat_due = !replica.open.is_empty()
            && now >= replica.sent_at + PIPELINE_HEARTBEAT_INTERVAL.as_millis() as u64;
        if probed || heartbeat_due || !answers.is_empty() {
            replica.sent_at = now;
            let response =
                PipelineResponse { answers, pulse: Some(replica.heartbeat(position)), ..Default::default() };
            replica.outbound.push_back((now + replica.one_way_ms, response));
        }
    }

    fn deliver(&mut self, index: usize) -> bool {
        let (now, time) = (self.now, self.time());
        let replica = &mut self.replicas[index];
        if self.router.is_resting(index) {
            // The handshakes of TCP and TLS, and the opening of the pipeline.
            replica.reconnect_at = Some(now + 1 + 6 * replica.one_way_ms);
        }
        let mut delivered = replica.reconnect_at.take_if(|at| *at <= now && !replica.paused).is_some();
        if delivered {
            let round_trip = Duration::from_millis(2 * replica.one_way_ms);
            self.router.handle_connected(time, index, round_trip, &replica.heartbeat(self.log.len() as u64));
        }
        while let Some((_, response)) = replica.outbound.pop_front_if(|(at, _)| *at <= now) {
            self.router.handle_response(time, index, response);
            delivered = true;
        }
        delivered
    }
}

impl Replica {
    fn heartbeat(&self, position: u64) -> Pulse {
        Pulse {
            cluster: 1,
            position: self.stuck_at.unwrap_or(position),
            serving: !self.stranded,
            expected_wait_us: self.claimed_ms.unwrap_or(self.commit_ms) as u32 * 1_000,
            received: self.received,
            overloaded: self.overloaded,
            only_forwards: false,
            behind_at: None,
            credit_bytes: (self.room.zip(self.credited_call_bytes))
                .map(|(room, bytes)| (room.saturating_sub(self.open.len()) * bytes) as u32),
        }
    }
}

fn apply(log: &mut Vec<u64>, call: api::Call) -> Response {
    let Some(Request::Append(AppendRequest { id: Some(id), after, .. })) = call.request else {
        return Response::Get(api::GetResponse::default());
    };
    let position = |log: &[u64], sequence| log.iter().rposition(|&written| written == sequence);
    if after != 0 && position(log, after).is_none() {
        return Response::Error(api::Error::new(Code::OutOfOrder, ""));
    }
    let index = position(log, id.sequence).unwrap_or_else(|| {
        log.push(id.sequence);
        log.len() - 1
    });
    Response::Append(AppendResponse { position: index as u64 + 1, ..Default::default() })
}
