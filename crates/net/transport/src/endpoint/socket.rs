//! A UDP socket that sends and receives many datagrams in one system call.

use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::sync::OnceLock;
use std::time::Duration;

use bytes::Bytes;
use quinn_proto::Transmit;
use quinn_udp::{BATCH_SIZE, RecvMeta, UdpSocketState};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::forwarded::{Forward, peer_at};
use crate::limits::UDP_PAYLOAD_BYTES_MAX;

/// Datagrams that are given to the kernel as one.
const SEGMENTS_MAX: usize = 40;
const FULL_BUFFER_WAIT: Duration = Duration::from_millis(1);

pub struct Socket {
    pub address: SocketAddr,
    /// Takes what is sent to the address of a forwarded connection.
    pub forward: OnceLock<Forward>,
    /// Watched only for reading. Otherwise each packet that leaves the kernel would wake the runtime's thread.
    io: AsyncFd<UdpSocket>,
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

    pub fn datagrams(&self) -> impl Iterator<Item = (&RecvMeta, &[u8])> {
        let messages =
            self.messages[..self.count].iter().zip(self.space.chunks(self.space.len() / BATCH_SIZE));
        messages.flat_map(|(meta, space)| {
            space[..meta.len.min(space.len())]
                .chunks(meta.stride.max(1))
                .map(move |datagram| (meta, datagram))
        })
    }
}

impl Socket {
    #[allow(
        deprecated,
        reason = "it is sound for a type that owns its descriptor, and its successor is unsafe"
    )]
    pub fn new(socket: UdpSocket) -> io::Result<Socket> {
        let offloads = UdpSocketState::new((&socket).into())?;
        Ok(Socket {
            address: socket.local_addr()?,
            forward: OnceLock::new(),
            io: AsyncFd::with_interest(socket, Interest::READABLE)?,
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
        let message_bytes = batch.space.len() / BATCH_SIZE;
        let read = |_: &UdpSocket| {
            let mut spaces = batch.space.chunks_mut(message_bytes);
            let mut spaces: [_; BATCH_SIZE] =
                std::array::from_fn(|_| IoSliceMut::new(spaces.next().unwrap_or_default()));
            self.offloads.recv((&self.io).into(), &mut spaces, &mut batch.messages)
        };
        batch.count = self.io.async_io(Interest::READABLE, read).await.unwrap_or(0);
        tokio::task::consume_budget().await;
    }

    /// Waits for room in the socket's buffer. Any other error is a lost packet.
    pub async fn send(&self, transmit: &Transmit, packets: &[u8]) {
        while self.write(transmit, packets).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
            tokio::time::sleep(FULL_BUFFER_WAIT).await;
        }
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
        self.offloads.send((&self.io).into(), &transmit)
    }
}
