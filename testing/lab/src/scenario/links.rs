//! What a scenario's network and faults make of each link, in the terms of the network model.

use std::time::Duration;

use quorumline_network::tcp::LongFlow;
use quorumline_network::{self as model, Allowance, Conditions, Links, Time};

use super::network::{Network, Site};
use super::{Effect, Scenario, Strike};

impl Network {
    /// One directed link with `strikes` in force. A fault replaces the scenario's figure. Where faults of one
    /// kind overlap, the worst counts.
    pub fn conditions(&self, strikes: &[Strike], from: Site, to: Site) -> Conditions {
        let (mut rtt, mut loss, mut cap, mut mtu) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for strike in strikes.iter().filter(|strike| strike.links.contains(&(from, to))) {
            match strike.effect {
                Effect::Delay { rtt_ms } => rtt.push(rtt_ms),
                Effect::Loss { loss_percent } => loss.push(loss_percent),
                Effect::Throttle { mbit_s } => cap.push(mbit_s),
                Effect::Mtu { mtu_bytes } => mtu.push(mtu_bytes),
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
            mtu_bytes: mtu.into_iter().min().or(self.mtu_bytes),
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

    /// What the site's policer lets through with `strikes` in force.
    pub fn allowance(&self, strikes: &[Strike], site: Site) -> Allowance {
        let least = |a: Option<f64>, b: Option<f64>| a.into_iter().chain(b).reduce(f64::min);
        let (mut least_mbit_s, mut least_packets_per_s, mut least_burst_ms) = (None, None, None);
        for effect in Strike::effects_at(strikes, site) {
            if let Effect::Police { mbit_s, packets_per_s, burst_ms } = effect {
                least_mbit_s = least(least_mbit_s, mbit_s);
                least_packets_per_s = least(least_packets_per_s, packets_per_s);
                least_burst_ms = least(least_burst_ms, Some(burst_ms));
            }
        }
        Allowance {
            bytes_per_s: least_mbit_s.map(bytes_per_s),
            packets_per_s: least_packets_per_s,
            burst: milliseconds(least_burst_ms.unwrap_or(0.0)),
        }
    }

    /// The most that the site's replica can send to the others together: through its policer, in full packets, and its uplink.
    pub fn outbound_bytes_per_s(&self, strikes: &[Strike], site: Site) -> f64 {
        let Allowance { bytes_per_s, packets_per_s, .. } = self.allowance(strikes, site);
        let others = (0..self.sites.len()).filter(|&to| to != site);
        let packet_bytes = others.map(|to| self.conditions(strikes, site, to).udp_bytes_max());
        let in_packets = packets_per_s.and_then(|rate| Some(rate * packet_bytes.max()? as f64));
        [bytes_per_s, in_packets, self.uplink_bytes_per_s()]
            .into_iter()
            .flatten()
            .fold(f64::INFINITY, f64::min)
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
