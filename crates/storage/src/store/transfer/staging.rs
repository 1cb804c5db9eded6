//! The entries that a catch-up has received: thinned segments and runs that no manifest names yet.
//!
//! The store goes on answering from its old state, and would reopen at it, until one commit adds these
//! files to it, or puts them in its place.

use std::sync::Arc;

use super::fetch::Piece;
use crate::store::error::Result;
use crate::store::files::{Bounds, Files, Segment, SegmentWriter, kind};
use crate::store::index::{Memtable, Run};
use crate::store::rows::RowTable;
use crate::store::{Head, Store};

pub(super) struct Staging {
    /// 1 if this replaces the store's entries, or else the position that follows them.
    pub start: u64,
    pub end: u64,
    /// The highest of the sources' bounds: together they may have left out whatever any one may have.
    pub bounds: Bounds,
    segments: Vec<Arc<Segment>>,
    unsealed: Option<SegmentWriter>,
    runs: Vec<Run>,
    memtable: Memtable,
}

impl Staging {
    pub fn new(start: u64) -> Self {
        let (segments, runs, memtable) = Default::default();
        Self { start, end: start, bounds: Bounds::NONE, segments, unsealed: None, runs, memtable }
    }

    pub fn push(&mut self, store: &Store, piece: &Piece) -> Result<()> {
        assert_eq!(piece.positions.start, self.end, "pieces come in order");
        let (folder, limits) = (&store.0.folder, &store.0.limits);
        let mut segment = match self.unsealed.take() {
            Some(segment) => segment,
            None => SegmentWriter::create(folder, kind::THINNED, self.end, limits.mark_bytes)?,
        };
        for frame in &piece.frames {
            segment.push(frame)?;
            self.memtable.insert(frame);
        }
        self.end = piece.positions.end;
        let deletes_from = piece.bounds.deletes_from.min(self.end);
        self.bounds.raise(Bounds { deletes_from, ..piece.bounds });
        if segment.entry_bytes() < limits.thinned_bytes {
            self.unsealed = Some(segment);
        } else {
            self.segments.push(segment.seal(self.end)?);
        }
        if self.memtable.bytes() >= limits.memtable_bytes {
            self.runs.extend(std::mem::take(&mut self.memtable).write(folder, limits)?);
        }
        Ok(())
    }

    /// Moves the store from `base` to `head`. Does nothing if it no longer stands at `base`.
    pub fn install(mut self, store: &Store, base: &Head, head: Head, rows: RowTable) -> Result<()> {
        assert!(self.end == head.position + 1 && self.bounds.horizon <= head.position);
        let folder = &store.0.folder;
        self.segments.extend(self.unsealed.map(|segment| segment.seal(self.end)).transpose()?);
        self.runs.extend(self.memtable.write(folder, &store.0.limits)?);
        let rows_file = rows.rewrite().write(folder)?;

        let committer = &mut *store.0.committer.lock();
        if store.memory()?.head != *base {
            return Ok(());
        }
        let mut files = if self.start == 1 {
            Files::empty(head, rows_file)
        } else {
            Files { head, rows: rows_file, ..Files::clone(&*store.write_applied(committer, 0, true)?) }
        };
        files.thinned.extend(self.segments);
        files.runs.extend(self.runs);
        // Our own log is worth keeping only if peers can still fill the gap after it.
        let first = if self.bounds.first > self.start { self.bounds.first } else { 1 };
        files.bounds.raise(Bounds { first, horizon: files.head.position, ..self.bounds });
        store.replace(committer, files, rows, |old| assert_eq!(old.head, *base, "applied during a catch-up"))
    }
}
