//! The points at which keys can be read.
//!
//! A [`Point`] lies between two requests, so a read there sees every batch and transaction whole or not at all. Only this module
//! makes one, and only from a boundary that [the store has a record of](super::boundaries). Where there is none, the read is refused.

use quorumline_state::{Entry, Keys as StateKeys, Summary};

use super::error::{ReadError, Result};
use super::key_range::Keys;
use super::{Moment, Store};

/// The end of a request, or the start of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Point {
    position: u64,
    revision: Option<u64>,
    time_ms: Option<u64>,
}

impl Point {
    pub fn position(self) -> u64 {
        self.position
    }

    /// `None` if the entries that would tell were trimmed, or never copied.
    pub fn revision(self) -> Option<u64> {
        self.revision
    }

    /// The time of the request that ends here, if the store has one of its entries. For the present, a time that the log has reached.
    pub fn time_ms(self) -> Option<u64> {
        self.time_ms
    }

    fn present(summary: &Summary) -> Self {
        let now = summary.revisions;
        Self { position: summary.position, revision: Some(now.current), time_ms: Some(now.time_ms) }
    }
}

/// What the store's reads of keys take: a [`Point`], or the one exception to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadAt(u64);

impl From<Point> for ReadAt {
    fn from(point: Point) -> Self {
        Self(point.position)
    }
}

impl ReadAt {
    /// Goes on with an answer that is as of this position: a later page, or the results of a transaction that was applied there.
    /// A transaction sees its own earlier writes, so this may lie within it. Never use it to begin a read.
    pub fn resuming(position: u64) -> Self {
        Self(position)
    }

    pub fn position(self) -> u64 {
        self.0
    }
}

/// What a store knows of the request that a position is part of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestEnd {
    At(Point),
    /// The store has no record of that end. It does know this later point, and holds no entry of another request before it.
    Before(Point),
    Unknown,
}

impl Store {
    /// The head, and the compacted revision there. `None` if applying hangs on the disk.
    pub fn present_unless_hung(&self) -> Option<Result<(Point, u64)>> {
        self.with_summary(|summary| (Point::present(summary), summary.revisions.compacted))
    }

    /// Finds the end of this position's request.
    pub fn point_at_position(&self, position: u64) -> Result<RequestEnd, ReadError> {
        self.watch_read(|| {
            if let Some(point) = self.point_ending(position)? {
                return Ok(RequestEnd::At(point));
            }
            let later = self.next_boundary(self.last_held_of_request(position)?)?;
            later.map_or(Ok(RequestEnd::Unknown), |later| self.point(later, None).map(RequestEnd::Before))
        })
    }

    /// For a mirror: its source says that this position's request ends at `end`, with this revision. `None` if the mirror's own
    /// entries contradict that.
    pub fn point_from_source(
        &self,
        position: u64,
        end: u64,
        revision: Option<u64>,
    ) -> Result<Option<Point>, ReadError> {
        self.watch_read(|| {
            let is_plausible = (self.last_held_of_request(position)?..=self.head().position).contains(&end);
            let point = is_plausible.then(|| self.point(end, None)).transpose()?;
            Ok(point.map(|point| Point { revision: point.revision.or(revision), ..point }))
        })
    }

    /// Whether a transaction may have written some of the store's keys between this position and the end of its request.
    pub fn is_within_transaction(&self, position: u64, end: Point) -> Result<bool, ReadError> {
        let next = self.watch_read(|| self.first_frame(position + 1, end.position))?;
        Ok(next.is_some_and(|frame| !frame.entry().place().is_of_batch))
    }

    /// A point at which these keys are as they were at this revision. It is that revision's last position if the store has the
    /// whole log there.
    pub fn point_at_revision(&self, keys: &StateKeys, revision: u64) -> Result<Point, ReadError> {
        let keys = std::slice::from_ref(keys);
        let first_floor = self.floor_of(keys);
        let found = self.position_at_revision(keys[0].common_prefix(), revision)?;
        let floor = self.floor_of(keys).max(first_floor);
        // Below the keys' floor the search may end too early, at a position that another reader has kept readable.
        if found < floor && self.revision_at(found)? != Some(revision) {
            return Err(ReadError::Expired);
        }
        let point = self.watch_read(|| self.point_with_keys_of(found, floor.min(found)))?;
        self.unless_trimmed_between(keys, found, point)
    }

