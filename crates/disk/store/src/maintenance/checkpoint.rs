//! Checkpoints, which write what has been applied, and `commit`, the only way in which the set of files changes.

use std::collections::BTreeSet;
use std::sync::Arc;

use quorumline_state::Machine;
use quorumline_version::ClusterVersion;

use super::state::Committer;
use crate::Store;
use crate::blocks::{SegmentWriter, kind};
use crate::error::{Error, Result};
use crate::file_sizes::FileSizes;
use crate::files::{Files, LogName};
use crate::head::Head;
use crate::index::Memtable;
use crate::memory::Memory;
use crate::purge_pass::Pass;
use crate::retention::{Floors, Retention};
use crate::rows::RowsUpdate;
use crate::tail::Page;

/// While the disk is short of space, the compaction point takes this many steps in the time for which a listing may be idle.
const SHORT_COMPACTION_POINT_DIVISOR: u32 = 6;

/// How much of the past a checkpoint gives up.
pub(crate) struct Expiry {
    compaction_point: u64,
    retention: Retention,
}

/// All that was applied, and not yet written, at one instant.
struct Unwritten {
    head: Head,
    history: Option<LogName>,
    cluster_version: ClusterVersion,
    pages: Vec<Arc<Page>>,
    /// What was promised for them.
    cost: u64,
    superseding: Vec<(u64, u64)>,
    superseded: Vec<u64>,
    /// Present if the segment is to be sealed.
    memtable: Option<Arc<Memtable>>,
    rows: RowsUpdate,
    /// Present if there is a new purge.
    purges: Option<Pass>,
}

impl Store {
    /// Whether so much is unwritten that the next checkpoint should not wait for its time.
    pub fn wants_checkpoint(&self) -> bool {
        self.unwritten_bytes() >= (self.fitted_limits().unwritten_bytes_max / 8).max(1)
    }

    /// Whether a segment's worth is unwritten. A checkpoint seals one segment at most, and only whole ones are trimmed, so
    /// a burst between two checkpoints would otherwise keep the log far above a small retention.
    pub fn has_unwritten_segment(&self) -> bool {
        self.unwritten_bytes() >= self.wanted_limits().segment_bytes.max(256 << 10)
    }

    /// Makes all that has been applied durable, and returns its slot. Applying goes on meanwhile.
    ///
    /// Call it about once a second, even when idle: it then costs nothing, but reports any failure that
    /// a reader has met, and lets old versions expire. If other programs have taken the space that it needs,
    /// it changes nothing, and returns the slot that was durable before.
    pub fn checkpoint(&self) -> Result<u64> {
        self.0.snapshots.lock().handle_checkpoint();
        self.expire_offers();
        let slot = self.watch(|| {
            let committer = &mut *self.0.committer.lock();
            // A disk that refuses counts as short of space, which must cost no history once it takes writes again.
            self.budget().review_refusal()?;
            let is_busy = self.wants_checkpoint() || self.has_unwritten_segment();
            committer.used_files.set_wanted(is_busy && !self.is_short_of_space());
            let expiry = self.expiry(committer)?;
            // A segment that was begun on a larger budget is sealed even if nothing is added to it.
            let segment_bytes = self.fitted_limits().segment_bytes;
            let seal = self.files()?.unsealed().is_some_and(|open| open.extent.entry_bytes >= segment_bytes);
            match self.write_applied(committer, expiry, seal) {
                Err(Error::OutOfSpace) => Ok(self.files()?.head.slot),
                written => Ok(written?.head.slot),
            }
        })?;
        self.watch(|| self.mend_lost_files()).map(|()| slot)
    }

