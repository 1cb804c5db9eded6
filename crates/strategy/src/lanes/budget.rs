//! The one budget for *hedges*, which are requests for batches that another peer may still deliver.
//!
//! A full wire makes batches late. If lateness alone caused second copies, they would make the next batches later still.
//! So each hedge costs its bytes when it is asked for, from a token bucket that delay does not fill:
//!
//! ```text
//! income = SHARE × first copies received + the idle capacity of the links to us
//! size   = BYTES_MIN + that idle capacity × SAVING_TIME
//! ```

use std::time::Duration;

use quorumline_agreement::MemberId;
use quorumline_flow::knob;

use crate::peers::Peers;

const SHARE: f64 = 0.005;
const BYTES_MIN: f64 = 128e3;
const SAVING_TIME: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub(super) struct Budget {
    /// One hedge may overdraw it.
    bytes: f64,
    filled_at: Duration,
}

impl Default for Budget {
    fn default() -> Self {
        Self { bytes: BYTES_MIN, filled_at: Duration::ZERO }
    }
}

impl Budget {
    /// Each peer says what its link to us has left, which takes our downlink into account. We go by the median, so a
    /// minority can neither fill the bucket nor empty it.
    pub fn tick(&mut self, now: Duration, me: MemberId, peers: &Peers) {
        let links = peers.up().filter_map(|(_, peer)| peer.measurements.link_to(me));
        let mut idle: Vec<_> = links.map(|link| link.idle_kb_per_s).collect();
        idle.sort();
        let bytes_per_s = knob!("IDLE", 1) * 1e3 * f64::from(idle.get(idle.len() / 2).copied().unwrap_or(0));
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.filled_at, now));
        let size = BYTES_MIN + bytes_per_s * SAVING_TIME.as_secs_f64();
        self.bytes = size.min(self.bytes + bytes_per_s * elapsed.as_secs_f64());
        if knob!("NOBUD") {
            self.bytes = 1e12;
        }
    }

    pub fn handle_first_copy(&mut self, bytes: usize) {
        self.bytes += knob!("SHARE", SHARE) * bytes as f64;
    }

    /// Only idle capacity fills the bucket this far.
    pub fn is_ample(&self) -> bool {
        self.bytes > 4.0 * BYTES_MIN
    }

    /// The budget as one lane sees it, whose batches have this mean size.
    pub fn for_batches_of(&mut self, batch_bytes: f64) -> Purse<'_> {
        Purse { budget: self, batch_bytes: batch_bytes.max(1.0) }
    }
}

/// The budget, counted in one lane's batches.
pub(super) struct Purse<'a> {
    budget: &'a mut Budget,
    batch_bytes: f64,
}

impl Purse<'_> {
    /// How many batches we may hedge now.
    pub fn batches(&self) -> u64 {
        (self.budget.bytes / self.batch_bytes) as u64
    }

    pub fn spend(&mut self, batches: u64) {
        self.budget.bytes = (self.budget.bytes - batches as f64 * self.batch_bytes).max(-BYTES_MIN);
    }
}
