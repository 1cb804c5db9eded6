//! Control messages between two members that have no good link, through the members between them.
//!
//! The two ends keep a *tunnel*: an encrypted connection of their own, whose packets their neighbours forward. So a
//! neighbour can delay or drop a packet, but cannot read or forge one, and whatever a replica believes of a peer it has
//! heard from that peer. Batches and copies of the state take no tunnel. They move from neighbour to neighbour, so that
//! each crosses a link once.
//!
//! ```text
//! control ─▶ poll_unencrypted ─▶ the driver encrypts ─▶ send_encrypted ─▶ link ─▶ neighbours ─▶ link
//!                      messages ◀─ unpack ◀─ the driver decrypts ◀─ poll_encrypted ◀───────────────┘
//! ```
//!
//! The direct link gets the same messages all along, so the tunnel can only add to what a peer hears.
//!
//! | module | holds |
//! |---|---|
//! | `routes` | which peers need a tunnel, and its route |
//! | `tunnel` | what goes into a tunnel, and how fast |
//! | `bounds` | a token bucket and a bounded queue |
//! | `message` | what neighbours say to each other |

mod bounds;
mod message;
mod routes;
#[cfg(test)]
mod tests;
mod tunnel;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use quorumline_agreement::limits::MEMBERS_MAX;
use quorumline_agreement::{Malformed, MemberId};
use quorumline_flow::{Control, Links};
use quorumline_strategy::Tunnel;
use quorumline_version::ClusterVersion;

use self::bounds::{Bucket, Queue};
use self::message::Message;
pub use self::message::{describe, is_forwarding_message};
use self::routes::Routes;
use self::tunnel::{Entrance, Exit};
use crate::limits::{FORWARDED_SHARE, ROUTES_INTERVAL, STRANGER_SOUGHT_FOR, TUNNELS_SHARE};

type Transmit = quorumline_flow::Transmit<MemberId>;

#[derive(Default)]
struct Peer {
    /// The rate of our link to it, if it has one and we may forward to it.
    bytes_per_s: Option<f64>,
    /// The packets that wait for that link, and their share of it.
    outbound: Queue,
    share: Bucket,
    /// The packets that claim to be from it, and have yet to be decrypted.
    inbound: Queue,
    entrance: Entrance,
    exit: Exit,
    /// For a peer that agreement does not know: until when to keep a route for answering its packets.
    sought_until: Duration,
}

pub struct Forwarding {
    me: MemberId,
    version: ClusterVersion,
    routes: Routes,
    peers: BTreeMap<MemberId, Peer>,
    /// How many of those agreement knows.
    known: usize,
    reviewed_at: Option<Duration>,
    unencrypted: Vec<Transmit>,
}

impl Forwarding {
    pub fn new(me: MemberId) -> Self {
        Self {
            me,
            version: ClusterVersion::OLDEST,
            routes: Routes::new(me),
            peers: BTreeMap::new(),
            known: 0,
            reviewed_at: None,
            unencrypted: Vec::new(),
        }
    }

    /// Handles a neighbour's advert or packet. Messages from unknown or unlinked neighbours are dropped.
    pub fn handle_message(
        &mut self,
        now: Duration,
        from: MemberId,
        message: &Bytes,
    ) -> Result<(), Malformed> {
        if self.peers.get(&from).is_none_or(|peer| peer.bytes_per_s.is_none()) {
            return Ok(());
        }
        match Message::decode(message)? {
            Message::Advert(advert) => self.routes.handle_advert(now, from, advert),
            Message::Packet { origin, onward, bytes } if !onward.is_empty() => {
                self.send(now, origin, &onward, bytes)
            }
            Message::Packet { origin, bytes, .. } => {
                // Accept an unknown origin, since it may have joined in a slot that we have yet to apply.
                let has_row = self.peers.contains_key(&origin) || self.peers.len() < self.known + MEMBERS_MAX;
                if has_row && origin != self.me {
                    let peer = self.peers.entry(origin).or_default();
                    peer.sought_until = now + STRANGER_SOUGHT_FOR;
                    peer.inbound.push(message.slice_ref(bytes));
                }
            }
        }
        Ok(())
    }

    /// Takes a packet of our tunnel to this peer. Without a route, it is lost.
    pub fn send_encrypted(&mut self, now: Duration, to: MemberId, packet: &[u8]) {
        if let Some(hops) = self.routes.detour(to).map(|route| route.hops.clone()) {
            self.send(now, self.me, &hops, packet);
        }
    }

