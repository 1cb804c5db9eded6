//! The part of memory that reads of the log and the keys need. It has a lock of its own, so that they never wait for a slot.
//!
//! Applying takes that lock for one entry at a time, and never while it reads a file. So a reader may find the first entries of a
//! slot here. It ignores them: every version has a position, and the reader looks only as far as [`Recent::position`], which moves
//! once the slot is whole.

use std::sync::Arc;

use parking_lot::Mutex;

use super::error::{ReadError, Result};
use super::files::Files;
use super::index::{self, Hollows, Key, LatestVersions, Memtable, Version};
use super::key_range::Keys;
use super::limits::HOLLOW_AGE_MAX;
use super::tail::Tail;

pub(super) struct Recent {
    /// The head's, as of the last whole slot.
    pub position: u64,
    /// They have all that the tail and the memtables lack.
    pub files: Arc<Files>,
    pub tail: Tail,
    /// The position of the last entry, even within a slot.
    pub pushed: u64,
    /// Readers add to it too, and they share the lock around all this.
    pub hollows: Mutex<Hollows>,
    pub latest: LatestVersions,
    pub memtable: Memtable,
    /// The previous memtable, while a checkpoint writes it.
    pub frozen: Option<Arc<Memtable>>,
}

impl Recent {
    pub fn new(files: Arc<Files>, memtable: Memtable) -> Self {
        let (position, latest) = (files.head.position, LatestVersions::default());
        Self {
            position,
            files,
            tail: Tail::new(position + 1),
            pushed: position,
            hollows: Mutex::default(),
            latest,
            memtable,
            frozen: None,
        }
    }

    /// The position to read these keys at.
    pub fn readable(&self, keys: Keys, at: Option<u64>) -> Result<u64, ReadError> {
        match at.unwrap_or(self.position) {
            at if at > self.position => Err(ReadError::Future { position: self.position }),
            at if at >= self.files.bounds.compaction_point || self.files.retention.can_read(keys, at) => {
                Ok(at)
            }
            _ => Err(ReadError::Expired),
        }
    }

    /// A reader has found no key in this range as of `at`. That is of use only if all that was written since is still here.
    pub fn note_hollow(&self, (start, end): (Key, Key), at: u64) {
        if self.pushed.saturating_sub(at) > HOLLOW_AGE_MAX {
            return;
        }
        let (mut put, mut next) = (Vec::new(), at + 1);
        while next <= self.pushed {
            let Some(chunk) = self.tail.chunk(next, self.pushed).filter(|it| it.end > next) else { return };
            let keys = chunk.frames.iter().filter(|frame| !frame.is_delete()).filter_map(|frame| frame.key());
            put.extend(keys.filter(|key| (&start[..]..&end[..]).contains(key)).map(Key::from_slice));
            next = chunk.end;
        }
        let hollows = &mut *self.hollows.lock();
        hollows.add(start, end, at);
        put.iter().for_each(|key| hollows.fill(key));
    }

    /// The most that the memtables' runs will take on disk.
    pub fn index_cost(&self) -> u64 {
        self.memtables().map(Memtable::cost).sum()
    }

    /// Newest first.
    pub fn memtables(&self) -> impl Iterator<Item = &Memtable> {
        [&self.memtable].into_iter().chain(self.frozen.as_deref())
    }

    pub fn version(&self, key: &[u8], at: u64) -> Option<Version> {
        self.memtables().find_map(|memtable| memtable.version(key, at))
    }

    /// Like [`Self::version`], but it may know one that only a run has.
    pub fn cached_version(&self, key: &[u8], at: u64) -> Option<Version> {
        let latest = self.latest.get(key, index::hash(key));
        // A delete's entry may have been trimmed, and the runs then forget it.
        latest.filter(|it| !it.is_delete && it.position() <= at).or_else(|| self.version(key, at))
    }

    /// See [`Memtable::around`].
    pub fn around(&self, key: &[u8], at: u64) -> (Option<Version>, Option<u64>) {
        self.memtables().map(|memtable| memtable.around(key, at)).fold((None, None), |newer, older| {
            match newer {
                (None, next) => (older.0, older.1.or(next)),
                found => found,
            }
        })
    }
}
