//! The figures of a run, from its history alone.
//!
//! - A *wait* runs from when a request was due until its answer. Without an answer it is infinite.
//! - The *floor* is what the network alone demands of the request, and *stretch* is wait over floor.
//! - A *gap* is a time with no first acknowledgement although one was owed.
//!
//! Percentiles are exact, by nearest rank. The warm-up is not timed.

mod figure;
mod floor;
mod followers;
mod gaps;
mod processors;
mod slowest;
mod subscribers;
#[cfg(test)]
mod tests;
mod timeline;
mod units;
mod waits;
mod wires;

use std::collections::BTreeMap;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

pub use self::figure::Figure;
use self::figure::percentile;
pub use self::floor::{Floors, REBOOT_GRACE, absence, in_effect};
pub use self::followers::Followers;
use self::gaps::Gaps;
pub use self::processors::{Cost, Processors, ThreadCost};
pub use self::slowest::{SlowSecond, Slowest};
pub use self::subscribers::Subscribers;
pub use self::timeline::{Appends, Phase, PlayedFault, Window};
use self::units::milliseconds;
pub use self::units::seconds;
use self::waits::Timed;
pub use self::waits::Waits;
pub use self::wires::Wires;
use crate::history::{self, End, History, Micros, Outcome, SECOND};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Measures {
    pub appends: Appends,
    /// Those that were due before the scenario's `upgrade_s`, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub during_upgrade: Option<Appends>,
    pub by_site: BTreeMap<String, Appends>,
    pub by_phase: Vec<Phase>,
    pub linearizable_reads: Waits,
    pub subscribers: Subscribers,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub followers: Option<Followers>,
    pub replicas: Replicas,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub processors: Option<Processors>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wires: Option<Wires>,
    pub catch_up: Vec<CatchUp>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub competing_flows: Vec<CompetingFlow>,
    pub lab: Lateness,
    pub faults: Vec<PlayedFault>,
    pub slowest: Slowest,
    pub timeline: Vec<Window>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Replicas {
    pub peak_rss_mib: Figure,
    pub peak_disk_mib: Figure,
    pub cpu_s: Figure,
    /// Payload is the values of acknowledged appends, each counted once.
    pub peer_bytes_per_payload_byte: Figure,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CatchUp {
    pub site: String,
    pub from_s: f64,
    pub behind_entries: u64,
    pub current_after_s: Figure,
    pub whole_after_s: Figure,
    /// What it received of its peers' stores until then.
    pub copied_mb: Figure,
    /// Of the other sites' appends, until the replica holds the whole retained log.
    pub p99_stretch_meanwhile: Figure,
    /// Of the same sites' appends before the run's first fault.
    pub p99_stretch_before: Figure,
}

/// What someone else's bulk transfer got through beside the system, from second 0 to the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompetingFlow {
    pub from: String,
    pub to: String,
    pub mbit_s: Figure,
}

/// How late the lab itself was.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lateness {
    /// The worse of the other two.
    pub p99_lateness_ms: Figure,
    pub p99_request_lateness_ms: Figure,
    pub p99_packet_lateness_ms: Figure,
}

