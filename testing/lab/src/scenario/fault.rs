//! Faults as a scenario writes them ([`Fault`]) and as they fall on sites and links ([`Strike`]).
//!
//! The two differ because `"@first"` is known only when the fault begins.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::network::{Network, Site};

/// Stands for the replica that matters most when the fault begins.
pub const FIRST: &str = "@first";
/// At one end of a link, stands for every other site.
pub(super) const OTHERS: &str = "*";
/// A policer's burst, unless the fault gives one. It is as much as a capped link would queue.
const BURST_MS: f64 = 100.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: f64,
    pub for_s: f64,
    pub kind: FaultKind,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sites: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub links: Vec<(String, String)>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub one_way: Option<bool>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub age_s: Option<f64>,
    /// A rollback puts back a copy of the folder's files, and not a snapshot of the volume.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub copied_files: bool,
    /// While a killed replica is down, its twin from a clone of the cluster runs at its addresses.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub clone_stands_in: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delay_ms: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rtt_ms: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loss_percent: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mbit_s: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mtu_bytes: Option<usize>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub packets_per_s: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub burst_ms: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cores: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Pause,
    Kill,
    #[serde(alias = "reboot")]
    PowerLoss,
    MoveVolume,
    Wipe,
    Replace,
    Rollback,
    Corrupt,
    SlowDisk,
    Isolate,
    Cut,
    Delay,
    Loss,
    Throttle,
    Mtu,
    Police,
    Starve,
}

/// A kind of fault with the number that it takes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Effect {
    Pause,
    Kill,
    #[serde(alias = "reboot")]
    PowerLoss,
    MoveVolume,
    Wipe,
    Replace,
    Rollback {
        age_s: f64,
    },
    Corrupt,
    SlowDisk {
        delay_ms: f64,
    },
    Isolate,
    Cut,
    Delay {
        rtt_ms: f64,
    },
    Loss {
        loss_percent: f64,
    },
    Throttle {
        mbit_s: f64,
    },
    Mtu {
        mtu_bytes: usize,
    },
    Police {
        mbit_s: Option<f64>,
        packets_per_s: Option<f64>,
        burst_ms: f64,
    },
    Starve {
        cores: f64,
    },
}

/// A fault with every name resolved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Strike {
    pub effect: Effect,
    /// The replicas struck. Empty for faults that take `links`.
    pub sites: Vec<Site>,
    /// The directed links struck, as (from, to). An isolation lists all that it cuts.
    pub links: Vec<(Site, Site)>,
}

impl FaultKind {
    pub fn takes_links(self) -> bool {
        use FaultKind::*;
        matches!(self, Cut | Delay | Loss | Throttle | Mtu)
    }
}

impl Effect {
    /// Whether the machine goes dark, loses what it had not synced, and boots again.
    pub fn cuts_power(self) -> bool {
        self == Effect::PowerLoss
    }

    /// Whether the replica may have to copy the log again, and be given a new vote.
    pub fn loses_data(self) -> bool {
        use Effect::*;
        matches!(self, Wipe | Replace | MoveVolume | Rollback { .. } | Corrupt)
    }

    /// Whether the replica's process ends when the fault begins, and starts again when it is over.
    pub fn kills(self) -> bool {
        use Effect::*;
        matches!(self, Kill | PowerLoss | MoveVolume | Wipe | Replace | Rollback { .. } | Corrupt)
    }
}

impl Fault {
    pub fn names_first(&self) -> bool {
        self.names().any(|name| name == FIRST)
    }

    pub(super) fn names(&self) -> impl Iterator<Item = &String> {
        self.sites.iter().chain(self.links.iter().flat_map(|(from, to)| [from, to]))
    }

    pub fn effect(&self) -> Effect {
        let number = |key: Option<f64>| key.expect("a valid fault has the key that its kind takes");
        match self.kind {
            FaultKind::Pause => Effect::Pause,
            FaultKind::Kill => Effect::Kill,
            FaultKind::PowerLoss => Effect::PowerLoss,
            FaultKind::MoveVolume => Effect::MoveVolume,
            FaultKind::Wipe => Effect::Wipe,
            FaultKind::Replace => Effect::Replace,
            FaultKind::Rollback => Effect::Rollback { age_s: number(self.age_s) },
            FaultKind::Corrupt => Effect::Corrupt,
            FaultKind::SlowDisk => Effect::SlowDisk { delay_ms: number(self.delay_ms) },
            FaultKind::Isolate => Effect::Isolate,
            FaultKind::Cut => Effect::Cut,
            FaultKind::Delay => Effect::Delay { rtt_ms: number(self.rtt_ms) },
            FaultKind::Loss => Effect::Loss { loss_percent: number(self.loss_percent) },
            FaultKind::Throttle => Effect::Throttle { mbit_s: number(self.mbit_s) },
            FaultKind::Mtu => Effect::Mtu { mtu_bytes: self.mtu_bytes.expect("a valid fault has it") },
            FaultKind::Police => Effect::Police {
                mbit_s: self.mbit_s,
                packets_per_s: self.packets_per_s,
                burst_ms: self.burst_ms.unwrap_or(BURST_MS),
            },
            FaultKind::Starve => Effect::Starve { cores: number(self.cores) },
        }
    }

