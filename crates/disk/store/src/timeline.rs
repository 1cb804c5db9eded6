//! Finding a revision or a time in the log, and reading what has changed in a range of keys since.
//!
//! Neither revisions nor times fall from one position to the next, so a binary search of the entries needs no index.

use std::sync::Arc;

use quorumline_state::{Entry, Machine, Stream};

use super::blocks::Frame;
use super::error::ReadError;
use super::files::{Files, covering};
use super::key_range::Keys;
use super::limits::CHANGES_SCANNED_BYTES_MAX;
use super::memory::Memory;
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
    /// The files as the search began, and as it ended. It may have met either, since backfills and trimming go on beside it.
    files: [Arc<Files>; 2],
}

impl Border {
    fn early_position(&self) -> u64 {
        self.early.as_ref().map_or(0, Frame::position)
    }

    /// The last position that is known to be early enough, given that `known` is.
    fn last_known(&self, mut known: u64) -> u64 {
        // The log holds every entry of its range, so a gap in it is a restore's, or is of keys that a follower does not copy.
        let end_of_log = |files: &Files, position: u64| match position > files.head.position {
            true => Some(u64::MAX),
            false => covering(&files.log, position).map(|segment| segment.end() - 1),
        };
        let [before, after] = &self.files;
        while known < self.before_late
            && let Some(end) = end_of_log(before, known + 1).min(end_of_log(after, known + 1))
        {
            known = end;
        }
        known.min(self.before_late)
    }
}

/// Where a time lies in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    /// Just after this position.
    After(u64),
    /// Somewhere in the trimmed log that follows this position.
    Trimmed(u64),
    /// Somewhere in the hole that follows this position. A backfill may have filled that since.
    InHole(u64),
}

impl Moment {
    /// The store holds no entry between this position and the time. It may lie within a request: see [`super::Point`].
    pub fn position(self) -> u64 {
        let (Self::After(position) | Self::Trimmed(position) | Self::InHole(position)) = self;
        position
    }
}

impl Store {
    /// The last position whose revision is at most this. Where trimming has removed the entries that would tell, the answer is
    /// another position. If the keys with this prefix can be read there, no entry of theirs lies between the two.
    ///
    /// It tells a watcher where to begin in the log, and may lie within a request. Keys are read at [`Self::point_at_revision`].
    pub fn position_at_revision(&self, prefix: &[u8], revision: u64) -> Result<u64, ReadError> {
        self.watch_read(|| {
            let noted = self.memory()?.last_noted_until(prefix, revision);
            let border = self.border(|entry| entry.revision() <= revision)?;
            let begins_next = border.late.as_ref().is_some_and(|frame| {
                let is_users = frame.key().is_some_and(|key| !quorumline_state::is_control_key(key));
                is_users && !frame.continues() && frame.entry().revision() - 1 == revision
            });
            if begins_next {
                return Ok(border.before_late);
            }
            let (known, files) = (border.last_known(border.early_position().max(noted)), &border.files[1]);
            let end = Keys::end_of_prefix(prefix);
            let keys = Keys { start: prefix, end: end.as_deref() };
            let floor =
                files.retention.floors.highest(keys).max(border.files[0].retention.floors.highest(keys));
            // Each key's last entry up to its floor is kept, unless it is a forgotten delete. So the search has missed none.
            if floor > border.before_late || (known < floor && known + 1 < files.bounds.deletes_from) {
                return Ok(known);
            }
            let before_log = Some(files.bounds.first - 1).filter(|position| *position <= border.before_late);
            Ok(known.max(floor).max(before_log.unwrap_or(0)))
        })
    }

    /// Finds a time, in milliseconds since 1970.
    pub fn find_time(&self, time_ms: u64) -> Result<Moment, ReadError> {
        self.watch_read(|| {
            let is_past_the_log = (1..=time_ms).contains(&self.with_machine(|it| it.revisions().time_ms)?);
            let border = self.border(|entry| entry.time_ms() <= time_ms)?;
            if border.early.as_ref().is_some_and(|frame| frame.entry().time_ms() == 0) && !is_past_the_log {
                return Err(ReadError::Untimed { first: border.before_late + 1 });
            }
            Ok(match border.last_known(border.early_position()) {
                known if known == border.before_late => Moment::After(known),
                known if border.files[1].is_trimmed(known + 1) => Moment::Trimmed(known),
                known => Moment::InHole(known),
            })
        })
    }

