//! Reading. A reader holds the lock only to look in memory and to take the files of that moment.
//!
//! The store keeps nothing for a reader between calls: a subscriber is a position, and a listing is
//! a position and a key. So neither can hold back trimming, and either can move to another replica.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use quorumline_state::Entry;

use super::Store;
use super::error::{ReadError, Result};
use super::files::{self, Chunk, Frame};
use super::index;
use super::limits::LISTED_KEYS_MAX;

/// A key's latest entry as of `position`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Found {
    pub position: u64,
    pub entry: Option<Entry>,
}

/// Entries as of `position`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    pub position: u64,
    pub entries: Vec<Entry>,
    /// Whether the page was cut short. A listing that says so can still find its next page empty.
    pub more: bool,
    /// In a listing, the last key that the page has dealt with, which may be a deleted one.
    pub last_key: Option<Bytes>,
}

/// Fills a page. Its first entry always fits, so that a reader always gets on.
struct Filling {
    page: Page,
    count_max: usize,
    bytes_left: usize,
}

impl Filling {
    fn new(position: u64, count_max: usize, bytes_max: usize) -> Self {
        Self {
            page: Page { position, entries: Vec::new(), more: false, last_key: None },
            count_max,
            bytes_left: bytes_max,
        }
    }

    fn offer(&mut self, entry: Entry) {
        let bytes = [&entry.key, &entry.value].into_iter().flatten().map(Bytes::len).sum();
        let count = self.page.entries.len();
        self.page.more |= count > 0 && (count >= self.count_max || bytes > self.bytes_left);
        if !self.page.more {
            self.bytes_left = self.bytes_left.saturating_sub(bytes);
            self.page.entries.push(entry);
        }
    }
}

/// Which entries a reader of consecutive positions needs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Density {
    Every,
    /// At least those that were not superseded by the horizon.
    Thinned,
}

impl Store {
    /// The key's latest entry, unless it is absent or deleted.
    pub fn get(&self, key: &[u8]) -> Result<Found, ReadError> {
        self.watch_read(|| self.find(key, None))
    }

    /// The log from `from` on. A subscriber at the end gets an empty page.
    ///
    /// A page passes over a restore's gap, but cannot begin inside one: its reader would hold entries that are gone.
    pub fn read(&self, from: u64, count_max: usize, bytes_max: usize) -> Result<Page, ReadError> {
        self.watch_read(|| {
            let position = self.memory()?.head.position;
            if from > position + 1 {
                return Err(ReadError::Future { position });
            }
            let gap_end = |from: u64| {
                self.with_machine(|machine| machine.histories().end_of_gap(from.saturating_sub(1)))
            };
            if let Some(first) = gap_end(from)? {
                return Err(ReadError::Trimmed { first });
            }
            let (mut filling, mut next) = (Filling::new(position, count_max, bytes_max), from);
            while next <= position && !filling.page.more {
                // A page that has passed only over a gap would bring its reader no further.
                let is_empty = filling.page.entries.is_empty();
                match self.chunk(next, Density::Every) {
                    Ok(chunk) => {
                        let frames = chunk.frames.iter().take_while(|frame| frame.position() <= position);
                        frames.for_each(|frame| filling.offer(frame.entry()));
                        next = chunk.end;
                    }
                    Err(ReadError::Trimmed { first }) if is_empty => {
                        let first = self.oldest_from(first)?;
                        return Err(ReadError::Trimmed { first: gap_end(first)?.unwrap_or(first) });
                    }
                    Err(error) if is_empty || matches!(error, ReadError::Failed(_)) => return Err(error),
                    Err(_) => filling.page.more = true,
                }
            }
            Ok(self.join_unmarked(filling.page)?)
        })
    }

    /// The keys with this prefix that follow `after`, in order, as of position `at` or else as of now.
    ///
    /// For the next page, pass the `position` and `last_key` of this one. Among deleted keys a page can be empty, and yet
    /// not the last. A position stays readable
    /// while it is in use, until the log is trimmed past it or the index has grown too much. All the pages at one position, and then
    /// the log from the next, are a snapshot and its tail.
    pub fn list(
        &self,
        prefix: &[u8],
        after: Option<&[u8]>,
        at: Option<u64>,
        count_max: usize,
        bytes_max: usize,
    ) -> Result<Page, ReadError> {
        self.list_while(prefix, after, at, count_max, bytes_max, || true)
    }

