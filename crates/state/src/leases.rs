//! Leases, and the keys that go with them.
//!
//! A lease is a key that nobody else can acquire. Its token is the position of the entry that
//! wrote the key, so a later holder always has a higher one. Any later entry for that key ends the
//! lease, which is how release and expiry work too. No clock appears here: replicas propose expiry,
//! and the log puts that proposal before or after each renewal and each fenced write.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::rows::{self, Dirty, Row};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub key: Bytes,
    pub ttl_ms: u64,
    pub renewals: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Leases {
    by_token: BTreeMap<u64, Lease>,
    /// The lease of each leased key, a lease's own key included.
    tokens: BTreeMap<Bytes, u64>,
    /// The same pairs, by lease.
    keys: BTreeSet<(u64, Bytes)>,
    key_bytes: usize,
}

impl Leases {
    pub fn get(&self, token: u64) -> Option<&Lease> {
        self.by_token.get(&token)
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &Lease)> {
        self.by_token.iter().map(|(token, lease)| (*token, lease))
    }

    pub fn key_count(&self) -> usize {
        self.tokens.len()
    }

    pub fn key_bytes(&self) -> usize {
        self.key_bytes
    }

    pub fn is_leased(&self, key: &[u8]) -> bool {
        self.tokens.contains_key(key)
    }

    /// The caller has tied the lease's own key to it already.
    pub fn start(&mut self, token: u64, key: &[u8], ttl_ms: u64, dirty: &mut Dirty) {
        self.load_lease(token, Lease { key: Bytes::copy_from_slice(key), ttl_ms, renewals: 0 });
        dirty.insert(Row::Lease(token));
    }

    pub fn renew(&mut self, token: u64, dirty: &mut Dirty) {
        if let Some(lease) = self.by_token.get_mut(&token) {
            lease.renewals += 1;
            dirty.insert(Row::Lease(token));
        }
    }

    pub fn tie(&mut self, key: &[u8], token: u64, dirty: &mut Dirty) {
        // A copy, because a slice would keep its whole batch in memory for as long as the lease.
        let key = Bytes::copy_from_slice(key);
        dirty.insert(Row::LeasedKey(key.clone()));
        self.load_key(key, token);
    }

    /// Frees a key that has been written again. Returns the token of the lease that this ends.
    pub fn untie(&mut self, key: &[u8], dirty: &mut Dirty) -> Option<u64> {
        let (key, token) = self.tokens.remove_entry(key)?;
        self.keys.remove(&(token, key.clone()));
        self.key_bytes -= key.len();
        dirty.insert(Row::LeasedKey(key.clone()));
        self.get(token).filter(|lease| lease.key == key)?;
        self.by_token.remove(&token);
        dirty.insert(Row::Lease(token));
        Some(token)
    }

    pub fn keys_of(&self, token: u64) -> Vec<Bytes> {
        let from = self.keys.range((token, Bytes::new())..);
        from.take_while(|(owner, _)| *owner == token).map(|(_, key)| key.clone()).collect()
    }

    pub fn rows(&self) -> impl Iterator<Item = Row> {
        let leases = self.by_token.keys().copied().map(Row::Lease);
        leases.chain(self.tokens.keys().cloned().map(Row::LeasedKey))
    }

    pub fn key_row(&self, key: &[u8]) -> Option<Bytes> {
        self.tokens.get(key).map(rows::encode)
    }

    /// A lease and its key share their bytes, whichever comes first.
    pub fn load_lease(&mut self, token: u64, mut lease: Lease) {
        if let Some((key, _)) = self.tokens.get_key_value(&lease.key) {
            lease.key = key.clone();
        }
        self.by_token.insert(token, lease);
    }

    pub fn load_key(&mut self, key: Bytes, token: u64) {
        let key = self.get(token).filter(|lease| lease.key == key).map_or(key, |lease| lease.key.clone());
        self.key_bytes += key.len();
        self.keys.insert((token, key.clone()));
        self.tokens.insert(key, token);
    }
}