    /// The entry at this position, if the log or a key's history still holds it.
    pub fn entry_at(&self, position: u64) -> Result<Option<Entry>, ReadError> {
        self.watch_read(|| {
            Ok(self.first_frame(position.max(1), position)?.map(|frame| frame.detached().entry()))
        })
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
            // `early` itself, or a stream, may know that its request reaches this far.
            let own_end = early.as_ref().and_then(|it| it.entry().place().end_of_request(it.position()));
            let ends_request = |machine: &Machine| {
                let end = |stream: &Stream| stream.request_end(early.as_ref()?.position());
                machine.streams().iter().any(|(_, stream)| end(stream) >= Some(position))
            };
            Ok((position == 0
                || least == most
                || own_end >= Some(position)
                || self.with_machine(ends_request)?)
            .then_some(least))
        })
    }

    /// A revision that the log is known to have reached by this position.
    pub fn revision_reached_by(&self, position: u64) -> Result<u64, ReadError> {
        if let Some(revision) = self.revision_at(position)? {
            return Ok(revision);
        }
        self.watch_read(|| {
            let early = self.border(|entry| entry.position <= position)?.early;
            let began_at = self.memory()?.began_at;
            let noted = self.last_head_until(position)?.into_iter().chain([began_at]);
            let noted = noted.filter(|(at, _)| *at <= position).map(|(_, revision)| revision);
            Ok(noted.fold(early.map_or(1, |frame| frame.entry().revision()), u64::max))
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
        let (page, stop) = self.watch_read(|| self.scan_changes(keys, from, count_max, bytes_max))?;
        let next = stop.map_or(page.position + 1, |frame| frame.position());
        Ok((page, next))
    }

    /// Also returns the entry that it has stopped at: one that did not fit, or the first of a request.
    fn scan_changes(
        &self,
        keys: Keys,
        from: u64,
        count_max: usize,
        bytes_max: usize,
    ) -> Result<(Page, Option<Frame>), ReadError> {
        let start = self.history_start(keys);
        let position = self.memory()?.head.position;
        if from > position + 1 {
            return Err(ReadError::Future { position });
        }
        let mut filling = Filling::new(position, count_max, bytes_max);
        let (mut next, mut scanned, mut stop) = (from, 0, None);
        while next <= position && stop.is_none() {
            let chunk = self.chunk(next, Density::Compacted)?;
            next = chunk.end;
            stop = chunk.frames.into_iter().take_while(|frame| frame.position() <= position).find(|frame| {
                let is_enough = scanned >= CHANGES_SCANNED_BYTES_MAX && !frame.continues();
                scanned += frame.size();
                is_enough || frame.key().is_some_and(|key| keys.contain(key)) && !filling.offer(frame.entry())
            });
        }
        // A floor may have risen during the scan, or fallen because history was regained.
        match self.history_start(keys).max(start) {
            start if start >= from => Err(ReadError::Trimmed { first: start + 1 }),
            _ => Ok((Page { more: stop.is_some(), ..filling.page }, stop)),
        }
    }

    /// Like [`Self::read`], but it leaves out entries without a key, and reaches back beyond the log as far as the
    /// [uncompacted history](quorumline_state::Uncompacted). `None` if that does not include `from`.
    ///
    /// Among many entries without a key, the page is empty. Its position is then not the head, but the end of the last request that it
    /// has passed.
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
        let (mut page, stop) =
            self.watch_read(|| self.scan_changes(Keys::default(), from, count_max, bytes_max))?;
        if let Some(stop) = stop.as_ref().filter(|_| page.entries.is_empty()) {
            return Ok(Some(Page { position: stop.position() - 1, more: false, ..page }));
        }
        // The rest of a request may have had no keys. So the next entry tells whether one is continued.
        let mut next_revision = stop.filter(Frame::continues).map(|frame| frame.entry().revision());
        for entry in page.entries.iter_mut().rev() {
            entry.continued &= next_revision.replace(entry.revision()) == Some(entry.revision());
        }
        Ok(Some(page))
    }

    /// The position of the last entry up to this position that the store holds, or 0.
    pub(super) fn last_held_until(&self, position: u64) -> Result<u64, ReadError> {
        match self.first_frame(position.max(1), position)? {
            Some(_) => Ok(position),
            None => Ok(self.border(|entry| entry.position <= position)?.early_position()),
        }
    }

    /// Searches back from the head in growing steps, since most searches are for something recent.
    fn border(&self, is_early: impl Fn(&Entry) -> bool) -> Result<Border, ReadError> {
        let (head, files) = self.memory().map(|memory| (memory.head.position, Arc::clone(&memory.files)))?;
        let mut border = Border { early: None, late: None, before_late: head, files: [files.clone(), files] };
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
        border.files[1] = self.files()?;
        Ok(border)
    }

    /// The first entry in `from..=to` that the store still holds.
    pub(super) fn first_frame(&self, mut from: u64, to: u64) -> Result<Option<Frame>, ReadError> {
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

impl Memory {
    /// The last position whose revision is noted apart from the entries, and is at most this. 0 if there is none.
    fn last_noted_until(&self, prefix: &[u8], revision: u64) -> u64 {
        let (machine, heads) = (&self.machine, &self.copied_heads);
        let stream = machine.streams().covering(prefix);
        let noted = [
            Some((self.head.position, machine.revisions().current)),
            machine.uncompacted().floor(),
            stream.and_then(|(_, stream)| Some((stream.floor(), stream.floor_revision()?))),
            self.files.copied_at,
            heads.range(..heads.partition_point(|(_, there)| *there <= revision)).next_back().copied(),
        ];
        noted
            .into_iter()
            .flatten()
            .filter(|(_, there)| *there <= revision)
            .max()
            .map_or(0, |(position, _)| position)
    }
}
