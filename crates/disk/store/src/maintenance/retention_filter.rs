//! Telling the entries that a [`Retention`] keeps from those that it does not, with few lookups.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::Store;
use crate::blocks::{Frame, Mark, Segment};
use crate::error::{ReadError, Result};
use crate::key_range::Keys;
use crate::limits::EXCERPT_KEYS_MAX;
use crate::liveness::Liveness;
use crate::retention::Retention;

pub(crate) struct RetentionFilter<'a> {
    store: &'a Store,
    retention: &'a Retention,
    /// Earlier deletes are kept only as history.
    deletes_from: u64,
    liveness: Arc<Mutex<Liveness>>,
    lookups: AtomicU64,
}

impl<'a> RetentionFilter<'a> {
    pub fn new(store: &'a Store, retention: &'a Retention, deletes_from: u64) -> Result<Self> {
        Ok(Self { store, retention, deletes_from, liveness: store.liveness()?, lookups: 0.into() })
    }

    /// How often it has had to ask the index.
    pub fn lookups(&self) -> u64 {
        self.lookups.load(Relaxed)
    }

    /// A filter for a job that asks about all entries at these positions, and about no others.
    pub fn narrowed_to(self, positions: Range<u64>) -> Self {
        let excerpt = self.liveness.lock().excerpt(positions);
        Self { liveness: Arc::new(excerpt.into()), ..self }
    }

    pub fn keeps(&self, frame: &Frame) -> Result<bool> {
        let Some(key) = frame.key() else { return Ok(false) };
        let is_forgotten = frame.is_delete() && frame.position() < self.deletes_from;
        self.retention
            .keeps(key, frame.position(), |at| Ok(!is_forgotten && self.is_latest_at(frame, key, at)?))
    }

    /// Whether the bitmaps show that this is a put which nothing has superseded. It is then kept, whatever its key.
    pub fn is_known_latest(&self, position: u64) -> bool {
        let liveness = self.liveness.lock();
        liveness.is_latest_at(position, liveness.position) == Some(true)
    }

    pub fn is_latest_at(&self, frame: &Frame, key: &[u8], at: u64) -> Result<bool> {
        if !frame.is_delete()
            && let Some(is_latest) = self.liveness.lock().is_latest_at(frame.position(), at)
        {
            return Ok(is_latest);
        }
        self.lookups.fetch_add(1, Relaxed);
        self.store.is_indexed_as_latest(frame, key, at)
    }

    /// Gives `visit` the entries of a segment that are kept. Most of an old segment is as a rule known to be superseded.
    pub fn visit_kept(&self, segment: &Segment, mut visit: impl FnMut(&Frame) -> Result<()>) -> Result<()> {
        let mut offer = |frame: Frame| if self.keeps(&frame)? { visit(&frame) } else { Ok(()) };
        let puts = self.liveness.lock().candidates(segment.extent.positions.clone(), self.retention.oldest());
        let Some(puts) = puts else { return segment.visit_frames(|_| true, offer) };
        // So few are better read one by one.
        let few = segment.extent.entry_bytes / (2 * self.store.0.limits.seek_interval_bytes);
        if segment.extent.delete_bytes == 0 && puts.len() as u64 <= few {
            return puts.into_iter().try_for_each(|at| segment.frame(at)?.map_or(Ok(()), &mut offer));
        }
        let mut puts = puts.into_iter().peekable();
        let is_wanted = |mark: Mark| {
            while puts.next_if(|put| *put < mark.position).is_some() {}
            mark.is_delete || puts.peek() == Some(&mark.position)
        };
        segment.visit_frames(is_wanted, offer)
    }
}

impl Store {
    /// Scans some more of the index, and says whether any was left.
    pub(super) fn learn_liveness(&self) -> Result<bool> {
        let liveness = self.liveness()?;
        let (unscanned, at) = {
            let liveness = liveness.lock();
            (liveness.unscanned.clone(), liveness.position)
        };
        let Some(start) = unscanned else { return Ok(false) };
        let keys = Keys { start: &start, end: None };
        let (excerpt, files) = match self.excerpt(keys, at, EXCERPT_KEYS_MAX, usize::MAX) {
            Err(ReadError::Failed(error)) => return Err(error),
            Err(_) => return Ok(true),
            Ok(excerpt) => excerpt,
        };
        let (mut puts, mut left, mut rest) = (Vec::new(), self.0.limits.keys_per_scan(), None);
        excerpt.scan(&files.runs, &self.0.cache, keys, |key, version| {
            match left.checked_sub(1) {
                None => rest = Some(key.to_vec()),
                Some(less) => left = less,
            }
            puts.extend(version.filter(|it| !it.is_delete).map(|version| version.position()));
            rest.is_none()
        })?;
        puts.sort_unstable();
        liveness.lock().handle_scanned(&puts, at, rest.or(excerpt.rest.map(|rest| rest.to_vec())));
        Ok(true)
    }
}
