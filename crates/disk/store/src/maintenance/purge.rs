//! Erasing the values of [purged](quorumline_state::Purges) keys from the segments and the rows.
//!
//! The index forgets old versions before the log does, so it cannot say where they are. A *pass* therefore reads every segment
//! that begins before the last purge, and rewrites those that have such a value. It goes on to read each such segment that
//! appears later, whether trimming, a catch-up or a backfill made it. Nothing of this is saved, so a start begins a new pass.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorumline_budget::Spender;
use quorumline_state::{Change, Machine, ObjectPart, key_with_value_in};

use crate::Store;
use crate::blocks::{Folder, Frame, Segment, SegmentWriter, kind};
use crate::error::{Error, Result};
use crate::files::Files;
use crate::purge_pass::{Pass, Positions};

/// How long an export waits for a job of maintenance before it tells its caller that it is still at work.
const EXPORT_PATIENCE: Duration = Duration::from_millis(200);

fn each_of(purges: &Positions) -> impl Iterator<Item = (&Bytes, &u64)> {
    purges.iter().flat_map(|(key, all)| all.iter().map(move |position| (key, position)))
}

impl Pass {
    /// Whether this row holds a value of a purged key. Rows do not say when a value was sent, so a later one counts too.
    pub fn is_in_row(&self, change: &Change) -> bool {
        key_with_value_in(change).is_some_and(|key| self.purges.contains_key(&key))
    }

    /// An erased entry names the first purge after it, so that it is the same in every store, whenever that did the work.
    pub fn erased(&self, frame: &Frame) -> Option<Frame> {
        let (key, position) = (frame.key()?, frame.position());
        let latest = self.latest_of(key).filter(|latest| position < *latest && !frame.is_delete())?;
        let object = ObjectPart::of(key).map(|part| part.object).filter(|it| self.objects.contains_key(*it));
        let earlier = object.into_iter().chain([key]).filter_map(|key| self.earlier.get(key));
        let first = earlier.filter_map(|all| all.range(position..).next().copied()).fold(latest, u64::min);
        (!(1..=first).contains(&frame.purged_by())).then(|| frame.erased_by(first))
    }

    /// Of this key, or of the object that it is a part of.
    fn latest_of(&self, key: &[u8]) -> Option<u64> {
        let of_object = ObjectPart::of(key).and_then(|part| self.objects.get(part.object));
        self.purges.get(key).max(of_object).copied()
    }

    /// The segment's purges that are not their keys' latest, and whether it has any put that a purge covers.
    fn survey(&self, segment: &Arc<Segment>) -> Result<(Positions, bool)> {
        let (mut earlier, mut has_puts) = (Positions::new(), false);
        for frame in segment.frames() {
            let frame = frame?;
            let is_covered = |key: &&[u8]| self.latest_of(key) > Some(frame.position());
            let Some(key) = frame.key().filter(is_covered) else { continue };
            has_puts |= !frame.is_delete();
            if frame.purged_by() == frame.position() {
                earlier.entry(Bytes::copy_from_slice(key)).or_default().insert(frame.position());
            }
        }
        Ok((earlier, has_puts))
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
        Ok(self.memory()?.written_purges.last)
    }

    /// Carries out the purges that are written by now, and returns files that hold none of their values. It shares the work
    /// with maintenance, and calls `on_step` between the steps.
    pub(crate) fn files_after_purges(
        &self,
        mut on_step: impl FnMut() -> io::Result<()>,
    ) -> Result<Arc<Files>> {
        let mut pass = self.memory()?.written_purges.clone();
        while pass.last > 0 {
            if let Some(mut maintainer) = self.0.maintainer.try_lock_for(EXPORT_PATIENCE) {
                let (shared, files) = (&mut maintainer.purging, self.files()?);
                if shared.last >= pass.last {
                    pass.clean.extend(&shared.clean);
                    pass.add_earlier(each_of(&shared.earlier));
                    pass.has_done_rows |= shared.has_done_rows && shared.awaits_claims_before.is_none();
                }
                let stepped = self.watch(|| self.step_pass(&mut pass, &files));
                if matches!(stepped, Ok(false)) {
                    return Ok(files);
                }
                self.budget().handle_tidied();
                stepped?;
                if shared.last == pass.last {
                    shared.clone_from(&pass);
                }
            }
            on_step()?;
        }
        self.files()
    }

