//! By which way each batch of our lane goes to each peer.
//!
//! As a rule we send every batch to every peer ourselves. But when a link or our uplink is too thin for that, a wait builds up,
//! and it is quicker to ask a peer that gets the batch anyway to pass it on. Each batch takes the way that costs less:
//!
//! ```text
//! direct     toll(wait for the uplink), and if the link to X is thin, its wait + toll(its wait)
//! through P  wait to P + the detour + a hop's overhead + P's wait to X + toll(P's wait to X)
//! ```
//!
//! The *toll* stands for the delay that a batch causes to all those behind it. So one thin link carries what it can and its
//! neighbours carry the rest, and when all our links are thin, each carries a different part of the lane. Each detour saves the
//! uplink one copy, so as its wait grows, the shortest detours begin first, until the copies that are left fit.
//! Every append waits for what the first proposer sends, so unless the network is roomy, it saves our uplink at most one copy.
//! The length of a path alone never causes a detour, which would only add a peer that can fail.

use std::time::Duration;

use quorumline_agreement::MemberId;
use quorumline_flow::WAIT_NORMAL;

use crate::message::LinkMeasurement;
use crate::peers::{Distance, Peer, Peers};

/// The toll is so many times the part of a wait that is longer than ordinary bursts explain.
const TOLL_FACTOR: u32 = 4;
const TOLL_FREE_WAIT: Duration = Duration::from_millis(10);
/// A link is thin while a batch would wait longer than this for it, which one large value does not explain.
const THIN_WAIT: Duration = Duration::from_millis(70);
const HOP: Duration = Duration::from_millis(5);

/// One of our links, and how long a batch that we added to it now would wait if the link had the uplink to itself.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Route {
    pub to: MemberId,
    pub wait: Duration,
    /// It leads to the first proposer, whose copy every append waits for.
    pub is_first: bool,
    pub via: Option<Via>,
}

impl Route {
    pub fn is_thin(&self) -> bool {
        self.wait > THIN_WAIT
    }
}

/// A way through another peer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Via {
    pub peer: MemberId,
    /// The wait on our link to that peer.
    pub wait: Duration,
    /// How much longer the way is from there on than the direct one.
    pub detour: Distance,
}

/// Chooses the `via` of each route.
pub(crate) fn choose(
    me: MemberId,
    routes: &mut [Route],
    uplink_wait: Duration,
    is_roomy: bool,
    peers: &Peers,
) {
    let uplink_toll = match toll(uplink_wait) {
        Duration::ZERO => Duration::ZERO,
        // If most peers wait too, all wires are full. Detours would then only let in more than the downlinks can take.
        _ => toll(uplink_wait.saturating_sub(toll(peers.median_wait() + TOLL_FREE_WAIT / 2))),
    };
    if uplink_toll.is_zero() && !routes.iter().any(Route::is_thin) {
        return;
    }
    routes.sort_by_key(|route| {
        (route.is_thin().then_some(route.wait), !route.is_first, peers.get(route.to).map(Peer::distance))
    });
    for next in 1..routes.len() {
        let route @ Route { to, wait, .. } = routes[next];
        let through = |first: &Route| {
            let (helper, onward, target) = way_through(me, first.to, to, peers)?;
            let detour = (helper.distance() + onward.round_trip.into()).one_way_beyond(target.distance())
                + (onward.wait + HOP).into();
            let via = Via { peer: first.to, wait: first.wait.max(uplink_wait), detour };
            Some((detour + (first.wait + toll(onward.wait)).into(), via))
        };
        let may_help = |helper: &&Route| {
            let helps = || routes.iter().any(|other| other.via.is_some_and(|via| via.peer == helper.to));
            helper.via.is_none() && (is_roomy || route.is_thin() || !helper.is_first || !helps())
        };
        let best = routes[..next].iter().filter(may_help).filter_map(through).min_by_key(|(cost, _)| *cost);
        let direct = uplink_toll + if route.is_thin() { wait + toll(wait) } else { Duration::ZERO };
        routes[next].via = best.filter(|(cost, _)| *cost < direct.into()).map(|(_, via)| via);
    }
}

/// See [`crate::Strategy::round_trip_through`].
pub(crate) fn round_trip_through(
    me: MemberId,
    helper: MemberId,
    to: MemberId,
    peers: &Peers,
) -> Option<Duration> {
    let (helper, onward, target) = way_through(me, helper, to, peers)?;
    let round_trips = helper.distance() + onward.round_trip.into() + target.distance();
    let time = round_trips.one_way_beyond(Distance::default()) + HOP.into();
    // A slow minority must not lengthen the wait for the answer without bound.
    time.within(2 * peers.pace().retry_delay)
}

/// The helper, its link to the other peer, and that peer, if the helper can pass messages on to it without a wait.
fn way_through(
    me: MemberId,
    helper: MemberId,
    to: MemberId,
    peers: &Peers,
) -> Option<(&Peer, &LinkMeasurement, &Peer)> {
    let target = peers.get(to).filter(|target| !target.suspects(helper))?;
    let helper = peers.get(helper).filter(|helper| !helper.is_suspected() && !helper.suspects(me))?;
    Some((helper, helper.measurements.link_to(to).filter(|link| link.wait <= WAIT_NORMAL)?, target))
}

fn toll(wait: Duration) -> Duration {
    wait.saturating_sub(TOLL_FREE_WAIT) * TOLL_FACTOR
}
