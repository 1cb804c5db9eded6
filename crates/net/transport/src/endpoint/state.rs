//! One connection's state machine, and the tasks that wait on it.

use std::collections::{HashMap, VecDeque};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use quinn_proto::{ConnectionError, ConnectionEvent, EndpointEvent, Event, StreamEvent, StreamId};
use quinn_proto::{Transmit, TransportError, TransportErrorCode, VarInt};
use quorumline_flow::Outgoing;
use tokio::sync::Notify;

use super::contain::contain;
use super::late::Late;
use super::sealed::{Name, Sealed};
use super::socket::{FULL_BUFFER_WAIT, Socket};
use super::usage::Usage;
use crate::limits::*;

pub const PANICKED: &str = "its packets caused a panic";
/// The meter is told of changes in steps of this size.
const METER_STEP_BYTES: usize = 16 << 10;
/// A waiting datagram's place in the queue, and the overhead of its allocation.
const DATAGRAM_OVERHEAD_BYTES: usize = 96;

pub type Machine = quinn_proto::Connection;

/// Takes datagrams, and the time at which they arrived. It is called with the connection locked, so never after its end.
pub type Sink = Box<dyn Fn(Vec<Bytes>, Instant) + Send + Sync>;

/// Only a handshake uses long headers.
pub fn is_handshake(datagram: &[u8]) -> bool {
    datagram.first().is_some_and(|first| first & 0x80 != 0)
}

/// A UDP datagram that has been routed to its connection.
pub struct Packet {
    event: ConnectionEvent,
    bytes: usize,
    is_handshake: bool,
    arrived_at: Instant,
}

impl Packet {
    pub fn new(datagram: &[u8], arrived_at: Instant, event: ConnectionEvent) -> Packet {
        Packet { event, bytes: datagram.len(), is_handshake: is_handshake(datagram), arrived_at }
    }
}

pub struct Shared {
    pub state: Mutex<State>,
    /// Wakes the connection's task.
    pub has_work: Notify,
    pub group_of: OnceLock<super::group::GroupOf>,
    /// The port's reader drives it, and gives its datagrams to the `sink`.
    pub is_direct: AtomicBool,
    pub sink: OnceLock<Sink>,
}

pub struct State {
    /// Read it freely, but change it only through [`Self::with`].
    pub machine: Machine,
    pub usage: Usage,
    pub is_established: bool,
    /// Why it closed. What had arrived on its streams can still be read.
    pub error: Option<ConnectionError>,
    pub bytes_max: usize,
    pub meter: Option<Box<dyn FnMut(usize) + Send>>,
    metered_bytes: usize,
    /// How many acknowledgements had come when `usage` last heard of them.
    acks_seen: u64,
    /// When a closed connection leaves the table. Until then it repeats its goodbye to a peer that still sends.
    forget_at: Option<Instant>,
    /// It takes and sends no more packets.
    is_over: bool,
    has_panicked: bool,
    /// When the connection's task will wake by itself.
    timer: Option<Instant>,
    /// Packets that the socket had no room for. Later datagrams wait in QUIC's queue.
    blocked: Option<(Transmit, Vec<u8>)>,
    /// When a datagram last came.
    pub heard_at: Instant,
    late: Option<Late>,
    pub sealed: Option<Box<Sealed>>,
    /// The name of its sealed packets, until the table has been told.
    new_name: Option<Name>,
    inbox: VecDeque<Bytes>,
    inbox_bytes: usize,
    waiters: HashMap<Wait, Vec<Waker>>,
}

/// What a task waits for. The connection's end wakes them all.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Wait {
    Established,
    Closed,
    Datagram,
    Stream,
    Readable(StreamId),
    Writable(StreamId),
}

/// What the connection's task should do.
pub enum Next {
    Send(Transmit),
    Wait(Option<Instant>),
    Forget,
}

pub fn fault(reason: &str) -> ConnectionError {
    TransportError { code: TransportErrorCode::INTERNAL_ERROR, frame: None, reason: reason.into() }.into()
}

impl Shared {
    pub fn new(machine: Machine) -> Shared {
        let state = State {
            late: Late::of(machine.crypto_session()),
            sealed: None,
            new_name: None,
            machine,
            usage: Usage::default(),
            is_established: false,
            error: None,
            bytes_max: CONNECTION_BYTES_MAX,
            meter: None,
            metered_bytes: 0,
            acks_seen: 0,
            forget_at: None,
            is_over: false,
            has_panicked: false,
            timer: None,
            blocked: None,
            heard_at: Instant::now(),
            inbox: VecDeque::new(),
            inbox_bytes: 0,
            waiters: HashMap::new(),
        };
        let (group_of, is_direct, sink) = Default::default();
        Shared { state: Mutex::new(state), has_work: Notify::new(), group_of, is_direct, sink }
    }

