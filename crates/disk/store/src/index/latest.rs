//! A cache of the keys' latest versions, so that applying and reading seldom search the index.
//!
//! A key's hash picks a *bucket* of four cache lines, which holds whole keys and their encoded versions. So a lookup waits for memory
//! once, and a key of 12 bytes takes about 30. A full bucket drops about what was written longest ago, and keys that are chosen to collide
//! cause only misses.
//!
//! The buckets are divided among *shards*. A shard doubles once its misses have cost enough searches of the index. So the cache stays
//! small if few keys are overwritten, and growing never holds applying up for long.

use std::ops::Range;

use bytes::Bytes;
use prefetch_index::prefetch_index;

use super::{Version, filter};
use crate::limits::CACHE_LINE_BYTES;

const BUCKET_BYTES: usize = 256;
const SHARDS_MAX: usize = 256;
const PREFETCHED_KEYS: usize = 32;
/// A record begins with its own length, its key's length, and a byte of its key's hash.
const HEADER_BYTES: usize = 3;

/// Records, oldest first. Its first byte is the length of them all.
#[derive(Clone)]
#[repr(align(256))]
struct Bucket([u8; BUCKET_BYTES]);

const EMPTY: Bucket = Bucket([0; BUCKET_BYTES]);

impl Bucket {
    fn end(&self) -> usize {
        1 + usize::from(self.0[0])
    }

    fn records(&self) -> impl Iterator<Item = Range<usize>> {
        let mut start = 1;
        std::iter::from_fn(move || {
            let end = (start < self.end()).then(|| start + usize::from(self.0[start]))?;
            Some(std::mem::replace(&mut start, end)..end)
        })
    }

    /// A record's key, and its encoded version.
    fn parts(&self, record: Range<usize>) -> (&[u8], &[u8]) {
        self.0[record.start + HEADER_BYTES..record.end].split_at(self.0[record.start + 1].into())
    }

    #[inline]
    fn find(&self, key: &[u8], hash: u64) -> Option<Range<usize>> {
        self.records()
            .find(|record| self.0[record.start + 2] == hash as u8 && self.parts(record.clone()).0 == key)
    }

    fn remove(&mut self, records: Range<usize>) {
        let end = self.end();
        self.0.copy_within(records.end..end, records.start);
        self.0[0] -= records.len() as u8;
    }

    /// Says whether it had to drop other keys. A key that is too long for a bucket is left out.
    fn push(&mut self, key: &[u8], hash: u64, version: &[u8]) -> bool {
        let Ok(length) = u8::try_from(HEADER_BYTES + key.len() + version.len()) else { return false };
        let excess = (self.end() + usize::from(length)).saturating_sub(BUCKET_BYTES);
        if excess > 0 {
            let last = self.records().find(|record| record.end > excess).expect("an empty bucket has room");
            self.remove(1..last.end);
        }
        let start = self.end();
        let (header, rest) = self.0[start..start + usize::from(length)].split_at_mut(HEADER_BYTES);
        header.copy_from_slice(&[length, key.len() as u8, hash as u8]);
        rest[..key.len()].copy_from_slice(key);
        rest[key.len()..].copy_from_slice(version);
        self.0[0] += length;
        excess > 0
    }
}

struct Shard {
    /// Never empty.
    buckets: Vec<Bucket>,
    /// Both count since the last change of size.
    evictions: usize,
    misses: usize,
}

impl Shard {
    fn new(buckets: usize) -> Self {
        Self { buckets: vec![EMPTY; buckets], evictions: 0, misses: 0 }
    }

    fn index_of(&self, hash: u64) -> usize {
        (((hash >> 32) * self.buckets.len() as u64) >> 32) as usize
    }