    /// Keeps the history of each prefix from the given position on, however far the compaction point moves, and sends
    /// it in catch-ups. The machine's streams are pinned anyway, so only a store that applies no commands needs this.
    /// It replaces the previous call's pins, and restores nothing that is already gone.
    pub fn pin_history<'a>(&self, pins: impl IntoIterator<Item = (&'a [u8], u64)>) {
        *self.0.pins.lock() = Floors::of_prefixes(pins);
    }

    pub(crate) fn pins(&self, is_short: bool) -> Result<Floors> {
        let streams = self.with_machine(Machine::floors)?;
        let streams = Floors::of_prefixes(streams.iter().map(|(prefix, floor)| (&prefix[..], *floor)));
        // Ignore the uncompacted history when short of space. Its quota is not sized to the disk, and a full disk could
        // not even take the `Compact` that would free it.
        let uncompacted = self.with_machine(|it| it.uncompacted().floor())?.filter(|_| !is_short);
        let all = Floors::flat(uncompacted.map_or(u64::MAX, |(position, _)| position));
        Ok(streams.lower(&all).lower(&self.0.pins.lock()))
    }

    /// `None` if all that can be read now stays readable.
    fn expiry(&self, committer: &mut Committer) -> Result<Option<Expiry>> {
        let (limits, is_short, files) = (self.fitted_limits(), self.is_short_of_space(), self.files()?);
        let mut compaction_point =
            files.bounds.compaction_point.max(files.superseded.compaction_point_for(limits.history_bytes()));
        committer.checkpoints_since_step += 1;
        if committer.checkpoints_since_step
            >= limits.compaction_point_checkpoints / SHORT_COMPACTION_POINT_DIVISOR
        {
            let step = std::mem::replace(&mut committer.next_compaction_point, self.memory()?.head.position);
            (compaction_point, committer.checkpoints_since_step) =
                (compaction_point.max(if is_short { step } else { 0 }), 0);
        }
        let floors = files.retention.floors.raised(compaction_point, &self.pins(is_short)?);
        let is_early = self.wants_checkpoint() || self.has_unwritten_segment();
        let state_bytes = self.budget().balance().state_bytes + self.status().uncompacted_bytes;
        let listings = &mut *self.0.listings.lock();
        let [compacted_bytes, log_bytes]: [u64; 2] = [&files.compacted, &files.log]
            .map(|segments| segments.iter().map(|it| it.extent.entry_bytes).sum());
        let store_bytes = compacted_bytes + log_bytes;
        listings.handle_checkpoint(limits.compaction_point_checkpoints, is_early, store_bytes);
        listings.limit_ranges(&files.retention, store_bytes, 2 * state_bytes + log_bytes);
        let snapshots = if is_short {
            Vec::new()
        } else {
            listings.snapshots(&files.retention, compaction_point, compacted_bytes)
        };
        let retention = Retention { floors, snapshots };
        let is_new = compaction_point > files.bounds.compaction_point || retention != *files.retention;
        Ok(is_new.then_some(Expiry { compaction_point, retention }))
    }

    /// Brings the files up to the head, and perhaps seals the log.
    pub(crate) fn write_applied(
        &self,
        committer: &mut Committer,
        expiry: Option<Expiry>,
        seal: bool,
    ) -> Result<Arc<Files>> {
        let (old, head) =
            self.memory().map(|it| (Arc::clone(&it.files), (it.head.slot, it.head.position)))?;
        let fresh_rows = std::mem::take(&mut committer.wants_fresh_rows);
        if head == (old.head.slot, old.head.position)
            && !fresh_rows
            && expiry.is_none()
            && !(seal && old.unsealed().is_some())
        {
            return Ok(old);
        }
        if !self.budget().can_keep_promise() {
            return Err(Error::OutOfSpace);
        }
        let unwritten = self.take_unwritten(&old, seal, fresh_rows)?;
        // Mark the store failed before releasing the committer's lock, so that nobody retries a sync whose data may be
        // lost.
        self.write(committer, &old, unwritten, expiry).inspect_err(|error| match error {
            Error::OutOfSpace => self.put_back_unwritten(),
            error => self.fail(error),
        })
    }

    /// The file system has refused a write halfway. The drafts are gone, and the next checkpoint cuts off what was
    /// added to other files, as it would after a crash.
    fn put_back_unwritten(&self) {
        let memory = &mut *self.0.memory.write();
        let mut recent = memory.recent.write();
        if let Some(frozen) = recent.frozen.take() {
            recent.memtable.put_back(&frozen);
        }
        drop(recent);
        self.budget().handle_committed(memory.needs());
    }

    fn write(
        &self,
        committer: &mut Committer,
        old: &Files,
        unwritten: Unwritten,
        expiry: Option<Expiry>,
    ) -> Result<Arc<Files>> {
        let Unwritten {
            head,
            history,
            cluster_version,
            pages,
            cost,
            superseding,
            mut superseded,
            memtable,
            rows,
            purges,
        } = unwritten;
        let folder = &self.0.folder.overlapping();
        let mut files = Files { head, history, cluster_version, rows: rows.write(folder)?, ..old.clone() };
        if let Some(Expiry { compaction_point, retention }) = expiry {
            (files.bounds.compaction_point, files.retention) = (compaction_point, retention.into());
        }
        files.superseded.handle_compaction_point(files.bounds.compaction_point);
        files.superseded.add(&superseding, files.head.position, self.fitted_limits().history_bytes());
        // These updates describe applied entries, so they are safe before the commit, and safe to repeat if this
        // checkpoint fails.
        superseded.sort_unstable();
        let liveness = self.liveness()?;
        liveness.lock().handle_written(
            pages.iter().flat_map(|page| &page.marks),
            &superseded,
            (old.head.position, files.head.position),
            &files.superseded,
        );
        // Maintenance goes by the committed retention. Had liveness passed that, trimming would look up every entry.
        let bytes_max = self.0.limits.pinned_liveness_bytes();
        liveness.lock().forget(old.retention.oldest(), old.bounds.compaction_point, bytes_max);
        files.staged.take_if(|staged| staged.stage.base_slot < files.head.slot);
        purges.iter().for_each(|purges| committer.used_files.handle_purge(purges.last));
        if purges.is_some() || !committer.used_files.is_wanted() {
            old.unsealed().inspect(|open| open.file.give_up_old_bytes());
        }
        self.extend_log(committer, &mut files, old.head.position + 1, &pages, memtable.is_some())?;
        if let Some(memtable) = &memtable {
            files.runs.extend(memtable.write(folder, &self.0.limits)?);
        }
        let files = self.commit(committer, files, |memory| {
            purges.into_iter().for_each(|purges| memory.written_purges = purges);
            memory.pending.unwritten_cost -= cost;
            memory.pending.superseding.drain(..superseding.len());
            memory.pending.superseded.drain(..superseded.len());
            let recent = &mut *memory.recent.write();
            recent.tail.handle_written(&pages);
            // A reader must find the new run as soon as it lacks the memtable.
            (std::mem::replace(&mut recent.files, memory.files.clone()), recent.frozen.take())
        })?;
        drop(pages);
        let (limits, spare) = (&self.0.limits, memtable.and_then(Arc::into_inner));
        let spare = spare.map(|memtable| memtable.recycled(limits));
        let _garbage = {
            let memory = &mut *self.0.memory.write();
            let pages = memory.recent.write().tail.evict(limits.tail_bytes, limits);
            (spare.map(|it| std::mem::replace(&mut memory.pending.spare, it)), pages)
        };
        Ok(files)
    }

    fn take_unwritten(&self, files: &Files, seal: bool, fresh_rows: bool) -> Result<Unwritten> {
        let (limits, mut purges) = (&self.fitted_limits(), None);
        let (mut table, head, ((history, cluster_version), (cost, superseding, superseded), pages, memtable)) =
            self.sync_rows(|memory| {
                let (recent, pending) = (&mut *memory.recent.write(), &mut memory.pending);
                let written = files.unsealed().map_or(0, |segment| segment.extent.entry_bytes);
                let bytes = written + recent.tail.unwritten_frame_bytes();
                if seal || bytes >= limits.segment_bytes || recent.memtable.bytes() >= limits.memtable_bytes {
                    let next = std::mem::take(&mut pending.spare);
                    recent.frozen = Some(Arc::new(std::mem::replace(&mut recent.memtable, next)));
                }
                let counts =
                    (pending.unwritten_cost, pending.superseding.clone(), pending.superseded.clone());
                let pages = recent.tail.pages_after(files.head.position, &self.0.limits);
                let present = memory.machine.purges();
                purges = (present.last() != memory.written_purges.last).then(|| Pass::of(present));
                let history = LogName::of(&memory.machine, memory.head.position);
                ((history, memory.machine.cluster_version()), counts, pages, recent.frozen.clone())
            })?;
        let rows = match fresh_rows {
            true => table.rewrite(),
            false => table.update_for(
                &files.rows,
                files.head.slot,
                limits.segment_bytes / 2,
                &self.budget().balance(),
            ),
        };
        drop(table);
        Ok(Unwritten {
            head,
            history,
            cluster_version,
            pages,
            cost,
            superseding,
            superseded,
            memtable,
            rows,
            purges,
        })
    }

    fn extend_log(
        &self,
        committer: &mut Committer,
        files: &mut Files,
        start: u64,
        pages: &[Arc<Page>],
        seal: bool,
    ) -> Result<()> {
        let (seek_interval_bytes, end) = (self.0.limits.seek_interval_bytes, files.head.position + 1);
        let folder = &self.0.folder.overlapping();
        let mut segment = match files.log.pop_if(|segment| !segment.is_sealed()) {
            Some(unsealed) => SegmentWriter::resume(&unsealed, seek_interval_bytes),
            None if start == end => return Ok(()),
            None => {
                let writer = folder.create_over(kind::LOG, committer.used_files.take())?;
                SegmentWriter::new(writer.hurried(), start, seek_interval_bytes)
            }
        };
        // Trimming a segment may copy all of it, so one long checkpoint must not make a segment that the budget cannot copy.
        let bytes_max = self.budget().balance().free_space.unit / 2;
        for page in pages {
            if !seal || segment.entry_bytes() + page.bytes.len() as u64 <= bytes_max {
                segment.push_all(&page.marks, &page.bytes)?;
                continue;
            }
            for (index, &mark) in page.marks.iter().enumerate() {
                if segment.entry_bytes() > 0 && segment.entry_bytes() + u64::from(mark.size) > bytes_max {
                    let next = SegmentWriter::create(folder, kind::LOG, mark.position, seek_interval_bytes)?;
                    files.log.push(std::mem::replace(&mut segment, next.hurried()).seal(mark.position)?);
                }
                segment.push_all(&[mark], page.bytes_of(index..index + 1))?;
            }
        }
        files.log.push(if seal { segment.seal(end)? } else { segment.pause(end)? });
        Ok(())
    }

    /// Publishes `files`, shows them to readers along with what `update` changes, and only then removes
    /// the files that they replace. What `update` returns is dropped once the lock is released.
    pub(crate) fn commit<Garbage>(
        &self,
        committer: &mut Committer,
        mut files: Files,
        update: impl FnOnce(&mut Memory) -> Garbage,
    ) -> Result<Arc<Files>> {
        files.begin_with_a_request().inspect_err(|error| self.fail(error))?;
        let (sizes, files) = (FileSizes::of(&files), Arc::new(files));
        // Mark the store failed before releasing the committer's lock, or the next commit could build on outdated
        // files.
        files.publish(&self.0.folder).inspect_err(|error| self.fail(error))?;
        let ((old, _garbage), last_purge) = {
            let mut memory = self.0.memory.write();
            let replaced = (std::mem::replace(&mut memory.files, Arc::clone(&files)), update(&mut memory));
            memory.file_sizes = sizes;
            self.follow_retention(&memory.machine);
            memory.unused_stream_bytes = memory.machine.streams().unused_bytes();
            self.budget().handle_committed(memory.needs());
            (replaced, memory.machine.purges().last())
        };
        let mut listed: BTreeSet<u64> = files.all().map(|(file, _)| file.number).collect();
        committer.used_files.handle_purge(last_purge);
        for segment in old.log.iter().filter(|it| it.extent.entry_bytes >= self.0.limits.reused_bytes_min) {
            if !listed.contains(&segment.file.number) && committer.used_files.keep(segment, last_purge) {
                listed.insert(segment.file.number);
            }
        }
        for (file, _) in old.all().filter(|(file, _)| !listed.contains(&file.number)) {
            match self.0.folder.disk.remove(&file.name) {
                Err(error) if error.kind() != std::io::ErrorKind::NotFound => return Err(error.into()),
                _ => {}
            }
        }
        Ok(files)
    }

    /// Commits a change to the files, unless `edit` finds that it no longer applies to them.
    pub(crate) fn edit_files(&self, edit: impl FnOnce(&mut Files) -> Option<()>) -> Result<()> {
        let committer = &mut *self.0.committer.lock();
        let mut files = Files::clone(&*self.files()?);
        if edit(&mut files).is_some() {
            // The promised space includes that for a new manifest.
            if !self.budget().can_keep_promise() {
                return Err(Error::OutOfSpace);
            }
            self.commit(committer, files, |_| ())?;
        }
        Ok(())
    }
}
