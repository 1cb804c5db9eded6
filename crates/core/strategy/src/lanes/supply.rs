//! The batches that each peer should get from us without asking for them one by one: our own lane, and the parts
//! of other lanes that we pass on. Its link pulls them when it has room.
//!
//! We *owe* a peer such a batch until its link has delivered it, and our heartbeats say so. The peer asks nobody else for
//! it meanwhile, unless it can afford a hedge. We stop owing a batch when the peer has it, names another supplier, or has
//! waited so long for it that it should rather fetch it from all peers at their spare rates.

use std::collections::BTreeMap;
use std::time::Duration;

use quorumline_agreement::limits::BATCH_BYTES_MAX;
use quorumline_agreement::{Agreement, Incarnation, Lanes, MemberId, Prefix};
use quorumline_flow::{Allowance, Capacity, Class, WAIT_NORMAL};

use super::outbox::Outbox;
use super::queue::{BatchRef, Queue, Queued};
use super::routes::{self, Route};
use crate::message::{Headroom, RelayOrder};
use crate::peers::{Peer, Peers};
use crate::situation::Situation;

/// A relay starts with what arrived this much more than a round trip ago. The peer must ask for the rest.
const RELAY_BACKLOG: Duration = Duration::from_millis(100);
/// No decision waits for a batch that some replica has applied, so we owe it for only this long after we queued it.
const OWED_TIME: Duration = Duration::from_secs(1);
/// How long a peer must have been silent before we stop sending it batches.
const WITHHOLD_AFTER: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
struct Supply {
    capacity: Capacity,
    outbox: Outbox,
    /// We do not hear the peer.
    is_suspected: bool,
    /// Nobody hears the peer, so we leave its link to its site's clients.
    is_withheld: bool,
    /// The longest detour that a batch for it has lately been given, and until when that batch may be on its way.
    detour: (Duration, Duration),
    /// The lanes that the peer has asked us to relay.
    relays: Vec<RelayOrder>,
    /// The peer has named another supplier for our lane.
    is_declined: bool,
}

impl Supply {
    fn queue_for(&mut self, order: RelayOrder) -> &mut Queue {
        if order.is_hedge { &mut self.outbox.hedged } else { &mut self.outbox.sole }
    }

    fn drop_needless(&mut self, now: Duration, agreement: &Agreement, peer: &Peer) {
        let was_declined = std::mem::replace(&mut self.is_declined, peer.declines_our_lane());
        if self.is_declined && !was_declined {
            self.outbox.sole.cancel(agreement.incarnation());
        }
        self.outbox.tick(self.capacity.in_flight_from, |BatchRef { incarnation, index, onward }, since| {
            let is_applied = *index < agreement.lanes().applied_somewhere().count(*incarnation);
            let has_it = onward.is_empty() && *index < peer.applied_of(*incarnation);
            has_it || (is_applied && (self.is_withheld || now >= since + OWED_TIME))
        });
    }

    fn detour(&self, now: Duration) -> Duration {
        if now < self.detour.1 { self.detour.0 } else { Duration::ZERO }
    }

    fn queued_bytes(&self) -> usize {
        if self.is_withheld { 0 } else { self.outbox.sole.bytes() }
    }

    /// What is left of the link behind the batches that wait for it.
    fn capacity(&self) -> Capacity {
        self.capacity.behind(self.queued_bytes())
    }

    fn wait(&self) -> Duration {
        self.capacity().wait
    }
}

#[derive(Debug, Default)]
pub(crate) struct Supplies {
    supplies: BTreeMap<MemberId, Supply>,
    /// Our lane, as far as it has been given to the links.
    routed: Option<Prefix>,
    median_wait: Duration,
    /// See [`Situation::is_roomy`].
    is_roomy: bool,
}

impl Supplies {
    pub fn handle_capacity(&mut self, to: MemberId, capacity: Capacity) {
        if let Some(supply) = self.supplies.get_mut(&to) {
            supply.capacity = capacity;
        }
    }

