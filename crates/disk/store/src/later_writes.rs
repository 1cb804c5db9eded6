//! What was written after a position, deletes included.

use quorumline_state::Entry;

use super::Store;
use super::error::ReadError;
use super::key_range::Keys;
use super::limits::COUNTED_KEYS_MAX;

impl Store {
    /// Whether any of a bounded number of the range's first keys was put or deleted after `position`. If not, also returns
    /// where the rest begin, if there may be any. It reads only the index.
    pub fn is_written_after(&self, keys: Keys, position: u64) -> Result<(bool, Option<Vec<u8>>), ReadError> {
        self.watch_read(|| {
            let (excerpt, files) = self.excerpt(keys, self.head().position, COUNTED_KEYS_MAX, usize::MAX)?;
            let (mut is_written, mut looked_at) = (false, 0);
            let mut next = excerpt.rest.as_ref().map(|rest| rest.to_vec());
            excerpt.scan(&files.runs, &self.0.cache, keys, |key, version| {
                is_written = version.is_some_and(|version| version.position() > position);
                looked_at += 1;
                if looked_at > COUNTED_KEYS_MAX {
                    next = Some(key.to_vec());
                }
                !is_written && looked_at <= COUNTED_KEYS_MAX
            })?;
            // A position that only a listing keeps readable has lost the deletes after it.
            let kept_from = files.bounds.compaction_point.min(files.retention.floors.highest(keys));
            match is_written {
                true => Ok((true, None)),
                false if position < kept_from => Err(ReadError::Trimmed { first: kept_from }),
                false => Ok((false, next)),
            }
        })
    }

    /// The entry that replaced or deleted the key's entry at `position`, if there is one and the store still has it.
    pub fn successor(&self, key: &[u8], position: u64) -> Result<Option<Entry>, ReadError> {
        let next = self.watch_read(|| Ok(self.superseded_at(key, position)?))?;
        next.map_or(Ok(None), |next| self.entry_at(next))
    }
}
