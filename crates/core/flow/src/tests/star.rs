//! Our site and six peers on a virtual clock. All that we send crosses our uplink and then the peer's own path, and
//! all that the peers send crosses our downlink. The peers have no links to each other.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::{Buf, Bytes};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::world::DATAGRAM_BYTES;
use crate::{Class, Control, Links, Transmit, packet_bytes};

pub const PEERS: usize = 6;
/// Our own site's number. The peers have those below it.
const US: usize = PEERS;
/// The one-way delay to each peer.
const DELAYS_MS: [u64; PEERS] = [10, 40, 25, 70, 35, 55];
const MESSAGE_BYTES: usize = 4000;
const STATUS: Bytes = Bytes::from_static(&[u8::MAX; 200]);
const TICK: Duration = Duration::from_millis(1);
/// A packet that would wait longer for a wire is dropped.
const QUEUE_MAX: Duration = Duration::from_millis(100);

pub const fn mbit_s(rate: f64) -> f64 {
    rate * 1e6 / 8.0
}

/// A bottleneck with a queue in front of it.
#[derive(Debug, Default)]
pub struct Wire {
    pub bytes_per_s: f64,
    pub loss: f64,
    /// Another flow takes all of the wire that we leave, and keeps this much of a queue in front of it.
    pub foreign_queue: Duration,
    idle_at: Duration,
    /// The figures of the last run. `used` is the share of the time in which it carried our packets.
    pub used: f64,
    pub packets: usize,
    pub overflowed: usize,
    pub mean_queue_ms: f64,
}

impl Wire {
    fn fast() -> Self {
        Self { bytes_per_s: 1e10, ..Self::default() }
    }

    fn tick(&mut self, now: Duration) {
        // The other flow's queue builds up gradually.
        let foreign = (now + self.foreign_queue).min(self.idle_at + TICK + TICK / 4);
        self.idle_at = self.idle_at.max(foreign);
        self.mean_queue_ms += self.idle_at.saturating_sub(now).as_secs_f64() * 1000.0;
    }

    /// When a datagram that reaches the wire at this time has crossed it, unless it is dropped.
    fn cross(&mut self, at: Duration, datagram: &[u8], random: &mut ChaCha8Rng) -> Option<Duration> {
        self.packets += 1;
        if self.idle_at > at + QUEUE_MAX {
            self.overflowed += 1;
            return None;
        }
        let time = Duration::from_secs_f64(packet_bytes(datagram) as f64 / self.bytes_per_s);
        self.idle_at = self.idle_at.max(at) + time;
        self.used += time.as_secs_f64();
        (!random.random_bool(self.loss)).then_some(self.idle_at)
    }
}

/// What a site offers to each of its links, besides a status every 8 ms.
#[derive(Clone, Copy, Default)]
pub struct Load {
    pub lane_bytes_per_s: f64,
    /// A class that always has more to send.
    pub saturated: Option<Class>,
}

/// One direction between us and a peer.
#[derive(Debug, Default)]
pub struct Stream {
    /// When each batch was offered that the link has yet to pull, and each that has yet to arrive.
    unsent: VecDeque<Duration>,
    missing: Vec<Duration>,
    owed_bytes: f64,
    /// The figures of the last run: the rate at which messages arrived, and the most that the lane trailed by
    /// beyond the path's delay. A batch that is lost makes it trail for ever.
    pub bytes_per_s: f64,
    pub lane_lag: Duration,
}

/// A datagram that has left one site, and is due at a peer, at our downlink, or at us.
enum Hop {
    Peer(usize),
    Downlink(usize),
    Us(usize),
}

pub struct Star {
    pub uplink: Wire,
    pub downlink: Wire,
    /// The rest of our way to each peer.
    pub paths: [Wire; PEERS],
    pub our_load: Load,
    pub peers_load: Load,
    pub outbound: [Stream; PEERS],
    pub inbound: [Stream; PEERS],
    now: Duration,
    sites: [Links<usize>; PEERS + 1],
    /// By the time at which each is due, and then in the order of sending.
    in_flight: BTreeMap<(Duration, u64), (Hop, Bytes)>,
    sent: u64,
    random: ChaCha8Rng,
}

impl Star {
    /// All links are connected, and none has sent anything. Every wire is very fast.
    pub fn new() -> Self {
        let now = Duration::ZERO;
        let mut sites = std::array::from_fn(|site| Links::new(100 * site as u32));
        for peer in 0..PEERS {
            sites[US].handle_connected(now, peer, DATAGRAM_BYTES);
            sites[peer].handle_connected(now, US, DATAGRAM_BYTES);
        }
        Self {
            uplink: Wire::fast(),
            downlink: Wire::fast(),
            paths: std::array::from_fn(|_| Wire::fast()),
            our_load: Load::default(),
            peers_load: Load::default(),
            outbound: Default::default(),
            inbound: Default::default(),
            now,
            sites,
            in_flight: BTreeMap::new(),
            sent: 0,
            random: ChaCha8Rng::seed_from_u64(1),
        }
    }

    pub fn us(&self) -> &Links<usize> {
        &self.sites[US]
    }

    pub fn set_members(&mut self, members: impl Iterator<Item = usize>) {
        self.sites[US].set_members(members.collect());
    }

