//! Relays TCP through the model of a connection, whose segments share the links with every other packet.
//!
//! Loopback delivers the real bytes to the relay at once. The relay holds them until the model says that they
//! have arrived, so they suffer the handshake, slow start, loss, retransmission and back-off.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, BytesMut};
use futures::future::OptionFuture;
use quorumline_network::Time;
use quorumline_network::tcp::{Connection, End, Status};
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::{TcpListener, TcpStream};

use super::Wires;
use super::traffic::Traffic;
use crate::limits::{BURST_BYTES_MAX, RELAY_WAKE_INTERVAL_MIN};
use crate::scenario::Site;
use crate::timer::Timer;

/// The way that the connections of one relay take.
#[derive(Clone)]
pub struct Route {
    pub wires: Arc<Wires>,
    pub from: Site,
    pub to: Site,
    pub destination: SocketAddr,
    pub traffic: Traffic,
}

impl Route {
    /// Relays every connection that comes to `listener`, until the network stops.
    pub fn serve(self, listener: TcpListener) {
        tokio::spawn(self.wires.stopped.clone().run_until_cancelled_owned(async move {
            loop {
                match listener.accept().await {
                    Ok((caller, _)) => self.clone().relay(caller),
                    Err(_) => {
                        self.wires.lock(self.from, self.to).tally.overrun += 1;
                        tokio::time::sleep(Duration::from_millis(10)).await;
                    }
                }
            }
        }));
    }

    /// Relays one connection, until it ends or the network stops.
    pub fn relay(self, caller: TcpStream) {
        let (stopped, thread) = (self.wires.stopped.clone(), self.wires.relay_thread().clone());
        let moved = caller.into_std().and_then(|caller| {
            let _its_events_go_there = thread.enter();
            TcpStream::from_std(caller)
        });
        let Ok(caller) = moved else { return self.wires.lock(self.from, self.to).tally.overrun += 1 };
        let model =
            Connection::connect(self.wires.now(), self.from, self.to, self.traffic.kind(), &mut &*self.wires);
        let mut relay = Relay { route: self, model, sides: Default::default(), has_dialled: false };
        relay.sides[End::Client as usize].attach(caller);
        thread.spawn(stopped.run_until_cancelled_owned(relay.run()));
    }

    fn site(&self, end: End) -> Site {
        if end == End::Client { self.from } else { self.to }
    }
}

struct Relay {
    route: Route,
    model: Connection,
    /// By [`End`].
    sides: [Side; 2],
    has_dialled: bool,
}

/// The real socket that leads to the process at one end.
#[derive(Default)]
struct Side {
    socket: Option<TcpStream>,
    /// What the other process has sent and this one has not been given. The model's buffers bound it.
    inbound: BytesMut,
    /// The process has closed its half. As in TCP, the end of the stream travels as one more byte.
    has_sent_end: bool,
    has_received_end: bool,
}

impl Side {
    fn attach(&mut self, socket: TcpStream) {
        // This fails only if the peer has gone, which the first read will show.
        let _ = socket.set_nodelay(true);
        self.socket = Some(socket);
    }
}

impl Relay {
    async fn run(mut self) {
        let wires = self.route.wires.clone();
        let (mut timer, mut powered) =
            (Timer::at_most_every(RELAY_WAKE_INTERVAL_MIN), wires.powered.subscribe());
        powered.mark_changed();
        while !self.is_over() {
            let due = self.model.next_wake();
            tokio::select! {
                biased;
                _ = powered.changed() => self.set_power(&powered.borrow_and_update().clone()),
                () = wires.wait(&mut timer, due) => {}
                Some(()) = self.ready(End::Client) => {}
                Some(()) = self.ready(End::Server) => {}
            }
            let now = wires.now();
            if let Some(late) = due.and_then(|due| now.checked_sub(due)) {
                wires.lock(self.route.from, self.route.to).tally.lateness.record(late);
            }
            self.model.advance(now, &mut &*wires);
            self.dial().await;
            for end in End::BOTH {
                self.take_from(now, end);
                self.give_to(now, end).await;
            }
            // A busy connection must not keep its thread from the other tasks.
            tokio::task::consume_budget().await;
        }
    }

