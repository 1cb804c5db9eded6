//! Chooses a neighbour to relay a lane when the link from the lane's owner is slow.
//!
//! The choice needs no knowledge of the topology. If the owner falls silent we ask the nearest peer, which can start
//! soonest. Later, a peer whose status shows batches well before we get them evidently has a better route, and takes
//! over.
//!
//! While the owner's link still delivers, a relay doubles the lane's traffic. Busy processors make
//! every link look slow, and relaying them all would make that worse. So few such relays may run at
//! once, and one that has not been quicker than the owner is dropped at once.
//!
//! Such a relay is a hedge, and ends when the budget does. Without budget, a lane can still *move*: if its owner is silent
//! or far slower than a majority, the relay becomes its only supplier, and the owner is told to stop.

use std::time::Duration;

use quorumline_agreement::{Incarnation, Lane, MemberId};

use super::arrivals::Arrival;
use crate::peers::Peers;

/// How long the owner's own link must have been as good as the relay before we drop that.
const DIRECT_PROOF: Duration = Duration::from_millis(250);

/// After this much silence, an owner is taken to send us nothing that a relay would double.
const SILENCE_LASTS: Duration = Duration::from_millis(150);

/// Without budget, a new source keeps the lane for so many retry delays, since each move doubles what is in flight.
const MOVE_RETRY_DELAYS: u32 = 2;

/// What a relay may cost.
#[derive(Clone, Copy)]
pub(super) struct RelayBudget {
    /// The budget pays for a second copy of the lane.
    pub has_budget: bool,
    /// Few enough other lanes are being doubled.
    pub may_double: bool,
    /// See [`crate::situation::Situation::has_idle_links`].
    pub has_idle_links: bool,
}

#[derive(Debug, Default)]
pub(super) struct Relay {
    source: Option<MemberId>,
    /// The source before, which goes on until the new one has had time to start.
    previous: Option<MemberId>,
    settled_at: Duration,
    needed_at: Duration,
    /// The owner is sending us this lane as well.
    doubles: bool,
    /// The source has taken the owner's place, so the owner is told to stop.
    is_sole: bool,
}

impl Relay {
    pub fn asks(&self, peer: MemberId) -> bool {
        [self.source, self.previous].contains(&Some(peer))
    }

    pub fn is_doubling(&self) -> bool {
        self.source.is_some() && self.doubles
    }

    pub fn is_hedge(&self) -> bool {
        self.source.is_some() && !self.is_sole
    }

    pub fn has_replaced_owner(&self) -> bool {
        self.source.is_some() && self.is_sole
    }

    /// `trailing`: some peer has had batches for a while that we still lack.
    pub fn update(
        &mut self,
        now: Duration,
        (incarnation, lane): (Incarnation, &Lane),
        arrival: Arrival,
        trailing: bool,
        RelayBudget { has_budget, may_double, has_idle_links }: RelayBudget,
        (me, peers): (MemberId, &Peers),
    ) {
        let owner = peers.get(incarnation.member).filter(|owner| owner.incarnation() == Some(incarnation));
        let silent = owner.is_some_and(|owner| owner.is_suspected());
        let slow = owner.is_some_and(|owner| {
            let unconfirmed = lane.from(arrival.direct_end).next();
            unconfirmed.is_some_and(|(_, held)| now > held.arrived_at() + owner.slack())
        });
        self.doubles = owner
            .is_some_and(|owner| owner.suspected_since().is_none_or(|since| now < since + SILENCE_LASTS));
        let is_far = owner.is_some_and(|owner| owner.distance() > peers.pace().retry_delay.into());
        let is_unfit = !self.doubles || is_far;
        self.is_sole = is_unfit && (!has_budget || (self.is_sole && !has_idle_links));
        self.doubles &= !self.is_sole;
        if !has_budget && !self.is_sole {
            (self.source, self.previous, self.settled_at) = (None, None, now);
            return;
        }
        let kept_until = match now < arrival.relayed_at + DIRECT_PROOF {
            true => self.needed_at.max(arrival.direct_gap_at) + DIRECT_PROOF,
            false => self.needed_at,
        };
        // In a quiet lane the last relayed batch stays unconfirmed, but relaying it costs nothing.
        if silent || trailing || (self.source.is_some() && (slow || (is_far && self.is_sole))) {
            self.needed_at = now;
        } else if now > kept_until {
            (self.source, self.previous, self.settled_at) = (None, None, now);
        }
        // A relay that only changes its source still counts as the same duplicating relay, and needs no new permission.
        let may_double = may_double || self.source.is_some();
        if now >= self.settled_at {
            self.previous = None;
            // If the source has lost the owner too, it would only double the owner's backlog when that returns.
            let has_lost_owner =
                |id: &mut MemberId| peers.get(*id).is_none_or(|peer| peer.suspects(incarnation.member));
            self.source.take_if(|id| silent && !trailing && has_lost_owner(id));
        }

        if self.source.is_none() && self.doubles && !may_double {
            return;
        }
        let others = || peers.responsive().filter(|(id, _)| *id != incarnation.member);
        let source = others().find(|(id, _)| Some(*id) == self.source).map(|(_, peer)| peer);
        let choice =
            if trailing && self.previous.is_none() && (now >= self.settled_at || (silent && has_budget)) {
                // A peer passes nothing on into a full link, however far ahead it is.
                let ahead = others().filter(|(_, peer)| {
                    peer.held(incarnation) > lane.first_missing()
                        && (source.is_none() || !peer.is_full_towards(me))
                });
                ahead.max_by_key(|(id, peer)| (peer.held(incarnation), Some(*id) == self.source))
            } else if silent
                && source.is_none_or(|peer| peer.suspects(incarnation.member) && now >= self.settled_at)
            {
                others()
                    .filter(|(_, peer)| !peer.suspects(incarnation.member))
                    .min_by_key(|(_, peer)| peer.distance())
            } else {
                None
            };
        if let Some((id, peer)) = choice.filter(|(id, _)| Some(*id) != self.source) {
            self.previous = self.source.replace(id).filter(|_| has_budget);
            self.settled_at = now
                + peer.answer_time()
                + if has_budget { Duration::ZERO } else { MOVE_RETRY_DELAYS * peers.pace().retry_delay };
        }
    }
}