    /// Starts the relays that the peer has newly asked for with their latest batches, and cancels those that it has ended.
    pub fn set_relays(
        &mut self,
        now: Duration,
        to: MemberId,
        wanted: &[RelayOrder],
        lanes: &Lanes,
        peers: &Peers,
    ) {
        let Some((supply, peer)) = self.supplies.get_mut(&to).zip(peers.get(to)) else { return };
        let before = std::mem::replace(&mut supply.relays, wanted.to_vec());
        let lacks = |orders: &[RelayOrder], incarnation| {
            orders.iter().all(|order| order.from.incarnation != incarnation)
        };
        for &ended in before.iter().filter(|order| lacks(wanted, order.from.incarnation)) {
            supply.queue_for(ended).cancel(ended.from.incarnation);
        }
        let oldest = now.saturating_sub(peer.round_trip() + RELAY_BACKLOG);
        for &order in wanted.iter().filter(|order| lacks(&before, order.from.incarnation)) {
            let Prefix { incarnation, count } = order.from;
            let under_way = supply.outbox.under_way(incarnation);
            for (index, held) in lanes.get(incarnation).into_iter().flat_map(|lane| lane.from(count)) {
                if held.arrived_at() >= oldest && under_way.binary_search(&index).is_err() {
                    let (batch_ref, bytes) = (BatchRef::direct(incarnation, index), held.message().len());
                    supply.queue_for(order).push(Queued { batch_ref, bytes, since: now });
                }
            }
        }
    }

    /// Queues another replica's batch for the peers that its owner has named, and, if it `is_new` to us, for those that
    /// have asked us to relay its lane.
    pub fn pass_on(&mut self, now: Duration, from: MemberId, batch: &BatchRef, bytes: usize, is_new: bool) {
        let BatchRef { incarnation, index, .. } = *batch;
        for (to, supply) in self.supplies.iter_mut().filter(|(to, _)| **to != from) {
            let order = supply
                .relays
                .iter()
                .find(|order| order.from.incarnation == incarnation && order.from.count <= index);
            let queue = match order.copied() {
                _ if batch.onward.contains(to) => &mut supply.outbox.sole,
                Some(order) if is_new => supply.queue_for(order),
                _ => continue,
            };
            queue.push(Queued { batch_ref: BatchRef::direct(incarnation, index), bytes, since: now });
        }
    }

    /// Queues a batch as a hedge that the peer has not asked for, if it has the budget for one.
    pub fn offer(
        &mut self,
        now: Duration,
        to: MemberId,
        (incarnation, index): (Incarnation, u64),
        lanes: &Lanes,
        peers: &Peers,
    ) {
        let supply = self.supplies.get_mut(&to).filter(|_| peers.get(to).is_some_and(Peer::welcomes_hedges));
        if let Some((supply, held)) = supply.zip(lanes.get(incarnation).and_then(|lane| lane.get(index))) {
            let (batch_ref, bytes) = (BatchRef::direct(incarnation, index), held.message().len());
            supply.outbox.hedged.push(Queued { batch_ref, bytes, since: now });
        }
    }

    /// Keeps a supply for each other member, and finds a way to each of them for our new batches.
    pub fn tick(&mut self, agreement: &Agreement, peers: &Peers, situation: &Situation) {
        let Situation { now, connected, .. } = *situation;
        self.is_roomy = situation.is_roomy(peers);
        self.supplies.retain(|id, _| peers.get(*id).is_some_and(|peer| peer.is_member));
        for (id, peer) in peers.all().filter(|(_, peer)| peer.is_member) {
            let supply = self.supplies.entry(id).or_default();
            supply.drop_needless(now, agreement, peer);
            let is_lasting = peer.suspected_since().is_some_and(|since| now > since + WITHHOLD_AFTER);
            supply.is_suspected = peer.is_suspected();
            supply.is_withheld = is_lasting && connected && peers.majority_suspects(id);
        }
        let mut waits: Vec<_> =
            self.supplies.values().filter(|it| !it.is_withheld).map(Supply::wait).collect();
        waits.sort();
        self.median_wait = waits.get(waits.len().saturating_sub(1) / 2).copied().unwrap_or_default();

        let Prefix { incarnation, .. } = agreement.own_lane();
        let first = self
            .routed
            .replace(agreement.own_lane())
            .filter(|old| old.incarnation == incarnation)
            .map_or(0, |old| old.count);
        for (index, held) in agreement.lanes().get(incarnation).into_iter().flat_map(|lane| lane.from(first))
        {
            let (mut routes, bytes) = (self.routes(agreement, peers), held.message().len());
            // A peer that has been sent this batch's piece ahead would get it twice by a detour.
            let is_prepaid = |to| bytes > BATCH_BYTES_MAX && self.supplies[&to].capacity().prepaid_bytes > 0;
            routes.iter_mut().filter(|route| is_prepaid(route.to)).for_each(|route| route.via = None);
            for (route, via) in routes.iter().filter_map(|route| Some((route, route.via?))) {
                let supply = self.supplies.get_mut(&route.to).expect("each route has a supply");
                let detour = situation.pace.bound(via.detour);
                supply.detour = (supply.detour(now).max(detour), now + via.wait + detour);
            }
            for direct in routes.iter().filter(|route| route.via.is_none()) {
                let helped = routes.iter().filter(|route| route.via.is_some_and(|via| via.peer == direct.to));
                let batch_ref =
                    BatchRef { incarnation, index, onward: helped.map(|route| route.to).collect() };
                let supply = self.supplies.get_mut(&direct.to).expect("each route has a supply");
                supply.outbox.sole.push(Queued { batch_ref, bytes, since: now });
            }
        }
    }

