//! Finds the batches that we lack, and decides when to ask for them.
//!
//! Each missing batch has at most one *supplier*: a peer whose heartbeat says that it owes us the batch, or one that we
//! have asked. A batch without a supplier is asked for at once. Asking for any other is a hedge, which the [`Budget`]
//! must pay for. A replica that is *catching up* has no lane doubled at all, since its inbound links are full.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use quorumline_agreement::{Incarnation, Lane, Lanes, MemberId, Moves, Prefix};

use super::arrivals::Arrivals;
use super::budget::{Budget, LaneBudget};
use super::relay::{Relay, RelayBudget};
use super::requests::{Requests, Wanted};
use crate::message::RelayOrder;
use crate::peers::{Peer, Peers};
use crate::situation::Situation;

/// The cost of starting a relay, in batches, since a relay runs for a round trip before it can be stopped. A relay
/// starts only if the budget holds twice this.
const RELAY_START_BATCHES: u64 = 32;
/// A supplier that has left a batch missing for so many retry delays loses its claim to that one and to the next few,
/// whatever the budget. So a faulty supplier cannot hold a lane up, and waiting adds only a trickle of second copies.
const STUCK_RETRY_DELAYS: u32 = 2;
const STUCK_BATCHES: u64 = 16;
/// A lane's mean size of batch is taken over about so many.
const MEAN_BATCHES: f64 = 16.0;

#[derive(Debug, Default)]
pub(crate) struct Fetcher {
    lanes: BTreeMap<Incarnation, Fetch>,
    /// The lanes' count of batches given up, at the last tick.
    given_up: u64,
    budget: Budget,
}

#[derive(Debug, Default)]
struct Fetch {
    relay: Relay,
    /// The batches that we have found to be held, from the first that we need. It only saves looking at them again.
    filled: Range<u64>,
    /// Since when a peer has come further than we have, and how far that is.
    trailing: Option<(Duration, u64)>,
    /// Since when we have lacked something below this index. Later batches may still be on their way.
    wanted: Option<(Duration, u64)>,
    requests: Requests,
    /// The mean size of its latest batches, which is what a hedge costs for each.
    batch_bytes: f64,
    /// The end of the lane when the relay was last paid for.
    paid_end: u64,
    /// The first batch that is due and that a supplier owes us, and since when it has been that one.
    awaited: Option<(u64, Duration)>,
}

impl Fetcher {
    /// A batch that we lacked has arrived.
    pub fn handle_new_batch(&mut self, incarnation: Incarnation, bytes: usize) {
        self.budget.handle_new_batch(bytes);
        let mean = &mut self.lanes.entry(incarnation).or_default().batch_bytes;
        *mean += (bytes as f64 - *mean) / if *mean == 0.0 { 1.0 } else { MEAN_BATCHES };
    }

