//! Giving space back: trimming the log, merging the index, and rewriting thinned segments.
//!
//! Each job reads the files of one moment, writes new ones with no lock held, and commits only if its
//! inputs are still there: a catch-up may have replaced them meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::store::error::Result;
use crate::store::files::{self, Files, Segment, SegmentWriter, kind};
use crate::store::{Limits, Store, index};

/// A thinned segment is rewritten once this share of its samples is superseded. So thinned segments
/// stay within twice the live state, and a byte is seldom copied.
const SUPERSEDED_PERCENT_MIN: u64 = 40;

/// Under overload there is always something to trim, so the other jobs are owed turns: enough to merge
/// a run, and to free more in thinned segments than the trim added to them.
const TURNS_PER_TRIM: u32 = 5;

const HOT_KEYS_MAX: usize = 4096;

/// For each thinned segment, by its file's number, the horizon at which it was last found worth keeping,
/// and the percentage of garbage that it was then allowed.
type Surveys = BTreeMap<u64, (u64, u64)>;

#[derive(Default)]
pub(in crate::store) struct Maintainer {
    surveys: Surveys,
    turns_owed: u32,
    /// The horizon at which the index was last merged for its garbage alone.
    index_swept_at: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Deletes {
    Keep,
    Forget,
}

impl Files {
    pub(in crate::store) fn can_trim(&self, limits: &Limits) -> bool {
        self.log.first().is_some_and(|oldest| {
            let rest_suffices = self.log_bytes() - oldest.extent.entry_bytes >= limits.retained_bytes;
            oldest.is_sealed() && (rest_suffices || oldest.end() <= self.bounds.first)
        })
    }

    /// The end of the oldest hole, if all of it is older than retention. A peer would say so too, but there may be none.
    fn needless_hole_end(&self, limits: &Limits) -> Option<u64> {
        let end = self.holes().next()?.end;
        let later = self.log.iter().filter(|segment| segment.start() >= end);
        (later.map(|segment| segment.extent.entry_bytes).sum::<u64>() >= limits.retained_bytes).then_some(end)
    }

    /// Deletes outlive the log so that a peer's catch-up can. The larger the state, the longer that
    /// takes, and the more of them are kept.
    fn oldest_with_excess_deletes(&self, limits: &Limits) -> Option<&Arc<Segment>> {
        let extents = || self.thinned.iter().map(|segment| &segment.extent);
        let budget =
            (limits.retained_bytes / 8).max(extents().map(|extent| extent.entry_bytes).sum::<u64>() / 4);
        let is_over = extents().map(|extent| extent.delete_bytes).sum::<u64>() > budget;
        self.thinned.iter().find(|segment| is_over && segment.extent.delete_bytes > 0)
    }

    /// An item of the index is no larger than the entry that it names. So an index that is much larger than
    /// all entries is mostly of deleted keys, which would otherwise stay until new keys caused a merge.
    fn is_index_mostly_garbage(&self) -> bool {
        let entry_bytes = self.log.iter().chain(&self.thinned).map(|segment| segment.extent.entry_bytes);
        self.runs.iter().map(index::Run::bytes).sum::<u64>() > 2 * entry_bytes.sum::<u64>()
    }

    /// Joining only neighbours of like size copies each byte a logarithmic number of times.
    fn small_neighbours(&self, limits: &Limits) -> Option<&[Arc<Segment>]> {
        self.thinned.windows(2).find(|pair| {
            let [older, newer] = [0, 1].map(|index| pair[index].extent.file_bytes());
            pair[0].end() == pair[1].start()
                && older.max(newer) < limits.thinned_bytes / 4
                && older <= 2 * newer
        })
    }
}

impl Store {
    /// While the disk is nearly full, a thinned segment is rewritten for any garbage that is found in it.
    /// Otherwise deleting a few keys from each segment would free nothing.
    pub fn set_short_of_space(&self, is_short: bool) {
        self.0.is_short_of_space.store(is_short, Relaxed);
    }

    /// Does one job of maintenance, and says whether there was one.
    pub fn maintain(&self) -> Result<bool> {
        self.watch(|| {
            let (maintainer, files) = (&mut *self.0.maintainer.lock(), self.files()?);
            let can_trim = files.can_trim(&self.0.limits);
            if (!can_trim || maintainer.turns_owed > 0) && self.tidy(&files, maintainer)? {
                maintainer.turns_owed = maintainer.turns_owed.saturating_sub(1);
                return Ok(true);
            }
            if can_trim {
                self.trim(&files.log[0], &files)?;
                maintainer.turns_owed = TURNS_PER_TRIM;
            }
            Ok(can_trim)
        })
    }

