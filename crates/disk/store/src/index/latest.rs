//! The latest versions of the keys that were last overwritten or found, so that applying seldom searches the index.
//!
//! The cache is set-associative: a key's hash picks a set, and a new key replaces the set's oldest. A lookup touches
//! one tag and one entry, and keys that are chosen to collide cause only misses.

use std::hint::black_box;

use super::memtable::Key;
use super::{Version, filter};

const WAYS: usize = 4;

/// With a short key in place, this fills two cache lines.
#[repr(align(64))]
struct Known {
    /// Empty once it has been forgotten.
    key: Key,
    version: Version,
}

#[derive(Clone, Copy, Default)]
struct Set {
    /// A few bits of each key's hash. 0 for a place that has never been filled.
    tags: [u16; WAYS],
    indexes: [u32; WAYS],
    next: u8,
}

#[derive(Default)]
pub(crate) struct LatestVersions {
    sets: Vec<Set>,
    /// Its memory is touched only as places are filled.
    known: Vec<Known>,
    /// The heap memory of keys that are too long to be stored inline.
    long_bytes: usize,
}

fn long_bytes(key: &Key) -> usize {
    if key.spilled() { key.len() } else { 0 }
}

impl LatestVersions {
    /// The set and the tag.
    fn place(&self, hash: u64) -> (usize, u16) {
        ((((hash >> 32) * self.sets.len() as u64) >> 32) as usize, hash as u16 | 1)
    }

    fn find(&self, key: &[u8], (set, tag): (usize, u16)) -> Option<usize> {
        let Set { tags, indexes, .. } = self.sets.get(set)?;
        let ways = (0..WAYS).filter(|way| tags[*way] == tag);
        ways.map(|way| indexes[way] as usize).find(|index| self.known[*index].key[..] == *key)
    }

    /// See [`super::prefetch`]. Each key comes with its hash, and those that it probably knows are removed.
    pub(super) fn prefetch(&self, keys: &mut Vec<(&[u8], u64)>) {
        let set = |hash: u64| self.sets.get(self.place(hash).0);
        let sets = keys.iter().filter_map(|(_, hash)| set(*hash));
        black_box(sets.fold(0, |sum, set| sum ^ set.indexes[0] ^ u32::from(set.next)));
        let mut known = Vec::with_capacity(keys.len());
        keys.retain(|(_, hash)| {
            let way = |set: &Set| set.tags.iter().position(|tag| *tag == self.place(*hash).1);
            let index = set(*hash).and_then(|set| Some(set.indexes[way(set)?]));
            index.inspect(|index| known.push(&self.known[*index as usize])).is_none()
        });
        black_box(known.into_iter().fold(0, |sum, Known { key, version }| {
            sum ^ key.last().map_or(0, |byte| u64::from(*byte))
                ^ version.position()
                ^ u64::from(version.bytes)
        }));
    }

    /// The key's latest version, or `None` on a cache miss. `key` must not be empty.
    pub fn get(&self, key: &[u8]) -> Option<Version> {
        Some(self.known[self.find(key, self.place(filter::hash(key)))?].version)
    }

    /// Caches a version. Call it for every write to a key that may be cached. The table takes about `bytes_max`, and
    /// long keys an eighth of that.
    pub fn set(&mut self, key: &[u8], version: Version, bytes_max: usize) {
        if self.sets.is_empty() {
            self.sets = vec![Set::default(); (bytes_max / (WAYS * size_of::<Known>())).max(1)];
            self.known.reserve_exact(WAYS * self.sets.len());
        }
        let (set, tag) = self.place(filter::hash(key));
        if let Some(index) = self.find(key, (set, tag)) {
            self.known[index].version = version;
            return;
        }
        let Set { tags, indexes, next } = &mut self.sets[set];
        let way = usize::from(std::mem::replace(next, (*next + 1) % WAYS as u8));
        if std::mem::replace(&mut tags[way], tag) == 0 {
            indexes[way] = self.known.len() as u32;
            self.known.push(Known { key: Key::new(), version });
        }
        let (old, key) = (&mut self.known[indexes[way] as usize], Key::from_slice(key));
        self.long_bytes -= long_bytes(&old.key);
        let fits = self.long_bytes + long_bytes(&key) <= bytes_max / 8;
        *old = Known { key: if fits { key } else { Key::new() }, version };
        self.long_bytes += long_bytes(&old.key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_knows_most_of_the_keys_that_fit_and_never_an_old_version() {
        for (keys, key_bytes, known_min) in [(1000, 8, 950), (20_000, 8, 2000), (1000, 1000, 50)] {
            let (mut cache, key) = (LatestVersions::default(), |number: u64| format!("{number:key_bytes$}"));
            for position in 0..5 * keys {
                cache.set(key(position % keys).as_bytes(), Version::delete(position), 1 << 19);
            }
            let known = (0..keys).filter_map(|number| Some((number, cache.get(key(number).as_bytes())?)));
            let count =
                known.inspect(|(number, version)| assert_eq!(version.position(), 4 * keys + number)).count();
            assert!(count >= known_min && cache.long_bytes <= 1 << 16, "{count}");
        }
    }
}
