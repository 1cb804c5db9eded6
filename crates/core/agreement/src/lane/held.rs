//! The batches that we hold, of every lane.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use crate::batch::{self, Batch};
use crate::cut::{Cut, Incarnation, Prefix};
use crate::era::EraId;
use crate::limits::{KEPT_LANES_MAX, LANES_MAX};
use crate::members::Change;
use crate::wal::{Place, Wal};

/// A batch in memory.
#[derive(Debug)]
pub struct HeldBatch {
    batch: Arc<Batch>,
    arrived_at: Duration,
    place: Place,
}

impl HeldBatch {
    /// The batch as a message, which any replica may send to any other at any time.
    pub fn message(&self) -> &Bytes {
        &self.batch.encoded
    }

    pub(crate) fn batch(&self) -> &Arc<Batch> {
        &self.batch
    }

    /// The change of members that it asks for.
    pub(crate) fn change(&self) -> Option<&Change> {
        self.batch.header.change.as_deref()
    }

    /// When we got it, or made it.
    pub fn arrived_at(&self) -> Duration {
        self.arrived_at
    }
}

/// What we have of one lane.
#[derive(Debug, Default)]
pub struct Lane {
    batches: BTreeMap<u64, HeldBatch>,
    /// The batches below this are applied here, and have been dropped.
    dropped: u64,
    applied_somewhere: u64,
    first_missing: u64,
    held: u64,
    decided: u64,
    /// The highest batch count in any of our votes. The vote may have skipped missing batches that a peer had applied.
    voted: u64,
    grew_at: Duration,
}

impl Lane {
    /// The batch with this index.
    pub fn get(&self, index: u64) -> Option<&HeldBatch> {
        self.batches.get(&index)
    }

    /// The batches in memory from this index on.
    pub fn from(&self, index: u64) -> impl DoubleEndedIterator<Item = (u64, &HeldBatch)> {
        self.batches.range(index..).map(|(index, held)| (*index, held))
    }

    /// The commands that we can vote for, from a batch with which one begins.
    pub fn commands_from(&self, index: u64) -> Vec<Bytes> {
        let held = self.from(index).take_while(|(index, _)| *index < self.held);
        let batches = Vec::from_iter(held.map(|(_, held)| held.batch.clone()));
        batch::commands(&batches).map(|(_, command)| command.into()).collect()
    }

    /// Whether this batch's record stays where it is, since a slot is expected to cover the batch.
    fn is_fixed(&self, index: u64, held: &HeldBatch) -> bool {
        index < self.applied_somewhere || (index < self.held.max(self.voted) && held.batch.has_content())
    }

    /// How many batches some replica has applied. We can vote for those without holding them.
    pub fn applied_somewhere(&self) -> u64 {
        self.applied_somewhere
    }

    /// The first missing batch that no replica is known to have applied. We cannot vote beyond it.
    pub fn first_missing(&self) -> u64 {
        self.first_missing
    }

    /// The most batches that we can vote for: up to the first missing one, less a command that is not whole.
    pub fn held(&self) -> u64 {
        self.held
    }

    /// The most batches that a decided cut has named.
    pub fn decided(&self) -> u64 {
        self.decided
    }

    /// One past the highest batch that is in memory or applied somewhere.
    pub fn end(&self) -> u64 {
        self.batches.last_key_value().map_or(0, |(index, _)| index + 1).max(self.first_missing)
    }

    /// When a batch last arrived beyond the end.
    pub fn grew_at(&self) -> Duration {
        self.grew_at
    }

    /// Whether we have a batch beyond one that is missing.
    pub fn has_gap(&self) -> bool {
        self.end() > self.first_missing
    }

    /// The parts of `range` that are not in memory.
    pub fn gaps(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let mut next = range.start;
        let held = self.from(range.start).map(|(index, _)| index).take_while(move |index| *index < range.end);
        held.chain([range.end]).filter_map(move |index| {
            let gap = next..index;
            next = index + 1;
            (!gap.is_empty()).then_some(gap)
        })
    }

    /// The count nearest to `limit` that we hold and at which a cut may end, which is never inside a command.
    fn boundary(&self, limit: u64) -> u64 {
        let candidates = self.applied_somewhere..limit.clamp(self.applied_somewhere, self.held);
        let last = self.batches.range(candidates).rfind(|(_, held)| !held.batch.header.continued);
        last.map_or(self.applied_somewhere, |(index, _)| index + 1)
    }

