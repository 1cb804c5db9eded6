//! A UDP port and its QUIC connections: the I/O around `quinn_proto`'s state machines.
//!
//! We drive them ourselves because anyone can send to a port, and the state machines trust their caller to contain a
//! hostile peer. These rules do that:
//!
//! - **A connection leaves the table once**, when its task ends. What the connection itself reports about that is
//!   ignored, since it can say so twice or never, and a second report would remove whichever has taken its place.
//! - **A closed connection is forgotten within [`LINGER`]**, however it closed and whatever timers it has.
//! - **Each packet has an allocation of its own**, of at most [`UDP_PAYLOAD_BYTES_MAX`], so that a byte that is kept cannot
//!   pin a large buffer. Only the datagrams of a member's [`sealed`] burst share one.
//! - **What a peer can make us keep is counted**, in `usage`, and too much ends its connection.
//! - **A panic in a state machine costs one connection** and not the process: see `contain`.
//!
//! One task reads the socket, and each connection has a task that sends its packets and keeps its timers. The peer port is
//! read by the replica's thread instead: see `reader`. The table's lock is taken before a connection's.

mod connection;
mod contain;
mod diverted;
pub mod forwarded;
mod group;
mod late;
mod reader;
pub mod sealed;
mod socket;
mod state;
mod stream;
mod usage;
mod window;

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Instant;

use bytes::BytesMut;
use parking_lot::Mutex;
use quinn_proto::{ClientConfig, ConnectionError, ConnectionEvent, ConnectionHandle, DatagramEvent};
use quinn_proto::{EcnCodepoint, EndpointConfig, EndpointEvent, ServerConfig, VarInt};
use quinn_udp::RecvMeta;
use tokio::sync::Notify;

pub use self::connection::Connection;
use self::contain::contain;
pub use self::contain::is_panic_contained;
pub use self::diverted::Diverted;
pub use self::group::SendGroup;
pub use self::late::Patient;
pub use self::reader::{Bell, Deferred, Reader};
use self::socket::{Batch, Socket};
use self::state::{Next, Packet, Shared, fault};
pub use self::stream::{RecvStream, SendStream};
pub use self::usage::Watched;
use crate::PeerId;
#[cfg(doc)]
use crate::limits::LINGER;
use crate::limits::UDP_PAYLOAD_BYTES_MAX;

/// Datagrams that a task reads, or sends, before the others get a turn.
const READ_BURST: usize = 256;
const SEND_BURST: usize = 20;

#[derive(Clone)]
pub struct Endpoint(Arc<Inner>);

struct Inner {
    socket: Arc<Socket>,
    table: Mutex<Table>,
    emptied: Notify,
}

struct Table {
    router: quinn_proto::Endpoint,
    connections: HashMap<ConnectionHandle, Arc<Shared>>,
    /// Those that take sealed packets.
    by_name: BTreeMap<sealed::Name, Arc<Shared>>,
    is_closed: bool,
}

/// Whose packet it is.
#[allow(clippy::large_enum_variant, reason = "it is matched at once, and never stored")]
enum Routed {
    To(ConnectionHandle, Arc<Shared>, ConnectionEvent),
    First(quinn_proto::Incoming),
}

/// The first packet of a handshake. Call one of `accept`, `retry` and `ignore`.
pub struct Incoming<'a> {
    endpoint: &'a Endpoint,
    first: quinn_proto::Incoming,
}

impl Endpoint {
    /// Call it within the runtime that will drive it. Nothing is read until [`Self::receive`] runs.
    pub fn new(
        config: EndpointConfig,
        server: Option<ServerConfig>,
        socket: std::net::UdpSocket,
    ) -> io::Result<Endpoint> {
        Ok(Endpoint::on(config, server, Socket::new(socket)?))
    }

