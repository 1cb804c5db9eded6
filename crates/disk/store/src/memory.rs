//! The store as it stands in memory: the files, and all that has been applied since they were written.
//!
//! Applying only ever changes this. Even an unsynced write can block behind another thread's sync of
//! the same file, so all writing is left to the checkpoint.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use quorumline_state::{Answer, Entry, Latest, Ledger, Machine, Payer, Text, View};

use super::blocks::Mark;
use super::cost::{CONDITION_ROW_BYTES, REQUEST_ROW_BYTES, cost_of_entry, index_cost, log_cost};
use super::error::{Error, Result};
use super::file_sizes::FileSizes;
use super::files::Files;
use super::head::Head;
use super::index::{self, Deleted, Excerpt, Key, Memtable, NodeCache, Version};
use super::key_range::Keys;
use super::limits::{EXCERPT_KEYS_MAX, HOLLOW_KEYS_MIN, Limits};
use super::liveness::Liveness;
use super::look_ahead::LookAhead;
use super::lookups::Lookups;
use super::purge_pass::Pass;
use super::recent::Recent;

pub(super) struct Memory {
    pub head: Head,
    pub machine: Machine,
    pub recent: Arc<RwLock<Recent>>,
    pub pending: Pending,
    pub files: Arc<Files>,
    pub file_sizes: FileSizes,
    /// A new pass for the purges as of the files. The machine has only each key's latest, which may not be written yet.
    pub written_purges: Pass,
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
        Self {
            head: files.head.clone(),
            unused_stream_bytes: machine.streams().unused_bytes(),
            began_at: (machine.position(), machine.revisions().current),
            written_purges: Pass::of(machine.purges()),
            machine,
            recent: Arc::new(Recent::new(files.clone(), memtable).into()),
            pending: Pending::default(),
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

/// What applying keeps for itself and for the next checkpoint. No reader needs it.
#[derive(Default)]
pub(super) struct Pending {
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
    /// An empty memtable, ready to be the next.
    pub spare: Memtable,
}

impl Pending {
    /// `previous` is the latest version of its key until now.
    fn count(&mut self, entry: &Entry<impl Text>, mark: Mark, previous: Option<Version>) {
        let item_bytes = entry.key.as_ref().map_or(0, |key| index_cost(key.len()));
        let replaced = previous.filter(|previous| !previous.is_delete);
        self.superseded.extend(replaced.map(|replaced| replaced.position()));
        self.superseded_bytes += replaced.map_or(0, |replaced| u64::from(replaced.bytes) + item_bytes);
        self.superseded_bytes += if mark.is_delete { u64::from(mark.size) + item_bytes } else { 0 };
        if !entry.continued && self.superseded_bytes > 0 {
            self.superseding.push((entry.position, std::mem::take(&mut self.superseded_bytes)));
        }
        self.unwritten_cost += log_cost(entry);
        self.spent_bytes += cost_of_entry(entry);
    }

    pub fn spend(&mut self, bytes: u64) {
        self.unwritten_cost += bytes;
        self.spent_bytes += bytes;
    }
}

/// The store as the machine sees it.
pub(super) struct Appender<'a> {
    recent: &'a RwLock<Recent>,
    pending: &'a mut Pending,
    files: &'a Files,
    cache: &'a Arc<NodeCache>,
    lookups: &'a Lookups,
    look_ahead: LookAhead<'a>,
    latest_bytes: usize,
    page_bytes: usize,
    /// The key that was last looked up, which as a rule is the next to be written, with its hash and its latest version.
    last: (Vec<u8>, u64, Option<Version>),
}

impl<'a> Appender<'a> {
    /// Also returns the machine, which is the one part of the memory that it does not borrow.
    pub fn of(
        memory: &'a mut Memory,
        cache: &'a Arc<NodeCache>,
        lookups: &'a Lookups,
        look_ahead: LookAhead<'a>,
        limits: &Limits,
        has_spare: bool,
    ) -> (Self, &'a mut Machine) {
        let Memory { recent, pending, files, machine, .. } = memory;
        let latest_bytes = if has_spare { limits.spare_latest_bytes() } else { limits.latest_bytes() };
        let (page_bytes, last) = (limits.page_bytes(), (Vec::new(), index::hash(&[]), None));
        (Self { recent, pending, files, cache, lookups, look_ahead, latest_bytes, page_bytes, last }, machine)
    }

