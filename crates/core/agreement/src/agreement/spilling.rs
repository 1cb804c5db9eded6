//! Moving the [spilled ranges](crate::spill) of a replica that is behind out of memory, and back.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rand::seq::IndexedRandom;

use super::Agreement;
use crate::codec::{Malformed, decode, encode};
use crate::cut::{Incarnation, LogPoint};
use crate::era::{SlotId, Value};
use crate::limits::{SPILLED_RANGES_FOR_PEERS_MAX, USUAL_HISTORY_BYTES};
use crate::message::Message;
use crate::peers::Peers;
use crate::recorder::Slot;
use crate::spill::{Read, WalOnly};
use crate::wal::{Place, Record};

impl Agreement {
    /// Sizes the spilled ranges' limits as for a history of at least this many bytes.
    pub fn set_catch_up_bytes_min(&mut self, bytes: usize) {
        self.retirement.catch_up_bytes_min = bytes;
    }

    /// While memory is short, we keep no slot for peers that lag, and read fewer spilled slots ahead. Those that our own store
    /// needs are not dropped, or it would have to copy a peer, which takes more memory.
    pub fn handle_memory(&mut self, is_short: bool) {
        self.retirement.is_memory_tight = is_short;
    }

    /// The next spilled records to read back from the WAL. Only one read is under way at a time.
    pub fn poll_read(&mut self) -> Option<Read> {
        if self.spilled_ranges.is_empty() {
            return None;
        }
        // Slots must not be applied faster than the store frees them.
        let halves = if self.retirement.is_memory_tight { 3 } else { 5 };
        let held_max = self.retirement.catch_up_bytes().min(USUAL_HISTORY_BYTES) * halves / 2;
        let has_room =
            self.lanes.bytes() <= held_max || self.retirement.retired().slot >= self.applied().slot;
        let wanted = self.wanted_slots().into_iter().skip(usize::from(!has_room));
        wanted.into_iter().find_map(|number| self.spilled_ranges.begin_read(number, &self.wal))
    }

    /// Whether we still want this read. If not, its records may have been deleted, and its failure means nothing.
    pub fn awaits(&self, read: &Read) -> bool {
        self.spilled_ranges.awaits(read)
    }

    /// Takes the `records` that a read has asked for. After an error, the replica must stop.
    pub fn handle_read(&mut self, read: &Read, records: &[Bytes]) -> Result<(), Malformed> {
        let was_waiting = self.spilled_ranges.is_slot_spilled(self.applied().slot + 1);
        let Some(spilled) = self.spilled_ranges.end_read(read) else { return Ok(()) };
        // Until the next tick applies these slots, it would seem that we cannot, and a copy would begin.
        if was_waiting {
            self.advanced_at = Some(self.now);
        }
        assert_eq!(spilled.places().count(), records.len(), "a read must bring every record");
        for (bytes, place) in records.iter().zip(spilled.places()) {
            match decode(bytes)? {
                // Restore the register without announcing it: the status has space only for our latest votes.
                Record::Register { slot, register, .. } if slot.number > self.retirement.retired().slot => {
                    self.recorder.restore(self.now, slot, register, place)
                }
                record => self.replay(record, bytes, place)?,
            }
        }
        Ok(())
    }

    /// Whether we have this slot's registers in the WAL alone.
    pub fn is_slot_spilled(&self, number: u64) -> bool {
        self.spilled_ranges.is_slot_spilled(number)
    }

    /// Whether this batch, if we have it at all, is in the WAL alone.
    pub fn is_batch_spilled(&self, incarnation: Incarnation, index: u64) -> bool {
        self.spilled_ranges.is_batch_spilled(incarnation, index)
    }

    /// The ranges of such batches in this lane, in order. Asking for them is no use.
    pub fn spilled_batches(&self, incarnation: Incarnation) -> impl Iterator<Item = Range<u64>> {
        self.spilled_ranges.spilled_batches(incarnation)
    }

    /// If our store must copy a peer, the first slot from which we could go on with the slots in the WAL.
    pub fn end_of_gap(&self) -> Option<u64> {
        let first = (self.applied().slot + 1).max(self.retirement.retired().slot);
        self.spilled_ranges.end_of_gap(first).filter(|_| !self.disk_space.is_pressed)
    }

    /// During a catch-up, the first batch of this lane that is still worth fetching. No vote needs a batch that a peer
    /// has applied, but to continue after the catch-up the replica needs every slot since it began.
    pub fn first_recent_batch(&self, incarnation: Incarnation) -> u64 {
        let applied = self.lanes.get(incarnation).map_or(0, |lane| lane.applied_somewhere());
        let recent = self.spilled_ranges.recent_point().filter(|_| !self.disk_space.is_pressed);
        recent
            .and_then(|point| point.cut.of(incarnation.member))
            .filter(|it| it.incarnation == incarnation)
            .map_or(applied, |it| it.count.min(applied))
    }

