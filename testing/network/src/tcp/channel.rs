//! Messages over a connection.

use std::collections::VecDeque;

use super::{Connection, End, Statistics, Status};
use crate::{Carrier, Kind, Site, Time};

/// A [`Connection`] that carries messages of any type, each with a size. A message is received when its last
/// byte has arrived in order, so one lost segment holds up all the messages behind it.
///
/// It is driven as a [`Connection`] is, and the methods of the same names mean the same.
#[derive(Debug)]
pub struct Channel<M> {
    connection: Connection,
    /// By the [`End`] that will receive them: each message, and how many of its bytes have not been read.
    messages: [VecDeque<(M, usize)>; 2],
}

impl<M> Channel<M> {
    pub fn connect(
        now: Time,
        client: Site,
        server: Site,
        kind: Kind,
        links: &mut impl Carrier,
    ) -> Channel<M> {
        Channel {
            connection: Connection::connect(now, client, server, kind, links),
            messages: Default::default(),
        }
    }

    /// Sends a message that takes `bytes` of the stream, and at least one. It is the caller's job to bound
    /// what waits here, by [`Channel::room`] or by a limit on open calls.
    pub fn send(&mut self, now: Time, from: End, message: M, bytes: usize, links: &mut impl Carrier) {
        self.messages[from.other() as usize].push_back((message, bytes.max(1)));
        self.connection.write(now, from, bytes.max(1), links);
    }

    /// The next whole message. While an end does not call this, its receive window fills.
    pub fn receive(&mut self, now: Time, at: End, links: &mut impl Carrier) -> Option<M> {
        let messages = &mut self.messages[at as usize];
        let (_, unread) = messages.front_mut()?;
        let bytes = self.connection.readable(at).min(*unread);
        if bytes > 0 {
            *unread -= bytes;
            self.connection.read(now, at, bytes, links);
        }
        messages.pop_front_if(|(_, unread)| *unread == 0).map(|(message, _)| message)
    }

    pub fn room(&self, from: End) -> usize {
        self.connection.room(from)
    }

    pub fn status(&self, end: End) -> Status {
        self.connection.status(end)
    }

    pub fn statistics(&self, from: End) -> Statistics {
        self.connection.statistics(from)
    }

    pub fn abort(&mut self, now: Time, end: End, links: &mut impl Carrier) {
        self.connection.abort(now, end, links);
    }

    pub fn set_power(&mut self, now: Time, end: End, on: bool, links: &mut impl Carrier) {
        self.connection.set_power(now, end, on, links);
    }

    pub fn next_wake(&self) -> Option<Time> {
        self.connection.next_wake()
    }

    pub fn advance(&mut self, now: Time, links: &mut impl Carrier) {
        self.connection.advance(now, links);
    }
}
