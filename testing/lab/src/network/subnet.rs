//! Addresses. Each lab claims a corner of loopback, `127.x.y.0/24`, with one host for each site.
//!
//! A replica must find its port free when it restarts. An ephemeral port cannot promise that, since any
//! socket on the machine may be handed it meanwhile; a low port on an address of our own can.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Context, Result, ensure};
use tokio::net::{TcpListener, TcpSocket};

use crate::limits::SITES_MAX;
use crate::scenario::Site;

/// What listens at a site. The relay from site `n` listens `n + 1` ports higher, on the same host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Port {
    Client = 17_000,
    Peer = 18_000,
    Echo = 19_000,
    Proxy = 20_000,
    /// The first follower's.
    Follower = 21_000,
    /// The first relay to a follower.
    FollowerRelay = 25_000,
}

/// Listens on an address that an earlier listener may have only just left.
pub fn listen(address: SocketAddr) -> Result<TcpListener> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address).with_context(|| format!("cannot bind {address}"))?;
    Ok(socket.listen(4096)?)
}

pub struct Subnet {
    prefix: [u8; 2],
    /// Bound for as long as the subnet is ours, and released by the kernel however the lab ends.
    _claim: UdpSocket,
}

impl Subnet {
    pub fn claim(sites: usize) -> Result<Subnet> {
        ensure!(sites <= SITES_MAX, "`network.sites`: one machine holds at most {SITES_MAX}");
        // A network's relays keep their sockets for a moment after it has given up its claim. So each process
        // starts its search somewhere else, and so does each network of one process.
        static CLAIMS: AtomicU32 = AtomicU32::new(0);
        let start = std::process::id() + 1009 * CLAIMS.fetch_add(1, Ordering::Relaxed);
        let candidates = (0..4096).map(|n| ((start + n) % 0x7000 + 0x4000) as u16);
        candidates
            .map(u16::to_be_bytes)
            .find_map(|prefix @ [x, y]| {
                let claim = UdpSocket::bind((Ipv4Addr::new(127, x, y, 254), Port::Echo as u16)).ok()?;
                Some(Subnet { prefix, _claim: claim })
            })
            .context("cannot bind any address in 127.0.0.0/8: the lab needs Linux's loopback")
    }

    pub fn address(&self, site: Site, port: Port) -> SocketAddr {
        let [x, y] = self.prefix;
        SocketAddr::from(([127, x, y, site as u8 + 1], port as u16))
    }

    /// Where the relay with this number listens, if it leads to a follower at `site`.
    pub fn follower_relay(&self, site: Site, number: usize) -> Result<SocketAddr> {
        let port =
            u16::try_from(Port::FollowerRelay as usize + number).context("too many routes to followers")?;
        Ok(SocketAddr::new(self.address(site, Port::FollowerRelay).ip(), port))
    }

    pub fn route(&self, from: Site, to: Site, port: Port) -> SocketAddr {
        let mut address = self.address(to, port);
        if from != to {
            address.set_port(port as u16 + 1 + from as u16);
        }
        address
    }
}