    fn note_applied(&mut self, count: u64) {
        if count <= self.applied_somewhere {
            return;
        }
        self.applied_somewhere = self.applied_somewhere.max(count);
        self.first_missing = self.first_missing.max(count);
        self.held = self.held.max(count);
        self.advance();
    }

    fn advance(&mut self) {
        while let Some(next) = self.batches.get(&self.first_missing) {
            self.first_missing += 1;
            if !next.batch.header.continued {
                self.held = self.first_missing;
            }
        }
        self.check_counts();
    }

    /// Takes a batch that has just been dropped as missing again.
    fn note_dropped(first_missing: &mut u64, held: u64, index: u64) {
        assert!(index >= held, "dropped batch {index}, for which we may have voted");
        *first_missing = index.min(*first_missing);
    }

    fn check_counts(&self) {
        let counts = [self.applied_somewhere, self.held, self.first_missing];
        assert!(counts.is_sorted(), "a lane's counts are out of order: {counts:?}");
    }
}

/// Every lane of which we know.
#[derive(Debug, Default)]
pub struct Lanes {
    lanes: BTreeMap<Incarnation, Lane>,
    /// The furthest that we or any peer have applied.
    applied_somewhere: Cut,
    /// What a majority of the other members has synced in each era, while our disk has no room for it.
    kept_elsewhere: Vec<(EraId, Prefix)>,
    late_batch_at: Option<Duration>,
    dropped: Cut,
    /// The batches that we kept from before our disk took a new ID. A restart does not replay their records.
    inherited: Cut,
    bytes: usize,
    /// The memory size of all the batches that were ever inserted.
    bytes_taken: u64,
    given_up: u64,
}

impl Lanes {
    /// The lane of this incarnation.
    pub fn get(&self, incarnation: Incarnation) -> Option<&Lane> {
        self.lanes.get(&incarnation)
    }

    /// All lanes, in the order of their incarnations.
    pub fn iter(&self) -> impl Iterator<Item = (Incarnation, &Lane)> {
        self.lanes.iter().map(|(incarnation, lane)| (*incarnation, lane))
    }

    /// Of the lanes that are `wanted`, as many as one message may name. Each member's latest come first, since the next
    /// slots need those.
    pub fn to_name(
        &self,
        wanted: impl Fn(Incarnation, &Lane) -> bool,
    ) -> impl Iterator<Item = (Incarnation, &Lane)> {
        let mut lanes = Vec::from_iter(self.iter().filter(|(incarnation, lane)| wanted(*incarnation, lane)));
        if lanes.len() > LANES_MAX {
            let members = lanes.chunk_by(|(one, _), (next, _)| one.member == next.member);
            let share = LANES_MAX / members.clone().count();
            lanes = members.flat_map(|its| &its[its.len().saturating_sub(share)..]).copied().collect();
        }
        lanes.into_iter()
    }

    /// The furthest that we or any peer have applied. No decision waits for these batches.
    pub fn applied_somewhere(&self) -> &Cut {
        &self.applied_somewhere
    }

    /// When we last got a batch that some replica had applied already.
    pub(crate) fn late_batch_at(&self) -> Option<Duration> {
        self.late_batch_at
    }

    /// The furthest cut that we can vote for.
    pub fn held(&self) -> Cut {
        self.iter().map(|(incarnation, lane)| Prefix { incarnation, count: lane.held }).collect()
    }

    /// The oldest batch with content that is in `cut` and not in `covered`. A batch that only carries a
    /// proposal does not count, or each proposal in a void era would be the reason for another.
    pub fn oldest_beyond(&self, covered: &Cut, cut: &Cut) -> Option<(Incarnation, u64)> {
        let first = |Prefix { incarnation, count }| {
            let from = Some(covered.count(incarnation)).filter(|from| *from < count)?;
            let beyond = self.get(incarnation)?.from(from);
            let (index, held) =
                beyond.take_while(|(index, _)| *index < count).find(|(_, held)| held.batch.has_content())?;
            Some((held.arrived_at, (incarnation, index)))
        };
        cut.prefixes().filter_map(first).min().map(|(_, batch)| batch)
    }

    /// The cut nearest to `limit` that we can vote for.
    pub(crate) fn held_within(&self, limit: &Cut) -> Cut {
        let within = |Prefix { incarnation, count }| {
            Some(Prefix { incarnation, count: self.get(incarnation)?.boundary(count) })
        };
        limit.prefixes().filter_map(within).collect()
    }

