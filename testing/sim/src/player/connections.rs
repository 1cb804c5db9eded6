//! The connections between clients and replicas.
//!
//! As in the real client, one TCP connection to each replica carries the client's pipeline and its subscription,
//! so a heartbeat waits behind whatever was written before it. Between sites it has a shortcut over UDP. A connection within a site is a pair of plain queues.
//! A heavy subscription also has connections over QUIC, which last no longer than the one over TCP to the same replica.

use std::collections::VecDeque;

use quorumline_lab::scenario::Site;
use quorumline_network::Time;
use quorumline_network::shortcut::Channel;
use quorumline_network::tcp::{End, Status};

use super::frame::Frame;
use super::quic::Stream;

/// Connections are numbered in the order in which they are made.
pub type ConnectionNumber = u32;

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

pub enum Pipe {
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
    pub all: Vec<Option<(Ends, Pipe)>>,
    pub ports: Vec<PortState>,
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
            Some(Pipe::Remote(channel)) => channel.connection.tcp.status(end),
            Some(Pipe::Local { is_closed: false, .. } | Pipe::Quic { is_closed: false, .. }) => Status::Open,
            _ => Status::Reset,
        }
    }

    /// Whether the socket would take more bytes now.
    pub fn has_room(&self, number: ConnectionNumber, from: End) -> bool {
        match self.pipe(number) {
            Some(Pipe::Remote(channel)) => channel.connection.has_room(from),
            Some(Pipe::Quic { streams, .. }) => streams[from.other() as usize].has_room(),
            _ => true,
        }
    }

    pub fn is_quic(&self, number: ConnectionNumber) -> bool {
        matches!(self.pipe(number), Some(Pipe::Quic { .. }))
    }

    pub fn next_wake(&self, number: ConnectionNumber) -> Option<Time> {
        match self.pipe(number)? {
            Pipe::Remote(channel) => channel.connection.next_wake(),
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

    pub fn pipe_mut(&mut self, number: ConnectionNumber) -> Option<&mut Pipe> {
        self.all[number as usize].as_mut().map(|connection| &mut connection.1)
    }
}
