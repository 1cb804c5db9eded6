//! Finding where the request of a position ends, so that nobody is shown a part of one.

use quorumline_state::is_control_key;

use super::Store;
use super::error::ReadError;
use super::read::Density;

impl Store {
    /// The last position of the request that this position is part of, among the entries that the store holds.
    pub fn end_of_request(&self, position: u64) -> Result<u64, ReadError> {
        let head = self.head().position;
        if position == 0 || position >= head {
            return Ok(position);
        }
        let (revision, mut is_continued) = match self.entry_at(position)? {
            Some(entry) if !entry.continued => return Ok(position),
            Some(entry) => (Some(entry.revision()), true),
            None => (self.revision_at(position)?, false),
        };
        self.watch_read(|| {
            let (mut end, mut next) = (position, position + 1);
            while next <= head {
                let chunk = self.chunk(next, Density::Compacted)?;
                for entry in chunk.frames.iter().map(|frame| frame.entry()) {
                    // Entries between may be trimmed, or not copied. But only one request of a revision has users' keys.
                    let is_users = entry.key.as_deref().is_some_and(|key| !is_control_key(key));
                    let is_next = is_continued && entry.position == end + 1;
                    if is_next || is_users && Some(entry.revision()) == revision {
                        (end, is_continued) = (entry.position, entry.continued);
                    } else if Some(entry.revision()) != revision {
                        return Ok(end);
                    }
                    if !entry.continued {
                        return Ok(end);
                    }
                }
                next = chunk.end;
            }
            Ok(end)
        })
    }
}
