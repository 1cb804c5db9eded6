//! An entry's key, whichever field holds it.

use bytes::Bytes;

use crate::Entry;

impl Entry {
    /// Empty for an entry without a key.
    pub fn key_bytes(&self) -> &[u8] {
        if self.binary_key.is_empty() { self.key.as_bytes() } else { &self.binary_key }
    }

    /// Whether this put, which was read with its value and `meta`, is from release 0.1.0. That recorded no author and no lease.
    pub fn predates_meta(&self) -> bool {
        self.meta.as_ref().is_some_and(|meta| meta.author.is_empty() && meta.time_ms == 0)
    }

    /// An entry that has only a copy of this key.
    pub fn with_key(key: &[u8]) -> Self {
        match str::from_utf8(key) {
            Ok(text) => Self { key: text.into(), ..Self::default() },
            Err(_) => Self { binary_key: Bytes::copy_from_slice(key), ..Self::default() },
        }
    }
}

impl crate::AppendResponse {
    /// For each lease of a keep-alive: its time to live in milliseconds, which is 0 if it has ended, or `None` if it is denied.
    pub fn kept_alive(&self) -> impl Iterator<Item = Option<u64>> {
        self.ttls_ms.iter().enumerate().map(|(at, ms)| (self.denied.get(at) != Some(&true)).then_some(*ms))
    }
}
