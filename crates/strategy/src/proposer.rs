//! When to propose: as the first in the hedging order, as a hedger, or as one of equals.
//!
//! Every delay here only saves redundant work. When one runs out we add a vote, and no vote can undo the
//! work of another proposer or keep a slot from being decided.

use std::time::Duration;

use quorumline_agreement::{Agreement, Cut, EraId, MemberId, Moves, Opening, Prefix, Run, SlotId};

use crate::lanes::{Arrivals, Spread};
use crate::order::Ordering;
use crate::peers::{Pace, Peers};
use crate::situation::{Situation, hears_majority_without};

/// A symmetric slot costs each replica several syncs and broadcasts, so such slots are spaced wider.
const SYMMETRIC_SPACING_FACTOR: u32 = 4;
/// How much longer we wait before a hedge that is unlikely to help.
const FUTILE_DELAY_FACTOR: u32 = 16;

/// Tells for how long something has stayed the same.
#[derive(Debug)]
struct Unchanged<T> {
    value: Option<T>,
    since: Duration,
}

impl<T> Default for Unchanged<T> {
    fn default() -> Self {
        Self { value: None, since: Duration::ZERO }
    }
}

impl<T: PartialEq> Unchanged<T> {
    fn note(&mut self, now: Duration, value: Option<T>) {
        if self.value != value {
            *self = Self { value, since: now };
        }
    }
}

/// What the other parts of the strategy know, for the proposer to go by.
pub(crate) struct Evidence<'a> {
    pub situation: &'a Situation,
    pub peers: &'a Peers,
    pub arrivals: &'a Arrivals,
    pub spread: &'a Spread,
    pub ordering: &'a Ordering,
    pub hedging_delay: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct Proposer {
    tip: Unchanged<SlotId>,
    /// The era of the last applied slot. The tip's is a later one while a slot that ends an era is open.
    era: Unchanged<EraId>,
    tip_era: Unchanged<EraId>,
    applied: Unchanged<u64>,
    uncovered: Unchanged<(Run, u64)>,
    /// What a majority held at this time. The first proposer owes us an opening that covers all of it.
    owed: (Duration, Cut),
    /// Our last proposal in a symmetric era.
    as_equal: Option<(SlotId, Cut)>,
}

impl Proposer {
    /// Joins the tip if its first proposer is not doing the job, and so on down the order.
    pub fn hedge(&mut self, moves: &mut Moves, evidence: &Evidence) {
        let Situation { now, connected, .. } = *evidence.situation;
        self.tip.note(now, Some(moves.tip().slot()));
        self.era.note(now, Some(moves.applied().era().id));
        self.applied.note(now, Some(moves.applied().slot()));
        self.uncovered.note(now, moves.oldest_uncovered());
        // A slot beyond an undecided handover may turn out to be void, so it pays no debt yet.
        let paid = if moves.tip().handovers == 0 { &moves.tip().covered } else { moves.applied().cut() };
        // No opening can name the lane of a removed member.
        self.owed.1.retain(|id| moves.members().get(id).is_some());
        if moves.lanes().oldest_beyond(paid, &self.owed.1).is_none() {
            self.owed = (now, evidence.widely_held(moves));
        }
        // While cut off we go one slot at a time. Whatever we piled up would have to be decided on our return.
        while evidence.is_tip_new(moves)
            && moves.may_vote()
            && (connected || moves.tip().undecided.is_empty())
        {
            self.tip_era.note(now, Some(moves.tip().era.id));
            match moves.tip().era.first() {
                None => return self.propose_as_equal(moves, evidence),
                Some(first) if first != moves.run() && self.should_hedge(first, moves, evidence) => {
                    moves.hedge()
                }
                Some(_) => return,
            }
        }
    }

    fn should_hedge(&self, first: Run, agreement: &Agreement, evidence: &Evidence) -> bool {
        let peers = evidence.peers;
        let is_gone = peers.get(first.member).is_none_or(|peer| peer.run().is_some_and(|run| run > first));
        let held = agreement.lanes().get(first).map_or(0, |lane| lane.held());
        // A wrong hedge sends the slot into rounds. It is wrong if the rest of us are no majority, or if a
        // peer has more of the first's lane, perhaps with this slot's opening, and is about to pass it on.
        let is_replaceable = || {
            hears_majority_without((!is_gone).then_some(first.member), agreement, peers)
                && peers.responsive().all(|(id, peer)| id == first.member || peer.held(first) <= held)
        };
        if agreement.oldest_uncovered().is_none() {
            // With nothing to do, clear the way for the next append if all can see that it is blocked.
            let is_blocked = peers.majority_suspects(first.member) && evidence.is_silent(first, agreement);
            return (is_gone || is_blocked) && is_replaceable();
        }
        let has_failed =
            is_gone || evidence.is_silent(first, agreement) || evidence.is_losing_batches(first, agreement);
        evidence.hedging_delay.is_zero()
            || self.is_too_slow(first, agreement, evidence)
            || (has_failed && is_replaceable())
    }

