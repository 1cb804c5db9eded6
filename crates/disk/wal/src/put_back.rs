//! Putting back the segments that another program has deleted or replaced, as `rsync` does.
//!
//! An open file outlives its name, so the log would go on working, and only the next start would miss its records. So each
//! name is compared with its open file, and gets a copy of that file if they differ.

use std::io;

use super::Wal;
use super::segment::{self, Segment};

impl Wal {
    /// Call it after each group. Returns whether the newest segment has its name.
    ///
    /// It also checks one older segment, in turn, so that a busy log checks them all.
    pub(super) fn put_back_newest(&mut self) -> io::Result<bool> {
        self.checked = (self.checked + 1) % self.starts.len().max(1);
        let older = self.starts.get(self.checked).filter(|_| self.checked + 1 < self.starts.len());
        if !self.starts.back().into_iter().chain(older).any(|start| self.is_lost(*start)) {
            return Ok(true);
        }
        self.put_back_all()?;
        Ok(self.starts.back().is_none_or(|start| !self.is_lost(*start)))
    }

    /// Without space for a copy, or without the folder, it leaves the rest to a later call.
    pub(super) fn put_back_all(&mut self) -> io::Result<()> {
        if self.failed || self.unsettled.is_some() {
            return Ok(());
        }
        for start in Vec::from_iter(self.starts.iter().rev().copied().filter(|start| self.is_lost(*start))) {
            if !self.put_back(start).inspect_err(|_| self.failed = true)? {
                break;
            }
        }
        Ok(())
    }

    pub(super) fn is_lost(&self, start: u64) -> bool {
        self.disk.has_lost(&segment::name(start), &*self.files[&start])
    }

    fn put_back(&mut self, start: u64) -> io::Result<bool> {
        let lost = &self.files[&start];
        let copied = match segment::put_back(&*self.disk, start, &**lost) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
            copied => self.budget.unless_full(&self.disk, lost.size()? as usize, copied)?,
        };
        let Some(copy) = copied else { return Segment::remove_draft(&*self.disk).map(|()| false) };
        tracing::error!(
            file = segment::name(start),
            "another program has deleted or replaced a file of the write-ahead log, so it was put back"
        );
        if let Some(newest) = self.newest.as_mut().filter(|_| self.starts.back() == Some(&start)) {
            newest.move_to(copy.clone());
        }
        self.files.insert(start, copy);
        Ok(true)
    }
}
