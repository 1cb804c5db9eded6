//! Where the recent requests ended, for positions whose entries have been trimmed.
//!
//! A stream stays readable at every position since its floor, although the other keys' entries are gone. A read at such a
//! position must name the end of that position's request, and no entry is left to tell. So the machine keeps one bit for each
//! position. Followers do not have this table: they ask a replica.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::Malformed;
use crate::rows::{self, Dirty, Row};

const PAGE_POSITIONS: u64 = 4096;
/// The table has at most 1 MiB of bits, and so covers the last 8 million positions at least.
const PAGES_MAX: usize = 2048;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RequestEnds {
    /// The first position that the table covers. `None` until the first request of cluster version 4.
    pub(crate) first: Option<u64>,
    /// By page number. A bit is set if its entry is not the last of its request. Bytes and pages that are absent are zero.
    pages: BTreeMap<u64, Vec<u8>>,
}

/// A position's page, its byte in the page, and its bit in the byte.
fn address(position: u64) -> (u64, usize, u8) {
    (position / PAGE_POSITIONS, (position % PAGE_POSITIONS / 8) as usize, 1 << (position % 8))
}

impl RequestEnds {
    /// The last position of the request that `position` is part of, if the table covers that. The log must have reached `position`.
    pub fn end_of(&self, position: u64) -> Option<u64> {
        let is_continued = |position| {
            let (page, byte, bit) = address(position);
            self.pages.get(&page).and_then(|page| page.get(byte)).is_some_and(|byte| byte & bit != 0)
        };
        self.first.filter(|first| *first <= position)?;
        (position..).find(|position| !is_continued(*position))
    }

    /// Starts the table at this position, unless it has started already.
    pub(crate) fn begin(&mut self, first: u64, dirty: &mut Dirty) {
        if self.first.is_none() {
            self.first = Some(first);
            dirty.insert(Row::RequestEndsFirst);
        }
    }

    /// Records that the entry at this position is not the last of its request. Does nothing before the table has started.
    pub(crate) fn note_continued(&mut self, position: u64, dirty: &mut Dirty) {
        if self.first.is_none() {
            return;
        }
        let (number, byte, bit) = address(position);
        let page = self.pages.entry(number).or_default();
        page.resize(page.len().max(byte + 1), 0);
        page[byte] |= bit;
        dirty.insert(Row::RequestEnds(number));
        if self.pages.len() > PAGES_MAX
            && let Some((oldest, _)) = self.pages.pop_first()
        {
            self.first = Some((oldest + 1) * PAGE_POSITIONS);
            dirty.extend([Row::RequestEnds(oldest), Row::RequestEndsFirst]);
        }
    }

    pub(crate) fn rows(&self) -> impl Iterator<Item = Row> {
        self.pages.keys().copied().map(Row::RequestEnds).chain(self.first.map(|_| Row::RequestEndsFirst))
    }

    pub(crate) fn page_row(&self, number: u64) -> Option<Bytes> {
        self.pages.get(&number).map(rows::encode)
    }

    pub(crate) fn load_page(&mut self, number: u64, row: &[u8]) -> Result<(), Malformed> {
        rows::decode(row).map(|page| drop(self.pages.insert(number, page)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_table_finds_ends_across_pages_and_forgets_the_oldest_page() {
        let (mut ends, dirty) = (RequestEnds::default(), &mut Dirty::default());
        ends.note_continued(5, dirty);
        assert_eq!(ends.end_of(5), None);
        ends.begin(10, dirty);
        (4090..4100).for_each(|position| ends.note_continued(position, dirty));
        let found = [9, 10, 4089, 4090, 4099, 4100, 4101].map(|position| ends.end_of(position));
        assert_eq!(found, [None, Some(10), Some(4089), Some(4100), Some(4100), Some(4100), Some(4101)]);

        (2..=PAGES_MAX as u64).for_each(|page| ends.note_continued(page * PAGE_POSITIONS, dirty));
        assert_eq!([4095, 4096].map(|position| ends.end_of(position)), [None, Some(4100)]);
        assert_eq!(ends.rows().count(), PAGES_MAX + 1);
    }
}
