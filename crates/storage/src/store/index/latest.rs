//! The latest versions of the keys that were last overwritten or found, so that applying seldom searches the index.
//!
//! It is a set-associative cache: a key's hash picks a few places, and a new key takes the one that was filled longest ago.
//! A lookup touches one tag and one entry, and keys that are chosen to collide only miss.

use super::memtable::Key;
use super::{Version, filter};

const WAYS: usize = 4;

/// With the key's first bytes in place, this fills two cache lines.
#[derive(Clone, Default)]
struct Known {
    key: Key,
    /// `None` in an empty place.
    version: Option<Version>,
}

#[derive(Clone, Copy, Default)]
struct Set {
    /// A few bits of each key's hash. 0 for an empty place.
    tags: [u16; WAYS],
    next: u8,
}

#[derive(Default)]
pub(in crate::store) struct LatestVersions {
    sets: Vec<Set>,
    known: Vec<Known>,
    /// How many keys have been added since it last grew.
    added: usize,
    /// What the keys take that are too long to lie in place.
    long_bytes: usize,
}

fn long_bytes(key: &Key) -> usize {
    if key.spilled() { key.len() } else { 0 }
}

impl LatestVersions {
    /// The set and the tag.
    fn place(&self, key: &[u8]) -> (usize, u16) {
        let hash = filter::hash(key);
        ((((hash >> 32) * self.sets.len() as u64) >> 32) as usize, hash as u16 | 1)
    }

    fn find(&self, key: &[u8], (set, tag): (usize, u16)) -> Option<usize> {
        let tags = self.sets.get(set)?.tags;
        let ways = (0..WAYS).filter(|way| tags[*way] == tag);
        ways.map(|way| set * WAYS + way).find(|index| self.known[*index].key[..] == *key)
    }

    /// `None` if it does not know.
    pub fn get(&self, key: &[u8]) -> Option<Version> {
        self.known[self.find(key, self.place(key))?].version
    }

    /// It must be told of every write to a key that it may know. It uses about `bytes_max` for its table, and a quarter of that for long keys.
    pub fn set(&mut self, key: &[u8], version: Version, bytes_max: usize) {
        let version = Some(version);
        if self.added >= self.known.len() / 2 && self.known.len() * size_of::<Known>() < bytes_max {
            self.grow(bytes_max);
        }
        let (set, tag) = self.place(key);
        if let Some(index) = self.find(key, (set, tag)) {
            self.known[index].version = version;
        } else if let Some(Set { tags, next }) = self.sets.get_mut(set) {
            let (way, key) = (usize::from(*next), Key::from_slice(key));
            let old = &mut self.known[set * WAYS + way];
            self.long_bytes -= long_bytes(&old.key);
            let fits = self.long_bytes + long_bytes(&key) <= bytes_max / 4;
            (tags[way], *old) = if fits { (tag, Known { key, version }) } else { (0, Known::default()) };
            self.long_bytes += long_bytes(&old.key);
            (*next, self.added) = ((*next + 1) % WAYS as u8, self.added + 1);
        }
    }

    /// Starts again with a larger table, which happens only a few times.
    fn grow(&mut self, bytes_max: usize) {
        let sets = (8 * self.sets.len()).max(8).min(bytes_max.div_ceil(WAYS * size_of::<Known>()));
        *self = Self {
            sets: vec![Set::default(); sets],
            known: vec![Known::default(); sets * WAYS],
            ..Self::default()
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_knows_most_of_the_keys_that_fit_and_never_an_old_version() {
        for (keys, key_bytes, known_min) in [(1000, 8, 950), (20_000, 8, 2000), (1000, 1000, 100)] {
            let (mut cache, key) = (LatestVersions::default(), |number: u64| format!("{number:key_bytes$}"));
            for position in 0..5 * keys {
                cache.set(key(position % keys).as_bytes(), Version::delete(position), 1 << 19);
            }
            let known = (0..keys).filter_map(|number| Some((number, cache.get(key(number).as_bytes())?)));
            let count =
                known.inspect(|(number, version)| assert_eq!(version.position(), 4 * keys + number)).count();
            assert!(count >= known_min && cache.long_bytes <= 1 << 17, "{count}");
        }
    }
}
