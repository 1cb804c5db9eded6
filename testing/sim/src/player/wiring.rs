//! Opens, drives and closes the [connections](super::connections) on the simulated network.

use quorumline_lab::scenario::Site;
use quorumline_network::shortcut::{Channel, Connection};
use quorumline_network::tcp::End;
use quorumline_network::{Kind, Time};

use super::agenda::Actor;
use super::connections::{ConnectionNumber, Ends, Pipe, PortState};
use super::env::Env;
use super::frame::Frame;
use super::quic::Stream;
use crate::memory::Uncounted;

impl Env {
    pub fn connect(&mut self, home: Site, ends: Ends, kind: Kind) -> ConnectionNumber {
        let pipe = match home == ends.replica {
            true => Pipe::Local { queues: Default::default(), is_closed: false },
            false => {
                let connection = Connection::connect(self.now, home, ends.replica, kind, &mut self.links);
                Pipe::Remote(Channel::new(connection).into())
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

    /// The client has had the first response, which carries the token.
    pub fn open_shortcut(&mut self, number: ConnectionNumber) {
        if let Some(Pipe::Remote(channel)) = self.connections.pipe_mut(number) {
            channel.connection.open();
        }
    }

    pub fn send(&mut self, number: ConnectionNumber, from: End, frame: Frame) {
        let _kernel = Uncounted::begin();
        self.count_message(number, from, &frame);
        let wake = match self.connections.pipe_mut(number) {
            Some(Pipe::Remote(channel)) => {
                let bytes = frame.bytes();
                if matches!(&frame, Frame::Calls { request, .. } if !request.calls.is_empty()) {
                    channel.connection.shortcut_mut(from).hurry(self.now);
                }
                channel.send(self.now, from, frame, bytes, &mut self.links);
                channel.connection.next_wake()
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
        let _kernel = Uncounted::begin();
        let frame = match self.connections.pipe_mut(number)? {
            Pipe::Remote(channel) => channel.receive(self.now, at, &mut self.links),
            Pipe::Quic { streams, .. } => streams[at as usize].read(),
            Pipe::Local { queues, .. } => queues[at as usize].pop_front(),
        };
        frame.inspect(|frame| self.count_message(number, at, frame))
    }

    fn count_message(&mut self, number: ConnectionNumber, at: End, frame: &Frame) {
        if let (End::Server, Some(Ends { replica, .. })) = (at, self.connections.ends(number)) {
            self.work[replica].client_messages += 1;
            if let Frame::Calls { request, .. } = frame {
                self.work[replica].calls += request.calls.len() as u64;
            }
        }
    }

    pub fn close(&mut self, number: ConnectionNumber, end: End) {
        match self.connections.pipe_mut(number) {
            Some(Pipe::Remote(channel)) => channel.connection.tcp.abort(self.now, end, &mut self.links),
            Some(Pipe::Quic { has_server, .. }) if end == End::Server => *has_server = false,
            Some(Pipe::Local { is_closed, .. } | Pipe::Quic { is_closed, .. }) => *is_closed = true,
            None => {}
        }
        self.wake_connection(number, Some(self.now));
    }

    /// Plays the packets and timers that are due.
    pub fn advance_connection(&mut self, number: ConnectionNumber) {
        match self.connections.pipe_mut(number) {
            Some(Pipe::Remote(channel)) => channel.connection.advance(self.now, &mut self.links),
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
            channel.connection.tcp.set_power(
                self.now,
                End::Server,
                state != PortState::Dark,
                &mut self.links,
            );
        }
        if state == PortState::Closed || state == PortState::Dark && self.connections.is_quic(number) {
            self.close(number, End::Server);
        }
        self.wake_connection(number, Some(self.now));
    }
}
