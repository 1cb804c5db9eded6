//! The batches that each peer should get from us without asking for them one by one: our own lane, and the parts
//! of other lanes that we pass on. Its link pulls them when it has room.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quorumline_agreement::limits::BATCH_BYTES_MAX;
use quorumline_agreement::{Agreement, Lanes, MemberId, Prefix, Run};
use quorumline_flow::{Allowance, Room, WAIT_NORMAL};

use super::queue::{Parcel, Queue};
use super::routes::{self, Route};
use crate::peers::Peers;
use crate::situation::Situation;

/// A relay starts with what arrived this much more than a round trip ago. The peer must ask for the rest.
const RELAY_BACKLOG: Duration = Duration::from_millis(100);
/// A link is thin if a batch would wait this long, or longer than normal when it has lately been thin.
const WAIT_LONG: Duration = Duration::from_millis(70);
const THIN_MEMORY: Duration = Duration::from_secs(1);
/// The uplink is crowded once most links have had a wait for this long.
const CROWDED_AFTER: Duration = Duration::from_millis(200);
/// How long a peer must have been silent before we stop sending it batches.
const WITHHOLD_AFTER: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
struct Supply {
    room: Room,
    /// Our own batches, and those that their owners have asked us to pass on.
    queue: Queue,
    /// Nobody hears the peer, so we leave its link to its site's clients.
    is_withheld: bool,
    /// The longest detour that a batch for it has lately been given, and until when that batch may be on its way.
    detour: (Duration, Duration),
    /// When its link last seemed thin, if that was lately.
    was_thin_at: Option<Duration>,
    /// It was, and already had a wait before this tick's batches.
    was_waiting: bool,
    /// Each lane that the peer has asked us to relay, as far as it has it or we have sent it.
    relays: VecDeque<Prefix>,
}

impl Supply {
    fn is_thin(&self) -> bool {
        self.was_waiting || self.own_wait() > WAIT_LONG
    }

    fn detour(&self, now: Duration) -> Duration {
        if now < self.detour.1 { self.detour.0 } else { Duration::ZERO }
    }

    /// What is left of the link behind the batches that wait for it.
    fn room(&self) -> Room {
        self.room.behind(if self.is_withheld { 0 } else { self.queue.bytes() })
    }

    fn wait(&self) -> Duration {
        self.room().wait
    }

    fn own_wait(&self) -> Duration {
        self.room().own_wait
    }
}

/// Tells an uplink that is too thin for a copy to every peer from one that is only busy with a large value.
#[derive(Debug, Default)]
struct Crowding {
    /// Since when most links have had a wait.
    waiting_since: Option<Duration>,
    remembered_until: Duration,
    is_crowded: bool,
}

