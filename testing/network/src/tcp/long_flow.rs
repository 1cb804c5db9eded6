//! Someone else's bulk transfer, which competes for a link.

use std::ops::Range;

use super::{Connection, End, SEGMENT_BYTES_MAX};
use crate::{Carrier, Kind, Site, Time};

/// A sender that always has more to send during a period, and a receiver that reads all of it at once. If the
/// connection times out, it connects again. It is driven as a [`Connection`] is.
#[derive(Debug)]
pub struct LongFlow {
    from: Site,
    to: Site,
    period: Range<Time>,
    connection: Option<Connection>,
    is_over: bool,
    delivered_bytes: u64,
}

impl LongFlow {
    /// The kind of traffic under which the links count it.
    pub const KIND: Kind = "competing flow";

    pub fn new(from: Site, to: Site, period: Range<Time>) -> LongFlow {
        LongFlow { from, to, period, connection: None, is_over: false, delivered_bytes: 0 }
    }

    /// The bytes that have reached the receiver in order, without headers.
    pub fn delivered_bytes(&self) -> u64 {
        self.delivered_bytes
    }

    /// `None` once the period is over.
    pub fn next_wake(&self) -> Option<Time> {
        let wake = match &self.connection {
            Some(connection) => connection.next_wake().unwrap_or(Time::MAX).min(self.period.end),
            None => self.period.start,
        };
        (!self.is_over).then_some(wake)
    }

    pub fn advance(&mut self, now: Time, links: &mut impl Carrier) {
        while let Some(at) = self.next_wake().filter(|at| *at <= now) {
            self.is_over = at >= self.period.end;
            let connect = |links| Connection::connect(at, self.from, self.to, LongFlow::KIND, links);
            let connection = match &mut self.connection {
                Some(connection) => connection,
                none => none.insert(connect(&mut *links)),
            };
            connection.advance(at, links);
            let bytes = connection.readable(End::Server);
            connection.read(at, End::Server, bytes, links);
            self.delivered_bytes += bytes as u64;
            if End::BOTH.iter().any(|&end| connection.status(end).has_ended()) {
                (self.connection, self.period.start) = (None, at);
            } else {
                let bytes = connection.room(End::Client).next_multiple_of(SEGMENT_BYTES_MAX);
                connection.write(at, End::Client, bytes, links);
            }
        }
    }
}
