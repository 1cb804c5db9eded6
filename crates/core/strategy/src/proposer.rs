//! When to propose: as the first in the hedging order, as a hedger, or as one of equals.
//!
//! Every delay here only saves redundant work. When a delay expires we add a vote, and no vote can undo the work of
//! another proposer or keep a slot from being decided.

use std::time::Duration;

use quorumline_agreement::{Agreement, Cut, Incarnation, MemberId, Moves, Opening, Prefix, SlotId};

use crate::lanes::{Arrivals, names_lost_batch, spread};
use crate::order::{Ordering, after_notice};
use crate::overdue::Overdue;
use crate::peers::{Pace, Peers};
use crate::situation::{Situation, hears_majority_without};

/// A symmetric slot costs each replica several syncs and broadcasts, so such slots are spaced wider.
const SYMMETRIC_SPACING_FACTOR: u32 = 4;

/// What the other parts of the strategy know, for the proposer to go by.
pub(crate) struct Evidence<'a> {
    pub situation: &'a Situation,
    pub peers: &'a Peers,
    pub arrivals: &'a Arrivals,
    pub ordering: &'a Ordering,
    pub hedging_delay: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct Proposer {
    /// The tip, and since when it has been that slot.
    tip: Option<(SlotId, Duration)>,
    overdue: Overdue,
    /// Our last proposal in a symmetric era.
    as_equal: Option<(SlotId, Cut)>,
}

impl Proposer {
    pub fn new(agreement: &Agreement) -> Self {
        Self { overdue: Overdue::new(agreement), ..Self::default() }
    }

    /// Joins the tip if its first proposer is not doing the job, and so on down the order.
    ///
    /// Once a batch is overdue we hedge against every remaining proposer, and propose the batch ourselves in a
    /// symmetric era. If each successor got its own timeout, a faulty minority's timeouts would add up.
    pub fn hedge(&mut self, moves: &mut Moves, evidence: &Evidence) {
        let Situation { now, connected, .. } = *evidence.situation;
        self.tip.take_if(|(slot, _)| *slot != moves.tip().slot());
        let (_, tip_since) = *self.tip.get_or_insert((moves.tip().slot(), now));
        self.overdue.tick(moves, evidence.peers, evidence.situation, || evidence.widely_held(moves));
        if self.overdue.is_any(moves) || (connected && names_lost_batch(moves, evidence.peers)) {
            moves.hedge_before_tip();
        }
        // While cut off we go one slot at a time. Whatever we piled up would have to be decided on our return.
        while evidence.is_tip_new(moves)
            && moves.may_vote()
            && (connected || moves.tip().undecided.is_empty())
        {
            let hedges = match moves.tip().era.first() {
                None => return self.propose_as_equal(tip_since, moves, evidence),
                // If peers have passed us over already, our opening would only split the slot.
                Some(first) if first == moves.incarnation() => {
                    moves.has_peer_hedged() && self.overdue.is_any(moves)
                }
                Some(first) => self.overdue.is_any(moves) || evidence.has_failed(first, moves),
            };
            // If the successor has been removed from the members, a first proposer can be its own successor.
            let is_heir = !moves.may_open()
                && after_notice(&moves.tip().era.order).is_some_and(|next| next[0] == moves.incarnation());
            let tip = moves.tip().number;
            match (hedges, is_heir) {
                (true, _) => moves.hedge(),
                (false, true) => moves.expect_handover(),
                (false, false) => {}
            }
            // A hedge does nothing while the disk has no room for it.
            if moves.tip().number == tip {
                return;
            }
        }
    }

    fn propose_as_equal(&mut self, tip_since: Duration, moves: &mut Moves, evidence: &Evidence) {
        let Situation { now, connected, spacing, .. } = *evidence.situation;
        if now < tip_since + spacing * SYMMETRIC_SPACING_FACTOR {
            return;
        }
        let (cut, next_order) = (evidence.cut_as_equal(moves), evidence.ordering.next_order(moves.tip()));
        let is_wanted = moves.lanes().oldest_beyond(&moves.tip().covered, &cut).is_some()
            || (connected && next_order.is_some());
        // Proposing the same cut each time that it seems to be losing would open slots without end.
        let is_pending =
            |(slot, proposed): &(SlotId, Cut)| *proposed == cut && moves.tip().undecided.contains(slot);
        if is_wanted && !self.as_equal.as_ref().is_some_and(is_pending) {
            self.as_equal = Some((moves.tip().slot(), cut.clone()));
            moves.propose_within(&cut, next_order);
        }
    }
}