    /// How long the uplink needs for the queued batches. A thin link's queue does not wait for the uplink, and the backlog
    /// of a peer that has just returned takes only that peer's turns, so those do not count.
    fn uplink_wait(&self, routes: &[Route], peers: &Peers) -> Duration {
        let counts = |route: &&Route| !route.is_thin() && peers.get(route.to).is_some_and(Peer::is_current);
        let time = |route: &Route| {
            let supply = &self.supplies[&route.to];
            let bytes = supply.queued_bytes().saturating_sub(supply.capacity.prepaid_bytes);
            Duration::from_secs_f64(bytes as f64 / supply.capacity.uplink_bytes_per_s)
        };
        routes.iter().filter(counts).map(time).sum()
    }

    fn routes(&self, agreement: &Agreement, peers: &Peers) -> Vec<Route> {
        let (me, first) = (agreement.me(), agreement.tip().era.first().map(|incarnation| incarnation.member));
        let route = |(&to, supply): (_, &Supply)| Route {
            to,
            wait: supply.capacity().own_wait,
            is_first: Some(to) == first,
            via: None,
        };
        let mut routes: Vec<_> = self.supplies.iter().filter(|(_, it)| !it.is_declined).map(route).collect();
        let uplink_wait = self.uplink_wait(&routes, peers);
        routes::choose(me, &mut routes, uplink_wait, self.is_roomy, peers);
        routes
    }

    /// How long a batch that we pass on to this peer would wait for the link.
    pub fn wait(&self, to: MemberId) -> Duration {
        self.supplies.get(&to).map_or(Duration::ZERO, Supply::wait)
    }

    /// What our link to this peer has left.
    pub fn headroom(&self, to: MemberId) -> Headroom {
        let capacity = self.supplies.get(&to).map(|supply| supply.capacity).unwrap_or_default();
        Headroom { idle_kb_per_s: (capacity.idle_bytes_per_s / 1e3) as u32, is_busy: capacity.is_rationed }
    }

    /// For each peer, the first batch of each lane that we will deliver without being asked, directly or through a helper.
    pub fn owed(&self) -> BTreeMap<MemberId, Vec<Prefix>> {
        let own = |supply: &Supply| Vec::from_iter(self.routed.filter(|_| !supply.is_declined));
        let mut owed: BTreeMap<_, _> = self.supplies.iter().map(|(id, supply)| (*id, own(supply))).collect();
        for (id, supply) in &self.supplies {
            let mut last: Option<&BatchRef> = None;
            for batch_ref @ BatchRef { incarnation, index, onward } in supply.outbox.first_owed() {
                let follows = |last: &BatchRef| {
                    last.incarnation == *incarnation && last.index < *index && onward.is_empty()
                };
                if last.replace(batch_ref).is_some_and(follows) {
                    continue;
                }
                // A helper that has fallen silent may never pass the batch on, so its receivers must be free to ask for it.
                for to in onward.iter().filter(|_| !supply.is_suspected).chain([id]) {
                    let Some(firsts) = owed.get_mut(to) else { continue };
                    match firsts.iter_mut().find(|first| first.incarnation == *incarnation) {
                        Some(first) => first.count = first.count.min(*index),
                        None => firsts.push(Prefix { incarnation: *incarnation, count: *index }),
                    }
                }
            }
        }
        // A peer asks for what it is not told of.
        owed.values_mut().for_each(|firsts| firsts.truncate(quorumline_agreement::limits::LANES_MAX));
        owed
    }

    /// How much later than we send it this peer may get our next status, if its link is full.
    pub fn status_spacing(&self, to: MemberId) -> Duration {
        self.supplies
            .get(&to)
            .map_or(Duration::ZERO, |supply| supply.capacity.status_spacing() + supply.capacity.turn)
    }