    /// Whether we may vote for `cut` in a slot of this era.
    pub(crate) fn may_vote_for(&self, era: EraId, cut: &Cut) -> bool {
        let is_kept =
            |prefix| self.kept_elsewhere.iter().any(|(of, kept)| *of == era && kept.includes(prefix));
        cut.prefixes().all(|prefix| self.holds_prefix(prefix) || is_kept(prefix))
    }

    #[cfg(test)]
    pub(crate) fn holds(&self, cut: &Cut) -> bool {
        cut.prefixes().all(|prefix| self.holds_prefix(prefix))
    }

    fn holds_prefix(&self, prefix: Prefix) -> bool {
        self.get(prefix.incarnation).is_some_and(|lane| lane.held >= prefix.count)
            || self.applied_somewhere.covers(prefix)
    }

    pub(crate) fn set_kept_elsewhere(&mut self, prefixes: Vec<(EraId, Prefix)>) {
        self.kept_elsewhere = prefixes;
    }

    /// Whether a restart would find this batch in the WAL.
    pub(crate) fn is_synced(&self, incarnation: Incarnation, index: u64, wal: &Wal) -> bool {
        let held = self.get(incarnation).and_then(|lane| lane.get(index));
        index >= self.inherited.count(incarnation) && held.is_some_and(|held| wal.is_synced(held.place))
    }

    /// The memory that the batches take.
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// The size of all the batches that were ever kept.
    pub fn bytes_taken(&self) -> u64 {
        self.bytes_taken
    }

    /// It grows whenever we give up batches that we may need again. Whoever remembers what we hold must then look afresh.
    pub fn given_up(&self) -> u64 {
        self.given_up
    }

    pub(crate) fn has_room_for(&self, incarnation: Incarnation) -> bool {
        self.lanes.len() < KEPT_LANES_MAX || self.lanes.contains_key(&incarnation)
    }

    /// Whether there are so many lanes that the old ones should go. Each restart of a peer leaves a sealed lane, which stays for
    /// as long as the history names it.
    pub(crate) fn is_crowded(&self) -> bool {
        self.lanes.len() > LANES_MAX / 2
    }

    /// The lane of `incarnation`, unless it is sealed and dropped or there is no room for another.
    fn open(&mut self, incarnation: Incarnation) -> Option<&mut Lane> {
        if self.dropped.seals(incarnation) || !self.has_room_for(incarnation) {
            return None;
        }
        Some(self.lanes.entry(incarnation).or_default())
    }

    /// Whether this batch would be new to us.
    pub(crate) fn lacks(&self, incarnation: Incarnation, index: u64) -> bool {
        let held = |lane: &Lane| index < lane.dropped || lane.batches.contains_key(&index);
        index >= self.dropped.count(incarnation) && !self.get(incarnation).is_some_and(held)
    }

    /// Keeps a batch that we lack. `write` is called to put it in the WAL, if there is room for its lane.
    pub(crate) fn insert(&mut self, now: Duration, batch: &Arc<Batch>, write: impl FnOnce() -> Place) {
        let Some(lane) = self.open(batch.header.incarnation) else { return };
        if batch.header.index >= lane.end() {
            lane.grew_at = now;
        }
        let is_late = batch.header.index < lane.applied_somewhere;
        let held = HeldBatch { batch: batch.clone(), arrived_at: now, place: write() };
        let old = lane.batches.insert(batch.header.index, held);
        lane.advance();
        if is_late {
            self.late_batch_at = Some(now);
        }
        if old.is_none() {
            self.bytes += batch.memory_bytes();
            self.bytes_taken += batch.memory_bytes() as u64;
        }
    }

    /// Notes that a decided cut names `prefix`.
    pub(crate) fn note_decided(&mut self, prefix: Prefix) {
        if let Some(lane) = self.open(prefix.incarnation) {
            lane.decided = lane.decided.max(prefix.count);
        }
    }

    /// Notes that a register of ours names `prefix`.
    pub(crate) fn note_voted(&mut self, prefix: Prefix) {
        if let Some(lane) = self.lanes.get_mut(&prefix.incarnation) {
            lane.voted = lane.voted.max(prefix.count);
        }
    }

    /// Notes that some replica has applied `prefix`.
    pub(crate) fn note_applied(&mut self, prefix: Prefix) {
        if let Some(lane) = self.open(prefix.incarnation) {
            lane.note_applied(prefix.count);
            self.applied_somewhere.extend(prefix);
        }
    }

