//! A store as a follower's *mirror*. It is given entries rather than commands, and perhaps only those under some
//! prefixes.
//!
//! Its log then has gaps, and its head can move with no entry at all. Reading, checkpoints, trimming and recovery are
//! the same as a replica's. A mirror neither applies slots nor takes part in transfers.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use quorumline_budget::{Purpose, Spender};
use quorumline_state::{Entry, Epoch, Jump, Machine, Revisions};
use quorumline_version::ClusterVersion;

use super::blocks::{Folder, Frame, Segment, SegmentWriter, kind};
use super::cost::cost_of_entry;
use super::error::{Error, ReadError, Result};
use super::files::{Bounds, Files};
use super::head::Head;
use super::index::{self, Memtable, Run, RunBuilder};
use super::limits::ENTRY_OVERHEAD_BYTES;
use super::memory::{Memory, MirrorFacts};
use super::read::Density;
use super::retention::{Floors, Retention};
use super::rows::RowTable;
use super::{Limits, Store};

/// A mirror's head moves at most every 20 ms, so this many cover over a minute.
const COPIED_HEADS_MAX: usize = 4096;

impl Store {
    /// A source has reached this cluster version. The mirror's files follow from the next [`Self::extend`] on.
    pub fn follow_cluster_version(&self, version: ClusterVersion) -> Result<()> {
        Ok(self.0.memory.write().machine.adopt_cluster_version(version)?)
    }

    /// Adopts revisions that a source had at or before the mirror's position.
    pub fn follow_revisions(&self, revisions: Revisions) -> Result<()> {
        let memory = &mut *self.0.memory.write();
        memory.check().map(|()| memory.machine.follow_revisions(revisions))
    }

    /// Keeps the [uncompacted history](quorumline_state::Uncompacted) from the same position and revision on as a source.
    pub fn follow_uncompacted(&self, floor: Option<(u64, u64)>) -> Result<()> {
        let memory = &mut *self.0.memory.write();
        memory.check().map(|()| memory.machine.follow_uncompacted(floor))
    }

    /// Adopts the spans during which a source's [time stood still](Machine::standstills).
    pub fn follow_standstills(&self, spans: &[Range<u64>]) -> Result<()> {
        let memory = &mut *self.0.memory.write();
        memory.check().map(|()| memory.machine.follow_standstills(spans))
    }

    /// Says whether the mirror has only some prefixes. The store does not save this.
    pub fn set_leaves_out_keys(&self, leaves_out_keys: bool) {
        self.0.memory.write().mirror.leaves_out_keys = leaves_out_keys;
    }

    /// Says whether the mirror may be behind a purge that was made before it was opened. A source may have sent it that key's
    /// entries already erased, so until it has caught up, its counts look at every entry.
    pub fn set_may_lag_earlier_purges(&self, may_lag: bool) {
        self.0.memory.write().mirror.may_lag_earlier_purges = may_lag;
    }

    /// The source has these revisions at the mirror's very position.
    pub fn confirm_revisions(&self, revisions: Revisions) -> Result<()> {
        let memory = &mut *self.0.memory.write();
        memory.check().map(|()| memory.note_head(revisions))
    }

    /// Takes back a revision that is later than this, which the log has at or after the mirror's position.
    pub fn limit_revision(&self, revision: u64) -> Result<()> {
        let memory = &mut *self.0.memory.write();
        memory.check()?;
        memory.machine.limit_revision(revision);
        memory.began_at.1 = memory.began_at.1.min(revision);
        memory.copied_heads.retain(|(_, there)| *there <= revision);
        Ok(())
    }

    /// The last position up to this one at which the mirror remembers to have stood, and the revision there.
    pub fn last_head_until(&self, position: u64) -> Result<Option<(u64, u64)>> {
        let heads = &self.memory()?.copied_heads;
        Ok(heads.partition_point(|(head, _)| *head <= position).checked_sub(1).map(|index| heads[index]))
    }

