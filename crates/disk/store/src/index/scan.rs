//! The keys of a range as of one position, from the memtables and the runs together.

use super::cursor::Merged;
use super::{Key, Memtable, NodeCache, Run, Version};
use crate::error::Result;
use crate::key_range::Keys;

/// What the memtables say of the first keys of a range. It is a copy, so that nobody holds their lock while the runs are read.
pub(crate) struct Excerpt {
    /// Also of the keys whose versions there are all too late, since passing them is work that a reader must count.
    versions: Vec<(Key, Option<Version>)>,
    /// The first key of the range that it does not cover.
    pub rest: Option<Key>,
    at: u64,
}

impl Excerpt {
    /// Looks at no more than `count` keys of each memtable, and stops once their values pass `bytes`. They come newest first.
    pub fn take<'a>(
        memtables: impl Iterator<Item = &'a Memtable>,
        keys: Keys,
        at: u64,
        count: usize,
        bytes: usize,
    ) -> Self {
        let (mut versions, mut rest) = (Vec::new(), None::<Key>);
        for memtable in memtables {
            let (mut seen, mut weight) = (0, 0);
            memtable.scan(keys.start, at, |key, version| {
                if !keys.contain(key) {
                    return false;
                }
                if seen >= count || weight > bytes {
                    rest = rest.take().into_iter().chain([Key::from_slice(key)]).min();
                    return false;
                }
                versions.push((Key::from_slice(key), version));
                (seen, weight) = (seen + 1, weight + version.map_or(0, |version| version.value_bytes(key)));
                true
            });
        }
        versions.retain(|(key, _)| rest.as_ref().is_none_or(|rest| key < rest));
        versions.sort_by(|(one, _), (other, _)| one.cmp(other));
        versions.dedup_by(|(key, older), (same, newer)| {
            *newer = newer.or(older.filter(|_| key == same));
            key == same
        });
        Self { versions, rest, at }
    }

    /// Shows `visit` each key that this covers, in order, until it returns false. Says whether it has seen them all.
    ///
    /// A key comes with its latest version. That may be a delete, or `None` if the key was first written later.
    pub fn scan(
        &self,
        runs: &[Run],
        cache: &NodeCache,
        keys: Keys,
        mut visit: impl FnMut(&[u8], Option<Version>) -> bool,
    ) -> Result<bool> {
        let keys = Keys { end: self.rest.as_deref().or(keys.end), ..keys };
        let mut merged = Merged::new(runs, Some(cache), keys.start)?;
        let (mut recent, mut key) = (self.versions.iter().peekable(), Vec::new());
        loop {
            let written = merged.first().filter(|first| keys.end.is_none_or(|end| first.key[..] < *end));
            let is_first = |(key, _): &&(Key, _)| written.is_none_or(|it| key[..] <= it.key[..]);
            let (next, mut version) = match (recent.next_if(is_first), written) {
                (Some((recent, version)), _) => (&recent[..], *version),
                (None, Some(written)) => (&written.key[..], None),
                (None, None) => return Ok(true),
            };
            key.clear();
            key.extend_from_slice(next);
            if version.is_none() {
                merged.skip_to(&key, self.at)?;
                version = merged.first().filter(|it| it.key == key).map(|it| it.version()).transpose()?;
            }
            if !visit(&key, version) {
                return Ok(false);
            }
            merged.skip_to(&key, 0)?;
        }
    }
}
