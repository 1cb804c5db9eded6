//! The hedging order that we would like. The first proposer names it in a slot when it differs
//! from the one in force, and the new first goes on from the next slot without waiting.

use std::time::Duration;

use super::Replica;
use super::walk::Tip;
use crate::cut::Run;
use crate::members::MemberId;
use crate::peer::{Map, Site};
use crate::settings::Mode;

const RANK_INTERVAL: Duration = Duration::from_millis(100);
/// A replica keeps its place unless another would cut the wait by this share and this much.
const GAIN_MIN: f64 = 0.05;
const GAIN_MIN_S: f64 = 0.005;
/// An order that is only just better must stay so for this long. One that gains more waits less.
const HOLD: Duration = Duration::from_millis(600);
/// A replica that failed must be back this long before it gets a place again.
const PROBATION: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(super) struct Ordering {
    pub map: Map,
    ranked_at: Option<Duration>,
    /// The order that we ranked against, and the one that we would put in its place.
    against: Vec<Run>,
    wanted: Vec<Run>,
    differs_since: Option<Duration>,
    due: bool,
}

impl Ordering {
    /// The first proposer at the tip.
    pub fn first(&self) -> Option<MemberId> {
        self.against.first().map(|run| run.member)
    }
}

impl Replica {
    /// The order to name in our value for the tip, if the era should end there.
    pub(super) fn next_order(&self, tip: &Tip) -> Option<Vec<Run>> {
        let Ordering { against, wanted, due, .. } = &self.ordering;
        (*due && *against == tip.era.order).then(|| wanted.clone())
    }

    pub(super) fn update_order(&mut self, tip: &Tip) {
        let same_order = self.ordering.against == tip.era.order;
        if same_order && self.ordering.ranked_at.is_some_and(|at| self.now < at + RANK_INTERVAL) {
            return;
        }
        let unfit: Vec<_> =
            self.peers.all().map(|(id, peer)| !peer.is_current() || self.majority_misses(id)).collect();
        for ((_, peer), _) in self.peers.all_mut().zip(unfit).filter(|(_, unfit)| *unfit) {
            peer.unfit_at = self.now;
        }
        let map = self.map();
        let wanted = match self.settings.mode {
            Mode::Symmetric => Vec::new(),
            Mode::Hedged if self.view.connected => self.rank(&map, &tip.era.order),
            // We can't rank those we don't hear, but they may hear us, and wait for us to give way.
            Mode::Hedged => tip.era.order.iter().skip(1).copied().collect(),
        };

        let since = self.ordering.differs_since.filter(|_| same_order).unwrap_or(self.now);
        let differs_since = (wanted != tip.era.order).then_some(since);
        let hold = match (tip.era.first(), wanted.first()) {
            _ if !self.view.connected => RANK_INTERVAL,
            (Some(first), Some(best)) => {
                let (cost_s, best_s) = (map.cost_s(first.member), map.cost_s(best.member));
                let gain = (cost_s - best_s) / (best_s + GAIN_MIN_S / GAIN_MIN);
                HOLD.mul_f64(GAIN_MIN / gain.max(GAIN_MIN))
            }
            _ => Duration::ZERO,
        };
        let due = differs_since.is_some_and(|since| self.now >= since + hold);
        let against = tip.era.order.clone();
        self.ordering = Ordering { map, ranked_at: Some(self.now), against, wanted, differs_since, due };
    }

    /// Each place goes to the best replica for the case that all before it have failed.
    fn rank(&self, map: &Map, in_force: &[Run]) -> Vec<Run> {
        let fit =
            self.peers.all().filter(|(_, peer)| peer.is_member && self.now >= peer.unfit_at + PROBATION);
        let mut candidates: Vec<Run> = fit.filter_map(|(_, peer)| peer.run()).collect();
        if self.view.current && self.history.applied.is_member(self.me) {
            candidates.push(self.own.end.run);
        }
        // With equal costs, as when too few are left for a majority, the order in force stands.
        candidates
            .sort_by_key(|run| (in_force.iter().position(|other| other == run).unwrap_or(usize::MAX), *run));

        let (mut order, mut map) = (Vec::new(), map.clone());
        while !candidates.is_empty() {
            let costs: Vec<f64> = candidates.iter().map(|run| map.cost_s(run.member)).collect();
            let best = (0..costs.len()).min_by(|a, b| costs[*a].total_cmp(&costs[*b])).unwrap_or(0);
            let holder_stays =
                in_force.contains(&candidates[0]) && costs[0] * (1.0 - GAIN_MIN) - GAIN_MIN_S <= costs[best];
            let run = candidates.remove(if holder_stays { 0 } else { best });
            map = map.without(run.member);
            order.push(run);
        }
        order
    }

    fn map(&self) -> Map {
        let own = self.report();
        let others = self.peers.all().filter(|(id, peer)| peer.is_member && !self.majority_misses(*id));
        let voting =
            |id| self.peers.get(id).and_then(|peer| peer.status.as_ref()).is_none_or(|status| status.voting);
        let reports: Vec<_> = others.map(|(id, peer)| (id, &peer.report)).chain([(self.me, &own)]).collect();
        let sites = reports.iter().map(|&(id, report)| Site {
            id,
            votes: if id == self.me { self.is_voter() } else { voting(id) },
            sync_s: f64::from(report.sync_us) / 1e6,
            commands_per_s: f64::from(report.commands_per_s),
        });
        // A late peer's report is stale, so the other end of each link speaks for it.
        let measured = |from: MemberId, to: MemberId| {
            let (_, report) = reports
                .iter()
                .find(|(id, _)| *id == from && self.peers.get(from).is_none_or(|peer| !peer.is_late()))?;
            Some(
                report
                    .round_trips_us
                    .iter()
                    .find(|(id, _)| *id == to)
                    .map_or(f64::INFINITY, |(_, us)| f64::from(*us) / 1e6),
            )
        };
        let round_trip_s = |a, b| {
            measured(a, b).into_iter().chain(measured(b, a)).reduce(f64::max).filter(|trip| trip.is_finite())
        };
        Map::new(sites.collect(), self.members().quorum(), round_trip_s)
    }
}
