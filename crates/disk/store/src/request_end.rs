//! Finding where the request of a position ends, so that nobody is shown a part of one.

use quorumline_state::{Entry, is_control_key};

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
            None => match self.held_of_request(position)? {
                Some(later) => return self.end_of_request(later.position),
                None => (self.revision_at(position)?, false),
            },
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

    /// Whether this position is known to be [a batch's](quorumline_state::Place::is_of_batch).
    pub fn is_of_batch(&self, position: u64) -> Result<bool, ReadError> {
        Ok(self.held_of_request(position)?.is_some_and(|entry| entry.metadata().place.is_of_batch))
    }

    /// The first entry that the store holds from this position on, if it says that its request had begun by then.
    fn held_of_request(&self, position: u64) -> Result<Option<Entry>, ReadError> {
        let next = self.watch_read(|| self.first_frame(position.max(1), self.head().position))?;
        let had_begun = |entry: &Entry| entry.position - position <= entry.metadata().place.index.into();
        Ok(next.map(|frame| frame.entry()).filter(had_begun))
    }
}
