//! Erasing the values of [purged](quorumline_state::Purges) keys from the segments.
//!
//! The index forgets old versions before the log does, so it cannot say where they are. A *pass* therefore reads every segment
//! that begins before the last purge, and rewrites those that have such a value. It goes on to read each such segment that
//! appears later, whether trimming, a catch-up or a backfill made it. Nothing of this is saved, so a start begins a new pass.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quorumline_budget::Spender;
use quorumline_state::Purges;

use super::state::Pass;
use crate::Store;
use crate::blocks::{Folder, Frame, Segment, SegmentWriter, kind};
use crate::error::{Error, Result};
use crate::files::Files;

impl Pass {
    /// For the purges at or before this position.
    pub fn up_to(last: u64, purges: &Purges) -> Self {
        let objects = purges.objects().filter(|(_, position)| *position <= last);
        let objects = Arc::new(objects.map(|(key, position)| (key.clone(), position)).collect());
        let purges = purges.iter().filter(|(_, position)| *position <= last);
        let purges = BTreeMap::from_iter(purges.map(|(key, position)| (key.clone(), position)));
        Self { last: purges.values().copied().max().unwrap_or(0), purges, objects, clean: BTreeSet::new() }
    }

    pub fn erased(&self, frame: &Frame) -> Option<Frame> {
        let key = frame.key()?;
        let of_object = quorumline_state::ObjectPart::of(key).and_then(|part| self.objects.get(part.object));
        let purge = *self.purges.get(key).max(of_object)?;
        (frame.position() < purge && !frame.is_delete() && frame.purged_by() == 0)
            .then(|| frame.erased_by(purge))
    }

    /// A copy of the segment without the purged values, if it has any.
    pub fn rewrite(
        &self,
        old: &Arc<Segment>,
        folder: &Folder,
        kind: &str,
        seek_interval_bytes: u64,
    ) -> Result<Option<Arc<Segment>>> {
        let mut secrets =
            old.frames().filter(|frame| frame.as_ref().map_or(true, |it| self.erased(it).is_some()));
        if secrets.next().transpose()?.is_none() {
            return Ok(None);
        }
        let mut new = SegmentWriter::create(folder, kind, old.start(), seek_interval_bytes)?;
        for frame in old.frames() {
            let frame = frame?;
            new.push(&self.erased(&frame).unwrap_or(frame))?;
        }
        new.seal(old.end()).map(Some)
    }

    fn unread<'a>(&self, files: &'a Files) -> Option<&'a Arc<Segment>> {
        let is_unread = |segment: &&Arc<Segment>| {
            segment.start() < self.last && !self.clean.contains(&segment.file.number)
        };
        // Start with the newest segments, since a purged value is most likely recent.
        files.log.iter().rev().chain(files.compacted.iter().rev()).find(is_unread)
    }
}

impl Store {
    /// The position of the latest purge that a checkpoint has written, or 0.
    pub fn last_written_purge(&self) -> Result<u64> {
        let memory = self.memory()?;
        let (purges, written) = (memory.machine.purges(), memory.files.head.position);
        Ok(match purges.last() {
            last if last <= written => last,
            _ => purges.iter().map(|(_, position)| position).filter(|it| *it <= written).max().unwrap_or(0),
        })
    }

    /// Reads one segment, and says whether any was left.
    pub(super) fn purge_some(&self, pass: &mut Pass) -> Result<bool> {
        let stepped = self.step_pass(pass);
        if !matches!(stepped, Ok(false)) {
            self.budget().handle_tidied();
        }
        match stepped {
            Err(Error::OutOfSpace) => Ok(false),
            stepped => stepped,
        }
    }

    fn step_pass(&self, pass: &mut Pass) -> Result<bool> {
        let files = self.files()?;
        match pass.unread(&files) {
            Some(open) if !open.is_sealed() => {
                drop(self.write_applied(&mut self.0.committer.lock(), None, true)?)
            }
            Some(segment) => {
                let listed = files.log.iter().chain(&files.compacted).map(|segment| segment.file.number);
                pass.clean = &pass.clean & &listed.collect();
                pass.clean.insert(self.erase_in(segment, pass, &files)?);
            }
            // A pass is finished first, so that frequent purges cannot keep it from the oldest segments.
            None if self.last_written_purge()? != pass.last => *pass = self.begin_pass()?,
            None => return Ok(false),
        }
        Ok(true)
    }

    fn begin_pass(&self) -> Result<Pass> {
        let memory = self.0.memory.write();
        let pass = Pass::up_to(memory.files.head.position, memory.machine.purges());
        // Readers would otherwise go on finding the values among the recent entries.
        let _garbage = memory.recent.write().tail.evict(0, &self.0.limits);
        drop(memory);
        Ok(pass)
    }

    /// Returns the number of the file that has the segment's entries now.
    fn erase_in(&self, old: &Arc<Segment>, pass: &Pass, files: &Files) -> Result<u64> {
        let is_old = |segment: &Arc<Segment>| Arc::ptr_eq(segment, old);
        let kind = if files.log.iter().any(is_old) { kind::LOG } else { kind::COMPACTED };
        let folder = self.0.folder.paid_by(Spender::Maintenance);
        let Some(new) = pass.rewrite(old, &folder, kind, self.0.limits.seek_interval_bytes)? else {
            return Ok(old.file.number);
        };
        let number = new.file.number;
        self.budget().handle_drafted();
        self.edit_files(|files| {
            files
                .log
                .iter_mut()
                .chain(&mut files.compacted)
                .find(|segment| is_old(segment))
                .map(|old| *old = new)
        })?;
        Ok(number)
    }
}
