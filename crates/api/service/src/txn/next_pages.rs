//! Telling the next page of a transaction's results from other queries, for callers that do not say which theirs is.
//!
//! A position within a request stands for that request's end, except for the next page of what a transaction read between
//! two of its writes. Only the query and the log decide, so every node gives the same answer.

use bytes::Bytes;
use quorumline_api::{Txn, keys, op};
use quorumline_store::{ReadError, Store};

/// The keys of a query that does nothing but read their entries.
pub fn lone_read(query: &Txn) -> Option<&keys::Kind> {
    let ([], [only]) = (&query.compares[..], &query.then[..]) else { return None };
    let Some(op::Kind::Read(read)) = &only.kind else { return None };
    read.keys.as_ref().filter(|_| !read.count_only)?.kind.as_ref()
}

/// The `next_key` that the query goes on from, if it has the form of a next page.
pub fn page_start(query: &Txn) -> Option<Bytes> {
    match lone_read(query)? {
        keys::Kind::Key(key) => Some(key.clone()),
        keys::Kind::Range(range) => Some(range.start.clone()).filter(|start| !start.is_empty()),
        keys::Kind::Prefix(_) => None,
    }
}

/// A `next_key` exists at its page's position, and no batch has pages.
pub fn position_to_read(store: &Store, position: u64, page_start: Option<&Bytes>) -> Result<u64, ReadError> {
    if page_start.is_some() && store.is_of_batch(position)? {
        return store.end_of_request(position);
    }
    match page_start.map(|key| store.get_at(key, Some(position))) {
        Some(Ok(found)) if found.entry.is_some() => Ok(position),
        // A node that has kept more must decide.
        Some(Err(ReadError::Expired)) => Ok(position),
        Some(Err(error)) => Err(error),
        _ => store.end_of_request(position),
    }
}
