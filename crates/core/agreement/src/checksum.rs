//! A running checksum of the applied log, which replicas compare to detect a fork.

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::codec::canonical;
use crate::era::Value;

/// The sum, modulo 2^64, of one hash for each applied slot after slot `since`.
///
/// It is a sum and not a chain so that a replica can adopt a peer's earlier start by adding the difference.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Checksum {
    /// Zero, unless the store was written by a release that kept no checksum.
    pub since: u64,
    #[serde(with = "postcard::fixint::le")]
    pub sum: u64,
}

impl Checksum {
    /// Adds a slot: its number, the value that it decided, and every byte of the batches that it applies.
    pub fn add_slot<'a>(&mut self, number: u64, value: &Value, batches: impl Iterator<Item = Summand<'a>>) {
        let hash = batches.fold(xxh3_64_with_seed(&canonical(value), number), |hash, batch| match batch {
            // The same function, from a library that picks the processor's widest instructions at run time.
            Summand::Bytes(bytes) => XxHash3_64::oneshot_with_seed(hash, bytes),
            Summand::Digest(digest) => xxh3_64_with_seed(&digest.to_le_bytes(), hash),
        });
        self.sum = self.sum.wrapping_add(hash);
    }
}

/// How a batch enters the checksum. That follows from its own format, so all replicas agree on it across a raise.
#[derive(Clone, Copy)]
pub(crate) enum Summand<'a> {
    /// Up to cluster version 4, all of it is hashed again when its slot is applied.
    Bytes(&'a [u8]),
    /// A later batch is hashed when it is made or arrives. By the time its slot is decided, it has long left the cache.
    Digest(u64),
}

impl Summand<'_> {
    pub fn digest(batch: &[u8]) -> u64 {
        XxHash3_64::oneshot(batch)
    }
}

/// The sender's checksum at the latest slot that, as far as it knows, both it and the receiver have applied.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Comparison {
    pub slot: u64,
    pub checksum: Checksum,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Earlier releases hash batches with the other library, and a difference would be taken for a fork.
    #[test]
    fn both_libraries_agree_at_every_length_around_their_blocks_whatever_the_seed() {
        let bytes = Vec::from_iter((0..5000_u32).map(|at| (at.wrapping_mul(0x9e37_79b9) >> 24) as u8));
        let mut hash = 1;
        for batch in (0..bytes.len()).map(|length| &bytes[..length]) {
            for seed in [0, u64::MAX, hash] {
                hash = xxh3_64_with_seed(batch, seed);
                assert_eq!(XxHash3_64::oneshot_with_seed(seed, batch), hash);
            }
        }
    }
}
