//! Whether a session has seen entries that its cluster's successor lacks, and has yet to be told.
//!
//! A successor refuses a read from such a session once. But an append or a subscription may move the session past the gap first.
//! So the session remembers from where it last leapt, and the next read looks whether that was in a gap.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use quorumline_api::Gap;

/// A successor's positions go on from the time in microseconds, which is much further.
const LEAP_MIN: u64 = 1 << 10;

/// Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Losses(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    /// The positions of lost entries. The last of a gap is not among them: it stands for the state before the jump.
    lost: Vec<Range<u64>>,
    /// The gap may be heard of only later, at the latest with the next read's answer.
    leapt_from: u64,
}

impl State {
    fn is_untold(&self) -> bool {
        self.lost.iter().any(|lost| lost.contains(&self.leapt_from))
    }
}

impl Losses {
    pub fn handle_gaps(&self, gaps: &[Gap]) {
        if let Some(last) = gaps.last() {
            let mut state = self.0.lock();
            if state.lost.last().is_none_or(|known| known.end < last.end) {
                state.lost = gaps.iter().map(|gap| gap.first..gap.end.saturating_sub(1)).collect();
            }
        }
    }

    pub(super) fn handle_move(&self, from: u64, to: u64) {
        if to.saturating_sub(from) >= LEAP_MIN {
            let mut state = self.0.lock();
            state.leapt_from = if state.is_untold() { state.leapt_from } else { from };
        }
    }

    pub fn is_untold(&self) -> bool {
        self.0.lock().is_untold()
    }

    /// The lost position that the session has seen, once.
    pub fn take(&self) -> Option<u64> {
        let mut state = self.0.lock();
        state.is_untold().then(|| std::mem::take(&mut state.leapt_from))
    }

    /// If the entry at `position` is lost, the positions of all that came before the log's last own beginning, from the gap's end on.
    pub fn inherited_after(&self, position: u64) -> Option<Range<u64>> {
        let lost = &self.0.lock().lost;
        Some(lost.iter().find(|lost| lost.contains(&position))?.end + 1..lost.last()?.end + 1)
    }
}
