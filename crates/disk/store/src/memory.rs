//! The store as it stands in memory: the files, and all that has been applied since they were written.
//!
//! Applying only ever changes this. Even an unsynced write can block behind another thread's sync of
//! the same file, so all writing is left to the checkpoint.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use quorumline_state::{Answer, Entry, Latest, Ledger, Machine, Payer, View};

use super::blocks::{Chunk, Frame};
use super::cost::{CONDITION_ROW_BYTES, REQUEST_ROW_BYTES, cost_of_entry, index_cost, log_cost};
use super::error::{Error, Result};
use super::file_sizes::FileSizes;
use super::files::Files;
use super::head::Head;
use super::index::{self, Deleted, Excerpt, Hollows, Key, LatestVersions, Memtable, NodeCache, Version};
use super::key_range::Keys;
use super::limits::{ENTRY_OVERHEAD_BYTES, EXCERPT_KEYS_MAX, HOLLOW_KEYS_MIN, Limits};
use super::liveness::Liveness;
use super::lookups::Lookups;

/// How many entries a reader takes from the tail at once, while apply waits.
const CHUNK_ENTRIES: usize = 64;

pub(super) struct Memory {
    pub head: Head,
    pub machine: Machine,
    pub recent: Recent,
    pub files: Arc<Files>,
    pub file_sizes: FileSizes,
    /// The part of the streams' limits that they did not use at the last commit. Quotas count it, but it takes no space.
    pub unused_stream_bytes: u64,
    /// Nobody takes another lock while holding this one.
    pub liveness: Arc<Mutex<Liveness>>,
    /// Set for good by the first error: a slot may be half applied, or a sync's data lost.
    pub failure: Option<Error>,
    /// A mirror's latest head positions, each with the log's revision there. A mirror of some prefixes cannot derive
    /// that from its entries.
    pub copied_heads: VecDeque<(u64, u64)>,
    /// The position and the revision of the files that this began with.
    pub began_at: (u64, u64),
    pub mirror: MirrorFacts,
}

/// How a mirror's entries differ from a replica's. A replica has the default.
#[derive(Clone, Copy, Default)]
pub(super) struct MirrorFacts {
    /// It has only some prefixes.
    pub leaves_out_keys: bool,
    /// The latest purge for which an entry has arrived already erased. A mirror that lags has yet to reach that purge.
    pub erased_by: u64,
    /// The same may have happened before the store was opened.
    pub may_lag_earlier_purges: bool,
}

impl MirrorFacts {
    pub fn note_erased(&mut self, entries: &[Entry]) {
        self.erased_by = entries.iter().map(Entry::purged_by).fold(self.erased_by, u64::max);
    }
}

impl Memory {
    pub fn new(files: Arc<Files>, machine: Machine, memtable: Memtable) -> Self {
        assert_eq!(machine.position(), files.head.position, "the rows and the log were saved together");
        let recent = Recent { memtable, tail_start: files.head.position + 1, ..Recent::default() };
        Self {
            head: files.head.clone(),
            unused_stream_bytes: machine.streams().unused_bytes(),
            began_at: (machine.position(), machine.revisions().current),
            machine,
            recent,
            file_sizes: FileSizes::of(&files),
            liveness: Arc::new(Mutex::new(Liveness::new(files.head.position))),
            files,
            failure: None,
            copied_heads: VecDeque::new(),
            mirror: MirrorFacts::default(),
        }
    }

    pub fn revision_at(&self, position: u64) -> Option<u64> {
        if position == self.machine.position() {
            return Some(self.machine.revisions().current);
        }
        let index = self.copied_heads.binary_search_by_key(&position, |(position, _)| *position).ok()?;
        Some(self.copied_heads[index].1)
    }

    pub fn check(&self) -> Result<()> {
        self.failure.clone().map_or(Ok(()), Err)
    }
}

#[derive(Default)]
pub(super) struct Recent {
    /// The entries from `tail_start` up to the head: all that are unwritten, and a few before them.
    tail: VecDeque<Frame>,
    tail_start: u64,
    tail_bytes: u64,
    pub unwritten_bytes: u64,
    /// What a checkpoint will write to the log and the tables for all that is unwritten.
    pub unwritten_cost: u64,
    /// See [`super::Store::spent_bytes`].
    pub spent_bytes: u64,
    /// The last position of each unwritten request that has [superseded](super::retention::Superseded) anything, and how much.
    pub superseding: Vec<(u64, u64)>,
    /// The same amount for a request that has not ended.
    superseded_bytes: u64,
    /// The positions of those puts.
    pub superseded: Vec<u64>,
    latest: LatestVersions,
    hollows: Hollows,
    pub memtable: Memtable,
    /// The previous memtable, while a checkpoint writes it.
    pub frozen: Option<Arc<Memtable>>,
    /// An empty memtable, ready to be the next.
    pub spare: Memtable,
}

