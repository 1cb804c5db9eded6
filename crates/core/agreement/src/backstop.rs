//! Notices work that the strategy has left undone, so that agreement can do it instead.
//!
//! A strategy normally acts long before this does, and asks only the peer that it thinks best. But it may be wrong for
//! ever: the one peer that claims to have what we lack may be unable to hear us. So every `8 × retry delay` the
//! backstop lists what is [`Awaited`]. An item that was on the previous list too is overdue, and agreement then asks
//! every peer for it. The retry delay is clamped to [`RETRY_DELAY`], so a strategy can postpone the backstop but never
//! cancel it.

use std::time::Duration;

use crate::cut::Incarnation;
use crate::limits::RETRY_DELAY;

const DELAYS_BETWEEN_LOOKS: u32 = 8;

/// Something that this replica is waiting for. It compares equal from one check to the next until the wait ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Awaited {
    /// The command with this ticket is not in a batch yet.
    Unsent(u64),
    /// This batch exists, and we lack it.
    Missing(Incarnation, u64),
    /// We hold this batch, and it has not been applied.
    Unapplied(Incarnation, u64),
    /// This slot, the next to apply, has been started or decided.
    Slot(u64),
    /// The members of this version do not name our disk.
    NoVote(u64),
}

#[derive(Debug)]
pub(crate) struct Backstop {
    retry_delay: Duration,
    looked_at: Duration,
    awaited_items: Vec<Awaited>,
    is_overruling: bool,
    /// A slot that peers claim to have applied, and that none of them has handed over in time.
    withheld_slot: Option<u64>,
}

impl Backstop {
    pub fn new(now: Duration) -> Self {
        Self {
            retry_delay: RETRY_DELAY.start,
            looked_at: now,
            awaited_items: Vec::new(),
            is_overruling: false,
            withheld_slot: None,
        }
    }

    pub fn retry_delay(&self) -> Duration {
        self.retry_delay
    }

    pub fn set_retry_delay(&mut self, delay: Duration) {
        self.retry_delay = delay.clamp(RETRY_DELAY.start, RETRY_DELAY.end);
    }

    pub fn next_look(&self) -> Duration {
        self.looked_at + DELAYS_BETWEEN_LOOKS * self.retry_delay
    }

    /// Takes the current list of awaited items, and returns those that were on the previous list too.
    pub fn look(&mut self, now: Duration, awaited_items: Vec<Awaited>) -> Vec<Awaited> {
        let overdue: Vec<_> =
            awaited_items.iter().copied().filter(|awaited| self.awaited_items.contains(awaited)).collect();
        self.is_overruling =
            overdue.iter().any(|awaited| matches!(awaited, Awaited::Unapplied(..) | Awaited::Slot(_)));
        (self.looked_at, self.awaited_items) = (now, awaited_items);
        overdue
    }

    pub fn note_withheld(&mut self, slot: u64) {
        self.withheld_slot = Some(slot);
    }

    pub fn is_withheld(&self, slot: u64) -> bool {
        self.withheld_slot == Some(slot)
    }

    /// Whether a batch or slot is overdue. Until the next check, the strategy may then neither leave batches out of a
    /// proposal nor wait for a particular voter.
    pub fn is_overruling(&self) -> bool {
        self.is_overruling
    }
}
