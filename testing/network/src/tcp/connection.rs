//! Both ends of a connection, and the packets between them.

use super::endpoint::{Endpoint, Packet};
use super::{End, Statistics, Status, earlier};
use crate::{Carrier, Inbound, Kind, Site, Time};

/// A TCP connection that moves counts of bytes in both directions.
///
/// After any call that changes it, ask [`Connection::next_wake`] and call [`Connection::advance`] at that time.
/// Earlier calls are harmless. After a late call, events are replayed at the times at which they were due, so
/// a caller that is late does not cause timeouts.
#[derive(Debug)]
pub struct Connection {
    kind: Kind,
    /// By [`End`].
    sides: [Side; 2],
    /// The time of the latest event, which never goes backward.
    clock: Time,
}

/// One end, and the packets that are on their way to it.
#[derive(Debug)]
struct Side {
    site: Site,
    endpoint: Endpoint,
    packets: Inbound<Packet>,
    /// Bare acknowledgements that report no gap. Most change nothing that the caller could see, so they
    /// are kept apart, and need no wake-up of their own, unless they must enter a downlink on time.
    routine: Inbound<Packet>,
}

impl Side {
    fn next_event(&self, counts_routine: bool) -> Option<Time> {
        let routine = self.routine.next_wake().filter(|_| counts_routine);
        earlier(earlier(self.packets.next_wake(), routine), self.endpoint.next_timer())
    }
}

impl Connection {
    /// Sends the SYN. The links count all of the connection's packets under `kind`.
    pub fn connect(
        now: Time,
        client: Site,
        server: Site,
        kind: Kind,
        links: &mut impl Carrier,
    ) -> Connection {
        let side = |site, endpoint| Side {
            site,
            endpoint,
            packets: Inbound::default(),
            routine: Inbound::default(),
        };
        let sides = [side(client, Endpoint::client(now)), side(server, Endpoint::server())];
        let mut connection = Connection { kind, sides, clock: now };
        connection.transmit(End::Client, links);
        connection
    }

    pub fn status(&self, end: End) -> Status {
        self.endpoint(end).status()
    }

    pub fn statistics(&self, from: End) -> Statistics {
        self.endpoint(from).sender.statistics()
    }

    /// The free bytes in the send buffer. A writer that respects it feels the back-pressure of a real socket.
    pub fn room(&self, from: End) -> usize {
        self.endpoint(from).sender.room()
    }

    /// Appends `bytes` to the stream, even before the handshake has ended. Whatever exceeds
    /// [`Connection::room`] waits its turn, as it would in the buffers of a writer that blocks.
    pub fn write(&mut self, now: Time, from: End, bytes: usize, links: &mut impl Carrier) {
        self.act(now, from, links, |endpoint, _| endpoint.sender.write(bytes));
    }

    /// The bytes that have arrived in order and have not been read.
    pub fn readable(&self, at: End) -> usize {
        self.endpoint(at).receiver.readable()
    }

    /// Consumes `bytes` of those that are readable, which reopens the receive window.
    pub fn read(&mut self, now: Time, at: End, bytes: usize, links: &mut impl Carrier) {
        self.act(now, at, links, |endpoint, now| endpoint.receiver.read(now, bytes));
    }

    /// The socket at `end` is gone: its process died or dropped it, or nothing listens there. That end sends
    /// a reset, and another for each packet that still comes.
    pub fn abort(&mut self, now: Time, end: End, links: &mut impl Carrier) {
        self.act(now, end, links, |endpoint, _| endpoint.abort());
    }

    /// A machine without power forgets its connections and sends nothing. Once it is back it answers their
    /// packets with a reset, and accepts a SYN that is still being retried.
    pub fn set_power(&mut self, now: Time, end: End, on: bool, links: &mut impl Carrier) {
        self.act(now, end, links, |endpoint, _| endpoint.set_power(on));
    }

    /// When something next happens that the caller or the links could notice.
    pub fn next_wake(&self) -> Option<Time> {
        let [client, server] =
            self.sides.each_ref().map(|side| side.next_event(side.endpoint.waits_for_acknowledgements()));
        earlier(client, server)
    }

    /// Plays every arrival and every timer that is due by `now`.
    pub fn advance(&mut self, now: Time, links: &mut impl Carrier) {
        while let Some((at, end)) = self.next_event().filter(|(at, _)| *at <= now) {
            self.clock = self.clock.max(at);
            let [client, server] = &mut self.sides;
            let (side, peer) = if end == End::Client { (client, server) } else { (server, client) };
            let (from, to) = (peer.site, side.site);
            let mut land = |at, bytes| links.land(at, from, to, self.kind, bytes);
            let routine = side.routine.pop_due(at, &mut land);
            if let Some((_, packet)) = routine.or_else(|| side.packets.pop_due(at, land)) {
                side.endpoint.receive(self.clock, packet, &mut peer.endpoint.receiver);
            }
            self.transmit(end, links);
        }
    }

    fn next_event(&self) -> Option<(Time, End)> {
        End::BOTH.into_iter().filter_map(|end| Some((self.sides[end as usize].next_event(true)?, end))).min()
    }

    fn endpoint(&self, end: End) -> &Endpoint {
        &self.sides[end as usize].endpoint
    }

    /// Brings the connection up to `now`, changes one end, and sends whatever follows from the change.
    fn act(
        &mut self,
        now: Time,
        end: End,
        links: &mut impl Carrier,
        change: impl FnOnce(&mut Endpoint, Time),
    ) {
        self.advance(now, links);
        self.clock = self.clock.max(now);
        change(&mut self.sides[end as usize].endpoint, self.clock);
        self.transmit(end, links);
    }

    fn transmit(&mut self, from: End, links: &mut impl Carrier) {
        let [client, server] = &mut self.sides;
        let (side, peer) = if from == End::Client { (client, server) } else { (server, client) };
        while let Some(packet) = side.endpoint.transmit(self.clock) {
            let Ok(arrival) = links.send(self.clock, side.site, peer.site, self.kind, packet.bytes()) else {
                continue;
            };
            match packet {
                Packet::Ack(acknowledgement) if !acknowledgement.reports_gap && !links.has_downlinks() => {
                    peer.routine.push(arrival, packet.bytes(), packet)
                }
                _ => peer.packets.push(arrival, packet.bytes(), packet),
            }
        }
    }
}
