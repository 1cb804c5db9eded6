//! The hedging order that we would like. The first proposer names it in a slot when it differs from the one
//! in force, and the new first proposer goes on from the next slot without waiting.
//!
//! No slot is opened during the one-way delay in which that news reaches the new first proposer. To halve this gap, the
//! old first proposer gives *notice*: it names itself followed by the new order, and half a one-way delay later opens
//! one last slot, which hands over. The new first proposer starts when it hears the notice.

mod ranking;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::time::Duration;

use quorumline_agreement::limits::UNSYNCED_BYTES_MAX;
use quorumline_agreement::{Agreement, Incarnation, MemberId, Tip};
use quorumline_flow::WAIT_NORMAL;

use self::ranking::{Map, Site};
use crate::message::{LinkMeasurement, Measurements};
use crate::peers::Peers;
use crate::settings::Mode;
use crate::situation::Situation;

const RANK_INTERVAL: Duration = Duration::from_millis(100);
/// A replica keeps its place unless another would cut the wait by this share and by this much.
const GAIN_MIN: f64 = 0.05;
const GAIN_MIN_S: f64 = 0.005;
/// An order that is only just better must stay so for this long. One that gains more waits less.
const HOLD: Duration = Duration::from_millis(600);
/// While most links are full, each has waits of up to this by turns. Following those would only add handovers.
const WAIT_NORMAL_WHEN_FULL: Duration = Duration::from_millis(240);
/// A disk is taken to hang if its syncs take longer than a majority's by the time in which so many bytes of records gather, within
/// the range below.
const HUNG_BYTES: u64 = UNSYNCED_BYTES_MAX / 4;
const HUNG_SYNC_S: Range<f64> = 1.0..5.0;
/// A replica that failed must be back for this long before it gets a place again.
const PROBATION: Duration = Duration::from_millis(500);

/// The next order, if this order's first proposer has given notice. A notice is an order in which the first proposer
/// appears twice.
pub(crate) fn after_notice(order: &[Incarnation]) -> Option<&[Incarnation]> {
    order.split_first().filter(|(first, rest)| rest.contains(first)).map(|(_, rest)| rest)
}

#[derive(Debug, Default)]
pub(crate) struct Ordering {
    map: Map,
    /// How long the network takes over an append of ours, through the first proposer and a majority.
    pub own_way: Duration,
    ranked_at: Option<Duration>,
    /// The order that we ranked against, and the one that we would put in its place.
    against: Vec<Incarnation>,
    wanted: Vec<Incarnation>,
    differs_since: Option<Duration>,
    is_due: bool,
}

impl Ordering {
    /// The first proposer at the tip.
    pub fn first(&self) -> Option<MemberId> {
        self.against.first().map(|incarnation| incarnation.member)
    }

    /// How long an append at `site` should take, by the measured round trips.
    pub fn expected_wait(&self, site: MemberId) -> Option<Duration> {
        self.map.wait_s(site, self.first().unwrap_or(site)).map(Duration::from_secs_f64)
    }

    /// The order to name in our value for the tip, if the era should end there.
    pub fn next_order(&self, tip: &Tip) -> Option<Vec<Incarnation>> {
        (self.is_due && self.against == tip.era.order).then(|| self.wanted.clone())
    }

    pub fn should_update(&self, now: Duration, tip: &Tip) -> bool {
        self.against != tip.era.order
            || after_notice(&self.against).is_some()
            || self.ranked_at.is_none_or(|at| now >= at + RANK_INTERVAL)
    }

    pub fn update(
        &mut self,
        mode: Mode,
        agreement: &Agreement,
        peers: &Peers,
        situation: &Situation,
        own: &Measurements,
    ) {
        let (now, era) = (situation.now, &agreement.tip().era);
        if let Some(next) = after_notice(&era.order) {
            let since = self.differs_since.filter(|_| self.against == era.order).unwrap_or(now);
            let round_trip = peers.get(next[0].member).map_or(Duration::ZERO, |heir| heir.round_trip());
            (self.against, self.wanted, self.differs_since) = (era.order.clone(), next.to_vec(), Some(since));
            self.is_due = now >= since + round_trip.min(situation.pace.floor) / 4;
            return;
        }
        // A first proposer must hold every lane, and so waits for full links. Votes and outcomes overtake their queues.
        let normal = if peers.are_most_links_full() { WAIT_NORMAL_WHEN_FULL } else { WAIT_NORMAL };
        let full = |link: &LinkMeasurement| link.round_trip + 2 * link.wait.saturating_sub(normal);
        let (map, unqueued) =
            (map(agreement, peers, own, full), map(agreement, peers, own, |link| link.round_trip));
        let wanted = match mode {
            Mode::Symmetric => Vec::new(),
            Mode::Hedged if situation.connected => {
                rank(&map, &era.order, candidates(agreement, peers, situation, own))
            }
            // Move on to the next in the order, since we cannot rank peers that we do not hear. They may still hear us,
            // and be waiting for us to step down.
            Mode::Hedged => era.order.iter().skip(1).copied().collect(),
        };

        let since = self.differs_since.filter(|_| self.against == era.order).unwrap_or(now);
        let differs_since = (wanted != era.order).then_some(since);
        let hold = match (era.first(), wanted.first()) {
            _ if !situation.connected => RANK_INTERVAL,
            (Some(first), Some(best)) => {
                let (cost_s, best_s) = (map.cost_s(first.member), map.cost_s(best.member));
                let gain = (cost_s - best_s) / (best_s + GAIN_MIN_S / GAIN_MIN);
                HOLD.mul_f64(GAIN_MIN / gain.max(GAIN_MIN))
            }
            _ => Duration::ZERO,
        };
        let hold =
            if situation.is_stormy && era.first().is_some() { hold.max(situation.patience()) } else { hold };
        let is_due = differs_since.is_some_and(|since| now >= since + hold);
        let me = agreement.me();
        let own_way_s = unqueued.way_s(me, era.first().map_or(me, |first| first.member));
        *self = Self {
            own_way: own_way_s.map_or(Duration::ZERO, Duration::from_secs_f64),
            map: unqueued,
            ranked_at: Some(now),
            against: era.order.clone(),
            wanted,
            differs_since,
            is_due,
        };
    }
}

