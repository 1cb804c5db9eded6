//! Which peers need a tunnel, and by which neighbours it runs. This is path-vector routing, on demand.
//!
//! A replica tells its neighbours which peers it *seeks*, and each answers with its own best route to them. So a healthy
//! cluster sends nothing. A route lists its hops, which rules out loops, and each replica speaks only of routes that it
//! would use itself. A link's *delay* is what it would take to get an answer over it now:
//!
//! ```text
//! delay = max(round trip, silence) + wait for the link + PROBE_BYTES / its rate
//! ```
//!
//! That one figure covers a link that is cut, one that is slow and one that crawls. A tunnel is used while the direct delay
//! is far longer than a route's. When the peer itself has stopped, all delays to it grow alike, and no tunnel is opened.

use std::collections::BTreeMap;
use std::time::Duration;

use quorumline_agreement::MemberId;
use quorumline_agreement::limits::MEMBERS_MAX;
use quorumline_flow::Capacity;

use super::message::{Advert, Route};

/// A link's delay includes the time to send this many bytes, so that a link with little bandwidth counts as slow.
const PROBE_BYTES: f64 = 8e3;
/// We seek a route to a peer whose link has a longer delay than any path on earth.
const SEEK_AFTER: Duration = Duration::from_millis(500);
/// A tunnel opens once `direct delay > 1.5 × route's delay + GAIN_MIN`, and closes `LINGER` after that stops holding.
const GAIN_MIN: Duration = Duration::from_millis(250);
const LINGER: Duration = Duration::from_secs(1);
/// A link is left out of routes once it has been silent for this long plus four round trips. Adverts expire after this
/// long too.
const LIFETIME: Duration = Duration::from_secs(10);
/// A link that has stalled carries a penalty of up to this, which wears off over the lifetime. So a link that flaps does not
/// keep drawing routes away from a steady one.
const PENALTY_MAX: Duration = Duration::from_secs(2);
/// An advert that has something to say is repeated at this interval, since any may be lost.
const ADVERT_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
struct Neighbour {
    /// Our link to it, as a route of one hop, unless that does not work.
    link: Option<Route>,
    /// The delay of that link, whether or not it works.
    delay: Duration,
    /// Since when the link has had no round trip.
    unmeasured_since: Option<Duration>,
    /// When the link's penalty will have worn off.
    steady_at: Duration,
    /// Its latest advert, and ours to it, each with its time.
    heard: (Advert, Duration),
    told: (Advert, Duration),
    /// The best route to it through others, while we seek one.
    detour: Option<Route>,
    /// Since when its link has been far slower than that route.
    worse_since: Option<Duration>,
    tunnel_until: Duration,
}

impl Neighbour {
    fn measure(&mut self, now: Duration, id: MemberId, capacity: Option<Capacity>) {
        let Some((capacity, round_trip)) =
            capacity.and_then(|capacity| Some((capacity, capacity.round_trip?)))
        else {
            (self.link, self.delay) = (None, now - *self.unmeasured_since.get_or_insert(now));
            return;
        };
        self.unmeasured_since = None;
        let transmission = Duration::from_secs_f64(PROBE_BYTES / capacity.own_bytes_per_s);
        self.delay = round_trip.max(capacity.silence) + capacity.own_wait + transmission;
        let wear = PENALTY_MAX.div_duration_f64(LIFETIME);
        let stall = capacity.silence.saturating_sub(round_trip + GAIN_MIN).min(PENALTY_MAX);
        self.steady_at = self.steady_at.max(now + stall.div_f64(wear));
        self.link = (capacity.silence < LIFETIME + 4 * round_trip).then(|| Route {
            hops: vec![id],
            delay_ms: millis(self.delay),
            penalty_ms: millis((self.steady_at - now).mul_f64(wear)),
            bytes_per_s: capacity.own_bytes_per_s as u32,
        });
    }

    fn is_sought(&self, now: Duration) -> bool {
        self.link.is_none() || self.delay > SEEK_AFTER || now < self.tunnel_until
    }
}

#[derive(Debug)]
pub struct Routes {
    me: MemberId,
    neighbours: BTreeMap<MemberId, Neighbour>,
}

impl Routes {
    pub fn new(me: MemberId) -> Self {
        Self { me, neighbours: BTreeMap::new() }
    }

    pub fn handle_advert(&mut self, now: Duration, from: MemberId, advert: Advert) {
        if let Some(neighbour) = self.neighbours.get_mut(&from) {
            neighbour.heard = (advert, now);
        }
    }

