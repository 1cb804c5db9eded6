//! Reading the *undelimited* entries at the start of a log: those of which it is not known where their requests end.
//!
//! The [migration](super::migrate) leaves some if the evidence is gone, or if the disk has no space. No format can bring that
//! knowledge back, so the manifest says how far they reach, until retention trims them. Readers get all of them as one
//! request. A reader that would have to hold too much of it, or could begin in the middle of a batch, is refused.

use quorumline_state::limits::{BATCH_WRITES_MAX, COMMAND_BYTES_MAX};

use super::error::{ReadError, Result};
use super::read::Density;
use super::{Page, Store};

/// What an entry counts for beyond its size, in the memory of whoever holds a request.
pub(super) const ENTRY_OVERHEAD_BYTES: u64 = 128;
/// The most that a reader must hold at once. Any batch fits.
pub(super) const JOINED_BYTES_MAX: u64 =
    COMMAND_BYTES_MAX as u64 + BATCH_WRITES_MAX as u64 * ENTRY_OVERHEAD_BYTES;
const JOINED_ENTRIES_MAX: usize = (JOINED_BYTES_MAX / ENTRY_OVERHEAD_BYTES) as usize;

impl Store {
    /// Fails for a reader that must hold each request whole, if one that goes on at `from` would be too long for that.
    pub fn check_can_stream(&self, from: u64) -> Result<(), ReadError> {
        let to = self.files()?.undelimited_to;
        if from > to {
            return Ok(());
        }
        let page = self.read(from, JOINED_ENTRIES_MAX, JOINED_BYTES_MAX as usize)?;
        match page.entries.last() {
            Some(last) if page.more && last.position < to => {
                // The page may have ended at a hole. Report that error instead, since another replica may have the
                // entries.
                self.read(last.position + 1, 1, 0)?;
                Err(ReadError::TooManyUndelimited { from, whole: self.first_whole_from(from)? })
            }
            _ => Ok(()),
        }
    }

    /// Where to read a log that is trimmed below `first`: at the first position where a request is known to begin.
    ///
    /// A read from the oldest position silently starts there. That is right only if the skipped entries could be the
    /// rest of one batch, so this fails if there are more.
    pub(super) fn oldest_from(&self, first: u64) -> Result<u64, ReadError> {
        match if first == 1 { first } else { self.first_whole_from(first)? } {
            whole if whole - first < BATCH_WRITES_MAX as u64 => Ok(whole),
            whole => Err(ReadError::TrimmedWhereUndelimited { first, whole }),
        }
    }

    /// Passes over what is undelimited, and the rest of its last request.
    fn first_whole_from(&self, position: u64) -> Result<u64, ReadError> {
        let mut next = self.files()?.undelimited_to + 1;
        if next == 1 || position > next {
            return Ok(position);
        }
        while next <= self.head().position {
            let chunk = self.chunk(next, Density::Every)?;
            match chunk.frames.iter().find(|frame| !frame.entry().continued) {
                Some(last) => return Ok(last.position() + 1),
                None => next = chunk.end,
            }
        }
        Ok(next.min(self.head().position + 1))
    }

    /// Takes each undelimited entry for a part of the next one's request.
    pub(super) fn join_undelimited(&self, mut page: Page) -> Result<Page> {
        let (to, followed) =
            (self.files()?.undelimited_to, page.entries.len().saturating_sub(usize::from(!page.more)));
        let undelimited = page.entries[..followed].iter_mut().take_while(|entry| entry.position <= to);
        undelimited.for_each(|entry| entry.continued = true);
        Ok(page)
    }

    /// Call it before such entries join the log.
    pub(super) fn note_undelimited(&self, to: u64) -> Result<()> {
        self.edit_files(|files| (files.undelimited_to < to).then(|| files.undelimited_to = to))
    }
}