    pub fn is_direct(&self) -> bool {
        self.is_direct.load(Relaxed)
    }

    /// Call [`Self::settle`] afterwards.
    pub fn handle_packets(&self, packets: impl IntoIterator<Item = Packet>) {
        let (mut state, mut packets) = (self.state.lock(), packets.into_iter().peekable());
        while let Some(Packet { event, bytes, is_handshake, arrived_at }) = packets.next() {
            state.usage.handshake_datagrams += u64::from(is_handshake);
            if state.is_over {
                return;
            }
            if !is_handshake || state.usage.handshake_datagrams <= HANDSHAKE_PIECES_MAX {
                let _ = state.with(|machine| machine.handle_event(event));
                state.take_datagrams(bytes, arrived_at);
            }
            if packets.peek().is_none_or(|next| next.arrived_at != arrived_at)
                && !state.inbox.is_empty()
                && let Some(sink) = self.sink.get().filter(|_| self.is_direct() && state.error.is_none())
            {
                state.inbox_bytes = 0;
                sink(state.inbox.drain(..).collect(), arrived_at);
            }
        }
    }

    /// Takes sealed packets that have arrived together.
    pub fn handle_sealed(&self, packets: &mut [&mut [u8]], arrived_at: Instant) {
        let state = &mut *self.state.lock();
        let Some(sealed) = state.sealed.as_mut().filter(|_| state.error.is_none()) else { return };
        let datagrams = sealed.open(packets);
        if datagrams.is_empty() {
            return;
        }
        state.heard_at = arrived_at;
        match self.sink.get().filter(|_| self.is_direct()) {
            Some(sink) => sink(datagrams, arrived_at),
            None => {
                datagrams.iter().for_each(|datagram| state.push_datagram(Bytes::copy_from_slice(datagram)));
                state.wake(Wait::Datagram);
            }
        }
    }

    /// Acts on what packets have done. `router` answers the connection's news about its IDs. Returns the name of its sealed
    /// packets, once.
    pub fn settle(&self, router: impl FnMut(EndpointEvent) -> Option<ConnectionEvent>) -> Option<Name> {
        let mut state = self.state.lock();
        state.settle(router);
        state.new_name.take()
    }

    pub fn next(&self, now: Instant, segments_max: usize, packets: &mut Vec<u8>) -> Next {
        let mut state = self.state.lock();
        if state.is_over {
            return Next::Forget;
        }
        if let Some((transmit, blocked)) = state.blocked.take() {
            *packets = blocked;
            return Next::Send(transmit);
        }
        packets.clear();
        packets.reserve(UDP_PAYLOAD_BYTES_MAX.into());
        let next = state.with(|machine| {
            if machine.poll_timeout().is_some_and(|deadline| deadline <= now) {
                machine.handle_timeout(now);
            }
            machine.poll_transmit(now, segments_max, packets).ok_or_else(|| machine.poll_timeout())
        });
        state.review();
        match next {
            Ok(Ok(transmit)) => Next::Send(transmit),
            Ok(Err(deadline)) if !state.is_over && state.forget_at.is_none_or(|at| now < at) => {
                state.timer = deadline.into_iter().chain(state.forget_at).min();
                Next::Wait(state.timer)
            }
            _ => Next::Forget,
        }
    }

    /// The deadline that the connection's task must keep. That of an open, direct connection is left to the reader.
    pub fn unless_readers(&self, deadline: Option<Instant>, socket: &Socket) -> Option<Instant> {
        if !self.is_direct() || self.state.lock().error.is_some() {
            return deadline;
        }
        deadline.inspect(|deadline| socket.add_timer(*deadline));
        None
    }

    /// Returns whether the peer will acknowledge any of them.
    pub fn send_datagrams(&self, socket: &Socket, mut datagrams: Vec<Outgoing>) -> bool {
        let state = &mut *self.state.lock();
        if state.error.is_some() {
            return false;
        }
        // While QUIC waits for room in the socket, sealed packets would overtake what it holds.
        if let Some(sealed) = state.sealed.as_mut().filter(|_| self.is_direct() && state.blocked.is_none()) {
            datagrams.drain(..sealed.send(&mut state.machine, socket, &datagrams));
        }
        if datagrams.is_empty() {
            return false;
        }
        let _ = state.with(|machine| {
            datagrams.into_iter().for_each(|datagram| _ = machine.datagrams().send(datagram.into(), true))
        });
        self.flush(state, socket);
        true
    }

