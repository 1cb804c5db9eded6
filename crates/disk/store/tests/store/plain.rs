//! Entries of a chosen size, put straight into a store, for tests that count bytes.

use bytes::Bytes;
use quorumline_state::Entry;
use quorumline_store::{Limits, Store};

/// Limits that nothing reaches, so that a test can bring one of them near.
pub fn roomy() -> Limits {
    Limits { tail_bytes: 0, seek_interval_bytes: 1000, index_node_bytes: 200, ..Limits::new(1 << 30) }
}

pub fn name(number: u64) -> Bytes {
    format!("{number:06}").into()
}

/// An entry that takes `bytes` in a file.
pub fn entry(position: u64, key: u64, bytes: usize) -> Entry {
    Entry {
        position,
        key: Some(name(key)),
        value: Some(vec![0; bytes - 24].into()),
        continued: false,
        fence: None,
        meta: None,
    }
}

pub fn put(store: &Store, keys: impl IntoIterator<Item = u64>, bytes: usize) {
    add(store, keys, |position, key| entry(position, key, bytes));
}

pub fn delete(store: &Store, keys: impl IntoIterator<Item = u64>) {
    add(store, keys, |position, key| Entry {
        position,
        key: Some(name(key)),
        value: None,
        continued: false,
        fence: None,
        meta: None,
    });
}

fn add(store: &Store, keys: impl IntoIterator<Item = u64>, entry: impl Fn(u64, u64) -> Entry) {
    let head = store.head().position;
    let entries: Vec<_> = (head + 1..).zip(keys).map(|(position, key)| entry(position, key)).collect();
    store.extend(&[], &entries, head + entries.len() as u64, Bytes::new()).unwrap();
}