impl Crowding {
    fn tick(&mut self, now: Duration, median_wait: Duration) {
        self.waiting_since = (median_wait > WAIT_NORMAL).then(|| self.waiting_since.unwrap_or(now));
        let has_lasted = |since: Duration| now > since + CROWDED_AFTER || now < self.remembered_until;
        self.is_crowded = self.waiting_since.is_some_and(has_lasted);
        if self.is_crowded {
            self.remembered_until = now + THIN_MEMORY;
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Supplies {
    supplies: BTreeMap<MemberId, Supply>,
    /// Our lane, as far as it has been given to the links.
    routed: Option<Prefix>,
    median_wait: Duration,
    crowding: Crowding,
    /// The batches of our lane that a peer was asked to repair for all, and until when we count on that.
    repaired: BTreeMap<u64, Duration>,
    /// The batches of our lane below this index have been queued again, and until this time a request for one adds nothing.
    rewound: (u64, Duration),
}

impl Supplies {
    pub fn handle_room(&mut self, to: MemberId, room: Room) {
        if let Some(supply) = self.supplies.get_mut(&to) {
            supply.room = room;
        }
    }

    pub fn set_relays(&mut self, to: MemberId, wanted: &[Prefix]) {
        let Some(Supply { relays, .. }) = self.supplies.get_mut(&to) else { return };
        let resume = |prefix: &Prefix| {
            relays.iter().filter(|old| old.run == prefix.run).fold(*prefix, |a, b| a.max(*b))
        };
        *relays = wanted.iter().map(resume).collect();
    }

    pub fn pass_on(&mut self, to: MemberId, run: Run, index: u64, bytes: usize) {
        if let Some(supply) = self.supplies.get_mut(&to) {
            supply.queue.push(Parcel::direct(run, index), bytes);
        }
    }

    /// Keeps a supply for each other member, and finds a way to each of them for our new batches.
    pub fn tick(&mut self, agreement: &Agreement, peers: &Peers, situation: &Situation) {
        let Situation { now, connected, .. } = *situation;
        self.supplies.retain(|id, _| peers.get(*id).is_some_and(|peer| peer.is_member));
        for (id, peer) in peers.all().filter(|(_, peer)| peer.is_member) {
            let supply = self.supplies.entry(id).or_default();
            supply.queue.drop_applied(agreement.lanes().applied_somewhere());
            supply.was_waiting = supply.was_thin_at.is_some() && supply.own_wait() > WAIT_NORMAL;
            supply.was_thin_at = if supply.is_thin() {
                Some(now)
            } else {
                supply.was_thin_at.filter(|at| now < *at + THIN_MEMORY)
            };
            let is_lasting = peer.suspected_since().is_some_and(|since| now > since + WITHHOLD_AFTER);
            supply.is_withheld = is_lasting && connected && peers.majority_suspects(id);
        }
        let mut waits: Vec<_> = self.supplies.values().map(Supply::wait).collect();
        waits.sort();
        self.median_wait = waits.get(waits.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        self.crowding.tick(now, self.median_wait);

        let Prefix { run, .. } = agreement.own_lane();
        let first =
            self.routed.replace(agreement.own_lane()).filter(|old| old.run == run).map_or(0, |old| old.count);
        for (index, held) in agreement.lanes().get(run).into_iter().flat_map(|lane| lane.from(first)) {
            let (mut routes, bytes) = (self.routes(run.member, peers), held.message().len());
            // A peer that has been sent this batch's piece ahead would get it twice by a detour.
            let is_prepaid = |to| bytes > BATCH_BYTES_MAX && self.supplies[&to].room().prepaid_bytes > 0;
            routes.iter_mut().filter(|route| is_prepaid(route.to)).for_each(|route| route.via = None);
            for (route, via) in routes.iter().filter_map(|route| Some((route, route.via?))) {
                let supply = self.supplies.get_mut(&route.to).expect("each route has a supply");
                let detour = situation.pace.bound(via.detour);
                supply.detour = (supply.detour(now).max(detour), now + via.wait + detour);
            }
            for direct in routes.iter().filter(|route| route.via.is_none()) {
                let helped = routes.iter().filter(|route| route.via.is_some_and(|via| via.peer == direct.to));
                let parcel = Parcel { run, index, onward: helped.map(|route| route.to).collect() };
                self.supplies.get_mut(&direct.to).expect("each route has a supply").queue.push(parcel, bytes);
            }
        }
    }

    /// We have been cut off, so what we sent meanwhile was probably lost. We send each peer all that it has not
    /// confirmed again, without waiting to be asked, since nothing that follows it in the lane can commit before.
    pub fn rewind(
        &mut self,
        floor_before: Duration,
        agreement: &Agreement,
        peers: &Peers,
        situation: &Situation,
    ) {
        let Some(Prefix { run, count }) = self.routed else { return };
        // On thin links it is our own queue that has cut us off, and a second copy would only lengthen it.
        let is_thin = self.supplies.values().any(|supply| supply.was_thin_at.is_some());
        // If even the nearest peer that hears us is now farther than a majority was, our batches are only delayed.
        let mut hearing = peers.responsive().filter(|(_, peer)| !peer.suspects(run.member));
        let was_lost = hearing.any(|(_, peer)| peer.distance() <= floor_before.into());
        let Some(lane) = agreement.lanes().get(run).filter(|_| was_lost && !is_thin) else { return };
        for (id, supply) in &mut self.supplies {
            let first = peers.get(*id).map_or(0, |peer| peer.held(run)).max(lane.applied_somewhere());
            supply.queue = Queue::default();
            for (index, held) in lane.from(first).take_while(|(index, _)| *index < count) {
                supply.queue.push(Parcel::direct(run, index), held.message().len());
            }
        }
        self.rewound = (count, situation.now + situation.pace.retry_delay);
    }

    fn routes(&self, me: MemberId, peers: &Peers) -> Vec<Route> {
        let route = |(&to, supply): (_, &Supply)| Route {
            to,
            wait: if self.crowding.is_crowded { supply.wait() } else { supply.own_wait() },
            is_thin: supply.is_thin(),
            via: None,
        };
        let mut routes: Vec<_> = self.supplies.iter().map(route).collect();
        routes::choose(me, &mut routes, self.crowding.is_crowded, peers);
        routes
    }

    /// How long a batch that we pass on to this peer would wait for the link.
    pub fn wait(&self, to: MemberId) -> Duration {
        self.supplies.get(&to).map_or(Duration::ZERO, Supply::wait)
    }

    /// How much later than we send it this peer may get our next status, if its link is full.
    pub fn status_spacing(&self, to: MemberId) -> Duration {
        self.supplies.get(&to).map_or(Duration::ZERO, |supply| supply.room.status_spacing())
    }

    /// The first batch of our lane that is on its way to this peer, and waits for one of our links. A link with
    /// room takes a batch together with the heartbeat that would name it.
    pub fn first_unsent(&self, to: MemberId, run: Run) -> Option<u64> {
        let first = |(&id, supply): (_, &Supply)| {
            let is_for_it = |batch: &&Parcel| batch.run == run && (id == to || batch.onward.contains(&to));
            supply.queue.first_few().find(is_for_it).map(|batch| batch.index)
        };
        self.supplies.iter().filter(|(_, supply)| supply.wait() > WAIT_NORMAL / 3).filter_map(first).min()
    }

    /// How much longer than by the direct way our batches may take to reach this peer, once they have left.
    pub fn detour(&self, now: Duration, to: MemberId) -> Duration {
        self.supplies.get(&to).map_or(Duration::ZERO, |supply| supply.detour(now))
    }

    /// How much more of our lane could reach a majority. A peer that is down has the best link of all, and is left out.
    pub fn allowance(&self, agreement: &Agreement, peers: &Peers) -> (Allowance, bool) {
        let is_up = |route: &Route| {
            !self.supplies[&route.to].is_withheld && peers.get(route.to).is_some_and(|peer| peer.is_up())
        };
        let room = |route: Route| {
            let spare_bytes = self.supplies[&route.to].room().spare_bytes;
            Room { spare_bytes, ..self.supplies[&route.via.map_or(route.to, |via| via.peer)].room() }
        };
        // A link to a peer that has long not heard us carries nothing, and no report will ever raise its estimate.
        let is_dead = |route: &Route| {
            let is_deaf = peers.get(route.to).is_some_and(|peer| peer.suspects(agreement.me()));
            is_deaf && route.via.is_none() && !self.supplies[&route.to].room.is_heard
        };
        let mut routes: Vec<_> = self.routes(agreement.me(), peers).into_iter().filter(is_up).collect();
        if !routes.iter().all(is_dead) {
            routes.retain(|route| !is_dead(route));
        }
        Allowance::of(routes.into_iter().map(room).collect(), agreement.members().quorum().saturating_sub(1))
    }

    /// The message with which to answer a request for a batch of our lane, if any. Links that have just become thin
    /// have all lost much the same. So each such batch crosses one of them, and that peer passes it on.
    pub fn repair(
        &mut self,
        to: MemberId,
        (run, index): (Run, u64),
        peers: &Peers,
        situation: &Situation,
    ) -> Option<Parcel> {
        if index < self.rewound.0 && situation.now < self.rewound.1 {
            return None;
        }
        if !self.supplies.get(&to).is_some_and(Supply::is_thin) {
            return Some(Parcel::direct(run, index));
        }
        self.repaired.retain(|_, until| situation.now < *until);
        if self.repaired.contains_key(&index) {
            return None;
        }
        self.repaired.insert(index, situation.now + situation.pace.retry_delay / 2);
        let lacking = peers.up().filter(|(id, peer)| *id != to && peer.held(run) <= index);
        Some(Parcel { run, index, onward: lacking.map(|(id, _)| id).collect() })
    }

    pub fn poll_own(&mut self, to: MemberId) -> Option<Parcel> {
        self.supplies.get_mut(&to).filter(|supply| !supply.is_withheld)?.queue.pop()
    }

    /// The relayed lanes take turns.
    pub fn poll_relayed(
        &mut self,
        now: Duration,
        to: MemberId,
        lanes: &Lanes,
        peers: &Peers,
    ) -> Option<Parcel> {
        // Links that wait together may share an uplink, where a relay on one would take from our lane on the rest.
        let has_room = self.median_wait <= WAIT_NORMAL;
        let Supply { relays, .. } =
            self.supplies.get_mut(&to).filter(|supply| has_room && !supply.is_withheld)?;
        (0..relays.len()).find_map(|_| {
            let oldest = now.saturating_sub(peers.get(to)?.round_trip() + RELAY_BACKLOG);
            relays.rotate_left(1);
            let relay = relays.back_mut()?;
            lanes.get(relay.run)?.from(relay.count).find_map(|(index, held)| {
                relay.count = index + 1;
                (held.arrived_at() >= oldest).then(|| Parcel::direct(relay.run, index))
            })
        })
    }
}
