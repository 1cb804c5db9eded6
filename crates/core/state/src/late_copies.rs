//! Keeps a late copy of a lost request from undoing what came after it.
//!
//! A jump may have lost a request that was acknowledged, and its ID with it. A copy that was under way then looks new. So a request
//! of a client from before a jump is refused if one of its keys has been written since a later request of that client. Its requests
//! for other keys may still come in any order.
//!
//! The ledger shows when a key was last put, but nothing of one that is absent. So this table remembers when such an *old* client
//! last wrote a key, and whether anybody has deleted the key since. Keys that share a bucket pass for each other, which can only
//! refuse more. Asking both questions keeps that rare among a flood of old clients' puts.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::rows::{Dirty, Row};
use crate::{ClientId, Histories};

/// The first so many have the last write of a key by one old client. The layout is part of the rules.
const BUCKETS: u16 = 1 << 14;
/// Stands for a delete of every key by every client.
const ANY: u16 = BUCKETS;
/// The last write by any old client.
const LAST_WRITE: u16 = BUCKETS + 1;
/// From here on, each has an old client's last delete of a range.
const RANGES: u16 = BUCKETS + RANGE_BUCKETS;
const RANGE_BUCKETS: u16 = 1 << 10;
/// From here on, each has what [`LAST_WRITE`] was at a key's last delete. So no row changes any more once the old clients are gone.
const DELETES: u16 = 2 * BUCKETS;
/// From here on, there is one for each of the log's jumps that was a clean move, by its number.
const CLEAN_MOVES: u16 = 3 * BUCKETS;

/// A position for each bucket.
#[derive(Clone, Debug, Default)]
pub(crate) struct LateDeletes(pub BTreeMap<u16, u64>);

fn write_bucket(client: ClientId, key: &[u8]) -> u16 {
    xxh3_64_with_seed(key, client.nonce) as u16 % BUCKETS
}

fn range_bucket(client: ClientId) -> u16 {
    RANGES + xxh3_64_with_seed(b"", client.nonce) as u16 % RANGE_BUCKETS
}

fn delete_bucket(key: &[u8]) -> u16 {
    DELETES + xxh3_64(key) as u16 % BUCKETS
}

fn move_bucket(number: usize) -> Option<u16> {
    CLEAN_MOVES.checked_add(number.try_into().ok()?)
}

impl LateDeletes {
    /// An old client puts or deletes the key.
    pub fn note_write(&mut self, client: ClientId, key: &[u8], position: u64, dirty: &mut Dirty) {
        self.set(write_bucket(client, key), position, dirty);
        self.set(LAST_WRITE, position, dirty);
    }

    /// An old client deletes a range, which may include any absent key.
    pub fn note_range(&mut self, client: ClientId, position: u64, dirty: &mut Dirty) {
        self.set(range_bucket(client), position, dirty);
    }

    /// Anybody deletes the key, or it expires.
    pub fn note_delete(&mut self, key: &[u8], dirty: &mut Dirty) {
        if let Some(position) = self.0.get(&LAST_WRITE) {
            self.set(delete_bucket(key), *position, dirty);
        }
    }

    /// No delete up to this position was noted.
    pub fn note_unknown(&mut self, position: u64, dirty: &mut Dirty) {
        self.set(ANY, position, dirty);
    }

    /// The jump that follows these, and ends at `end`, is a move that has lost nothing.
    pub fn note_clean_move(&mut self, earlier: &Histories, end: u64, dirty: &mut Dirty) {
        move_bucket(earlier.jumps().len()).into_iter().for_each(|bucket| self.set(bucket, end, dirty));
    }

    /// The first position after the first jump that may have lost a request of this client.
    pub fn first_loss(&self, client: ClientId, histories: &Histories) -> Option<u64> {
        let ends = histories.jumps().iter().map(|jump| jump.gap.end).enumerate();
        let is_clean = |number| move_bucket(number).is_some_and(|bucket| self.0.contains_key(&bucket));
        ends.filter(|(number, end)| client.issued_at < end - 1 && !is_clean(*number))
            .map(|(_, end)| end)
            .next()
    }

    fn set(&mut self, bucket: u16, position: u64, dirty: &mut Dirty) {
        if self.0.insert(bucket, position) != Some(position) {
            dirty.insert(Row::LateDelete(bucket));
        }
    }

    /// The last position at which the client may have written this absent key, or 0.
    pub fn last(&self, client: ClientId, key: &[u8]) -> u64 {
        let [written, deleted, range, any] =
            [write_bucket(client, key), delete_bucket(key), range_bucket(client), ANY]
                .map(|bucket| self.0.get(&bucket).copied().unwrap_or(0));
        written.min(deleted).max(range).max(any)
    }
}