    /// Some of the entries that the store holds from this position on, in the log or before it, and where to go on.
    pub fn held_from(&self, position: u64) -> Result<(Vec<Entry>, u64), ReadError> {
        let chunk = self.watch_read(|| self.chunk(position, Density::Compacted))?;
        Ok((chunk.frames.iter().map(Frame::entry).collect(), chunk.end))
    }

    /// Advances a mirror to `position`, adding these epochs and entries. Both must be in order.
    ///
    /// `note` is opaque to the store, which saves it as the head's `checkpoint`.
    ///
    /// It takes no entries that the budget cannot pay for. It stops well before the disk is full, so that a snapshot
    /// of fewer keys can still replace the mirror.
    pub fn extend(&self, epochs: &[Epoch], entries: &[Entry], position: u64, note: Bytes) -> Result<()> {
        self.extend_across(&[], epochs, entries, (position, None), note)
    }

    /// Like [`Self::extend`], with the new histories that begin on the way, and the source's revisions at that
    /// position.
    pub fn extend_across(
        &self,
        jumps: &[Jump],
        epochs: &[Epoch],
        entries: &[Entry],
        (position, revisions): (u64, Option<Revisions>),
        note: Bytes,
    ) -> Result<()> {
        let memory = &mut *self.0.memory.write();
        memory.check()?;
        if entries.iter().map(cost_of_entry).sum::<u64>()
            > self.budget().balance().free_space.spare(Purpose::CatchUp)
        {
            return Err(Error::OutOfSpace);
        }
        let mut last = memory.head.position;
        let mut keys = entries.iter().filter_map(|entry| entry.key.clone());
        let (mut ledger, _) = self.appender(memory, &mut keys);
        let pushed = entries.iter().try_for_each(|entry| {
            assert!(std::mem::replace(&mut last, entry.position) < entry.position, "entries come in order");
            ledger.push(entry, None)
        });
        drop(ledger);
        pushed.map_err(|error| memory.failure.insert(error).clone())?;
        assert!(last <= position, "a copy never goes back");
        if position > memory.head.position {
            memory.machine.follow_epochs(epochs);
            memory.machine.follow_jumps(jumps);
        }
        memory.machine.follow(entries, position);
        memory.mirror.note_erased(entries);
        revisions.into_iter().for_each(|revisions| memory.note_head(revisions));
        memory.head = Head { slot: memory.head.slot + 1, position, checkpoint: note };
        self.budget().set_store_needs(memory.needs());
        Ok(())
    }
}

impl Memory {
    /// Only a revision that a source has named is remembered: that of the mirror's last entry may be too low.
    fn note_head(&mut self, revisions: Revisions) {
        self.machine.follow_revisions(revisions);
        let position = self.machine.position();
        if self.copied_heads.back().is_none_or(|(last, _)| *last < position) {
            if self.copied_heads.len() == COPIED_HEADS_MAX {
                self.copied_heads.pop_front();
            }
            self.copied_heads.push_back((position, revisions.current));
        }
    }
}

/// Replaces a mirror with a snapshot. Until the one commit at the end, readers and restarts see the old contents.
///
/// Segments are in order of position. A snapshot that comes in that order is written once. Any other is sorted on the disk:
/// in pieces that fit in memory, which are then merged. The disk must then have space for the pieces and for the result,
/// beside the old copy. After [`Error::OutOfSpace`], drop the rebuild, which gives its space back.
pub struct Rebuild {
    store: Store,
    folder: Folder,
    position: u64,
    machine: Machine,
    revisions: Option<Revisions>,
    facts: MirrorFacts,
    unsorted: Vec<Frame>,
    unsorted_bytes: u64,
    /// No manifest names these, so their files go when they are dropped.
    pieces: Vec<Arc<Segment>>,
    /// The direct output for entries that arrive in order, until one does not.
    output: Option<Output>,
}