impl Measures {
    pub fn of(history: &History) -> Measures {
        let end = history.end.clone().unwrap_or_default();
        let floors = Floors::new(history);
        let (appends, gaps) =
            rayon::join(|| Timed::appends(history, &floors), || Gaps::new(history, &floors, None));
        let at_site = |site| Appends {
            waits: Waits::of(appends.iter().filter(|append| append.site == site)),
            longest_gap_ms: Gaps::new(history, &floors, Some(site)).longest_ms(0, Micros::MAX),
        };
        let until = |end| Appends {
            waits: Waits::of(Timed::between(&appends, 0, end)),
            longest_gap_ms: gaps.longest_ms(0, end),
        };
        Measures {
            appends: until(Micros::MAX),
            during_upgrade: history.run.scenario.upgrade_s.map(|end| until((end * SECOND as f64) as Micros)),
            by_site: history
                .sites()
                .par_iter()
                .enumerate()
                .map(|(site, name)| (name.clone(), at_site(site)))
                .collect(),
            by_phase: timeline::phases(history, &appends, &gaps),
            linearizable_reads: Waits::of(&Timed::linearizable_reads(history, &floors)),
            subscribers: Subscribers::of(history, &floors),
            followers: Followers::of(history),
            replicas: Replicas::of(history, &end),
            processors: end.processor_time.as_ref().map(|time| Processors::of(history, time)),
            wires: end.wire_bytes.map(|bytes| Wires::of(&history.run.scenario, bytes)),
            catch_up: history.catch_ups.iter().map(|event| CatchUp::of(history, event, &appends)).collect(),
            competing_flows: CompetingFlow::all(history, &end),
            lab: Lateness::of(history, &end),
            faults: timeline::faults(history),
            slowest: Slowest::of(history, &appends),
            timeline: timeline::windows(history, &appends),
        }
    }
}

impl Replicas {
    fn of(history: &History, end: &End) -> Replicas {
        let written = history
            .appends
            .iter()
            .filter(|append| !append.copy && matches!(append.outcome, Outcome::Written(_)));
        let payload: u64 =
            written.flat_map(|append| &append.entries).map(|entry| u64::from(entry.bytes)).sum();
        // The lab can watch only the replicas that it runs itself.
        let watched = |value| if history.run.field.is_none() { Figure(value) } else { Figure::NONE };
        Replicas {
            peak_rss_mib: watched(end.peak_rss_mib),
            peak_disk_mib: watched(end.peak_disk_mib),
            cpu_s: watched(end.cpu_s),
            peer_bytes_per_payload_byte: watched(end.peer_bytes as f64 / payload as f64),
        }
    }
}

impl CatchUp {
    fn of(history: &History, event: &history::CatchUp, appends: &[Timed]) -> CatchUp {
        let after =
            |time: Option<Micros>| time.map_or(Figure::NEVER, |time| Figure(seconds(time - event.from)));
        let of_others = |from, to| {
            Waits::of(Timed::between(appends, from, to).iter().filter(|append| append.site != event.site))
        };
        let first_fault = history.faults.iter().map(|fault| fault.from).min().unwrap_or(0);
        CatchUp {
            site: history.sites()[event.site].clone(),
            from_s: seconds(event.from),
            behind_entries: event.behind_entries,
            current_after_s: after(event.current),
            whole_after_s: after(event.whole),
            copied_mb: event.copied_bytes.map_or(Figure::NONE, |bytes| Figure(bytes as f64 / 1e6)),
            p99_stretch_meanwhile: of_others(event.from, event.whole.unwrap_or(Micros::MAX)).p99_stretch,
            // Appends due in the last second before a fault already feel it.
            p99_stretch_before: of_others(0, first_fault - SECOND).p99_stretch,
        }
    }
}

impl CompetingFlow {
    fn all(history: &History, end: &End) -> Vec<CompetingFlow> {
        let scenario = &history.run.scenario;
        (scenario.network.competing_flows.iter().zip(&end.competing_flow_bytes))
            .map(|(flow, &bytes)| CompetingFlow {
                from: flow.from.clone(),
                to: flow.to.clone(),
                mbit_s: Figure(bytes as f64 * 8.0 / 1e6 / scenario.duration_s),
            })
            .collect()
    }
}

impl Lateness {
    fn of(history: &History, end: &End) -> Lateness {
        let appends = history.appends.iter().filter(|append| !append.copy).map(|append| &append.call);
        let calls = appends.chain(history.reads.iter().map(|read| &read.call)).filter(|call| call.due >= 0);
        let requests =
            percentile(&mut calls.map(|call| milliseconds(call.sent - call.due)).collect::<Vec<_>>(), 990);
        Lateness {
            p99_lateness_ms: Figure(requests.0.max(end.p99_packet_lateness_ms)),
            p99_request_lateness_ms: requests,
            p99_packet_lateness_ms: Figure(end.p99_packet_lateness_ms),
        }
    }
}
