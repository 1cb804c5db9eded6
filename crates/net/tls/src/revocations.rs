//! The revoked keys, as the local copy of the log lists them.

use std::collections::BTreeSet;
use std::sync::Arc;

use quorumline_state::{REVOKED_KEY, revoked_in};
use quorumline_store::Store;

#[derive(Clone, Default)]
pub struct Revocations {
    /// The store's position when the list was last read.
    as_of: u64,
    /// The position of the list's entry.
    written_at: Option<u64>,
}

impl Revocations {
    pub fn as_of(&self) -> u64 {
        self.as_of
    }

    /// Reads the store, and returns the list if it has changed. A store that cannot be read or has gone back, as during a
    /// repair, changes nothing.
    pub fn refresh(&mut self, store: &Store) -> Option<Arc<BTreeSet<String>>> {
        if store.head().position <= self.as_of {
            return None;
        }
        let found = store.get(REVOKED_KEY.as_bytes()).ok().filter(|found| found.position > self.as_of)?;
        self.as_of = found.position;
        let written_at = found.entry.as_ref().map(|entry| entry.position);
        if std::mem::replace(&mut self.written_at, written_at) == written_at {
            return None;
        }
        let list = found.entry.and_then(|entry| entry.value).unwrap_or_default();
        Some(Arc::new(revoked_in(&list).ok()?.into_iter().map(String::from).collect()))
    }
}
