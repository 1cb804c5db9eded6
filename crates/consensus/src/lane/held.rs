//! The batches that we hold, of every lane.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::batch::Batch;
use crate::cut::{Cut, Prefix, Run};
use crate::limits::LANES_MAX;
use crate::wal::{Place, Wal};

#[derive(Debug)]
pub(crate) struct Held {
    pub batch: Arc<Batch>,
    pub arrived_at: Duration,
    place: Place,
}

#[derive(Debug, Default)]
pub(crate) struct Lane {
    batches: BTreeMap<u64, Held>,
    /// Batches below this are applied here and dropped.
    dropped: u64,
    /// Batches below this are applied somewhere, so we can vote without them.
    pub excused: u64,
    /// Every batch below this is held or excused.
    unbroken: u64,
    /// The most that a cut may name: `unbroken`, less a command that is not yet whole.
    pub reach: u64,
    /// One past the highest batch that its owner itself has sent us.
    pub direct_end: u64,
    /// When its owner's stream last skipped a batch.
    pub direct_gap_at: Duration,
    /// When a batch last came from another peer before it came from the owner.
    pub relayed_at: Duration,
    /// The most that a decided cut has named.
    pub decided: u64,
    /// When the lane last grew.
    pub grew_at: Duration,
}

impl Lane {
    pub fn get(&self, index: u64) -> Option<&Held> {
        self.batches.get(&index)
    }

    pub fn from(&self, index: u64) -> impl DoubleEndedIterator<Item = (u64, &Held)> {
        self.batches.range(index..).map(|(index, held)| (*index, held))
    }

    /// One past the highest batch that is held or excused.
    pub fn end(&self) -> u64 {
        self.batches.last_key_value().map_or(0, |(index, _)| index + 1).max(self.unbroken)
    }

    /// The stretches of `range` that we don't hold.
    pub fn gaps(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let mut next = range.start;
        let held = self.from(range.start).map(|(index, _)| index).take_while(move |index| *index < range.end);
        held.chain([range.end]).filter_map(move |index| {
            let gap = next..index;
            next = index + 1;
            (!gap.is_empty()).then_some(gap)
        })
    }

    /// The first batch that stands in the way of a vote.
    pub fn first_missing(&self) -> u64 {
        self.unbroken
    }

    /// Whether we hold a batch beyond one that is missing.
    pub fn has_gap(&self) -> bool {
        self.end() > self.unbroken
    }

    /// Notes that the lane's owner sent us this batch itself, whether or not we had it.
    pub fn came_direct(&mut self, now: Duration, index: u64) {
        if index > self.direct_end {
            self.direct_gap_at = now;
        }
        self.direct_end = self.direct_end.max(index + 1);
    }

    fn excuse(&mut self, count: u64) {
        self.excused = self.excused.max(count);
        self.unbroken = self.unbroken.max(count);
        self.reach = self.reach.max(count);
        self.extend_reach();
    }

