//! What every actor shares: the clock, the agenda, chance, and the network with all that is crossing it.

use std::time::Duration;

use bytes::Bytes;
use quorumline_flow::limits::OVERTAKING_PACKETS_MAX;
use quorumline_lab::history::Micros;
use quorumline_lab::scenario::{Scenario, Site};
use quorumline_network::{Carrier, Dropped, Inbound, Links, PACKET_BYTES_MAX, Time};
use quorumline_replica::consensus::MemberId;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::agenda::{Actor, Agenda};
use super::connections::Connections;
use super::mtu::Discovery;
use super::options::Options;
use super::tracer::Tracer;
use super::work::Work;
use crate::driver::DATAGRAM_BYTES;
use crate::memory::{Counts, Uncounted};

/// The kinds of traffic that a link counts apart.
pub mod traffic {
    use quorumline_network::Kind;

    pub const REPLICAS: Kind = "replicas";
    pub const CALLS: Kind = "calls";
    pub const STALE_READS: Kind = "stale reads";
    pub const SUBSCRIBERS: Kind = "subscribers";
}

/// A replica takes its turns at multiples of this. It stands for the time that a thread takes to wake and to
/// work, during which more input gathers. Without it every packet would cost a turn of its own.
const TURN_STEP: Duration = Duration::from_millis(1);

pub struct Datagram {
    pub from: MemberId,
    pub to: MemberId,
    pub bytes: Bytes,
}

pub struct Env {
    pub now: Time,
    /// Second 0 of the scenario. It is fixed once the cluster has come up.
    pub zero: Time,
    pub agenda: Agenda,
    pub rng: ChaCha8Rng,
    pub links: Links,
    pub connections: Connections,
    pub tracer: Tracer,
    /// See [`Options::message_loss`].
    pub message_loss: f64,
    pub disk_bytes_per_s: f64,
    pub disk_bytes: Option<u64>,
    pub hides_reboots: bool,
    pub is_memory_tight: bool,
    /// By site, over all the runs of its replica.
    pub work: Vec<Work>,
    /// Of all replicas together.
    pub memory: Counts,
    /// When the last datagram was sent, and on which link.
    last_send: Option<(Time, Site, Site)>,
    /// By receiver, and then by sender.
    datagrams: Vec<Vec<Inbound<(u64, Datagram)>>>,
    numbers: Vec<Vec<Numbers>>,
    discoveries: Vec<Vec<Discovery>>,
}

/// The transport numbers each link's packets, and drops one that too many have overtaken.
#[derive(Clone, Default)]
struct Numbers {
    sent: u64,
    newest: u64,
}

impl Env {
    pub fn new(scenario: &Scenario, options: &Options) -> Env {
        let sites = 0..scenario.network.sites.len();
        let discovery = Discovery::new(scenario.network.mtu_bytes.unwrap_or(PACKET_BYTES_MAX));
        Env {
            now: Time::ZERO,
            zero: Time::ZERO,
            agenda: Agenda::default(),
            rng: ChaCha8Rng::seed_from_u64(scenario.seed.rotate_left(32) ^ 1),
            links: scenario.network.links(scenario.seed),
            connections: Connections::new(sites.len()),
            tracer: Tracer::new(&scenario.network.sites, &options.opened_links),
            message_loss: options.message_loss,
            disk_bytes: options.disk_bytes,
            hides_reboots: options.hides_reboots,
            is_memory_tight: options.is_memory_tight,
            disk_bytes_per_s: options.disk_bytes_per_s.unwrap_or(f64::INFINITY),
            work: vec![Work::default(); sites.len()],
            memory: Counts::default(),
            last_send: None,
            discoveries: vec![vec![discovery; sites.len()]; sites.len()],
            numbers: vec![vec![Numbers::default(); sites.len()]; sites.len()],
            datagrams: sites.clone().map(|_| sites.clone().map(|_| Inbound::default()).collect()).collect(),
        }
    }

    /// The present, as the history counts it.
    pub fn micros(&self) -> Micros {
        self.micros_at(self.now)
    }

    pub fn micros_at(&self, time: Time) -> Micros {
        time.as_micros() as Micros - self.zero.as_micros() as Micros
    }

