//! Relays UDP, on a few threads. All the links into a site share one.
//!
//! Replica `a` knows `b` by the address of a relay socket. What arrives there leaves, when it is due, from
//! the socket by which `b` knows `a`, so each sees one steady address for the other.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use nix::poll::{PollFd, PollFlags, ppoll};
use quorumline_network::{Carrier, Inbound, Time};

use super::socket::Socket;
use super::traffic::KIND;
use super::wires::Packet;
use super::{Port, Subnet, Wires};
use crate::host;
use crate::nap::Nap;
use crate::scenario::Site;
use crate::staffing::Staffing;

/// How long an idle thread takes to notice that the lab has stopped.
const IDLE_WAIT: Duration = Duration::from_millis(100);
/// Bursts read from one link before the others get their turn.
const BURSTS_A_TURN: usize = 32;

/// One directed link.
struct Relay {
    from: Site,
    to: Site,
    inlet: Arc<Socket>,
    outlet: Arc<Socket>,
    overruns: u32,
    traffic: Bound,
    /// Echoes take the scenario's plain delay and stay out of the link, so as not to disturb it.
    echoes: Bound,
    echo_source: SocketAddr,
    echo_delay: Duration,
}

/// The packets that are bound for one socket.
struct Bound {
    destination: SocketAddr,
    packets: Inbound<Packet>,
}

pub fn start(wires: &Arc<Wires>, subnet: &Subnet, staffing: Staffing) -> Result<()> {
    let mut sockets = BTreeMap::new();
    for (from, to) in wires.pairs() {
        sockets.insert((from, to), Arc::new(Socket::bind(subnet.route(from, to, Port::Peer))?));
    }
    for thread in 0..staffing.links {
        let in_flight =
            |site, port| Bound { destination: subnet.address(site, port), packets: Inbound::default() };
        let relay = |(from, to)| Relay {
            from,
            to,
            inlet: sockets[&(from, to)].clone(),
            outlet: sockets[&(to, from)].clone(),
            overruns: 0,
            traffic: in_flight(to, Port::Peer),
            echoes: in_flight(to, Port::Echo),
            echo_source: subnet.address(from, Port::Echo),
            echo_delay: wires.layout.conditions(&[], from, to).delay,
        };
        let relays = wires.pairs().filter(|&(_, to)| to % staffing.links == thread).map(relay).collect();
        let wires = wires.clone();
        host::spawn_punctual(&format!("links {thread}"), move || serve(&wires, relays, staffing.nap))?;
    }
    Ok(())
}

fn serve(wires: &Wires, mut relays: Vec<Relay>, mut nap: Nap) {
    let inlets: Vec<_> = relays.iter().map(|relay| relay.inlet.clone()).collect();
    let mut polls: Vec<_> =
        inlets.iter().map(|inlet| PollFd::new(inlet.as_fd(), PollFlags::POLLIN)).collect();
    let mut buffer = vec![0; 1 << 16];
    while !wires.stopped.is_cancelled() {
        nap.take();
        let next =
            relays.iter().flat_map(|relay| [relay.traffic.next(), relay.echoes.next()]).flatten().min();
        let wait = next.map_or(IDLE_WAIT, |due| due.saturating_sub(wires.now()).min(IDLE_WAIT));
        if ppoll(&mut polls, Some(wait.into()), None).is_err() {
            continue; // Interrupted by a signal.
        }
        nap.handle_woken();
        let now = wires.now();
        land_in_order(wires, &mut relays, now);
        relays.iter_mut().for_each(|relay| relay.deliver(wires, now));
        for (relay, _) in relays.iter_mut().zip(&polls).filter(|(_, poll)| poll.any() == Some(true)) {
            relay.accept(wires, &mut buffer);
        }
    }
}

/// Packets enter the site's downlink in the order in which they reached the site, even if this thread is late.
fn land_in_order(wires: &Wires, relays: &mut [Relay], now: Time) {
    let next = |relay: &Relay| relay.traffic.packets.next_landing().filter(|at| *at <= now);
    while let Some((at, relay)) =
        relays.iter_mut().filter_map(|relay| Some((next(relay)?, relay))).min_by_key(|(at, _)| *at)
    {
        relay.land(wires, if wires.has_downlinks() { at } else { now });
    }
}

impl Relay {
    fn accept(&mut self, wires: &Wires, buffer: &mut [u8]) {
        for burst in std::iter::from_fn(|| self.inlet.receive(buffer)).take(BURSTS_A_TURN) {
            let sent = wires.time(burst.at);
            if burst.from == self.echo_source {
                let (due, slip) = (sent + self.echo_delay, Duration::ZERO);
                burst.packets().for_each(|bytes| self.echoes.packets.push(due, 0, Packet { slip, bytes }));
                continue;
            }
            if burst.overruns > self.overruns {
                wires.lock(self.from, self.to).tally.overrun += u64::from(burst.overruns - self.overruns);
                self.overruns = burst.overruns;
            }
            wires.send_burst(self.from, self.to, KIND, &burst, &mut self.traffic.packets);
        }
    }

    /// Offers the site's downlink the packets that have crossed this link by `until`.
    fn land(&mut self, wires: &Wires, until: Time) {
        let mut wire = wires.lock(self.from, self.to);
        let mut downlink = wires.lock_downlink(self.to);
        self.traffic.packets.land_due(until, |at, bytes| wire.land(at, downlink.as_deref_mut(), KIND, bytes));
    }

    /// Sends on the packets that are due by `now`, all of which have landed.
    fn deliver(&mut self, wires: &Wires, now: Time) {
        // An echo that fails to leave is one sample fewer.
        let _ = self.outlet.send(&self.echoes.take_due(now).1, self.echoes.destination);

        let (dues, packets) = self.traffic.take_due(now);
        if packets.is_empty() {
            return;
        }
        let is_sent = self.outlet.send(&packets, self.traffic.destination).is_ok();
        let now = wires.now();
        let tally = &mut wires.lock(self.from, self.to).tally;
        match is_sent {
            true => dues.into_iter().for_each(|due| tally.lateness.record(now - due)),
            false => tally.overrun += dues.len() as u64,
        }
    }
}

impl Bound {
    fn next(&self) -> Option<Time> {
        self.packets.next_wake()
    }

    /// The packets that are due, and when each ought to have arrived. Those that have not landed, as echoes never
    /// do, pass by the downlink.
    fn take_due(&mut self, now: Time) -> (Vec<Time>, Vec<Bytes>) {
        let due = std::iter::from_fn(|| self.packets.pop_due(now, |at, _| Some(at)));
        due.map(|(due, packet)| (due - packet.slip, packet.bytes)).unzip()
    }
}