    /// Asks for what we need to vote, and what we need to apply. If our store must copy a peer, that is only what is recent.
    pub fn tick(&mut self, situation: &Situation, moves: &mut Moves, arrivals: &Arrivals, peers: &Peers) {
        let Situation { now, is_catching_up, has_idle_links, .. } = *situation;
        if !moves.has_room_for_batches() || moves.declines_batches() {
            return *self = Self::default();
        }
        let (own, lanes) = (moves.incarnation(), moves.lanes());
        // If only a minority is known to have dropped our next slot, there may be nobody to copy, while the
        // rest still hold what that slot needs.
        let is_in_doubt = moves.is_stalled()
            && !moves.is_catch_up_flowing()
            && !moves.has_retired_next_slot()
            && moves.outrun_by() < moves.members().quorum();
        let applied = (!moves.is_behind() || is_in_doubt).then(|| moves.applied().cut());
        let mut requests = Vec::new();
        self.lanes.retain(|incarnation, _| lanes.get(*incarnation).is_some());
        if std::mem::replace(&mut self.given_up, lanes.given_up()) != self.given_up {
            self.lanes.values_mut().for_each(|fetch| fetch.filled = 0..0);
        }
        self.budget.tick(now, situation.idle_bytes_per_s);
        let doubling_max = peers.all().count().div_ceil(3);
        for (incarnation, lane) in lanes.iter().filter(|(incarnation, _)| *incarnation != own) {
            let start = applied
                .map_or_else(|| moves.first_recent_batch(incarnation), |applied| applied.count(incarnation));
            if start == u64::MAX {
                self.lanes.remove(&incarnation);
                continue;
            }
            let may_double =
                self.lanes.values().filter(|fetch| fetch.relay.is_doubling()).count() < doubling_max;
            let fetch = self.lanes.entry(incarnation).or_default();
            let detour = peers.get(incarnation.member).map_or(Duration::ZERO, Peer::detour);
            // Do not ask for batches that are still queued at their owner, which would send them twice over a full
            // link. The owner's claim is ignored in two cases. If we already have the batch that it names, the claim is
            // stale. If the owner cannot hear us, it gets no reports, so its link has stopped and the queued batches
            // will never leave.
            let owner = peers.get(incarnation.member).filter(|owner| !owner.cannot_hear_us(now));
            let unsent = owner.and_then(|owner| owner.unsent(incarnation));
            let sent = unsent.filter(|index| *index >= lane.first_missing()).unwrap_or(u64::MAX);
            let overdue = fetch.overdue(now, (detour, sent), incarnation, lane, peers);
            let mut lane_budget = self.budget.for_batches_of(fetch.batch_bytes);
            let has_owner =
                suppliers(situation, peers).any(|(_, peer)| peer.incarnation() == Some(incarnation));
            let was_hedge = fetch.relay.is_hedge();
            let has_budget = (!has_owner && has_idle_links)
                || lane_budget.batches() > if was_hedge { 0 } else { 2 * RELAY_START_BATCHES };
            let means = RelayBudget { has_budget, may_double, has_idle_links };
            fetch.relay.update(
                now,
                (incarnation, lane),
                arrivals.of(incarnation),
                overdue.is_some(),
                means,
                (own.member, peers),
            );
            if is_catching_up && fetch.relay.is_doubling() {
                fetch.relay = Relay::default();
            }
            fetch.pay_for_relay(lane, was_hedge, Some(&mut lane_budget).filter(|_| has_owner));
            let end = lane.end().max(lane.decided()).max(overdue.unwrap_or(0)).min(sent);
            let due = fetch.due(now, detour, lane, start..end, peers);
            let owed_from = fetch.owed_from(situation, (incarnation, lane), &due, peers);
            let spilled = moves.spilled_batches(incarnation).filter(|it| due.start < it.end).collect();
            let wanted = Wanted { due, spilled, owed_from, is_catching_up, has_idle_links };
            let asked =
                fetch.requests.tick(now, (incarnation, lane), wanted, &mut lane_budget, (own.member, peers));
            requests.extend(asked.into_iter().map(|(peer, gaps)| (peer, incarnation, gaps)));
        }
        requests
            .into_iter()
            .for_each(|(peer, incarnation, gaps)| moves.ask_for_batches(peer, incarnation, gaps));
    }

    /// The lanes that we want `peer` to pass on.
    pub fn relays(&self, peer: MemberId, lanes: &Lanes) -> Vec<RelayOrder> {
        let order = |(incarnation, lane): (_, &Lane)| RelayOrder {
            from: Prefix { incarnation, count: lane.first_missing() },
            is_hedge: !self.lanes[&incarnation].relay.has_replaced_owner(),
        };
        let is_asked =
            |incarnation, _: &Lane| self.lanes.get(&incarnation).is_some_and(|it| it.relay.asks(peer));
        lanes.to_name(is_asked).map(order).collect()
    }

    pub fn has_budget(&self) -> bool {
        !self.budget.is_spent()
    }

    /// Whether a relay supplies this lane in place of its owner.
    pub fn has_replaced_owner(&self, incarnation: Incarnation) -> bool {
        self.lanes.get(&incarnation).is_some_and(|fetch| fetch.relay.has_replaced_owner())
    }
}

