//! The connections between clients and replicas.
//!
//! As in the real client, one TCP connection to each replica carries the client's pipeline and its subscription,
//! so a heartbeat waits behind whatever was written before it. A connection within a site is a pair of plain queues.
//! A heavy subscription also has connections over QUIC, which last no longer than the one over TCP to the same replica.

use std::collections::VecDeque;

use prost::Message;
use quorumline_api::{Error, PipelineRequest, PipelineResponse, SubscribeRequest, SubscribeResponse};
use quorumline_lab::scenario::Site;
use quorumline_network::tcp::{Channel, End, Status};
use quorumline_network::{Kind, Time};

use super::agenda::Actor;
use super::env::Env;
use super::quic::Stream;

/// The header of an HTTP/2 frame, and the length that gRPC puts before a message.
const FRAMING_BYTES: usize = 9 + 5;
/// About what the HTTP/2 headers of a new stream take.
const HEADERS_BYTES: usize = 120;

/// Connections are numbered in the order in which they are made.
pub type ConnectionNumber = u32;

/// What crosses a connection. Messages are not encoded, and take as many bytes as if they were.
pub enum Frame {
    OpenPipeline,
    Calls {
        request: PipelineRequest,
        sent_at: Time,
    },
    /// With the timing of each answer, which takes no bytes.
    Answers {
        response: PipelineResponse,
        timings: Vec<Timing>,
    },
    Subscribe {
        stream: u64,
        request: SubscribeRequest,
    },
    Ack {
        stream: u64,
    },
    Unsubscribe,
    Entries {
        stream: u64,
        response: Result<SubscribeResponse, Error>,
    },
}

/// When one attempt at a call passed each point on its way.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub replica: Site,
    pub sent_at: Time,
    pub received_at: Time,
    /// When admission let it into the lane. For a read, when it was received.
    pub admitted_at: Time,
    pub answered_at: Time,
}

impl Frame {
    fn bytes(&self) -> usize {
        FRAMING_BYTES
            + match self {
                Frame::OpenPipeline => HEADERS_BYTES,
                Frame::Calls { request, .. } => request.encoded_len(),
                Frame::Answers { response, .. } => response.encoded_len(),
                Frame::Subscribe { request, .. } => HEADERS_BYTES + request.encoded_len(),
                Frame::Ack { .. } | Frame::Unsubscribe => 0,
                Frame::Entries { response, .. } => {
                    response.as_ref().map_or(HEADERS_BYTES, Message::encoded_len)
                }
            }
    }
}

/// What a site's client port does with a packet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PortState {
    /// A process has it open, even if that process is paused.
    Listening,
    /// The machine is up and the process is not, so connections are reset.
    Closed,
    /// The machine has no power, and sends nothing.
    Dark,
}

/// Who is at each end of a connection.
#[derive(Clone, Copy)]
pub struct Ends {
    pub client: usize,
    pub replica: Site,
}

enum Pipe {
    Remote(Box<Channel<Frame>>),
    /// The streams are by the [`End`] that will receive. Nothing tells a client that the server's process has ended.
    Quic {
        streams: Box<[Stream<Frame>; 2]>,
        has_server: bool,
        is_closed: bool,
    },
    /// The queues are by the [`End`] that will receive.
    Local {
        queues: [VecDeque<Frame>; 2],
        is_closed: bool,
    },
}

pub struct Connections {
    /// `None` once both ends are done with it.
    all: Vec<Option<(Ends, Pipe)>>,
    ports: Vec<PortState>,
}

impl Connections {
    pub fn new(sites: usize) -> Connections {
        Connections { all: Vec::new(), ports: vec![PortState::Closed; sites] }
    }

    pub fn ends(&self, number: ConnectionNumber) -> Option<Ends> {
        self.all[number as usize].as_ref().map(|connection| connection.0)
    }

    pub fn status(&self, number: ConnectionNumber, end: End) -> Status {
        match self.pipe(number) {
            Some(Pipe::Remote(channel)) => channel.status(end),
            Some(Pipe::Local { is_closed: false, .. } | Pipe::Quic { is_closed: false, .. }) => Status::Open,
            _ => Status::Reset,
        }
    }

    /// Whether the socket would take more bytes now.
    pub fn has_room(&self, number: ConnectionNumber, from: End) -> bool {
        match self.pipe(number) {
            Some(Pipe::Remote(channel)) => channel.room(from) > 0,
            Some(Pipe::Quic { streams, .. }) => streams[from.other() as usize].has_room(),
            _ => true,
        }
    }

    pub fn is_quic(&self, number: ConnectionNumber) -> bool {
        matches!(self.pipe(number), Some(Pipe::Quic { .. }))
    }

    fn next_wake(&self, number: ConnectionNumber) -> Option<Time> {
        match self.pipe(number)? {
            Pipe::Remote(channel) => channel.next_wake(),
            Pipe::Quic { streams, has_server: true, is_closed: false } => {
                streams.iter().filter_map(Stream::next_wake).min()
            }
            _ => None,
        }
    }

    pub fn channel(&self, number: ConnectionNumber) -> Option<&Channel<Frame>> {
        if let Pipe::Remote(channel) = self.pipe(number)? { Some(channel) } else { None }
    }

