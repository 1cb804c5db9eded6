//! The newest entries of the log, in memory.
//!
//! Applying encodes each entry straight into a *page*, as a segment will hold it. A checkpoint writes whole pages, and looks
//! only at their [`Mark`]s. Pages are reused, so an entry costs no allocation. Readers get copies, and so pin no page.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use prefetch_index::prefetch_index;
use quorumline_state::{Entry, Payer, Text};

use super::blocks::{Chunk, Frame, Mark};
use super::cost::log_cost;
use super::limits::{CACHE_LINE_BYTES, ENTRY_OVERHEAD_BYTES, Limits};

/// How many entries a reader takes at once, while apply waits.
const CHUNK_ENTRIES: usize = 64;
const PREFETCHED_BYTES: usize = 4096;

/// Consecutive frames. A page that has been closed is never empty.
#[derive(Default)]
pub(super) struct Page {
    pub bytes: Vec<u8>,
    pub marks: Vec<Mark>,
    /// Where each frame starts in `bytes`.
    starts: Vec<u32>,
}

struct SharedPage(Arc<Page>);

impl AsRef<[u8]> for SharedPage {
    fn as_ref(&self) -> &[u8] {
        &self.0.bytes
    }
}

impl Page {
    /// What its entries count for against the limits on memory.
    pub fn weight(&self) -> u64 {
        self.bytes.len() as u64 + ENTRY_OVERHEAD_BYTES * self.marks.len() as u64
    }

    pub fn bytes_of(&self, frames: Range<usize>) -> &[u8] {
        let start = |index: usize| self.starts.get(index).map_or(self.bytes.len(), |start| *start as usize);
        &self.bytes[start(frames.start)..start(frames.end)]
    }

    /// The index of the first entry at or after `position`. Only a mirror has gaps, and needs the search.
    fn index_of(&self, position: u64) -> usize {
        let guess = position.saturating_sub(self.marks.first().map_or(0, |first| first.position)) as usize;
        match self.marks.get(guess) {
            Some(mark) if mark.position == position => guess,
            _ => self.marks.partition_point(|mark| mark.position < position),
        }
    }

    fn last_position(&self) -> u64 {
        self.marks.last().expect("a closed page has an entry").position
    }

    fn clear(&mut self) {
        self.bytes.clear();
        self.marks.clear();
        self.starts.clear();
    }
}

/// The entries from `start` up to the head: all that are unwritten, and a few before them.
#[derive(Default)]
pub(super) struct Tail {
    start: u64,
    closed: VecDeque<Arc<Page>>,
    open: Page,
    /// Empty pages. Fresh memory would cost a page fault for every few entries.
    spares: Vec<Page>,
    weight: u64,
    /// The [weight](Page::weight) of the entries that no checkpoint has written, and how many those are.
    pub unwritten_bytes: u64,
    unwritten_count: u64,
}

impl Tail {
    pub fn new(start: u64) -> Self {
        Self { start, ..Self::default() }
    }

    pub fn push(&mut self, entry: &Entry<impl Text>, payer: Option<Payer>, page_bytes: usize) -> Mark {
        let last = self.open.marks.last().or_else(|| self.closed.back()?.marks.last());
        let (continues, bytes_max) = (last.is_some_and(|last| last.is_continued), log_cost(entry) as usize);
        if self.open.bytes.len() + bytes_max > page_bytes {
            self.close(page_bytes);
        }
        // A large entry gets a page of its own size, which readers can share.
        let mut large = (bytes_max > page_bytes).then(Page::default);
        let page = large.as_mut().unwrap_or(&mut self.open);
        if page.marks.is_empty() {
            page.bytes.reserve_exact(page_bytes.max(bytes_max));
        }
        page.starts.push(page.bytes.len() as u32);
        let mark = Frame::encode(entry, payer, continues, &mut page.bytes);
        page.marks.push(mark);
        // A reused page has left the processor's cache.
        let ahead = page.bytes.len() + PREFETCHED_BYTES;
        let lines = (ahead - (mark.size as usize).min(PREFETCHED_BYTES)..ahead).step_by(CACHE_LINE_BYTES);
        lines.for_each(|at| prefetch_index(&page.bytes, at));
        self.closed.extend(large.map(Arc::new));
        let weight = u64::from(mark.size) + ENTRY_OVERHEAD_BYTES;
        (self.weight, self.unwritten_bytes) = (self.weight + weight, self.unwritten_bytes + weight);
        self.unwritten_count += 1;
        mark
    }

    /// A page that is mostly empty is copied, so that the tail's memory stays close to its weight.
    fn close(&mut self, page_bytes: usize) {
        let Page { bytes, marks, starts } = &self.open;
        if marks.is_empty() {
            return;
        }
        let page = if bytes.len() < page_bytes / 4 * 3 {
            let copy = Page { bytes: bytes.clone(), marks: marks.clone(), starts: starts.clone() };
            self.open.clear();
            copy
        } else {
            std::mem::replace(&mut self.open, self.spares.pop().unwrap_or_default())
        };
        self.closed.push_back(Arc::new(page));
    }

