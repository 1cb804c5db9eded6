//! Ranges of keys that hold only deletes, so that applying and reading look at each deleted key once.
//!
//! A transaction pays for the keys that exist. It cannot pay for the deleted ones, since replicas differ in which of those their
//! indexes still hold. So a scan that has passed many remembers the range, and later scans jump over it. A read
//! as of an earlier position may jump only over a range that was already empty then.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};

use super::Key;
use crate::limits::{ENTRY_OVERHEAD_BYTES, HOLLOW_KEYS_MIN, HOLLOWS_BYTES_MAX};

/// No key exists in any of these ranges, and no two overlap.
#[derive(Default)]
pub(crate) struct Hollows {
    /// Each one's end and a position since which it has been empty, by its start.
    ends: BTreeMap<Key, (Key, u64)>,
    bytes: usize,
}

fn weight(start: &[u8], end: &[u8]) -> usize {
    start.len() + end.len() + ENTRY_OVERHEAD_BYTES as usize
}

fn after(key: &[u8]) -> Key {
    key.iter().copied().chain([0]).collect()
}

impl Hollows {
    /// The one that has this key.
    fn around(&self, key: &[u8]) -> Option<(&Key, &(Key, u64))> {
        let mut before = self.ends.range::<[u8], _>((Unbounded, Included(key)));
        before.next_back().filter(|(_, (end, _))| *key < end[..])
    }

    /// The key to go on from, if this one lies in a range that was empty at that position.
    pub fn jump(&self, key: &[u8], at: u64) -> Option<Key> {
        self.around(key).filter(|(_, (_, since))| *since <= at).map(|(_, (end, _))| end.clone())
    }

    /// No key has existed from `start` on and before `end`, since that position.
    pub fn add(&mut self, mut start: Key, mut end: Key, mut since: u64) {
        while let Some((first, (last, empty_at))) =
            self.ends.range(..=end.clone()).next_back().filter(|(_, (it, _))| *it >= start)
        {
            let first = first.clone();
            (start, end, since) = (start.min(first.clone()), end.max(last.clone()), since.max(*empty_at));
            self.remove(&first);
        }
        self.insert(start, end, since);
    }

    /// This key now exists.
    pub fn fill(&mut self, key: &[u8]) {
        let Some((start, (end, since))) = self.around(key).map(|(start, rest)| (start.clone(), rest.clone()))
        else {
            return;
        };
        self.remove(&start);
        self.insert(start, Key::from_slice(key), since);
        self.insert(after(key), end, since);
    }

    fn insert(&mut self, start: Key, end: Key, since: u64) {
        if self.bytes > HOLLOWS_BYTES_MAX {
            *self = Self::default();
        }
        if start < end {
            self.bytes += weight(&start, &end);
            self.ends.insert(start, (end, since));
        }
    }

    fn remove(&mut self, start: &Key) {
        self.bytes -= self.ends.remove(start).map_or(0, |(end, _)| weight(start, &end));
    }
}

/// The deleted keys that a scan has passed since the last one that exists.
#[derive(Default)]
pub(crate) struct Deleted {
    /// Since the last jump.
    pub count: usize,
    has_jumped: bool,
    first: Key,
    last: Key,
}

impl Deleted {
    /// Returns the key to go on from, if the scan can jump.
    pub fn pass(&mut self, key: &[u8], hollows: &Hollows) -> Option<Key> {
        if self.count == 0 && !self.has_jumped {
            self.first = Key::from_slice(key);
        }
        (self.count, self.last) = (self.count + 1, Key::from_slice(key));
        let end = (self.count >= HOLLOW_KEYS_MIN).then(|| hollows.jump(key, u64::MAX))??;
        (self.count, self.has_jumped) = (0, true);
        Some(end)
    }

    /// The scan has met a key that exists, or has ended.
    pub fn end(&mut self, hollows: &mut Hollows, position: u64) {
        let Self { count, has_jumped, first, last } = std::mem::take(self);
        if has_jumped || count >= HOLLOW_KEYS_MIN {
            hollows.add(first, after(&last), position);
        }
    }
}
