//! Slots that a replica keeps only in its WAL, to save memory during a catch-up.
//!
//! A replica keeps voting while its store catches up from a peer. If the majority needs its vote, too few other stores
//! advance for it to [retire](crate::retirement) anything. And after the catch-up it needs every slot since that began,
//! which the peers have long dropped. Neither fits in memory, so the older slots are divided into *spilled ranges*,
//! each with its registers, decisions and batches. A range leaves memory, and is read back when this replica or a peer
//! reaches it.
//!
//! Invariants:
//! - A spilled range ends at a point that a peer's store has synced. So its slots are decided, and no new vote needs its batches.
//! - While a spilled range is out of memory we take no part in its slots, so no register there can change or start afresh.
//! - Its records stay in the WAL until its slots are retired.
//! - The WAL records each range's bounds. So a restart rebuilds the ranges without loading them, and needs no extra
//!   memory.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use crate::cut::{Incarnation, LogPoint, Prefix};
use crate::lane::Lanes;
use crate::limits::{
    SMALL_SPILLED_RANGES_BYTES_MAX, SPILLED_RANGE_ENDS_MAX, SPILLED_RANGE_SLOTS, USUAL_HISTORY_BYTES,
};
use crate::wal::{Place, Wal};

/// The newest slots stay in memory, since peers may still ask for them: as many as would fill this many spilled ranges.
const RECENT_SPILLED_RANGES: u64 = 3;

/// Records to read from the WAL, all of them synced, after which the caller calls [`crate::Agreement::handle_read`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Read {
    /// Their numbers, in order.
    pub records: Vec<Range<u64>>,
}

/// The WAL records of a range that is out of memory.
#[derive(Debug, Default)]
pub(crate) struct WalOnly {
    records: Vec<Range<u64>>,
    /// A lower bound on the records' offsets.
    offset: u64,
    /// The place of the last record.
    last: Place,
    bytes: usize,
    /// The most batches of each lane that its registers name.
    named: BTreeMap<Incarnation, u64>,
}

impl WalOnly {
    /// Adds the record at `place`, which must come after the others.
    pub fn add(&mut self, place: Place) {
        if self.records.is_empty() {
            self.offset = place.offset;
        }
        match self.records.last_mut() {
            Some(last) if last.end == place.number => last.end += 1,
            _ => self.records.push(place.number..place.number + 1),
        }
        self.last = place;
    }

    pub fn add_bytes(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    pub fn add_named(&mut self, prefix: Prefix) {
        let count = self.named.entry(prefix.incarnation).or_default();
        *count = prefix.count.max(*count);
    }

    /// The place of each record. An offset may be too low, which only makes the record seem older.
    pub fn places(&self) -> impl Iterator<Item = Place> {
        self.records.iter().cloned().flatten().map(|number| Place { number, offset: self.offset })
    }
}

/// The slots and batches between two points of the log.
#[derive(Debug)]
pub(crate) struct SpilledRange {
    pub after: LogPoint,
    pub through: LogPoint,
    /// `None` while it is in memory.
    pub spilled: Option<WalOnly>,
    /// The size of its batches when it was last read back.
    read_bytes: usize,
    /// Whether we had all of its batches when it was made.
    is_whole: bool,
}

impl SpilledRange {
    fn bytes(&self) -> usize {
        self.spilled.as_ref().map_or(self.read_bytes, |spilled| spilled.bytes)
    }

    pub fn slots(&self) -> Range<u64> {
        self.after.slot + 1..self.through.slot + 1
    }