    /// The same for a port that a [`Reader`] will read.
    pub fn for_reader(
        mut config: EndpointConfig,
        server: ServerConfig,
        socket: std::net::UdpSocket,
    ) -> io::Result<Endpoint> {
        // Peers then set the second bit of every QUIC packet, which tells it from a sealed one.
        config.grease_quic_bit(false);
        Ok(Endpoint::on(config, Some(server), Socket::unwatched(socket)?))
    }

    fn on(config: EndpointConfig, server: Option<ServerConfig>, socket: Socket) -> Endpoint {
        let socket = Arc::new(socket);
        let router =
            quinn_proto::Endpoint::new(Arc::new(config), server.map(Arc::new), !socket.may_fragment(), None);
        let (connections, by_name) = Default::default();
        let table = Mutex::new(Table { router, connections, by_name, is_closed: false });
        Endpoint(Arc::new(Inner { socket, table, emptied: Notify::new() }))
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.0.socket.address
    }

    /// Begins a handshake: see [`Connection::established`].
    pub fn connect(
        &self,
        config: ClientConfig,
        mut address: SocketAddr,
        name: &str,
    ) -> io::Result<Connection> {
        if let (true, IpAddr::V4(ip)) = (self.local_addr().is_ipv6(), address.ip()) {
            address.set_ip(ip.to_ipv6_mapped().into());
        }
        let mut table = self.0.table.lock();
        if table.is_closed {
            return Err(io::Error::other("the port is closed"));
        }
        let (handle, machine) =
            table.router.connect(Instant::now(), config, address, name).map_err(io::Error::other)?;
        let shared = table.insert(handle, machine);
        drop(table);
        Ok(self.start(handle, shared))
    }

    /// Closes every connection, and makes no more.
    pub fn close(&self, code: VarInt, reason: &[u8]) {
        let mut table = self.0.table.lock();
        table.is_closed = true;
        table.connections.values().for_each(|shared| shared.close(code, reason));
    }

    /// Returns once the last connection has been forgotten.
    pub async fn emptied(&self) {
        self.0.emptied.notified().await;
    }

