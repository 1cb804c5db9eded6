//! Reading the log. A reader holds the lock only to look in memory and to take the files of that moment.
//!
//! The store keeps no state for a subscriber, which is just a position. So a subscriber cannot hold back trimming, and
//! can move to another replica.

use bytes::Bytes;
use quorumline_state::Entry;

use super::Store;
use super::blocks::Chunk;
use super::error::ReadError;
use super::files;

/// Entries as of `position`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    pub position: u64,
    pub entries: Vec<Entry>,
    /// Whether the page was cut short. A listing that says so can still find its next page empty.
    pub more: bool,
    /// In a listing, the last key that the page has dealt with, which may be a deleted one.
    pub last_key: Option<Bytes>,
}

/// Fills a page. The first entry always fits, so that a reader always makes progress.
pub(super) struct Filling {
    pub page: Page,
    count_max: usize,
    bytes_left: usize,
}

impl Filling {
    pub fn new(position: u64, count_max: usize, bytes_max: usize) -> Self {
        Self {
            page: Page { position, entries: Vec::new(), more: false, last_key: None },
            count_max,
            bytes_left: bytes_max,
        }
    }

    /// How many more entries, and bytes, may fit.
    pub fn room(&self) -> (usize, usize) {
        (self.count_max.saturating_sub(self.page.entries.len()), self.bytes_left)
    }

    /// Says whether the entry fitted.
    pub fn offer(&mut self, entry: Entry) -> bool {
        let bytes = [&entry.key, &entry.value].into_iter().flatten().map(Bytes::len).sum();
        let count = self.page.entries.len();
        self.page.more |= count > 0 && (count >= self.count_max || bytes > self.bytes_left);
        if !self.page.more {
            self.bytes_left = self.bytes_left.saturating_sub(bytes);
            self.page.entries.push(entry);
        }
        !self.page.more
    }
}

/// Which entries a reader of consecutive positions needs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Density {
    Every,
    /// At least those that the [retention](super::retention) keeps.
    Compacted,
}

impl Store {
    /// The log from `from` on. A subscriber at the end gets an empty page.
    ///
    /// A page passes over a restore's gap, but cannot begin inside one: its reader would hold entries that are gone.
    pub fn read(&self, from: u64, count_max: usize, bytes_max: usize) -> Result<Page, ReadError> {
        self.watch_read(|| {
            let position = self.summary(|it| it.position)?;
            if from > position + 1 {
                return Err(ReadError::Future { position });
            }
            let gap_end = |from: u64| self.summary(|it| it.histories.end_of_gap(from.saturating_sub(1)));
            if let Some(first) = gap_end(from)? {
                return Err(ReadError::Trimmed { first });
            }
            let (mut filling, mut next) = (Filling::new(position, count_max, bytes_max), from);
            while next <= position && !filling.page.more {
                // A page that has passed only over a gap would bring its reader no further.
                let is_empty = filling.page.entries.is_empty();
                match self.chunk(next, Density::Every) {
                    Ok(chunk) => {
                        let frames = chunk.frames.iter().take_while(|frame| frame.position() <= position);
                        frames.for_each(|frame| _ = filling.offer(frame.entry()));
                        next = chunk.end;
                    }
                    Err(ReadError::Trimmed { first }) if is_empty => {
                        let first = self.oldest_from(first)?;
                        return Err(ReadError::Trimmed { first: gap_end(first)?.unwrap_or(first) });
                    }
                    Err(error) if is_empty || matches!(error, ReadError::Failed(_)) => return Err(error),
                    Err(_) => filling.page.more = true,
                }
            }
            Ok(self.join_undelimited(filling.page)?)
        })
    }

    /// Some entries from `position` on. The chunk always ends after `position`.
    pub(super) fn chunk(&self, position: u64, density: Density) -> Result<Chunk, ReadError> {
        let (head, files, recent) =
            self.with_recent(|it| (it.position, it.files.clone(), it.tail.chunk(position, it.position)))?;
        if position > head {
            return Err(ReadError::Future { position: head });
        }
        if position == 0 || density == Density::Every && files.is_trimmed(position) {
            return Err(ReadError::Trimmed { first: files.bounds.first });
        }
        if let Some(chunk) = recent {
            return Ok(chunk);
        }
        let segment = match density {
            Density::Every => files::covering(&files.log, position).ok_or(ReadError::NotBackfilled)?,
            Density::Compacted => files.segment(position)?,
        };
        Ok(segment.chunk(position)?)
    }
}
