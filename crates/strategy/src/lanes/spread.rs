//! A lane that reaches its peers badly must not hold up the others.
//!
//! A proposer names every batch that it has, trusting that the recorders get it at about the same time. If the
//! owner's links are thin they don't, and every slot would wait for them. So while an owner's links are full and
//! several peers trail in its lane, we name only what most of them say that they hold. That costs the lane a
//! trip, and the others nothing.
//!
//! A bare majority may leave out all of some site's neighbours, and that site would then wait for a far vote. So when the
//! owner's links are full, we send what we name to the peers that still lack it, if they welcome hedges.
//!
//! We would rather not count the owner among those holders, since its vote may be slow too. But it may be the
//! others that are slow. So a batch that has waited for a retry delay needs only a majority with its owner.

use std::collections::BTreeMap;
use std::time::Duration;

use quorumline_agreement::{Agreement, Cut, HeldBatch, Incarnation, MemberId, Prefix};

use crate::peers::{Peer, Peers};

/// One peer that trails has a bad link of its own, and no slot need wait for it.
const TRAILING_PEERS_MIN: usize = 2;
const DISTRUST: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(crate) struct Spread {
    distrusted_until: BTreeMap<Incarnation, Duration>,
}

impl Spread {
    pub fn tick(&mut self, now: Duration, agreement: &Agreement, peers: &Peers) {
        self.distrusted_until.retain(|_, until| now < *until);
        // An owner that returns from a cut makes up for it on each link after that link's round trip, so it reaches us
        // well before its far peers.
        for (_, owner) in peers.responsive().filter(|(_, owner)| now < owner.absent_at + DISTRUST) {
            if let Some(incarnation) = owner.incarnation() {
                self.distrusted_until.entry(incarnation).or_insert(owner.absent_at + DISTRUST);
            }
        }
        // Peers also trail by chance, after two losses at once. Then the owner looks well.
        let is_ailing = |incarnation: Incarnation| {
            peers.get(incarnation.member).is_some_and(|owner| !owner.is_current() || is_full(owner, peers))
        };
        for (incarnation, lane) in agreement.lanes().iter().filter(|(incarnation, _)| is_ailing(*incarnation))
        {
            let trails = |peer: &&Peer| {
                let next = lane.get(peer.held(incarnation)).filter(|_| peer.held(incarnation) < lane.held());
                next.is_some_and(|held| now > held.arrived_at() + peer.answer_time() + peer.slack())
            };
            // While we all wait at the same gap nobody trails, but whoever gets past it first leaps ahead.
            let is_torn =
                lane.has_gap() && peers.get(incarnation.member).is_some_and(|owner| !owner.is_suspected());
            let trailing =
                receivers(agreement.me(), incarnation, peers).filter(|peer| is_torn || trails(peer));
            if trailing.count() >= TRAILING_PEERS_MIN {
                self.distrusted_until.insert(incarnation, now + DISTRUST);
            }
        }
    }

    /// The batches of thin lanes that our opening has added to the `covered` ones, each with a peer that lacks it.
    pub fn lacking(
        &self,
        covered: &Cut,
        agreement: &Agreement,
        peers: &Peers,
    ) -> Vec<(MemberId, Incarnation, u64)> {
        let is_thin = |incarnation: &&Incarnation| {
            peers.get(incarnation.member).is_some_and(|owner| is_full(owner, peers))
        };
        let mut lacking = Vec::new();
        if quorumline_flow::k!("NOLACK") { return lacking; }
        for &incarnation in self.distrusted_until.keys().filter(is_thin) {
            // A cut that seals the lane counts more batches than there are.
            let end = agreement
                .lanes()
                .get(incarnation)
                .map_or(0, |lane| lane.held())
                .min(agreement.tip().covered.count(incarnation));
            for (id, peer) in
                peers.responsive().filter(|(id, peer)| *id != incarnation.member && peer.is_current())
            {
                let named = covered.count(incarnation).max(peer.held(incarnation))..end;
                lacking.extend(named.map(|index| (id, incarnation, index)));
            }
        }
        lacking
    }

