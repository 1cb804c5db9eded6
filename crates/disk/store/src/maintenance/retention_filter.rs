//! Telling the entries that a [`Retention`] keeps from those that it does not, with few lookups.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::Store;
use crate::blocks::{Frame, Segment};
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
}

impl<'a> RetentionFilter<'a> {
    pub fn new(store: &'a Store, retention: &'a Retention, deletes_from: u64) -> Result<Self> {
        let liveness = Arc::clone(&store.memory()?.liveness);
        Ok(Self { store, retention, deletes_from, liveness })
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

    pub fn is_latest_at(&self, frame: &Frame, key: &[u8], at: u64) -> Result<bool> {
        if !frame.is_delete()
            && let Some(is_latest) = self.liveness.lock().is_latest_at(frame.position(), at)
        {
            return Ok(is_latest);
        }
        Ok(frame.is_named_by(self.store.latest_position(key, at)?))
    }

    /// The only positions of a segment that may be kept, if they are so few that they are better read one by one.
    pub fn few_in(&self, segment: &Segment) -> Option<Vec<u64>> {
        let count_max = segment.extent.entry_bytes / (2 * self.store.0.limits.seek_interval_bytes);
        let (positions, oldest) = (segment.extent.positions.clone(), self.retention.oldest());
        (segment.extent.delete_bytes == 0)
            .then(|| self.liveness.lock().candidates(positions, oldest, count_max))?
    }
}

impl Store {
    /// Scans some more of the index, and says whether any was left.
    pub(super) fn learn_liveness(&self) -> Result<bool> {
        let liveness = self.memory()?.liveness.clone();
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
