//! Finding a revision or a time in the log, and reading what has changed in a range of keys since.
//!
//! Neither revisions nor times fall from one position to the next, so a binary search of the entries needs no index.

use quorumline_state::{Entry, Machine, Stream};

use super::blocks::Frame;
use super::error::ReadError;
use super::files::covering;
use super::key_range::Keys;
use super::limits::CHANGES_SCANNED_BYTES_MAX;
use super::read::{Density, Filling};
use super::{Page, Store};

/// The result of a binary search: two adjacent entries among those that the store still holds.
struct Border {
    /// The last entry that is early enough.
    early: Option<Frame>,
    /// The first that is not.
    late: Option<Frame>,
    /// The position before that one, or else the head.
    before_late: u64,
}

impl Store {
    /// The last position whose revision is at most this. Where trimming has removed the entries that would tell, the
    /// answer is an earlier position, at which the keys that can still be read were the same.
    pub fn position_at_revision(&self, revision: u64) -> Result<u64, ReadError> {
        self.watch_read(|| {
            let border = self.border(|entry| entry.revision() <= revision)?;
            let begins_next = border.late.as_ref().is_some_and(|frame| {
                let is_users = frame.key().is_some_and(|key| !quorumline_state::is_control_key(key));
                is_users && !frame.continues() && frame.entry().revision() - 1 == revision
            });
            let found = if begins_next { border.before_late } else { self.last_known(&border)? };
            let floor = self.with_machine(|machine| machine.uncompacted().floor())?;
            Ok(floor.filter(|(_, there)| *there <= revision).map_or(found, |(floor, _)| found.max(floor)))
        })
    }

    /// Like [`Self::position_at_revision`], for a time in milliseconds since 1970.
    pub fn position_at_time(&self, time_ms: u64) -> Result<u64, ReadError> {
        self.watch_read(|| self.last_known(&self.border(|entry| entry.time_ms() <= time_ms)?))
    }

    /// The entry at this position, if the log or a key's history still holds it.
    pub fn entry_at(&self, position: u64) -> Result<Option<Entry>, ReadError> {
        self.watch_read(|| Ok(self.first_frame(position, position)?.map(|frame| frame.detached().entry())))
    }

    /// The log's revision at a position. `None` if the entries that would tell have been trimmed, or were never copied.
    pub fn revision_at(&self, position: u64) -> Result<Option<u64>, ReadError> {
        self.watch_read(|| {
            if let Some(revision) = self.memory()?.revision_at(position) {
                return Ok(Some(revision));
            }
            if let Some(frame) = self.first_frame(position.max(1), position)? {
                return Ok(Some(frame.entry().revision()));
            }
            let Border { early, late, .. } = self.border(|entry| entry.position <= position)?;
            let least = early.as_ref().map_or(1, |frame| frame.entry().revision());
            let most = match &late {
                Some(frame) => frame.entry().revision(),
                None => self.with_machine(|machine| machine.revisions().current)?,
            };
            // A stream may know that the request of `early` reaches this far.
            let ends_request = |machine: &Machine| {
                let end = |stream: &Stream| stream.request_end(early.as_ref()?.position());
                machine.streams().iter().any(|(_, stream)| end(stream) >= Some(position))
            };
            Ok((position == 0 || least == most || self.with_machine(ends_request)?).then_some(least))
        })
    }

    /// The revision of the first entry that the store holds from this position on, or else the log's.
    pub fn next_revision_kept(&self, position: u64) -> Result<u64, ReadError> {
        self.watch_read(|| {
            let (head, current) = self.with_machine(|it| (it.position(), it.revisions().current))?;
            Ok(self.first_frame(position.max(1), head)?.map_or(current, |frame| frame.entry().revision()))
        })
    }