    /// Handles the timers that are due, and sends what the connection has, from the caller's thread.
    pub fn flush(&self, state: &mut State, socket: &Socket) {
        if state.error.is_some() {
            return self.has_work.notify_one();
        }
        let (now, mut blocked) = (Instant::now(), state.blocked.take());
        let deadline = state.with(|machine| {
            if machine.poll_timeout().is_some_and(|deadline| deadline <= now) {
                machine.handle_timeout(now);
            }
            blocked.take_if(|(transmit, packets)| socket.try_send(transmit, packets));
            // A panic may have left another connection's packets here.
            let packets = &mut *socket.packets.lock();
            packets.clear();
            while blocked.is_none()
                && let Some(transmit) = machine.poll_transmit(now, socket.segments_max(), packets)
            {
                if !socket.try_send(&transmit, packets) {
                    blocked = Some((transmit, packets.clone()));
                }
                packets.clear();
            }
            if blocked.is_some() { Some(now + FULL_BUFFER_WAIT) } else { machine.poll_timeout() }
        });
        state.blocked = blocked;
        state.review();
        match deadline {
            Ok(None) if state.error.is_none() => {}
            Ok(Some(deadline)) if state.error.is_none() && self.is_direct() => socket.add_timer(deadline),
            Ok(Some(deadline)) if state.error.is_none() && state.timer.is_some_and(|it| it <= deadline) => {}
            _ => self.has_work.notify_one(),
        }
    }

    pub fn close(&self, code: VarInt, reason: &[u8]) {
        let mut state = self.state.lock();
        // Drop unread datagrams, or a peer could leave them behind on connection after connection, for a slow reader to
        // drain.
        (state.inbox, state.inbox_bytes) = (VecDeque::new(), 0);
        if state.error.is_none() {
            state.end(ConnectionError::LocallyClosed);
            let _ = state.with(|machine| machine.close(Instant::now(), code, Bytes::copy_from_slice(reason)));
            self.has_work.notify_one();
        }
    }

    /// Polls `attempt`, which gives `None` if it must wait.
    pub fn poll<T>(
        &self,
        context: &Context<'_>,
        wait: Wait,
        attempt: impl FnOnce(&mut State) -> Result<Option<T>, ConnectionError>,
    ) -> Poll<Result<T, ConnectionError>> {
        let mut state = self.state.lock();
        let outcome = attempt(&mut state);
        if state.has_panicked {
            self.has_work.notify_one();
        }
        if let Some(done) = outcome? {
            return Poll::Ready(Ok(done));
        }
        state.check_open()?;
        let waiters = state.waiters.entry(wait).or_default();
        if !waiters.iter().any(|waiter| waiter.will_wake(context.waker())) {
            waiters.push(context.waker().clone());
        }
        Poll::Pending
    }
}

impl State {
    /// Runs the state machine, unless it has panicked.
    pub fn with<T>(&mut self, work: impl FnOnce(&mut Machine) -> T) -> Result<T, ConnectionError> {
        let done = if self.has_panicked { None } else { contain(|| work(&mut self.machine)) };
        done.ok_or_else(|| {
            self.has_panicked = true;
            self.abandon(fault(PANICKED));
            fault(PANICKED)
        })
    }

    pub fn check_open(&self) -> Result<(), ConnectionError> {
        self.error.clone().map_or(Ok(()), Err)
    }

    /// Ends the connection without a goodbye. The peer's next packet is answered with a stateless reset.
    pub fn abandon(&mut self, error: ConnectionError) {
        self.is_over = true;
        self.end(error);
    }

    fn end(&mut self, error: ConnectionError) {
        if self.error.is_none() {
            (self.error, self.forget_at) = (Some(error), Some(Instant::now() + LINGER));
            self.waiters.drain().flat_map(|(_, waiters)| waiters).for_each(Waker::wake);
        }
    }

    pub fn wake(&mut self, wait: Wait) {
        self.waiters.remove(&wait).into_iter().flatten().for_each(Waker::wake);
    }

