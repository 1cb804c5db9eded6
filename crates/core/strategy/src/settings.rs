//! What can be tuned. No promise depends on it, though a longer `start_grace` guards better against machines that are restored from images.

use std::time::Duration;

use quorumline_agreement::limits::USUAL_HISTORY_BYTES;
use serde::{Deserialize, Serialize};

/// Who proposes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Mode {
    /// The best-placed replica opens each slot, and the others join if it falls silent.
    #[default]
    Hedged,
    /// Every replica proposes into every slot at once, with random priorities.
    Symmetric,
}

/// The tunable delays, each of which may be zero, and two sizes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settings {
    /// Who proposes first.
    pub mode: Mode,
    /// The least time between two batches, slots or votes of one replica, while several slots are open. Less costs CPU.
    pub slot_spacing: Duration,
    /// The least silence from the first proposer before we hedge. Jitter lengthens it.
    pub hedging_delay: Duration,
    /// After a reboot or a first start, if no majority of the voters is proven: how long to wait for all of them, before going on
    /// with those that answer. The default keeps the whole stall under 10 s, and [`Duration::MAX`] waits for ever.
    pub start_grace: Duration,
    /// How much of the applied slots we keep in memory for peers that lag.
    pub history_bytes: usize,
    /// A replica that catches up keeps and replays the slots that pass meanwhile as if its history were at least this long.
    /// Only tests lower it, so that a small load overflows those limits.
    pub catch_up_bytes_min: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            mode: Mode::Hedged,
            slot_spacing: Duration::from_millis(4),
            hedging_delay: Duration::from_millis(20),
            start_grace: Duration::from_secs(7),
            history_bytes: USUAL_HISTORY_BYTES,
            catch_up_bytes_min: USUAL_HISTORY_BYTES,
        }
    }
}
