//! By which way each batch of our lane goes to each peer.
//!
//! As a rule we send every batch to every peer ourselves. But a link that is thinner than the lane builds up a
//! wait, and then it is quicker to ask a peer that gets the batch anyway to pass it on. Each batch takes the way
//! that costs less:
//!
//! ```text
//! direct    price(wait to X)
//! through P wait to P + the detour + P's wait to X + a hop's overhead
//! ```
//!
//! The price of a long wait is more than the wait, since a batch also delays all those behind it. So one thin link
//! carries what it can and its neighbours carry the rest, and when all our links are thin, each carries a different
//! part of the lane. The length of a path alone never causes a detour, which would only add a peer that can fail.
//!
//! The same holds while our uplink is *crowded*, that is, too thin for a copy to every peer. Each detour then saves it one copy.

use std::time::Duration;

use quorumline_agreement::MemberId;
use quorumline_flow::WAIT_NORMAL;

use crate::peers::{Distance, Peer, Peers};

const PRICE_FACTOR: u32 = 8;
const HOP: Duration = Duration::from_millis(5);

/// One of our links, and how long a batch that we added to it now would wait.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Route {
    pub to: MemberId,
    pub wait: Duration,
    /// Its wait is more than one burst explains.
    pub is_thin: bool,
    /// It leads to the first proposer, whose copy every append waits for.
    pub is_first: bool,
    pub via: Option<Via>,
}

/// A way through another peer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Via {
    pub peer: MemberId,
    /// For our link to it.
    pub wait: Duration,
    /// How much longer the way is from there on than the direct one.
    pub detour: Distance,
}

/// Chooses the `via` of each route.
pub(crate) fn choose(me: MemberId, routes: &mut [Route], is_crowded: bool, peers: &Peers) {
    if !is_crowded && routes.iter().all(|route| !route.is_thin) {
        return;
    }
    routes.sort_by_key(|route| {
        (
            if route.is_first && !route.is_thin { Duration::ZERO } else { route.wait.max(WAIT_NORMAL) },
            peers.get(route.to).map(Peer::distance),
        )
    });
    for next in 1..routes.len() {
        let Route { to, wait, is_thin, .. } = routes[next];
        let through = |first: &Route| {
            let (helper, target) = (peers.get(first.to)?, peers.get(to)?);
            let is_sound = !helper.is_suspected() && !helper.suspects(me) && !target.suspects(first.to);
            let onward =
                helper.measurements.link_to(to).filter(|link| is_sound && link.wait <= WAIT_NORMAL)?;
            let detour = (helper.distance() + onward.round_trip.into()).one_way_beyond(target.distance())
                + (onward.wait + HOP).into();
            let via = Via { peer: first.to, wait: first.wait, detour };
            Some((detour + first.wait.into(), via))
        };
        let best = routes[..next]
            .iter()
            .filter(|route| route.via.is_none())
            .filter_map(through)
            .min_by_key(|(cost, _)| *cost);
        let is_better = |(cost, _): &(Distance, Via)| (is_thin || is_crowded) && *cost < price(wait).into();
        routes[next].via = best.filter(is_better).map(|(_, via)| via);
    }
}

pub(crate) fn choose2(me: MemberId, routes: &mut [Route], uplink_wait: Duration, peers: &Peers) {
    use quorumline_flow::{k, kms};
    let toll = |wait: Duration| wait.saturating_sub(kms!("W0", 10.0)).mul_f64(k!("G", 4.0));
    if toll(uplink_wait).is_zero() && routes.iter().all(|route| !route.is_thin) {
        return;
    }
    routes.sort_by_key(|route| {
        (
            if route.is_thin { route.wait.max(WAIT_NORMAL) } else { Duration::ZERO },
            !route.is_first,
            peers.get(route.to).map(Peer::distance),
        )
    });
    for next in 1..routes.len() {
        let Route { to, wait, is_thin, .. } = routes[next];
        let through = |first: &Route| {
            let (helper, target) = (peers.get(first.to)?, peers.get(to)?);
            let is_sound = !helper.is_suspected() && !helper.suspects(me) && !target.suspects(first.to);
            let onward =
                helper.measurements.link_to(to).filter(|link| is_sound && link.wait <= WAIT_NORMAL)?;
            let detour = (helper.distance() + onward.round_trip.into()).one_way_beyond(target.distance())
                + (onward.wait + HOP).into();
            let via = Via { peer: first.to, wait: first.wait.max(uplink_wait), detour };
            let full = if onward.headroom.idle_kb_per_s == 0 && !is_thin { kms!("HF", 0.0) } else { Duration::ZERO };
            Some((detour + (first.wait + toll(onward.wait) + full).into(), via))
        };
        let best = routes[..next]
            .iter()
            .filter(|route| route.via.is_none())
            .filter_map(through)
            .min_by_key(|(cost, _)| *cost);
        let direct = if is_thin { price(wait) } else { Duration::ZERO } + toll(uplink_wait);
        routes[next].via = best.filter(|(cost, _)| *cost < direct.into()).map(|(_, via)| via);
    }
}

fn price(wait: Duration) -> Duration {
    wait + wait.saturating_sub(WAIT_NORMAL) * (PRICE_FACTOR - 1)
}
