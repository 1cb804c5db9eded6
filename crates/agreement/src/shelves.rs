//! Slots that we must keep, and keep only in the WAL.
//!
//! While our store copies a peer we go on voting. If the majority needs us, too few other stores advance for us to
//! [retire](crate::retirement) anything. And once the copy arrives we need every slot since it began, which peers have
//! long dropped. Neither fits in memory, so we divide the older slots into *shelves*, each with its registers,
//! decisions and batches. A shelf leaves memory, and is read back when we or a peer get to it.
//!
//! Invariants:
//! - A shelf ends at a point that a peer's store has synced. So its slots are decided, and no new vote needs its batches.
//! - While a shelf is out of memory we take no part in its slots, so no register there can change or start afresh.
//! - Its records stay in the WAL until its slots are retired.
//! - The WAL has each shelf's bounds. So a start fills the shelves again, and needs no more memory than a run does.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use crate::cut::{LogPoint, Prefix, Run};
use crate::limits::{HELD_BYTES_MAX, SHELF_ENDS_MAX, SHELF_SLOTS, SMALL_SHELVES_BYTES_MAX};
use crate::wal::{Place, Wal};

/// The newest slots stay in memory, since peers may still ask for them: as many as would fill this many shelves.
const RECENT_SHELVES: u64 = 3;

/// Records to read from the WAL, all of them synced, after which the caller calls [`crate::Agreement::handle_read`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Read {
    /// Their numbers, in order.
    pub records: Vec<Range<u64>>,
}

/// What a shelf has in the WAL alone.
#[derive(Debug, Default)]
pub(crate) struct Stowed {
    records: Vec<Range<u64>>,
    /// No record has a lower offset.
    offset: u64,
    /// The last of them.
    last: Place,
    bytes: usize,
    /// The most batches of each lane that its registers name.
    named: BTreeMap<Run, u64>,
}

impl Stowed {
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
        let count = self.named.entry(prefix.run).or_default();
        *count = prefix.count.max(*count);
    }

    /// The place of each record. An offset may be too low, which only makes the record seem older.
    pub fn places(&self) -> impl Iterator<Item = Place> {
        self.records.iter().cloned().flatten().map(|number| Place { number, offset: self.offset })
    }
}

/// The slots and batches between two points of the log.
#[derive(Debug)]
pub(crate) struct Shelf {
    pub after: LogPoint,
    pub through: LogPoint,
    /// `None` while it is in memory.
    pub stowed: Option<Stowed>,
    /// The size of its batches when it was last read back.
    read_bytes: usize,
}

impl Shelf {
    fn bytes(&self) -> usize {
        self.stowed.as_ref().map_or(self.read_bytes, |stowed| stowed.bytes)
    }

    pub fn slots(&self) -> Range<u64> {
        self.after.slot + 1..self.through.slot + 1
    }