    /// Collects the decisions that will be needed after a catch-up. Statuses list only the latest slots, and not those
    /// that needed extra rounds. So this records what they list, and asks one peer for the first recent decision that
    /// is still missing.
    fn learn_recent_decisions(&mut self) {
        if !self.is_behind() || self.disk_space.is_pressed {
            return;
        }
        let mut lacking = None;
        let kept_from = self.claims().map(|status| status.history_from).min().unwrap_or(u64::MAX);
        for number in self.spilled_ranges.recent_slots() {
            let known = self
                .recorder
                .numbered(number)
                .find_map(|(id, slot)| Some((*id, decision(*id, slot, &self.peers)?)));
            match known {
                Some((id, value)) => self.decide(id, value),
                None => lacking = lacking.or(Some(number).filter(|number| *number >= kept_from)),
            }
        }
        let Some(from) = lacking else { return };
        let holders = self.claims().filter(|status| (status.history_from..=status.applied).contains(&from));
        let holders: Vec<_> = holders.map(|status| status.incarnation.member).collect();
        if let Some(peer) = holders.choose(&mut self.rng) {
            self.peers.send(*peer, &Message::WantDecided { from });
        }
    }

    /// The slots whose spilled ranges should be in memory: our next one, and then the next of the peers that are furthest.
    /// If the stores that have passed those slots are gone, nobody else may have what these peers need.
    ///
    /// A peer asks for batches beyond its next slot, and waits for those in vain if they are spilled. That would happen
    /// at the end of each spilled range, so small ones are read ahead.
    fn wanted_slots(&self) -> Vec<u64> {
        let mut slots: Vec<_> = self.claims().map(|status| status.applied + 1).collect();
        slots.sort_by_key(|number| Reverse(*number));
        slots.truncate(SPILLED_RANGES_FOR_PEERS_MAX);
        let bytes_max = self.retirement.catch_up_bytes();
        let following = slots
            .iter()
            .flat_map(|number| self.spilled_ranges.small_spilled_ranges_after(*number, bytes_max));
        [self.settled() + 1].into_iter().chain(slots.iter().copied()).chain(following).collect()
    }

    /// Groups the slots that are no longer recent into ranges, and moves those that no replica needs now out of memory.
    pub(super) fn spill(&mut self) {
        let (retired, settled) = (self.retirement.retired().slot, self.settled());
        self.spilled_ranges.retire(retired, settled);
        // As with applied batches, believe a peer only once it has had the chance to show that its log differs.
        let credible = self.claims().filter(|status| status.knows_receiver).filter_map(|status| {
            let point = &self.peers.get(status.incarnation.member)?.report.durable;
            (settled < point.slot && point.slot <= status.applied).then_some(point)
        });
        if let Some(point) = credible.max_by_key(|point| point.slot).cloned().filter(|_| self.applied().known)
        {
            let recent = self.spilled_ranges.recent_slots();
            if self.is_in_lost_gap() {
                self.spilled_ranges.give_up_through(&point, self.lanes.bytes_taken());
            }
            self.spilled_ranges.note_synced(
                &point,
                self.lanes.bytes_taken(),
                self.retirement.history_bytes(),
            );
            if self.spilled_ranges.recent_slots() != recent {
                self.learn_recent_decisions();
            }
        }
        // Do not spill for a replica that merely lags and fetches its slots: it would only fetch them again.
        let is_short_of_memory =
            self.retirement.is_short_of_memory(&self.history, &self.lanes, self.own.unapplied_bytes());
        if self.spilled_ranges.is_empty() && !self.is_behind() && !is_short_of_memory {
            return;
        }
        let may_write = self.wal_has_space();
        if may_write {
            self.spill_ranges();
        }
        let wanted =
            self.wanted_slots().into_iter().filter_map(|number| self.spilled_ranges.spilled_range_of(number));
        self.stow_all_but(&wanted.collect::<Vec<_>>(), may_write);
    }

    /// Whether we have just returned from an absence whose first slots no peer has any more. Fetching its other slots would be
    /// in vain: peers drop them faster than a full link brings them, and a copy must bridge the gap in any case.
    fn is_in_lost_gap(&self) -> bool {
        let Some(kept_from) = self.kept_from() else { return false };
        let is_known = |number| self.recorder.numbered(number).next().is_some();
        self.is_behind()
            && self.spilled_ranges.last_end().is_some_and(|end| end + 1 < kept_from)
            && !is_known(kept_from - 1)
    }

