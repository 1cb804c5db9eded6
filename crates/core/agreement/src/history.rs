//! The slots that we applied last, kept for our store until it takes them, and for peers that lag.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::batch::{self, Batch};
use crate::checkpoint::Checkpoint;
use crate::checksum::{Checksum, Comparison};
use crate::cut::Incarnation;
use crate::era::{SlotId, Value};
use crate::members::Move;
use crate::past_slots::{PastSlot, PastSlots};

#[derive(Clone, Debug)]
pub(crate) struct AppliedSlot {
    pub id: SlotId,
    pub value: Arc<Value>,
    pub batches: Vec<Arc<Batch>>,
    pub after: Checkpoint,
    pub epoch: Option<u64>,
    pub is_restart: bool,
    pub moved: Option<Move>,
    /// The memory of all the slots that the history has taken before this one.
    offset: u64,
}

impl AppliedSlot {
    fn memory_bytes(&self) -> usize {
        self.batches.iter().map(|batch| batch.memory_bytes()).sum()
    }
}

impl From<AppliedSlot> for PastSlot {
    fn from(AppliedSlot { batches, after, epoch, is_restart, moved, .. }: AppliedSlot) -> Self {
        let commands = batch::commands(&batches).map(|(_, command)| command.into()).collect();
        Self { name: after.name(), epoch, is_restart, moved, commands }
    }
}

/// Consecutive slots, ending at `applied`.
#[derive(Debug)]
pub(crate) struct History {
    slots: VecDeque<AppliedSlot>,
    applied: Checkpoint,
    /// Where we stood before the first of them.
    before: Checkpoint,
    pub past: PastSlots,
    bytes: usize,
    pushed_bytes: u64,
    members_since: u64,
    commanded_version: u64,
}

impl History {
    pub fn new(applied: Checkpoint) -> Self {
        let (members_since, commanded_version) = (applied.slot, applied.members().version);
        Self {
            slots: VecDeque::new(),
            members_since,
            commanded_version,
            before: applied.clone(),
            past: PastSlots::default(),
            applied,
            bytes: 0,
            pushed_bytes: 0,
        }
    }