    /// The batches that `cut` adds to `applied`, in the log's order, if we have them all.
    pub(crate) fn between(&self, applied: &Cut, cut: &Cut) -> Option<Vec<Arc<Batch>>> {
        let mut batches = Vec::new();
        for prefix in cut.prefixes() {
            let wanted = applied.count(prefix.incarnation)..prefix.count;
            if !wanted.is_empty() {
                let mut held = self.get(prefix.incarnation)?.from(wanted.start);
                for index in wanted {
                    batches.push(held.next().filter(|(held, _)| *held == index)?.1.batch.clone());
                }
            }
        }
        Some(batches)
    }

    /// Frees the batches that `cut` covers, and whole lanes that are sealed or `removed`.
    pub(crate) fn drop_through(&mut self, cut: &Cut, removed: impl Fn(Incarnation) -> bool) {
        cut.prefixes().for_each(|prefix| self.note_applied(prefix));
        self.dropped.merge(cut);
        self.lanes.retain(|incarnation, lane| {
            lane.dropped = if removed(*incarnation) { u64::MAX } else { self.dropped.count(*incarnation) };
            while let Some(entry) = lane.batches.first_entry().filter(|entry| *entry.key() < lane.dropped) {
                self.bytes -= entry.remove().batch.memory_bytes();
            }
            lane.dropped != u64::MAX
        });
    }

    /// Takes these batches of each lane out of memory, and gives their records and their size. Some replica must have
    /// applied them.
    pub(crate) fn take_out(&mut self, batches: impl Fn(Incarnation) -> Range<u64>) -> (Vec<Place>, usize) {
        let (mut places, mut bytes) = (Vec::new(), 0);
        for (incarnation, lane) in &mut self.lanes {
            for (_, held) in lane.batches.extract_if(batches(*incarnation), |_, _| true) {
                bytes += held.batch.memory_bytes();
                places.push(held.place);
            }
        }
        self.bytes -= bytes;
        (places, bytes)
    }

    /// Drops each lane's batches from where it is `abandoned`, if they lie behind a gap or in an unfinished command, and no vote
    /// or decision names them. Returns whether there were any.
    pub(crate) fn drop_unheld(&mut self, abandoned_from: impl Fn(Incarnation, &Lane) -> Option<u64>) -> bool {
        let before = self.bytes;
        for (incarnation, lane) in &mut self.lanes {
            let Some(from) = abandoned_from(*incarnation, lane) else { continue };
            for (index, held) in
                lane.batches.split_off(&from.max(lane.held).max(lane.voted).max(lane.decided))
            {
                self.bytes -= held.batch.memory_bytes();
                self.given_up += 1;
                Lane::note_dropped(&mut lane.first_missing, lane.held, index);
            }
        }
        self.bytes < before
    }

    /// Forgets every batch, and all that was heard of any lane, beyond the `applied` cut.
    pub(crate) fn keep_only(&mut self, applied: &Cut) {
        let Self { lanes, dropped, bytes_taken, given_up, .. } = std::mem::take(self);
        (self.inherited, self.given_up) = (applied.clone(), given_up + 1);
        let batches = lanes.into_values().flat_map(|lane| lane.batches.into_values());
        for held in
            batches.filter(|held| held.batch.header.index < applied.count(held.batch.header.incarnation))
        {
            self.insert(held.arrived_at, &held.batch, || held.place);
        }
        self.bytes_taken = bytes_taken;
        applied.prefixes().for_each(|prefix| self.note_applied(prefix));
        let is_applied = dropped.prefixes().all(|prefix| applied.covers(prefix));
        self.drop_through(if is_applied { &dropped } else { applied }, |_| false);
    }

    /// The size of the records of the batches beyond `retired`.
    pub(crate) fn bytes_beyond(&self, retired: &Cut) -> u64 {
        let beyond = self.iter().flat_map(|(incarnation, lane)| lane.from(retired.count(incarnation)));
        beyond.map(|(_, held)| held.batch.encoded.len() as u64).sum()
    }

    /// Writes every batch beyond `retired` again, at the WAL's end.
    pub(crate) fn rewrite_beyond(&mut self, retired: &Cut, wal: &mut Wal) {
        for (incarnation, lane) in &mut self.lanes {
            for (_, held) in lane.batches.range_mut(retired.count(*incarnation)..) {
                held.place = wal.add(held.batch.encoded.clone());
            }
        }
    }

