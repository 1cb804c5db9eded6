//! A part of the key space, as a follower keeps it and as its source reads it out.

use std::fmt;
use std::sync::Arc;

use quorumline_state::{Entry, KeyRange, Keys, ObjectPart, key_after};
use quorumline_store::{self as store, Page, Query, ReadAt, ReadError, Store};
use serde::{Deserialize, Serialize};

use crate::limits::{LOOK_AHEAD_BYTES, LOOK_AHEAD_ENTRIES};

/// Sorted, and none begins with another. The empty prefix is the whole log, entries without a key too.
/// A watch narrows each prefix to some of its keys.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Prefixes(Arc<[String]>, #[serde(skip)] Option<Arc<[Keys]>>, #[serde(skip)] Feed);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Feed {
    #[default]
    Keys,
    KeysAndPurgesOfParts,
}

impl Prefixes {
    pub fn new(prefixes: impl IntoIterator<Item = impl Into<String>>) -> Self {
        let mut prefixes: Vec<String> = prefixes.into_iter().map(Into::into).collect();
        prefixes.sort();
        prefixes.dedup_by(|later, earlier| later.starts_with(earlier.as_str()));
        Self(prefixes.into(), None, Feed::Keys)
    }

    pub fn of_watch(keys: Keys) -> Self {
        Self([keys.text_prefix().to_owned()].into(), Some([keys].into()), Feed::Keys)
    }

    /// The same as a watch has them: without the rights, the quotas and the entries that have no key, unless they are named.
    pub fn of_watched(prefixes: &[String]) -> Self {
        let each = prefixes.iter().map(|it| Keys::prefix(it.clone().into()));
        Self(Self::new(prefixes).0, Some(each.collect()), Feed::Keys)
    }

    /// For a follower's feed. The prefix `o/` has the chunks of the object `o`, and only the purge of that key says to erase them.
    pub fn with_purges_of_parts(self) -> Self {
        Self(self.0, self.1, Feed::KeysAndPurgesOfParts)
    }

    /// Whether an entry that purges this key as an object is included, even if the key is not.
    pub fn include_purge_of(&self, object: &[u8]) -> bool {
        self.2 == Feed::KeysAndPurgesOfParts
            && self.0.iter().any(|prefix| ObjectPart::may_begin_with(object, prefix.as_bytes()))
    }

    pub fn as_slice(&self) -> &[String] {
        &self.0
    }

    /// The prefix if there is only one, and otherwise the empty prefix.
    pub fn sole(&self) -> &str {
        if let [prefix] = self.as_slice() { prefix } else { "" }
    }

    /// The longest text that begins them all.
    pub fn common(&self) -> &str {
        let Some((first, last)) = self.0.first().zip(self.0.last()) else { return "" };
        &first
            [..first.floor_char_boundary(first.bytes().zip(last.bytes()).take_while(|(a, b)| a == b).count())]
    }

    /// Whether this key is included. Unless it is a watch's, so is every key that it is a prefix of.
    pub fn cover(&self, key: &[u8]) -> bool {
        match &self.1 {
            Some(each) => !key.is_empty() && each.iter().any(|keys| keys.contains(key)),
            // An empty slice has no memory, and comparing with it is slow: see `journal/filling-a-follower.md`.
            None => self.0.iter().any(|prefix| prefix.is_empty() || key.starts_with(prefix.as_bytes())),
        }
    }

    pub fn include(&self, entry: &Entry) -> bool {
        let key = entry.key.as_deref().unwrap_or_default();
        let purges_object =
            || entry.value.is_none() && entry.meta.as_ref().is_some_and(|it| it.place.purges_object);
        self.cover(key) || purges_object() && self.include_purge_of(key)
    }

    /// Plain ranges that together hold just these keys, in the order of their starts. They may overlap.
    pub fn ranges(&self) -> Vec<KeyRange> {
        let prefixes = || self.0.iter().map(|prefix| KeyRange::of_prefix(prefix.clone().into())).collect();
        let parts = |each: &Arc<[Keys]>| Vec::from_iter(each.iter().flat_map(Keys::parts));
        let mut ranges = self.1.as_ref().map_or_else(prefixes, parts);
        ranges.sort_by(|a, b| a.start.cmp(&b.start));
        ranges
    }

