//! Ranks replicas by the wait that they would give the actual traffic as first proposer.

use quorumline_agreement::MemberId;

/// Stands for a path that does not exist. It is finite so that costs still compare.
const UNREACHABLE_S: f64 = 100.0;
/// A hop through a neighbour waits for its next transmit, and must be asked for first.
const RELAY_S: f64 = 0.01;
/// Each site counts for at least this share of an even split, since traffic may move to it.
const IDLE_SHARE: f64 = 0.05;
/// Traffic much sparser than this says little about where the next append will come from.
const PRIOR_COMMANDS_PER_S: f64 = 20.0;

/// One replica, as its reports describe it. Times are in seconds.
#[derive(Clone, Debug)]
pub(crate) struct Site {
    pub id: MemberId,
    pub votes: bool,
    pub sync_s: f64,
    pub commands_per_s: f64,
}

/// The live replicas and the delays between them.
#[derive(Clone, Debug, Default)]
pub(crate) struct Map {
    sites: Vec<Site>,
    direct_s: Vec<Vec<f64>>,
    /// By the shortest way, through other sites if need be.
    delay_s: Vec<Vec<f64>>,
    quorum: usize,
}

impl Map {
    pub fn new(
        sites: Vec<Site>,
        quorum: usize,
        round_trip_s: impl Fn(MemberId, MemberId) -> Option<f64>,
    ) -> Self {
        let one_way = |a: &Site, b: &Site| match a.id == b.id {
            true => 0.0,
            false => round_trip_s(a.id, b.id).map_or(UNREACHABLE_S, |trip| trip / 2.0),
        };
        let direct_s = sites.iter().map(|a| sites.iter().map(|b| one_way(a, b)).collect()).collect();
        Self::routed(sites, direct_s, quorum)
    }

    fn routed(sites: Vec<Site>, direct_s: Vec<Vec<f64>>, quorum: usize) -> Self {
        let mut delay_s = direct_s.clone();
        for via in 0..sites.len() {
            for from in 0..sites.len() {
                for to in 0..sites.len() {
                    delay_s[from][to] =
                        delay_s[from][to].min(delay_s[from][via] + RELAY_S + delay_s[via][to]);
                }
            }
        }
        Self { sites, direct_s, delay_s, quorum }
    }

    /// The map once `id` has failed.
    pub fn without(&self, id: MemberId) -> Self {
        let kept: Vec<usize> = (0..self.sites.len()).filter(|&index| self.sites[index].id != id).collect();
        let sites = kept.iter().map(|&index| self.sites[index].clone()).collect();
        let direct_s =
            kept.iter().map(|&from| kept.iter().map(|&to| self.direct_s[from][to]).collect()).collect();
        Self::routed(sites, direct_s, self.quorum)
    }

    fn index(&self, id: MemberId) -> Option<usize> {
        self.sites.iter().position(|site| site.id == id)
    }

    /// An append's way: to the first proposer, on to the recorders, and back from a majority.
    pub fn wait_s(&self, site: MemberId, first: MemberId) -> Option<f64> {
        self.time_s(site, first, |recorder| recorder.sync_s)
    }

    /// The same without the syncs.
    pub fn way_s(&self, site: MemberId, first: MemberId) -> Option<f64> {
        self.time_s(site, first, |_| 0.0)
    }

    fn time_s(&self, site: MemberId, first: MemberId, sync_s: impl Fn(&Site) -> f64) -> Option<f64> {
        let (site, first) = (self.index(site)?, self.index(first)?);
        let voters = self.sites.iter().enumerate().filter(|(_, recorder)| recorder.votes);
        let mut votes: Vec<f64> = voters
            .map(|(index, recorder)| {
                self.delay_s[first][index] + sync_s(recorder) + self.delay_s[index][site]
            })
            .collect();
        votes.sort_by(f64::total_cmp);
        Some(self.delay_s[site][first] + votes.get(self.quorum - 1)?).filter(|wait| *wait < UNREACHABLE_S)
    }

    /// The cost of making `first` the first proposer: the traffic-weighted mean of wait × stretch. A site's *stretch*
    /// is its wait divided by the wait that it would have as first proposer itself. Minimising the wait alone would
    /// double the central sites' waits to save the far sites a few milliseconds, and minimising the stretch alone would
    /// do the reverse.
    pub fn cost_s(&self, first: MemberId) -> f64 {
        let cost = |site: &Site| {
            let (wait, floor) = (self.wait_s(site.id, first)?, self.wait_s(site.id, site.id)?);
            Some(wait * (wait + RELAY_S) / (floor + RELAY_S))
        };
        let costs: Vec<f64> = self.sites.iter().map(|site| cost(site).unwrap_or(UNREACHABLE_S)).collect();
        // A site with only bad links waits long whoever is first, and must not drown out the rest.
        let mut sorted = costs.clone();
        sorted.sort_by(f64::total_cmp);
        let Some(cap) = sorted.get(sorted.len() / 2).map(|median| 4.0 * median) else { return UNREACHABLE_S };
        let total: f64 = self.sites.iter().map(|site| site.commands_per_s).sum();
        let weight = |site: &Site| {
            site.commands_per_s + (PRIOR_COMMANDS_PER_S + total * IDLE_SHARE) / self.sites.len() as f64
        };
        let sum: f64 = self.sites.iter().zip(costs).map(|(site, cost)| weight(site) * cost.min(cap)).sum();
        sum / self.sites.iter().map(weight).sum::<f64>()
    }
}
