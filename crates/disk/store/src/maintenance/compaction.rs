//! Giving space back: trimming the log, merging the index, and rewriting compacted segments.
//!
//! Each job reads the files of one moment, writes new ones with no lock held, and commits only if its
//! inputs are still there: a catch-up may have replaced them meanwhile. A job that the budget refuses is
//! dropped with its drafts, and the next is tried.
//!
//! While the disk is short of space, every job accepts a smaller gain. The log is never trimmed below its retention.

use std::sync::Arc;

use quorumline_budget::Spender;

use super::RetentionFilter;
use super::state::Maintainer;
use crate::blocks::{Folder, Segment, SegmentWriter, kind};
use crate::error::{Error, Result};
use crate::files::{self, Bounds, Files};
use crate::limits::OLD_LOOKUP_BYTES;
use crate::retention::Retention;
use crate::{Limits, Store, index};

/// How many turns the other jobs get after each trim. Under overload there is always something to trim, and they must
/// free more in compacted segments than the trim adds.
const TURNS_PER_TRIM: u32 = 5;

/// How many steps of the scan for live entries run before each job. Until that scan ends a trim looks up every entry,
/// which takes about as long as this many steps.
const SCANS_PER_JOB: usize = 32;

/// Merging goes on beside the other jobs, by up to this many steps for each.
const MERGE_STEPS_PER_JOB: usize = 2;

impl Files {
    pub(crate) fn can_trim(&self, limits: &Limits) -> bool {
        self.can_trim_at(0, limits)
    }

    /// Whether this segment of the log can go, once those before it have.
    fn can_trim_at(&self, index: usize, limits: &Limits) -> bool {
        self.log.get(index).is_some_and(|segment| {
            segment.is_sealed() && files::request_bytes(&self.log[index + 1..]) >= limits.retained_bytes
        })
    }

    /// The end of the oldest hole, if all of it is older than retention. A peer would say so too, but there may be none.
    fn needless_hole_end(&self, limits: &Limits) -> Option<u64> {
        let end = self.holes().next()?.end;
        (self.log_bytes_from(end) >= limits.retained_bytes).then_some(end)
    }

    /// A compacted segment whose every entry a backfill has put into the log, in segments that reach no further.
    fn repeated_by_log(&self) -> Option<usize> {
        self.compacted.iter().position(|compacted| {
            let from = self.log.partition_point(|segment| segment.start() < compacted.start());
            let within = self.log[from..].iter().take_while(|segment| segment.end() <= compacted.end());
            let covered: u64 = within.map(|segment| segment.end() - segment.start()).sum();
            covered == compacted.end() - compacted.start()
        })
    }

    /// The oldest compacted segment whose deletes may be dropped. Deletes outlive the log because a peer's catch-up
    /// needs them. A larger state takes longer to copy, so more of them are kept.
    fn oldest_with_excess_deletes(&self, limits: &Limits, bytes_max: u64) -> Option<&Arc<Segment>> {
        let extents = || self.compacted.iter().map(|segment| &segment.extent);
        let budget =
            (limits.retained_bytes / 8).max(extents().map(|extent| extent.entry_bytes).sum::<u64>() / 4);
        let Bounds { compaction_point, deletes_from, .. } = self.bounds;
        let mut kept = self.compacted.iter().filter(|segment| segment.end() > deletes_from);
        let is_over =
            kept.clone().map(|segment| segment.extent.delete_bytes).sum::<u64>() > budget.min(bytes_max);
        let oldest = kept.find(|segment| is_over && segment.extent.delete_bytes > 0);
        oldest.filter(|segment| segment.start().max(deletes_from) <= compaction_point)
    }

    /// An item of the index is no larger than the entry that it names. So an index that is much larger than
    /// all entries is mostly of deleted keys, which would otherwise stay until new keys caused a merge.
    fn is_index_mostly_garbage(&self) -> bool {
        let entry_bytes = self.log.iter().chain(&self.compacted).map(|segment| segment.extent.entry_bytes);
        self.runs.iter().map(index::Run::bytes).sum::<u64>() > 2 * entry_bytes.sum::<u64>()
    }

