//! Reads a port from the caller's own thread, so that a member's datagram wakes no other.
//!
//! The reader drives the *direct* connections, which are the established ones of members: it decrypts their packets, sends
//! their acknowledgements and keeps their timers. It also opens all sealed packets. Every other packet goes through a bounded queue to the runtime's thread,
//! so a handshake's signatures, or a stranger's flood, do not hold up the caller.

use std::iter::from_fn;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Instant, UNIX_EPOCH};

use bytes::BytesMut;
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::eventfd::{EfdFlags, EventFd};
use quinn_proto::ConnectionHandle;
use quinn_udp::RecvMeta;
use tokio::sync::mpsc;

use super::sealed::Name;
use super::socket::Batch;
use super::state::{Packet, Shared, is_handshake};
use super::{Endpoint, Incoming, Routed, forwarded};
use crate::limits::{DEFERRED_PACKETS_MAX, READ_DATAGRAMS_MAX, UDP_PAYLOAD_BYTES_MAX};

/// Ends a [`Reader::wait`] from another thread.
#[derive(Clone)]
pub struct Bell(Arc<EventFd>);

impl Bell {
    pub fn new() -> std::io::Result<Bell> {
        Ok(Bell(Arc::new(EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?)))
    }

    /// If nobody is waiting, the next wait ends at once.
    pub fn ring(&self) {
        // It fails only if the counter is full, and then the bell is ringing already.
        _ = self.0.write(1);
    }
}

/// A packet that is left to the runtime's thread.
pub enum Deferred {
    Handshake(RecvMeta, BytesMut),
    /// For a connection that is not direct.
    Routed(ConnectionHandle, Arc<Shared>, Box<Packet>),
}

/// The port stays taken until this is dropped.
pub struct Reader {
    endpoint: Endpoint,
    batch: Batch,
    deferred: mpsc::Sender<Deferred>,
    /// No packet that is still in the socket arrived before this.
    read_until: Instant,
    run: Run,
}

impl Reader {
    /// Give the queue to [`Endpoint::handle_deferred`].
    pub fn new(endpoint: Endpoint) -> (Reader, mpsc::Receiver<Deferred>) {
        let (batch, (deferred, queue)) =
            (Batch::new(&endpoint.0.socket), mpsc::channel(DEFERRED_PACKETS_MAX));
        (Reader { endpoint, batch, deferred, read_until: Instant::now(), run: Run::default() }, queue)
    }

    /// Delivers the datagrams that have arrived, on this thread, and does what QUIC's timers call for. It does not block.
    /// Returns whether it has emptied the socket.
    pub fn read(&mut self) -> bool {
        let mut count = 0;
        let is_emptied = loop {
            let began = Instant::now();
            let is_emptied = self.endpoint.0.socket.try_receive(&mut self.batch);
            count += self.handle_batch();
            if is_emptied {
                self.read_until = self.read_until.max(began);
            }
            if is_emptied || count >= READ_DATAGRAMS_MAX {
                break is_emptied;
            }
        };
        let socket = &self.endpoint.0.socket;
        if socket.timers_due.lock().take_if(|due| *due <= Instant::now()).is_some() {
            let table = self.endpoint.0.table.lock();
            for shared in table.connections.values().filter(|shared| shared.is_direct()) {
                shared.flush(&mut shared.state.lock(), socket);
            }
        }
        is_emptied
    }

    /// Blocks until there is something to [`read`](Self::read), the bell rings or the deadline comes.
    pub fn wait(&self, bell: &Bell, deadline: Instant) {
        let socket = &self.endpoint.0.socket;
        let deadline = socket.timers_due.lock().map_or(deadline, |due| due.min(deadline));
        let mut watched = [bell.0.as_fd(), socket.as_fd()].map(|fd| PollFd::new(fd, PollFlags::POLLIN));
        // A signal only ends the wait early.
        _ = ppoll(&mut watched, Some(deadline.saturating_duration_since(Instant::now()).into()), None);
        if watched[0].any() == Some(true) {
            _ = bell.0.read();
        }
    }

    /// Returns how many datagrams there were.
    fn handle_batch(&mut self) -> usize {
        let Reader { endpoint, batch, deferred, read_until, run } = self;
        let (now, since_1970, mut count) = (Instant::now(), UNIX_EPOCH.elapsed().unwrap_or_default(), 0);
        let mut sealed = Vec::new();
        for (meta, datagrams) in batch.messages() {
            count += datagrams.len();
            // The kernel's time is the wall clock's, which may be set. The clamp bounds the error by the time between two reads.
            let arrived_at = meta.timestamp.and_then(|at| now.checked_sub(since_1970.saturating_sub(at)));
            *read_until = arrived_at.unwrap_or(now).max(*read_until);
            if forwarded::peer_at(meta.addr).is_some() || meta.stride > UDP_PAYLOAD_BYTES_MAX.into() {
                continue;
            }
            let mut datagrams = datagrams.peekable();
            // To a sender, a packet that finds the queue full is lost.
            while let Some(datagram) = datagrams.next() {
                if let Some(name) = Name::of(datagram) {
                    // The links would take any other order for the network's.
                    run.finish(endpoint);
                    sealed.push(datagram);
                    sealed.extend(from_fn(|| datagrams.next_if(|next| Name::of(next) == Some(name))));
                    let shared = endpoint.0.table.lock().by_name.get(&name).cloned();
                    shared.inspect(|shared| shared.handle_sealed(&mut sealed, *read_until));
                    sealed.clear();
                } else if is_handshake(datagram) {
                    let handshake = || Deferred::Handshake(*meta, BytesMut::from(&*datagram));
                    _ = deferred.try_reserve().map(|it| it.send(handshake()));
                } else if let Some(Routed::To(handle, shared, event)) = endpoint.route(now, meta, datagram) {
                    let packet = Packet::new(datagram, *read_until, event);
                    if shared.is_direct() {
                        run.add(endpoint, handle, shared, packet);
                    } else {
                        _ = deferred.try_send(Deferred::Routed(handle, shared, Box::new(packet)));
                    }
                }
            }
        }
        run.finish(endpoint);
        count
    }
}

/// Consecutive QUIC packets of one connection, which it takes under one lock.
#[derive(Default)]
struct Run {
    owner: Option<(ConnectionHandle, Arc<Shared>)>,
    packets: Vec<Packet>,
}

impl Run {
    fn add(&mut self, endpoint: &Endpoint, handle: ConnectionHandle, shared: Arc<Shared>, packet: Packet) {
        if self.owner.as_ref().is_some_and(|(_, owner)| !Arc::ptr_eq(owner, &shared)) {
            self.finish(endpoint);
        }
        self.owner = Some((handle, shared));
        self.packets.push(packet);
    }

    fn finish(&mut self, endpoint: &Endpoint) {
        if let Some((handle, shared)) = self.owner.take() {
            endpoint.handle_packets(handle, &shared, self.packets.drain(..));
        }
    }
}

impl Endpoint {
    /// Handles the packets that the [`Reader`] leaves to the runtime, until that is dropped.
    pub async fn handle_deferred(
        &self,
        mut queue: mpsc::Receiver<Deferred>,
        mut answer: impl FnMut(Incoming<'_>),
    ) {
        while let Some(deferred) = queue.recv().await {
            match deferred {
                Deferred::Handshake(meta, datagram) => {
                    self.handle_datagram(Instant::now(), &meta, &datagram).map(&mut answer);
                }
                Deferred::Routed(handle, shared, packet) => self.handle_packets(handle, &shared, [*packet]),
            }
        }
    }
}
