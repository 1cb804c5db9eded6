//! Lets readers jump over ranges of deleted keys, and tells [later ones](super::index::Hollows) of those that they have passed.

use super::Store;
use super::error::ReadError;
use super::index::Key;
use super::key_range::Keys;
use super::limits::{HOLLOW_KEYS_MIN, PASSED_KEYS_FIRST, PASSED_KEYS_MAX, PASSED_KEYS_MIN};

/// The deleted keys that a reader has passed since the last one that exists.
pub(super) struct Passed<'a> {
    store: &'a Store,
    at: u64,
    /// No key exists from the first of these on and before the second.
    range: (Key, Key),
    count: usize,
    /// See [`Self::excerpt_keys`].
    excerpt_keys: usize,
}

impl<'a> Passed<'a> {
    pub fn new(store: &'a Store, start: &[u8], at: u64) -> Self {
        Self { store, at, range: (Key::from_slice(start), Key::new()), count: 0, excerpt_keys: usize::MAX }
    }

    /// Where the next scan of these keys should begin. `None` if none of them exists.
    pub fn jump(&mut self, keys: Keys) -> Result<Option<Key>, ReadError> {
        let Some(end) = self.hollow_end(keys.start)? else {
            self.excerpt_keys = self.excerpt_keys.saturating_mul(2);
            return Ok(Some(Key::from_slice(keys.start)));
        };
        self.excerpt_keys = HOLLOW_KEYS_MIN;
        // A jump starts the scan again, which costs as much as passing some keys. If it came late, the range is to be widened.
        let weight = if self.count > PASSED_KEYS_FIRST { PASSED_KEYS_MIN } else { HOLLOW_KEYS_MIN };
        (self.range.1, self.count) = (end.clone(), self.count + weight);
        Ok(keys.contain(&end).then_some(end))
    }

    fn hollow_end(&self, key: &[u8]) -> Result<Option<Key>, ReadError> {
        Ok(self.store.with_recent(|recent| recent.hollows.lock().jump(key, self.at))?)
    }

    /// The most keys that the next scan should copy from a memtable. After one jump another is likely, which would waste them.
    pub fn excerpt_keys(&self) -> usize {
        self.excerpt_keys
    }

    /// The scan has met this key. Says whether it should stop, and jump from the next.
    pub fn handle_key(&mut self, key: &[u8], exists: bool) -> bool {
        if exists {
            self.end();
        }
        let bound = if exists { &mut self.range.0 } else { &mut self.range.1 };
        bound.clear();
        bound.extend_from_slice(key);
        bound.push(0);
        self.count += usize::from(!exists);
        let is_due = self.count == PASSED_KEYS_FIRST || self.count.is_multiple_of(PASSED_KEYS_MAX);
        !exists && is_due && self.hollow_end(&self.range.1).is_ok_and(|end| end.is_some())
    }

    fn end(&mut self) {
        if std::mem::take(&mut self.count) >= PASSED_KEYS_MIN {
            _ = self.store.with_recent(|recent| recent.note_hollow(self.range.clone(), self.at));
        }
    }
}

impl Drop for Passed<'_> {
    fn drop(&mut self) {
        self.end();
    }
}