    /// Two small compacted segments to join. The result stays small, since it needs space beside its inputs.
    fn small_neighbours(&self, limits: &Limits) -> Option<&[Arc<Segment>]> {
        let compacted_bytes: u64 = self.compacted.iter().map(|segment| segment.extent.file_bytes()).sum();
        let bytes_max = (compacted_bytes / 32).max(limits.segment_bytes).min(limits.compacted_bytes / 4);
        self.compacted.windows(2).find(|pair| are_worth_joining(pair, bytes_max))
    }

    /// The same for the log, whose open segment a purge or a transfer seals however small it is. Each takes a descriptor.
    fn small_neighbours_in_log(&self, limits: &Limits) -> Option<&[Arc<Segment>]> {
        let can_join = |segment: &Arc<Segment>| {
            segment.is_sealed()
                && segment.start() >= self.bounds.first
                && files::covering(&self.compacted, segment.start()).is_none()
        };
        self.log
            .windows(2)
            .find(|pair| are_worth_joining(pair, limits.segment_bytes / 8) && pair.iter().all(can_join))
    }
}

/// Joining only segments of similar size copies each byte a logarithmic number of times.
fn are_worth_joining(pair: &[Arc<Segment>], bytes_max: u64) -> bool {
    let [older, newer] = [0, 1].map(|index| pair[index].extent.file_bytes());
    pair[0].end() == pair[1].start() && older.max(newer) < bytes_max && older <= 2 * newer
}

impl Store {
    /// Does a little maintenance, and says whether there was any to do.
    pub fn maintain(&self) -> Result<bool> {
        self.watch(|| {
            let maintainer = &mut *self.0.maintainer.lock();
            let mut scans = 0;
            while scans < SCANS_PER_JOB
                && (self.learn_liveness()? || self.recover_liveness(&mut maintainer.recovery)?)
            {
                scans += 1;
            }
            let has_worked = self.trim_or_tidy(maintainer)? | self.purge_some(&mut maintainer.purging)?;
            let merge = |files: &Files| {
                Some(self.merge_runs(index::ripe(&files.runs).or(index::unfinished(&files.runs))?, files))
            };
            let mut steps = 0;
            while steps < MERGE_STEPS_PER_JOB && self.attempt(merge)? {
                steps += 1;
            }
            Ok(has_worked || scans + steps > 0)
        })
    }

    fn trim_or_tidy(&self, maintainer: &mut Maintainer) -> Result<bool> {
        let can_trim = self.files()?.can_trim(&self.fitted_limits());
        let early = self.early_trims(maintainer.turns_owed)?;
        let is_trims_turn = can_trim && (maintainer.turns_owed == 0 || early > 0);
        if !is_trims_turn && self.tidy(maintainer)? {
            maintainer.turns_owed = maintainer.turns_owed.saturating_sub(1);
            return Ok(true);
        }
        let mut count = 0;
        let trim = |files: &Files| {
            let oldest = files.log.get(..early.max(1) as usize)?;
            let are_sealed = oldest.iter().all(|segment| segment.is_sealed());
            are_sealed.then(|| self.trim(oldest, files).map(|trimmed| count = trimmed))
        };
        if can_trim && self.attempt(trim)? {
            // Nothing is owed to jobs that have nothing to do.
            let owed = if is_trims_turn { maintainer.turns_owed } else { 0 };
            maintainer.turns_owed = owed + count * TURNS_PER_TRIM;
            return Ok(true);
        }
        Ok(is_trims_turn && self.tidy(maintainer)?)
    }

    /// How many segments may be trimmed now, whoever's turn it is. On a slow disk a job's time is that of its syncs, whatever its size.
    fn early_trims(&self, turns_owed: u32) -> Result<u32> {
        let (files, limits) = (self.files()?, self.fitted_limits());
        let excess = files.log_bytes().saturating_sub(limits.retained_bytes);
        if excess < self.0.limits.unwritten_bytes_max || self.is_short_of_space() {
            return Ok(0);
        }
        let credit = limits.early_trims_max.saturating_sub(turns_owed.div_ceil(TURNS_PER_TRIM));
        let allowed = 0..credit.min(limits.early_trims_max / 2);
        Ok(allowed.take_while(|index| files.can_trim_at(*index as usize, &limits)).count() as u32)
    }

