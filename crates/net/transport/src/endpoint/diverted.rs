//! A datagram that may belong to another protocol on QUIC's port.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use quinn_proto::Transmit;
use quinn_udp::RecvMeta;

use super::socket::Socket;

pub struct Diverted<'a> {
    pub from: SocketAddr,
    pub bytes: &'a [u8],
    to: Option<IpAddr>,
    socket: &'a Arc<Socket>,
}

impl<'a> Diverted<'a> {
    pub(super) fn new(socket: &'a Arc<Socket>, meta: &RecvMeta, bytes: &'a [u8]) -> Self {
        Self { from: meta.addr, bytes, to: meta.dst_ip, socket }
    }

    /// A function that sends to where this came from, from the address that it came to. It does not keep the port taken.
    pub fn replier(&self) -> impl Fn(&[u8]) + Send + use<> {
        let (socket, destination, src_ip) = (Arc::downgrade(self.socket), self.from, self.to);
        move |bytes| {
            let transmit = Transmit { destination, ecn: None, size: bytes.len(), segment_size: None, src_ip };
            socket.upgrade().inspect(|socket| socket.send_or_drop(&transmit, bytes));
        }
    }
}