    /// The entries of these keys from position `from` on, which may be before the log's first, but must be after their
    /// [`Self::history_start`]. Also returns the position to go on from. It scans all that the store holds, so a page can
    /// be empty and yet not the last.
    pub fn changes(
        &self,
        keys: Keys,
        from: u64,
        count_max: usize,
        bytes_max: usize,
    ) -> Result<(Page, u64), ReadError> {
        self.watch_read(|| {
            let position = self.memory()?.head.position;
            if from > position + 1 {
                return Err(ReadError::Future { position });
            }
            let (mut filling, mut next, mut scanned) =
                (Filling::new(position, count_max, bytes_max), from, 0);
            while next <= position && !filling.page.more {
                let chunk = self.chunk(next, Density::Compacted)?;
                let mut frames = chunk.frames.iter().take_while(|frame| frame.position() <= position);
                let is_wanted = |frame: &Frame| frame.key().is_some_and(|key| keys.contain(key));
                let left_out = frames.find(|frame| is_wanted(frame) && !filling.offer(frame.entry()));
                next = left_out.map_or(chunk.end.min(position + 1), Frame::position);
                scanned += chunk.frames.iter().map(Frame::size).sum::<u64>();
                filling.page.more |= scanned >= CHANGES_SCANNED_BYTES_MAX && next <= position;
            }
            // This comes last, since a floor may have risen during the scan.
            match self.history_start(keys) {
                start if start >= from => Err(ReadError::Trimmed { first: start + 1 }),
                _ => Ok((filling.page, next)),
            }
        })
    }

    /// Like [`Self::read`], but it leaves out entries without a key, and reaches back beyond the log as far as the
    /// [uncompacted history](quorumline_state::Uncompacted). `None` if that does not include `from`.
    pub fn read_uncompacted(
        &self,
        from: u64,
        count_max: usize,
        bytes_max: usize,
    ) -> Result<Option<Page>, ReadError> {
        if self.with_machine(|machine| machine.uncompacted().floor())?.is_none_or(|(floor, _)| from <= floor)
        {
            return Ok(None);
        }
        let (mut page, mut next) = self.changes(Keys::default(), from, count_max, bytes_max)?;
        while page.more && page.entries.len() < 2 {
            let earlier = page.entries;
            (page, next) = self.changes(Keys::default(), next, 1, bytes_max)?;
            page.entries.splice(..0, earlier);
        }
        // The rest of a request may have had no keys. So the next entry tells whether one is continued, and the last waits.
        let mut next_revision = page.entries.pop_if(|_| page.more).map(|entry| entry.revision());
        for entry in page.entries.iter_mut().rev() {
            entry.continued &= next_revision.replace(entry.revision()) == Some(entry.revision());
        }
        Ok(Some(page))
    }

    /// The last position that is known to be early enough.
    fn last_known(&self, border: &Border) -> Result<u64, ReadError> {
        let (early, files) = (border.early.as_ref().map_or(0, Frame::position), self.files()?);
        // The log holds every entry of its range, so a gap in it is a restore's, or is of keys that a follower does not copy.
        let mut known = early;
        while let Some(segment) = covering(&files.log, known + 1).filter(|_| known < border.before_late) {
            known = segment.end() - 1;
        }
        Ok(if known >= files.head.position { border.before_late } else { known.min(border.before_late) })
    }

    /// Searches back from the head in growing steps, since most searches are for something recent.
    fn border(&self, is_early: impl Fn(&Entry) -> bool) -> Result<Border, ReadError> {
        let head = self.memory()?.head.position;
        let mut border = Border { early: None, late: None, before_late: head };
        // The positions that are left to look at are after `low`, and up to `high`.
        let (mut low, mut high, mut step) = (0, head, 1u64);
        while low < high {
            let from = high + 1 - step.min((high - low).div_ceil(2));
            step = step.saturating_mul(4);
            match self.first_frame(from, high)? {
                Some(frame) if is_early(&frame.entry()) => {
                    (low, border.early) = (frame.position(), Some(frame))
                }
                Some(frame) => {
                    (high, border.before_late, border.late) = (from - 1, frame.position() - 1, Some(frame))
                }
                None => high = from - 1,
            }
        }
        Ok(border)
    }

    /// The first entry in `from..=to` that the store still holds.
    fn first_frame(&self, mut from: u64, to: u64) -> Result<Option<Frame>, ReadError> {
        while from <= to {
            let chunk = self.chunk(from, Density::Compacted)?;
            if let Some(frame) = chunk.frames.into_iter().next() {
                return Ok(Some(frame).filter(|frame| frame.position() <= to));
            }
            from = chunk.end;
        }
        Ok(None)
    }
}