/// The replicas that are fit to have a place in the order.
///
/// Opening a slot needs no sync, so a slow disk costs no place by itself. But one whose unsynced records may fill its memory gives way
/// before they do. It gets a place again only at half that sync time, since what it reports swings between one group's and two.
fn candidates(
    agreement: &Agreement,
    peers: &Peers,
    situation: &Situation,
    own: &Measurements,
) -> Vec<Incarnation> {
    let fit = peers.all().filter(|(_, peer)| peer.is_member && situation.now >= peer.unfit_at + PROBATION);
    let fit = fit.filter_map(|(_, peer)| Some((peer.incarnation()?, peer.measurements.sync_us)));
    let is_fit = situation.current && agreement.applied().is_member(agreement.me());
    let fit: Vec<_> = fit.chain(is_fit.then(|| (agreement.incarnation(), own.sync_us))).collect();
    let mut syncs_us: Vec<_> = fit.iter().map(|(_, sync_us)| *sync_us).collect();
    syncs_us.sort();
    let of_majority = syncs_us.get(agreement.members().quorum() - 1).copied().unwrap_or(u32::MAX);
    let hung_us =
        1e6 * (HUNG_BYTES as f64 / situation.wal_bytes_per_s).clamp(HUNG_SYNC_S.start, HUNG_SYNC_S.end);
    let keeps_up = |(incarnation, sync_us): &(Incarnation, u32)| {
        let has_place = agreement.tip().era.order.contains(incarnation);
        f64::from(sync_us.saturating_sub(of_majority)) <= if has_place { hung_us } else { hung_us / 2.0 }
    };
    fit.into_iter().filter(keeps_up).map(|(incarnation, _)| incarnation).collect()
}

/// Each place goes to the best replica for the case that all before it have failed.
fn rank(map: &Map, in_force: &[Incarnation], mut candidates: Vec<Incarnation>) -> Vec<Incarnation> {
    // With equal costs, as when too few are left for a majority, the order in force stands.
    candidates.sort_by_key(|incarnation| {
        (in_force.iter().position(|other| other == incarnation).unwrap_or(usize::MAX), *incarnation)
    });

    let (mut order, mut map) = (Vec::new(), map.clone());
    while !candidates.is_empty() {
        let costs: Vec<f64> = candidates.iter().map(|incarnation| map.cost_s(incarnation.member)).collect();
        let best = (0..costs.len()).min_by(|a, b| costs[*a].total_cmp(&costs[*b])).unwrap_or(0);
        let holder_stays =
            in_force.contains(&candidates[0]) && costs[0] * (1.0 - GAIN_MIN) - GAIN_MIN_S <= costs[best];
        let incarnation = candidates.remove(if holder_stays { 0 } else { best });
        map = map.without(incarnation.member);
        order.push(incarnation);
    }
    order
}

fn map(
    agreement: &Agreement,
    peers: &Peers,
    own: &Measurements,
    round_trip: impl Fn(&LinkMeasurement) -> Duration,
) -> Map {
    let me = agreement.me();
    let others = peers.all().filter(|(id, peer)| peer.is_member && !peers.is_lost(*id));
    let sites: Vec<_> = others.map(|(id, peer)| (id, &peer.measurements)).chain([(me, own)]).collect();
    let site = |&(id, measured): &(MemberId, &Measurements)| Site {
        id,
        votes: peers.get(id).map_or(agreement.is_voter(), |peer| peer.status.is_none() || peer.is_voting()),
        sync_s: f64::from(measured.sync_us) / 1e6,
        commands_per_s: f64::from(measured.commands_per_s),
    };
    // A suspected peer's measurements are stale, so we use those from the other end of each of its links.
    let measured_s = |from: MemberId, to: MemberId| {
        let is_fresh = peers.get(from).is_none_or(|peer| peer.is_reachable());
        let (_, measured) = sites.iter().find(|(id, _)| *id == from && is_fresh)?;
        let trip = measured.link_to(to).map(&round_trip);
        Some(trip.map_or(f64::INFINITY, |trip| trip.as_secs_f64()))
    };
    let round_trip_s = |a, b| {
        measured_s(a, b).into_iter().chain(measured_s(b, a)).reduce(f64::max).filter(|trip| trip.is_finite())
    };
    Map::new(sites.iter().map(site).collect(), agreement.members().quorum(), round_trip_s)
}
