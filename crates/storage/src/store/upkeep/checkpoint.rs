//! Writing what has been applied, and the one way in which the files are ever replaced.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::store::error::Result;
use crate::store::files::{Files, Frame, SegmentWriter, kind};
use crate::store::index::Memtable;
use crate::store::memory::Memory;
use crate::store::rows::RowsUpdate;
use crate::store::{Head, Store};

/// The right to replace the files, and the pace at which the horizon follows the head.
///
/// The horizon moves in steps, each time to where the head stood one step earlier, or to the oldest
/// position listed since then. Steps are counted in checkpoints and bytes, as the store has no clock.
#[derive(Default)]
pub(in crate::store) struct Committer {
    next_horizon: u64,
    checkpoints_since_step: u32,
    bytes_since_step: u64,
}

/// All that was applied, and not yet written, at one instant.
struct Unwritten {
    head: Head,
    frames: Vec<Frame>,
    /// Present if the segment is to be sealed.
    memtable: Option<Arc<Memtable>>,
    rows: RowsUpdate,
}

impl Store {
    /// Whether so much is unwritten that the next checkpoint should not wait for its time.
    pub fn wants_checkpoint(&self) -> bool {
        self.0.memory.read().recent.unwritten_bytes >= self.0.limits.unwritten_bytes_max / 8
    }

    /// Makes all that has been applied durable, and returns its slot. Applying goes on meanwhile.
    ///
    /// Call it about once a second, even when idle: it then costs nothing, but reports any failure that
    /// a reader has met, and lets old versions expire.
    pub fn checkpoint(&self) -> Result<u64> {
        self.watch(|| {
            let committer = &mut *self.0.committer.lock();
            let horizon = self.step_horizon(committer)?;
            Ok(self.write_applied(committer, horizon, false)?.head.slot)
        })
    }

    fn step_horizon(&self, committer: &mut Committer) -> Result<u64> {
        committer.checkpoints_since_step += 1;
        if committer.checkpoints_since_step < self.0.limits.horizon_checkpoints
            && committer.bytes_since_step < self.0.limits.retained_bytes / 8
        {
            return Ok(0);
        }
        let horizon = committer.next_horizon.min(self.0.oldest_listed.swap(u64::MAX, Relaxed));
        *committer = Committer { next_horizon: self.memory()?.head.position, ..Committer::default() };
        Ok(horizon)
    }

    /// Brings the files up to the head, raises the horizon to at least this, and perhaps seals the log.
    pub(in crate::store) fn write_applied(
        &self,
        committer: &mut Committer,
        horizon: u64,
        seal: bool,
    ) -> Result<Arc<Files>> {
        let (old, slot) = self.memory().map(|memory| (Arc::clone(&memory.files), memory.head.slot))?;
        if slot == old.head.slot && horizon <= old.bounds.horizon && !(seal && old.unsealed().is_some()) {
            return Ok(old);
        }
        let unwritten = self.take_unwritten(&old, seal)?;
        // Fail while still the committer, so that nobody retries a sync whose data may be lost.
        self.write(committer, &old, unwritten, horizon).inspect_err(|error| self.fail(error))
    }

    fn write(
        &self,
        committer: &mut Committer,
        old: &Files,
        unwritten: Unwritten,
        horizon: u64,
    ) -> Result<Arc<Files>> {
        let Unwritten { head, frames, memtable, rows } = unwritten;
        committer.bytes_since_step += frames.iter().map(Frame::size).sum::<u64>();
        let mut files = Files { head, rows: rows.write(&self.0.folder)?, ..old.clone() };
        files.bounds.horizon = files.bounds.horizon.max(horizon);
        files.staged.take_if(|staged| staged.stage.base_slot < files.head.slot);
        self.extend_log(&mut files, old.head.position + 1, &frames, memtable.is_some())?;
        if let Some(memtable) = &memtable {
            files.runs.extend(memtable.write(&self.0.folder, &self.0.limits)?);
        }
        self.commit(committer, files, |memory| {
            memory.recent.frozen = None;
            memory.recent.handle_written(&frames, self.0.limits.tail_bytes)
        })
    }

    fn take_unwritten(&self, files: &Files, seal: bool) -> Result<Unwritten> {
        let limits = &self.0.limits;
        let (table, head, (frames, memtable)) = self.sync_rows(|memory| {
            let recent = &mut memory.recent;
            let frames: Vec<_> = recent.frames_from(files.head.position + 1).collect();
            let written = files.unsealed().map_or(0, |segment| segment.extent.entry_bytes);
            let bytes = written + frames.iter().map(Frame::size).sum::<u64>();
            if seal || bytes >= limits.segment_bytes || recent.memtable.bytes() >= limits.memtable_bytes {
                recent.frozen = Some(Arc::new(std::mem::take(&mut recent.memtable)));
            }
            (frames, recent.frozen.clone())
        })?;
        let rows = table.update_for(&files.rows, files.head.slot, limits.segment_bytes / 2);
        Ok(Unwritten { head, frames, memtable, rows })
    }

    fn extend_log(&self, files: &mut Files, start: u64, frames: &[Frame], seal: bool) -> Result<()> {
        let (mark_bytes, end) = (self.0.limits.mark_bytes, files.head.position + 1);
        let mut segment = match files.log.pop_if(|segment| !segment.is_sealed()) {
            Some(unsealed) => SegmentWriter::resume(&unsealed, mark_bytes),
            None if start == end => return Ok(()),
            None => SegmentWriter::create(&self.0.folder, kind::LOG, start, mark_bytes)?.hurried(),
        };
        frames.iter().try_for_each(|frame| segment.push(frame))?;
        files.log.push(if seal { segment.seal(end)? } else { segment.pause(end)? });
        Ok(())
    }

    /// Publishes `files`, shows them to readers along with what `update` changes, and only then removes
    /// the files that they replace. What `update` returns is dropped once the lock is released.
    pub(in crate::store) fn commit<Garbage>(
        &self,
        _: &mut Committer,
        files: Files,
        update: impl FnOnce(&mut Memory) -> Garbage,
    ) -> Result<Arc<Files>> {
        let files = Arc::new(files);
        // Fail while still the committer: whoever came next would build on files that may be outdated.
        files.publish(&self.0.folder).inspect_err(|error| self.fail(error))?;
        let (old, _garbage) = {
            let mut memory = self.0.memory.write();
            (std::mem::replace(&mut memory.files, Arc::clone(&files)), update(&mut memory))
        };
        let listed: BTreeSet<u64> = files.all().map(|(file, _)| file.number).collect();
        for (file, _) in old.all().filter(|(file, _)| !listed.contains(&file.number)) {
            match self.0.folder.disk.remove(&file.name) {
                Err(error) if error.kind() != std::io::ErrorKind::NotFound => return Err(error.into()),
                _ => {}
            }
        }
        Ok(files)
    }

    /// Commits a change to the files, unless `edit` finds that it no longer applies to them.
    pub(in crate::store) fn edit_files(&self, edit: impl FnOnce(&mut Files) -> Option<()>) -> Result<()> {
        let committer = &mut *self.0.committer.lock();
        let mut files = Files::clone(&*self.files()?);
        if edit(&mut files).is_some() {
            self.commit(committer, files, |_| ())?;
        }
        Ok(())
    }
}