impl Evidence<'_> {
    /// What to open the tip with, if it is for us to open it and there is a reason to. A batch that we would
    /// leave out is no reason, or we would open slot after slot for it.
    pub fn opening(&self, agreement: &Agreement) -> Option<Opening> {
        if !agreement.may_open() || !self.is_tip_new(agreement) {
            return None;
        }
        let (limit, next_order) = (self.opening_cut(agreement), self.ordering.next_order(agreement.tip()));
        let (us, has_given_notice) =
            (agreement.incarnation(), after_notice(&agreement.tip().era.order).is_some());
        let next_order = match next_order {
            None if has_given_notice => return None,
            Some(order)
                if !has_given_notice && order.iter().skip(1).any(|incarnation| *incarnation == us) =>
            {
                Some([vec![us], order].concat())
            }
            next_order => next_order,
        };
        let has_reason = agreement.has_queued_commands()
            || next_order.is_some()
            || agreement.lanes().oldest_beyond(&agreement.tip().covered, &limit).is_some();
        has_reason.then_some(Opening { limit, next_order })
    }

    /// The voters that are worth waiting for beyond a majority. One whose syncs outlast that wait is not.
    pub fn awaited_voters(&self, agreement: &Agreement) -> Vec<MemberId> {
        let voters = self.peers.responsive().filter(|(_, peer)| {
            let sync_time = Duration::from_micros(peer.measurements.sync_us.into());
            peer.is_voting() && !peer.suspects(agreement.me()) && sync_time <= self.situation.pace.retry_delay
        });
        voters.map(|(id, _)| id).chain(agreement.is_voter().then(|| agreement.me())).collect()
    }

    /// Whether the tip is open, and has not been decided without us.
    fn is_tip_new(&self, agreement: &Agreement) -> bool {
        agreement.tip().is_open && agreement.tip().number > self.situation.furthest_applied
    }

    /// The part of what we would propose that a majority says it holds.
    fn widely_held(&self, agreement: &Agreement) -> Cut {
        let held = |prefix| Prefix { count: self.peers.held_by_majority(prefix, agreement), ..prefix };
        self.opening_cut(agreement).prefixes().map(held).collect()
    }

    fn opening_cut(&self, agreement: &Agreement) -> Cut {
        spread::limit(self.situation.now, agreement, self.peers)
    }

    /// What to propose as one of equals. Each step of such a slot waits for every batch that any proposal names. On full
    /// wires no hedge brings those sooner, so we name only what a majority holds, if we hear enough peers to know that.
    fn cut_as_equal(&self, agreement: &Agreement) -> Cut {
        let hears_majority = self.peers.reachable().count() + 1 >= agreement.members().quorum();
        if !self.situation.has_idle_links && hears_majority {
            self.widely_held(agreement)
        } else {
            self.opening_cut(agreement)
        }
    }

    /// Whether there is no reason to wait for this first proposer until a batch is overdue.
    fn has_failed(&self, first: Incarnation, agreement: &Agreement) -> bool {
        let peers = self.peers;
        let is_gone = peers
            .get(first.member)
            .is_none_or(|peer| peer.incarnation().is_some_and(|incarnation| incarnation > first));
        let held = agreement.lanes().get(first).map_or(0, |lane| lane.held());
        // A wrong hedge sends the slot into rounds. It is wrong if the rest of us are no majority, or if a
        // peer has more of the first's lane, perhaps with this slot's opening, and is about to pass it on.
        let is_replaceable = || {
            hears_majority_without((!is_gone).then_some(first.member), agreement, peers)
                && peers.responsive().all(|(id, peer)| id == first.member || peer.held(first) <= held)
        };
        if agreement.oldest_uncovered().is_none() {
            // No batch is waiting. Replace the first proposer now, ahead of the next append, only if its failure is
            // evident to all.
            let is_blocked = peers.is_lost(first.member) && self.is_silent(first, agreement);
            return (is_gone || is_blocked) && is_replaceable();
        }
        let seems_down =
            is_gone || self.is_silent(first, agreement) || self.is_losing_batches(first, agreement);
        self.hedging_delay.is_zero() || (seems_down && is_replaceable())
    }

    /// Whether the first proposer is heard, but its links drop its batches and no repair has come in time. False if the
    /// links to us are full, since those drop every peer's batches and a successor would do no better.
    fn is_losing_batches(&self, first: Incarnation, agreement: &Agreement) -> bool {
        if !self.situation.has_idle_links {
            return false;
        }
        let direct_end = self.arrivals.of(first).direct_end;
        let Some(lane) = agreement.lanes().get(first).filter(|lane| direct_end > lane.first_missing()) else {
            return false;
        };
        let Situation { now, pace: Pace { floor, lane_delay, .. }, .. } = *self.situation;
        let beyond_gap = lane.from(lane.first_missing()).next();
        beyond_gap.is_some_and(|(_, held)| now > held.arrived_at() + floor + lane_delay + self.hedging_delay)
            || agreement.has_peer_hedged()
    }

    fn is_silent(&self, first: Incarnation, agreement: &Agreement) -> bool {
        let (now, peers) = (self.situation.now, self.peers);
        let Some(peer) = peers.get(first.member) else { return true };
        let opened_at = agreement.lanes().get(first).map_or(Duration::ZERO, |lane| lane.grew_at());
        // A spike silences the near peers first.
        let spread = if self.situation.is_stormy { self.situation.pace.floor } else { Duration::ZERO };
        let is_quiet_since = |time: Duration| now >= time + self.hedging_delay.max(peer.slack()) + spread;
        let Some(since) = peer.suspected_since().filter(|_| !peer.is_reachable()) else {
            return (!peer.is_current() || peer.is_deaf(first.member, agreement))
                && is_quiet_since(opened_at);
        };
        // If others still hear it after they have had time to say otherwise, only our own link has failed.
        let is_heard_by_others = peers
            .responsive()
            .any(|(_, other)| !other.suspects(first.member) && now > since + other.answer_time());
        is_quiet_since(opened_at.max(peer.heard_at()))
            && (!is_heard_by_others || peers.majority_suspects(first.member))
    }
}
