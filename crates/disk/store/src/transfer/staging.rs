//! The entries that a catch-up has received: segments and runs that no reader sees yet.
//!
//! The store goes on answering from its old state, and would reopen at it, until one commit adds these
//! files to it, or puts them in its place. Each full segment is noted in the manifest, so that a restart
//! does not fetch it again.
//!
//! A *gap* is a range of positions that the staged runs index, and that no staged segment covers. Its entries are only written.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use quorumline_budget::{Purpose, Spender};

use super::fetch::{Fetch, Piece};
use super::new_rows::NewRows;
use super::wire::Index;
use crate::blocks::{Folder, Frame, Segment, SegmentWriter, kind};
use crate::error::{Error, Result};
use crate::files::{self, Bounds, Files, LogName, Stage, Staged};
use crate::head::Head;
use crate::index::{self, Memtable, Run, Version};
use crate::liveness::Liveness;
use crate::memory::Memory;
use crate::purge_pass::Pass;
use crate::retention::{Floors, Retention};
use crate::{Keys, Store, rows};

pub(super) struct Staging {
    store: Store,
    folder: Folder,
    pub base: Head,
    /// What the store will retain once this is installed. An old or empty store may not know the cluster's retention.
    pub retained_bytes: u64,
    /// Its stage counts the unsealed entries too.
    staged: Staged,
    unsealed: Option<SegmentWriter>,
    memtable: Memtable,
    /// What is left of the gap that is being fetched.
    gap: Option<Range<u64>>,
    /// Whether the manifest is to note the files. If not, they go when this is dropped.
    is_kept: bool,
}

impl Staging {
    /// Goes on from what an earlier catch-up from `base` left, or else from `base` itself.
    pub fn resume(store: Store, base: Head) -> Self {
        let left = store.0.memory.read().files.staged.clone();
        let staged = left.filter(|staged| staged.stage.base_slot == base.slot && staged.history.is_some());
        let staged = staged.unwrap_or_else(|| nothing(base.slot, base.position + 1));
        let folder = store.0.folder.paid_by(Spender::Transfer(Purpose::CatchUp));
        Self {
            retained_bytes: store.retained_bytes(),
            store,
            folder,
            base,
            staged,
            unsealed: None,
            memtable: Memtable::default(),
            gap: None,
            is_kept: true,
        }
    }

    /// For a copy of every key, beside a store that goes on applying.
    pub fn beside(store: Store) -> Self {
        let base = store.head();
        Self { staged: nothing(base.slot, 1), is_kept: false, ..Self::resume(store, base) }
    }

    /// Gives up all that is staged, to fetch from `start` on.
    pub fn start_again(&mut self, start: u64) {
        (self.staged, self.unsealed, self.memtable, self.gap) =
            (nothing(self.base.slot, start), None, Memtable::default(), None);
    }

    /// Gives up the staged keys, to fetch them all. A salvaged log stays, since no other replica may have its entries. So does
    /// the history that it belongs to, and the position that the catch-up must reach for it.
    pub fn start_keys_again(&mut self) {
        let Staged { log, history, stage, .. } = self.staged.clone();
        self.start_again(1);
        if !log.is_empty() {
            (self.staged.log, self.staged.history) = (log, history);
            self.staged.stage.bounds = Bounds { deletes_from: Bounds::NONE.deletes_from, ..stage.bounds };
        }
    }

    /// Gives back the space of all that is staged.
    pub fn give_up(&mut self) -> Result<()> {
        self.start_again(self.base.position + 1);
        let result = self.store.edit_files(|files| files.staged.take().map(drop));
        self.store.budget().measure();
        result.or_else(|error| if matches!(error, Error::OutOfSpace) { Ok(()) } else { Err(error) })
    }

    pub fn stage(&self) -> &Stage {
        &self.staged.stage
    }

    /// The history that the staged entries belong to. It is recorded apart because the disk may have been in a clone of
    /// the cluster since the store last advanced, which nothing else need show.
    pub fn history(&self) -> LogName {
        self.staged.history.unwrap_or_default()
    }

    /// Whether a peer's index would do: nothing is indexed yet, here or in the store.
    pub fn can_adopt_index(&self) -> bool {
        self.stage().positions == (1..1) || self.lacks_index()
    }

    /// Whether there are segments that are of no use without one.
    pub fn lacks_index(&self) -> bool {
        self.staged.lacks_index
    }

    /// The index has no key that was deleted before its position, so only the later deletes matter.
    pub fn adopt_index(&mut self, index: &Index, runs: Vec<Run>) -> Result<()> {
        if index.position == 0 {
            return Ok(());
        }
        let Staged { stage, history, .. } = &mut self.staged;
        (stage.positions.end, stage.deletes_needed_from) = (index.position + 1, Some(index.position + 1));
        stage.bounds.raise(Bounds { compaction_point: index.position, ..Bounds::NONE });
        stage.floors = stage.floors.higher(&index.floors);
        *history = Some(index.history).max(*history);
        (self.staged.runs, self.staged.lacks_index) = (runs, false);
        self.note()
    }

