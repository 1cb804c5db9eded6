//! Tells whether a copy that was found on the disk is of the source's log, by its latest entries.
//!
//! A staging copy of a cluster has the original's identity and another history, so a folder that has followed one
//! would otherwise go on with the other. This is a sample and no proof: two histories may end in the same entries.

use quorumline_state::Entry;
use quorumline_storage::store::{ReadError, Store};

use crate::Error;

/// We compare about this many entries, unless they are larger than this together.
const ENTRIES: usize = 64;
const BYTES_MAX: usize = 256 << 10;
/// The source must scan every position that we look back over, however few of their entries we keep.
const POSITIONS_MAX: u64 = 1 << 16;

pub struct Comparison {
    /// The source should send the entries after this position.
    pub after: u64,
    until: u64,
    ours: std::vec::IntoIter<Entry>,
}

impl Comparison {
    /// `None` if the copy has no log to compare.
    pub fn of(store: &Store) -> Result<Option<Self>, Error> {
        let (first, until) = (store.status().first, store.head().position);
        let first = first.max(until.saturating_sub(POSITIONS_MAX));
        // A copy of some prefixes has gaps, so we look ever further back.
        let (mut after, mut ours) = (until, Vec::new());
        while after >= first && ours.len() < ENTRIES {
            let from = after.saturating_sub(until - after).max(first);
            match store.read(from, 2 * ENTRIES, BYTES_MAX) {
                Ok(page) if !page.more => (after, ours) = (from - 1, page.entries),
                Ok(page) if ours.is_empty() => {
                    let until = page.entries.last().map_or(from - 1, |entry| entry.position);
                    return Ok(Some(Self { after: from - 1, until, ours: page.entries.into_iter() }));
                }
                Err(ReadError::Failed(failure)) => return Err(failure.into()),
                _ => break,
            }
        }
        Ok((after < until).then(|| Self { after, until, ours: ours.into_iter() }))
    }

    /// Takes the source's next entries, up to and including `position`, and says whether that completes the comparison.
    pub fn handle_entries(&mut self, entries: &[Entry], position: u64) -> Result<bool, Error> {
        for theirs in entries.iter().take_while(|entry| entry.position <= self.until) {
            if self.ours.next().as_ref() != Some(theirs) {
                return Err(Error::OtherHistory { position: theirs.position });
            }
        }
        match self.ours.as_slice().first() {
            Some(ours) if ours.position <= position => Err(Error::OtherHistory { position: ours.position }),
            _ => Ok(position >= self.until),
        }
    }
}
