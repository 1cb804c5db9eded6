//! Reading the keys as of one position in the order in which they lie on the disk, which is that of their entries' positions.
//!
//! A listing in order of key pays a read for each value. This pays for every byte that the store holds, wanted or not, so it is
//! the cheaper way to get a large share of the keys.
//!
//! It can also outlast the log. If the store gives up the scan's position, or the log that follows it, the scan moves on to the
//! present. That is sound as in a [catch-up](super::CatchUp): an entry that it then leaves out has been superseded by one that it has
//! yet to reach, and from its first position on it gives the deletes too.

use super::blocks::Frame;
use super::error::{ReadError, Result};
use super::key_range::Keys;
use super::maintenance::RetentionFilter;
use super::memory::Memory;
use super::read::{Density, Filling};
use super::retention::Reader;
use super::{Page, Store};

/// How many of the store's bytes are sampled to choose the order.
const SAMPLES: u64 = 256;
/// How much one page may scan. Its entries keep that much memory alive.
const SCANNED_BYTES_MAX: u64 = 2 << 20;

/// How far [`Store::list_by_position`] has come. The default is the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Scan {
    /// It has dealt with the entries up to this position. It may be set back to any entry of the last page.
    pub after: u64,
    /// The first page's position, and the latest's. Both are 0 until there is one.
    first_at: u64,
    at: u64,
    /// What `after` was when it last moved on.
    round_from: u64,
}

impl Scan {
    /// The scan as of the head. A purge rules that out, since the reader may hold the value, and never see the purge's entry.
    fn moved_on(self, memory: &Memory) -> Option<Self> {
        let at = memory.head.position;
        let has_deletes = memory.files.bounds.deletes_from <= self.first_at.max(self.after) + 1;
        (at > self.at && has_deletes && memory.machine.purges().last() <= self.first_at).then_some(Self {
            round_from: self.after,
            at,
            ..self
        })
    }

    /// Whether to move on from its end, for lack of a log from there. A scan that does not gain on the writers would never end.
    fn should_go_on(self, memory: &Memory) -> bool {
        memory.files.is_trimmed(self.at + 1) && memory.head.position - self.at < self.at - self.round_from
    }

    fn resumed(self, memory: &Memory) -> Result<Self, ReadError> {
        let head = memory.head.position;
        match memory.recent.read().readable(Keys::default(), Some(self.at)) {
            _ if self.at == 0 => Ok(Self { first_at: head, at: head, ..self }),
            Ok(_) if self.after < self.at => Ok(self),
            Ok(_) | Err(ReadError::Expired) => self.moved_on(memory).ok_or(ReadError::Expired),
            Err(error) => Err(error),
        }
    }
}

impl Store {
    /// Whether [`Self::list_by_position`] would read less than half as much as a listing of these keys.
    pub fn is_cheaper_by_position(&self, is_wanted: impl Fn(&[u8]) -> bool) -> Result<bool, ReadError> {
        self.watch_read(|| {
            let files = self.files()?;
            let retention_filter = RetentionFilter::new(self, &files.retention, 0)?;
            let segments = || files.compacted.iter().chain(&files.log);
            let bytes: u64 = segments().map(|segment| segment.extent.entry_bytes).sum();
            let (stride, mut offset, mut listing_bytes) = (bytes.div_ceil(SAMPLES), 0, 0);
            for segment in segments() {
                while offset < segment.extent.entry_bytes {
                    let (frame, _) = segment.frame_holding(offset)?;
                    if is_listed(&frame, &is_wanted, &retention_filter, files.head.position)? {
                        listing_bytes +=
                            stride * self.0.limits.seek_interval_bytes.max(frame.size()) / frame.size();
                    }
                    offset += stride;
                }
                offset -= segment.extent.entry_bytes;
            }
            Ok(listing_bytes > 2 * bytes)
        })
    }

    /// The next entries of the wanted keys, and the scan after them. Played in order, all pages give the keys as of the last one's
    /// position. As with [`Self::list`], a page can be empty and yet not the last.
    pub fn list_by_position(
        &self,
        is_wanted: impl Fn(&[u8]) -> bool,
        scan: Scan,
        count_max: usize,
        bytes_max: usize,
    ) -> Result<(Page, Scan), ReadError> {
        self.watch_read(|| {
            let scan = scan.resumed(&*self.memory()?)?;
            let (Scan { after, first_at, at, .. }, files) = (scan, self.files()?);
            self.0.listings.lock().handle_page(at, Reader::Scan, true);
            let retention_filter = RetentionFilter::new(self, &files.retention, 0)?;
            let (mut filling, mut next, mut scanned) = (Filling::new(at, count_max, bytes_max), after + 1, 0);
            while next <= at && !filling.page.more {
                let chunk = self.chunk(next, Density::Compacted)?;
                next = chunk.end.min(at + 1);
                for frame in chunk.frames.iter().take_while(|frame| frame.position() <= at) {
                    let is_given = match frame.is_delete() {
                        true => frame.position() > first_at && frame.key().is_some_and(&is_wanted),
                        false => is_listed(frame, &is_wanted, &retention_filter, at)?,
                    };
                    if is_given && !filling.offer(frame.entry()) {
                        next = frame.position();
                        break;
                    }
                    scanned += frame.size();
                }
                filling.page.more |= scanned >= SCANNED_BYTES_MAX && next <= at;
            }
            // Maintenance may have dropped entries that the page needs while it was read.
            let (memory, mut page) = (self.memory()?, filling.page);
            if memory.files.bounds.deletes_from.min(next) > first_at.max(after) + 1 {
                return Err(ReadError::Expired);
            }
            if memory.recent.read().readable(Keys::default(), Some(at)).is_err() {
                return Ok((Page { entries: Vec::new(), more: true, ..page }, scan));
            }
            let scan = Scan { after: next - 1, ..scan };
            page.more |= scan.should_go_on(&memory) && scan.moved_on(&memory).is_some();
            drop(memory);
            if !page.more {
                self.0.listings.lock().handle_page(at, Reader::Scan, false);
            }
            Ok((page, scan))
        })
    }
}

fn is_listed(
    frame: &Frame,
    is_wanted: impl Fn(&[u8]) -> bool,
    retention_filter: &RetentionFilter,
    at: u64,
) -> Result<bool> {
    let key = frame.key().filter(|key| !frame.is_delete() && is_wanted(key));
    key.map_or(Ok(false), |key| retention_filter.is_latest_at(frame, key, at))
}
