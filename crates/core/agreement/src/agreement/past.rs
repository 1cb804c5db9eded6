//! Reading slots that were applied lately, for a continuous backup.

use super::Agreement;
use crate::history::AppliedSlot;
use crate::{Applied, Command, batch};

/// An applied slot that shares its batches with the history, and so is cheap to take.
pub struct PastSlot(AppliedSlot);

impl Agreement {
    /// The slot with this number, unless it has yet to be applied or has left the history.
    pub fn past_slot(&self, number: u64) -> Option<PastSlot> {
        self.history.get(number).cloned().map(PastSlot)
    }

    /// The name of the log up to this slot, if we still have all that follow it.
    pub fn name_of_slot(&self, number: u64) -> Option<u64> {
        self.history.name_at(number)
    }
}

impl PastSlot {
    /// The slot as the store got it, less tickets and lanes.
    pub fn into_applied(self) -> Applied {
        let AppliedSlot { batches, after, epoch, is_restart, moved, .. } = self.0;
        let commands =
            batch::commands(&batches).map(|(_, command)| Command { bytes: command.into(), ticket: None });
        Applied {
            commands: commands.collect(),
            parts: Vec::new(),
            checkpoint: after,
            epoch,
            is_restart,
            moved,
        }
    }
}