    /// Reads the socket, and never returns.
    pub async fn receive(&self, answer: impl FnMut(Incoming<'_>)) {
        self.receive_shared(|_| false, answer).await
    }

    /// The same on a port that QUIC shares with another protocol. `divert` sees each datagram first, and says whether it has taken it.
    pub async fn receive_shared(
        &self,
        divert: impl Fn(Diverted<'_>) -> bool,
        mut answer: impl FnMut(Incoming<'_>),
    ) {
        let (mut batch, mut burst) = (Batch::new(&self.0.socket), 0);
        loop {
            self.0.socket.receive(&mut batch).await;
            let now = Instant::now();
            for (meta, datagram) in batch.datagrams() {
                burst += 1;
                if forwarded::peer_at(meta.addr).is_none()
                    && !divert(Diverted::new(&self.0.socket, meta, datagram))
                    && let Some(incoming) = self.handle_datagram(now, meta, datagram)
                {
                    answer(incoming);
                }
            }
            if burst >= READ_BURST {
                burst = 0;
                give_way().await;
            }
        }
    }

    /// Says where the packets go that are sent to a [`forwarded`] address.
    pub fn set_forward(&self, forward: forwarded::Forward) {
        self.0.socket.forward.get_or_init(|| forward);
    }

    /// Takes a packet that neighbours have forwarded, and returns it if it begins a connection.
    pub fn handle_forwarded(&self, from: PeerId, packet: &[u8]) -> Option<Incoming<'_>> {
        let mut meta = RecvMeta::default();
        meta.addr = forwarded::address_of(from);
        self.handle_datagram(Instant::now(), &meta, packet)
    }

    /// Gives a datagram to its connection, or returns it if it begins a new one.
    fn handle_datagram(&self, now: Instant, meta: &RecvMeta, datagram: &[u8]) -> Option<Incoming<'_>> {
        match self.route(now, meta, datagram)? {
            Routed::First(first) => return Some(Incoming { endpoint: self, first }),
            Routed::To(handle, shared, event) => {
                self.handle_packets(handle, &shared, [Packet::new(datagram, now, event)])
            }
        }
        None
    }

    /// The table stays unlocked while the packets are decrypted, and a handshake's certificates verified.
    fn handle_packets(
        &self,
        handle: ConnectionHandle,
        shared: &Arc<Shared>,
        packets: impl IntoIterator<Item = Packet>,
    ) {
        shared.handle_packets(packets);
        let mut table = self.0.table.lock();
        // The connection may have left meanwhile, and another taken its handle.
        if table.connections.get(&handle).is_some_and(|it| Arc::ptr_eq(it, shared))
            && let Some(name) = shared.settle(|news| table.router.handle_event(handle, news))
        {
            table.add_name(name, shared);
        }
        drop(table);
        if shared.is_direct() {
            shared.flush(&mut shared.state.lock(), &self.0.socket);
        } else {
            shared.has_work.notify_one();
        }
    }

    fn route(&self, now: Instant, meta: &RecvMeta, datagram: &[u8]) -> Option<Routed> {
        // We have told every peer that we take no larger ones.
        if datagram.len() > UDP_PAYLOAD_BYTES_MAX.into() {
            return None;
        }
        let (mut table, mut reply) = (self.0.table.lock(), Vec::new());
        let Table { router, connections, is_closed, .. } = &mut *table;
        let (ecn, data) =
            (meta.ecn.and_then(|ecn| EcnCodepoint::from_bits(ecn as u8)), BytesMut::from(datagram));
        match contain(|| router.handle(now, meta.addr, meta.dst_ip, ecn, data, &mut reply))?? {
            DatagramEvent::ConnectionEvent(handle, event) => {
                return Some(Routed::To(handle, connections.get(&handle)?.clone(), event));
            }
            DatagramEvent::Response(transmit) => self.0.socket.send_or_drop(&transmit, &reply),
            DatagramEvent::NewConnection(first) if *is_closed => router.ignore(first),
            DatagramEvent::NewConnection(first) => return Some(Routed::First(first)),
        }
        None
    }

    fn start(&self, handle: ConnectionHandle, shared: Arc<Shared>) -> Connection {
        tokio::spawn(Driver { endpoint: self.clone(), handle, shared: shared.clone() }.run());
        Connection::new(shared, Arc::downgrade(&self.0.socket))
    }
}

impl Table {
    fn insert(&mut self, handle: ConnectionHandle, machine: quinn_proto::Connection) -> Arc<Shared> {
        let shared = Arc::new(Shared::new(machine));
        shared.settle(|news| self.router.handle_event(handle, news));
        self.connections.insert(handle, shared.clone());
        shared
    }

    /// Names are random. If two are the same, the later connection gives way, and is dialled again.
    fn add_name(&mut self, name: sealed::Name, shared: &Arc<Shared>) {
        if !Arc::ptr_eq(self.by_name.entry(name).or_insert_with(|| shared.clone()), shared) {
            shared.close(VarInt::from_u32(0), b"its packets have the name of another connection's");
        }
    }

    /// Removes the connection that the router had begun to make when it panicked. Handles are indexes into a table
    /// whose gaps are filled first, so the search is short.
    fn remove_orphan(&mut self) {
        for handle in (0..).map(ConnectionHandle).filter(|handle| !self.connections.contains_key(handle)) {
            if self.router.open_connections() <= self.connections.len() {
                break;
            }
            self.router.handle_event(handle, EndpointEvent::drained());
        }
    }
}

impl Incoming<'_> {
    pub fn remote_address(&self) -> SocketAddr {
        self.first.remote_address()
    }

    /// Whether the caller has proved its address, by answering a Retry.
    pub fn remote_address_validated(&self) -> bool {
        self.first.remote_address_validated()
    }