impl Rebuild {
    /// `epochs` lead up to the snapshot's `position`.
    pub fn new(store: Store, epochs: &[Epoch], position: u64) -> Self {
        let mut machine = Machine::new(store.0.limits.machine);
        machine.follow_epochs(epochs);
        let folder = store.0.folder.paid_by(Spender::Transfer(Purpose::Free));
        Self {
            store,
            folder,
            position,
            machine,
            revisions: None,
            facts: MirrorFacts::default(),
            unsorted: Vec::new(),
            unsorted_bytes: 0,
            pieces: Vec::new(),
            output: Some(Output::default()),
        }
    }

    /// The source's revisions at the snapshot's present position.
    pub fn set_revisions(&mut self, revisions: Revisions) {
        self.revisions = Some(revisions);
    }

    /// The snapshot has moved on to this later position. Its entries from now on may supersede the earlier ones.
    pub fn move_on(&mut self, epochs: &[Epoch], position: u64) {
        self.machine.follow_epochs(epochs);
        (self.position, self.revisions) = (position, None);
    }

    pub fn add_jumps(&mut self, jumps: &[Jump]) {
        self.machine.follow_jumps(jumps);
    }

    /// Takes some keys' latest entries as of the snapshot's position.
    pub fn push(&mut self, entries: &[Entry]) -> Result<()> {
        self.machine.follow(entries, self.position);
        self.facts.note_erased(entries);
        for frame in entries.iter().map(|entry| Frame::new(entry, None)) {
            self.unsorted_bytes += frame.size() + ENTRY_OVERHEAD_BYTES;
            self.unsorted.push(frame);
        }
        let is_in_order = self.output.as_ref().is_some_and(|output| output.last > 0);
        match is_in_order || self.unsorted_bytes >= self.store.0.limits.compacted_bytes {
            true => self.write_piece(),
            false => Ok(()),
        }
    }

    pub fn install(mut self, note: Bytes) -> Result<()> {
        self.write_piece()?;
        let output = self.output.take().map_or_else(|| self.merge(), Ok)?;
        self.machine.follow_snapshot_end(self.position);
        self.revisions.into_iter().for_each(|revisions| self.machine.follow_revisions(revisions));
        self.machine.adopt_cluster_version(self.store.with_machine(Machine::cluster_version)?)?;
        self.machine.follow_standstills(&self.store.with_machine(|it| it.standstills().to_vec())?);
        let (store, position) = (&self.store, self.position);
        let head = Head { slot: store.head().slot + 1, position, checkpoint: note };
        let rows = RowTable::new(self.machine.rows(), head.slot);
        let mut files = Files::empty(head, rows.rewrite().write(&self.folder)?);
        files.bounds = Bounds { first: position + 1, compaction_point: position, deletes_from: position + 1 };
        files.retention = Retention::new(Floors::flat(position)).into();
        files.copied_at = self.revisions.map(|revisions| (position, revisions.current));
        files.cluster_version = self.machine.cluster_version();
        (files.compacted, files.runs) = output.finish(position + 1, &self.folder, &store.0.limits)?;

        let committer = &mut *store.0.committer.lock();
        let mut table = store.0.rows.lock();
        store.commit(committer, files, |memory| {
            assert!(memory.head.position <= position, "a copy never goes back");
            let new = Memory::new(Arc::clone(&memory.files), self.machine, Memtable::default());
            let mirror = MirrorFacts { erased_by: self.facts.erased_by, ..memory.mirror };
            let mut new = Memory { failure: memory.failure.take(), mirror, ..new };
            new.copied_heads.extend(self.revisions.map(|revisions| (position, revisions.current)));
            (std::mem::replace(memory, new), std::mem::replace(&mut *table, rows))
        })?;
        Ok(())
    }