    /// Leaves the key in `last`.
    #[inline]
    fn version(&mut self, key: &[u8]) -> Result<Option<Version>> {
        if self.last.0[..] != *key {
            self.look_ahead.handle_lookup();
            let hash = index::hash(key);
            let known = self.recent.read().latest.get(key, hash);
            let version = if known.is_some() { known } else { self.search(key, hash)? };
            self.last.0.clear();
            self.last.0.extend_from_slice(key);
            (self.last.1, self.last.2) = (hash, version);
        }
        Ok(self.last.2)
    }

    fn search(&mut self, key: &[u8], hash: u64) -> Result<Option<Version>> {
        let unwritten = self.recent.read().version(key, u64::MAX);
        let version = match unwritten {
            None => self.written_version(key)?,
            found => found,
        };
        Ok(version
            .inspect(|version| self.recent.write().latest.handle_miss(key, hash, version, self.latest_bytes)))
    }

    fn written_version(&mut self, key: &[u8]) -> Result<Option<Version>> {
        let (ahead, runs) = (self.look_ahead.ahead.as_ref(), &self.files.runs);
        if let Some(version) = ahead.and_then(|it| it.version(key, self.lookups)) {
            return Ok(version);
        }
        let version = self.lookups.watch(|| index::version_in(runs, self.cache, key, u64::MAX))?;
        if version.is_some() {
            self.look_ahead.handle_find(&self.recent.read().latest, runs, self.cache);
        }
        Ok(version)
    }

    pub fn push(&mut self, entry: &Entry<impl Text>, payer: Option<Payer>) -> Result<()> {
        let previous = entry.key.as_ref().map_or(Ok(None), |key| self.version(key))?;
        let recent = &mut *self.recent.write();
        if let Some(key) = &entry.key {
            let version = *self.last.2.insert(Version::of_entry(entry, payer));
            let encoded = recent.memtable.insert_version(key, version);
            recent.latest.set(key, self.last.1, encoded, self.latest_bytes);
            if !version.is_delete && previous.is_none_or(|previous| previous.is_delete) {
                recent.hollows.get_mut().fill(key);
            }
        }
        recent.pushed = entry.position;
        self.pending.count(entry, recent.tail.push(entry, payer, self.page_bytes), previous);
        Ok(())
    }
}

impl View for Appender<'_> {
    type Error = Error;

    fn latest(&mut self, key: &[u8]) -> Result<Option<Latest>> {
        Ok(self.version(key)?.and_then(Version::live))
    }

    fn value(&mut self, _: &[u8], latest: &Latest) -> Result<Bytes> {
        let recent = self.recent.read().tail.frame(latest.position);
        let frame = match recent {
            Some(frame) => frame,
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
        let (mut deleted, recent) = (Deleted::default(), self.recent);
        let position = recent.read().pushed;
        while let Some(start) =
            next.filter(|next| found.len() < count && end.is_none_or(|end| next[..] < *end))
        {
            let wanted =
                (count - found.len()).max(deleted.count).clamp(2 * HOLLOW_KEYS_MIN, EXCERPT_KEYS_MAX);
            let (keys, mut jump) = (Keys { start: &start, end }, None);
            let excerpt = Excerpt::take(self.recent.read().memtables(), keys, u64::MAX, wanted, usize::MAX);
            let visit = |key: &[u8], version: Option<Version>| {
                match version.and_then(Version::live) {
                    Some(latest) => {
                        deleted.end(&mut recent.read().hollows.lock(), position);
                        found.push((Bytes::copy_from_slice(key), latest));
                    }
                    None => jump = deleted.pass(key, &recent.read().hollows.lock()),
                }
                found.len() < count && jump.is_none()
            };
            self.lookups.watch(|| excerpt.scan(&self.files.runs, self.cache, keys, visit))?;
            next = jump.or(excerpt.rest);
        }
        deleted.end(&mut recent.read().hollows.lock(), position);
        Ok(found)
    }
}

impl Ledger for Appender<'_> {
    fn append(&mut self, entry: Entry, payer: Option<Payer>) -> Result<()> {
        self.push(&entry, payer)
    }

    fn append_lent(&mut self, entry: &Entry<&[u8]>, payer: Option<Payer>) -> Result<()> {
        self.push(entry, payer)
    }

    fn prefetch(&self, keys: &[&[u8]]) {
        if keys.len() > 1 {
            let recent = self.recent.read();
            let runs = if self.look_ahead.ahead.is_some() { &[][..] } else { &self.files.runs };
            index::prefetch(&recent.latest, &recent.memtable, runs, keys);
        }
    }
}

pub(super) fn row_cost(answer: &Answer) -> u64 {
    REQUEST_ROW_BYTES + CONDITION_ROW_BYTES * answer.outcome.words() as u64
}