    /// The first batch of our lane that is on its way to this peer, and waits for one of our links. A link with
    /// room takes a batch together with the heartbeat that would name it.
    pub fn first_unsent(&self, to: MemberId, incarnation: Incarnation) -> Option<u64> {
        let first = |(&id, supply): (_, &Supply)| {
            let is_for_it = |batch: &&BatchRef| {
                batch.incarnation == incarnation && (id == to || batch.onward.contains(&to))
            };
            supply.outbox.first_unsent().find(is_for_it).map(|batch| batch.index)
        };
        self.supplies.iter().filter(|(_, supply)| supply.wait() > WAIT_NORMAL / 3).filter_map(first).min()
    }

    /// How much longer than by the direct way our batches may take to reach this peer, once they have left.
    pub fn detour(&self, now: Duration, to: MemberId) -> Duration {
        self.supplies.get(&to).map_or(Duration::ZERO, |supply| supply.detour(now))
    }

    /// How much more of our lane could reach a majority, by whatever way. A peer that our own link does not reach gets the
    /// lane from a neighbour, so for it our best link to a peer that hears it counts.
    pub fn allowance(&self, agreement: &Agreement, peers: &Peers) -> (Allowance, bool) {
        let is_up = |route: &Route| {
            !self.supplies[&route.to].is_withheld && peers.get(route.to).is_some_and(|peer| peer.is_up())
        };
        // A link to a peer that has long not heard us carries nothing, and no report will ever raise its estimate.
        let is_dead = |route: &Route| {
            let is_deaf = peers.get(route.to).is_some_and(|peer| peer.suspects(agreement.me()));
            is_deaf && route.via.is_none() && !self.supplies[&route.to].capacity.is_heard
        };
        let mut routes: Vec<_> = self.routes(agreement, peers).into_iter().filter(is_up).collect();
        if !routes.iter().all(is_dead) {
            routes.retain(|route| !is_dead(route));
        }
        // A catch-up takes all of its link's spare rate. With most peers catching up, that would shut out the clients' backlog.
        let spare_bytes = |route: &Route| self.supplies[&route.to].capacity().spare_bytes;
        let to_current = routes.iter().filter(|route| peers.get(route.to).is_some_and(Peer::is_current));
        let least_spare_bytes = to_current.map(spare_bytes).min().unwrap_or(0);
        let capacity = |route: &Route| {
            let spare_bytes = spare_bytes(route).max(least_spare_bytes);
            Capacity { spare_bytes, ..self.supplies[&route.via.map_or(route.to, |via| via.peer)].capacity() }
        };
        let way_to = |to: &MemberId| {
            let hears_it = |route: &&Route| peers.get(route.to).is_some_and(|peer| !peer.suspects(*to));
            let relayed =
                || routes.iter().filter(hears_it).map(capacity).min_by_key(|capacity| capacity.wait);
            routes.iter().find(|route| route.to == *to).map(capacity).or_else(relayed)
        };
        let capacities = self.supplies.keys().filter_map(way_to).collect();
        Allowance::of(capacities, agreement.members().quorum().saturating_sub(1))
    }

    /// The batches of this lane that are unsent or in flight on the link to this peer, in order.
    pub fn under_way(&self, to: MemberId, incarnation: Incarnation) -> Vec<u64> {
        self.supplies.get(&to).map_or_else(Vec::new, |supply| supply.outbox.under_way(incarnation))
    }

    /// See [`Outbox::needed_from`].
    pub fn needed_from(&self, to: MemberId) -> Option<Duration> {
        self.supplies.get(&to).and_then(|supply| supply.outbox.needed_from())
    }

    /// The link has taken a batch that this peer asked for.
    pub fn handle_answered(&mut self, now: Duration, to: MemberId, batch_ref: BatchRef) {
        if let Some(supply) = self.supplies.get_mut(&to) {
            supply.outbox.handle_answered(now, batch_ref);
        }
    }

    /// Whether [`Self::poll`] may have anything.
    pub fn has_unsent(&self) -> bool {
        self.supplies
            .values()
            .any(|it| !it.is_withheld && it.outbox.sole.bytes() + it.outbox.hedged.bytes() > 0)
    }

    /// The next unsent batch of this class for a peer.
    pub fn poll(&mut self, now: Duration, to: MemberId, class: Class) -> Option<BatchRef> {
        // Links that wait together may share an uplink, where a hedge on one would take from our lane on the rest.
        let has_room = class != Class::Relay || self.median_wait <= WAIT_NORMAL;
        self.supplies.get_mut(&to).filter(|supply| has_room && !supply.is_withheld)?.outbox.poll(now, class)
    }
}