    pub fn time_at(&self, micros: Micros) -> Time {
        Time::from_micros((self.zero.as_micros() as Micros + micros).max(0) as u64)
    }

    /// The present round trip between two sites, without queues or jitter.
    pub fn round_trip(&self, a: Site, b: Site) -> Duration {
        self.links.link(a, b).conditions().delay + self.links.link(b, a).conditions().delay
    }

    /// Gives the site's replica a turn soon after `at`, and never at the present instant.
    pub fn wake_replica(&mut self, site: Site, at: Time) {
        self.agenda.wake(Actor::Replica(site as u32), next_step(at.max(self.now)));
    }

    /// The largest datagram that the transport takes for this link at present.
    pub fn datagram_bytes(&mut self, from: Site, to: Site) -> usize {
        let mtu_bytes = self.links.link(from, to).conditions().udp_bytes_max();
        self.discoveries[to][from].packet_bytes(self.now, mtu_bytes) - (PACKET_BYTES_MAX - DATAGRAM_BYTES)
    }

    /// Like the transport, this discards a datagram that has become too large for it.
    pub fn send_datagram(&mut self, from: Site, to: Site, datagram: Datagram) {
        let _kernel = Uncounted::begin();
        if datagram.bytes.len() > self.datagram_bytes(from, to) {
            return;
        }
        let send = (self.now, from, to);
        self.work[from].sends += u64::from(self.last_send.replace(send) != Some(send));
        self.work[from].datagrams += 1;
        let bytes = quorumline_flow::packet_bytes(&datagram.bytes);
        self.numbers[to][from].sent += 1;
        match self.links.send_udp(self.now, from, to, traffic::REPLICAS, bytes) {
            Ok(landing) => {
                self.datagrams[to][from].push(landing, bytes, (self.numbers[to][from].sent, datagram));
                self.wake_for_landing(to, landing);
            }
            Err(Dropped::TooLarge) => {
                let round_trip = self.round_trip(from, to);
                self.discoveries[to][from].handle_too_large(self.now, round_trip);
            }
            Err(_) => {}
        }
    }

    /// Offers a site's downlink the datagrams that have reached the site.
    pub fn land_datagrams(&mut self, to: Site) {
        for (from, inbound) in self.datagrams[to].iter_mut().enumerate() {
            inbound.land_due(self.now, |at, bytes| self.links.land(at, from, to, traffic::REPLICAS, bytes));
        }
        self.wake_for_datagrams(to);
    }

    /// Hands over the datagrams that a site has received, each with its sender and its time of arrival.
    pub fn receive_datagrams(&mut self, to: Site, mut take: impl FnMut(Site, Time, Datagram)) {
        let _kernel = Uncounted::begin();
        for (from, inbound) in self.datagrams[to].iter_mut().enumerate() {
            let mut land = |at, bytes| self.links.land(at, from, to, traffic::REPLICAS, bytes);
            while let Some((at, (number, datagram))) = inbound.pop_due(self.now, &mut land) {
                let newest = &mut self.numbers[to][from].newest;
                *newest = number.max(*newest);
                if *newest - number < OVERTAKING_PACKETS_MAX {
                    self.work[to].datagrams += 1;
                    take(from, at, datagram);
                }
            }
        }
        self.wake_for_datagrams(to);
    }

    fn wake_for_datagrams(&mut self, to: Site) {
        if let Some(landing) = self.datagrams[to].iter().filter_map(Inbound::next_landing).min() {
            self.wake_for_landing(to, landing);
        }
        if let Some(delivery) = self.datagrams[to].iter().filter_map(Inbound::next_delivery).min() {
            self.wake_replica(to, delivery);
        }
    }

    /// A downlink must see packets in the order of their arrival, so they cannot wait for the replica's next turn.
    fn wake_for_landing(&mut self, to: Site, at: Time) {
        match self.links.has_downlinks() {
            true => self.agenda.wake(Actor::Downlink(to as u32), at),
            false => self.wake_replica(to, at),
        }
    }
}

fn next_step(time: Time) -> Time {
    let step = TURN_STEP.subsec_nanos();
    let into_step = Duration::from_nanos((time.subsec_nanos() % step).into());
    (time - into_step).saturating_add(TURN_STEP)
}

/// The ID of the simulated cluster.
pub const CLUSTER: u64 = u64::MAX;