    fn pipe(&self, number: ConnectionNumber) -> Option<&Pipe> {
        self.all[number as usize].as_ref().map(|connection| &connection.1)
    }

    fn pipe_mut(&mut self, number: ConnectionNumber) -> Option<&mut Pipe> {
        self.all[number as usize].as_mut().map(|connection| &mut connection.1)
    }
}

impl Env {
    pub fn connect(&mut self, home: Site, ends: Ends, kind: Kind) -> ConnectionNumber {
        let pipe = match home == ends.replica {
            true => Pipe::Local { queues: Default::default(), is_closed: false },
            false => {
                Pipe::Remote(Channel::connect(self.now, home, ends.replica, kind, &mut self.links).into())
            }
        };
        self.add_connection(ends, pipe)
    }

    pub fn connect_quic(&mut self, home: Site, ends: Ends, kind: Kind) -> ConnectionNumber {
        let round_trip = self.round_trip(home, ends.replica);
        let stream = |(from, to)| Stream::new(self.now, from, to, kind, round_trip);
        let streams = Box::new([(ends.replica, home), (home, ends.replica)].map(stream));
        self.add_connection(ends, Pipe::Quic { streams, has_server: true, is_closed: false })
    }

    fn add_connection(&mut self, ends: Ends, pipe: Pipe) -> ConnectionNumber {
        let number = self.connections.all.len() as ConnectionNumber;
        self.connections.all.push(Some((ends, pipe)));
        self.follow_port(number, self.connections.ports[ends.replica]);
        number
    }

    pub fn send(&mut self, number: ConnectionNumber, from: End, frame: Frame) {
        let wake = match self.connections.pipe_mut(number) {
            Some(Pipe::Remote(channel)) => {
                let bytes = frame.bytes();
                channel.send(self.now, from, frame, bytes, &mut self.links);
                channel.next_wake()
            }
            Some(Pipe::Quic { streams, .. }) => {
                let bytes = frame.bytes();
                streams[from.other() as usize].write(frame, bytes);
                Some(self.now)
            }
            Some(Pipe::Local { queues, .. }) => {
                queues[from.other() as usize].push_back(frame);
                Some(self.now)
            }
            None => None,
        };
        self.wake_connection(number, wake);
    }

    pub fn receive(&mut self, number: ConnectionNumber, at: End) -> Option<Frame> {
        match self.connections.pipe_mut(number)? {
            Pipe::Remote(channel) => channel.receive(self.now, at, &mut self.links),
            Pipe::Quic { streams, .. } => streams[at as usize].read(),
            Pipe::Local { queues, .. } => queues[at as usize].pop_front(),
        }
    }

    pub fn close(&mut self, number: ConnectionNumber, end: End) {
        match self.connections.pipe_mut(number) {
            Some(Pipe::Remote(channel)) => channel.abort(self.now, end, &mut self.links),
            Some(Pipe::Quic { has_server, .. }) if end == End::Server => *has_server = false,
            Some(Pipe::Local { is_closed, .. } | Pipe::Quic { is_closed, .. }) => *is_closed = true,
            None => {}
        }
        self.wake_connection(number, Some(self.now));
    }

    /// Plays the packets and timers that are due.
    pub fn advance_connection(&mut self, number: ConnectionNumber) {
        match self.connections.pipe_mut(number) {
            Some(Pipe::Remote(channel)) => channel.advance(self.now, &mut self.links),
            Some(Pipe::Quic { streams, has_server: true, is_closed: false }) => {
                streams.iter_mut().for_each(|stream| stream.advance(self.now, &mut self.links))
            }
            _ => {}
        }
    }

    /// Sets the connection's alarm. If the client has left it and nothing more can happen on it, it is
    /// forgotten instead, and the result is false.
    pub fn keep_connection(&mut self, number: ConnectionNumber) -> bool {
        let wake = self.connections.next_wake(number);
        if wake.is_none() && self.connections.status(number, End::Client).has_ended() {
            self.connections.all[number as usize] = None;
            return false;
        }
        self.wake_connection(number, wake);
        true
    }

    pub fn wake_connection(&mut self, number: ConnectionNumber, at: Option<Time>) {
        at.inspect(|&at| self.agenda.wake(Actor::Connection(number), at.max(self.now)));
    }

    /// Changes what a site's port does. Every connection to it is looked at again, even if nothing changes.
    pub fn set_port(&mut self, site: Site, state: PortState) {
        self.connections.ports[site] = state;
        for number in 0..self.connections.all.len() as ConnectionNumber {
            if self.connections.ends(number).is_some_and(|ends| ends.replica == site) {
                self.follow_port(number, state);
            }
        }
    }

    fn follow_port(&mut self, number: ConnectionNumber, state: PortState) {
        if let Some(Pipe::Remote(channel)) = self.connections.pipe_mut(number) {
            channel.set_power(self.now, End::Server, state != PortState::Dark, &mut self.links);
        }
        if state == PortState::Closed || state == PortState::Dark && self.connections.is_quic(number) {
            self.close(number, End::Server);
        }
        self.wake_connection(number, Some(self.now));
    }
}
