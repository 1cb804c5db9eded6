//! A lane that reaches its peers badly must not hold up the others.
//!
//! A proposer names every batch that it has, trusting that the recorders get it at about the same time. If the
//! owner's links are thin they don't, and every slot would wait for them. So while an owner's links are full and
//! several peers trail in its lane, we name only what most of them say that they hold. That costs the lane a
//! trip, and the others nothing.
//!
//! A bare majority may leave out all of some site's neighbours, and that site would then wait for a far vote. So we give
//! one more holder the time of two round trips.
//!
//! We would rather not count the owner among those holders, since its vote may be slow too. But it may be the
//! others that are slow. So a batch that has waited for a retry delay needs only a majority with its owner.

use std::collections::BTreeMap;
use std::time::Duration;

use quorumline_agreement::{Agreement, Cut, HeldBatch, MemberId, Prefix, Run};

use crate::peers::{Peer, Peers};

/// One peer that trails has a bad link of its own, and no slot need wait for it.
const TRAILING_PEERS_MIN: usize = 2;
const DISTRUST: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(crate) struct Spread {
    distrusted: BTreeMap<Run, Distrust>,
}

#[derive(Debug)]
struct Distrust {
    until: Duration,
    /// How much of the lane a majority held at least two round trips ago, and a later such count with its time.
    settled: u64,
    settling: (u64, Duration),
}

impl Spread {
    pub fn tick(&mut self, now: Duration, agreement: &Agreement, peers: &Peers) {
        self.distrusted.retain(|_, distrust| now < distrust.until);
        let quorum = agreement.members().quorum();
        // Peers also trail by chance, after two losses at once. Then the owner looks well.
        let is_ailing = |run: Run| {
            let owner = peers.get(run.member);
            owner.is_some_and(|owner| {
                !owner.is_current() || peers.all().any(|(id, _)| owner.is_full_towards(id))
            })
        };
        for (run, lane) in agreement.lanes().iter().filter(|(run, _)| is_ailing(*run)) {
            let trails = |peer: &&Peer| {
                let next = lane.get(peer.held(run)).filter(|_| peer.held(run) < lane.held());
                next.is_some_and(|held| now > held.arrived_at() + peer.answer_time() + peer.slack())
            };
            // While we all wait at the same gap nobody trails, but whoever gets past it first leaps ahead.
            let is_torn = lane.has_gap() && peers.get(run.member).is_some_and(|owner| !owner.is_suspected());
            let trailing = receivers(agreement.me(), run, peers).filter(|peer| is_torn || trails(peer));
            if trailing.count() >= TRAILING_PEERS_MIN {
                let (until, settled) = (now + DISTRUST, held_by(quorum - 1, run, agreement, peers));
                let distrust = Distrust { until, settled, settling: (settled, now) };
                self.distrusted.entry(run).or_insert(distrust).until = until;
            }
        }
        for (run, distrust) in &mut self.distrusted {
            if now >= distrust.settling.1 + peers.pace().floor * 2 {
                let count = held_by(quorum - 1, *run, agreement, peers);
                distrust.settled = std::mem::replace(&mut distrust.settling, (count, now)).0;
            }
        }
    }

    /// The part of what we could propose that we can expect the recorders to hold.
    pub fn limit(&self, now: Duration, agreement: &Agreement, peers: &Peers) -> Cut {
        let cut = agreement.proposable();
        if self.distrusted.is_empty() {
            return cut;
        }
        let limit = |Prefix { run, count }| {
            let Some((lane, distrust)) = agreement.lanes().get(run).zip(self.distrusted.get(&run)) else {
                return Prefix { run, count };
            };
            let (quorum, held_by) =
                (agreement.members().quorum(), |peers_count| held_by(peers_count, run, agreement, peers));
            let without_owner = held_by(quorum).max(held_by(quorum - 1).min(distrust.settled));
            let with_owner = held_by(quorum.saturating_sub(2));
            let is_recent =
                |(_, batch): &(_, &HeldBatch)| now < batch.arrived_at() + peers.pace().retry_delay;
            let recent_from = lane.from(without_owner).find(is_recent).map_or(count, |(index, _)| index);
            Prefix { run, count: with_owner.min(recent_from).max(without_owner) }
        };
        cut.prefixes().map(limit).collect()
    }
}

/// How much of a lane we hold, and so do this many of its other receivers, or all if there are fewer.
fn held_by(count: usize, run: Run, agreement: &Agreement, peers: &Peers) -> u64 {
    let mut held = Vec::from_iter(receivers(agreement.me(), run, peers).map(|peer| peer.held(run)));
    held.sort_by(|a, b| b.cmp(a));
    held.into_iter().take(count).fold(agreement.lanes().get(run).map_or(0, |lane| lane.held()), u64::min)
}

/// The members, other than the lane's owner, whose votes a slot can count on.
fn receivers(me: MemberId, run: Run, peers: &Peers) -> impl Iterator<Item = &Peer> {
    let others = peers.responsive().filter(move |(id, _)| *id != run.member).map(|(_, peer)| peer);
    others.filter(move |peer| peer.is_member && peer.is_current() && !peer.suspects(me))
}