    /// Whether a first proposer that is alive has left batches out for too long.
    fn is_too_slow(&self, first: Run, agreement: &Agreement, evidence: &Evidence) -> bool {
        let Situation { now, pace: Pace { retry_delay, floor, .. }, .. } = *evidence.situation;
        // It may only be slow to fetch a batch, so it gets a round trip more.
        let proposer = evidence.peers.get(first.member).filter(|peer| !peer.is_suspected());
        let round_trip = proposer.map_or(Duration::ZERO, |peer| peer.round_trip().min(floor));
        let has_waited = |since: Duration, factor| now > since + retry_delay * factor + round_trip;
        // An heir has had as long as its predecessor to get the batches, so it needs only the time to learn of its
        // turn, and none if it still lacks them. It gets longer while the handover is undecided, since we may be the
        // only one who has hedged. Once the time is up we hedge in slot after slot, until a majority does so in one.
        let (turn_began, turn) = match agreement.tip().handovers {
            0 => (self.era.since, retry_delay / 2),
            _ => (self.tip_era.since, retry_delay + round_trip),
        };
        // The debt is a whole cut, so a first proposer cannot keep its place by covering one batch now and then.
        let debt = agreement.lanes().oldest_beyond(&agreement.tip().covered, &self.owed.1);
        let has_defaulted = |(run, index)| {
            let could_pay = proposer.is_none_or(|peer| peer.held(run) > index);
            has_waited(self.owed.0, 1) && (now > turn_began + turn || !could_pay)
        };
        // While slots are being applied, a hedge for a batch that few have is futile: we would hedge alone.
        let is_futile = now < self.applied.since + retry_delay;
        let factor = if is_futile { FUTILE_DELAY_FACTOR } else { 1 };
        debt.is_some_and(has_defaulted) || has_waited(self.uncovered.since.max(turn_began), factor)
    }

    fn propose_as_equal(&mut self, moves: &mut Moves, evidence: &Evidence) {
        let Situation { now, connected, spacing, .. } = *evidence.situation;
        let next_order = evidence.ordering.next_order(moves.tip());
        let is_wanted = moves.oldest_uncovered().is_some() || (connected && next_order.is_some());
        if !is_wanted || now < self.tip.since + spacing * SYMMETRIC_SPACING_FACTOR {
            return;
        }
        // Proposing the same cut each time that it seems to be losing would open slots without end.
        let cut = moves.proposable();
        let is_pending =
            |(slot, proposed): &(SlotId, Cut)| *proposed == cut && moves.tip().undecided.contains(slot);
        if !self.as_equal.as_ref().is_some_and(is_pending) {
            self.as_equal = Some((moves.tip().slot(), cut));
            moves.propose(next_order);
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
        let has_reason = agreement.has_queued_commands()
            || next_order.is_some()
            || agreement.lanes().oldest_beyond(&agreement.tip().covered, &limit).is_some();
        has_reason.then_some(Opening { limit, next_order })
    }

    /// The voters that are worth waiting for beyond a majority. Every symmetric slot waits for them, so there we
    /// leave out any that is more than twice as far away as most.
    pub fn awaited_voters(&self, agreement: &Agreement) -> Vec<MemberId> {
        let voters =
            self.peers.responsive().filter(|(_, peer)| peer.is_voting() && !peer.suspects(agreement.me()));
        let mut voters: Vec<_> = voters.map(|(id, peer)| (peer.distance(), id)).collect();
        voters.sort();
        if let Some(&(median, _)) =
            voters.get(voters.len() / 2).filter(|_| agreement.tip().era.first().is_none())
        {
            voters.retain(|(distance, _)| *distance <= median + median + self.peers.pace().slack.into());
        }
        voters.into_iter().map(|(_, id)| id).chain(agreement.is_voter().then(|| agreement.me())).collect()
    }

    /// Whether the tip is open, and has not been decided without us.
    fn is_tip_new(&self, agreement: &Agreement) -> bool {
        agreement.tip().is_open && agreement.tip().number > self.situation.furthest_applied
    }

    /// The part of what we would propose that a majority says it holds.
    fn widely_held(&self, agreement: &Agreement) -> Cut {
        let held_by_majority = |Prefix { run, count }| {
            let mut held: Vec<_> =
                self.peers.responsive().map(|(_, peer)| peer.held(run)).chain([count]).collect();
            held.sort_by(|a, b| b.cmp(a));
            Some(Prefix { run, count: count.min(*held.get(agreement.members().quorum() - 1)?) })
        };
        self.opening_cut(agreement).prefixes().filter_map(held_by_majority).collect()
    }

    fn opening_cut(&self, agreement: &Agreement) -> Cut {
        self.spread.limit(self.situation.now, agreement, self.peers)
    }

    /// The first proposer talks, but its links drop its batches, and no repair has come in time.
    fn is_losing_batches(&self, first: Run, agreement: &Agreement) -> bool {
        let direct_end = self.arrivals.of(first).direct_end;
        let Some(lane) = agreement.lanes().get(first).filter(|lane| direct_end > lane.first_missing()) else {
            return false;
        };
        let Situation { now, pace: Pace { floor, lane_delay, .. }, .. } = *self.situation;
        let beyond_gap = lane.from(lane.first_missing()).next();
        beyond_gap.is_some_and(|(_, held)| now > held.arrived_at() + floor + lane_delay + self.hedging_delay)
            || agreement.has_peer_hedged()
    }

    fn is_silent(&self, first: Run, agreement: &Agreement) -> bool {
        let (now, peers) = (self.situation.now, self.peers);
        let Some(peer) = peers.get(first.member) else { return true };
        let opened_at = agreement.lanes().get(first).map_or(Duration::ZERO, |lane| lane.grew_at());
        let is_quiet_since = |time: Duration| now >= time + self.hedging_delay.max(peer.slack());
        let Some(since) = peer.suspected_since() else {
            return !peer.is_current() && is_quiet_since(opened_at);
        };
        // If others still hear it after they have had time to say otherwise, only our own link has failed.
        let is_heard_by_others = peers
            .responsive()
            .any(|(_, other)| !other.suspects(first.member) && now > since + other.answer_time());
        is_quiet_since(opened_at.max(peer.heard_at()))
            && (!is_heard_by_others || peers.majority_suspects(first.member))
    }
}