    fn extend_reach(&mut self) {
        while let Some(held) = self.batches.get(&self.unbroken) {
            self.unbroken += 1;
            if !held.batch.header.continued {
                self.reach = self.unbroken;
            }
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Lanes {
    lanes: BTreeMap<Run, Lane>,
    /// The furthest that we or any peer have applied.
    excused: Cut,
    dropped: Cut,
    pub bytes: usize,
}

impl Lanes {
    pub fn get(&self, run: Run) -> Option<&Lane> {
        self.lanes.get(&run)
    }

    pub fn get_mut(&mut self, run: Run) -> Option<&mut Lane> {
        self.lanes.get_mut(&run)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Run, &Lane)> {
        self.lanes.iter().map(|(run, lane)| (*run, lane))
    }

    pub fn has_room_for(&self, run: Run) -> bool {
        self.lanes.len() < LANES_MAX || self.lanes.contains_key(&run)
    }

    /// Every restart of a peer leaves a sealed lane, which stays for as long as the history names it.
    pub fn is_crowded(&self) -> bool {
        self.lanes.len() > LANES_MAX / 2
    }

    /// The lane of `run`, unless it is sealed and dropped or there is no room for another.
    pub fn open(&mut self, run: Run) -> Option<&mut Lane> {
        if self.dropped.seals(run) || !self.has_room_for(run) {
            return None;
        }
        Some(self.lanes.entry(run).or_default())
    }

    /// Whether this batch would be news.
    pub fn lacks(&self, run: Run, index: u64) -> bool {
        let held = |lane: &Lane| index < lane.dropped || lane.batches.contains_key(&index);
        index >= self.dropped.count(run) && !self.get(run).is_some_and(held)
    }

    /// Keeps a batch that we lack. `write` is called to put it in the WAL, if there is room.
    pub fn insert(&mut self, now: Duration, batch: &Arc<Batch>, write: impl FnOnce() -> Place) {
        let Some(lane) = self.open(batch.header.run) else { return };
        if batch.header.index >= lane.end() {
            lane.grew_at = now;
        }
        let old = lane
            .batches
            .insert(batch.header.index, Held { batch: batch.clone(), arrived_at: now, place: write() });
        lane.extend_reach();
        if old.is_none() {
            self.bytes += batch.memory_bytes();
        }
    }

    /// Notes that some replica has applied `prefix`.
    pub fn excuse(&mut self, prefix: Prefix) {
        if let Some(lane) = self.open(prefix.run) {
            lane.excuse(prefix.count);
            self.excused.extend(prefix);
        }
    }

    /// Whether we may vote for `cut`.
    pub fn holds(&self, cut: &Cut) -> bool {
        let reaches = |prefix: Prefix| self.get(prefix.run).is_some_and(|lane| lane.reach >= prefix.count);
        cut.prefixes().all(|prefix| reaches(prefix) || self.excused.covers(prefix))
    }

    /// The furthest cut that we hold.
    pub fn reach(&self) -> Cut {
        let mut cut = Cut::default();
        self.iter().for_each(|(run, lane)| cut.extend(Prefix { run, count: lane.reach }));
        cut
    }

    /// The batches that `cut` adds to `applied`, in the log's order, if we have them all.
    pub fn between(&self, applied: &Cut, cut: &Cut) -> Option<Vec<Arc<Batch>>> {
        let mut batches = Vec::new();
        for prefix in cut.prefixes() {
            for index in applied.count(prefix.run)..prefix.count {
                batches.push(self.get(prefix.run)?.get(index)?.batch.clone());
            }
        }
        Some(batches)
    }

    /// Frees the batches that `cut` covers, and whole lanes that are sealed or `removed`.
    pub fn drop_through(&mut self, cut: &Cut, removed: impl Fn(Run) -> bool) {
        cut.prefixes().for_each(|prefix| self.excuse(prefix));
        self.dropped.merge(cut);
        self.lanes.retain(|run, lane| {
            lane.dropped = if removed(*run) { u64::MAX } else { self.dropped.count(*run) };
            while let Some(entry) = lane.batches.first_entry().filter(|entry| *entry.key() < lane.dropped) {
                self.bytes -= entry.remove().batch.memory_bytes();
            }
            lane.dropped != u64::MAX
        });
    }

    /// The number of the oldest record that holds a batch beyond `retired`.
    ///
    /// A batch can be stranded for good behind a gap in a dead replica's lane. It would pin the
    /// WAL, so once `stranded_bytes` have been written after it, it is written again.
    pub fn oldest_record(&mut self, retired: &Cut, wal: &mut Wal, stranded_bytes: u64) -> Option<u64> {
        let live = self.lanes.iter_mut().flat_map(|(run, lane)| {
            let reach = lane.reach;
            lane.batches.range_mut(retired.count(*run)..).map(move |(index, held)| (*index >= reach, held))
        });
        let numbers = live.map(|(stranded, held)| {
            if stranded && wal.bytes_since(held.place) > stranded_bytes {
                held.place = wal.add(held.batch.encoded.clone());
            }
            held.place.number
        });
        numbers.min()
    }
}