    /// Resolves the fault's names, with `first` as the replica that matters most.
    pub fn strike(&self, network: &Network, first: Site) -> Strike {
        let resolve = |name: &str| -> Vec<Site> {
            match name {
                FIRST => vec![first],
                OTHERS => (0..network.sites.len()).collect(),
                name => network.site(name).into_iter().collect(),
            }
        };
        let mut sites: Vec<Site> = self.sites.iter().flat_map(|name| resolve(name)).collect();
        sites.sort_unstable();
        sites.dedup();

        let mut ends: Vec<_> = self.links.iter().map(|(from, to)| (resolve(from), resolve(to))).collect();
        if self.kind == FaultKind::Isolate {
            ends.push((sites.clone(), resolve(OTHERS)));
        }
        let mut links = Vec::new();
        for (senders, receivers) in &ends {
            links.extend(senders.iter().flat_map(|&from| receivers.iter().map(move |&to| (from, to))));
        }
        if self.one_way != Some(true) {
            links.extend(links.clone().into_iter().map(|(from, to)| (to, from)));
        }
        links.retain(|(from, to)| from != to);
        links.sort_unstable();
        links.dedup();
        Strike { effect: self.effect(), sites, links }
    }
}

impl Strike {
    /// The effects of those `strikes` that fall on the site itself.
    pub fn effects_at(strikes: &[Strike], site: Site) -> impl Iterator<Item = Effect> + Clone {
        strikes.iter().filter(move |strike| strike.sites.contains(&site)).map(|strike| strike.effect)
    }

    /// What `strikes` add to each sync at the site.
    pub fn sync_delay(strikes: &[Strike], site: Site) -> Duration {
        let delay_ms = |effect| if let Effect::SlowDisk { delay_ms } = effect { delay_ms } else { 0.0 };
        Duration::from_secs_f64(Strike::effects_at(strikes, site).map(delay_ms).fold(0.0, f64::max) / 1e3)
    }

    /// The cores to which `strikes` limit the site's replica.
    pub fn cores(strikes: &[Strike], site: Site) -> Option<f64> {
        let cores = |effect| if let Effect::Starve { cores } = effect { Some(cores) } else { None };
        Strike::effects_at(strikes, site).filter_map(cores).reduce(f64::min)
    }

    /// One line for people, such as `delay 3000 ms iad<>lhr`.
    pub fn describe(&self, network: &Network) -> String {
        let name = |site: Site| network.sites[site].as_str();
        let mut words = vec![self.effect.to_string()];
        words.extend(self.sites.iter().map(|&site| name(site).to_owned()));
        for &(from, to) in self.links.iter().filter(|_| self.sites.is_empty()) {
            if !self.links.contains(&(to, from)) {
                words.push(format!("{}>{}", name(from), name(to)));
            } else if from < to {
                words.push(format!("{}<>{}", name(from), name(to)));
            }
        }
        words.join(" ")
    }
}

impl fmt::Display for Effect {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Effect::Pause => write!(f, "pause"),
            Effect::Kill => write!(f, "kill"),
            Effect::PowerLoss => write!(f, "power_loss"),
            Effect::MoveVolume => write!(f, "move_volume"),
            Effect::Wipe => write!(f, "wipe"),
            Effect::Replace => write!(f, "replace"),
            Effect::Rollback { age_s } => write!(f, "rollback {age_s} s"),
            Effect::Corrupt => write!(f, "corrupt"),
            Effect::SlowDisk { delay_ms } => write!(f, "slow_disk {delay_ms} ms"),
            Effect::Isolate => write!(f, "isolate"),
            Effect::Cut => write!(f, "cut"),
            Effect::Delay { rtt_ms } => write!(f, "delay {rtt_ms} ms"),
            Effect::Loss { loss_percent } => write!(f, "loss {loss_percent}%"),
            Effect::Throttle { mbit_s } => write!(f, "throttle {mbit_s} Mbit/s"),
            Effect::Mtu { mtu_bytes } => write!(f, "mtu {mtu_bytes} bytes"),
            Effect::Police { mbit_s, packets_per_s, .. } => {
                write!(f, "police")?;
                mbit_s.map_or(Ok(()), |rate| write!(f, " {rate} Mbit/s"))?;
                packets_per_s.map_or(Ok(()), |rate| write!(f, " {rate} packets/s"))
            }
            Effect::Starve { cores } => write!(f, "starve {cores} cores"),
        }
    }
}
