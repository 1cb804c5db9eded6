//! A UDP socket that moves a burst of packets in one system call (GRO in, GSO out), and that asks the kernel
//! when each burst came. A relay that is slow to read therefore adds no delay that it does not count.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use bytes::Bytes;
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, SockaddrIn, SockaddrStorage, recvmsg, sendmsg, setsockopt,
    sockopt,
};

use crate::limits::{BURST_BYTES_MAX, BURST_PACKETS_MAX, SOCKET_BUFFER_BYTES};

pub struct Socket(UdpSocket);

/// Packets that one sender sent together.
pub struct Burst {
    pub from: SocketAddr,
    pub at: Instant,
    /// How many bursts this socket has had no room for since it was bound.
    pub overruns: u32,
    bytes: Bytes,
    packet_bytes: usize,
}

impl Burst {
    pub fn packets(&self) -> impl Iterator<Item = Bytes> {
        self.bytes.chunks(self.packet_bytes.max(1)).map(|packet| self.bytes.slice_ref(packet))
    }
}

impl Socket {
    pub fn bind(address: SocketAddr) -> Result<Socket> {
        let socket = UdpSocket::bind(address).with_context(|| format!("cannot bind {address}"))?;
        setsockopt(&socket, sockopt::RcvBuf, &SOCKET_BUFFER_BYTES)?;
        setsockopt(&socket, sockopt::UdpGroSegment, &true)?;
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
        setsockopt(&socket, sockopt::RxqOvfl, &1)?;
        Ok(Socket(socket))
    }

    /// The next burst, if one is waiting.
    pub fn receive(&self, buffer: &mut [u8]) -> Option<Burst> {
        let mut control = [0; 128];
        let mut slices = [IoSliceMut::new(buffer)];
        let message = recvmsg::<SockaddrIn>(
            self.0.as_raw_fd(),
            &mut slices,
            Some(&mut control),
            MsgFlags::MSG_DONTWAIT,
        )
        .ok()?;
        let (length, from) = (message.bytes, message.address?.into());
        let (mut packet_bytes, mut overruns, mut age) = (length, 0, Duration::ZERO);
        for note in message.cmsgs().ok()? {
            match note {
                ControlMessageOwned::UdpGroSegments(bytes) => packet_bytes = bytes as usize,
                ControlMessageOwned::RxqOvfl(count) => overruns = count,
                ControlMessageOwned::ScmTimestampns(stamp) => {
                    age = (SystemTime::UNIX_EPOCH + Duration::from(stamp)).elapsed().unwrap_or_default();
                }
                _ => {}
            }
        }
        let at = Instant::now() - age;
        Some(Burst { from, at, overruns, bytes: Bytes::copy_from_slice(&buffer[..length]), packet_bytes })
    }

    /// Sends the packets in order, in as few calls as their sizes allow.
    pub fn send(&self, mut packets: &[Bytes], to: SocketAddr) -> io::Result<()> {
        let to = SockaddrStorage::from(to);
        while !packets.is_empty() {
            let (burst, rest) = packets.split_at(burst_length(packets));
            let slices: Vec<IoSlice<'_>> = burst.iter().map(|packet| IoSlice::new(packet)).collect();
            let packet_bytes = burst[0].len() as u16;
            let segments = [ControlMessage::UdpGsoSegments(&packet_bytes)];
            let control = if burst.len() > 1 { &segments[..] } else { &[] };
            sendmsg(self.0.as_raw_fd(), &slices, control, MsgFlags::empty(), Some(&to))?;
            packets = rest;
        }
        Ok(())
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl AsRawFd for Socket {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}

/// The kernel takes packets of one size as a burst, and one shorter packet at its end.
fn burst_length(packets: &[Bytes]) -> usize {
    let size = packets[0].len();
    let packets = &packets[..packets.len().min(BURST_PACKETS_MAX).min(BURST_BYTES_MAX / size)];
    let alike = packets.iter().take_while(|packet| packet.len() == size).count();
    alike + usize::from(packets.get(alike).is_some_and(|packet| packet.len() < size))
}