    fn resize(&mut self, buckets: usize) {
        for old in std::mem::replace(self, Self::new(buckets)).buckets {
            for (key, version) in old.records().map(|record| old.parts(record)) {
                let hash = filter::hash(key);
                let index = self.index_of(hash);
                self.buckets[index].push(key, hash, version);
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct LatestVersions {
    /// Their number is a power of two, and is fixed at first use.
    shards: Vec<Shard>,
}

/// Each method takes a key's [hash](filter::hash) beside the key.
impl LatestVersions {
    fn shard_of(&self, hash: u64) -> usize {
        (hash >> 8) as usize & self.shards.len().wrapping_sub(1)
    }

    fn bucket(&self, hash: u64) -> Option<&Bucket> {
        self.shards.get(self.shard_of(hash)).map(|shard| &shard.buckets[shard.index_of(hash)])
    }

    /// See [`super::prefetch`]. It removes the keys that it probably knows.
    pub(super) fn prefetch(&self, keys: &mut Vec<(&[u8], u64)>) {
        keys.iter().for_each(|(_, hash)| self.prefetch_bucket(*hash));
        keys.retain(|(_, hash)| {
            self.bucket(*hash)
                .is_none_or(|it| it.records().all(|record| it.0[record.start + 2] != *hash as u8))
        });
    }

    /// Those of these keys that it does not know.
    pub fn unknown(&self, mut keys: impl Iterator<Item = Bytes>) -> Vec<Bytes> {
        let (mut unknown, mut group) = (Vec::new(), Vec::new());
        loop {
            group.extend(keys.by_ref().take(PREFETCHED_KEYS).map(|key| (filter::hash(&key), key)));
            if group.is_empty() {
                return unknown;
            }
            group.iter().for_each(|(hash, _)| self.prefetch_bucket(*hash));
            let missing = group.drain(..).filter(|(hash, key)| self.get(key, *hash).is_none());
            unknown.extend(missing.map(|(_, key)| key));
        }
    }

    fn prefetch_bucket(&self, hash: u64) {
        if let Some(Bucket(bytes)) = self.bucket(hash) {
            (0..BUCKET_BYTES).step_by(CACHE_LINE_BYTES).for_each(|at| prefetch_index(bytes, at));
        }
    }

    /// The key's latest version, or `None` on a cache miss.
    pub fn get(&self, key: &[u8], hash: u64) -> Option<Version> {
        let bucket = self.bucket(hash)?;
        Version::decode(bucket.parts(bucket.find(key, hash)?).1)
    }

    /// Call it for every write of a key.
    pub fn set(&mut self, key: &[u8], hash: u64, encoded: &[u8], bytes_max: usize) {
        if self.shards.is_empty() {
            let count = (bytes_max / BUCKET_BYTES / 64).clamp(1, SHARDS_MAX);
            self.shards.resize_with(1 << count.ilog2(), || Shard::new(1));
        }
        let (index, buckets_max) = (self.shard_of(hash), self.buckets_max(bytes_max));
        let shard = &mut self.shards[index];
        // A small shard need not wait for misses.
        let (buckets, is_small) = (shard.buckets.len(), shard.buckets.len() < 32);
        if buckets < buckets_max && shard.evictions > buckets / 8 && (is_small || shard.misses > buckets / 8)
        {
            shard.resize((2 * buckets).min(buckets_max));
        }
        let index = shard.index_of(hash);
        let bucket = &mut shard.buckets[index];
        if let Some(record) = bucket.find(key, hash) {
            // A record moves to the end only once it is among the next to be dropped.
            let version = record.start + HEADER_BYTES + key.len()..record.end;
            if version.len() == encoded.len() && BUCKET_BYTES - bucket.end() + record.start > BUCKET_BYTES / 3
            {
                return bucket.0[version].copy_from_slice(encoded);
            }
            bucket.remove(record);
        }
        shard.evictions += usize::from(bucket.push(key, hash, encoded));
    }

    /// The index had to be searched for this version.
    pub fn handle_miss(&mut self, key: &[u8], hash: u64, version: &Version, bytes_max: usize) {
        let mut encoded = Vec::with_capacity(64);
        version.encode(&mut encoded);
        self.set(key, hash, &encoded, bytes_max);
        let index = self.shard_of(hash);
        self.shards[index].misses += 1;
    }

    fn buckets_max(&self, bytes_max: usize) -> usize {
        ((bytes_max / BUCKET_BYTES) >> self.shards.len().max(1).ilog2()).max(1)
    }

    /// Shrinks one shard that is over its share of `bytes_max`, and says whether there was one.
    pub fn shrink(&mut self, bytes_max: usize) -> bool {
        let buckets_max = self.buckets_max(bytes_max);
        let large = self.shards.iter_mut().find(|shard| shard.buckets.len() > buckets_max);
        large.map(|shard| shard.resize(buckets_max)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn delete(position: u64) -> Vec<u8> {
        let mut encoded = Vec::new();
        Version::delete(position).encode(&mut encoded);
        encoded
    }

    fn bytes(cache: &LatestVersions) -> usize {
        cache.shards.iter().map(|shard| shard.buckets.len() * BUCKET_BYTES).sum()
    }

    /// Writes each key five times in turn, as applying would, and returns how many the cache then knows.
    fn overwrite(cache: &mut LatestVersions, keys: u64, key_bytes: usize, bytes_max: usize) -> usize {
        let key = |number: u64| format!("{number:key_bytes$}").into_bytes();
        for position in 0..5 * keys {
            let key = &key(position % keys);
            let previous = position.checked_sub(keys).map(Version::delete);
            match cache.get(key, filter::hash(key)) {
                None => {
                    previous.iter().for_each(|it| cache.handle_miss(key, filter::hash(key), it, bytes_max))
                }
                known => assert_eq!(known, previous),
            }
            cache.set(key, filter::hash(key), &delete(position), bytes_max);
        }
        assert!(bytes(cache) <= bytes_max);
        (0..keys).map(key).filter(|key| cache.get(key, filter::hash(key)).is_some()).count()
    }

    #[test]
    fn it_knows_most_of_the_keys_that_fit_and_never_an_old_version() {
        // Keys of 250 bytes fit a bucket only while their positions are small.
        for (keys, key_bytes, known_min) in
            [(1000, 8, 950), (20_000, 8, 18_000), (100_000, 8, 25_000), (100, 250, 0), (1000, 1000, 0)]
        {
            let known = overwrite(&mut LatestVersions::default(), keys, key_bytes, 1 << 19);
            assert!(known >= known_min, "{known} of {keys}");
        }
    }

    #[test]
    fn it_grows_for_overwrites_but_not_for_new_keys_and_shrinks_on_demand() {
        let (mut cache, bytes_max) = (LatestVersions::default(), 64 << 20);
        for key in (0..600_000_u64).map(u64::to_le_bytes) {
            cache.set(&key, filter::hash(&key), &delete(1), bytes_max);
        }
        assert_eq!(bytes(&cache), 2 << 20);
        assert!(overwrite(&mut cache, 200_000, 9, bytes_max) > 190_000 && bytes(&cache) <= 16 << 20);
        while cache.shrink(1 << 20) {}
        assert_eq!(bytes(&cache), 1 << 20);
    }
}
