//! Reading slots that were applied lately, for a continuous backup.

use super::Agreement;
use crate::PastSlot;

impl Agreement {
    /// The slot with this number, unless it has yet to be applied or is too old. Call the result outside any lock, since it may
    /// join large commands.
    pub fn past_slot(&self, number: u64) -> Option<impl FnOnce() -> PastSlot + use<>> {
        let slot = match self.history.get(number) {
            Some(recent) => Ok(recent.clone()),
            None => Err(self.history.past.get(self.history.first_number().checked_sub(number)?)?),
        };
        Some(move || slot.map_or_else(|older| older, PastSlot::from))
    }

    /// The name of the log up to this slot, if we still have all that follow it.
    pub fn name_of_slot(&self, number: u64) -> Option<u64> {
        let older = || {
            self.history.past.name_before(self.history.first_number().checked_sub(number)?.checked_sub(1)?)
        };
        self.history.name_at(number).or_else(older)
    }
}
