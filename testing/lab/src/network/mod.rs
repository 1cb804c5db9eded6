//! The wide area: relays on loopback that delay, jitter, drop, cap and cut what real processes send.
//!
//! It needs no root and nothing from the replicas but that they send to the addresses that it hands out.
//! What happens to each packet is decided by [`quorumline_network`], the model that the simulator uses too.
//! Datagrams and TCP segments between two sites share one link each way, and so its queue and its loss.

mod datagrams;
mod echo;
mod flows;
mod socket;
mod streams;
mod subnet;
mod tally;
#[cfg(test)]
mod tests;
mod traffic;
mod wires;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use futures::future::try_join_all;
use parking_lot::Mutex;
use quorumline_network::tcp::LongFlow;
use tokio::net::TcpStream;
use tokio_util::sync::DropGuard;

use self::socket::Socket;
use self::streams::Route;
use self::subnet::Subnet;
pub use self::subnet::{Port, listen};
pub use self::tally::{Lateness, Tally};
use self::traffic::Traffic;
use self::wires::Wires;
use crate::limits::RELAY_WAKE_INTERVAL_MIN;
use crate::pool::Pool;
use crate::scenario::{self, Follower, Scenario, Site, Strike};
use crate::staffing::Staffing;
use crate::timer::Timer;

/// The relays run until this is dropped.
pub struct Network {
    wires: Arc<Wires>,
    subnet: Subnet,
    follower_routes: Mutex<BTreeMap<(Site, usize), SocketAddr>>,
    _running: DropGuard,
}

impl Network {
    pub fn start(layout: &scenario::Network, seed: u64, staffing: Staffing) -> Result<Network> {
        let subnet = Subnet::claim(layout.sites.len())?;
        let relays = Pool::start("relays", staffing.relays, staffing.nap)?;
        let wires = Arc::new(Wires::new(layout, seed, relays, staffing.nap.interval()));
        let running = wires.stopped.clone().drop_guard();
        datagrams::start(&wires, &subnet, staffing)?;
        echo::start(&wires, &subnet)?;
        for (from, to) in wires.pairs() {
            let (destination, traffic) = (subnet.address(to, Port::Client), Traffic::ClientToReplica);
            let route = Route { wires: wires.clone(), from, to, destination, traffic };
            relay_client_port(route, subnet.route(from, to, Port::Client))?;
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
        let route = self.subnet.follower_relay(follower.site, routes.len())?;
        let (wires, traffic) = (self.wires.clone(), Traffic::ClientToFollower);
        relay_client_port(Route { wires, from, to: follower.site, destination: address, traffic }, route)?;
        routes.insert((from, follower.index), route);
        Ok(route)
    }

    /// Carries a connection that the replica at `from` has opened, to the peer port of the one at `to`.
    pub fn relay_peer(&self, from: Site, to: Site, caller: TcpStream) {
        let (destination, traffic) = (self.address(to, Port::Peer), Traffic::ReplicaToReplica);
        Route { wires: self.wires.clone(), from, to, destination, traffic }.relay(caller);
    }

    /// Makes `strikes` the faults in force, in place of any before.
    pub fn set_faults(&self, strikes: &[Strike]) {
        for (from, to) in self.wires.pairs() {
            let conditions = self.wires.layout.conditions(strikes, from, to);
            self.wires.lock(from, to).link.set_conditions(self.wires.now(), conditions);
        }
        for (site, policer) in self.wires.policers.iter().enumerate() {
            policer.lock().set(self.wires.layout.allowance(strikes, site));
        }
        let is_off =
            |site| strikes.iter().any(|strike| strike.effect.cuts_power() && strike.sites.contains(&site));
        let powered: Vec<bool> = (0..self.wires.layout.sites.len()).map(|site| !is_off(site)).collect();
        self.wires.powered.send_if_modified(|before| std::mem::replace(before, powered.clone()) != powered);
    }

    /// Plays the scenario's competing flows, and returns the bytes that each delivered.
    pub async fn compete(&self, scenario: &Scenario, second_zero: Instant) -> Result<Vec<u64>> {
        let play = |mut flow: LongFlow| {
            let wires = self.wires.clone();
            self.wires.relay_thread().spawn(async move {
                let mut timer = Timer::at_most_every(RELAY_WAKE_INTERVAL_MIN);
                while flow.next_wake().is_some() && !wires.stopped.is_cancelled() {
                    wires.wait(&mut timer, flow.next_wake()).await;
                    flow.advance(wires.now(), &mut &*wires);
                }
                flow.delivered_bytes()
            })
        };
        let flows = scenario.competing_flows(self.wires.time(second_zero));
        Ok(try_join_all(flows.into_iter().map(play)).await?)
    }

    pub fn tally(&self) -> Tally {
        let mut total = Tally::default();
        for wire in self.wires.pairs().map(|(from, to)| self.wires.lock(from, to)) {
            total.add(wire.link.counters(), &wire.tally);
        }
        total
    }

    pub fn echoes(&self) -> Lateness {
        self.wires.echoes.lock().clone()
    }
}

/// A client port takes both TCP and UDP, so its relay does too.
fn relay_client_port(route: Route, address: SocketAddr) -> Result<()> {
    let wires = route.wires.clone();
    let _its_tasks_go_there = wires.relay_thread().enter();
    route.clone().serve(listen(address)?);
    flows::serve(route, Socket::bind(address)?)
}
