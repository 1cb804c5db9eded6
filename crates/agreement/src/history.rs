//! The slots that we applied last, kept for our store until it takes them, and for peers that lag.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::batch::Batch;
use crate::checkpoint::Checkpoint;
use crate::checksum::Checksum;
use crate::era::{SlotId, Value};

#[derive(Debug)]
pub(crate) struct AppliedSlot {
    pub id: SlotId,
    pub value: Arc<Value>,
    pub batches: Vec<Arc<Batch>>,
    pub after: Checkpoint,
}

impl AppliedSlot {
    fn memory_bytes(&self) -> usize {
        self.batches.iter().map(|batch| batch.memory_bytes()).sum()
    }
}

/// Consecutive slots, ending at `applied`.
#[derive(Debug)]
pub(crate) struct History {
    slots: VecDeque<AppliedSlot>,
    applied: Checkpoint,
    bytes: usize,
    members_since: u64,
}

impl History {
    pub fn new(applied: Checkpoint) -> Self {
        Self { slots: VecDeque::new(), members_since: applied.slot, applied, bytes: 0 }
    }

    /// Where we stand after the last slot.
    pub fn applied(&self) -> &Checkpoint {
        &self.applied
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The members have been the same since this slot, and perhaps for longer.
    pub fn members_since(&self) -> u64 {
        self.members_since
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    /// The first slot that we have, or will have.
    pub fn first_number(&self) -> u64 {
        self.applied.slot + 1 - self.slots.len() as u64
    }

    pub fn get(&self, number: u64) -> Option<&AppliedSlot> {
        self.slots.get(usize::try_from(number.checked_sub(self.first_number())?).ok()?)
    }

    /// Applies the next slot, which decided `value` and so adds `batches` to the log.
    pub fn push(&mut self, value: Arc<Value>, batches: Vec<Arc<Batch>>) {
        let (id, version) = (self.applied.next_slot(), self.applied.members().version);
        self.applied.advance(&value, batches.iter().filter_map(|batch| batch.header.change.as_deref()));
        self.applied.checksum.add_slot(id.number, &value, batches.iter().map(|batch| &batch.encoded[..]));
        if self.applied.members().version != version {
            self.members_since = id.number;
        }
        let slot = AppliedSlot { id, value, batches, after: self.applied.clone() };
        self.bytes += slot.memory_bytes();
        self.slots.push_back(slot);
    }

    /// The checksum of the log up to slot `number`, if we still have it.
    pub fn checksum_at(&self, number: u64) -> Option<Checksum> {
        let latest = Some(&self.applied).filter(|applied| applied.slot == number && applied.known);
        latest.or_else(|| Some(&self.get(number)?.after)).map(|checkpoint| checkpoint.checksum)
    }

    /// Makes every checksum start at the earlier slot `since`, given the sum of the slots in between.
    pub fn rebase_checksums(&mut self, since: u64, sum: u64) {
        for checkpoint in self.slots.iter_mut().map(|slot| &mut slot.after).chain([&mut self.applied]) {
            checkpoint.checksum = Checksum { since, sum: checkpoint.checksum.sum.wrapping_add(sum) };
        }
    }

    /// Drops the oldest slot, and gives the checkpoint after it.
    pub fn pop(&mut self) -> Option<Checkpoint> {
        let slot = self.slots.pop_front()?;
        self.bytes -= slot.memory_bytes();
        Some(slot.after)
    }
}