    /// Reads one file, and says whether any was left.
    pub(super) fn purge_some(&self, pass: &mut Pass) -> Result<bool> {
        let mut stepped = self.step_pass(pass, &*self.files()?);
        // A pass is finished first, so that frequent purges cannot keep it from the oldest segments.
        let last = self.last_written_purge()?;
        if matches!(stepped, Ok(false)) && last != pass.last && self.0.listings.lock().may_begin_purges(last)
        {
            (*pass, stepped) = (self.begin_pass(), Ok(true));
        }
        if !matches!(stepped, Ok(false)) {
            self.budget().handle_tidied();
        }
        match stepped {
            Err(Error::OutOfSpace) => Ok(false),
            stepped => stepped,
        }
    }

    fn step_pass(&self, pass: &mut Pass, files: &Files) -> Result<bool> {
        match pass.unread(files) {
            Some(open) if !open.is_sealed() => {
                drop(self.write_applied(&mut self.0.committer.lock(), None, true)?)
            }
            Some(segment) => {
                let listed = files.log.iter().chain(&files.compacted).map(|segment| segment.file.number);
                pass.clean = &pass.clean & &listed.collect();
                let (earlier, has_puts) = pass.survey(segment)?;
                let mut within = pass.clone();
                within.add_earlier(each_of(&earlier));
                let number =
                    if has_puts { self.erase_in(segment, &within, files)? } else { segment.file.number };
                // After a backfill, the older entries that have been erased may name too late a purge.
                if pass.add_earlier(earlier.iter().filter_map(|(key, all)| Some((key, all.first()?)))) {
                    let older =
                        files.log.iter().chain(&files.compacted).filter(|it| it.start() < segment.start());
                    older.for_each(|older| _ = pass.clean.remove(&older.file.number));
                }
                pass.clean.insert(number);
            }
            None if pass.last > 0 && !pass.has_done_rows => {
                let later = self.with_machine(Machine::renewal_cursor)?;
                let awaited = self.has_claim_before(pass, later)?.then_some(later);
                self.erase_in_rows(pass, files)?;
                (pass.has_done_rows, pass.awaits_claims_before) = (true, awaited);
            }
            None if pass.awaits_claims_before.map(|it| self.has_claim_before(pass, it)).transpose()?
                == Some(false) =>
            {
                self.erase_in_rows(pass, files)?;
                pass.awaits_claims_before = None;
            }
            None => return Ok(false),
        }
        Ok(true)
    }

    fn has_claim_before(&self, pass: &Pass, ticket: u64) -> Result<bool> {
        self.with_machine(|machine| {
            let mut oldest = pass.purges.keys().filter_map(|key| machine.oldest_claim_with_value(key));
            machine.waiters().0 > 0 && oldest.any(|oldest| oldest < ticket)
        })
    }

    /// The file is a sequence of changes, so it still has the rows that have been replaced or deleted.
    fn erase_in_rows(&self, pass: &Pass, files: &Files) -> Result<()> {
        if files.rows.has_any(|change| pass.is_in_row(change))? {
            let committer = &mut *self.0.committer.lock();
            committer.wants_fresh_rows = true;
            self.write_applied(committer, None, false)?;
        }
        Ok(())
    }

    fn begin_pass(&self) -> Pass {
        let memory = self.0.memory.write();
        let pass = memory.written_purges.clone();
        // Readers would otherwise go on finding the values among the recent entries.
        let _garbage = memory.recent.write().tail.evict(0, &self.0.limits);
        drop(memory);
        pass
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
