//! Finds the compacted segments that are worth rewriting, from samples of their bytes.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::RetentionFilter;
use super::state::{Draw, Surveys};
use crate::Store;
use crate::blocks::Segment;
use crate::error::Result;
use crate::files::Files;

/// A compacted segment is rewritten once this share of its samples is superseded. So compacted segments
/// stay within twice the live state, and a byte is seldom copied.
const SUPERSEDED_PERCENT_MIN: u64 = 40;

/// While the disk is short of space, a segment gets this many times the samples, so that little garbage is missed.
const SHORT_SAMPLES_FACTOR: u64 = 8;

impl Store {
    /// Finds a compacted segment that is worth rewriting. Counting its garbage exactly would cost every
    /// append a lookup of what it overwrites; sampling costs a few reads now and then.
    pub(super) fn survey(&self, files: &Files, surveys: &mut Surveys) -> Result<Option<Arc<Segment>>> {
        let samples = self.0.limits.samples;
        // Otherwise deleting a few keys from each segment would free nothing on a full disk.
        let (percent_min, samples) = if self.is_short_of_space() {
            (1, samples * SHORT_SAMPLES_FACTOR)
        } else {
            (SUPERSEDED_PERCENT_MIN, samples)
        };
        let standard = Some((Arc::clone(&files.retention), percent_min));
        if surveys.standard != standard {
            (surveys.kept, surveys.standard) = (BTreeSet::new(), standard);
        }
        let present = BTreeSet::from_iter(files.compacted.iter().map(|segment| segment.file.number));
        surveys.kept.retain(|number| present.contains(number));
        surveys.draws.retain(|number, _| present.contains(number) && percent_min == SUPERSEDED_PERCENT_MIN);
        let passed = files.compacted.partition_point(|segment| segment.end() <= surveys.next_position);
        let (earlier, later) = files.compacted.split_at(passed);
        for segment in later.iter().chain(earlier).filter(|segment| segment.extent.entry_bytes > 0) {
            if !surveys.kept.insert(segment.file.number) {
                continue;
            }
            let draw = surveys.draws.entry(segment.file.number).or_default();
            if 100 * self.superseded(segment, files, samples, draw)? >= percent_min * samples {
                surveys.next_position = segment.end();
                return Ok(Some(Arc::clone(segment)));
            }
        }
        Ok(None)
    }

    /// How many of so many samples of a segment's bytes are in entries that are no longer needed.
    fn superseded(&self, segment: &Segment, files: &Files, samples: u64, draw: &mut Draw) -> Result<u64> {
        let filter = RetentionFilter::new(self, &files.retention, files.bounds.deletes_from)?;
        let mut needed = Vec::new();
        if draw.surveys_left > 0 && draw.samples == samples {
            for &(position, count) in &draw.needed {
                let keeps = || segment.frame(position)?.map_or(Ok(false), |frame| filter.keeps(&frame));
                if filter.is_known_latest(position) || keeps()? {
                    needed.push((position, count));
                }
            }
            draw.surveys_left -= 1;
        } else {
            // A large entry holds many samples, and is read once.
            let (bytes, at, mut end, mut is_kept) =
                (segment.extent.entry_bytes, files.bounds.compaction_point, 0, true);
            for sample in 0..samples {
                // One from each stretch of the file, at a place that no pattern of writes will match.
                let jitter = u64::from(crc32c::crc32c(&(at ^ sample << 56).to_le_bytes())) % bytes;
                let offset = (sample * bytes + jitter) / samples;
                if offset >= end {
                    let frame;
                    (frame, end) = segment.frame_holding(offset)?;
                    is_kept = filter.keeps(&frame)?;
                    needed.extend(is_kept.then(|| (frame.position(), 0)));
                }
                needed.last_mut().filter(|_| is_kept).into_iter().for_each(|(_, count)| *count += 1);
            }
            (draw.surveys_left, draw.samples) = (self.0.limits.surveys_per_draw.saturating_sub(1), samples);
        }
        draw.needed = needed;
        Ok(samples - draw.needed.iter().map(|(_, count)| count).sum::<u64>())
    }
}
