//! What a scenario's network and faults make of each link, in the terms of the network model.

use std::time::Duration;

use quorumline_network::tcp::LongFlow;
use quorumline_network::{self as model, Conditions, Links, Time};

use super::network::{Network, Site};
use super::{Effect, Scenario, Strike};

impl Network {
    /// One directed link with `strikes` in force. A fault replaces the scenario's figure. Where faults of one
    /// kind overlap, the worst counts.
    pub fn conditions(&self, strikes: &[Strike], from: Site, to: Site) -> Conditions {
        let (mut rtt, mut loss, mut cap) = (Vec::new(), Vec::new(), Vec::new());
        for strike in strikes.iter().filter(|strike| strike.links.contains(&(from, to))) {
            match strike.effect {
                Effect::Delay { rtt_ms } => rtt.push(rtt_ms),
                Effect::Loss { loss_percent } => loss.push(loss_percent),
                Effect::Throttle { mbit_s } => cap.push(mbit_s),
                Effect::Cut | Effect::Isolate => loss.push(100.0),
                _ => {}
            }
        }
        let rtt_ms = rtt.into_iter().reduce(f64::max).unwrap_or(self.rtt_ms[from][to]);
        let loss_percent = loss.into_iter().reduce(f64::max).unwrap_or(self.loss_percent);
        let mbit_s = cap.into_iter().reduce(f64::min).or(self.link_mbit_s);
        Conditions {
            delay: milliseconds(rtt_ms / 2.0),
            jitter: milliseconds(self.jitter_ms),
            loss: loss_percent / 100.0,
            bytes_per_s: mbit_s.map(bytes_per_s),
            loss_bursts: self.loss_bursts.map(|bursts| model::LossBursts {
                mean_gap: milliseconds(bursts.mean_gap_ms),
                mean_length: milliseconds(bursts.mean_length_ms),
                loss: bursts.loss_percent / 100.0,
            }),
            reordering: self.reordering.map(|reordering| model::Reordering {
                share: reordering.percent / 100.0,
                delay: milliseconds(reordering.delay_ms),
            }),
        }
    }

    pub fn uplink_bytes_per_s(&self) -> Option<f64> {
        self.uplink_mbit_s.map(bytes_per_s)
    }

    pub fn downlink_bytes_per_s(&self) -> Option<f64> {
        self.downlink_mbit_s.map(bytes_per_s)
    }

    /// All the links, with no fault in force.
    pub fn links(&self, seed: u64) -> Links {
        Links::new(self.sites.len(), seed, self.uplink_bytes_per_s(), |from, to| {
            self.conditions(&[], from, to)
        })
        .with_downlinks(self.downlink_bytes_per_s())
    }

    /// The directed link of each competing flow.
    pub fn contested_links(&self) -> impl Iterator<Item = (Site, Site)> {
        let site = |name| self.site(name).expect("a valid scenario names real sites");
        self.competing_flows.iter().map(move |flow| (site(&flow.from), site(&flow.to)))
    }

    /// The round trip from `site` to a majority of `running`, with `strikes` in force.
    pub fn majority_ms(&self, strikes: &[Strike], running: &[Site], site: Site) -> f64 {
        let one_way_ms = |from, to| match self.conditions(strikes, from, to) {
            conditions if conditions.is_cut() && from != to => f64::INFINITY,
            conditions => conditions.delay.as_secs_f64() * 1e3,
        };
        let mut round_trips: Vec<f64> =
            running.iter().map(|&peer| one_way_ms(site, peer) + one_way_ms(peer, site)).collect();
        round_trips.sort_by(f64::total_cmp);
        round_trips.get(self.majority() - 1).copied().unwrap_or(f64::INFINITY)
    }
}

impl Scenario {
    /// The competing flows, in the scenario's order, for a network whose clock shows `second_zero` at second 0.
    pub fn competing_flows(&self, second_zero: Time) -> Vec<LongFlow> {
        let period = second_zero..second_zero + Duration::from_secs_f64(self.duration_s);
        self.network.contested_links().map(|(from, to)| LongFlow::new(from, to, period.clone())).collect()
    }
}

fn milliseconds(ms: f64) -> Duration {
    Duration::from_secs_f64(ms / 1e3)
}

fn bytes_per_s(mbit_s: f64) -> f64 {
    mbit_s * 1e6 / 8.0
}
