//! A set of watches, and which of them want a key.
//!
//! They are indexed by the prefix that all of a watch's keys share. A key costs one lookup for each length of prefix that is in use,
//! however many watches there are.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use quorumline_state::Keys;

use crate::node::Held;

pub struct Watcher {
    pub keys: Keys,
    /// The first revision that it wants and has not been sent. Its group's cursor may be further on.
    pub next_revision: u64,
    /// As the client gave it.
    pub start_revision: u64,
    pub wants_puts: bool,
    pub wants_deletes: bool,
    /// If it wants previous values: the compaction point when it began. Events up to that revision have none.
    pub previous_after: Option<u64>,
    pub takes_fragments: bool,
    pub wants_progress: bool,
    /// It has had no event since the last round of progress notifications.
    pub is_quiet: bool,
    pub _held: Held,
}

impl Watcher {
    pub fn wants(&self, key: &[u8], revision: u64, is_delete: bool) -> bool {
        let wants_kind = if is_delete { self.wants_deletes } else { self.wants_puts };
        wants_kind && revision >= self.next_revision && self.keys.contains(key)
    }

    pub fn wants_previous(&self, revision: u64) -> bool {
        self.previous_after.is_some_and(|compacted| revision > compacted)
    }
}

#[derive(Default)]
pub struct Watchers {
    by_id: BTreeMap<i64, Watcher>,
    by_prefix: BTreeMap<Bytes, BTreeSet<i64>>,
    /// How many prefixes have each length.
    lengths: BTreeMap<usize, usize>,
    /// A prefix has come or gone since this was last cleared.
    pub has_changed: bool,
}

impl Watchers {
    pub fn insert(&mut self, id: i64, watcher: Watcher) {
        let prefix = watcher.keys.common_prefix();
        let ids = self.by_prefix.entry(Bytes::copy_from_slice(prefix)).or_default();
        *self.lengths.entry(prefix.len()).or_default() += usize::from(ids.is_empty());
        self.has_changed |= ids.is_empty();
        ids.insert(id);
        self.by_id.insert(id, watcher);
    }

    pub fn remove(&mut self, id: i64) -> Option<Watcher> {
        let watcher = self.by_id.remove(&id)?;
        let prefix = watcher.keys.common_prefix();
        let ids = self.by_prefix.get_mut(prefix).expect("every watch is indexed");
        ids.remove(&id);
        if ids.is_empty() {
            self.by_prefix.remove(prefix);
            self.has_changed = true;
            if let Some(count @ 2..) = self.lengths.remove(&prefix.len()) {
                self.lengths.insert(prefix.len(), count - 1);
            }
        }
        Some(watcher)
    }

    /// Takes in watches that have had everything up to `revision`.
    pub fn absorb(&mut self, others: Watchers, revision: u64) {
        for (id, watcher) in others.by_id {
            self.insert(id, Watcher { next_revision: watcher.next_revision.max(revision + 1), ..watcher });
        }
    }

    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    pub fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    pub fn get(&self, id: i64) -> Option<&Watcher> {
        self.by_id.get(&id)
    }

    pub fn get_mut(&mut self, id: i64) -> Option<&mut Watcher> {
        self.by_id.get_mut(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&i64, &Watcher)> {
        self.by_id.iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&i64, &mut Watcher)> {
        self.by_id.iter_mut()
    }

    pub fn prefixes(&self) -> impl Iterator<Item = &Bytes> {
        self.by_prefix.keys()
    }

    /// The prefixes in use that begin this key.
    pub fn prefixes_of(&self, key: &[u8]) -> impl Iterator<Item = &Bytes> {
        let lengths = self.lengths.range(..=key.len());
        lengths.filter_map(|(length, _)| Some(self.by_prefix.get_key_value(&key[..*length])?.0))
    }

    pub fn under(&self, prefix: &[u8]) -> impl Iterator<Item = i64> {
        self.by_prefix.get(prefix).into_iter().flatten().copied()
    }

    /// Those that may want this key.
    pub fn near(&self, key: &[u8]) -> impl Iterator<Item = &Watcher> {
        self.prefixes_of(key).flat_map(|prefix| self.under(prefix)).map(|id| &self.by_id[&id])
    }

    /// The text that begins every watched key.
    pub fn common_prefix(&self) -> &str {
        let Some(((first, _), (last, _))) =
            self.by_prefix.first_key_value().zip(self.by_prefix.last_key_value())
        else {
            return "";
        };
        let shared = first.iter().zip(last).take_while(|(a, b)| a == b).count();
        first[..shared].utf8_chunks().next().map_or("", |chunk| chunk.valid())
    }
}