    pub fn pop_datagram(&mut self) -> Option<Bytes> {
        self.inbox
            .pop_front()
            .inspect(|datagram| self.inbox_bytes -= datagram.len() + DATAGRAM_OVERHEAD_BYTES)
    }

    /// Moves the datagrams of one packet to the inbox, where the oldest give way.
    fn take_datagrams(&mut self, packet_bytes: usize, arrived_at: Instant) {
        let mut late = self.late.as_ref().map(Late::take).unwrap_or_default().into_iter();
        // A stranger has the final keys too, before it has shown a certificate.
        let is_open = self.is_established && self.error.is_none();
        while let Some(datagram) = late
            .next()
            .filter(|_| is_open)
            .or_else(|| self.with(|machine| machine.datagrams().recv()).ok()?)
        {
            self.heard_at = arrived_at;
            // Whoever holds a datagram counts its length, so it must not pin much more than that.
            let is_small = 2 * datagram.len() + DATAGRAM_OVERHEAD_BYTES < packet_bytes;
            self.push_datagram(if is_small { Bytes::copy_from_slice(&datagram) } else { datagram });
        }
    }

    fn push_datagram(&mut self, datagram: Bytes) {
        self.inbox_bytes += datagram.len() + DATAGRAM_OVERHEAD_BYTES;
        self.inbox.push_back(datagram);
        while self.inbox_bytes > INBOX_BYTES_MAX.min(self.bytes_max) {
            self.pop_datagram();
        }
    }

    fn settle(&mut self, mut router: impl FnMut(EndpointEvent) -> Option<ConnectionEvent>) {
        self.review();
        if !self.is_over {
            let _ = self.with(|machine| {
                while let Some(news) = machine.poll_endpoint_events() {
                    if !news.is_drained()
                        && let Some(answer) = router(news)
                    {
                        machine.handle_event(answer);
                    }
                }
            });
        }
    }

    /// Wakes whom the machine's news concern, and ends the connection if it has closed or holds too much.
    fn review(&mut self) {
        while let Ok(Some(event)) = self.with(Machine::poll) {
            match event {
                Event::HandshakeDataReady | Event::Stream(StreamEvent::Finished { .. }) => {}
                Event::DatagramReceived | Event::DatagramsUnblocked => {}
                Event::Connected => {
                    self.is_established = true;
                    self.sealed = Sealed::of(&self.machine).map(Box::new);
                    self.new_name = self.sealed.as_ref().map(|sealed| sealed.name());
                    self.wake(Wait::Established);
                }
                Event::ConnectionLost { reason } => self.end(reason),
                Event::Stream(StreamEvent::Opened { .. } | StreamEvent::Available { .. }) => {
                    self.wake(Wait::Stream);
                }
                Event::Stream(StreamEvent::Readable { id }) => self.wake(Wait::Readable(id)),
                Event::Stream(StreamEvent::Writable { id }) => self.wake(Wait::Writable(id)),
                Event::Stream(StreamEvent::Stopped { id, error_code }) => {
                    // quinn-proto only reports STOP_SENDING, and keeps sending what is buffered until we reset the stream.
                    // The writer cannot do that: it may have finished and gone.
                    let _ = self.with(|machine| machine.send_stream(id).reset(error_code));
                    self.wake(Wait::Writable(id));
                }
            }
        }
        if !self.inbox.is_empty() {
            self.wake(Wait::Datagram);
        }
        if self.machine.is_closed() {
            self.end(fault("it closed and gave no reason"));
        }
        self.is_over |= self.machine.is_drained();

        let stats = self.machine.stats();
        if std::mem::replace(&mut self.acks_seen, stats.frame_rx.acks) != stats.frame_rx.acks {
            self.usage.acknowledged.update(self.machine.congestion_state());
        }
        if let Some(sealed) = &mut self.sealed {
            sealed.is_peer_ready |= stats.frame_rx.handshake_done > 0;
        }
        self.usage.pieces.update(&stats);
        let bytes = self.usage.bytes(&stats);
        if let Some(excess) = self.usage.excess(&stats, self.machine.is_handshaking()) {
            self.abandon(fault(excess));
        } else if bytes > self.bytes_max {
            self.abandon(fault("too many of our packets are unacknowledged"));
        } else if bytes.abs_diff(self.metered_bytes) >= METER_STEP_BYTES
            && let Some(meter) = &mut self.meter
        {
            self.metered_bytes = bytes;
            meter(bytes);
        }
    }
}