    /// [`Store::range`] over all of them, one after another. `at` is the position of the first page.
    pub fn list(
        &self,
        store: &Store,
        after: Option<&[u8]>,
        mut at: Option<u64>,
        count_max: usize,
        bytes_max: usize,
        has_time: impl Fn() -> bool,
    ) -> Result<Page, ReadError> {
        // Where ranges overlap, the earlier has already listed the keys that they share.
        let ranges = self.ranges();
        for (index, KeyRange { start, end }) in ranges.iter().enumerate() {
            let start = after.map(key_after).unwrap_or_default().max(start.clone());
            let keys = store::Keys { start: &start, end: end.as_deref() };
            let query = Query {
                keys,
                at: at.map(ReadAt::resuming),
                count_max,
                bytes_max,
                keys_only: false,
                begins_page: true,
            };
            let page = store.range(&query, &has_time)?;
            let is_last = index + 1 == ranges.len();
            if is_last || page.last_key.is_some() {
                return Ok(Page { more: page.more || !is_last, ..page });
            }
            at = Some(page.position);
        }
        Ok(Page {
            position: at.unwrap_or(store.head().position),
            entries: Vec::new(),
            more: false,
            last_key: None,
        })
    }

    /// [`Store::read_prefix`], less the entries that are not included. Also returns the position to go on from,
    /// which moves on even if none is.
    ///
    /// An entry stays `continued` only if its command made another that is included. Unless the last one is, the page
    /// ends between two commands, so that the revision there is one of which the reader lacks nothing.
    pub fn read(
        &self,
        store: &Store,
        mut from: u64,
        count_max: usize,
        bytes_max: usize,
    ) -> Result<(Page, u64), ReadError> {
        let leaves_some_out = !self.cover(b"");
        loop {
            let mut page = self.read_page(store, from, count_max, bytes_max)?;
            let last_end = page.entries.iter().rposition(|entry| !entry.continued);
            if let Some(last_end) = last_end.filter(|_| page.more && leaves_some_out) {
                page.entries.truncate(last_end + 1);
            }
            let mut next = match page.more {
                true => page.entries.last().map_or(from, |last| last.position + 1),
                false => page.position + 1,
            };
            // Entries from before revisions may pass for one command that is as long as their log.
            let splits_revision =
                page.entries.last().is_some_and(|last| last.continued && last.meta.is_some());
            let revision = page.entries.last().and_then(|last| Some(last.meta.as_ref()?.revision));
            let mut kept = Vec::<Entry>::new();
            for entry in page.entries {
                if self.include(&entry) {
                    kept.push(entry);
                } else if let Some(last) = kept.last_mut() {
                    last.continued &= entry.continued;
                }
            }
            if leaves_some_out && (splits_revision || kept.last().is_some_and(|last| last.continued)) {
                let is_continued;
                (next, is_continued) = self.skip_in_command(store, next, revision)?;
                match kept.last_mut() {
                    Some(last) => last.continued = is_continued,
                    None if is_continued => {
                        from = next;
                        continue;
                    }
                    None => {}
                }
            }
            page.entries = kept;
            return Ok((page, next));
        }
    }

    /// A watch wants only entries with keys, so their history will do where the log is gone.
    fn read_page(
        &self,
        store: &Store,
        from: u64,
        count_max: usize,
        bytes_max: usize,
    ) -> Result<Page, ReadError> {
        match store.read_prefix(self.sole().as_bytes(), from, count_max, bytes_max) {
            Err(
                gone @ (ReadError::Trimmed { .. }
                | ReadError::TrimmedWhereUndelimited { .. }
                | ReadError::NotBackfilled),
            ) if self.1.is_some() => store.read_uncompacted(from, count_max, bytes_max)?.ok_or(gone),
            page => page,
        }
    }

    /// Passes over what is not included of the command that is under way at `from`. Returns the position after that, and
    /// whether the command goes on there. `revision` is the command's, if it has one.
    fn skip_in_command(
        &self,
        store: &Store,
        mut from: u64,
        revision: Option<u64>,
    ) -> Result<(u64, bool), ReadError> {
        loop {
            let entries = self.read_page(store, from, LOOK_AHEAD_ENTRIES, LOOK_AHEAD_BYTES)?.entries;
            // A stream has only its own entries, so the rest of the command may be missing here.
            if revision.zip(entries.first()).is_some_and(|(revision, first)| first.revision() != revision) {
                return Ok((from, false));
            }
            match (entries.iter().find(|entry| self.include(entry) || !entry.continued), entries.last()) {
                (Some(found), _) if self.include(found) => return Ok((found.position, true)),
                (Some(end), _) => return Ok((end.position + 1, false)),
                (None, Some(last)) => from = last.position + 1,
                (None, None) => return Ok((from, false)),
            }
        }
    }
}

impl fmt::Display for Prefixes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.cover(b"") {
            true => f.write_str("the whole log"),
            false => write!(f, "the prefixes {:?}", self.0),
        }
    }
}