    /// The part of what we could propose that we can expect the recorders to hold.
    pub fn limit(&self, now: Duration, agreement: &Agreement, peers: &Peers) -> Cut {
        let cut = agreement.proposable();
        if quorumline_flow::k!("SP2") {
            let limit = |Prefix { incarnation, count }| {
                let lane = agreement.lanes().get(incarnation).filter(|_| incarnation != agreement.incarnation());
                let Some(lane) = lane else { return Prefix { incarnation, count } };
                let has_returned = peers.get(incarnation.member).is_some_and(|owner| !owner.is_suspected() && now < owner.absent_at + quorumline_flow::kms!("RET", 500.0));
                let expected = |peer: &Peer| {
                    let held = peer.held(incarnation);
                    let Some(next) = lane.get(held).filter(|_| !has_returned) else { return held };
                    let until = next.arrived_at() + peer.round_trip() + peers.pace().slack.mul_f64(quorumline_flow::k!("SL", 1.0));
                    if until >= now { return count; }
                    let until = until.saturating_sub((now - until).mul_f64(quorumline_flow::k!("FADE", 0.0)));
                    lane.from(held).find(|(_, batch)| batch.arrived_at() > until).map_or(count, |(index, _)| index)
                };
                let mut held: Vec<_> = receivers(agreement.me(), incarnation, peers).map(expected).collect();
                held.sort_by(|a, b| b.cmp(a));
                let held_by = |receivers: usize| held.iter().take(receivers).copied().fold(count, u64::min);
                let quorum = agreement.members().quorum();
                let (without_owner, with_owner) = (held_by(quorum - 1), held_by(quorum.saturating_sub(2)));
                let is_recent = |(_, batch): &(_, &HeldBatch)| now < batch.arrived_at() + peers.pace().retry_delay;
                let recent_from = lane.from(without_owner).find(is_recent).map_or(count, |(index, _)| index);
                Prefix { incarnation, count: with_owner.min(recent_from).max(without_owner) }
            };
            return cut.prefixes().map(limit).collect();
        }
        if self.distrusted_until.is_empty() || quorumline_flow::k!("NOSPREAD") {
            return cut;
        }
        let limit = |Prefix { incarnation, count }| {
            let lane = agreement
                .lanes()
                .get(incarnation)
                .filter(|_| self.distrusted_until.contains_key(&incarnation));
            let Some(lane) = lane else { return Prefix { incarnation, count } };
            let expected = |peer: &Peer| {
                let held = peer.held(incarnation);
                let Some(last) = held.checked_sub(1).and_then(|last| lane.get(last)).filter(|_| quorumline_flow::k!("SP")) else { return held };
                let until = last.arrived_at() + peer.round_trip().mul_f64(quorumline_flow::k!("SP", 0.0));
                held + lane.from(held).take_while(|(_, batch)| batch.arrived_at() <= until).count() as u64
            };
            let mut held: Vec<_> = receivers(agreement.me(), incarnation, peers).map(expected).collect();
            held.sort_by(|a, b| b.cmp(a));
            let held_by = |receivers: usize| held.iter().take(receivers).copied().fold(count, u64::min);
            let quorum = agreement.members().quorum();
            let (without_owner, with_owner) = (held_by(quorum - 1), held_by(quorum.saturating_sub(2)));
            let is_recent =
                |(_, batch): &(_, &HeldBatch)| now < batch.arrived_at() + peers.pace().retry_delay;
            let recent_from = lane.from(without_owner).find(is_recent).map_or(count, |(index, _)| index);
            Prefix { incarnation, count: with_owner.min(recent_from).max(without_owner) }
        };
        cut.prefixes().map(limit).collect()
    }
}

fn is_full(owner: &Peer, peers: &Peers) -> bool {
    peers.all().any(|(id, _)| owner.is_full_towards(id))
}

/// The members, other than the lane's owner, whose votes a slot can count on.
fn receivers(me: MemberId, incarnation: Incarnation, peers: &Peers) -> impl Iterator<Item = &Peer> {
    let others = peers.responsive().filter(move |(id, _)| *id != incarnation.member).map(|(_, peer)| peer);
    others.filter(move |peer| peer.is_member && peer.is_current() && !peer.suspects(me))
}