pub(super) fn weight(frame: &Frame) -> u64 {
    frame.size() + ENTRY_OVERHEAD_BYTES
}

impl Recent {
    /// The index in the tail of the first entry at or after `position`. Only a mirror has gaps, and needs the search.
    fn index_of(&self, position: u64) -> Option<usize> {
        let guess = position.checked_sub(self.tail_start)? as usize;
        Some(match self.tail.get(guess) {
            Some(frame) if frame.position() == position => guess,
            _ => self.tail.partition_point(|frame| frame.position() < position),
        })
    }

    /// `previous` is the latest version of its key until now.
    fn push(&mut self, entry: &Entry, frame: Frame, previous: Option<Version>) {
        let item_bytes = entry.key.as_ref().map_or(0, |key| index_cost(key.len()));
        let replaced = previous.filter(|previous| !previous.is_delete);
        self.superseded.extend(replaced.map(|replaced| replaced.position()));
        self.superseded_bytes += replaced.map_or(0, |replaced| u64::from(replaced.bytes) + item_bytes);
        self.superseded_bytes += if frame.is_delete() { frame.size() + item_bytes } else { 0 };
        if !entry.continued && self.superseded_bytes > 0 {
            self.superseding.push((entry.position, std::mem::take(&mut self.superseded_bytes)));
        }
        self.tail_bytes += weight(&frame);
        self.unwritten_bytes += weight(&frame);
        self.tail.push_back(frame);
        self.unwritten_cost += log_cost(entry);
        self.spent_bytes += cost_of_entry(entry);
    }

    pub fn spend(&mut self, bytes: u64) {
        self.unwritten_cost += bytes;
        self.spent_bytes += bytes;
    }

    /// The most that the memtables' runs will take on disk.
    pub fn index_cost(&self) -> u64 {
        self.memtables().map(Memtable::cost).sum()
    }

    pub fn frame(&self, position: u64) -> Option<&Frame> {
        self.tail.get(self.index_of(position)?).filter(|frame| frame.position() == position)
    }

    pub fn frames_from(&self, position: u64) -> impl Iterator<Item = Frame> {
        self.tail.range(self.index_of(position).unwrap_or(self.tail.len())..).cloned()
    }

    pub fn chunk(&self, position: u64, head: u64) -> Option<Chunk> {
        let mut rest = self.tail.range(self.index_of(position)?..);
        let frames = rest.by_ref().take(CHUNK_ENTRIES).cloned().collect();
        Some(Chunk { frames, end: rest.next().map_or(head + 1, Frame::position) })
    }

    /// Newest first.
    pub fn memtables(&self) -> impl Iterator<Item = &Memtable> {
        [&self.memtable].into_iter().chain(self.frozen.as_deref())
    }

    pub fn version(&self, key: &[u8], at: u64) -> Option<Version> {
        self.memtables().find_map(|memtable| memtable.version(key, at))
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

    /// What the unwritten entries, which begin at `position`, will take in a segment.
    pub fn unwritten_frame_bytes(&self, position: u64) -> u64 {
        let count = self.tail.len() - self.index_of(position).unwrap_or(self.tail.len());
        self.unwritten_bytes - ENTRY_OVERHEAD_BYTES * count as u64
    }

    /// Takes up to `count_max` of the oldest written entries out, while they exceed `tail_bytes`. They are to be freed unlocked.
    pub fn evict(&mut self, tail_bytes: u64, count_max: usize) -> Vec<Frame> {
        let mut leaving = Vec::new();
        while self.tail_bytes > tail_bytes + self.unwritten_bytes && leaving.len() < count_max {
            let frame = self.tail.pop_front().expect("the tail has weight");
            self.tail_bytes -= weight(&frame);
            self.tail_start = frame.position() + 1;
            leaving.push(frame);
        }
        leaving
    }
}

/// The store as the machine sees it.
pub(super) struct Appender<'a> {
    recent: &'a mut Recent,
    files: &'a Files,
    cache: &'a NodeCache,
    lookups: &'a Lookups,
    latest_bytes: usize,
    /// The last key that was found to have no version, which as a rule is the next to be written.
    absent: Key,
}