    pub fn batches(&self, run: Run) -> Range<u64> {
        let start = self.after.cut.count(run);
        start..self.through.cut.count(run).max(start)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Shelves {
    /// Oldest first.
    shelves: VecDeque<Shelf>,
    /// Where the next shelves will end, each with the size of all the batches that we had taken when we heard of it.
    ends: VecDeque<(LogPoint, u64)>,
    /// The read under way, and the last slot of its shelf.
    reading: Option<(Read, u64)>,
}

impl Shelves {
    pub fn is_empty(&self) -> bool {
        self.shelves.is_empty()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Shelf> {
        self.shelves.iter_mut()
    }

    fn stowed(&self) -> impl Iterator<Item = &Stowed> {
        self.shelves.iter().filter_map(|shelf| shelf.stowed.as_ref())
    }

    fn index_of_slot(&self, number: u64) -> Option<usize> {
        let index = self.shelves.partition_point(|shelf| shelf.through.slot < number);
        self.shelves.get(index).is_some_and(|shelf| shelf.after.slot < number).then_some(index)
    }

    /// A removed member's lane leaves the cuts, so they are not in order for every lane.
    fn index_of_batch(&self, run: Run, index: u64) -> Option<usize> {
        let is_new = index >= self.shelves.back()?.through.cut.count(run)
            && self.shelves.back()?.through.cut.of(run.member).is_some();
        if is_new { None } else { self.shelves.iter().position(|shelf| shelf.batches(run).contains(&index)) }
    }

    /// The last slot of the shelf that has this one.
    pub fn shelf_of(&self, number: u64) -> Option<u64> {
        self.index_of_slot(number).map(|index| self.shelves[index].through.slot)
    }

    /// The first slot of the shelf after the one that has this slot, if the two are small.
    pub fn small_shelf_after(&self, number: u64) -> Option<u64> {
        let index = self.index_of_slot(number)?;
        let [shelf, next] = [&self.shelves[index], self.shelves.get(index + 1)?];
        (shelf.bytes() + next.bytes() <= SMALL_SHELVES_BYTES_MAX).then_some(next.after.slot + 1)
    }

    pub fn is_slot_stowed(&self, number: u64) -> bool {
        self.index_of_slot(number).is_some_and(|index| self.shelves[index].stowed.is_some())
    }

    pub fn is_batch_stowed(&self, run: Run, index: u64) -> bool {
        self.index_of_batch(run, index).is_some_and(|index| self.shelves[index].stowed.is_some())
    }

    pub fn stowed_with_slot(&mut self, number: u64) -> Option<&mut Stowed> {
        self.index_of_slot(number).and_then(|index| self.shelves[index].stowed.as_mut())
    }

    pub fn stowed_with_batch(&mut self, run: Run, index: u64) -> Option<&mut Stowed> {
        self.index_of_batch(run, index).and_then(|index| self.shelves[index].stowed.as_mut())
    }

    /// The size of the batches that are out of memory.
    pub fn stowed_bytes(&self) -> usize {
        self.stowed().map(|stowed| stowed.bytes).sum()
    }

    /// The number of the oldest record that must stay for their sake.
    pub fn oldest_record(&self) -> Option<u64> {
        self.stowed().filter_map(|stowed| Some(stowed.records.first()?.start)).min()
    }

    /// What the registers that are out of memory name.
    pub fn prefixes(&self) -> impl Iterator<Item = Prefix> {
        self.stowed().flat_map(|stowed| &stowed.named).map(|(&run, &count)| Prefix { run, count })
    }

    /// Forgets the shelves whose slots are all `retired`, and makes none of what is `settled`.
    pub fn retire(&mut self, retired: u64, settled: u64) {
        while self.shelves.pop_front_if(|shelf| shelf.through.slot <= retired).is_some() {}
        while self.ends.pop_front_if(|(end, _)| end.slot <= settled).is_some() {}
        self.reading.take_if(|(_, through)| *through <= retired);
    }

    /// A peer's store has synced this `point`, which we have not reached. It may become the end of a shelf.
    pub fn note_synced(&mut self, point: &LogPoint, bytes_taken: u64, history_bytes: usize) {
        let is_due = match self.ends.back() {
            Some((end, bytes_then)) => {
                point.slot >= end.slot + SHELF_SLOTS
                    || (point.slot > end.slot && bytes_taken >= bytes_then + shelf_bytes(history_bytes))
            }
            None => self.shelves.back().is_none_or(|shelf| point.slot > shelf.through.slot),
        };
        if is_due && self.ends.len() < SHELF_ENDS_MAX {
            self.ends.push_back((point.clone(), bytes_taken));
        }
    }

    /// Where the slots begin that are too recent for a shelf, if we are not there yet.
    pub fn recent_point(&self) -> Option<&LogPoint> {
        let (first_end, _) = self.ends.get(self.ends.len().saturating_sub(RECENT_SHELVES as usize))?;
        Some(self.shelves.back().map_or(first_end, |shelf| &shelf.through))
    }

    /// The slots after that point which a peer's store is known to have synced.
    pub fn recent_slots(&self) -> Range<u64> {
        let bounds = self.recent_point().zip(self.ends.back());
        bounds.map_or(0..0, |(first, (last, _))| first.slot + 1..last.slot + 1)
    }

    /// The bounds of the next shelf, if its slots are no longer recent. It holds nothing up to `settled`.
    ///
    /// Nothing can be added to a shelf that is out of memory. So one that `may_be_completed` waits up to twice as long.
    pub fn poll_bounds(
        &mut self,
        settled: &LogPoint,
        may_be_completed: impl Fn(&LogPoint, &LogPoint) -> bool,
    ) -> Option<(LogPoint, LogPoint)> {
        let waiting = self.ends.len() as u64;
        let last = self.shelves.back().map(|shelf| &shelf.through).filter(|last| last.slot >= settled.slot);
        let (through, _) = self.ends.pop_front_if(|(end, _)| {
            waiting > RECENT_SHELVES
                && (waiting > 2 * RECENT_SHELVES || !last.is_some_and(|last| may_be_completed(last, end)))
        })?;
        Some((last.unwrap_or(settled).clone(), through))
    }

    /// Adds a shelf, whose contents are still in memory, unless it overlaps the last one.
    pub fn push(&mut self, after: LogPoint, through: LogPoint) {
        if after.slot < through.slot && self.shelves.back().is_none_or(|last| last.through.slot <= after.slot)
        {
            self.shelves.push_back(Shelf { after, through, stowed: None, read_bytes: 0 });
        }
    }

    /// Begins to read the shelf with this slot, if it is out of memory and wholly synced, and no other is being read.
    pub fn begin_read(&mut self, number: u64, wal: &Wal) -> Option<Read> {
        let shelf = &self.shelves[self.index_of_slot(number).filter(|_| self.reading.is_none())?];
        let stowed = shelf.stowed.as_ref().filter(|it| it.records.is_empty() || wal.is_synced(it.last))?;
        let read = Read { records: stowed.records.clone() };
        self.reading = Some((read.clone(), shelf.through.slot));
        Some(read)
    }

    pub fn awaits(&self, read: &Read) -> bool {
        self.reading.as_ref().is_some_and(|(awaited, _)| awaited == read)
    }

    /// Ends this read, if it is awaited. Its shelf then counts as in memory, and the caller must put it there.
    pub fn end_read(&mut self, read: &Read) -> Option<Stowed> {
        let (_, through) = self.reading.take_if(|(awaited, _)| awaited == read)?;
        let index = self.index_of_slot(through)?;
        let shelf = &mut self.shelves[index];
        shelf.stowed.take().inspect(|stowed| shelf.read_bytes = stowed.bytes)
    }
}

/// About 16 MiB, with the usual history.
fn shelf_bytes(history_bytes: usize) -> u64 {
    history_bytes.min(HELD_BYTES_MAX / 4) as u64 / (2 * RECENT_SHELVES)
}