    /// Does any job other than trimming.
    fn tidy(&self, files: &Files, maintainer: &mut Maintainer) -> Result<bool> {
        if files.needless_hole_end(&self.0.limits).is_some() {
            self.edit_files(|files| {
                files.needless_hole_end(&self.0.limits).map(|end| files.bounds.first = end)
            })?;
        } else if let Some(from) = index::ripe(&files.runs) {
            self.merge_runs(from, files)?;
        } else if let Some(segment) = files.oldest_with_excess_deletes(&self.0.limits) {
            self.rewrite(std::slice::from_ref(segment), files, Deletes::Forget)?;
        } else if let Some(pair) = files.small_neighbours(&self.0.limits) {
            self.rewrite(pair, files, Deletes::Keep)?;
        } else if let Some(segment) = self.survey(files, &mut maintainer.surveys)? {
            self.rewrite(&[segment], files, Deletes::Keep)?;
        } else if files.is_index_mostly_garbage() && maintainer.index_swept_at < files.bounds.horizon {
            maintainer.index_swept_at = files.bounds.horizon;
            self.merge_runs(0, files)?;
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    fn trim(&self, segment: &Arc<Segment>, files: &Files) -> Result<()> {
        let horizon = files.bounds.horizon.max(segment.end() - 1);
        let thinned = match files::covering(&files.thinned, segment.start()) {
            Some(_) => None,
            None => Some(self.thin(std::slice::from_ref(segment), horizon, Deletes::Keep)?),
        };
        self.edit_files(|files| {
            files.log.remove(files.log.iter().position(|other| Arc::ptr_eq(other, segment))?);
            if let Some(thinned) = thinned {
                files::insert(&mut files.thinned, thinned);
            }
            files.bounds.first = files.bounds.first.max(segment.end());
            files.bounds.horizon = files.bounds.horizon.max(horizon);
            Some(())
        })
    }

    fn rewrite(&self, segments: &[Arc<Segment>], files: &Files, deletes: Deletes) -> Result<()> {
        let thinned = self.thin(segments, files.bounds.horizon, deletes)?;
        self.edit_files(|files| {
            let start = files.thinned.iter().position(|other| Arc::ptr_eq(other, &segments[0]))?;
            if deletes == Deletes::Forget {
                files.bounds.deletes_from = files.bounds.deletes_from.max(thinned.end());
            }
            files.thinned.splice(start..start + segments.len(), [thinned]);
            Some(())
        })
    }

    /// Copies what the keyed view at `horizon` needs of these adjacent segments into one.
    fn thin(&self, segments: &[Arc<Segment>], horizon: u64, deletes: Deletes) -> Result<Arc<Segment>> {
        let (start, end) = (segments[0].start(), segments[segments.len() - 1].end());
        assert!(end - 1 <= horizon, "an entry after the horizon may be asked for");
        let mut thinned =
            SegmentWriter::create(&self.0.folder, kind::THINNED, start, self.0.limits.mark_bytes)?;
        // Most entries are of a few hot keys, and the index need be asked about each only once.
        let mut hot = BTreeMap::<Box<[u8]>, Option<u64>>::new();
        for frame in segments.iter().flat_map(|segment| segment.frames()) {
            let frame = frame?;
            let Some(key) = frame.key().filter(|_| !(frame.is_delete() && deletes == Deletes::Forget)) else {
                continue;
            };
            let known = hot.get(key).copied();
            let latest = known.map_or_else(|| self.latest_position(key, horizon), Ok)?;
            if frame.is_named_by(latest) {
                thinned.push(&frame)?;
            } else if known.is_none() && hot.len() < HOT_KEYS_MAX {
                hot.insert(key.into(), latest);
            }
        }
        thinned.seal(end)
    }

    fn merge_runs(&self, from: usize, files: &Files) -> Result<()> {
        let merged = index::merge(&files.runs, from, files.bounds.horizon, &self.0.folder, &self.0.limits)?;
        let inputs = &files.runs[from..];
        self.edit_files(|files| {
            let start = files.runs.iter().position(|run| Arc::ptr_eq(&run.file, &inputs[0].file))?;
            files.runs.splice(start..start + inputs.len(), merged);
            Some(())
        })
    }

    /// Finds a thinned segment that is worth rewriting. Counting its garbage exactly would cost every
    /// append a lookup of what it overwrites; sampling costs a few reads each time the horizon moves.
    fn survey(&self, files: &Files, surveys: &mut Surveys) -> Result<Option<Arc<Segment>>> {
        let (horizon, samples) = (files.bounds.horizon, self.0.limits.samples);
        let percent_min = if self.0.is_short_of_space.load(Relaxed) { 1 } else { SUPERSEDED_PERCENT_MIN };
        surveys.retain(|_, survey| *survey == (horizon, percent_min));
        for segment in files.thinned.iter().filter(|segment| segment.extent.entry_bytes > 0) {
            if surveys.insert(segment.file.number, (horizon, percent_min)).is_some() {
                continue;
            }
            let bytes = segment.extent.entry_bytes;
            let mut superseded = 0;
            for sample in 0..samples {
                // One from each stretch of the file, at a place that no pattern of writes will match.
                let jitter = u64::from(crc32c::crc32c(&(horizon ^ sample << 56).to_le_bytes())) % bytes;
                let frame = segment.frame_holding((sample * bytes + jitter) / samples)?;
                superseded += u64::from(!self.is_latest(&frame, horizon)?);
            }
            if 100 * superseded >= percent_min * samples {
                return Ok(Some(Arc::clone(segment)));
            }
        }
        Ok(None)
    }
}