    /// Does the first job, other than trimming, that is due and that the budget allows.
    fn tidy(&self, maintainer: &mut Maintainer) -> Result<bool> {
        let (limits, is_short) = (&self.fitted_limits(), self.is_short_of_space());
        let delete_bytes_max = if is_short { self.budget().balance().free_space.unit / 2 } else { u64::MAX };
        let Maintainer { surveys, index_swept_by, .. } = maintainer;
        Ok(self.attempt(|files| {
            files.needless_hole_end(limits)?;
            Some(self.edit_files(|files| files.needless_hole_end(limits).map(|end| files.bounds.first = end)))
        })? || self.attempt(|files| {
            files.repeated_by_log()?;
            Some(
                self.edit_files(|files| {
                    files.repeated_by_log().map(|index| drop(files.compacted.remove(index)))
                }),
            )
        })? || self.attempt(|files| {
            let segment = files.oldest_with_excess_deletes(limits, delete_bytes_max)?;
            let deletes_from = segment.end().min(files.bounds.compaction_point + 1);
            Some(self.rewrite(std::slice::from_ref(segment), files, deletes_from))
        })? || self.attempt(|files| Some(self.rewrite(files.small_neighbours(limits)?, files, 0)))?
            || self.attempt(|files| Some(self.join_in_log(files.small_neighbours_in_log(limits)?)))?
            || self.attempt(|files| {
                let segment = self.survey(files, surveys).transpose()?;
                Some(segment.and_then(|segment| self.rewrite(&[segment], files, 0)))
            })?
            || self.attempt(|files| {
                let is_swept =
                    index_swept_by.as_ref() == Some(&files.retention) || files.bounds.compaction_point == 0;
                let has_aged = !is_swept && !files.runs.is_empty();
                let is_due = if is_short {
                    has_aged || files.runs.len() > 1
                } else {
                    has_aged && files.is_index_mostly_garbage()
                };
                (is_due && index::unfinished(&files.runs).is_none()).then(|| {
                    self.merge_runs(0, files).inspect(|()| *index_swept_by = Some(files.retention.clone()))
                })
            })?)
    }

    /// Runs a job on the present files, and says whether it was done. The job gives `None` if it is not due.
    fn attempt(&self, job: impl FnOnce(&Files) -> Option<Result<()>>) -> Result<bool> {
        // The inputs keep their space for as long as we hold them.
        let Some(result) = job(&*self.files()?) else { return Ok(false) };
        self.budget().handle_tidied();
        match result {
            Err(Error::OutOfSpace) => Ok(false),
            result => result.map(|()| true),
        }
    }

    fn maintenance_folder(&self) -> Folder {
        self.0.folder.paid_by(Spender::Maintenance)
    }

    /// Trims the first of these oldest segments, and returns how many. They share a commit only while they are cheap: until the commit
    /// the copies take space beside their originals, the index is not merged, and applying may be waiting.
    fn trim(&self, segments: &[Arc<Segment>], files: &Files) -> Result<u32> {
        let mut copied_bytes = 0;
        let (folder, mut trimmed) = (self.maintenance_folder().overlapping(), Vec::new());
        // One for all, since the compaction point moves on meanwhile. A later one would have to look up every entry.
        let retention_filter = self.filter_for(segments, &files.retention, files.bounds.deletes_from)?;
        for segment in segments {
            let thin = || self.thin(&folder, std::slice::from_ref(segment), &retention_filter);
            match files::covering(&files.compacted, segment.start()).is_none().then(thin).transpose() {
                Err(Error::OutOfSpace) if !trimmed.is_empty() => break,
                Err(error) => return Err(error),
                Ok(compacted) => {
                    copied_bytes += compacted.as_ref().map_or(0, |it| it.extent.entry_bytes);
                    trimmed.push((segment, compacted));
                }
            }
            if copied_bytes + OLD_LOOKUP_BYTES * retention_filter.lookups() >= self.0.limits.trim_commit_bytes
            {
                break;
            }
        }
        let count = trimmed.len() as u32;
        // A checkpoint would wait meanwhile if this were left to the commit.
        trimmed.iter().flat_map(|(_, compacted)| compacted).try_for_each(|it| it.file.wait_for_sync())?;
        self.replace_inputs(|files| {
            for (segment, compacted) in trimmed {
                files.log.remove(files.log.iter().position(|other| Arc::ptr_eq(other, segment))?);
                // A catch-up from nothing keeps our log, but brings its own compacted segments for all of it.
                if let Some(compacted) =
                    compacted.filter(|_| files::covering(&files.compacted, segment.start()).is_none())
                {
                    files::insert(&mut files.compacted, compacted);
                }
                files.bounds.first = files.bounds.first.max(segment.end());
            }
            Some(())
        })?;
        Ok(count)
    }

