//! A scenario: the network, the load and the faults of one run, read from TOML.
//!
//! A [`Scenario`] that came from [`Scenario::parse`] is possible: its tables fit its sites, its numbers are
//! in range and its faults name real sites. Every refusal names the key at fault.

mod changes;
mod fault;
mod followers;
mod links;
mod network;
mod validate;

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

pub use self::network::{CompetingFlow, LossBursts, Network, Reordering, Site};
use crate::limits::WARM_UP_MAX;
pub use changes::Changes;
pub use fault::{Effect, FIRST, Fault, FaultKind, Strike};
pub use followers::Follower;

/// How long a replica has to answer the roll call, and how long it has had since the last fault at least.
const ROLL_CALL_S: f64 = 10.0;
const CALM_BEFORE_ROLL_CALL_S: f64 = 30.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    pub duration_s: f64,
    /// If harsher faults follow an upgrade: it must end by this second, and only until then does it demand more than the usual promises.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upgrade_s: Option<f64>,
    #[serde(default)]
    pub seed: u64,
    pub network: Network,
    pub load: Load,
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
    #[serde(default, rename = "followers", skip_serializing_if = "Vec::is_empty")]
    pub tiers: Vec<Tier>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Load {
    pub clients: usize,
    /// Each site's share of the traffic. Even if left out.
    #[serde(default)]
    pub site_weights: Vec<f64>,
    #[serde(default)]
    pub client_zipf: f64,
    /// With no keys, entries carry none.
    pub keys: u64,
    #[serde(default)]
    pub key_zipf: f64,
    /// Pairs of a size and its weight.
    pub value_bytes: Vec<(usize, f64)>,
    #[serde(default, skip_serializing_if = "Values::is_random")]
    pub values: Values,
    /// Pairs of a second and the appends per second from then on.
    pub rate: Vec<(f64, f64)>,
    #[serde(default)]
    pub retry_percent: f64,
    #[serde(default)]
    pub conditional_percent: f64,
    #[serde(default)]
    pub linearizable_reads_per_s: f64,
    #[serde(default)]
    pub stale_reads_per_s: f64,
    /// Each writer follows each failed condition with a stale read of its key, in its own session.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub rereads: bool,
    /// The clients do not say what they have seen, so a stale read must be true at its position, but may be older than the last.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub without_sessions: bool,
    #[serde(default)]
    pub subscribers: usize,
    /// How many leases are fought over.
    #[serde(default)]
    pub leases: usize,
    #[serde(default, rename = "extra", skip_serializing_if = "Vec::is_empty")]
    pub extras: Vec<Extra>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub saturation: Option<Saturation>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Values {
    /// Incompressible.
    #[default]
    Random,
    Json,
}

impl Values {
    fn is_random(&self) -> bool {
        *self == Values::Random
    }
}

/// More writers, in a closed loop. Each keeps so many appends open that its library sends many in one message.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Saturation {
    pub callers: usize,
    /// The appends that each keeps open.
    pub window: usize,
    /// In each append. More than one is an atomic batch.
    #[serde(default = "one")]
    pub entries: usize,
}

fn one() -> usize {
    1
}

/// One more writer, with a rate and a size of value all its own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Extra {
    pub site: String,
    pub value_bytes: usize,
    pub rate: Vec<(f64, f64)>,
    /// It is there to get in the others' way: its appends are checked, but only theirs are timed.
    #[serde(default)]
    pub hog: bool,
}

impl Scenario {
    pub fn read(path: &Path) -> Result<Scenario> {
        let text =
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        Scenario::parse(&text).with_context(|| format!("{} is not a valid scenario", path.display()))
    }

    pub fn parse(text: &str) -> Result<Scenario> {
        let mut scenario: Scenario = toml::from_str(text)?;
        if scenario.load.site_weights.is_empty() {
            scenario.load.site_weights = vec![1.0; scenario.network.sites.len()];
        }
        scenario.validate()?;
        Ok(scenario)
    }

    /// How long the load runs before second 0.
    pub fn warm_up(&self) -> Duration {
        Duration::from_secs_f64(self.duration_s / 4.0).min(WARM_UP_MAX)
    }

    /// The second at which every replica must show that it is current, if the faults end long enough before the load does.
    pub fn roll_call_s(&self) -> Option<f64> {
        let calm_from_s = self.faults.iter().map(|fault| fault.at_s + fault.for_s).fold(0.0, f64::max);
        Some(self.duration_s - ROLL_CALL_S).filter(|at_s| *at_s >= calm_from_s + CALM_BEFORE_ROLL_CALL_S)
    }
}

impl Load {
    /// The appends and reads each second, if every writer were at its peak at once. A saturating load makes it infinite.
    pub fn peak_requests_per_s(&self) -> f64 {
        let appends: f64 =
            self.extras.iter().map(|extra| &extra.rate).chain([&self.rate]).map(|it| peak(it)).sum();
        self.saturation
            .map_or(appends + self.linearizable_reads_per_s + self.stale_reads_per_s, |_| f64::INFINITY)
    }

    /// The bytes of values written each second, if every writer were at its peak at once. A saturating load has no peak, and is left out.
    pub fn peak_bytes_per_s(&self) -> f64 {
        let weights: f64 = self.value_bytes.iter().map(|(_, weight)| weight).sum();
        let mean_bytes =
            self.value_bytes.iter().map(|(size, weight)| *size as f64 * weight).sum::<f64>() / weights;
        let extras: f64 = self.extras.iter().map(|extra| peak(&extra.rate) * extra.value_bytes as f64).sum();
        peak(&self.rate) * mean_bytes + extras
    }
}

fn peak(steps: &[(f64, f64)]) -> f64 {
    steps.iter().map(|(_, rate)| *rate).fold(0.0, f64::max)
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tier {
    pub name: String,
    pub count: usize,
    /// Keys are called `key/0`, `key/1` and so on. Left out, it is the whole log.
    #[serde(default)]
    pub prefix: String,
    /// The earlier tier that feeds it. Left out, the replicas do.
    pub source: Option<String>,
    /// In all, each on one of the hundred prefixes that are two digits longer than the tier's.
    #[serde(default)]
    pub subscribers: usize,
    /// The load's writers, readers and subscribers use this tier, and know of no replica.
    #[serde(default)]
    pub serves_load: bool,
    /// Each follower is given every source, as an application's client would be. Left out, it is given a few at other sites.
    #[serde(default)]
    pub all_sources: bool,
    /// They are proxies, which keep no data.
    #[serde(default)]
    pub proxy: bool,
    /// How often one of the tier is killed, to be started again a moment later.
    pub kill_every_s: Option<f64>,
}