    /// The entries after `written`, which is where an earlier call's ended. They stay here until they are evicted.
    pub fn pages_after(&mut self, written: u64, limits: &Limits) -> Vec<Arc<Page>> {
        self.close(limits.page_bytes());
        let first = self.closed.partition_point(|page| page.last_position() <= written);
        assert!(self.closed.get(first).is_none_or(|page| page.marks[0].position > written));
        self.closed.range(first..).cloned().collect()
    }

    pub fn handle_written(&mut self, pages: &[Arc<Page>]) {
        for page in pages {
            self.unwritten_bytes -= page.weight();
            self.unwritten_count -= page.marks.len() as u64;
        }
    }

    /// What the unwritten entries will take in a segment.
    pub fn unwritten_frame_bytes(&self) -> u64 {
        self.unwritten_bytes - ENTRY_OVERHEAD_BYTES * self.unwritten_count
    }

    /// Drops the oldest written pages, while those weigh more than `weight_max`. The result is to be freed unlocked.
    pub fn evict(&mut self, weight_max: u64, limits: &Limits) -> Vec<Page> {
        let mut garbage = Vec::new();
        while self.weight > weight_max + self.unwritten_bytes {
            let page = self.closed.pop_front().expect("written pages are closed");
            (self.weight, self.start) = (self.weight - page.weight(), page.last_position() + 1);
            let Some(mut page) = Arc::into_inner(page) else { continue };
            if page.bytes.capacity() == limits.page_bytes() && self.spares.len() < limits.spare_pages() {
                page.clear();
                self.spares.push(page);
            } else {
                garbage.push(page);
            }
        }
        garbage
    }

    /// The first page with an entry at or after `position`, or else the open one. A closed one comes with its handle.
    fn page_of(&self, position: u64) -> Option<(&Page, Option<&Arc<Page>>)> {
        let closed = || self.closed.get(self.closed.partition_point(|page| page.last_position() < position));
        (position >= self.start).then(|| closed().map_or((&self.open, None), |page| (page, Some(page))))
    }

    fn read(page: &Page, handle: Option<&Arc<Page>>, frames: Range<usize>) -> impl Iterator<Item = Frame> {
        let wanted = page.bytes_of(frames.clone());
        let mut bytes = match handle.filter(|_| 2 * wanted.len() > page.bytes.capacity()) {
            Some(handle) => Bytes::from_owner(SharedPage(handle.clone())).slice_ref(wanted),
            None => Bytes::copy_from_slice(wanted),
        };
        page.marks[frames].iter().map(move |mark| Frame::encoded(bytes.split_to(mark.size as usize)))
    }

    pub fn frame(&self, position: u64) -> Option<Frame> {
        let (page, handle) = self.page_of(position)?;
        let index = page.index_of(position);
        page.marks.get(index).filter(|mark| mark.position == position)?;
        Self::read(page, handle, index..index + 1).next()
    }

    /// Some entries from `position` on, and none after `head`.
    pub fn chunk(&self, position: u64, head: u64) -> Option<Chunk> {
        let (page, handle) = self.page_of(position)?;
        let first = page.index_of(position);
        let last = (first + CHUNK_ENTRIES).min(page.index_of(head + 1)).max(first);
        let end = match page.marks.get(last) {
            Some(next) => next.position,
            None if handle.is_some() => page.last_position() + 1,
            None => head + 1,
        };
        Some(Chunk { frames: Self::read(page, handle, first..last).collect(), end: end.min(head + 1) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entry(position: u64) -> Entry {
        let value = vec![position as u8; [3, 40, 90, 600][position as usize % 7 % 4]];
        Entry { position, key: Some("key".into()), value: Some(value.into()), ..Entry::default() }
    }

    #[test]
    fn what_a_reader_holds_outlives_the_reuse_of_its_page_and_gaps_are_passed_over() {
        let (mut tail, limits, mut held, mut written) = (Tail::new(1), Limits::tiny(), Vec::new(), 0);
        for head in (1..400).filter(|position| position % 5 != 0) {
            tail.push(&entry(head), None, limits.page_bytes());
            let (mut next, mut read) = (tail.start, Vec::new());
            while next <= head {
                let chunk = tail.chunk(next, head).unwrap();
                read.extend(chunk.frames);
                next = chunk.end;
            }
            assert!(read.iter().map(Frame::position).eq((tail.start..=head).filter(|at| at % 5 != 0)));
            assert!(
                (0..head + 2)
                    .filter_map(|at| tail.frame(at))
                    .map(|it| it.entry())
                    .eq(read.iter().map(Frame::entry))
            );
            held.extend(read.into_iter().filter(|_| head % 31 == 0));
            if head % 9 == 0 {
                let pages = tail.pages_after(std::mem::replace(&mut written, head), &limits);
                tail.handle_written(&pages);
                drop(pages);
                tail.evict(limits.tail_bytes, &limits);
                assert!(tail.unwritten_bytes == 0 && tail.weight <= limits.tail_bytes);
            }
        }
        assert!(held.len() > 20 && held.iter().all(|frame| frame.entry() == entry(frame.position())));
    }
}
