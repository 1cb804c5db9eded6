//! Limits how often a busy thread wakes.
//!
//! A sleep and its wake-up cost more than a packet or an append does, and the sender pays for half of it. So a thread that has
//! run out of work sleeps out the rest of an interval, deaf to input, and then does all that has gathered. A thread whose
//! inputs are further apart than that loses no time. See `journal/lab-at-fifty-thousand.md`.

use std::time::{Duration, Instant};

use crate::scenario::Scenario;

/// The interval grows with the load by this much for each request a second, so light loads are timed more exactly.
const S_PER_REQUEST_A_SECOND: f64 = 10e-9;
/// It is at most this share of the scenario's lowest floor, and never more than [`INTERVAL_MAX`].
const FLOOR_SHARE_MAX: f64 = 0.005;
const INTERVAL_MAX: Duration = Duration::from_micros(500);

#[derive(Clone, Copy, Debug, Default)]
pub struct Nap {
    interval: Duration,
    woke_at: Option<Instant>,
}

impl Nap {
    pub fn for_scenario(scenario: &Scenario) -> Nap {
        let (network, sites) = (&scenario.network, Vec::from_iter(0..scenario.network.sites.len()));
        let floors_ms = sites.iter().map(|&site| network.majority_ms(&[], &sites, site));
        let longest_s =
            floors_ms.map(|ms| ms / 1e3 * FLOOR_SHARE_MAX).fold(INTERVAL_MAX.as_secs_f64(), f64::min);
        let interval_s = longest_s.min(scenario.load.peak_requests_per_s() * S_PER_REQUEST_A_SECOND);
        Nap { interval: Duration::from_secs_f64(interval_s), woke_at: None }
    }

    pub fn interval(&self) -> Duration {
        self.interval
    }

    /// Call this before waiting for input.
    pub fn take(&self) {
        if let Some(left) = self.woke_at.and_then(|at| self.interval.checked_sub(at.elapsed())) {
            std::thread::sleep(left);
        }
    }

    /// Call this when the wait has ended.
    pub fn handle_woken(&mut self) {
        self.woke_at = Some(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_heavy_load_on_a_wide_network_makes_threads_nap_for_long() {
        let micros = |text| Nap::for_scenario(&Scenario::parse(text).unwrap()).interval().as_micros();
        assert!((440..=450).contains(&micros(include_str!("../../../scenarios/weather-50k.toml"))));
        assert!(micros(include_str!("../../../scenarios/weather.toml")) < 100);
        assert!(micros(include_str!("../../../scenarios/one-room.toml")) < 10);
    }
}
