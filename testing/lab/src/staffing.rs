//! How many threads the lab gives each of its jobs. A thread that is mostly idle spends its time on waking, so it takes few,
//! and expects each to be about half busy. `journal/lab-at-fifty-thousand.md` has the measurements.

use crate::host;
use crate::nap::Nap;
use crate::scenario::Scenario;

#[derive(Clone, Copy, Debug)]
pub struct Staffing {
    pub clients: usize,
    /// For the replicas' UDP.
    pub links: usize,
    /// For TCP, and for the followers' UDP.
    pub relays: usize,
    pub nap: Nap,
}

impl Default for Staffing {
    /// For a network alone.
    fn default() -> Staffing {
        Staffing { clients: 1, links: 4, relays: 4, nap: Nap::default() }
    }
}

impl Staffing {
    pub fn for_scenario(scenario: &Scenario) -> Staffing {
        let (load, sites) = (&scenario.load, scenario.network.sites.len() as f64);
        let (requests, bytes) = (load.peak_requests_per_s(), load.peak_bytes_per_s());
        let followers = scenario.followers().count() as f64;
        let threads = |wanted: f64| (wanted.ceil() as usize).clamp(2, (host::parallelism() / 4).max(2));
        // Every subscriber and follower receives every value.
        let streams = (load.subscribers as f64 + followers) * bytes / 100e6;
        Staffing {
            clients: std::env::var("CLIENT_THREADS").map_or(threads(requests / 8000.0 + load.clients as f64 / 400.0 + bytes / 200e6 + streams), |it| it.parse().unwrap()),
            links: threads((requests * 1000.0).max(bytes) * (sites - 1.0).max(1.0) / 120e6),
            relays: threads(requests / 25_000.0 + followers / 20.0 + streams),
            nap: Nap::for_scenario(scenario),
        }
    }
}
