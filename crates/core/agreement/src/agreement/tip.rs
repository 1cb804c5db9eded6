//! The tip of the log: the next slot that can be opened.

use std::sync::Arc;

use crate::checkpoint::Checkpoint;
use crate::cut::Cut;
use crate::era::{Era, SlotId};

/// The first slot of which we know nothing, and the slots before it.
#[derive(Debug)]
pub struct Tip {
    /// Its era, if the slots before it go as we guess.
    pub era: Arc<Era>,
    /// Its number.
    pub number: u64,
    /// What the slots before it cover, if they go as we guess.
    pub covered: Cut,
    /// The slots before it that are not decided, oldest first.
    pub undecided: Vec<SlotId>,
    /// How many of those end an era.
    pub handovers: usize,
    /// Whether we may propose in it: we know our place in the log, and it is not too far ahead of that.
    pub is_open: bool,
}

impl Tip {
    pub(super) fn after(applied: &Checkpoint) -> Self {
        let (era, number, covered) = (applied.era.clone(), applied.slot + 1, applied.cut.clone());
        Self { era, number, covered, undecided: Vec::new(), handovers: 0, is_open: false }
    }

    /// Like [`Self::after`], and keeps the buffers.
    pub(super) fn go_back_to(&mut self, applied: &Checkpoint) {
        (self.era, self.number, self.handovers, self.is_open) =
            (applied.era.clone(), applied.slot + 1, 0, false);
        self.covered.clone_from(&applied.cut);
        self.undecided.clear();
    }

    /// The ID of the tip's slot.
    pub fn slot(&self) -> SlotId {
        self.era.slot(self.number)
    }
}
