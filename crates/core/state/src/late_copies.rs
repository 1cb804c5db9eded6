//! Keeps a late copy of a lost request from undoing what came after it.
//!
//! A jump may have lost a request that was acknowledged, and its ID with it. A copy that was under way then looks new. So a request
//! of a client from before a jump is refused if one of its keys has been written since a later request of that client. Its requests
//! for other keys may still come in any order.
//!
//! The ledger shows when a key was last put, but not when it was deleted. This table remembers that, for those clients' deletes.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::ClientId;
use crate::rows::{Dirty, Row};

/// Keys that share a bucket pass for each other, which can only refuse more. It is part of the rules.
const BUCKETS: u16 = 1 << 14;
/// Stands for every key.
const ANY: u16 = BUCKETS;
/// These two hold the first position after the last clean move, and the first after the last other jump before that.
const CLEAN_MOVE: u16 = BUCKETS + 1;
const LOSS_BEFORE: u16 = BUCKETS + 2;

/// For each bucket of clients' keys, the position of its last delete.
#[derive(Clone, Debug, Default)]
pub(crate) struct LateDeletes(pub BTreeMap<u16, u64>);

fn bucket_of(client: ClientId, key: &[u8]) -> u16 {
    xxh3_64_with_seed(key, client.nonce) as u16 % BUCKETS
}

impl LateDeletes {
    pub fn note(&mut self, client: ClientId, key: &[u8], position: u64, dirty: &mut Dirty) {
        self.set(bucket_of(client, key), position, dirty);
    }

    /// No delete up to this position was noted.
    pub fn note_unknown(&mut self, position: u64, dirty: &mut Dirty) {
        self.set(ANY, position, dirty);
    }

    /// A move that has lost nothing has made the log dense from `to`, where it was dense from `from`.
    pub fn note_clean_move(&mut self, from: u64, to: u64, dirty: &mut Dirty) {
        self.set(LOSS_BEFORE, self.loss_end(from), dirty);
        self.set(CLEAN_MOVE, to, dirty);
    }

    /// The first position after the last jump that may have lost a request, or 1.
    pub fn loss_end(&self, dense_from: u64) -> u64 {
        if self.0.get(&CLEAN_MOVE) == Some(&dense_from) { self.0[&LOSS_BEFORE] } else { dense_from }
    }

    fn set(&mut self, bucket: u16, position: u64, dirty: &mut Dirty) {
        self.0.insert(bucket, position);
        dirty.insert(Row::LateDelete(bucket));
    }

    /// The last position at which the client may have deleted the key, or 0.
    pub fn last(&self, client: ClientId, key: &[u8]) -> u64 {
        [bucket_of(client, key), ANY]
            .iter()
            .filter_map(|bucket| self.0.get(bucket))
            .copied()
            .max()
            .unwrap_or(0)
    }
}
