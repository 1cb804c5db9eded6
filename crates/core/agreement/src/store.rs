//! How far our store has come, and which stores hold the retained log.
//!
//! Agreement applies a slot as soon as it has the batches, and the store takes it at its own pace, so a slow
//! store never holds up a vote. If the slots that the store needs are gone, the store copies a peer's state.
//!
//! After such a catch-up the store has the keys, but lacks the skipped entries until it has backfilled them. An entry
//! is safe once every majority of the voters includes a store that has it. Only safe entries may be skipped, and a
//! member may leave only if the rest keep them safe.

use crate::checkpoint::Checkpoint;
use crate::cut::LogPoint;
use crate::history::{AppliedSlot, History};
use crate::members::Members;
use crate::message::Coverage;
use crate::results::Results;

#[derive(Debug)]
pub(crate) struct StoreProgress {
    /// The last slot that the store was given, or `None` while it is empty and so at no slot at all.
    delivered: Option<u64>,
    durable: LogPoint,
    coverage: Coverage,
    /// The last position that the store has skipped, and expects from a peer.
    pub awaited_to: u64,
    /// The point that the store's last catch-up reached.
    restored: Option<LogPoint>,
    pub results: Results,
}

impl StoreProgress {
    pub fn new(checkpoint: &Checkpoint) -> Self {
        Self {
            delivered: checkpoint.known.then_some(checkpoint.slot),
            durable: checkpoint.point(),
            coverage: Coverage::default(),
            awaited_to: 0,
            restored: None,
            results: Results::default(),
        }
    }

    pub fn delivered(&self) -> Option<u64> {
        self.delivered
    }

    /// How far the store is synced.
    pub fn durable(&self) -> &LogPoint {
        &self.durable
    }

    /// The slot that the store needs next, if we have it.
    pub fn next_slot<'a>(&self, history: &'a History) -> Option<&'a AppliedSlot> {
        history.get(self.delivered? + 1)
    }

    pub fn take_next_slot<'a>(&mut self, history: &'a History) -> Option<&'a AppliedSlot> {
        let slot = self.next_slot(history)?;
        let last = self.delivered.replace(slot.id.number);
        assert_eq!(last, Some(slot.id.number - 1), "the store must get every slot once, in order");
        Some(slot)
    }

    pub fn handle_durable(&mut self, slot: u64, history: &History) {
        let point = match history.get(slot) {
            Some(applied) => Some(applied.after.point()),
            None => self.restored.clone().filter(|restored| restored.slot <= slot),
        };
        if let Some(point) = point.filter(|point| point.slot > self.durable.slot) {
            self.durable = point;
        }
    }

    pub fn handle_coverage(&mut self, coverage: Coverage) {
        self.coverage = coverage;
    }

    pub fn handle_restored(&mut self, checkpoint: &Checkpoint) {
        if checkpoint.slot < self.durable.slot {
            self.durable = LogPoint::default();
        }
        self.delivered = checkpoint.known.then_some(checkpoint.slot);
        self.restored = Some(checkpoint.point());
    }

    /// The coverage to report to peers. A store that has just caught up, or is about to, no longer counts as whole.
    pub fn coverage(&self, is_behind: bool) -> Coverage {
        Coverage { is_whole: self.coverage.is_whole && !is_behind && !self.has_jumped(), ..self.coverage }
    }

    /// Whether the store has caught up since it last said what it holds.
    pub fn has_jumped(&self) -> bool {
        self.restored.as_ref().is_some_and(|restored| restored.slot > self.durable.slot)
    }
}

/// The position up to which the log is safe, given how far each voter's store is whole.
pub(crate) fn replicated_to(members: &Members, mut whole_to: Vec<u64>) -> u64 {
    whole_to.sort();
    // With two voters both stores must have an entry, since either may be removed.
    let lacking_max = (members.quorum() - 1).min(whole_to.len().saturating_sub(2));
    whole_to.get(lacking_max).copied().unwrap_or(0)
}
