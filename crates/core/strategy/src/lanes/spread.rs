//! A lane that reaches its peers badly must not hold up the others.
//!
//! A recorder votes only once it holds every batch that the slot names. So a proposer names a lane only as far as it expects
//! a majority to hold it when the opening arrives. Waiting for their word would cost the lane a round trip, so it predicts:
//!
//! ```text
//! lag      = the age of the oldest batch that the peer lacks − round trip − slack
//! expected = the batches that the peer says it holds, and those that are older than 2 × lag
//! ```
//!
//! A peer without lag is expected to hold everything. The factor of 2 is a margin that grows with the lag, so that from a lag of
//! one round trip on, only the peer's word counts.
//!
//! A bare majority may leave out all of some site's neighbours, and that site would then wait for a far vote. So when the
//! owner's links are full, we send what we name to the peers that still lack it, if they welcome hedges. We do so only on a
//! roomy network, since those copies would otherwise fill the uplink that every opening leaves by.
//!
//! We would rather not count the owner among those holders, since its vote may be slow too. But it may be the
//! others that are slow. So a batch that has waited for a retry delay needs only a majority with its owner,
//! and if that owner is current and has no full link, it is named in any case.

use std::time::Duration;

use quorumline_agreement::{Agreement, Cut, HeldBatch, Incarnation, Lane, MemberId, Prefix};

use super::outbox::SEARCHED_MAX;
use crate::peers::{Peer, Peers};

/// An owner that returns from a cut makes up for it on each link after that link's round trip, so it reaches us well before
/// its far peers. For this long after its return, we predict nothing.
const RETURN_TIME: Duration = Duration::from_millis(500);

/// The part of what we could propose that we can expect the recorders to hold.
pub(crate) fn limit(now: Duration, agreement: &Agreement, peers: &Peers) -> Cut {
    let limit = |prefix @ Prefix { incarnation, count }| {
        let has_news =
            incarnation != agreement.incarnation() && count > agreement.tip().covered.count(incarnation);
        let Some(lane) = agreement.lanes().get(incarnation).filter(|_| has_news) else { return prefix };
        let owner = peers.get(incarnation.member);
        let is_ailing = owner.is_some_and(|owner| !owner.is_current() || is_full(owner, peers));
        // While we all wait at the same gap nobody lags, but whoever gets past it first leaps ahead.
        let is_erratic = owner.is_some_and(|owner| {
            !owner.is_suspected() && (now < owner.absent_at + RETURN_TIME || is_ailing && lane.has_gap())
        });
        let expected = |peer: &Peer| match lag(now, (prefix, lane), peer) {
            _ if is_erratic => peer.held(incarnation),
            Duration::ZERO => count,
            lag => first_since(lane, peer.held(incarnation), now.saturating_sub(2 * lag)).unwrap_or(count),
        };
        let mut held: Vec<_> = receivers(agreement.me(), incarnation, peers).map(expected).collect();
        held.sort_by(|a, b| b.cmp(a));
        let held_by = |receivers: usize| held.iter().take(receivers).copied().fold(count, u64::min);
        let quorum = agreement.members().quorum();
        let (without_owner, if_overdue) =
            (held_by(quorum - 1), if is_ailing { held_by(quorum.saturating_sub(2)) } else { count });
        let recent_from = first_since(lane, without_owner, now.saturating_sub(peers.pace().retry_delay));
        Prefix { incarnation, count: if_overdue.min(recent_from.unwrap_or(count)).max(without_owner) }
    };
    agreement.proposable().prefixes().map(limit).collect()
}

/// The batches of thin lanes that our opening has added to the `covered` ones, each with a peer that lacks it.
pub(crate) fn lacking(
    now: Duration,
    covered: &Cut,
    agreement: &Agreement,
    peers: &Peers,
) -> Vec<(MemberId, Incarnation, u64)> {
    let mut lacking = Vec::new();
    for (incarnation, lane) in agreement.lanes().iter() {
        // A cut that seals the lane counts more batches than there are.
        let count = lane.held().min(agreement.tip().covered.count(incarnation));
        let receivers = || receivers(agreement.me(), incarnation, peers);
        let lags = |peer| !lag(now, (Prefix { incarnation, count }, lane), peer).is_zero();
        if peers.get(incarnation.member).is_some_and(|owner| is_full(owner, peers)) && receivers().any(lags) {
            for (id, peer) in
                peers.responsive().filter(|(id, peer)| *id != incarnation.member && peer.is_current())
            {
                let named = covered.count(incarnation).max(peer.held(incarnation))..count;
                lacking.extend(named.map(|index| (id, incarnation, index)));
            }
        }
    }
    lacking
}

/// How much later than an opening of ours this part of a lane reaches the peer. A batch that has just filled our gap is young,
/// but the peer probably has the same gap, and the batches behind it show how old that is.
fn lag(now: Duration, (Prefix { incarnation, count }, lane): (Prefix, &Lane), peer: &Peer) -> Duration {
    let lacked = lane.from(peer.held(incarnation)).take_while(|(index, _)| *index < count);
    let oldest = lacked.take(SEARCHED_MAX).map(|(_, batch)| batch.arrived_at()).min().unwrap_or(now);
    now.saturating_sub(oldest + peer.round_trip() + peer.pace().slack)
}

/// The first batch from this index on that has arrived after this time.
fn first_since(lane: &Lane, from: u64, time: Duration) -> Option<u64> {
    let is_later = |(_, batch): &(_, &HeldBatch)| batch.arrived_at() > time;
    lane.from(from).find(is_later).map(|(index, _)| index)
}

fn is_full(owner: &Peer, peers: &Peers) -> bool {
    peers.all().any(|(id, _)| owner.is_full_towards(id))
}

/// The members, other than the lane's owner, whose votes a slot can count on.
fn receivers(me: MemberId, incarnation: Incarnation, peers: &Peers) -> impl Iterator<Item = &Peer> {
    let others = peers.responsive().filter(move |(id, _)| *id != incarnation.member).map(|(_, peer)| peer);
    others.filter(move |peer| peer.is_member && peer.is_current() && !peer.suspects(me))
}