    /// The peer connects anew, after we have forgotten its link as a replica does with a removed member's.
    pub fn reconnect_as_removed(&mut self, peer: usize) {
        self.sites[US].handle_disconnected(peer);
        self.set_members((0..PEERS).filter(|other| *other != peer));
        self.sites[US].handle_connected(self.now, peer, DATAGRAM_BYTES);
    }

    /// The rate at which each peer would send to us.
    pub fn inbound_capacities(&self) -> Vec<f64> {
        self.sites[..PEERS].iter().map(|site| site.stats()[0].1.capacity_bytes_per_s).collect()
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    /// Runs for so many milliseconds, and replaces the figures of the wires and the streams.
    pub fn run(&mut self, ticks: u64) {
        for wire in self.wires() {
            (wire.used, wire.packets, wire.overflowed, wire.mean_queue_ms) = (0.0, 0, 0, 0.0);
        }
        for stream in self.outbound.iter_mut().chain(&mut self.inbound) {
            (stream.bytes_per_s, stream.lane_lag) = (0.0, Duration::ZERO);
        }
        for _ in 0..ticks {
            self.now += TICK;
            let now = self.now;
            self.deliver();
            self.wires().for_each(|wire| wire.tick(now));
            for peer in 0..PEERS {
                self.outbound[peer].tick(now, self.our_load, delay(peer));
                self.inbound[peer].tick(now, self.peers_load, delay(peer));
            }
            (0..=US).for_each(|site| self.send(site));
        }
        // Until here, the figures that are rates or means have been sums.
        let seconds = ticks as f64 * TICK.as_secs_f64();
        for wire in self.wires() {
            (wire.used, wire.mean_queue_ms) = (wire.used / seconds, wire.mean_queue_ms / ticks as f64);
        }
        self.outbound.iter_mut().chain(&mut self.inbound).for_each(|stream| stream.bytes_per_s /= seconds);
    }

    fn wires(&mut self) -> impl Iterator<Item = &mut Wire> {
        self.paths.iter_mut().chain([&mut self.uplink, &mut self.downlink])
    }

    fn send(&mut self, site: usize) {
        let (now, receivers) = (self.now, if site == US { 0..US } else { US..US + 1 });
        let status = |to| (to, Control { messages: Vec::new(), status: vec![STATUS] });
        let control = receivers.filter(|_| now.as_millis() % 8 == site as u128).map(status).collect();
        let source = |to: usize, class| match site {
            US => self.outbound[to].pull(class, self.our_load),
            _ => self.inbound[site].pull(class, self.peers_load),
        };
        for Transmit { to, datagrams } in self.sites[site].transmit(now, control, source) {
            for datagram in datagrams.into_iter().map(Bytes::from) {
                if site != US {
                    self.schedule(now + delay(site), Hop::Downlink(site), datagram);
                } else if let Some(at) = self.uplink.cross(now, &datagram, &mut self.random)
                    && let Some(at) = self.paths[to].cross(at, &datagram, &mut self.random)
                {
                    self.schedule(at + delay(to), Hop::Peer(to), datagram);
                }
            }
        }
    }

    fn schedule(&mut self, at: Duration, hop: Hop, datagram: Bytes) {
        self.sent += 1;
        self.in_flight.insert((at, self.sent), (hop, datagram));
    }

    fn deliver(&mut self) {
        while let Some(next) = self.in_flight.first_entry().filter(|next| next.key().0 <= self.now) {
            let ((at, _), (hop, datagram)) = next.remove_entry();
            let (from, to, stream) = match hop {
                Hop::Peer(peer) => (US, peer, &mut self.outbound[peer]),
                Hop::Us(peer) => (peer, US, &mut self.inbound[peer]),
                Hop::Downlink(peer) => {
                    if let Some(at) = self.downlink.cross(at, &datagram, &mut self.random) {
                        self.schedule(at, Hop::Us(peer), datagram);
                    }
                    continue;
                }
            };
            let mut messages = Vec::new();
            self.sites[to].handle_datagram(self.now, from, at, datagram, &mut messages).unwrap();
            for mut message in messages.into_iter().filter(|message| *message != STATUS) {
                stream.bytes_per_s += message.len() as f64;
                let offered_at = Duration::from_micros(message.get_u64());
                stream.missing.retain(|missing| *missing != offered_at);
            }
        }
    }
}

impl Stream {
    fn tick(&mut self, now: Duration, load: Load, delay: Duration) {
        self.owed_bytes += load.lane_bytes_per_s * TICK.as_secs_f64();
        if self.owed_bytes >= MESSAGE_BYTES as f64 {
            self.owed_bytes -= MESSAGE_BYTES as f64;
            self.unsent.push_back(now);
            self.missing.push(now);
        }
        let lag = self.missing.first().map(|offered_at| now.saturating_sub(*offered_at + delay));
        self.lane_lag = self.lane_lag.max(lag.unwrap_or_default());
    }

    /// A batch of the lane begins with the time at which it was offered, and any other message with 0.
    fn pull(&mut self, class: Class, load: Load) -> Option<Bytes> {
        let batch = self.unsent.pop_front_if(|_| class == Class::Lane);
        let offered_at = batch.or((load.saturated == Some(class)).then_some(Duration::ZERO))?;
        let mut message = (offered_at.as_micros() as u64).to_be_bytes().to_vec();
        message.resize(MESSAGE_BYTES, 0);
        Some(message.into())
    }
}

fn delay(peer: usize) -> Duration {
    Duration::from_millis(DELAYS_MS[peer])
}