    /// The positions of each segment that is kept of a damaged store's log, in order.
    pub fn salvaged(&self) -> impl Iterator<Item = Range<u64>> + Clone {
        self.staged.log.iter().map(|segment| segment.start()..segment.end())
    }

    /// A salvaged segment of the log must end up wholly inside compacted ones, or wholly outside.
    fn is_outside_compacted(&self, segment: &Segment) -> bool {
        let compacted = &self.staged.segments;
        let next = compacted.get(compacted.partition_point(|other| other.end() <= segment.start()));
        next.is_none_or(|next| segment.end() <= next.start())
    }

    fn first_gap(&self) -> Option<Range<u64>> {
        let log = self.staged.log.iter().filter(|segment| self.is_outside_compacted(segment));
        let mut covered =
            Vec::from_iter(self.staged.segments.iter().chain(log).map(|it| it.start()..it.end()));
        covered.sort_by_key(|positions| positions.start);
        files::holes(self.stage().positions.clone(), covered.into_iter()).next()
    }

    /// Says what to fetch next in order to stand at `position`. Ask again once that has been pushed, until nothing is left.
    pub fn aim_for(&mut self, position: u64) -> Fetch {
        // Gaps come first, and each ends with a sealed segment.
        self.gap = if self.unsealed.is_none() { self.first_gap() } else { None };
        let stage = &mut self.staged.stage;
        stage.deletes_needed_from.get_or_insert(position + 1);
        stage.bounds.raise(Bounds { compaction_point: position, ..Bounds::NONE });
        let positions = self.gap.clone().unwrap_or(stage.positions.end..position + 1);
        Fetch::new(positions, Some(position), &self.store.0.limits)
    }

    /// Call it if the last [`Self::aim_for`] is not fetched to its end.
    pub fn cut_short(&mut self) -> Result<()> {
        if self.gap.is_some() { self.seal() } else { Ok(()) }
    }

    /// The first position at which all keys could still be read, if nothing more were left out.
    pub fn floor(&self) -> u64 {
        let own =
            if self.stage().positions.start > 1 { self.store.history_start(Keys::default()) } else { 0 };
        own.max(self.stage().floors.highest(Keys::default()))
    }

    /// Whether the piece's source may have forgotten the delete of a key that we hold.
    pub fn may_lack_deletes(&self, piece: &Piece) -> bool {
        let needed_from = self.stage().deletes_needed_from.unwrap_or(0).max(piece.positions.start);
        piece.bounds.deletes_from.min(piece.positions.end) > needed_from
    }