    fn write_piece(&mut self) -> Result<()> {
        self.unsorted_bytes = 0;
        if let Some(output) = self.output.as_mut().filter(|output| output.can_take(&self.unsorted)) {
            let limits = self.store.fitted_limits();
            return self.unsorted.drain(..).try_for_each(|frame| output.push(&frame, &self.folder, &limits));
        }
        if let Some(output) = self.output.take() {
            self.pieces = output.into_pieces(self.position + 1)?;
        }
        self.unsorted.sort_unstable_by_key(Frame::position);
        self.unsorted.dedup_by_key(|frame| frame.position());
        let mut piece =
            SegmentWriter::create(&self.folder, kind::COMPACTED, 1, self.store.0.limits.seek_interval_bytes)?;
        self.unsorted.drain(..).try_for_each(|frame| piece.push(&frame))?;
        self.pieces.push(piece.seal(self.position + 1)?);
        Ok(())
    }

    fn merge(&self) -> Result<Output> {
        let (folder, limits) = (&self.folder, &self.store.fitted_limits());
        let mut output = Output::default();
        let mut pieces: Vec<_> = self.pieces.iter().map(|piece| piece.frames()).collect();
        let (mut fronts, mut to_advance) = (BTreeMap::new(), Vec::from_iter(0..pieces.len()));
        loop {
            while let Some(piece) = to_advance.pop() {
                if let Some(frame) = pieces[piece].next().transpose()? {
                    to_advance.extend(fronts.insert(frame.position(), (piece, frame)).map(|(twin, _)| twin));
                }
            }
            let Some((_, (piece, frame))) = fronts.pop_first() else { return Ok(output) };
            to_advance.push(piece);
            output.push(&frame, folder, limits)?;
        }
    }
}

/// The compacted segments and the index of entries that come in order of position.
#[derive(Default)]
struct Output {
    segments: Vec<Arc<Segment>>,
    unsealed: Option<SegmentWriter>,
    runs: Vec<Run>,
    next_run: RunBuilder,
    last: u64,
}

impl Output {
    fn can_take(&self, frames: &[Frame]) -> bool {
        let positions = [self.last].into_iter().chain(frames.iter().map(Frame::position));
        positions.is_sorted_by(|earlier, later| earlier < later)
    }

    fn push(&mut self, frame: &Frame, folder: &Folder, limits: &Limits) -> Result<()> {
        let segment = self.open(folder, limits)?;
        if segment.entry_bytes() >= limits.compacted_bytes.max(1)
            || self.next_run.bytes() >= limits.memtable_bytes
        {
            self.seal(frame.position(), folder, limits)?;
            if !folder.budget.balance().is_short {
                index::merge_in_bulk(&mut self.runs, folder, limits)?;
            }
        }
        self.last = frame.position();
        self.next_run.push(frame);
        self.open(folder, limits)?.push(frame)
    }

    fn open(&mut self, folder: &Folder, limits: &Limits) -> Result<&mut SegmentWriter> {
        let start = self.segments.last().map_or(1, |last| last.end());
        Ok(match &mut self.unsealed {
            Some(segment) => segment,
            none => none.insert(SegmentWriter::create(
                folder,
                kind::COMPACTED,
                start,
                limits.seek_interval_bytes,
            )?),
        })
    }

    fn seal(&mut self, end: u64, folder: &Folder, limits: &Limits) -> Result<()> {
        self.segments.extend(self.unsealed.take().map(|segment| segment.seal(end)).transpose()?);
        self.runs.extend(self.next_run.write(folder, limits)?);
        Ok(())
    }

    fn finish(mut self, end: u64, folder: &Folder, limits: &Limits) -> Result<(Vec<Arc<Segment>>, Vec<Run>)> {
        self.open(folder, limits)?;
        self.seal(end, folder, limits).map(|()| (self.segments, self.runs))
    }

    fn into_pieces(mut self, end: u64) -> Result<Vec<Arc<Segment>>> {
        self.segments.extend(self.unsealed.map(|segment| segment.seal(end)).transpose()?);
        Ok(self.segments)
    }
}
