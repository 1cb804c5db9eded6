//! A UDP socket that sends and receives many datagrams in one system call.

use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::slice::ChunksMut;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use quinn_proto::Transmit;
use quinn_udp::{BATCH_SIZE, RecvMeta, UdpSocketState};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::forwarded::{Forward, peer_at};
use crate::limits::UDP_PAYLOAD_BYTES_MAX;

/// Datagrams that are given to the kernel as one. It takes at most 65,507 bytes.
const SEGMENTS_MAX: usize = 44;
pub const FULL_BUFFER_WAIT: Duration = Duration::from_millis(1);

pub struct Socket {
    pub address: SocketAddr,
    /// Takes what is sent to the address of a forwarded connection.
    pub forward: OnceLock<Forward>,
    /// Watched only for reading. Otherwise each packet that leaves the kernel would wake the runtime's thread.
    /// It comes before `io`, so that it is dropped first.
    watch: Option<AsyncFd<RawFd>>,
    io: UdpSocket,
    /// No timer of a direct connection is due before this.
    pub timers_due: Mutex<Option<Instant>>,
    /// Where packets are encrypted. One buffer for all connections stays in the cache.
    pub packets: Mutex<Vec<u8>>,
    offloads: UdpSocketState,
}

/// What one system call read. The kernel may have joined several datagrams into each message.
pub struct Batch {
    space: Vec<u8>,
    messages: [RecvMeta; BATCH_SIZE],
    count: usize,
}

impl Batch {
    pub fn new(socket: &Socket) -> Batch {
        // One byte more, so that a datagram that was cut short shows as too large.
        let message_bytes = usize::from(UDP_PAYLOAD_BYTES_MAX) * socket.offloads.gro_segments() + 1;
        Batch { space: vec![0; BATCH_SIZE * message_bytes], messages: [RecvMeta::default(); _], count: 0 }
    }

    /// Each message, as its datagrams.
    pub fn messages(&mut self) -> impl Iterator<Item = (&RecvMeta, ChunksMut<'_, u8>)> {
        let message_bytes = self.space.len() / BATCH_SIZE;
        let messages = self.messages[..self.count].iter().zip(self.space.chunks_mut(message_bytes));
        messages.map(move |(meta, space)| {
            (meta, space[..meta.len.min(message_bytes)].chunks_mut(meta.stride.max(1)))
        })
    }

    pub fn datagrams(&mut self) -> impl Iterator<Item = (&RecvMeta, &[u8])> {
        self.messages().flat_map(|(meta, datagrams)| datagrams.map(move |datagram| (meta, &*datagram)))
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.io.as_fd()
    }
}

impl Socket {
    #[allow(
        deprecated,
        reason = "it is sound since the descriptor outlives the watch, and its successor is unsafe"
    )]
    pub fn new(socket: UdpSocket) -> io::Result<Socket> {
        let mut socket = Socket::unwatched(socket)?;
        socket.watch = Some(AsyncFd::with_interest(socket.io.as_raw_fd(), Interest::READABLE)?);
        Ok(socket)
    }

    /// A socket whose packets do not wake the runtime's thread. Only [`Self::try_receive`] reads it.
    pub fn unwatched(socket: UdpSocket) -> io::Result<Socket> {
        let offloads = UdpSocketState::new((&socket).into())?;
        Ok(Socket {
            address: socket.local_addr()?,
            forward: OnceLock::new(),
            watch: None,
            io: socket,
            timers_due: Mutex::default(),
            packets: Mutex::new(Vec::with_capacity(SEGMENTS_MAX * usize::from(UDP_PAYLOAD_BYTES_MAX))),
            offloads,
        })
    }

    pub fn may_fragment(&self) -> bool {
        self.offloads.may_fragment()
    }

    pub fn segments_max(&self) -> usize {
        self.offloads.max_gso_segments().min(SEGMENTS_MAX)
    }

    /// An error, which anyone can cause with an ICMP message, leaves the batch empty.
    pub async fn receive(&self, batch: &mut Batch) {
        let watch = self.watch.as_ref().expect("a task reads only a watched socket");
        batch.count = watch.async_io(Interest::READABLE, |_| self.read(batch)).await.unwrap_or(0);
        tokio::task::consume_budget().await;
    }

    /// The same without waiting. Returns whether that was all.
    pub fn try_receive(&self, batch: &mut Batch) -> bool {
        batch.count = self.read(batch).unwrap_or(0);
        batch.count < BATCH_SIZE
    }

    fn read(&self, batch: &mut Batch) -> io::Result<usize> {
        let message_bytes = batch.space.len() / BATCH_SIZE;
        let mut spaces = batch.space.chunks_mut(message_bytes);
        let mut spaces: [_; BATCH_SIZE] =
            std::array::from_fn(|_| IoSliceMut::new(spaces.next().unwrap_or_default()));
        self.offloads.recv((&self.io).into(), &mut spaces, &mut batch.messages)
    }

    pub fn add_timer(&self, deadline: Instant) {
        let mut due = self.timers_due.lock();
        *due = Some(due.map_or(deadline, |due| due.min(deadline)));
    }

    /// Waits for room in the socket's buffer.
    pub async fn send(&self, transmit: &Transmit, packets: &[u8]) {
        while !self.try_send(transmit, packets) {
            tokio::time::sleep(FULL_BUFFER_WAIT).await;
        }
    }

    /// Returns false if the socket's buffer has no room. Any other error is a lost packet.
    pub fn try_send(&self, transmit: &Transmit, packets: &[u8]) -> bool {
        let Err(error) = self.write(transmit, packets) else { return true };
        tracing::debug!(%error, to = %transmit.destination, "cannot send");
        error.kind() != io::ErrorKind::WouldBlock
    }

    pub fn send_or_drop(&self, transmit: &Transmit, packets: &[u8]) {
        let _ = self.write(transmit, packets);
    }

    fn write(&self, transmit: &Transmit, packets: &[u8]) -> io::Result<()> {
        if let Some(peer) = peer_at(transmit.destination) {
            let packets = packets[..transmit.size].chunks(transmit.segment_size.unwrap_or(transmit.size));
            self.forward
                .get()
                .inspect(|forward| forward(peer, packets.map(Bytes::copy_from_slice).collect()));
            return Ok(());
        }
        let transmit = quinn_udp::Transmit {
            destination: transmit.destination,
            // quinn asks for ECT(0), but none of our controllers responds to marks. Without it, a full queue drops instead.
            ecn: None,
            contents: &packets[..transmit.size],
            segment_size: transmit.segment_size,
            src_ip: transmit.src_ip,
        };
        self.offloads.try_send((&self.io).into(), &transmit)
    }
}