    /// As [`Self::list`], but the page ends after any key at which `has_time` is false. Each key may cost a read of the disk.
    pub fn list_while(
        &self,
        prefix: &[u8],
        after: Option<&[u8]>,
        at: Option<u64>,
        count_max: usize,
        bytes_max: usize,
        has_time: impl Fn() -> bool,
    ) -> Result<Page, ReadError> {
        self.watch_read(|| {
            let at = self.memory()?.readable(at)?;
            self.0.oldest_listed.fetch_min(at, Relaxed);
            let mut filling = Filling::new(at, count_max, bytes_max);
            let mut from = after.map(successor).unwrap_or_default().max(prefix.to_vec());
            let mut looked_at = 0;
            while !filling.page.more
                && let Some(key) = self.first_key(&from, at)?.filter(|key| key.starts_with(prefix))
            {
                if let Some(entry) = self.find(&key, Some(at))?.entry {
                    filling.offer(entry);
                }
                if !filling.page.more {
                    (from, looked_at) = (successor(&key), looked_at + 1);
                    filling.page.last_key = Some(key);
                    filling.page.more = looked_at >= LISTED_KEYS_MAX || !has_time();
                }
            }
            Ok(filling.page)
        })
    }

    fn find(&self, key: &[u8], at: Option<u64>) -> Result<Found, ReadError> {
        let memory = self.memory()?;
        let position = memory.readable(at)?;
        let recent = memory.recent.version(key, position);
        if let Some(frame) = recent.and_then(|version| memory.recent.frame(version.position)) {
            return Ok(Found { position, entry: (!frame.is_delete()).then(|| frame.entry()) });
        }
        let files = Arc::clone(&memory.files);
        drop(memory);
        let version = match recent {
            None => index::version_in(&files.runs, &self.0.cache, key, position)?,
            found => found,
        };
        let frame = version.filter(|version| !version.is_delete).map(|version| files.frame(version.position));
        Ok(Found { position, entry: frame.transpose()?.map(|frame| frame.entry()) })
    }

    /// The least key at or after `from` that may exist at position `at`.
    fn first_key(&self, from: &[u8], at: u64) -> Result<Option<Bytes>, ReadError> {
        let memory = self.memory()?;
        memory.readable(Some(at))?;
        let (recent, files) = (memory.recent.first_key(from), Arc::clone(&memory.files));
        drop(memory);
        Ok(index::first_key_in(&files.runs, &self.0.cache, from)?.into_iter().chain(recent).min())
    }

    /// Some entries from `position` on. The chunk always ends after `position`.
    pub(super) fn chunk(&self, position: u64, density: Density) -> Result<Chunk, ReadError> {
        let memory = self.memory()?;
        let files = Arc::clone(&memory.files);
        if position > memory.head.position {
            return Err(ReadError::Future { position: memory.head.position });
        }
        if position == 0 || density == Density::Every && files.is_trimmed(position) {
            return Err(ReadError::Trimmed { first: files.bounds.first });
        }
        if let Some(chunk) = memory.recent.chunk(position, memory.head.position) {
            return Ok(chunk);
        }
        drop(memory);
        let segment = match density {
            Density::Every => files::covering(&files.log, position).ok_or(ReadError::NotBackfilled)?,
            Density::Thinned => files.segment(position)?,
        };
        Ok(segment.chunk(position)?)
    }

    /// Whether an entry at or before `at` is then its key's latest. If the horizon has passed `at`,
    /// one that is superseded by the horizon may get either answer.
    pub(super) fn is_latest(&self, frame: &Frame, at: u64) -> Result<bool> {
        let Some(key) = frame.key() else { return Ok(false) };
        Ok(frame.is_named_by(self.latest_position(key, at)?))
    }

    /// Where the index says that a key's latest entry is.
    pub(super) fn latest_position(&self, key: &[u8], at: u64) -> Result<Option<u64>> {
        let memory = self.memory()?;
        if let Some(version) = memory.recent.version(key, at) {
            return Ok(Some(version.position));
        }
        let files = Arc::clone(&memory.files);
        drop(memory);
        Ok(index::version_in(&files.runs, &self.0.cache, key, at)?.map(|version| version.position))
    }
}

impl super::memory::Memory {
    /// The position to read the keys at.
    fn readable(&self, at: Option<u64>) -> Result<u64, ReadError> {
        match at.unwrap_or(self.head.position) {
            at if at > self.head.position => Err(ReadError::Future { position: self.head.position }),
            at if at < self.files.bounds.horizon => Err(ReadError::Expired),
            at => Ok(at),
        }
    }
}

/// The least key after this one.
fn successor(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}