    fn is_over(&self) -> bool {
        let is_closed = |side: &Side| side.socket.is_none() || (side.has_sent_end && side.has_received_end);
        self.sides.iter().all(is_closed)
    }

    fn set_power(&mut self, powered: &[bool]) {
        let Route { wires, traffic, .. } = &self.route;
        for end in End::BOTH.into_iter().filter(|&end| traffic.is_replica(end)) {
            self.model.set_power(wires.now(), end, powered[self.route.site(end)], &mut &**wires);
        }
    }

    /// Waits until the socket at `end` has bytes that the model has room for, or takes bytes that have arrived.
    fn ready(&self, end: End) -> OptionFuture<impl Future<Output = ()>> {
        let side = &self.sides[end as usize];
        let reading = (!side.has_sent_end && self.model.room(end) > 0).then_some(Interest::READABLE);
        let writing = (self.model.readable(end) > 0).then_some(Interest::WRITABLE);
        let interest = reading.into_iter().chain(writing).reduce(Interest::add);
        let ready = async |(socket, interest): (&TcpStream, _)| _ = socket.ready(interest).await;
        side.socket.as_ref().zip(interest).map(ready).into()
    }

    /// Connects to the real server once the model's SYN has reached it.
    async fn dial(&mut self) {
        if !self.has_dialled && self.model.status(End::Server) == Status::Open {
            self.has_dialled = true;
            match TcpStream::connect(self.route.destination).await {
                Ok(callee) => self.sides[End::Server as usize].attach(callee),
                Err(_) => self.abort(self.route.wires.now(), End::Server),
            }
        }
    }

    /// Moves bytes from the process at `end` into the model.
    fn take_from(&mut self, now: Time, end: End) {
        let [side, peer] =
            self.sides.get_disjoint_mut([end as usize, end.other() as usize]).expect("two ends");
        let room = self.model.room(end).min(BURST_BYTES_MAX);
        let Some(socket) = side.socket.as_ref().filter(|_| !side.has_sent_end && room > 0) else { return };
        let links = &mut &*self.route.wires;
        peer.inbound.reserve(room.min(2 * peer.inbound.len() + 4096));
        match socket.try_read_buf(&mut (&mut peer.inbound).limit(room)) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(_) => self.abort(now, end),
            // In life its `connect` would not have returned yet, so it would have sent nothing.
            Ok(0) if self.model.status(end) == Status::Connecting => self.abort(now, end),
            Ok(0) => {
                side.has_sent_end = true;
                self.model.write(now, end, 1, links);
            }
            Ok(bytes) => self.model.write(now, end, bytes, links),
        }
    }

    /// Moves the bytes that have arrived in the model to the process at `end`, and then their end or a reset.
    async fn give_to(&mut self, now: Time, end: End) {
        let side = &mut self.sides[end as usize];
        let Some(socket) = &mut side.socket else { return };
        let arrived = self.model.readable(end);
        let written = match &side.inbound[..arrived.min(side.inbound.len())] {
            [] if arrived == 0 => Ok(0),
            [] => {
                side.has_received_end = true;
                socket.shutdown().await.map(|()| 1)
            }
            bytes => socket.try_write(bytes).inspect(|&written| side.inbound.advance(written)),
        };
        match written {
            Ok(0) => {}
            Ok(bytes) => self.model.read(now, end, bytes, &mut &*self.route.wires),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(_) => self.abort(now, end),
        }
        if self.model.status(end).has_ended()
            && let Some(socket) = self.sides[end as usize].socket.take()
        {
            // Closing it now sends a reset.
            let _ = socket.set_zero_linger();
        }
    }

    fn abort(&mut self, now: Time, end: End) {
        self.sides[end as usize].socket = None;
        self.model.abort(now, end, &mut &*self.route.wires);
    }
}
