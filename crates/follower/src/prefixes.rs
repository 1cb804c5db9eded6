//! A part of the key space, as a follower keeps it and as its source reads it out.

use std::fmt;
use std::sync::Arc;

use quorumline_state::Entry;
use quorumline_storage::store::{Page, ReadError, Store};
use serde::{Deserialize, Serialize};

/// Sorted, and none begins with another. The empty prefix is the whole log, entries without a key too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prefixes(Arc<[String]>);

impl Prefixes {
    pub fn new(prefixes: impl IntoIterator<Item = impl Into<String>>) -> Self {
        let mut prefixes: Vec<String> = prefixes.into_iter().map(Into::into).collect();
        prefixes.sort();
        prefixes.dedup_by(|later, earlier| later.starts_with(earlier.as_str()));
        Self(prefixes.into())
    }

    pub fn as_slice(&self) -> &[String] {
        &self.0
    }

    /// Whether this key is included, and so every key that it is a prefix of.
    pub fn cover(&self, key: &[u8]) -> bool {
        self.0.iter().any(|prefix| key.starts_with(prefix.as_bytes()))
    }

    pub fn include(&self, entry: &Entry) -> bool {
        self.cover(entry.key.as_deref().unwrap_or_default())
    }

    /// [`Store::list`] over all of them, one after another.
    pub fn list(
        &self,
        store: &Store,
        after: Option<&[u8]>,
        mut at: Option<u64>,
        count_max: usize,
        bytes_max: usize,
    ) -> Result<Page, ReadError> {
        for (index, prefix) in self.0.iter().enumerate() {
            let page = store.list(prefix.as_bytes(), after, at, count_max, bytes_max)?;
            let is_last = index + 1 == self.0.len();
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

    /// [`Store::read`], less the entries that are not included. Also returns the position to go on from,
    /// which moves on even if none is.
    pub fn read(
        &self,
        store: &Store,
        from: u64,
        count_max: usize,
        bytes_max: usize,
    ) -> Result<(Page, u64), ReadError> {
        let mut page = store.read(from, count_max, bytes_max)?;
        let next = match page.more {
            true => page.entries.last().map_or(from, |last| last.position + 1),
            false => page.position + 1,
        };
        page.entries.retain(|entry| self.include(entry));
        Ok((page, next))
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