    /// Where we stand after the last slot.
    pub fn applied(&self) -> &Checkpoint {
        &self.applied
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The memory of the slots after this one.
    pub fn bytes_after(&self, number: u64) -> usize {
        let next = self.get((number + 1).max(self.first_number()));
        next.map_or(0, |slot| (self.pushed_bytes - slot.offset) as usize)
    }

    /// The members have been the same since this slot, and perhaps for longer.
    pub fn members_since(&self) -> u64 {
        self.members_since
    }

    /// No version of the members after this one was an operator's doing. Those add or remove a member, or
    /// [call off](crate::Agreement::call_off_changes) earlier commands.
    pub fn commanded_version(&self) -> u64 {
        self.commanded_version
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

    /// The [name](Checkpoint::name) of the log up to slot `number`, if we have all the slots after that.
    pub fn name_at(&self, number: u64) -> Option<u64> {
        let before = Some(&self.before).filter(|it| it.slot == number && it.known);
        before.or_else(|| Some(&self.get(number)?.after)).map(Checkpoint::name)
    }

    /// Applies the next slot, which decided `value` and so adds `batches` to the log.
    pub fn push(&mut self, value: Arc<Value>, batches: Vec<Arc<Batch>>) {
        let (id, version) = (self.applied.next_slot(), self.applied.members().version);
        // An era's first proposer is one process, which opens each slot with one value. So a clone of the cluster that
        // shares our log so far can differ in this slot only if one of us decides something other than the opening.
        let is_opening = self.applied.era.first().is_some() && !self.applied.era.is_handover(&value);
        // A clone runs in processes of its own. Once it has settled the open slots, a new incarnation must write or
        // join the order.
        let is_known = |incarnation: &Incarnation| {
            self.applied.cut.count(*incarnation) > 0 || self.applied.era.order.contains(incarnation)
        };
        let writers = batches.iter().map(|batch| &batch.header.incarnation);
        let has_new_incarnation = !writers.chain(value.next.iter().flatten()).all(is_known);
        let changes = || batches.iter().filter_map(|batch| batch.header.change.as_deref());
        let is_commanded =
            changes().any(|change| change.is_commanded(self.applied.members(), &self.applied.revoked));
        let moved = self.applied.advance(&value, changes());
        self.applied.checksum.add_slot(id.number, &value, batches.iter().map(|batch| batch.summand()));
        if self.applied.members().version != version {
            self.members_since = id.number;
            if is_commanded {
                self.commanded_version = self.applied.members().version;
            }
        }
        let epoch = (!is_opening || moved.is_some()).then(|| self.applied.name());
        let is_restart = has_new_incarnation || self.members_since == id.number;
        let (after, offset) = (self.applied.clone(), self.pushed_bytes);
        let slot = AppliedSlot { id, value, batches, after, epoch, is_restart, moved, offset };
        self.pushed_bytes += slot.memory_bytes() as u64;
        self.bytes += slot.memory_bytes();
        self.slots.push_back(slot);
    }

    /// The checksum of the log up to slot `number`, if we still have it.
    pub fn checksum_at(&self, number: u64) -> Option<Checksum> {
        let latest = Some(&self.applied).filter(|applied| applied.slot == number && applied.known);
        latest.or_else(|| Some(&self.get(number)?.after)).map(|checkpoint| checkpoint.checksum)
    }

    /// What to tell a peer of our log, given the last slot that we know it to have `applied`.
    pub fn comparison_for(&self, applied: u64) -> Option<Comparison> {
        let slot = applied.min(self.applied.slot);
        Some(Comparison { slot, checksum: self.checksum_at(slot)? })
    }

    /// Compares a peer's checksum with ours, and returns whether the logs differ.
    pub fn compare(&mut self, Comparison { slot, checksum: theirs }: Comparison) -> bool {
        let Some(ours) = self.checksum_at(slot) else { return false };
        // After an upgrade each replica starts its sum at another slot. All adopt the earliest.
        if theirs.since < ours.since {
            self.rebase_checksums(theirs.since, theirs.sum.wrapping_sub(ours.sum));
        }
        theirs.since == ours.since && theirs.sum != ours.sum
    }

    /// Makes every checksum start at the earlier slot `since`, given the sum of the slots in between.
    pub fn rebase_checksums(&mut self, since: u64, sum: u64) {
        self.past = PastSlots::default();
        for checkpoint in self.slots.iter_mut().map(|slot| &mut slot.after).chain([&mut self.applied]) {
            checkpoint.checksum = Checksum { since, sum: checkpoint.checksum.sum.wrapping_add(sum) };
        }
    }

    /// Drops the oldest slot, and gives the checkpoint after it. Unless the slot `is_kept` among the past ones, those go too.
    pub fn pop(&mut self, is_kept: bool) -> Option<Checkpoint> {
        let slot = self.slots.pop_front()?;
        self.bytes -= slot.memory_bytes();
        let before = std::mem::replace(&mut self.before, slot.after.clone());
        match is_kept {
            true => self.past.push(before.name(), slot.into()),
            false => self.past.limit_to(0),
        }
        Some(self.before.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{cut, incarnation, members, value};

    /// The epochs that these slots begin, after a symmetric one that puts members 0 and 1 in the hedging order.
    fn epochs<const N: usize>(values: [Option<Arc<Value>>; N]) -> [Option<u64>; N] {
        let mut history = History::new(Checkpoint::genesis(members(0..3)));
        let ranking =
            Value { cut: cut(incarnation(0, 1), 1), next: Some(vec![incarnation(0, 1), incarnation(1, 1)]) };
        history.push(ranking.into(), Vec::new());
        values.map(|value| {
            history.push(value.unwrap_or_else(|| history.applied.era.handover()), Vec::new());
            history.slots.back().unwrap().epoch
        })
    }

    #[test]
    fn a_slot_is_a_restart_if_an_incarnation_joins_the_order_that_has_neither_written_nor_a_place() {
        let mut history = History::new(Checkpoint::genesis(members(0..3)));
        let orders = [
            vec![incarnation(0, 1), incarnation(1, 1)],
            vec![incarnation(1, 1)],
            vec![incarnation(0, 1)],
            vec![],
            vec![incarnation(0, 2)],
        ];
        let restarts = orders.map(|order| {
            history.push(Value { cut: cut(incarnation(0, 1), 1), next: Some(order) }.into(), Vec::new());
            history.slots.back().unwrap().is_restart
        });
        assert_eq!(restarts, [true, false, false, false, true]);
    }

    #[test]
    fn every_slot_but_an_opening_begins_an_epoch_whose_name_covers_the_whole_log() {
        let of = |count| Some(value(incarnation(0, 1), count));
        let slots = epochs([of(2), None, of(3), None, of(4), of(5)]);
        assert_eq!(slots.map(|epoch| epoch.is_some()), [false, true, false, true, true, true]);
        // These two logs differ in their first slot, and stand at the same cut again after the next.
        assert_ne!(epochs([of(2), of(4), None])[2], epochs([of(3), of(4), None])[2]);
    }
}
