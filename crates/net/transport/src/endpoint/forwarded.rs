//! Addresses for the connections whose packets neighbours forward, and which so never touch the socket.
//!
//! QUIC wants an address for each peer. These are in `100::/64`, which RFC 6666 reserves for packets that are discarded,
//! and end with the member's ID. A packet from the socket that claims such an address is dropped.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use bytes::Bytes;

use crate::PeerId;

const PREFIX: u128 = 0x0100 << 112;

/// Takes packets that are to be forwarded to a peer.
pub type Forward = Box<dyn Fn(PeerId, Vec<Bytes>) + Send + Sync>;

pub fn address_of(peer: PeerId) -> SocketAddr {
    (Ipv6Addr::from_bits(PREFIX | u128::from(peer)), 1).into()
}

pub fn peer_at(address: SocketAddr) -> Option<PeerId> {
    let IpAddr::V6(ip) = address.ip() else { return None };
    (ip.to_bits() ^ PREFIX).try_into().ok()
}