    fn send(&mut self, now: Duration, origin: MemberId, hops: &[MemberId], bytes: &[u8]) {
        let Some(Peer { bytes_per_s: Some(bytes_per_s), outbound, share, .. }) = self.peers.get_mut(&hops[0])
        else {
            return;
        };
        let message = Message::Packet { origin, onward: hops[1..].to_vec(), bytes }.encode(self.version);
        if share.take(now, message.len(), FORWARDED_SHARE * *bytes_per_s) {
            outbound.push(message);
        }
    }

    /// Copies `control` into the tunnels, and adds the adverts to it. We forward only between the `known` peers.
    pub fn tick(
        &mut self,
        now: Duration,
        version: ClusterVersion,
        known: impl Iterator<Item = MemberId>,
        links: &mut Links<MemberId>,
        control: &mut BTreeMap<MemberId, Control>,
    ) {
        self.version = version;
        let is_due = self.reviewed_at.is_none_or(|at| now >= at + ROUTES_INTERVAL);
        if is_due {
            self.review(now, known, links);
        }
        let count = self.routes.tunnels(now).count() as f64;
        for (to, route) in self.routes.tunnels(now) {
            let Some((peer, control)) = self.peers.get_mut(&to).zip(control.get(&to)) else { continue };
            let bytes_per_s = TUNNELS_SHARE * f64::from(route.bytes_per_s.max(1)) / count;
            let datagrams = peer.entrance.send(now, links.id_for(now, to), control, bytes_per_s);
            self.unencrypted.extend(
                (!datagrams.is_empty())
                    .then_some(Transmit { to, datagrams: datagrams.into_iter().map(Into::into).collect() }),
            );
        }
        for (to, advert) in if is_due { self.routes.take_adverts(now) } else { Vec::new() } {
            control.entry(to).or_default().messages.push(Message::Advert(advert).encode(version));
        }
    }

    fn review(&mut self, now: Duration, known: impl Iterator<Item = MemberId>, links: &Links<MemberId>) {
        let mut capacities: BTreeMap<_, _> = known.map(|id| (id, None)).collect();
        for (id, capacity) in links.capacities(now) {
            capacities.entry(id).and_modify(|entry| *entry = Some(capacity));
        }
        (self.reviewed_at, self.known) = (Some(now), capacities.len());
        self.peers.retain(|id, peer| capacities.contains_key(id) || now < peer.sought_until);
        capacities.extend(Vec::from_iter(
            self.peers.keys().filter(|id| !capacities.contains_key(id)).map(|id| (*id, None)),
        ));
        for (id, capacity) in &capacities {
            self.peers.entry(*id).or_default().bytes_per_s =
                capacity.map(|capacity| capacity.own_bytes_per_s);
        }
        self.routes.review(now, &capacities);
    }

    /// What the strategy should know of our tunnel to this peer, if there is a route for one.
    pub fn tunnel(&self, to: MemberId) -> Option<Tunnel> {
        let status_spacing = self.peers.get(&to)?.entrance.status_spacing();
        Some(Tunnel { round_trip: self.routes.detour(to)?.delay(), status_spacing })
    }

    /// The next packet for the link to this neighbour.
    pub fn poll_forwarded(&mut self, to: MemberId) -> Option<Bytes> {
        self.peers.get_mut(&to)?.outbound.pop()
    }

    /// Datagrams to encrypt for a peer. The next tick adds more, so take all of them after each.
    pub fn poll_unencrypted(&mut self) -> Option<Transmit> {
        self.unencrypted.pop()
    }

    /// A packet to decrypt, and the peer that it claims to be from.
    pub fn poll_encrypted(&mut self) -> Option<(MemberId, Bytes)> {
        self.peers.iter_mut().find_map(|(id, peer)| Some((*id, peer.inbound.pop()?)))
    }

    /// See [`Exit::unpack`]. A datagram from a peer that we have no row for is dropped.
    pub fn unpack(
        &mut self,
        from: MemberId,
        datagram: Bytes,
        messages: &mut Vec<Bytes>,
    ) -> Result<Option<u32>, Malformed> {
        self.peers.get_mut(&from).map(|peer| peer.exit.unpack(datagram, messages)).transpose()
    }
}