    /// Answers, with these settings or else the endpoint's: see [`Connection::established`].
    pub fn accept(self, config: Option<Arc<ServerConfig>>) -> Result<Connection, ConnectionError> {
        let Incoming { endpoint, first } = self;
        let (mut table, mut reply) = (endpoint.0.table.lock(), Vec::new());
        match contain(|| table.router.accept(first, Instant::now(), &mut reply, config).map_err(Box::new)) {
            Some(Ok((handle, machine))) => {
                let shared = table.insert(handle, machine);
                drop(table);
                Ok(endpoint.start(handle, shared))
            }
            Some(Err(refusal)) => {
                refusal.response.inspect(|transmit| endpoint.0.socket.send_or_drop(transmit, &reply));
                Err(refusal.cause)
            }
            None => {
                table.remove_orphan();
                Err(fault(state::PANICKED))
            }
        }
    }

    /// Asks the caller to prove its address, and keeps nothing about it.
    pub fn retry(self) {
        let (mut table, mut reply) = (self.endpoint.0.table.lock(), Vec::new());
        contain(|| match table.router.retry(self.first, &mut reply) {
            Ok(transmit) => self.endpoint.0.socket.send_or_drop(&transmit, &reply),
            Err(error) => table.router.ignore(error.into_incoming()),
        });
    }

    pub fn ignore(self) {
        contain(|| self.endpoint.0.table.lock().router.ignore(self.first));
    }
}

/// A connection's task. Dropping it is the only way in which a connection leaves the table.
struct Driver {
    endpoint: Endpoint,
    handle: ConnectionHandle,
    shared: Arc<Shared>,
}

impl Driver {
    async fn run(self) {
        let (socket, mut packets, mut burst) = (&self.endpoint.0.socket, Vec::new(), 0);
        let mut timer = pin!(tokio::time::sleep_until(Instant::now().into()));
        let mut turn = None;
        loop {
            if let Some(group_of) = self.shared.group_of.get().filter(|_| turn.is_none()) {
                turn = Some(group_of().turn().await);
            }
            match self.shared.next(Instant::now(), socket.segments_max(), &mut packets) {
                Next::Send(transmit) => {
                    socket.send(&transmit, &packets).await;
                    burst += transmit.size.div_ceil(transmit.segment_size.unwrap_or(transmit.size));
                    if burst >= SEND_BURST {
                        give_way().await;
                        (burst, turn) = (0, None);
                    }
                }
                Next::Wait(deadline) => {
                    let deadline = self.shared.unless_readers(deadline, socket);
                    // The turn is kept while the other groups run, or this group's next connection would go before them.
                    if burst > 0 && turn.is_some() {
                        give_way().await;
                    }
                    (burst, turn) = (0, None);
                    if let Some(deadline) = deadline.filter(|deadline| timer.deadline() != (*deadline).into())
                    {
                        timer.as_mut().reset(deadline.into());
                    }
                    tokio::task::consume_budget().await;
                    tokio::select! {
                        biased;
                        () = self.shared.has_work.notified() => {}
                        () = &mut timer, if deadline.is_some() => {}
                    }
                }
                Next::Forget => return,
            }
        }
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        let mut table = self.endpoint.0.table.lock();
        let mut state = self.shared.state.lock();
        state.abandon(ConnectionError::LocallyClosed);
        if state.sealed.is_some() {
            table.by_name.retain(|_, shared| !Arc::ptr_eq(shared, &self.shared));
        }
        drop(state);
        table.connections.remove(&self.handle);
        contain(|| table.router.handle_event(self.handle, EndpointEvent::drained()));
        if table.connections.is_empty() {
            self.endpoint.0.emptied.notify_one();
        }
    }
}

/// Goes to the back of the runtime's queue. Unlike `yield_now`, it costs no system call.
async fn give_way() {
    let mut has_waited = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut has_waited, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

#[cfg(test)]
mod tests;
