//! What the replicas and the lab cost in processor time, from second 0 to the scenario's end.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Figure;
use crate::history::{History, ProcessorTime, ThreadTime, ThreadTimes};

/// Stands for the threads that began or ended between two readings.
const SHORT_LIVED: &str = "short-lived";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Processors {
    /// The answered appends a second, hogs' included, among which the costs are shared.
    pub appends_per_s: Figure,
    /// The mean over the replicas, including any that were down for a time.
    pub replica: Cost,
    pub busiest_replica_cores: Figure,
    /// The clients, links and disks that the lab itself runs.
    pub lab: Cost,
    /// The core-seconds that a hypervisor withheld from the cores which the run could use.
    pub withheld_s: Figure,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cost {
    pub cores: Figure,
    pub us_per_append: Figure,
    /// By name. The threads of a pool are summed.
    pub threads: BTreeMap<String, ThreadCost>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ThreadCost {
    pub us_per_append: Figure,
    /// How often it was given a processor, after a sleep or after it was preempted.
    pub runs_per_s: Figure,
    /// The share of the time in which the mean thread of that name was running.
    pub busy_share: Figure,
}

impl Processors {
    pub fn of(history: &History, time: &ProcessorTime) -> Processors {
        let duration_s = history.run.scenario.duration_s;
        let timed = history.appends.iter().filter(|append| !append.copy && append.call.due >= 0);
        let appends = timed.filter(|append| append.outcome.is_answer()).count() as f64;
        let cost = |cpu_s: f64, threads: &ThreadTimes, processes: f64| {
            let us_per_append = |cpu_s: f64| Figure(cpu_s * 1e6 / processes / appends);
            let rest_s = cpu_s - threads.values().map(|thread| thread.cpu_s).sum::<f64>();
            let rest = (rest_s > 0.0)
                .then(|| (SHORT_LIVED.to_owned(), ThreadTime { cpu_s: rest_s, runs: 0, count: 0 }));
            let thread = |(name, time): (String, ThreadTime)| {
                let runs_per_s = Figure(time.runs as f64 / processes / duration_s);
                let busy_share = Figure(time.cpu_s / time.count as f64 / duration_s);
                (name, ThreadCost { us_per_append: us_per_append(time.cpu_s), runs_per_s, busy_share })
            };
            Cost {
                cores: Figure(cpu_s / processes / duration_s),
                us_per_append: us_per_append(cpu_s),
                threads: threads.clone().into_iter().chain(rest).map(thread).collect(),
            }
        };
        let replicas_s = time.replicas_s.iter().copied();
        Processors {
            appends_per_s: Figure(appends / duration_s),
            replica: cost(replicas_s.clone().sum(), &time.replica_threads, time.replicas_s.len() as f64),
            busiest_replica_cores: Figure(replicas_s.fold(0.0, f64::max) / duration_s),
            lab: cost(time.lab_s, &time.lab_threads, 1.0),
            withheld_s: Figure(time.withheld_s),
        }
    }
}