    /// A point at which these keys are as they were at this time. It is that time's last position if the store has the whole log
    /// there. The caller must know that the log's time has passed this one.
    pub fn point_at_time(&self, keys: &[StateKeys], time_ms: u64) -> Result<Point, ReadError> {
        let prefixes = Vec::from_iter(keys.iter().map(|keys| keys.text_prefix().to_owned()));
        let first_floor = self.floor_of(keys);
        let moment = self.find_time_of_prefixes(&prefixes, time_ms)?;
        // History that was regained meanwhile has not helped the search.
        let (found, floor) = (moment.position(), self.floor_of(keys).max(first_floor));
        // A time whose entries are gone resolves to some earlier position. Another reader may have kept that one readable.
        if found < floor {
            return Err(ReadError::Expired);
        }
        let point = self.watch_read(|| {
            // A mirror does not know the times of the entries that it leaves out, so it goes back to its own last entry.
            let may_be_late = self.memory()?.mirror.leaves_out_keys && matches!(moment, Moment::After(_));
            let found = if may_be_late { self.last_held_until(found)?.max(floor) } else { found };
            self.point_with_keys_of(found, floor)
        })?;
        self.unless_trimmed_between(keys, found, point)
    }

    /// The first position as of which all of these keys can be read.
    pub fn floor_of(&self, keys: &[StateKeys]) -> u64 {
        let parts = keys.iter().flat_map(StateKeys::parts);
        parts
            .map(|it| self.history_start(Keys { start: &it.start, end: it.end.as_deref() }))
            .max()
            .unwrap_or(0)
    }

    /// A point from `floor` on, such that the store holds no entry between it and `position`.
    ///
    /// A search by time or revision may end within a request of which the store lacks the first entries. The end of that request
    /// would show writes that are too late, so the answer then lies before the request.
    fn point_with_keys_of(&self, position: u64, floor: u64) -> Result<Point, ReadError> {
        let next = self.first_frame(position + 1, self.head().position)?.map(|frame| frame.entry());
        // Release 0.1.0 gave each entry of a batch a revision of its own. Such a revision stands for the batch's last.
        let is_without_meta = self.entry_at(position)?.is_some_and(|entry| entry.meta.is_none());
        let is_before_next = |point: &Point| next.as_ref().is_none_or(|next| point.position < next.position);
        if let Some(point) = self.point_ending(position)?.filter(|it| is_without_meta || is_before_next(it)) {
            return Ok(point);
        }
        let earliest = self.last_held_until(position)?.max(floor);
        if let Some(point) = self.point_ending(earliest)?.filter(is_before_next) {
            return Ok(point);
        }
        self.point(self.next_boundary(earliest)?.ok_or(ReadError::NoKnownBoundary)?, None)
    }

    /// That the store holds no entry between the two shows nothing below the keys' floor, which may have risen meanwhile.
    fn unless_trimmed_between(
        &self,
        keys: &[StateKeys],
        found: u64,
        point: Point,
    ) -> Result<Point, ReadError> {
        let is_sound = point.position == found || self.floor_of(keys) <= found.min(point.position);
        if is_sound { Ok(point) } else { Err(ReadError::Expired) }
    }

    fn point_ending(&self, position: u64) -> Result<Option<Point>, ReadError> {
        self.end_of_request(position)?.map(|(end, entry)| self.point(end, entry)).transpose()
    }

    /// `position` is a boundary, and `entry` is of the request that ends there.
    fn point(&self, position: u64, entry: Option<Entry>) -> Result<Point, ReadError> {
        let entry = entry.filter(|entry| entry.meta.is_some());
        let noted = self.memory()?.revision_at(position);
        let revision = match noted.or(entry.as_ref().map(Entry::revision)) {
            None => self.revision_at(position)?,
            known => known,
        };
        Ok(Point { position, revision, time_ms: entry.as_ref().map(Entry::time_ms) })
    }
}
