//! The pages that we have lately left out of results.
//!
//! A position within a request stands for that request's end, except in a query for the next page of what a transaction
//! read between two of its writes. A caller need not say so if it asks the node that gave it the previous page.

use std::collections::VecDeque;

use parking_lot::Mutex;
use quorumline_api::{Txn, TxnResult, keys, op};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::limits::NEXT_PAGES_MAX;

/// Each is a hash of the page's position and first key.
#[derive(Default)]
pub struct NextPages(Mutex<VecDeque<u64>>);

impl NextPages {
    /// Notes those that results after the position `after` have left out.
    pub fn note(&self, txn: &TxnResult, after: u64) {
        for result in &txn.results {
            if !result.next_key.is_empty() && result.position > after {
                let mut pages = self.0.lock();
                if pages.len() == NEXT_PAGES_MAX {
                    pages.pop_front();
                }
                pages.push_back(xxh3_64_with_seed(&result.next_key, result.position));
            }
            result.txn.iter().for_each(|nested| self.note(nested, after));
        }
    }

    pub fn has(&self, query: &Txn, position: u64) -> bool {
        let [only] = &query.then[..] else { return false };
        let Some(op::Kind::Read(read)) = &only.kind else { return false };
        let first = match read.keys.as_ref().and_then(|keys| keys.kind.as_ref()) {
            Some(keys::Kind::Key(key)) => key,
            Some(keys::Kind::Range(range)) => &range.start,
            Some(keys::Kind::Prefix(_)) | None => return false,
        };
        self.0.lock().contains(&xxh3_64_with_seed(first, position))
    }
}