    /// Chooses the routes to these peers, and forgets all others. Only a peer with a [`Capacity`] can be in a route.
    pub fn review(&mut self, now: Duration, peers: &BTreeMap<MemberId, Option<Capacity>>) {
        self.neighbours.retain(|id, _| peers.contains_key(id));
        for (&id, &capacity) in peers {
            let neighbour = self.neighbours.entry(id).or_default();
            neighbour.measure(now, id, capacity);
            if now > neighbour.heard.1 + LIFETIME {
                neighbour.heard.0 = Advert::default();
            }
        }
        for &id in peers.keys() {
            let detour = self.neighbours[&id].is_sought(now).then(|| self.best_detour(id, None)).flatten();
            let peer = self.neighbours.get_mut(&id).expect("it was just measured");
            let better =
                detour.as_ref().map(Route::delay).filter(|delay| peer.delay > *delay * 3 / 2 + GAIN_MIN);
            peer.worse_since = better.map(|_| peer.worse_since.unwrap_or(now));
            // Wait a round trip before opening a tunnel: when a peer returns, a neighbour may hear it just before we
            // do.
            let has_lasted = |(delay, since)| now >= since + delay || peer.unmeasured_since.is_some();
            if better.zip(peer.worse_since).is_some_and(has_lasted) {
                peer.tunnel_until = now + LINGER;
            }
            peer.detour = detour;
        }
    }

    fn best_detour(&self, to: MemberId, avoiding: Option<MemberId>) -> Option<Route> {
        let through = |neighbour: &Neighbour| {
            let rest = neighbour.heard.0.routes.iter().find(|route| route.leads_to(to))?;
            Some(neighbour.link.as_ref()?.then(rest))
        };
        let is_sound = |route: &Route| {
            route.hops.len() < MEMBERS_MAX
                && !route.hops.iter().any(|hop| *hop == self.me || Some(*hop) == avoiding)
        };
        self.neighbours.values().filter_map(through).filter(is_sound).min_by_key(Route::cost)
    }

    /// The best route to this peer through others, if we seek one.
    pub fn detour(&self, to: MemberId) -> Option<&Route> {
        self.neighbours.get(&to)?.detour.as_ref()
    }

    /// The peers whose control messages should go through a tunnel too, each with its route.
    pub fn tunnels(&self, now: Duration) -> impl Iterator<Item = (MemberId, &Route)> {
        let open = self.neighbours.iter().filter(move |(_, peer)| now < peer.tunnel_until);
        open.filter_map(|(id, peer)| Some((*id, peer.detour.as_ref()?)))
    }

    /// The adverts that are due, each with its receiver.
    pub fn take_adverts(&mut self, now: Duration) -> Vec<(MemberId, Advert)> {
        let sought = self.neighbours.iter().filter(|(_, peer)| peer.is_sought(now));
        let sought = Vec::from_iter(sought.map(|(id, _)| *id));
        let advert_for = |(&to, neighbour): (&MemberId, &Neighbour)| {
            neighbour.link.as_ref()?;
            let routes = neighbour.heard.0.sought.iter().filter_map(|id| self.offer(now, *id, to));
            let sought = sought.iter().copied().filter(|id| *id != to);
            let advert = Advert { sought: sought.collect(), routes: routes.collect() };
            let (last, told_at) = &neighbour.told;
            let is_empty = advert.sought.is_empty() && advert.routes.is_empty();
            (differs(last, &advert) || (!is_empty && now >= *told_at + ADVERT_INTERVAL))
                .then_some((to, advert))
        };
        let adverts = Vec::from_iter(self.neighbours.iter().filter_map(advert_for));
        for (to, advert) in &adverts {
            self.neighbours.get_mut(to).expect("it was just listed").told = (advert.clone(), now);
        }
        adverts
    }

    /// The route to `peer` that we would use ourselves, among those that do not lead back through the `asker`.
    fn offer(&self, now: Duration, peer: MemberId, asker: MemberId) -> Option<Route> {
        let neighbour = self.neighbours.get(&peer).filter(|_| peer != asker)?;
        let detour = (now < neighbour.tunnel_until).then(|| self.best_detour(peer, Some(asker))).flatten();
        neighbour.link.clone().into_iter().chain(detour).min_by_key(Route::cost)
    }
}

/// Whether a neighbour should hear of the change at once. A delay must have moved by a quarter.
fn differs(old: &Advert, new: &Advert) -> bool {
    let has_moved = |a: u32, b: u32| a.abs_diff(b) > a.min(b) / 4 + millis(GAIN_MIN) / 4;
    let is_news = |(old, new): (&Route, &Route)| {
        old.hops != new.hops || has_moved(old.delay_ms, new.delay_ms) || has_moved(old.cost(), new.cost())
    };
    old.sought != new.sought
        || old.routes.len() != new.routes.len()
        || old.routes.iter().zip(&new.routes).any(is_news)
}

fn millis(time: Duration) -> u32 {
    time.as_millis().try_into().unwrap_or(u32::MAX)
}