    /// Rewrites the oldest undecided batches at the WAL's end, if they prevent trimming much of a WAL that has only
    /// `room` bytes left.
    ///
    /// A slot would cover them eventually, but if later records fill the disk first, we cannot vote in that slot. Only
    /// records before the oldest `register` are rewritten, and only if that frees twice what it writes.
    pub(crate) fn rewrite_pinning(
        &mut self,
        retired: &Cut,
        register: Option<Place>,
        wal: &mut Wal,
        room: u64,
    ) {
        let is_old = |held: &HeldBatch| wal.bytes_since(held.place) > room / 4;
        if !self.iter().any(|(_, lane)| lane.from(lane.applied_somewhere).any(|(_, held)| is_old(held))) {
            return;
        }
        let (mut undecided, mut stays_from) = (Vec::new(), register.unwrap_or(wal.end()).offset);
        for (incarnation, lane) in &mut self.lanes {
            for (index, held) in lane.batches.range_mut(retired.count(*incarnation)..) {
                match *index < lane.applied_somewhere {
                    true => stays_from = stays_from.min(held.place.offset),
                    false => undecided.push(held),
                }
            }
        }
        undecided.retain(|held| held.place.offset < stays_from);
        undecided.sort_by_key(|held| held.place.offset);
        let Some(start) = undecided.first().map(|held| held.place.offset) else { return };
        let (mut bytes, mut best) = (0, (0, 0));
        for (index, held) in undecided.iter().enumerate() {
            bytes += held.place.after(&held.batch.encoded).offset - held.place.offset;
            let freed = undecided.get(index + 1).map_or(stays_from, |next| next.place.offset) - start;
            if freed > (room / 4).max(2 * bytes) && wal.unsynced_bytes() + bytes < room {
                best = best.max((freed - bytes, index + 1));
            }
        }
        undecided[..best.1].iter_mut().for_each(|held| held.place = wal.add(held.batch.encoded.clone()));
    }

    /// The number of the oldest record of a batch beyond `retired` that [`Self::oldest_record`] never writes again.
    pub(crate) fn oldest_fixed_record(&self, retired: &Cut) -> Option<u64> {
        let fixed = self.iter().flat_map(|(incarnation, lane)| {
            lane.from(retired.count(incarnation)).filter(|(index, held)| lane.is_fixed(*index, held))
        });
        fixed.map(|(_, held)| held.place.number).min()
    }

    /// The number of the oldest record that holds a batch beyond `retired`, or is the oldest `register`.
    ///
    /// A batch behind a gap in a dead replica's lane may never be applied. It would keep the WAL from being
    /// trimmed, so once `rewrite_after_bytes` have been written after it, it is written again. If that would leave
    /// `unsynced_max` bytes on their way to the WAL, it is dropped instead. No vote of ours rests on it: a batch
    /// that a vote names counts as held even behind a gap, since a restart forgets that a peer had applied the gap.
    ///
    /// A batch that only carries a proposal may never be applied either. It is rewritten too, but never dropped.
    ///
    /// Nothing is rewritten while an older record must stay, since that would free nothing and add a duplicate at every
    /// call.
    pub(crate) fn oldest_record(
        &mut self,
        retired: &Cut,
        register: Option<u64>,
        wal: &mut Wal,
        rewrite_after_bytes: u64,
        unsynced_max: u64,
    ) -> Option<u64> {
        let staying = self.lanes.iter().flat_map(|(incarnation, lane)| {
            let wal = &*wal;
            lane.from(retired.count(*incarnation)).filter(move |(index, held)| {
                lane.is_fixed(*index, held) || wal.bytes_since(held.place) <= rewrite_after_bytes
            })
        });
        let stays_from = staying.map(|(_, held)| held.place.number).chain(register).min().unwrap_or(u64::MAX);
        for (incarnation, lane) in &mut self.lanes {
            let first_open = lane.applied_somewhere.max(retired.count(*incarnation));
            let first_unheld = lane.held.max(lane.voted);
            let is_dropped = |index: &u64, held: &mut HeldBatch| {
                let is_held = *index < first_unheld;
                let is_due = held.place.number < stays_from && !(is_held && held.batch.has_content());
                let fits = wal.unsynced_bytes() + (held.batch.encoded.len() as u64) < unsynced_max;
                if is_due && fits {
                    held.place = wal.add(held.batch.encoded.clone());
                }
                is_due && !fits && !is_held
            };
            for (index, held) in lane.batches.extract_if(first_open.., is_dropped) {
                self.bytes -= held.batch.memory_bytes();
                self.given_up += 1;
                Lane::note_dropped(&mut lane.first_missing, lane.held, index);
            }
        }
        let live = self
            .lanes
            .iter()
            .flat_map(|(incarnation, lane)| lane.batches.range(retired.count(*incarnation)..));
        live.map(|(_, held)| held.place.number).chain(register).min()
    }
}
