//! Notices that the path has become much longer, as when a route fails over.
//!
//! The window mistakes such a jump in delay for its own queue, and collapses. But our own queue would drain once we
//! send less. So if the window has shrunk to a fraction and the delay has not fallen, the delay is the path's, and the
//! window's estimates are of another path. It then starts again, which does no more harm than a subscriber that
//! reconnects.

use super::rtt_probes::Sample;

/// The RTT probes explain a smaller rise soon enough, and a link's buffer seldom holds more.
const RISE_MIN_S: f64 = 0.5;
/// The experiment: the window has shrunk to this share, ...
const SHRUNK_SHARE: f64 = 1.0 / 3.0;
/// ... and the rise has stayed within this share of what it was at first.
const STEADY_SHARE: f64 = 0.2;

#[derive(Clone, Default)]
pub struct RttJump(Option<Rise>);

#[derive(Clone)]
struct Rise {
    /// The round trip just after the RTT jump, and the window before.
    round_trip: f64,
    bytes: f64,
    shrunk_at: Option<f64>,
}

impl RttJump {
    /// Returns whether the path has been shown to be far longer than `usual`.
    pub fn observe(&mut self, sample: &Sample, usual: f64) -> bool {
        let &Sample { now, quickest, bytes, .. } = sample;
        if quickest < usual + RISE_MIN_S {
            self.0 = None;
            return false;
        }
        let is_steady = |rise: &Rise| (quickest - rise.round_trip).abs() < STEADY_SHARE * (quickest - usual);
        self.0.take_if(|rise| !is_steady(rise));
        let rise = self.0.get_or_insert(Rise { round_trip: quickest, bytes, shrunk_at: None });
        if bytes <= SHRUNK_SHARE * rise.bytes {
            rise.shrunk_at.get_or_insert(now);
        }
        rise.shrunk_at.is_some_and(|at| now - quickest >= at)
    }
}