    /// The frames of a piece that are worth storing. A delete of a key that we do not hold is needed only to serve
    /// other catch-ups, so it is dropped when the disk is short of space. A delete after its key's floor is history
    /// that readers are promised, so it always stays.
    fn wanted_frames<'a>(&self, piece: &'a Piece) -> Result<Vec<&'a Frame>> {
        if !self.store.is_short_of_space() {
            return Ok(piece.frames.iter().collect());
        }
        let put: BTreeSet<_> =
            piece.frames.iter().filter(|frame| !frame.is_delete()).map(Frame::key).collect();
        let mut frames = Vec::with_capacity(piece.frames.len());
        for frame in &piece.frames {
            let may_matter = Some(frame.position()) >= self.stage().deletes_needed_from;
            if !frame.is_delete()
                || frame.position() > piece.floors.at(frame.key().unwrap_or_default())
                || put.contains(&frame.key())
                || (may_matter && self.holds(frame.key().unwrap_or_default())?)
            {
                frames.push(frame);
            }
        }
        Ok(frames)
    }

    pub fn holds(&self, key: &[u8]) -> Result<bool> {
        Ok(self.memtable.version(key, u64::MAX).is_some()
            || index::version_in(&self.staged.runs, &self.store.0.cache, key, u64::MAX)?.is_some()
            || (self.stage().positions.start > 1 && self.store.latest_position(key, u64::MAX)?.is_some()))
    }

    pub fn push(&mut self, piece: &Piece) -> Result<()> {
        let frames = self.wanted_frames(piece)?;
        let kept_from = if frames.len() < piece.frames.len() { piece.positions.end } else { 0 };
        let (stage, shared) = (&mut self.staged.stage, &self.store.0);
        let next = self.gap.as_mut().map_or(&mut stage.positions.end, |gap| &mut gap.start);
        assert_eq!(
            piece.positions.start,
            std::mem::replace(next, piece.positions.end),
            "pieces come in order"
        );
        let segment = match &mut self.unsealed {
            Some(segment) => segment,
            none => none.insert(SegmentWriter::create(
                &self.folder,
                kind::COMPACTED,
                piece.positions.start,
                shared.limits.seek_interval_bytes,
            )?),
        };
        for frame in frames {
            segment.push(frame)?;
            if self.gap.is_some() {
                continue;
            }
            self.memtable.insert(frame);
            // Insert a placeholder delete until the superseding entry arrives. If that never does, it is below the
            // floor.
            if let Ok(index) =
                piece.superseded.binary_search_by_key(&frame.position(), |(position, _)| *position)
            {
                let (key, (_, end)) = (frame.key().unwrap_or_default(), piece.superseded[index]);
                self.memtable.insert_version(key, Version::delete(end));
            }
        }
        if piece.is_from_log && self.gap.is_none() {
            stage.deletes_needed_from = stage.deletes_needed_from.min(Some(piece.positions.start));
        }
        stage.floors = stage.floors.higher(&piece.floors);
        let deletes_from = piece.bounds.deletes_from.max(kept_from).min(piece.positions.end);
        // What the source has trimmed is older than our own retention only if it keeps as much as we do.
        let first = if piece.log_bytes >= self.retained_bytes { piece.bounds.first } else { 1 };
        stage.bounds.raise(Bounds { first, deletes_from, ..piece.bounds });
        self.staged.history = self.staged.history.max(Some(piece.history));
        if self.is_full() {
            self.seal()?;
            if !self.store.is_short_of_space() {
                index::merge_in_bulk(&mut self.staged.runs, &self.folder, &self.store.0.limits)?;
            }
            self.note()?;
        }
        Ok(())
    }

    /// Rewrites the segments that have a purged value. It reads them all.
    pub fn erase(&mut self, pass: &Pass) -> Result<()> {
        self.seal()?;
        let interval = self.store.0.limits.seek_interval_bytes;
        for segment in self.staged.segments.iter_mut().rev() {
            if let Some(new) = pass.rewrite(segment, &self.folder, kind::COMPACTED, interval)? {
                *segment = new;
            }
        }
        self.note()
    }

    fn note(&self) -> Result<()> {
        if !self.is_kept {
            return Ok(());
        }
        self.store.edit_files(|files| self.is_current().then(|| files.staged = Some(self.staged.clone())))
    }

    /// Where the sealed segment that holds this position ends.
    pub fn end_of_segment(&self, position: u64) -> Option<u64> {
        files::covering(&self.staged.segments, position).map(Segment::end)
    }

    /// If the last segments of `tail` repeat a staged one and add little, they take its place, so that its values are
    /// on the disk only once. They serve as well as a compacted segment, should they not end up in the log.
    pub fn share_with(&mut self, tail: &[Arc<Segment>]) -> Result<()> {
        let (staged, end) = (&mut self.staged.segments, tail.last().map(|segment| segment.end()));
        let Some(index) = staged.iter().position(|segment| Some(segment.end()) == end) else { return Ok(()) };
        let Some(from) = tail.iter().position(|segment| segment.start() == staged[index].start()) else {
            return Ok(());
        };
        let whole = &tail[from..];
        let bytes: u64 = whole.iter().map(|segment| segment.extent.entry_bytes).sum();
        let is_unbroken = whole.windows(2).all(|pair| pair[0].end() == pair[1].start());
        // A salvaged segment of the log may rely on the staged one to cover it.
        if !is_unbroken || !self.staged.log.is_empty() || staged[index].extent.entry_bytes < bytes / 4 * 3 {
            return Ok(());
        }
        self.staged.segments.splice(index..=index, whole.iter().cloned());
        self.seal()?;
        self.note()
    }

    fn is_full(&self) -> bool {
        let limits = self.store.fitted_limits();
        self.unsealed.as_ref().is_some_and(|segment| segment.entry_bytes() >= limits.compacted_bytes)
            || self.memtable.bytes() >= limits.memtable_bytes
            || self.gap.as_ref().is_some_and(Range::is_empty)
    }

    pub fn seal(&mut self) -> Result<()> {
        let (end, shared) =
            (self.gap.as_ref().map_or(self.stage().positions.end, |gap| gap.start), &self.store.0);
        if let Some(segment) = self.unsealed.take() {
            files::insert(&mut self.staged.segments, segment.seal(end)?);
        }
        self.staged.runs.extend(std::mem::take(&mut self.memtable).write(&self.folder, &shared.limits)?);
        Ok(())
    }

    /// A store that has moved on has also removed the staged files.
    fn is_current(&self) -> bool {
        self.store.head() == self.base
    }

    /// Puts what is staged in the place of the compacted segments and the index, unless that would cost any key some of the
    /// history that is pinned. The store must stand still where the staged positions end.
    pub fn replace_history(&mut self) -> Result<()> {
        self.seal()?;
        let (store, Staged { stage, segments, runs, .. }) = (&self.store, self.staged.clone());
        let committer = &mut *store.0.committer.lock();
        if !store.budget().can_keep_promise() {
            return Err(Error::OutOfSpace);
        }
        let own = store.write_applied(committer, None, true)?;
        assert_eq!(stage.positions, 1..own.head.position + 1, "a slot was applied meanwhile");
        let allowed = own.retention.floors.raised(own.bounds.compaction_point, &store.pins(false)?);
        if stage.floors.higher(&allowed) != allowed {
            return Ok(());
        }
        let retention = Retention::new(stage.floors).into();
        let mut files = Files { compacted: segments, runs, retention, staged: None, ..Files::clone(&own) };
        // No delete after a floor is missing.
        let deletes_from = stage.bounds.deletes_from.min(own.bounds.compaction_point + 1);
        files.bounds.raise(Bounds { deletes_from, ..Bounds::NONE });
        // What was recovered from the old index says nothing of the versions that only the new one has.
        let liveness = Arc::new(Liveness::new(own.head.position).into());
        store.commit(committer, files, |memory| std::mem::replace(&mut memory.liveness, liveness)).map(drop)
    }

    /// Moves the store to `head`, with `tail` as the end of its log, unless it has left its base meanwhile. The log
    /// is trimmed below `first_min`.
    pub fn install(
        &mut self,
        head: Head,
        rows: NewRows,
        tail: Vec<Arc<Segment>>,
        first_min: u64,
    ) -> Result<()> {
        self.seal()?;
        let (store, Staged { stage, segments, log, runs, .. }) = (&self.store, self.staged.clone());
        assert!(stage.positions.end == head.position + 1 && stage.bounds.compaction_point <= head.position);
        if !self.is_current() {
            return Ok(());
        }
        let (machine, table) = (rows.check()?, store.0.rows.lock());
        // Cloning a row would give it a reference count on the heap, for good.
        let copy = |bytes: &Bytes| Bytes::copy_from_slice(bytes);
        let all = rows.live(&table).map(|(key, value)| (copy(key), Some(copy(value))));
        let rows_file = rows::write(None, all, &self.folder)?;
        drop(table);
        if machine.position() != head.position {
            return Err(quorumline_state::Malformed::Garbled.into());
        }

        let committer = &mut *store.0.committer.lock();
        if !self.is_current() {
            return Ok(());
        }
        if !store.budget().can_keep_promise() {
            return Err(Error::OutOfSpace);
        }
        let own = store.write_applied(committer, None, true)?;
        let mut files = if stage.positions.start == 1 {
            // The keyed state starts from nothing, but our log stays: no other replica may have those entries.
            Files {
                log: own.log.clone(),
                undelimited_to: own.undelimited_to,
                ..Files::empty(head, rows_file)
            }
        } else {
            Files { head, rows: rows_file, staged: None, ..Files::clone(&own) }
        };
        let is_in_log = |segment: &Arc<Segment>| tail.iter().any(|other| Arc::ptr_eq(other, segment));
        files.compacted.extend(segments.into_iter().filter(|segment| !is_in_log(segment)));
        files.cluster_version = machine.cluster_version();
        files.history = LogName::of(&machine, machine.position());
        log.into_iter().chain(tail).for_each(|segment| files::insert(&mut files.log, segment));
        files.runs.extend(runs);
        // Our own log still leads up to the head, unless the gap after it is older than our retention.
        let first = if stage.bounds.first > stage.positions.start { stage.bounds.first } else { 1 };
        files.bounds.raise(Bounds { first: first.max(first_min).max(own.bounds.first), ..stage.bounds });
        files.retention = Retention::new(files.retention.floors.higher(&stage.floors)).into();
        files.superseded.handle_compaction_point(files.bounds.compaction_point);
        let mut table = store.0.rows.lock();
        store.commit(committer, files, |memory| {
            assert_eq!(memory.head, self.base, "a slot was applied during a catch-up");
            let mut machine = std::mem::take(&mut memory.machine);
            rows.install(&mut table, &mut machine, memory.files.head.slot);
            let new = Memory::new(Arc::clone(&memory.files), machine, Memtable::default());
            let new = Memory { failure: memory.failure.take(), ..new };
            std::mem::replace(memory, new)
        })?;
        store.budget().release_down_to(0);
        Ok(())
    }
}

fn nothing(base_slot: u64, start: u64) -> Staged {
    let deletes_needed_from = (start > 1).then_some(start);
    let (bounds, floors) = (Bounds::NONE, Floors::flat(0));
    let stage = Stage { base_slot, positions: start..start, bounds, floors, deletes_needed_from };
    let (segments, log, runs) = Default::default();
    Staged { stage, history: Some(LogName::default()), segments, log, runs, lacks_index: false }
}