impl<'a> Appender<'a> {
    pub fn new(
        recent: &'a mut Recent,
        files: &'a Files,
        cache: &'a NodeCache,
        lookups: &'a Lookups,
        limits: &Limits,
    ) -> Self {
        Self { recent, files, cache, lookups, latest_bytes: limits.latest_bytes(), absent: Key::new() }
    }

    fn version(&mut self, key: &[u8]) -> Result<Option<Version>> {
        if self.absent[..] == *key {
            return Ok(None);
        }
        if let Some(known) = self.recent.latest.get(key) {
            return Ok(Some(known));
        }
        let version = match self.recent.version(key, u64::MAX) {
            None => self.lookups.watch(|| index::version_in(&self.files.runs, self.cache, key, u64::MAX))?,
            found => found,
        };
        match version {
            Some(version) => self.recent.latest.set(key, version, self.latest_bytes),
            None => self.absent = Key::from_slice(key),
        }
        Ok(version)
    }

    pub fn push(&mut self, entry: &Entry, payer: Option<Payer>) -> Result<()> {
        let (frame, mut previous) = (Frame::after(self.recent.tail.back(), entry, payer), None);
        if let Some(key) = &entry.key {
            let version = Version::of(&frame);
            previous = self.version(key)?;
            match previous {
                Some(_) => self.recent.latest.set(key, version, self.latest_bytes),
                None => self.absent.clear(),
            }
            if !version.is_delete && previous.is_none_or(|previous| previous.is_delete) {
                self.recent.hollows.fill(key);
            }
            self.recent.memtable.insert_version(key, version);
        }
        self.recent.push(entry, frame, previous);
        Ok(())
    }
}

impl View for Appender<'_> {
    type Error = Error;

    fn latest(&mut self, key: &[u8]) -> Result<Option<Latest>> {
        Ok(self.version(key)?.and_then(Version::live))
    }

    fn value(&mut self, _: &[u8], latest: &Latest) -> Result<Bytes> {
        let frame = match self.recent.frame(latest.position) {
            Some(frame) => frame.clone(),
            None => self.lookups.watch(|| self.files.frame(latest.position))?,
        };
        // Transfers ensure that no store has an erased value before it has applied the purge. Continuing here would
        // fork the log.
        if frame.purged_by() != 0 {
            return Err(Error::damaged("manifest", "a key's latest value has been erased"));
        }
        Ok(frame.entry().value.unwrap_or_default())
    }

    fn range(&mut self, start: &[u8], end: Option<&[u8]>, count: usize) -> Result<Vec<(Bytes, Latest)>> {
        let (mut found, mut next) = (Vec::new(), Some(Key::from_slice(start)));
        let mut deleted = Deleted::default();
        while let Some(start) =
            next.filter(|next| found.len() < count && end.is_none_or(|end| next[..] < *end))
        {
            let wanted =
                (count - found.len()).max(deleted.count).clamp(2 * HOLLOW_KEYS_MIN, EXCERPT_KEYS_MAX);
            let (keys, mut jump) = (Keys { start: &start, end }, None);
            let excerpt = Excerpt::take(self.recent.memtables(), keys, u64::MAX, wanted, usize::MAX);
            let hollows = &mut self.recent.hollows;
            let visit = |key: &[u8], version: Option<Version>| {
                match version.and_then(Version::live) {
                    Some(latest) => {
                        deleted.end(hollows);
                        found.push((Bytes::copy_from_slice(key), latest));
                    }
                    None => jump = deleted.pass(key, hollows),
                }
                found.len() < count && jump.is_none()
            };
            self.lookups.watch(|| excerpt.scan(&self.files.runs, self.cache, keys, visit))?;
            next = jump.or(excerpt.rest);
        }
        deleted.end(&mut self.recent.hollows);
        Ok(found)
    }
}

impl Ledger for Appender<'_> {
    fn append(&mut self, entry: Entry, payer: Option<Payer>) -> Result<()> {
        self.push(&entry, payer)
    }

    fn prefetch(&self, keys: &[&[u8]]) {
        if keys.len() > 1 {
            index::prefetch(&self.recent.latest, &self.files.runs, keys);
        }
    }
}

pub(super) fn row_cost(answer: &Answer) -> u64 {
    REQUEST_ROW_BYTES + CONDITION_ROW_BYTES * answer.outcome.words() as u64
}
