//! The wide area: relays on loopback that delay, jitter, drop, cap and cut what real processes send.
//!
//! It needs no root and nothing from the replicas but that they send to the addresses that it hands out.
//! Datagrams and streams between two sites share one [`link::Link`] each way, and so its cap and its order.

mod alarm;
mod datagrams;
mod echo;
mod link;
mod socket;
mod streams;
mod subnet;
mod tally;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use parking_lot::{Mutex, MutexGuard};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_util::sync::{CancellationToken, DropGuard};

pub use self::link::majority_ms;
use self::link::{Conditions, Link};
use self::subnet::Subnet;
pub use self::subnet::{Port, listen};
pub use self::tally::{Lateness, Tally};
use crate::scenario::{self, Follower, Site, Strike};

/// The relays run until this is dropped.
pub struct Network {
    wires: Arc<Wires>,
    subnet: Subnet,
    follower_routes: Mutex<BTreeMap<(Site, usize), SocketAddr>>,
    _running: DropGuard,
}

/// What the relays share.
struct Wires {
    layout: scenario::Network,
    /// By `[from][to]`.
    wires: Vec<Vec<Mutex<Wire>>>,
    /// Wakes the streams that wait for a cut to end.
    changes: watch::Sender<()>,
    alarm: alarm::Alarm,
    /// By how much each echo took longer than its link's round trip.
    echoes: Mutex<Lateness>,
    stopped: CancellationToken,
}

struct Wire {
    link: Link,
    tally: Tally,
}

impl Network {
    pub fn start(layout: &scenario::Network, seed: u64) -> Result<Network> {
        let subnet = Subnet::claim(layout.sites.len())?;
        let wires = Arc::new(Wires::new(layout, seed)?);
        let running = wires.stopped.clone().drop_guard();
        datagrams::start(&wires, &subnet)?;
        echo::start(&wires, &subnet)?;
        for (from, to) in wires.pairs() {
            streams::relay_clients(&wires, &subnet, from, to)?;
        }
        Ok(Network { wires, subnet, follower_routes: Mutex::default(), _running: running })
    }

    /// Where a site's replica listens.
    pub fn address(&self, site: Site, port: Port) -> SocketAddr {
        self.subnet.address(site, port)
    }

    /// Where those at `from` send to reach the replica at `to`.
    pub fn route(&self, from: Site, to: Site, port: Port) -> SocketAddr {
        self.subnet.route(from, to, port)
    }

    pub fn follower_address(&self, follower: Follower) -> SocketAddr {
        SocketAddr::new(
            self.address(follower.site, Port::Follower).ip(),
            Port::Follower as u16 + follower.index as u16,
        )
    }

    /// Where those at `from` send to reach a follower. Its relay is made on first use.
    pub fn follower_route(&self, from: Site, follower: Follower) -> Result<SocketAddr> {
        let (address, mut routes) = (self.follower_address(follower), self.follower_routes.lock());
        if from == follower.site {
            return Ok(address);
        }
        if let Some(route) = routes.get(&(from, follower.index)) {
            return Ok(*route);
        }
        let listener = listen(SocketAddr::new(address.ip(), 0))?;
        let route = listener.local_addr()?;
        streams::relay_from(listener, &self.wires, from, follower.site, address);
        routes.insert((from, follower.index), route);
        Ok(route)
    }

    /// Carries a connection that the replica at `from` has opened, to the peer port of the one at `to`.
    pub fn relay_peer(&self, from: Site, to: Site, caller: TcpStream) {
        streams::relay_peer(&self.wires, &self.subnet, from, to, caller);
    }

    /// Makes `strikes` the faults in force, in place of any before.
    pub fn set_faults(&self, strikes: &[Strike]) {
        for (from, to) in self.wires.pairs() {
            self.wires.lock(from, to).link.conditions = Conditions::of(&self.wires.layout, strikes, from, to);
        }
        self.wires.changes.send_replace(());
    }

    pub fn tally(&self) -> Tally {
        let mut total = Tally::default();
        self.wires.pairs().for_each(|(from, to)| total.add(&self.wires.lock(from, to).tally));
        total
    }

    pub fn echoes(&self) -> Lateness {
        self.wires.echoes.lock().clone()
    }
}

impl Wires {
    fn new(layout: &scenario::Network, seed: u64) -> Result<Wires> {
        let sites = 0..layout.sites.len();
        let mut seeds = ChaCha8Rng::seed_from_u64(seed);
        let mut wire = |from, to| {
            let conditions = Conditions::of(layout, &[], from, to);
            let link = Link::new(conditions, ChaCha8Rng::from_rng(&mut seeds), Instant::now());
            Mutex::new(Wire { link, tally: Tally::default() })
        };
        Ok(Wires {
            layout: layout.clone(),
            wires: sites.clone().map(|from| sites.clone().map(|to| wire(from, to)).collect()).collect(),
            changes: watch::Sender::new(()),
            alarm: alarm::Alarm::start()?,
            echoes: Mutex::default(),
            stopped: CancellationToken::new(),
        })
    }

    fn lock(&self, from: Site, to: Site) -> MutexGuard<'_, Wire> {
        self.wires[from][to].lock()
    }

    /// Every directed link.
    fn pairs(&self) -> impl Iterator<Item = (Site, Site)> + use<> {
        let sites = self.wires.len();
        (0..sites).flat_map(move |from| (0..sites).filter(move |&to| to != from).map(move |to| (from, to)))
    }
}
