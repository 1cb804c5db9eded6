//! The sites of a scenario and the links between them, as its file gives them.

use serde::{Deserialize, Serialize};

/// Each directed link alternates between gaps and bursts of random lengths, independently of the others.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LossBursts {
    pub mean_gap_ms: f64,
    pub mean_length_ms: f64,
    /// The packets lost during a burst.
    pub loss_percent: f64,
}

/// On each link, `percent` of the packets take `delay_ms` longer, and those behind them overtake them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reordering {
    pub percent: f64,
    pub delay_ms: f64,
}

/// Someone else's bulk transfer over TCP, from second 0 to the end of the scenario.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CompetingFlow {
    pub from: String,
    pub to: String,
}

/// A site's place in [`Network::sites`], which also numbers its replica.
pub type Site = usize;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    pub sites: Vec<String>,
    /// A packet from `a` to `b` takes half of `rtt_ms[a][b]`.
    pub rtt_ms: Vec<Vec<f64>>,
    #[serde(default)]
    pub jitter_ms: f64,
    #[serde(default)]
    pub loss_percent: f64,
    #[serde(default)]
    pub link_mbit_s: Option<f64>,
    /// Every path's MTU, if it is under 1,500.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mtu_bytes: Option<usize>,
    /// A cap on all that each site sends to the others together, ahead of the caps of its links.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uplink_mbit_s: Option<f64>,
    /// A cap on all that each site receives from the others together, after the caps and delays of its links.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub downlink_mbit_s: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loss_bursts: Option<LossBursts>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reordering: Option<Reordering>,
    #[serde(default, rename = "competing_flow", skip_serializing_if = "Vec::is_empty")]
    pub competing_flows: Vec<CompetingFlow>,
}

impl Network {
    pub fn site(&self, name: &str) -> Option<Site> {
        self.sites.iter().position(|site| site == name)
    }

    /// Every site, with `home` first and then the nearest.
    pub fn nearest(&self, home: Site) -> Vec<Site> {
        let distance = |site: Site| if site == home { -1.0 } else { self.rtt_ms[home][site] };
        let mut sites: Vec<Site> = (0..self.sites.len()).collect();
        sites.sort_by(|&a, &b| distance(a).total_cmp(&distance(b)));
        sites
    }

    pub fn majority(&self) -> usize {
        self.sites.len() / 2 + 1
    }
}