/// The peers that may still deliver what they owe us. Silence on our link alone proves nothing, as it may be a spike.
fn suppliers<'a>(situation: &Situation, peers: &'a Peers) -> impl Iterator<Item = (MemberId, &'a Peer)> {
    let is_lost = |id, peer: &Peer| peer.is_suspected() && situation.connected && peers.majority_suspects(id);
    peers.up().filter(move |(id, peer)| !is_lost(*id, peer) && !peer.cannot_hear_us(situation.now))
}

impl Fetch {
    /// Charges the budget for the batches that a hedging relay duplicates. `lane_budget` is `None` if their owner is
    /// lost.
    fn pay_for_relay(&mut self, lane: &Lane, was_hedge: bool, lane_budget: Option<&mut LaneBudget>) {
        let grown = lane.end().saturating_sub(std::mem::replace(&mut self.paid_end, lane.end()));
        if let Some(lane_budget) = lane_budget.filter(|_| self.relay.is_hedge()) {
            lane_budget.spend(if was_hedge { grown } else { RELAY_START_BATCHES });
        }
    }

    /// The first of the `due` batches that has a supplier without our asking.
    fn owed_from(
        &mut self,
        situation: &Situation,
        (incarnation, lane): (Incarnation, &Lane),
        due: &Range<u64>,
        peers: &Peers,
    ) -> u64 {
        let is_replaced = |id| id == incarnation.member && self.relay.has_replaced_owner();
        let claims = suppliers(situation, peers).filter(|(id, _)| !is_replaced(*id));
        let claimed = claims.filter_map(|(_, peer)| peer.owed_from(incarnation)).min().unwrap_or(u64::MAX);
        let first = lane.gaps(claimed.clamp(due.start, due.end)..due.end).next().map(|gap| gap.start);
        self.awaited.take_if(|(index, _)| Some(*index) != first);
        self.awaited = self.awaited.or(first.map(|index| (index, situation.now)));
        let is_stuck = |(_, since): &(_, Duration)| {
            situation.now > *since + STUCK_RETRY_DELAYS * situation.pace.retry_delay
        };
        self.awaited.filter(is_stuck).map_or(claimed, |(index, _)| index + STUCK_BATCHES)
    }

    /// How far peers have come, if that is further than us and has been for longer than jitter explains.
    fn overdue(
        &mut self,
        now: Duration,
        (detour, sent): (Duration, u64),
        incarnation: Incarnation,
        lane: &Lane,
        peers: &Peers,
    ) -> Option<u64> {
        let furthest = peers.up().map(|(_, peer)| peer.held(incarnation)).max().unwrap_or(0).min(sent);
        self.trailing.take_if(|(_, count)| *count <= lane.first_missing() || *count > furthest);
        if furthest <= lane.first_missing() {
            return None;
        }
        let (since, count) = *self.trailing.get_or_insert((now, furthest));
        (now >= since + detour + peers.pace().slack).then_some(count)
    }

    /// The part of the `needed` batches in which a gap is worth asking for now. A new gap first gets the time
    /// that error correction, or the detour that its owner has announced, may take to fill it.
    fn due(
        &mut self,
        now: Duration,
        detour: Duration,
        lane: &Lane,
        needed: Range<u64>,
        peers: &Peers,
    ) -> Range<u64> {
        let mut filled = if self.filled.contains(&needed.start) { self.filled.end } else { needed.start };
        while lane.get(filled).is_some() {
            filled += 1;
        }
        self.filled = needed.start..filled;
        self.wanted.take_if(|(_, end)| *end <= filled);
        if filled >= needed.end {
            self.wanted = None;
            return filled..filled;
        }
        let (since, end) = *self.wanted.get_or_insert((now, needed.end));
        let due_at = since + detour + peers.pace().slack;
        let end = match now {
            _ if now < due_at => filled,
            _ if now < due_at + detour => end.min(needed.end),
            _ => needed.end,
        };
        filled..end
    }
}
