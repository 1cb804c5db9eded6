//! What can be tuned. No promise depends on it, though a longer `start_grace` catches more old disks.

use std::time::Duration;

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

/// The tunable delays, each of which may be zero, and one size.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settings {
    /// Who proposes first.
    pub mode: Mode,
    /// The least time between two batches, slots or votes of one replica. Less costs CPU.
    pub slot_spacing: Duration,
    /// The least silence from the first proposer before we hedge. Jitter lengthens it.
    pub hedging_delay: Duration,
    /// After a majority has vouched for our disk, how long the rest get to say that it is old. A lone
    /// voter waits eight times as long.
    pub start_grace: Duration,
    /// How much of the applied slots we keep in memory for peers that lag.
    pub history_bytes: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            mode: Mode::Hedged,
            slot_spacing: Duration::from_millis(4),
            hedging_delay: Duration::from_millis(20),
            start_grace: Duration::from_millis(400),
            history_bytes: 96 << 20,
        }
    }
}