    /// The first slot after our last spilled range's end that a peer could hand over.
    fn kept_from(&self) -> Option<u64> {
        let ahead = self.claims().filter(|status| Some(status.applied) > self.spilled_ranges.last_end());
        ahead.map(|status| status.history_from).min()
    }

    /// Whether a peer has dropped our next slot, and a catch-up is bringing its state at a useful rate. We then fetch no old slots.
    pub fn is_catch_up_flowing(&self) -> bool {
        self.catch_up_inflow.is_useful(self.now) && self.outrun_by() > 0
    }

    /// Whether we have applied the spilled ranges as far as one that we have never had whole.
    pub fn is_at_gap(&self) -> bool {
        self.spilled_ranges.is_incomplete_at(self.applied().slot + 1)
    }

    fn spill_ranges(&mut self) {
        let (settled, kept_from) = (self.settled_point(), self.claims().map(|it| it.history_from).min());
        let may_be_completed = |after: &LogPoint, through: &LogPoint| {
            kept_from.is_some_and(|slot| slot <= through.slot)
                && self.lanes.between(&after.cut, &through.cut).is_none()
        };
        let has_just_fallen_behind = self.spilled_ranges.is_empty();
        let needs_room = self.retirement.needs_room(&self.lanes);
        while let Some((after, through)) =
            self.spilled_ranges.poll_bounds(&settled, needs_room, may_be_completed)
        {
            self.wal.add_spilled_range(after.clone(), through.clone());
            self.spilled_ranges.push(after, through, &self.lanes);
        }
        if has_just_fallen_behind {
            self.spilled_ranges.give_up_rest_of_gap(&self.lanes);
        }
    }

    fn settled_point(&self) -> LogPoint {
        if self.has_retired_next_slot() { self.retirement.retired().clone() } else { self.applied().point() }
    }

    /// Takes each range out of memory, unless it ends at a slot in `kept` or is fully applied. Without `may_write`, a
    /// decision that the WAL lacks is forgotten, which at worst costs another catch-up.
    pub(super) fn stow_all_but(&mut self, kept: &[u64], may_write: bool) {
        let applied = self.history.applied().slot;
        for spilled_range in self.spilled_ranges.iter_mut() {
            if spilled_range.spilled.is_some()
                || spilled_range.through.slot <= applied
                || kept.contains(&spilled_range.through.slot)
            {
                continue;
            }
            spilled_range.through.cut.prefixes().for_each(|prefix| self.lanes.note_applied(prefix));
            let (mut places, bytes) = self.lanes.take_out(|incarnation| spilled_range.batches(incarnation));
            let mut spilled = WalOnly::default();
            for (id, slot) in self.recorder.take_out(spilled_range.slots()) {
                let values = slot.register.values().chain(slot.synced.values());
                values.flat_map(|value| value.cut.prefixes()).for_each(|prefix| spilled.add_named(prefix));
                places.extend(slot.place());
                // Write the decision now, since no peer may remember it by the time that we apply the slot.
                let decided = decision(id, &slot, &self.peers);
                places.extend(match (slot.decided_at.filter(|place| self.wal.keeps(*place)), decided) {
                    (None, Some(value)) if may_write => {
                        Some(self.wal.add(encode(&Record::Decided { slot: id, value })))
                    }
                    (place, _) => place,
                });
            }
            places.sort_by_key(|place| place.number);
            places.into_iter().for_each(|place| spilled.add(place));
            spilled.add_bytes(bytes);
            spilled_range.spilled = Some(spilled);
            if may_write {
                self.wal.hurry();
            }
        }
    }

    /// During replay, notes the place of a record that belongs to a spilled range instead of loading it. Returns
    /// whether it belongs to one.
    pub(super) fn stow_record(&mut self, record: &Record, bytes: usize, place: Place) -> bool {
        let spilled = match record {
            Record::Batch(batch) => {
                self.spilled_ranges.spilled_with_batch(batch.header.incarnation, batch.header.index)
            }
            Record::Register { slot, .. } | Record::Decided { slot, .. } => {
                self.spilled_ranges.spilled_with_slot(slot.number)
            }
            _ => None,
        };
        let Some(spilled) = spilled else { return false };
        spilled.add(place);
        spilled.add_bytes(bytes);
        if let Record::Register { slot, register, votes } = record {
            register.values().flat_map(|value| value.cut.prefixes()).for_each(|it| spilled.add_named(it));
            self.recorder.recover_votes(*votes);
            self.recorder.recover_voted(*slot);
        }
        true
    }
}

/// What the slot has decided, if we know, or a peer's status says that its opening has won.
fn decision(id: SlotId, slot: &Slot, peers: &Peers) -> Option<Arc<Value>> {
    let has_won = || peers.statuses().any(|status| status.decided.contains(id));
    slot.decided.clone().or_else(|| slot.opening.clone().filter(|_| has_won()))
}