    pub fn batches(&self, incarnation: Incarnation) -> Range<u64> {
        let start = self.after.cut.count(incarnation);
        start..self.through.cut.count(incarnation).max(start)
    }
}

#[derive(Debug, Default)]
pub(crate) struct SpilledSlots {
    /// Oldest first.
    spilled_ranges: VecDeque<SpilledRange>,
    /// Where the next spilled ranges will end, each with the size of all the batches that we had taken when we heard of it.
    ends: VecDeque<(LogPoint, u64)>,
    /// We fetch nothing up to this point, since a copy will bridge it.
    given_up: LogPoint,
    /// The read under way, and the last slot of its spilled range.
    reading: Option<(Read, u64)>,
}

impl SpilledSlots {
    pub fn is_empty(&self) -> bool {
        self.spilled_ranges.is_empty()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut SpilledRange> {
        self.spilled_ranges.iter_mut()
    }

    fn spilled(&self) -> impl Iterator<Item = &WalOnly> {
        self.spilled_ranges.iter().filter_map(|spilled_range| spilled_range.spilled.as_ref())
    }

    fn index_of_slot(&self, number: u64) -> Option<usize> {
        let index = self.spilled_ranges.partition_point(|spilled_range| spilled_range.through.slot < number);
        self.spilled_ranges
            .get(index)
            .is_some_and(|spilled_range| spilled_range.after.slot < number)
            .then_some(index)
    }

    /// The range that holds this batch. The search is linear, because a removed member's lane leaves the cuts and its
    /// counts are then not sorted.
    fn index_of_batch(&self, incarnation: Incarnation, index: u64) -> Option<usize> {
        let is_new = index >= self.spilled_ranges.back()?.through.cut.count(incarnation)
            && self.spilled_ranges.back()?.through.cut.of(incarnation.member).is_some();
        if is_new {
            None
        } else {
            self.spilled_ranges
                .iter()
                .position(|spilled_range| spilled_range.batches(incarnation).contains(&index))
        }
    }

    /// The last slot of the spilled range that has this one.
    pub fn spilled_range_of(&self, number: u64) -> Option<u64> {
        self.index_of_slot(number).map(|index| self.spilled_ranges[index].through.slot)
    }

    /// The first slot of each spilled range after the one that has this slot, for as long as they are small together with it.
    pub fn small_spilled_ranges_after(&self, number: u64, bytes_max: usize) -> impl Iterator<Item = u64> {
        let (from, mut bytes) = (self.index_of_slot(number).unwrap_or(self.spilled_ranges.len()), 0);
        let fitting = self.spilled_ranges.range(from..).enumerate().take_while(move |(index, range)| {
            bytes += range.bytes();
            bytes <= SMALL_SPILLED_RANGES_BYTES_MAX && (*index < 2 || bytes <= bytes_max)
        });
        fitting.skip(1).map(|(_, range)| range.after.slot + 1)
    }

    /// The first slot from this one on that a whole spilled range follows, or else the recent slots do.
    pub fn end_of_gap(&self, number: u64) -> Option<u64> {
        let whole = self
            .spilled_ranges
            .iter()
            .filter(|spilled_range| spilled_range.is_whole)
            .map(|spilled_range| spilled_range.after.slot);
        let recent = self.spilled_ranges.back().map(|last| last.through.slot.max(self.given_up.slot));
        whole.chain(recent).find(|end| *end >= number)
    }

    /// The batches of this lane that we could not take, since their spilled ranges are out of memory.
    pub fn spilled_batches(&self, incarnation: Incarnation) -> impl Iterator<Item = Range<u64>> {
        self.spilled_ranges
            .iter()
            .filter(|spilled_range| spilled_range.spilled.is_some())
            .map(move |spilled_range| spilled_range.batches(incarnation))
    }

    pub fn is_incomplete_at(&self, number: u64) -> bool {
        self.index_of_slot(number).is_some_and(|index| !self.spilled_ranges[index].is_whole)
    }

    pub fn is_slot_spilled(&self, number: u64) -> bool {
        self.index_of_slot(number).is_some_and(|index| self.spilled_ranges[index].spilled.is_some())
    }

    pub fn is_batch_spilled(&self, incarnation: Incarnation, index: u64) -> bool {
        self.index_of_batch(incarnation, index)
            .is_some_and(|index| self.spilled_ranges[index].spilled.is_some())
    }

    pub fn spilled_with_slot(&mut self, number: u64) -> Option<&mut WalOnly> {
        self.index_of_slot(number).and_then(|index| self.spilled_ranges[index].spilled.as_mut())
    }

    pub fn spilled_with_batch(&mut self, incarnation: Incarnation, index: u64) -> Option<&mut WalOnly> {
        self.index_of_batch(incarnation, index).and_then(|index| self.spilled_ranges[index].spilled.as_mut())
    }

    /// The size of the batches that are out of memory.
    pub fn spilled_bytes(&self) -> usize {
        self.spilled().map(|spilled| spilled.bytes).sum()
    }

    /// The number of the oldest WAL record that a spilled range needs.
    pub fn oldest_record(&self) -> Option<u64> {
        self.spilled().filter_map(|spilled| Some(spilled.records.first()?.start)).min()
    }

    /// What the registers that are out of memory name.
    pub fn prefixes(&self) -> impl Iterator<Item = Prefix> {
        self.spilled()
            .flat_map(|spilled| &spilled.named)
            .map(|(&incarnation, &count)| Prefix { incarnation, count })
    }

    /// Forgets the ranges whose slots are all `retired`, and the planned ends that are already `settled`.
    pub fn retire(&mut self, retired: u64, settled: u64) {
        while self
            .spilled_ranges
            .pop_front_if(|spilled_range| spilled_range.through.slot <= retired)
            .is_some()
        {}
        while self.ends.pop_front_if(|(end, _)| end.slot <= settled).is_some() {}
        self.reading.take_if(|(_, through)| *through <= retired);
    }

    /// A peer's store has synced this `point`, which we have not reached. It may become the end of a spilled range.
    pub fn note_synced(&mut self, point: &LogPoint, bytes_taken: u64, history_bytes: usize) {
        let is_due = match self.ends.back() {
            Some((end, bytes_then)) => {
                point.slot >= end.slot + SPILLED_RANGE_SLOTS
                    || (point.slot > end.slot
                        && bytes_taken >= bytes_then + spilled_range_bytes(history_bytes))
            }
            None => {
                self.spilled_ranges.back().is_none_or(|spilled_range| point.slot > spilled_range.through.slot)
            }
        };
        if is_due && self.ends.len() < SPILLED_RANGE_ENDS_MAX {
            self.ends.push_back((point.clone(), bytes_taken));
        }
    }

    /// Ends a spilled range at this synced point, and stops completing the slots before it.
    pub fn give_up_through(&mut self, point: &LogPoint, bytes_taken: u64) {
        if Some(point.slot) > self.last_end() && self.ends.len() < SPILLED_RANGE_ENDS_MAX {
            self.ends.push_back((point.clone(), bytes_taken));
            self.given_up = point.clone();
        }
    }

    /// Stops completing the recent slots as far as they continue an older gap, which a catch-up must bridge in any case.
    pub fn give_up_rest_of_gap(&mut self, lanes: &Lanes) {
        let Some(last) = self.spilled_ranges.back() else { return };
        if !last.is_whole && self.given_up.slot < last.through.slot {
            self.given_up = last.through.clone();
        }
        while self.given_up.slot >= last.through.slot
            && let Some((end, _)) = self.ends.iter().find(|(end, _)| end.slot > self.given_up.slot)
            && end.cut.prefixes().any(|Prefix { incarnation, count }| {
                let first = self.given_up.cut.count(incarnation);
                first < count && lanes.lacks(incarnation, first)
            })
        {
            self.given_up = end.clone();
        }
    }

    /// Where the newest spilled range ends, or will.
    pub fn last_end(&self) -> Option<u64> {
        self.ends
            .back()
            .map(|(end, _)| end.slot)
            .or(self.spilled_ranges.back().map(|spilled_range| spilled_range.through.slot))
    }

    /// Where the slots begin that are too recent for a spilled range, if we are not there yet.
    pub fn recent_point(&self) -> Option<&LogPoint> {
        let (first_end, _) = self.ends.get(self.ends.len().saturating_sub(RECENT_SPILLED_RANGES as usize))?;
        let first = self.spilled_ranges.back().map_or(first_end, |spilled_range| &spilled_range.through);
        Some(if first.slot < self.given_up.slot { &self.given_up } else { first })
    }

    /// The slots after that point which a peer's store is known to have synced.
    pub fn recent_slots(&self) -> Range<u64> {
        let bounds = self.recent_point().zip(self.ends.back());
        bounds.map_or(0..0, |(first, (last, _))| first.slot + 1..last.slot + 1)
    }

    /// The bounds of the next spilled range, if its slots are no longer recent. It holds nothing up to `settled`.
    ///
    /// Nothing can be added to a range once it is out of memory. So a range that `may_be_completed` waits up to twice
    /// as long. Any other waits only for the next end if memory `needs_room`.
    pub fn poll_bounds(
        &mut self,
        settled: &LogPoint,
        needs_room: bool,
        may_be_completed: impl Fn(&LogPoint, &LogPoint) -> bool,
    ) -> Option<(LogPoint, LogPoint)> {
        let waiting = self.ends.len() as u64;
        let last = self
            .spilled_ranges
            .back()
            .map(|spilled_range| &spilled_range.through)
            .filter(|last| last.slot >= settled.slot);
        let (through, _) = self.ends.pop_front_if(|(end, _)| {
            waiting > if needs_room { 1 } else { RECENT_SPILLED_RANGES }
                && (waiting > 2 * RECENT_SPILLED_RANGES
                    || !last.is_some_and(|last| may_be_completed(last, end)))
        })?;
        Some((last.unwrap_or(settled).clone(), through))
    }

    /// Adds a spilled range, whose contents are still in memory, unless it overlaps the last one.
    pub fn push(&mut self, after: LogPoint, through: LogPoint, lanes: &Lanes) {
        if after.slot < through.slot
            && self.spilled_ranges.back().is_none_or(|last| last.through.slot <= after.slot)
        {
            let is_whole = lanes.between(&after.cut, &through.cut).is_some();
            self.spilled_ranges.push_back(SpilledRange {
                after,
                through,
                spilled: None,
                read_bytes: 0,
                is_whole,
            });
        }
    }

    /// Begins to read the spilled range with this slot, if it is out of memory and wholly synced, and no other is being read.
    pub fn begin_read(&mut self, number: u64, wal: &Wal) -> Option<Read> {
        let spilled_range =
            &self.spilled_ranges[self.index_of_slot(number).filter(|_| self.reading.is_none())?];
        let spilled =
            spilled_range.spilled.as_ref().filter(|it| it.records.is_empty() || wal.is_synced(it.last))?;
        let read = Read { records: spilled.records.clone() };
        self.reading = Some((read.clone(), spilled_range.through.slot));
        Some(read)
    }

    pub fn awaits(&self, read: &Read) -> bool {
        self.reading.as_ref().is_some_and(|(awaited, _)| awaited == read)
    }

    /// Ends this read, if it is awaited. Its spilled range then counts as in memory, and the caller must put it there.
    pub fn end_read(&mut self, read: &Read) -> Option<WalOnly> {
        let (_, through) = self.reading.take_if(|(awaited, _)| awaited == read)?;
        let index = self.index_of_slot(through)?;
        let spilled_range = &mut self.spilled_ranges[index];
        spilled_range.spilled.take().inspect(|spilled| spilled_range.read_bytes = spilled.bytes)
    }
}

/// The target size of a spilled range: about 16 MiB with the default history.
fn spilled_range_bytes(history_bytes: usize) -> u64 {
    history_bytes.min(USUAL_HISTORY_BYTES) as u64 / (2 * RECENT_SPILLED_RANGES)
}