    /// Rewrites these segments as one without their garbage, and drops the deletes before `deletes_from`.
    fn rewrite(&self, segments: &[Arc<Segment>], files: &Files, deletes_from: u64) -> Result<()> {
        let deletes_from = deletes_from.max(files.bounds.deletes_from);
        let retention_filter = self.filter_for(segments, &files.retention, deletes_from)?;
        let compacted = self.thin(&self.maintenance_folder(), segments, &retention_filter)?;
        self.replace_inputs(|files| {
            let start = files.compacted.iter().position(|other| Arc::ptr_eq(other, &segments[0]))?;
            files.bounds.deletes_from = files.bounds.deletes_from.max(deletes_from);
            files.compacted.splice(start..start + segments.len(), [compacted]);
            Some(())
        })
    }

    fn join_in_log(&self, pair: &[Arc<Segment>]) -> Result<()> {
        let (folder, seek_interval_bytes) = (self.maintenance_folder(), self.0.limits.seek_interval_bytes);
        let mut joined = SegmentWriter::create(&folder, kind::LOG, pair[0].start(), seek_interval_bytes)?;
        pair.iter().flat_map(|segment| segment.frames()).try_for_each(|frame| joined.push(&frame?))?;
        let joined = joined.seal(pair[1].end())?;
        self.replace_inputs(|files| {
            let start = files.log.iter().position(|other| Arc::ptr_eq(other, &pair[0]))?;
            files.log.splice(start..start + 2, [joined]);
            Some(())
        })
    }

    fn replace_inputs(&self, edit: impl FnOnce(&mut Files) -> Option<()>) -> Result<()> {
        self.budget().handle_drafted();
        self.edit_files(edit)
    }

    fn filter_for<'a>(
        &'a self,
        segments: &[Arc<Segment>],
        retention: &'a Retention,
        deletes_from: u64,
    ) -> Result<RetentionFilter<'a>> {
        let positions = segments[0].start()..segments[segments.len() - 1].end();
        Ok(RetentionFilter::new(self, retention, deletes_from)?.narrowed_to(positions))
    }

    /// Copies what is needed of these adjacent segments into one.
    fn thin(
        &self,
        folder: &Folder,
        segments: &[Arc<Segment>],
        retention_filter: &RetentionFilter,
    ) -> Result<Arc<Segment>> {
        let (start, end) = (segments[0].start(), segments[segments.len() - 1].end());
        let mut compacted =
            SegmentWriter::create(folder, kind::COMPACTED, start, self.0.limits.seek_interval_bytes)?;
        for segment in segments {
            retention_filter.visit_kept(segment, |frame| compacted.push(frame))?;
        }
        compacted.seal(end)
    }

    fn merge_runs(&self, from: usize, files: &Files) -> Result<()> {
        let (folder, old) = (self.maintenance_folder(), &files.runs);
        let new = index::merge_step(old, from, &files.retention, &folder, &self.0.limits)?;
        self.replace_inputs(|files| {
            let is_unchanged =
                files.runs.get(..old.len())?.iter().zip(old).all(|(run, old)| run.is_same(old));
            is_unchanged.then(|| drop(files.runs.splice(..old.len(), new)))
        })
    }
}
