//! A set of watches, and which of them want a key.
//!
//! They are indexed by the prefix that all of a watch's keys share. A key costs one lookup for each length of prefix that is in use,
//! however many watches there are.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use quorumline_state::Keys;

use crate::node::{Cursor, Held};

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
    /// The prefixes that have come since [`Self::report_prefixes`], and how many have gone since it last named all.
    added: BTreeSet<Bytes>,
    removed: usize,
}

impl Watchers {
    pub fn insert(&mut self, id: i64, watcher: Watcher) {
        let prefix = watcher.keys.common_prefix();
        let ids = self.by_prefix.entry(Bytes::copy_from_slice(prefix)).or_default();
        *self.lengths.entry(prefix.len()).or_default() += usize::from(ids.is_empty());
        self.added.extend(ids.is_empty().then(|| Bytes::copy_from_slice(prefix)));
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
            self.added.remove(prefix);
            self.removed += 1;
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

    /// Tells the cursor what has changed, in a time that is proportional to the changes.
    pub fn report_prefixes(&mut self, cursor: &mut dyn Cursor) {
        let (added, are_all) = (std::mem::take(&mut self.added), self.removed >= self.by_prefix.len());
        let text = |ids: &BTreeSet<i64>| Some(self.by_id[ids.first()?].keys.text_prefix());
        if are_all {
            cursor.set_prefixes(&mut self.by_prefix.values().filter_map(text), true);
            self.removed = 0;
        } else if !added.is_empty() {
            cursor.set_prefixes(&mut added.iter().filter_map(|prefix| text(&self.by_prefix[prefix])), false);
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The prefixes that it has been given, and how many in all.
    #[derive(Default)]
    struct Told(BTreeSet<String>, usize);

    #[tonic::async_trait]
    impl Cursor for Told {
        fn set_prefixes(&mut self, prefixes: &mut dyn Iterator<Item = &str>, are_all: bool) {
            if are_all {
                self.0.clear();
            }
            self.0.extend(prefixes.map(String::from).inspect(|_| self.1 += 1));
        }

        async fn wait(&mut self, _: &str) {}

        async fn read(&mut self) -> Result<crate::Batch, quorumline_api::Error> {
            std::future::pending().await
        }
    }

    #[test]
    fn a_cursor_is_told_each_prefix_about_once_and_keeps_few_that_are_gone() {
        let (mut watchers, mut told) = (Watchers::default(), Told::default());
        for id in 0..3000 {
            let watcher = Watcher {
                keys: Keys::One(id.to_string().into()),
                next_revision: 1,
                start_revision: 0,
                wants_puts: true,
                wants_deletes: true,
                previous_after: None,
                takes_fragments: false,
                wants_progress: false,
                is_quiet: true,
                _held: Box::new(()),
            };
            watchers.insert(id, watcher);
            watchers.remove(id - 300);
            watchers.report_prefixes(&mut told);
            assert!(
                ((id - 299).max(0)..=id).all(|id| told.0.contains(&id.to_string())) && told.0.len() <= 600
            );
        }
        assert!(told.1 <= 6000, "it was told {} prefixes", told.1);
    }
}
